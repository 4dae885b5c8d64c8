//! On two LANs: is a desk told when one of them fails it, and only then?

use lineside_workload::{Effect, Fault, Link, Nanos, Plan, Process, SECOND, Span, Spans, Target, seconds};

use super::world::World;
use crate::record::SubscriberRecord;
use crate::violation::{Breach, Violations};

const TOLD_WITHIN: Nanos = SECOND;
/// The end of random loss takes longest to show.
const CLEARED_WITHIN: Nanos = 6 * SECOND;
/// Delays below this, on each of four links, add up to less than a bus may call late.
const PROMPT_US: f64 = 2000.0;

/// `impaired` is by publisher, and has the desk's own impairment too.
pub(super) fn check(world: &World, record: &SubscriberRecord, impaired: &[Spans], violations: &mut Violations) {
    let (plan, desk) = (world.plan, Process::Subscriber(record.subscriber));
    let mut flag =
        |breach, at, detail: String| violations.add(breach, plan.name_of(desk), at, format_args!("{detail}"));
    for lan in (0..2).filter(|_| plan.network.lans == 2) {
        let desks_faults = Vec::from_iter(plan.faults_on_lan(lan).filter(|it| plan.strikes(it, desk)));
        for (index, impaired) in impaired.iter().enumerate() {
            let publisher = Process::Publisher(index);
            let path = format!("LAN {} to {}", ["a", "b"][lan], plan.name_of(publisher));
            let mut faults = desks_faults.clone();
            faults.extend(plan.faults_on_lan(lan).filter(|it| plan.strikes(it, publisher)));
            let down = record.path_down(index, lan);

            let causes = faults.iter().filter(|it| may_alarm(plan, it)).map(|it| it.span).chain(impaired.iter());
            let excused: Spans = causes.map(|it| Span { until: it.until + CLEARED_WITHIN, ..it }).collect();
            for span in down.iter().flat_map(|span| excused.gaps_in(span)) {
                flag(Breach::FalsePathAlarm, span.from, format!("{path} was called down, and nothing was wrong"));
            }

            let dead: Spans = faults.iter().filter(|it| kills(plan, it, publisher, desk)).map(|it| it.span).collect();
            // A desk is told only of the publishers that it follows.
            let watched = world.followed(record, index, impaired).into_iter();
            for span in watched.flat_map(|watched| dead.iter().map(move |dead| dead.overlap(watched))) {
                let due = Span { from: span.from + TOLD_WITHIN + record.clock_error, ..span };
                if !due.is_empty()
                    && let Some(untold) = down.gaps_in(due).first()
                {
                    let detail = format!("{path} had been dead for {:.3} s", seconds(untold.until - span.from));
                    flag(Breach::PathUntold, untold.from, detail);
                }
            }
        }
    }
}

/// Light loss on several links together may come to the tenth that a bus calls a fault.
fn may_alarm(plan: &Plan, fault: &Fault) -> bool {
    let is_rough = |it: Link| {
        it.loss > 0.02
            || it.burst_ms > 0.0
            || it.delay_us > Some(PROMPT_US)
            || (it.reorder > 0.0 && it.reorder_ms * 1e3 > PROMPT_US)
    };
    plan.impairment_by(fault).is_some()
        || matches!(fault.effect, Effect::Link(link) if is_rough(link) || link.drops_multicast)
}

/// Whether it stops all of a publisher's multicast on its way to a desk.
fn kills(plan: &Plan, fault: &Fault, publisher: Process, desk: Process) -> bool {
    let Effect::Link(link) = fault.effect else { return false };
    let (at_source, at_desk) = (plan.strikes(fault, publisher), plan.strikes(fault, desk));
    let is_bypassed = matches!(fault.target, Target::Rack(_)) && at_source && at_desk;
    (link.loss == 1.0 || link.drops_multicast) && !is_bypassed && ((at_source && link.up) || (at_desk && link.down))
}

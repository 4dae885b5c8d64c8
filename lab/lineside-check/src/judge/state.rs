//! What no watcher can know of its own maps: whose life each was, whether that was complete, and how long is too long.

use std::collections::HashMap;

use lineside_workload::{FOREVER, Nanos, Process, SECOND, START, Span, Spans, seconds};

use super::world::World;
use crate::record::{Landing, SubscriberRecord, Wait};
use crate::report::StateReport;
use crate::violation::{Breach, Violations, stream_name};

pub(super) fn check(world: &World, record: &SubscriberRecord) -> Violations {
    let (plan, mut violations) = (world.plan, Violations::default());
    let Some(state) = &record.state else { return violations };
    let (name, mut latest_lives) = (&plan.subscribers[record.subscriber].name, HashMap::new());
    for &Landing { at, stream, epoch, seq, life: stamped } in &state.landings {
        let (publisher, timetable) = (plan.streams[stream].publisher, plan.timetable(stream));
        let life = world.lives[publisher].iter().find(|life| life.epoch == epoch);
        let (breach, why) = match life.filter(|life| stamped.is_none_or(|number| number == life.number)) {
            None => (Breach::WrongState, "is not of the life that has its epoch"),
            Some(life) => {
                let made_by = |time| timetable.count_before(time) - timetable.count_before(life.span.from);
                let loaded_at = plan.loaded_at(publisher, life.span.from);
                if latest_lives.insert(stream, life.number).is_some_and(|latest| latest > life.number) {
                    (Breach::Backwards, "is of an earlier life than the one before")
                } else if seq < made_by(loaded_at) || at.min(life.dead_by) < loaded_at {
                    (Breach::PartForWhole, "is from before its publisher was complete")
                } else if seq > made_by(at.min(life.dead_by) + 1) {
                    (Breach::WrongState, "is after a change that had not been made")
                } else {
                    continue;
                }
            }
        };
        violations.add(
            breach,
            name,
            at,
            format_args!("the map of {} at change {seq} {why}", stream_name(plan, stream)),
        );
    }
    for wait in &state.waits {
        let unexcused =
            excuses(world, record, wait).gaps_in(Span { until: wait.span.until.min(record.until), ..wait.span });
        if let Some(span) = unexcused.iter().find(|span| span.until - span.from > plan.window + SECOND) {
            let (topic, until_s) = (&plan.topics[wait.topic].name, seconds(span.until));
            let detail = format_args!("{topic} was not synced by {until_s:.3} s, with nothing in its way");
            violations.add(Breach::NeverSynced, name, span.from, detail);
        }
    }
    violations
}

/// Whether some watch is not yet synced.
pub(super) fn is_waiting(record: &SubscriberRecord) -> bool {
    record.state.iter().flat_map(|state| &state.waits).any(|wait| wait.span.until == FOREVER)
}

pub(super) fn report(records: &[SubscriberRecord]) -> Option<StateReport> {
    let lives = || records.iter().filter_map(|record| Some((record, record.state.as_ref()?)));
    let late = || lives().filter(|(record, _)| record.from > START);
    let mut times: Vec<Nanos> = late().filter_map(|(record, state)| Some(state.first_synced? - record.from)).collect();
    times.sort_unstable();
    lives().next().map(|_| StateReport {
        maps_checked: lives().map(|(_, state)| state.maps_checked).sum(),
        late_starts: late().count(),
        late_starts_synced: times.len(),
        median_sync_s: times.get(times.len() / 2).copied().map(seconds),
        longest_sync_s: times.last().copied().map(seconds),
    })
}

/// When the subscriber or any publisher of the topic is impaired, or the latter is loading.
fn excuses(world: &World, record: &SubscriberRecord, wait: &Wait) -> Spans {
    let plan = world.plan;
    let publishers = plan.topics[wait.topic].streams.clone().map(|stream| plan.streams[stream].publisher);
    publishers.fold(plan.impairment(Process::Subscriber(record.subscriber)), |all, publisher| {
        let loading = |from| Span { from, until: plan.loaded_at(publisher, from) };
        let loads: Spans = world.lives[publisher].iter().map(|life| loading(life.span.from)).collect();
        all.union(&world.impaired[publisher]).union(&loads)
    })
}

//! The half of the checking that needs everyone's records.

mod audit;
mod freshness;
mod isolation;
mod lans;
mod lives;
mod load;
mod offenders;
mod recovery;
mod requirements;
mod score;
mod stability;
mod state;
mod world;

use std::collections::HashSet;

use lineside_workload::{Effect, FOREVER, MARGIN, Nanos, Plan, Process, SECOND, Span, Spans, seconds};
use rayon::prelude::*;

use self::audit::Audit;
use self::lives::next_crash;
use self::score::Scores;
pub use self::stability::{Hold, verdict_time_s};
use self::world::{BATCH, World};
use crate::periods::Score;
use crate::physics::Physics;
use crate::record::{PublisherRecord, Run, SubscriberRecord};
use crate::report::{ProcessReport, Report};
use crate::violation::{Breach, Violations};

/// Whether a subscriber has nothing more to wait for. Once all have, the run may end.
pub fn is_settled(plan: &Plan, publishers: &[PublisherRecord], record: &SubscriberRecord) -> bool {
    if record.until < plan.duration {
        return next_crash(plan, Process::Subscriber(record.subscriber), record.from) <= plan.duration;
    }
    let world = World::new(plan, record.until, publishers, std::slice::from_ref(record));
    !state::is_waiting(record) && !Audit::new(&world, record).waiting
}

/// Checks a finished run against every promise, and scores it.
pub fn judge(plan: &Plan, run: &Run) -> Report {
    report(plan, run, None)
}

/// Does what [`judge`] does, and holds the run to the rules of stability too. The feeds should have run for
/// [`verdict_time_s`].
pub fn judge_stability(plan: &Plan, run: &Run, hold: Hold) -> Report {
    report(plan, run, Some(hold))
}

fn report(plan: &Plan, run: &Run, stability_with: Option<Hold>) -> Report {
    // Left to the audits, every thread would queue for the same busy streams' timetables.
    (0..plan.streams.len()).into_par_iter().with_min_len(4 * BATCH).for_each(|stream| _ = plan.timetable(stream));
    let world = World::new(plan, run.ended, &run.publishers, &run.subscribers);
    let audits: Vec<Audit> =
        run.subscribers.par_iter().with_min_len(BATCH).map(|record| Audit::new(&world, record)).collect();

    let physics = Physics::new(plan, run.cpu_costs);
    let mut violations = check_publishers(&world, run);
    audits.iter().for_each(|audit| violations.merge(&audit.violations));
    audits.iter().for_each(|audit| violations.merge(&freshness::check(&world, &run.publishers, audit)));
    run.subscribers.iter().for_each(|record| violations.merge(&state::check(&world, record)));
    audits.iter().for_each(|audit| lans::check(&world, audit.record, &audit.impaired, &mut violations));
    audits.iter().for_each(|audit| offenders::check(&world, audit.record, &audit.impaired, &mut violations));
    let scores = Scores::new(plan, &audits);
    let overall = scores.all.latency("all");
    let [worst, worst_with_start] =
        [Score::timed, Score::all].map(|pairs| score::worst(scores.by_subscriber.iter().map(pairs).enumerate()));
    let worst_subscriber = worst.map(|index| scores.by_subscriber[index].latency(&plan.subscribers[index].name));
    let usage = load::usage_by_process(run);
    let process = |process: Process| ProcessReport {
        name: plan.name_of(process).to_owned(),
        cores: usage.get(&process).map(|usage| load::cores(plan, usage)),
        memory_bytes: usage.get(&process).map(|usage| usage.memory_bytes),
        latency: match process {
            Process::Publisher(_) => None,
            Process::Subscriber(index) => Some(scores.by_subscriber[index].latency(plan.name_of(process))),
        },
        narrow: match process {
            Process::Publisher(_) => None,
            Process::Subscriber(index) => {
                Some(scores.narrow[index].latency(plan.name_of(process))).filter(|narrow| narrow.healthy_pairs > 0)
            }
        },
    };
    let longest_ms = |times: &mut dyn Iterator<Item = Nanos>| times.max().unwrap_or(0) as f64 / 1e6;

    let mut report = Report {
        workload: plan.workload.name.clone(),
        network: run.network.clone(),
        seed: plan.seed,
        rate_div: plan.scale.rate_div,
        desk_div: plan.scale.desk_div,
        publisher_count: plan.publishers.len(),
        subscriber_count: plan.subscribers.len(),
        duration_s: seconds(plan.duration),
        ended_s: seconds(run.ended),
        wall_s: run.wall_s,
        fullest: physics.fullest,
        fullest_resource: physics.fullest_resource.clone(),
        feasible: physics.feasible,
        violations: violations.total(),
        violations_by_kind: violations.counts,
        examples: violations.examples,
        missing: missing(&world, &audits),
        caveats: caveats(&world, run),
        notes: run.notes.clone(),
        clock_error_ms: longest_ms(&mut run.subscribers.iter().map(|record| record.clock_error)),
        delivered: run.subscribers.iter().map(|record| record.delivered).sum(),
        notices: run.subscribers.iter().map(|record| record.notices).sum(),
        owed_pairs: audits.iter().map(|audit| audit.owed).sum(),
        owed_lost: audits.iter().map(Audit::owed_lost).sum(),
        let_off: audits.iter().map(|audit| audit.let_off).sum(),
        healthy_pairs: overall.healthy_pairs,
        healthy_lost: overall.healthy_lost,
        // What a run that was stopped had not yet delivered is not known to be lost.
        healthy_lost_with_room: (audits.iter().filter(|_| run.ended >= plan.duration))
            .map(|audit| score::lost_with_room(&physics, audit))
            .sum(),
        p50_ms: overall.p50_ms,
        p99_ms: overall.p99_ms,
        p999_ms: overall.p999_ms,
        freeze_ms: overall.freeze_ms,
        worst_p999_ms: worst_subscriber.as_ref().and_then(|worst| worst.p999_ms),
        start_freeze_ms: overall.start_freeze_ms,
        later_freeze_ms: overall.later_freeze_ms,
        p999_with_start_ms: overall.p999_with_start_ms,
        worst_p999_with_start_ms: worst_with_start.and_then(|it| scores.by_subscriber[it].all().quantile_ms(0.999)),
        narrow: scores.narrow_report(plan, &physics),
        isolation: (run.ended >= plan.duration).then(|| isolation::judge(plan, &physics, &scores)).flatten(),
        worst_subscriber,
        feeds: plan.workload.feeds.iter().zip(&scores.by_feed).map(|(feed, score)| score.latency(&feed.name)).collect(),
        desk_groups: (plan.workload.desks.iter().zip(&scores.by_group))
            .map(|(group, score)| score.latency(&group.name))
            .collect(),
        longest_publish_ms: longest_ms(&mut run.publishers.iter().map(|record| record.longest_call)),
        longest_publisher_lag_ms: longest_ms(&mut run.publishers.iter().map(|record| record.longest_lag)),
        flooded_groups: run.flooded_groups,
        faults: recovery::fault_reports(&world, &physics, &audits),
        has_two_lans: plan.network.lans > 1,
        has_offenders: plan.workload.desks.iter().any(|it| !it.refuses.is_empty()),
        has_max_age: plan.workload.desks.iter().any(|it| it.max_age_ms.is_some() || it.conflate),
        state: state::report(&run.subscribers),
        extra: run.extra.clone(),
        tail: scores.all.tail(),
        worst_tail: worst.map_or(Vec::new(), |index| scores.by_subscriber[index].tail()),
        processes: plan.processes().map(process).collect(),
        ..Report::default()
    };
    let has_no_fault = |audit: &&Audit| {
        let mut faults = plan.faults_of(Process::Subscriber(audit.record.subscriber));
        !faults.any(|fault| plan.impairment_by(fault).is_some() && fault.span.from > 0)
    };
    let lost_by = |audit: &Audit| audit.losses.iter().map(|lost| lost.count()).sum::<u64>() - audit.let_off;
    report.lost_with_no_fault = audits.iter().filter(has_no_fault).map(lost_by).sum();
    load::add_usage(&mut report, plan, &audits, &usage);
    load::add_traffic(&mut report, &world, &audits, run);
    report.frozen = (run.ended >= plan.duration).then(|| stability::frozen(plan, &physics, &report)).flatten();
    report.needless_loss =
        (run.ended >= plan.duration).then(|| stability::needless_loss(&world, &physics, &audits)).flatten();
    if run.ended >= plan.duration {
        report.unmet = requirements::unmet(plan.workload.require, &report);
    }
    report.stability = stability_with.map(|hold| stability::judge(&world, &physics, &audits, run, &report, hold));
    report
}

fn check_publishers(world: &World, run: &Run) -> Violations {
    let mut violations = Violations::default();
    let mut epochs = HashSet::new();
    for record in &run.publishers {
        let name = &world.plan.publishers[record.publisher].name;
        if !epochs.insert((record.publisher, record.epoch)) {
            violations.add(
                Breach::MixedEpochs,
                name,
                record.from,
                format_args!("a new life took an earlier one's epoch"),
            );
        }
        // A signal can stop a publisher in the middle of a call. A link fault is no excuse: that is the promise.
        let faults = world.plan.faults_of(Process::Publisher(record.publisher));
        let pauses = faults.filter(|fault| fault.effect == Effect::Pause);
        let paused: Spans = pauses.map(|fault| fault.span).collect();
        for &wait in record.waits.iter().filter(|&&wait| paused.gaps_in(wait) == [wait]) {
            let took_s = seconds(wait.until - wait.from);
            violations.add(Breach::PublishWaited, name, wait.from, format_args!("publish took {took_s:.3} s"));
        }
    }
    violations
}

/// The evidence that should be there and is not.
fn missing(world: &World, audits: &[Audit]) -> Vec<String> {
    let plan = world.plan;
    if world.ended < plan.duration {
        return vec![format!("everything after {:.1} s, when the run was stopped", seconds(world.ended))];
    }
    let mut missing = Vec::new();
    let mut records = vec![0; plan.subscribers.len()];
    for Audit { record, .. } in audits {
        records[record.subscriber] += 1;
        let process = Process::Subscriber(record.subscriber);
        let crash = next_crash(plan, process, record.from);
        // A paused process saves nothing, and is owed nothing for that time if it is then killed.
        let unseen = Span { from: record.until + SECOND, until: crash };
        let cut_short = if crash < FOREVER { !plan.impairment(process).gaps_in(unseen).is_empty() } else { true };
        if record.until < plan.duration && cut_short {
            missing.push(format!("{} after {:.1} s", plan.name_of(process), seconds(record.until)));
        }
    }
    for process in plan.processes() {
        // A life too short to be owed anything need not have got as far as a record.
        let counts = |life: &&Span| life.until.min(plan.duration) - life.from.max(-MARGIN) > 2 * MARGIN;
        let planned = plan.lives(process).iter().filter(counts).count();
        let known = match process {
            Process::Publisher(index) => world.lives[index].len(),
            Process::Subscriber(index) => records[index],
        };
        if known < planned {
            missing.push(format!("{} of {planned} lives of {}", planned - known, plan.name_of(process)));
        }
    }
    missing
}

fn caveats(world: &World, run: &Run) -> Vec<String> {
    let plan = world.plan;
    let mut caveats = [&plan.caveats[..], &run.caveats[..]].concat();
    for (publisher, lives) in plan.publishers.iter().zip(&world.lives) {
        let unrecorded = lives.iter().filter(|life| !life.recorded);
        caveats.extend(unrecorded.map(|life| {
            format!(
                "life {} of {} left no record: it was worked out from what desks received",
                life.number, publisher.name
            )
        }));
    }
    for record in &run.publishers {
        if let Some((at, why)) = &record.first_refusal {
            let (name, times, at_s) = (&plan.publishers[record.publisher].name, record.refusals, seconds(*at));
            caveats.push(format!("{name} was refused a publish {times} times, first at {at_s:.3} s: {why}"));
        }
    }
    // Nothing excuses a publisher's late start, so the verdict may blame the bus for messages that it had not been given.
    let unexcused = |record: &&PublisherRecord| {
        let opening = Span { from: record.from, until: record.opened };
        world.impaired[record.publisher].gaps_in(opening).iter().any(|gap| gap.until - gap.from > MARGIN)
    };
    let late: Vec<_> = run.publishers.iter().filter(unexcused).collect();
    if let Some(latest) = late.iter().max_by_key(|record| record.opened - record.from) {
        let (name, due_s, opened_s) =
            (&plan.publishers[latest.publisher].name, seconds(latest.from), seconds(latest.opened));
        caveats.push(format!(
            "{} publisher lives opened the bus late, and are judged as if they had not: {name} at {opened_s:.2} s, \
             not {due_s:.2} s",
            late.len()
        ));
    }
    // What is owed follows from when a desk really subscribed, so a late start would otherwise shrink the test unseen.
    let lateness = |record: &SubscriberRecord| {
        let lives = plan.lives(Process::Subscriber(record.subscriber));
        let planned = lives.iter().map(|life| life.from).rfind(|&from| from <= record.from + MARGIN)?;
        Some(record.holdings.first()?.span.from - planned.max(-MARGIN)).filter(|&late| late > MARGIN)
    };
    let late: Vec<Nanos> = run.subscribers.iter().filter_map(lateness).collect();
    if let Some(&latest) = late.iter().max() {
        caveats.push(format!("{} subscriber lives subscribed late, by up to {:.2} s", late.len(), seconds(latest)));
    }
    caveats
}

//! Holds ages, `Behind`, `Current` and `Silent` against the true clock.

use lineside_workload::{
    Effect, FOREVER, MARGIN, MILLISECOND, Nanos, Plan, Process, SECOND, Span, Spans, nanos, seconds,
};

use super::audit::Audit;
use super::lives::Life;
use super::world::World;
use crate::desk::LONG_ALARM;
use crate::path::Paths;
use crate::record::{Claim, PublisherRecord, SubscriberRecord, Tiding};
use crate::violation::{Breach, Violations, stream_name};

/// A quiet topic lags by a heartbeat and a round trip, so behind a longer link it may rightly be called behind.
const LONG_LINK: Nanos = 20 * MILLISECOND;

pub(super) fn check(world: &World, publishers: &[PublisherRecord], audit: &Audit) -> Violations {
    let (plan, record) = (world.plan, audit.record);
    let (name, mut violations) = (&plan.subscribers[record.subscriber].name, Violations::default());
    for &Claim { breach, at, message: (stream, epoch, seq), not_before } in &record.claims {
        let Some(life) = publishers.iter().find(|life| life.epoch == epoch) else { continue };
        let is_final = |told| life.ended.is_some_and(|end| (end..at).contains(&told));
        if breach == Breach::Stale && record.wildcard_notice_of((stream, epoch, seq)).is_some_and(is_final) {
            continue;
        }
        let timetable = plan.timetable(stream);
        let base = timetable.count_before(life.from);
        let is_awaited = || {
            let latest = record.visits.iter().rfind(|it| (it.stream, it.epoch) == (stream, epoch));
            breach == Breach::Stale && latest.is_some_and(|it| it.next == seq)
        };
        let index = base.saturating_add(seq - 1);
        let index = if is_awaited() { past_breaks(world, record, (stream, epoch, seq), index) } else { index };
        let (seq, scheduled) = (index - base + 1, timetable.time_of(index));
        if let Some(by) = life.published_by(scheduled).filter(|by| by + record.clock_error < not_before) {
            let (stream, old, said) = (stream_name(plan, stream), seconds(at - by), seconds(at - not_before));
            let how =
                if breach == Breach::Stale { "had not come, and the topic was current to" } else { "was given as" };
            let detail = format_args!("on {stream}, message {seq} was {old:.3} s old or more, but {how} {said:.3} s");
            violations.add(breach, name, at, detail);
        }
    }
    if !record.long_alarms.is_empty() || !record.silences.is_empty() {
        let late = record
            .timing
            .behind
            .iter()
            .chain(&audit.waited)
            .fold(record.timing.alarming.clone(), |all, late| all.union(late));
        let own = late.union(&distant(world, Process::Subscriber(record.subscriber)));
        let causes: Vec<Spans> = (audit.impaired.iter().enumerate())
            .map(|(index, impaired)| own.union(impaired).union(&distant(world, Process::Publisher(index))))
            .collect();
        let without_multicast = without_multicast(plan, record.subscriber);
        let in_doubt = without_multicast.union(&unwitnessed(world, audit));
        let has_outages = Paths::new(plan).worst_of(Process::Subscriber(record.subscriber)).outage > 0;
        for &Tiding { publisher, at, .. } in record.silences.iter().filter(|it| it.at < plan.duration && !has_outages) {
            let before = Span { from: at - SECOND, until: at };
            if [&causes[publisher], &without_multicast].iter().all(|cause| cause.gaps_in(before) == [before]) {
                let detail = format_args!("{} was called silent, with nothing late", plan.publishers[publisher].name);
                violations.add(Breach::FalseAlarm, name, at, detail);
            }
        }
        for alarm in &record.long_alarms {
            let streams = alarm.topic.map_or(0..plan.streams.len(), |topic| plan.topics[topic].streams.clone());
            // Once the feeds have stopped, no message is there to show that something is wrong.
            let mut unexplained = vec![Span { from: alarm.span.from, until: alarm.span.until.min(plan.duration) }];
            let blind = alarm.topic.is_none().then_some(&in_doubt);
            for cause in streams.map(|stream| &causes[plan.streams[stream].publisher]).chain(blind) {
                unexplained.retain(|span| span.until - span.from > LONG_ALARM);
                unexplained = unexplained.iter().flat_map(|&span| cause.gaps_in(span)).collect();
            }
            if let Some(span) = unexplained.iter().find(|span| span.until - span.from > LONG_ALARM) {
                let topic = alarm.topic.map_or("every topic", |topic| &plan.topics[topic].name);
                let detail = format_args!("{topic} was behind until {:.3} s, with nothing late", seconds(span.until));
                violations.add(Breach::FalseAlarm, name, span.from, detail);
            }
        }
    }
    violations
}

/// The first message from this one on that is worth waiting for: it is not between two subscriptions to its topic, nor
/// named as the first of them ended.
fn past_breaks(world: &World, record: &SubscriberRecord, message: (usize, u64, u64), index: u64) -> u64 {
    let stream = message.0;
    let (plan, timetable) = (world.plan, world.plan.timetable(stream));
    let published = |index| world.published_by(plan.streams[stream].publisher, timetable.time_of(index));
    let spans = record.holdings.iter().filter(|it| it.topic == plan.streams[stream].topic).map(|it| it.span);
    spans.clone().zip(spans.skip(1)).fold(index, |index, (earlier, later)| {
        let between = timetable.count_before(earlier.until - MARGIN)..timetable.count_before(later.from);
        // A tardy publisher may have published in the break what was scheduled before it.
        let was_put_off = || index < between.end && (earlier.until - MARGIN..later.from).contains(&published(index));
        let is_named = || index < between.end && record.is_named_by_drop(message, earlier.until);
        if between.contains(&index) || was_put_off() || is_named() { between.end } else { index }
    })
}

/// When a subscriber could not hear of a new publisher, and for a second after.
fn without_multicast(plan: &Plan, subscriber: usize) -> Spans {
    let ends = (0..plan.publishers.len()).map(Process::Publisher).chain([Process::Subscriber(subscriber)]);
    let faults = ends.flat_map(|process| plan.faults_of(process)).filter(|fault| match fault.effect {
        Effect::Link(link) => link.drops_multicast && fault.filters(),
        effect => effect == Effect::Forget,
    });
    faults.map(|fault| Span { until: (fault.span.until + SECOND).min(FOREVER), ..fault.span }).collect()
}

/// When a subscriber could not know that a life was over: it never met it, a life that could have said so died too, and no sound one is left.
/// That lasts for a window, or two seconds, and must end in the notice for that life.
fn unwitnessed(world: &World, audit: &Audit) -> Spans {
    let (record, lives) = (audit.record, || world.lives.iter().flatten());
    let unmet = lives().filter(|life| record.from < life.dead_by + MARGIN && life.dead_by < FOREVER);
    let unmet = unmet.filter(|life| record.epochs.iter().all(|&(_, epoch)| epoch != life.epoch));
    let doubts = unmet.filter_map(|life| {
        let telling = Span { from: life.span.until - MARGIN, until: life.dead_by + 2 * SECOND };
        let must_tell = |(lives, impaired): (&Vec<Life>, &Spans)| {
            impaired.gaps_in(telling) == [telling] && lives.iter().any(|it| it.span.overlap(telling) == telling)
        };
        let mut witnesses = lives().filter(|it| it.epoch != life.epoch && !it.span.overlap(life.span).is_empty());
        let is_lost =
            witnesses.any(|it| it.dead_by < telling.until) && !world.lives.iter().zip(&audit.impaired).any(must_tell);
        let due = life.dead_by + world.plan.window.max(2 * SECOND) + 2 * MARGIN;
        let told_at = record.nameless.iter().find(|(epoch, _)| *epoch == life.epoch).map(|&(_, at)| at);
        let until = told_at.or((record.until < due).then_some(due)).filter(|_| is_lost)?;
        Some(Span { from: life.span.until, until: until.min(due) })
    });
    doubts.collect()
}

/// When a process is at the end of a long link.
fn distant(world: &World, process: Process) -> Spans {
    let is_long = |delay_us: f64| nanos(delay_us / 1e6) > LONG_LINK;
    let faults = world.plan.faults_of(process).filter(|fault| match fault.effect {
        Effect::Link(link) => is_long(link.delay_us.unwrap_or(world.plan.network.delay_us)),
        _ => false,
    });
    let always = is_long(world.plan.network.delay_us).then_some(Span { from: 0, until: world.ended });
    faults.map(|fault| fault.span).chain(always).collect()
}

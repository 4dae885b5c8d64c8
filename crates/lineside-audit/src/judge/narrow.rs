//! What one fault behind a narrow link may cost the desks that it struck, and those that it did not.

use super::interest::Interest;
use super::limits::{CURRENT, TIME_TO_MEET};
use super::pair::Pair;
use super::story::Fate;
use super::verdict::{Figure, Rule, Verdict, seconds};
use crate::record::{Bottleneck, MS, Micros};

/// From this width on, the latency of desks with no fault has a tighter limit than [`CURRENT`].
const PROMPT_FROM_PERCENT: i64 = 150;
/// That limit, beside the queue.
const PROMPT: Micros = 50 * MS;

/// A message that was owed.
struct Delivery {
    published: Micros,
    /// When it was delivered or named, or else when the record ends.
    settled: Micros,
    is_lost: bool,
}

pub(super) fn check<'a>(pair: &Pair<'a, '_>, link: Bottleneck, interest: &mut Interest<'a>, verdict: &mut Verdict) {
    let deliveries = deliveries(pair, interest);
    verdict.count("messages owed", deliveries.len() as u64);
    let is_struck = pair.is_desk_struck();
    let lost = deliveries.iter().filter(|delivery| delivery.is_lost).count() as u64;
    verdict
        .add_up(if is_struck { "Lost by desks that were cut" } else { "Lost by desks with no fault (limit 0)" }, lost);
    if !is_struck {
        verdict.check(Rule::Spared, lost == 0, || format!("{}: {lost} messages lost", pair.name()));
    }

    let fault = pair.run.faults.first().map(|fault| fault.at_most);
    let allowed = fault.and_then(|(from, until)| link.time_to_be_current(until - from));
    if let Some(((_, lifted), allowed)) = fault.zip(allowed) {
        check_catching_up(pair, &deliveries, lifted, allowed, verdict);
    }

    if !is_struck {
        // What a stopped publisher makes up for is every desk's backlog, and has the time that a backlog has.
        let stop = pair.epoch.hardship.faulted.iter().next();
        let is_backlog = |at| stop.is_some_and(|(from, until)| (from..until + allowed.unwrap_or(0)).contains(&at));
        let met = interest.began().unwrap_or(0).max(pair.epoch.opened) + TIME_TO_MEET;
        let live = deliveries.iter().filter(|delivery| delivery.published >= met && !is_backlog(delivery.published));
        let limit = link.queue + if link.width_percent >= PROMPT_FROM_PERCENT { PROMPT } else { CURRENT };
        check_promptness(pair, &live.collect::<Vec<_>>(), limit, verdict);
    }
}

fn deliveries<'a>(pair: &Pair<'a, '_>, interest: &mut Interest<'a>) -> Vec<Delivery> {
    let mut deliveries = Vec::new();
    for (name, stream) in &pair.epoch.streams {
        let fates = pair.story.streams.get(name).map_or(&[][..], |telling| &telling.fates);
        for (index, message) in stream.messages.iter().enumerate() {
            if interest.holds(message.topic).iter().any(|hold| pair.is_owed(hold, message)) {
                let fate = fates.get(index).copied().flatten();
                deliveries.push(Delivery {
                    published: message.offered,
                    settled: fate.map_or(pair.desk_end, |(at, _)| at),
                    is_lost: fate.is_none_or(|(_, fate)| fate != Fate::Delivered),
                });
            }
        }
    }
    deliveries
}

/// A desk is current once nothing is late any more, so one that relapses has not caught up.
fn check_catching_up(pair: &Pair<'_, '_>, all: &[Delivery], lifted: Micros, allowed: Micros, verdict: &mut Verdict) {
    let current_from = |waited: &dyn Fn(&Delivery) -> Micros| {
        let late = all.iter().filter(|delivery| waited(delivery) > CURRENT);
        late.map(|delivery| delivery.settled).max().unwrap_or(lifted).max(lifted)
    };
    let current = current_from(&|delivery| pair.stopped.outside(delivery.published, delivery.settled));
    let figure = Figure {
        clear: pair.stopped.outside(lifted, current),
        by_the_clock: current_from(&|delivery| delivery.settled - delivery.published) - lifted,
        limit: allowed,
    };
    let what = if pair.is_desk_struck() { "Current again, desks that were cut" } else { "Current again, the others" };
    verdict.compare(what, figure);
    let is_kept = verdict.check(Rule::CaughtUp, figure.clear <= allowed, || {
        format!("{}: still late {} after the fault, of {}", pair.name(), seconds(figure.clear), seconds(allowed))
    });
    let was_never_current = current >= pair.epoch.life.ending;
    verdict.add_up("Desks that were not current when the feed ended", was_never_current.into());
    if was_never_current && is_kept {
        verdict.doubt("enough clear time to catch up in");
    }
}

fn check_promptness(pair: &Pair<'_, '_>, live: &[&Delivery], limit: Micros, verdict: &mut Verdict) {
    let p999 = |latency: &dyn Fn(&Delivery) -> Micros| {
        let mut latencies: Vec<_> = live.iter().map(|delivery| latency(delivery)).collect();
        let rank = (latencies.len() * 999).div_ceil(1_000).checked_sub(1)?;
        Some(*latencies.select_nth_unstable(rank).1)
    };
    let clear = p999(&|delivery| pair.stopped.outside(delivery.published, delivery.settled));
    let Some((clear, by_the_clock)) = clear.zip(p999(&|delivery| delivery.settled - delivery.published)) else {
        return verdict.doubt("live messages for a desk with no fault");
    };
    verdict.compare("p99.9, desks with no fault", Figure { clear, by_the_clock, limit });
    verdict.check(Rule::Prompt, clear <= limit, || {
        format!("{}: a p99.9 of {}, of {}", pair.name(), seconds(clear), seconds(limit))
    });
}

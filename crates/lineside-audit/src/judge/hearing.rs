//! Whether a desk that heard no publisher at all, or only those under another key, was told so.

use super::limits::{CAUSE_FOR_SILENCE, TIME_TO_DRAIN, TIME_TO_NOTICE, TIME_TO_WARN};
use super::pair::Pair;
use super::screen::Screen;
use super::spans::{NEVER, Spans};
use super::verdict::{Rule, Verdict, seconds};
use crate::record::{MS, Micros, SECOND};

const DEAF_AFTER: Micros = 500 * MS;

/// `pairs` has every publisher of the bus, which a stranger cannot hear.
pub(super) fn check(pairs: &[Pair<'_, '_>], screen: &Screen<'_>, began: Micros, verdict: &mut Verdict) {
    let Some(any) = pairs.first() else { return };
    let (desk, hardship) = (any.desk, any.desk_hardship);
    let has_stranger_feeds = any.run.lives.iter().any(|life| life.is_feed && life.is_stranger);
    if desk.is_stranger && has_stranger_feeds {
        return;
    }
    let audible = if desk.is_stranger { &[][..] } else { pairs };

    let maybe_heard = audible.iter().flat_map(|pair| {
        let severed: Spans = hardship.severed.iter().chain(pair.epoch.hardship.severed.iter()).collect();
        severed.gaps(pair.epoch.life.started, NEVER)
    });
    let covered: Spans = screen.deaf.iter().copied().chain(hardship.stopped.iter()).collect();
    // What was sent last may still be in a queue.
    let due_after = DEAF_AFTER + any.run.bottleneck.map_or(0, |link| link.queue);
    for (from, until) in maybe_heard.collect::<Spans>().gaps(began, any.desk_end) {
        let is_draining = hardship.faulted.within(from - TIME_TO_DRAIN, from - TIME_TO_DRAIN / 2) > 0;
        if until > from + due_after && !is_draining {
            let unwarned = covered.outside(from, until) - due_after - screen.longest_work;
            verdict.check(Rule::DeafTold, unwarned <= TIME_TO_WARN, || {
                format!("{}: heard nobody from {}, and was told {} late", desk.record, seconds(from), seconds(unwarned))
            });
        }
    }

    let heard = |pairs: &[Pair<'_, '_>]| -> Spans {
        pairs.iter().flat_map(|pair| pair.hindered.gaps(0, pair.epoch.closing.unwrap_or(NEVER))).collect()
    };
    let surely_heard = heard(audible);
    for &(from, until) in &screen.deaf {
        let has_cause = surely_heard.outside(from - SECOND, from) >= CAUSE_FOR_SILENCE;
        verdict.check(Rule::DeafTrue, has_cause && surely_heard.within(from, until) <= TIME_TO_NOTICE, || {
            format!("{}: Deaf at {} with no cause, or for too long", desk.record, seconds(from))
        });
    }

    for &(at, length) in &screen.blackouts {
        let is_true =
            surely_heard.gaps(began - SECOND, at).iter().any(|(from, until)| until - from + TIME_TO_NOTICE >= length);
        verdict
            .check(Rule::DeafTrue, is_true, || format!("{}: Blackout at {} with no cause", desk.record, seconds(at)));
    }
    let alive: Spans = audible.iter().map(|pair| (pair.epoch.life.started, pair.epoch.life.ended)).collect();
    for (from, until) in alive.gaps(began, any.desk_end) {
        let length = until - from - TIME_TO_NOTICE;
        if length > DEAF_AFTER && surely_heard.within(until, any.desk_end) > 2 * TIME_TO_NOTICE {
            let is_told = screen.blackouts.iter().any(|&(at, told)| at > until && told >= length);
            verdict.check(Rule::DeafTold, is_told, || format!("{}: no Blackout for {}", desk.record, seconds(from)));
        }
    }

    let is_locked_out = any.run.is_keyed && desk.is_stranger;
    for &at in &screen.other_key {
        let hears_retired_key = any.run.hear_retired_key.iter().any(|(node, from)| *node == desk.node && *from <= at);
        let is_possible = is_locked_out || (any.run.is_keyed && has_stranger_feeds) || hears_retired_key;
        verdict.check(Rule::DeafTrue, is_possible, || format!("{}: another key at {}", desk.record, seconds(at)));
    }
    if is_locked_out {
        let took = heard(pairs).within(began, screen.other_key.first().copied().unwrap_or(NEVER));
        verdict.check(Rule::DeafTold, took <= TIME_TO_NOTICE, || {
            format!("{}: not told of another key for {}", desk.record, seconds(took))
        });
    }
}

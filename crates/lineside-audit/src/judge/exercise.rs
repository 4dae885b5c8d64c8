//! Evidence that a run put the bus through what it was meant to. One that did not proves too little.

use lineside::Loss;

use super::verdict::Verdict;
use crate::record::{Fact, Harm, Life, Line, Micros, News, Run, SECOND, Scene};

/// The bus's own counters, which are trusted for this and for nothing else but the size of its memory.
const FEED_COUNTERS: [&str; 5] = ["parity_sent", "repairs_sent", "catch_up_sent", "catch_up_shared", "window_full"];
const DESK_COUNTERS: [&str; 3] = ["packets_decoded", "fell_behind", "records_unheld"];

/// Counters are noted five times a second, so a feed's last word on what it is doing may be this old.
const BETWEEN_SAMPLES: Micros = SECOND / 4;

/// A node that is started any later may miss a fault that was planned for it.
const LATEST_START: Micros = SECOND;

/// A feed that began after its fault would keep every promise for nothing.
pub(super) fn check_start(run: &Run, verdict: &mut Verdict) {
    verdict.measure("lateness of the stage", run.latest_start);
    if run.latest_start > LATEST_START {
        verdict.doubt("a start on time");
    }
}

pub(super) fn count(run: &Run, life: &Life, lines: &[Line<'_>], verdict: &mut Verdict) {
    let counters: &[&str] = match (run.scene, life.is_feed) {
        (Scene::Medley, true) => &FEED_COUNTERS,
        (Scene::Medley, false) => &DESK_COUNTERS,
        (Scene::Crowd | Scene::TightCrowd, true) => &["catch_up_shared"],
        _ => &[],
    };
    for &name in counters {
        verdict.count(name, samples(lines, name).last().map_or(0, |(_, value)| value));
    }
    if run.scene != Scene::Medley {
        return;
    }
    if life.is_feed {
        // Nothing counts moves, but a feed that opens or closes a lane long after its start has changed its map.
        let start = lines.first().map_or(0, |line| line.at);
        let lanes: Vec<_> = samples(lines, "lanes").filter(|(at, _)| *at > start + 3 * SECOND).collect();
        verdict.count("changes of lanes", lanes.windows(2).filter(|pair| pair[0].1 != pair[1].1).count() as u64);
        return;
    }
    let mut count = |what, is_it: fn(Fact<'_>) -> bool| {
        verdict.count(what, lines.iter().filter(|line| is_it(line.fact)).count() as u64);
    };
    count("notices of expiry", |fact| matches!(fact, Fact::Loss { is_expired: true, .. }));
    count("open notices", |fact| matches!(fact, Fact::Loss { last: None, stream, .. } if stream != Loss::UNNAMED));
    count("name conflicts", |fact| matches!(fact, Fact::Told(News::NameConflict, _)));
}

/// Each time that a feed was seen to be sending a crowd the past, faster than the present, and had not yet finished.
pub(super) fn catch_ups(lines: &[Line<'_>]) -> Vec<Micros> {
    let rises = |name| {
        let mut seen = 0;
        samples(lines, name).map(move |(at, count)| (at, count.saturating_sub(std::mem::replace(&mut seen, count))))
    };
    let shared: Vec<_> = rises("catch_up_shared").collect();
    let goes_on = |sample: usize| shared.get(sample + 1).is_none_or(|&(_, packets)| packets > 0);
    let both = shared.iter().zip(rises("data_sent")).enumerate();
    both.filter_map(|(sample, (&(at, past), (_, present)))| (past > present && goes_on(sample)).then_some(at)).collect()
}

/// `catch_ups` has the feed and the time of each sighting.
pub(super) fn count_harm_in_catch_ups(run: &Run, catch_ups: &[(&Life, Micros)], verdict: &mut Verdict) {
    if run.scene != Scene::CatchUp {
        return;
    }
    verdict.count("sightings of a catch-up", catch_ups.len() as u64);
    let pauses = |life: &Life| -> Vec<_> {
        let faults = run.faults.iter().filter(|fault| fault.harm == Harm::Pause && fault.nodes.contains(&life.node));
        faults.map(|fault| fault.at_least.0).collect()
    };
    for life in &run.lives {
        let is_in_catch_up = |at: &Micros| {
            let mut relevant = catch_ups.iter().filter(|(feed, _)| !life.is_feed || feed.record == life.record);
            relevant.any(|&(feed, began)| (began..=feed.ending.min(began + BETWEEN_SAMPLES)).contains(at))
        };
        let [paused, killed, closed] = match life.is_feed {
            true => ["feeds paused in a catch-up", "feeds killed in a catch-up", "feeds closed in a catch-up"],
            false => ["desks paused in a catch-up", "desks killed in a catch-up", "desks closed in a catch-up"],
        };
        verdict.count(paused, pauses(life).into_iter().filter(is_in_catch_up).count() as u64);
        verdict.count(killed, (life.was_killed && is_in_catch_up(&life.ending)).into());
        verdict.count(closed, (!life.was_killed && is_in_catch_up(&life.ending)).into());
    }
}

pub(super) fn samples<'a>(lines: &'a [Line<'_>], wanted: &'a str) -> impl Iterator<Item = (i64, u64)> + 'a {
    lines.iter().filter_map(move |line| match line.fact {
        Fact::Counter { name, value } if name == wanted => Some((line.at, value)),
        _ => None,
    })
}

//! Evidence that a run put the bus through what it was meant to. One that did not proves too little.

use lineside::Loss;

use super::verdict::Verdict;
use crate::record::{Fact, Harm, Life, Line, Micros, News, Run, SECOND, Scene};

/// The bus's own counters, which are trusted for this and for nothing else but the size of its memory.
const FEED_COUNTERS: [&str; 5] = ["parity_sent", "repairs_sent", "catch_up_sent", "catch_up_shared", "window_full"];
const DESK_COUNTERS: [&str; 3] = ["packets_decoded", "fell_behind", "records_unheld"];

/// Counters are noted five times a second, so a feed's last word on what it is doing may be this old.
const BETWEEN_SAMPLES: Micros = SECOND / 4;

pub(super) fn count(run: &Run, life: &Life, lines: &[Line<'_>], verdict: &mut Verdict) {
    let counters: &[&str] = match (run.scene, life.is_feed) {
        (Scene::Medley, true) => &FEED_COUNTERS,
        (Scene::Medley, false) => &DESK_COUNTERS,
        (Scene::Crowd | Scene::Jam, true) => &["catch_up_shared"],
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
pub(super) fn reruns(lines: &[Line<'_>]) -> Vec<Micros> {
    let rises = |name| {
        let mut seen = 0;
        samples(lines, name).map(move |(at, count)| (at, count.saturating_sub(std::mem::replace(&mut seen, count))))
    };
    let shared: Vec<_> = rises("catch_up_shared").collect();
    let goes_on = |sample: usize| shared.get(sample + 1).is_none_or(|&(_, packets)| packets > 0);
    let both = shared.iter().zip(rises("data_sent")).enumerate();
    both.filter_map(|(sample, (&(at, past), (_, present)))| (past > present && goes_on(sample)).then_some(at)).collect()
}

/// `reruns` has the feed and the time of each sighting.
pub(super) fn count_harm_in_reruns(run: &Run, reruns: &[(&Life, Micros)], verdict: &mut Verdict) {
    if run.scene != Scene::Rerun {
        return;
    }
    verdict.count("reruns", reruns.len() as u64);
    let pauses = |life: &Life| -> Vec<_> {
        let faults = run.faults.iter().filter(|fault| fault.harm == Harm::Pause && fault.nodes.contains(&life.node));
        faults.map(|fault| fault.at_least.0).collect()
    };
    for life in &run.lives {
        let is_in_rerun = |at: &Micros| {
            let mut relevant = reruns.iter().filter(|(feed, _)| !life.is_feed || feed.record == life.record);
            relevant.any(|&(feed, began)| (began..=feed.ending.min(began + BETWEEN_SAMPLES)).contains(at))
        };
        let [paused, killed, closed] = match life.is_feed {
            true => ["feeds paused in a rerun", "feeds killed in a rerun", "feeds closed in a rerun"],
            false => ["desks paused in a rerun", "desks killed in a rerun", "desks closed in a rerun"],
        };
        verdict.count(paused, pauses(life).into_iter().filter(is_in_rerun).count() as u64);
        verdict.count(killed, (life.was_killed && is_in_rerun(&life.ending)).into());
        verdict.count(closed, (!life.was_killed && is_in_rerun(&life.ending)).into());
    }
}

pub(super) fn samples<'a>(lines: &'a [Line<'_>], wanted: &'a str) -> impl Iterator<Item = (i64, u64)> + 'a {
    lines.iter().filter_map(move |line| match line.fact {
        Fact::Counter { name, value } if name == wanted => Some((line.at, value)),
        _ => None,
    })
}

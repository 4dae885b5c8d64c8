//! Evidence that a run put the bus through what it was meant to. One that did not proves too little.

use super::verdict::Verdict;
use crate::record::{Fact, Life, Line, News, SECOND};

/// The bus's own counters, which are trusted for this and for nothing else but the size of its memory.
const FEED_COUNTERS: [&str; 5] = ["parity_sent", "repairs_sent", "catch_up_sent", "catch_up_shared", "window_full"];
const DESK_COUNTERS: [&str; 3] = ["packets_decoded", "fell_behind", "records_unheld"];

pub(super) fn count(life: &Life, lines: &[Line<'_>], verdict: &mut Verdict) {
    for &name in if life.is_feed { &FEED_COUNTERS[..] } else { &DESK_COUNTERS[..] } {
        verdict.count(name, samples(lines, name).last().map_or(0, |(_, value)| value));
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
    count("open notices", |fact| matches!(fact, Fact::Loss { last: None, .. }));
    count("name conflicts", |fact| matches!(fact, Fact::Told(News::NameConflict, _)));
}

pub(super) fn samples<'a>(lines: &'a [Line<'_>], wanted: &'a str) -> impl Iterator<Item = (i64, u64)> + 'a {
    lines.iter().filter_map(move |line| match line.fact {
        Fact::Counter { name, value } if name == wanted => Some((line.at, value)),
        _ => None,
    })
}

//! Evidence that a run put the bus through what it was meant to. One that did not proves too little.

use lineside::Loss;

use super::verdict::Verdict;
use crate::record::{Fact, Life, Line, Micros, News, Run, SECOND, Scene, Step};

/// The bus's own counters, which are trusted for this and for nothing else but the size of its memory.
const FEED_COUNTERS: [&str; 4] = ["repairs_sent", "catch_up_sent", "catch_up_shared", "window_full"];
const DESK_COUNTERS: [&str; 2] = ["packets_mended", "records_unheld"];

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
        (Scene::Unicast, true) => &["copies_sent"],
        _ => &[],
    };
    for &name in counters {
        verdict.count(name, samples(lines, name).last().map_or(0, |(_, value)| value));
    }
    if run.scene == Scene::State {
        let mut count = |what, wanted| {
            let is_it = |line: &&Line<'_>| matches!(line.fact, Fact::Updated { step, .. } if step == wanted);
            verdict.count(what, lines.iter().filter(is_it).count() as u64);
        };
        count("maps out of date by loss", Step::OutOfDate { is_loss: true });
        count("maps out of date by a restart", Step::OutOfDate { is_loss: false });
        count("topics removed", Step::Removed);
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

pub(super) fn samples<'a>(lines: &'a [Line<'_>], wanted: &'a str) -> impl Iterator<Item = (i64, u64)> + 'a {
    lines.iter().filter_map(move |line| match line.fact {
        Fact::Counter { name, value } if name == wanted => Some((line.at, value)),
        _ => None,
    })
}

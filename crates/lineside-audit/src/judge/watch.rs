//! Builds the maps that a watcher's updates add up to, and holds them against those that the publishers had.

use std::collections::{BTreeMap, HashMap};

use super::hardship::Hardship;
use super::limits::{CURRENT, TIME_TO_MEET};
use super::maps::{History, Maps};
use super::pair::is_untroubled;
use super::spans::{NEVER, Spans};
use super::verdict::{Rule, Verdict, seconds};
use crate::record::{Fact, Life, Line, MS, Micros, Run, Source, Step, WINDOW};

/// `behind_after`, and the 25 ms that the promise allows on top.
const GREATEST_LAG: Micros = CURRENT + 25 * MS;
/// A desk that needs longer for a snapshot never gets one.
const TIME_TO_HEAL: Micros = WINDOW / 2;

/// One stream on the screen. It outlives its publisher's restarts.
#[derive(Default)]
struct Picture<'a, 'b> {
    entries: HashMap<&'a str, u64>,
    sum: u64,
    /// Where it was last in step.
    place: Option<(&'b History<'a, 'b>, usize)>,
    is_in_step: bool,
    is_stale: bool,
}

struct Watch<'a, 'b> {
    desk: &'b Life,
    hardship: Hardship,
    maps: &'b Maps<'a, 'b>,
    may_skip: bool,
    expected: &'a str,
    /// By publisher and topic.
    pictures: BTreeMap<(&'a str, &'a str), Picture<'a, 'b>>,
    /// By epoch and topic: each time that a poll left it in step and fresh.
    sightings: HashMap<(u64, &'a str), Vec<Micros>>,
    /// By epoch: when each numbered change was made, and when it was told.
    latencies: HashMap<u64, Vec<(Micros, Micros)>>,
}

pub(super) fn check<'a>(run: &Run, desk: &Life, lines: &[Line<'a>], maps: &Maps<'a, '_>, verdict: &mut Verdict) {
    let Some((began, may_skip, expected)) = lines.iter().find_map(|line| match line.fact {
        Fact::Watching { may_skip, expected } => Some((line.at, may_skip, expected)),
        _ => None,
    }) else {
        return;
    };
    let hardship = Hardship::of(run, desk, lines, began);
    let (pictures, sightings, latencies) = Default::default();
    let mut watch = Watch { desk, hardship, maps, may_skip, expected, pictures, sightings, latencies };
    for &Line { at, fact } in lines {
        let event = || format!("{} at {}: {fact:?}", desk.record, seconds(at));
        match fact {
            Fact::Updated { source, topic, step } => watch.update(at, (source, topic), step, verdict, event),
            Fact::Drawn { since } => watch.check_lag(since, at, verdict),
            Fact::Synced { publishers } => _ = verdict.check(Rule::SyncedTrue, watch.is_whole(publishers), event),
            Fact::LookedUp { since, topic, sum } => {
                let mut lives = maps.0.iter().filter(|((_, name), _)| *name == topic);
                let is_true = lives.any(|(_, history)| history.had_between(sum, since - GREATEST_LAG, at));
                verdict.check(Rule::LookupTrue, is_true, event);
            }
            _ => {}
        }
    }
    watch.check_times(began, lines.iter().map(|line| line.at).max().unwrap_or(began).min(desk.ending), verdict);
}

impl<'a> Watch<'a, '_> {
    fn update(
        &mut self,
        at: Micros,
        (source, topic): (Source<'a>, &'a str),
        step: Step<'a>,
        verdict: &mut Verdict,
        event: impl Fn() -> String + Copy,
    ) {
        let picture = self.pictures.entry((source.publisher, topic)).or_default();
        let history = self.maps.0.get(&(source.epoch, topic)).filter(|history| history.epoch.source == source);
        let reached = match step {
            Step::Change { key, digest, seq } => {
                picture.sum ^= digest ^ picture.entries.insert(key, digest).unwrap_or(0);
                let standing = picture.place.filter(|_| picture.is_in_step);
                let next = standing.map(|(history, seq)| (history.epoch.source, seq as u64 + 1));
                if !self.may_skip {
                    verdict.check(Rule::EveryChange, next == seq.map(|seq| (source, seq)), event);
                    let made =
                        history.zip(seq).map(|(history, seq)| history.superseded((seq as usize).wrapping_sub(1)));
                    self.latencies.entry(source.epoch).or_default().extend(made.map(|made| (made, at)));
                }
                picture.is_in_step = false;
                seq
            }
            Step::InStep { seq } => {
                let skips = picture.is_in_step && picture.place.is_some_and(|(_, last)| last as u64 != seq);
                verdict.check(Rule::EveryChange, self.may_skip || !skips, event);
                Some(seq)
            }
            Step::OutOfDate { .. } => return picture.is_in_step = false,
            Step::Stale | Step::Fresh => return picture.is_stale = step == Step::Stale,
            Step::Removed => {
                verdict.check(Rule::MapTrue, picture.sum == 0, event);
                self.pictures.remove(&(source.publisher, topic));
                return;
            }
        };
        let Some(seq) = reached.map(|seq| seq as usize) else { return };
        let order = |(history, seq): (&History<'_, '_>, usize)| (history.epoch.opened, seq);
        let place = history.map(|history| (history, seq));
        let is_true = history.is_some_and(|history| history.had(seq, picture.sum, at));
        verdict.check(Rule::MapTrue, is_true && picture.place.map(order) <= place.map(order), event);
        (picture.place, picture.is_in_step) = (place, true);
    }

    /// The poll read the clock after it was called, so nothing excuses this.
    fn check_lag(&mut self, polled: Micros, at: Micros, verdict: &mut Verdict) {
        for (&(_, topic), picture) in self.pictures.iter().filter(|(_, it)| it.is_in_step && !it.is_stale) {
            let Some((history, seq)) = picture.place else { continue };
            self.sightings.entry((history.epoch.source.epoch, topic)).or_default().push(at);
            let lag = polled - history.superseded(seq);
            verdict.check(Rule::StaleTold, lag <= GREATEST_LAG, || {
                let (desk, feed) = (&self.desk.record, &history.epoch.life.record);
                format!("{desk} at {}: {topic} of {feed} is fresh at {seq}, and lags {}", seconds(polled), seconds(lag))
            });
        }
    }

    fn is_whole(&self, publishers: &str) -> bool {
        let is_named = |name| publishers.split_whitespace().any(|it| it == name);
        let has_all_of = |name| {
            let mut pictures = self.pictures.iter().filter(|((publisher, _), _)| *publisher == name);
            let Some(epoch) = pictures.find_map(|(_, picture)| Some(picture.place?.0.epoch)) else { return false };
            let is_shown = |topic| {
                let place = self.pictures.get(&(name, topic)).and_then(|picture| picture.place);
                place.is_some_and(|(history, _)| history.epoch.source == epoch.source)
            };
            epoch.streams.iter().all(|(&topic, stream)| stream.declared > epoch.completed || is_shown(topic))
        };
        self.expected.split_whitespace().all(is_named)
            && publishers.split_whitespace().all(has_all_of)
            && self.pictures.iter().all(|(&(publisher, _), picture)| picture.is_in_step && is_named(publisher))
    }

    fn check_times(&mut self, began: Micros, end: Micros, verdict: &mut Verdict) {
        for (&(number, topic), History { epoch, declared, .. }) in &self.maps.0 {
            let name = || format!("{} of {}", self.desk.record, epoch.life.record);
            let stopped: Spans = self.hardship.stopped.iter().chain(epoch.hardship.stopped.iter()).collect();
            let faulted: Spans = self.hardship.faulted.iter().chain(epoch.hardship.faulted.iter()).collect();
            let (met, parted) = (began.max(epoch.completed), end.min(epoch.life.ending));
            let sightings = self.sightings.get(&(number, topic)).map_or(&[][..], Vec::as_slice);
            let live_or_struck: Spans = sightings.iter().map(|&at| (at, at + 1)).chain(faulted.iter()).collect();
            let dark = live_or_struck.gaps(met.max(*declared), parted).into_iter();
            if let Some((waited, from)) = dark.map(|(from, until)| (stopped.outside(from, until), from)).max() {
                verdict.measure("wait for a live map", waited);
                verdict.check(Rule::Heals, waited <= TIME_TO_HEAL, || {
                    format!("{}: {topic} was not live for {} clear from {}", name(), seconds(waited), seconds(from))
                });
            }

            let Some(latencies) = self.latencies.remove(&number) else { continue };
            // Snapshots are a backlog, and so is what waits behind them.
            let firsts = self
                .sightings
                .iter()
                .filter(|((it, topic), _)| *it == number && epoch.streams[topic].declared < epoch.completed);
            let under_way = firsts.map(|(_, times)| times[0] + TIME_TO_MEET).max().unwrap_or(NEVER);
            for (made, told) in latencies {
                if made >= under_way && is_untroubled(&faulted, &stopped, made, told) {
                    let waited = stopped.outside(made, told);
                    verdict.measure("untroubled latency", waited);
                    verdict.check(Rule::Undisturbed, waited <= CURRENT, || {
                        format!("{}: a change of {} took {} clear", name(), seconds(made), seconds(waited))
                    });
                }
            }
            if faulted.iter().next().is_none() {
                verdict.weigh_starvation(stopped.outside(met, parted), parted - met);
            }
        }
    }
}

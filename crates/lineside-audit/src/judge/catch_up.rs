//! Evidence that each kind of harm struck while a crowd was catching up.
//!
//! The feed's counters must show that it was sending on shadows, and the desks' own records that they still needed it.

use std::collections::BTreeSet;

use super::exercise::samples;
use super::interest::Interest;
use super::pair::Pair;
use super::spans::{NEVER, Spans};
use super::verdict::Verdict;
use crate::record::{Harm, Life, Line, Micros, Run, SECOND};

/// Counters are noted five times a second, so a feed's last word on what it is doing may be this old.
const BETWEEN_SAMPLES: Micros = SECOND / 4;

/// A desk that lacks a message so old has a backlog, and not just a lost packet.
const ARREARS: Micros = SECOND;

#[derive(Default)]
pub(super) struct CatchUps<'a> {
    /// Each sample in which a feed had sent several packets on shadows, and had not yet finished.
    sightings: Vec<(&'a Life, Micros)>,
    arrears: Vec<Arrears<'a>>,
}

/// When one life of a desk was in arrears with one life of a feed.
struct Arrears<'a> {
    desk: &'a Life,
    feed: &'a Life,
    spans: Spans,
    /// The record of a desk that is killed ends a little before it does.
    known_until: Micros,
}

impl<'a> CatchUps<'a> {
    pub fn read_feed(&mut self, feed: &'a Life, lines: &[Line<'_>]) {
        let mut seen = 0;
        let rise = |(at, count): (Micros, u64)| (at, count.saturating_sub(std::mem::replace(&mut seen, count)));
        let rises: Vec<_> = samples(lines, "catch_up_shared").map(rise).collect();
        let goes_on = |sample: usize| rises.get(sample + 1).is_none_or(|&(_, packets)| packets > 0);
        let busy = rises.iter().enumerate().filter(|&(sample, &(_, packets))| packets > 1 && goes_on(sample));
        self.sightings.extend(busy.map(|(_, &(at, _))| (feed, at)));
    }

    pub fn read_pair(&mut self, desk: &'a Life, pair: &Pair<'a, '_>, interest: &mut Interest<'a>) {
        let mut spans = Vec::new();
        for (name, stream) in &pair.epoch.streams {
            let fates = pair.story.streams.get(name).map_or(&[][..], |telling| &telling.fates);
            for (index, message) in stream.messages.iter().enumerate() {
                let settled = fates.get(index).copied().flatten().map_or(NEVER, |(at, _)| at).min(pair.desk_end);
                let hold = interest.holds(message.topic).iter().rfind(|hold| pair.is_owed(hold, message));
                spans.extend(hold.map(|hold| (message.offered.max(hold.granted) + ARREARS, settled.min(hold.dropped))));
            }
        }
        self.arrears.push(Arrears {
            desk,
            feed: pair.epoch.life,
            spans: spans.into_iter().collect(),
            known_until: pair.desk_end,
        });
    }

    pub fn count_harms(&self, run: &Run, verdict: &mut Verdict) {
        let desks: BTreeSet<_> = run.lives.iter().filter(|life| !life.is_feed).map(|life| &life.node).collect();
        for life in &run.lives {
            let is_in_catch_up = |at: &Micros| self.is_caught_in_one(life, *at, desks.len().div_ceil(2));
            let [paused, killed, closed] = match life.is_feed {
                true => ["feeds paused in a catch-up", "feeds killed in a catch-up", "feeds closed in a catch-up"],
                false => ["desks paused in a catch-up", "desks killed in a catch-up", "desks closed in a catch-up"],
            };
            let pauses = run.faults.iter().filter(|it| it.harm == Harm::Pause && it.nodes.contains(&life.node));
            verdict.count(paused, pauses.map(|fault| fault.at_least.0).filter(is_in_catch_up).count() as u64);
            verdict.count(killed, (life.was_killed && is_in_catch_up(&life.ending)).into());
            verdict.count(closed, (!life.was_killed && is_in_catch_up(&life.ending)).into());
        }
    }

    /// Whether `life` was serving, or was one of, so large a crowd at this time.
    fn is_caught_in_one(&self, life: &Life, at: Micros, crowd: usize) -> bool {
        let is_fresh =
            |&&(feed, seen): &&(&Life, Micros)| (seen..=feed.ending.min(seen + BETWEEN_SAMPLES)).contains(&at);
        self.sightings.iter().filter(is_fresh).any(|&(feed, _)| {
            let of_feed = || self.arrears.iter().filter(|it| it.feed.record == feed.record);
            let is_member = |it: &Arrears<'_>| it.desk.record == life.record && it.is_behind(at.min(it.known_until));
            (life.record == feed.record || of_feed().any(is_member))
                && of_feed().filter(|it| it.is_behind(at)).count() >= crowd
        })
    }
}

impl Arrears<'_> {
    fn is_behind(&self, at: Micros) -> bool {
        self.spans.within(at - 1, at) > 0
    }
}

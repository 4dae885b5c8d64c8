//! Which value to give for a key, where several publishers keep one topic.
//!
//! No numbers order two publishers' changes, so this goes by their `dates`. While they agree there is nothing to
//! decide. The first to change a key is shown until they agree again. If it stops being live, another takes over only
//! with a value that is known to have been published later. So a lookup does not go back, and no name decides.

use std::time::Duration;

use compact_str::CompactString;
use indexmap::IndexMap;
use lineside_proto::Instant;
use rustc_hash::FxHashMap;
use slab::Slab;

use super::dates::{Dates, Span};
use super::stream::Stream;

/// When a desk's link blinks, its publishers go stale and come back up to a heartbeat apart. That is no reason to hand over.
const STEADY_AFTER: Duration = Duration::from_millis(120);

/// How a key came to change.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Arrival {
    Change,
    /// A put of a key that its publisher did not have, so it moves on from nothing that the others said.
    FirstPut,
    /// A change that a snapshot of the same epoch shows.
    Missed,
    /// Part of an epoch's first state.
    Snapshot,
}

/// A key on which the members differ. To have deleted it is to differ, but never to have had it is not.
#[derive(Debug, Default)]
struct Contest {
    /// The member whose value, or delete, is given. None if that has left and taken the key with it.
    shown: Option<usize>,
    /// When that was published.
    date: Span,
    /// The members that have changed the key since that one did.
    heirs: Vec<usize>,
    /// Those that may have. While they differ nothing is live, though they be dead.
    rivals: Vec<usize>,
    /// Those that have the value that is given, or was until its delete. The first of them to change it is shown next.
    agreeing: Vec<usize>,
    /// Those that still have a value from which another has moved on.
    overtaken: Vec<usize>,
}

#[derive(Debug, Default)]
pub(super) struct Arbiter {
    /// The slots of the streams that a lookup chooses among.
    members: Vec<usize>,
    contests: IndexMap<CompactString, Contest>,
    dates: FxHashMap<usize, Dates>,
    /// The members that were live when that last held steady.
    live: Vec<usize>,
    /// Those that were live at the last review, and since when.
    lately_live: (Vec<usize>, Instant),
}

impl Arbiter {
    pub fn set_members(&mut self, members: Vec<usize>, streams: &Slab<Stream>) {
        let before = std::mem::take(&mut self.members);
        self.members.extend(before.iter().filter(|slot| members.contains(slot)));
        if self.members.len() < before.len() {
            self.live.retain(|slot| members.contains(slot));
            self.lately_live.0.retain(|slot| members.contains(slot));
            self.dates.retain(|slot, _| members.contains(slot));
            self.settle_all(streams);
        }
        for slot in members.into_iter().filter(|slot| !before.contains(slot)) {
            self.members.push(slot);
            self.dates.insert(slot, Dates::default());
            for (key, value) in streams[slot].replica.values() {
                self.note(slot, key, (Arrival::Snapshot, value.date.blurred()), streams);
            }
        }
    }

    /// A member's stream is about to be removed. The values that it had overtaken stay so, but for a live one's if the
    /// application has let go of it.
    pub fn withdraw(&mut self, slot: usize, is_let_go: bool, streams: &Slab<Stream>) {
        for (key, contest) in self.contests.iter_mut().filter(|(_, it)| it.shown == Some(slot)) {
            let agrees = |it: &Stream| it.value(key).is_some() && it.value(key) == streams[slot].value(key);
            contest.shown = self.members.iter().copied().find(|&other| other != slot && agrees(&streams[other]));
            if is_let_go {
                contest.date = Span::default();
                contest.overtaken.clear();
            }
        }
    }

    pub fn has_contests(&self) -> bool {
        !self.contests.is_empty()
    }

    /// A member's key has just changed.
    pub fn note(&mut self, slot: usize, key: &str, (arrival, date): (Arrival, Span), streams: &Slab<Stream>) {
        let Self { members, contests, live, dates, .. } = self;
        let Some(own) = dates.get_mut(&slot) else { return };
        let keys = streams[slot].replica.values();
        own.prune(keys.len() + contests.len(), |key| keys.contains_key(key) || contests.contains_key(key));
        own.set(key, date);
        let has_value = |slot: usize| streams[slot].value(key).is_some();
        let index = match contests.get_index_of(key) {
            Some(index) => index,
            None => {
                let differing = members.iter().filter(|&&it| streams[it].value(key) != streams[slot].value(key));
                let dated = differing.filter_map(|&other| Some((other, dates[&other].of(key)?)));
                let contenders = dated.filter(|&(other, theirs)| has_value(other) || !date.follows(theirs));
                let Some((other, date)) = contenders.max_by_key(|&(it, date)| (has_value(it), date.until)) else {
                    return;
                };
                let agreeing = Vec::from_iter(members.iter().copied().filter(|&it| it == slot || has_value(it)));
                let contest = Contest { shown: Some(other), date, agreeing, ..Contest::default() };
                contests.insert_full(key.into(), contest).0
            }
        };
        let contest = &mut contests[index];
        let is_recent = matches!(arrival, Arrival::Change | Arrival::FirstPut);
        let is_deleted = !contest.shown.is_some_and(has_value);
        let is_first = matches!(arrival, Arrival::Change | Arrival::Missed) && contest.agreeing.contains(&slot);
        contest.agreeing.retain(|&other| other != slot);
        let (is_later, is_earlier) = (date.follows(contest.date), date.precedes(contest.date));
        contest.overtaken.retain(|&other| other != slot || is_earlier);
        if contest.shown == Some(slot) || (is_later && if is_deleted { is_recent } else { is_first }) {
            let may_be_later = |other: &usize| dates[other].of(key).is_some_and(|it| !date.follows(it));
            let is_later = |other: &usize| dates[other].of(key).is_some_and(|it| date.precedes(it));
            contest.rivals.retain(|other| *other != slot && may_be_later(other));
            contest.heirs.retain(is_later);
            if has_value(slot) {
                contest.overtaken.append(&mut contest.agreeing);
            }
            (contest.shown, contest.date) = (Some(slot), date);
        } else {
            contest.heirs.extend((is_later && !contest.heirs.contains(&slot)).then_some(slot));
            contest.rivals.extend((!is_earlier && !contest.rivals.contains(&slot)).then_some(slot));
        }
        if !contest.settle(key, (members, live), dates, streams) {
            contests.swap_remove_index(index);
        }
    }

    /// Hands over the keys of members that are no longer live.
    pub fn review(&mut self, now: Instant, streams: &Slab<Stream>, is_live: impl Fn(&Stream) -> bool) {
        let live = Vec::from_iter(self.members.iter().copied().filter(|&slot| is_live(&streams[slot])));
        if live != self.lately_live.0 {
            self.lately_live = (live, now);
        } else if live != self.live && now >= self.lately_live.1 + STEADY_AFTER {
            self.live = live;
            self.settle_all(streams);
        }
    }

    /// The stream whose value a lookup gives.
    pub fn choose(&self, key: &str, streams: &Slab<Stream>, is_live: impl Fn(&Stream) -> bool) -> Option<usize> {
        let mut holders = self.members.iter().copied().filter(|&slot| streams[slot].value(key).is_some());
        let contest = self.contests.get(key);
        let shown = contest.map_or_else(|| holders.clone().next(), |it| it.shown);
        let Some((shown, value)) = shown.and_then(|slot| Some((slot, streams[slot].value(key)?))) else {
            // One publisher's delete cannot hide what another still vouches for, unless that was out of date already.
            let is_overtaken = |slot| contest.is_some_and(|it| it.overtaken.contains(&slot));
            return holders.find(|&slot| is_live(&streams[slot]) && !is_overtaken(slot));
        };
        let agreeing = [shown].into_iter().chain(holders.filter(|&slot| streams[slot].value(key) == Some(value)));
        agreeing.min_by_key(|&slot| !is_live(&streams[slot]))
    }

    /// Whether a live member says otherwise than this stream, or its value may have been overtaken.
    pub fn disputes(&self, slot: usize, key: &str, streams: &Slab<Stream>, is_live: impl Fn(&Stream) -> bool) -> bool {
        let (contest, value) = (self.contests.get(key), streams[slot].value(key));
        self.members.iter().filter(|&&other| streams[other].value(key) != value).any(|&other| {
            let has_spoken = streams[other].value(key).is_some() || contest.is_some_and(|it| it.heirs.contains(&other));
            contest.is_some_and(|it| it.shown == Some(other) || it.rivals.contains(&other))
                || (has_spoken && is_live(&streams[other]))
        })
    }

    fn settle_all(&mut self, streams: &Slab<Stream>) {
        self.contests.retain(|key, contest| contest.settle(key, (&self.members, &self.live), &self.dates, streams));
        self.contests.shrink_to(2 * self.contests.len());
    }
}

impl Contest {
    /// Hands the key over if that is due, and says whether the members still differ.
    fn settle(
        &mut self,
        key: &str,
        (members, live): (&[usize], &[usize]),
        dates: &FxHashMap<usize, Dates>,
        streams: &Slab<Stream>,
    ) -> bool {
        let value = |slot: usize| streams[slot].value(key);
        let holders = || members.iter().copied().filter(|&slot| value(slot).is_some());
        self.heirs.retain(|slot| members.contains(slot));
        self.rivals.retain(|slot| members.contains(slot));
        if holders().next().is_none() {
            return false;
        }
        let (heirs, is_live) = (self.heirs.iter().rev().copied(), |slot: &usize| live.contains(slot));
        self.shown = match self.shown {
            None => {
                let current = holders().filter(|slot| is_live(slot) && !self.overtaken.contains(slot));
                heirs.chain(current).min_by_key(|slot| !is_live(slot))
            }
            Some(shown) if !members.contains(&shown) => heirs.chain(holders()).min_by_key(|slot| !is_live(slot)),
            Some(shown) if !is_live(&shown) => {
                holders().filter(|&slot| value(slot) == value(shown)).chain(heirs).find(is_live).or(self.shown)
            }
            shown => shown,
        };
        // Those that spoke before the new one cannot succeed it.
        if let Some(place) = self.heirs.iter().position(|&slot| Some(slot) == self.shown) {
            let earlier = self.heirs.drain(..=place);
            self.date = dates[&earlier.as_slice()[place]].of(key).unwrap_or(self.date);
            let of = |slot: &usize| dates[slot].of(key).unwrap_or_default();
            self.rivals.retain(|slot| !earlier.as_slice().contains(slot) || !self.date.follows(of(slot)));
            self.rivals.retain(|slot| Some(*slot) != self.shown && !of(slot).precedes(self.date));
            drop(earlier);
            self.heirs.retain(|slot| of(slot).follows(self.date));
        }
        if let Some(shown) = self.shown.and_then(value) {
            self.agreeing.clear();
            self.agreeing.extend(holders().filter(|&slot| value(slot) == Some(shown)));
            self.overtaken.retain(|slot| !self.agreeing.contains(slot));
            // Of those that agree, the last to say so is shown, lest another's older changes replay its past.
            let dated = self.agreeing.iter().filter_map(|&slot| Some((Some(slot), dates[&slot].of(key)?)));
            (self.shown, self.date) = dated
                .filter(|it| self.date.precedes(it.1))
                .max_by_key(|it| it.1.from)
                .unwrap_or((self.shown, self.date));
        }
        self.agreeing.retain(|slot| members.contains(slot));
        self.overtaken.retain(|slot| members.contains(slot));
        holders()
            .chain(self.heirs.iter().chain(&self.rivals).copied())
            .any(|slot| value(slot) != self.shown.and_then(value))
    }
}

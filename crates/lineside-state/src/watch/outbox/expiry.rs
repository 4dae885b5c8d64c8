//! Changes that have waited unread for too long give way to the differences that they add up to, as after a loss.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use indexmap::IndexMap;
use lineside_proto::{Instant, Seq};
use rustc_hash::FxHashMap;

use super::{Address, News, Outbox, Queued};
use crate::change::Change;
use crate::watch::update::{Lapse, WatchId};

/// Differences come with `OutOfDate`, `Unsynced`, `InStep` and `Synced`.
const NOTICES: usize = 4;

#[derive(Debug, Default)]
pub(super) struct Expiry {
    /// The number after some updates, and when those have waited for too long.
    marks: VecDeque<(u64, Instant)>,
    /// The watches that are complete by what has been consumed.
    pub synced: BTreeSet<WatchId>,
}

/// What became of the updates that had waited for too long.
pub(in crate::watch) struct Expired {
    /// How many streams have skipped changes.
    pub streams: usize,
    /// The watches whose last word is an `Unsynced` that was put in.
    pub unsynced: BTreeSet<WatchId>,
    first: u64,
    numbers: Vec<u64>,
}

/// Updates that take one watch's picture of one life of a stream to an exact state.
struct Step<'a> {
    to: Address,
    /// Their places in the queue.
    places: Vec<usize>,
    /// Absent if the picture is not in step before them.
    lapse: Option<Lapse>,
    /// Whether each key had a value before them, and what it has afterwards.
    keys: IndexMap<&'a str, (bool, Option<&'a [u8]>)>,
    seq: Seq,
}

impl Expired {
    pub fn renumber(&self, old: u64) -> u64 {
        old.checked_sub(self.first).map_or(old, |place| self.numbers[place as usize])
    }
}

impl Outbox {
    /// The updates since the last call may have waited as events from `came_at` on. They get one to one and a half windows.
    pub fn note_arrival(&mut self, now: Instant, came_at: Instant, window: Duration) {
        let due_at = now.min(came_at + window / 4) + window;
        match self.expiry.marks.back_mut() {
            Some(last) if last.0 == self.pushed || due_at <= last.1 => last.0 = self.pushed,
            _ => self.expiry.marks.push_back((self.pushed, due_at + window / 4)),
        }
    }

    /// Of each stream with an update that is overdue, puts differences in place of all that waits, if they are fewer.
    pub fn expire(&mut self, now: Instant) -> Option<Expired> {
        let due = self.expiry.marks.partition_point(|it| it.1 <= now);
        let overdue = self.expiry.marks.drain(..due).next_back()?.0.checked_sub(self.position + 1)? as usize;
        let front = self.barred + self.urgent;
        let steps = self.runs().filter(|it| it[0] <= front + overdue).filter_map(|it| self.step(it));
        let steps = Vec::from_iter(steps.filter(|it| it.keys.len() + NOTICES < it.places.len()));
        if steps.is_empty() {
            return None;
        }
        let (rewritten, unsynced, places) = self.rewrite(&steps);
        let numbers = places[front..].iter().map(|place| self.pushed - (rewritten.queue.len() - place) as u64);
        let expired = Expired { streams: steps.len(), unsynced, first: self.position, numbers: numbers.collect() };
        (self.queue, self.keys, self.values, self.dropped) =
            (rewritten.queue, rewritten.keys, rewritten.values, (0, 0));
        self.renumber(|old| expired.renumber(old));
        Some(expired)
    }

    pub(super) fn renumber(&mut self, renumber: impl Fn(u64) -> u64) {
        let runs = self.ages.values_mut().flatten().chain(&mut self.expiry.marks).map(|run| &mut run.0);
        let numbers = runs.chain(&mut self.stops).chain([&mut self.position, &mut self.barrier]);
        numbers.for_each(|number| *number = renumber(*number));
        self.stops.retain(|&stop| stop > self.position);
    }

    /// The places of each stream's updates, divided where it is removed or another life begins.
    fn runs(&self) -> impl Iterator<Item = Vec<usize>> {
        let (mut runs, mut open) = (Vec::new(), FxHashMap::default());
        for (place, queued) in self.queue.iter().enumerate().skip(self.barred + self.urgent) {
            let Queued::Stream((watch, slot, epoch), news) = queued else { continue };
            let (of, run) = open.entry((watch, slot)).or_insert((epoch, Vec::new()));
            if std::mem::replace(of, epoch) != epoch || matches!(news, News::Removed) {
                runs.push(std::mem::take(run));
            }
            run.extend((!matches!(news, News::Removed)).then_some(place));
        }
        runs.into_iter().chain(open.into_values().map(|it| it.1)).filter(|it| !it.is_empty())
    }

    /// A run, as far as it ends in an exact state.
    fn step(&self, mut places: Vec<usize>) -> Option<Step<'_>> {
        let (last, to, seq) = places.iter().enumerate().rev().find_map(|(index, &place)| match self.queue[place] {
            Queued::Stream(to, News::InStep(seq) | News::Change { seq: Some(seq), .. }) => Some((index, to, seq)),
            _ => None,
        })?;
        places.truncate(last + 1);
        let lapse = match self.queue[places[0]] {
            Queued::Stream(_, News::OutOfDate(cause)) => Some(cause),
            Queued::Stream(_, News::Change { seq: Some(_), .. }) => Some(Lapse::Loss),
            _ => None,
        };
        let mut keys = IndexMap::new();
        for &place in &places {
            if let Queued::Stream(_, News::Change { key, value, had_value, .. }) = &self.queue[place] {
                let Change { key, value } = self.change(key, value);
                keys.entry(key).or_insert((*had_value, None)).1 = value;
            }
        }
        keys.retain(|_, (had_value, value)| *had_value || value.is_some());
        Some(Step { to, places, lapse, keys, seq })
    }

    /// The queue with each step in the place of its first update, the watches that this leaves unsynced, and the new
    /// place for each old one.
    fn rewrite(&self, steps: &[Step<'_>]) -> (Self, BTreeSet<WatchId>, Vec<usize>) {
        let mut step_at = vec![None; self.queue.len()];
        steps.iter().for_each(|step| step.places.iter().for_each(|&place| step_at[place] = Some(step)));
        let (mut new, mut places) = (Self::default(), Vec::new());
        let (mut synced, mut unsynced) = (self.expiry.synced.clone(), BTreeSet::new());
        for (place, (queued, step)) in self.queue.iter().zip(step_at).enumerate() {
            places.push(new.queue.len());
            match (step, queued) {
                (Some(step), _) if step.places[0] != place => {}
                (Some(&Step { to, lapse, ref keys, seq, .. }), _) => {
                    new.queue.extend(lapse.map(|cause| Queued::Stream(to, News::OutOfDate(cause))));
                    if lapse.is_some() && synced.remove(&to.0) {
                        unsynced.insert(to.0);
                        new.push(Queued::Unsynced(to.0));
                    }
                    keys.iter()
                        .for_each(|(key, &(had, value))| new.push_change(to, (Change { key, value }, had), None));
                    new.push(Queued::Stream(to, News::InStep(seq)));
                }
                (None, Queued::Stream(to, News::Change { key, value, seq, had_value })) => {
                    new.push_change(*to, (self.change(key, value), *had_value), *seq)
                }
                (None, Queued::Synced(watch, _) | Queued::Unsynced(watch)) => {
                    unsynced.remove(watch);
                    let (was_synced, is_synced) = (synced.remove(watch), matches!(queued, Queued::Synced(..)));
                    synced.extend(is_synced.then_some(watch));
                    new.queue.extend((was_synced || is_synced).then(|| queued.clone()));
                }
                (None, _) => new.push(queued.clone()),
            }
        }
        places.push(new.queue.len());
        (new, unsynced, places)
    }
}

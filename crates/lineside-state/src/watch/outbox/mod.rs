//! Updates that the application has not yet taken. They are stored as numbers, with keys and values end to end.

mod expiry;

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use compact_str::CompactString;
use lineside_proto::{Epoch, Instant, Seq};
use rustc_hash::FxHashMap;

use self::expiry::Expiry;
use super::alarms::Alarm;
use super::update::{Lapse, Origin, Update, WatchId};
use crate::change::Change;

/// Buffers that a large state has stretched beyond this are given back.
const KEPT_BYTES: usize = 256 << 10;

/// Changes that are published within this time count as old as the first.
const ONE_RUN: Duration = Duration::from_millis(1);

/// A watch, the slot of a stream, and an epoch.
pub(super) type Address = (WatchId, usize, Epoch);

#[derive(Debug, Clone)]
pub(super) enum News {
    Change { key: Range<usize>, value: Option<Range<usize>>, seq: Option<Seq>, had_value: bool },
    InStep(Seq),
    OutOfDate(Lapse),
    Removed,
    Stale,
    Fresh,
}

#[derive(Debug, Clone)]
pub(super) enum Queued {
    Stream(Address, News),
    Synced(WatchId, Vec<String>),
    Unsynced(WatchId),
    Unreadable(WatchId, String),
    Alarm(WatchId, CompactString, Alarm),
}

#[derive(Debug, Default)]
pub(super) struct Outbox {
    queue: VecDeque<Queued>,
    /// How many at the front may not be overtaken, and how many after those have overtaken the rest.
    barred: usize,
    urgent: usize,
    /// The rest are numbered: how many there have been, and the first that waits.
    pushed: u64,
    position: u64,
    /// The number after the latest `Synced` or `Removed`, and those of them that a newer stream waits behind.
    barrier: u64,
    stops: VecDeque<u64>,
    /// By slot, the runs of changes that were published together: the number after the last of each, and when.
    ages: FxHashMap<usize, VecDeque<(u64, Instant)>>,
    expiry: Expiry,
    keys: String,
    values: Vec<u8>,
    /// How many bytes have been dropped from the front of each.
    dropped: (usize, usize),
}

impl Outbox {
    pub fn waiting(&self) -> &VecDeque<Queued> {
        &self.queue
    }

    pub fn bytes(&self) -> usize {
        self.keys.len() + self.values.len() + self.queue.len() * size_of::<Queued>()
    }

    pub fn push(&mut self, queued: Queued) {
        self.pushed += 1;
        if matches!(queued, Queued::Synced(..) | Queued::Stream(_, News::Removed)) {
            self.barrier = self.pushed;
        }
        self.queue.push_back(queued);
    }

    /// It goes before all but the other notices that overtake.
    pub fn push_urgent(&mut self, queued: Queued) {
        self.queue.insert(self.barred, queued);
        self.urgent += 1;
    }

    /// Each was put before the last, which costs nothing however many wait. This gives them back their order.
    pub fn settle_urgent(&mut self) {
        (0..self.urgent / 2).for_each(|n| self.queue.swap(self.barred + n, self.barred + self.urgent - 1 - n));
    }

    /// Nothing is put before what is waiting now.
    pub fn bar_overtaking(&mut self) {
        (self.barred, self.urgent, self.position) = (self.queue.len(), 0, self.pushed);
    }

    /// For a stream that begins now: the position from which its `Stale` overtakes no `Synced` or `Removed` from before it.
    pub fn stop_at_barrier(&mut self) -> u64 {
        if self.barrier > self.position && self.stops.back() != Some(&self.barrier) {
            self.stops.push_back(self.barrier);
        }
        self.barrier
    }

    /// How many can be read before a stream's `Stale` may have to be put in.
    pub fn before_stop(&self) -> usize {
        let stop =
            self.stops.front().map(|stop| self.barred + self.urgent + stop.saturating_sub(self.position) as usize);
        self.queue.len().min(stop.unwrap_or(usize::MAX))
    }

    /// When the oldest change that waits beyond a [stop](Self::before_stop) was published.
    pub fn withheld_since(&self) -> Option<Instant> {
        let stop = *self.stops.front()?;
        self.ages.keys().filter_map(|&slot| self.published_at(slot, stop)).min()
    }

    /// The number after the last.
    pub fn end(&self) -> u64 {
        self.pushed
    }

    /// Whether all before this number have been consumed, and any notice that overtook them.
    pub fn has_passed(&self, number: u64) -> bool {
        number + self.queue.len() as u64 <= self.pushed
    }

    /// The number of the next, once so many more have been read.
    pub fn position_after(&self, taken: usize) -> u64 {
        self.position + taken.saturating_sub(self.barred + self.urgent) as u64
    }

    #[inline]
    pub fn push_change(
        &mut self,
        to: Address,
        (Change { key, value }, had_value): (Change<'_>, bool),
        seq: Option<Seq>,
    ) {
        let ends = |it: &Self| (it.dropped.0.wrapping_add(it.keys.len()), it.dropped.1.wrapping_add(it.values.len()));
        let (key_at, value_at) = ends(self);
        self.keys.push_str(key);
        self.values.extend_from_slice(value.unwrap_or_default());
        let (key, value) = (key_at..ends(self).0, value.map(|_| value_at..ends(self).1));
        self.push(Queued::Stream(to, News::Change { key, value, seq, had_value }));
    }

    /// The last updates are of a change to this stream that was published then.
    #[inline]
    pub fn note_age(&mut self, slot: usize, published_at: Instant) {
        let runs = self.ages.entry(slot).or_default();
        match runs.back_mut().filter(|run| published_at - run.1 < ONE_RUN) {
            Some(run) => run.0 = self.pushed,
            None => runs.push_back((self.pushed, published_at)),
        }
    }

    /// When the first change to a stream from this position on was published.
    pub fn published_at(&self, slot: usize, position: u64) -> Option<Instant> {
        let runs = self.ages.get(&slot)?;
        runs.get(runs.partition_point(|run| run.0 <= position)).map(|run| run.1)
    }

    /// Forgets the ages of what has been consumed, and says when the oldest of the rest was published.
    pub fn review_ages(&mut self) -> Option<Instant> {
        self.ages.retain(|_, runs| {
            runs.drain(..runs.partition_point(|run| run.0 <= self.position));
            !runs.is_empty()
        });
        self.ages.values().map(|runs| runs[0].1).min()
    }

    /// Says whether that has passed a [stop](Self::before_stop).
    pub fn consume(&mut self, count: usize) -> bool {
        let count = count.min(self.queue.len());
        self.position = if count == self.queue.len() { self.pushed } else { self.position_after(count) };
        self.urgent = self.urgent.saturating_sub(count.saturating_sub(self.barred));
        self.barred = self.barred.saturating_sub(count);
        let (mut keys, mut values) = (0, 0);
        for queued in self.queue.drain(..count) {
            match queued {
                Queued::Stream(_, News::Change { key, value, .. }) => {
                    keys = key.end.wrapping_sub(self.dropped.0);
                    values = value.map_or(values, |value| value.end.wrapping_sub(self.dropped.1));
                }
                Queued::Synced(watch, _) => _ = self.expiry.synced.insert(watch),
                Queued::Unsynced(watch) => _ = self.expiry.synced.remove(&watch),
                _ => {}
            }
        }
        if self.queue.is_empty() {
            self.drop_bytes(self.keys.len(), self.values.len());
        } else if 2 * (keys + values) > self.keys.len() + self.values.len() {
            self.drop_bytes(keys, values);
        }
        let passed = self.stops.partition_point(|&stop| stop <= self.position);
        self.stops.drain(..passed).count() > 0
    }

    fn drop_bytes(&mut self, keys: usize, values: usize) {
        self.dropped = (self.dropped.0.wrapping_add(keys), self.dropped.1.wrapping_add(values));
        self.keys.drain(..keys);
        self.values.drain(..values);
        self.keys.shrink_to(KEPT_BYTES.max(2 * self.keys.len()));
        self.values.shrink_to(KEPT_BYTES.max(2 * self.values.len()));
        self.queue.shrink_to((KEPT_BYTES / size_of::<Queued>()).max(2 * self.queue.len()));
    }

    /// Takes out all that waits. The numbers go on.
    pub fn take(&mut self) -> Self {
        std::mem::replace(self, Self { pushed: self.pushed, position: self.pushed, ..Self::default() })
    }

    /// Takes out each `Stale` and `Fresh`, and says whose they were and whether each was `Stale`.
    pub fn withdraw_urgent(&mut self) -> Vec<(Address, bool)> {
        let urgent = self.queue.drain(self.barred..self.barred + std::mem::take(&mut self.urgent));
        let notice = |queued| match queued {
            Queued::Stream(address, news) => Some((address, matches!(news, News::Stale))),
            _ => None,
        };
        urgent.filter_map(notice).collect()
    }

    /// Takes out a watch's updates. The rest close up towards the end, and this returns the new number for each old one.
    pub fn withdraw(&mut self, watch: WatchId) -> impl Fn(u64) -> u64 + use<> {
        let is_kept = |queued: &Queued| {
            let (Queued::Stream((of, ..), _)
            | Queued::Synced(of, _)
            | Queued::Unsynced(of)
            | Queued::Alarm(of, ..)
            | Queued::Unreadable(of, _)) = queued;
            *of != watch
        };
        let numbered = (self.position..).zip(self.queue.range(self.barred + self.urgent..));
        let withdrawn = Vec::from_iter(numbered.filter(|(_, it)| !is_kept(it)).map(|(number, _)| number));
        let renumber = move |old: u64| old + (withdrawn.len() - withdrawn.partition_point(|&it| it < old)) as u64;
        self.renumber(&renumber);
        self.expiry.synced.remove(&watch);
        self.urgent = self.queue.range(self.barred..self.barred + self.urgent).filter(|it| is_kept(it)).count();
        self.barred = self.queue.range(..self.barred).filter(|it| is_kept(it)).count();
        self.queue.retain(is_kept);
        renumber
    }

    #[inline]
    fn change(&self, key: &Range<usize>, value: &Option<Range<usize>>) -> Change<'_> {
        let within = |it: &Range<usize>, dropped| it.start.wrapping_sub(dropped)..it.end.wrapping_sub(dropped);
        let value = value.as_ref().map(|it| &self.values[within(it, self.dropped.1)]);
        Change { key: &self.keys[within(key, self.dropped.0)], value }
    }

    /// `names` gives the publisher and topic of the stream in a slot.
    #[inline]
    pub fn read<'a>(&'a self, queued: &'a Queued, names: impl FnOnce(usize) -> (&'a str, &'a str)) -> Update<'a> {
        let (&(watch, slot, epoch), news) = match queued {
            Queued::Stream(address, news) => (address, news),
            Queued::Synced(watch, publishers) => return Update::Synced { watch: *watch, publishers },
            Queued::Unreadable(watch, publisher) => return Update::Unreadable { watch: *watch, publisher },
            Queued::Alarm(watch, member, alarm) => return alarm.read(*watch, member),
            Queued::Unsynced(watch) => return Update::Unsynced { watch: *watch },
        };
        let (publisher, topic) = names(slot);
        let origin = Origin { watch, publisher, epoch, topic };
        match *news {
            News::Change { ref key, ref value, seq, .. } => match self.change(key, value) {
                Change { key, value: Some(value) } => Update::Put { origin, key, value, seq },
                Change { key, value: None } => Update::Delete { origin, key, seq },
            },
            News::InStep(seq) => Update::InStep { origin, seq },
            News::OutOfDate(cause) => Update::OutOfDate { origin, cause },
            News::Removed => Update::Removed { origin },
            News::Stale => Update::Stale { origin },
            News::Fresh => Update::Fresh { origin },
        }
    }
}

/// Updates that the application owns.
#[derive(Debug, Default)]
pub struct Changes {
    outbox: Outbox,
    /// The publisher and topic of each slot that they mention.
    names: FxHashMap<usize, (CompactString, CompactString)>,
}

impl Changes {
    pub(super) fn new(outbox: Outbox, names_of: impl Fn(usize) -> (CompactString, CompactString)) -> Self {
        let mut names = FxHashMap::default();
        for queued in &outbox.queue {
            if let Queued::Stream((_, slot, _), _) = *queued {
                names.entry(slot).or_insert_with(|| names_of(slot));
            }
        }
        Self { outbox, names }
    }

    /// Oldest first.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = Update<'_>> {
        self.outbox
            .queue
            .iter()
            .map(|queued| self.outbox.read(queued, |slot| (&self.names[&slot].0, &self.names[&slot].1)))
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.outbox.queue.is_empty()
    }
}

//! Updates that the application has not yet taken. They are stored as numbers, with keys and values end to end.

use std::collections::VecDeque;
use std::ops::Range;

use compact_str::CompactString;
use lineside_proto::{Epoch, Seq};
use rustc_hash::FxHashMap;

use super::update::{Lapse, Origin, Update, WatchId};
use crate::change::Change;

/// Buffers that a large state has stretched beyond this are given back.
const KEPT_BYTES: usize = 256 << 10;

/// A watch, the slot of a stream, and an epoch.
pub(super) type Address = (WatchId, usize, Epoch);

#[derive(Debug, Clone)]
pub(super) enum News {
    Change { key: Range<usize>, value: Option<Range<usize>>, seq: Option<Seq> },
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
}

#[derive(Debug, Default)]
pub(super) struct Outbox {
    queue: VecDeque<Queued>,
    /// How many at the front have overtaken the rest.
    urgent: usize,
    /// How often it has been emptied.
    pub round: u64,
    keys: String,
    values: Vec<u8>,
}

impl Outbox {
    pub fn waiting(&self) -> &VecDeque<Queued> {
        &self.queue
    }

    pub fn push(&mut self, queued: Queued) {
        self.queue.push_back(queued);
    }

    pub fn push_urgent(&mut self, queued: Queued) {
        self.queue.insert(self.urgent, queued);
        self.urgent += 1;
    }

    /// Nothing is put before what is waiting now.
    pub fn bar_overtaking(&mut self) {
        self.urgent = self.queue.len();
    }

    #[inline]
    pub fn push_change(&mut self, to: Address, Change { key, value }: Change<'_>, seq: Option<Seq>) {
        let (key_at, value_at) = (self.keys.len(), self.values.len());
        self.keys.push_str(key);
        self.values.extend_from_slice(value.unwrap_or_default());
        let (key, value) = (key_at..self.keys.len(), value.map(|_| value_at..self.values.len()));
        self.queue.push_back(Queued::Stream(to, News::Change { key, value, seq }));
    }

    pub fn consume(&mut self, count: usize) {
        self.queue.drain(..count.min(self.queue.len()));
        self.urgent = self.urgent.saturating_sub(count);
        if self.queue.is_empty() {
            self.round += 1;
            self.keys.clear();
            self.values.clear();
            self.keys.shrink_to(KEPT_BYTES);
            self.values.shrink_to(KEPT_BYTES);
            self.queue.shrink_to(KEPT_BYTES / size_of::<Queued>());
        }
    }

    /// Takes out each `Fresh`, and says whose they were.
    pub fn withdraw_fresh(&mut self) -> Vec<Address> {
        let mut withdrawn = Vec::new();
        for queued in Vec::from_iter(self.queue.drain(..self.urgent)).into_iter().rev() {
            match queued {
                Queued::Stream(address, News::Fresh) => withdrawn.push(address),
                kept => self.queue.push_front(kept),
            }
        }
        self.urgent -= withdrawn.len();
        withdrawn
    }

    pub fn withdraw(&mut self, watch: WatchId) {
        let is_kept = |queued: &Queued| {
            let (Queued::Stream((of, ..), _) | Queued::Synced(of, _) | Queued::Unsynced(of)) = queued;
            *of != watch
        };
        self.urgent = self.queue.iter().take(self.urgent).filter(|it| is_kept(it)).count();
        self.queue.retain(is_kept);
    }

    /// `names` gives the publisher and topic of the stream in a slot.
    #[inline]
    pub fn read<'a>(&'a self, queued: &'a Queued, names: impl FnOnce(usize) -> (&'a str, &'a str)) -> Update<'a> {
        let (&(watch, slot, epoch), news) = match queued {
            Queued::Stream(address, news) => (address, news),
            Queued::Synced(watch, publishers) => return Update::Synced { watch: *watch, publishers },
            Queued::Unsynced(watch) => return Update::Unsynced { watch: *watch },
        };
        let (publisher, topic) = names(slot);
        let origin = Origin { watch, publisher, epoch, topic };
        match news.clone() {
            News::Change { key, value: Some(value), seq } => {
                Update::Put { origin, key: &self.keys[key], value: &self.values[value], seq }
            }
            News::Change { key, value: None, seq } => Update::Delete { origin, key: &self.keys[key], seq },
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

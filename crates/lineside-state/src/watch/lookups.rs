//! Many lookups as of one moment, for an application that keeps a copy of their results.
//!
//! Updates say when a key has changed, but not every time that a lookup's verdict on it has: a stream can be stale for a
//! moment between two checks, and a dispute can begin or end with no update. A [`Basis`] shows those changes.

use lineside_proto::{Instant, Subscriber};

use super::freshness::is_live;
use super::parts::Watches;
use super::stream::Stream;
use super::table::Table;
use super::update::Entry;

/// The map, with every stream judged at the same moment.
#[derive(Debug)]
pub struct Lookups<'a> {
    table: &'a Table,
    /// By the stream's slot.
    is_live: Vec<bool>,
}

/// A digest of all that decides the lookups on a topic, besides the changes to each key. While it and the watches stay
/// the same, a key's entry changes only with an update that names the key, or that changes the standing of a whole stream.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Basis(u64);

impl Watches {
    /// Judges every stream once.
    pub fn lookups(&self, now: Instant, subscriber: &Subscriber) -> Lookups<'_> {
        let mut verdicts = vec![false; self.table.streams.capacity()];
        for (slot, stream) in &self.table.streams {
            verdicts[slot] = is_live(now, subscriber, stream);
        }
        Lookups { table: &self.table, is_live: verdicts }
    }
}

impl<'a> Lookups<'a> {
    /// As [`Watches::get`].
    pub fn get(&self, topic: &str, key: &str) -> Option<Entry<'a>> {
        self.table.get(topic, key, |it| self.is_live(it))
    }

    /// The keys that any publisher has on a topic. One that several have comes once for each.
    pub fn keys(&self, topic: &str) -> impl Iterator<Item = &'a str> + use<'a> {
        let streams = &self.table.streams;
        let values = self.table.matching(topic).into_iter().flat_map(|slot| streams[slot].replica.values().iter());
        values.map(|(key, _)| key.as_str())
    }

    /// Every watched topic, in order.
    pub fn topics(&self) -> impl Iterator<Item = (&'a str, Basis)> + use<'a, '_> {
        self.table.bases(|it| self.is_live(it)).map(|(topic, digest)| (topic, Basis(digest)))
    }

    fn is_live(&self, stream: &Stream) -> bool {
        self.is_live[self.table.streams.key_of(stream)]
    }
}

//! The publisher's side: the last value of each key, and the writing of snapshots.
//!
//! A snapshot is written a slice at a time while changes go on, so it shows no one moment. It need not: it has every key
//! that did not change meanwhile, and a desk gets the others from the changes themselves.

use std::collections::VecDeque;
use std::time::Duration;

use compact_str::CompactString;
use indexmap::IndexMap;
use lineside_proto::{Error, Instant, Publisher, SHORTEST_SNAPSHOT_LIFE, Seq, TopicId};
use rustc_hash::FxHashMap;

use crate::change::{Aged, Change, Summary, overwrite, write_aged};

/// The cap on a publisher's state, unless another is set.
pub const DEFAULT_STATE_BYTES: usize = 256 << 20;

/// Desks that ask within this time of one snapshot all share the next.
const SNAPSHOT_INTERVAL: Duration = Duration::from_millis(100);

/// Once they take as much as the cap, a large state is written less often, so that the snapshots that are kept take about this many times the cap.
/// None is begun unless it would fit in twice that.
const SNAPSHOTS_KEPT: usize = 4;

/// That rest does not grow with a longer window, since idle snapshots are withdrawn by then.
const LONGEST_COUNTED_LIFE: Duration = Duration::from_secs(10);

/// A slice holds up the live packets for some microseconds, and writing takes a small part of a core.
const SLICE_BYTES: usize = 32 << 10;
const SLICE_INTERVAL: Duration = Duration::from_micros(200);

/// How often to look through the topics whose snapshots are wanted, but not yet due.
const ADMISSION_INTERVAL: Duration = Duration::from_millis(2);

/// A table's index doubles all at once, which takes about this much for each key.
const REINDEX_BYTES: usize = 24;

/// A topic's remembered deletes take a sixteenth of what its keys do, within these bounds. Each counts its key and 32 bytes.
const DELETES_BYTES: (usize, usize) = (512, SLICE_BYTES);
pub(crate) const DELETE_OVERHEAD_BYTES: usize = 32;

/// Where a change is in a feed's source.
#[derive(Debug, Clone, Copy)]
enum Place {
    /// Its publisher is no member of a feed.
    Unnumbered,
    Event(u64),
    Load(u64),
}

#[derive(Debug, Default)]
struct Table {
    /// The payload of each key's last put, and when that was published.
    puts: IndexMap<CompactString, (Vec<u8>, Instant)>,
    /// What they count against the cap.
    bytes: usize,
    /// When the latest keys were deleted, and what those count for. Where publishers share a topic, a desk that missed
    /// a delete needs its date to tell whether another's put came after it.
    deletes: (IndexMap<CompactString, Instant>, usize),
    /// The most that the rest of the snapshot that is being written will take.
    unwritten_bytes: usize,
    /// Since its publisher became complete.
    has_changed: bool,
    /// Only a member of a feed keeps this up.
    summary: Summary,
    /// When its last snapshot was begun.
    written_at: Option<Instant>,
    /// While a snapshot is being written, the entries from here on are in it. It goes from the last entry to the first,
    /// because a delete moves only the last, and only towards the first: none can slip past. Nor does any get
    /// further from the end of a later snapshot, which lets a desk go on with that one where an earlier left off.
    written_from: Option<usize>,
}

impl Table {
    /// It grows by an eighth, since doubling a large table could take more memory than the process has left.
    fn add(&mut self, key: &str, payload: &[u8], published_at: Instant) {
        if self.puts.len() == self.puts.capacity() {
            self.puts.reserve_exact(self.puts.len() / 8 + 1);
        }
        self.puts.insert(key.into(), (payload.to_vec(), published_at));
    }

    /// The older half is forgotten when they take too much.
    fn note_delete(&mut self, key: &str, published_at: Instant) {
        let ((deletes, bytes), cost) = (&mut self.deletes, |key: &str| key.len() + DELETE_OVERHEAD_BYTES);
        *bytes += deletes.insert(key.into(), published_at).map_or(cost(key), |_| 0);
        while *bytes > (self.bytes / 16).clamp(DELETES_BYTES.0, DELETES_BYTES.1) {
            deletes.sort_by(|_, one, _, other| other.cmp(one));
            deletes.truncate(deletes.len() / 2);
            *bytes = deletes.keys().map(|key| cost(key)).sum();
        }
    }

    /// They come before the puts, so a desk that goes on with a later snapshot may miss some. It loses only their dates.
    fn write_deletes(&self, now: Instant, publisher: &mut Publisher, topic: TopicId) {
        let (mut payload, mut message) = (Vec::new(), Vec::new());
        for (key, &deleted_at) in self.deletes.0.iter().filter(|it| !self.puts.contains_key(it.0)) {
            payload.clear();
            Change { key, value: None }.write(&mut payload);
            write_aged(Aged { age: now - deleted_at, is_as_loaded: !self.has_changed }, &payload, &mut message);
            publisher.add_to_snapshot(now, topic, &message);
        }
    }
}

/// Keeps the state of one [`Publisher`], which every call must be given.
#[derive(Debug)]
pub struct Keeper {
    tables: FxHashMap<TopicId, Table>,
    /// Sums over the tables.
    bytes: usize,
    unwritten_bytes: usize,
    keys: usize,
    cap_bytes: usize,
    snapshot_life: Duration,
    writing: VecDeque<TopicId>,
    admit_at: Instant,
    write_at: Instant,
}

impl Keeper {
    /// What each key counts against the cap, besides the payload of its put.
    pub const KEY_OVERHEAD_BYTES: usize = 96;

    /// `window` is the publisher's.
    pub fn new(cap_bytes: usize, window: Duration) -> Self {
        let (admit_at, write_at) = Default::default();
        let snapshot_life = window.clamp(SHORTEST_SNAPSHOT_LIFE, LONGEST_COUNTED_LIFE);
        Self {
            tables: FxHashMap::default(),
            bytes: 0,
            unwritten_bytes: 0,
            keys: 0,
            cap_bytes,
            snapshot_life,
            writing: VecDeque::new(),
            admit_at,
            write_at,
        }
    }

    /// Declares a topic that keeps state, or finds one that is already declared.
    pub fn declare(&mut self, now: Instant, publisher: &mut Publisher, topic: &str) -> Result<TopicId, Error> {
        let id = publisher.declare_state(now, topic)?;
        self.tables.entry(id).or_default();
        Ok(id)
    }

    /// Retires a topic of either kind, and drops any keys that it has.
    pub fn retire(&mut self, now: Instant, publisher: &mut Publisher, topic: TopicId) -> Result<(), Error> {
        publisher.retire(now, topic).map(|()| self.drop_table(topic))
    }

    /// The same for a member of a feed, whose retirements have numbers.
    pub fn retire_numbered(
        &mut self,
        now: Instant,
        publisher: &mut Publisher,
        topic: TopicId,
        number: u64,
    ) -> Result<(), Error> {
        publisher.retire_numbered(now, topic, number).map(|_| self.drop_table(topic))
    }

    fn drop_table(&mut self, topic: TopicId) {
        if let Some(table) = self.tables.remove(&topic) {
            self.bytes -= table.bytes;
            self.unwritten_bytes -= table.unwritten_bytes;
            self.keys -= table.puts.len();
            table.written_from.into_iter().for_each(|_| self.writing.retain(|&it| it != topic));
        }
    }

    /// Whether the topic was declared here.
    #[inline]
    pub fn keeps(&self, topic: TopicId) -> bool {
        self.tables.contains_key(&topic)
    }

    /// Publishes the payload of a [`Change`], as [`Publisher::publish_queued`] would. On an error nothing has changed.
    ///
    /// # Panics
    /// If the payload is not that of a change.
    pub fn change(
        &mut self,
        (now, published_at): (Instant, Instant),
        publisher: &mut Publisher,
        topic: TopicId,
        payload: &[u8],
    ) -> Result<Seq, Error> {
        self.store(published_at, publisher, (topic, payload), Place::Unnumbered, |publisher| {
            publisher.publish_queued(now, published_at, topic, payload)
        })
    }

    /// The same for a member of a feed. The change is the source's event of this number.
    pub fn change_numbered(
        &mut self,
        (now, published_at): (Instant, Instant),
        publisher: &mut Publisher,
        topic: TopicId,
        number: u64,
        payload: &[u8],
    ) -> Result<(), Error> {
        self.store(published_at, publisher, (topic, payload), Place::Event(number), |publisher| {
            publisher.publish_numbered(now, published_at, topic, number, payload).map(drop)
        })
    }

    /// Gives a member's key the value that it had after this number. That is no event, so only snapshots show it.
    pub fn load(
        &mut self,
        (now, published_at): (Instant, Instant),
        publisher: &mut Publisher,
        topic: TopicId,
        number: u64,
        payload: &[u8],
    ) -> Result<(), Error> {
        self.store(published_at, publisher, (topic, payload), Place::Load(number), |publisher| {
            publisher.load_at(now, number)
        })
    }

    /// Keeps a change, if there is room for it and `publish` succeeds.
    #[inline]
    fn store<T>(
        &mut self,
        published_at: Instant,
        publisher: &mut Publisher,
        (topic, payload): (TopicId, &[u8]),
        place: Place,
        publish: impl FnOnce(&mut Publisher) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let Some(table) = self.tables.get_mut(&topic) else {
            return publisher.check_topic(topic).and(Err(Error::KeepsNoState { id: topic.0 }));
        };
        let Change { key, value } = Change::parse(payload).expect("the caller wrote it");
        let (index, cost) = (table.puts.get_index_of(key), |put: &[u8]| put.len() + Self::KEY_OVERHEAD_BYTES);
        let bytes =
            self.bytes - index.map_or(0, |index| cost(&table.puts[index].0)) + value.map_or(0, |_| cost(payload));
        if bytes > self.cap_bytes {
            return Err(Error::StateFull { limit_bytes: self.cap_bytes });
        }
        let published = publish(publisher)?;
        if let Place::Event(number) | Place::Load(number) = place {
            let old = index.and_then(|index| Change::parse(&table.puts[index].0)?.value);
            table.summary.checksum.replace(key, old, value);
            table.summary.last = number;
            table.summary.hides_changes |= matches!(place, Place::Event(_)) && (old.is_some() || value.is_none());
        }
        (table.bytes, self.bytes) = (table.bytes + bytes - self.bytes, bytes);
        table.has_changed = publisher.is_complete();
        self.keys -= table.puts.len();
        match (index, value) {
            (Some(index), Some(_)) => {
                overwrite(&mut table.puts[index].0, payload);
                table.puts[index].1 = published_at;
            }
            (None, Some(_)) => table.add(key, payload, published_at),
            (Some(index), None) => {
                table.puts.swap_remove_index(index);
                table.note_delete(key, published_at);
            }
            (None, None) => {}
        }
        self.keys += table.puts.len();
        Ok(published)
    }

    /// What the state counts against the cap.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The memory that the state needs besides what it and its snapshots hold. It can always have one snapshot of all.
    pub fn bytes_to_come(&self, publisher: &Publisher) -> usize {
        self.bytes.saturating_sub(publisher.snapshot_bytes()).max(self.unwritten_bytes) + self.keys * REINDEX_BYTES
    }

    /// Puts that add up to no more than this are sure to be accepted.
    pub fn sure_room(&self) -> usize {
        self.cap_bytes - self.bytes
    }

    /// When to call [`tend`](Self::tend) again. A datagram may bring it forward.
    pub fn next_deadline(&self, publisher: &Publisher) -> Instant {
        let admit_at = publisher.wanted_snapshots().next().map_or(Instant::NEVER, |_| self.admit_at);
        if self.writing.is_empty() { admit_at } else { admit_at.min(self.write_at) }
    }

    /// Writes the next slice of the snapshots that are wanted, if one is due. Says how many messages that was.
    pub fn tend(&mut self, now: Instant, publisher: &mut Publisher) -> usize {
        self.tend_within(now, publisher, || usize::MAX)
    }

    /// The same, where `spare_bytes` says how much memory the process has left, with [what is to
    /// come](Self::bytes_to_come) set aside. Further snapshots leave half of that for messages.
    pub fn tend_within(
        &mut self,
        now: Instant,
        publisher: &mut Publisher,
        spare_bytes: impl FnOnce() -> usize,
    ) -> usize {
        if now < self.next_deadline(publisher) {
            return 0;
        }
        if now >= self.admit_at {
            self.admit(now, publisher, spare_bytes());
        }
        if now < self.write_at {
            return 0;
        }
        self.write_at = now + SLICE_INTERVAL;
        self.write_slice(now, publisher)
    }

    fn admit(&mut self, now: Instant, publisher: &mut Publisher, spare_bytes: usize) {
        self.admit_at = now + ADMISSION_INTERVAL;
        let further_bytes = (publisher.snapshot_bytes() + self.unwritten_bytes).saturating_sub(self.bytes);
        let most_bytes = self.bytes.saturating_add(further_bytes.midpoint(spare_bytes));
        let fits = |this: &Self, topic, publisher: &Publisher| {
            publisher.snapshot_bytes() + this.unwritten_bytes + this.tables[&topic].bytes <= most_bytes
        };
        let is_crowded = publisher.snapshot_bytes() >= self.cap_bytes;
        if publisher
            .wanted_snapshots()
            .any(|it| !fits(self, it, publisher) || (is_crowded && !self.may_write(now, it, publisher)))
        {
            publisher.withdraw_idle_snapshots(now);
        }
        for topic in Vec::from_iter(publisher.wanted_snapshots().filter(|&it| self.may_write(now, it, publisher))) {
            if fits(self, topic, publisher) {
                let table = self.tables.get_mut(&topic).expect("only declared topics are wanted");
                (table.written_from, table.written_at) = (Some(table.puts.len()), Some(now));
                table.unwritten_bytes = table.bytes;
                self.unwritten_bytes += table.bytes;
                publisher.begin_snapshot(topic);
                table.write_deletes(now, publisher, topic);
                self.writing.push_back(topic);
            }
        }
    }

    fn may_write(&self, now: Instant, topic: TopicId, publisher: &Publisher) -> bool {
        let table = self.tables.get(&topic).expect("only declared topics are wanted");
        // Topics that are far smaller than the mean rest less, and between them add at most one cap.
        let fullness =
            self.bytes.min(table.bytes * 2 * self.tables.len() * SNAPSHOTS_KEPT) as f64 / self.cap_bytes.max(1) as f64;
        let rest = SNAPSHOT_INTERVAL.max(self.snapshot_life.mul_f64(fullness / SNAPSHOTS_KEPT as f64));
        let rest = if publisher.snapshot_bytes() < self.cap_bytes { SNAPSHOT_INTERVAL } else { rest };
        let has_room = publisher.snapshot_bytes() <= self.cap_bytes.saturating_mul(2 * SNAPSHOTS_KEPT - 1).max(1 << 20);
        has_room && table.written_from.is_none() && table.written_at.is_none_or(|at| now >= at + rest)
    }

    /// Topics take turns, so that a large one does not keep the small waiting.
    fn write_slice(&mut self, now: Instant, publisher: &mut Publisher) -> usize {
        let (mut bytes, mut messages, mut message) = (0, 0, Vec::new());
        while bytes < SLICE_BYTES
            && let Some(topic) = self.writing.pop_front()
        {
            let table = self.tables.get_mut(&topic).expect("only declared topics are written");
            let mut left = table.written_from.unwrap_or_default().min(table.puts.len());
            let bytes_before = bytes;
            while left > 0 && bytes < SLICE_BYTES {
                left -= 1;
                let (payload, published_at) = &table.puts[left];
                write_aged(Aged { age: now - *published_at, is_as_loaded: !table.has_changed }, payload, &mut message);
                publisher.add_to_snapshot(now, topic, &message);
                (bytes, messages) = (bytes + payload.len() + Self::KEY_OVERHEAD_BYTES, messages + 1);
            }
            let written_bytes =
                if left > 0 { table.unwritten_bytes.min(bytes - bytes_before) } else { table.unwritten_bytes };
            table.unwritten_bytes -= written_bytes;
            self.unwritten_bytes -= written_bytes;
            table.written_from = Some(left).filter(|&left| left > 0);
            if left > 0 {
                self.writing.push_back(topic);
            } else {
                if publisher.is_member() {
                    publisher.add_to_snapshot(now, topic, &table.summary.to_message());
                }
                publisher.finish_snapshot(now, topic);
                bytes += Self::KEY_OVERHEAD_BYTES;
            }
        }
        messages
    }
}

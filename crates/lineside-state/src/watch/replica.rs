//! A desk's copy of one stream's keys. This is where the promise about state is kept.
//!
//! `values` is always exactly what the publisher had at `version`. It moves only by the next change, or all at once to
//! a later state that was put together on the side.

use compact_str::CompactString;
use indexmap::IndexMap;
use lineside_proto::Epoch;

use super::dates::Span;
use crate::change::{Change, overwrite};
use crate::keeper::{DELETE_OVERHEAD_BYTES, Keeper};

/// A join that has had to remember this many deletes is begun again.
const MOST_DELETES: usize = 1 << 20;

/// A snapshot gives fewer deletes than this. Beyond it, a join dates only those of keys that the desk has.
const MOST_DATED_DELETES: usize = 4096;

/// A replica remembers deletes for this many bytes, or for an eighth of what its keys take. That is twice what a snapshot gives.
const LEAST_DELETES_BYTES: usize = 1024;

/// An epoch, and the number of a change in it.
pub(super) type Version = (Epoch, u64);

/// What a key counts for, which is no more than at its publisher.
#[inline]
pub(super) fn cost(key: &str, value: Option<&[u8]>) -> usize {
    key.len() + value.map_or(0, <[u8]>::len) + Keeper::KEY_OVERHEAD_BYTES
}

#[derive(Debug)]
pub(super) struct Value {
    pub bytes: Vec<u8>,
    /// When it was put.
    pub date: Span,
}

impl Value {
    fn new(bytes: &[u8], date: Span) -> Self {
        Self { bytes: bytes.to_vec(), date }
    }

    #[inline]
    fn set(&mut self, bytes: &[u8], date: Span) {
        overwrite(&mut self.bytes, bytes);
        self.date = date;
    }

    pub fn as_slice(&self) -> &[u8] {
        &self.bytes
    }
}

/// Puts a snapshot together with the changes that come meanwhile.
///
/// It has every change after some number, and the snapshot was begun no earlier. So a key that has changed is right by
/// its last change, and any other had one value all the while that the snapshot was written.
#[derive(Debug)]
pub(super) struct Join {
    /// Of the last change laid over it.
    pub version: Version,
    /// Known once the snapshot has all come. It may show changes up to this one, so those must come too.
    pub through: Option<u64>,
    /// `None` keeps the snapshot from bringing back a deleted key.
    values: IndexMap<CompactString, Option<Value>>,
    /// When keys were deleted, as far as that is known.
    deleted_at: IndexMap<CompactString, Span>,
    /// The snapshot shows changes from after its publisher became complete, or may.
    pub has_moved_on: bool,
    deletes: usize,
    bytes: usize,
}

impl Join {
    pub fn new(version: Version) -> Self {
        Self {
            version,
            through: None,
            values: IndexMap::new(),
            deleted_at: IndexMap::new(),
            has_moved_on: false,
            deletes: 0,
            bytes: 0,
        }
    }

    /// For a stream that is known to have been empty at this version.
    pub fn empty(version: Version) -> Self {
        Self { through: Some(version.1), ..Self::new(version) }
    }

    /// Takes in the next change, and says whether there was room.
    pub fn change(&mut self, Change { key, value }: Change<'_>, date: Span) -> bool {
        self.version.1 += 1;
        self.deletes += usize::from(value.is_none());
        let stored = self.values.get_mut(key);
        self.bytes = self.bytes + cost(key, value)
            - stored.as_ref().map_or(0, |stored| cost(key, stored.as_ref().map(Value::as_slice)));
        match (stored, value) {
            (Some(Some(stored)), Some(value)) => stored.set(value, date),
            _ => _ = self.values.insert(key.into(), value.map(|it| Value::new(it, date))),
        }
        self.deletes < MOST_DELETES
    }

    pub fn fill(&mut self, key: &str, value: &[u8], date: Span) {
        self.values.entry(key.into()).or_insert_with(|| {
            self.bytes += cost(key, Some(value));
            Some(Value::new(value, date))
        });
    }

    /// Takes the date of a change, if that is a delete. `is_needed` says that an arbiter will be told of it.
    pub fn date_delete(&mut self, Change { key, value }: Change<'_>, date: Span, is_needed: bool) {
        if value.is_none() && (is_needed || self.deleted_at.len() < MOST_DATED_DELETES) {
            let known = self.deleted_at.entry(key.into()).or_insert(date);
            *known = if date.until > known.until && date.from > known.from { date } else { *known };
        }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// For a join that has only changes: lays them over a snapshot that was put together apart from them. Says whether
    /// each of them gave a new key its value.
    pub fn lay_over(&mut self, snapshot: Self) -> bool {
        let mut are_all_new = self.deletes == 0 && self.version.1 == self.values.len() as u64;
        for (key, value) in snapshot.values.into_iter().filter_map(|(key, value)| Some((key, value?))) {
            match self.values.get(&key) {
                Some(changed) => are_all_new &= changed.as_ref().is_some_and(|it| it.bytes == value.bytes),
                None => {
                    self.bytes += cost(&key, Some(&value.bytes));
                    self.values.insert(key, Some(value));
                }
            }
        }
        for (key, date) in snapshot.deleted_at {
            self.deleted_at.entry(key).or_insert(date);
        }
        are_all_new
    }

    /// Whether it hides no change that a watcher could have had: each gave a new key its value, or all were of the load.
    pub fn hides_nothing(&self) -> bool {
        let keys = self.values.values().flatten().count() as u64;
        keys == self.version.1 || (keys > 0 && !self.has_moved_on && self.through == Some(self.version.1))
    }

    /// Without the keys that were deleted.
    pub fn bytes_to_keep(&self) -> usize {
        self.values.iter().filter_map(|(key, value)| Some(cost(key, Some(&value.as_ref()?.bytes)))).sum()
    }
}

#[derive(Debug, Default)]
pub(super) struct Replica {
    values: IndexMap<CompactString, Value>,
    version: Option<Version>,
    bytes: usize,
    /// When the keys were deleted that the last snapshot showed as such. Another publisher of the topic may still have them.
    deleted_at: IndexMap<CompactString, Span>,
}

impl Replica {
    pub fn values(&self) -> &IndexMap<CompactString, Value> {
        &self.values
    }

    pub fn deleted_at(&self, key: &str) -> Option<Span> {
        self.deleted_at.get(key).copied()
    }

    pub fn deletes(&self) -> impl Iterator<Item = (&str, Span)> {
        self.deleted_at.iter().map(|(key, &date)| (key.as_str(), date))
    }

    pub fn version(&self) -> Option<Version> {
        self.version
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Whether the change would add no more than this.
    #[inline]
    pub fn has_room_for(&self, Change { key, value }: Change<'_>, room_bytes: usize) -> bool {
        let freed = || self.values.get(key).map_or(0, |stored| cost(key, Some(&stored.bytes)));
        value.is_none() || cost(key, value) <= room_bytes || cost(key, value) <= room_bytes + freed()
    }

    /// Applies the next change, and says whether the key had a value.
    #[inline]
    pub fn change(&mut self, version: Version, Change { key, value }: Change<'_>, date: Span) -> bool {
        self.version = Some(version);
        let Some(value) = value else {
            let Some(stored) = self.values.swap_remove(key) else { return false };
            self.bytes -= cost(key, Some(&stored.bytes));
            if self.values.capacity() > 4 * self.values.len() + 8 {
                self.values.shrink_to(2 * self.values.len());
            }
            return true;
        };
        self.bytes += cost(key, Some(value));
        match self.values.get_mut(key) {
            Some(stored) => {
                self.bytes -= cost(key, Some(&stored.bytes));
                stored.set(value, date);
                true
            }
            None => self.values.insert(key.into(), Value::new(value, date)).is_some(),
        }
    }

    /// Whether the join is a whole state, and no step backwards.
    pub fn can_adopt(&self, join: &Join) -> bool {
        let (epoch, seq) = join.version;
        join.through.is_some_and(|through| through <= seq) && self.version.is_none_or(|it| it.0 != epoch || it.1 <= seq)
    }

    /// Takes the join's state, which shows the changes that were published in the `missed` span. `changed` is given each
    /// key that may have had one, though it changed no value, with its old and new values and the date of its last.
    pub fn adopt(
        &mut self,
        join: Join,
        missed: Span,
        mut changed: impl FnMut(&str, (Option<&Value>, Option<&Value>), Span),
    ) {
        self.bytes = join.bytes_to_keep();
        let is_same_epoch = self.version.is_some_and(|it| it.0 == join.version.0);
        let values = join.values.into_iter().filter_map(|(key, value)| Some((key, value?))).collect();
        let before = std::mem::replace(&mut self.values, values);
        self.version = Some(join.version);
        // A key that a new epoch has not put went with the last.
        let undated = if is_same_epoch { missed } else { Span::at(missed.from) };
        for (key, old) in &before {
            match self.values.get_mut(key) {
                // A snapshot's date for a put that the desk already had is the vaguer.
                Some(new) if is_same_epoch && new.date.until < missed.from && new.bytes == old.bytes => {
                    new.date = old.date
                }
                Some(new) => changed(key, (Some(old), Some(new)), new.date),
                None => changed(key, (Some(old), None), join.deleted_at.get(key).copied().unwrap_or(undated)),
            }
        }
        let added = self.values.iter().filter(|&(key, _)| !before.contains_key(key));
        added.for_each(|(key, new)| changed(key, (None, Some(new)), new.date));
        let mut room = Some(LEAST_DELETES_BYTES.max(self.bytes / 8));
        let deletes = join.deleted_at.into_iter().filter(|(key, _)| !self.values.contains_key(key));
        let fitting = deletes.take_while(|(key, _)| {
            room = room.and_then(|it| it.checked_sub(key.len() + DELETE_OVERHEAD_BYTES));
            room.is_some()
        });
        self.deleted_at = fitting.collect();
    }
}

//! What one watch has been told of one stream. Telling it the difference is all that conflation is.

use compact_str::CompactString;
use indexmap::IndexMap;
use lineside_proto::Seq;

use super::outbox::{News, Outbox, Queued};
use super::replica::{Replica, Value, Version};
use super::update::{Lapse, WatchId};
use crate::change::Change;

/// How a replica stands.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Standing {
    InStep,
    OutOfDate(Lapse),
    Removed,
}

#[derive(Debug)]
pub(super) struct View {
    pub watch: WatchId,
    /// What the application's keys add up to. Until it has been told any, there is nothing to keep track of.
    told: Option<Version>,
    told_standing: Option<Standing>,
    told_stale: Option<bool>,
    /// Nothing is said of its freshness until the outbox has reached this position.
    begins_at: u64,
    /// The keys that have changed since, and whether the application has a value for each.
    changed: IndexMap<CompactString, bool>,
}

impl View {
    pub fn new(watch: WatchId) -> Self {
        Self { watch, told: None, told_standing: None, told_stale: None, begins_at: 0, changed: IndexMap::new() }
    }

    pub fn is_in_step(&self) -> bool {
        self.told_standing == Some(Standing::InStep)
    }

    /// Whether the application knows nothing of the stream.
    pub fn is_blank(&self) -> bool {
        self.told_standing.map_or(self.told_stale.is_none(), |it| it == Standing::Removed)
    }

    /// A key that comes and goes unseen is forgotten, so this never has more keys than the two maps that it lies between.
    #[inline]
    pub fn note_change(&mut self, key: &str, had_value: bool, has_value: bool) {
        match self.changed.get(key) {
            Some(false) if !has_value => _ = self.changed.swap_remove(key),
            None if self.told.is_some() && (had_value || has_value) => _ = self.changed.insert(key.into(), had_value),
            _ => {}
        }
    }

    /// Passes on the change that led to this version, with whether its key had a value.
    #[inline]
    pub fn tell_change(&mut self, slot: usize, (epoch, seq): Version, change: (Change<'_>, bool), outbox: &mut Outbox) {
        self.told = Some((epoch, seq));
        outbox.push_change((self.watch, slot, epoch), change, Some(Seq(seq)));
    }

    /// Whether the application, at this position of the outbox, takes it for fresh and could be told otherwise.
    pub fn seems_fresh(&self, position: u64) -> bool {
        self.told_stale != Some(true) && position >= self.begins_at
    }

    pub fn tell_freshness(&mut self, slot: usize, replica: &Replica, is_stale: bool, outbox: &mut Outbox) {
        if let Some((epoch, _)) = replica.version()
            && outbox.position_after(0) >= self.begins_at
            && self.told_stale.unwrap_or(false) != is_stale
        {
            self.told_stale = Some(is_stale);
            let news = if is_stale { News::Stale } else { News::Fresh };
            outbox.push_urgent(Queued::Stream((self.watch, slot, epoch), news));
        }
    }

    /// Another watch's updates have been withdrawn from the outbox.
    pub fn renumber(&mut self, renumber: impl Fn(u64) -> u64) {
        self.begins_at = renumber(self.begins_at);
    }

    /// Its last `Stale` or `Fresh` has been withdrawn.
    pub fn take_back(&mut self, was_stale: bool) {
        self.told_stale = Some(!was_stale);
    }

    /// What follows are differences, and not numbered changes.
    pub fn tell_lapse(&mut self, slot: usize, cause: Lapse, outbox: &mut Outbox) {
        if let Some((epoch, _)) = self.told.filter(|_| self.is_in_step()) {
            self.told_standing = Some(Standing::OutOfDate(cause));
            outbox.push(Queued::Stream((self.watch, slot, epoch), News::OutOfDate(cause)));
        }
    }

    /// Brings the application's keys to the replica's.
    pub fn tell(&mut self, slot: usize, replica: &Replica, standing: Standing, outbox: &mut Outbox) {
        let Some((epoch, seq)) = replica.version() else { return };
        if standing == Standing::Removed && self.is_blank() {
            return;
        }
        let (to, told) = ((self.watch, slot, epoch), self.told.replace((epoch, seq)));
        if told.is_none() {
            self.begins_at = outbox.stop_at_barrier();
        }
        let mut tell_key = |key: &str, had_value| {
            let value = replica.values().get(key).map(Value::as_slice);
            outbox.push_change(to, (Change { key, value }, had_value), None);
        };
        match told {
            None => replica.values().keys().for_each(|key| tell_key(key, false)),
            Some(_) => std::mem::take(&mut self.changed).into_iter().for_each(|(key, had)| tell_key(&key, had)),
        }
        let has_moved = told != self.told || (standing == Standing::InStep && !self.is_in_step());
        if has_moved && standing != Standing::Removed {
            self.told_standing = Some(Standing::InStep);
            outbox.push(Queued::Stream(to, News::InStep(Seq(seq))));
        }
        match (self.told_standing.replace(standing), standing) {
            (Some(Standing::InStep), Standing::OutOfDate(cause)) => {
                outbox.push(Queued::Stream(to, News::OutOfDate(cause)))
            }
            (_, Standing::Removed) => outbox.push(Queued::Stream(to, News::Removed)),
            _ => {}
        }
    }
}

//! The little that is kept of an epoch that has left the table. It may only be cut off, and must not be told twice.

use std::collections::{BTreeMap, HashMap};

use compact_str::CompactString;

use super::EpochNotices;
use crate::{Epoch, Instant};

/// Some 16,000 epochs of 50 streams. Beyond it, those that were forgotten first are forgotten altogether.
const MAX_BYTES: usize = 8 << 20;

/// What an epoch takes besides its cursors, with the tables' own share.
const ENTRY_BYTES: usize = 128;

#[derive(Debug)]
pub struct Remains {
    pub is_closed: bool,
    /// Its name, and until when it lingers, while no rewind has been told that it is out of reach.
    pub lingering: Option<(CompactString, Instant)>,
    pub notices: EpochNotices,
    /// The next message of each stream.
    pub cursors: Box<[u64]>,
}

#[derive(Debug, Default)]
pub struct Forgotten {
    epochs: HashMap<Epoch, (u64, Remains)>,
    /// By the number that each was given as it came.
    order: BTreeMap<u64, Epoch>,
    count: u64,
    bytes: usize,
}

impl Forgotten {
    pub fn get(&self, epoch: Epoch) -> Option<&Remains> {
        self.epochs.get(&epoch).map(|(_, remains)| remains)
    }

    pub fn keep(&mut self, epoch: Epoch, remains: Remains) {
        self.remove(epoch);
        self.count += 1;
        self.bytes += remains.bytes();
        self.epochs.insert(epoch, (self.count, remains));
        self.order.insert(self.count, epoch);
        while self.bytes > MAX_BYTES
            && let Some((_, &oldest)) = self.order.first_key_value()
        {
            self.remove(oldest);
        }
    }

    /// Those that have closed, and could still have served a rewind. Each is given once.
    pub fn take_lingering(&mut self, now: Instant) -> Vec<(Epoch, CompactString)> {
        let take = |epoch: &Epoch| {
            let (name, until) = self.epochs.get_mut(epoch)?.1.lingering.take()?;
            (now <= until).then_some((*epoch, name))
        };
        self.order.values().filter_map(take).collect()
    }

    fn remove(&mut self, epoch: Epoch) {
        if let Some((number, remains)) = self.epochs.remove(&epoch) {
            self.order.remove(&number);
            self.bytes -= remains.bytes();
        }
    }
}

impl Remains {
    fn bytes(&self) -> usize {
        ENTRY_BYTES + size_of_val(&*self.cursors)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn at_the_cap_only_the_epochs_that_were_forgotten_first_lose_their_cursors() {
        let mut forgotten = Forgotten::default();
        for epoch in (0..20_000).chain([0]) {
            let (notices, cursors) = (EpochNotices::new(0), [epoch; 50].into());
            forgotten.keep(Epoch(epoch), Remains { is_closed: false, lingering: None, notices, cursors });
        }
        let kept = (0..20_000).filter_map(|epoch| Some(forgotten.get(Epoch(epoch))?.cursors[0]));
        let room = (MAX_BYTES / (ENTRY_BYTES + 400)) as u64;
        assert!(kept.eq([0].into_iter().chain(20_001 - room..20_000)));
    }
}

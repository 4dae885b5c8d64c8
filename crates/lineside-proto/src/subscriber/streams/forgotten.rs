//! The little that is kept of an epoch that has left the table. It may only be cut off, and must not be told twice.

use std::collections::{BTreeMap, HashMap};

use super::EpochNotices;
use crate::Epoch;

/// Some 16,000 epochs of 50 streams. Beyond it, those that were forgotten first are forgotten altogether.
const MAX_BYTES: usize = 8 << 20;

/// What an epoch takes besides its cursors, with the tables' own share.
const ENTRY_BYTES: usize = 128;

#[derive(Debug)]
pub struct Remains {
    pub is_closed: bool,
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

//! One stream's part of the hold: the records that have arrived before their turn.
//!
//! When room is short, the nearest records are the ones worth keeping. If those that came first kept their places, a
//! full hold would refuse everything behind the next lost packet, and the stream would gain a few packets a fetch.

use std::collections::BTreeMap;
use std::ops::RangeBounds;

use super::hold::{Held, Hold};
use crate::Position;
use crate::wire::Record;

/// A stream may take this many times the room that is still free. One alone gets nearly all of it, several end up with
/// equal parts, and some is always left for the next: the dynamic thresholds of Choudhury and Hahne's switch buffers.
const GREED: usize = 31;

#[derive(Debug, Default)]
pub(super) struct Shelf {
    records: BTreeMap<Position, Held>,
    bytes: usize,
    first_pieces: u64,
}

impl Shelf {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.records.is_empty()
    }

    pub fn contains(&self, position: Position) -> bool {
        self.records.contains_key(&position)
    }

    /// About how many messages the records add up to.
    pub fn messages(&self) -> u64 {
        self.first_pieces
    }

    /// Where each record within a range begins, and how many pieces its message has.
    pub fn positions(&self, range: impl RangeBounds<Position>) -> impl Iterator<Item = (Position, u16)> {
        self.records.range(range).map(|(&at, held)| (at, held.pieces))
    }

    /// Keeps a record that is not here yet, in place of farther ones if need be. Returns how many records were dropped.
    pub fn put(&mut self, record: &Record<'_>, hold: &mut Hold) -> u64 {
        let mut dropped = 0;
        while self.bytes >= hold.free_bytes().saturating_mul(GREED) {
            dropped += 1;
            let Some(farthest) = self.records.last_entry().filter(|last| *last.key() > record.position) else {
                return dropped;
            };
            let farthest = farthest.remove_entry();
            hold.release(self.strike_off(farthest).1);
        }
        let held = hold.keep(record);
        self.bytes += held.cost_bytes();
        self.first_pieces += u64::from(record.position.piece == 0);
        self.records.insert(record.position, held);
        dropped
    }

    /// The first record, unless it comes after `next`. It must be released to the hold.
    pub fn take_due(&mut self, next: Position) -> Option<(Position, Held)> {
        let first = self.records.first_entry().filter(|first| *first.key() <= next)?.remove_entry();
        Some(self.strike_off(first))
    }

    pub fn clear(&mut self, hold: &mut Hold) {
        std::mem::take(self).records.into_values().for_each(|held| hold.release(held));
    }

    fn strike_off(&mut self, (position, held): (Position, Held)) -> (Position, Held) {
        self.bytes -= held.cost_bytes();
        self.first_pieces -= u64::from(position.piece == 0);
        (position, held)
    }
}

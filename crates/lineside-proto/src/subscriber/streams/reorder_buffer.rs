//! One stream's part of the hold: the records that have arrived before their turn, in runs of consecutive ones.
//!
//! When room is short, the nearest records are the ones worth keeping. If those that came first kept their places, a
//! full hold would refuse everything behind the next lost packet, and the stream would gain a few packets a fetch.

use std::collections::VecDeque;
use std::ops::Range;

use super::hold::{Hold, Run};
use crate::Position;
use crate::wire::{Record, Stamp};

/// A stream may take this many times the room that is still free. One alone gets nearly all of it, several end up with
/// equal parts, and some is always left for the next: the dynamic thresholds of Choudhury and Hahne's switch buffers.
const GREED: usize = 31;

#[derive(Debug, Default)]
pub struct ReorderBuffer {
    /// Disjoint and ascending.
    runs: VecDeque<Run>,
    bytes: usize,
    messages: u64,
}

impl ReorderBuffer {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }

    pub fn contains(&self, position: Position) -> bool {
        self.runs.get(self.first_ending_after(position)).is_some_and(|run| run.span.start <= position)
    }

    /// About how many messages the records add up to.
    pub fn messages(&self) -> u64 {
        self.messages
    }

    /// The stretches that have arrived, in order.
    pub fn spans(&self) -> impl Iterator<Item = Range<Position>> {
        self.runs.iter().map(|run| run.span.clone())
    }

    /// The first message from `seq` on whose first piece is here.
    pub fn first_message_from(&self, seq: u64) -> Option<u64> {
        let from = Position::start_of(seq);
        self.runs.range(self.first_ending_after(from)..).find_map(|Run { span, .. }| {
            let first = (span.start.seq + u64::from(span.start.piece > 0)).max(seq);
            (Position::start_of(first) < span.end).then_some(first)
        })
    }

    /// The message after the first of the last run that begins with a record older than this stamp.
    pub fn last_run_before(&self, stamp: Stamp) -> Option<u64> {
        self.runs.iter().take_while(|run| run.first_stamp < stamp).last().map(|run| run.span.start.seq + 1)
    }

    /// The last message of which a record is here that was published before this stamp.
    pub fn last_before(&self, stamp: Stamp) -> Option<u64> {
        let mut last = None;
        for run in &self.runs {
            run.for_each(|record| last = if record.stamp < stamp { Some(record.position.seq) } else { last });
        }
        last
    }

    /// Keeps a record that is not here yet, in place of farther ones if need be. Returns how many records were dropped.
    pub fn put(&mut self, record: &Record<'_>, hold: &mut Hold) -> u64 {
        let mut dropped = 0;
        while self.bytes >= hold.free_bytes_for(record).saturating_mul(crate::tuning::trial!("T_GREED", GREED as f64) as usize) {
            let Some(farthest) = self.runs.pop_back_if(|last| last.span.start > record.position) else {
                return dropped + 1;
            };
            dropped += self.strike_off(&farthest).max(1);
            hold.release(farthest);
        }
        let index = self.first_ending_after(record.position);
        // Pieces that disagree about the size of their message could otherwise make runs overlap.
        if self.runs.get(index).is_some_and(|next| next.span.start < record.end()) {
            return dropped + 1;
        }
        let previous = index.checked_sub(1).map(|previous| &mut self.runs[previous]);
        let continued = previous.filter(|run| run.span.end == record.position);
        self.bytes += match continued.map(|run| (run.try_push(record), run.cost_bytes())) {
            Some((true, _)) => 0,
            longest => {
                let run = hold.begin_run(record, longest.map(|(_, bytes)| bytes));
                let bytes = run.cost_bytes();
                self.runs.insert(index, run);
                bytes
            }
        };
        self.messages += record.end().seq - record.position.seq;
        dropped
    }

    /// The first run, unless it begins after `until`. It must be released to the hold.
    pub fn take_due(&mut self, until: Position) -> Option<Run> {
        self.runs.pop_front_if(|first| first.span.start <= until).inspect(|run| _ = self.strike_off(run))
    }

    /// Drops the records before a message.
    pub fn drop_before(&mut self, seq: u64, hold: &mut Hold) {
        let edge = Position::start_of(seq);
        while let Some(run) = self.runs.pop_front_if(|first| first.span.start < edge) {
            self.strike_off(&run);
            run.for_each(|record| {
                if record.position >= edge {
                    self.put(&record, hold);
                }
            });
            hold.release(run);
        }
    }

    pub fn clear(&mut self, hold: &mut Hold) {
        std::mem::take(self).runs.into_iter().for_each(|run| hold.release(run));
    }

    fn first_ending_after(&self, position: Position) -> usize {
        match self.runs.back() {
            Some(last) if last.span.end <= position => self.runs.len(),
            _ => self.runs.partition_point(|run| run.span.end <= position),
        }
    }

    /// Returns how many messages end in the run.
    fn strike_off(&mut self, run: &Run) -> u64 {
        let messages = run.span.end.seq - run.span.start.seq;
        (self.bytes, self.messages) = (self.bytes - run.cost_bytes(), self.messages - messages);
        messages
    }
}

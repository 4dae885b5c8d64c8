//! The memory that all of a subscriber's streams share for what they cannot deliver yet.

use std::ops::Range;
use std::sync::Arc;

use super::assembly::Assembly;
use crate::wire::{Head, List, Record, Stamp, Writer};
use crate::{MAX_MESSAGE_BYTES, Position, Spill, SpilledRun};

/// What a run costs beyond its bytes: its place on a reorder buffer, and the allocator's books.
const OVERHEAD_BYTES: usize = 96;

/// Most gaps are mended with only a packet or two behind them, so runs begin small, in buffers that are reused.
const SMALL_BYTES: usize = 1536;
const MAX_SPARE: usize = 1024;

/// Each run that continues another is twice as large, up to this, or to this part of the hold.
const LARGE_BYTES: usize = 24 << 10;
const LARGEST_PART: usize = 32;

/// No process can hold more, so a higher limit means the same. This leaves room to add a loan to it.
const MOST_BYTES: usize = isize::MAX as usize;

/// Consecutive records that arrived before their turn. Wherever it is kept, it is charged for their encoding.
#[derive(Debug)]
pub struct Run {
    pub span: Range<Position>,
    store: Store,
    room_bytes: u32,
    used_bytes: u32,
    pub first_stamp: Stamp,
    last_stamp: Stamp,
}

#[derive(Debug)]
enum Store {
    /// Encoded as they are in a packet.
    Own(Box<[u8]>),
    Spilled(Box<dyn SpilledRun>),
}

impl Run {
    #[inline]
    pub fn for_each(&self, visit: impl FnMut(Record<'_>)) {
        match &self.store {
            Store::Own(bytes) => List::<Record<'_>>::new(&bytes[..self.used_bytes as usize]).for_each(visit),
            Store::Spilled(run) => run.records().for_each(visit),
        }
    }

    pub fn cost_bytes(&self) -> usize {
        self.room_bytes as usize + OVERHEAD_BYTES
    }

    /// Adds the record that follows its last, if there is room.
    #[inline]
    pub fn try_push(&mut self, record: &Record<'_>) -> bool {
        // A writer counts what it has no room for, too.
        let mut writer = Writer::new(match &mut self.store {
            Store::Own(bytes) => &mut bytes[self.used_bytes as usize..],
            Store::Spilled(_) => &mut [],
        });
        writer.previous = Head::of_stamp(self.last_stamp);
        writer.put(record);
        let used_bytes = self.used_bytes + writer.len() as u32;
        if used_bytes > self.room_bytes {
            return false;
        }
        if let Store::Spilled(run) = &mut self.store {
            run.push(record);
        }
        (self.used_bytes, self.span.end, self.last_stamp) = (used_bytes, record.end(), record.stamp);
        true
    }
}

#[derive(Debug)]
pub struct Hold {
    limit_bytes: usize,
    /// What comes from all feeds, live and fetched, while one loss is mended.
    pub mending_bytes: usize,
    /// How much more may be delivered from it in this turn.
    pub deliverable_bytes: usize,
    /// A stream has put off a delivery for want of those.
    pub has_deferred: bool,
    held_bytes: usize,
    assembling_bytes: usize,
    /// A large message could not be begun, and what was borrowed then has not been given back.
    needs_room: bool,
    spare: Vec<Box<[u8]>>,
    /// Takes the runs that begin while so many bytes are held.
    pub spill: Option<(usize, Arc<dyn Spill>)>,
}

impl Hold {
    pub fn new(limit_bytes: usize) -> Self {
        Self {
            limit_bytes: limit_bytes.min(MOST_BYTES),
            mending_bytes: 0,
            deliverable_bytes: usize::MAX,
            has_deferred: false,
            held_bytes: 0,
            assembling_bytes: 0,
            needs_room: false,
            spare: Vec::new(),
            spill: None,
        }
    }

    pub fn set_limit(&mut self, bytes: usize) {
        self.limit_bytes = bytes.min(MOST_BYTES);
    }

    pub fn bytes(&self) -> usize {
        self.held_bytes + self.assembling_bytes
    }

    /// A hold that is outrun while a loss is mended would drop what follows every loss, so it borrows for that.
    pub fn limit_bytes(&self) -> usize {
        self.with_loan_for(self.mending_bytes)
    }

    /// A large message comes all at once, so a hold that is smaller would drop most of any that came behind a hole. Its
    /// pieces may therefore borrow the room for assembling, until that is needed.
    pub fn free_bytes_for(&self, record: &Record<'_>) -> usize {
        let wanted_bytes = if record.pieces > 1 { MAX_MESSAGE_BYTES } else { self.mending_bytes };
        self.with_loan_for(wanted_bytes).saturating_sub(self.held_bytes)
    }

    /// Whether a large message waits for room that has been borrowed.
    pub fn is_loan_due(&self) -> bool {
        self.needs_room && self.borrowed_bytes() > 0
    }

    /// Copies a record into a new run, which may continue a full one of so many bytes. Its reorder buffer has found the room.
    pub fn begin_run(&mut self, record: &Record<'_>, after_bytes: Option<usize>) -> Run {
        let grown = after_bytes.map_or(0, |bytes| (bytes - OVERHEAD_BYTES) * 2);
        let size =
            grown.min(LARGE_BYTES).min(self.limit_bytes / LARGEST_PART).max(SMALL_BYTES).max(record.most_bytes());
        let store = match &self.spill {
            Some((own_bytes, spill)) if self.held_bytes >= *own_bytes => Store::Spilled(spill.begin_run()),
            _ => Store::Own(self.spare.pop_if(|_| size == SMALL_BYTES).unwrap_or_else(|| vec![0; size].into())),
        };
        let span = record.position..record.position;
        let (first_stamp, last_stamp) = (record.stamp, Stamp::default());
        let mut run = Run { span, store, room_bytes: size as u32, used_bytes: 0, first_stamp, last_stamp };
        assert!(run.try_push(record), "a run has room for its first record");
        self.held_bytes += run.cost_bytes();
        run
    }

    pub fn release(&mut self, run: Run) {
        self.held_bytes -= run.cost_bytes();
        if let Store::Own(bytes) = run.store
            && bytes.len() == SMALL_BYTES
            && self.spare.len() < MAX_SPARE
        {
            self.spare.push(bytes);
        }
    }

    /// For records that no stream holds yet. They leave most of the room to those that one does.
    pub fn try_charge(&mut self, bytes: usize) -> bool {
        let fits = self.held_bytes + bytes <= self.limit_bytes / LARGEST_PART;
        self.held_bytes += if fits { bytes } else { 0 };
        fits
    }

    pub fn refund(&mut self, bytes: usize) {
        self.held_bytes -= bytes;
    }

    /// Lets a few spare buffers go, so that those of a backlog are not kept for good.
    pub fn review(&mut self) {
        self.spare.truncate(self.spare.len() - self.spare.len() / 64);
        self.needs_room = self.is_loan_due();
    }

    /// If only a loan is in the way, that is called in.
    pub fn make_room(&mut self, bytes: u32) -> bool {
        let spare_bytes = self.assembly_room_bytes().checked_sub(bytes as usize);
        self.needs_room |= spare_bytes.is_some_and(|spare| spare < self.borrowed_bytes());
        spare_bytes.is_some_and(|spare| spare >= self.borrowed_bytes())
    }

    /// Whether some large message may have to wait for room.
    pub fn is_crowded(&self) -> bool {
        self.assembling_bytes > self.limit_bytes / 2
    }

    /// Reserves room for the whole of a large message, so that one that is begun can always be finished.
    pub fn begin_assembly(&mut self, piece: &Record<'_>, bytes: u32) -> Option<Box<Assembly>> {
        self.make_room(bytes).then(|| {
            self.assembling_bytes += bytes as usize;
            Box::new(Assembly::new(piece, bytes as usize))
        })
    }

    pub fn end_assembly(&mut self, assembly: &Assembly) {
        self.assembling_bytes -= assembly.room_bytes();
    }

    /// Large messages share half as much again as the limit, and the room of the largest that there can be.
    fn assembly_room_bytes(&self) -> usize {
        (self.limit_bytes / 2 + MAX_MESSAGE_BYTES).saturating_sub(self.assembling_bytes)
    }

    fn with_loan_for(&self, wanted_bytes: usize) -> usize {
        let loan = if self.needs_room { 0 } else { self.assembly_room_bytes() };
        wanted_bytes.min(MAX_MESSAGE_BYTES).clamp(self.limit_bytes, self.limit_bytes + loan)
    }

    fn borrowed_bytes(&self) -> usize {
        self.held_bytes.min(MAX_MESSAGE_BYTES).saturating_sub(self.limit_bytes)
    }
}

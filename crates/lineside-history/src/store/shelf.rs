//! What a history has in memory: the list of its segments, and the blocks that wait for the disk.

use std::collections::VecDeque;
use std::sync::Arc;

use super::packer::Packer;
use super::{Options, Progress};
use crate::format::{Block, Follows, Segment, Time};
use crate::wire::LifeSummary;

/// What a waiting block costs, besides its records.
const BLOCK_OVERHEAD_BYTES: usize = 100;

pub(super) struct Shelf {
    /// The tap's other buffer.
    pub unpacked: Vec<u8>,
    pub packer: Packer,
    /// Oldest first, as far as each has been synced.
    pub segments: VecDeque<Arc<Segment>>,
    pub waiting: VecDeque<Arc<Block>>,
    waiting_bytes: usize,
    most_waiting_bytes: usize,
    /// So many of the first are with the writer.
    lent: usize,
    synced_through: u64,
    /// The position before the first that was dropped.
    whole_through: u64,
    dropped: u64,
    own: LifeSummary,
    is_member: bool,
    pub is_finish_written: bool,
}

impl Shelf {
    pub fn new(options: &Options, born_at: Time, follows: Follows, segments: VecDeque<Arc<Segment>>) -> Self {
        let packer = Packer::new(born_at, options.run.is_some());
        let (epoch, through) = (options.run.unwrap_or(options.epoch), packer.head());
        Self {
            unpacked: Vec::new(),
            packer,
            segments,
            waiting: VecDeque::new(),
            waiting_bytes: 0,
            most_waiting_bytes: options.waiting_bytes,
            lent: 0,
            synced_through: 0,
            whole_through: u64::MAX,
            dropped: 0,
            own: LifeSummary { epoch, born_at, follows, through, is_final: false },
            is_member: options.run.is_some(),
            is_finish_written: false,
        }
    }

    pub fn pack(&mut self) {
        self.packer.pack(&self.unpacked, &mut |mut block| {
            block.records.shrink_to_fit();
            self.waiting_bytes += cost(&block);
            self.waiting.push_back(Arc::new(block));
        });
        self.unpacked.clear();
        while self.waiting_bytes > self.most_waiting_bytes
            && let Some(block) = self.waiting.remove(self.lent)
        {
            self.waiting_bytes -= cost(&block);
            self.whole_through = self.whole_through.min(block.after.position);
            self.dropped += positions(&block);
        }
    }

    pub fn progress(&self) -> Progress {
        let published = self.packer.head().position;
        let span = self.waiting.front().zip(self.waiting.back());
        Progress {
            published,
            on_disk: self.whole_through.min(if span.is_none() { published } else { self.synced_through }),
            waiting: span.map_or(0, |(first, last)| last.through.position - first.after.position),
            dropped: self.dropped,
        }
    }

    /// Whether a member that has not closed has finished its run, and the disk does not say so yet.
    pub fn is_finish_waiting(&self) -> bool {
        self.packer.is_final && self.packer.closed_at.is_none() && !self.is_finish_written
    }

    /// The oldest blocks that wait: one at least, and no more once they have so many bytes.
    pub fn lend(&mut self, most_bytes: usize) -> Vec<Arc<Block>> {
        let mut bytes = 0;
        let has_room = |block: &&Arc<Block>| {
            bytes += cost(block);
            bytes - cost(block) < most_bytes.max(1)
        };
        let batch = Vec::from_iter(self.waiting.iter().take_while(has_room).cloned());
        self.lent = batch.len();
        // A member's numbers before its first are not its own to write.
        self.synced_through = batch.first().map_or(self.synced_through, |it| it.after.position);
        batch
    }

    /// The blocks that were lent have been synced in this segment, or else must wait on.
    pub fn take_back(&mut self, synced_in: Option<&Segment>) {
        let lent = std::mem::take(&mut self.lent);
        let Some(segment) = synced_in else { return };
        for block in self.waiting.drain(..lent) {
            self.waiting_bytes -= cost(&block);
            self.synced_through = block.through.position;
        }
        self.put(segment.clone());
    }

    /// Adds a segment, or replaces the last.
    pub fn put(&mut self, segment: Segment) {
        self.segments.pop_back_if(|last| last.number == segment.number);
        self.segments.push_back(Arc::new(segment));
    }

    pub fn own_life(&self) -> LifeSummary {
        let mut through = self.packer.head();
        through.time = self.packer.closed_at.unwrap_or(through.time);
        LifeSummary { through, is_final: self.packer.is_final, ..self.own }
    }

    /// A folder may also have segments from before its publisher became a member, or ceased to be one.
    pub fn own_kind(&self) -> impl Iterator<Item = &Arc<Segment>> {
        self.segments.iter().filter(|it| it.header.is_member == self.is_member)
    }

    /// Those of an epoch or run, and perhaps only those that one process wrote.
    pub fn segments_of(&self, epoch: u64, process: Option<u64>) -> impl Iterator<Item = &Arc<Segment>> {
        self.own_kind().filter(move |it| it.header.epoch == epoch && process.is_none_or(|own| it.header.process == own))
    }

    /// Oldest first. A member's run may have several entries, if it has gone back to that.
    pub fn lives(&self) -> Vec<LifeSummary> {
        let on_disk = self.own_kind().map(|it| {
            let (header, ending) = (&it.header, it.footer.ending);
            LifeSummary {
                epoch: header.epoch,
                born_at: header.born_at,
                follows: header.follows,
                through: ending.map_or(it.footer.through, |it| it.at),
                is_final: ending.is_some_and(|it| it.is_final),
            }
        });
        let mut lives = Vec::<LifeSummary>::new();
        for life in on_disk.chain([self.own_life()]) {
            match lives.last_mut().filter(|last| last.epoch == life.epoch) {
                Some(last) if life.through.position < last.through.position => {}
                Some(last) => (last.through, last.is_final) = (life.through, last.is_final || life.is_final),
                None => lives.push(life),
            }
        }
        lives
    }
}

fn cost(block: &Block) -> usize {
    block.records.len() + BLOCK_OVERHEAD_BYTES
}

fn positions(block: &Block) -> u64 {
    block.through.position - block.after.position
}

//! Reading several sockets as if they were one, by the kernel's times of arrival.
//!
//! A packet says how far its publisher's other lanes have got, so one that overtook another would show a gap that is not
//! there. A datagram is therefore handed over only once every socket has been looked at *after* it was read. Whatever the
//! kernel queued before it has been seen by then, and goes first. No clock decides that, so setting one does no harm.

use std::io;
use std::os::fd::AsFd;
use std::sync::Arc;

use lineside_proto::{Instant, SharedBuffer};
use nix::sys::socket::{setsockopt, sockopt};

use super::BATCH;
use super::overflow::Overflow;
use super::spread::{SharedSocket, Spread};
use crate::clock;
use crate::sys::{self, Inbox, PollSet, Train};

/// So many of each socket's read buffers may be kept by messages that wait.
const MOST_KEPT: usize = 2;

/// The stamp of a socket with nothing in hand.
const NOTHING: u64 = u64::MAX;

/// A train, or a datagram by itself, in its turn.
pub(super) struct Merged<'a> {
    pub(super) train: Train<'a>,
    /// Its wait is as of this time.
    pub(super) at: Instant,
    pub(super) buffer: Option<&'a SharedBuffer>,
    pub(super) is_coalesced: bool,
}

/// One socket, and what has been read from it and not yet handed over.
struct Source {
    socket: SharedSocket,
    inbox: Inbox,
    /// Slots of the inbox.
    in_hand: std::ops::Range<usize>,
    may_have_more: bool,
    /// It has been found empty in this batch, and what is in hand was read after that.
    was_emptied: bool,
    is_new: bool,
    /// It gets nothing more, and goes once it has been read.
    is_retired: bool,
    is_coalesced: bool,
    overflow: Overflow,
    /// Packets that have been read since it was last empty.
    backlog: usize,
}

pub(super) struct Merger {
    pub(super) spread: Arc<Spread>,
    /// Of the spread, when `sources` last followed it.
    version: u64,
    is_in_use: bool,
    /// The first is the usual socket.
    sources: Vec<Source>,
    /// For each source, the stamp of the first in hand.
    stamps: Vec<u64>,
    /// The sources, and then the nudge.
    poll_set: PollSet,
    /// The latest stamp that was in hand when the sockets were last looked at.
    confirmed: u64,
    is_nudged: bool,
    longest_datagram: usize,
    pub(super) wants_trains: bool,
    now: Instant,
    /// Since these were last cleared.
    pub(super) reads: u64,
    /// Of sockets that have gone.
    past_drops: u64,
    past_overflow_drops: u64,
}

impl Merger {
    /// It takes over the usual socket, and the count of its overflows.
    pub(super) fn new(
        spread: Arc<Spread>,
        (usual, overflow): (&SharedSocket, Overflow),
        longest_datagram: usize,
    ) -> Self {
        let mut merger = Self {
            version: spread.version(),
            spread,
            is_in_use: false,
            sources: vec![Source { overflow, ..Source::new(Arc::clone(usual), longest_datagram) }],
            stamps: Vec::new(),
            poll_set: PollSet::default(),
            confirmed: 0,
            is_nudged: false,
            longest_datagram,
            wants_trains: false,
            now: clock::now(),
            reads: 0,
            past_drops: 0,
            past_overflow_drops: 0,
        };
        merger.list_sources();
        merger
    }

    /// Whether only the usual socket is left, with nothing in hand.
    pub(super) fn is_idle(&self) -> bool {
        !self.is_in_use && self.version == self.spread.version() && self.stamps == [NOTHING]
    }

    /// Gives back the count of overflows, which now includes those of the other sockets.
    pub(super) fn into_overflow(mut self) -> Overflow {
        let drops = self.overflow_drops();
        let mut overflow = self.sources.swap_remove(0).overflow;
        overflow.drops = drops;
        overflow
    }

    /// Hands over a batch, oldest first. `deliver` says how many datagrams each had. Returns their sum, but [`BATCH`] or
    /// more only if something that came before this call may be left.
    pub(super) fn receive(&mut self, mut deliver: impl FnMut(Merged<'_>) -> usize) -> io::Result<usize> {
        if self.version != self.spread.version() {
            self.follow_spread();
        }
        self.sources.iter_mut().for_each(|it| (it.was_emptied, it.is_new) = (false, false));
        self.now = clock::now();
        let (mut datagrams, mut has_looked) = (0, false);
        while datagrams < BATCH {
            let (index, stamp) = self.oldest();
            if stamp <= self.confirmed {
                let source = &mut self.sources[index];
                let slot = source.in_hand.next().expect("it has a stamp");
                let (train, buffer) = source.inbox.arrival(slot, self.now);
                datagrams += deliver(Merged { train, at: self.now, buffer, is_coalesced: source.is_coalesced });
                self.refill(index)?;
            } else if has_looked && self.sources.iter().all(|it| it.in_hand.is_empty() || it.is_new) {
                self.end_batch(true);
                return Ok(datagrams);
            } else {
                self.look()?;
                has_looked = true;
            }
        }
        self.end_batch(false);
        Ok(datagrams)
    }

    /// The source whose turn it is, and its stamp. Which that is cannot be predicted, so this has no branches.
    #[inline]
    fn oldest(&self) -> (usize, u64) {
        let stamps = self.stamps.iter().copied().enumerate();
        stamps.fold((0, NOTHING), |oldest, it| std::hint::select_unpredictable(it.1 < oldest.1, it, oldest))
    }

    /// Asks the kernel which sockets have something, and reads those that have nothing in hand.
    fn look(&mut self) -> io::Result<()> {
        let in_hand = self.sources.iter().flat_map(|it| it.in_hand.clone().map(|slot| it.inbox.stamp(slot)));
        self.confirmed = in_hand.max().unwrap_or(0);
        self.poll_set.look()?;
        self.is_nudged = self.poll_set.is_readable(self.sources.len());
        for (index, source) in self.sources.iter_mut().enumerate() {
            source.may_have_more = self.poll_set.is_readable(index);
            if !source.may_have_more {
                source.note_empty();
            }
        }
        (0..self.sources.len()).try_for_each(|index| self.refill(index))
    }

    #[inline(always)]
    fn refill(&mut self, index: usize) -> io::Result<()> {
        let source = &mut self.sources[index];
        if source.in_hand.is_empty() && source.may_have_more {
            self.reads += 1;
            self.stamps[index] = NOTHING;
            self.now = source.read(self.wants_trains)?.unwrap_or(self.now);
        }
        self.stamps[index] = source.first_stamp();
        Ok(())
    }

    /// Keeps the transport's descriptor readable for as long as something is in hand.
    fn end_batch(&mut self, is_drained: bool) {
        if is_drained && self.sources.iter().any(Source::is_spent) {
            for Source { socket, overflow, .. } in self.sources.extract_if(.., |it| it.is_spent()) {
                self.spread.stop_watching(&**socket);
                self.past_drops += kernel_drops(&socket);
                self.past_overflow_drops += overflow.drops;
            }
            self.list_sources();
        }
        let has_any = self.stamps.iter().any(|&it| it != NOTHING);
        if has_any && !std::mem::replace(&mut self.is_nudged, true) {
            self.spread.nudge();
        } else if !has_any && std::mem::take(&mut self.is_nudged) {
            self.spread.end_nudge();
            // That may have been the nudge for a new socket.
            if self.version != self.spread.version() {
                self.spread.nudge();
            }
        }
    }

    fn follow_spread(&mut self) {
        self.version = self.spread.version();
        let sockets = self.spread.sockets();
        self.is_in_use = sockets.is_some();
        let mut sockets = sockets.unwrap_or_default();
        for source in &mut self.sources[1..] {
            source.is_retired = sockets.extract_if(.., |it| Arc::ptr_eq(it, &source.socket)).count() == 0;
        }
        self.sources.extend(sockets.into_iter().map(|socket| Source::new(socket, self.longest_datagram)));
        // A new socket may hold something that is older than all that is in hand.
        self.confirmed = 0;
        self.list_sources();
    }

    fn list_sources(&mut self) {
        self.stamps = self.sources.iter().map(Source::first_stamp).collect();
        self.poll_set = PollSet::of(self.sources.iter().map(|it| it.socket.as_fd()).chain([self.spread.nudges()]));
    }

    /// Called about once a second.
    pub(super) fn tend(&mut self) {
        for source in &mut self.sources {
            if source.in_hand.is_empty() {
                source.inbox.tend();
            }
            source.overflow.sample(&source.socket);
        }
    }

    pub(super) fn has_room_to_spare(&self) -> bool {
        !self.sources.iter().any(|it| it.overflow.is_filling)
    }

    pub(super) fn overflow_drops(&self) -> u64 {
        self.past_overflow_drops + self.sources.iter().map(|it| it.overflow.drops).sum::<u64>()
    }

    /// Of all but the usual socket.
    pub(super) fn kernel_drops(&self) -> u64 {
        self.past_drops + self.sources[1..].iter().map(|it| kernel_drops(&it.socket)).sum::<u64>()
    }

    /// How many sockets receive besides the usual one.
    #[cfg(test)]
    pub(super) fn sockets(&self) -> usize {
        self.sources.len() - 1
    }
}

impl Source {
    fn new(socket: SharedSocket, longest_datagram: usize) -> Self {
        Self {
            socket,
            inbox: Inbox::keeping(MOST_KEPT, longest_datagram),
            in_hand: 0..0,
            may_have_more: false,
            was_emptied: false,
            is_new: false,
            is_retired: false,
            is_coalesced: false,
            overflow: Overflow::default(),
            backlog: 0,
        }
    }

    #[inline]
    fn first_stamp(&self) -> u64 {
        if self.in_hand.is_empty() { NOTHING } else { self.inbox.stamp(self.in_hand.start) }
    }

    fn is_spent(&self) -> bool {
        self.is_retired && self.in_hand.is_empty()
    }

    fn note_empty(&mut self) {
        (self.was_emptied, self.backlog, self.overflow.is_filling) = (true, 0, false);
    }

    /// Returns the time, if it brought anything.
    #[inline(never)]
    fn read(&mut self, wants_trains: bool) -> io::Result<Option<Instant>> {
        if wants_trains && !std::mem::replace(&mut self.is_coalesced, true) {
            self.inbox.make_room_for_trains();
            _ = setsockopt(&**self.socket, sockopt::UdpGroSegment, &true);
        }
        let read = self.inbox.receive(&self.socket)?;
        let (packets, is_full, at) = read.map_or((0, false, None), |it| (it.trains.len(), it.is_full, Some(it.at)));
        (self.in_hand, self.may_have_more, self.is_new) = (0..packets, is_full, self.was_emptied);
        if !is_full {
            self.note_empty();
        } else {
            if self.backlog.is_multiple_of(BATCH) {
                let datagrams = (0..packets).map(|slot| self.inbox.datagrams(slot)).sum();
                self.overflow.note_full_batch(&self.socket, datagrams, packets);
            }
            self.backlog += packets;
        }
        Ok(at)
    }
}

fn kernel_drops(socket: &SharedSocket) -> u64 {
    sys::receive_buffer(socket).map_or(0, |it| it.drops.into())
}

//! Takes in the records of a stream, and hands over its messages in order.

use std::time::Duration;

use super::cursor::{Interest, Stream};
use crate::subscriber::streams::Hold;
use crate::subscriber::streams::assembly::Assembly;
use crate::subscriber::streams::sink::Outlet;
use crate::wire::Record;
use crate::{Cause, Position};

impl Stream {
    #[inline(always)]
    pub fn receive(&mut self, record: &Record<'_>, outlet: &mut Outlet<'_>) {
        match self.interest {
            Interest::None => outlet.counters.records_unwanted += 1,
            Interest::Following if self.is_simply_next(record) => {
                self.known = self.known.max(Position::start_of(record.position.seq + 1));
                self.deliver_whole(record, outlet);
            }
            // The copy lets the usual record stay in registers.
            _ => self.receive_any(&{ *record }, outlet),
        }
    }

    /// Whether it is a whole message, in its turn, and nothing waits for it.
    #[inline(always)]
    fn is_simply_next(&self, record: &Record<'_>) -> bool {
        record.position == self.next
            && record.pieces == 1
            && self.next.seq < self.stop
            && self.assembly.is_none()
            && self.held.is_empty()
    }

    /// For a stream that is wanted.
    #[inline(never)]
    pub(super) fn receive_any(&mut self, record: &Record<'_>, outlet: &mut Outlet<'_>) {
        let is_news = record.position >= self.known;
        self.known = self.known.max(record.end());
        if record.position.seq > self.next.seq {
            self.pass_gap(record, outlet);
        }
        if self.interest == Interest::Following && self.next.seq < self.stop && self.deliver(record, outlet) {
            if !self.held.is_empty() {
                self.deliver_held(0, outlet);
            }
        } else if record.position < self.next || (!is_news && self.held.contains(record.position)) {
            outlet.counters.records_duplicate += 1;
        } else {
            self.hold(record, outlet);
        }
    }

    /// Passes over the messages before this record that will not come.
    #[inline(never)]
    fn pass_gap(&mut self, record: &Record<'_>, outlet: &mut Outlet<'_>) {
        if outlet.is_member() {
            self.pass_copies(record, outlet);
        }
        if self.next.seq < self.oldest && self.stop == u64::MAX {
            self.settle_before(self.oldest.min(record.position.seq), Cause::Expired, outlet);
        }
    }

    /// For a member's stream: passes over the messages before this record that other members have supplied.
    fn pass_copies(&mut self, record: &Record<'_>, outlet: &mut Outlet<'_>) {
        let is_following = self.interest == Interest::Following;
        let Some(seq) = is_following.then(|| outlet.first_needed(self.id, self.next.seq, record)).flatten() else {
            return;
        };
        self.abandon_assembly(outlet.hold);
        self.next = Position::start_of(seq);
        self.deliver_held(0, outlet);
    }

    /// For a member's stream: goes on from this message. `listing` is its last, as of an uptime.
    pub fn place(&mut self, seq: u64, (listed_at, newest): (Duration, u64), outlet: &mut Outlet<'_>) {
        self.abandon_assembly(outlet.hold);
        self.held.drop_before(seq, outlet.hold);
        if seq < self.next.seq {
            self.dropped_until = self.known;
        }
        (self.interest, self.next, self.left_open_at) = (Interest::Following, Position::start_of(seq), None);
        self.known = self.known.max(self.next);
        (self.bounds, self.skips) = Default::default();
        self.progress.begin_again();
        self.progress.note_claim(listed_at, newest, seq);
        self.deliver_held(0, outlet);
        self.settle_before(self.oldest, Cause::Expired, outlet);
    }

    /// Goes on with a delivery that was put off, at least as far as message `seq`. Says whether there was one.
    pub fn deliver_deferred(&mut self, seq: u64, outlet: &mut Outlet<'_>) -> bool {
        let is_due = std::mem::take(&mut self.is_deferred) && self.interest == Interest::Following;
        if is_due {
            self.deliver_held(seq, outlet);
        }
        is_due
    }

    pub fn drop_held(&mut self, hold: &mut Hold) {
        self.held.clear(hold);
    }

    /// Says whether it was parked, and now has room.
    pub fn resume(&mut self, hold: &mut Hold) -> bool {
        self.parked_for.take_if(|bytes| hold.make_room(*bytes)).is_some()
    }

    /// Gives back the room of a partly assembled message, which becomes a hole again.
    pub fn abandon_assembly(&mut self, hold: &mut Hold) {
        (self.next.piece, self.parked_for) = (0, None);
        if let Some(assembly) = self.assembly.take() {
            hold.end_assembly(&assembly);
        }
    }

    fn hold(&mut self, record: &Record<'_>, outlet: &mut Outlet<'_>) {
        if let dropped @ 1.. = self.held.put(record, outlet.hold) {
            outlet.counters.records_unheld += dropped;
            self.dropped_until = self.known;
        }
    }

    /// From message `seq` on it keeps to what the turn allows, but for one run. A snapshot is delivered whole.
    pub(super) fn deliver_held(&mut self, seq: u64, outlet: &mut Outlet<'_>) {
        self.is_deferred = false;
        while self.next.seq < self.stop
            && let until = if self.assembly.is_some() { Position { piece: u16::MAX, ..self.next } } else { self.next }
            && let Some(run) = self.held.take_due(until)
        {
            run.for_each(|record| {
                // A piece of a message that has been given up still shows how young the next are.
                if record.position.seq < self.next.seq {
                    self.progress.note_expiry(record.stamp.uptime());
                }
                if record.position.seq < self.stop && !self.deliver(&record, outlet) && record.position > self.next {
                    self.hold(&record, outlet);
                }
            });
            outlet.hold.deliverable_bytes = outlet.hold.deliverable_bytes.saturating_sub(run.cost_bytes());
            outlet.hold.release(run);
            let may_wait = outlet.hold.deliverable_bytes == 0 && self.next.seq >= seq && self.stop == u64::MAX;
            if may_wait && self.held.contains(self.next) {
                return (self.is_deferred, outlet.hold.has_deferred) = (true, true);
            }
        }
    }

    /// Says whether that is the end of the record, as it is of any of the next message that need not be held.
    #[inline]
    fn deliver(&mut self, record: &Record<'_>, outlet: &mut Outlet<'_>) -> bool {
        if record.position.seq != self.next.seq || record.position < self.next {
            return false;
        }
        if record.pieces > 1 || self.assembly.is_some() {
            self.progress.note_delivery(record.stamp);
            return self.assemble(record, outlet);
        }
        self.deliver_whole(record, outlet);
        true
    }

    #[inline(always)]
    fn deliver_whole(&mut self, record: &Record<'_>, outlet: &mut Outlet<'_>) {
        self.progress.note_delivery(record.stamp);
        let is_told = self.bounds.admit(record.topic, record.stamp) && outlet.message(self.id, record, record.bytes);
        self.note_passed(record, is_told);
        (self.next, self.parked_for) = (Position::start_of(record.position.seq + 1), None);
        if self.endings.is_some() {
            self.pass_endings(outlet);
        }
    }

    #[inline(never)]
    fn assemble(&mut self, piece: &Record<'_>, outlet: &mut Outlet<'_>) -> bool {
        if self.assembly.is_none()
            && let Some(bytes) = Assembly::room_for(piece)
        {
            self.assembly = outlet.hold.begin_assembly(piece, bytes as u32);
            self.parked_for = self.assembly.is_none().then_some(bytes as u32);
        }
        let Some(assembly) = &mut self.assembly else {
            // The first piece is never held, so that there is something to ask for when there is room.
            outlet.counters.records_unheld += u64::from(piece.position == self.next);
            return piece.position == self.next;
        };
        if assembly.has(piece.position.piece) {
            outlet.counters.records_duplicate += 1;
        } else if !assembly.place(piece) {
            // With pieces that do not add up, the message stays a hole and is fetched again.
            outlet.counters.records_unheld += 1;
            self.abandon_assembly(outlet.hold);
        } else if let Some(lacking) = assembly.first_lacking(self.next.piece) {
            self.next.piece = lacking;
        } else {
            let message = assembly.take_message();
            let read_buffer = outlet.inbox.begin_own_source(&message);
            let is_told = self.bounds.admit(piece.topic, piece.stamp) && outlet.message(self.id, piece, &message);
            outlet.inbox.end_own_source(read_buffer);
            self.note_passed(piece, is_told);
            self.abandon_assembly(outlet.hold);
            self.next.seq += 1;
            self.pass_endings(outlet);
        }
        true
    }

    #[inline(always)]
    fn note_passed(&mut self, record: &Record<'_>, is_told: bool) {
        if is_told {
            (self.last_shown, self.told_until) = ((record.stamp, record.position.seq), record.position.seq + 1);
            self.skips.close_run(record.topic);
        } else {
            self.last_unwanted = record.position.seq;
            self.skips.add_one(record.topic, record.position.seq);
        }
    }
}

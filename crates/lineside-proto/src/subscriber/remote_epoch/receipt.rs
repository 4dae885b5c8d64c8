//! Tells a publisher whether this desk got its messages, for the receipt of its close.
//!
//! Every hello states the [`Outcome`] so far. Once the epoch has closed, hellos are repeated until one with the final
//! outcome is answered, or the publisher has left.

use std::time::Duration;

use rand::Rng;

use super::parts::RemoteEpoch;
use crate::subscriber::desk::Desk;
use crate::subscriber::presence::Standing;
use crate::time::us;
use crate::wire::{Body, Cursor, Cursors, Hello, List, Outcome, Report, Welcome, Writer};
use crate::{Instant, Purpose, TopicKind, Transmit};

/// Receipts are spread so that the bus carries about one in this time, even if all its publishers close together.
const RECEIPT_INTERVAL: Duration = us(100);

/// But they are spread over no more than one part in this many of the publisher's stay, which leaves time for repeats.
const SHARE_OF_LINGER: u32 = 4;

/// Nothing answers a farewell, and a desk whose farewell is lost would count as unheard.
const FAREWELLS: u8 = 3;

/// A publisher of an earlier release takes three hellos without a token for a desk that no answer reaches.
const FAREWELLS_WITHOUT_TOKEN: u8 = 2;

/// The room for a farewell's cursors in the shortest datagram. A desk that has more leaves without confirming.
const CURSOR_BYTES: usize = 320;

impl RemoteEpoch {
    /// How the live messages have fared.
    pub(super) fn live_outcome(&self, desk: &Desk) -> Outcome {
        match self.receipt.at_close {
            _ if desk.inbox.has_lost(self.notices.slot) => Outcome::Lost,
            Some(outcome) => outcome,
            None if self.streams.wanted().next().is_some() || self.may_lack_wanted_names() => Outcome::Following,
            None if !self.streams.had_retired_topics.is_empty() => Outcome::Following,
            None => Outcome::NotFollowing,
        }
    }

    /// So many items of the catalog are known, if the desk lacks no name that it may want.
    pub(super) fn known_topics(&self) -> u32 {
        self.directory().topic_count().max(self.discovery.lookup.declared)
    }

    /// For a desk that follows none of its topics: the patterns that could select one which it has yet to declare.
    /// If the desk then falls silent, only these can tell the publisher whether it was owed anything.
    pub(super) fn awaited_patterns(&self, outcome: Outcome, desk: &Desk) -> Option<String> {
        let may_come =
            outcome == Outcome::NotFollowing && self.receipt.at_close.is_none() && self.directory().may_grow();
        let patterns = may_come.then(|| desk.subscriptions.summary().patterns())?.filter(|it| self.may_publish(it));
        Some(Vec::from_iter(patterns).join(" ")).filter(|it| !it.is_empty())
    }

    /// A loss is reported without waiting for the next regular report, which the desk or the publisher may not live to see.
    pub(super) fn report_loss(&mut self, now: Instant, desk: &Desk) {
        if desk.inbox.has_lost(self.notices.slot) && !std::mem::replace(&mut self.receipt.has_seen_loss, true) {
            if self.receipt.at_close.is_some() {
                self.send_receipt(now, now + self.contact.long_stagger(), desk);
            } else if self.contact.is_pausing() {
                self.contact.end_pause(now);
            }
        }
    }

    fn send_receipt(&mut self, now: Instant, at: Instant, desk: &Desk) {
        if self.owes_receipt(now, desk) {
            self.contact.report_by(now, at);
            self.contact.hold_no_later_than(at);
            self.wake_at = now;
        }
    }

    /// Call it as a closed epoch ends, before its streams are settled.
    pub(super) fn settle_receipt(&mut self, now: Instant, is_owed_nothing: bool, desk: &mut Desk) {
        let outcome = match self.live_outcome(desk) {
            _ if !is_owed_nothing && self.has_refused_any(desk) => Outcome::Lost,
            Outcome::Following if is_owed_nothing => Outcome::NotFollowing,
            Outcome::Following if self.life.standing == Standing::Current && self.has_all() => {
                if self.has_taken_any(desk) { Outcome::Complete } else { Outcome::NothingOwed }
            }
            Outcome::Following => Outcome::Lost,
            outcome => outcome,
        };
        self.receipt.at_close = Some(outcome);
        if self.owes_receipt(now, desk) {
            let receipts = u32::from(self.proven_audience()) * desk.counters.publishers.clamp(1, 1000) as u32;
            let stay = self.liveness.leaves_at().map_or(Duration::MAX, |at| at - now);
            let spread = (RECEIPT_INTERVAL * receipts).min(stay / SHARE_OF_LINGER);
            let at = now + spread.mul_f32(desk.rng.random());
            self.send_receipt(now, at, desk);
        }
    }

    /// Whether the desk's list has refused a subscribed topic that has had messages. A later list may still let those in,
    /// so only a final outcome says so.
    fn has_refused_any(&self, desk: &Desk) -> bool {
        let (directory, streams) = (self.directory(), self.streams.all());
        self.streams.refusals.topics.iter().any(|(&topic, &first)| {
            directory.stream_of(topic).is_none_or(|id| streams[id.index()].unheard_of() > first)
                && desk.subscriptions.join_point(directory.names(topic).0).is_some()
        })
    }

    /// Whether any of its messages was for the application. A watcher takes only state.
    pub fn has_taken_any(&self, desk: &Desk) -> bool {
        let directory = self.directory();
        let is_plain = |id| directory.topics_of(id).iter().any(|&it| directory.kind(it) == TopicKind::Plain);
        self.streams.has_delivered_on_former_streams
            || self.streams.all().iter().any(|it| it.has_delivered() && !(desk.has_watcher && is_plain(it.id)))
    }

    pub(super) fn owes_receipt(&self, now: Instant, desk: &Desk) -> bool {
        let is_known = self.receipt.is_known(self.outcome(desk), self.known_topics());
        self.receipt.at_close.is_some() && !is_known && self.contact.token().is_some() && !self.liveness.has_left(now)
    }

    /// Once an epoch has closed, a desk that has multicast sends no other hello.
    pub(super) fn is_answer_to_receipt(&self, now: Instant, welcome: &Welcome) -> bool {
        self.life.standing == Standing::Closed
            && self.lacks_multicast_for(now).is_none()
            && self.contact.token().is_some()
            && Instant::from_nanos(welcome.stamp.0) >= self.life.ended_at
    }

    /// It must not time the publisher's clock afresh. That would move the time of the close against others that have
    /// been derived from the same clock already, and the merge of a feed's members compares those.
    pub(super) fn handle_answer_to_receipt(&mut self, now: Instant, welcome: &Welcome, desk: &mut Desk) {
        let token = self.contact.token();
        if self.contact.accept_untimed(now, welcome, &mut desk.rng) {
            self.receipt.note_welcome(welcome, token);
            if self.owes_receipt(now, desk) {
                self.report_soon(now);
                self.contact.hold_no_later_than(now);
            }
        }
    }

    /// For a desk that is ending. Call it until it has no more.
    pub fn write_farewell(&mut self, desk: &Desk, buffer: &mut [u8]) -> Option<Transmit> {
        let most = if self.contact.has_token() { FAREWELLS } else { FAREWELLS_WITHOUT_TOKEN };
        let farewell = self.contact.farewell().filter(|_| self.receipt.farewells_sent < most)?;
        self.receipt.farewells_sent += 1;
        let mut room = [0; CURSOR_BYTES];
        let (outcome, cursors) = match self.outcome(desk) {
            _ if self.has_refused_any(desk) => (Outcome::Lost, None),
            Outcome::Following if !self.has_read_history(desk) => (Outcome::NotFollowing, None),
            Outcome::Following => (Outcome::NotFollowing, self.cursors(&mut room).filter(|_| self.has_taken_any(desk))),
            outcome => (outcome, None),
        };
        // A publisher that has had no report has nothing to forget.
        if !self.contact.has_token() && outcome == Outcome::NotFollowing && cursors.is_none() {
            return None;
        }
        let hello = Hello { report: Report { outcome, name: desk.name, ..farewell.report }, cursors, ..farewell };
        let len = Body::Hello(hello).start(self.epoch, buffer).finish();
        Some(Transmit::unicast(self.contact.address, len, Purpose::Control))
    }

    /// Absent unless it has all that it knows to be owed.
    fn cursors<'a>(&self, room: &'a mut [u8]) -> Option<Cursors<'a>> {
        let mut writer = Writer::new(room);
        let are_all_written = (self.streams.wanted())
            .all(|(stream, it)| it.is_settled() && writer.try_put(&Cursor { stream, next: it.next().seq }));
        let len = writer.finish();
        let is_whole = are_all_written && self.discovery.snapshots.is_empty();
        is_whole.then(|| Cursors { topics: self.directory().topic_count(), streams: List::new(&room[..len]) })
    }
}

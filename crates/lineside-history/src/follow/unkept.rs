//! A track's lives that keep no history. The live subscriber answers for those, so their events can never be dropped and read again.

use std::collections::VecDeque;
use std::time::Duration;

use lineside_proto::Event;

use super::book::{Cursor, Life};
use super::outbox::Outbox;
use super::parcel::Parcel;
use super::teller::{Item, loss_of_unnamed};
use super::track::{Track, pass, source_of};
use super::{Context, Peer};

/// A notice for a retired topic's name is handed over after this, if no event of that name has placed it.
const PLACED_WITHIN: Duration = Duration::from_secs(2);

/// If more events than this wait for an earlier epoch's history, the rest of that is given up.
const MAX_WAITING_BYTES: usize = 8 << 20;

/// The events of such lives that cannot be handed over yet.
#[derive(Default)]
pub(super) struct Unkept {
    /// Notices for names that have been retired. Only the next event of the name shows whether it is in use again.
    unplaced: Vec<Parcel>,
    /// Those that follow an epoch which has closed, and whose history is being read.
    waiting: VecDeque<Parcel>,
    waiting_bytes: usize,
}

impl Unkept {
    pub fn is_empty(&self) -> bool {
        self.unplaced.is_empty() && self.waiting.is_empty()
    }

    pub fn tend(&mut self, out: &mut Outbox) {
        let now = out.now;
        out.events.extend(self.unplaced.extract_if(.., |it| now - it.at >= PLACED_WITHIN));
    }
}

impl Track {
    /// Takes a live event of such a life. If it gives that back, a notice must be handed over first.
    #[inline]
    pub fn take_unkept(&mut self, epoch: u64, parcel: Parcel, context: &mut Context<'_>) -> Option<Parcel> {
        if self.unkept.waiting.is_empty() && !self.must_read_first(epoch, context.peers) {
            return self.pass_unkept(epoch, parcel, context);
        }
        if let Event::Message(it) = parcel.event(context.out.now) {
            self.stale.add(it.topic, it.age, context.out);
        }
        self.unkept.waiting_bytes += parcel.bytes();
        self.unkept.waiting.push_back(parcel);
        if self.unkept.waiting_bytes > MAX_WAITING_BYTES {
            self.is_due |= self.visit.take().is_some();
        }
        None
    }

    /// Hands over one of those that wait, if its turn has come. Says whether it has.
    #[inline]
    pub fn release_unkept(&mut self, context: &mut Context<'_>) -> bool {
        let Some(epoch) = self.unkept.waiting.front().and_then(|it| source_of(&it.shell)).map(|it| it.epoch.0) else {
            return false;
        };
        if self.unkept.waiting_bytes <= MAX_WAITING_BYTES && self.must_read_first(epoch, context.peers) {
            return false;
        }
        let parcel = self.unkept.waiting.pop_front().expect("it has one");
        let bytes = parcel.bytes();
        match self.pass_unkept(epoch, parcel, context) {
            Some(parcel) => self.unkept.waiting.push_front(parcel),
            None => self.unkept.waiting_bytes -= bytes,
        }
        true
    }

    /// Whether a life has yet to begin, and an earlier one lingers with a history that has more.
    #[inline]
    fn must_read_first(&self, epoch: u64, peers: &[Peer]) -> bool {
        let has_more = |it: &Peer| match self.life(it.epoch) {
            Some(life) => !life.is_over && !life.has_skipped && !life.is_out_of_scope,
            None => !self.seen.contains(&it.epoch),
        };
        !self.author.is_feed
            && !self.life(epoch).is_some_and(|it| it.is_announced)
            && peers.iter().any(|it| it.is_of(&self.author) && it.can_be_visited() && it.has_closed && has_more(it))
    }

    #[inline]
    fn pass_unkept(&mut self, epoch: u64, parcel: Parcel, context: &mut Context<'_>) -> Option<Parcel> {
        let event = parcel.event(context.out.now);
        if self.life(epoch).is_none() {
            if self.doubt_predecessors(context) {
                return Some(parcel);
            }
            // A feed's runs need not be numbered in a row, but only a desk that was listening knows that none came between.
            let last = self.author.last_run().and_then(|it| self.life(it));
            if last.is_some_and(|it| it.epoch.saturating_add(1) < epoch && it.heard_at < context.opened_at) {
                context.out.push(Event::Loss(loss_of_unnamed(&self.author.name, epoch)));
                self.teller(epoch, context.out).life.is_joined = true;
                return Some(parcel);
            }
        }
        if self.may_be_of_retired_topic(epoch, event) {
            self.unkept.unplaced.push(parcel);
            return None;
        }
        if !self.unkept.unplaced.is_empty() && self.place_notices(epoch, event, context.out) {
            return Some(parcel);
        }
        let mut teller = self.teller(epoch, context.out);
        teller.life.is_joined = true;
        let is_dealt_with = pass(&mut teller, event);
        context.out.unless(is_dealt_with, parcel)
    }

    /// A rewind names what has left the window, though that may all have been handed over, with the topic's retirement.
    #[inline]
    fn may_be_of_retired_topic(&self, epoch: u64, event: Event<'_>) -> bool {
        let Event::Loss(loss) = event else { return false };
        let cursor = self.life(epoch).and_then(|it| it.cursors.get(loss.topic.unwrap_or(loss.stream)));
        let has_had_it = |it: &Cursor| it.retired.is_some() && loss.last.is_some_and(|last| last.0 <= it.seq);
        !self.author.is_feed && cursor.is_some_and(has_had_it)
    }

    /// Drops the notices that this event shows to be of a retired topic, and queues those that it shows not to be.
    /// Says whether it has queued any.
    #[cold]
    fn place_notices(&mut self, epoch: u64, event: Event<'_>, out: &mut Outbox) -> bool {
        let item = Item::of(event);
        let cursor = item.and_then(|item| self.life(epoch)?.cursors.get(item.topic));
        let is_copy = item.zip(cursor).is_some_and(|(item, cursor)| item.id <= cursor.id);
        let is_placed = |it: &mut Parcel| {
            let Event::Loss(loss) = it.event(out.now) else { return false };
            let is_of_topic = item.is_some_and(|it| it.topic == loss.topic.unwrap_or(loss.stream));
            loss.source.epoch.0 == epoch && (is_of_topic || matches!(event, Event::Closed(_)))
        };
        let placed = Vec::from_iter(self.unkept.unplaced.extract_if(.., is_placed).filter(|_| !is_copy));
        out.events.extend(placed);
        !out.events.is_empty()
    }

    /// A life with no history can have none of theirs. Says whether that has queued any notice.
    fn doubt_predecessors(&mut self, context: &mut Context<'_>) -> bool {
        self.note_doubts(context.out);
        let is_heard = |life: &Life| {
            context.peers.iter().any(|it| it.is_heard && it.life() == life.epoch && it.is_of(&self.author))
        };
        // Two plain publishers may share a name, but a feed's runs take turns.
        let is_overtaken = |life: &Life| !is_heard(life) || (self.author.is_feed && self.is_busy());
        let is_owed =
            |it: &&Life| !it.is_over && !it.is_in_doubt && (it.keeps_history || !it.is_joined) && is_overtaken(it);
        let wanted = self.author.lives.iter().filter(|it| !it.is_out_of_scope);
        let owed = Vec::from_iter(wanted.filter(is_owed).map(|it| it.epoch));
        owed.iter().for_each(|&epoch| self.doubt(epoch, context.out));
        !owed.is_empty()
    }
}

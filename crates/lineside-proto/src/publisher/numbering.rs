//! A member of a feed: its numbered calls, and what it tells desks of its source. The rules are those of its [`Ledger`].

use std::time::Duration;

use lineside_merge::{Ledger, LedgerError, MAX_SPANS, Position};

use super::member::Member;
use super::parts::{Life, Publisher};
use super::presence::Reply;
use crate::member::{MAX_MESSAGE_BYTES, MAX_NUMBER};
use crate::wire::{self, Account, Body, List, Locate, Located, Placed, Placing, Pledge, Prefix, Reached, Reaching};
use crate::{Accepted, Error, Instant, Seq, TopicId, TopicKind, TopicMap};

/// What a [`Located`] takes besides the items of its two sections.
const LOCATED_BYTES: usize = 40;

/// Half of what a heartbeat can state, so that a desk may lose one.
const SPANS_PER_BEAT: u64 = MAX_SPANS as u64 / 2;

impl Publisher {
    /// Makes it one of several that publish the same source, in this run of that source. It has a [name](crate::member::name)
    /// of its feed's, and must [say that it is alive](Self::note_alive) at least so often. Call it first.
    pub fn join_feed(&mut self, run: u64, alive_within: Duration) -> Result<(), Error> {
        let ledger = Ledger::new(run, self.settings.window).ok().filter(|_| run <= MAX_NUMBER);
        let ledger = ledger.ok_or(Error::BadSetting { setting: "run", limit: "at least 1, and below 2^63" })?;
        self.pledge(alive_within)?;
        self.member = Some(Box::new(Member { ledger, keys: TopicMap::default(), record: Vec::new() }));
        // It may begin with a backlog.
        self.note_source_gone(self.born_at)
    }

    /// Whether it is one of several that publish the same feed.
    #[inline]
    pub fn is_member(&self) -> bool {
        self.member.is_some()
    }

    /// The last number that a member has read, if it has a position. It is `u64::MAX` once the run is finished.
    #[inline]
    pub fn through(&self) -> Option<u64> {
        self.member.as_ref()?.ledger.through()
    }

    /// Like [`publish_queued`](Self::publish_queued), for a member. If the number does not follow the last, the member has
    /// missed those between. It is no sign of life, since it may be of a backlog.
    #[inline]
    pub fn publish_numbered(
        &mut self,
        now: Instant,
        published_at: Instant,
        topic: TopicId,
        number: u64,
        payload: &[u8],
    ) -> Result<Seq, Error> {
        if payload.len() > MAX_MESSAGE_BYTES {
            return Err(Error::MessageTooLarge { bytes: payload.len(), limit: MAX_MESSAGE_BYTES });
        }
        let seq = self.store_record((now, published_at), topic, number, Some(payload))?;
        self.tell_tap(published_at, Accepted::Message { topic, seq: Seq(number), payload });
        Ok(seq)
    }

    /// Like [`retire`](Self::retire), for a member. A retirement is an event of its source, and has a number.
    pub fn retire_numbered(&mut self, now: Instant, topic: TopicId, number: u64) -> Result<(), Error> {
        self.store_record((now, now), topic, number, None)?;
        self.end_topic(now, topic, Some(number))
    }

    /// A member's source has no events from the last number up to and including this one.
    pub fn skip_to(&mut self, at: Instant, number: u64) -> Result<(), Error> {
        self.move_on(at, number, Ledger::skip_to).inspect(|()| self.tell_tap(at, Accepted::SkipTo(number)))
    }

    /// A member reads on from the event after this number, and knows nothing of any that it has passed over.
    pub fn resume_after(&mut self, at: Instant, number: u64) -> Result<(), Error> {
        self.move_on(at, number, Ledger::resume_after).inspect(|()| self.tell_tap(at, Accepted::ResumeAfter(number)))
    }

    /// A member is loading a key as it stood at this number. That is no event, and all its keys are as of one number.
    pub fn load_at(&mut self, at: Instant, number: u64) -> Result<(), Error> {
        self.check_load(number)?;
        self.resume_after(at, number)
    }

    /// Fails unless the next message or change may have this number, or none. A change before the state is complete is
    /// part of its [load](Self::load_at).
    pub fn check_next(&self, number: Option<u64>, kind: TopicKind) -> Result<(), Error> {
        let is_of_state = kind == TopicKind::State;
        match number {
            None if self.is_member() => Err(Error::NeedsNumber),
            None => Ok(()),
            Some(number) if is_of_state && !self.is_complete() => self.check_load(number),
            Some(number) => self.check_number(number)?.check_next(number, is_of_state).map_err(refusal),
        }
    }

    /// A member's run has no more events.
    pub fn finish(&mut self, at: Instant) -> Result<(), Error> {
        self.move_on(at, 0, |ledger, _| ledger.finish())?;
        self.tell_tap(at, Accepted::Finish);
        self.heartbeat_timer.hurry();
        Ok(())
    }

    /// For a heartbeat, if the application has promised signs of life.
    pub(super) fn pledge_for(&self, now: Instant) -> Option<Pledge> {
        let mut alive_until = self.watchdog.as_ref()?.alive_until - self.born_at;
        let member = self.member.as_ref().map(|member| {
            let unsent_from = self.unsent_from(now);
            let pledge = member.ledger.pledge_before(now - self.born_at, unsent_from);
            alive_until = pledge.lease.map_or(alive_until.min(unsent_from), |lease| lease.until);
            Account::new(member.ledger.run(), &pledge)
        });
        Some(Pledge { alive_until, member })
    }

    /// For a member of a feed: its run, and until when it counts as level with its source.
    pub fn member_standing(&self, now: Instant) -> Option<(u64, Instant)> {
        let Pledge { alive_until, member } = self.pledge_for(now)?;
        Some((member?.run, self.born_at + alive_until))
    }

    /// Tells a member's ledger which records have left the window. Call it before a desk is told of a floor, or any is freed.
    pub(super) fn expire_records(&mut self, now: Instant) {
        let unsent_from = self.member.as_ref().map(|_| self.unsent_from(now));
        let Some((member, unsent_from)) = self.member.as_mut().zip(unsent_from) else { return };
        member.ledger.note_unsent(unsent_from);
        self.window.take_expired(now, |topic, record| {
            let key = member.keys.get(topic).expect("a topic is forgotten after its records have expired");
            member.ledger.expire(*key, number_of(record));
        });
    }

    /// The answer to a locate that asks a member about numbers.
    pub(super) fn locate_in_run(&mut self, now: Instant, locate: &Locate<'_>) -> Option<Reply> {
        if locate.subscriptions.as_bytes().is_empty() && locate.places.as_bytes().is_empty() {
            return None;
        }
        self.expire_records(now);
        let Member { ledger, keys, .. } = self.member.as_deref()?;
        let reached = locate.subscriptions.clone().map(|Reaching { subscription, uptime }| {
            let located = uptime.checked_sub(Duration::from_nanos(1)).and_then(|before| ledger.locate(before));
            Reached { subscription, located }
        });
        let placed = locate.places.clone().filter_map(|Placing { topic, above }| {
            let (key, stream) = keys.get(TopicId(topic)).zip(self.catalog.stream_of(TopicId(topic)))?;
            let seq = self.window.first_after(now, stream, |record| number_of(record) <= above);
            Some(Placed { topic, above, seq, floor: ledger.floor(*key) })
        });
        let mut datagram = vec![0; self.settings.max_datagram.min(wire::BASE_DATAGRAM)];
        let mut lists = [[0; wire::BASE_DATAGRAM]; 2];
        let ([first, second], room) = (&mut lists, datagram.len() - LOCATED_BYTES);
        let subscriptions = List::fill(&mut first[..room], reached);
        let places = List::fill(&mut second[..room - subscriptions.as_bytes().len()], placed);
        let located = Located { subscriptions, places, ..Located::new(locate.nonce, now - self.born_at) };
        let len = Body::Located(located).start(self.epoch, &mut datagram).finish();
        datagram.truncate(len);
        Some(Reply::Numbers(datagram))
    }

    /// As desks read it from a heartbeat, which has whole microseconds.
    fn unsent_from(&self, now: Instant) -> Duration {
        Duration::from_micros(self.sent_until(now).as_micros() as u64)
    }

    /// Without a payload it is the topic's retirement.
    #[inline]
    fn store_record(
        &mut self,
        (now, published_at): (Instant, Instant),
        topic: TopicId,
        number: u64,
        payload: Option<&[u8]>,
    ) -> Result<Seq, Error> {
        self.check_number(number)?;
        let stream = self.catalog.open(topic)?.stream;
        let member = self.member.as_mut().expect("it was checked");
        let key = *member.keys.get(topic).expect("a member's open topic has a key");
        let after = member.ledger.after(key, number).map_err(refusal)?;
        let mut record = std::mem::take(&mut member.record);
        record.clear();
        Prefix { number, after, is_retirement: payload.is_none() }.append_to(&mut record);
        record.extend_from_slice(payload.unwrap_or_default());
        let outcome = self.store(now, published_at, topic, &record);
        let member = self.member.as_mut().expect("it was checked");
        member.record = record;
        if outcome.is_ok() {
            let spans_begun = member.ledger.spans_begun();
            member.ledger.publish(key, number).expect("it was checked");
            // A heartbeat states only the latest spans, so a member that keeps missing events must beat more often.
            if member.ledger.spans_begun() / SPANS_PER_BEAT > spans_begun / SPANS_PER_BEAT {
                self.heartbeat_timer.hurry();
            }
            let stored_at = self.window.published_at(stream, self.window.newest(stream)).expect("it was just stored");
            member.ledger.note_time(stored_at - self.born_at);
        }
        outcome
    }

    fn move_on(
        &mut self,
        at: Instant,
        number: u64,
        call: impl FnOnce(&mut Ledger, u64) -> Result<(), LedgerError>,
    ) -> Result<(), Error> {
        self.check_number(number)?;
        let ledger = &mut self.member.as_mut().expect("it was checked").ledger;
        call(ledger, number).map_err(refusal)?;
        ledger.note_time(at - self.born_at);
        Ok(())
    }

    fn check_load(&self, number: u64) -> Result<(), Error> {
        match self.check_number(number)?.through() {
            Some(Position::END) => Err(Error::RunFinished),
            Some(loading_at) if loading_at != number => Err(Error::MixedLoad { number, loading_at }),
            _ => Ok(()),
        }
    }

    /// Makes the checks that are not the ledger's, and returns the ledger for the rest.
    #[inline]
    fn check_number(&self, number: u64) -> Result<&Ledger, Error> {
        let ledger = &self.member.as_ref().ok_or(Error::NotAMember)?.ledger;
        if self.life != Life::Open {
            Err(Error::Closed)
        } else if number > MAX_NUMBER {
            Err(Error::BadNumber { number, least: ledger.through().unwrap_or(0).saturating_add(1) })
        } else {
            Ok(ledger)
        }
    }
}

fn number_of(record: &[u8]) -> u64 {
    Prefix::split(record).expect("a member stores only its own records").0.number
}

#[cold]
fn refusal(error: LedgerError) -> Error {
    match error {
        LedgerError::OutOfRange(number) => Error::BadNumber { number, least: 1 },
        LedgerError::NotRising { number, through } => Error::BadNumber { number, least: through + 1 },
        LedgerError::JumpWithState { first, last } => Error::MissedChanges { first, last },
        _ => Error::RunFinished,
    }
}

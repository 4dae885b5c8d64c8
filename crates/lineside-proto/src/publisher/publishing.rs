//! The application's messages and signs of life, and its close.

use std::time::Duration;

use super::parts::{Life, Publisher};
use super::presence::LiveTopic;
use super::watchdog::Watchdog;
use super::window::Window;
use crate::{Accepted, Error, Instant, MAX_MESSAGE_BYTES, Seq, TopicId};

impl Publisher {
    /// Adds a message to the window. Nothing that any subscriber does affects this call.
    pub fn publish(&mut self, now: Instant, topic: TopicId, payload: &[u8]) -> Result<Seq, Error> {
        self.publish_queued(now, now, topic, payload)
    }

    /// Like [`publish`](Self::publish), for a message that has waited in the driver since `published_at`, which is no
    /// earlier than that of the message before.
    #[inline(always)]
    pub fn publish_queued(
        &mut self,
        now: Instant,
        published_at: Instant,
        topic: TopicId,
        payload: &[u8],
    ) -> Result<Seq, Error> {
        if self.is_member() {
            return Err(Error::NeedsNumber);
        }
        let seq = self.store(now, published_at, topic, payload)?;
        self.tell_tap(published_at, Accepted::Message { topic, seq, payload });
        self.note_alive(self.date_of(published_at));
        Ok(seq)
    }

    /// For a driver that has many messages to pass on: they cost less if it does so in `publish`, and nothing else there.
    #[inline]
    pub fn together<T>(&mut self, publish: impl FnOnce(&mut Self) -> T) -> T {
        self.is_publishing_together = true;
        let outcome = publish(self);
        self.is_publishing_together = false;
        self.lanes.end_lump(&self.window);
        outcome
    }

    /// The time that a message bears.
    #[inline]
    fn date_of(&self, published_at: Instant) -> Instant {
        self.stalled_at.map_or(published_at, |at| at.max(published_at - self.settings.window / 2))
    }

    /// Adds a message to the window as it is, and queues it for its lane.
    #[inline(always)]
    pub(super) fn store(
        &mut self,
        now: Instant,
        published_at: Instant,
        topic: TopicId,
        payload: &[u8],
    ) -> Result<Seq, Error> {
        if self.life != Life::Open {
            return Err(Error::Closed);
        }
        if payload.len() > MAX_MESSAGE_BYTES {
            return Err(Error::MessageTooLarge { bytes: payload.len(), limit: MAX_MESSAGE_BYTES });
        }
        let LiveTopic { stream, base, .. } = self.catalog.open(topic)?;
        let published_at = self.date_of(published_at);
        let must_free = !self.window.fits(payload.len());
        if must_free {
            self.note_unsent(now);
            self.expire_records(now);
        }
        let outcome = self.window.append(published_at, stream, topic, payload);
        if must_free {
            self.lanes.forget_old_packets(now, &self.window);
        }
        let seq = outcome.inspect_err(|_| self.counters.window_full += 1)?;
        self.open_until = now;
        if self.awaits_neighbours(now) {
            self.heartbeat_timer.hurry();
        }
        self.counters.messages_published += 1;
        self.counters.bytes_published += payload.len() as u64;
        if self.lanes.playhead.is_lump_over(now) {
            self.lanes.end_lump(&self.window);
        }
        self.notice_stop(now);
        self.digest.note_message(stream);
        self.lanes.enqueue(now, stream, payload.len());
        if !self.is_publishing_together {
            self.lanes.end_lump(&self.window);
        }
        Ok(Seq(seq - base))
    }

    /// Refuses a message of this length, unless the window has room for it as it is.
    pub fn check_room(&mut self, len: usize) -> Result<(), Error> {
        if !self.window.fits(len) {
            self.counters.window_full += 1;
            return Err(Error::WindowFull { limit_bytes: self.settings.window_bytes });
        }
        Ok(())
    }

    /// For a replay: makes subscribers lose so many messages of a topic's stream, and any earlier ones that they still
    /// lack. Returns the last number lost, or `None`, with nothing done, while messages are waiting to be sent.
    pub fn skip(&mut self, now: Instant, topic: TopicId, count: u32) -> Result<Option<Seq>, Error> {
        if self.is_member() {
            return Err(Error::NeedsNumber);
        }
        let LiveTopic { stream, base, .. } = self.catalog.open(topic)?;
        Ok(self.lanes.playhead.is_drained().then(|| {
            self.window.skip(now, stream, count);
            self.lanes.playhead.skip(stream, &self.window);
            self.digest.note_message(stream);
            self.heartbeat_timer.list_all();
            self.heartbeat_timer.hurry();
            Seq(self.window.newest(stream) - base)
        }))
    }

    /// For a replay: makes its topics fall behind. Heartbeats vouch for no later time, and messages bear that time too, or
    /// are half a window old if it is longer ago.
    pub fn stall(&mut self, now: Instant, is_stalled: bool) {
        self.stalled_at = is_stalled.then(|| self.stalled_at.unwrap_or(now));
    }

    /// For a replay: a stall that began sooner now counts from this time.
    pub fn shorten_stall(&mut self, since: Instant) {
        self.stalled_at = self.stalled_at.map(|at| at.max(since));
    }

    /// For a replay: while it is deaf it takes in no datagram, so subscribers hear it and cannot learn its topics.
    pub fn set_deaf(&mut self, is_deaf: bool) {
        self.is_deaf = is_deaf;
    }

    /// Promises that the application will publish, or [say that it is alive](Self::note_alive), at least so often. Call it first.
    pub fn pledge(&mut self, within: Duration) -> Result<(), Error> {
        self.watchdog = Some(Watchdog::new(self.born_at, within)?);
        Ok(())
    }

    /// The application was running at this time, and had published all that its source had given it.
    #[inline]
    pub fn note_alive(&mut self, at: Instant) {
        let Some(watchdog) = &mut self.watchdog else { return };
        if watchdog.note_life(at) {
            self.heartbeat_timer.hurry();
        }
        if let Some(member) = &mut self.member {
            member.note_alive(at - self.born_at, watchdog.within);
        }
    }

    /// Its topics are stale until the application's next sign of life.
    pub fn note_source_gone(&mut self, now: Instant) -> Result<(), Error> {
        let unpledged = Error::BadSetting { setting: "alive_within", limit: "set, to say that a source has gone" };
        self.watchdog.as_mut().ok_or(unpledged)?.note_source_gone(now);
        self.member.iter_mut().for_each(|it| it.note_source_gone(now - self.born_at));
        self.heartbeat_timer.hurry();
        Ok(())
    }

    /// For a driver that queues messages: it holds none that was published before this. Heartbeats vouch for no more.
    pub fn note_collected(&mut self, until: Instant) {
        self.collected_until = until;
    }

    /// Stops what has been published so far from waiting for a fuller packet. If the publisher is sending very many
    /// packets already, it only shortens the wait.
    pub fn flush(&mut self) {
        self.lanes.flush();
    }

    /// For a driver that cannot [close](Self::close) it at once: the application asked for that at this time, and has
    /// published nothing since. Heartbeats say so from now on, so that a life born later is no twin.
    pub fn note_closing(&mut self, at: Instant) {
        self.closed_at.get_or_insert(at);
    }

    /// Ends every stream exactly. Keep driving the publisher until it [is finished](Self::is_finished).
    pub fn close(&mut self) {
        if self.life == Life::Open {
            self.life = Life::Draining;
            self.note_closing(self.open_until);
            self.member.iter_mut().for_each(|it| it.ledger.close());
            self.lanes.flush_all();
            self.heartbeat_timer.hurry();
        }
    }

    /// Whether a closed publisher has sent everything and lingered for as long as it said it would.
    pub fn is_finished(&self, now: Instant) -> bool {
        matches!(self.life, Life::Lingering { until } if now >= until) && self.lanes.is_drained()
    }

    /// Gets memory ready for the window to grow to this size, or to its cap.
    pub fn reserve(&mut self, bytes: usize) {
        self.window.reserve(bytes);
    }

    /// The memory that the next messages will be written to, for a driver to prefetch.
    #[inline]
    pub fn room_ahead(&mut self) -> &[std::mem::MaybeUninit<u8>] {
        self.window.room_ahead()
    }

    /// What each message counts against [`sure_room`](Self::sure_room), besides its payload.
    pub const MESSAGE_OVERHEAD_BYTES: usize = Window::MESSAGE_OVERHEAD_BYTES;

    /// Messages that add up to no more than this are sure to fit in the window, whatever their sizes.
    pub fn sure_room(&self) -> usize {
        self.window.sure_room()
    }
}

//! Settles all of an epoch's streams, when it has ended or been silent for a window.

use std::time::Duration;

use super::interests::is_owed_nothing_by;
use super::table::Streams;
use crate::settings::HEARTBEAT_INTERVAL;
use crate::subscriber::presence::Contact;
use crate::subscriber::streams::{Interest, JoinPoint, Sink, Stream};
use crate::wire::{Stamp, Start};
use crate::{Instant, StreamId};

impl Streams {
    fn wake_all(&mut self) {
        Vec::from_iter(self.resting.iter()).into_iter().for_each(|id| _ = self.wake(id));
    }

    /// Whether every wanted stream has been delivered up to an end that the publisher has called final, as far as the
    /// subscriptions until this time go.
    pub fn are_complete(&self, until: Instant) -> bool {
        self.wanted().all(|(id, it)| self.routes.is_final(id) && it.is_settled_until(until))
    }

    pub fn have_final_ends(&self) -> bool {
        self.wanted().all(|(id, _)| self.routes.is_final(id))
    }

    /// Whether anything that was published by this uptime could be wanted.
    pub fn may_owe(&self, uptime: Duration, contact: &Contact) -> bool {
        self.streams.iter().any(|stream| !is_owed_nothing_by(stream, uptime, contact))
    }

    /// The publisher has been silent for longer than its window, so all that it is known to have sent has expired, and
    /// anything that it sent unheard may have. Says false while a subscription that began after `edge` must wait for that.
    pub fn expire(
        &mut self,
        contact: &Contact,
        first_join: Option<JoinPoint>,
        heard_at: Instant,
        edge: Instant,
        sink: &mut Sink<'_>,
    ) -> bool {
        self.wake_all();
        self.nameless.clear(sink.hold);
        let unnamed_from = self.unnamed_from(first_join, contact);
        let (outlet, mut is_all_named) = (&mut sink.outlet(&self.directory, self.slot), true);
        for (id, stream) in (0..).map(StreamId).zip(&mut self.streams) {
            let is_due = stream.question().is_none_or(|join| join.since <= edge);
            if is_due {
                stream.assume_whole_rewind(gone_by(contact), outlet);
            }
            stream.drop_history(unnamed_from, contact, outlet.hold);
            stream.expire(heard_at, outlet);
            // A rewind that must wait does not put off the notice that an older subscription is owed.
            let has_older = !matches!(stream.interest(), Interest::Locating(join) if join.since > edge);
            if (is_due || has_older) && !self.routes.is_final(id) {
                stream.leave_open(outlet);
            }
            is_all_named &= is_due;
        }
        is_all_named
    }

    /// From this stamp on, a missing message may be of a topic whose name has not come, and which some subscription wants.
    fn unnamed_from(&self, first_join: Option<JoinPoint>, contact: &Contact) -> Stamp {
        let subscribed_from = first_join.map_or(Stamp(u64::MAX), |join| join.start(contact));
        subscribed_from.max(Stamp::at(self.had_all_names_at.unwrap_or_default()))
    }

    /// If it has closed, `close` has that uptime, and a time of ours after which subscriptions are owed only their rewinds.
    /// With `owes_no_more`, what it has yet to send needs no open notice.
    pub fn end(
        &mut self,
        contact: &Contact,
        first_join: Option<JoinPoint>,
        close: Option<(Duration, Instant)>,
        owes_no_more: bool,
        sink: &mut Sink<'_>,
    ) {
        self.wake_all();
        let unnamed_from = self.unnamed_from(first_join, contact);
        let (outlet, is_closed) = (&mut sink.outlet(&self.directory, self.slot), close.is_some());
        self.asks_until = Instant::NEVER;
        for (id, stream) in (0..).map(StreamId).zip(&mut self.streams) {
            if let Some((closed_at, _)) = close.filter(|&(_, time)| stream.asks_only_after(time)) {
                stream.pass_over_all();
                stream.assume_whole_rewind(closed_at, outlet);
            } else {
                stream.assume_whole_rewind(gone_by(contact), outlet);
            }
            stream.drop_history(unnamed_from, contact, outlet.hold);
            stream.end(owes_no_more || self.routes.is_final(id), outlet);
        }
        for index in (0..self.streams.len()).filter(|_| is_closed) {
            self.streams[index].bounds.finished(true).into_iter().for_each(|topic| self.let_go(topic, sink.hold));
        }
    }

    /// For an epoch that has had its end: gives the open notice to the subscriptions that began since, and by this uptime.
    pub fn leave_unstarted_open(&mut self, closed_at: Duration, contact: &Contact, sink: &mut Sink<'_>) {
        let outlet = &mut sink.outlet(&self.directory, self.slot);
        for stream in &mut self.streams {
            if matches!(stream.interest(), Interest::Locating(join) if contact.uptime_at(join.since) <= closed_at) {
                stream.leave_open(outlet);
            }
        }
    }

    /// Names all that could be owed, and delivers none of it.
    pub fn forgo(&mut self, closed_at: Option<Duration>, contact: &Contact, sink: &mut Sink<'_>) {
        self.wake_all();
        let outlet = &mut sink.outlet(&self.directory, self.slot);
        for (id, stream) in (0..).map(StreamId).zip(&mut self.streams) {
            if !is_owed_nothing_by(stream, closed_at.unwrap_or(Duration::MAX), contact) {
                stream.forgo(self.routes.is_final(id), outlet);
            }
        }
    }

    /// The same for the rewinds that come when its end has been told.
    pub fn forgo_rewinds(&mut self, closed_at: Duration, sink: &mut Sink<'_>) {
        let outlet = &mut sink.outlet(&self.directory, self.slot);
        for (id, stream) in (0..).map(StreamId).zip(&mut self.streams) {
            stream.forgo_rewind(closed_at, self.routes.is_final(id), outlet);
        }
    }

    /// The same for those of the topics that match.
    pub fn forgo_rewinds_of(&mut self, pattern: &str, closed_at: Duration, sink: &mut Sink<'_>) {
        let outlet = &mut sink.outlet(&self.directory, self.slot);
        for id in self.directory.topics_matching(pattern).into_iter().filter_map(|it| self.directory.stream_of(it)) {
            self.streams[id.index()].forgo_rewind(closed_at, self.routes.is_final(id), outlet);
        }
    }

    /// The same for one of them, which the publisher has said begins there.
    pub fn forgo_rewind(&mut self, start: &Start, asked: JoinPoint, closed_at: Duration, sink: &mut Sink<'_>) {
        let (stream, is_exact) = (&mut self.streams[start.stream.index()], self.routes.is_final(start.stream));
        if stream.narrow_rewind(asked, start.seq, closed_at) {
            stream.forgo_rewind(closed_at, is_exact, &mut sink.outlet(&self.directory, self.slot));
        }
    }

    /// The application is told `Back`, after which they no longer stand.
    pub fn withdraw_open_notices(&mut self) {
        self.streams.iter_mut().for_each(Stream::withdraw_open_notice);
    }
}

/// An uptime that a publisher did not reach, if it has died.
pub fn gone_by(contact: &Contact) -> Duration {
    contact.uptime() + (HEARTBEAT_INTERVAL + contact.extra_interval) * 2
}

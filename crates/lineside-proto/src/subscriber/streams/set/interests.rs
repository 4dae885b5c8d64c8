//! Takes up topics as subscriptions begin, starts their streams, and lets them go.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use super::table::Streams;
use crate::subscriber::presence::Contact;
use crate::subscriber::streams::{Clocks, Hold, Interest, JoinPoint, Sink, Stream, Subscriptions};
use crate::wire::Start;
use crate::{Instant, StreamId, TopicId, TopicKind};

const MANY_ERRANDS: u32 = 4096;
const REST_PER_ERRAND: Duration = Duration::from_micros(1);

impl Streams {
    /// The streams that wait to hear where their subscriptions begin.
    pub fn locating(&self) -> impl Iterator<Item = (StreamId, JoinPoint)> {
        let may_start = self.has_forgotten(0) && !self.is_member;
        let asking = self
            .errands
            .iter()
            .map(|id| (id, &self.streams[id.index()]))
            .take_while(move |_| may_start)
            .filter(|(_, stream)| !stream.asks_only_after(self.asks_until));
        asking.filter_map(|(id, stream)| Some((id, stream.question()?)))
    }

    fn was_retired_before(&self, topic: TopicId, join: JoinPoint, contact: &Contact) -> bool {
        !self.is_member && self.directory.retired_at(topic).is_some_and(|at| !join.reaches_back_to(at, contact))
    }

    /// Whether the subscriptions that select a topic have no use for its messages.
    pub fn is_of_no_use(&self, topic: TopicId, subscriptions: &Subscriptions) -> bool {
        !self.is_member
            && self.directory.kind(topic) == TopicKind::Plain
            && subscriptions.want_only_state_of(self.directory.names(topic).0)
    }

    /// A subscription with this pattern has begun.
    pub fn subscribe(
        &mut self,
        pattern: &str,
        join: JoinPoint,
        clocks: Clocks<'_>,
        subscriptions: &Subscriptions,
        hold: &mut Hold,
    ) {
        self.name_scan.reconsider();
        let topics = self.refusals.select(&self.directory, pattern);
        for id in BTreeSet::from_iter(topics.iter().filter_map(|&topic| self.directory.stream_of(topic))) {
            self.streams[id.index()].finished_topics().into_iter().for_each(|topic| self.let_go(topic, hold));
        }
        for topic in topics {
            if self.was_retired_before(topic, join, clocks.contact) || self.is_of_no_use(topic, subscriptions) {
                continue;
            }
            self.limit_ages_from(topic, join.start(clocks.contact), subscriptions);
            let stream = self.take_up(topic, join, clocks);
            if self.directory.is_retired(topic) {
                self.note_retired_topic(topic, subscriptions);
            }
            if !join.rewind.is_zero()
                && !self.is_member
                && subscriptions.is_furthest(self.directory.names(topic).0, join)
            {
                let is_past_window = join.rewind > self.directory.window;
                self.streams[stream.index()].rewind(join, join.start(clocks.contact), is_past_window);
            }
        }
    }

    /// The subscriptions since this time may have begun late. Each goes back to its call, as a rewind would.
    pub fn begin_again(&mut self, after: Instant, clocks: Clocks<'_>, subscriptions: &Subscriptions) {
        if self.is_member {
            return;
        }
        for topic in self.refusals.select(&self.directory, ">") {
            if let Some(join) = subscriptions.join_point(self.directory.names(topic).0).filter(|it| it.since >= after)
                && !self.was_retired_before(topic, join, clocks.contact)
                && !self.is_of_no_use(topic, subscriptions)
            {
                let stream = self.take_up(topic, join, clocks);
                self.streams[stream.index()].begin_again(join, join.start(clocks.contact));
            }
        }
    }

    /// Follows a topic of snapshots for just these messages.
    pub fn fetch_snapshot(&mut self, topic: TopicId, messages: Range<u64>, sink: &mut Sink<'_>) {
        self.drop_snapshot(topic, sink);
        let id = self.directory.set_wanted(topic, true);
        self.streams[id.index()] = Stream::for_snapshot(id, topic, messages);
        self.note_interest(id);
    }

    pub fn drop_snapshot(&mut self, topic: TopicId, sink: &mut Sink<'_>) {
        let Some(id) = self.directory.stream_of(topic) else { return };
        self.directory.set_wanted(topic, false);
        let stream = self.wake(id);
        stream.bounds.forget(topic);
        stream.ignore(sink.hold);
        self.note_interest(id);
    }

    /// Lets go of the retired topics, and the snapshots, that have had all that they were owed.
    pub fn let_go_of_finished(&mut self, hold: &mut Hold) {
        let finished = Vec::from_iter(self.errands.iter().flat_map(|id| self.streams[id.index()].finished_topics()));
        finished.into_iter().for_each(|topic| self.let_go(topic, hold));
        let done = Vec::from_iter(self.errands.iter().filter(|id| !self.streams[id.index()].has_errand()));
        done.into_iter().for_each(|id| _ = self.errands.remove(id));
    }

    /// Says whether to go through the errands now. Very many take hundreds of answers to do, and not each can have a pass.
    pub fn take_turn_at_errands(&mut self, now: Instant) -> bool {
        let count = self.errands.count() as u32;
        let is_due = count < MANY_ERRANDS || now >= self.errands_due_at;
        if is_due {
            self.errands_due_at = now + REST_PER_ERRAND * count;
        }
        is_due
    }

    /// There is no need to ask where to begin a stream that had no message before its subscription, with its rewind.
    pub fn start_those_owed_everything(&mut self, contact: &Contact, sink: &mut Sink<'_>) {
        if !self.has_forgotten(0) || self.is_member {
            return;
        }
        let outlet = &mut sink.outlet(&self.directory, self.slot);
        for id in self.errands.iter() {
            let stream = &mut self.streams[id.index()];
            if is_owed_everything(stream, contact, self.asks_until, self.quiet_until) {
                stream.start_at(1, outlet);
            }
            stream.review_endings(outlet);
        }
    }

    /// The streams that are known to be owed something that has not come, whether or not they have been started.
    pub fn lacking_ahead(&self, contact: &Contact) -> impl Iterator<Item = (StreamId, &Stream)> {
        let owed = self
            .awake()
            .filter(|(_, it)| it.has_hole() || is_owed_everything(it, contact, self.asks_until, self.quiet_until));
        owed.filter(|(_, it)| it.holes(it.due()).next().is_some())
    }

    /// Starts a stream where the publisher says.
    pub fn start(&mut self, start: &Start, asked: JoinPoint, contact: &Contact, sink: &mut Sink<'_>) {
        let stream = &mut self.streams[start.stream.index()];
        if stream.interest() == Interest::Locating(asked) {
            stream.bounds.set_floor(asked.start(contact));
        }
        stream.answer(
            asked,
            start.seq.max(stream.first_since(asked.start(contact))),
            &mut sink.outlet(&self.directory, self.slot),
        );
    }

    pub fn take_up(&mut self, topic: TopicId, join: JoinPoint, clocks: Clocks<'_>) -> StreamId {
        let was_wanted = self.directory.is_wanted(topic);
        let id = self.directory.set_wanted(topic, true);
        self.needs_tuning = true;
        if self.is_member {
            self.wake(id).want(join);
            self.note_interest(id);
            return id;
        }
        let ((until, newest), is_retired) = (self.listings.of(id), self.directory.is_retired(topic));
        let passed_over = self.listings.passed_over(id);
        let stream = self.wake(id);
        if stream.interest() == Interest::None {
            stream.learn_of(newest);
            stream.pass_over(passed_over);
        }
        // A later topic of its name has left the older messages out of account.
        if is_retired && stream.interest() != Interest::Following {
            stream.progress.go_back(join.since, join.rewind, join.start(clocks.contact));
        }
        stream.progress.note_claim(until, newest, stream.next().seq);
        stream.progress.note_start(join.start(clocks.contact), stream.interest() == Interest::None);
        // A notice that came before the topic was taken up says nothing to its new subscription.
        if !was_wanted || stream.bounds.is_ending(topic) {
            stream.withdraw_open_notice();
        }
        if was_wanted {
            stream.bounds.widen(topic, join, clocks);
        } else if stream.interest() == Interest::None {
            stream.bounds.begin(topic, join);
        } else {
            stream.bounds.start(topic, join, clocks);
        }
        stream.want(join);
        if !was_wanted {
            self.overdue.remove(id);
        }
        self.laggards.remove(id);
        self.note_interest(id);
        id
    }

    pub fn let_go(&mut self, topic: TopicId, hold: &mut Hold) {
        let id = self.directory.set_wanted(topic, false);
        self.wake(id).bounds.forget(topic);
        self.laggards.remove(id);
        if !self.directory.is_stream_wanted(id) {
            self.streams[id.index()].ignore(hold);
            self.note_interest(id);
        }
        self.needs_tuning = true;
    }

    /// A stream that is not resting may have come to be wanted, or ceased to be.
    fn note_interest(&mut self, id: StreamId) {
        let is_wanted = self.streams[id.index()].interest() != Interest::None;
        self.routes.set_wanted(id, is_wanted);
        for set in [&mut self.wanted, &mut self.awake, &mut self.errands] {
            if is_wanted { set.insert(id) } else { _ = set.remove(id) }
        }
    }
}

fn is_owed_everything(stream: &Stream, contact: &Contact, asks_until: Instant, quiet_until: Duration) -> bool {
    let Interest::Locating(join) = stream.interest() else { return false };
    let rewind = if join.since <= asks_until { join.rewind } else { Duration::ZERO };
    JoinPoint { rewind, ..join }.uptime(contact) <= stream.born_after.max(quiet_until)
}

/// Whether it is certain that no subscription wants what the stream had published by this uptime.
pub fn is_owed_nothing_by(stream: &Stream, uptime: Duration, contact: &Contact) -> bool {
    match stream.interest() {
        Interest::None => true,
        Interest::Locating(join) => uptime < join.uptime(contact),
        Interest::Following => false,
    }
}

//! Stops a topic's delivery when its last subscription ends, and names what that was still owed.
//!
//! A desk cannot tell in which direction a delay lies, so it cannot place the call in the publisher's time. A stream that
//! ran on to the call could therefore bring newer messages. So none does. If the desk cannot show that the application has
//! had all that is older than [`GRACE`], the topic gets one open notice instead.

use std::time::Duration;

use rustc_hash::FxHashSet;

use super::set::is_owed_nothing_by;
use super::{Clocks, Ended, GRACE, Sink, Streams, Subscriptions, withdrawal};
use crate::{Instant, StreamId, TopicId};

impl Streams {
    /// A subscription with this pattern has ended. `sent_until` is the uptime by which the epoch had published its last
    /// message. It is absent if the epoch is over, and its streams have had their last notices.
    pub fn unsubscribe(
        &mut self,
        (pattern, ended): (&str, Ended),
        sent_until: Option<Duration>,
        clocks: Clocks<'_>,
        subscriptions: &Subscriptions,
        sink: &mut Sink<'_>,
    ) {
        self.name_scan.reconsider();
        self.had_retired_topics.remove(&ended.id);
        let mut dropped = Vec::new();
        for topic in self.directory.topics_matching(pattern) {
            self.limit_ages_from(topic, clocks.end_at(ended.at), subscriptions);
            match subscriptions.join_point(self.directory.names(topic).0) {
                Some(_) => {}
                // The merge takes back its own messages, and gives its own notices.
                None if self.is_member => self.let_go(topic, sink.hold),
                None => dropped.push(topic),
            }
        }
        let behind = Vec::from_iter(dropped.iter().map(|&topic| {
            let stream = self.directory.stream_of(topic).zip(sent_until);
            stream.is_some_and(|(id, until)| self.is_behind((topic, id), ended.at, until, clocks))
        }));
        let (directory, events) = (&self.directory, sink.inbox.disown(sink.inbox.author(self.slot), &dropped));
        let name_of = |topic| (directory.stream_key(topic), directory.names(topic).0);
        let is_alone = |topic| directory.topics_of(name_of(topic).0.0).iter().all(|&it| name_of(it) == name_of(topic));
        let (chosen, mut spots) = (withdrawal::choose(events, name_of, is_alone), Vec::new());
        let mut unnamed = FxHashSet::from_iter(dropped.iter().zip(&behind).filter(|it| *it.1).map(|it| name_of(*it.0)));
        let mut outlet = sink.outlet(directory, self.slot);
        for (name, withdrawal) in &chosen {
            let ((oldest, topic), stream) = (withdrawal.oldest, &self.streams[name.0.0.index()]);
            let is_old = clocks.proven.age(ended.at, oldest.stamp.uptime()) > GRACE;
            if unnamed.remove(name) || is_old || withdrawal.has_loss {
                let first = stream.first_of_rewind().unwrap_or(u64::MAX).min(directory.base_of(topic) + oldest.seq);
                outlet.inbox.replace(oldest.spot, outlet.notice_of_unsubscribe(topic, first));
                outlet.inbox.note_loss(self.slot);
            } else {
                spots.push(oldest.spot);
            }
            spots.extend(&withdrawal.later);
        }
        for (&topic, _) in dropped.iter().zip(behind).filter(|it| it.1 && unnamed.remove(&name_of(*it.0))) {
            outlet.unsubscribed(topic, self.streams[name_of(topic).0.0.index()].first_untold(), ended);
        }
        let mut withdrawn = Vec::new();
        for (((id, _), _), withdrawal) in chosen {
            let base = directory.base_of(withdrawal.oldest.1);
            withdrawn.extend(withdrawal.numbers.into_iter().map(|it| (id, base + it.start, base + it.end)));
            withdrawal.retired.into_iter().for_each(|topic| self.streams[id.index()].withdraw_ending(topic));
        }
        dropped.into_iter().for_each(|topic| self.let_go(topic, sink.hold));
        withdrawn.sort_unstable();
        for of_stream in withdrawn.chunk_by(|a, b| a.0 == b.0) {
            self.streams[of_stream[0].0.index()].withdraw(of_stream.iter().map(|it| it.1..it.2));
        }
        spots.sort_unstable();
        sink.inbox.remove(&spots);
    }

    /// Whether a topic's stream may lack something that is older than [`GRACE`].
    fn is_behind(
        &mut self,
        (topic, id): (TopicId, StreamId),
        now: Instant,
        until: Duration,
        clocks: Clocks<'_>,
    ) -> bool {
        let (is_wanted, (listed_until, newest)) = (self.directory.is_wanted(topic), self.listings.of(id));
        let stream = self.wake(id);
        stream.progress.note_claim(listed_until, newest, stream.next().seq);
        let lag = stream.progress.unsettled_for(now, clocks.proven, stream.next().seq);
        is_wanted
            && !stream.bounds.is_ending(topic)
            && !is_owed_nothing_by(stream, until, clocks.contact)
            && (lag > GRACE || stream.is_rewinding())
    }

    /// Gives the notice for a topic that could not be known when these subscriptions ended. It had no message after the
    /// uptime `until`.
    pub(super) fn name_for_ended(
        &self,
        topic: TopicId,
        dropped: &[Ended],
        until: Option<Duration>,
        clocks: Clocks<'_>,
        sink: &mut Sink<'_>,
    ) {
        let owed = dropped.iter().find(|it| until.is_none_or(|at| it.join.reaches_back_to(at, clocks.contact)));
        if let Some((id, &ended)) = self.directory.stream_of(topic).zip(owed) {
            let first = self.streams[id.index()].first_untold();
            sink.outlet(&self.directory, self.slot).unsubscribed(topic, first, ended);
        }
    }

    /// The same for every topic of an epoch that was taken for dead at this time, and lived on until this uptime.
    pub fn name_for_ended_since(
        &self,
        (given_up_at, until): (Instant, Option<Duration>),
        clocks: Clocks<'_>,
        subscriptions: &Subscriptions,
        sink: &mut Sink<'_>,
    ) {
        for topic in self.refusals.select(&self.directory, ">") {
            let history = subscriptions.history(self.directory.names(topic).0, |at| at >= given_up_at);
            self.name_for_ended(topic, &history.dropped, self.directory.retired_at(topic).or(until), clocks, sink);
        }
    }
}

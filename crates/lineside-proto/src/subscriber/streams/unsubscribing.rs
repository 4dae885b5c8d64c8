//! Stops a topic's delivery when its last subscription ends, and names what that was still owed.
//!
//! A desk cannot tell in which direction a delay lies, so it cannot place the call in the publisher's time. A stream that
//! ran on to the call could therefore bring newer messages. So none does. If the desk cannot show that the application has
//! had all that is older than [`GRACE`], the topic gets one open notice instead.

use std::time::Duration;

use rustc_hash::FxHashSet;

use super::chunk::{Scope, UNDATED};
use super::inbox::Waiting;
use super::set::is_owed_nothing_by;
use super::{Author, Clocks, Ended, GRACE, Inbox, Names, QueuedEvent, Sink, Streams, Subscriptions};
use crate::{Cause, Instant, StreamId, TopicId};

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
        let mut chosen = sink.inbox.choose_all(sink.inbox.author(self.slot), &dropped);
        let (mut withdrawn, mut spots, mut named) = (Vec::new(), Vec::new(), FxHashSet::default());
        for topic in dropped {
            let Some(id) = self.directory.stream_of(topic) else { continue };
            let is_behind = sent_until.is_some_and(|until| self.is_behind((topic, id), ended.at, until, clocks));
            let (waiting, is_followed) =
                chosen.remove(&topic).map(|it| (it.messages, it.is_followed)).unwrap_or_default();
            let (stream, base) = (&self.streams[id.index()], self.directory.base_of(topic));
            let is_old = |it: &Waiting| clocks.proven.age(ended.at, it.stamp.uptime()) > GRACE;
            let oldest = waiting.first().filter(|it| is_behind || is_followed || is_old(it));
            let mut outlet = sink.outlet(&self.directory, self.slot);
            if let Some(oldest) = oldest {
                let first = stream.first_of_rewind().map_or(base + oldest.seq, |it| it.min(base + oldest.seq));
                outlet.inbox.replace(oldest.spot, outlet.notice_of_unsubscribe(topic, first));
                outlet.inbox.note_loss(self.slot);
                named.insert((id, self.directory.names(topic).0.to_owned()));
            } else if is_behind && named.insert((id, self.directory.names(topic).0.to_owned())) {
                outlet.unsubscribed(topic, stream.first_untold(), ended);
            }
            withdrawn.extend(waiting.iter().map(|it| (id, base + it.seq)));
            spots.extend(waiting.iter().skip(oldest.iter().len()).map(|it| it.spot));
            self.let_go(topic, sink.hold);
        }
        withdrawn.sort_unstable();
        for of_stream in withdrawn.chunk_by(|a, b| a.0 == b.0) {
            self.streams[of_stream[0].0.index()].withdraw(&Vec::from_iter(of_stream.iter().map(|it| it.1)));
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

/// For the topics that no stream speaks for any more, because they or their epochs have been forgotten: puts one open
/// notice in place of the waiting messages of each that matches, and that no subscription selects.
pub fn withdraw_forgotten(
    pattern: &str,
    (author, names): (Author, &dyn Names),
    live: &Subscriptions,
    inbox: &mut Inbox,
) {
    let mut topics = names.topics_matching(pattern);
    topics.retain(|&it| names.shown_as(it).is_some_and(|name| live.join_point(name).is_none()));
    let mut spots = Vec::new();
    for (topic, chosen) in inbox.choose_all(author, &topics) {
        let Some((oldest, later)) = chosen.messages.split_first() else { continue };
        let (name, stream_name, _) = names.topic(topic);
        let (scope, cause) = (if name == stream_name { Scope::Stream } else { Scope::Topic }, Cause::Unsubscribed);
        inbox.replace(
            oldest.spot,
            QueuedEvent::Loss { topic, scope, first: oldest.seq, last: None, cause, since: UNDATED },
        );
        if inbox.author(author.slot()) == author {
            inbox.note_loss(author.slot());
        }
        spots.extend(later.iter().map(|it| it.spot));
    }
    spots.sort_unstable();
    inbox.remove(&spots);
}

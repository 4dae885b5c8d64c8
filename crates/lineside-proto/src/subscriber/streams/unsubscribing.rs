//! Stops a topic's delivery when its last subscription ends, and names what that was still owed.
//!
//! A desk cannot tell in which direction a delay lies, so it cannot place the call in the publisher's time. A stream that
//! ran on to the call could therefore bring newer messages. So none does. If the desk cannot show that the application has
//! had all that is older than [`GRACE`], the topic gets one open notice instead.

use std::time::Duration;

use rustc_hash::FxHashSet;

use super::chunk::Spot;
use super::set::is_owed_nothing_by;
use super::{Clocks, Ended, GRACE, Sink, Streams, Subscriptions};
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
        let (mut withdrawn, mut spots, mut named) = (Vec::new(), Vec::new(), FxHashSet::default());
        for topic in self.directory.topics_matching(pattern) {
            self.limit_ages_from(topic, clocks.end_at(ended.at), subscriptions);
            let is_kept = subscriptions.join_point(self.directory.names(topic).0).is_some();
            let Some(id) = self.directory.stream_of(topic).filter(|_| !is_kept) else { continue };
            // The merge takes back its own messages, and gives its own notices.
            if self.is_member {
                self.let_go(topic, sink.hold);
                continue;
            }
            let is_behind = sent_until.is_some_and(|until| self.is_behind((topic, id), ended.at, until, clocks));
            // A `Retired` that waits keeps the messages before it, and so does a notice of refusal.
            let may_withdraw = !self.refusals.contain(topic) && (is_behind || !self.directory.is_retired(topic));
            let waiting = if may_withdraw { sink.inbox.choose_last(self.slot, topic) } else { Vec::new() };
            let (stream, base) = (&self.streams[id.index()], self.directory.base_of(topic));
            let oldest =
                waiting.last().filter(|it| is_behind || clocks.proven.age(ended.at, it.stamp.uptime()) > GRACE);
            let mut outlet = sink.outlet(&self.directory, self.slot);
            let mut replaced: Option<Spot> = None;
            if let Some(oldest) = oldest {
                let first = stream.first_of_rewind().map_or(base + oldest.seq, |it| it.min(base + oldest.seq));
                outlet.inbox.replace(oldest.spot, outlet.notice_of_unsubscribe(topic, first));
                outlet.inbox.note_loss(self.slot);
                replaced = Some(oldest.spot);
                named.insert((id, self.directory.names(topic).0.to_owned()));
            } else if is_behind && named.insert((id, self.directory.names(topic).0.to_owned())) {
                outlet.unsubscribed(topic, stream.first_untold(), ended);
            }
            withdrawn.extend(waiting.iter().map(|it| (id, base + it.seq)));
            spots.extend(waiting.iter().map(|it| it.spot).filter(|&it| Some(it) != replaced));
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

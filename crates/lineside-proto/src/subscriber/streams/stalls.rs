//! Streams that want the present rather than the past: they give up a hole once its first message may be too old.

use std::collections::BTreeMap;
use std::time::Duration;

use super::subscriptions::Ended;
use super::{Clocks, Sink, Streams, Subscriptions};
use crate::subscriber::freshness::PublisherClock;
use crate::wire::Stamp;
use crate::{Cause, Instant, StreamId, TopicId, TopicKind};

/// Of an epoch's streams that have a `max_age`.
#[derive(Debug, Default)]
pub struct Stalls {
    /// Since when each has lacked something.
    since: BTreeMap<StreamId, Instant>,
    /// Where a notice has left one, and until when that message may be young. The one before it never came to date it.
    undated: BTreeMap<StreamId, (u64, Instant)>,
}

impl Streams {
    /// Gives a topic that has just been named or let in the limits of the live subscriptions, and of these ended ones.
    pub(super) fn limit_ages(&mut self, topic: TopicId, ended: &[Ended], clocks: Clocks<'_>, live: &Subscriptions) {
        if live.have_had_max_ages() {
            let ended = ended.iter().map(|it| (it.join.start(clocks.contact)..clocks.end_at(it.at), it.max_age));
            let live = live.max_ages(self.directory.names(topic).0);
            let live = live.map(|(join, max_age)| (join.start(clocks.contact)..Stamp(u64::MAX), max_age));
            let (spans, from) = (Vec::from_iter(ended.chain(live)), self.undelivered_from(topic));
            self.directory.max_ages.set_by_spans(topic, from, &spans);
        }
    }

    /// A subscription to a topic has begun or ended, and those that are live count from this stamp on.
    pub(super) fn limit_ages_from(&mut self, topic: TopicId, from: Stamp, live: &Subscriptions) {
        if live.have_had_max_ages()
            && let Some(max_age) = live.max_ages(self.directory.names(topic).0).map(|it| it.1).max()
        {
            // A start errs early, and what comes before it is for no other subscription.
            let from = if self.directory.is_wanted(topic) { from } else { from.min(self.undelivered_from(topic)) };
            self.directory.max_ages.set_from(topic, from, max_age);
        }
    }

    /// No message of this topic from this stamp on has left its stream.
    fn undelivered_from(&self, topic: TopicId) -> Stamp {
        let stream = self.directory.stream_of(topic).map(|id| &self.streams[id.index()]).filter(|it| it.next().seq > 1);
        Stamp(stream.map_or(0, |it| Stamp::at(it.progress.last_delivered()).0 + 1))
    }

    /// The regular look at the streams that have holes.
    pub fn give_up_old_holes(
        &mut self,
        now: Instant,
        clock: &PublisherClock,
        (lacks_names, subscriptions): (bool, &Subscriptions),
        stalls: &mut Stalls,
        sink: &mut Sink<'_>,
    ) {
        if self.directory.max_ages.is_empty() {
            return;
        }
        let before = std::mem::take(&mut stalls.since);
        stalls.undated.retain(|id, &mut (seq, until)| now < until && self.streams[id.index()].next().seq == seq);
        for id in Vec::from_iter(self.awake().filter(|(_, it)| it.lacks_a_message()).map(|it| it.0)) {
            let stream = &self.all()[id.index()];
            let max_age = self.directory.max_age_of_stream(id, stream.progress.owed_from(stream.next().seq));
            let since = before.get(&id).copied().unwrap_or(now);
            if max_age < Duration::MAX
                && now - since >= Subscriptions::patience(max_age)
                && !stalls.undated.contains_key(&id)
            {
                let is_too_old = |uptime| clock.age(now, uptime) > max_age;
                // A hole may have messages of a new topic, which a more patient subscription selects.
                let until = match (subscriptions.longest_max_age() > max_age, lacks_names) {
                    (false, _) => u64::MAX,
                    (true, false) => self.listings.of(id).1 + 1,
                    (true, true) => 0,
                };
                self.with_stream(id, sink, |stream, outlet| {
                    if stream.give_up_holes_while(is_too_old, until, outlet) {
                        stalls.undated.insert(id, (stream.next().seq, now + max_age));
                    }
                });
            }
            stalls.since.extend(self.all()[id.index()].lacks_a_message().then_some((id, since)));
        }
    }

    /// The streams of plain messages that lack some. A watcher has its own way past a backlog of state.
    fn with_backlogs(&self) -> impl Iterator<Item = StreamId> {
        let is_plain =
            |&id: &StreamId| self.directory.topics_of(id).iter().all(|&it| self.directory.kind(it) == TopicKind::Plain);
        self.awake().filter(|(_, it)| it.lacks_a_message()).map(|it| it.0).filter(is_plain)
    }

    /// The age at this uptime of the oldest message that those may lack.
    pub fn lag_of_backlogs(&self, uptime: Duration) -> Duration {
        let streams = self.with_backlogs().map(|id| &self.all()[id.index()]);
        uptime.saturating_sub(streams.map(|it| it.progress.owed_from(it.next().seq).uptime()).min().unwrap_or(uptime))
    }

    /// How many messages its streams have ever lost at the window's edge.
    pub fn count_expired(&self) -> u64 {
        self.all().iter().map(|it| it.expired).fold(0, u64::saturating_add)
    }

    /// Gives up all that they lack, and delivers what they hold.
    pub fn shed_backlogs(&mut self, sink: &mut Sink<'_>) {
        for id in Vec::from_iter(self.with_backlogs()) {
            self.with_stream(id, sink, |it, outlet| it.settle_before(it.unheard_of(), Cause::Overloaded, outlet));
        }
    }

    /// Gives up all that a topic's stream lacks, in one notice. What it holds beyond a gap is of no use without the rest.
    pub fn skip_backlog(&mut self, topic: TopicId, sink: &mut Sink<'_>) {
        if let Some(id) = self.directory.stream_of(topic) {
            self.with_stream(id, sink, |it, outlet| {
                it.drop_held(outlet.hold);
                it.settle_before(it.unheard_of(), Cause::TooOld, outlet);
            });
        }
    }
}

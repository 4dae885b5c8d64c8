//! Where in a stream each of its topics begins and ends to be wanted.
//!
//! A topic may be taken up while its stream, for another topic's sake, is further back. Each message says when it was
//! published, so the stream need neither ask where that topic begins nor wait there.

use std::collections::BTreeMap;
use std::time::Duration;

use super::subscriptions::{JoinPoint, OWED_UNTIL};
use crate::subscriber::freshness::PublisherClock;
use crate::subscriber::presence::Contact;
use crate::wire::Stamp;
use crate::{Instant, TopicId};

/// Turns the times of our calls into the publisher's, and errs towards owing more.
#[derive(Clone, Copy)]
pub struct Clocks<'a> {
    pub contact: &'a Contact,
    pub proven: &'a PublisherClock,
}

impl Clocks<'_> {
    /// The first stamp that is not for a subscription that ended then.
    pub fn end_at(self, at: Instant) -> Stamp {
        Stamp::at(self.contact.uptime_at(at)).max(self.owed_before(at))
    }

    /// A subscription that ended then is certainly owed nothing from this stamp on.
    pub fn owed_before(self, at: Instant) -> Stamp {
        self.proven.latest_uptime_at(at, OWED_UNTIL).map_or(Stamp(0), |uptime| Stamp(Stamp::at(uptime).0 + 1))
    }
}

#[derive(Debug, Default)]
pub struct Bounds {
    /// The topic that the stream began with. It needs no bound until another may take the stream further back.
    first: Option<(TopicId, JoinPoint)>,
    /// Nothing before this is wanted on any topic. The number at which the stream starts can be much earlier, since a
    /// publisher no longer knows when it published what has left its window.
    floor: Stamp,
    /// Most streams never have any, and a desk may know a quarter of a million.
    topics: Option<Box<TopicBounds>>,
}

#[derive(Debug, Default)]
struct TopicBounds {
    starts: BTreeMap<TopicId, (JoinPoint, Stamp)>,
    ends: BTreeMap<TopicId, End>,
}

/// Why a topic that is still wanted is about to be let go.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum End {
    /// It is retired, and the stream has passed its last message.
    Passed,
    /// It carries one snapshot, and ends where its stream stops.
    AtStop,
}

impl TopicBounds {
    fn is_empty(&self) -> bool {
        self.starts.is_empty() && self.ends.is_empty()
    }

    fn admit(&self, topic: TopicId, stamp: Stamp) -> bool {
        self.starts.get(&topic).is_none_or(|(_, start)| stamp >= *start) && self.ends.get(&topic) != Some(&End::Passed)
    }
}

impl Bounds {
    /// For the stream of a snapshot.
    pub fn until_stop(topic: TopicId) -> Self {
        let ends = [(topic, End::AtStop)].into();
        Self { topics: Some(Box::new(TopicBounds { ends, ..TopicBounds::default() })), ..Self::default() }
    }

    #[inline]
    pub fn admit(&self, topic: TopicId, stamp: Stamp) -> bool {
        stamp >= self.floor && self.topics.as_ref().is_none_or(|it| it.admit(topic, stamp))
    }

    /// The stream is wanted for this topic, from there on.
    pub fn begin(&mut self, topic: TopicId, join: JoinPoint) {
        (self.first, self.floor) = (Some((topic, join)), Stamp(0));
    }

    /// The stream is about to start, and its earliest subscription is owed what was published from this stamp on.
    pub fn set_floor(&mut self, start: Stamp) {
        self.floor = start;
    }

    pub fn floor(&self) -> Option<Stamp> {
        (self.floor > Stamp(0)).then_some(self.floor)
    }

    /// A notice has begun the stream, so no later message is too old for it.
    pub fn remove_floor(&mut self) {
        self.floor = Stamp(0);
    }

    /// A further topic is wanted from there on, and nothing of it before.
    pub fn start(&mut self, topic: TopicId, join: JoinPoint, clocks: Clocks<'_>) {
        self.floor = self.floor.min(join.start(clocks.contact));
        let topics = self.first.take().into_iter().chain([(topic, join)]);
        self.topics
            .get_or_insert_default()
            .starts
            .extend(topics.map(|(topic, join)| (topic, (join, join.start(clocks.contact)))));
    }

    /// A topic that is wanted already is wanted from there on too.
    pub fn widen(&mut self, topic: TopicId, join: JoinPoint, clocks: Clocks<'_>) {
        let from = join.start(clocks.contact);
        self.floor = self.floor.min(from);
        if let Some((_, earlier)) = &mut self.first {
            *earlier = earlier.earliest(join);
        }
        let Some(topics) = &mut self.topics else { return };
        topics.ends.remove(&topic);
        if let Some((earlier, start)) = topics.starts.get_mut(&topic) {
            (*earlier, *start) = (earlier.earliest(join), from.min(*start));
        }
    }

    /// The stream has passed the end of a retired topic, which is owed nothing more.
    pub fn end(&mut self, topic: TopicId) {
        self.topics.get_or_insert_default().ends.insert(topic, End::Passed);
    }

    pub fn forget(&mut self, topic: TopicId) {
        self.first.take_if(|(first, _)| *first == topic);
        if let Some(topics) = &mut self.topics {
            topics.starts.remove(&topic);
            topics.ends.remove(&topic);
        }
        self.topics.take_if(|it| it.is_empty());
    }

    pub fn is_ending(&self, topic: TopicId) -> bool {
        self.topics.as_ref().is_some_and(|it| it.ends.contains_key(&topic))
    }

    pub fn ending_count(&self) -> usize {
        self.topics.as_ref().map_or(0, |it| it.ends.len())
    }

    /// The topics that are owed nothing more.
    pub fn finished(&self, has_stopped: bool) -> Vec<TopicId> {
        let ends = self.topics.iter().flat_map(|it| &it.ends);
        ends.filter(|&(_, &end)| has_stopped || end == End::Passed).map(|(topic, _)| *topic).collect()
    }

    /// Follows what has been learnt of the publisher's clock, and forgets the starts that no rewind can get behind.
    pub fn review(&mut self, settled: Duration, window: Duration, clocks: Clocks<'_>) {
        let Some(topics) = &mut self.topics else { return };
        topics.starts.retain(|_, (join, start)| {
            *start = join.start(clocks.contact).min(*start);
            settled <= start.uptime() + window
        });
        self.topics.take_if(|it| it.is_empty());
    }
}

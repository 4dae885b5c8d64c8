//! Where in a stream each of its topics begins and ends to be wanted.
//!
//! A subscription is owed what was published up to 250 ms before its end. A desk that can show it has had all that
//! drops the topic at once. One that cannot must *part* from it: the stream runs on until it has passed the call.
//! A topic may also be taken up while its stream, for another's sake, is further back.
//!
//! Each message says when it was published, so the stream need neither ask where a bound lies nor wait at it.

use std::collections::BTreeMap;
use std::time::Duration;

use super::subscriptions::{JoinPoint, OWED_UNTIL};
use crate::subscriber::freshness::PublisherClock;
use crate::subscriber::presence::Contact;
use crate::wire::Stamp;
use crate::{Instant, TopicId};

/// Turns the times of our calls into the publisher's, and errs towards delivering.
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
    /// Most streams never have any, and a desk may know a quarter of a million.
    stamps: Option<Box<Stamps>>,
}

#[derive(Debug, Default)]
struct Stamps {
    starts: BTreeMap<TopicId, (JoinPoint, Stamp)>,
    /// Of the topics that have been dropped and are still owed something.
    ends: BTreeMap<TopicId, (Option<Instant>, Stamp)>,
}

impl Bounds {
    /// For a stream that ends at a number, and not at a time.
    pub fn parting(topic: TopicId) -> Self {
        let ends = [(topic, (None, Stamp(u64::MAX)))].into();
        Self { first: None, stamps: Some(Box::new(Stamps { starts: BTreeMap::new(), ends })) }
    }

    #[inline]
    pub fn admit(&self, topic: TopicId, stamp: Stamp) -> bool {
        self.stamps.as_ref().is_none_or(|it| {
            it.starts.get(&topic).is_none_or(|(_, start)| stamp >= *start)
                && it.ends.get(&topic).is_none_or(|(_, end)| stamp < *end)
        })
    }

    /// The stream is wanted for this topic, from there on.
    pub fn begin(&mut self, topic: TopicId, join: JoinPoint) {
        self.first = Some((topic, join));
    }

    /// A further topic is wanted from there on, and nothing of it before.
    pub fn start(&mut self, topic: TopicId, join: JoinPoint, clocks: Clocks<'_>) {
        let topics = self.first.take().into_iter().chain([(topic, join)]);
        self.stamps
            .get_or_insert_default()
            .starts
            .extend(topics.map(|(topic, join)| (topic, (join, join.start(clocks.contact)))));
    }

    /// A topic that is wanted already is wanted from there on too. If it was dropped it runs on without a break, since
    /// a hole among the messages that follow a call to subscribe would look like a silent gap.
    pub fn widen(&mut self, topic: TopicId, join: JoinPoint, clocks: Clocks<'_>) {
        if let Some((_, earlier)) = &mut self.first {
            *earlier = earlier.earliest(join);
        }
        let Some(stamps) = &mut self.stamps else { return };
        stamps.ends.remove(&topic);
        if let Some((earlier, start)) = stamps.starts.get_mut(&topic) {
            (*earlier, *start) = (earlier.earliest(join), join.start(clocks.contact).min(*start));
        }
    }

    pub fn part(&mut self, topic: TopicId, at: Instant, clocks: Clocks<'_>) {
        self.stamps.get_or_insert_default().ends.entry(topic).or_insert((Some(at), clocks.end_at(at)));
    }

    pub fn forget(&mut self, topic: TopicId) {
        self.first.take_if(|(first, _)| *first == topic);
        if let Some(stamps) = &mut self.stamps {
            stamps.starts.remove(&topic);
            stamps.ends.remove(&topic);
        }
    }

    pub fn is_parting(&self, topic: TopicId) -> bool {
        self.stamps.as_ref().is_some_and(|it| it.ends.contains_key(&topic))
    }

    pub fn parting_count(&self) -> usize {
        self.stamps.as_ref().map_or(0, |it| it.ends.len())
    }

    /// The dropped topics that are owed nothing more, once all that was published before this uptime has been told.
    pub fn parted_by(&self, settled: Duration) -> Vec<TopicId> {
        let ends = self.stamps.iter().flat_map(|it| &it.ends);
        ends.filter(|(_, (_, end))| end.uptime() <= settled).map(|(topic, _)| *topic).collect()
    }

    /// Follows what has been learnt of the publisher's clock, and forgets the starts that no rewind can get behind.
    pub fn review(&mut self, settled: Duration, window: Duration, clocks: Clocks<'_>) {
        let Some(stamps) = &mut self.stamps else { return };
        stamps.starts.retain(|_, (join, start)| {
            *start = join.start(clocks.contact).min(*start);
            settled <= start.uptime() + window
        });
        let ahead = stamps.ends.values_mut().filter(|(_, end)| end.uptime() > settled);
        ahead.for_each(|(at, end)| *end = at.map_or(*end, |at| clocks.end_at(at)));
        self.stamps.take_if(|it| it.starts.is_empty() && it.ends.is_empty());
    }
}

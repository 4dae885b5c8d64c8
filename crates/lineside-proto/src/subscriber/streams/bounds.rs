//! Where in a stream each of its topics begins and ends to be wanted.
//!
//! A subscription is owed what was published up to 250 ms before its end. A desk that can show it has had all that
//! drops the topic at once. One that cannot must *part* from it: the stream runs on until it has passed the call.
//! A topic may also be taken up while its stream, for another's sake, is further back, or taken up again before it has parted.
//!
//! Each message says when it was published, so the stream need neither ask where a bound lies nor wait at it.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use super::subscriptions::{JoinPoint, MAX_ENDED, OWED_UNTIL};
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
    /// Nothing before this is wanted on any topic. The number at which the stream starts can be much earlier, since a
    /// publisher no longer knows when it published what has left its window.
    floor: Stamp,
    /// Most streams never have any, and a desk may know a quarter of a million.
    stamps: Option<Box<Stamps>>,
}

#[derive(Debug, Default)]
struct Stamps {
    starts: BTreeMap<TopicId, (JoinPoint, Stamp)>,
    /// Of the topics that have been dropped and are still owed something.
    ends: BTreeMap<TopicId, (Option<Instant>, Stamp)>,
    /// Of those that were then taken up again, in ascending order.
    breaks: BTreeMap<TopicId, VecDeque<Break>>,
}

/// The time between the end of one subscription to a topic and the start of the next.
#[derive(Debug)]
struct Break {
    dropped_at: Instant,
    next_join: JoinPoint,
    stamps: Range<Stamp>,
}

impl Stamps {
    fn is_empty(&self) -> bool {
        self.starts.is_empty() && self.ends.is_empty() && self.breaks.is_empty()
    }

    fn admit(&self, topic: TopicId, stamp: Stamp) -> bool {
        let is_in_break = |breaks: &VecDeque<Break>| {
            let next = breaks.get(breaks.partition_point(|it| it.stamps.end <= stamp));
            next.is_some_and(|it| it.stamps.contains(&stamp))
        };
        self.starts.get(&topic).is_none_or(|(_, start)| stamp >= *start)
            && self.ends.get(&topic).is_none_or(|(_, end)| stamp < *end)
            && !self.breaks.get(&topic).is_some_and(is_in_break)
    }
}

impl Bounds {
    /// For a stream that ends at a number, and not at a time.
    pub fn parting(topic: TopicId) -> Self {
        let ends = [(topic, (None, Stamp(u64::MAX)))].into();
        Self { stamps: Some(Box::new(Stamps { ends, ..Stamps::default() })), ..Self::default() }
    }

    #[inline]
    pub fn admit(&self, topic: TopicId, stamp: Stamp) -> bool {
        stamp >= self.floor && self.stamps.as_ref().is_none_or(|it| it.admit(topic, stamp))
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
        self.stamps
            .get_or_insert_default()
            .starts
            .extend(topics.map(|(topic, join)| (topic, (join, join.start(clocks.contact)))));
    }

    /// A topic that is wanted already is wanted from there on too. If it was dropped, the time between is left out.
    pub fn widen(&mut self, topic: TopicId, join: JoinPoint, window: Duration, clocks: Clocks<'_>) {
        let from = join.start(clocks.contact);
        self.floor = self.floor.min(from);
        if let Some((_, earlier)) = &mut self.first {
            *earlier = earlier.earliest(join);
        }
        let Some(stamps) = &mut self.stamps else { return };
        if let Some((Some(dropped_at), end)) = stamps.ends.remove(&topic) {
            let breaks = stamps.breaks.entry(topic).or_default();
            // Only a heartbeat clears them away, and a dead publisher sends none.
            if breaks.len() >= MAX_ENDED && dropped_at - breaks[0].next_join.since > window {
                breaks.pop_front();
            }
            breaks.push_back(Break { dropped_at, next_join: join, stamps: end..from });
        }
        if let Some(breaks) = stamps.breaks.get_mut(&topic) {
            for it in breaks.iter_mut().rev().take_while(|it| it.stamps.end >= from) {
                (it.next_join, it.stamps.end) = (it.next_join.earliest(join), from);
            }
        }
        if let Some((earlier, start)) = stamps.starts.get_mut(&topic) {
            (*earlier, *start) = (earlier.earliest(join), from.min(*start));
        }
    }

    pub fn part(&mut self, topic: TopicId, at: Instant, clocks: Clocks<'_>) {
        self.stamps.get_or_insert_default().ends.entry(topic).or_insert((Some(at), clocks.end_at(at)));
    }

    /// The stream has passed the end of a retired topic, which is owed nothing more.
    pub fn end(&mut self, topic: TopicId) {
        self.stamps.get_or_insert_default().ends.insert(topic, (None, Stamp(0)));
    }

    pub fn forget(&mut self, topic: TopicId) {
        self.first.take_if(|(first, _)| *first == topic);
        if let Some(stamps) = &mut self.stamps {
            stamps.starts.remove(&topic);
            stamps.ends.remove(&topic);
            stamps.breaks.remove(&topic);
        }
        self.stamps.take_if(|it| it.is_empty());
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

    /// Follows what has been learnt of the publisher's clock, and forgets the starts and breaks that no rewind can get behind.
    pub fn review(&mut self, settled: Duration, window: Duration, clocks: Clocks<'_>) {
        let Some(stamps) = &mut self.stamps else { return };
        stamps.starts.retain(|_, (join, start)| {
            *start = join.start(clocks.contact).min(*start);
            settled <= start.uptime() + window
        });
        let ahead = stamps.ends.values_mut().filter(|(_, end)| end.uptime() > settled);
        ahead.for_each(|(at, end)| *end = at.map_or(*end, |at| clocks.end_at(at)));
        stamps.breaks.retain(|_, breaks| {
            breaks.retain_mut(|it| {
                if it.stamps.start.uptime() > settled {
                    it.stamps.start = clocks.end_at(it.dropped_at);
                }
                it.stamps.end = it.stamps.end.min(it.next_join.start(clocks.contact));
                settled <= it.stamps.end.uptime() + window
            });
            !breaks.is_empty()
        });
        self.stamps.take_if(|it| it.is_empty());
    }
}

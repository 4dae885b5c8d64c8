//! What a desk keeps of one member's epoch: its pledges, and which of the merge's topics each of its streams carries.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use compact_str::CompactString;
use lineside_merge::{MemberId, Pledge, Rights, TopicKey};
use rustc_hash::FxHashMap;

use super::spares::Lap;
use crate::subscriber::freshness::PublisherClock;
use crate::subscriber::streams::name_table::{BEFORE_ORIGIN, desk_time};
use crate::time::ms;
use crate::wire::Heartbeat;
use crate::{Epoch, Instant, StreamId, TopicId};

/// Beyond so many, every other pledge is dropped. That can only make a stream seem to have got less far.
const MAX_PLEDGES: usize = 512;

#[derive(Debug)]
pub struct Member {
    pub slot: usize,
    pub name: CompactString,
    pub run: u64,
    /// The slot of its feed, once it has answered.
    pub feed: Option<usize>,
    /// Present while it is in the merge. A member that comes back from a long silence gets a new one.
    pub id: Option<MemberId>,
    pub rights: Rights,
    /// As of the last review.
    pub is_live: bool,
    pub lap: Lap,
    /// When a feed that it was in was dropped.
    pub(super) served_until: Instant,
    pub clock: PublisherClock,
    /// A window of them, each with the count of its heartbeat's catalog. A pledge's `uptime` is the time before which
    /// all that it counts was published, and those ascend.
    pub(super) pledges: VecDeque<(Pledge, u32)>,
    /// The highest `forgotten` in any pledge or page of its catalog.
    pub(super) forgotten: u64,
    /// By stream.
    links: Vec<Option<Link>>,
    pub(super) streams: FxHashMap<TopicKey, StreamId>,
    /// The streams about which the member must be asked where to begin.
    pub(super) unplaced: BTreeSet<StreamId>,
    /// How many items of its catalog have been declared to the merge.
    pub(super) declared: u32,
    /// Topics that the desk's list has let in since then, after refusing them.
    pub(super) admitted: BTreeSet<TopicId>,
    /// The last of the subscriptions that ended before the names came of topics that they were owed, by its count.
    pub(super) owes_ended: u64,
}

/// One of a member's streams. It carries one name, through any retirements.
#[derive(Debug, Clone, Copy)]
pub(super) struct Link {
    pub key: TopicKey,
    /// The member's latest topic of that name.
    pub topic: TopicId,
    pub flow: Flow,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Flow {
    Steady,
    /// It has given up records, and none has come since to show how far those went.
    Adrift,
    /// The merge had no room for a record with this `after`. Later ones are dropped, and fetched again once it has.
    Blocked {
        after: u64,
    },
}

impl Member {
    pub(super) fn new(slot: usize, name: &str, run: u64) -> Self {
        Self {
            slot,
            name: name.into(),
            run,
            feed: None,
            id: None,
            rights: Rights::WholeFeed,
            is_live: false,
            served_until: Instant::default(),
            lap: Lap::default(),
            clock: PublisherClock::default(),
            pledges: VecDeque::new(),
            forgotten: 0,
            links: Vec::new(),
            streams: FxHashMap::default(),
            unplaced: BTreeSet::new(),
            declared: 0,
            admitted: BTreeSet::new(),
            owes_ended: 0,
        }
    }

    pub(super) fn run_as_epoch(&self) -> Epoch {
        Epoch(self.run)
    }

    /// Takes in a heartbeat's pledge, and says whether it is the latest.
    pub fn hear(&mut self, beat: &Heartbeat<'_>) -> bool {
        let Some((_, pledge)) = beat.member_pledge().filter(|it| it.0 == self.run) else { return false };
        self.note_forgotten(pledge.forgotten);
        let uptime = beat.uptime.saturating_sub(beat.unsent_for);
        if !pledge.is_well_formed() || self.pledges.back().is_some_and(|last| uptime <= last.0.uptime) {
            return false;
        }
        while self.pledges.get(1).is_some_and(|next| next.0.uptime.saturating_add(beat.window) < uptime) {
            self.pledges.pop_front();
        }
        if self.pledges.len() == MAX_PLEDGES {
            self.pledges = std::mem::take(&mut self.pledges).into_iter().step_by(2).collect();
        }
        self.pledges.push_back((Pledge { uptime, ..pledge }, beat.topics));
        true
    }

    /// It must come before the packet that states it makes the desk forget any topic.
    pub fn note_forgotten(&mut self, number: u64) {
        self.forgotten = self.forgotten.max(number);
    }

    /// The desk's list has let in a topic that it had refused.
    pub fn note_admitted(&mut self, topic: TopicId) {
        self.admitted.insert(topic);
    }

    /// It has a topic that an ended subscription was owed.
    pub fn note_owed_to_ended(&mut self, count: u64) {
        self.owes_ended = self.owes_ended.max(count);
    }

    /// The [`desk_time`] at which it had this uptime, erring early.
    #[inline]
    pub(super) fn time_of(&self, now: Instant, uptime: Duration) -> Duration {
        // An age is never negative, and the uptime may be a little later than `now`.
        let later = now + BEFORE_ORIGIN;
        desk_time(later).saturating_sub(self.clock.age(later, uptime))
    }

    /// A number up to which it had published everything before this uptime.
    pub(super) fn through_at(&self, uptime: Duration) -> Option<u64> {
        self.pledges[self.pledges.partition_point(|it| it.0.uptime <= uptime).checked_sub(1)?].0.through()
    }

    /// A number that is at least that of anything which it published at this uptime. A catalog rounds uptimes down.
    pub(super) fn through_after(&self, uptime: Duration) -> Option<u64> {
        self.pledges.get(self.pledges.partition_point(|it| it.0.uptime <= uptime.saturating_add(ms(1))))?.0.through()
    }

    /// The last number that it has pledged.
    pub fn through(&self) -> Option<u64> {
        self.pledges.back()?.0.through()
    }

    /// Its own number for one of the merge's topics.
    pub fn topic_of(&self, key: TopicKey) -> Option<TopicId> {
        Some(self.link(*self.streams.get(&key)?)?.topic)
    }

    #[inline]
    pub(super) fn link(&self, stream: StreamId) -> Option<Link> {
        *self.links.get(stream.index())?
    }

    pub(super) fn link_mut(&mut self, stream: StreamId) -> Option<&mut Link> {
        self.links.get_mut(stream.index())?.as_mut()
    }

    pub(super) fn stream_count(&self) -> u32 {
        self.links.len() as u32
    }

    #[inline]
    pub(super) fn set_flow(&mut self, stream: StreamId, flow: Flow) {
        self.links[stream.index()].iter_mut().for_each(|link| link.flow = flow);
    }

    /// Says whether the link is new.
    pub(super) fn add_link(&mut self, stream: StreamId, key: TopicKey, topic: TopicId) -> bool {
        let earlier = self.link(stream).filter(|it| it.key == key);
        self.remove_link(stream);
        self.links.resize(self.links.len().max(stream.index() + 1), None);
        self.links[stream.index()] = Some(Link { key, topic, flow: earlier.map_or(Flow::Steady, |it| it.flow) });
        self.streams.insert(key, stream);
        earlier.is_none()
    }

    pub(super) fn remove_link(&mut self, stream: StreamId) -> Option<Link> {
        let link = self.links.get_mut(stream.index())?.take()?;
        self.streams.remove(&link.key);
        self.unplaced.remove(&stream);
        Some(link)
    }

    pub(super) fn remove_all_links(&mut self) {
        (self.links, self.streams, self.unplaced, self.declared) = Default::default();
    }

    /// It is no longer in the merge.
    pub(super) fn part(&mut self) {
        (self.id, self.is_live) = (None, false);
        self.remove_all_links();
    }
}

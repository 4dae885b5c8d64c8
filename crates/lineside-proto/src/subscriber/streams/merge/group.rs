//! One feed of several members, as the application sees it: a publisher with epochs, topics and notices of its own.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use compact_str::CompactString;
use rustc_hash::FxHashMap;

use super::member::Members;
use super::sequence::{Carrier, Outcome};
use super::topic::Topic;
use crate::member::{MAX_NUMBER, split_number};
use crate::subscriber::presence::Directory;
use crate::subscriber::streams::chunk::QueuedEvent;
use crate::subscriber::streams::inbox::Inbox;
use crate::time::ms;
use crate::wire::Record;
use crate::{Cause, Epoch, Instant, Loss, MAX_TOPICS, SubscriberCounters, TopicId, TopicMap};

/// When a desk's link blinks, members go and come back up to a heartbeat apart. That is no lost spare.
const MISSED_AFTER: Duration = ms(120);

/// Members that are fed by different sources disagree about everything.
const ALARMS_PER_SECOND: u32 = 64;

/// Where a feed's events go.
pub struct Output<'a> {
    pub inbox: &'a mut Inbox,
    pub counters: &'a mut SubscriberCounters,
    /// What may wait behind the gaps of one feed.
    pub room_bytes: usize,
}

/// A loss in the numbering of a member's own stream.
#[derive(Debug, Clone, Copy)]
pub struct MemberLoss {
    pub first: u64,
    pub last: Option<u64>,
    pub cause: Cause,
}

#[derive(Debug, Default)]
pub struct Group {
    pub name: CompactString,
    pub slots: Vec<usize>,
    /// Present from its `NewEpoch` on.
    epoch: Option<Epoch>,
    epochs: u64,
    pub(super) topics: TopicMap<Topic>,
    topics_begun: u32,
    /// Oldest first. A name has several only if a member that never retired it has declared it again.
    pub(super) by_name: FxHashMap<CompactString, Vec<TopicId>>,
    /// Those that are not retired.
    pub(super) live: BTreeSet<TopicId>,
    pub(super) swept_at: Instant,
    lag_of_unnamed: Option<Duration>,
    /// The members that are not live though another is: since when, and whether that has been told.
    missed: BTreeMap<CompactString, (Instant, bool)>,
    /// How many disagreements have been told since a time.
    alarms: (u32, Instant),
    pub(super) reviewed_at: Instant,
}

impl Group {
    pub fn new(now: Instant, name: &str) -> Self {
        Self { name: name.into(), reviewed_at: now, ..Self::default() }
    }

    /// The feed's number for a member's topic. There is none if the feed has more topics than a publisher can.
    #[inline]
    pub fn find(&mut self, carrier: Carrier, names: &Directory, members: &mut Members) -> Option<TopicId> {
        let known = members[carrier.slot].topics.get(&carrier.topic).filter(|&&id| self.topics.get(id).is_some());
        known.copied().or_else(|| self.find_by_name(carrier, names.names(carrier.topic).0, members))
    }

    #[cold]
    pub(super) fn find_by_name(&mut self, carrier: Carrier, name: &str, members: &mut Members) -> Option<TopicId> {
        let namesakes = self.by_name.get(name).map_or(&[][..], Vec::as_slice);
        let same = namesakes.iter().copied().find(|&id| !self.topic(id).is_before(carrier, &members[carrier.slot]));
        let (id, follows) = (same.unwrap_or(TopicId(self.topics_begun)), namesakes.last().copied());
        if same.is_none() {
            self.topics_begun = self.topics_begun.checked_add(1).filter(|_| self.live.len() < MAX_TOPICS)?;
            self.topics.push(id, Topic::new(name));
            self.topic_mut(id).follows = follows;
            self.by_name.entry(name.into()).or_default().push(id);
            self.live.insert(id);
        }
        self.topic_mut(id).track(carrier);
        members[carrier.slot].topics.insert(carrier.topic, id);
        Some(id)
    }

    #[inline]
    pub fn topic(&self, id: TopicId) -> &Topic {
        self.topics.get(id).expect("a topic outlives all mention of it")
    }

    #[inline]
    pub(super) fn topic_mut(&mut self, id: TopicId) -> &mut Topic {
        self.topics.get_mut(id).expect("a topic outlives all mention of it")
    }

    pub fn release(&mut self, slot: usize) -> bool {
        if self.live.iter().any(|&id| self.topic(id).sequence.holds_any_of(slot)) {
            return false;
        }
        for topic in self.topics.values_mut() {
            topic.tracks.retain(|it| it.carrier.slot != slot);
            topic.passed_by.retain(|&it| it != slot);
        }
        self.slots.retain(|&it| it != slot);
        true
    }

    pub fn start_anew(&mut self, is_new: impl Fn(&str) -> bool) {
        for topic in self.topics.values_mut().filter(|it| is_new(&it.name)) {
            (topic.starts_anew, topic.began_at) = (topic.sequence.next().is_some(), None);
        }
    }

    #[inline]
    pub fn message(
        &mut self,
        (id, carrier): (TopicId, Carrier),
        (record, payload): (&Record<'_>, &[u8]),
        members: &mut Members,
        out: &mut Output<'_>,
    ) {
        let Some((number, payload)) = split_number(payload) else { return out.counters.dropped_malformed += 1 };
        let Some(id) = self.pass_retired((id, carrier), (number, payload), members) else { return };
        if !members[carrier.slot].has_brought_any {
            self.meet(id, carrier, (number, payload), members, out);
        }
        self.make_way(id, (carrier, number), members, out);
        let (now, may_alarm) = (self.reviewed_at, self.alarms.0 < ALARMS_PER_SECOND);
        members[carrier.slot].brought_at = now;
        let (topic, mut tell) = self.teller(id, members, out);
        let track = topic.track(carrier);
        track.first_brought.get_or_insert(number);
        let (lost, follows_another) = (std::mem::take(&mut track.lost), track.reached.is_some());
        (track.reached, track.seq, track.doubt) = (Some(number), record.position.seq, None);
        if topic.sequence.next().is_some_and(|next| number < next) {
            if let Some(began_at) = topic.began_at.filter(|&it| number < it) {
                topic.began_at = Some(number);
                tell(carrier, Outcome::Loss { first: number, last: Some(began_at - 1), cause: Cause::Overtaken });
            } else if may_alarm && topic.sequence.agrees(number, payload) == Some(false) {
                drop(tell);
                self.alarms.0 += 1;
                out.inbox.push(carrier.slot, QueuedEvent::Disagreement { topic: carrier.topic, seq: number });
            }
            return;
        }
        let is_members_first = record.position.seq == 1 && number > 1;
        // Those that follow a member's first wait with it, for another member may have lower numbers.
        if topic.sequence.next().is_none() && (is_members_first || follows_another) {
            topic.began_at = Some(topic.began_at.map_or(number, |it| it.min(number)));
        } else if topic.sequence.next().is_none() || std::mem::take(&mut topic.starts_anew) {
            topic.began_at = None;
            topic.sequence.start_at(number.saturating_sub(lost).max(1), &mut tell);
            if lost > 0 && number > 1 {
                topic.sequence.note_lost(now, carrier, number - 1, Cause::Expired);
            }
        }
        topic.sequence.offer(now, carrier, (number, record.stamp, payload), &mut tell);
        if topic.sequence.first_early().is_some() {
            drop(tell);
            self.give_up_gaps(id, members, out);
        }
    }

    pub fn loss(
        &mut self,
        (id, carrier): (TopicId, Carrier),
        loss: MemberLoss,
        members: &Members,
        out: &mut Output<'_>,
    ) {
        let (now, MemberLoss { first, last, cause }) = (self.reviewed_at, loss);
        let (topic, mut tell) = self.teller(id, members, out);
        let track = topic.track(carrier);
        match (last, track.reached) {
            (Some(last), Some(reached)) if cause == Cause::Overtaken => {
                let [first, last] = [first, last].map(|seq| reached.saturating_sub(track.seq.saturating_sub(seq)));
                if topic.overtaken.replace((first, last)).is_none_or(|told| first < told.0 || last > told.1) {
                    tell(carrier, Outcome::Loss { first, last: Some(last), cause });
                }
            }
            (Some(last), Some(reached)) => {
                let reached = reached.saturating_add(last + 1 - first).min(MAX_NUMBER);
                (track.reached, track.seq) = (Some(reached), last);
                topic.sequence.note_lost(now, carrier, reached, cause);
            }
            (Some(last), None) => {
                (track.lost, track.doubt) = (track.lost.saturating_add(last + 1 - first), Some(cause))
            }
            (None, _) => (track.doubt, track.is_refused) = (Some(cause), cause == Cause::Refused),
        }
    }

    pub fn note_lag(&mut self, id: TopicId, carrier: Carrier, lag: Duration, max_age: Duration) {
        let topic = self.topic_mut(id);
        topic.max_age = Some(max_age).filter(|&it| it < Duration::MAX);
        let track = topic.track(carrier);
        (track.surveyed, track.is_refused) = (Some(lag), false);
    }

    pub fn review(&mut self, now: Instant, members: &mut Members, out: &mut Output<'_>) {
        self.reviewed_at = now;
        if now - self.alarms.1 >= Duration::from_secs(1) {
            self.alarms = (0, now);
        }
        let mut room_bytes = out.room_bytes;
        for id in Vec::from_iter(self.live.iter().copied()) {
            self.topic_mut(id).tracks.iter_mut().for_each(|it| it.lag = it.surveyed.take());
            self.give_up_gaps(id, members, out);
            let (topic, mut tell) = self.teller(id, members, out);
            while topic.sequence.held_bytes() > room_bytes {
                topic.sequence.give_up_gap(&mut tell);
            }
            room_bytes -= topic.sequence.held_bytes();
            if topic.sequence.first_early().is_none()
                && let Some((carrier, cause)) = topic.settle_doubts(now, members)
            {
                tell(carrier, Outcome::Loss { first: topic.sequence.next().unwrap_or(1), last: None, cause });
            }
            drop(tell);
            if self.topic(id).may_retire(members) {
                self.end_topic(id, members, out);
            }
        }
        self.sweep(members);
        self.tell_of_unseen(members, out);
        self.close_if_all_have(members, out.inbox);
        for &id in &self.live {
            let Some(topic) = self.topics.get_mut(id) else { continue };
            topic.finish_survey(now, members);
            topic.note_who_trails(now, members);
        }
        for &slot in &self.slots {
            if !members[slot].vitals.is_live {
                members[slot].trailed_at = now;
            }
        }
        let open = self.slots.iter().map(|&slot| members[slot].vitals).filter(|it| !it.is_gone);
        self.lag_of_unnamed = open.map(|it| it.lag_of_unnamed).min();
        self.tell_of_spares(now, members, out.inbox);
    }

    pub fn lags(&self, now: Instant) -> impl Iterator<Item = (&str, Duration)> {
        let named = self.live.iter().map(|&id| self.topic(id)).filter_map(|it| Some((it.name.as_str(), it.lag?)));
        let all = named.chain(self.lag_of_unnamed.map(|lag| (Loss::UNNAMED, lag)));
        all.map(move |(topic, lag)| (topic, lag.saturating_add(now - self.reviewed_at)))
    }

    /// A member brings its first message. If every other had gone before it was born, and it gives an old number to
    /// something new, the source has begun its numbering again.
    #[cold]
    fn meet(
        &mut self,
        id: TopicId,
        carrier: Carrier,
        message: (u64, &[u8]),
        members: &mut Members,
        out: &mut Output<'_>,
    ) {
        let ((number, payload), born_at) = (message, members[carrier.slot].born_at);
        let mut earlier = self.slots.iter().map(|&slot| &members[slot]).filter(|it| it.has_brought_any);
        let sequence = &self.topic(id).sequence;
        if earlier.all(|it| it.vitals.open_until < born_at && !it.vitals.is_live)
            && sequence.next().is_none_or(|next| number < next && sequence.agrees(number, payload) != Some(true))
            && self.epoch.is_some()
        {
            self.end_epoch(carrier.slot, members, out);
        }
        members[carrier.slot].has_brought_any = true;
    }

    /// The members that have gone may have published more than came.
    fn end_epoch(&mut self, heir: usize, members: &mut Members, out: &mut Output<'_>) {
        for id in Vec::from_iter(self.live.iter().copied()) {
            let (topic, mut tell) = self.teller(id, members, out);
            while topic.sequence.first_early().is_some() {
                topic.sequence.give_up_gap(&mut tell);
            }
            let carrier = topic.tracks.iter().map(|it| it.carrier).find(|it| it.slot != heir);
            if let Some((carrier, first)) = carrier.zip(topic.sequence.next()) {
                tell(carrier, Outcome::Loss { first, last: None, cause: Cause::PublisherGone });
            }
        }
        self.forget_numbers(members);
    }

    fn forget_numbers(&mut self, members: &mut Members) {
        self.topics.values_mut().for_each(Topic::forget_numbers);
        self.slots.iter().for_each(|&slot| members[slot].has_brought_any = false);
        self.epoch = None;
    }

    fn give_up_gaps(&mut self, id: TopicId, members: &Members, out: &mut Output<'_>) {
        let now = self.reviewed_at;
        while self.topic(id).has_hopeless_gap(now, &self.slots, members) || self.topic_mut(id).runs_out_of_time(now) {
            let (topic, mut tell) = self.teller(id, members, out);
            topic.sequence.give_up_gap(&mut tell);
        }
    }

    /// A topic, and the way to tell the application of it.
    #[inline]
    pub(super) fn teller<'a>(
        &'a mut self,
        id: TopicId,
        members: &'a Members,
        Output { inbox, counters, .. }: &'a mut Output<'_>,
    ) -> (&'a mut Topic, impl FnMut(Carrier, Outcome<'_>)) {
        let Self { topics, epoch, epochs, .. } = self;
        let tell = move |Carrier { slot, topic }, outcome: Outcome<'_>| {
            let epoch = *epoch.get_or_insert_with(|| {
                *epochs += 1;
                let epoch = Epoch(members[slot].epoch.0.wrapping_add(*epochs));
                inbox.push(slot, QueuedEvent::FeedBegan(epoch));
                epoch
            });
            match outcome {
                Outcome::Message { number, stamp, payload } => {
                    counters.messages_delivered += 1;
                    counters.bytes_delivered += payload.len() as u64;
                    let event = |payload| QueuedEvent::FeedMessage { epoch, topic, id, seq: number, stamp, payload };
                    inbox.push_with_payload(slot, payload, event);
                }
                Outcome::Loss { first, last, cause } => {
                    counters.count_loss(cause, last.map_or(0, |it| it + 1 - first));
                    inbox.push(slot, QueuedEvent::FeedLoss { epoch, topic, id, first, last, cause });
                }
                Outcome::Retired(stamp) => inbox.push(slot, QueuedEvent::FeedRetired { epoch, topic, id, stamp }),
            }
        };
        (topics.get_mut(id).expect("a topic outlives all mention of it"), tell)
    }

    fn tell_of_spares(&mut self, now: Instant, members: &Members, inbox: &mut Inbox) {
        let mut by_name = BTreeMap::new();
        for &slot in self.slots.iter().filter(|&&it| members[it].vitals.has_answered && !members[it].is_retired) {
            let best = by_name.entry(&members[slot].name).or_insert(slot);
            *best = std::cmp::max_by_key(*best, slot, |&it| (members[it].vitals.is_live, members[it].born_at));
        }
        self.missed.retain(|name, (_, is_told)| *is_told || by_name.contains_key(name));
        let is_fed = by_name.values().any(|&slot| members[slot].vitals.is_live)
            && self.live.iter().any(|&id| self.topic(id).lag.is_some());
        for (name, slot) in by_name {
            match self.missed.get_mut(name) {
                Some((_, true)) if members[slot].is_spare(now) => {
                    self.missed.remove(name);
                    inbox.push(slot, QueuedEvent::SpareBack);
                }
                Some((_, true)) => {}
                _ if members[slot].vitals.is_live || !is_fed => _ = self.missed.remove(name),
                Some((since, is_told)) if now - *since >= MISSED_AFTER => {
                    *is_told = true;
                    inbox.push(slot, QueuedEvent::SpareLost);
                }
                Some(_) => {}
                None => _ = self.missed.insert(name.clone(), (now, false)),
            }
        }
    }

    /// A feed has closed once none of its members is left, if the last of them closed.
    fn close_if_all_have(&mut self, members: &mut Members, inbox: &mut Inbox) {
        let last = self.slots.iter().copied().max_by_key(|&slot| members[slot].vitals.open_until);
        if let Some(last) = last.filter(|&slot| members[slot].vitals.is_closed && !members[slot].is_retired)
            && self.slots.iter().all(|&slot| members[slot].vitals.is_gone)
        {
            self.epoch.into_iter().for_each(|epoch| inbox.push(last, QueuedEvent::FeedClosed(epoch)));
            self.slots.iter().for_each(|&slot| members[slot].is_retired = true);
            self.forget_numbers(members);
        }
    }
}

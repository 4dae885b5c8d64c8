//! The end of a feed's topic. The first member to retire it, with all its numbers told, ends it for the application.
//!
//! Another member may be any time behind, and still bring copies. So a retired topic is kept until every member is past it.

use std::time::Duration;

use super::group::{Group, Output};
use super::member::{Member, Members};
use super::sequence::{Carrier, Outcome};
use super::topic::COPIES_COME_WITHIN;
use crate::subscriber::streams::chunk::QueuedEvent;
use crate::wire::Stamp;
use crate::{Cause, MAX_TOPICS, TopicId};

const SWEEP_INTERVAL: Duration = Duration::from_secs(1);

impl Group {
    pub fn retire(&mut self, (id, carrier): (TopicId, Carrier), stamp: Stamp, members: &Members, out: &mut Output<'_>) {
        self.topic_mut(id).track(carrier).retired_at = Some(stamp);
        if self.topic(id).may_retire(members) {
            self.end_topic(id, members, out);
        }
    }

    pub fn forget(&mut self, (id, carrier): (TopicId, Carrier), members: &Members, out: &mut Output<'_>) {
        let Some(topic) = self.topics.get(id) else { return };
        let is_kept_up =
            topic.tracks.iter().any(|it| it.carrier != carrier && it.retired_at.is_none() && it.lag.is_some());
        if !is_kept_up {
            self.end_topic(id, members, out);
        }
        let (topic, mut tell) = self.teller(id, members, out);
        while topic.sequence.holds_any_of(carrier.slot) {
            topic.sequence.give_up_gap(&mut tell);
        }
        topic.tracks.retain(|it| it.carrier != carrier);
        topic.passed_by.push(carrier.slot);
    }

    /// A member that began after a topic's end may be going over its source again, or have a later topic of the name.
    /// It is the latter if its first message is plainly no copy. Gives the topic that the message belongs to.
    #[inline]
    pub(super) fn pass_retired(
        &mut self,
        (mut id, carrier): (TopicId, Carrier),
        (number, payload): (u64, &[u8]),
        members: &mut Members,
    ) -> Option<TopicId> {
        while let topic = self.topic_mut(id)
            && topic.retired_at.is_some_and(|at| at < members[carrier.slot].born_at)
            && topic.track_of(carrier.slot).is_none_or(|it| it.reached.is_none())
            && (topic.sequence.next().is_some_and(|next| number >= next)
                || topic.sequence.agrees(number, payload) == Some(false))
        {
            topic.tracks.retain(|it| it.carrier != carrier);
            topic.passed_by.push(carrier.slot);
            let name = topic.name.clone();
            id = self.find_by_name(carrier, &name, members)?;
        }
        Some(id)
    }

    /// A member brings this number. An earlier topic of the name ends first. If the members differ about where this one
    /// ends, it goes on.
    #[inline]
    pub(super) fn make_way(
        &mut self,
        id: TopicId,
        (carrier, number): (Carrier, u64),
        members: &mut Members,
        out: &mut Output<'_>,
    ) {
        if let Some(earlier) = self.topic_mut(id).follows.take() {
            self.end_topic(earlier, members, out);
        }
        let topic = self.topic_mut(id);
        if topic.retired_at.is_some() && topic.sequence.next().is_none_or(|next| number >= next) {
            topic.retired_at = None;
            self.live.insert(id);
        } else if topic.retired_at.is_some_and(|at| self.reviewed_at - at > SWEEP_INTERVAL) {
            members[carrier.slot].trailed_at = self.reviewed_at;
        }
    }

    /// Names its gaps, and tells of its end, unless it was no longer wanted when its members retired it.
    pub(super) fn end_topic(&mut self, id: TopicId, members: &Members, out: &mut Output<'_>) {
        if !self.live.remove(&id) {
            return;
        }
        let now = self.reviewed_at;
        let (topic, mut tell) = self.teller(id, members, out);
        while topic.sequence.first_early().is_some() {
            topic.sequence.give_up_gap(&mut tell);
        }
        let retired = topic.tracks.iter().filter_map(|track| Some((track, track.retired_at?)));
        if let Some((track, stamp)) = retired.min_by_key(|(track, _)| track.doubt.is_some()) {
            let first = topic.sequence.next().unwrap_or(1);
            track.doubt.into_iter().for_each(|cause| tell(track.carrier, Outcome::Loss { first, last: None, cause }));
            tell(track.carrier, Outcome::Retired(stamp));
        }
        (topic.retired_at, topic.lag) = (Some(now), None);
    }

    /// Drops the retired topics of which no member can bring more, and the oldest if a member stays away for too many.
    pub(super) fn sweep(&mut self, members: &Members) {
        let now = self.reviewed_at;
        if self.topics.count() == self.live.len() || now - self.swept_at < SWEEP_INTERVAL {
            return;
        }
        self.swept_at = now;
        let is_replaced = |old: &Member| {
            self.slots.iter().any(|&it| members[it].name == old.name && members[it].born_at > old.born_at)
        };
        let is_past_all = |it: &Member| {
            now - it.trailed_at > COPIES_COME_WITHIN || it.vitals.is_closed || (it.vitals.is_gone && is_replaced(it))
        };
        let past_all = Vec::from_iter(self.slots.iter().copied().filter(|&slot| is_past_all(&members[slot])));
        let mut excess = (self.topics.count() - self.live.len()).saturating_sub(MAX_TOPICS);
        let old =
            self.topics.iter_from(0).filter(|(_, it)| it.retired_at.is_some_and(|at| now - at > COPIES_COME_WITHIN));
        for id in Vec::from_iter(old.map(|(id, _)| id)) {
            let Some(topic) = self.topics.get_mut(id) else { continue };
            topic.sequence.forget_contents();
            topic.passed_by.retain(|slot| !past_all.contains(slot));
            topic.passed_by.extend(&past_all);
            let has_passed = |slot: &usize| {
                topic.passed_by.contains(slot) || topic.track_of(*slot).is_some_and(|it| it.retired_at.is_some())
            };
            if excess > 0 || self.slots.iter().all(has_passed) {
                excess = excess.saturating_sub(1);
                let namesakes = self.by_name.entry(topic.name.clone()).or_default();
                namesakes.retain(|&it| it != id);
                if namesakes.is_empty() {
                    self.by_name.remove(&topic.name);
                }
                self.topics.remove(id);
            }
        }
    }

    /// Gives the open notice for the topics that a member had and forgot unseen, unless another's names are known for all that time.
    pub(super) fn tell_of_unseen(&self, members: &mut Members, out: &mut Output<'_>) {
        for &slot in &self.slots {
            let Some(unseen) = members[slot].unseen.clone().filter(|_| members[slot].is_unseen_in_doubt) else {
                continue;
            };
            let may_have_had_them = |it: &&Member| {
                it.vitals.is_live
                    && it.born_at <= unseen.start
                    && it.unseen.as_ref().is_none_or(|own| own.end < unseen.start)
            };
            let others = self.slots.iter().filter(|&&it| it != slot).map(|&it| &members[it]);
            match others.filter(may_have_had_them).map(|it| it.vitals.lag_of_unnamed).min() {
                Some(lag) => members[slot].is_unseen_in_doubt = lag > self.reviewed_at - unseen.end,
                None => {
                    members[slot].is_unseen_in_doubt = false;
                    out.counters.loss_notices += 1;
                    out.inbox.push(slot, QueuedEvent::LossOfUnnamed(Cause::Expired));
                }
            }
        }
    }
}

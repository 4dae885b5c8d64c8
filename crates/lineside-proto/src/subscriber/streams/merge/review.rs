//! A feed's regular review: moves its cursors, and measures how fresh that makes its topics.

use super::disputes::Dispute;
use super::feed::{Feed, PATIENCE};
use super::lag::Lag;
use super::member::Member;
use super::voice::{Output, Topic, UNNAMED, owed_from};
use crate::subscriber::streams::chunk::QueuedEvent;
use crate::subscriber::streams::name_table::desk_time;
use crate::time::ms;
use crate::{Cause, Instant, Loss, topic};
use lineside_merge::{Merge, Position};
use std::time::Duration;

/// A review goes through every topic, so with very many they are further apart, and leave time to read the socket.
const FEW_TOPICS: usize = 1000;
const REST_PER_TOPIC: Duration = Duration::from_micros(15);
const LONGEST_REST: Duration = ms(100);

impl Feed {
    pub fn is_due(&self, now: Instant) -> bool {
        now >= self.review_due_at || self.is_vouched != self.merge.due(desk_time(now)).is_some()
    }

    /// Acts on what the members' streams have shown since the last time. `members` is by slot.
    pub fn advance(&mut self, members: &[Option<Box<Member>>], out: &mut Output<'_>) {
        let now = out.now;
        let (slots, run) = (self.members.clone(), self.voice.run());
        let members = || slots.iter().filter_map(|&slot| members.get(slot)?.as_deref());
        for key in std::mem::take(&mut self.refused) {
            let cursor = self.merge.position(key).filter(|&it| it < Position::end_of(run));
            if let Some(cursor) = cursor.filter(|_| self.merge.members_with(key).next().is_none())
                && self.voice.topic_mut(key).is_some_and(|it| it.refused_after.replace(cursor).is_none())
            {
                self.teller(out).1.tell_of_topic(key, (cursor.number + 1, None), Cause::Refused);
            }
        }
        let (merge, mut teller) = self.teller(out);
        let review = if teller.out.has_watcher { Merge::review_for_watcher } else { Merge::review };
        review(merge, desk_time(now), &mut teller);
        let was_behind =
            self.merge.has_closed(desk_time(now)) && self.lags(now).any(|it| it.1 >= self.voice.behind_after);
        self.is_draining = was_behind && out.inbox.end_of(self.slot()).is_some();
        // The next run of a feed that had finished gets as long to arrive as any new publisher.
        let is_arriving =
            self.has_closed && desk_time(now) < self.voice.began_at.saturating_add(self.voice.behind_after);
        self.has_closed =
            self.merge.has_closed(desk_time(now)) || (is_arriving && self.merge.is_between_runs(desk_time(now)));
        self.voice.told_unnamed.clear();
        if std::mem::take(&mut self.voice.has_lost) {
            members().for_each(|member| out.inbox.note_loss(member.slot));
        }
        let is_known = |&(id, key, _): &Dispute| {
            members().any(|it| it.id == Some(id)) && key.is_none_or(|key| self.merge.position(key).is_some())
        };
        for (id, key, seq) in self.voice.disputes.take(now, out.has_watcher, is_known) {
            if let Some(member) = members().find(|it| it.id == Some(id)) {
                out.inbox.push(
                    member.slot,
                    QueuedEvent::Disagreement { topic: key.and_then(|it| member.topic_of(it)), seq },
                );
            }
        }
        self.voice.drop_unmentioned_names(out.inbox);
    }

    /// Brings every lag up to date, and sets the time of the next review.
    pub fn measure(&mut self, out: &mut Output<'_>) {
        let (behind_after, Self { merge, voice, .. }) = (self.voice.behind_after, &mut *self);
        let (now, read, slot) = (desk_time(out.now), out.inbox.position(), voice.slot);
        // Quiet topics all have the same cursor.
        let mut last = (Position::ORIGIN, None);
        let mut fresh_at = |position: Position| {
            last = if last.0 == position { last } else { (position, merge.lag(now, position)) };
            last.1.map(|lag| now.saturating_sub(lag))
        };
        let (notice, mut unstarted, mut first_due) = (out.inbox.last_mention(slot, UNNAMED), Vec::new(), Duration::MAX);
        // A backlog is dated by when a member published it, which can be long after the source gave it. So whatever has
        // been behind stays so until the application has read all that ended that.
        let earlier_run = voice.last_of_earlier_runs(out.inbox);
        let last_unread = voice.last_unread(out.inbox);
        // While no member vouches for the present, nothing is current, however young its subscription.
        let is_stale = merge.due(now).is_none() && now >= voice.began_at.saturating_add(behind_after);
        let mut note_due = |lag: &Lag| {
            let due = lag.fresh_at() + behind_after;
            first_due = if due > now { first_due.min(due) } else { first_due };
        };
        let mut unnamed_fresh_at = Some(now);
        for (id, position) in merge.subscriptions() {
            let Some(subscription) = voice.subscriptions.get_mut(&id) else { continue };
            if position.is_none() {
                // Until its run is announced, a new feed is in doubt for no longer than any new publisher.
                let began_at = if voice.is_announced && voice.is_run_open { Duration::ZERO } else { voice.began_at };
                subscription.lag = Lag::new(owed_from(subscription.join).max(began_at.min(now)));
            }
            let unread = notice.or(earlier_run);
            subscription.lag.update(position.and_then(&mut fresh_at), unread, read);
            unnamed_fresh_at = unnamed_fresh_at.min(position.and_then(&mut fresh_at));
            note_due(&subscription.lag);
            unstarted.extend(position.is_none().then(|| (subscription.pattern.clone(), owed_from(subscription.join))));
        }
        for topic in voice.topics.iter_mut().flatten() {
            let Some(position) = merge.position(topic.key) else { continue };
            if let Some(start) = topic.entered_at.take() {
                topic.lag.update(fresh_at(start), earlier_run, read);
            }
            topic.retirement_end.take_if(|end| *end <= read);
            topic.refused_after.take_if(|_| merge.members_with(topic.key).next().is_some());
            // A young subscription to an older feed that has had to start without a level member's word may begin in a backlog too.
            let is_young = (voice.began_at.saturating_add(behind_after)..now).contains(&topic.wanted_from)
                && now < topic.wanted_from + behind_after;
            let limit = if is_young { PATIENCE.min(behind_after) } else { behind_after };
            let unread = last_unread.filter(|_| topic.lag.at(now) >= limit).or(earlier_run);
            // If an open notice has taken it to the end of its run, only the next run can make it current.
            let own_fresh_at =
                fresh_at(position).filter(|_| position.number < Position::END || topic.standing.is_empty());
            let own_fresh_at = own_fresh_at.filter(|_| !topic.is_passed_over);
            topic.lag.update(own_fresh_at, unread, read);
            topic.standing.note_fresh(own_fresh_at);
            if topic.is_retired {
                unnamed_fresh_at = unnamed_fresh_at.min(own_fresh_at);
            }
            for (_, since) in unstarted.iter().filter(|it| topic::matches(&it.0, &voice.names.entry(topic.id).name)) {
                topic.lag.go_back(*since);
            }
            if is_stale {
                topic.lag.go_back(now.saturating_sub(behind_after));
            }
            note_due(&topic.lag);
        }
        voice.standing.note_fresh(unnamed_fresh_at);
        let rest = (REST_PER_TOPIC * voice.keys.len().saturating_sub(FEW_TOPICS) as u32).min(LONGEST_REST);
        (self.review_due_at, self.is_vouched) = (out.now + rest.min(first_due - now), merge.due(now).is_some());
        self.tainted_through.take_if(|it| self.merge.has_member_at(*it));
    }

    /// The lag of each wanted topic, and of `>`.
    pub fn lags(&self, now: Instant) -> impl Iterator<Item = (&str, Duration)> {
        let (voice, now) = (&self.voice, desk_time(now));
        let topics = voice.topics.iter().flatten().filter(|it| self.merge.position(it.key).is_some());
        let topics = topics.chain(voice.lingering.iter().map(|it| &it.1));
        let is_gone = |it: &&Topic| it.is_retired && it.retirement_end.is_none();
        let named = topics
            .clone()
            .filter(move |it| !is_gone(it))
            .map(move |it| (voice.names.entry(it.id).name.as_str(), it.lag.at(now)));
        let unnamed = voice.subscriptions.values().filter(|it| !voice.is_named(it)).map(|it| &it.lag);
        let unnamed = unnamed.chain(topics.filter(is_gone).map(|it| &it.lag)).map(|it| it.at(now)).max();
        named.chain(unnamed.map(|lag| (Loss::UNNAMED, lag))).take_while(|_| self.is_judged() || self.is_draining)
    }
}

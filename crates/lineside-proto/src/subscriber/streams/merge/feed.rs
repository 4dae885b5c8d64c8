//! One feed at a desk: its merge, its voice, and which members it has.

use std::time::Duration;

use lineside_merge::{Config, Kind, MemberId, Merge, Position, TopicKey};

use super::lag::Lag;
use super::spares::Spares;
use super::teller::Teller;
use super::voice::{Output, UNNAMED, Voice, owed_from};
use crate::member::SKEW;
use crate::subscriber::streams::authors::Names;
use crate::subscriber::streams::name_table::desk_time;
use crate::subscriber::streams::subscriptions::{OWED_UNTIL, Subscriptions};
use crate::time::ms;
use crate::wire::Stamp;
use crate::{Cause, Epoch, Instant, MAX_TOPICS, Source, TopicId, TopicKind, topic};

/// How long a gap, or the start of a subscription, waits for a member that has not been heard. It is four heartbeats.
pub(super) const PATIENCE: Duration = ms(200);

/// The epochs of one feed's members that are merged at once.
const MAX_MEMBERS: usize = 64;

/// The topics that are remembered by name though no member lists them, and their retirement may have been missed.
const MAX_UNLISTED: usize = 4096;

/// At 100,000 messages a second, copies are compared if they come within 160 ms of each other.
const COMPARED_EVENTS: usize = 1 << 14;

/// A window of 10 s for 20 members that beat 20 times a second.
const MAX_HISTORY: usize = 4096;

/// A window of 10 s for a member that misses 400 events a second.
const MAX_SPANS_KEPT: usize = 4096;

#[derive(Debug)]
pub struct Feed {
    pub merge: Merge,
    pub voice: Voice,
    /// The slots of its members' epochs that have answered, whether or not they are in the merge.
    pub members: Vec<usize>,
    pub spares: Spares,
    /// A plain publisher has taken its name, and no member has joined since.
    pub is_succeeded: bool,
    /// Subscriptions up to this one have been given to the merge, or are of no concern to it.
    pub subscriptions_seen: u64,
    /// The desk's count of verdicts and of subscriptions, when its members' rights were last compared.
    pub rights_seen: (u64, u64),
    /// The silence of a member has counted while the desk's list refused it a wanted topic, as it did the whole feed.
    pub has_passed_refused: bool,
    /// Topics that a member has been refused since the last review.
    pub(super) refused: Vec<TopicKey>,
    pub(super) room_bytes: usize,
    /// Whether its last run had been finished at the last review.
    pub(super) has_closed: bool,
    /// It was behind when that happened, and the application has yet to read its last events.
    pub(super) is_draining: bool,
    /// The [`desk_time`] at which a member last left the merge.
    pub(super) left_at: Duration,
    /// Subscriptions begin no earlier than this, since an earlier merge of the feed served them until then.
    pub(super) owes_from: Instant,
    /// What had been announced when a member that spoke for the feed lost that right, until another has read as far.
    pub(super) tainted_through: Option<Position>,
    /// The count of the last ended subscription that has had its notices.
    pub(super) settled_ends: u64,
    pub(super) review_due_at: Instant,
    /// Whether any member vouched for the present at the last review. A change does not wait for the next.
    pub(super) is_vouched: bool,
}

impl Feed {
    pub(super) fn new(slot: usize, source: Source<'_>, window: Duration, behind_after: Duration) -> Self {
        let config = Config {
            matches: topic::matches,
            window,
            patience: PATIENCE,
            behind_after,
            owed_until: OWED_UNTIL,
            max_skew: SKEW,
            max_held_bytes: 0,
            max_topics: 2 * MAX_TOPICS,
            max_unlisted: MAX_UNLISTED,
            max_members: MAX_MEMBERS,
            compared_events: COMPARED_EVENTS,
            max_history: MAX_HISTORY,
            max_spans: MAX_SPANS_KEPT,
        };
        Self {
            merge: Merge::new(config),
            voice: Voice::new(slot, source, window, behind_after),
            members: Vec::new(),
            spares: Spares::default(),
            is_succeeded: false,
            subscriptions_seen: 0,
            rights_seen: (0, 0),
            has_passed_refused: false,
            refused: Vec::new(),
            room_bytes: 0,
            has_closed: false,
            is_draining: false,
            left_at: Duration::ZERO,

            owes_from: Instant::default(),
            tainted_through: None,
            settled_ends: 0,
            review_due_at: Instant::default(),
            is_vouched: false,
        }
    }

    pub fn slot(&self) -> usize {
        self.voice.slot
    }

    pub fn name(&self) -> &str {
        &self.voice.names.publisher
    }

    /// Its name, and its present run.
    pub fn source(&self) -> Source<'_> {
        self.voice.names.source()
    }

    pub fn has_closed(&self) -> bool {
        self.has_closed
    }

    /// Whether any member is in the merge.
    pub fn has_members(&self) -> bool {
        !self.voice.epochs.is_empty()
    }

    /// Whether it may have more to give, so that its topics can be behind.
    pub fn is_judged(&self) -> bool {
        !self.has_closed && !self.is_succeeded
    }

    /// Whether only a member that has since been refused put it so far ahead that those which are trusted count for nothing.
    pub fn was_led_astray(&self) -> bool {
        self.tainted_through.is_some() && self.voice.epochs.iter().any(|it| self.merge.is_disputed(it.0))
    }

    pub fn has_topics(&self) -> bool {
        !self.voice.keys.is_empty()
    }

    /// When it lost its last member. Absent while it has one in the table of epochs.
    pub fn abandoned_at(&self) -> Option<Duration> {
        self.members.is_empty().then_some(self.left_at)
    }

    pub fn key_of(&self, topic: TopicId) -> Option<TopicKey> {
        self.voice.keys.get(&topic).copied()
    }

    pub fn review_by(&mut self, at: Instant) {
        self.review_due_at = self.review_due_at.min(at);
    }

    /// Sets how long its members keep their messages, and what its records may take while they wait for their turn.
    pub fn set_limits(&mut self, window: Duration, room_bytes: usize) {
        (self.voice.names.window, self.room_bytes) = (window, room_bytes);
        self.merge.set_limits(window, room_bytes);
    }

    /// Whether a stream that found the merge full may try again.
    pub(super) fn has_room(&self) -> bool {
        self.merge.held_bytes() < self.room_bytes / 2
    }

    pub(super) fn enrol(&mut self, slot: usize, born_at: Duration) {
        self.voice.began_at = if self.is_judged() { self.voice.began_at.min(born_at) } else { born_at };
        self.merge.note_birth(born_at);
        self.members.push(slot);
    }

    pub(super) fn note_join(&mut self, id: MemberId, epoch: Epoch) {
        (self.is_succeeded, self.subscriptions_seen, self.rights_seen) = (false, 0, (0, 0));
        self.voice.epochs.push((id, epoch));
    }

    pub(super) fn note_leave(&mut self, id: MemberId, now: Duration) {
        self.left_at = now;
        self.voice.epochs.retain(|it| it.0 != id);
    }

    #[inline]
    pub(super) fn teller<'a, 'b>(&'a mut self, out: &'a mut Output<'b>) -> (&'a mut Merge, Teller<'a, 'b>) {
        let parting_cause = Some(Cause::Unsubscribed);
        (&mut self.merge, Teller { voice: &mut self.voice, out, new_topic: UNNAMED, withdrawn: &[], parting_cause })
    }

    /// A member has this name. Returns its key, if the merge wants it.
    pub(super) fn declare(
        &mut self,
        member: MemberId,
        (name, kind): (&str, TopicKind),
        (topic_ids, subscriptions): (&mut u32, &Subscriptions),
        out: &mut Output<'_>,
    ) -> Option<TopicKey> {
        let (new_topic, (merge, teller)) =
            (TopicId(topic_ids.checked_add(1).filter(|&it| it < u32::MAX)?), self.teller(out));
        let kind = if kind == TopicKind::State { Kind::State } else { Kind::Messages };
        let declared = merge.declare(member, name, kind, &mut Teller { new_topic, ..teller });
        let key = declared.inspect_err(|_| out.counters.dropped_table_full += 1).ok()??;
        if self.voice.topic(key).id == new_topic {
            *topic_ids = new_topic.0;
            self.limit_ages(key, Stamp(0), subscriptions);
            let (now, join) = (desk_time(out.now), subscriptions.join_point(name)?);
            let fresh_at =
                self.merge.position(key).and_then(|it| self.merge.lag(now, it)).map(|lag| now.saturating_sub(lag));
            // It has been part of `>` so far. If that is behind, it lags by as much, and not by the subscription's whole age.
            let unnamed = self.voice.subscriptions.values().filter(|it| crate::topic::matches(&it.pattern, name));
            let since = unnamed.map(|it| it.lag.fresh_at()).min().filter(|&it| it + self.voice.behind_after <= now);
            let (slot, topic) = (self.slot(), self.voice.topic_mut(key)?);
            (topic.lag, topic.wanted_from) =
                (Lag::new(owed_from(join).max(since.unwrap_or_default())), owed_from(join));
            // Its cursor may have passed a gap as part of `>`, whose notice is still unread.
            topic.lag.update(fresh_at, out.inbox.last_mention(slot, UNNAMED), 0);
            self.review_by(out.now);
        }
        Some(key)
    }

    pub fn is_refused(&self, topic: TopicId) -> bool {
        self.key_of(topic).is_some_and(|key| self.voice.topic(key).is_passed_over)
    }

    /// Finds the living topics that no member supplies, and whose cursors a member that may not publish them would move.
    pub fn refuse_unlisted(&mut self, is_refused: impl Fn(&str) -> bool) {
        for topic in self.voice.topics.iter_mut().flatten() {
            topic.is_passed_over = !topic.is_retired
                && self.merge.members_with(topic.key).next().is_none()
                && is_refused(&self.voice.names.entry(topic.id).name);
            self.refused.extend((topic.is_passed_over && topic.refused_after.is_none()).then_some(topic.key));
        }
    }

    /// The desk's list has let a member publish a topic. If no other could, names what has been passed over.
    pub(super) fn admit(&mut self, member: MemberId, key: TopicKey, out: &mut Output<'_>) {
        let (Some(cursor), run) = (self.merge.position(key), self.voice.run()) else { return };
        let refused_after = self.voice.topic_mut(key).and_then(|it| it.refused_after.take());
        if !self.has_passed_refused || self.merge.members_with(key).any(|it| it != member) {
            return;
        }
        let after =
            refused_after.max(self.merge.untold_after(key)).filter(|it| it.run == run).map_or(0, |it| it.number);
        let (merge, mut teller) = self.teller(out);
        if cursor > Position::new(run, after) {
            let last = Some(cursor.number).filter(|_| cursor < Position::end_of(run));
            teller.tell_of_topic(key, (after + 1, last), Cause::Refused);
        }
        merge.interrupt(key, &mut teller);
    }

    /// The application has missed changes of a state topic that the merge had delivered.
    pub fn interrupt(&mut self, topic: TopicId, out: &mut Output<'_>) {
        if let Some(key) = self.key_of(topic) {
            let (merge, mut teller) = self.teller(out);
            merge.interrupt(key, &mut teller);
        }
    }
}

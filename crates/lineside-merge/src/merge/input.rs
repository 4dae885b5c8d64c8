//! The calls by which the transport tells a merge what members have said.
//!
//! The transport reads each member's stream of a topic in order. It reports only what it has read itself, and the merge
//! works out which ranges of positions follow from that.

use std::num::NonZeroU64;
use std::time::Duration;

use super::cursor::Gap;
use super::freshness::Voucher;
use super::member::{Catalog, Member, Progress};
use super::state::{Alignment, align, empty_from};
use super::subscription::Subscription;
use super::topic::{Topic, Track, held_cost};
use super::{Config, LimitReached, Merge, NotTaken, Rights, matching, max_age_of, wanted_since};
use crate::{Basis, Cause, Event, Kind, MemberId, Pledge, Position, Record, Sink, Subject, TopicKey};

impl Merge {
    /// Adds a member's epoch, unless it is known. The merge ignores a member until it has joined, and one that gives the
    /// run 0, which no ledger has.
    pub fn join(&mut self, id: MemberId, run: u64, rights: Rights) -> Result<(), LimitReached> {
        if run > 0 && self.member(id).is_none() {
            if self.members.len() >= self.config.max_members {
                return Err(LimitReached::Members);
            }
            self.members.push(Member::new(id, run, rights));
        }
        Ok(())
    }

    /// The transport has dropped a member. What it has said stays true, so its held records are kept.
    pub fn leave(&mut self, id: MemberId, sink: &mut impl Sink) {
        for topic in self.topics.iter_mut().filter(|it| it.is_wanted) {
            topic.advance(&self.members, &mut self.delivery, sink);
            topic.tracks.retain(|track| track.member != id);
            if matches!(topic.alignment, Some(Alignment::Joining { member, .. }) if member == id) {
                topic.alignment = Some(Alignment::OutOfStep);
            }
        }
        self.members.retain(|member| member.id != id);
        self.subscriptions.iter_mut().for_each(|subscription| subscription.forget_answer(id));
    }

    /// Gives the runs of the members that have left, and may have published what no other has. A gap still waits for them.
    pub fn set_absent(&mut self, runs: impl IntoIterator<Item = u64>) {
        self.absent_runs = runs.into_iter().collect();
    }

    /// The names that a member may publish have changed. None of its records is delivered until it is given again, and
    /// its catalog [must be declared again](Self::needs_catalog).
    pub fn set_rights(&mut self, id: MemberId, rights: Rights) {
        let Some(member) = self.member_mut(id) else { return };
        (member.rights, member.catalog) = (rights, Catalog::Stale);
        self.subscriptions.iter_mut().for_each(|subscription| subscription.forget_answer(id));
        if rights == Rights::Partial {
            self.freshness.withdraw(id);
        }
        for topic in self.topics.iter_mut() {
            topic.withdraw(id, &mut self.delivery);
            if matches!(topic.alignment, Some(Alignment::Joining { member, .. }) if member == id) {
                topic.alignment = Some(Alignment::OutOfStep);
            }
        }
    }

    /// Takes the pledge of a heartbeat that was sent no earlier than `sent_at`. One that is malformed or not the
    /// member's latest is ignored.
    pub fn hear(&mut self, now: Duration, id: MemberId, sent_at: Duration, pledge: &Pledge, sink: &mut impl Sink) {
        let Some(member) = self.members.iter_mut().find(|member| member.id == id) else { return };
        if !pledge.is_well_formed() || (member.sent_at.is_some() && pledge.uptime <= member.pledge.uptime) {
            return;
        }
        if pledge.lease.is_none() && member.pledge.lease.is_some() {
            self.freshness.end_leases(id, sent_at);
        }
        let last_sent_at = member.hear(now, sent_at, pledge, &self.config);
        let Some(through) = pledge.through().filter(|_| member.speaks_for_feed()) else { return };
        let (position, returned_at) = (member.position(through), member.returned_at);
        if let Some(lease) = pledge.lease.filter(|_| member.is_level) {
            let level_at = sent_at.saturating_sub(pledge.uptime.saturating_sub(lease.level_at));
            let trailed_at = |time: Duration| {
                self.freshness.surely_announced_before(time.saturating_sub(self.config.max_skew)) > Some(position)
            };
            // One that has finished its run claims nothing about the next.
            let was_disputed =
                std::mem::replace(&mut member.is_disputed, trailed_at(level_at) && through < Position::END);
            if member.is_disputed && !was_disputed {
                sink.push(Event::Disagreement { member: id, topic: None, position });
            }
            member.is_level = !trailed_at(sent_at);
            if member.is_level {
                // After a cut, members are heard again one by one. The first may have hung while another went on.
                let is_unheard = |it: &Member| {
                    it.speaks_for_feed() && !it.pledge.is_closed && !it.is_heard(returned_at, self.config.patience)
                };
                let is_early = now < returned_at + self.config.patience
                    && (!self.absent_runs.is_empty() || self.members.iter().any(|it| it.id != id && is_unheard(it)));
                let lease_until = sent_at.saturating_add(lease.until - pledge.uptime);
                let sent_at = if is_early { level_at } else { sent_at };
                self.freshness.vouch(Voucher { member: id, through: position, sent_at, level_at, lease_until });
            }
        }
        self.freshness.announce(now, position, last_sent_at);
    }

    /// Whether the caller must [begin again](Self::restart_catalog) to declare this member's names. That is so after a
    /// subscription has started, after a change of rights, and after the table of topics was full.
    pub fn needs_catalog(&self, id: MemberId) -> bool {
        self.member(id).is_some_and(|member| member.catalog == Catalog::Stale)
    }

    /// The caller is about to declare every name that it has read in this member's catalog.
    pub fn restart_catalog(&mut self, id: MemberId) {
        if let Some(member) = self.member_mut(id) {
            member.catalog = Catalog::Reading;
        }
    }

    /// The member's catalog has this name, and the member may publish it. Returns the topic's key if it is wanted.
    pub fn declare(
        &mut self,
        id: MemberId,
        name: &str,
        kind: Kind,
        sink: &mut impl Sink,
    ) -> Result<Option<TopicKey>, LimitReached> {
        let Some(index) = self.members.iter().position(|member| member.id == id) else { return Ok(None) };
        let key = match self.topics.find(name, kind) {
            Some(key) => Some(key).filter(|&key| self.topics[key].is_wanted),
            None => self.open(name, kind, sink).inspect_err(|_| self.members[index].catalog = Catalog::Stale)?,
        };
        if let Some(topic) = key.map(|key| &mut self.topics[key]) {
            match topic.track_mut(id) {
                Some(track) => track.retired_by = None,
                None => {
                    let copies = (kind == Kind::State).then(Box::default);
                    topic.tracks.push(Track { member: id, progress: None, retired_by: None, copies });
                }
            }
        }
        key.filter(|_| self.has_partial_answers()).into_iter().for_each(|key| self.begin_later(key, sink));
        Ok(key)
    }

    /// The last topic of this name in the member's catalog is retired, at this number or an earlier one. It has no keys
    /// from there on, which spares a state topic the snapshot that a retired one cannot give.
    pub fn note_retired(&mut self, id: MemberId, key: TopicKey, by: u64) {
        if let Some(track) = self.topics.get_mut(key).and_then(|topic| topic.track_mut(id)) {
            track.retired_by.get_or_insert(NonZeroU64::new(by).unwrap_or(NonZeroU64::MIN));
        }
    }

    /// Whether the member had no keys on this topic at some number from `from` up to the topic's cursor.
    pub fn shows_empty(&self, id: MemberId, key: TopicKey, from: u64) -> bool {
        let found = self.member(id).zip(self.topics.get(key));
        found.is_some_and(|(member, topic)| empty_from(topic, member, member.position(from)).is_some())
    }

    /// The member's catalog no longer has this topic. `forgotten` is from the page of the catalog that showed this.
    pub fn forget(&mut self, id: MemberId, key: TopicKey, forgotten: u64, sink: &mut impl Sink) {
        if let Some(topic) = self.topics.get_mut(key).filter(|it| it.is_wanted) {
            topic.advance(&self.members, &mut self.delivery, sink);
            topic.tracks.retain(|track| track.member != id);
        }
        if let Some(member) = self.member_mut(id) {
            member.forgotten = member.forgotten.max(forgotten);
        }
    }

    /// The whole catalog has been read and declared, at least as far as the heartbeat with this pledge counted it.
    /// `forgotten` is the highest on any of its pages, since a page may be later than the pledge.
    pub fn note_catalog(&mut self, id: MemberId, pledge: &Pledge, forgotten: u64) {
        let Some((member, through)) = self.member_mut(id).zip(pledge.through()) else { return };
        member.forgotten = member.forgotten.max(forgotten).max(pledge.forgotten);
        match member.catalog {
            Catalog::Stale => {}
            Catalog::Read { through: known, .. } if through < known => {}
            _ => member.catalog = Catalog::Read { through, has_whole_state: pledge.has_whole_state },
        }
    }

    /// If the member's stream of this topic has yet to be [placed](Self::place), the number above which it is needed.
    /// A rewind or a change of any member's rights can make that so again.
    pub fn needs_placing(&self, id: MemberId, key: TopicKey) -> Option<u64> {
        let (member, topic) = (self.member(id)?, self.topics.get(key)?);
        let at = topic.cursor.at.clamp(Position::start_of(member.run), Position::end_of(member.run));
        topic.track(id)?.progress.is_none().then_some(at.number)
    }

    /// The member has said where its stream's first record above `above` is, and given its
    /// [floor](crate::Ledger::floor). If this returns true, the stream must go on from that record. Otherwise the answer
    /// is not needed, or is to a question that a rewind has outdated.
    #[must_use]
    pub fn place(&mut self, id: MemberId, key: TopicKey, above: u64, floor: u64) -> bool {
        let is_needed = self.needs_placing(id, key).is_some_and(|needed| above <= needed);
        if is_needed && let Some(track) = self.topics[key].track_mut(id) {
            track.progress = Some(Progress { base: above.max(floor), through: 0 });
        }
        is_needed
    }

    /// The member's stream of this topic must be placed again. What it has shown so far counts first.
    pub fn place_again(&mut self, id: MemberId, key: TopicKey, sink: &mut impl Sink) {
        let Some(topic) = self.topics.get_mut(key).filter(|it| it.is_wanted) else { return };
        topic.advance(&self.members, &mut self.delivery, sink);
        topic.track_mut(id).into_iter().for_each(|track| track.progress = None);
    }

    /// The caller has found that the application lacks some of a topic's events up to its cursor, and has told it so.
    pub fn interrupt(&mut self, key: TopicKey, sink: &mut impl Sink) {
        if let Some(topic) = self.topics.get_mut(key).filter(|it| it.is_wanted) {
            topic.jump_to(topic.cursor.at, sink);
        }
    }

    /// For a state topic whose reader would rather have a snapshot than the backlog: passes over all that this member has
    /// read, with a [`Cause::TooOld`] notice. Every member's stream must then be placed again.
    pub fn skip_backlog(&mut self, id: MemberId, key: TopicKey, sink: &mut impl Sink) {
        let read = self
            .member(id)
            .filter(|it| it.run == self.delivery.run)
            .and_then(|it| Some(it.position(it.pledge.through()?)));
        let Some((topic, read)) = self.topics.get_mut(key).filter(|it| it.is_wanted).zip(read) else { return };
        // A notice never names a record that has been taken.
        let through = topic.first_held().map_or(read, |held| read.min(Position::new(held.run, held.number - 1)));
        if topic.cursor.at.run == read.run && topic.cursor.at < through {
            topic.cursor.give_up(
                Subject::Topic(key),
                Gap { through, may_fill: true, awaits_absentee: false, cause: Cause::TooOld },
                sink,
            );
            (topic.last_told, topic.is_untold) = (through, false);
            topic.tracks.iter_mut().for_each(|track| track.progress = None);
            topic.jump_to(through, sink);
        }
    }

    /// The member's stream has passed over records that it cannot get, of which none is above `at_most`. If no bound is
    /// known, give [`Position::END`]. The stream's next record then supplies one, and so does placing it again.
    pub fn note_loss(&mut self, id: MemberId, key: TopicKey, at_most: u64, sink: &mut impl Sink) {
        let Some(topic) = self.topics.get_mut(key).filter(|it| it.is_wanted) else { return };
        topic.advance(&self.members, &mut self.delivery, sink);
        if let Some(progress) = topic.track_mut(id).and_then(|track| track.progress.as_mut()) {
            progress.base = progress.base.max(at_most);
        }
    }

    /// The member's stream has been read as far as a heartbeat listed it. `through` is from that heartbeat's pledge.
    #[inline]
    pub fn note_read(&mut self, id: MemberId, key: TopicKey, through: u64) {
        if let Some(topic) = self.topics.get_mut(key) {
            let told = if topic.last_told.run == self.delivery.run { topic.last_told.number } else { 0 };
            if let Some(Track { progress: Some(progress), copies, .. }) = topic.track_mut(id) {
                progress.through = progress.through.max(through);
                copies.iter_mut().for_each(|it| it.note_read(through, told));
            }
        }
    }

    /// Takes the next record of a member's stream.
    #[inline]
    pub fn record(
        &mut self,
        now: Duration,
        id: MemberId,
        key: TopicKey,
        record: &Record<'_>,
        sink: &mut impl Sink,
    ) -> Result<(), NotTaken> {
        if record.after >= record.number || record.number == Position::END {
            return Err(NotTaken::Malformed);
        }
        let member = self.members.iter().find(|member| member.id == id).ok_or(NotTaken::NotFollowed)?;
        let topic = self.topics.get_mut(key).ok_or(NotTaken::NotFollowed)?;
        if let Some(progress) = &mut topic.track_mut(id).ok_or(NotTaken::NotFollowed)?.progress {
            // Whether or not it is taken, the record shows that the stream lacks nothing between these two numbers.
            progress.base = progress.base.min(record.after);
            progress.through = progress.through.max(record.number - 1);
        }
        let position = member.position(record.number);
        if topic.is_untold
            && position > topic.cursor.at
            && may_be_unasked(&self.subscriptions, &self.config, topic, id, record)
        {
            return Err(NotTaken::Full);
        }
        if topic.would_hold(position, record.after, &self.delivery) {
            if member.speaks_for_feed() {
                self.freshness.announce(now, position, record.published_at);
            }
            topic.advance(&self.members, &mut self.delivery, sink);
            let has_room = self.delivery.held_bytes + held_cost(record.payload) <= self.config.max_held_bytes;
            if !has_room && topic.would_hold(position, record.after, &self.delivery) {
                return Err(NotTaken::Full);
            }
        }
        let (mut record, mut is_too_old) = (*record, false);
        if !member.is_level
            && let Some(max_age) = topic.max_age_at_cursor()
        {
            // It may be of a backlog, so it is only as young as a heartbeat from before it shows.
            let too_old = max_age.saturating_mul(2);
            let age = self.freshness.lag(now, member.position(record.number - 1)).map_or(too_old, |it| it.min(too_old));
            // A date from before a subscription began would put the record under an earlier one's limit.
            let since = matching(&self.subscriptions, &self.config, &topic.name).map(|it| it.since).max();
            record.published_at = record.published_at.min(now.saturating_sub(age).max(since.unwrap_or_default()));
            is_too_old = age > max_age && now.saturating_sub(record.published_at) <= max_age;
        }
        topic.take((id, member.run), (&record, is_too_old), &mut self.delivery, sink);
        Ok(())
    }

    /// Whether this state topic needs a snapshot, and this member has read far enough to give one.
    pub fn wants_snapshot(&self, id: MemberId, key: TopicKey) -> bool {
        let Some(member) = self.member(id).filter(|member| member.pledge.has_whole_state) else { return false };
        member.pledge.through().is_some_and(|through| self.can_use_snapshot(member, key, through))
    }

    /// If it [wants one](Self::wants_snapshot), the number at or after which the snapshot must have been begun.
    pub fn snapshot_since(&self, id: MemberId, key: TopicKey) -> Option<u64> {
        self.wants_snapshot(id, key).then(|| self.topics[key].cursor.unbroken_from.number)
    }

    /// A whole snapshot has come, which the member wrote while it read from `since` to `through`. Says whether it can be
    /// used. If so, the caller keeps it until the topic's next [`Event::InStep`] or [`Event::OutOfStep`].
    pub fn offer_snapshot(&mut self, id: MemberId, key: TopicKey, since: u64, through: u64) -> bool {
        let Some(member) = self.member(id).filter(|it| self.can_use_snapshot(it, key, since)) else { return false };
        let through = member.position(through.max(since));
        self.topics[key].alignment = Some(Alignment::Joining { member: id, since, through });
        true
    }

    fn can_use_snapshot(&self, member: &Member, key: TopicKey, since: u64) -> bool {
        self.topics.get(key).is_some_and(|topic| {
            topic.alignment == Some(Alignment::OutOfStep)
                && topic.track(member.id).is_some()
                && member.run == self.delivery.run
                && member.position(since) >= topic.cursor.unbroken_from
        })
    }

    /// Gives a name a cursor, if a subscription that has started matches it. It begins at the lowest of theirs.
    fn open(&mut self, name: &str, kind: Kind, sink: &mut impl Sink) -> Result<Option<TopicKey>, LimitReached> {
        let started = matching(&self.subscriptions, &self.config, name).filter_map(|it| Some((it, it.unnamed()?)));
        let Some((subscription, unnamed)) = started.clone().min_by_key(|it| it.1.cursor.at) else { return Ok(None) };
        if self.topics.len() >= self.config.max_topics {
            return Err(LimitReached::Topics);
        }
        let at = unnamed.cursor.at;
        let key = self.topics.insert_with(name, kind, |key| Topic::new(key, name, kind, at, subscription.alarm));
        let topic = &mut self.topics[key];
        topic.owed_from = started.map(|it| it.1.asked).fold(at, Position::min);
        topic.alarm.wanted_since = wanted_since(&self.subscriptions, &self.config, name);
        topic.max_age = max_age_of(&self.subscriptions, &self.config, topic);
        sink.push(Event::Opened { topic: key, name, kind });
        if kind == Kind::State && unnamed.is_empty {
            align(topic, Basis::Empty, at, sink);
        }
        Ok(Some(key))
    }
}

/// Whether a record seems older than all its topic's subscriptions, and its member has yet to say where they begin. A
/// stamp errs early, so it is a reason to wait for that answer, and never to pass over the record.
#[cold]
fn may_be_unasked(all: &[Subscription], config: &Config, topic: &Topic, member: MemberId, record: &Record<'_>) -> bool {
    let wanting = || matching(all, config, &topic.name);
    wanting().all(|it| record.published_at < it.since)
        && (wanting().any(|it| it.has_question_for(member)) || wanting().all(|it| it.unnamed().is_none()))
}

//! The application's calls: beginning and ending watches, taking updates and looking keys up.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lineside_proto::{Error, Event, Instant, Subscriber, topic};
use rustc_hash::FxHashMap;

use super::alarms::Alarms;
use super::freshness::is_live;
use super::outbox::{Changes, Outbox, Queued};
use super::pacing::Pacing;
use super::parts::{EAGER_REVIEWS, FeedsOfWatch, IDLE_REVIEWS, LONGEST_REST, REST_PER_STREAM, Watch, Watches};
use super::patterns::Patterns;
use super::roster::Roster;
use super::stream::{Room, Stream};
use super::table::Table;
use super::update::{Entry, Hearing, Pace, Update, WatchId};
use super::view::{Standing, View};
use crate::keeper::DEFAULT_STATE_BYTES;

/// A new desk is on its lanes after about this long: a heartbeat, two requests and a join. Its snapshots make up for the
/// changes until then, so it does not fetch those too.
const SETTLING: Duration = Duration::from_millis(90);

/// The cap on the keys that a desk keeps, unless another is set.
pub const DEFAULT_WATCHED_BYTES: usize = 4 * DEFAULT_STATE_BYTES;

/// There may be a stream for this much of the cap. By default that is as many as a subscriber can know the names of.
const BYTES_PER_STREAM: usize = 8 << 10;

/// The updates that are waiting, oldest first.
#[derive(Debug, Clone)]
pub struct Updates<'a> {
    queue: std::collections::vec_deque::Iter<'a, Queued>,
    watches: &'a Watches,
}

impl Watches {
    /// With no watches yet.
    pub fn new(pace: Pace) -> Self {
        Self::with_cap(pace, DEFAULT_WATCHED_BYTES)
    }

    /// Keys may take this much, counted as a [`Keeper`](crate::Keeper) does, and as much again on their way to being in
    /// step. A stream that does not fit is out of date until it does, and its watches are not complete.
    pub fn with_cap(pace: Pace, cap_bytes: usize) -> Self {
        let cap_bytes = cap_bytes.min(usize::MAX / 4);
        Self {
            cap_bytes,
            room: Room { to_keep: cap_bytes, to_join: cap_bytes, has_run_out: false },
            pace,
            watches: BTreeMap::new(),
            patterns: Patterns::default(),
            roster: Roster::default(),
            table: Table::new(cap_bytes / BYTES_PER_STREAM),
            feeds: BTreeMap::new(),
            outbox: Outbox::default(),
            pacing: Pacing::default(),
            alarms: Alarms::default(),
            topics_seen: FxHashMap::default(),
            verdicts: 0,
            forgetting: Vec::new(),
            absentees: BTreeMap::new(),
            retired: Vec::new(),
            listed_at: Instant::default(),
            late_listings: Vec::new(),
            doubted: Vec::new(),
            in_doubt_since: None,
            has_heard_anybody: false,
            short_since: None,
            is_discovering: true,
            is_locked_out: false,
            unreadable: BTreeSet::new(),
            unanswered_peers: BTreeSet::new(),
            forgotten_peers: BTreeSet::new(),
            has_news: false,
            losses: 0,
            passed_lives: BTreeSet::new(),
            hearing: Hearing::default(),
            is_holding: false,
            is_joining: false,
            reviewed_at: Instant::default(),
            check_freshness_at: Instant::default(),
            behind_after: Duration::ZERO,
            longest_wait: Duration::ZERO,
            emptied_at: Instant::default(),
            oldest_waiting: None,
        }
    }

    /// Watches the topics that match and keep state. If any publishers are `expected`, the watch takes
    /// streams from no others, and is not complete without them all.
    pub fn watch(
        &mut self,
        now: Instant,
        subscriber: &mut Subscriber,
        pattern: &str,
        expected: &[&str],
    ) -> Result<WatchId, Error> {
        expected.iter().try_for_each(|name| topic::check_name(name))?;
        let since = now + SETTLING.saturating_sub(subscriber.listened());
        let id = WatchId(subscriber.subscribe_ahead(now, pattern, since)?.0);
        subscriber.set_has_watcher(true);
        self.longest_wait = subscriber.longest_wait();
        if self.watches.is_empty() {
            // These went before there was anything to watch.
            _ = subscriber.take_unnamed_state();
        }
        let expected = Vec::from_iter(expected.iter().map(|&name| name.to_owned()));
        let lingering = subscriber.lingering_state(now, pattern).filter(|it| !self.roster.has_forgotten(it.epoch));
        self.patterns.add(id, pattern, &expected);
        self.watches.insert(
            id,
            Watch {
                pattern: pattern.to_owned(),
                expected,
                stateless: Vec::new(),
                began_at: now,
                covers: None,
                told: None,
                held_since: None,
                feeds: FeedsOfWatch::default(),
                lost_members: BTreeSet::new(),
                was_ever_complete: false,
                suppliers: BTreeSet::new(),
                unnamed: lingering.map(|it| it.publisher.to_owned()).collect(),
                told_unreadable: BTreeSet::new(),
            },
        );
        for slot in self.table.matching(pattern) {
            if self.patterns.admits(id, &self.table.streams[slot].publisher) {
                self.table.streams[slot].views.push(View::new(id));
                self.note_standing(now, slot);
            }
        }
        self.table.regroup_all(&self.patterns);
        self.topics_seen.clear();
        self.feeds.values_mut().for_each(|it| it.first_lists.clear());
        self.has_news = true;
        self.check_freshness(now, subscriber);
        Ok(id)
    }

    /// Ends a watch, and says whether it existed. Nothing more is told of it, and keys that no other selects are dropped.
    pub fn unwatch(&mut self, now: Instant, subscriber: &mut Subscriber, id: WatchId) -> bool {
        if self.watches.remove(&id).is_none() {
            return false;
        }
        subscriber.unsubscribe(now, id.subscription());
        subscriber.set_has_watcher(!self.watches.is_empty());
        self.patterns.remove(id);
        let renumber = self.outbox.withdraw(id);
        for (_, stream) in &mut self.table.streams {
            stream.views.retain(|view| view.watch != id);
        }
        self.renumber(renumber);
        for slot in self.slots(|it| it.views.is_empty()) {
            self.table
                .disconnect(slot)
                .into_iter()
                .for_each(|(epoch, topic)| subscriber.want_snapshot(now, epoch, topic, None));
            self.table.unlist(slot, true, &self.patterns);
            self.table.streams.remove(slot);
        }
        self.table.regroup_all(&self.patterns);
        // Some of a feed's waiting changes have been withdrawn, so a later watch must not be given the rest.
        if subscriber.merged_feeds().next().is_some() {
            self.handle_events(now, subscriber, usize::MAX);
        }
        self.drop_unwatched_topics(now, subscriber);
        true
    }

    /// Deletes the keys of a publisher that has closed or is silent, so that watches can be complete without it, unless
    /// they expect it. If it is heard after all, it is followed anew. It also takes a peer that a status is waiting for.
    pub fn forget(&mut self, publisher: &str) {
        self.forgetting.push(publisher.to_owned());
        self.forgotten_peers.extend(self.unanswered_peers.take(publisher));
        self.has_news = true;
    }

    /// Moves the cap. Keys that are kept already stay, and the limit on the number of streams does not change.
    pub fn set_cap(&mut self, cap_bytes: usize) {
        if std::mem::replace(&mut self.cap_bytes, cap_bytes.min(usize::MAX / 4)) != self.cap_bytes {
            self.measure_room();
        }
    }

    /// How much of the cap is taken, by the keys that are kept or by those on their way, whichever is more.
    pub fn bytes(&self) -> usize {
        self.cap_bytes.saturating_sub(self.room.to_keep.min(self.room.to_join))
    }

    /// Whether anything has ever failed to fit under the cap.
    pub fn has_run_out(&self) -> bool {
        self.room.has_run_out
    }

    /// Takes in up to so many of the subscriber's events, does what is due, and says how many it took.
    ///
    /// It takes none while a change has waited for the application for over a window. They then expire in the subscriber's
    /// queue, and their streams are brought back in step by snapshots. That bounds the updates, which expire too.
    pub fn take_events(&mut self, now: Instant, subscriber: &mut Subscriber, most: usize) -> usize {
        self.expire_updates(now);
        let is_overdue = self.oldest_waiting.is_some_and(|at| now - at > self.longest_wait);
        let most = if is_overdue && !self.outbox.waiting().is_empty() { 0 } else { most };
        let mut count = self.handle_events(now, subscriber, most);
        if subscriber.events(now).len() == 0 && std::mem::replace(&mut self.emptied_at, now) + IDLE_REVIEWS < now {
            // The subscriber has been judging by events that waited for this call.
            subscriber.refresh(now);
            self.check_freshness_at = now;
            // If that has news at every call, it would otherwise put off every review.
            count += self.handle_events(now, subscriber, most - count);
        }
        self.tend(now, subscriber);
        subscriber.note_waiting_updates(self.outbox.bytes());
        subscriber.counters_mut().state_losses = self.losses;
        count
    }

    /// Does what is due. The subscriber may then have requests to send.
    pub fn tend(&mut self, now: Instant, subscriber: &mut Subscriber) {
        if now >= self.next_deadline() && subscriber.events(now).len() == 0 {
            self.review(now, subscriber);
            let counters = subscriber.counters_mut();
            counters.watches = self.watches.len() as u64;
            counters.incomplete_watches = self.watches.values().filter(|it| it.covers.is_none()).count() as u64;
        }
    }

    /// When to call [`tend`](Self::tend) again. Any other call may bring it forward.
    pub fn next_deadline(&self) -> Instant {
        let is_eager = self.has_news || self.is_joining || self.is_discovering;
        if self.watches.is_empty() {
            Instant::NEVER
        } else {
            let streams = self.table.streams.len() + self.feeds.values().map(|it| it.topics.len()).sum::<usize>();
            let rest = (REST_PER_STREAM * streams as u32).min(LONGEST_REST);
            self.reviewed_at + rest.max(if is_eager { EAGER_REVIEWS } else { IDLE_REVIEWS })
        }
    }

    /// How many of the updates can be read before freshness must be [checked](Self::check_freshness) again, whatever the time.
    pub fn readable(&self) -> usize {
        self.outbox.before_stop()
    }

    /// At [`Pace::Latest`], makes updates of all that has changed.
    pub fn gather(&mut self, now: Instant, subscriber: &Subscriber) {
        // Removals go first, since a new stream may have taken the name.
        for (slot, stream) in self.table.streams.iter_mut().filter(|(_, it)| it.standing == Standing::Removed) {
            stream.tell(slot, &mut self.outbox);
        }
        self.outbox.bar_overtaking();
        for (slot, stream) in self.table.streams.iter_mut().filter(|(_, it)| it.standing != Standing::Removed) {
            stream.tell(slot, &mut self.outbox);
        }
        self.tell_freshness(now, subscriber);
        self.tell_completeness();
    }

    /// The updates that are waiting. They stay until they are [consumed](Self::consume_updates), which must come before
    /// any other call that takes `&mut self`.
    pub fn updates(&self) -> Updates<'_> {
        Updates { queue: self.outbox.waiting().iter(), watches: self }
    }

    /// The memory that those take.
    pub fn waiting_bytes(&self) -> usize {
        self.outbox.bytes()
    }

    /// Discards the oldest updates.
    pub fn consume_updates(&mut self, count: usize) {
        if self.outbox.consume(count) {
            self.check_freshness_at = Instant::default();
        }
    }

    /// Takes the updates that are waiting, for an application that must let go of this while it reads them.
    pub fn take_updates(&mut self) -> Changes {
        let streams = &self.table.streams;
        Changes::new(self.outbox.take(), |slot| (streams[slot].publisher.clone(), streams[slot].topic.clone()))
    }

    /// As in [`status`](Self::status), which goes through every stream of the watch.
    pub fn is_complete(&self, id: WatchId) -> Option<bool> {
        self.watches.get(&id).map(|watch| watch.covers.is_some())
    }

    /// A key's value. Of several publishers' it is that of the one which changed it first, for as long as that is live.
    pub fn get(&self, now: Instant, subscriber: &Subscriber, topic: &str, key: &str) -> Option<Entry<'_>> {
        self.table.get(topic, key, |it| is_live(now, subscriber, it))
    }

    /// For a recorder: how long ago a publisher gave a key this value, or deleted it. It is `None` once the key has changed
    /// again, and for a delete that decides nothing between publishers.
    pub fn age_of(&self, now: Instant, publisher: &str, topic: &str, change: crate::Change<'_>) -> Option<Duration> {
        let date = self.table.date_of(self.table.named(publisher, topic)?, change)?;
        Some(now - date.middle())
    }

    /// For a recorder: the deletes on a topic that only snapshots have shown, and that may overrule another publisher's value.
    pub fn earlier_deletes(&self, now: Instant, topic: &str) -> Vec<crate::EarlierDelete> {
        self.table.earlier_deletes(now, topic)
    }

    /// Every value on the watched topics that match, in order of topic and then of publisher.
    pub fn entries<'a>(
        &'a self,
        now: Instant,
        subscriber: &Subscriber,
        pattern: &str,
    ) -> std::vec::IntoIter<Entry<'a>> {
        Vec::from_iter(self.table.entries(pattern, move |it| is_live(now, subscriber, it))).into_iter()
    }

    fn handle_events(&mut self, now: Instant, subscriber: &mut Subscriber, most: usize) -> usize {
        let (mut count, mut age) = (0, Duration::ZERO);
        for event in subscriber.events(now).take(most) {
            (count, age) = (count + 1, if let Event::Message(it) = &event { age.max(it.age) } else { age });
            self.handle_event(now, subscriber, event);
        }
        subscriber.consume_events(count);
        self.outbox.note_arrival(now, self.emptied_at.max(now - age), self.longest_wait);
        count
    }

    /// A stream has fallen out of step or into it.
    pub(super) fn note_standing(&mut self, now: Instant, slot: usize) {
        self.table.arbitrate(slot);
        let stream = &mut self.table.streams[slot];
        (self.has_news, self.check_freshness_at) = (true, Instant::default());
        if self.pace == Pace::Every {
            let end = self.outbox.end();
            stream.tell(slot, &mut self.outbox);
            // Until the application has read this, it takes the picture that it has for one that is in step.
            if !stream.is_in_step() && self.outbox.end() > end {
                self.outbox.note_age(slot, stream.true_until.max(now - self.behind_after));
            }
        }
        if matches!(stream.standing, Standing::OutOfDate(_)) {
            self.unsync(slot);
        }
    }

    fn expire_updates(&mut self, now: Instant) {
        let Some(expired) = self.outbox.expire(now) else { return };
        self.renumber(|old| expired.renumber(old));
        self.watches.iter_mut().filter(|it| expired.unsynced.contains(it.0)).for_each(|it| it.1.told = None);
        self.losses += expired.streams as u64;
        self.has_news = true;
    }

    /// Updates have been taken out of the outbox.
    fn renumber(&mut self, renumber: impl Fn(u64) -> u64) {
        for (_, stream) in &mut self.table.streams {
            stream.views.iter_mut().for_each(|view| view.renumber(&renumber));
            stream.told_by = self.outbox.end();
        }
        self.check_freshness_at = Instant::default();
    }

    pub(super) fn slots(&self, test: impl Fn(&Stream) -> bool) -> Vec<usize> {
        self.table.streams.iter().filter(|(_, stream)| test(stream)).map(|(slot, _)| slot).collect()
    }
}

impl<'a> Iterator for Updates<'a> {
    type Item = Update<'a>;

    #[inline]
    fn next(&mut self) -> Option<Update<'a>> {
        let Watches { outbox, table, .. } = self.watches;
        Some(outbox.read(self.queue.next()?, |slot| (&table.streams[slot].publisher, &table.streams[slot].topic)))
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        self.queue.size_hint()
    }
}

impl ExactSizeIterator for Updates<'_> {}

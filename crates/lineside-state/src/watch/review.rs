//! The periodic look at what no event tells of: whom to follow, which snapshots to fetch, and what has ended.

use std::collections::BTreeSet;
use std::time::Duration;

use lineside_proto::{Instant, StateSource, Subscriber};
use rustc_hash::{FxHashMap, FxHashSet};

use super::arbiter::STEADY_AFTER;
use super::feed_topic::FeedTopic;
use super::freshness::is_live;
use super::parts::{MOST_UNNAMED, Watches};
use super::roster::{PATIENCE, is_replaced, is_running};
use super::stream::Stream;
use super::update::{Lapse, Pace, Status};
use super::view::{Standing, View};

/// For so long a desk is in doubt that is new or has come to hear fewer publishers of state than one of them counts.
/// By then they have named any that it misses, through almost any loss.
const COUNTED_FOR: Duration = Duration::from_secs(10);

impl Watches {
    pub(super) fn review(&mut self, now: Instant, subscriber: &mut Subscriber) {
        (self.reviewed_at, self.longest_wait) = (now, subscriber.longest_wait());
        self.forget_absentees(now, subscriber);
        let mut roster = self.roster.after(subscriber.state_sources(), (now, subscriber.listened()), &self.forgetting);
        roster.has_strangers |= subscriber.missing_since().is_some_and(|since| now < since + PATIENCE);
        if let Some(misses) = subscriber.misses_a_keeper(now) {
            self.short_since = misses.then(|| self.short_since.unwrap_or((now, self.all_listed_at())));
        }
        let short_within = |time| self.short_since.filter(|it| now < it.0 + time).map(|it| it.1);
        roster.has_strangers |= short_within(PATIENCE).is_some();
        let uncounted_since = short_within(COUNTED_FOR).map(|it| it.max(now - subscriber.listened()));
        // On a lossy link it can take long to hear which one is missed. After the first second the watch is only not fresh.
        let is_short = subscriber.listened() < COUNTED_FOR && subscriber.may_miss_a_keeper();
        let is_discovering = subscriber.is_discovering() || (subscriber.listened() < PATIENCE && is_short);
        self.has_news |= roster != self.roster || is_discovering != self.is_discovering;
        let was_locked_out = std::mem::replace(&mut self.is_locked_out, subscriber.hears_only_other_keys());
        let unreadable = BTreeSet::from_iter(subscriber.other_formats().map(|it| it.name.clone()));
        self.has_news |= was_locked_out != self.is_locked_out || unreadable != self.unreadable;
        self.unreadable = unreadable;
        let peers = subscriber.unanswered_peers().map(|name| format!("{}{name}", Status::PEER_PREFIX));
        let peers = BTreeSet::from_iter(peers.filter(|it| !self.forgotten_peers.contains(it)));
        self.has_news |= std::mem::replace(&mut self.unanswered_peers, peers) != self.unanswered_peers;
        for life in subscriber.take_unnamed_state().filter(|it| !roster.has_forgotten(it.epoch)) {
            self.has_news = true;
            for watch in self.watches.values_mut().filter(|it| it.unnamed.len() < MOST_UNNAMED) {
                watch.unnamed.insert(life.publisher.to_owned());
            }
        }
        (self.roster, self.is_discovering) = (roster, is_discovering);
        if self.table.has_refused && !self.table.is_full() {
            self.topics_seen.clear();
            (self.table.has_refused, self.has_news) = (false, true);
        }
        if std::mem::replace(&mut self.verdicts, subscriber.verdicts()) != self.verdicts {
            self.remove_refused(now, subscriber);
        }
        self.retire_ended(now, subscriber);
        if self.has_news {
            self.leave_former_lives(now, subscriber);
        }
        self.follow_feeds(now, subscriber);
        self.retired.drain(..).for_each(|(epoch, topic)| subscriber.want_snapshot(now, epoch, topic, None));
        if self.has_news {
            self.follow_roster(now, subscriber);
        }
        self.measure_room();
        // While a feed has a live member, its merge says how far its topics are known.
        let speaks_alone =
            |it: &StateSource<'_>| !it.feed().and_then(|feed| self.roster.members(feed)).is_some_and(|it| it.is_live);
        let listed = subscriber
            .state_sources()
            .filter(speaks_alone)
            .filter(|&it| is_running(it) && (!it.lacks_names() || self.roster.knows(it.source())))
            .map(|it| (it.source().epoch, it.listed_at(now)));
        let (late, prompt): (Vec<_>, Vec<_>) = listed.partition(|it| now - it.1 > subscriber.behind_after() / 2);
        let otherwise = if self.is_locked_out { self.all_listed_at() } else { subscriber.read_until() };
        (self.listed_at, self.late_listings) = (prompt.iter().map(|it| it.1).min().unwrap_or(otherwise), late);
        let remembered = subscriber.state_sources().filter(|it| !self.roster.has_forgotten(it.source().epoch));
        let remembered = remembered.filter(speaks_alone);
        let unheard = subscriber.missing_since().into_iter().chain(subscriber.cut_off_since(now));
        let unheard = unheard.chain(is_short.then(|| now - subscriber.listened())).chain(uncounted_since);
        // Nothing shows which topics a publisher would have, if it has none and its source has gone.
        let is_blank = |it: StateSource<'_>| {
            let has_lapsed = is_running(it) && it.complete_topics().is_some() && !it.is_live(now);
            has_lapsed && !it.lacks_names() && it.topic_count() == 0
        };
        let doubt =
            |it: StateSource<'_>| it.in_doubt_since(now).or(is_blank(it).then(|| now - subscriber.behind_after()));
        self.doubted = remembered.filter_map(|it| Some((it.source().epoch, doubt(it)?))).collect();
        self.in_doubt_since = unheard.min();
        self.has_heard_anybody |=
            subscriber.counters().publishers > 0 || !self.roster.lives.is_empty() || !self.roster.feeds.is_empty();
        let waiting = self.waiting_streams(subscriber);
        self.review_streams(now, subscriber, &waiting);
        self.review_passed_lives(subscriber);
        self.review_feeds(now, subscriber, &waiting);
        self.review_shared_topics(now, subscriber);
        self.await_standbys(now, subscriber);
        self.is_joining = self.table.streams.iter().any(|(_, it)| it.source.is_some() && !it.is_in_step())
            || self.feeds.values().any(|it| it.is_busy);
        let is_told = |it: &Stream| it.views.iter().all(View::is_blank) && self.outbox.has_passed(it.told_by);
        self.table.streams.retain(|_, it| it.standing != Standing::Removed || !is_told(it));
        if std::mem::take(&mut self.has_news) || self.is_holding {
            self.judge_completeness(subscriber, now - subscriber.behind_after());
        }
        self.end_closed_lives(now, subscriber);
        if self.pace == Pace::Latest && subscriber.counters().backlog_messages > 0 {
            self.skip_backlogs(now, subscriber);
        }
    }

    fn all_listed_at(&self) -> Instant {
        self.late_listings.iter().map(|it| it.1).fold(self.listed_at, Instant::min)
    }

    /// The list of who may publish what has changed. Topics that it has let in are found with the roster's.
    fn remove_refused(&mut self, now: Instant, subscriber: &mut Subscriber) {
        let sources = FxHashMap::from_iter(subscriber.state_sources().map(|it| (it.source().epoch, it)));
        let mut refused = self.slots(|it| {
            let epoch = it.source.map(|it| it.0).or(it.replica.version().map(|it| it.0));
            let from = epoch.and_then(|epoch| sources.get(&epoch));
            let hosts = from.map_or(it.hosts, |from| from.hosts()).filter(|_| it.standing != Standing::Removed);
            hosts.is_some_and(|hosts| !subscriber.would_permit(&it.publisher, hosts, &it.topic))
        });
        refused.retain(|&slot| self.table.streams[slot].merged.is_none());
        refused.extend(self.doubt_feeds(now, subscriber));
        for slot in refused {
            if let Some((epoch, topic)) = self.table.disconnect(slot) {
                subscriber.want_snapshot(now, epoch, topic, None);
            }
            self.table.unlist(slot, true, &self.patterns);
            self.remove_stream(now, slot);
        }
        self.topics_seen.clear();
        self.has_news = true;
    }

    /// Only the latest values are wanted, so a stream gives up a backlog that is surely stale, if a snapshot is smaller.
    fn skip_backlogs(&mut self, now: Instant, subscriber: &mut Subscriber) {
        let sources = FxHashMap::from_iter(subscriber.state_sources().map(|it| (it.source().epoch, it)));
        let stale = self.table.streams.iter_mut().filter_map(|(_, stream)| {
            let from = sources[&stream.source?.0];
            let is_stale = stream.measure_backlog_age(now, from)? >= subscriber.behind_after();
            stream.source.filter(|_| is_stale && stream.prefers_a_snapshot(from))
        });
        Vec::from_iter(stale).into_iter().for_each(|(epoch, topic)| subscriber.skip_backlog(epoch, topic));
    }

    /// A closed life ends once each of its streams has its last state, unless that cannot be had or is of no use.
    fn end_closed_lives(&mut self, now: Instant, subscriber: &mut Subscriber) {
        let mut ended = Vec::new();
        for from in subscriber.state_sources().filter(|it| it.may_end(now)) {
            let is_over = from.has_left(now) || is_replaced(from, subscriber);
            let streams = self.table.streams.iter_mut().filter(|(_, it)| it.is_owed_state_by(from));
            let is_owed = streams.map(|(_, it)| it.end_calm(now)).count() > 0 || self.is_needed_by_its_feed(from);
            if !is_owed || is_over {
                ended.push(from.source().epoch);
            }
        }
        ended.into_iter().for_each(|epoch| subscriber.end_source(now, epoch));
    }

    /// The slots of the streams that must wait for their turn to fetch a snapshot.
    fn waiting_streams(&self, subscriber: &Subscriber) -> BTreeSet<usize> {
        let heard =
            FxHashSet::from_iter(subscriber.state_sources().filter(|it| !it.is_silent()).map(|it| it.source().epoch));
        let is_heard = |it: &Stream| it.source.is_some_and(|(epoch, _)| heard.contains(&epoch));
        let stuck = self.table.streams.iter().filter(|(_, it)| it.times_stuck > 0 && !it.is_in_step() && is_heard(it));
        let stuck = stuck.map(|(slot, it)| (slot, it.is_joining(), it.times_stuck));
        let heard_feeds = self.feeds.iter().filter(|(name, _)| self.roster.has_member_of(name));
        self.pacing
            .waiting(stuck.chain(heard_feeds.flat_map(|(_, feed)| feed.topics.values()).filter_map(FeedTopic::stuck)))
    }

    /// Begins, ends and gives up joins.
    fn review_streams(&mut self, now: Instant, subscriber: &mut Subscriber, waiting: &BTreeSet<usize>) {
        let sources = FxHashMap::from_iter(subscriber.state_sources().map(|it| (it.source().epoch, it)));
        let replaced = sources.values().filter(|&&it| is_replaced(it, subscriber));
        let replaced = Vec::from_iter(replaced.map(|it| it.source().epoch));
        let (mut wishes, mut moved) = (Vec::new(), Vec::new());
        for slot in self.slots(|_| true) {
            let stream = &mut self.table.streams[slot];
            let Some(from) = stream.source.map(|(epoch, _)| sources[&epoch]) else { continue };
            let is_replaced = replaced.contains(&from.source().epoch);
            let (standing, may_fetch) = (stream.standing, !is_replaced && !waiting.contains(&slot));
            wishes.extend(stream.review(now, from, may_fetch, &mut self.pacing, &mut self.room));
            if let Some((_, topic)) = stream.source.filter(|_| stream.is_in_step()) {
                stream.true_until = from.delivered_until(now, topic);
            }
            moved.extend((stream.standing != standing).then_some(slot));
            // Before another stream of the topic takes a snapshot too.
            self.table.arbitrate(slot);
        }
        moved.into_iter().for_each(|slot| self.note_standing(now, slot));
        wishes.into_iter().for_each(|(epoch, topic, since)| subscriber.want_snapshot(now, epoch, topic, since));
    }

    /// Says which of their publishers the desk is catching up with, and hands over the keys of those that have gone.
    fn review_shared_topics(&mut self, now: Instant, subscriber: &Subscriber) {
        let sources = FxHashMap::from_iter(subscriber.state_sources().map(|it| (it.source().epoch, it)));
        let is_old = |at: Instant| at + subscriber.behind_after() <= now;
        let successors = Vec::from_iter(sources.values().filter(|&&it| {
            it.is_unexplored() && it.has_answered() && it.complete_topics().is_some() && is_old(it.born_by())
        }));
        let is_owed = |it: &Stream| {
            let from = it.source.map(|(epoch, _)| sources[&epoch]);
            from.is_some_and(|from| it.owed_since(now, from).is_some_and(is_old))
                || successors.iter().any(|from| from.source().publisher == it.publisher)
                || (it.merged.is_some() && self.roster.is_live(&it.publisher) && is_old(it.known_until))
        };
        for slot in self.slots(|it| it.arrivals.is_some()) {
            self.table.streams[slot].is_owed = is_owed(&self.table.streams[slot]);
        }
        self.table.review_arbiters(now, |it| is_live(now, subscriber, it));
    }

    /// After a cut, a stream whose publisher no watch names stays stale until those that began meanwhile have said what they keep.
    fn await_standbys(&mut self, now: Instant, subscriber: &Subscriber) {
        let is_cut_off = subscriber.state_sources().all(|it| now - it.heard_at() >= subscriber.behind_after());
        for (_, stream) in self.table.streams.iter_mut().filter(|it| !it.1.views.is_empty()) {
            let is_named = || stream.views.iter().any(|it| self.patterns.names_publishers(it.watch));
            if (is_cut_off || (self.roster.has_strangers && now < stream.doubted_until)) && !is_named() {
                stream.doubted_until = now + STEADY_AFTER;
            }
        }
    }

    /// Takes back the room of keys and joins that have been dropped.
    pub(super) fn measure_room(&mut self) {
        let bytes = self.table.streams.iter().map(|(_, stream)| stream.bytes());
        let of_feeds = self.feeds.values().flat_map(|it| it.topics.values()).map(FeedTopic::bytes_to_join).sum();
        let (kept, joining) =
            bytes.fold((self.table.bytes_of_arbiters(), of_feeds), |sum, bytes| (sum.0 + bytes.0, sum.1 + bytes.1));
        (self.room.to_keep, self.room.to_join) =
            (self.cap_bytes.saturating_sub(kept), self.cap_bytes.saturating_sub(joining));
        self.room.has_run_out |= self.table.has_refused;
    }

    /// A stream whose source is not the life of its publisher that is followed has none, and is out of date.
    fn leave_former_lives(&mut self, now: Instant, subscriber: &mut Subscriber) {
        let closed =
            BTreeSet::from_iter(subscriber.state_sources().filter(|it| it.is_closed()).map(|it| it.source().epoch));
        for slot in
            self.slots(|it| it.source.is_some_and(|(epoch, _)| Some(epoch) != self.roster.epoch_of(&it.publisher)))
        {
            let stream = &mut self.table.streams[slot];
            stream.has_last_state = stream.is_in_step() && stream.source.is_some_and(|it| closed.contains(&it.0));
            self.table
                .disconnect(slot)
                .into_iter()
                .for_each(|(epoch, topic)| subscriber.want_snapshot(now, epoch, topic, None));
            self.table.streams[slot].lapse(now, Lapse::EpochEnded);
            self.note_standing(now, slot);
        }
    }

    /// Feeds each stream from the life of its publisher that is followed, and removes those that this does not have.
    fn follow_roster(&mut self, now: Instant, subscriber: &Subscriber) {
        // While a twin was followed, a topic may have been retired and its name given to another, whose numbers begin again.
        let sources = FxHashMap::from_iter(subscriber.state_sources().map(|it| (it.source().epoch, it)));
        let has_ended =
            |(epoch, topic)| sources.get(&epoch).is_some_and(|from| from.is_current() && from.has_ended(topic));
        for slot in
            self.slots(|it| it.source.is_none() && it.standing != Standing::Removed && it.origin.is_some_and(has_ended))
        {
            self.remove_stream(now, slot);
        }
        let seen_before = std::mem::take(&mut self.topics_seen);
        for from in subscriber.state_sources().filter(|it| it.feed().is_none()) {
            let source = from.source();
            if self.roster.epoch_of(source.publisher) == Some(source.epoch) {
                let mut seen = from.topic_count();
                for (id, name) in from.state_topics_from(seen_before.get(&source.epoch).copied().unwrap_or(0)) {
                    // A name that has been declared again waits for the end of its last topic.
                    if self.table.connect(source, (id, name), &self.patterns).is_none()
                        && self.table.is_waiting(source, name)
                    {
                        seen = seen.min(id.0);
                    }
                }
                self.topics_seen.insert(source.epoch, seen);
            } else if is_running(from) {
                // A rival's streams cannot be in step, and no watch that selects one is complete.
                let names = from.state_topics_from(0).map(|(_, name)| name);
                names.for_each(|name| _ = self.table.list(source.publisher, name, &self.patterns));
            }
        }
        let forgetting = std::mem::take(&mut self.forgetting);
        let is_gone = |publisher: &str| match self.roster.lives.get(publisher) {
            Some(life) => life.is_known && life.is_alone,
            None => forgetting.iter().any(|it| it == publisher),
        };
        self.watches.values_mut().for_each(|watch| watch.unnamed.retain(|name| !is_gone(name)));
        let mut gone =
            self.slots(|it| it.source.is_none() && it.standing != Standing::Removed && is_gone(&it.publisher));
        // A life's lack of a topic that it may not publish shows nothing.
        let is_refused = |it: &Stream| {
            let from = self.roster.epoch_of(&it.publisher).and_then(|epoch| sources.get(&epoch));
            from.is_some_and(|from| !from.may_publish(&it.topic))
        };
        gone.retain(|slot| self.table.streams[*slot].merged.is_none() && !is_refused(&self.table.streams[*slot]));
        gone.into_iter().for_each(|slot| self.remove_stream(now, slot));
    }

    /// Removes a stream that may be in step.
    pub(super) fn end_stream(&mut self, now: Instant, slot: usize, cause: Lapse) {
        self.retired.extend(self.table.disconnect(slot));
        self.table.streams[slot].ends_with = Some(cause);
        self.remove_stream(now, slot);
    }

    /// No event tells of a topic that was retired before its watch began.
    fn retire_ended(&mut self, now: Instant, subscriber: &Subscriber) {
        let sources = FxHashMap::from_iter(subscriber.state_sources().map(|it| (it.source().epoch, it)));
        let has_ended = |(epoch, topic)| sources.get(&epoch).is_some_and(|from| from.has_ended(topic));
        for slot in self.slots(|it| it.source.is_some_and(has_ended)) {
            self.end_stream(now, slot, Lapse::Retired);
        }
    }

    pub(super) fn remove_stream(&mut self, now: Instant, slot: usize) {
        let is_forgotten = !self.roster.has_life_of(&self.table.streams[slot].publisher);
        self.table.unlist(slot, is_forgotten, &self.patterns);
        self.table.streams[slot].remove();
        self.note_standing(now, slot);
    }
}

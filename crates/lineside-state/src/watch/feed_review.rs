//! The part of the periodic review that is about feeds: whose topics to show, what to ask of members, and what has ended.

use std::collections::BTreeSet;
use std::time::Duration;

use compact_str::CompactString;
use lineside_proto::{Epoch, Instant, MergedFeed, StateSource, Subscriber};

use super::audit::{MOST_VERDICTS, recheck_after};
use super::feed_events::Names;
use super::feed_topic::{Feed, FeedTopic, Progress, Wish};
use super::freshness::lag_of;
use super::parts::Watches;
use super::roster::{Holder, is_given_up, is_running};
use super::stream::{SNAPSHOT_OVERHEAD_BYTES, Stream};
use super::update::{Lapse, Pace};
use super::view::Standing;

/// A feed as one review finds it.
#[derive(Clone, Copy)]
struct Survey<'a, 'b> {
    feed: MergedFeed<'a>,
    /// Its members that have been admitted and have not ended, with those first that are best to ask for a snapshot.
    members: &'b [StateSource<'a>],
    /// Those of them that have a whole state, and are level with their source.
    live: &'b [StateSource<'a>],
    first_lists: &'b [(Epoch, u32)],
    recheck_after: Duration,
}

impl Watches {
    /// Lets go of the topics that the merge no longer follows, and of the feeds that the application has forgotten or
    /// whose names plain publishers have.
    pub(super) fn follow_feeds(&mut self, now: Instant, subscriber: &mut Subscriber) {
        for name in &self.forgetting {
            let is_current = |feed: MergedFeed<'_>| {
                let lags = self.watches.keys().filter_map(|id| feed.lag_of_unnamed(now, id.subscription()));
                self.roster.has_member_of(name) && lags.min().is_some_and(|lag| lag < subscriber.behind_after())
            };
            if subscriber.merged_feeds().any(|it| it.source().publisher == name && !is_current(it)) {
                subscriber.forget_merged_feed(now, name);
                self.feeds.remove(name.as_str());
                let streams = self.table.streams.iter_mut().filter(|(_, it)| it.publisher == name);
                streams.for_each(|(_, it)| it.merged = None);
            }
        }
        let mut feeds = std::mem::take(&mut self.feeds);
        feeds.retain(|name, feed| {
            let merged = subscriber.merged_feeds().find(|it| it.source().publisher == name);
            let is_displaced = self.roster.holder_of(name) == Some(Holder::Plain);
            feed.topics.retain(|_, topic| {
                let is_wanted = merged.is_some_and(|it| it.cursor(topic.id).is_some());
                if is_displaced || !is_wanted {
                    self.let_go_of(now, topic);
                }
                is_wanted
            });
            merged.is_some()
        });
        self.feeds = feeds;
    }

    pub(super) fn review_feeds(&mut self, now: Instant, subscriber: &mut Subscriber, waiting: &BTreeSet<usize>) {
        let (mut feeds, mut wishes) = (std::mem::take(&mut self.feeds), Vec::new());
        let before = Vec::from_iter(self.watches.values_mut().map(|it| std::mem::take(&mut it.feeds).unlisted));
        for merged in subscriber.merged_feeds() {
            let name = merged.source().publisher;
            let members = subscriber.state_sources().filter(|it| it.feed() == Some(name) && it.is_current());
            let mut members = Vec::from_iter(members.filter(|it| !self.roster.has_forgotten(it.source().epoch)));
            // Desks that ask the same member share its snapshot.
            members.sort_by_key(|it| (!it.is_live(now), it.is_closed(), it.source().publisher));
            let live = members.iter().filter(|it| it.is_live(now) && !it.is_barred() && it.complete_topics().is_some());
            let (live, feed) = (Vec::from_iter(live.copied()), feeds.entry(name.into()).or_default());
            feed.first_lists.retain(|list| members.iter().any(|it| it.source().epoch == list.0));
            for from in members.iter().filter(|it| it.complete_topics().is_some() && !it.lacks_names()) {
                if feed.first_lists.iter().all(|it| it.0 != from.source().epoch) {
                    feed.first_lists.push((from.source().epoch, from.topic_count()));
                }
            }
            let shown = feed.topics.values().filter_map(|it| self.table.streams.get(it.slot?));
            let bytes = shown.map(|it| it.replica.bytes() + SNAPSHOT_OVERHEAD_BYTES).sum();
            let (first_lists, recheck_after) = (&feed.first_lists, recheck_after(bytes, live.len()));
            let survey = Survey { feed: merged, members: &members, live: &live, first_lists, recheck_after };
            for (from, hosts) in members.iter().filter_map(|it| Some((it.source(), it.hosts()?))) {
                feed.hosts.insert(from.epoch, (from.publisher.into(), hosts));
            }
            feed.hosts.drain(..feed.hosts.len().saturating_sub(MOST_VERDICTS));
            let can_answer = members.iter().any(|it| !it.is_silent());
            feed.is_busy = false;
            if self.roster.holder_of(name) != Some(Holder::Plain) {
                for (topic_name, topic) in &mut feed.topics {
                    let may_fetch = topic.slot.is_none_or(|slot| !waiting.contains(&slot));
                    self.review_topic(now, subscriber, survey, ((name, topic_name), topic), (may_fetch, &mut wishes));
                    feed.is_busy |=
                        can_answer && (topic.fetch.is_some() || (topic.slot.is_some() && !topic.is_in_step()));
                }
            }
            self.review_listing(now, subscriber, survey);
        }
        self.feeds = feeds;
        self.has_news |= !self.watches.values().map(|it| &it.feeds.unlisted).eq(&before);
        for wish in wishes {
            match wish {
                Wish::Snapshot(member, topic, since) => subscriber.want_snapshot(now, member, topic, Some(since)),
                Wish::Summary(member, topic, since) => subscriber.want_end_of_snapshot(now, member, topic, since),
                Wish::Offer(member, topic) => _ = subscriber.offer_snapshot(now, member, topic),
                Wish::GiveUp(member, topic) => subscriber.want_snapshot(now, member, topic, None),
                Wish::SkipBacklog(member, topic) => subscriber.skip_feeds_backlog(now, member, topic),
                Wish::Interrupt(topic) => subscriber.interrupt(now, topic),
            }
        }
    }

    /// Whether a member that has closed may be the only one that can give a state which the desk lacks.
    pub(super) fn is_needed_by_its_feed(&self, member: StateSource<'_>) -> bool {
        let Some(name) = member.feed().filter(|_| member.complete_topics().is_some()) else { return false };
        let mut topics = self.feeds.get(name).into_iter().flat_map(|it| it.topics.values());
        !self.roster.has_member_of(name)
            && (topics.any(|it| it.slot.is_some() && !it.is_in_step())
                || self.watches.values().any(|it| it.feeds.unlisted.contains_key(name)))
    }

    /// The list of who may publish what has changed, so keys may be those of a member that it now refuses. Has such topics
    /// compared again. If no other member is known to have held a topic's keys, they are fetched from one that may publish
    /// it. Returns the slots of the streams for which there is none.
    pub(super) fn doubt_feeds(&mut self, now: Instant, subscriber: &Subscriber) -> Vec<usize> {
        let (mut feeds, mut refused) = (std::mem::take(&mut self.feeds), Vec::new());
        let running =
            BTreeSet::from_iter(subscriber.state_sources().filter(|&it| is_running(it)).map(|it| it.source().epoch));
        let open = subscriber.state_sources().filter(|it| it.is_current() && !it.is_closed());
        let open = BTreeSet::from_iter(open.map(|it| it.source().epoch));
        for Feed { topics, hosts, .. } in feeds.values_mut() {
            for (name, topic) in topics {
                let is_refused = |epoch| {
                    hosts
                        .get(&epoch)
                        .is_some_and(|it: &(_, _)| !subscriber.would_permit(CompactString::as_str(&it.0), it.1, name))
                };
                let holders = Vec::from_iter(topic.audit.holders());
                if !hosts.keys().any(|&it| is_refused(it)) {
                    continue;
                }
                if holders.iter().all(|&it| is_refused(it)) {
                    if !hosts.keys().any(|&it| open.contains(&it) && !is_refused(it)) {
                        let is_of_refused = !holders.is_empty() || hosts.keys().all(|&it| is_refused(it));
                        refused.extend(self.slot_of(topic).filter(|_| is_of_refused));
                    } else if !holders.is_empty() {
                        topic.set_progress(Progress::Broken);
                        self.lapse_topic(now, topic, Lapse::Loss);
                    }
                }
                topic.audit.keep_only(|it| !running.contains(&it) && !is_refused(it));
                topic.began_empty_at = None;
            }
        }
        self.feeds = feeds;
        refused
    }

    /// The merge gives no more events of a topic that no subscription matches, and may drop it without a word.
    pub(super) fn drop_unwatched_topics(&mut self, now: Instant, subscriber: &mut Subscriber) {
        for feed in self.feeds.values_mut() {
            for (_, topic) in feed.topics.extract_if(.., |name, _| self.patterns.matching(name).next().is_none()) {
                topic.fetch.iter().for_each(|it| subscriber.want_snapshot(now, it.member, it.topic, None));
            }
        }
    }

    /// Notes for each watch whether it knows all the feed's topics, and removes the streams that the feed turns out to lack.
    fn review_listing(
        &mut self,
        now: Instant,
        subscriber: &Subscriber,
        Survey { feed, members, live, .. }: Survey<'_, '_>,
    ) {
        let name = feed.source().publisher;
        if members.is_empty() || self.roster.holder_of(name) == Some(Holder::Plain) {
            return;
        }
        for (&id, watch) in self.watches.iter_mut().filter(|(id, _)| self.patterns.admits(**id, name)) {
            let is_of_concern = |it: &StateSource<'_>| subscriber.may_publish(it.source().epoch, &watch.pattern);
            if !feed.has_all_state(id.subscription()) {
                let is_ready = |it: &StateSource<'_>| is_running(*it) && it.is_ready_member() && !it.is_suspect();
                let is_ready = members.iter().any(|it| is_ready(it) && is_of_concern(it));
                watch.feeds.unlisted.insert(name.to_owned(), is_ready);
            } else if live.iter().any(is_of_concern) {
                let at = feed.lag_of_unnamed(now, id.subscription()).map_or_else(Instant::default, |lag| now - lag);
                watch.feeds.note_listing(at);
            }
        }
        // They are left from a plain publisher of the feed's name, or from a merge that has ended.
        if self.has_news && self.roster.is_succeeded_by_members(name) {
            let is_left = |it: &Stream| {
                let is_unfed = it.source.is_none() && it.merged.is_none() && it.standing != Standing::Removed;
                is_unfed
                    && it.publisher == name
                    && it.views.iter().any(|it| feed.has_all_state(it.watch.subscription()))
            };
            self.slots(is_left).into_iter().for_each(|slot| self.remove_stream(now, slot));
        }
    }

    fn review_topic(
        &mut self,
        now: Instant,
        subscriber: &Subscriber,
        survey @ Survey { feed, members, .. }: Survey<'_, '_>,
        (names, topic): (Names<'_>, &mut FeedTopic),
        (may_fetch, wishes): (bool, &mut Vec<Wish>),
    ) {
        self.slot_of(topic);
        if feed.is_refused(topic.id) && topic.slot.is_some() {
            topic.set_progress(Progress::Broken);
            self.lapse_topic(now, topic, Lapse::Loss);
        } else if topic.is_in_step() {
            self.review_topic_in_step(now, subscriber, survey, (names, topic), wishes);
        } else {
            let is_offered = members.iter().any(|it| it.may_publish(names.1) && !it.is_barred());
            if is_offered && self.attach(now, names, topic).is_none() {
                topic.set_progress(Progress::Broken);
            }
            topic.review_join(now, (feed, members), (may_fetch, &mut self.pacing), wishes);
            if matches!(topic.progress, Progress::Broken) && topic.slot.is_some() && now >= topic.calm_until {
                wishes.push(Wish::Interrupt(topic.id));
            }
        }
        let Some(cursor) = feed.cursor(topic.id) else { return };
        if topic.slot.is_none() && !survey.live.is_empty() && members.iter().any(|it| it.may_publish(names.1)) {
            // It is shown as having no keys, which is no fresher than its cursor.
            let at =
                feed.lag_at(now, cursor).filter(|_| topic.is_in_step()).map_or_else(Instant::default, |lag| now - lag);
            for id in self.patterns.selecting(names.0, names.1) {
                self.watches.get_mut(&id).expect("a pattern goes with its watch").feeds.note_listing(at);
            }
        } else if let Some(slot) = topic.slot {
            let stream = &mut self.table.streams[slot];
            stream.merged.iter_mut().for_each(|it| it.reached = cursor);
            if self.pace == Pace::Latest && subscriber.counters().backlog_messages > 0 {
                wishes.extend(skip_of_backlog(now, subscriber, survey, topic, stream));
            }
            if stream.arrivals.is_some() && stream.is_in_step() {
                stream.known_until = feed.lag_at(now, cursor).map_or(stream.known_until, |lag| now - lag);
            }
        }
    }

    fn review_topic_in_step(
        &mut self,
        now: Instant,
        subscriber: &Subscriber,
        Survey { feed, members, live, first_lists, recheck_after }: Survey<'_, '_>,
        (names, topic): (Names<'_>, &mut FeedTopic),
        wishes: &mut Vec<Wish>,
    ) {
        let is_kept_up = !feed.has_closed() && members.iter().any(|it| !it.is_closed() && !is_given_up(now, *it));
        match topic.slot.map(|slot| &mut self.table.streams[slot]) {
            Some(stream) if !is_kept_up => {
                stream.has_last_state |=
                    stream.is_in_step() && members.iter().all(|it| it.is_closed() || feed.has_closed());
                self.lapse_topic(now, topic, Lapse::EpochEnded);
            }
            Some(stream) if !stream.is_in_step() => {
                stream.has_last_state = false;
                if lag_of(now, subscriber, stream).is_some_and(|lag| lag < subscriber.behind_after()) {
                    self.show(now, names, topic);
                }
            }
            // A topic with no keys and no event is shown for as long as some member has declared it.
            Some(stream) if !topic.has_changed && stream.replica.values().is_empty() => {
                let is_denied = !members.iter().any(|it| it.may_publish(names.1));
                let has_witness = live.iter().any(|it| !it.lacks_names() && (is_denied || it.may_publish(names.1)));
                if !has_witness || topic.is_declared(now, feed, members, true) {
                    topic.missing_since = None;
                } else if topic.is_gone(now, feed) {
                    self.date(now, subscriber, topic, feed.cursor(topic.id).unwrap_or((topic.run, topic.number)));
                    self.remove_topics_stream(now, topic, None);
                }
            }
            None if topic.audit.may_ask(now) && topic.is_declared(now, feed, members, false) => {
                topic.missing_since = None;
                self.show(now, names, topic);
            }
            _ => {}
        }
        if topic.slot.is_none() && self.patterns.selecting(names.0, names.1).next().is_none() {
            return;
        }
        // A member speaks only for the topics that it may publish.
        let permitted;
        let live = if live.iter().any(|it| it.is_suspect()) {
            permitted = Vec::from_iter(live.iter().copied().filter(|it| it.may_publish(names.1)));
            &permitted
        } else {
            live
        };
        for epoch in topic.review_audit(now, (feed, live), (first_lists, recheck_after), wishes) {
            let member = live.iter().find(|it| it.source().epoch == epoch).expect("only live members are compared");
            self.tell_of_difference(member.source().publisher, names.1, topic.number);
        }
        let differing = live.iter().filter(|it| topic.audit.differs(it.source().epoch)).count();
        let merged = topic.slot.and_then(|slot| self.table.streams[slot].merged.as_mut());
        let is_disputed = differing > 0 || live.iter().any(|it| topic.audit.cannot_compare(it.source().epoch));
        if merged.is_some_and(|it| std::mem::replace(&mut it.is_disputed, is_disputed) != it.is_disputed) {
            self.check_freshness_at = now;
        }
        if topic.fetch.is_some() && live.iter().any(|it| topic.audit.awaits(now, it.source().epoch)) {
            for id in self.patterns.selecting(names.0, names.1) {
                self.watches.get_mut(&id).expect("a pattern goes with its watch").feeds.is_comparing = true;
            }
        }
        if differing > 0 {
            for id in self.patterns.selecting(names.0, names.1) {
                self.watches.get_mut(&id).expect("a pattern goes with its watch").feeds.has_dispute = true;
            }
            // The member whose keys these were has gone, so those that are left have the word.
            if differing == live.len() {
                topic.set_progress(Progress::Broken);
                self.lapse_topic(now, topic, Lapse::Loss);
            }
        }
    }
}

/// Only the latest values are wanted, so a topic that is stale gives up its backlog, if a snapshot is smaller than what
/// the desk lacks of every live member.
fn skip_of_backlog(
    now: Instant,
    subscriber: &Subscriber,
    Survey { feed, live, .. }: Survey<'_, '_>,
    topic: &FeedTopic,
    stream: &Stream,
) -> Option<Wish> {
    let state_bytes = match &topic.progress {
        Progress::InStep => stream.replica.bytes(),
        Progress::Joining(join) => join.whole.map(|_| join.bytes())?,
        Progress::Broken => return None,
    };
    let own_topics = live.iter().filter_map(|it| Some((it, feed.open_topic_of(it.source().epoch, topic.id)?)));
    let (from, own) = own_topics.min_by_key(|&(from, own)| from.backlog(own))?;
    let is_stale = || lag_of(now, subscriber, stream).is_none_or(|lag| lag >= subscriber.behind_after());
    (stream.is_worth_skipping(from.backlog(own), state_bytes) && is_stale())
        .then(|| Wish::SkipBacklog(from.source().epoch, own))
}

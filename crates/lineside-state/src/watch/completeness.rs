//! Whether a watch has the state of every publisher that it needs, and telling the application so.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lineside_proto::{Epoch, Instant, Source, StateSource, Subscriber, member};

use super::freshness::{is_fresh, lag_of};
use super::outbox::Queued;
use super::parts::{LONGEST_REST, Watch, Watches};
use super::roster::{PATIENCE, is_running};
use super::stream::Stream;
use super::update::{Pace, Status, WatchId};
use super::view::Standing;

impl Watches {
    /// How far a watch can be trusted, or `None` if there is no such watch.
    pub fn status(&self, now: Instant, subscriber: &Subscriber, id: WatchId) -> Option<Status> {
        let watch = self.watches.get(&id)?;
        let streams = self.table.watched_by(id, &watch.pattern);
        let (mut publishers, mut waiting_for) = self.roll_call(watch, &streams);
        // There is no review while events wait for a slow application, and publishers may have gone since the last.
        let has_gone = |name: &mut String| {
            let has_name = |it: StateSource<'_>| it.feed().unwrap_or(it.source().publisher) == name;
            now > self.reviewed_at + LONGEST_REST
                && !subscriber.state_sources().any(|it| has_name(it) && is_running(it))
        };
        let gone = publishers.extract_if(.., has_gone).map(|name| waiting_for.push(name)).count();
        waiting_for.sort();
        let lags = streams.iter().filter_map(|it| lag_of(now, subscriber, it));
        // A topic that is not known yet lags too.
        let is_open = watch.is_open(&streams);
        let doubts = concerning(watch, &self.doubted, subscriber).chain(self.in_doubt_since).filter(|_| is_open);
        let listed_at = concerning(watch, &self.late_listings, subscriber)
            .chain(doubts)
            .chain(watch.feeds.listed_at)
            .fold(self.listed_at, Instant::min);
        let unlisted = now - if watch.covers.is_some() { listed_at } else { listed_at.max(watch.began_at) };
        // One that has hung may have had any topic to declare since.
        let suppliers = watch.suppliers.iter().filter(|it| is_open && self.roster.vouches_for(it));
        let is_listed = unlisted < subscriber.behind_after()
            && publishers.iter().chain(suppliers).all(|it| self.roster.is_live(it));
        // A poll may end before a topic begins, and until the next the application can be told nothing of its age.
        let is_withheld = self.outbox.withheld_since().is_some_and(|it| now - it >= subscriber.behind_after());
        Some(Status {
            is_complete: watch.covers.is_some() && gone == 0,
            is_fresh: is_listed
                && (self.has_heard_anybody || !watch.expected.is_empty())
                && gone == 0
                && !is_withheld
                && watch.feeds.is_sound()
                && streams.iter().all(|it| is_fresh(now, subscriber, it)),
            lag: lags.fold(unlisted, Duration::max),
            publishers,
            waiting_for,
        })
    }

    /// For an application that also takes plain messages: these expected publishers are live and keep no state, so the
    /// watches are complete without any from them. It replaces the last such list.
    pub fn set_stateless(&mut self, publishers: &[String]) {
        for watch in self.watches.values_mut().filter(|it| it.stateless != publishers) {
            watch.stateless = publishers.to_vec();
            self.has_news = true;
        }
    }

    /// Whether a watch is complete, or would be but for publishers that have closed and whose last state it has.
    pub fn has_all_state(&self, id: WatchId) -> bool {
        let Some(watch) = self.watches.get(&id).filter(|_| !self.roster.has_strangers) else { return false };
        let streams = self.table.watched_by(id, &watch.pattern);
        let has_left_all = |name: &String| {
            let mut own = streams.iter().filter(|it| it.publisher == name).peekable();
            let is_listed = !self.roster.lives.contains_key(name.as_str())
                && !self.roster.has_member_of(name)
                && !watch.unnamed.contains(name)
                && !watch.feeds.unlisted.contains_key(name)
                && !self.unreadable.contains(name);
            is_listed
                && ((watch.was_ever_complete && watch.expected.contains(name) && !self.roster.has_life_of(name))
                    || own.peek().is_some())
                && own.all(|it| it.has_last_state)
        };
        let (_, waiting_for) = self.roll_call(watch, &streams);
        watch.covers.is_some() || (!waiting_for.is_empty() && waiting_for.iter().all(has_left_all))
    }

    /// Whether a stream's first state in an epoch hid changes from after its load. It is `None` once that is forgotten.
    pub fn began_with_a_sum(&self, Source { publisher, epoch }: Source<'_>, topic: &str) -> Option<bool> {
        let stream = &self.table.streams[self.table.named(publisher, topic)?];
        stream.replica.version().filter(|it| it.0 == epoch).map(|_| stream.began_with_a_sum)
    }

    /// No watch of this stream is complete.
    pub(super) fn unsync(&mut self, slot: usize) {
        for view in &self.table.streams[slot].views {
            let watch = self.watches.get_mut(&view.watch).expect("a view goes with its watch");
            watch.covers = None;
            if self.pace == Pace::Every && watch.told.take().is_some() {
                self.outbox.push(Queued::Unsynced(view.watch));
            }
        }
    }

    /// A publisher that is only just heard delays a watch, but does not undo one that is complete without it. Nor does
    /// a list of topics that is from before both the watch and `fresh_from`.
    pub(super) fn judge_completeness(&mut self, subscriber: &Subscriber, fresh_from: Instant) {
        let listened = subscriber.listened();
        let mut streams: BTreeMap<WatchId, Vec<&Stream>> = BTreeMap::new();
        for (_, stream) in self.table.streams.iter().filter(|(_, it)| it.standing != Standing::Removed) {
            stream.views.iter().for_each(|view| streams.entry(view.watch).or_default().push(stream));
        }
        let verdicts = Vec::from_iter(self.watches.iter().map(|(id, watch)| {
            let (publishers, waiting_for) = self.roll_call(watch, streams.get(id).map_or(&[], Vec::as_slice));
            (waiting_for.is_empty() && !self.table.has_refused && !self.is_locked_out).then_some(publishers)
        }));
        self.is_holding = false;
        for (watch, covers) in self.watches.values_mut().zip(verdicts) {
            // Recordings can supply one stranger after another, so the patience is for all of them together.
            let is_new = covers.is_some() && watch.covers.is_none();
            let since = watch.held_since.unwrap_or(listened);
            watch.held_since = (is_new && self.roster.has_strangers && listened < since + PATIENCE).then_some(since);
            let listed_at = concerning(watch, &self.late_listings, subscriber).fold(self.listed_at, Instant::min);
            let is_unlisted = listed_at < watch.began_at.min(fresh_from);
            let is_comparing = watch.feeds.is_comparing && !watch.was_ever_complete;
            let is_held = is_new && (self.is_discovering || watch.held_since.is_some() || is_unlisted || is_comparing);
            watch.covers = covers.filter(|_| !is_held);
            watch.was_ever_complete |= watch.covers.is_some();
            watch.suppliers.extend(watch.covers.iter().flatten().cloned());
            watch.suppliers.retain(|name| self.roster.has_life_of(name));
            self.is_holding |= is_held;
        }
        if self.pace == Pace::Every {
            self.tell_completeness();
        }
    }

    /// The publishers of a watch that are accounted for, and those that are not.
    fn roll_call(&self, watch: &Watch, streams: &[&Stream]) -> (Vec<String>, Vec<String>) {
        let is_unkept = |it: &Stream| it.source.is_some() && self.roster.is_lacking_beside_members(&it.publisher);
        let lagging = streams.iter().filter(|it| !it.is_in_step() || is_unkept(it));
        let lagging = lagging.map(|it| it.publisher.as_str());
        let expected = watch.expected.iter().filter(|it| !watch.stateless.contains(it));
        let all = streams.iter().map(|it| it.publisher.as_str()).chain(expected.map(String::as_str));
        let naming = self.roster.naming.iter().filter(|_| watch.covers.is_none()).map(|it| it.as_str());
        let unnamed = watch.unnamed.iter().map(String::as_str).chain(naming).filter(|_| watch.is_open(streams));
        let unnamed = unnamed.filter(|name| member::feed_of(name).is_none_or(|feed| !self.roster.has_member_of(feed)));
        let unreadable = self.unreadable.iter().map(String::as_str).filter(|_| watch.expected.is_empty());
        let is_needed = |name: &str| all.clone().any(|it| it == name);
        let unlisted = watch.feeds.unlisted.iter().map(|(name, &is_ready)| (name.as_str(), is_ready));
        let unlisted = unlisted.filter(|&(name, is_ready)| (is_ready && watch.covers.is_none()) || is_needed(name));
        let needs_peers = watch.expected.is_empty() && watch.covers.is_none();
        let peers = self.unanswered_peers.iter().map(String::as_str).filter(|_| needs_peers);
        let lagging = BTreeSet::from_iter(lagging.chain(unreadable).chain(unlisted.map(|it| it.0)).chain(peers));
        let all = BTreeSet::from_iter(all.chain(unnamed).chain(lagging.iter().copied())).into_iter().map(str::to_owned);
        let is_doubted = |name: &String| {
            watch.expected.contains(name) && self.roster.doubts(name) && streams.iter().all(|it| it.publisher != name)
        };
        all.partition(|name| self.roster.vouches_for(name) && !lagging.contains(name.as_str()) && !is_doubted(name))
    }

    pub(super) fn tell_completeness(&mut self) {
        for (watch, member, alarm) in self.alarms.take().filter(|it| self.watches.contains_key(&it.0)) {
            self.outbox.push(Queued::Alarm(watch, member, alarm));
        }
        let streams = self.table.streams.iter().filter(|(_, it)| it.standing != Standing::Removed);
        let untold =
            BTreeSet::from_iter(streams.flat_map(|(_, it)| &it.views).filter(|it| !it.is_in_step()).map(|it| it.watch));
        for (&id, watch) in &mut self.watches {
            watch.told_unreadable.retain(|name| self.unreadable.contains(name));
            for name in self.unreadable.iter().filter(|name| self.patterns.admits(id, name)) {
                if watch.told_unreadable.insert(name.clone()) {
                    self.outbox.push(Queued::Unreadable(id, name.clone()));
                }
            }
            let covers = watch.covers.as_ref().filter(|_| !untold.contains(&id));
            // Until the news has been reviewed, the list may lack a publisher.
            if covers != watch.told.as_ref() && (covers.is_none() || !self.has_news) {
                watch.told = covers.cloned();
                self.outbox.push(covers.map_or(Queued::Unsynced(id), |covers| Queued::Synced(id, covers.clone())));
            }
        }
    }
}

/// The times of those epochs that may have a topic which the watch selects.
fn concerning<'a>(
    watch: &'a Watch,
    times: &'a [(Epoch, Instant)],
    subscriber: &'a Subscriber,
) -> impl Iterator<Item = Instant> + 'a {
    times.iter().filter(|it| subscriber.may_publish(it.0, &watch.pattern)).map(|it| it.1)
}

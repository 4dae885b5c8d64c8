//! Connects the members of feeds to their merges. The subscriber says which life of its name each member's topic is, and
//! a feed's stream lasts for one life.

use std::collections::{BTreeMap, BTreeSet};

use lineside_proto::member::{self, Placing};
use lineside_proto::{Instant, Source, StateSource, Subscriber, TopicId};

use super::alarms::Alarm;
use super::freshness::is_live;
use super::merge::{Credit, Merge, Shown};
use super::roster::{Holder, is_running};
use super::stream::Stream;
use super::update::{Lapse, Pace, WatchId};
use super::view::Standing;
use super::{MOST_UNNAMED, Watches};

impl Watches {
    /// Lets a feed's merge act, and tells the watches what came of it. `published_at` is that of any change that it is given.
    pub(super) fn merge(
        &mut self,
        now: Instant,
        slot: usize,
        published_at: Option<Instant>,
        act: impl FnOnce(&mut Merge, &mut Shown<'_>),
    ) {
        let (streams, Some(merge)) = (&mut self.table.streams, self.table.merges.get_mut(&slot)) else { return };
        let (standing, true_until, end) = (streams[slot].standing, streams[slot].true_until, self.outbox.end());
        act(merge, &mut Shown { slot, streams, pace: self.pace, outbox: &mut self.outbox });
        if let Some((member, number)) = merge.take_disagreement(now) {
            let (alarm, name) =
                (Alarm::Disagreement { topic: streams[slot].topic.clone(), number }, &streams[member].publisher);
            streams[slot].views.iter().for_each(|it| self.alarms.raise(it.watch, name, alarm.clone()));
            self.has_news = true;
        }
        let (has_skipped, has_moved) =
            (std::mem::take(&mut streams[slot].has_skipped), streams[slot].standing != standing);
        if has_skipped && self.pace == Pace::Every {
            streams[slot].views.iter_mut().for_each(|view| view.tell_lapse(slot, Lapse::Loss, &mut self.outbox));
            if standing == Standing::InStep {
                self.unsync(slot);
            }
        }
        if self.outbox.end() > end && (has_skipped || published_at.is_none()) {
            self.outbox.note_age(slot, true_until.max(now - self.behind_after));
            self.check_freshness_at = Instant::default();
        }
        if has_skipped || has_moved {
            self.note_standing(now, slot);
        }
        self.table.arbitrate(slot);
    }

    /// Follows each member's topics that are the present lives of their names, and no others.
    pub(super) fn follow_members(&mut self, now: Instant, subscriber: &Subscriber) {
        let followed = subscriber
            .state_sources()
            .filter(|it| self.roster.epoch_of(it.source().publisher) == Some(it.source().epoch));
        let is_held = |feed| self.roster.holder_of(feed) != Some(Holder::Plain);
        let members = Vec::from_iter(followed.filter(|it| it.feed().is_some_and(is_held)));
        for slot in Vec::from_iter(self.table.merges.keys().copied()) {
            if self.roster.holder_of(&self.table.streams[slot].publisher) == Some(Holder::Plain) {
                self.hand_over_to_plain(now, slot);
            } else if self.has_life_ended(subscriber, slot) {
                self.end_unless_awaited(now, slot);
            }
        }
        let mut unplaced: BTreeMap<WatchId, BTreeSet<String>> = BTreeMap::new();
        for &from in &members {
            let Some(feed) = from.feed() else { continue };
            let is_needed = from.is_live(now) || !members.iter().any(|it| it.feed() == Some(feed) && it.is_live(now));
            for (id, name) in from.state_topics_from(0).filter(|it| from.is_wanted(it.0)) {
                if self.follow_topic(now, subscriber, from, (id, name)) == Placing::Unknown
                    && is_needed
                    && self.table.named(feed, name).is_none()
                {
                    self.patterns
                        .selecting(feed, name)
                        .for_each(|it| _ = unplaced.entry(it).or_default().insert(feed.to_owned()));
                }
            }
        }
        for (id, watch) in &mut self.watches {
            let feeds = unplaced.remove(id).unwrap_or_default();
            self.has_news |= feeds != watch.unplaced;
            watch.unplaced = feeds;
        }
    }

    /// Feeds a member's stream from this topic, if that is its name's present life.
    pub(super) fn connect_member(
        &mut self,
        now: Instant,
        subscriber: &Subscriber,
        source: Source<'_>,
        (id, name): (TopicId, &str),
    ) -> Option<usize> {
        let Placing::In { life, .. } = subscriber.placing(source.epoch, id) else { return None };
        let feed = member::feed_of(source.publisher).filter(|_| !self.ended_lives.contains(&life))?;
        if self.roster.holder_of(feed) == Some(Holder::Plain) {
            return None;
        }
        let shown = self.table.named(feed, name).and_then(|slot| Some((slot, self.table.merges.get(&slot)?.life)));
        match shown {
            Some((_, later)) if later > life => return None,
            Some((slot, earlier)) if earlier < life => self.end_life(now, slot, Lapse::Loss),
            _ => {}
        }
        let slot = self.table.connect((source, Some((feed, life))), (id, name), &self.patterns)?;
        let shown = self.table.streams[slot].feed?;
        // They must all move to a new numbering together, or the others would cease to count.
        for fellow in self.table.merges.get(&shown)?.slots() {
            let placing = self.table.streams[fellow].source.map(|(epoch, id)| subscriber.placing(epoch, id));
            if let Some(Placing::In { numbering, .. }) = placing {
                self.credit_mut(fellow)?.numbering = numbering;
            }
        }
        let shown = &mut self.table.streams[shown];
        if shown.replica.version().is_none() && shown.views.iter().all(|it| self.watches[&it.watch].covers.is_some()) {
            shown.fresh_until = subscriber.absent_until(feed, name) + subscriber.behind_after();
        }
        self.has_news = true;
        Some(slot)
    }

    /// A member has retired its topic. That is the end of its feed's, if the subscriber says so.
    pub(super) fn retire_member(&mut self, now: Instant, subscriber: &Subscriber, (slot, feed): (usize, usize)) {
        let (has_ended, mut is_whole) = (self.has_life_ended(subscriber, feed), false);
        if has_ended {
            self.merge(now, feed, None, |merge, to| is_whole = merge.finish_with(now, slot, to));
        }
        if is_whole {
            return self.end_life(now, feed, Lapse::Retired);
        }
        self.end_stream(now, slot, Lapse::Retired);
    }

    /// Removes the streams of feeds that have no member left, and that the application or its list has let go of.
    pub(super) fn let_feeds_go(&mut self, now: Instant, subscriber: &Subscriber, forgetting: &[String]) {
        let mut deserted = Vec::new();
        for (&slot, merge) in &mut self.table.merges {
            let feed = &self.table.streams[slot];
            if forgetting.iter().any(|it| *it == feed.publisher) && !is_live(now, subscriber, feed) {
                merge.forget_numbers();
            }
            let is_forgotten =
                forgetting.iter().any(|it| *it == feed.publisher || member::feed_of(it) == Some(&feed.publisher));
            deserted.extend((merge.is_empty() && (is_forgotten || merge.is_tainted)).then_some(slot));
        }
        // Members have taken over from a plain publisher of their feed's name, and none of them has its topic.
        let is_left = |it: &Stream| {
            let mut members =
                subscriber.state_sources().filter(|from| from.feed() == Some(&it.publisher) && is_running(*from));
            self.roster.is_succeeded_by_members(&it.publisher)
                && members.all(|from| from.state_topics_from(0).all(|(_, name)| name != it.topic))
        };
        let unfed = self.slots(|it| it.source.is_none() && it.feed.is_none() && it.standing != Standing::Removed);
        deserted.extend(
            unfed.into_iter().filter(|it| !self.table.merges.contains_key(it) && is_left(&self.table.streams[*it])),
        );
        for slot in deserted {
            self.remove_stream(now, slot);
            // A publisher that has the feed's name may have been passed over.
            self.topics_seen.clear();
        }
    }

    pub(super) fn tell_of_spare(&mut self, name: &str, alarm: &Alarm) {
        let feed = member::feed_of(name).unwrap_or_default();
        let streams = self.table.merges.keys().map(|&slot| &self.table.streams[slot]).filter(|it| it.publisher == feed);
        let showing = BTreeSet::from_iter(streams.flat_map(|it| &it.views).map(|it| it.watch));
        for (&id, watch) in &mut self.watches {
            if watch.lost_members.remove(name) || showing.contains(&id) || watch.expected.iter().any(|it| it == feed) {
                self.alarms.raise(id, name, alarm.clone());
                if matches!(alarm, Alarm::SpareLost) && watch.lost_members.len() < MOST_UNNAMED {
                    watch.lost_members.insert(name.to_owned());
                }
            }
        }
        self.has_news = true;
    }

    fn follow_topic(
        &mut self,
        now: Instant,
        subscriber: &Subscriber,
        from: StateSource<'_>,
        (id, name): (TopicId, &str),
    ) -> Placing {
        let epoch = from.source().epoch;
        let (placing, slot) = (subscriber.placing(epoch, id), self.table.fed_by(epoch, id));
        let life_of = |slot: usize| Some(self.table.merges.get(&self.table.streams[slot].feed?)?.life);
        let is_misplaced = |&slot: &usize| match placing {
            Placing::In { life, .. } => life_of(slot) != Some(life),
            // It may have the last changes of the life that has just ended.
            Placing::Past => self.table.streams[slot].feed.is_none_or(|it| !self.has_life_ended(subscriber, it)),
            Placing::Unknown => true,
        };
        slot.filter(is_misplaced).into_iter().for_each(|slot| self.end_stream(now, slot, Lapse::Loss));
        if let Placing::In { numbering, .. } = placing
            && let Some(slot) =
                self.table.fed_by(epoch, id).or_else(|| self.connect_member(now, subscriber, from.source(), (id, name)))
            && let Some(credit) = self.credit_mut(slot)
        {
            let read_until = from.delivered_until(now, id);
            *credit = Credit {
                is_live: from.is_live(now) && now - read_until < subscriber.behind_after(),
                read_until,
                level_until: subscriber.level_until(epoch, read_until).unwrap_or_default(),
                numbering,
                was_loaded: from.complete_topics().is_some_and(|topics| id.0 < topics),
            };
        }
        placing
    }

    fn credit_mut(&mut self, slot: usize) -> Option<&mut Credit> {
        self.table.merges.get_mut(&self.table.streams[slot].feed?)?.credit_mut(slot)
    }

    fn has_life_ended(&self, subscriber: &Subscriber, slot: usize) -> bool {
        let feed = &self.table.streams[slot];
        self.table.merges.get(&slot).is_some_and(|it| subscriber.has_ended_life(&feed.publisher, &feed.topic, it.life))
    }

    fn end_unless_awaited(&mut self, now: Instant, slot: usize) {
        if !self.table.merges.get_mut(&slot).is_some_and(|it| it.awaits_last_changes(now)) {
            self.end_life(now, slot, Lapse::Loss);
        }
    }

    /// Removes a feed's stream, and those of its members.
    fn end_life(&mut self, now: Instant, slot: usize, cause: Lapse) {
        self.ended_lives.extend(self.table.merges.get(&slot).map(|it| it.life));
        let members = self.table.members_of(slot);
        [slot].into_iter().chain(members).for_each(|slot| self.end_stream(now, slot, cause));
    }

    /// A publisher that is no member has taken the name of a feed whose members have all gone. It inherits the keys.
    fn hand_over_to_plain(&mut self, now: Instant, slot: usize) {
        self.table.members_of(slot).into_iter().for_each(|slot| self.end_stream(now, slot, Lapse::EpochEnded));
        self.table.merges.remove(&slot);
        self.table.streams[slot].vouchers.clear();
        self.table.streams[slot].lapse(now, Lapse::EpochEnded);
        self.note_standing(now, slot);
        self.topics_seen.clear();
    }
}

//! Which epochs have a feed: finding them, ordering those of one name, and forgetting them.

use std::cmp::Reverse;
use std::net::SocketAddrV4;
use std::time::Duration;

use super::parts::Subscriber;
use super::presence::{RESERVED_NAMES, SILENT_AFTER, Standing};
use super::remote_epoch::RemoteEpoch;

use super::{changeover, impostors, members, succession, unseen_freeze};
use crate::settings::HEARTBEAT_INTERVAL;
use crate::tuning::STEP;
use crate::wire::Heartbeat;
use crate::{Epoch, Instant, Source, topic};

/// Epochs known at once. The dead may fill half the table, and the silent nearly all of it. Then they are forgotten.
const MAX_FEEDS: usize = 1024;
pub(super) const HALF_FULL: usize = MAX_FEEDS / 2;
const NEARLY_FULL: usize = MAX_FEEDS * 7 / 8;

/// In a nearly full table, those that have yet to answer are hurried if they are this many, as in a flood of forgeries.
const MANY_UNPROVEN: usize = (MAX_FEEDS - NEARLY_FULL) * 3 / 4;

/// How long an epoch that has closed and left is remembered after it was last heard.
const REMEMBER_CLOSED: Duration = Duration::from_secs(60);

impl Subscriber {
    pub(super) fn discover(
        &mut self,
        now: Instant,
        from: SocketAddrV4,
        epoch: Epoch,
        beat: &Heartbeat<'_>,
    ) -> Option<usize> {
        let refusals = if beat.bus.0 != self.bus_tag {
            &mut self.desk.counters.dropped_foreign
        } else if topic::check_name(beat.name).is_err() {
            &mut self.desk.counters.dropped_malformed
        } else if self.forgotten.get(epoch).is_some_and(|remains| remains.is_closed) {
            &mut self.desk.counters.dropped_unknown_epoch
        } else if self.slots.len() == MAX_FEEDS {
            self.turn_away(now, Source { publisher: beat.name, epoch });
            &mut self.desk.counters.dropped_table_full
        } else {
            let slot = members::free_slot(&mut self.feeds, &self.desk.merger);
            let queue = self.feeds.iter().flatten().filter_map(RemoteEpoch::transit_time).max().unwrap_or_default();
            let feed = self.feeds[slot].insert(RemoteEpoch::new(now, slot, epoch, beat, from, &mut self.desk));
            feed.survey.likely_birth = now - beat.uptime.saturating_add(queue);
            feed.life.was_found_late = now - self.reading.until() > SILENT_AFTER;
            feed.review_concern(now, &self.desk);
            self.may_greet |= feed.is_new();
            self.forgotten.get(epoch).into_iter().for_each(|remains| feed.resume(remains));
            self.slots.insert(epoch, slot);
            return Some(slot);
        };
        *refusals += 1;
        None
    }

    /// A life that finds the table full may have any topic. It gets the open notice, unless room will soon be made by
    /// dropping those that do not answer.
    fn turn_away(&mut self, now: Instant, life: Source<'_>) {
        let since = self.turned_away.take().filter(|it| now < it.end).map_or(now, |it| it.start);
        self.turned_away = Some(since..now + SILENT_AFTER);
        let is_owed = self.desk.subscriptions.owed_for(now).is_some() && !self.hearsay.is_told(life.epoch);
        if is_owed && !self.is_besieged() {
            self.hearsay.tell(life.epoch);
            self.desk.tell_of_missed(life);
        }
    }

    pub(super) fn is_besieged(&self) -> bool {
        let mut unproven = self.active_feeds().filter(|feed| feed.contact.token().is_none());
        self.slots.len() > NEARLY_FULL && unproven.nth(MANY_UNPROVEN).is_some()
    }

    pub(super) fn settle_names(&mut self, now: Instant) {
        unseen_freeze::settle(now, &mut self.feeds, &mut self.desk);
        let (mut proven, mut unproven): (Vec<_>, Vec<_>) =
            self.feeds.iter_mut().flatten().partition(|feed| feed.contact.token().is_some());
        unproven.retain(|feed| {
            // A newborn's thread may have yet to run, and to say that it has closed.
            let may_linger = feed.liveness.has_closed() || feed.liveness.beat_uptime < HEARTBEAT_INTERVAL;
            may_linger && !feed.liveness.is_silent() && feed.needs_a_turn(now, &self.desk, &[])
        });
        for feed in proven.iter_mut().filter(|feed| feed.life.standing == Standing::Pending) {
            let born_by = feed.contact.born_by();
            let is_elder = |it: &RemoteEpoch| it.contact.born_by() <= born_by || succession::was_born_before(it, feed);
            if unproven.iter().any(|other| other.name_hash == feed.name_hash && is_elder(other)) {
                feed.life.elders.await_answer(now);
            }
        }
        succession::drop_history(&mut proven);
        proven.sort_unstable_by_key(|feed| (feed.name_hash, feed.epoch));
        self.has_rivals = proven.windows(2).any(|pair| pair[0].name_hash == pair[1].name_hash);
        self.has_rivals |= changeover::settle(now, &mut proven, &mut self.desk);
        for namesakes in proven.chunk_by_mut(|a, b| a.name_hash == b.name_hash) {
            impostors::settle(now, namesakes, &mut self.desk);
            if namesakes.len() > 1 && namesakes.iter().any(|it| it.directory().wanted_count() > 0) {
                namesakes.iter_mut().for_each(|it| it.life.has_wanted_namesake = true);
            }
        }
        self.monitor.note_news();
        // Only to set the timers of the feeds that changed.
        self.each_feed(|_, _| {});
    }

    /// Drops the feeds that never answered or closed long ago, and others as far as room is short.
    pub(super) fn forget_feeds(&mut self, now: Instant) {
        self.make_room(now);
        for feed in self.dormancy.active(&self.feeds).filter(|it| !it.is_barred()) {
            match feed.life.standing {
                // One whose application gives no sign of life speaks for no topic.
                _ if feed.has_lapsed(now) => {}
                Standing::Current if !feed.liveness.is_silent() && !feed.may_lack_wanted_names() => {
                    self.orphans.release(feed.name_hash, now);
                    // Members speak for the topics of a plain publisher that had their feed's name.
                    if self.desk.merger.member(feed.streams().slot).is_some_and(|it| it.is_live) {
                        let name = crate::member::feed_of(&feed.name).unwrap_or_default();
                        self.orphans.release(xxhash_rust::xxh3::xxh3_128(name.as_bytes()), now);
                    }
                    let directory = feed.directory();
                    let has = |name: &str| directory.names_matching(name).any(|it| directory.is_wanted(it));
                    self.orphans.release_closed((feed.epoch, directory.topic_count()), has);
                }
                Standing::Closed if feed.contact.token().is_some() => {
                    self.orphans.release(feed.name_hash, feed.liveness.open_until(&feed.contact));
                }
                _ => {}
            }
        }
        let is_besieged = self.is_besieged();
        for slot in 0..self.feeds.len() {
            if self.dormancy.has(slot) {
                continue;
            }
            self.feeds[slot].iter_mut().for_each(|feed| feed.review_concern(now, &self.desk));
            let Some(feed) = &self.feeds[slot] else { continue };
            let is_useless = if feed.contact.token().is_none() {
                let is_hurried = is_besieged && now > feed.life.found_at + STEP;
                self.settle_unanswered(now, slot) || is_hurried
            } else {
                feed.life.standing == Standing::Closed
                    && feed.liveness.has_left(now)
                    && feed.liveness.quiet() > REMEMBER_CLOSED
            };
            if is_useless && (self.desk.inbox.end_of(slot).is_none() || self.slots.len() > NEARLY_FULL) {
                self.forget_feed(slot);
            }
        }
    }

    /// Ends and forgets epochs while a table is short of room: first those that are over, then those of which nothing
    /// has been told, and of each kind the one that has been quiet for longest. A rewind may still reach one that lingers.
    fn make_room(&mut self, now: Instant) {
        if self.slots.len() <= HALF_FULL && self.desk.topic_room > RESERVED_NAMES {
            return;
        }
        let proven = || {
            (0..)
                .zip(&self.feeds)
                .filter_map(|(slot, feed)| Some((slot, feed.as_ref()?)))
                .filter(|(_, feed)| feed.contact.token().is_some())
        };
        let (mut count, mut room) = (proven().count(), self.desk.topic_room);
        if count <= HALF_FULL && room > RESERVED_NAMES {
            return;
        }
        let idle = proven().filter(|(_, feed)| feed.is_over() || feed.liveness.is_silent());
        let rank = |it: &RemoteEpoch| (!it.is_over(), it.lingers(now), it.is_announced(), Reverse(it.liveness.quiet()));
        let mut idle = Vec::from_iter(idle.map(|(slot, it)| (rank(it), slot)));
        idle.sort_unstable();
        for (_, slot) in idle {
            let Some(feed) = &mut self.feeds[slot] else { continue };
            let (is_over, is_spent) = (feed.is_over(), feed.liveness.has_expired(now));
            if count > NEARLY_FULL
                || (count > HALF_FULL && ((is_over && !feed.lingers(now)) || is_spent))
                || (room <= RESERVED_NAMES && is_spent && (is_over || !feed.is_announced() || room == 0))
                || (room == 0 && is_over)
            {
                (count, room) = (count - 1, room + feed.directory().places());
                if !is_over {
                    if feed.life.standing == Standing::Current && !feed.liveness.is_leaving() {
                        let topics = feed.directory().wanted_names();
                        self.orphans.adopt(feed.name_hash, feed.liveness.beat_came_at, topics);
                    }
                    feed.end(now, &mut self.desk);
                }
                self.forget_feed(slot);
            }
        }
    }

    fn forget_feed(&mut self, slot: usize) {
        let Some(mut feed) = self.feeds[slot].take() else { return };
        let mut sink = self.desk.sink();
        let (merger, out) = sink.for_merge(self.reviewed_at);
        merger.release(slot, out);
        feed.release_pins(&mut self.monitor);
        self.departed.take_in(slot, &feed, &mut self.desk.inbox);
        let (epoch, is_proven) = (feed.epoch, feed.contact.token().is_some());
        self.slots.remove(&epoch);
        self.dormancy.wake(slot);
        self.timers.set(slot, Instant::NEVER);
        let remains = feed.discard(&mut self.desk);
        if is_proven {
            self.forgotten.keep(epoch, remains);
        }
    }
}

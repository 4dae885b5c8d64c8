//! The subscriber's timers, and its regular look at every feed.

use std::time::Duration;

use super::catch_up;
use super::catch_up::{OwnState, Signs};
use super::desk::Desk;
use super::parts::Subscriber;
use super::path::{OwnQueue, Records, Traffic};
use super::presence::{Listened, Standing, Urgency};
use super::remote_epoch::RemoteEpoch;
use crate::settings::{HEARTBEAT_INTERVAL, MANY_PUBLISHERS};
use crate::time::ms;
use crate::tuning::{SMALL_DEBT, STEP};
use crate::{Deafness, Instant, Transmit};

/// A longer break between reviews means that we were not running, which says nothing about any publisher.
const LONGEST_LISTEN: Duration = ms(200);

/// One that has had no message for so long is idle, and may let about so many heartbeats gather.
const IDLE_AFTER: Duration = ms(2000);
const HEARTBEATS_IN_A_BATCH: u32 = 20;

/// About two seconds of them.
const UNREACHABLE_AFTER_HELLOS: u32 = 20;

impl Subscriber {
    /// Runs timers, which may add events, and writes a request, if any is due, into a buffer of `max_datagram` bytes.
    pub fn poll_transmit(&mut self, now: Instant, buffer: &mut [u8]) -> Option<Transmit> {
        if now >= self.reviewed_at + STEP + self.desk.rest || self.reading.is_due() {
            self.review(now);
            self.may_greet |= self.holds_hellos;
        }
        if std::mem::take(&mut self.may_greet) {
            self.pace_greetings(now);
        }
        self.check_freshness(now);
        while let Some(slot) = self.timers.due(now) {
            let feed = self.feeds[slot].as_mut().expect("only feeds have timers");
            let transmit = feed.poll_transmit(now, &mut self.desk, &mut buffer[..self.max_request]);
            self.timers.set(slot, feed.deadline());
            if let Some(transmit) = transmit {
                self.desk.counters.count_sent(&transmit);
                return Some(transmit);
            }
        }
        let urgency = self.urgency_of_search();
        let knock = self.desk.ration.has_room(now, urgency).then(|| self.peers.poll_transmit(buffer))??;
        self.desk.ration.try_spend(now, urgency);
        self.desk.counters.count_sent(&knock);
        Some(knock)
    }

    /// For a subscriber that is ending: tells one more publisher so, until all know. It is a courtesy, which saves
    /// operators from taking this subscriber for one that hangs.
    pub fn poll_farewell(&mut self, buffer: &mut [u8]) -> Option<Transmit> {
        self.feeds.iter_mut().flatten().find_map(|feed| feed.write_farewell(&self.desk, buffer))
    }

    /// When to call [`poll_transmit`](Self::poll_transmit) again. Any other call may bring it forward.
    pub fn next_deadline(&self) -> Instant {
        let may_knock = || self.desk.ration.has_room(self.reviewed_at, self.urgency_of_search());
        let is_due = (self.peers.has_due() && may_knock()) || self.reading.is_due() || self.desk.hold.has_deferred;
        let review_at = if is_due { self.reviewed_at } else { self.reviewed_at + STEP + self.desk.rest };
        self.timers.earliest().min(review_at).min(self.monitor.due_at())
    }

    /// Whether a driver that is behind should read ahead, within the limits of [`Spooling`](crate::Spooling). A subscriber
    /// that has left all its lanes is sent only what it asks for, and steers that better by a short queue.
    pub fn should_read_ahead(&self) -> bool {
        !self.desk.swamp.has_left_all()
    }

    /// Whether a publisher that it follows flushes its messages, so that datagrams should be read as they come.
    pub fn is_hurried(&self) -> bool {
        self.is_hurried
    }

    /// The time between the turns in which its publishers send, as a mean over its messages. It is zero if none takes turns.
    pub fn usual_round(&self) -> Duration {
        self.usual_round
    }

    /// Whether the driver lets datagrams gather for milliseconds, since its machine is short of cores. Publishers learn
    /// of that with the next report, and send fewer probes if most of their subscribers do.
    pub fn note_naps(&mut self, naps: bool) {
        self.desk.naps = naps;
    }

    /// How long a driver may let datagrams gather, since only many publishers' heartbeats have come for a while.
    pub fn idle_nap(&self, now: Instant) -> Duration {
        let is_idle = !self.desk.rest.is_zero() && now - self.data_heard_at > IDLE_AFTER;
        let publishers = self.desk.counters.publishers.max(1) as u32;
        if is_idle { (HEARTBEAT_INTERVAL * HEARTBEATS_IN_A_BATCH / publishers).min(STEP) } else { Duration::ZERO }
    }

    fn review(&mut self, now: Instant) {
        let listened = (now - self.reviewed_at).min(LONGEST_LISTEN);
        let elapsed = (now - std::mem::replace(&mut self.reviewed_at, now)).max(STEP);
        let read = self.reading.take(now);
        self.dormancy.begin_review(now, listened, read);
        self.rests.begin_review(now, elapsed, read);
        let is_whole = self.rests.count() == 0 || !self.are_all_settled(now);
        let since_whole = is_whole.then(|| self.rests.begin_whole_review(read));
        if is_whole {
            self.forget_feeds(now);
        }
        self.expire_events(now);
        self.desk.hold.review();
        self.desk.ring.review();
        self.listened += read.length;
        self.desk.hears_heartbeats = read.until - self.beat_heard_at < HEARTBEAT_INTERVAL;
        self.other_formats.review(read.length);
        if let Some((since, read)) = since_whole {
            self.review_width(now, since, self.desk.rest + since.saturating_sub(elapsed), read);
        }
        let own_queue = self.desk.unread.review();
        self.note_step(now, elapsed, own_queue);
        let Desk { controller, unread, swamp, .. } = &mut self.desk;
        controller.is_behind = unread.is_long() || swamp.is_short_of_time(now) || swamp.has_left_any();
        let mut signs = Signs::default();
        let awake = self.dormancy.active_mut(&mut self.feeds).filter(|it| !self.rests.has(it.0));
        awake.for_each(|(_, feed)| feed.add_signs(now, &self.desk, &mut signs));
        signs.queue = catch_up::Queue::of_desk(self.awake_feeds().filter_map(RemoteEpoch::queue));
        signs.own = self.own_state(now, own_queue, &signs);
        self.desk.controller.review(now, signs);
        if is_whole {
            let live_bytes = self.dormancy.active(&self.feeds).map(RemoteEpoch::mending_bytes).sum::<f64>();
            self.desk.hold.mending_bytes = (live_bytes * (1.0 + self.desk.controller.speed())) as usize;
        }
        for (slot, feed) in self.feeds.iter_mut().enumerate() {
            if !self.dormancy.has(slot)
                && let Some((listened, since)) = self.rests.since_review_of(slot, listened, read)
                && let Some(feed) = feed
            {
                let rest = self.desk.rest + (since.length - read.length);
                let (listened, read) = self.dormancy.since_review_of(slot, listened, since);
                feed.review(now, listened, read, rest, &mut self.desk);
                self.timers.set(slot, feed.deadline());
            }
        }
        match since_whole {
            Some((_, read)) => self.review_whole(now, read),
            None => self.desk.groups.review(now),
        }
        self.desk.rest = self.plan_rests(now, &signs);
        let surveys_rest = self.rests.count() > 0 && self.are_all_settled(now);
        self.monitor.set_rest(now, if surveys_rest { self.rests.ends_at() - (now + STEP) } else { Duration::ZERO });
        if surveys_rest && is_whole {
            // The two then share a wake-up.
            self.monitor.survey_by(now);
        }
    }

    /// The epochs that are neither dormant nor resting.
    fn awake_feeds(&self) -> impl Iterator<Item = &RemoteEpoch> {
        let awake = self.feeds.iter().enumerate().filter(|it| !self.dormancy.has(it.0) && !self.rests.has(it.0));
        awake.filter_map(|it| it.1.as_ref())
    }

    fn are_all_settled(&self, now: Instant) -> bool {
        self.awake_feeds().all(|feed| feed.is_settled(now))
    }

    /// The work that spans all epochs. The desk has `read` all that came for so long since the last time.
    fn review_whole(&mut self, now: Instant, read: Listened) {
        if self.has_rivals
            || self.active_feeds().any(|it| {
                it.life.standing != Standing::Current || it.life.may_follow_freeze.is_some() || it.liveness.is_silent()
            })
        {
            self.settle_names(now);
        }
        self.monitor.note_news();
        self.tell_of_lapsed(now);
        self.tell_of_blackouts(now, read.until);
        let unread =
            self.dormancy.active(&self.feeds).filter(|it| it.life.ends_read.is_behind() && !it.is_past_asking(now));
        let unread = unread.map(|it| (it.contact.born_after(), it.life.ends_read.all_read_at.unwrap_or_default()));
        self.hush.review(read.until, unread);
        self.review_paths(now);
        self.desk.groups.review(now);
        // Only what has been read counts as silence.
        let mut reminders = self.roll_call.listeners_reminders(read.until);
        reminders.retain(|_| !self.is_meeting_publishers(now));
        // Each draws a query from the switch, which every host must read.
        reminders.retain(|_| self.desk.ration.try_spend(now, Urgency::Needed));
        reminders.iter_mut().for_each(|it| *it = it.naming_only(|host| self.is_kept_from(now, host)));
        self.desk.groups.remind_of_control(reminders);

        if self.rests.count() == 0 {
            self.take_stock(now);
        }
        let live = self.dormancy.active(&self.feeds).filter(|it| it.is_live());
        self.desk.inbox.notices.extend(self.hearing.review(live.map(|it| it.liveness.unheard).min(), read.length));
        self.desk.counters.deaf =
            self.hearing.deafness().map_or(0, |why| if why == Deafness::OtherKey { 2 } else { 1 });
        self.dormancy.end_review(now, &self.feeds);
    }

    /// Works out the sums over all epochs: the gauges, and this desk's share of the bus's limit on knocks and reminders.
    fn take_stock(&mut self, now: Instant) {
        let live = || self.dormancy.active(&self.feeds).filter(|it| it.is_live());
        let awaited =
            || self.dormancy.active(&self.feeds).filter(|feed| !feed.is_over() && !feed.liveness.has_expired(now));
        let audience = awaited().map(RemoteEpoch::proven_audience).max().unwrap_or(0);
        self.desk.ration.share_among(audience, awaited().count() as u32);
        self.is_hurried = live().any(|feed| feed.live.is_hurried);
        let rounds = live().map(|feed| (feed.streams().messages_per_second().max(0.0), feed.live.step.round()));
        let (rate, sum) = rounds.fold((0.0, 0.0), |all, (rate, it)| (all.0 + rate, all.1 + rate * it.as_secs_f64()));
        self.usual_round = Duration::try_from_secs_f64(sum / rate).unwrap_or_default();
        let counters = &mut self.desk.counters;
        counters.backlog_messages = live().map(|feed| feed.recovery.backlog).fold(0, u64::saturating_add);
        counters.publishers = live().count() as u64;
        counters.speed_percent = (self.desk.controller.speed() * 100.0) as u64;
        counters.on_shadows = live().filter(|feed| feed.is_on_shadows()).count() as u64;
        counters.groups = self.desk.groups.count() as u64;
        counters.silent_lanes = live().map(|feed| feed.silent_lane_count() as u64).sum();
        counters.unheard_hosts = self.roll_call.unheard(now).count() as u64;
        counters.unreachable_publishers =
            live().filter(|feed| feed.contact.unanswered_hellos() > UNREACHABLE_AFTER_HELLOS).count() as u64;
        counters.other_groups = live().filter(|feed| feed.live.has_other_groups).count() as u64;
        counters.held_bytes = self.desk.hold.bytes() as u64;
    }

    /// Lets the epochs rest that can. If all do, returns how much later than usual the next review may be.
    fn plan_rests(&mut self, now: Instant, signs: &Signs) -> Duration {
        let is_in_doubt =
            self.hearsay.seeks_any() || self.blind_since.is_some() || self.is_discovering() || self.has_rivals;
        // The rate of catch-up goes by what every epoch shows of the path.
        if self.desk.counters.publishers < MANY_PUBLISHERS as u64 || is_in_doubt || signs.has_large_debt {
            self.rests.end_all();
            return Duration::ZERO;
        }
        let mut are_all_resting = true;
        for (slot, feed) in self.dormancy.active_mut(&mut self.feeds) {
            if !self.rests.has(slot) {
                match feed.rests_until(now).filter(|&until| until > now + STEP) {
                    Some(until) => self.rests.begin(now, slot, until, feed.contact.extra_interval),
                    None => are_all_resting = false,
                }
            }
        }
        if are_all_resting { self.rests.first_ends_at() - (now + STEP) } else { Duration::ZERO }
    }

    /// Subscriptions have changed, so neither the next review nor the next survey is put off.
    pub(super) fn end_rest(&mut self, now: Instant) {
        self.monitor.set_rest(now, Duration::ZERO);
        if !self.desk.rest.is_zero() {
            self.review_soon(now);
            self.monitor.survey_by(now);
        }
    }

    /// The next review is not put off any longer.
    pub(super) fn review_soon(&mut self, now: Instant) {
        self.desk.rest = self.desk.rest.min(now - (self.reviewed_at + STEP));
    }

    /// Tells a desk that was stopped from one that is overloaded, whose steps are long because it is never done reading.
    fn note_step(&mut self, now: Instant, elapsed: Duration, own_queue: OwnQueue) {
        let Desk { controller, swamp, counters, rest, .. } = &mut self.desk;
        // A stop leaves no datagram much older than the step. Once a queue has lasted, any other is part of that.
        let is_behind =
            own_queue.if_long() > if swamp.is_short_of_time(now) { Duration::ZERO } else { elapsed * 3 / 2 };
        let was_working = is_behind || swamp.has_left_any();
        controller.note_step(now, if was_working { STEP } else { elapsed.saturating_sub(*rest) });
        swamp.end_step(now, (!controller.has_just_stopped()).then_some(elapsed), own_queue);
        let records = Records { all: counters.records_received, unwanted: counters.records_unwanted };
        let feeds = self.dormancy.active(&self.feeds).filter(|it| !it.is_over());
        swamp.review(now, own_queue.wait, records, feeds.map(|it| (it.epoch, it.live_rate())));
    }

    fn own_state(&self, now: Instant, own_queue: OwnQueue, signs: &Signs) -> OwnState {
        let Desk { swamp, hold, unread, .. } = &self.desk;
        let wanted_rate = || self.dormancy.active(&self.feeds).map(RemoteEpoch::wanted_rate).sum::<f64>();
        let is_short_of_time = swamp.is_short_of_time(now);
        OwnState {
            queue: own_queue.if_lasting(),
            wait: unread.last_wait(),
            is_short_of_time,
            is_held_up: is_short_of_time && hold.bytes() as f64 > wanted_rate() * SMALL_DEBT.as_secs_f64(),
            has_just_dropped: swamp.has_just_dropped(now),
            room: swamp.room_to_fetch(own_queue, signs.kept_debtors_rate),
        }
    }

    fn review_width(&mut self, now: Instant, elapsed: Duration, rest: Duration, read: Listened) {
        let live = self.dormancy.active(&self.feeds).filter(|feed| !feed.is_over() && !feed.liveness.is_silent());
        let heard = || live.clone().filter(|feed| feed.is_being_heard(now));
        let (bus, is_queued) =
            (live.clone().map(RemoteEpoch::bytes_per_second).sum(), heard().any(RemoteEpoch::has_queue));
        let is_late = live.clone().any(RemoteEpoch::are_merged_lanes_late);
        // Neither a pause nor a socket that stays full or overflows leaves that much.
        let is_all_read = read.length > elapsed / 2 && elapsed < STEP * 4 + rest;
        self.desk.width.review(now, elapsed, Traffic { bus, is_queued, is_late, is_all_read });
    }
}

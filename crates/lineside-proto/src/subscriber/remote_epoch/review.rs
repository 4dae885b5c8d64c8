//! The regular look at a feed's silence and lag.

use std::time::Duration;

use super::parts::{CLOCK_HELLOS, RemoteEpoch};
use crate::Instant;
use crate::settings::HEARTBEAT_INTERVAL;
use crate::subscriber::desk::Desk;
use crate::subscriber::freshness::Monitor;
use crate::subscriber::presence::{Listened, Standing};
use crate::tuning::{STANDING_QUEUE, STEP};

/// The most that drift may add to the ages of a publisher that has lately had wanted messages. It takes a hello every 5 to 10 s.
const MOST_DRIFT: Duration = Duration::from_millis(5);

impl RemoteEpoch {
    /// The regular look at silence and backlog. We have been listening for `listened` since the last,
    /// which was put off by `rest`.
    pub fn review(&mut self, now: Instant, listened: Duration, read: Listened, rest: Duration, desk: &mut Desk) {
        let (was_silent, was_stale) = (self.liveness.is_silent(), self.is_stale());
        self.liveness.review(now, listened, read, &self.contact);
        (self.contact.reviewed_at, self.contact.read_until) = (now, read.until);
        if self.liveness.is_silent() {
            self.contact.fall_back(&mut desk.rng);
        }
        self.life.elders.review(now, read.until);
        // After a rest, the part of it since the last heartbeat already counts towards a knock.
        let unheard = (read.until - self.liveness.beat_came_at).min(rest).min(read.length);
        self.review_path(now, read.length - unheard, desk);
        if !unheard.is_zero() {
            self.review_path(now, unheard, desk);
        }
        if self.life.forgoes_at.is_some_and(|at| now >= at) {
            self.forgo_rewinds(desk);
        }
        self.report_loss(now, desk);
        if self.is_over() {
            return;
        }
        let (uptime, is_silent) = (self.contact.uptime_at(now), self.liveness.is_silent());
        self.discovery.snapshots.review(
            now,
            uptime,
            (is_silent, self.recovery.catch_up.is_on_shadows()),
            &mut self.streams,
            &mut desk.sink(),
        );
        self.wake_at = self.wake_at.min(self.discovery.snapshots.deadline());
        if self.liveness.is_leaving() && self.contact.unanswered_hellos() > CLOCK_HELLOS {
            self.give_up_on_clock(now, desk);
        }
        if self.is_done(now, desk) {
            return self.end(now, desk);
        }
        if self.life.standing == Standing::Current && !self.liveness.has_expired(now) {
            (self.life.leaves_open_at, self.notices.has_told_of_unnamed) = (now, false);
        }
        if self.life.standing == Standing::Current && self.liveness.has_expired(now) {
            if now >= self.life.leaves_open_at {
                self.leave_open(now, desk);
            }
            // The dead make room for the living. A heartbeat would tune it again.
            if !desk.groups.has_lane_room() {
                self.live.leave_all(&mut desk.groups);
            }
        } else if self.life.standing == Standing::Current {
            self.expire_by_own_clock(now, desk);
            let (lacks_names, (subscriptions, _, mut sink)) = (self.may_lack_wanted_names(), desk.for_names());
            self.streams.give_up_old_holes(
                now,
                &self.survey.clock,
                (lacks_names, subscriptions),
                &mut self.recovery.stalls,
                &mut sink,
            );
        }
        if self.contact.token().is_some() {
            self.name_overdue(now, desk);
        }
        if self.liveness.is_silent() && desk.hold.is_crowded() {
            self.streams.abandon_assemblies(&mut desk.hold);
        }
        self.make_room_for_heartbeats(now, desk);
        let is_fetching = self.recovery.catch_up.is_fetching() && self.streams.have_holes();
        let is_asking = is_fetching
            || self.discovery.lookup.is_waiting()
            || self.discovery.locator.is_waiting()
            || self.discovery.questions.is_waiting();
        let quiet =
            self.liveness.quiet().saturating_sub(self.contact.extra_interval.saturating_sub(HEARTBEAT_INTERVAL));
        self.request_timeout.review(is_asking, read.length, quiet);
        if self.request_timeout.has_expired() && desk.hold.is_crowded() {
            self.streams.abandon_stuck_assemblies(&mut desk.hold);
        }
        if self.live.silent_lanes.is_due(now) {
            self.cure_silent_lanes(now, desk);
        }
        #[cfg(test)]
        {
            self.reviews += self.streams.awake().take(1).count();
        }
        let has_resumed = self.streams.resume_parked(&mut desk.hold);
        // A start troubles all the desks of a crowd alike, and those that have greeted the publisher speak for the rest.
        if self.contact.is_pausing() && !self.is_calm(desk) && !(self.has_crowd() && self.contact.is_unreported()) {
            self.contact.end_pause(now);
        }
        if self.contact.is_pausing() && self.streams.wanted().next().is_some() {
            let for_traffic = if self.streams.messages_per_second() > 0.0 { MOST_DRIFT } else { Duration::MAX };
            self.contact.keep_ages_within(now, for_traffic.min(desk.subscriptions.shortest_max_age() / 10));
        }
        self.review_catch_up(now, desk);
        if has_resumed || self.liveness.is_silent() != was_silent || self.is_stale() != was_stale {
            self.follow_up(now, desk);
        }
    }

    /// Heartbeats say what has expired. If a full path crowds out any page of them, its lanes give way for a few
    /// beats. Once notices may soon be due, so do those of the other feeds.
    fn make_room_for_heartbeats(&mut self, now: Instant, desk: &mut Desk) {
        let is_full = desk.controller.loss.is_hopeless(now)
            || (self.recovery.catch_up.delay.possible_queue() > STANDING_QUEUE && desk.controller.loss.is_heavy());
        let is_crowded_out = is_full && self.is_unlisted() && self.is_being_heard(now);
        let lacks_forecast = is_full && self.is_unlisted() && self.recovery.forecast_due_at != Instant::NEVER;
        if lacks_forecast || (is_crowded_out && self.recovery.catch_up.fetching_for(now) > self.liveness.window() / 2) {
            desk.makes_room_until = now + STEP * 2;
        }
        if is_crowded_out || now < desk.makes_room_until || desk.swamp.has_left(self.epoch) {
            self.live.lanes.leave_all(&mut desk.groups);
            self.live.tuned_at = now;
        }
    }

    /// Nothing that it sent before can be repaired now. But it may be only cut off, so it does not end, and stays behind.
    fn leave_open(&mut self, now: Instant, desk: &mut Desk) {
        self.tell(desk);
        self.give_up_on_clock(now, desk);
        let (heard_at, edge) = (self.liveness.beat_came_at, now - self.liveness.window());
        let is_all_named =
            self.streams.expire(&self.contact, desk.subscriptions.first_join(), heard_at, edge, &mut desk.sink());
        self.streams.let_go_of_finished(&mut desk.hold);
        self.life.leaves_open_at = if is_all_named { Instant::NEVER } else { now };
        self.give_up_unnamed(now, desk);
    }

    /// Its topics are current unless the next survey finds them behind.
    pub fn release_pins(&mut self, monitor: &mut Monitor) {
        self.survey.release(&mut self.streams, monitor);
    }

    /// Shows the monitor how far each of its streams lags. If it is over, its topics stay behind while it `awaits_names`
    /// of a successor, which may have old messages on them.
    pub fn survey(&mut self, now: Instant, awaits_names: bool, monitor: &mut Monitor, desk: &mut Desk) {
        if self.is_over() && self.survey.is_spent() {
            return;
        }
        if self.survey.is_pinned() && self.is_long_dead(now) {
            return self.survey.pinned_lag(now).into_iter().for_each(|lag| _ = monitor.weigh(lag));
        }
        self.survey.unpin();
        self.survey.update(now, self.is_over() && !awaits_names, &mut self.streams, &desk.inbox, monitor);
        let (unnamed, notices) =
            (self.lag_of_unnamed(now, |lag| monitor.is_near(lag), &desk.subscriptions), &mut desk.inbox.notices);
        let unnamed = unnamed.max(self.lapse_of_unnamed(now, &desk.subscriptions));
        desk.counters.behind_notices += self.survey.report(now, &mut self.streams, unnamed, (monitor, notices));
        if self.is_long_dead(now) && unnamed.is_none() {
            self.reckon_debt(now);
            self.survey.pin();
        }
    }

    /// The same between two surveys, for those that have fallen due.
    pub fn look_at_near(&mut self, now: Instant, monitor: &mut Monitor, desk: &mut Desk) {
        desk.counters.behind_notices +=
            self.survey.report_near(now, &mut self.streams, (monitor, &mut desk.inbox.notices));
    }

    /// If it has closed while its application gave no sign of life, the lag of its topics.
    pub fn lapse_at_close(&self, now: Instant) -> Option<Duration> {
        let is_shown = self.life.standing == Standing::Closed && self.is_announced() && !self.survey.is_merged;
        is_shown.then(|| self.survey.lapse(now))?
    }

    /// Whether it has had all its open notices, and only a datagram, a subscription or its end can change its streams.
    pub fn is_long_dead(&self, now: Instant) -> bool {
        self.life.standing == Standing::Current
            && self.life.leaves_open_at == Instant::NEVER
            && self.liveness.has_expired(now)
    }

    /// The worst lag of the wanted topics that match.
    pub fn lag_of(&self, now: Instant, pattern: &str) -> Option<Duration> {
        self.survey.worst_lag(now, pattern, &self.streams)
    }
}

//! A feed's backlog, and the fetches that pay it.

use std::time::Duration;

use super::parts::RemoteEpoch;
use crate::subscriber::catch_up::{self, Plight, Signs};
use crate::subscriber::desk::Desk;
use crate::subscriber::presence::Standing;
use crate::time::{Nanos, ms};
use crate::tuning::{LANES_FIRST, LEAST_FEED, ROUND_TRIPS_IN_HOLD, STEP};
use crate::wire::{BASE_DATAGRAM, Body, Tag, Verdict};
use crate::{Instant, Position, TopicId, TopicKind};

/// A debt of this part of the window would begin to expire during a slow start.
const AT_THE_EDGE: f64 = 0.9;

/// A closed life in a row of several is asked this often, and so many times, for what it owes.
const FETCH_AHEAD_EVERY: Duration = ms(100);
const FETCHES_AHEAD: u32 = 8;

/// That is, if it owes no more than this, or the desk seldom polls.
const MOST_FETCHED_AHEAD: f64 = 256_000.0;

/// Lanes that bring nothing for this long, to a desk without multicast, are not being copied for it.
const NO_COPIES_AFTER: Duration = ms(250);

impl RemoteEpoch {
    /// Works out what it is owed, and how busy it is.
    pub(super) fn reckon_debt(&mut self, now: Instant) {
        if self.is_over() || self.survey.is_pinned() {
            return;
        }
        #[cfg(test)]
        {
            self.reckonings += 1;
        }
        self.recovery.backlog = self.streams.backlog().messages;
        let rate = self.streams.messages_per_second() * self.recovery.message_bytes;
        let least = self.recovery.catch_up.least_rate(now, self.recovery.backlog_bytes(), rate);
        self.recovery.catch_up.wanted_rate = rate.max(least);
        self.recovery.catch_up.whole_rate = self.bytes_per_second().max(least);
    }

    /// Ends a step for its path, and tells the desk's controller of it. One that cannot be fetched from has no say.
    pub fn add_signs(&mut self, now: Instant, desk: &Desk, signs: &mut Signs) {
        self.reckon_debt(now);
        if desk.controller.has_just_stopped() && !desk.controller.runs_in_fits() {
            self.live.calm.forget_depth();
        }
        let debt = self.recovery.backlog_bytes();
        let only_stalls = desk.width.only_stalls(now);
        self.recovery.catch_up.note_room(now, desk.width.bottleneck.room(), only_stalls);
        self.live.backoff.answers = only_stalls.then(|| self.live.backoff.answers.unwrap_or_default());
        let may_be_full = desk.controller.is_surely_full(now)
            || desk.controller.runs_in_fits()
            || desk.swamp.has_overflowed_lately(now)
            || desk.swamp.has_left_any();
        self.recovery.catch_up.note_stalls(now, only_stalls, may_be_full);
        self.recovery.catch_up.depth = self.live.calm.depth().get();
        self.recovery.catch_up.is_off_lanes = desk.swamp.has_left(self.epoch);
        self.recovery.catch_up.lacks_multicast = self.path.needs().lacks_multicast;
        if self.recovery.catch_up.review_delay(now, &desk.controller, signs) {
            self.live.calm.start_afresh(now);
            self.contact.note_longer_route(self.recovery.catch_up.delay.detour());
            self.live.backoff.round_trip = self.contact.round_trip();
        }
        let jitter = self.recovery.catch_up.delay.disorder.max(self.recovery.catch_up.delay.jitter());
        self.live.calm.jitter = Nanos::of(jitter);
        self.live.backoff.reorders = self.recovery.catch_up.delay.disorder > STEP / 2;
        self.contact.way_back.allow_for(jitter.max(self.contact.pace.request_delay()));
        if (self.recovery.catch_up.delay.has_widened && self.contact.round_trip() > STEP)
            || (desk.controller.has_widened() && self.contact.way_back.is_full())
        {
            self.contact.measure_afresh(now);
            self.discovery.lookup.ask_again(now);
            self.discovery.locator.ask_again(now);
        }
        if !self.is_over() && !self.liveness.is_silent() {
            self.recovery.catch_up.add_signs(now, (desk.controller.step(), self.contact.round_trip()), debt, signs);
        }
    }

    /// The queue that `add_signs` found, if it is being fetched from.
    pub fn queue(&self) -> Option<catch_up::Queue> {
        self.recovery.catch_up.queue().filter(|_| !self.is_over() && !self.liveness.is_silent())
    }

    pub fn is_on_shadows(&self) -> bool {
        self.recovery.catch_up.is_on_shadows()
    }

    /// What it sends while a loss is mended.
    pub fn mending_bytes(&self) -> f64 {
        let time = if self.is_stale() { Duration::ZERO } else { self.contact.round_trip() * ROUND_TRIPS_IN_HOLD };
        self.recovery.catch_up.wanted_rate * time.as_secs_f64()
    }

    /// The bytes a second that a speed of 1 stands for.
    pub fn wanted_rate(&self) -> f64 {
        self.recovery.catch_up.wanted_rate.max(LEAST_FEED)
    }

    /// The bytes a second of the wanted messages that it is publishing.
    pub fn live_rate(&self) -> f64 {
        self.streams.messages_per_second().max(0.0) * self.recovery.message_bytes
    }

    /// Of all its messages, wanted or not.
    pub fn bytes_per_second(&self) -> f64 {
        self.streams.routes().total_rate() * self.recovery.message_bytes
    }

    pub fn want_snapshot(&mut self, now: Instant, topic: TopicId, since: Option<u64>, desk: &mut Desk) {
        if self.life.standing == Standing::Current && self.directory().kind(topic) == TopicKind::State {
            let base = self.directory().stream_of(topic).map(|_| self.directory().base_of(topic));
            let since = since.zip(base).map(|(since, base)| if self.is_member() { since } else { since + base });
            self.discovery.snapshots.set(now, topic.snapshots(), since, &mut self.streams, &mut desk.sink());
            self.wake_at = now;
        }
    }

    /// It is one of a row of lives that take turns. If it has closed and owes no backlog, that is asked for now, and held
    /// until its turn. Otherwise a desk would spend two round trips on each.
    pub fn fetch_ahead(&mut self, now: Instant, desk: &Desk) {
        let is_due = now >= self.recovery.fetch_ahead.due_at()
            && (desk.controller.runs_in_fits() || self.recovery.fetch_ahead.attempts() < FETCHES_AHEAD);
        if !is_due || !self.liveness.is_leaving() || self.recovery.catch_up.is_fetching() {
            return;
        }
        let owed = self.streams.lacking_ahead(&self.contact).map(|(_, it)| it.unheard_of() - it.next().seq);
        let bytes = owed.fold(0, u64::saturating_add) as f64 * self.recovery.message_bytes;
        if bytes > 0.0
            && (desk.controller.runs_in_fits() || bytes <= MOST_FETCHED_AHEAD)
            && desk.hold.bytes() < desk.hold.limit_bytes() / 4
        {
            (self.recovery.is_fetch_ahead_due, self.wake_at) = (true, now);
            self.recovery.fetch_ahead.sent(now, FETCH_AHEAD_EVERY / 2);
        }
    }

    /// Names the backlog as lost if it can never be paid, so that the desk is current again.
    fn review_hopeless_debt(&mut self, now: Instant, desk: &mut Desk) {
        // A member's feed may come from another member, and a silent publisher has nothing newer.
        let may_shed = self.recovery.catch_up.has_large_debt && !self.liveness.is_silent() && !self.survey.is_merged;
        let lag = if may_shed { self.streams.lag_of_backlogs(self.contact.uptime_at(now)) } else { Duration::ZERO };
        let (window, unheld) = (self.liveness.window(), desk.counters.records_unheld);
        let plight = Plight { lag, window, unheld, is_off_lanes: desk.swamp.has_left(self.epoch) };
        if self.recovery.shedding.review(now, plight, || self.streams.count_expired()) {
            self.streams.shed_backlogs(&mut desk.sink());
            self.recovery.catch_up.hurry(now);
        }
    }

    pub(super) fn review_catch_up(&mut self, now: Instant, desk: &mut Desk) {
        self.review_hopeless_debt(now, desk);
        if !self.recovery.is_slight {
            self.recovery.catch_up.review(now, &desk.controller);
        }
        self.live.lanes.is_hopeless = desk.controller.loss.is_hopeless(now);
        self.live.lanes.are_holes_fetched = desk.controller.runs_in_fits() && self.recovery.catch_up.has_large_debt;
        if !self.recovery.catch_up.is_on_shadows() {
            self.live.shadows.leave_all(&mut desk.groups);
        }
        self.live.shadows.leave_by(now, &mut desk.groups);
        let has_verdict = self.live.review_price(now, &self.recovery, desk);
        self.contact.pace.is_complaining = self.live.vote.get() != Verdict::Content;
        let has_news = self.live.lanes.leave_by(now, &mut desk.groups)
            || (self.live.is_cheapest() && desk.width.get() != self.live.width);
        if has_verdict || (has_news && !self.contact.reports_seldom() && !self.contact.is_unreported()) {
            self.contact.report_soon(now);
        }
        self.wake_at = self.wake_at.min(self.recovery.catch_up.deadline()).min(self.contact.hello_due_at());
    }

    pub(super) fn write_fetch_ahead(&mut self, now: Instant, token: Tag, desk: &mut Desk, buffer: &mut [u8]) -> usize {
        let lacking = Vec::from_iter(self.streams.lacking_ahead(&self.contact).map(|(id, it)| (id, it.due())));
        let mut fetch = self.recovery.catch_up.fetch(now, token, &desk.controller, &mut desk.rng);
        (fetch.can_share, fetch.interval) = (false, FETCH_AHEAD_EVERY);
        let mut writer = Body::Fetch(fetch).start(self.epoch, buffer);
        _ = catch_up::wants(&lacking, self.streams.all()).all(|want| writer.try_put(&want));
        writer.finish()
    }

    /// Whether one packet of a thin feed would pay it, over a path that shows no want of room. Delay alone shows none, since
    /// it may be a wait for a core at either end.
    fn is_debt_slight(&mut self, now: Instant, desk: &Desk) -> bool {
        let is_full = desk.controller.loss.is_heavy()
            || desk.width.bottleneck.room().is_some()
            || self.contact.way_back.is_full();
        if is_full || self.bytes_per_second() >= LEAST_FEED || self.recovery.catch_up.is_on_shadows() {
            return false;
        }
        self.reckon_debt(now);
        self.recovery.backlog_bytes() <= BASE_DATAGRAM as f64
    }

    /// A request takes a round trip of the window, and any change of speed another.
    fn is_new_debt_at_the_edge(&mut self, now: Instant, was_fetching: bool) -> bool {
        let round_trip = self.contact.last_trip;
        if was_fetching && self.recovery.catch_up.fetching_for(now) + STEP * 4 >= round_trip {
            return false;
        }
        self.reckon_debt(now);
        let in_transit = (round_trip * 2).div_duration_f64(self.liveness.window());
        self.recovery.catch_up.needed_speed(self.recovery.backlog_bytes()) + in_transit > AT_THE_EDGE
    }

    pub(super) fn space_fetches(&mut self) {
        let least = if self.recovery.is_slight { STEP } else { Duration::ZERO };
        self.recovery.catch_up.asked_spacing = self.contact.pace.spacing().max(least);
    }

    pub(super) fn poll_fetch(&mut self, now: Instant, token: Tag, desk: &mut Desk, buffer: &mut [u8]) -> Option<usize> {
        if now < self.recovery.catch_up.deadline() {
            return None;
        }
        let answer_time = (LANES_FIRST + (self.contact.round_trip() + self.live.backoff.delay) * 4).min(STEP * 2);
        // Where any packet may be held up, a second try is better than a wait for the first.
        let for_lanes = self.live.lanes.longest_backoff(now, &self.live.backoff);
        let patience = answer_time + if self.live.backoff.reorders { Duration::ZERO } else { for_lanes };
        // A repair that was multicast may be waiting behind other datagrams, but only for a gap that its lane still awaits.
        let patience =
            patience + desk.unread.wait().min(self.live.lanes.longest_wait(now)) + self.contact.pace.spacing();
        let was_fetching = self.recovery.catch_up.is_fetching();
        let was_answered = self.recovery.catch_up.unanswered_since().is_none_or(|at| at > self.recovery.fetched_at);
        let mut lacking = self.recovery.catch_up.poll(
            now,
            &self.streams,
            if desk.controller.runs_in_fits() { Duration::ZERO } else { patience },
            self.live.backoff.time_for_stalls(),
        );
        // A desk that gets no copies will lack what has been published since the heartbeat, too.
        let lanes_heard = || self.live.lanes.iter().map(|lane| lane.newest_sent_at()).max().unwrap_or_default();
        if self.path.needs().lacks_multicast
            && self.recovery.catch_up.latest.saturating_sub(lanes_heard()) > NO_COPIES_AFTER
        {
            lacking.iter_mut().for_each(|(_, until)| *until = Position::END);
        }
        if !lacking.is_empty() && !self.live.is_cheapest() {
            let is_at_the_edge = self.is_new_debt_at_the_edge(now, was_fetching);
            desk.controller.skip_slow_start(now, is_at_the_edge, self.recovery.catch_up.delay.mean_wait);
        }
        // A long round trip slows a backlog's start, and may have been measured in the queue that caused it.
        if !was_fetching && !lacking.is_empty() && self.contact.round_trip() > STEP * 4 {
            self.reckon_debt(now);
            if !self.recovery.catch_up.is_small(self.recovery.backlog_bytes()) {
                self.contact.measure_afresh(now);
            }
        }
        let shadows = lacking.iter().map(|&(stream, _)| self.streams.shadow_of(stream));
        let mut shadows: Vec<_> = shadows.filter(|&shadow| desk.groups.can_join_as_shadow(shadow)).collect();
        let has_shadows = !shadows.is_empty();
        shadows.retain(|_| self.recovery.catch_up.is_on_shadows());
        self.live.shadows.tune_to(now, shadows, true, &mut desk.groups);
        // A last, empty fetch gives its share to the others. A slight debt has taken none.
        if lacking.is_empty() && (std::mem::take(&mut self.recovery.is_slight) || !was_fetching) {
            return None;
        }
        self.recovery.is_slight = !lacking.is_empty() && self.is_debt_slight(now, desk);
        self.space_fetches();
        let mut fetch = self.recovery.catch_up.fetch(now, token, &desk.controller, &mut desk.rng);
        fetch.is_slight = self.recovery.is_slight;
        fetch.can_share &= has_shadows && !fetch.is_slight;
        // A replay comes through another socket, so it does not show that what was sent on a shadow before it is lost.
        if fetch.is_on_shadows && desk.unread.may_be_any() {
            fetch.echo = fetch.echo.min(self.live.multicast_echo);
        }
        fetch.echo = self.recovery.catch_up.limit_echo(fetch.echo, desk.unread_replays());
        fetch.is_congested |= self.live.is_cheapest() && self.live.calm.has_had_queue(now, true);
        fetch.is_congested &= self.recovery.catch_up.would_give_way(&desk.controller);
        if desk.controller.runs_in_fits() {
            (fetch.can_share, fetch.interval) = (false, self.recovery.catch_up.interval_in_fits);
        }
        let mut writer = Body::Fetch(fetch).start(self.epoch, buffer);
        let most = self.recovery.catch_up.most_holes().max(lacking.len());
        let mut wants = catch_up::wants(&lacking, self.streams.all());
        if wants.by_ref().take(most).take_while(|want| writer.try_put(want)).count() < lacking.len() {
            self.recovery.catch_up.go_on_soon(now, &desk.controller);
        }
        // A full socket leaves thousands of small holes, and says nothing against the path. But each fetch costs its
        // publisher dearly, so they follow quickly only while both ends keep up.
        let keeps_up = was_answered && !desk.unread.may_be_any();
        if desk.swamp.has_overflowed_lately(now) && keeps_up && wants.next().is_some() {
            self.recovery.catch_up.hurry(now + STEP / 8);
        }
        self.recovery.catch_up.last_bytes = writer.finish();
        Some(self.recovery.catch_up.last_bytes)
    }
}

//! A feed's live data: packets on lanes, and what they show of the path.

use std::time::Duration;

use super::parts::RemoteEpoch;
use crate::Instant;
use crate::settings::HEARTBEAT_INTERVAL;
use crate::subscriber::catch_up::Channel;
use crate::subscriber::desk::Desk;
use crate::subscriber::live::{Symptoms, Workbench};
use crate::subscriber::presence::Standing;
use crate::time::ms;
use crate::tuning::{CAUTIOUS_BACKOFF, LARGE_AUDIENCE, LONGEST_OUTAGE, STANDING_QUEUE, STARVED_SPEED};
use crate::wire::{Body, LaneHeader, List, Reader, Record};

/// A packet that is later than this, and a round trip, may have waited for a router's processor.
const BY_A_TREE: Duration = ms(100);

/// A desk is starved if it cannot pay its debt in one part in so many of the window.
const PAID_IN_PART_OF_WINDOW: f64 = 3.0;

impl RemoteEpoch {
    /// Otherwise what is known of its rates and its path may be out of date.
    pub fn is_being_heard(&self, now: Instant) -> bool {
        !self.is_over() && self.lanes.iter().any(|lane| now - lane.heard_at() < HEARTBEAT_INTERVAL * 3)
    }

    pub fn are_merged_lanes_late(&self) -> bool {
        self.is_merged && self.came_late && !self.is_stale()
    }

    pub fn has_queue(&self) -> bool {
        self.catch_up.delay.queue() > STANDING_QUEUE
    }

    /// Says whether its verdict on the lanes' price is news.
    pub(super) fn review_price(&mut self, now: Instant, desk: &mut Desk) -> bool {
        let controller = &desk.controller;
        if self.is_being_heard(now) && (self.has_queue() || controller.loss.is_proven_heavy()) {
            self.calm.note_full(now);
        }
        if self.has_queue() {
            self.calm.note_queue(now);
        }
        if controller.loss.is_heavy() || (self.is_cheapest && controller.is_in_policed_crowd(now)) {
            self.calm.note_trouble(now, &mut desk.rng);
        }
        // Catch-up gives way to a queue, so one that outlasts it is the lanes' own.
        let is_slight = controller.greatest_speed() <= STARVED_SPEED;
        if !is_slight {
            self.calm.end_spell();
        }
        let needed = self.catch_up.needed_speed(self.backlog as f64 * self.message_bytes) * PAID_IN_PART_OF_WINDOW;
        let is_starved = self.catch_up.is_fetching() && controller.is_congested(now) && controller.speed() < needed;
        // Quick lanes would leave a crowd that keeps meeting a policer no room at all.
        let is_policed = controller.is_in_policed_crowd(now) && controller.is_congested(now);
        let symptoms = Symptoms {
            is_cheapest: self.is_cheapest,
            is_making_up: self.is_making_up,
            is_congested: self.calm.is_congested(now),
            is_starved: is_starved || is_policed,
            loss: controller.loss.recent(),
            has_backlog: self.catch_up.has_large_debt
                || is_policed
                || (self.is_making_up && self.catch_up.is_fetching()),
            is_lossy: controller.loss.is_heavy_by_nature(),
            is_hopeless: controller.loss.is_hopeless(now),
        };
        self.vote.review(now, symptoms)
    }

    #[inline]
    pub(super) fn receive(&mut self, now: Instant, records: List<'_, Record<'_>>, desk: &mut Desk) {
        self.liveness.note_records(now, desk.came_at);
        // It lives, so its open notice no longer stands in for `Behind`.
        self.notices.has_told_of_unnamed &= self.standing != Standing::Current;
        let unheld = desk.counters.records_unheld;
        if self.streams.receive(records, &mut desk.sink()) {
            self.catch_up.wake(now);
        }
        // What was dropped for want of room is overdue at once.
        if desk.counters.records_unheld > unheld && !self.catch_up.is_fetching() {
            self.catch_up.hurry(now);
        }
        self.wake_at = self.wake_at.min(self.catch_up.deadline());
    }

    /// Takes note of a time that the publisher has put in a packet.
    #[inline]
    pub(super) fn hear_time(&mut self, now: Instant, sent_at: Duration, channel: Channel, desk: &mut Desk) {
        if !matches!(channel, Channel::Unicast) {
            self.multicast_echo = self.multicast_echo.max(sent_at);
        }
        if self.catch_up.hear(now - desk.idle_wait, sent_at, channel) {
            desk.width.bottleneck.note_wait();
        }
    }

    /// Shows a packet to its lane or shadow, and delivers what parity recovers by it.
    #[inline]
    pub(super) fn hear_on_lane(&mut self, now: Instant, header: &LaneHeader, body: &Body<'_>, desk: &mut Desk) {
        self.contact.note_arrival(desk.came_at, header.sent_at);
        let is_shadow = desk.groups.is_shadow(header.group);
        // A resend may have come by unicast, ahead of what waits in the other socket.
        if !matches!(body, Body::Resend(_)) {
            self.hear_time(now, header.sent_at, if is_shadow { Channel::Shadows } else { Channel::Lanes }, desk);
            if is_shadow && matches!(body, Body::Data(_)) {
                self.catch_up.fetched_delay.hear(now - desk.idle_wait, header.sent_at, Duration::ZERO);
            }
        }
        let lanes = if is_shadow { &mut self.shadows } else { &mut self.lanes };
        if let Body::Data(data) = body {
            self.backoff.for_parity = data.patience.min(CAUTIOUS_BACKOFF);
        }
        let Desk { ring, rng, counters, controller, .. } = desk;
        let bench = &mut Workbench { backoff: self.backoff, ring, rng, counters, is_outage: false };
        let gap_end = header.number + u64::from(!matches!(body, Body::Data(_) | Body::Resend(_)));
        lanes.returned_at = self.catch_up.returned_at;
        let (missed_elsewhere, nak_at) = lanes.follow_trail(now, header, gap_end, bench);
        self.wake_at = self.wake_at.min(nak_at);
        let Some(lane) = lanes.hear_on(header.group) else { return };
        if let Some(has_tree) = &mut lane.has_tree {
            let delay = self.contact.uptime_at(now - desk.idle_wait).saturating_sub(header.sent_at);
            if std::mem::replace(has_tree, delay <= self.contact.round_trip() + BY_A_TREE) != *has_tree {
                self.contact.report_soon(now);
                self.wake_at = self.wake_at.min(self.contact.hello_due_at());
            }
        }
        let was_away = lane.newest_sent_at() < self.catch_up.returned_at;
        let was_long_away = was_away && header.sent_at > lane.newest_sent_at() + LONGEST_OUTAGE * 2;
        // An outage leaves a gap in every lane, and is still one event.
        let is_fresh = missed_elsewhere > 0 || lane.newest_sent_at() >= self.last_gap_at;
        let spans_silence = lane.newest_sent_at() < self.silent_until;
        if !is_shadow && !matches!(body, Body::Resend(_)) && self.calm.ends_silence(header.sent_at) {
            self.silent_until = header.sent_at;
        }
        let mended = bench.counters.packets_mended;
        let missed = match body {
            Body::Data(data) | Body::Resend(data) => lane.hear_data(now, data, bench),
            _ => lane.hear_probe(now, header, bench),
        };
        // Many may be back from the same cut, and a copy for each by the fast path would go at no speed of theirs.
        if was_long_away && missed > Some(2) && self.catch_up.audience >= LARGE_AUDIENCE {
            lane.give_up();
        }
        let was_overtaken = bench.counters.packets_mended > mended && matches!(body, Body::Data(_));
        if was_overtaken {
            controller.loss.count_overtaken();
        }
        let missed = if missed_elsewhere > 0 { Some(missed.unwrap_or(0) + missed_elsewhere) } else { missed };
        let is_new_gap = is_fresh && missed > Some(0);
        if is_new_gap {
            self.last_gap_at = header.sent_at;
        }
        if !is_shadow && !matches!(body, Body::Resend(_)) {
            if self.contact.way_back.is_full() && !controller.loss.is_heavy_by_nature() {
                self.calm.note_trouble(now, bench.rng);
            }
            // A repair will wait in the queue as it is now.
            self.backoff.delay = self.calm.hear(desk.came_at, header.sent_at, is_new_gap, bench.rng);
            // Unicast repair is elastic too. Once a path has been full, its room is left to the shadows until they have done.
            // Where even the cheapest lanes are a tight fit, symbols mend all who are behind it for less.
            let is_scarce = self.calm.is_tight(now, self.is_cheapest) || controller.are_shadows_in_use();
            let stays = !self.backoff.is_clear() && is_scarce;
            let least = if stays { self.backoff.caution } else { Duration::ZERO };
            (self.backoff.caution, self.backoff.disorder) = (self.calm.caution(now).max(least), self.calm.disorder);
            if self.catch_up.must_spare_others(controller) {
                self.backoff.caution = CAUTIOUS_BACKOFF;
            } else if controller.loss.is_heavy_by_nature()
                && !controller.is_in_policed_crowd(now)
                && !self.calm.has_had_queue(now, self.is_cheapest)
            {
                self.backoff.caution = Duration::ZERO;
            } else if !self.backoff.is_clear() {
                self.backoff.delay += self.contact.way_back.queue();
                if self.is_cheapest {
                    self.backoff.caution = CAUTIOUS_BACKOFF;
                }
            }
        }
        if let Some(missed) = missed.filter(|_| !was_away) {
            // A shadow whose data does not reach this desk at all says nothing of congestion.
            let is_telling = !spans_silence && (!is_shadow || matches!(body, Body::Data(_)));
            controller.loss.count(if is_telling { missed } else { 0 });
            self.loss.count(missed > 0);
        }
        if let Body::Parity(parity) = body {
            lane.hear_parity(parity, bench);
        }
        let recovered = Vec::from_iter(std::iter::from_fn(|| lane.take_recovered(bench)));
        self.wake_at = self.wake_at.min(if lane.has_given_up() { now } else { lane.nak_at() });
        if was_overtaken {
            lanes.refund();
        }
        for records in recovered {
            match Reader(&records).get() {
                Ok(records) => self.receive(now, records, desk),
                Err(reason) => desk.counters.count_malformed(reason),
            }
        }
    }
}

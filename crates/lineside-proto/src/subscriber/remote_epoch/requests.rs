//! Chooses and writes a feed's next request to its publisher.

use std::time::Duration;

use super::parts::RemoteEpoch;
use crate::subscriber::desk::Desk;
use crate::subscriber::live::Workbench;
use crate::subscriber::presence::{Standing, Urgency};
use crate::time::ms;
use crate::tuning::STEP;
use crate::wire::{Awaited, Body, Heartbeat, Hello, Recall, Report, SizeProbe, Verdict};
use crate::{Instant, Purpose, Transmit, peers};

/// A life may be taken for sighted this long after it has gone, and is then looked for until its end is read.
const SIGHTED_FOR: Duration = ms(2000);

impl RemoteEpoch {
    pub(super) fn report_needs(&mut self, now: Instant) {
        if self.path.needs().call_for_service() {
            self.report_soon(now);
        }
    }

    pub(super) fn hear_pace(&mut self, beat: &Heartbeat<'_>, desk: &Desk) {
        if beat.uptime >= self.contact.uptime() {
            self.contact.pace.hear(beat, desk.counters.publishers.min(u16::MAX.into()) as u32);
            self.live.backoff.least_patience = self.contact.pace.spacing();
            self.space_fetches();
        }
    }

    pub fn report_soon(&mut self, now: Instant) {
        self.contact.report_soon(now);
        (self.has_stirred, self.wake_at) = (true, now);
    }

    pub(super) fn poll_request(&mut self, now: Instant, desk: &mut Desk, buffer: &mut [u8]) -> Option<Transmit> {
        if std::mem::take(&mut self.needs_follow_up) {
            self.follow_up(now, desk);
        }
        if self.path.reception.is_knock_due() {
            // The heartbeats of a publisher that says it is late are late too.
            let is_only_late = now - self.liveness.beat_came_at < self.contact.pace.spacing() * 2;
            if is_only_late || !self.is_worth_a_knock(now) {
                self.path.reception.poll_knock();
            } else if desk.ration.try_spend(now, Urgency::Needed) && self.path.reception.poll_knock() {
                return Some(peers::knock(self.bus, self.contact.address, buffer));
            }
        }
        if let Some((first, token)) = self.life.ends_read.poll(now).zip(self.contact.token())
            && desk.ration.try_spend(now, Urgency::Needed)
        {
            let starts = desk.subscriptions.spans().map(|(join, _)| join.uptime_at_witness(&self.contact));
            let since = starts.fold(self.contact.uptime_at(self.life.found_at), Duration::min);
            let recall = Body::Recall(Recall { token, first, since: since.saturating_sub(SIGHTED_FOR) });
            return Some(Transmit::unicast(
                self.contact.address,
                recall.start(self.epoch, buffer).finish(),
                Purpose::Control,
            ));
        }
        if let Some(question) = self.poll_forecast(now, desk, buffer) {
            return Some(question);
        }
        // Asking more of a publisher that cannot be heard is pointless, and its next heartbeat wakes the feed.
        self.wake_at = Instant::NEVER;
        let has_stirred = std::mem::take(&mut self.has_stirred);
        if self.is_over()
            && self.life.forgoes_at.is_some()
            && let Some(len) = self.discovery.locator.poll(
                now,
                self.epoch,
                &self.contact,
                &self.streams,
                (desk.topic_room, self.life.closed_at),
                buffer,
            )
        {
            self.wake_at = now;
            return Some(Transmit::unicast(self.contact.address, len, Purpose::Control));
        }
        // Without multicast, only copies of its heartbeats can name a successor on another host.
        if self.life.standing == Standing::Closed
            && self.lacks_multicast_for(now).is_none()
            && !self.owes_receipt(now, desk)
        {
            return None;
        }
        if !self.liveness.is_within_reach(now) {
            // A desk that needs copies will hear nothing more until it has asked for them.
            let is_due =
                now >= self.contact.hello_due_at() || (self.path.needs().lacks_multicast && self.contact.has_news());
            let hello = (has_stirred && is_due && desk.ration.try_spend(now, self.urgency_of_hello(now, desk)))
                .then(|| self.write_hello(now, desk, buffer));
            // One that is refused them gets no heartbeat, and needs the names to know whether it is missing anything.
            let request = hello.or_else(|| {
                let token =
                    self.contact.token().filter(|_| has_stirred && self.path.is_left_out() && !self.is_over())?;
                Some(
                    Body::Lookup(self.discovery.lookup.poll(now, token, &self.contact)?)
                        .start(self.epoch, buffer)
                        .finish(),
                )
            });
            return request.map(|len| Transmit::unicast(self.contact.address, len, Purpose::Control));
        }
        let request = self.next_request(now, desk, buffer).inspect(|_| self.contact.way_back.charge(now));
        self.wake_at = self.contact.hello_due_at();
        if self.contact.token().is_some() && !self.is_over() {
            let deadlines = [
                self.live.lanes.deadline(),
                self.live.shadows.deadline(),
                self.recovery.catch_up.deadline(),
                self.discovery.lookup.deadline(),
                self.discovery.locator.deadline(),
                self.discovery.questions.due_at(),
                self.discovery.snapshots.deadline(),
            ];
            self.wake_at = deadlines.into_iter().fold(self.wake_at, Instant::min);
        }
        request.map(|(len, purpose)| Transmit::unicast(self.contact.address, len, purpose))
    }

    fn next_request(&mut self, now: Instant, desk: &mut Desk, buffer: &mut [u8]) -> Option<(usize, Purpose)> {
        if !self.is_over() && !desk.swamp.has_left(self.epoch) && std::mem::take(&mut self.streams.needs_tuning) {
            let mut groups = self.streams.lanes_wanted();
            groups.retain(|&group| desk.groups.is_lane(group));
            self.live.tuned_at = now;
            let skips_past = self.streams.routes().is_moving();
            let has_joined = self.live.lanes.tune_to(now, groups, skips_past, &mut desk.groups);
            let has_given_up_waiting =
                self.live.is_routed && self.live.lanes.await_trees(&self.streams.routes().lanes_in_use());
            let has_first_interests = self.contact.has_yet_to_report() && self.streams.wanted().next().is_some();
            if has_joined || has_given_up_waiting || has_first_interests {
                self.contact.report_lanes(now);
            }
        }
        if now >= self.contact.hello_due_at() {
            // An epoch that has never answered may be forged, and so may the pace that it asks for.
            if self.contact.token().is_some() || desk.ration.try_spend(now, self.urgency_of_hello(now, desk)) {
                return Some((self.write_hello(now, desk, buffer), Purpose::Control));
            }
            self.contact.put_off_hello(desk.ration.next_try(now, &mut desk.rng));
        }
        if self.contact.token().is_none() && !self.contact.way_back.is_rationed() && !self.is_member() {
            let (whom, subscriptions) = ((self.epoch, self.discovery.lookup.declared), &desk.subscriptions);
            return Some((
                self.discovery.locator.poll_early(now, whom, &self.contact, subscriptions, buffer)?,
                Purpose::Control,
            ));
        }
        let token = self.contact.token().filter(|_| !self.is_over())?;
        let (epoch, Desk { ring, rng, counters, .. }) = (self.epoch, &mut *desk);
        let bench = &mut Workbench { backoff: self.live.backoff, ring, rng, counters, is_outage: false };
        let nak = [&mut self.live.lanes, &mut self.live.shadows].into_iter().find_map(|lanes| {
            lanes.poll_nak(
                now,
                (epoch, token, self.live.multicast_echo),
                self.contact.way_back.has_room(now),
                bench,
                buffer,
            )
        });
        if std::mem::take(&mut self.live.lanes.is_unanswered) {
            self.contact.try_way_back(now);
            // Unicast repair may itself be filling a link that gives no other sign for a while.
            if !desk.controller.loss.is_heavy_by_nature() && !self.live.backoff.reorders && !self.recovery.is_deaf {
                self.live.calm.note_trouble(now, &mut desk.rng);
            }
        }
        if let Some(len) = nak {
            return Some((len, Purpose::Nak));
        }
        if self.live.lanes.have_given_up() | self.live.shadows.have_given_up() {
            self.recovery.catch_up.give_up_on_lanes(now, &self.streams);
        }
        if let Some(lookup) = self.discovery.lookup.poll(now, token, &self.contact) {
            return Some((Body::Lookup(lookup).start(epoch, buffer).finish(), Purpose::Control));
        }
        if let Some(len) =
            self.discovery.locator.poll(now, epoch, &self.contact, &self.streams, (desk.topic_room, None), buffer)
        {
            return Some((len, Purpose::Control));
        }
        if let Some(len) = self.poll_questions(now, token, desk, buffer) {
            return Some((len, Purpose::Control));
        }
        if let Some(len) = self.discovery.snapshots.poll(now, (epoch, token), &self.contact, &self.streams, buffer) {
            return Some((len, Purpose::Control));
        }
        if self.path.size_check.poll_probe(|| desk.ration.try_spend(now, Urgency::Optional)) {
            return Some((Body::SizeProbe(SizeProbe { token }).start(epoch, buffer).finish(), Purpose::Control));
        }
        if std::mem::take(&mut self.recovery.is_fetch_ahead_due) {
            return Some((self.write_fetch_ahead(now, token, desk, buffer), Purpose::Fetch));
        }
        let len = self.poll_fetch(now, token, desk, buffer)?;
        self.recovery.fetched_at = now;
        Some((len, Purpose::Fetch))
    }

    fn urgency_of_hello(&self, now: Instant, desk: &Desk) -> Urgency {
        match self.contact.unanswered_hellos() {
            0 if self.must_keep_reporting(desk) => Urgency::Owed,
            // Forged epochs can use up the ration for good.
            _ if self.contact.is_first_hello_overdue(now) => Urgency::Owed,
            1.. if self.contact.token().is_none() => Urgency::Optional,
            _ => self.contact.urgency(),
        }
    }

    /// Whether the publisher does something for this desk that lapses without a report each second.
    fn must_keep_reporting(&self, desk: &Desk) -> bool {
        desk.has_two_lans || self.path.needs().call_for_service()
    }

    /// Whether a report would tell neither the publisher nor an operator of any trouble.
    pub(super) fn is_calm(&self, desk: &Desk) -> bool {
        let is_desk_calm =
            desk.behind_by.is_none() && desk.counters.unheard_hosts == 0 && !desk.controller.loss.is_heavy();
        is_desk_calm
            && !self.must_keep_reporting(desk)
            && !self.path.size_check.is_under_way()
            && self.live.vote.get() == Verdict::Content
            && self.live.silent_lanes.count() == 0
            && self.recovery.catch_up.delay.delay < STEP
            && !(self.live.is_cheapest() || self.recovery.catch_up.has_large_debt || self.is_stale())
    }

    fn write_hello(&mut self, now: Instant, desk: &Desk, buffer: &mut [u8]) -> usize {
        self.live.width = desk.width.get();
        self.path.size_check.note_hello();
        let report = Report {
            loss_ppm: self.live.loss.report(),
            round_trip: self.contact.round_trip(),
            backlog: self.recovery.backlog,
            verdict: self.live.vote.get(),
            wanted_step: self.live.vote.wanted_step(),
            naps: desk.naps || desk.unread.has_waited_long(),
            width: self.live.width,
            behind_by: desk.behind_by,
            silent_lanes: self.silent_lane_count() as u16,
            unheard_hosts: desk.counters.unheard_hosts as u16,
            has_other_groups: self.live.has_other_groups,
            was_forgotten: desk.groups.was_forgotten(now),
            gets_only_short: self.path.size_check.has_failed(),
            is_rationed: self.contact.way_back.is_full(),
            pause: self.contact.plan_pause(self.is_calm(desk), self.must_keep_reporting(desk)),
            name: desk.name,
            release: desk.release,
            outcome: self.outcome(desk),
        };
        let patterns = self.awaited_patterns(report.outcome, desk).filter(|_| self.contact.has_token());
        let awaited = patterns.as_deref().map(|patterns| Awaited { topics: self.known_topics(), patterns });
        self.receipt.note_told(now, report.outcome, awaited.as_ref().map(|it| it.topics));
        // A lost hello is only chance while NAKs get through.
        let loss = if self.live.lanes.are_answered(now) { 1.0 } else { desk.controller.loss.recent() };
        let interests = self.streams.interests((buffer.len() - patterns.as_ref().map_or(0, String::len)) / 4);
        let hello = Hello { awaited, ..self.contact.hello(now, report, self.path.needs(), &interests, loss) };
        let mut writer = Body::Hello(hello).start(self.epoch, buffer);
        _ = self.live.lanes.iter().filter(|lane| lane.has_tree != Some(false)).all(|lane| writer.try_put(&lane.group));
        writer.finish()
    }

    /// Whether its hellos are answered and its fetches are not, with nothing else to explain that.
    pub(super) fn may_get_only_short_packets(&self) -> bool {
        let is_answered = |since| self.contact.has_answered_since(self.path.size_check.suspects_from(since));
        self.recovery.catch_up.unanswered_since().is_some_and(is_answered)
            && !(self.has_queue() || self.liveness.is_silent())
    }
}

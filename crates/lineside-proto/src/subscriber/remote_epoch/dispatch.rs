//! Sorts a feed's packets by kind.

use std::net::SocketAddrV4;
use std::time::Duration;

use super::parts::RemoteEpoch;
use crate::subscriber::catch_up::Channel;
use crate::subscriber::desk::Desk;
use crate::subscriber::presence::Liveness;
use crate::wire::{Body, DecodedRecords};
use crate::{Instant, SubscriberCounters};

impl RemoteEpoch {
    /// `decoded` has the body's records, if they have been kept from its parsing.
    #[inline(always)]
    pub fn handle(
        &mut self,
        now: Instant,
        from: SocketAddrV4,
        body: Body<'_>,
        decoded: Option<DecodedRecords<'_>>,
        desk: &mut Desk,
    ) {
        if self.is_unheeded(from) {
            return;
        }
        // Until it has answered, a greeting stands in for a heartbeat. After that it would hide a silence.
        if let (Body::Greeting(beat), Some(_)) = (&body, self.contact.token()) {
            if self.path.is_left_out() && self.count_topics(beat) {
                self.follow_up(now, desk);
            }
            return self.report_needs(now);
        }
        if matches!(&body, Body::Located(located) if self.hear_forecast(now, located)) {
            return;
        }
        if self.liveness.is_silent() {
            (self.has_stirred, self.wake_at) = (true, now);
            if Liveness::could_be_recorded(desk.came_at, &body, &self.contact) {
                return desk.counters.dropped_stale += 1;
            }
        }
        if self.is_answer(&body, desk) && self.request_timeout.note_answer() {
            self.tell(desk);
        }
        match body {
            Body::Heartbeat(beat) | Body::Greeting(beat) => {
                self.hear_scope(now, beat.scope, desk);
                self.hear_opening(now, &beat, &mut desk.rng);
                self.discovery.others_on_host = beat.others_on_host;
                self.discovery.keeps_history |= beat.keeps_history;
                self.discovery.run = beat.pledge.and_then(|it| it.member).map(|it| it.run).or(self.discovery.run);
                self.handle_heartbeat(now, from, &beat, desk);
            }
            Body::Welcome(welcome) => self.handle_welcome(now, &welcome, desk),
            Body::Filler(_) | Body::Ends(_) | Body::Beacon(_) => {}
            // If its clock has stood still, the question may have been too late.
            Body::Located(located)
                if self.is_over() && self.life.forgoes_at.is_some() && !self.contact.seems_frozen =>
            {
                self.name_located_rewinds(now, &located, desk);
            }
            _ if self.is_over() => desk.counters.dropped_unknown_epoch += 1,
            Body::Data(ref data) | Body::Resend(ref data) => {
                let news = |it: &SubscriberCounters| {
                    it.records_received.wrapping_sub(it.records_unwanted + it.records_duplicate)
                };
                let before = news(&desk.counters);
                // The lane is first, since the streams are still on their way into the cache.
                let mut recovered = Vec::new();
                self.show_to_lane(now, &data.lane, &body, desk, &mut recovered);
                match decoded {
                    Some(records) => self.receive(now, records, desk),
                    None => self.receive(now, data.records.clone(), desk),
                }
                if desk.groups.is_shadow(data.lane.group) && matches!(body, Body::Data(_)) {
                    // Live messages come in their turn, but another desk's snapshot never will be of use.
                    let is_of_use = self.discovery.snapshots.is_empty() || news(&desk.counters) != before;
                    self.recovery.catch_up.hear_on_shadow(now, data.lane.sent_at, is_of_use);
                }
                self.receive_recovered(now, recovered, desk);
            }
            Body::Parity(ref parity) => self.hear_on_lane(now, &parity.lane, &body, desk),
            Body::Probe(ref header) => self.hear_on_lane(now, header, &body, desk),
            Body::Replay(replay) => {
                self.hear_time(now, replay.sent_at, Channel::Unicast, desk);
                self.recovery.catch_up.fetched_delay.hear(now - desk.idle_wait, replay.sent_at, Duration::ZERO);
                self.recovery.catch_up.hear_replay(now, &replay, &mut desk.controller);
                self.receive(now, replay.records, desk);
            }
            Body::Digest(digest) => self.handle_digest(now, &digest, desk),
            Body::Catalog(page) => self.handle_catalog(now, &page, desk),
            Body::Located(located) if self.hear_answers(now, &located, desk) => {}
            Body::Located(located) => {
                if let Some(asked_at) = self.discovery.locator.asked_at(&located) {
                    self.contact.check(now, asked_at, located.uptime);
                    self.contact.was_misled_after.take().into_iter().for_each(|after| self.begin_again(after, desk));
                }
                self.discovery.locator.handle_located(&located, &self.contact, &mut self.streams, &mut desk.sink());
                self.follow_up(now, desk);
            }
            Body::SnapshotOffer(offer) => {
                self.discovery.snapshots.handle_offer(now, &offer, &mut self.streams, &mut desk.sink());
                self.follow_up(now, desk);
            }
            Body::Nak(_)
            | Body::SnapshotRequest(_)
            | Body::Hello(_)
            | Body::Lookup(_)
            | Body::Recall(_)
            | Body::Locate(_)
            | Body::Fetch(_)
            | Body::Inquiry(_)
            | Body::RosterRequest(_)
            | Body::Roster(_)
            | Body::Knock(_)
            | Body::SizeProbe(_)
            | Body::Service(_)
            | Body::Status(_) => {
                desk.counters.dropped_malformed += 1;
            }
        }
    }

    pub fn deliver_deferred(&mut self, now: Instant, desk: &mut Desk) {
        if self.streams.deliver_deferred(&mut desk.sink()) {
            self.follow_up(now, desk);
        }
    }

    /// Whether it brings something that we asked for.
    #[inline(always)]
    fn is_answer(&self, body: &Body<'_>, desk: &Desk) -> bool {
        match body {
            Body::Replay(replay) => self.recovery.catch_up.is_answered_by(desk.came_at, replay),
            Body::Heartbeat(beat) => beat.askers > 1 && self.recovery.catch_up.is_fetching(),
            Body::Data(data) => desk.groups.is_shadow(data.lane.group),
            Body::Located(located) => self.is_member() || located.streams.clone().next().is_some(),
            Body::Catalog(page) => self.discovery.lookup.is_answered_by(page),
            _ => false,
        }
    }
}

//! Following an epoch that has not been greeted, on the proof of its quotes.
//!
//! Its address is then only claimed, and the desk has no token. So it is sent nothing but hellos until it has answered one.

use std::net::SocketAddrV4;
use std::time::Duration;

use rand::Rng;

use super::introduction::{FirstHello, Voucher};
use super::parts::RemoteEpoch;
use crate::settings::{EARLY_TOPICS, HEARTBEAT_INTERVAL, OPENING, UNREPORTED_FOR};
use crate::subscriber::desk::Desk;
use crate::time::ms;
use crate::wire::{self, Body, Heartbeat, Opening, Packet};
use crate::{Instant, Transmit};

/// A publisher that has not been vouched for by then is greeted.
const HELD_FOR: Duration = ms(1500);

/// The same while it has seen no crowd. One may take two or three round trips to show, and those are slow in a crowd.
const HELD_WITHOUT_CROWD_FOR: Duration = ms(600);

/// By then the hellos of the desks that started with this one have come, and its heartbeats say what it will do for them.
const CROWD_SHOWS_WITHIN: Duration = ms(100);

/// A desk that knows of a crowd listens for this long before it greets anyone. A newborn may meanwhile quote an elder, and
/// desks that start in one instant must not all choose the publishers that they hear first.
const HEARD_ALL_WITHIN: Duration = ms(100);

/// How long a desk in a crowd waits for names that the publisher has said it will multicast.
const NAMES_WITHIN: Duration = ms(1500);

/// When the opening is over, a desk whose quotes have all been slow says hello within this time, to tighten its ages.
const MEASURED_WITHIN: Duration = ms(2000);

/// Any more are dropped, and repeated as if they had been lost.
const MAX_WAITING: usize = 8;

/// The address may be forged, so after so many hellos a silence draws no more.
const HELLOS_IN_SILENCE: u32 = 10;

impl RemoteEpoch {
    pub fn opening(&self) -> Option<Opening> {
        self.discovery.introduction.opening
    }

    pub fn has_crowd(&self) -> bool {
        self.opening().is_some_and(|it| it.has_crowd)
    }

    /// The same, or its welcome has said so.
    pub fn has_told_of_crowd(&self) -> bool {
        self.has_crowd() || (self.discovery.introduction.has_welcomed_a_crowd && self.contact.uptime() < OPENING)
    }

    pub fn is_new(&self) -> bool {
        self.discovery.introduction.first_hello == FirstHello::Undecided
    }

    pub fn is_held(&self) -> bool {
        matches!(self.discovery.introduction.first_hello, FirstHello::Held { .. }) && !self.is_greeted()
    }

    pub fn has_been_held_long(&self, now: Instant) -> bool {
        self.is_held() && now - self.life.found_at >= HEARD_ALL_WITHIN
    }

    pub fn is_greeted(&self) -> bool {
        self.discovery.introduction.first_hello == FirstHello::Released
            || self.contact.has_token()
            || self.contact.unanswered_hellos() > 0
    }

    pub fn hold_hello(&mut self, is_latecomer: bool) {
        self.discovery.introduction.is_latecomer = is_latecomer;
        self.discovery.introduction.first_hello = FirstHello::Held { due_at: self.contact.hello_due_at() };
        self.contact.put_off_hello(Instant::NEVER);
    }

    /// Whether one that is held has shown that it will not be vouched for.
    pub fn expects_a_hello(&self, are_many_young: bool) -> bool {
        let longest = match self.opening() {
            Some(opening) if opening.has_crowd => HELD_FOR,
            None if !are_many_young => CROWD_SHOWS_WITHIN,
            _ => HELD_WITHOUT_CROWD_FOR,
        };
        self.liveness.has_closed() || self.heard_for() >= longest
    }

    pub fn greet(&mut self, now: Instant) {
        let first_hello = std::mem::replace(&mut self.discovery.introduction.first_hello, FirstHello::Released);
        if let FirstHello::Held { due_at } = first_hello {
            self.contact.greet_by(due_at);
            self.wake_at = now;
        }
    }

    /// Takes in what a heartbeat says about its sender's opening, or that it is over.
    pub(super) fn hear_opening(&mut self, now: Instant, beat: &Heartbeat<'_>, rng: &mut impl Rng) {
        if beat.uptime < self.liveness.beat_uptime {
            return;
        }
        let had_opening = std::mem::replace(&mut self.discovery.introduction.opening, beat.opening).is_some();
        if let Some(opening) = beat.opening {
            self.streams.quiet_until = self.streams.quiet_until.max(opening.quiet_until);
        } else if self.contact.is_unreported() && beat.has_closed() {
            // Its receipt counts only the desks that have reported.
            self.contact.report_by(now, now + self.contact.long_stagger());
        } else if had_opening && self.contact.is_only_vouched() && self.survey.clock.is_unsure() {
            self.contact.greet_by(now + MEASURED_WITHIN.mul_f32(rng.random()));
        }
    }

    /// Whether its names are likely to come by multicast, so that they are not worth asking for yet.
    pub(super) fn expects_names(&self) -> bool {
        let longest = match self.opening() {
            Some(opening) if opening.will_name => NAMES_WITHIN,
            _ if self.discovery.introduction.is_latecomer => HEARD_ALL_WITHIN + CROWD_SHOWS_WITHIN,
            _ => CROWD_SHOWS_WITHIN,
        };
        self.has_told_of_crowd()
            && self.discovery.introduction.may_spare_requests
            && self.discovery.lookup.declared <= EARLY_TOPICS
            && self.heard_for() < longest
    }

    /// By its own clock, so that a desk or a publisher that is short of CPU waits longer.
    fn heard_for(&self) -> Duration {
        self.liveness.beat_uptime.saturating_sub(self.discovery.introduction.first_uptime)
    }

    /// When its starting points are. While it has published nothing, its next heartbeat may save the question.
    pub(super) fn starts_due_at(&self, now: Instant) -> Instant {
        let is_quiet = self.streams.quiet_until + HEARTBEAT_INTERVAL > self.liveness.beat_uptime;
        if self.has_crowd() && is_quiet { now + HEARTBEAT_INTERVAL * 4 } else { now }
    }

    /// After the first, a voucher serves only to tighten its ages. A desk on two LANs must report to every publisher anyway.
    pub fn takes_vouchers(&self, beat: &Heartbeat<'_>, desk: &Desk) -> bool {
        beat.opening.is_some_and(|it| it.has_crowd)
            && !self.contact.has_token()
            && self.survey.clock.is_unsure()
            && !desk.has_two_lans
            && !desk.guard.needs_addresses()
    }

    /// The heartbeat that has just been taken in does for a welcome, but for the token.
    pub fn handle_voucher(&mut self, now: Instant, from: SocketAddrV4, voucher: Voucher, desk: &mut Desk) {
        let Voucher { written_after, uptime, round_trip } = voucher;
        if uptime != self.liveness.beat_uptime || from != self.contact.address || self.liveness.is_silent() {
            return;
        }
        let is_first = self.contact.token().is_none();
        self.contact.vouch(now, (written_after, uptime), round_trip);
        self.survey.clock.learn_from_quote(now, (written_after, uptime), desk.came_at);
        if is_first && !self.is_greeted() {
            self.discovery.introduction.first_hello = FirstHello::Waived;
            let reports_at = now + OPENING.saturating_sub(uptime) + UNREPORTED_FOR.mul_f32(desk.rng.random());
            self.contact.put_off_first_report(reports_at);
        }
        self.note_proof(now, uptime, is_first, desk);
        self.act_on_proof(now, desk);
    }

    /// Writes the next request, if one is due. Without a token that is kept back, and a hello goes first.
    pub fn poll_transmit(&mut self, now: Instant, desk: &mut Desk, buffer: &mut [u8]) -> Option<Transmit> {
        if let Some(token) = self.contact.token().filter(|_| self.contact.has_token())
            && !self.discovery.introduction.waiting.is_empty()
        {
            let (transmit, bytes) = self.discovery.introduction.waiting.remove(0);
            buffer[..transmit.len].copy_from_slice(&bytes);
            wire::replace_token(&mut buffer[..transmit.len], token);
            return Some(Transmit::unicast(self.contact.address, transmit.len, transmit.purpose));
        }
        loop {
            let transmit = self.poll_request(now, desk, buffer)?;
            let bytes = &buffer[..transmit.len];
            if !self.contact.is_only_vouched()
                || matches!(Packet::parse(bytes), Ok(Packet { body: Body::Hello(_), .. }))
            {
                return Some(transmit);
            }
            let waiting = &mut self.discovery.introduction.waiting;
            waiting.retain(|(_, earlier)| !is_repeat_of(bytes, earlier));
            waiting.extend((waiting.len() < MAX_WAITING).then(|| (transmit, bytes.into())));
            self.contact.need_token(now);
            self.has_stirred |= self.contact.unanswered_hellos() < HELLOS_IN_SILENCE;
        }
    }
}

/// Whether a request makes an earlier one needless. Each lane has NAKs of its own.
fn is_repeat_of(request: &[u8], earlier: &[u8]) -> bool {
    match [request, earlier].map(|it| Packet::parse(it).map(|packet| packet.body)) {
        [Ok(Body::Nak(one)), Ok(Body::Nak(other))] => one.group == other.group,
        [Ok(one), Ok(other)] => std::mem::discriminant(&one) == std::mem::discriminant(&other),
        _ => false,
    }
}

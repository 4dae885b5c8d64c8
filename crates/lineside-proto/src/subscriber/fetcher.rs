//! Asks one publisher for the holes in its streams, one request at a time.
//!
//! This is the path that has to work. It knows nothing of lanes: it just gives them a little while to fill a hole first.

use std::time::Duration;

use super::desk::Desk;
use super::overdue::Overdue;
use super::reordering::Reordering;
use super::retry::Retry;
use super::stream::{Interest, Stream};
use crate::time::ms;
use crate::wire::{Body, Fetch, Fetched, List, Strain, Tag, Want};
use crate::{Epoch, Instant, Position, StreamId};

/// A slow application or a full queue makes round trips look like seconds, even for a while after it has recovered.
/// That must not put off the next try of a fetch, so a longer one is believed only just after an answer has taken as long.
const LONGEST_ROUND_TRIP: Duration = ms(75);

/// With a few round trips added, how much sending one fetch asks for.
const BATCH: Duration = ms(10);

/// The pace rises one step for each answer, so a round trip left over from a full queue must not make those rare.
const LONGEST_BATCH: Duration = ms(100);

/// However retries slow down, a hole gets about this many before it leaves the window.
const TRIES_IN_A_WINDOW: u32 = 32;

const MIN_CREDIT: f64 = 4.0;
const MAX_CREDIT: f64 = 2048.0;
const SURE_ROOM: f64 = 0.25;
const MOST_CAUTION: u8 = 6;

/// What a fetch depends on, besides the streams.
#[derive(Debug, Clone, Copy)]
pub(super) struct Terms {
    pub epoch: Epoch,
    pub token: Tag,
    pub window: Duration,
    pub round_trip: Duration,
    /// The same with the present delay, if the publisher speaks of a crowd and so makes a queue likely.
    pub answer_time: Duration,
    pub packets_per_second: f64,
    /// How many packets could be held. After one is lost, any more than this would be thrown away.
    pub room_packets: f64,
    pub packets_per_message: f64,
    /// No lane will bring anything, so everything up to the present is wanted.
    pub is_off_lanes: bool,
    pub shared_seen: Option<u64>,
    pub strain: Strain,
}

impl Terms {
    /// A record takes more room held than on the wire, and other streams need some, so only a part of the room is sure.
    /// The rest is worth a gamble if another fetch would cost a long round trip.
    fn worth_the_risk(&self) -> f64 {
        let round_trip_packets = self.packets_per_second * self.round_trip.as_secs_f64();
        (self.room_packets * SURE_ROOM + round_trip_packets).min(self.room_packets)
    }
}

#[derive(Debug)]
pub(super) struct Fetcher {
    request: Retry,
    id: u32,
    asked_at: Instant,
    received: u32,
    /// Rises when a fetch brings nothing. Its answer may only be in a long queue, so the next asks for half as much.
    caution: u8,
    is_begging: bool,
    reordering: Reordering,
    overdue: Overdue,
    /// How long the publisher may reasonably take between packets of its answer.
    spacing: Duration,
    /// How long the last answer took to begin. After a queue has drained, this says so long before a hello does.
    answered_in: Duration,
    /// How long the last fetch took to end, or any length if we had given up on it. It counts for one request.
    borne_out: Duration,
}

impl Fetcher {
    pub fn new() -> Self {
        Self {
            request: Retry::IDLE,
            id: 0,
            asked_at: Instant::default(),
            received: 0,
            caution: 0,
            is_begging: false,
            reordering: Reordering::default(),
            overdue: Overdue::default(),
            spacing: Duration::ZERO,
            answered_in: Duration::MAX,
            borne_out: Duration::ZERO,
        }
    }

    pub fn deadline(&self) -> Instant {
        self.request.due_at()
    }

    /// Some stream has a hole.
    #[inline]
    pub fn wake(&mut self, now: Instant) {
        if self.request.due_at() == Instant::NEVER {
            self.request = Retry::at(now);
        }
    }

    /// A lane has given up, so there is no point in waiting for it.
    pub fn hasten(&mut self, now: Instant, streams: &[Stream]) {
        if self.overdue.give_up_on_lanes(now, streams) {
            self.request.request_by(now);
        }
    }

    /// Live records have been dropped for want of room, which makes them overdue.
    pub fn handle_overflow(&mut self, now: Instant) {
        self.request.request_by(now);
    }

    /// Asks at once for one record, which no ration holds back.
    pub fn beg(&mut self, now: Instant) {
        self.is_begging = true;
        self.request.repeat_at(now);
    }

    pub fn handle_replay(&mut self, now: Instant, number: u64) {
        if self.reordering.was_overtaken(number as u32) {
            self.caution = 0;
            self.request.stop_backing_off();
        } else if number == u64::from(self.id) && self.request.is_waiting() {
            if self.received == 0 {
                self.answered_in = now - self.asked_at;
            }
            self.received = self.received.saturating_add(1);
            self.request = Retry::IDLE;
            self.request.sent(now, self.spacing);
        }
    }

    /// A packet has come on the catch-up group, the only one of so many.
    pub fn handle_shared(&mut self, now: Instant, sent: u32, desk: &mut Desk) {
        desk.pace.observe(now, self.asked_at, sent, 1);
        desk.strain.count(now, 1, (sent - 1).into());
    }

    pub fn handle_fetched(&mut self, now: Instant, fetched: &Fetched, desk: &mut Desk) {
        self.reordering.finish(fetched.id);
        self.borne_out = if fetched.id == self.id { now - self.asked_at } else { Duration::MAX };
        if fetched.id == self.id && self.request.is_waiting() {
            let sent = u32::from(fetched.packets);
            let received = self.received + self.reordering.excuse(sent.saturating_sub(self.received));
            desk.pace.observe(now, self.asked_at, sent, received);
            desk.strain.count(now, received, sent.saturating_sub(received).into());
            self.caution /= 2;
            // A short answer means that the publisher had no more, and asking at once would only spin.
            self.request = Retry::at(if f64::from(fetched.packets) < MIN_CREDIT { now + ms(2) } else { now });
        }
    }

    /// Writes a fetch if one is needed, and returns its length. Call it at the deadline.
    pub fn poll(&mut self, now: Instant, streams: &[Stream], terms: Terms, buffer: &mut [u8]) -> Option<usize> {
        let is_begging = std::mem::take(&mut self.is_begging);
        self.overdue.review(now, streams, terms.round_trip);
        if self.request.is_waiting() {
            self.overdue.lose_patience();
        }
        if !terms.is_off_lanes && !self.overdue.any(streams) {
            let has_hole = streams.iter().any(Stream::has_hole);
            self.request = if has_hole { Retry::at(self.overdue.deadline()) } else { Retry::IDLE };
            return None;
        }

        // One that pulls and is current lets a batch gather, or a crowd of them would keep a publisher busy saying no.
        if now < self.asked_at + BATCH && !self.request.is_waiting() && !streams.iter().any(Stream::has_hole) {
            self.request = Retry::at(self.asked_at + BATCH);
            return None;
        }

        let batch = (BATCH + terms.round_trip.min(self.answered_in) * 4).min(LONGEST_BATCH).as_secs_f64();
        self.caution = (self.caution + u8::from(self.request.is_waiting() && self.received == 0)).min(MOST_CAUTION);
        let credit = (terms.packets_per_second * batch).min(terms.worth_the_risk()).min(MAX_CREDIT);
        let credit = (credit / f64::from(1 << self.caution)).max(MIN_CREDIT);
        let pace = terms.packets_per_second.max(MIN_CREDIT * 4.0);
        (self.id, self.asked_at, self.received) = (self.id.wrapping_add(1), now, 0);
        let answer_time = if self.reordering.has_been_seen() { terms.round_trip } else { terms.answer_time };
        let delay = if self.reordering.has_been_seen() { Duration::ZERO } else { terms.strain.delay };
        let borne_out = std::mem::take(&mut self.borne_out).min(terms.round_trip + delay);
        self.spacing = answer_time.min(LONGEST_ROUND_TRIP).max(borne_out) + Duration::from_secs_f64(1.0 / pace);
        self.request.sent(now, self.spacing);
        self.request.repeat_at(self.deadline().min(now + self.spacing * 2 + terms.window / TRIES_IN_A_WINDOW));

        let (Terms { token, shared_seen, strain, .. }, id) = (terms, self.id);
        let (credit, shared_seen) = if is_begging { (Fetch::BEGGING, None) } else { (credit as u16, shared_seen) };
        let pace = pace as u32;
        let reach = (terms.room_packets * SURE_ROOM / terms.packets_per_message).max(1.0) as u16;
        let fetch = Fetch { token, id, credit, pace, shared_seen, reach, strain, wants: List::default() };
        let mut writer = Body::Fetch(fetch).start(terms.epoch, buffer);
        _ = self.wants(streams, terms.is_off_lanes).all(|want| writer.try_put(&want));
        Some(writer.finish())
    }

    /// Every stream's first hole, then every stream's second, and so on: when not all fit, the most pressing do.
    fn wants(&self, streams: &[Stream], to_the_present: bool) -> impl Iterator<Item = Want> {
        let until = |index| if to_the_present { Position::END } else { self.overdue.until(index, &streams[index]) };
        // With more streams than one request can name, each request starts somewhere else.
        let first = (self.id as usize).wrapping_mul(0x9e37_79b1) % streams.len().max(1);
        let mut turns: std::collections::VecDeque<_> = (first..streams.len())
            .chain(0..first)
            .filter(|&index| streams[index].interest() == Interest::Following)
            .map(|index| (StreamId(index as u32), streams[index].holes(until(index))))
            .collect();
        std::iter::from_fn(move || {
            loop {
                let (stream, mut holes) = turns.pop_front()?;
                if let Some(hole) = holes.next() {
                    turns.push_back((stream, holes));
                    return Some(Want { stream, from: hole.start, until: hole.end });
                }
            }
        })
    }
}

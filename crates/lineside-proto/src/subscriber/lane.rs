//! One lane at the subscriber: which of its packets are missing, which parity will mend, and when to NAK the rest.

use std::time::Duration;

use super::backoff::Backoff;
use super::decoder::{Decoder, Equation};
use super::desk::Desk;
use super::recent::Recent;
use crate::time::us;
use crate::wire::{Data, LaneHeader, Parity};
use crate::{Group, Instant};

/// A wider gap is an outage, and is left to a fetch.
const MAX_MISSING: usize = 256;

/// So is one of more than a few packets after this long a silence. The publisher has forgotten most of them.
const OUTAGE: Duration = us(150_000);
const FEW: u64 = 4;

/// After this many NAKs the lane gives up, and leaves the gap to a fetch.
const MAX_ATTEMPTS: u8 = 5;

/// If a lane is first heard long after it was joined, these few packets before may have been lost, and are asked for.
/// If it is heard at once, they were sent before we joined.
const LOOK_BACK: u64 = 2;
const JOIN_TIME: Duration = us(20_000);

/// How late promised parity may be before it is taken for lost.
const PARITY_SLACK: Duration = us(100);
const LONGEST_PATIENCE: Duration = us(5000);

/// Parity that was sent for chance losses will not mend a wider gap than this, and is not waited for.
const PARITY_REACH: u64 = 2;

#[derive(Debug, Clone, Copy)]
struct Missing {
    number: u64,
    nak_at: Instant,
    attempts: u8,
}

#[derive(Debug)]
pub(super) struct Lane {
    pub group: Group,
    joined_at: Instant,
    pub leaves_at: Instant,
    /// It has left some packets to a fetch, since this was last cleared.
    pub has_given_up: bool,
    listeners: u16,
    newest: Option<u64>,
    advanced_at: Instant,
    /// Ascending.
    missing: Vec<Missing>,
    recent: Recent,
    decoder: Decoder,
}

impl Lane {
    pub fn new(now: Instant, group: Group) -> Self {
        let (recent, decoder) = (Recent::default(), Decoder::default());
        Self {
            group,
            joined_at: now,
            leaves_at: Instant::NEVER,
            has_given_up: false,
            listeners: 0,
            newest: None,
            advanced_at: now,
            missing: Vec::new(),
            recent,
            decoder,
        }
    }

    #[inline]
    pub fn nak_at(&self) -> Instant {
        self.needed().map(|missing| missing.nak_at).min().unwrap_or(Instant::NEVER)
    }

    /// Whether a later packet than this has been heard of.
    #[inline]
    pub fn is_past(&self, number: u64) -> bool {
        self.newest.is_some_and(|newest| number < newest)
    }

    /// If the packet is the newest so far, says whether a gap came before it.
    #[inline]
    pub fn hear_data(&mut self, now: Instant, data: &Data<'_>, backoff: Backoff, desk: &mut Desk) -> Option<bool> {
        let (number, records) = (data.lane.number, data.records.as_bytes());
        if self.newest.is_some_and(|newest| number <= newest) {
            if self.is_missing(number) {
                self.mend(number, records, desk);
                if !self.decoder.is_empty() {
                    self.decoder.add(Equation { terms: vec![(number, 1)], bytes: records.to_vec() });
                }
            }
            return None;
        }
        let follows_gap = self.advance(now, &data.lane, number, data.patience, backoff, desk);
        if data.patience.is_some() {
            self.recent.keep(&mut desk.ring, number, records);
        }
        Some(follows_gap)
    }

    /// Says whether the probe showed a new gap.
    pub fn hear_probe(&mut self, now: Instant, header: &LaneHeader, backoff: Backoff, desk: &mut Desk) -> bool {
        self.newest.is_none_or(|newest| header.number > newest)
            && self.advance(now, header, header.number + 1, None, backoff, desk)
    }

    /// Its header must have been heard first, as a probe.
    pub fn hear_parity(&mut self, parity: &Parity<'_>, desk: &mut Desk) {
        let last = parity.lane.number;
        let mixed = (last + 1).saturating_sub(parity.span.into()).max(1)..=last;
        if parity.span > Parity::MAX_SPAN || !self.missing.iter().any(|missing| mixed.contains(&missing.number)) {
            return;
        }
        let mut equation = Equation { terms: Vec::new(), bytes: parity.symbol.0.to_vec() };
        for number in mixed {
            let coefficient = Parity::coefficient(parity.row, number);
            if self.is_missing(number) {
                equation.terms.push((number, coefficient));
            } else if let Some(records) = self.recent.get(&desk.ring, number) {
                desk.counters.coded_bytes += records.len() as u64;
                equation.subtract(records, coefficient);
            } else {
                return;
            }
        }
        desk.counters.coded_bytes += (equation.terms.len() * equation.bytes.len()) as u64;
        self.decoder.add(equation);
    }

    /// The records of a packet that parity has just mended, followed by zeros.
    #[inline]
    pub fn take_recovered(&mut self, desk: &mut Desk) -> Option<Vec<u8>> {
        loop {
            let (number, records) = self.decoder.take_solved()?;
            if self.is_missing(number) {
                desk.counters.packets_decoded += 1;
                self.mend(number, &records, desk);
                return Some(records);
            }
        }
    }

    /// Lists the packets to ask for now, and says whether any is asked for again. An empty list means it gave up.
    pub fn nak(&mut self, now: Instant, backoff: Backoff, desk: &mut Desk, list: &mut Vec<u64>) -> bool {
        let is_due =
            |missing: &Missing, decoder: &Decoder| missing.nak_at <= now && !decoder.will_follow(missing.number);
        if self.missing.extract_if(.., |it| is_due(it, &self.decoder) && it.attempts >= MAX_ATTEMPTS).count() > 0 {
            (self.decoder, self.has_given_up) = (Decoder::default(), true);
        }
        let due = self.missing.iter().filter(|missing| is_due(missing, &self.decoder));
        let attempts = due.map(|missing| missing.attempts).max().unwrap_or(0).min(MAX_ATTEMPTS);
        let retry_at = now
            + backoff.patience(attempts, desk.strain.read_for(now, backoff.delay))
            + backoff.draw(self.listeners, &mut desk.rng);
        for missing in self.missing.iter_mut().filter(|missing| is_due(missing, &self.decoder)) {
            list.push(missing.number);
            (missing.nak_at, missing.attempts) = (retry_at, missing.attempts + 1);
        }
        attempts > 0
    }

    pub fn give_up(&mut self) {
        self.missing.clear();
        (self.decoder, self.has_given_up) = (Decoder::default(), true);
    }

    fn needed(&self) -> impl Iterator<Item = &Missing> {
        self.missing.iter().filter(|missing| !self.decoder.will_follow(missing.number))
    }

    fn is_missing(&self, number: u64) -> bool {
        self.missing.binary_search_by_key(&number, |missing| missing.number).is_ok()
    }

    fn mend(&mut self, number: u64, records: &[u8], desk: &mut Desk) {
        desk.counters.packets_mended += 1;
        self.missing.retain(|missing| missing.number != number);
        self.recent.keep(&mut desk.ring, number, records);
    }

    /// The lane has reached the header's number, and what has not arrived before `gap_end` is missing.
    #[inline]
    fn advance(
        &mut self,
        now: Instant,
        header: &LaneHeader,
        gap_end: u64,
        patience: Option<Duration>,
        backoff: Backoff,
        desk: &mut Desk,
    ) -> bool {
        let previous = self.newest.replace(header.number);
        let look_back = || if now - self.joined_at > JOIN_TIME { LOOK_BACK } else { 0 };
        let gap = previous.unwrap_or_else(|| gap_end.saturating_sub(look_back() + 1)) + 1..gap_end;
        let silence = now - std::mem::replace(&mut self.advanced_at, now);
        self.listeners = header.listeners;
        if gap.is_empty() {
            return false;
        }
        let width = gap.end - gap.start;
        desk.counters.packets_missed = desk.counters.packets_missed.saturating_add(width);
        desk.strain.count(now, 0, previous.map_or(0, |_| width));
        if width <= (MAX_MISSING - self.missing.len()) as u64 && (width <= FEW || silence < OUTAGE) {
            let patience = patience.filter(|_| width <= PARITY_REACH).map(|it| it.min(LONGEST_PATIENCE) + PARITY_SLACK);
            let nak_at = now + patience.unwrap_or_default() + backoff.draw(self.listeners, &mut desk.rng);
            // Packets from before the first one heard may be long gone, and are not worth insisting on.
            let attempts = if previous.is_some() { 0 } else { MAX_ATTEMPTS - 2 };
            self.missing.extend(gap.map(|number| Missing { number, nak_at, attempts }));
        } else {
            self.has_given_up = true;
        }
        previous.is_some()
    }
}

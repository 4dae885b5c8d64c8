//! Messages that the kernel refused for a while, or dropped. Their window runs from then, and they leave only as desks fetch them.
//!
//! Nobody may want them, so that they were not sent again is no failure. It is one if a desk was still waiting for any
//! message when their time ran out, or if desks had had no time to ask.

use std::collections::VecDeque;
use std::time::Duration;

use lineside_proto::Instant;

use super::{Datagram, Purpose};

/// After an outage, a desk that lacks something has asked by then.
const TIME_TO_FETCH: Duration = Duration::from_millis(1500);

/// A desk that misses a few packets has had them again by then.
const TIME_TO_REPAIR: Duration = Duration::from_millis(250);

pub(super) struct Arrears {
    pub(super) problem: String,
    /// Of those that desks may still lack.
    first_at: Instant,
    last_at: Instant,
    /// When anything was last sent, before any message expired.
    sent_at: Instant,
    /// The last refusal of any datagram, unless a fetch has been answered since, and before any message expired.
    unasked_since: Option<Instant>,
    /// When a datagram was last refused or a fetch answered. Absent once desks have had time to ask for more, and have not.
    busy_at: Option<Instant>,
    /// The latest pauses in that, each too short by itself: when each began, and its length.
    lulls: VecDeque<(Instant, Duration)>,
    pub(super) has_missed_request: bool,
}

impl Arrears {
    pub(super) fn new(now: Instant, problem: String) -> Self {
        Self {
            problem,
            first_at: now,
            last_at: now,
            sent_at: now,
            unasked_since: None,
            busy_at: Some(now),
            lulls: VecDeque::new(),
            has_missed_request: false,
        }
    }

    /// More have been dropped, and the earlier ones have done no harm so far.
    pub(super) fn begin_again(&mut self, now: Instant) {
        (self.first_at, self.last_at, self.busy_at) = (now, now, Some(now));
        self.lulls.clear();
    }

    /// Lulls add up. Desks have had their time to ask for whatever came before enough of them.
    fn end_lull(&mut self) {
        self.lulls.extend(self.busy_at.map(|at| (at, self.sent_at - at)).filter(|it| it.1 >= TIME_TO_REPAIR));
        while self.lulls.iter().map(|it| it.1).sum::<Duration>() >= TIME_TO_FETCH
            && let Some((began_at, length)) = self.lulls.pop_front()
        {
            self.first_at = began_at + length;
        }
    }

    pub(super) fn are_too_new_to_repair(&self, now: Instant) -> bool {
        now - self.last_at < TIME_TO_REPAIR
    }

    pub(super) fn note_refused(&mut self, now: Instant, datagram: &Datagram<'_>) {
        match (datagram.purpose, self.busy_at) {
            (Purpose::Data, None) => self.begin_again(now),
            (Purpose::Data, Some(_)) => self.last_at = now,
            (_, None) => return,
            (_, Some(_)) => {}
        }
        self.end_lull();
        (self.unasked_since, self.busy_at) = (Some(now), Some(now));
    }

    pub(super) fn note_sent(&mut self, now: Instant, sent: &[Datagram<'_>], window: Duration) {
        if now - self.first_at >= window {
            return;
        }
        self.sent_at = now;
        if sent.iter().any(|it| it.purpose == Purpose::CatchUp) {
            self.end_lull();
            (self.unasked_since, self.busy_at) = (None, self.busy_at.and(Some(now)));
        } else if self.busy_at.take_if(|at| now - *at >= TIME_TO_FETCH).is_some() {
            self.unasked_since = None;
        }
    }

    /// Whether the last of them has expired, and any request that it missed is known.
    pub(super) fn are_over(&self, now: Instant, window: Duration) -> bool {
        now - self.last_at >= window + TIME_TO_FETCH
    }

    /// Whether some that were wanted may never have left.
    pub(super) fn are_unpaid(&self, window: Duration) -> bool {
        self.has_missed_request || self.unasked_since.is_some_and(|at| at + TIME_TO_FETCH >= self.first_at + window)
    }
}

//! Which message in the window goes onto the lanes next, and when.
//!
//! Normally that is each one as it is published. After a stop of the process, or in a `rerun`, there is a backlog, and
//! sent at full speed that would swamp desks and hold up what they get from every other publisher.

use std::collections::VecDeque;
use std::time::Duration;

use super::opening::Opening;
use super::window::Window;
use crate::budget::Budget;
use crate::time::ms;
use crate::wire::Record;
use crate::{Instant, Position, StreamId};

/// After a stop, the backlog goes at this many times the usual rate, and at no fewer messages a second than this.
const RECOVERY_SPEED: f64 = 2.5;
const SLOWEST_RECOVERY: f64 = 100_000.0;

/// A rerun waits this long for subscribers to come back to the lanes. Every publisher may be doing the same, so it
/// goes only as fast as it takes to be current after about as long again as the outage lasted.
const RERUN_NOTICE: Duration = ms(80);
const RERUN_SPEED: f64 = 1.9;

/// What was published at `since` goes again at `starts_at`, and the rest follows, speeded up.
#[derive(Debug, Clone, Copy)]
struct Schedule {
    since: Instant,
    starts_at: Instant,
}

#[derive(Debug, Default)]
pub(super) struct Playhead {
    /// For each stream, the first position that is on no lane yet.
    next: Vec<Position>,
    /// The stream of each message from there on, in order of publication.
    waiting: VecDeque<StreamId>,
    not_before: Instant,
    /// After a stop: the pace, and until when it holds.
    throttle: Option<(Budget, Instant)>,
    rerun: Option<Schedule>,
    opening: Option<Opening>,
}

impl Playhead {
    pub fn add_stream(&mut self) {
        self.next.push(Position::start_of(1));
    }

    pub fn open_at(&mut self, time: Instant) {
        self.opening = Some(Opening::new(time));
    }

    /// Takes note of a message that was just added to the window.
    #[inline]
    pub fn enqueue(&mut self, stream: StreamId) {
        self.waiting.push_back(stream);
    }

    /// The number of the stream's last message that is wholly on its lane.
    pub fn newest(&self, stream: StreamId) -> u64 {
        self.next[stream.index()].seq - 1
    }

    /// Whether every message published so far is on a lane.
    pub fn is_drained(&self) -> bool {
        self.waiting.is_empty()
    }

    /// When the oldest message that is on no lane yet was published. One that has left the window may be of any age.
    pub fn waiting_since(&self, window: &Window) -> Option<Instant> {
        let &stream = self.waiting.front()?;
        let address = window.address(stream, self.next[stream.index()].seq);
        Some(address.map_or(Instant::default(), |address| window.published_at(address)))
    }

    pub fn deadline(&self) -> Instant {
        if self.is_drained() { Instant::NEVER } else { self.not_before }
    }

    pub fn recover_from_stop(&mut self, now: Instant, stopped_for: Duration, usual_per_second: f64) {
        self.rerun.iter_mut().for_each(|schedule| schedule.starts_at += stopped_for);
        let per_second = (usual_per_second * RECOVERY_SPEED).max(SLOWEST_RECOVERY);
        self.throttle = Some((Budget::pacer(now, per_second as u32), now + stopped_for));
    }

    /// Goes back, to send once more everything that was published since then, and new messages after that.
    pub fn rerun(&mut self, now: Instant, since: Instant, window: &Window) {
        let mut again = Vec::new();
        for (stream, next) in (0..).map(StreamId).zip(&mut self.next) {
            let first = window.first_stored_since(stream, since).min(next.seq);
            again.extend((first..next.seq).map(|seq| (window.address(stream, seq), stream)));
            *next = Position::start_of(first);
        }
        again.sort();
        again.into_iter().rev().for_each(|(_, stream)| self.waiting.push_front(stream));
        self.rerun = (!self.is_drained()).then_some(Schedule { since, starts_at: now + RERUN_NOTICE });
    }

    /// Skips what is left of a rerun, if there is one. Subscribers can still fetch it.
    pub fn abandon_rerun(&mut self, window: &Window) {
        if self.rerun.take().is_some() {
            for (stream, next) in (0..).map(StreamId).zip(&mut self.next) {
                *next = Position::start_of(window.newest(stream) + 1);
            }
            self.waiting = VecDeque::new();
        }
    }

    pub fn is_rerun(&self) -> bool {
        self.rerun.is_some()
    }

    /// The next record, if it is due. A message that left the window unsent is skipped, and heartbeats will say so.
    #[inline]
    pub fn advance<'a>(&mut self, now: Instant, window: &'a Window) -> Option<(StreamId, Record<'a>)> {
        loop {
            let stream = *self.waiting.front().filter(|_| now >= self.not_before)?;
            let next = &mut self.next[stream.index()];
            if let Some(opening) = &mut self.opening
                && let Some(address) = window.address(stream, next.seq)
            {
                match opening.release_at(window.published_at(address)) {
                    Some(at) if now < at => {
                        self.not_before = at;
                        return None;
                    }
                    Some(_) => {}
                    None => self.opening = None,
                }
            }
            if let Some(Schedule { since, starts_at }) = self.rerun
                && let Some(address) = window.address(stream, next.seq)
            {
                self.not_before = starts_at + (window.published_at(address) - since).div_f64(RERUN_SPEED);
                if now < self.not_before {
                    return None;
                }
            }
            let record = window.record(stream, *next);
            *next = record.map_or(Position::start_of(next.seq + 1), |record| record.end());
            if next.piece == 0 {
                self.finish_message(now);
            }
            if let Some(record) = record {
                return Some((stream, record));
            }
        }
    }

    #[inline]
    fn finish_message(&mut self, now: Instant) {
        self.waiting.pop_front();
        self.opening.take_if(|_| self.waiting.is_empty());
        if self.is_drained() && self.rerun.take().is_some() {
            self.waiting.shrink_to_fit();
        }
        self.throttle.take_if(|(_, until)| now >= *until);
        if let Some((budget, _)) = &mut self.throttle {
            budget.spend(now);
            self.not_before = budget.ready_at();
        }
    }
}

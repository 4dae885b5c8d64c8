//! Whether a desk that is running is sent more than it can read.
//!
//! Datagrams then wait ever longer to be handled, until its socket drops packets all over the feed. What it does read waits
//! behind those holes, and the kernel's work for the rest comes out of the same core. So it leaves its lanes, and fetches
//! in order until it has caught up. What it read meanwhile is a speed that both its path and its core have room for.

use std::time::Duration;

use super::OwnQueue;
use crate::Instant;
use crate::tuning::{CUT, HEAVY_LOSS, LIMIT_LASTS, STANDING_QUEUE, USUAL_AFTER};

/// A desk that is this far behind in its own sockets, and still losing ground, leaves its lanes before anything overflows.
const LONGEST_OWN_QUEUE: Duration = Duration::from_secs(1);

/// A desk that is still overloaded has a large debt again this long after it has given one up.
const SHED_FOR: Duration = Duration::from_millis(400);

/// A desk that only fetches is always some heartbeats and requests behind, which with many streams is no small debt. So it
/// goes back to its lanes once it has stayed within this much of its feeds for as long.
const NEARLY_CURRENT: Duration = Duration::from_millis(500);

/// It also goes back if fetches bring far less than they did for this long. A publisher's stall is shorter.
const FETCHES_JUDGED_OVER: Duration = Duration::from_secs(2);

/// A desk that is off its lanes aims for a queue this long in its own sockets, so that it never waits for work.
const WANTED_QUEUE: Duration = Duration::from_millis(40);

/// It asks for so much less than it handles that the rest of a longer one is gone in this time, but for at least the second part.
const DRAINS_IN: Duration = Duration::from_millis(400);
const LEAST_SHARE: f64 = 0.5;

/// While it has no queue, what it may ask for grows by this part in each step.
const GROWTH: f64 = 0.1;

#[derive(Debug, Default, Clone, Copy)]
struct Tally {
    time: Duration,
    read: f64,
    read_bytes: f64,
    dropped: f64,
    /// For how long a queue stood in its own sockets.
    queued_for: Duration,
}

impl Tally {
    fn bytes_per_second(self) -> f64 {
        self.read_bytes / self.time.as_secs_f64()
    }

    fn followed_by(self, next: Self) -> Self {
        Self {
            time: self.time + next.time,
            read: self.read + next.read,
            read_bytes: self.read_bytes + next.read_bytes,
            dropped: self.dropped + next.dropped,
            queued_for: self.queued_for + next.queued_for,
        }
    }

    fn had_queue(self) -> bool {
        self.queued_for > self.time / 4
    }

    fn is_heavy(self) -> bool {
        self.dropped > (self.read + self.dropped) * HEAVY_LOSS
    }
}

/// For catching up, in bytes a second.
#[derive(Debug, Clone, Copy)]
pub enum Room {
    AtLeast(f64),
    AtMost(f64),
}

#[derive(Debug, Default)]
pub struct Swamp {
    step: Tally,
    /// Of the latest steps, if the socket overflowed in each or the desk is off its lanes.
    spell: Tally,
    /// While a queue stands in its own sockets: the steps since that began, and how long it was then.
    queued: Option<(Tally, Duration)>,
    /// Until then the last overflow counts as recent.
    lasts_until: Instant,
    /// The same for the last queue that outlasted a step.
    is_short_until: Instant,
    /// Present while it is off its lanes: the bytes a second that it had been reading.
    read_on_lanes: Option<f64>,
    /// The bytes a second that it has read in the last few steps off them.
    fetched: f64,
    /// The most that it may ask for there.
    most_fetched: f64,
    /// It has left its lanes with a long queue. Its debt shows only after that has been handled, and by this time.
    empties_until: Instant,
    /// It has given up its debt, so until then neither a small one nor a lull shows that it should rejoin its lanes.
    shed_until: Instant,
    /// When it last had a longer debt than [`NEARLY_CURRENT`], or might have had if it had given none up.
    far_behind_at: Instant,
    /// Fetching brought far less than that, so until then it stays on them.
    stays_until: Instant,
}

impl Swamp {
    #[inline]
    pub fn note_datagram(&mut self, bytes: usize) {
        self.step.read += 1.0;
        self.step.read_bytes += bytes as f64;
    }

    pub fn note_overflow(&mut self, datagrams: u64) {
        self.step.dropped += datagrams as f64;
    }

    /// The process was not running, which is all that this step's overflow shows.
    pub fn note_stop(&mut self) {
        (self.step, self.spell, self.queued) = Default::default();
    }

    pub fn note_shedding(&mut self, now: Instant) {
        (self.shed_until, self.far_behind_at) = (now + SHED_FOR, now + LIMIT_LASTS);
    }

    pub fn keeps_off_lanes(&self) -> bool {
        self.read_on_lanes.is_some()
    }

    /// In bytes a second, while it is off its lanes.
    pub fn most_fetched(&self) -> Option<f64> {
        self.keeps_off_lanes().then_some(self.most_fetched)
    }

    /// Whether a queue has lately lasted in its own sockets.
    pub fn is_short_of_time(&mut self, now: Instant, own_queue: OwnQueue) -> bool {
        if !own_queue.if_lasting().is_zero() {
            self.is_short_until = now + LIMIT_LASTS;
        }
        now < self.is_short_until
    }

    pub fn has_overflowed_lately(&self, now: Instant) -> bool {
        now < self.lasts_until
    }

    /// While it is off its lanes: it lacks so many seconds of its feeds.
    pub fn note_debt(&mut self, now: Instant, seconds: f64) {
        if seconds > NEARLY_CURRENT.as_secs_f64() || now < self.empties_until {
            self.far_behind_at = self.far_behind_at.max(now);
        }
    }

    /// Ends a step.
    pub fn review(&mut self, now: Instant, time: Duration, own_queue: OwnQueue, has_large_debt: bool) -> Option<Room> {
        let queued_for = if own_queue.wait > STANDING_QUEUE * 2 { time } else { Duration::ZERO };
        let step = Tally { time, queued_for, ..std::mem::take(&mut self.step) };
        self.steer(step, own_queue.wait);
        let own_queue = own_queue.if_long();
        if step.dropped > 0.0 {
            self.lasts_until = now + LIMIT_LASTS;
        }
        let (before, first_queue) = self.queued.take().unwrap_or((Tally::default(), own_queue));
        let queued = before.followed_by(step);
        self.queued = (!own_queue.is_zero()).then_some((queued, first_queue));
        // What a pause has left in the socket is old too, but ever less so.
        let is_losing_ground = queued.time >= USUAL_AFTER && own_queue > first_queue.max(LONGEST_OWN_QUEUE);
        let (may_leave, is_emptying) = (now >= self.stays_until, now < self.empties_until);
        if (is_losing_ground && may_leave) || (is_emptying && !own_queue.is_zero()) {
            // By the time that the queue has gone, this rate allows for both reading and handling.
            (self.read_on_lanes, self.spell) = (Some(queued.bytes_per_second()), Tally::default());
            self.empties_until = now + USUAL_AFTER;
            return None;
        }
        match self.read_on_lanes {
            Some(_) if is_emptying && !has_large_debt => None,
            Some(on_lanes) if is_emptying => {
                self.empties_until = now;
                Some(Room::AtLeast(on_lanes))
            }
            Some(_) if now < self.shed_until => {
                self.spell = Tally::default();
                (!step.had_queue()).then_some(Room::AtLeast(self.fetched))
            }
            Some(on_lanes) if has_large_debt && now - self.far_behind_at < NEARLY_CURRENT => {
                self.review_off_lanes(now, step, on_lanes)
            }
            Some(_) => {
                (self.read_on_lanes, self.spell) = Default::default();
                None
            }
            None => self.review_on_lanes(now, step, has_large_debt && may_leave),
        }
    }

    /// Its own queue is known exactly, and so is the rate at which that is served. So there is no limit to search for.
    fn steer(&mut self, step: Tally, wait: Duration) {
        if step.time.is_zero() {
            return;
        }
        self.fetched += (step.bytes_per_second() - self.fetched) * step.time.div_duration_f64(USUAL_AFTER).min(1.0);
        self.most_fetched = match wait.checked_sub(WANTED_QUEUE) {
            Some(excess) => self.fetched * (1.0 - excess.div_duration_f64(DRAINS_IN)).max(LEAST_SHARE),
            None if self.keeps_off_lanes() => {
                self.most_fetched.max(self.fetched) * (1.0 + GROWTH * (1.0 - wait.div_duration_f64(WANTED_QUEUE)))
            }
            None => self.fetched,
        };
    }

    fn review_on_lanes(&mut self, now: Instant, step: Tally, may_leave: bool) -> Option<Room> {
        let before = std::mem::take(&mut self.spell);
        if step.dropped == 0.0 {
            return (before.dropped > 0.0)
                .then(|| Room::AtLeast(before.bytes_per_second() * CUT - step.bytes_per_second()));
        }
        let spell = before.followed_by(step);
        if spell.time < USUAL_AFTER {
            self.spell = spell;
        } else if spell.is_heavy() && may_leave {
            (self.read_on_lanes, self.far_behind_at) = (Some(spell.bytes_per_second()), now + LIMIT_LASTS);
        }
        self.read_on_lanes.map(Room::AtLeast)
    }

    fn review_off_lanes(&mut self, now: Instant, step: Tally, on_lanes: f64) -> Option<Room> {
        let spell = std::mem::take(&mut self.spell).followed_by(step);
        if spell.time < FETCHES_JUDGED_OVER {
            self.spell = spell;
        } else if spell.bytes_per_second() < on_lanes * CUT && !spell.is_heavy() && !spell.had_queue() {
            (self.read_on_lanes, self.stays_until) = (None, now + LIMIT_LASTS);
        }
        step.is_heavy().then(|| Room::AtMost(step.bytes_per_second()))
    }
}

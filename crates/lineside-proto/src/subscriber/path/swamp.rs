//! Whether a desk is sent more than it can read, and whose lanes it then does without.
//!
//! Datagrams wait ever longer to be handled, until its socket drops packets all over its feeds. All that it reads would then
//! wait behind those holes. So as a last resort it leaves the lanes of just enough publishers, and the rest stay whole. Every
//! desk takes publishers in the same order, so that overloaded desks lack the same messages.
//!
//! What it has left is a backlog like any other. Nothing here makes it fetch that any faster.

use std::time::Duration;

use super::OwnQueue;
use crate::tuning::{HEAVY_LOSS, LIMIT_LASTS, USUAL_AFTER};
use crate::{Epoch, Instant};

/// A desk that is this far behind in its own sockets, and still losing ground, leaves lanes before anything overflows.
const LONGEST_OWN_QUEUE: Duration = Duration::from_secs(1);

/// The lanes that it keeps may take this part of what it can handle. The rest drains its queue.
const FULLEST: f64 = 0.9;

/// The records that a desk has read since it was born.
#[derive(Debug, Default, Clone, Copy)]
pub struct Records {
    pub all: u64,
    pub unwanted: u64,
}

#[derive(Debug, Default, Clone, Copy)]
struct Period {
    time: Duration,
    read: f64,
    read_bytes: f64,
    dropped: f64,
    /// For how long its sockets were never empty.
    busy_for: Duration,
}

/// Rates are in bytes a second, of wanted messages.
#[derive(Debug, Default)]
pub struct Swamp {
    period: Period,
    /// As the period began.
    first_wait: Duration,
    records: Records,
    /// It fell further behind in the period before.
    was_losing_ground: bool,
    /// Its socket has overflowed in this step.
    has_dropped: bool,
    /// Until then the last overflow counts as recent: if the desk was running, and whatever the cause.
    overflowed_until: Instant,
    dropped_until: Instant,
    /// When its own queue was last long, and until when one that outlasted a step is remembered.
    queued_at: Instant,
    is_short_until: Instant,
    /// The bytes that it has handled since it began to fall behind, and in what time.
    spell: (f64, Duration),
    /// The rate that it is known to be able to handle.
    capacity: f64,
    /// The epochs whose lanes it has left, ascending.
    left: Vec<Epoch>,
    left_rate: f64,
    kept_rate: f64,
}

impl Swamp {
    #[inline]
    pub fn note_datagram(&mut self, bytes: usize) {
        self.period.read += 1.0;
        self.period.read_bytes += bytes as f64;
    }

    pub fn note_overflow(&mut self, datagrams: u64) {
        self.period.dropped += datagrams as f64;
        self.has_dropped |= datagrams > 0;
    }

    pub fn has_left(&self, epoch: Epoch) -> bool {
        self.left.binary_search(&epoch).is_ok()
    }

    pub fn has_left_any(&self) -> bool {
        !self.left.is_empty()
    }

    /// It is then sent only what it asks for.
    pub fn has_left_all(&self) -> bool {
        self.has_left_any() && self.kept_rate < 1.0
    }

    /// Whether a queue has lately lasted in its own sockets.
    pub fn is_short_of_time(&self, now: Instant) -> bool {
        now < self.is_short_until
    }

    /// Whether its socket has lately overflowed while it was running.
    pub fn has_overflowed_lately(&self, now: Instant) -> bool {
        now < self.overflowed_until
    }

    /// Whether its socket overflowed a moment ago, if only during a stop.
    pub fn has_just_dropped(&self, now: Instant) -> bool {
        now < self.dropped_until
    }

    /// If it has left any lanes, the speed at which its core has room to fetch: the feeds that it has kept if it owes much of
    /// some, with this rate, and otherwise the rest. At that speed a queue of about 50 ms stands, so it never waits for work.
    pub fn room_to_fetch(&self, own_queue: OwnQueue, kept_debtors_rate: f64) -> Option<f64> {
        let share = 1.0 / FULLEST - own_queue.wait.div_duration_f64(LONGEST_OWN_QUEUE / 2);
        let rate = if kept_debtors_rate > 0.0 { kept_debtors_rate } else { self.left_rate };
        self.has_left_any().then(|| (self.capacity * share - self.kept_rate) / rate.max(1.0))
    }

    /// Ends a step, in which the desk ran for `time`, or was stopped.
    pub fn end_step(&mut self, now: Instant, time: Option<Duration>, own_queue: OwnQueue) {
        let has_dropped = std::mem::take(&mut self.has_dropped);
        if has_dropped {
            self.dropped_until = now + USUAL_AFTER * 2;
        }
        let Some(time) = time else { return (self.period, self.was_losing_ground) = Default::default() };
        if has_dropped {
            self.overflowed_until = now + LIMIT_LASTS;
        }
        self.period.time += time;
        if !own_queue.wait.is_zero() {
            self.period.busy_for += time;
        }
        if !own_queue.if_long().is_zero() {
            self.queued_at = now;
        }
        if !own_queue.if_lasting().is_zero() {
            self.is_short_until = now + LIMIT_LASTS;
        }
    }

    /// Leaves lanes or goes back to them, if a period has ended. `feeds` has the rate of each epoch.
    pub fn review(
        &mut self,
        now: Instant,
        wait: Duration,
        records: Records,
        feeds: impl Iterator<Item = (Epoch, f64)>,
    ) {
        if self.period.time < USUAL_AFTER {
            return;
        }
        let (period, before) = (std::mem::take(&mut self.period), std::mem::replace(&mut self.records, records));
        let unwanted = (records.unwanted - before.unwanted) as f64 / (records.all - before.all).max(1) as f64;
        let bytes = period.read_bytes * (1.0 - unwanted);
        self.measure_capacity(now, bytes, period.time);
        let is_overloaded = self.judge_overload(period, wait);
        if !is_overloaded && !self.has_left_any() {
            return;
        }
        let mut feeds = Vec::from_iter(feeds);
        feeds.sort_unstable_by_key(|it| it.0);
        let (mut left, kept): (Vec<_>, Vec<_>) = feeds.into_iter().partition(|it| self.has_left(it.0));
        let sum = |feeds: &[(Epoch, f64)]| feeds.iter().map(|it| it.1).sum::<f64>();
        let whole_rate = sum(&left) + sum(&kept);
        if is_overloaded {
            // The desk seems slower than it is while it reads ahead, so each period goes only half way.
            left.extend(beyond(f64::midpoint(sum(&kept), bytes / period.time.as_secs_f64()) * FULLEST, &kept));
        } else {
            left = beyond(self.capacity * FULLEST - sum(&kept), &left);
        }
        (self.left_rate, self.kept_rate) = (sum(&left), whole_rate - sum(&left));
        self.left = left.into_iter().map(|it| it.0).collect();
        self.left.sort_unstable();
    }

    /// One period alone may have held a burst. What a pause has left in the socket is old too, but ever less so.
    fn judge_overload(&mut self, period: Period, wait: Duration) -> bool {
        let overflows = period.dropped > (period.read + period.dropped) * HEAVY_LOSS;
        let has_grown = wait > std::mem::replace(&mut self.first_wait, wait);
        let is_losing_ground = period.busy_for > period.time * 3 / 4 && (overflows || has_grown);
        let was_losing_ground = std::mem::replace(&mut self.was_losing_ground, is_losing_ground);
        was_losing_ground && is_losing_ground && (overflows || wait > LONGEST_OWN_QUEUE)
    }

    /// A desk that is behind reads ahead first, and handles datagrams in the time that is left. So it seems slow while its
    /// queue grows, and quick while that drains. Only the mean of the whole spell is sure.
    fn measure_capacity(&mut self, now: Instant, bytes: f64, time: Duration) {
        let (earlier_bytes, earlier_time) = std::mem::take(&mut self.spell);
        self.capacity = if now - self.queued_at < time {
            self.spell = (earlier_bytes + bytes, earlier_time + time);
            self.spell.0 / self.spell.1.as_secs_f64()
        } else if now - self.queued_at > LIMIT_LASTS / 2 {
            // Fetches do not fill its core, so only lanes can show what that has room for.
            f64::INFINITY
        } else {
            self.capacity.max(bytes / time.as_secs_f64())
        };
    }
}

/// The feeds that do not fit in so much room, if each that does is given its place in turn.
fn beyond(mut room: f64, feeds: &[(Epoch, f64)]) -> Vec<(Epoch, f64)> {
    let does_not_fit = |&(_, rate): &(Epoch, f64)| {
        let fits = rate <= room;
        room -= if fits { rate } else { 0.0 };
        !fits
    };
    feeds.iter().copied().filter(does_not_fit).collect()
}

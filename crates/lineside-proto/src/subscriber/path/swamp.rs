//! Whether a desk is sent more than it can read, and whose lanes it then does without.
//!
//! Datagrams wait ever longer to be handled, until its socket drops packets all over its feeds. All that it reads would then
//! wait behind those holes. So as a last resort it leaves the lanes of just enough publishers, and the rest stay whole. Every
//! desk takes publishers in the same order, so that overloaded desks lack the same messages.
//!
//! Nothing here sets a rate. What the desk has left is a backlog like any other, and is fetched as its path and core allow.

use std::time::Duration;

use super::OwnQueue;
use crate::tuning::{HEAVY_LOSS, LIMIT_LASTS, USUAL_AFTER};
use crate::{Epoch, Instant};

/// A desk that is this far behind in its own sockets leaves lanes before anything overflows.
const LONGEST_OWN_QUEUE: Duration = Duration::from_secs(1);

/// The lanes that it keeps may take this part of what it can handle. The rest drains its queue.
const FULLEST: f64 = 0.9;

#[derive(Debug, Default, Clone, Copy)]
struct Period {
    time: Duration,
    read: f64,
    read_bytes: f64,
    dropped: f64,
    /// For how long a queue stood in its own sockets.
    queued_for: Duration,
}

/// The records that a desk has read since it was born.
#[derive(Debug, Default, Clone, Copy)]
pub struct Records {
    pub all: u64,
    pub unwanted: u64,
}

#[derive(Debug, Default)]
pub struct Swamp {
    period: Period,
    /// As the period began.
    first_wait: Duration,
    records: Records,
    /// It fell further behind in the period before.
    was_losing_ground: bool,
    /// Until then the last overflow counts as recent.
    lasts_until: Instant,
    has_dropped: bool,
    /// When a queue last stood in its own sockets.
    queued_at: Instant,
    /// The wanted bytes that it has handled since it began to fall behind, and in what time.
    spell: (f64, Duration),
    /// The wanted bytes a second that it is known to be able to handle.
    capacity: f64,
    /// Those of the feeds whose lanes it has kept, and of the rest.
    rates: (f64, f64),
    /// Ascending.
    left: Vec<Epoch>,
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

    /// The process was not running, which is all that this step's overflow shows.
    pub fn note_stop(&mut self) {
        (self.period, self.was_losing_ground, self.has_dropped) = Default::default();
    }

    pub fn has_left_any(&self) -> bool {
        !self.left.is_empty()
    }

    pub fn has_left(&self, epoch: Epoch) -> bool {
        self.left.binary_search(&epoch).is_ok()
    }

    /// The speed that its core has room for, beside the lanes that it has kept. That keeps a short queue standing.
    pub fn room_to_fetch(&self, own_queue: OwnQueue) -> f64 {
        let share = 1.0 / FULLEST - own_queue.wait.div_duration_f64(LONGEST_OWN_QUEUE / 2);
        (self.capacity * share - self.rates.0) / self.rates.1.max(1.0)
    }

    pub fn has_overflowed_lately(&self, now: Instant) -> bool {
        now < self.lasts_until
    }

    /// Ends a step. `feeds` gives the bytes a second that the desk wants of each epoch.
    pub fn review(
        &mut self,
        (now, time): (Instant, Duration),
        own_queue: OwnQueue,
        records: Records,
        feeds: impl Iterator<Item = (Epoch, f64)>,
    ) {
        if std::mem::take(&mut self.has_dropped) {
            self.lasts_until = now + LIMIT_LASTS;
        }
        if !own_queue.wait.is_zero() {
            self.period.queued_for += time;
        }
        if !own_queue.if_long().is_zero() {
            self.queued_at = now;
        }
        self.period.time += time;
        if self.period.time < USUAL_AFTER {
            return;
        }
        let (period, before) = (std::mem::take(&mut self.period), std::mem::replace(&mut self.records, records));
        let is_busy = period.queued_for > period.time * 3 / 4;
        let overflows = period.dropped > (period.read + period.dropped) * HEAVY_LOSS;
        // What a pause has left in the socket is old too, but ever less so.
        let has_grown = own_queue.wait > std::mem::replace(&mut self.first_wait, own_queue.wait);
        let is_losing_ground = is_busy && (overflows || has_grown);
        let is_overloaded = std::mem::replace(&mut self.was_losing_ground, is_losing_ground)
            && is_losing_ground
            && (overflows || own_queue.wait > LONGEST_OWN_QUEUE);
        let unwanted = (records.unwanted - before.unwanted) as f64 / (records.all - before.all).max(1) as f64;
        let bytes = period.read_bytes * (1.0 - unwanted);
        // A desk that is behind reads ahead first, and handles datagrams in the time that is left. So it seems slower than it
        // is while its queue grows, and quicker while that drains. Only the mean of the whole spell is sure.
        let has_queue = now - self.queued_at < period.time;
        let (earlier_bytes, earlier_time) = std::mem::take(&mut self.spell);
        if has_queue {
            self.spell = (earlier_bytes + bytes, earlier_time + period.time);
        }
        self.capacity = match has_queue {
            true => self.spell.0 / self.spell.1.as_secs_f64(),
            // Fetches do not fill its core, so only lanes can show what that has room for.
            false if now - self.queued_at > LIMIT_LASTS.mul_f64(crate::trial::val("idle", 1.0)) => f64::INFINITY,
            false => self.capacity.max(bytes / period.time.as_secs_f64()),
        };
        if !is_overloaded && !self.has_left_any() {
            return;
        }
        let mut feeds = Vec::from_iter(feeds);
        feeds.sort_unstable_by_key(|it| it.0);
        let all = feeds.iter().map(|it| it.1).sum::<f64>();
        let kept = feeds.iter().filter(|it| !self.has_left(it.0)).map(|it| it.1).sum::<f64>();
        let handled = bytes / period.time.as_secs_f64();
        let mut room = if is_overloaded { f64::midpoint(kept, handled) * FULLEST } else { self.capacity * FULLEST - kept };
        feeds.retain(|&(epoch, rate)| match self.has_left(epoch) {
            // A round either leaves lanes or goes back to them.
            is_left if is_left == is_overloaded => is_left,
            _ if rate > room => true,
            _ => {
                room -= rate;
                false
            }
        });
        if crate::trial::on("dbg") {
            eprintln!("{now:?} wait {:?} busy {is_busy} over {is_overloaded} drop {} handled {handled:.0} kept {kept:.0} cap {:.0} left {}", own_queue.wait, period.dropped, self.capacity, feeds.len());
        }
        let left = feeds.iter().map(|it| it.1).sum::<f64>();
        self.rates = (all - left, left);
        self.left = feeds.into_iter().map(|it| it.0).collect();
    }
}

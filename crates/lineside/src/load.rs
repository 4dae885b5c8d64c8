//! Batching that grows with load.
//!
//! A quiet subscriber is woken by each datagram. A busy one would spend most of its time being woken, so it naps
//! between reads instead, and takes a few dozen datagrams at once.

use std::time::Duration;

use lineside_proto::Instant;

use crate::transport::BATCH;

const SAMPLE: Duration = Duration::from_millis(10);

/// From so many datagrams in a sample, the time from one read to the next. The kernel's timer slack usually adds 50 µs.
struct Tier {
    datagrams: usize,
    read_interval: Duration,
}

const BUSY: Tier = Tier { datagrams: 600, read_interval: Duration::from_micros(100) };
/// Only if no publisher is in a hurry. Messages have then waited up to a millisecond for their packets to fill.
const STEADY: Tier = Tier { datagrams: 80, read_interval: Duration::from_micros(200) };

pub(crate) struct Load {
    sample_began: Instant,
    datagrams: usize,
    read_interval: Duration,
    next_read: Instant,
}

impl Load {
    pub(crate) fn new(now: Instant) -> Self {
        Self { sample_began: now, datagrams: 0, read_interval: Duration::ZERO, next_read: now }
    }

    pub(crate) fn note_read(&mut self, now: Instant, datagrams: usize, is_hurried: bool) {
        if now - self.sample_began >= SAMPLE {
            let tiers: &[Tier] = if is_hurried { &[BUSY] } else { &[BUSY, STEADY] };
            let is_recent = now - self.sample_began < 2 * SAMPLE;
            let tier = tiers.iter().find(|tier| is_recent && self.datagrams >= tier.datagrams);
            self.read_interval = tier.map_or(Duration::ZERO, |tier| tier.read_interval);
            (self.sample_began, self.datagrams) = (now, 0);
        }
        self.datagrams += datagrams;
        // A full batch means that more are waiting already.
        self.next_read = if datagrams < BATCH { now + self.read_interval } else { now };
    }

    /// How long to let datagrams gather.
    pub(crate) fn nap(&self, now: Instant) -> Duration {
        self.next_read - now
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The nap after 30 ms of reading this many datagrams every 100 µs.
    fn nap_after(datagrams: usize, is_hurried: bool) -> Duration {
        let at = |read: u64| Instant::from_nanos(read * 100_000);
        let mut load = Load::new(at(0));
        (0..=300).for_each(|read| load.note_read(at(read), datagrams, is_hurried));
        load.nap(at(300))
    }

    #[test]
    fn naps_only_when_busy_and_not_behind() {
        let naps = [2, 20, BATCH].map(|datagrams| nap_after(datagrams, true));
        assert_eq!(naps, [Duration::ZERO, BUSY.read_interval, Duration::ZERO]);
    }

    #[test]
    fn naps_under_a_lighter_load_if_no_publisher_is_in_a_hurry() {
        let naps = [0, 2, 20].map(|datagrams| nap_after(datagrams, false));
        assert_eq!(naps, [Duration::ZERO, STEADY.read_interval, BUSY.read_interval]);
    }
}

//! Batching that grows with load.
//!
//! A quiet subscriber is woken by each datagram. A busy one would spend most of its time being woken, so it naps
//! between reads instead, and takes a few dozen datagrams at once.

use std::time::Duration;

use lineside_proto::Instant;

use crate::transport::BATCH;

const SAMPLE: Duration = Duration::from_millis(10);
/// Datagrams in a sample that make a subscriber busy: 60,000 a second.
const BUSY_DATAGRAMS: usize = 600;
/// From one read to the next, when busy. The kernel's timer slack usually adds 50 µs.
const READ_INTERVAL: Duration = Duration::from_micros(100);

pub(crate) struct Load {
    sample_began: Instant,
    datagrams: usize,
    is_busy: bool,
    next_read: Instant,
}

impl Load {
    pub(crate) fn new(now: Instant) -> Self {
        Self { sample_began: now, datagrams: 0, is_busy: false, next_read: now }
    }

    pub(crate) fn note_read(&mut self, now: Instant, datagrams: usize) {
        if now - self.sample_began >= SAMPLE {
            self.is_busy = self.datagrams >= BUSY_DATAGRAMS && now - self.sample_began < 2 * SAMPLE;
            (self.sample_began, self.datagrams) = (now, 0);
        }
        self.datagrams += datagrams;
        // A full batch means that more are waiting already.
        self.next_read = if self.is_busy && datagrams < BATCH { now + READ_INTERVAL } else { now };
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
    fn nap_after(datagrams: usize) -> Duration {
        let at = |read: u64| Instant::from_nanos(read * 100_000);
        let mut load = Load::new(at(0));
        (0..=300).for_each(|read| load.note_read(at(read), datagrams));
        load.nap(at(300))
    }

    #[test]
    fn naps_only_when_busy_and_not_behind() {
        assert_eq!([2, 20, BATCH].map(nap_after), [Duration::ZERO, READ_INTERVAL, Duration::ZERO]);
    }
}

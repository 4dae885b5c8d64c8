//! Measures what it costs the publisher's thread to read a datagram, and limits reading while live data is late.
//!
//! Most of a request's cost has been paid once it has been read, so the only way to spend less on requests is to leave them in
//! the socket. Desks ask again for whatever overflows it.

use std::time::Duration;

use crate::Instant;
use crate::time::us;

/// What a datagram costs on a fast machine. It is the least that is assumed, so a driver need not measure anything.
const LEAST_COST: Duration = us(4);

/// The cost is a mean over about this many reads.
const READS_REMEMBERED: u32 = 16;

/// While live data is late, reading may take one part in this many of the thread's time.
const PART_WHILE_LATE: u32 = 8;

#[derive(Debug)]
pub(super) struct Reading {
    cost: Duration,
    /// How many datagrams had been received at the end of the last read.
    received: u64,
    /// When the last read will have been paid for.
    paid_at: Instant,
}

impl Reading {
    pub fn new() -> Self {
        Self { cost: LEAST_COST, received: 0, paid_at: Instant::default() }
    }

    /// A read has just ended, which `took` this long, and has brought the total of datagrams to `received`.
    pub fn note_read(&mut self, now: Instant, took: Duration, received: u64) {
        let count @ 1.. = (received - std::mem::replace(&mut self.received, received)) as u32 else { return };
        // The thread may have been descheduled in the middle, so one read can raise the mean only a little.
        let sample = (took / count).clamp(LEAST_COST, self.cost * 2);
        self.cost = (self.cost * (READS_REMEMBERED - 1) + sample) / READS_REMEMBERED;
        self.paid_at = now + took.min(sample * count) * (PART_WHILE_LATE - 1);
    }

    /// The mean time that it takes to read and handle one datagram.
    pub fn cost(&self) -> Duration {
        self.cost
    }

    /// Whether another read now would keep within the share that late live data leaves.
    pub fn is_within_share(&self, now: Instant) -> bool {
        now >= self.paid_at
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::time::ms;

    #[test]
    fn the_cost_follows_slow_reads_and_ignores_one_wait_for_a_core() {
        let (mut reading, now) = (Reading::new(), Instant::default());
        reading.note_read(now, ms(50), 1);
        assert!(reading.cost() < us(5) && reading.is_within_share(now + us(100)));
        (1..=200).for_each(|read| reading.note_read(now, ms(1), 1 + read * 10));
        assert!((us(95)..=us(100)).contains(&reading.cost()), "{:?}", reading.cost());
        assert!(!reading.is_within_share(now + ms(6)) && reading.is_within_share(now + ms(7)));
    }
}

//! Batching that grows with load.
//!
//! A quiet subscriber is woken by each datagram. A busy one would spend most of its time being woken, so it naps
//! between reads instead, and takes a few dozen datagrams at once. So does one on a machine that is short of cores, where
//! each wake-up has to queue, and takes its time from the other desks and the publishers.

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

/// A machine is crowded when most wake-ups are this late. An idle core takes a tenth of that.
const LATE: Duration = Duration::from_micros(500);

/// Each late wake-up lengthens the nap by this, and each prompt one shortens it by as much.
const NAP_STEP: Duration = Duration::from_micros(500);

/// The first few steps count for nothing, since any machine has a run of late ones now and then.
const FORGIVEN: Duration = NAP_STEP.saturating_mul(8);
const LONGEST_NAP: Duration = Duration::from_millis(20);

/// An idle desk naps no longer than its socket would hold a burst of a gigabit a second.
const BURST_BYTES_PER_SECOND: f64 = 125e6;

pub(crate) struct Load {
    sample_began: Instant,
    datagrams: usize,
    read_interval: Duration,
    next_read: Instant,
    crowding: Duration,
    buffer_lasts: Duration,
}

impl Load {
    pub(crate) fn new(now: Instant, buffer_bytes: u64) -> Self {
        let buffer_lasts = Duration::from_secs_f64(buffer_bytes as f64 / BURST_BYTES_PER_SECOND);
        Self {
            sample_began: now,
            datagrams: 0,
            read_interval: Duration::ZERO,
            next_read: now,
            crowding: Duration::ZERO,
            buffer_lasts,
        }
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
        if datagrams >= BATCH {
            // A stock socket holds only three batches.
            self.crowding = self.crowding * 7 / 8;
        }
        let for_others = if is_hurried { Duration::ZERO } else { self.crowding.saturating_sub(FORGIVEN) };
        // A full batch means that more are waiting already.
        self.next_read = if datagrams < BATCH { now + self.read_interval.max(for_others) } else { now };
    }

    /// After a read of so many datagrams, the protocol expects nothing that cannot wait so long.
    pub(crate) fn allow_nap(&mut self, now: Instant, datagrams: usize, nap: Duration) {
        if datagrams < BATCH {
            self.next_read = self.next_read.max(now + nap.min(self.buffer_lasts));
        }
    }

    /// The end of a nap that is for the sake of other processes, or else a time long past.
    pub(crate) fn yields_until(&self) -> Instant {
        if self.crowding > FORGIVEN + LONGEST_NAP / 2 { self.next_read } else { Instant::default() }
    }

    /// The thread ran so long after its wait should have ended.
    pub(crate) fn note_wake_up(&mut self, late_by: Duration) {
        self.crowding = match late_by >= LATE && self.read_interval.is_zero() {
            true => (self.crowding + NAP_STEP).min(FORGIVEN + LONGEST_NAP),
            false => self.crowding.saturating_sub(NAP_STEP),
        };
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
        let mut load = Load::new(at(0), 0);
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

    #[test]
    fn it_naps_while_most_wake_ups_are_late_and_not_after_a_few() {
        let (now, mut load) = (Instant::default(), Load::new(Instant::default(), 0));
        let mut nap_after = |wake_ups, late_by| {
            (0..wake_ups).for_each(|_| load.note_wake_up(late_by));
            load.note_read(now, 1, false);
            load.nap(now)
        };
        assert_eq!(nap_after(8, LATE * 100), Duration::ZERO);
        assert_eq!(nap_after(100, LATE), LONGEST_NAP);
        assert_eq!(nap_after(40, LATE / 10), Duration::ZERO);
    }

    #[test]
    fn an_idle_nap_is_no_longer_than_the_socket_holds_a_burst() {
        let nap_with = |buffer_bytes| {
            let (now, mut load) = (Instant::default(), Load::new(Instant::default(), buffer_bytes));
            load.allow_nap(now, 1, Duration::from_millis(25));
            load.nap(now).as_millis()
        };
        assert_eq!([212_992, 16 << 20].map(nap_with), [1, 25]);
    }
}

//! Batching that grows with load.
//!
//! A quiet subscriber is woken by each datagram. A busy one would spend most of its time being woken, so it naps
//! between reads instead, and takes a few dozen datagrams at once. So does one on a machine that is short of cores, where
//! each wake-up has to queue, and takes its time from the other desks and the publishers.

use std::time::Duration;

use lineside_proto::Instant;

use crate::transport::{BATCH, DATAGRAM_CHARGE_BYTES};

const SAMPLE: Duration = Duration::from_millis(10);

/// From so many datagrams in a sample, the time from one read to the next. The kernel's timer slack usually adds 50 µs.
struct Tier {
    datagrams: usize,
    read_interval: Duration,
}

const BUSY: Tier = Tier { datagrams: 600, read_interval: Duration::from_micros(100) };
/// Only if no publisher is in a hurry. Messages have then waited up to a millisecond for their packets to fill.
const STEADY: Tier = Tier { datagrams: 80, read_interval: Duration::from_micros(200) };

/// Publishers that take turns have made their messages wait to save CPU. A desk that naps anyway then does so for one part
/// in so many of their round, and at most for the second.
const PART_OF_ROUND: u32 = 3;
const LONGEST_FOR_ROUND: Duration = Duration::from_millis(1);

/// A machine is crowded when most wake-ups are this late. An idle core takes a tenth of that.
const LATE: Duration = Duration::from_micros(500);

/// Each late wake-up lengthens the nap by this.
const NAP_STEP: Duration = Duration::from_micros(500);

/// It takes this many prompt wake-ups to undo one step, so naps settle where few wake-ups are late. With equal steps
/// they would settle where half are, and the cores would stay full.
const PROMPT_WAKE_UPS_PER_STEP: u32 = 16;

/// The first few steps count for nothing, since any machine has a run of late ones now and then.
const FORGIVEN: Duration = NAP_STEP.saturating_mul(8);
const LONGEST_NAP: Duration = Duration::from_millis(20);

/// An idle desk naps no longer than its socket would hold a burst of a gigabit a second.
const BURST_BYTES_PER_SECOND: f64 = 125e6;

pub(crate) struct Load {
    sample_began: Instant,
    datagrams: usize,
    /// Of the read that is about to be noted.
    followers: usize,
    read_interval: Duration,
    /// What the publishers' rounds allow for that.
    for_round: Duration,
    next_read: Instant,
    crowding: Duration,
    buffer_lasts: Duration,
    /// The datagrams read since the socket was last empty.
    gathered: usize,
    /// A nap that gathers this many is too long. That is a third of what the socket holds, and at least one batch.
    most_gathered: usize,
}

impl Load {
    pub(crate) fn new(now: Instant, buffer_bytes: u64) -> Self {
        let buffer_lasts = Duration::from_secs_f64(buffer_bytes as f64 / BURST_BYTES_PER_SECOND);
        Self {
            sample_began: now,
            datagrams: 0,
            followers: 0,
            read_interval: Duration::ZERO,
            for_round: Duration::ZERO,
            next_read: now,
            crowding: Duration::ZERO,
            buffer_lasts,
            gathered: 0,
            most_gathered: BATCH.max((buffer_bytes / DATAGRAM_CHARGE_BYTES / 3) as usize),
        }
    }

    /// The publishers send in turns that are usually this far apart.
    pub(crate) fn note_round(&mut self, round: Duration) {
        self.for_round = (round / PART_OF_ROUND).min(LONGEST_FOR_ROUND).min(self.buffer_lasts / 4);
    }

    /// So many datagrams of the next read came in trains behind others. A train wakes a desk only once, so it counts as one.
    pub(crate) fn note_followers(&mut self, followers: usize) {
        self.followers = followers;
    }

    pub(crate) fn note_read(&mut self, now: Instant, datagrams: usize, is_hurried: bool) {
        if now - self.sample_began >= SAMPLE {
            let tiers: &[Tier] = if is_hurried { &[BUSY] } else { &[BUSY, STEADY] };
            let is_recent = now - self.sample_began < 2 * SAMPLE;
            let tier = tiers.iter().find(|tier| is_recent && self.datagrams >= tier.datagrams);
            let least = if is_hurried { Duration::ZERO } else { self.for_round };
            self.read_interval = tier.map_or(Duration::ZERO, |tier| tier.read_interval.max(least));
            (self.sample_began, self.datagrams) = (now, 0);
        }
        self.datagrams += datagrams.saturating_sub(std::mem::take(&mut self.followers)).max(datagrams.min(1));
        self.gathered = if datagrams < BATCH { 0 } else { self.gathered + datagrams };
        if self.gathered >= self.most_gathered {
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

    /// Whether it naps for the sake of other processes.
    pub(crate) fn is_crowded(&self) -> bool {
        self.crowding > FORGIVEN
    }

    /// The end of a nap that is for the sake of other processes, or else a time long past.
    pub(crate) fn yields_until(&self) -> Instant {
        if self.is_crowded() { self.next_read } else { Instant::default() }
    }

    /// The thread ran so long after its wait should have ended.
    pub(crate) fn note_wake_up(&mut self, late_by: Duration) {
        // A busy desk already reads in batches, so longer naps would save it little.
        let is_quiet = self.read_interval.is_zero();
        self.crowding = if is_quiet && late_by >= LATE {
            (self.crowding + NAP_STEP).min(FORGIVEN + LONGEST_NAP)
        } else if is_quiet && self.crowding > FORGIVEN {
            self.crowding - NAP_STEP / PROMPT_WAKE_UPS_PER_STEP
        } else {
            self.crowding.saturating_sub(NAP_STEP)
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
    fn a_desk_that_gets_its_datagrams_in_a_few_trains_does_not_nap() {
        let at = |read: u64| Instant::from_nanos(read * 100_000);
        let mut load = Load::new(at(0), 0);
        for read in 0..=300 {
            load.note_followers(17);
            load.note_read(at(read), 20, true);
        }
        assert_eq!(load.nap(at(300)), Duration::ZERO);
    }

    #[test]
    fn naps_under_a_lighter_load_if_no_publisher_is_in_a_hurry() {
        let naps = [0, 2, 20].map(|datagrams| nap_after(datagrams, false));
        assert_eq!(naps, [Duration::ZERO, STEADY.read_interval, BUSY.read_interval]);
    }

    #[test]
    fn a_busy_desk_naps_for_part_of_its_publishers_round_if_its_socket_has_room() {
        let nap_us = |round_us, datagrams, is_hurried, buffer_bytes| {
            let at = |read: u64| Instant::from_nanos(read * 100_000);
            let mut load = Load::new(at(0), buffer_bytes);
            load.note_round(Duration::from_micros(round_us));
            (0..=300).for_each(|read| load.note_read(at(read), datagrams, is_hurried));
            load.nap(at(300)).as_micros()
        };
        assert_eq!([0, 1500, 50_000].map(|round_us| nap_us(round_us, 2, false, 8 << 20)), [200, 500, 1000]);
        assert_eq!(nap_us(3000, 0, false, 8 << 20), 0, "a quiet desk is woken by each datagram");
        assert_eq!(nap_us(3000, 20, true, 8 << 20), 100, "a publisher is in a hurry");
        assert_eq!(nap_us(3000, 20, false, 212_992), 425, "a stock socket is soon full");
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
        assert_eq!(nap_after(40 * PROMPT_WAKE_UPS_PER_STEP, LATE / 10), Duration::ZERO);
    }

    #[test]
    fn naps_last_while_one_wake_up_in_ten_is_late_but_do_not_begin_for_that() {
        let nap_after = |late_at_first| {
            let (now, mut load) = (Instant::default(), Load::new(Instant::default(), 0));
            (0..late_at_first).for_each(|_| load.note_wake_up(LATE));
            (1..=1000).for_each(|n| load.note_wake_up(if n % 10 == 0 { LATE } else { Duration::ZERO }));
            load.note_read(now, 1, false);
            load.nap(now)
        };
        assert_eq!([0, 100].map(nap_after), [Duration::ZERO, LONGEST_NAP]);
    }

    #[test]
    fn a_full_batch_shortens_the_nap_only_if_the_socket_is_small() {
        let is_shortened = |buffer_bytes| {
            let (now, mut load) = (Instant::default(), Load::new(Instant::default(), buffer_bytes));
            (0..100).for_each(|_| load.note_wake_up(LATE));
            [BATCH, 1].into_iter().for_each(|datagrams| load.note_read(now, datagrams, false));
            load.nap(now) < LONGEST_NAP
        };
        assert_eq!([2 * 212_992, 8 << 20].map(is_shortened), [true, false]);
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

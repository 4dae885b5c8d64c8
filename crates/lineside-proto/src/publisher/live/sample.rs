//! How much listeners lose by chance, and how long a NAK takes to mend that, as the NAKs of scouts show.
//!
//! Scouts are drawn at random for each loss, and ask at once even where parity will follow. So they are a fair sample
//! whether or not lanes send parity, and what depends on it does not swing. Reports give a desk's loss too, but a crowd
//! takes many seconds to send one each.

use std::time::Duration;

use crate::Instant;
use crate::time::ms;
use crate::tuning::LONGEST_WAIT_FOR_PARITY;
use crate::wire::Nak;

/// Counts fade over about this long.
const MEMORY: Duration = ms(1000);

/// A loss that so many scouts share is mended for all by one resend, and so is no reason for parity.
const SCOUTS_OF_SHARED_LOSS: u8 = 4;

/// Round trips are judged so many at a time, and the result is a mean over about the second number of such batches.
const BATCH: usize = 16;
const BATCHES_REMEMBERED: u32 = 8;

/// A slow answer takes so many times the lower quartile of round trips, and so many times their interquartile range.
const ROUND_TRIPS: f32 = 1.25;
const RANGES: u32 = 6;

/// NAKs for all losses would be too many if reading them took this share of the thread. That lasts until it is the second.
/// Both are below [the hard limit](super::crush), at which delays are far less even.
const HEAVY_SHARES: [f32; 2] = [0.25, 0.17];

/// A loss may then wait this long for parity, however quick a NAK would be. A lane of so busy a publisher fills a block in it.
const PATIENCE_WHILE_HEAVY: Duration = ms(4);

#[derive(Debug, Default)]
pub(super) struct Sample {
    /// The packets that have been sent, each counted once for each of its listeners, and once for each of its scouts.
    copies: f32,
    chances: f32,
    /// How many scouts have asked, and the time that these counts span.
    losses: f32,
    seconds: f32,
    reviewed_at: Instant,
    round_trips: Vec<Duration>,
    batches: u32,
    slow_answer: Duration,
    /// The time that it takes to read a NAK.
    pub nak_cost: Duration,
    loss: f32,
    is_heavy: bool,
}

/// The packet that a lane's scouts have last asked for, and how many of them have.
#[derive(Debug, Default)]
pub(super) struct Scouted(u64, u8);

impl Sample {
    /// A packet has been sent to so many listeners, of whom so many would be scouts if all lost it.
    #[inline]
    pub fn count_packet(&mut self, listeners: u16, scouts: f32) {
        (self.copies, self.chances) = (self.copies + f32::from(listeners), self.chances + scouts);
    }

    /// A scout asks as soon as a packet shows it the gap, so the time since its `echo` is a `round_trip`.
    pub fn count_nak(&mut self, nak: &Nak<'_>, round_trip: Duration, scouted: &mut Scouted) {
        let is_of_chance = nak.is_scout && nak.is_clear && !nak.is_repeat && !nak.is_of_outage;
        let Some(number) = nak.missing.clone().next().filter(|_| is_of_chance) else { return };
        *scouted = Scouted(number, if scouted.0 == number { scouted.1.saturating_add(1) } else { 1 });
        if scouted.1 < SCOUTS_OF_SHARED_LOSS {
            self.losses += 1.0;
            self.count_round_trip(round_trip);
        } else if scouted.1 == SCOUTS_OF_SHARED_LOSS {
            self.losses = (self.losses - f32::from(SCOUTS_OF_SHARED_LOSS - 1)).max(0.0);
        }
    }

    /// This is like TCP's retransmission timer. It goes by quartiles, so that a few distant desks do not make the rest wait.
    fn count_round_trip(&mut self, round_trip: Duration) {
        self.round_trips.push(round_trip.min(LONGEST_WAIT_FOR_PARITY));
        if self.round_trips.len() == BATCH {
            self.round_trips.sort_unstable();
            let (lower, upper) = (self.round_trips[BATCH / 4], self.round_trips[BATCH * 3 / 4 - 1]);
            let latest = (lower.mul_f32(ROUND_TRIPS) + (upper - lower) * RANGES).min(LONGEST_WAIT_FOR_PARITY);
            self.batches = (self.batches + 1).min(BATCHES_REMEMBERED);
            self.slow_answer = (self.slow_answer * (self.batches - 1) + latest) / self.batches;
            self.round_trips.clear();
        }
    }

    /// Brings the results up to date. If NAKs `are_too_many` already, some scouts back off, and the sample is too low.
    pub fn review(&mut self, now: Instant, are_too_many: bool) {
        let elapsed = now - std::mem::replace(&mut self.reviewed_at, now);
        // The wait for a load to begin says nothing about its rate.
        self.seconds = if self.copies < 1.0 { 0.0 } else { self.seconds + elapsed.as_secs_f32() };
        // Less than one loss is what is left of some that have long ended.
        self.loss = if self.losses < 1.0 { 0.0 } else { self.losses / self.chances.max(self.losses) };
        let nak_seconds = self.copies * self.loss * self.nak_cost.as_secs_f32();
        self.is_heavy = nak_seconds > self.seconds * HEAVY_SHARES[usize::from(self.is_heavy || are_too_many)];
        let kept = MEMORY.div_duration_f32(MEMORY + elapsed);
        for count in [&mut self.copies, &mut self.chances, &mut self.losses, &mut self.seconds] {
            // The floor keeps it out of the subnormal numbers, which are slow.
            *count = (*count * kept).max(1e-9);
        }
    }

    /// The share of packets that a listener loses by chance.
    #[inline]
    pub fn loss(&self) -> f32 {
        self.loss
    }

    /// How long a loss may wait for parity in place of a NAK. It is zero while nothing is lost.
    #[inline]
    pub fn patience(&self) -> Duration {
        match self.is_heavy {
            true => self.slow_answer.max(PATIENCE_WHILE_HEAVY),
            false if self.loss > 0.0 => self.slow_answer,
            false => Duration::ZERO,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Group;
    use crate::time::us;
    use crate::wire::{List, Tag};

    /// A second of 2,000 packets for 200 listeners, of whom 8 are scouts. Each `every`th packet draws `scouts` NAKs.
    fn feed(sample: &mut Sample, (every, scouts): (u64, u64), round_trip: impl Fn(u64) -> Duration) {
        let (mut scouted, buffer) = (Scouted::default(), &mut [0; 16]);
        for number in 1..=2000 {
            sample.count_packet(200, 8.0);
            let nak = Nak {
                token: Tag::default(),
                group: Group(1),
                echo: Duration::ZERO,
                is_repeat: false,
                can_decode: true,
                is_of_outage: false,
                is_scout: true,
                is_clear: true,
                answer_time: Duration::ZERO,
                is_stalled: false,
                missing: List::fill(buffer, [number]),
            };
            if number % every == 0 {
                (0..scouts).for_each(|_| sample.count_nak(&nak, round_trip(number / every), &mut scouted));
            }
            if number % 100 == 0 {
                sample.review(sample.reviewed_at + ms(50), false);
            }
        }
    }

    #[test]
    fn lone_scouts_show_the_loss_and_it_is_forgotten_once_it_ends() {
        let mut sample = Sample::default();
        feed(&mut sample, (10, 1), |_| ms(8));
        assert!((0.012..0.013).contains(&sample.loss()), "{sample:?}");
        assert!((us(9990)..us(10_010)).contains(&sample.patience()), "{sample:?}");
        (0..6).for_each(|_| feed(&mut sample, (10, 0), |_| ms(8)));
        assert_eq!((sample.loss(), sample.patience()), (0.0, Duration::ZERO));
    }

    #[test]
    fn a_loss_that_all_share_is_no_reason_for_parity() {
        let mut sample = Sample::default();
        feed(&mut sample, (10, 8), |_| ms(8));
        assert_eq!(sample.patience(), Duration::ZERO);
    }

    #[test]
    fn jitter_lengthens_the_patience_and_a_few_distant_desks_do_not() {
        let (mut jittery, mut distant) = (Sample::default(), Sample::default());
        feed(&mut jittery, (10, 1), |nak| ms(8 + nak % 8));
        feed(&mut distant, (10, 1), |nak| if nak % 5 == 0 { ms(40) } else { us(200) });
        assert!(jittery.patience() > ms(25) && distant.patience() < us(300), "{jittery:?}, {distant:?}");
    }

    #[test]
    fn naks_that_would_take_much_of_the_thread_bring_patience_however_quick_they_are() {
        let patience = |nak_cost| {
            let mut sample = Sample { nak_cost, ..Sample::default() };
            feed(&mut sample, (10, 1), |_| us(200));
            sample.patience()
        };
        assert!(patience(us(20)) < us(300) && patience(us(60)) == PATIENCE_WHILE_HEAVY);
    }
}

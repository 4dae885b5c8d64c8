//! How much listeners lose by chance, and how long their answers take, as the NAKs of scouts show.
//!
//! Scouts are drawn at random for each loss, and ask at once even where parity will follow. So they are a fair sample
//! whether or not a lane sends parity. Reports say the same, but a crowd takes many seconds to send one each.

use std::time::Duration;

use crate::wire::Nak;

/// The loss is a mean over about so many chances for a scout to ask, and is never taken from fewer than the second.
const CHANCES_REMEMBERED: f32 = 25_600.0;
const FEWEST_CHANCES: f32 = 1600.0;

/// The time of answers is a mean over about so many NAKs.
const ANSWERS_REMEMBERED: f32 = 32.0;

#[derive(Debug, Default)]
pub(super) struct Sample {
    /// How many scouts would have asked if every listener had lost every packet, and how many have.
    chances: f32,
    losses: f32,
    /// The median of those that listeners report.
    pub typical_round_trip: Duration,
    /// It is a geometric mean, so that a few distant desks do not make the rest wait.
    answer_time: Duration,
    answers: f32,
}

/// The packet that a lane's scouts have last asked for, and how many of them have.
#[derive(Debug, Default)]
pub(super) struct Scouted(u64, u8);

impl Sample {
    /// A packet has been sent, for whose loss so many listeners would be scouts.
    #[inline]
    pub fn count_packet(&mut self, scouts: f32) {
        self.chances += scouts;
        if self.chances > CHANCES_REMEMBERED {
            (self.chances, self.losses) = (self.chances * 0.875, self.losses * 0.875);
        }
    }

    pub fn count_nak(&mut self, nak: &Nak<'_>, scouted: &mut Scouted) {
        let is_of_chance = nak.is_scout && nak.is_clear && !nak.is_repeat && !nak.is_of_outage;
        let Some(number) = nak.missing.clone().next().filter(|_| is_of_chance) else { return };
        *scouted = Scouted(number, if scouted.0 == number { scouted.1.saturating_add(1) } else { 1 });
        // A loss that two scouts share is mended for all by one resend, and so is no reason for parity.
        match scouted.1 {
            1 => self.losses += 1.0,
            2 => self.losses = (self.losses - 1.0).max(0.0),
            _ => {}
        }
        let micros = |time: Duration| time.as_micros().clamp(1, 1_000_000) as f32;
        let (mean, latest) = (micros(self.answer_time), micros(nak.answer_time.max(self.typical_round_trip)));
        self.answers = (self.answers + 1.0).min(ANSWERS_REMEMBERED);
        self.answer_time = Duration::from_secs_f32(mean * (latest / mean).powf(1.0 / self.answers) / 1e6);
    }

    /// The share of packets that a listener loses by chance.
    pub fn loss(&self) -> f32 {
        self.losses / self.chances.max(FEWEST_CHANCES)
    }

    /// The time within which most NAKs are answered.
    #[inline]
    pub fn answer_time(&self) -> Duration {
        self.answer_time
    }
}

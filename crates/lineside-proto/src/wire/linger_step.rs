//! The steps by which a publisher trades latency for fewer and fuller packets.

use std::time::Duration;

use super::codec::as_number;
use super::sections::absent_when_default;
use crate::time::{ms, us};
use crate::tuning::CHEAPEST_ROUND;

/// At each step, the time between a lane's turns to send a packet that has not filled. Step 0 has no turns.
const ROUNDS: [Duration; 5] = [Duration::ZERO, us(1500), ms(3), ms(6), CHEAPEST_ROUND];

/// How long a publisher lets its packets wait to fill, from 0 to 4.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct LingerStep(u8);

impl LingerStep {
    /// The usual step, at which a packet waits for 0.6 ms at most.
    pub const SHORTEST: Self = Self(0);

    /// The step for a full link, which counters and commands call the cheapest price.
    pub const LONGEST: Self = Self(ROUNDS.len() as u8 - 1);

    /// The step with this number, or the longest if there is none.
    pub fn new(number: usize) -> Self {
        Self(number.min(Self::LONGEST.index()) as u8)
    }

    /// The last step, short of the longest, whose turns are no further apart than this.
    pub(crate) fn with_round_within(time: Duration) -> Self {
        Self::new(ROUNDS[..Self::LONGEST.index()].iter().rposition(|&round| round <= time).unwrap_or_default())
    }

    /// Its number.
    pub const fn index(self) -> usize {
        self.0 as usize
    }

    /// The next longer step, or the longest.
    pub fn next(self) -> Self {
        Self::new(self.index() + 1)
    }

    /// Whether it is the longest step.
    pub fn is_longest(self) -> bool {
        self == Self::LONGEST
    }

    /// Whether it is one of the steps in between, at which all lanes share a turn every few milliseconds.
    pub fn is_short_round(self) -> bool {
        self != Self::SHORTEST && self != Self::LONGEST
    }

    /// The time between a lane's turns, or zero if packets do not wait for turns.
    pub fn round(self) -> Duration {
        ROUNDS[self.index()]
    }
}

absent_when_default!(LingerStep);

as_number! {
    LingerStep: |n| u8::try_from(n).ok().map(LingerStep).filter(|&it| it <= LingerStep::LONGEST), |step| step.0.into();
}

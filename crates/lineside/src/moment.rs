//! Lets an age go on growing after its message has left the batch, as it must in every language that copies batches.

use std::time::Duration;

use lineside_proto::Instant;

use crate::clock;

/// Nanoseconds on this host's monotonic clock, which all its processes share and which runs on during sleep.
///
/// `Moment::now().earlier_by(message.age)` is when a message was published, and its [`elapsed`](Self::elapsed) is
/// the message's age at any later time. Read the clock before taking the message, so that a pause makes it err old.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Moment(pub i64);

impl Moment {
    /// Reads the clock.
    pub fn now() -> Self {
        Self::at(clock::now())
    }

    #[inline]
    pub(crate) fn at(time: Instant) -> Self {
        Self(clock::nanos_since_boot(time) as i64)
    }

    /// It may lie before the host started, but by no more than 292 years.
    #[inline]
    pub fn earlier_by(self, age: Duration) -> Self {
        Self(self.0.saturating_sub(age.as_nanos().try_into().unwrap_or(i64::MAX)))
    }

    /// How long ago it was, in nanoseconds that fit an `i64`.
    pub fn elapsed(self) -> Duration {
        Duration::from_nanos(Self::now().0.saturating_sub(self.0).max(0) as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_unknown_age_stays_the_greatest() {
        assert_eq!(Moment::now().earlier_by(Duration::MAX).elapsed().as_nanos(), i64::MAX as u128);
    }
}

//! Time as an argument.

use std::ops::{Add, AddAssign, Div, Mul, Sub};
use std::time::Duration;

/// A reading of a monotonic clock, in nanoseconds from an origin. Arithmetic saturates, so a subscriber knows the order
/// only of publishers that were born since then.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Instant(u64);

impl Instant {
    /// Later than every real instant: the deadline of a timer that is not running.
    pub const NEVER: Self = Self(u64::MAX);

    /// The instant this many nanoseconds after the origin.
    pub const fn from_nanos(nanos: u64) -> Self {
        Self(nanos)
    }

    /// Nanoseconds since the origin.
    pub const fn as_nanos(self) -> u64 {
        self.0
    }

    #[inline(always)]
    pub(crate) fn since(self, earlier: Self) -> Nanos {
        Nanos(self.0.saturating_sub(earlier.0))
    }
}

/// A length of time in one word, for what is worked out for each packet. A `Duration` has two, so that a comparison takes
/// several instructions and a sum ten. Arithmetic saturates, at zero and at 584 years.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Nanos(pub u64);

impl Nanos {
    pub const ZERO: Self = Self(0);

    #[inline(always)]
    pub const fn of(duration: Duration) -> Self {
        let nanos = duration.as_nanos();
        Self(if nanos > u64::MAX as u128 { u64::MAX } else { nanos as u64 })
    }

    #[inline(always)]
    pub const fn get(self) -> Duration {
        Duration::from_nanos(self.0)
    }

    /// For differences between two clocks, which may be negative.
    #[inline(always)]
    pub fn signed(self) -> i64 {
        self.0.try_into().unwrap_or(i64::MAX)
    }
}

/// Implements an operator by a saturating method of `u64`.
macro_rules! operators {
    ($($left:ident $trait:ident::$method:ident($right:ident: $type:ty) = $by:ident($number:expr);)*) => {$(
        impl $trait<$type> for $left {
            type Output = Self;
            #[inline(always)]
            fn $method(self, $right: $type) -> Self {
                Self(self.0.$by($number))
            }
        }
    )*};
}

operators! {
    Nanos Add::add(other: Nanos) = saturating_add(other.0);
    Nanos Sub::sub(other: Nanos) = saturating_sub(other.0);
    Nanos Mul::mul(factor: u64) = saturating_mul(factor);
    Nanos Div::div(divisor: u64) = saturating_div(divisor);
    Instant Add::add(length: Nanos) = saturating_add(length.0);
    Instant Add::add(length: Duration) = saturating_add(Nanos::of(length).0);
    Instant Sub::sub(length: Duration) = saturating_sub(Nanos::of(length).0);
}

impl AddAssign<Duration> for Instant {
    #[inline]
    fn add_assign(&mut self, duration: Duration) {
        *self = *self + duration;
    }
}

impl Sub for Instant {
    type Output = Duration;
    #[inline]
    fn sub(self, earlier: Self) -> Duration {
        self.since(earlier).get()
    }
}

pub(crate) const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

pub(crate) const fn us(micros: u64) -> Duration {
    Duration::from_micros(micros)
}

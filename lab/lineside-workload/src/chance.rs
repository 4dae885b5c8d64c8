//! The format's `u(a, b, ...)`. Every draw is a hash of what it is for, so none depends on the order of the others.

/// What a draw is for: the first argument of `u`. The format fixes the first two.
#[derive(Clone, Copy)]
pub(crate) enum Purpose {
    Rank = 1,
    FirstTopics = 2,
    Drop = 3,
    Redraw = 4,
    Arrival = 5,
    Size = 6,
    Key = 7,
}

/// A seed and the arguments so far.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Chance(u64);

impl Chance {
    pub(crate) fn new(seed: u64) -> Self {
        Chance(mix(seed))
    }

    pub(crate) fn of(seed: u64, purpose: Purpose) -> Self {
        Chance::new(seed).with(purpose as usize)
    }

    pub(crate) fn with(self, argument: usize) -> Self {
        Chance(mix(self.0 ^ argument as u64))
    }

    /// Uniform, strictly between 0 and 1.
    pub(crate) fn unit(self) -> f64 {
        ((self.0 >> 12) as f64 + 0.5) / (1u64 << 52) as f64
    }

    /// Exponential, with mean 1.
    pub(crate) fn exponential(self) -> f64 {
        -self.unit().ln()
    }

    /// Uniform over `0..count`.
    pub(crate) fn below(self, count: usize) -> usize {
        ((u128::from(self.0) * count as u128) >> 64) as usize
    }
}

/// SplitMix64.
pub(crate) const fn mix(x: u64) -> u64 {
    let x = x.wrapping_add(0x9E37_79B9_7F4A_7C15);
    let x = (x ^ x >> 30).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    let x = (x ^ x >> 27).wrapping_mul(0x94D0_49BB_1331_11EB);
    x ^ x >> 31
}

#[test]
fn the_formats_check_value() {
    assert!((Chance::of(1, Purpose::Rank).with(0).with(0).unit() - 0.786_710_155_3).abs() < 1e-10);
}

//! The draws that workloads are made up from.

use fastrand::Rng;

use crate::chance::chance;

pub(super) struct Dice(Rng);

impl Dice {
    /// Each `purpose` has a stream of its own, so that adding a draw for one leaves the others' as they were.
    pub fn new(seed: u64, purpose: &str, attempt: usize) -> Self {
        Self(chance(seed, purpose, [attempt, 0]))
    }

    pub fn one_in(&mut self, times: usize) -> bool {
        self.0.usize(..times) == 0
    }

    pub fn pick<T: Copy>(&mut self, values: &[T]) -> T {
        values[self.0.usize(..values.len())]
    }

    /// Both ends included.
    pub fn whole(&mut self, low: usize, high: usize) -> usize {
        self.0.usize(low..=high)
    }

    pub fn between(&mut self, low: f64, high: f64) -> f64 {
        readable(low + self.0.f64() * (high - low))
    }

    /// Every order of magnitude is as likely as another.
    pub fn spread(&mut self, low: f64, high: f64) -> f64 {
        readable(low * (high / low).powf(self.0.f64()))
    }

    /// The same, for a whole number.
    pub fn count(&mut self, low: usize, high: usize) -> usize {
        (self.spread(low as f64, high as f64 + 1.0) as usize).clamp(low, high)
    }

    /// One time in `times` a [`spread`](Self::spread), and otherwise `usual`.
    pub fn sometimes(&mut self, times: usize, usual: f64, low: f64, high: f64) -> f64 {
        if self.one_in(times) { self.spread(low, high) } else { usual }
    }
}

/// To four significant digits.
pub(super) fn readable(value: f64) -> f64 {
    format!("{value:.3e}").parse().expect("a number reads back")
}

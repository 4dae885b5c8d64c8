//! Whether a desk's debt is a backlog, which gives way to everything, or only what the path has dropped.
//!
//! A path drops no more than a second of the feed in a second. So a debt that has grown faster comes of an absence or a
//! rewind. One that has grown slowly is a backlog only when it is far more than others' catching up could have caused.

use std::time::Duration;

use super::debt::Debt;
use crate::tuning::{ABSENCE, BACKLOG, STEP};

#[derive(Debug, Default)]
pub struct Backlog {
    is_on: bool,
    is_lagging: bool,
    is_rate_known: bool,
    /// The bytes of the debt that loss on the path could explain.
    explained: f64,
}

impl Backlog {
    pub fn is_on(&self) -> bool {
        self.is_on
    }

    /// Whether the debt is more than a passing overflow leaves, however it came about.
    pub fn is_lagging(&self) -> bool {
        self.is_lagging
    }

    pub fn set_debt(&mut self, debt: Debt) {
        let bytes_in = |time: Duration| debt.bytes_per_second * debt.wanted_share * time.as_secs_f64();
        // What seemed large before the feed's rate was known may be only the moment that it took to join.
        if !self.is_rate_known && debt.bytes_per_second > 0.0 {
            *self = Self { is_rate_known: true, ..Self::default() };
        }
        let most = (self.explained + bytes_in(ABSENCE)).min(bytes_in(debt.window / 2));
        self.is_on = debt.bytes > if self.is_on { bytes_in(STEP * 2) } else { most.max(BACKLOG / 2.0) };
        self.is_lagging =
            debt.bytes > if self.is_lagging { bytes_in(STEP * 2) } else { bytes_in(ABSENCE).max(BACKLOG / 3.0) };
    }

    /// Ends a step.
    pub fn review(&mut self, debt: Debt) {
        let most = debt.bytes_per_second * debt.wanted_share * (STEP * 2).as_secs_f64();
        self.explained = debt.bytes.min(self.explained + most);
    }
}

//! What the times of two topics of one name prove about their order.
//!
//! A name's lives do not overlap. So a life that was still running once the one before another had ended is that other, or a later one.

use crate::Instant;
use crate::member::SKEW;

/// What is known of the times of one life, by the desk's clock.
#[derive(Debug, Clone, Copy)]
pub struct Dates {
    /// The source had begun it by then.
    pub begun_by: Instant,
    /// Every earlier life that its member has had was over by then.
    pub clear_since: Instant,
    /// That member has had every life that was active after this time. It need not declare one on which it has nothing to publish.
    pub attends_since: Instant,
    /// A level member declared it, or published on it, no earlier than this.
    pub active_at: Instant,
    /// A level member had yet to retire it then.
    pub kept_until: Instant,
}

impl Default for Dates {
    fn default() -> Self {
        let (never, ever) = (Instant::NEVER, Instant::default());
        Self { begun_by: never, clear_since: never, attends_since: never, active_at: ever, kept_until: ever }
    }
}

impl Dates {
    /// Whether it is certainly the other life, or an earlier one.
    pub fn is_no_later_than(self, other: Self) -> bool {
        // An older member has declared whatever a younger one has.
        let is_attended = self.attends_since <= other.attends_since.min(other.kept_until).max(other.active_at - SKEW);
        self.begun_by.min(if is_attended { self.clear_since } else { Instant::NEVER }) < other.kept_until - SKEW
    }

    /// Of two accounts of the same life.
    pub fn and(self, other: Self) -> Self {
        Self {
            begun_by: self.begun_by.min(other.begun_by),
            active_at: self.active_at.max(other.active_at),
            kept_until: self.kept_until.max(other.kept_until),
            ..std::cmp::min_by_key(self, other, |it| it.clear_since)
        }
    }
}

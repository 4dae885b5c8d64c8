//! Spells of trouble that come at random, and take a given share of the time.

use fastrand::Rng;
use lineside_workload::{Nanos, Span};

use crate::time::millis;

/// Spells of one length take a share of the time, with exponential gaps between them. `spell` is the current or next one.
#[inline]
pub(super) fn is_in_spell(spell: &mut Span, now: Nanos, (share, length_ms): (f64, f64), rng: &mut Rng) -> bool {
    while spell.until <= now {
        let gap_ms = -(1.0 - rng.f64()).ln() * length_ms * (1.0 - share) / share;
        let from = spell.until.saturating_add(millis(gap_ms));
        *spell = Span { from, until: from.saturating_add(millis(length_ms).max(1)) };
    }
    spell.from <= now
}

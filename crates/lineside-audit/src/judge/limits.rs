//! The lengths of time that several rules allow.

use crate::record::{MS, Micros, SECOND};

/// Clear time enough to find a publisher, and learn its topics and where to start.
pub(super) const TIME_TO_MEET: Micros = 500 * MS;
/// Clear time in which a client must notice that a publisher is back, or has a twin.
pub(super) const TIME_TO_NOTICE: Micros = SECOND;
/// The greatest latency, in clear time, of a pair that has no trouble of its own.
pub(super) const CURRENT: Micros = 250 * MS;

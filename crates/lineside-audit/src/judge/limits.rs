//! The lengths of time that several rules allow.

use crate::record::{MS, Micros, SECOND};

/// Clear time enough to find a publisher, and learn its topics and where to start.
pub(super) const TIME_TO_MEET: Micros = 500 * MS;
/// Clear time in which a client must notice that a publisher is back, or has a twin.
pub(super) const TIME_TO_NOTICE: Micros = SECOND;
/// Within this, a desk whose multicast or whose long packets stop is sent copies.
pub(super) const TIME_TO_DETOUR: Micros = SECOND;
/// The greatest latency, in clear time, of a pair that has no trouble of its own.
pub(super) const CURRENT: Micros = 250 * MS;
/// Running time in which a warning that has fallen due must reach an application that is polling.
pub(super) const TIME_TO_WARN: Micros = 50 * MS;
/// Four heartbeats. With less trouble than this in the second before, `Silent` or `Deaf` is a false alarm.
pub(super) const CAUSE_FOR_SILENCE: Micros = 200 * MS;
/// A desk that was held up may still be reading old heartbeats for this long.
pub(super) const TIME_TO_DRAIN: Micros = SECOND;

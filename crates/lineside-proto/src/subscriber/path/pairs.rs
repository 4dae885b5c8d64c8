//! The constants by which a link's speed is judged from the gaps between packets.

use std::time::Duration;

use crate::time::us;

/// The speed is the least of so many of the quickest, among so many packets.
pub(super) const QUICKEST: usize = 8;
pub(super) const PACKETS: u16 = 256;

/// A gap may have been this much longer than it seemed, which leaves a shorter packet than this nothing to say.
pub(super) const GAP_ERROR: Duration = us(25);
pub(super) const SHORTEST_BYTES: usize = 256;

/// Speeds, in times the bus's messages: the least that lanes need, one that leaves room for heavy loss and some catching
/// up, and one at which they could build no queue.
pub(super) const BARE: f64 = 1.2;
pub(super) const WIDE: f64 = 1.5;
pub(super) const AMPLE: f64 = 4.0;

/// A link that others have filled carries most of the bus anyway.
pub(super) const WIDE_IF_SHARED: f64 = 1.22;

/// A desk that gets this part of what its link can carry has no neighbours behind it that want other things.
pub(super) const FILLING: f64 = 0.6;

/// Beyond this speed, the error is most of a gap.
pub(super) const QUICKEST_MEASURED: f64 = 10_000_000.0;

/// An idle bus fits anything, which says nothing of the load to come. That shows in full after two heartbeats.
pub(super) const IDLE: f64 = 10_000.0;
pub(super) const STEPS_OF_PROOF: u8 = 3;

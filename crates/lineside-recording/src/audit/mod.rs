//! A desk's audit log: an [archive](crate::archive) of what one subscriber or watcher has handed to its application.
//!
//! A plain message has a fingerprint in place of its payload, and [`Payloads`] finds the payload again in a recorder's
//! archive. Keyed state is logged whole, since a snapshot may hold values that no recorder saw.
//!
//! The application's thread only adds to a [`Queue`]. Another thread empties that through a [`Keeper`], and may wait for the disk.

mod keeper;
mod payloads;
mod queue;
mod watches;

use xxhash_rust::xxh3::xxh3_64;

pub use self::keeper::Keeper;
pub use self::payloads::{Payloads, payload_bytes};
pub use self::queue::{Call, Queue};

/// In the header of each segment.
pub const FORMAT: &str = "lineside-audit-1";

/// A payload's length in three bytes, and the low four of its XXH3-64, both little-endian. A message's number is not enough:
/// a feed's members may disagree, and a retired topic may count from 1 again.
type Fingerprint = [u8; 7];

#[inline]
fn fingerprint(payload: &[u8]) -> Fingerprint {
    let [bytes @ .., _] = (payload.len() as u64 | xxh3_64(payload) << 24).to_le_bytes();
    bytes
}

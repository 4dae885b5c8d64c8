//! Where a driver may keep a deep hold and a long ring of recent packets, if not in the subscriber's own buffers.

use std::fmt::Debug;
use std::sync::Arc;

use crate::wire::Record;

/// Storage that a driver lends to a subscriber. See [`Subscriber::spill_beyond`](crate::Subscriber::spill_beyond).
pub trait Spill: Debug + Send + Sync {
    /// An empty run of records that wait behind a gap. It is dropped when they are no longer needed.
    fn begin_run(&self) -> Box<dyn SpilledRun>;
    /// An exact copy of a packet's records, which parity may need.
    fn keep_packet(&self, records: &[u8]) -> Arc<[u8]>;
}

/// Consecutive records of one stream.
pub trait SpilledRun: Debug + Send + Sync {
    /// Adds the record that follows its last.
    fn push(&mut self, record: &Record<'_>);
    /// Exactly what was pushed, in that order.
    fn records(&self) -> Box<dyn Iterator<Item = Record<'_>> + '_>;
}

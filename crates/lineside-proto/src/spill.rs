//! Where a driver may keep a deep hold, if not in the subscriber's own buffers.

use std::fmt::Debug;

use crate::wire::Record;

/// Storage for records that wait behind a gap. See [`Subscriber::spill_hold`](crate::Subscriber::spill_hold).
pub trait Spill: Debug + Send + Sync {
    /// An empty run, which is dropped when its records are no longer needed.
    fn begin_run(&self) -> Box<dyn SpilledRun>;
}

/// Consecutive records of one stream.
pub trait SpilledRun: Debug + Send + Sync {
    /// Adds the record that follows its last.
    fn push(&mut self, record: &Record<'_>);
    /// Exactly what was pushed, in that order.
    fn records(&self) -> Box<dyn Iterator<Item = Record<'_>> + '_>;
}

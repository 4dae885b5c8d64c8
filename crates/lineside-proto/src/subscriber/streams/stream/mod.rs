//! One stream at the subscriber. This is where the first two promises are kept.
//!
//! `told_until` only moves forward, and only by delivering the record at `next` or by reporting a loss. So whatever
//! arrives, by whatever path and however often, each message comes out once, in order, or is named in a notice.

mod cursor;
mod delivery;
mod losses;
#[cfg(test)]
mod model;
mod retirements;
mod starts;

pub use self::cursor::{Interest, Stream};

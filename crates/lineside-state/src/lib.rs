//! Keyed state, as a layer above the streams of `lineside-proto`. It has no I/O, clock or threads.
//!
//! A [`Change`] is an ordinary message. At the publisher a [`Keeper`] remembers the last value of each key, and on
//! request copies them into the window as a snapshot. At a desk, [`Watches`] fetches that snapshot as it would any
//! missing messages, lays the changes that came meanwhile over it, and tells the application in [`Update`]s.
#![forbid(unsafe_code)]

mod change;
mod keeper;
mod watch;

pub use change::{Change, MAX_KEY_BYTES};
pub use keeper::{DEFAULT_STATE_BYTES, Keeper};
pub use watch::{
    Basis, Changes, DEFAULT_WATCHED_BYTES, EarlierDelete, Entry, Hearing, Lapse, Lookups, Origin, Pace, Status, Update,
    Updates, WatchId, Watches,
};

//! Checks histories and bookmarks against their [`Rule`]s.
//!
//! A world runs the real protocol and the real history, on a toy network and on disks that drop unsynced writes. The
//! [`Judge`] knows only what was published and what the desk's application was handed.

mod desk;
mod disk;
mod host;
mod judge;
mod oddities;
mod reports;
mod world;

pub use disk::SimulatedDisk;
pub use judge::{Breach, Judge, Published, Rule};
pub use oddities::Oddity;
pub use world::{Spoil, Tally, run, run_wider, run_with_slow_first_epoch, run_with_stopping_clock};

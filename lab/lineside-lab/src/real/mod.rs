//! Runs a workload on real processes, whatever network joins them.
//!
//! A [`Crew`] starts one [`worker`] for each life of each publisher and desk, and pauses and kills them on time. Workers
//! use only the public API, and leave [`records`] for the checker. Faults of the network are the network's business.

mod attachment;
pub mod census;
mod clock;
mod crew;
pub mod delays;
pub mod pinning;
pub mod progress;
pub mod records;
pub mod resources;
pub mod worker;

pub use attachment::Attachment;
pub use clock::RunClock;
pub use crew::{Crew, Setup, View};

//! Checks a run against the bus's promises, and scores it as `workloads/FORMAT.md` says.
//!
//! It sees only what applications published and received, and shares no code with the protocol. The work has two
//! halves. A [`Checker`] sits in each subscriber, checks every event as it comes, and boils a life down to a
//! [`SubscriberRecord`] of a few kilobytes. Afterwards [`judge`] holds those records against the publishers'
//! schedules, which finds what no desk can know alone: messages missing before its first or after its last, and
//! notices that came too early or too late. The result is a [`Report`]. It sets the run beside
//! [`Physics`], which works out from the file alone what no bus could beat.
#![forbid(unsafe_code)]

mod desk;
mod histogram;
mod judge;
mod path;
mod periods;
mod physics;
mod record;
mod report;
mod usage;
mod violation;

pub use desk::{About, Checker, Declaration, Delivery, MapChecker, Notice, Progress, Told};
pub use judge::{Hold, is_settled, judge, judge_stability, verdict_time_s};
pub use physics::{CpuCosts, FaultBounds, Overload, Physics};
pub use record::{PublisherRecord, Run, SubscriberRecord};
pub use report::*;
pub use usage::{Flow, HostTraffic, Purpose, Usage};
pub use violation::{Breach, Violation};

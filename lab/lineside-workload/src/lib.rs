//! The workload format of `workloads/FORMAT.md`: who publishes what and when, who listens, and what goes wrong.
//!
//! A [`Workload`] is a file, read and validated. A [`Plan`] is that file scaled and spelt out: every host, process,
//! topic and fault. All that follows from a plan is a pure function of it, so processes on different machines agree
//! on each message's time and bytes without talking to each other. Nothing here knows the bus.
//!
//! ```
//! use lineside_workload::{Plan, Scale, Stamp, Workload};
//!
//! let workload = Workload::parse(r#"
//!     duration_s = 1
//!     feed = [{ name = "signal", publishers = 1, racks = [0, 0], topics = 8, rate = 100 }]
//!     desks = [{ name = "dispatch", count = 2, racks = [0, 0], topics = 3 }]
//! "#)?;
//! let plan = Plan::new(&workload, Scale::default());
//! assert_eq!(plan.interest(0).first.len(), 3);
//!
//! let mut payload = Vec::new();
//! for message in plan.schedule(0, 0, 0) {
//!     message.write_payload(&mut payload);
//!     assert_eq!(Stamp::verify(&payload, message.seq).map(|stamp| stamp.at), Some(message.at));
//! }
//! # Ok::<(), lineside_workload::Error>(())
//! ```
#![forbid(unsafe_code)]

mod arrivals;
mod chance;
mod fault;
mod file;
mod health;
mod interest;
mod keys;
mod network;
mod payload;
mod plan;
mod process;
mod requirements;
mod schedule;
mod table;
mod time;
mod timeline;
mod timetable;

pub use fault::{Bursts, Effect, Fault, Link, Target};
pub use file::{DeskGroup, Feed, Layout, Weighting, Workload};
pub use health::MARGIN;
pub use interest::{Change, Interest};
pub use keys::Keys;
pub use network::Network;
pub use payload::{MIN_PAYLOAD_BYTES, Stamp};
pub use plan::{Host, Plan, Publisher, Scale, Stream, Subscriber, Topic};
pub use process::Process;
pub use requirements::Requirements;
pub use schedule::{Schedule, Scheduled};
pub use table::Error;
pub use time::{FOREVER, MILLISECOND, Nanos, SECOND, START, Span, Spans, nanos, seconds};
pub use timeline::{FaultEntry, Targets};
pub use timetable::Timetable;

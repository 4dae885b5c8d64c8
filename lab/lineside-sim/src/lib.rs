//! A deterministic discrete-event simulation of a workload, running the real publisher and subscriber.
//!
//! [`simulate`] gives the same result for the same plan, on any number of threads. The network is in `network`, what
//! runs on it in `host` and `process`, and the order in which it all runs in `layout`, `zone` and `world`.
//! [`swarm`] makes up small workloads to look for broken promises.

mod chance;
mod charges;
mod conditions;
mod costs;
mod crew;
mod figures;
mod host;
mod layout;
mod limits;
mod network;
mod options;
mod outcome;
mod process;
pub mod swarm;
mod time;
mod timeline;
mod traffic;
mod world;
mod zone;

pub use crate::charges::Charges;
pub use crate::conditions::Conditions;
pub use crate::costs::{Costs, Side};
pub use crate::figures::figures;
pub use crate::limits::{Limit, Limits, default_memory_cap, peak_memory_bytes};
pub use crate::options::{Options, Slowdown};
pub use crate::outcome::Outcome;
pub use crate::timeline::Moment;
pub use crate::traffic::Traffic;
pub use crate::world::simulate;

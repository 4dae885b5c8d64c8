//! Multicast switches made of unicast UDP, for testing the bus where there is no multicast.
//!
//! The fabric only copies, delays and drops. It never repairs, and is no part of a real deployment.
//!
//! ```text
//!                       ,-> relay --> switch --> port (desk)
//! port --> switch -----+          `-> switch --> port (desk)
//! (publisher)           `-> relay --> switch --> port (desk)
//!                                            `-> port (desk)
//! ```
//!
//! A process sends and receives through a [`Port`], attached to a [`Switch`] on its own machine. Switches pass
//! packets to each other in bundles, along the tree that a [`Layout`] describes, and only towards members. The tree
//! is mere carriage: a workload's racks, links and faults are acted out, packet by packet, by the first switch and
//! the last. What the carriage itself loses and how long it takes is in each switch's [`Statistics`].
//!
//! Machines agree on when a run starts through a [`SharedClock`].

#![forbid(unsafe_code)]

mod bundle;
mod clock;
mod layout;
mod link;
mod packet;
mod paths;
mod port;
mod racks;
mod socket;
mod statistics;
mod switch;
mod trunks;

pub use clock::{ClockError, SharedClock};
pub use layout::{Layout, Role};
pub use port::{Arrival, Port};
pub use statistics::{Stall, Statistics};
pub use switch::{RunningSwitch, Switch};

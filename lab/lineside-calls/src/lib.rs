//! The rules of request and reply, as a [checker](check) of what applications saw, and [simulated worlds](world) to hold to them.
//!
//! The checker knows nothing of the protocol, so it also judges the records of real processes.

pub mod check;
pub mod world;

//! The subscriber's line to one epoch: proof that it lives, the round trip to it, and how its clock relates to ours.

mod address;
mod clock;
mod handshake;
mod parts;
mod reports;
mod round_trip;

pub use self::parts::{Contact, Freeze, HELD_UP, STALE_AFTER};

//! Judges the merge against the true log of its source.
//!
//! The rules are in `lineside-oracle`. Here they judge an exhaustive search of small sources, seeded random scenarios
//! and scripted ones. `spoilt` shows that each rule can fire.

mod desk;
mod exhaustive;
mod inbox;
mod member;
mod random;
mod source;
mod spoilt;
mod stories;
mod transport;
mod world;

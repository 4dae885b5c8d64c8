//! Judges the merge against the true log of its source.
//!
//! The judges (`accounts` and `judge`) share no logic with the merge, and excuse no scenario from any rule. They are
//! used by an exhaustive search of small sources, by seeded random scenarios and by scripted ones. `spoilt` shows that
//! each rule can fire.

mod accounts;
mod desk;
mod exhaustive;
mod inbox;
mod judge;
mod member;
mod random;
mod source;
mod spoilt;
mod stories;
mod transport;
mod world;

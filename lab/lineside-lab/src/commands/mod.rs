//! One file for each subcommand, with its `Arguments` and its `main`.

pub mod compare;
pub mod demo;
pub mod networks;
pub mod report;
pub mod run;
pub mod sim;
pub mod soak;
pub mod swarm;

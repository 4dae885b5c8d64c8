//! One file for each subcommand, with its `Arguments` and its `main`.

pub mod run;

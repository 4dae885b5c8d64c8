//! The operator's commands, on private networks where things are really broken.

mod recordings;
mod routing;
mod shell;
mod stat;

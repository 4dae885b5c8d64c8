//! The operator's commands, on private networks where things are really broken.

mod dissector;
mod doctor;
mod recordings;
mod routing;
mod shell;
mod stat;
mod top;

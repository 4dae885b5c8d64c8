//! The promises and their hard cases, on real `lineside` processes in network namespaces.
//!
//! Each test waits for events rather than for time, so a busy machine makes it slower but not wrong.

mod epochs;
mod isolation;
mod keys;
mod repair;
mod scene;
mod unicast;
mod window;

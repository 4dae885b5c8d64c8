//! Serves a desk's keyed state and messages to browsers, as server-sent events. `lineside web` is its command.
//!
//! A [`Desk`] follows the bus, and gives a [`Hub`] a frame twenty times a second. [`serve`] sends each browser the hub's
//! whole picture, and then every frame. docs/browsers.md has the frames' format.

#![forbid(unsafe_code)]

mod backlog;
mod desk;
mod frame;
mod hub;
mod origins;
mod picture;
mod server;

pub use crate::desk::{Desk, Selection};
pub use crate::hub::Hub;
pub use crate::origins::Origins;
pub use crate::server::{file, folder, plain_page, serve};

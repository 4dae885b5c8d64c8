//! Whether the application's picture of each topic is live. It rests on streams and heartbeats alone, so it is right
//! whatever recovery does, or fails to do.
//!
//! Each stream's `progress` is an uptime of its publisher's, before which the application has been handed everything.
//! The publisher's `clock` turns that into a lag. The `monitor` tells the application when a lag passes the limit, and
//! `hearing` when there is no publisher to lag behind. Both leave `notices`, which go ahead of any waiting messages.

mod clock;
mod hearing;
mod monitor;
mod notices;
mod orphans;
mod progress;

pub(super) use self::clock::PublisherClock;
pub(super) use self::hearing::{DEAF_AFTER, Hearing};
pub(super) use self::monitor::Monitor;
pub(super) use self::notices::{Notice, Notices};
pub(super) use self::orphans::Orphans;
pub(super) use self::progress::Progress;

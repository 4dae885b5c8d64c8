//! Gives `lineside-history` its threads and sockets.
//!
//! A publisher is `keeping` a history and `serving` it by TCP. A `durable` subscriber reads histories by `errands`.

mod bookmark_file;
mod durable;
mod errands;
mod keeping;
mod keys;
mod serving;

use std::time::SystemTime;

pub use self::durable::{DurableSubscriber, Start};
pub use self::keeping::HistoryHandle;
pub(crate) use self::keeping::{History, OpenFolder};

fn wall_clock() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64
}

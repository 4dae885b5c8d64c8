//! What a subscriber or a watcher was handed, as text, as JSON, and on disk.
//!
//! - [`event_output`] and [`state_output`] print events and updates. Their JSON is also what a [`recording`] holds.
//! - An [`archive`] is a recording as a folder of compact segments. So is a desk's [`audit`] log.
//! - A [`transcript`] chooses a recorder's lines, and a [`picture`] adds them up.
//! - An [`excerpt`] is a period of any of these. It is found on the [`timeline`], and judged by its [`evidence`].
//!
//! This crate serves the library and the command. It is no part of the public API.
#![forbid(unsafe_code)]
#![allow(missing_docs)]

pub mod archive;
pub mod audit;
pub mod event_output;
pub mod evidence;
pub mod excerpt;
pub mod lines;
mod message_json;
mod passed_over;
pub mod picture;
pub mod recording;
mod sink;
pub mod state_output;
pub mod timeline;
mod topic_filter;
pub mod transcript;

use std::fmt::Display;
use std::io::{self, Write};
use std::time::{Duration, SystemTime};

pub use self::topic_filter::TopicFilter;

/// Writes a line to standard error. That nobody can read it is no reason to stop.
pub fn say(line: impl Display) {
    _ = io::stderr().write_all(format!("{line}\n").as_bytes());
}

/// A time in its most natural unit.
pub fn span(time: Duration) -> String {
    match time.as_secs_f64() {
        seconds if seconds < 1e-3 => format!("{:.0}µs", seconds * 1e6),
        seconds if seconds < 1.0 => format!("{:.0}ms", seconds * 1e3),
        seconds if seconds < 120.0 => format!("{seconds:.1}s"),
        seconds if seconds < 7200.0 => format!("{:.0}min", seconds / 60.0),
        seconds => format!("{:.0}h", seconds / 3600.0),
    }
}

/// A time in this host's zone, with the offset.
pub fn show(time: SystemTime) -> String {
    let zoned = jiff::Zoned::try_from(time);
    zoned.map_or_else(|_| format!("{time:?}"), |it| it.strftime("%Y-%m-%dT%H:%M:%S%.3f%:z").to_string())
}

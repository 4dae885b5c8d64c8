//! A publisher's history on its own disk, and a subscriber that resumes from a bookmark in it.
//!
//! Each message and retirement of an epoch has a *position*, from 1. In a feed with members, that is its number in the run.
//! A history is a row of blocks that each state the range of positions that they cover, so whatever is missing shows as
//! a *hole*, however it came to be missing.
//!
//! - [`mod@format`] is what is on a [`Disk`].
//! - [`store`] takes what a publisher accepts, writes it, and answers the requests in [`wire`].
//! - [`retention`] counts the ages by which segments are deleted.
//! - [`follow`] reads histories, joins them to the live events, and keeps the [`Bookmark`].
//! - [`channel`] encrypts those requests and answers for a byte stream.
//!
//! Nothing here opens a socket, reads a clock or starts a thread, so a simulation runs the same code as a process.
#![forbid(unsafe_code)]

pub mod channel;
mod disk;
pub mod follow;
pub mod format;
mod patterns;
pub mod retention;
pub mod store;
pub mod wire;

pub use disk::{Disk, File, Folder, Stamp};
pub use follow::{BadBookmark, Bookmark};
pub use store::Progress;

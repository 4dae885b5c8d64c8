//! Whether the application's picture of each topic is live. It rests on streams and heartbeats alone, so it is right
//! whatever recovery does, or fails to do.
//!
//! Each stream's `progress` is an uptime of its publisher's, before which everything has left the stream. The publisher's
//! `clock` turns that into a lag. A topic's lag is the greater of that and the age of its oldest event in the inbox.
//! The `monitor` tells the application when a lag passes the limit, and
//! `hearing` when there is no publisher to lag behind. Both leave `notices`, which go ahead of any waiting messages.

mod clock;
mod hearing;
mod monitor;
mod notices;
mod orphans;
mod overdue_timer;
mod progress;

pub(super) use self::clock::PublisherClock;
pub(super) use self::hearing::{DEAF_AFTER, Hearing};
pub(super) use self::monitor::{Monitor, Pin, Weight};
pub(super) use self::notices::{Notice, NoticeIter, Notices};
pub(super) use self::orphans::Orphans;
pub(super) use self::overdue_timer::OverdueTimer;
pub(super) use self::progress::Progress;

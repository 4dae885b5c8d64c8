//! Notices that a heartbeat's list only repeats the last, as an idle publisher's does, so that no stream need be looked at.

use std::time::Duration;

use crate::wire::Heartbeat;

/// Rates have faded by then. It is also how often the list is read all the same.
const STILL_FOR: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(super) struct Repeats {
    list: Vec<u8>,
    /// A new topic may take the place of a retired one, and leave the list as it was.
    topics: u32,
    streams: Option<usize>,
    /// The uptimes at which that list was first read, and last.
    since: Duration,
    read_at: Duration,
}

impl Repeats {
    /// If the list may be passed over, returns how many streams it has. Otherwise it must be read.
    pub fn hear(&mut self, beat: &Heartbeat<'_>, is_at_rest: bool) -> Option<usize> {
        let is_whole = beat.first_stream.0 == 0 && !beat.has_closed() && beat.uptime >= self.read_at;
        if !(is_at_rest && is_whole && beat.streams.as_bytes() == self.list && beat.topics == self.topics) {
            self.topics = beat.topics;
            self.list.clear();
            self.list.extend(if is_at_rest && is_whole { beat.streams.as_bytes() } else { &[] });
            (self.since, self.streams) = (beat.uptime.max(self.read_at), None);
        } else if self.read_at > self.since + STILL_FOR && beat.uptime < self.read_at + STILL_FOR {
            return Some(*self.streams.get_or_insert_with(|| beat.streams.clone().count()));
        }
        self.read_at = beat.uptime;
        None
    }
}

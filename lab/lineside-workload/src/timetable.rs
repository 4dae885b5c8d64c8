//! Looks up the schedules by time or by position, without keeping a hundred million messages in memory.

use std::sync::OnceLock;

use crate::arrivals::{Arrivals, Cursor};
use crate::time::{FOREVER, Nanos};

/// Messages between bookmarks. A look-up replays at most this many draws.
const STRIDE: u64 = 64;

/// Every message of one stream through the whole run, counted from 0 as if its publisher were never down.
#[derive(Clone, Debug)]
pub struct Timetable {
    arrivals: Arrivals,
    bookmarks: Vec<Bookmark>,
}

#[derive(Clone, Copy, Debug)]
struct Bookmark {
    cursor: Cursor,
    bytes_before: u64,
}

/// Each stream's timetable, made when first asked for.
pub(crate) type Timetables = Vec<OnceLock<Timetable>>;

impl Timetable {
    /// How many messages are scheduled before `at`.
    pub fn count_before(&self, at: Nanos) -> u64 {
        self.seek(at).cursor.index
    }

    /// How many bytes of payload are scheduled before `at`.
    pub fn bytes_before(&self, at: Nanos) -> u64 {
        self.seek(at).bytes_before
    }

    /// When the message with `index` others before it is scheduled, or [`FOREVER`] if there are not so many.
    pub fn time_of(&self, index: u64) -> Nanos {
        let Some(&Bookmark { mut cursor, .. }) = self.bookmarks.get((index / STRIDE) as usize) else { return FOREVER };
        while cursor.index < index && cursor.at < FOREVER {
            self.arrivals.advance(&mut cursor);
        }
        cursor.at
    }

    pub(crate) fn new(arrivals: Arrivals) -> Timetable {
        let mut place = Bookmark { cursor: arrivals.first(), bytes_before: 0 };
        let mut bookmarks = vec![place];
        while place.cursor.at < FOREVER {
            place.step(&arrivals);
            if place.cursor.index.is_multiple_of(STRIDE) {
                bookmarks.push(place);
            }
        }
        Timetable { arrivals, bookmarks }
    }

    /// The first message at or after `at`.
    fn seek(&self, at: Nanos) -> Bookmark {
        let at = at.min(FOREVER);
        let mut place = self.bookmarks[self.bookmarks.partition_point(|mark| mark.cursor.at < at).saturating_sub(1)];
        while place.cursor.at < at {
            place.step(&self.arrivals);
        }
        place
    }
}

impl Bookmark {
    fn step(&mut self, arrivals: &Arrivals) {
        self.bytes_before += arrivals.size(&self.cursor) as u64;
        arrivals.advance(&mut self.cursor);
    }
}

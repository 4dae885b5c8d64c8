//! An archive: a recording as a folder of segments, in the format of a publisher's history.
//!
//! A segment's header has the recording's header as its name. Positions count the records of one run of the recorder, so
//! a hole shows as it does in a history. A message is a record of its own kind, and anything else is a line of JSON.
//! Each segment begins with lines that add up to how things stood, so that a replay can begin in any.

mod catalog;
mod dates;
mod reading;
mod scribe;
mod standing;
mod sweeper;
mod writing;

use lineside_history::format::Segment;
use serde::{Deserialize, Serialize};

pub use self::catalog::Archive;
pub use self::reading::Reader;
pub use self::standing::Standing;
pub use self::writing::{Keeping, Recorder, lock};
use crate::recording::Header;

/// What a segment's header has as its name.
#[derive(Clone, Serialize, Deserialize)]
struct Label {
    #[serde(flatten)]
    header: Header,
    /// Counts the run's stretches from 0. A stretch has consecutive numbers, and no step of the wall clock.
    #[serde(default)]
    stretch: u64,
    /// How far the wall clock was ahead of the segment's times.
    #[serde(default)]
    clock_ahead_us: i64,
}

impl Label {
    fn of(segment: &Segment) -> Option<Self> {
        serde_json::from_str(&segment.header.name).ok()
    }
}

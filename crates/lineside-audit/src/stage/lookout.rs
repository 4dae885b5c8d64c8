//! Reads a feed's record as it is written, to see when the feed is serving a crowd.
//!
//! How soon a catch-up begins and ends is the bus's business, so a harm that went by the clock could miss it.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use anyhow::Result;

use crate::record::{self, Fact, Micros};

/// Follows one life of one feed.
pub(super) struct Lookout {
    record: File,
    /// The start of a line that is still being written.
    unread: Vec<u8>,
    /// The feed's count of packets on shadows, at its last sample.
    shared: u64,
}

impl Lookout {
    /// None until the feed has begun its record.
    pub fn open(record: &Path) -> Option<Self> {
        Some(Self { record: File::open(record).ok()?, unread: Vec::new(), shared: 0 })
    }

    /// The time of the latest new sample in which the feed sent several packets on shadows.
    pub fn look(&mut self) -> Result<Option<Micros>> {
        self.record.read_to_end(&mut self.unread)?;
        let (lines, rest) = record::parse_whole_lines(&self.unread)?;
        let mut sighting = None;
        for line in lines {
            if let Fact::Counter { name: "catch_up_shared", value } = line.fact
                && value > std::mem::replace(&mut self.shared, value) + 1
            {
                sighting = Some(line.at);
            }
        }
        self.unread = rest.to_vec();
        Ok(sighting)
    }
}

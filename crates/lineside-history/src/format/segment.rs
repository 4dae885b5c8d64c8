//! A segment: one file, with a header, blocks, and at last a footer that indexes them.

use std::io;

use serde::{Deserialize, Serialize};

use super::frames::{Frame, FrameReader};
use super::{Block, Place, Time};
use crate::{Disk, Stamp};

const SIGNATURE: &[u8] = b"lineside history ";
pub(super) const FIRST_LINE: &[u8] = b"lineside history 1\n";
const SUFFIX: &str = ".history";

/// A search reads about this much.
const LANDMARK_EVERY_BYTES: u64 = 256 << 10;

/// What came before a life in its folder.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Follows {
    /// The folder was new.
    Nothing,
    /// This life closed at this time, and the folder had not changed since.
    Life { epoch: u64, closed_at: Time },
    /// There was a crash, or the folder had been copied or changed, so other lives may have come between.
    Unknown,
}

/// Whose events a segment has.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    /// In the checksums of its other frames.
    pub salt: u64,
    /// The publisher's own name.
    pub name: String,
    /// The epoch of its process.
    pub process: u64,
    /// The same, or a member's run.
    pub epoch: u64,
    /// Whether it is a member of a feed.
    pub is_member: bool,
    /// When its process opened the history.
    pub born_at: Time,
    /// What that found.
    pub follows: Follows,
    /// It has no event up to here.
    pub after: Place,
    /// The publisher's bus. An archive has none here, and the oldest histories end before this field.
    #[serde(deserialize_with = "if_present")]
    pub bus: Option<String>,
    /// How far the wall clock had been put forward since its process began, in nanoseconds.
    #[serde(deserialize_with = "if_present")]
    pub clock_ahead: u64,
}

fn if_present<'de, D: serde::Deserializer<'de>, T: Deserialize<'de> + Default>(from: D) -> Result<T, D::Error> {
    Ok(T::deserialize(from).unwrap_or_default())
}

/// Where a block begins.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Landmark {
    pub offset: u64,
    pub after: Place,
}

/// How a publisher closed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ending {
    /// Its last position, whether or not that reached the disk, and the time of the close.
    pub at: Place,
    /// Whether the epoch or run has no more events. A member's may have.
    pub is_final: bool,
    /// The folder's.
    pub stamp: Stamp,
}

/// What is known of a segment once it is written.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Footer {
    /// The end of its last block.
    pub through: Place,
    /// Present in the last segment of a publisher that closed.
    pub ending: Option<Ending>,
    /// In order.
    pub landmarks: Vec<Landmark>,
}

/// What a reader needs to know of a segment.
#[derive(Debug, Clone)]
#[allow(missing_docs)]
pub struct Segment {
    pub number: u64,
    pub header: Header,
    pub footer: Footer,
    pub size: u64,
    /// Whether its file has that footer.
    pub is_sealed: bool,
    /// What has been added to the times here, and is added to those of its blocks as they are read.
    pub(super) shift: u64,
}

/// Why a file is not a segment that can be read.
#[derive(Debug, thiserror::Error)]
pub enum Unreadable {
    /// Its header is torn or damaged. This is its size.
    #[error("its header is damaged")]
    Damaged(u64),
    /// A later release wrote it.
    #[error("it is in a later format than this release knows")]
    Later,
    /// The disk failed.
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl Segment {
    /// Later segments have higher numbers.
    pub fn file_name(number: u64) -> String {
        format!("{number:012}{SUFFIX}")
    }

    /// Those of a folder's segments, in order.
    pub fn numbers(disk: &dyn Disk) -> io::Result<Vec<u64>> {
        let number = |name: &String| {
            name.strip_suffix(SUFFIX)?.parse().ok().filter(|&it| it < 1 << 62 && Self::file_name(it) == *name)
        };
        let mut numbers = Vec::from_iter(disk.list()?.iter().filter_map(number));
        numbers.sort_unstable();
        Ok(numbers)
    }

    /// Reads its header and its footer. If it has none, it reads all of it.
    pub fn load(disk: &dyn Disk, number: u64) -> Result<Self, Unreadable> {
        let file = disk.open(&Self::file_name(number))?;
        let size = file.size()?;
        let mut frames = FrameReader::new(file, 0, FIRST_LINE.len() as u64, size);
        let read_ahead = std::mem::replace(&mut frames.read_ahead, 512);
        let line = frames.bytes(0, FIRST_LINE.len().min(size as usize))?;
        if line != FIRST_LINE {
            let is_later = matches!(line.strip_prefix(SIGNATURE), Some([b'2'..=b'9', b'\n']));
            return Err(if is_later { Unreadable::Later } else { Unreadable::Damaged(size) });
        }
        let Some(Frame::Header(header)) = frames.frame_here()? else { return Err(Unreadable::Damaged(size)) };
        let (first, footer) = (frames.offset, Footer { through: header.after, ..Footer::default() });
        frames.salt = header.salt;
        let mut segment = Self { number, header, footer, size, is_sealed: false, shift: 0 };
        frames.offset = u64::from_le_bytes(frames.bytes(size - 8, 8)?.try_into().expect("it has eight bytes"));
        if let Some(Frame::Footer(footer)) = frames.frame_here()? {
            return Ok(Self { footer, is_sealed: true, ..segment });
        }
        (frames.offset, frames.read_ahead) = (first, read_ahead);
        while let Some((offset, frame)) = frames.next_frame()? {
            match frame {
                Frame::Block(block) => segment.note_block(offset, &block),
                Frame::Footer(footer) => segment.footer.ending = footer.ending,
                Frame::Header(_) => {}
            }
        }
        Ok(segment)
    }

    /// The time of its last event, or of its publisher's close.
    pub fn last_time(&self) -> Time {
        self.footer.ending.map_or(self.footer.through, |it| it.at).time
    }

    /// Makes all its times later, for a process that began with a slow clock. The file is not changed.
    pub fn shift_times(&mut self, by: u64) {
        let (header, footer) = (&mut self.header, &mut self.footer);
        let places =
            footer.landmarks.iter_mut().map(|it| &mut it.after).chain(footer.ending.as_mut().map(|it| &mut it.at));
        let times = places.chain([&mut header.after, &mut footer.through]).map(|it| &mut it.time);
        times.chain([&mut header.born_at, &mut self.shift]).for_each(|it| *it = it.saturating_add(by));
    }

    pub(super) fn note_block(&mut self, offset: u64, block: &Block) {
        let footer = &mut self.footer;
        if footer.landmarks.last().is_none_or(|last| offset - last.offset >= LANDMARK_EVERY_BYTES) {
            footer.landmarks.push(Landmark { offset, after: block.after });
        }
        footer.through = block.through;
    }

    /// Reads from shortly before the first block that does not end at a place that `is_passed`.
    pub fn read_from(&self, disk: &dyn Disk, is_passed: impl Fn(Place) -> bool) -> io::Result<FrameReader> {
        let landmarks = &self.footer.landmarks;
        let start = landmarks.get(landmarks.partition_point(|it| is_passed(it.after)).saturating_sub(1));
        self.read_at(disk, start.map_or(u64::MAX, |it| it.offset))
    }

    /// Reads on from where an earlier reader [had got to](FrameReader::offset).
    pub fn read_at(&self, disk: &dyn Disk, offset: u64) -> io::Result<FrameReader> {
        let file = disk.open(&Self::file_name(self.number))?;
        let end = self.size.min(file.size()?);
        let mut frames = FrameReader::new(file, self.header.salt, offset.min(end), end);
        frames.shift = self.shift;
        Ok(frames)
    }
}

//! Where `record` puts its lines: a file, or an archive.

use std::fs::File;
use std::io::{self, Write};
use std::time::{Duration, SystemTime};

use anyhow::Result;
use lineside::Source;
use lineside_recording::archive;
use lineside_recording::evidence::Note;
use lineside_recording::recording::{self, Header, Recorded};
use lineside_recording::timeline::WallClock;

use crate::write_behind::WriteBehind;

pub enum Tape {
    /// It takes each line as it is made, until it has reached its cap.
    File {
        file: WriteBehind,
        room_bytes: u64,
        wall_clock: WallClock,
    },
    Archive(Box<archive::Recorder>),
}

impl Tape {
    pub fn in_file(mut file: File, header: &Header, started: SystemTime, cap_bytes: u64) -> io::Result<Self> {
        let line = serde_json::to_string(header)? + "\n";
        file.write_all(line.as_bytes())?;
        let (room_bytes, wall_clock) = (cap_bytes.saturating_sub(line.len() as u64), WallClock::new(started));
        Ok(Self::File { file: WriteBehind::new(file)?, room_bytes, wall_clock })
    }

    pub fn is_full(&self) -> bool {
        matches!(self, Self::File { room_bytes: 0, .. })
    }

    /// Says whether there was room.
    #[inline]
    pub fn write(&mut self, at: Duration, recorded: Recorded<'_>) -> Result<bool> {
        match self {
            Self::File { room_bytes: 0, .. } => Ok(false),
            Self::File { file, room_bytes, .. } => {
                append(file, room_bytes, |out| recording::write(out, at, recorded)).map(|()| true)
            }
            Self::Archive(archive) => archive.write(at, recorded).map(|()| true),
        }
    }

    /// Earlier lines cannot be played without this one, so it may pass the cap.
    pub fn write_member(&mut self, at: Duration, member: Source<'_>) -> Result<()> {
        match self {
            Self::File { file, room_bytes, .. } => {
                append(file, room_bytes, |out| recording::write_member(out, at, member))
            }
            Self::Archive(archive) => archive.write_member(at, member),
        }
    }

    /// Earlier lines cannot be judged without these, so they too may pass the cap.
    pub fn write_notes(&mut self, at: Duration, notes: impl IntoIterator<Item = Note>) -> Result<()> {
        notes.into_iter().try_for_each(|note| match self {
            Self::File { file, room_bytes, .. } => {
                append(file, room_bytes, |out| recording::write_note(out, at, &note))
            }
            Self::Archive(archive) => archive.write_note(at, &note),
        })
    }

    /// Has everything so far written, without waiting for that. At `at` the wall clock showed `wall`.
    pub fn hand_over(&mut self, at: Duration, wall: SystemTime) -> Result<()> {
        match self {
            Self::File { file, wall_clock, .. } => {
                if let Some(warning) = wall_clock.note(at, wall) {
                    crate::say(format_args!("# {warning}"));
                    recording::write_note(&mut file.buffer, at, &Note::Clock { ahead_us: wall_clock.ahead_us })?;
                }
                Ok(file.hand_over()?)
            }
            Self::Archive(archive) => archive.hand_over(at, wall),
        }
    }

    /// Adds the last line, and waits until all is on disk.
    pub fn finish(&mut self, at: Duration, is_behind: bool, was_cut_off: bool) -> Result<()> {
        let write_end = |out: &mut Vec<u8>| recording::write_end(out, at, is_behind, was_cut_off);
        match self {
            Self::File { file, .. } => Ok(write_end(&mut file.buffer).and_then(|()| file.finish()?.sync_all())?),
            Self::Archive(archive) => archive.finish(at, write_end),
        }
    }
}

#[inline]
fn append(
    file: &mut WriteBehind,
    room_bytes: &mut u64,
    write: impl FnOnce(&mut Vec<u8>) -> io::Result<()>,
) -> Result<()> {
    let start = file.buffer.len();
    write(&mut file.buffer)?;
    *room_bytes = room_bytes.saturating_sub((file.buffer.len() - start) as u64);
    Ok(file.hand_over_if_full()?)
}

//! Frames: the checksummed pieces of a segment's file, and how to find the next one after damage.

use std::io;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Block, Footer, Header, append};
use crate::File;

const MARKER: [u8; 4] = *b"\xf5LSH";
/// The marker, the body's length, and its checksum.
const PREFIX_BYTES: usize = 16;
const MAX_BODY_BYTES: usize = 16 << 20;
const READ_BYTES: usize = 128 << 10;

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Frame<B = Block> {
    Header(Header),
    Block(B),
    Footer(Footer),
}

/// Appends a frame that will lie at this offset. Its checksum holds for no other offset or segment, so neither a
/// payload nor the remains of an older file can pass for one.
pub(super) fn write(frame: &Frame<&Block>, salt: u64, offset: u64, to: &mut Vec<u8>) {
    let start = to.len();
    to.extend_from_slice(&[0; PREFIX_BYTES]);
    append(frame, to);
    let (prefix, body) = to[start..].split_at_mut(PREFIX_BYTES);
    prefix[..4].copy_from_slice(&MARKER);
    prefix[4..8].copy_from_slice(&(body.len() as u32).to_le_bytes());
    prefix[8..].copy_from_slice(&xxh3_64_with_seed(body, salt ^ offset).to_le_bytes());
}

/// Reads a segment's frames in order, and passes over whatever is damaged.
pub struct FrameReader {
    file: Box<dyn File>,
    pub(super) salt: u64,
    /// Of the next frame.
    pub(super) offset: u64,
    pub(super) end: u64,
    buffer: Vec<u8>,
    buffered_from: u64,
    pub(super) read_ahead: usize,
    /// What is added to the times of blocks.
    pub(super) shift: u64,
}

impl FrameReader {
    pub(super) fn new(file: Box<dyn File>, salt: u64, offset: u64, end: u64) -> Self {
        Self { file, salt, offset, end, buffer: Vec::new(), buffered_from: 0, read_ahead: READ_BYTES, shift: 0 }
    }

    /// Where the next frame is looked for.
    pub fn offset(&self) -> u64 {
        self.offset
    }

    /// The next block that is whole.
    pub fn next_block(&mut self) -> io::Result<Option<Block>> {
        while let Some((_, frame)) = self.next_frame()? {
            if let Frame::Block(mut block) = frame {
                [&mut block.after.time, &mut block.through.time]
                    .into_iter()
                    .for_each(|it| *it = it.saturating_add(self.shift));
                return Ok(Some(block));
            }
        }
        Ok(None)
    }

    /// The next frame that is whole, and its offset.
    pub(super) fn next_frame(&mut self) -> io::Result<Option<(u64, Frame)>> {
        while self.offset + PREFIX_BYTES as u64 <= self.end {
            let offset = self.offset;
            if let Some(frame) = self.frame_here()? {
                return Ok(Some((offset, frame)));
            }
            let ahead = self.bytes(offset + 1, (self.end - offset - 1).min(4096) as usize)?;
            let skipped = memchr::memchr(MARKER[0], ahead).unwrap_or(ahead.len());
            self.offset += 1 + skipped as u64;
        }
        Ok(None)
    }

    /// Moves past the frame that begins just here, if one does.
    pub(super) fn frame_here(&mut self) -> io::Result<Option<Frame>> {
        let (offset, seed) = (self.offset, self.salt ^ self.offset);
        let Some(room) = self.end.checked_sub(offset.saturating_add(PREFIX_BYTES as u64)) else { return Ok(None) };
        let prefix: [u8; PREFIX_BYTES] = self.bytes(offset, PREFIX_BYTES)?.try_into().expect("it has that length");
        let len = u32::from_le_bytes(prefix[4..8].try_into().expect("it has four bytes")) as usize;
        if prefix[..4] != MARKER || len > MAX_BODY_BYTES || len as u64 > room {
            return Ok(None);
        }
        let body = self.bytes(offset + PREFIX_BYTES as u64, len)?;
        let is_whole = xxh3_64_with_seed(body, seed).to_le_bytes() == prefix[8..];
        let frame = is_whole.then(|| postcard::from_bytes(body).ok()).flatten();
        self.offset += if frame.is_some() { (PREFIX_BYTES + len) as u64 } else { 0 };
        Ok(frame)
    }

    /// They lie before the end.
    pub(super) fn bytes(&mut self, offset: u64, len: usize) -> io::Result<&[u8]> {
        if offset < self.buffered_from || offset + len as u64 > self.buffered_from + self.buffer.len() as u64 {
            self.buffer.resize(len.max(self.read_ahead.min((self.end - offset) as usize)), 0);
            self.buffered_from = offset;
            self.file.read(offset, &mut self.buffer).inspect_err(|_| self.buffer.clear())?;
        }
        Ok(&self.buffer[(offset - self.buffered_from) as usize..][..len])
    }
}

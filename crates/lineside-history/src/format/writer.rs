//! Writes one segment. Nothing counts as part of it until it has been synced.

use std::io;

use super::frames::{self, Frame};
use super::segment::FIRST_LINE;
use super::{Block, Ending, Footer, Header, Segment};
use crate::{Disk, File};

/// After an error, give it up: the kernel may have dropped what it failed to sync, and will not say so twice.
pub struct SegmentWriter {
    file: Box<dyn File>,
    segment: Segment,
}

impl SegmentWriter {
    /// Makes a new file that has the header and these blocks, or else makes none.
    pub fn create<'a>(
        disk: &dyn Disk,
        number: u64,
        header: Header,
        blocks: impl IntoIterator<Item = &'a Block>,
    ) -> io::Result<Self> {
        let (name, mut bytes) = (Segment::file_name(number), FIRST_LINE.to_vec());
        frames::write(&Frame::Header(header.clone()), 0, bytes.len() as u64, &mut bytes);
        let footer = Footer { through: header.after, ..Footer::default() };
        let segment = Segment { number, header, footer, size: 0, is_sealed: false, shift: 0 };
        let mut writer = Self { file: disk.edit(&name, true)?, segment };
        writer.append_after(bytes, blocks).and_then(|()| disk.sync()).inspect_err(|_| _ = disk.remove(&name))?;
        Ok(writer)
    }

    /// Opens one that has no footer, to give it one. Whatever is torn stays as it is.
    pub fn reopen(disk: &dyn Disk, segment: Segment) -> io::Result<Self> {
        Ok(Self { file: disk.edit(&Segment::file_name(segment.number), false)?, segment })
    }

    /// As far as it has been synced.
    pub fn segment(&self) -> &Segment {
        &self.segment
    }

    /// Adds blocks, and syncs them.
    pub fn append<'a>(&mut self, blocks: impl IntoIterator<Item = &'a Block>) -> io::Result<()> {
        self.append_after(Vec::new(), blocks)
    }

    /// Adds the footer, and then its offset.
    pub fn seal(mut self, ending: Option<Ending>) -> io::Result<Segment> {
        let (mut bytes, segment) = (Vec::new(), &mut self.segment);
        segment.footer.ending = ending.or(segment.footer.ending);
        frames::write(&Frame::Footer(segment.footer.clone()), segment.header.salt, segment.size, &mut bytes);
        bytes.extend_from_slice(&segment.size.to_le_bytes());
        self.write(&bytes).map(|()| Segment { is_sealed: true, ..self.segment })
    }

    fn append_after<'a>(&mut self, mut bytes: Vec<u8>, blocks: impl IntoIterator<Item = &'a Block>) -> io::Result<()> {
        let mut offsets = Vec::new();
        for block in blocks {
            let offset = self.segment.size + bytes.len() as u64;
            frames::write(&Frame::Block(block), self.segment.header.salt, offset, &mut bytes);
            offsets.push((offset, block));
        }
        self.write(&bytes)?;
        offsets.into_iter().for_each(|(offset, block)| self.segment.note_block(offset, block));
        Ok(())
    }

    fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        let size = self.segment.size;
        self.file.write(size, bytes).and_then(|()| self.file.sync()).inspect_err(|_| _ = self.file.truncate(size))?;
        self.segment.size += bytes.len() as u64;
        Ok(())
    }
}

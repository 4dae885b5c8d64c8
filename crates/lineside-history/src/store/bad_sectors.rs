//! Reads a disk's bad sectors as zeros. No checksum holds for those, so they cost what any other damage does.

use std::io;

use nix::errno::Errno;

use crate::{Disk, File, Stamp};

/// The kernel reads a file, and fails to, a page at a time.
const PAGE_BYTES: u64 = 4096;

/// A disk, or one of its files.
pub(super) struct PassingOver<T>(pub T);

/// Whether an error comes from a lack of descriptors or memory, and so says nothing of the disk.
pub(super) fn is_shortage(error: &io::Error) -> bool {
    matches!(error.raw_os_error().map(Errno::from_raw), Some(Errno::EMFILE | Errno::ENFILE | Errno::ENOMEM))
}

impl Disk for PassingOver<&dyn Disk> {
    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        Ok(Box::new(PassingOver(self.0.open(name)?)))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.0.list()
    }

    fn edit(&self, name: &str, is_new: bool) -> io::Result<Box<dyn File>> {
        self.0.edit(name, is_new)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }

    fn stamp(&self) -> io::Result<Stamp> {
        self.0.stamp()
    }

    fn touch(&self) -> io::Result<()> {
        self.0.touch()
    }
}

impl File for PassingOver<Box<dyn File>> {
    fn read(&self, mut offset: u64, mut buffer: &mut [u8]) -> io::Result<()> {
        if self.0.read(offset, buffer).is_ok() {
            return Ok(());
        }
        while !buffer.is_empty() {
            let (page, rest) = buffer.split_at_mut(buffer.len().min((PAGE_BYTES - offset % PAGE_BYTES) as usize));
            match self.0.read(offset, page) {
                Err(error) if is_shortage(&error) => return Err(error),
                Err(_) => page.fill(0),
                Ok(()) => {}
            }
            (offset, buffer) = (offset + page.len() as u64, rest);
        }
        Ok(())
    }

    fn size(&self) -> io::Result<u64> {
        self.0.size()
    }

    fn write(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.write(offset, bytes)
    }

    fn truncate(&mut self, size: u64) -> io::Result<()> {
        self.0.truncate(size)
    }

    fn sync(&mut self) -> io::Result<()> {
        self.0.sync()
    }
}

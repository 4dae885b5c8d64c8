//! A file that a thread of its own writes. The kernel's work for a line is as much as all the rest of a recorder's.

use std::fs::File;
use std::io::{self, Write};
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread::JoinHandle;

const BUFFER_BYTES: usize = 256 << 10;

/// With so many waiting for the disk, the writer waits too.
const MOST_WAITING: usize = 4;

pub struct WriteBehind {
    /// What has not been handed to the thread yet.
    pub buffer: Vec<u8>,
    emptied: Receiver<Vec<u8>>,
    /// Absent once it has ended.
    thread: Option<(SyncSender<Vec<u8>>, JoinHandle<io::Result<File>>)>,
}

impl WriteBehind {
    pub fn new(mut file: File) -> io::Result<Self> {
        let ((to_write, filled), (to_reuse, emptied)) = (mpsc::sync_channel::<Vec<u8>>(MOST_WAITING), mpsc::channel());
        let thread = std::thread::Builder::new().name("lineside-write".to_owned()).spawn(move || {
            for mut buffer in filled {
                file.write_all(&buffer)?;
                buffer.clear();
                _ = to_reuse.send(buffer);
            }
            Ok(file)
        })?;
        Ok(Self { buffer: Vec::new(), emptied, thread: Some((to_write, thread)) })
    }

    pub fn hand_over_if_full(&mut self) -> io::Result<()> {
        if self.buffer.len() >= BUFFER_BYTES { self.hand_over() } else { Ok(()) }
    }

    /// Has the buffer written, without waiting for that. An error is of an earlier one, and nothing is written after it.
    pub fn hand_over(&mut self) -> io::Result<()> {
        let buffer = std::mem::replace(&mut self.buffer, self.emptied.try_recv().unwrap_or_default());
        match self.thread.as_ref().map(|(to_write, _)| to_write.send(buffer)) {
            Some(Ok(())) => Ok(()),
            _ => self.finish().map(drop),
        }
    }

    /// Waits until everything is written.
    pub fn finish(&mut self) -> io::Result<File> {
        let (to_write, thread) = self.thread.take().ok_or_else(|| io::Error::other("an earlier write has failed"))?;
        _ = to_write.send(std::mem::take(&mut self.buffer));
        drop(to_write);
        thread.join().unwrap_or_else(|_| Err(io::Error::other("the writing thread has died")))
    }
}

/// What was recorded before an error elsewhere is kept.
impl Drop for WriteBehind {
    fn drop(&mut self) {
        _ = self.finish();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn everything_is_written_in_order_even_if_it_is_only_dropped() {
        let (file, mut expected) = (tempfile::NamedTempFile::new().unwrap(), Vec::new());
        let mut writer = WriteBehind::new(file.reopen().unwrap()).unwrap();
        for number in 0..500_000 {
            writeln!(writer.buffer, "{number}").and(writeln!(expected, "{number}")).unwrap();
            writer.hand_over_if_full().unwrap();
        }
        drop(writer);
        assert!(std::fs::read(file.path()).unwrap() == expected);
    }

    #[test]
    fn a_full_disk_is_told_of_within_a_few_buffers_or_at_the_end() {
        let open = || WriteBehind::new(File::options().write(true).open("/dev/full").unwrap()).unwrap();
        let mut writer = open();
        writer.buffer.push(1);
        let error = (0..MOST_WAITING + 2).find_map(|_| writer.hand_over().err());
        assert_eq!(error.unwrap().kind(), io::ErrorKind::StorageFull);
        assert!(writer.finish().is_err());
        let mut writer = open();
        writer.buffer.push(1);
        assert_eq!(writer.finish().unwrap_err().kind(), io::ErrorKind::StorageFull);
    }
}

//! The few calls that a history makes on its folder, and the real folder that answers them.

use std::fs;
use std::io::{self, Read};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use nix::sys::stat::futimens;
use nix::sys::time::TimeSpec;

/// A folder's inode, and the time at which that last changed. No program can set those, so a copy has another stamp.
pub type Stamp = (u64, i64, i64);

/// A file that says what the stamp was when the last life closed. A change of the folder's owner or mode moves the stamp, but not this.
const STAMP_NOTE: &str = ".closed";

/// One folder. A change may be undone by a loss of power until it has been synced.
pub trait Disk: Send + Sync {
    /// The names of its files.
    fn list(&self) -> io::Result<Vec<String>>;
    /// Opens a file to read.
    fn open(&self, name: &str) -> io::Result<Box<dyn File>>;
    /// Opens a file to write, which must not exist if it `is_new`.
    fn edit(&self, name: &str, is_new: bool) -> io::Result<Box<dyn File>>;
    /// Deletes a file.
    fn remove(&self, name: &str) -> io::Result<()>;
    /// Makes its stamp and its list of files last.
    fn sync(&self) -> io::Result<()>;
    /// It changes whenever the list of files does.
    fn stamp(&self) -> io::Result<Stamp>;
    /// Changes its stamp, which needs no free space.
    fn touch(&self) -> io::Result<()>;
    /// Its stamp as a life closes. It may take steps to keep that through a change of its owner or mode.
    fn last_stamp(&self) -> io::Result<Stamp> {
        self.stamp()
    }
}

/// An open file.
pub trait File: Send {
    /// Its length.
    fn size(&self) -> io::Result<u64>;
    /// Fills the buffer, or fails.
    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    /// If it fails, any part may have been written.
    fn write(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    /// Cuts it to this length.
    fn truncate(&mut self, size: u64) -> io::Result<()>;
    /// Makes all that has been written last.
    fn sync(&mut self) -> io::Result<()>;
}

/// A folder of the host's file system.
pub struct Folder {
    path: PathBuf,
    handle: fs::File,
}

impl Folder {
    /// Opens one that exists.
    pub fn open(path: &Path) -> io::Result<Self> {
        // The program may change its directory.
        Ok(Self { path: std::path::absolute(path)?, handle: fs::File::open(path)? })
    }

    /// Makes it if it does not exist, for its owner alone, since a key does not encrypt what is stored.
    pub fn create(path: &Path) -> io::Result<Self> {
        let path = std::path::absolute(path)?;
        let absent = path.ancestors().take_while(|it| !it.exists()).count();
        path.parent().map_or(Ok(()), fs::create_dir_all)?;
        fs::DirBuilder::new().recursive(true).mode(0o700).create(&path)?;
        path.ancestors().skip(1).take(absent).try_for_each(|it| fs::File::open(it)?.sync_all())?;
        Self::open(&path)
    }

    fn present_stamp(&self) -> io::Result<Stamp> {
        self.handle.metadata().map(|it| (it.ino(), it.ctime(), it.ctime_nsec()))
    }

    /// The stamp that it had at the last close, if the note of that is the original, and the list of files has not changed.
    fn noted_stamp(&self) -> Option<Stamp> {
        let note = fs::File::open(self.path.join(STAMP_NOTE)).ok()?;
        let text = io::read_to_string((&note).take(256)).ok()?;
        let (seconds, nanos) = text.strip_prefix(&self.proof(&note).ok()?)?.trim().split_once(' ')?;
        Some((self.handle.metadata().ok()?.ino(), seconds.parse().ok()?, nanos.parse().ok()?))
    }

    /// No program can set a file's birth time, so a copy of the note has another proof.
    fn proof(&self, note: &fs::File) -> io::Result<String> {
        let (folder, note) = (self.handle.metadata()?, note.metadata()?);
        let born = note.created()?.duration_since(UNIX_EPOCH).map_err(io::Error::other)?.as_nanos();
        Ok(format!("{} {born} {} {}", note.ino(), folder.mtime(), folder.mtime_nsec()))
    }
}

impl Disk for Folder {
    fn list(&self) -> io::Result<Vec<String>> {
        fs::read_dir(&self.path)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        Ok(Box::new(fs::File::open(self.path.join(name))?))
    }

    fn edit(&self, name: &str, is_new: bool) -> io::Result<Box<dyn File>> {
        Ok(Box::new(fs::File::options().write(true).create_new(is_new).open(self.path.join(name))?))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.path.join(name))
    }

    fn sync(&self) -> io::Result<()> {
        self.handle.sync_all()
    }

    fn stamp(&self) -> io::Result<Stamp> {
        self.noted_stamp().map_or_else(|| self.present_stamp(), Ok)
    }

    fn last_stamp(&self) -> io::Result<Stamp> {
        // Without the note, a change of owner is taken for a restore, which costs only a needless notice.
        let path = self.path.join(STAMP_NOTE);
        _ = fs::remove_file(&path);
        let note = fs::File::create_new(&path);
        self.sync()?;
        let stamp @ (_, seconds, nanos) = self.present_stamp()?;
        _ = note.and_then(|it| it.write_all_at(format!("{} {seconds} {nanos}\n", self.proof(&it)?).as_bytes(), 0));
        Ok(stamp)
    }

    fn touch(&self) -> io::Result<()> {
        match fs::remove_file(self.path.join(STAMP_NOTE)) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => {}
        }
        // Only the owner may give a time, but anyone who may write there may ask for the present one.
        Ok(futimens(&self.handle, &TimeSpec::UTIME_NOW, &TimeSpec::UTIME_NOW)?)
    }
}

impl File for fs::File {
    fn size(&self) -> io::Result<u64> {
        self.metadata().map(|it| it.len())
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read_exact_at(buffer, offset)
    }

    fn write(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_all_at(bytes, offset)
    }

    fn truncate(&mut self, size: u64) -> io::Result<()> {
        self.set_len(size)
    }

    fn sync(&mut self) -> io::Result<()> {
        self.sync_data()?;
        // What is written to a file that has been deleted is on no disk.
        if self.metadata()?.nlink() == 0 { Err(io::Error::other("its file has been deleted")) } else { Ok(()) }
    }
}

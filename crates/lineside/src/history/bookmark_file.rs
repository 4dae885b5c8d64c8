//! A bookmark's file. It has one user at a time, and a crash leaves either the old bookmark or the new.
//!
//! The user holds a lock on the file. A save locks the draft before that takes the file's name, so the name is never unlocked.

use std::fs::{File, TryLockError};
use std::io::{self, Read, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use lineside_history::Bookmark;

use crate::clock;
use crate::sync::Mutex;
use crate::sys::Uninherited;

/// A process that has just been killed may hold its lock for a moment longer.
const PREDECESSOR_ENDS_WITHIN: Duration = Duration::from_secs(1);

pub(super) struct BookmarkFile {
    path: PathBuf,
    /// Absent until there is a file.
    locked: Mutex<Option<Uninherited<File>>>,
}

impl BookmarkFile {
    /// Takes the sole use of a file, and gives its bookmark if it exists.
    pub(super) fn open(path: &Path) -> io::Result<(Self, Option<Bookmark>)> {
        let exists = || !path.symlink_metadata().is_err_and(|it| it.kind() == io::ErrorKind::NotFound);
        if !exists() {
            return Ok((Self { path: path.to_owned(), locked: None.into() }, None));
        }
        // A device or a pipe may never end.
        if !path.metadata()?.is_file() {
            return Err(io::Error::other("it is not a plain file"));
        }
        let (path, mut text) = (path.canonicalize()?, String::new());
        let file = lock(&path, File::options().read(true))?;
        (&*file).read_to_string(&mut text)?;
        Ok((Self { path, locked: Some(file).into() }, Some(text.parse().map_err(io::Error::other)?)))
    }

    pub(super) fn write(&self, bookmark: &Bookmark) -> io::Result<()> {
        let (mut locked, draft_path) = (self.locked.lock(), self.path.with_added_extension("lineside-draft"));
        let draft = lock(&draft_path, File::options().write(true).create(true).truncate(false))?;
        match &*locked {
            Some(file) => draft.set_permissions(file.metadata()?.permissions())?,
            None if self.path.exists() => return std::fs::remove_file(draft_path).and(Err(in_use())),
            None => {}
        }
        draft.set_len(0)?;
        (&*draft).write_all(format!("{bookmark}\n").as_bytes())?;
        draft.sync_all()?;
        std::fs::rename(draft_path, &self.path)?;
        *locked = Some(draft);
        self.path.parent().map_or(Ok(()), |folder| File::open(folder)?.sync_all())
    }
}

/// Locks the file that has this name.
fn lock(path: &Path, options: &std::fs::OpenOptions) -> io::Result<Uninherited<File>> {
    let began_at = clock::now();
    loop {
        let file = Uninherited::new(options.open(path)?);
        let inode = file.metadata()?.ino();
        match file.try_lock() {
            // Its user may have replaced it, and so let it go.
            Ok(()) if path.metadata().is_ok_and(|it| it.ino() == inode) => return Ok(file),
            Err(TryLockError::Error(error)) => return Err(error),
            _ if clock::now() - began_at >= PREDECESSOR_ENDS_WITHIN => return Err(in_use()),
            _ => std::thread::sleep(Duration::from_millis(10)),
        }
    }
}

fn in_use() -> io::Error {
    io::Error::other("another subscriber is using it; give each its own bookmark")
}

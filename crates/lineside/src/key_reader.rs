//! Reading the key file again and again, on a thread of its own, since a file server can take any time to answer.

use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use lineside_seal::Keyring;

use crate::error::Doing;
use crate::{Error, Result, sys};

const READ_EVERY: Duration = Duration::from_secs(1);

pub(crate) struct KeyReader {
    latest: Arc<Mutex<Option<Result<Keyring>>>>,
    /// Dropping it ends the thread.
    _running: mpsc::Sender<()>,
}

impl KeyReader {
    pub(crate) fn start(file: PathBuf) -> Result<Self> {
        let (latest, (running, stopped)) = (Arc::<Mutex<_>>::default(), mpsc::channel());
        let theirs = Arc::clone(&latest);
        let read = move || {
            while stopped.recv_timeout(READ_EVERY) == Err(RecvTimeoutError::Timeout) {
                let keys = read_keys(&file);
                _ = theirs.lock().map(|mut latest| *latest = Some(keys));
            }
        };
        sys::spawn_without_signals("lineside-key", read).doing("start a thread")?;
        Ok(Self { latest, _running: running })
    }

    /// The outcome of the latest reading, if one has ended since the last call.
    pub(crate) fn take(&self) -> Option<Result<Keyring>> {
        self.latest.try_lock().ok()?.take()
    }
}

pub(crate) fn read_keys(file: &Path) -> Result<Keyring> {
    Keyring::read(file).map_err(|problem| Error::bad_setting("key_file", file.display(), problem))
}

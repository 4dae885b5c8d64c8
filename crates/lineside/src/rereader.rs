//! Reading a file again and again, on a thread of its own, since a file server can take any time to answer.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use crate::error::Doing;
use crate::{Result, sys};

const READ_EVERY: Duration = Duration::from_secs(1);

pub(crate) struct Rereader<T> {
    latest: Arc<Mutex<Option<T>>>,
    /// Dropping it ends the thread.
    _running: mpsc::Sender<()>,
}

impl<T: Send + 'static> Rereader<T> {
    pub(crate) fn start(thread: &'static str, mut read: impl FnMut() -> T + Send + 'static) -> Result<Self> {
        let (latest, (running, stopped)) = (Arc::<Mutex<_>>::default(), mpsc::channel());
        let theirs = Arc::clone(&latest);
        let keep_reading = move || {
            while stopped.recv_timeout(READ_EVERY) == Err(RecvTimeoutError::Timeout) {
                let reading = read();
                _ = theirs.lock().map(|mut latest| *latest = Some(reading));
            }
        };
        sys::spawn_without_signals(thread, keep_reading).doing("start a thread")?;
        Ok(Self { latest, _running: running })
    }

    /// The outcome of the latest reading, if one has ended since the last call.
    pub(crate) fn take(&self) -> Option<T> {
        self.latest.try_lock().ok()?.take()
    }
}

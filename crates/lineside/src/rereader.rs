//! Reading a file again and again, on a thread of its own, since a file server can take any time to answer.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use crate::error::Doing;
use crate::{Result, sys};

const READ_EVERY: Duration = Duration::from_secs(1);

/// The file hangs if no reading of it has ended in so many calls of `tend`. A pause of the process is one call.
const HANGS_AFTER_TENDS: u64 = 4;

pub(crate) struct Rereader<T> {
    name: &'static str,
    read: Arc<dyn Fn() -> T + Send + Sync>,
    thread: Thread<T>,
    tends_since_reading: u64,
    /// The value of `tends_since_reading` at which the thread is given up.
    patience: u64,
}

struct Thread<T> {
    latest: Arc<Mutex<Option<T>>>,
    /// Dropping it ends the thread.
    _running: mpsc::Sender<()>,
}

impl<T: Send + 'static> Rereader<T> {
    pub(crate) fn start(name: &'static str, read: impl Fn() -> T + Send + Sync + 'static) -> Result<Self> {
        let read: Arc<dyn Fn() -> T + Send + Sync> = Arc::new(read);
        let thread = Thread::start(name, Arc::clone(&read))?;
        Ok(Self { name, read, thread, tends_since_reading: 0, patience: HANGS_AFTER_TENDS })
    }

    /// The outcome of the latest reading, if one has ended since the last call.
    pub(crate) fn take(&mut self) -> Option<T> {
        let reading = self.thread.latest.try_lock().ok()?.take()?;
        (self.tends_since_reading, self.patience) = (0, HANGS_AFTER_TENDS);
        Some(reading)
    }

    /// Says whether the file hangs, when called once a second.
    ///
    /// A read may never return, and cannot be cancelled, so another thread takes over. What the old one reads is
    /// ignored, since it may be out of date by then. Each is given a quarter of the time that the hang has lasted, so
    /// that a day of it leaves only about 40 threads behind.
    pub(crate) fn tend(&mut self) -> bool {
        self.tends_since_reading += 1;
        if self.tends_since_reading >= self.patience
            && let Ok(thread) = Thread::start(self.name, Arc::clone(&self.read))
        {
            self.thread = thread;
            self.patience = self.tends_since_reading + HANGS_AFTER_TENDS.max(self.tends_since_reading / 4);
        }
        self.tends_since_reading >= HANGS_AFTER_TENDS
    }
}

impl<T: Send + 'static> Thread<T> {
    fn start(name: &'static str, read: Arc<dyn Fn() -> T + Send + Sync>) -> Result<Self> {
        let (latest, (running, stopped)) = (Arc::<Mutex<_>>::default(), mpsc::channel());
        let theirs = Arc::clone(&latest);
        let keep_reading = move || {
            while stopped.recv_timeout(READ_EVERY) == Err(RecvTimeoutError::Timeout) {
                let reading = read();
                _ = theirs.lock().map(|mut latest| *latest = Some(reading));
            }
        };
        sys::spawn_without_signals(name, keep_reading).doing("start a thread")?;
        Ok(Self { latest, _running: running })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PATIENCE: Duration = Duration::from_secs(60);

    #[test]
    fn a_file_is_read_again_after_a_read_that_hangs_and_the_late_outcome_is_ignored() {
        // Each read hands over a channel, and hangs until it is given its outcome there.
        let (begun, reads) = mpsc::channel();
        let read = move || {
            let (answer, outcome) = mpsc::channel();
            _ = begun.send(answer);
            outcome.recv().unwrap_or("")
        };
        let mut reader = Rereader::start("test", read).unwrap();
        let stuck = reads.recv_timeout(PATIENCE).unwrap();
        assert_eq!([(); 4].map(|()| reader.tend()), [false, false, false, true]);
        reads.recv_timeout(PATIENCE).unwrap().send("new").unwrap();
        let _third = reads.recv_timeout(PATIENCE).unwrap();
        stuck.send("old").unwrap();
        assert_eq!(reader.take(), Some("new"));
        assert!(!reader.tend());
    }
}

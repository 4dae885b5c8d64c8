//! A desk's audit log: its folder, its thread, and the calls by which the library says what it has handed over.

use std::fs::{File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, mpsc};
use std::thread::{self, Thread};
use std::time::{Duration, SystemTime};

use lineside_history::Folder;
use lineside_proto::{Event, Instant};
use lineside_recording::archive::Keeping;
use lineside_recording::audit::{Keeper, Queue};
use lineside_recording::state_output::Patterns;
use lineside_state::{Update, WatchId};

use crate::error::Doing;
use crate::sys::{self, Birthplace};
use crate::{Config, Error, Result, clock, log};

/// A close waits no longer for the disk.
const LONGEST_CLOSE: Duration = Duration::from_secs(1);

pub(crate) struct Audit {
    /// The thread holds the lock only to swap the queue for an empty one.
    shared: Arc<Mutex<Shared>>,
    thread: Thread,
    /// It is disconnected when the thread ends.
    ended: Mutex<mpsc::Receiver<()>>,
    birthplace: Birthplace,
    watches: Patterns,
}

#[derive(Default)]
struct Shared {
    queue: Queue,
    is_closing: bool,
}

impl Audit {
    /// Begins a log if the settings ask for one. `kind` is part of its folder's name.
    pub(crate) fn open(config: &Config, kind: &str) -> Result<Option<Self>> {
        let Some(parent) = &config.audit_dir else { return Ok(None) };
        let name = [&config.desk_name.clone().unwrap_or_else(program_name), &config.bus, kind].map(file_name).join(".");
        let (path, claim) = claim_folder(parent, &name).map_err(|error| {
            Error::bad_setting("audit_dir", parent.display(), format!("cannot write there: {error}"))
        })?;
        let keeping = Keeping::new(config.audit_keep, config.audit_bytes, log::warn);
        let (shared, (running, ended)) = (Arc::<Mutex<Shared>>::default(), mpsc::channel());
        let (theirs, bus, (now, wall)) = (Arc::clone(&shared), config.bus.clone(), clocks());
        let thread = sys::spawn_without_signals("lineside-audit", move || {
            keep(Keeper::begin(path, &bus, keeping, now, wall), &theirs);
            drop((claim, running));
        });
        let thread = thread.doing("start a thread")?.thread().clone();
        Ok(Some(Self {
            shared,
            thread,
            ended: ended.into(),
            birthplace: Birthplace::here(),
            watches: Patterns(Vec::new()),
        }))
    }

    #[inline(never)]
    pub(crate) fn note_event(&self, now: Instant, event: Event<'_>) {
        self.add(|queue| queue.add_event(now, event));
    }

    #[inline(never)]
    pub(crate) fn note_update(&self, now: Instant, update: Update<'_>) {
        if let Some(line) = self.watches.line(update) {
            self.add(|queue| queue.add_update(now, line));
        }
    }

    pub(crate) fn note_watch(&mut self, watch: WatchId, pattern: &str) {
        self.watches.0.push((watch, pattern.to_owned()));
    }

    pub(crate) fn note_unwatch(&mut self, watch: WatchId) {
        self.watches.0.retain(|it| it.0 != watch);
        let remaining = self.watches.0.iter().map(|it| it.1.clone()).collect();
        self.add(|queue| queue.add_unwatched(clock::now(), remaining));
    }

    /// In the child of a fork the lock may be held for ever.
    #[inline]
    fn add(&self, add: impl FnOnce(&mut Queue)) {
        if self.birthplace.is_here() {
            let mut shared = lock(&self.shared);
            let was_ripe = shared.queue.is_ripe();
            add(&mut shared.queue);
            if shared.queue.is_ripe() && !was_ripe {
                drop(shared);
                self.thread.unpark();
            }
        }
    }
}

impl Drop for Audit {
    fn drop(&mut self) {
        if self.birthplace.is_here() {
            lock(&self.shared).is_closing = true;
            self.thread.unpark();
            _ = lock(&self.ended).recv_timeout(LONGEST_CLOSE);
        }
    }
}

fn keep(mut keeper: Keeper, shared: &Mutex<Shared>) {
    let mut queue = Queue::default();
    loop {
        // A hole must not end before the last event that it stands for, so the time is read under the lock.
        let (mut shared, (now, wall)) = (lock(shared), clocks());
        std::mem::swap(&mut shared.queue, &mut queue);
        let is_closing = shared.is_closing;
        drop(shared);
        keeper.take(&mut queue, now, wall);
        if is_closing {
            return keeper.finish();
        }
        thread::park_timeout(Keeper::SYNC_EVERY);
    }
}

/// The wall clock is read first, so that a pause between the two does not pass for its jumping ahead.
fn clocks() -> (Instant, SystemTime) {
    let wall = SystemTime::now();
    (clock::now(), wall)
}

#[inline]
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// The first folder of this name, or of this name and a number, that no other desk is using, and the lock that keeps it so.
fn claim_folder(parent: &Path, name: &str) -> io::Result<(PathBuf, File)> {
    let (parent, mut number) = (std::path::absolute(parent)?, 1);
    loop {
        let path = parent.join(if number == 1 { name.to_owned() } else { format!("{name}.{number}") });
        Folder::create(&path)?;
        let claim = File::options().append(true).create(true).open(path.join("lock"))?;
        match claim.try_lock() {
            Err(TryLockError::WouldBlock) => number += 1,
            outcome => return Ok(outcome.map(|()| (path, claim))?),
        }
    }
}

fn program_name() -> String {
    let program = PathBuf::from(std::env::args_os().next().unwrap_or_default());
    program.file_name().map_or("desk".into(), |it| it.to_string_lossy().into_owned())
}

fn file_name(text: &str) -> String {
    text.chars().take(64).map(|it| if it.is_ascii_alphanumeric() || it == '-' { it } else { '_' }).collect()
}

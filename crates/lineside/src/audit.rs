//! A desk's audit log: its folder, its thread, and the calls by which the library says what it has handed over.

use std::fs::{File, TryLockError};
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, mpsc};
use std::thread::{self, Thread};
use std::time::{Duration, SystemTime};

use lineside_history::Folder;
use lineside_proto::{Event, Instant, SubscriptionId, topic};
use lineside_recording::archive::Keeping;
use lineside_recording::audit::{Call, Keeper, Queue};
use lineside_recording::state_output::Patterns;
use lineside_recording::timeline::read_clocks;
use lineside_state::{Update, WatchId};

use crate::disk_health::DiskHealth;
use crate::error::Doing;
use crate::sys::{self, Birthplace, Uninherited};
use crate::{Config, Error, Result, Subscriber, clock, log};

/// A close waits no longer for the disk.
const LONGEST_CLOSE: Duration = Duration::from_secs(1);

/// A rewind is compared with each subscription, so beyond this many it is not logged.
const MOST_COMPARED: usize = 1024;

pub(crate) struct Audit {
    /// The thread holds the lock only to swap the queue for an empty one.
    shared: Arc<Mutex<Shared>>,
    thread: Thread,
    /// It is disconnected when the thread ends.
    ended: Mutex<mpsc::Receiver<()>>,
    birthplace: Birthplace,
    watches: Patterns,
    subscriptions: Vec<(SubscriptionId, String)>,
}

#[derive(Default)]
struct Shared {
    queue: Queue,
    is_closing: bool,
}

impl Audit {
    /// Begins a log if the settings ask for one. `kind` is part of its folder's name. The application polls `subscriber`.
    pub(crate) fn open(config: &Config, kind: &str, subscriber: &Subscriber) -> Result<Option<Self>> {
        let Some(parent) = &config.audit_dir else { return Ok(None) };
        let name = folder_name(&config.desk_name.clone().unwrap_or_else(program_name), &config.bus, kind);
        let program = program();
        let (path, claim) = claim_folder(parent, &name, &program).map_err(|error| {
            Error::bad_setting("audit_dir", parent.display(), format!("cannot write there: {error}"))
        })?;
        let keeping = Keeping::new(config.audit_keep, config.audit_bytes, log::warn);
        let (shared, (running, ended)) = (Arc::<Mutex<Shared>>::default(), mpsc::channel());
        let (theirs, bus, (now, wall)) = (Arc::clone(&shared), config.bus.clone(), clocks());
        let (behind_after, polled_at) = (config.behind_after, subscriber.last_poll());
        let health = subscriber.disk_health()?;
        health.note_work(now);
        let thread = sys::spawn_without_signals("lineside-audit", move || {
            // A write may raise SIGXFSZ, so it is made here.
            if claim.metadata().is_ok_and(|it| it.len() == 0) {
                _ = (&*claim).write_all(program.as_bytes());
            }
            keep(Keeper::begin(path, (&bus, behind_after), keeping, now, wall), &theirs, &health, polled_at);
            drop((claim, running));
        });
        let thread = thread.doing("start a thread")?.thread().clone();
        Ok(Some(Self {
            shared,
            thread,
            ended: ended.into(),
            birthplace: Birthplace::here(),
            watches: Patterns(Vec::new()),
            subscriptions: Vec::new(),
        }))
    }

    #[inline(never)]
    pub(crate) fn note_event(&self, now: Instant, event: Event<'_>) {
        self.add(|queue| queue.add_event(now, event));
    }

    #[inline(never)]
    pub(crate) fn note_update(&self, now: Instant, update: Update<'_>) {
        if let Some((line, watch)) = self.watches.line_of_any(update) {
            self.add(|queue| queue.add_update(now, line, watch));
        }
    }

    pub(crate) fn note_watch(&mut self, watch: WatchId, pattern: &str) {
        self.watches.0.push((watch, pattern.to_owned()));
        self.add(|queue| queue.add_call(clock::now(), Call::Watch(watch, pattern.to_owned())));
    }

    pub(crate) fn note_unwatch(&mut self, watch: WatchId) {
        self.watches.0.retain(|it| it.0 != watch);
        self.add(|queue| queue.add_call(clock::now(), Call::Unwatch(watch)));
    }

    pub(crate) fn note_subscription(&mut self, id: SubscriptionId, pattern: &str, rewind: Duration) {
        if !rewind.is_zero() && self.subscriptions.len() <= MOST_COMPARED {
            let earlier = self.subscriptions.iter().map(|it| &it.1).filter(|it| topic::overlap(it, pattern));
            self.add(|queue| {
                queue.add_call(clock::now(), Call::Rewind(pattern.to_owned(), earlier.cloned().collect()))
            });
        }
        self.subscriptions.push((id, pattern.to_owned()));
    }

    pub(crate) fn note_unsubscription(&mut self, id: SubscriptionId) {
        self.subscriptions.retain(|it| it.0 != id);
        let remaining = self.subscriptions.iter().map(|it| it.1.clone()).collect();
        self.add(|queue| queue.add_call(clock::now(), Call::Unsubscribe(remaining)));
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

impl Config {
    /// The folders of the audit logs that this `desk_name` already has, for `lineside doctor`.
    #[doc(hidden)]
    pub fn audit_logs(&self) -> Vec<PathBuf> {
        let (Some(parent), Some(desk)) = (&self.audit_dir, &self.desk_name) else { return Vec::new() };
        let prefix = folder_name(desk, &self.bus, "");
        let entries = std::fs::read_dir(parent).into_iter().flatten().flatten();
        entries.filter(|it| it.file_name().to_string_lossy().starts_with(&prefix)).map(|it| it.path()).collect()
    }
}

fn folder_name(desk: &str, bus: &str, kind: &str) -> String {
    [desk, bus, kind].map(file_name).join(".")
}

fn keep(mut keeper: Keeper, shared: &Mutex<Shared>, health: &DiskHealth, polled_at: impl Fn() -> Instant) {
    let mut queue = Queue::default();
    loop {
        // A hole must not end before the last event that it stands for, so the time is read under the lock.
        let (mut shared, (now, wall)) = (lock(shared), clocks());
        std::mem::swap(&mut shared.queue, &mut queue);
        let is_closing = shared.is_closing;
        drop(shared);
        keeper.take(&mut queue, polled_at(), now, wall);
        health.note_work(now);
        health.note_failures(keeper.take_failures());
        if is_closing {
            return keeper.finish();
        }
        thread::park_timeout(Keeper::SYNC_EVERY);
    }
}

fn clocks() -> (Instant, SystemTime) {
    read_clocks(clock::now, |then| clock::now() - then)
}

#[inline]
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// The first folder of this name, or of this name and a number, that no other desk is using and no other program has used.
/// It comes with the lock that keeps it so, whose file names the program.
fn claim_folder(parent: &Path, name: &str, program: &str) -> io::Result<(PathBuf, Uninherited<File>)> {
    let (parent, mut number) = (std::path::absolute(parent)?, 1);
    loop {
        let path = parent.join(if number == 1 { name.to_owned() } else { format!("{name}.{number}") });
        Folder::create(&path)?;
        let claim = Uninherited::new(File::options().read(true).append(true).create(true).open(path.join("lock"))?);
        match claim.try_lock() {
            Err(TryLockError::WouldBlock) => {}
            outcome => {
                outcome?;
                let mut owner = Vec::new();
                (&*claim).take(1024).read_to_end(&mut owner)?;
                if owner.is_empty() || owner == program.as_bytes() {
                    return Ok((path, claim));
                }
            }
        }
        number += 1;
    }
}

fn program() -> String {
    program_of(std::env::args_os().map(|it| it.to_string_lossy().into_owned()))
}

/// What tells one program from another: its file's name, and for Python or Java that of its script, module, jar or class.
/// Digits and dots are left out, so that a new version goes on in the same log.
fn program_of(mut arguments: impl Iterator<Item = String>) -> String {
    let name = |path: String| {
        let name = path.rsplit('/').next().unwrap_or_default();
        String::from_iter(name.chars().filter(|it| !it.is_ascii_digit() && *it != '.').take(100))
    };
    let mut program = name(arguments.next().unwrap_or_default());
    while let Some(argument) = arguments.next().filter(|_| program == "python" || program == "java") {
        match argument.as_str() {
            "-cp" | "-classpath" | "--class-path" | "-p" | "--module-path" | "-W" | "-X" => _ = arguments.next(),
            // Python's -c, which has code and no name.
            it if program == "python" && it.starts_with('-') && it.ends_with('c') => break,
            it if it.starts_with('-') => {}
            _ => program = format!("{program} {}", name(argument)),
        }
    }
    program
}

fn program_name() -> String {
    let program = PathBuf::from(std::env::args_os().next().unwrap_or_default());
    program.file_name().map_or("desk".into(), |it| it.to_string_lossy().into_owned())
}

fn file_name(text: &str) -> String {
    text.chars().take(64).map(|it| if it.is_ascii_alphanumeric() || it == '-' { it } else { '_' }).collect()
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_program_is_known_by_its_own_name_whatever_its_version_and_arguments() {
        let of = |line: &str| super::program_of(line.split(' ').map(str::to_owned));
        assert_eq!(of("/usr/bin/python3.11 -u /opt/desk.py north"), of("python3 desk.py south"));
        assert_eq!(of("java -Xmx1g -jar desk-1.2.jar"), of("java -jar /opt/desk-1.3.jar north"));
        assert_eq!(of("./desk north"), of("/opt/desk south"));
        assert_ne!(of("python3 desk.py"), of("python3 check.py"));
        assert_ne!(of("python3 -m desk"), of("python3 -uc desk"));
        assert_ne!(of("java -cp all.jar Desk"), of("java -cp all.jar Check"));
    }
}

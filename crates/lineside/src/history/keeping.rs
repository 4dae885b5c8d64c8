//! A publisher's history: its folder, and the thread that writes there.

use std::fs::{File, TryLockError};
use std::io;
use std::net::SocketAddrV4;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use lineside_history::store::{Contents, Options, Store, Writer};
use lineside_history::{Folder, Progress};
use lineside_proto::{self as proto, Instant};

use super::keys::Keys;
use super::serving::{Served, Service};
use crate::disk_health::DiskHealth;
use crate::envelope::KeysInUse;
use crate::error::Doing;
use crate::sys::{self, Uninherited};
use crate::{Config, Error, Result, clock, log};

/// About the most that a loss of power takes, on a disk that keeps up.
const WRITE_EVERY: Duration = Duration::from_millis(50);
/// After a write has failed.
const RETRY_AFTER: Duration = Duration::from_millis(500);
/// Some seconds of the busiest feed.
const WAITING_BYTES: usize = 64 << 20;
/// How long an open waits for a predecessor's last writes, and a close for its own.
const PATIENCE: Duration = Duration::from_secs(10);
/// A close tries its last writes again for this long. A successor is still waiting then.
const RETRY_CLOSE_FOR: Duration = Duration::from_secs(5);
const WARN_EVERY: Duration = Duration::from_secs(60);

/// A folder that has been read, and that this process alone may write in.
pub(crate) struct OpenFolder {
    path: PathBuf,
    lock: Uninherited<File>,
    contents: Contents,
}

pub(crate) struct History {
    path: PathBuf,
    store: Arc<Store>,
    born_at: Instant,
    shared: Arc<Shared>,
    service: Option<Service>,
}

/// For bindings: a history that can be waited for without its publisher.
pub struct HistoryHandle {
    store: Arc<Store>,
    shared: Arc<Shared>,
}

#[derive(Default)]
struct Shared {
    state: Mutex<State>,
    changed: Condvar,
    health: Arc<DiskHealth>,
}

#[derive(Default)]
struct State {
    /// Somebody is waiting for the next write.
    is_hurried: bool,
    is_closing: bool,
    /// The rest is to be written, with no word of how the epoch ended.
    is_abandoned: bool,
    /// How the last write of all went.
    finish: Option<io::Result<()>>,
}

impl OpenFolder {
    /// The folder of this publisher, if the settings ask for a history.
    pub(crate) fn of(config: &Config, name: &str) -> Result<Option<Self>> {
        proto::topic::check_name(name)?;
        let Some(path) = config.history_dir.as_ref().map(|it| it.join(folder_name(name))) else { return Ok(None) };
        let opened = Self::open(&path, &config.bus, name);
        opened.map(Some).map_err(|problem| Error::bad_setting("history_dir", path.display(), problem))
    }

    fn open(path: &Path, bus: &str, name: &str) -> io::Result<Self> {
        let is_new = !path.exists();
        let (folder, lock, began_at) = (Folder::create(path)?, Uninherited::new(File::open(path)?), clock::now());
        while let Err(error) = lock.try_lock() {
            match error {
                TryLockError::Error(error) => return Err(error),
                _ if clock::now() - began_at < PATIENCE => std::thread::sleep(Duration::from_millis(5)),
                _ => return Err(io::Error::other("another live publisher of this name keeps its history there")),
            }
        }
        Ok(Self { path: path.to_owned(), contents: Contents::open(Arc::new(folder), bus, name, is_new)?, lock })
    }

    /// From here on the history has all that the protocol accepts.
    pub(crate) fn attach(self, config: &Config, protocol: &mut proto::Publisher, born_at: Instant) -> Result<History> {
        let options = Options {
            epoch: protocol.epoch().0,
            run: protocol.run(),
            born_at: super::wall_clock().saturating_sub((clock::now() - born_at).as_nanos() as u64),
            keep_for: config.history_age,
            keep_bytes: config.history_bytes,
            waiting_bytes: WAITING_BYTES,
        };
        let (writer, shared) = (Writer::new(self.contents, options), Arc::<Shared>::default());
        let (store, theirs) = (Arc::clone(writer.store()), Arc::clone(&shared));
        protocol.set_tap(store.tap());
        shared.health.note_work(clock::now());
        let path = self.path.clone();
        let write = move || {
            let finish = theirs.write_until_closed(writer, born_at, &self.path);
            _ = self.lock.unlock();
            theirs.health.note_failures(finish.is_err().into());
            theirs.health.note_end();
            theirs.lock().finish = Some(finish);
            theirs.changed.notify_all();
        };
        sys::spawn_without_signals("lineside-disk", write).doing("start a thread")?;
        Ok(History { path, store, born_at, shared, service: None })
    }
}

impl History {
    /// Listens at the publisher's addresses, and follows them.
    pub(crate) fn serve(
        &mut self,
        config: &Config,
        keys: Option<KeysInUse>,
        addresses: impl Fn() -> Vec<SocketAddrV4> + Send + 'static,
    ) -> Result<()> {
        let (keys, dscp) = (Keys::new(&config.bus, keys), config.catch_up_dscp.unwrap_or(config.dscp));
        let served = Served::new(Arc::clone(&self.store), self.path.clone(), self.born_at, keys, dscp, self.health());
        self.service = Some(Service::start(served, addresses)?);
        Ok(())
    }

    pub(crate) fn health(&self) -> Arc<DiskHealth> {
        Arc::clone(&self.shared.health)
    }

    pub(crate) fn handle(&self) -> HistoryHandle {
        HistoryHandle { store: Arc::clone(&self.store), shared: Arc::clone(&self.shared) }
    }

    /// The protocol accepts no more. The folder is free for a successor once the rest has been written.
    pub(crate) fn close(&self) {
        self.store.close(clock::now() - self.born_at);
        self.shared.lock().is_closing = true;
        self.shared.changed.notify_all();
    }

    /// Fails unless all that the epoch has published is on disk. Unless it has been closed, it ends there as after a crash.
    pub(crate) fn finish(&self) -> Result<()> {
        self.shared.abandon();
        let waited = self.shared.changed.wait_timeout_while(self.shared.lock(), PATIENCE, |it| it.finish.is_none());
        let finish = waited.unwrap_or_else(PoisonError::into_inner).0.finish.replace(Ok(()));
        let Progress { dropped, .. } = self.store.pack();
        let outcome = match finish {
            None => Err(io::Error::new(io::ErrorKind::TimedOut, "the disk does not answer")),
            Some(Ok(())) if dropped > 0 => {
                Err(io::Error::other(format!("it lacks {dropped} messages, since the disk was full or too slow")))
            }
            Some(outcome) => outcome,
        };
        outcome.doing("write all of the history")
    }
}

impl HistoryHandle {
    /// Waits until nothing that has been published so far waits for the disk, or the time is up.
    pub fn sync(&self, timeout: Duration) -> Progress {
        self.sync_unless(timeout, || false)
    }

    /// For bindings: the same, but it also ends once `is_interrupted`, which is asked at least every 50 ms.
    pub fn sync_unless(&self, timeout: Duration, mut is_interrupted: impl FnMut() -> bool) -> Progress {
        let (target, deadline) = (self.store.pack().published, clock::now() + timeout);
        loop {
            let (progress, left) = (self.store.pack(), deadline - clock::now());
            let is_written = progress.published - progress.waiting >= target && !self.store.is_finish_waiting();
            let is_done = is_written || self.shared.lock().finish.is_some();
            if is_done || left.is_zero() || is_interrupted() {
                return progress;
            }
            let mut state = self.shared.lock();
            if !std::mem::replace(&mut state.is_hurried, true) {
                self.shared.changed.notify_all();
            }
            drop(self.shared.changed.wait_timeout(state, left.min(WRITE_EVERY)));
        }
    }
}

impl Drop for History {
    /// The publisher may have failed to open, in which case the history says nothing of how it ended.
    fn drop(&mut self) {
        self.shared.abandon();
    }
}

impl Shared {
    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn abandon(&self) {
        self.lock().is_abandoned = true;
        self.changed.notify_all();
    }

    fn write_until_closed(&self, mut writer: Writer, born_at: Instant, path: &Path) -> io::Result<()> {
        let (mut warned_at, mut dropped) = ([None; 2], 0);
        loop {
            writer.note_wall_clock(clock::now() - born_at, super::wall_clock());
            let outcome = writer.write(clock::now() - born_at);
            self.changed.notify_all();
            let (now, before) = (clock::now(), std::mem::replace(&mut dropped, writer.store().pack().dropped));
            outcome.iter().for_each(|_| self.health.note_work(now));
            let slowness = || (dropped > before).then(|| "the disk is too slow".to_owned());
            let unwritten = outcome.as_ref().err().map(io::Error::to_string).or_else(slowness).map(|why| {
                let path = path.display();
                format!("cannot write the history in {path}: {why}; {dropped} messages are dropped from it so far")
            });
            let other = writer.take_fault().map(|why| format!("the history in {} has a fault: {why}", path.display()));
            for (warning, warned_at) in [unwritten, other].into_iter().zip(&mut warned_at) {
                let Some(warning) = warning else { continue };
                self.health.note_failures(1);
                if warned_at.is_none_or(|at| now - at >= WARN_EVERY) {
                    *warned_at = Some(now);
                    log::warn(warning);
                }
            }
            let wait = match outcome {
                Ok(true) => Duration::ZERO,
                Ok(false) => WRITE_EVERY,
                Err(_) => RETRY_AFTER,
            };
            let is_idle = |it: &mut State| !(it.is_closing || it.is_abandoned || (it.is_hurried && wait < RETRY_AFTER));
            let mut state =
                self.changed.wait_timeout_while(self.lock(), wait, is_idle).unwrap_or_else(PoisonError::into_inner).0;
            state.is_hurried = false;
            if state.is_closing || state.is_abandoned {
                let is_closing = state.is_closing;
                drop(state);
                return write_the_rest(writer, born_at, is_closing);
            }
        }
    }
}

fn write_the_rest(mut writer: Writer, born_at: Instant, has_closed: bool) -> io::Result<()> {
    let began_at = clock::now();
    loop {
        let uptime = clock::now() - born_at;
        writer.note_wall_clock(uptime, super::wall_clock());
        match if has_closed { writer.finish(uptime).map(|()| false) } else { writer.write(uptime) } {
            Ok(true) => {}
            Ok(false) => return Ok(()),
            Err(error) if clock::now() - began_at >= RETRY_CLOSE_FOR => return Err(error),
            Err(_) => std::thread::sleep(RETRY_AFTER),
        }
    }
}

/// A name may have `/`, and may be `..`.
fn folder_name(publisher: &str) -> String {
    let name = publisher.replace('%', "%25").replace('/', "%2F");
    name.strip_prefix('.').map_or_else(|| name.clone(), |rest| format!("%2E{rest}"))
}

#[cfg(test)]
mod tests {
    #[test]
    fn no_name_leads_out_of_the_folder_or_into_anothers() {
        assert_eq!(
            ["feed/a", "feed%2Fa", "..", "a.b"].map(super::folder_name),
            ["feed%2Fa", "feed%252Fa", "%2E.", "a.b"]
        );
    }
}

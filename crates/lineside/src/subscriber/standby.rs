//! The thread that takes the turns while the application is away.
//!
//! It sleeps on a timer that the application keeps putting off, at one system call a millisecond. So while the application
//! polls, nothing crosses threads and the thread wakes only once a second.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed, Ordering::SeqCst};
use std::thread::JoinHandle;
use std::time::Duration;

use lineside_proto::{Instant, STANDBY_AFTER};

use super::descriptor::Descriptor;
use super::engine::{Engine, Waiter};
use crate::clock::{self, Alarm};
use crate::error::Doing;
use crate::sync::{Mutex, MutexGuard};
use crate::sys::{self, Birthplace};
use crate::{Error, Result};

/// The allocator is told to give back what is free, each time that the protocol's memory has fallen by this much
/// and a seventeenth. It keeps its locks meanwhile, so the steps are small.
const TRIM_BYTES: usize = 16 << 20;
const TRIM_EVERY: Duration = Duration::from_secs(1);

/// The application's end.
pub(super) struct Standby {
    pub(super) shared: Arc<Shared>,
    thread: Option<JoinHandle<()>>,
    /// When the timer goes off, or went off.
    armed_at: Instant,
    last_wait: Duration,
}

pub(super) struct Shared {
    engine: Mutex<Engine>,
    /// How many events of the present loan the application has read.
    pub(super) taken: AtomicUsize,
    pub(super) descriptor: Arc<Descriptor>,
    /// When the thread takes over. That is never, while the application is in a poll.
    away_from: AtomicU64,
    timer: Alarm,
    /// The protocol's memory: the latest, and the most since the thread last looked.
    bytes: AtomicUsize,
    peak_bytes: AtomicUsize,
    is_closing: AtomicBool,
    birthplace: Birthplace,
}

impl Standby {
    pub(super) fn start(engine: Engine) -> Result<Self> {
        let sockets = engine.sockets().try_clone_to_owned().doing("watch the sockets")?;
        let shared = Arc::new(Shared {
            descriptor: Descriptor::new(engine.sockets())?.into(),
            engine: Mutex::new(engine),
            taken: AtomicUsize::new(0),
            away_from: AtomicU64::new(0),
            timer: Alarm::new()?,
            bytes: AtomicUsize::new(0),
            peak_bytes: AtomicUsize::new(0),
            is_closing: AtomicBool::new(false),
            birthplace: Birthplace::here(),
        });
        let theirs = Arc::clone(&shared);
        let thread = sys::spawn_without_signals("lineside-sub", move || theirs.stand_by(&sockets));
        let thread = Some(thread.doing("start a thread")?);
        let mut standby = Self { shared, thread, armed_at: Instant::default(), last_wait: Duration::ZERO };
        standby.rouse();
        Ok(standby)
    }

    /// Keeps the thread away while the application takes the turns.
    pub(super) fn attend<T>(&mut self, work: impl FnOnce(&mut Engine, &mut Attendance<'_>) -> Result<T>) -> Result<T> {
        self.shared.birthplace.check()?;
        if self.thread.as_ref().is_none_or(JoinHandle::is_finished) {
            return Err(Error::Io { action: "receive", cause: io::Error::other("the subscriber's thread has died") });
        }
        let Self { shared, armed_at, last_wait, .. } = self;
        shared.away_from.store(Instant::NEVER.as_nanos(), SeqCst);
        let mut attendance = Attendance { shared, armed_at, last_wait, yields_until: Instant::default() };
        let mut engine = shared.lock()?;
        shared.note_memory(&engine);
        let outcome = engine.failure.take().map_or_else(|| work(&mut engine, &mut attendance), Err);
        attendance.yields_until = engine.yields_until();
        outcome
    }

    /// Something may be due sooner than the thread knows.
    pub(super) fn rouse(&mut self) {
        let now = clock::now();
        if self.armed_at <= now {
            self.armed_at = now + STANDBY_AFTER;
            self.shared.timer.set(self.armed_at);
        }
    }
}

impl Drop for Standby {
    fn drop(&mut self) {
        let thread = self.thread.take();
        if !self.shared.birthplace.is_here() {
            // The thread's share of the engine is never dropped here, so nothing of the parent's is disturbed.
            return std::mem::forget(thread);
        }
        self.shared.is_closing.store(true, SeqCst);
        self.shared.timer.set(Instant::default());
        _ = thread.map(JoinHandle::join);
        if !self.shared.engine.has_seen_panic() {
            self.shared.engine.lock().say_farewell();
        }
    }
}

/// The application's stay in a poll. The thread's time begins when it is dropped.
pub(crate) struct Attendance<'a> {
    shared: &'a Shared,
    armed_at: &'a mut Instant,
    last_wait: &'a mut Duration,
    /// On a crowded machine the thread would nap until then, so it need not begin sooner.
    yields_until: Instant,
}

impl Attendance<'_> {
    pub(super) fn taken(&self) -> &AtomicUsize {
        &self.shared.taken
    }

    /// Makes the descriptor readable from then on.
    pub(crate) fn wake_at(&self, at: Instant) {
        self.shared.descriptor.wake_at(at);
    }
}

impl Waiter for Attendance<'_> {
    /// A timer that went off during a long wait would wake the thread for nothing. On a busy bus no wait is long.
    fn before_wait(&mut self, now: Instant, timeout: Duration) {
        let likely_wait = timeout.min(*self.last_wait);
        let would_go_off = likely_wait >= STANDBY_AFTER && *self.armed_at <= now + likely_wait + 2 * STANDBY_AFTER;
        if would_go_off && std::mem::take(self.armed_at) != Instant::default() {
            self.shared.timer.clear();
        }
    }

    fn after_wait(&mut self, waited: Duration) {
        *self.last_wait = waited.max(*self.last_wait / 2);
    }
}

impl Drop for Attendance<'_> {
    fn drop(&mut self) {
        let grace = STANDBY_AFTER.max(self.yields_until - clock::now());
        self.shared.away_from.store((clock::now() + grace).as_nanos(), SeqCst);
        // The clock is read again, in case the timer went off just before that store.
        let now = clock::now();
        if *self.armed_at < now + grace || *self.armed_at > now + 2 * grace {
            *self.armed_at = now + 2 * grace;
            self.shared.timer.set(*self.armed_at);
        }
    }
}

impl Shared {
    /// The engine, with the events that have been read consumed. In the child of a fork it may be held for ever.
    pub(super) fn lock(&self) -> Result<MutexGuard<'_, Engine>> {
        self.birthplace.check()?;
        let mut engine = self.engine.lock();
        // A panic may have left a stream's cursor half moved, so going on could skip or repeat messages.
        if self.engine.has_seen_panic() {
            let cause = std::io::Error::other("an earlier call panicked; open another");
            return Err(crate::Error::Io { action: "use this subscriber", cause });
        }
        engine.note_taken(self.taken.load(Relaxed));
        Ok(engine)
    }

    /// About when the application last left a poll. It lies ahead while the application is in one.
    pub(super) fn last_poll(&self) -> Instant {
        Instant::from_nanos(self.away_from.load(SeqCst))
    }

    pub(super) fn is_here(&self) -> bool {
        self.birthplace.is_here()
    }

    /// Also gives back the memory of a backlog, which may be paid off while the application never stays away.
    fn stand_by(&self, sockets: &OwnedFd) {
        let mut most_bytes = 0;
        while !self.is_closing.load(SeqCst) {
            if !self.take_turn(sockets.as_fd()) {
                self.sleep(None, TRIM_EVERY);
            }
            let (peak, bytes) = (self.peak_bytes.swap(0, Relaxed), self.bytes.load(Relaxed));
            most_bytes = most_bytes.max(peak);
            if most_bytes >= bytes + TRIM_BYTES.max(bytes / 16) {
                most_bytes = bytes;
                sys::give_back_free_memory();
            }
        }
    }

    fn note_memory(&self, engine: &Engine) {
        let bytes = engine.protocol.memory_bytes();
        self.bytes.store(bytes, Relaxed);
        self.peak_bytes.fetch_max(bytes, Relaxed);
    }

    /// Takes one, and sleeps until the next is due. Says false if the application is not away, or the sockets have failed.
    fn take_turn(&self, sockets: BorrowedFd<'_>) -> bool {
        let is_away = |now: &Instant| now.as_nanos() >= self.away_from.load(SeqCst);
        let Some(Ok(mut engine)) = is_away(&clock::now()).then(|| self.lock()) else { return false };
        let Some(began_at) = Some(clock::now()).filter(is_away) else { return false };
        let outcome = engine.take_turn(began_at, began_at);
        if engine.waiting() > 0 || outcome.is_err() {
            self.descriptor.wake_by(began_at);
        }
        let Ok(now) = outcome.map_err(|error| engine.failure = Some(error)) else { return false };
        let (patience, nap, has_room) = (engine.next_turn(now) - now, engine.nap(now), engine.protocol.has_room());
        self.note_memory(&engine);
        drop(engine);
        std::thread::sleep(nap.min(patience));
        self.sleep(has_room.then_some(sockets), patience.saturating_sub(nap));
        true
    }

    fn sleep(&self, sockets: Option<BorrowedFd<'_>>, timeout: Duration) {
        let timer = self.timer.as_fd();
        if sys::wait_readable([timer, sockets.unwrap_or(timer)], timeout).is_ok_and(|[is_due, _]| is_due) {
            self.timer.acknowledge();
        }
    }
}

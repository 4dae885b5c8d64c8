//! One descriptor for a foreign event loop, readable when a datagram has come, events wait or a timer is due.

use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use lineside_proto::Instant;
use nix::sys::epoll::Epoll;

use crate::clock::{self, Alarm};
use crate::error::Doing;
use crate::sync::Mutex;
use crate::{Result, sys};

/// Waits for a subscriber or a watcher to be worth a poll, without borrowing it.
pub struct Readiness {
    descriptor: Arc<Descriptor>,
    /// For datagrams to gather, as in a poll.
    nap: Duration,
}

impl Readiness {
    pub(super) fn new(descriptor: &Arc<Descriptor>, nap: Duration) -> Self {
        descriptor.watch();
        Self { descriptor: Arc::clone(descriptor), nap }
    }

    /// Says false if a signal ended the wait.
    pub fn wait(&self, timeout: Duration) -> bool {
        let (Descriptor { readable, alarm, .. }, nap) = (&*self.descriptor, self.nap.min(timeout));
        (nap.is_zero() || sys::wait_readable([alarm.as_fd()], nap).is_ok())
            && sys::wait_readable([readable.0.as_fd()], timeout - nap).is_ok()
    }

    /// Makes the descriptor readable until the next poll, for events that a binding holds.
    pub fn announce(&self) {
        self.descriptor.wake_at(Instant::default());
    }
}

pub(super) struct Descriptor {
    readable: Epoll,
    alarm: Alarm,
    /// Setting the alarm costs a system call, which is spared until somebody asks for the descriptor.
    is_watched: AtomicBool,
    alarm_at: Mutex<Instant>,
}

impl Descriptor {
    pub(super) fn new(sockets: BorrowedFd<'_>) -> Result<Self> {
        let alarm = Alarm::new()?;
        let readable = sys::any_readable([sockets, alarm.as_fd()]).doing("watch the sockets")?;
        Ok(Self { readable, alarm, is_watched: AtomicBool::new(false), alarm_at: Mutex::new(Instant::NEVER) })
    }

    /// From now on, somebody may be waiting on it.
    pub(super) fn watch(&self) {
        if !self.is_watched.load(SeqCst) {
            self.is_watched.store(true, SeqCst);
            self.wake_by(Instant::default());
        }
    }

    /// An alarm that is due already is set again, since an edge-triggered loop may have used up its last edge.
    pub(super) fn wake_at(&self, at: Instant) {
        self.set_if(at, |before| at != before || at <= clock::now());
    }

    /// The same, unless it is to be readable sooner.
    pub(super) fn wake_by(&self, at: Instant) {
        self.set_if(at, |before| at < before);
    }

    fn set_if(&self, at: Instant, is_needed: impl FnOnce(Instant) -> bool) {
        if self.is_watched.load(SeqCst) {
            let mut alarm_at = self.alarm_at.lock();
            if is_needed(*alarm_at) {
                *alarm_at = at;
                self.alarm.set(at);
            }
        }
    }
}

impl AsFd for Descriptor {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.readable.0.as_fd()
    }
}

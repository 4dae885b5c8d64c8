//! One descriptor for a foreign event loop, readable when a datagram has come, events wait or a timer is due.

use std::os::fd::{AsFd, BorrowedFd};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use lineside_proto::Instant;
use nix::sys::epoll::Epoll;
use parking_lot::Mutex;

use crate::clock::Alarm;
use crate::error::Doing;
use crate::{Result, sys};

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

    pub(super) fn wake_at(&self, at: Instant) {
        self.set(|_| at);
    }

    /// The same, unless it is to be readable sooner.
    pub(super) fn wake_by(&self, at: Instant) {
        self.set(|before| before.min(at));
    }

    fn set(&self, when: impl FnOnce(Instant) -> Instant) {
        if self.is_watched.load(SeqCst) {
            let mut alarm_at = self.alarm_at.lock();
            let at = when(*alarm_at);
            if std::mem::replace(&mut *alarm_at, at) != at {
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

//! The two things that the protocol is handed from outside: time and chance.

use std::os::fd::{AsFd, BorrowedFd};
use std::time::Duration;

use lineside_proto::Instant;
use nix::sys::timerfd::{ClockId, Expiration, TimerFd, TimerFlags, TimerSetTimeFlags};

use crate::Result;
use crate::error::Doing;

/// The monotonic clock. The wall clock is never read, so setting it changes nothing.
///
/// It counts time spent suspended. Otherwise a desk that woke from sleep would think its subscriptions younger than
/// they are, and skip the beginnings of streams without a notice.
pub(crate) fn now() -> Instant {
    let time = nix::time::ClockId::CLOCK_BOOTTIME.now().expect("Linux always has a monotonic clock");
    Instant::from_nanos(time.tv_sec() as u64 * 1_000_000_000 + time.tv_nsec() as u64)
}

/// The source of an epoch and of the secrets behind it.
pub(crate) fn seed() -> Result<[u8; 32]> {
    let mut seed = [0; 32];
    getrandom::fill(&mut seed).map_err(|error| std::io::Error::other(error.to_string())).doing("get random bytes")?;
    Ok(seed)
}

/// A descriptor that is readable from a chosen instant until it is set again.
pub(crate) struct Alarm(TimerFd);

impl Alarm {
    pub(crate) fn new() -> Result<Self> {
        let flags = TimerFlags::TFD_CLOEXEC | TimerFlags::TFD_NONBLOCK;
        TimerFd::new(ClockId::CLOCK_BOOTTIME, flags).map(Self).doing("create a timer")
    }

    pub(crate) fn clear(&self) {
        self.0.unset().expect("an open timer can be stopped");
    }

    pub(crate) fn set(&self, at: Instant) {
        // To the kernel, zero means never.
        let at = Duration::from_nanos(at.as_nanos().max(1));
        self.0
            .set(Expiration::OneShot(at.into()), TimerSetTimeFlags::TFD_TIMER_ABSTIME)
            .expect("an open timer accepts any instant");
    }
}

impl AsFd for Alarm {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

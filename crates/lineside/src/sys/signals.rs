//! Waits that no signal slips past.
//!
//! A poll is many waits with work between them, and a handler that runs during the work interrupts none of them. So the
//! thread holds its signals back for the whole poll, and lets them in only as part of each wait.

use std::cell::Cell;
use std::io;
use std::marker::PhantomData;
use std::os::fd::BorrowedFd;
use std::time::Duration;

use nix::errno::Errno;
use nix::poll::{PollFd, PollFlags, ppoll};
use nix::sys::signal::{SigSet, SigmaskHow, Signal};

/// The kernel kills a process that causes one of these while it is blocked.
const FAULTS: [Signal; 6] =
    [Signal::SIGSEGV, Signal::SIGBUS, Signal::SIGILL, Signal::SIGFPE, Signal::SIGTRAP, Signal::SIGSYS];

thread_local! {
    /// While signals are held: the thread's own mask, and whether a handler has run.
    static HELD: Cell<Option<(SigSet, bool)>> = const { Cell::new(None) };
}

/// While this lasts, the thread's signal handlers run only within [`wait_readable`]. It may be nested.
pub(crate) struct HeldSignals {
    is_outermost: bool,
    _of_one_thread: PhantomData<*const ()>,
}

impl HeldSignals {
    /// A call with a timeout of zero ends at once anyway, and is spared the two system calls.
    pub(crate) fn for_wait(timeout: Duration) -> Self {
        let is_outermost = !timeout.is_zero() && HELD.get().is_none();
        if is_outermost {
            let mut blocked = SigSet::all();
            FAULTS.into_iter().for_each(|fault| blocked.remove(fault));
            HELD.set(blocked.thread_swap_mask(SigmaskHow::SIG_BLOCK).ok().map(|own| (own, false)));
        }
        Self { is_outermost, _of_one_thread: PhantomData }
    }

    /// Whether a handler has run since signals were first held.
    pub(crate) fn have_come(&self) -> bool {
        HELD.get().is_some_and(|(_, has_run)| has_run)
    }

    /// Sleeps for up to so long, and says whether a handler has run since signals were first held.
    pub(crate) fn come_within(&self, time: Duration) -> bool {
        match HELD.get() {
            Some((_, has_run)) => has_run || wait_readable([], time).is_err(),
            None => false,
        }
    }
}

impl Drop for HeldSignals {
    fn drop(&mut self) {
        if self.is_outermost {
            _ = HELD.take().map(|(own, _)| own.thread_set_mask());
        }
    }
}

/// Sleeps until a descriptor is readable or the time is up, and says which are.
pub(crate) fn wait_readable<const N: usize>(fds: [BorrowedFd<'_>; N], timeout: Duration) -> io::Result<[bool; N]> {
    let (mut fds, own) = (fds.map(|fd| PollFd::new(fd, PollFlags::POLLIN)), HELD.get().map(|(own, _)| own));
    let outcome = ppoll(&mut fds, Some(timeout.into()), own);
    if outcome == Err(Errno::EINTR) {
        HELD.set(own.map(|own| (own, true)));
    }
    outcome?;
    Ok(fds.map(|fd| fd.any().unwrap_or(true)))
}

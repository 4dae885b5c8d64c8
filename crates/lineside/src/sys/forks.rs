//! Sockets and files that must end with this process, though a child of a fork lives on and never calls `exec`.

use std::cell::Cell;
use std::mem::ManuallyDrop;
use std::ops::Deref;
use std::os::fd::{AsRawFd, RawFd};
use std::sync::{Mutex, MutexGuard, Once, PoisonError};

static SOCKETS: Mutex<Vec<RawFd>> = Mutex::new(Vec::new());

thread_local! {
    /// From just before a fork until just after it. It has no destructor, so it can be used at any time.
    static HELD: Cell<Option<ManuallyDrop<MutexGuard<'static, Vec<RawFd>>>>> = const { Cell::new(None) };
}

/// In the child of a fork, an unbound socket takes this one's place.
pub(crate) struct Uninherited<T: AsRawFd>(T);

impl<T: AsRawFd> Uninherited<T> {
    pub(crate) fn new(socket: T) -> Self {
        static HOOKED: Once = Once::new();
        // SAFETY: the hooks take no arguments and do not unwind, and the child's neither allocates nor waits.
        HOOKED.call_once(|| _ = unsafe { libc::pthread_atfork(Some(before_fork), Some(in_parent), Some(in_child)) });
        sockets().push(socket.as_raw_fd());
        Self(socket)
    }
}

impl<T: AsRawFd> Deref for Uninherited<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

impl<T: AsRawFd> Drop for Uninherited<T> {
    fn drop(&mut self) {
        sockets().retain(|&fd| fd != self.0.as_raw_fd());
    }
}

fn sockets() -> MutexGuard<'static, Vec<RawFd>> {
    SOCKETS.lock().unwrap_or_else(PoisonError::into_inner)
}

extern "C" fn before_fork() {
    HELD.set(Some(ManuallyDrop::new(sockets())));
}

extern "C" fn in_parent() {
    drop(HELD.take().map(ManuallyDrop::into_inner));
}

/// The list is emptied, since the child may close its descriptors and use their numbers again.
extern "C" fn in_child() {
    let Some(mut sockets) = HELD.take().map(ManuallyDrop::into_inner) else { return };
    for fd in sockets.drain(..) {
        // SAFETY: each number belongs to an `Uninherited` that still lives, and stays open for it.
        unsafe {
            let blank = libc::socket(libc::AF_UNIX, libc::SOCK_DGRAM | libc::SOCK_NONBLOCK | libc::SOCK_CLOEXEC, 0);
            if blank >= 0 {
                libc::dup3(blank, fd, libc::O_CLOEXEC);
                libc::close(blank);
            }
        }
    }
}

//! Sockets and files that must end with this process, though a child of a fork lives on and never calls `exec`,
//! and handles that know when they find themselves in such a child.

use std::cell::Cell;
use std::mem::ManuallyDrop;
use std::ops::Deref;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, RawFd};
use std::sync::atomic::{AtomicPtr, AtomicU64, Ordering::AcqRel, Ordering::Acquire, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard, Once, PoisonError};

static SOCKETS: Mutex<Vec<RawFd>> = Mutex::new(Vec::new());

/// How many forks lie between this process and the first to use the library.
static GENERATION: AtomicU64 = AtomicU64::new(0);

thread_local! {
    /// From just before a fork until just after it. It has no destructor, so it can be used at any time.
    static HELD: Cell<Option<ManuallyDrop<MutexGuard<'static, Vec<RawFd>>>>> = const { Cell::new(None) };
}

/// The process that opened a handle. A child of a fork has none of its threads, and its locks may be held for ever.
#[derive(Clone, Copy)]
pub struct Birthplace(u64);

impl Birthplace {
    /// This process.
    pub fn here() -> Self {
        hook();
        Self(GENERATION.load(Relaxed))
    }

    /// False in the child of a fork, whoever made that.
    #[inline]
    pub fn is_here(self) -> bool {
        self.0 == GENERATION.load(Relaxed)
    }

    /// Fails with [`Error::Forked`](crate::Error::Forked) in such a child.
    #[inline]
    pub fn check(self) -> crate::Result<()> {
        if self.is_here() { Ok(()) } else { Err(crate::Error::Forked) }
    }
}

/// A static that begins afresh in the child of a fork, where what the parent's threads had locked or counted would stay so.
pub struct PerProcess<T>(AtomicPtr<(Birthplace, T)>);

impl<T: Default + Sync> PerProcess<T> {
    /// Its value is made at the first use, and is never dropped.
    pub const fn unmade() -> Self {
        Self(AtomicPtr::new(std::ptr::null_mut()))
    }

    /// This process's value.
    pub fn get(&'static self) -> &'static T {
        loop {
            let latest = self.0.load(Acquire);
            // SAFETY: it is null, or was leaked below.
            if let Some((_, value)) = unsafe { latest.as_ref() }.filter(|it| it.0.is_here()) {
                return value;
            }
            let new = Box::leak(Box::new((Birthplace::here(), T::default())));
            _ = self.0.compare_exchange(latest, new, AcqRel, Acquire);
        }
    }
}

/// In the child of a fork, an unbound socket takes this one's place.
pub(crate) struct Uninherited<T: AsRawFd>(T);

impl<T: AsRawFd> Uninherited<T> {
    pub(crate) fn new(socket: T) -> Self {
        hook();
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

impl<T: AsRawFd + AsFd> AsFd for Uninherited<T> {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

impl<T: AsRawFd> Drop for Uninherited<T> {
    fn drop(&mut self) {
        sockets().retain(|&fd| fd != self.0.as_raw_fd());
    }
}

fn hook() {
    static HOOKED: Once = Once::new();
    // SAFETY: the hooks take no arguments and do not unwind, and the child's neither allocates nor waits.
    HOOKED.call_once(|| _ = unsafe { libc::pthread_atfork(Some(before_fork), Some(in_parent), Some(in_child)) });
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
    GENERATION.fetch_add(1, Relaxed);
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

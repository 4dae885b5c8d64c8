//! The library's lock.
//!
//! It is made of the standard library's, which keep their waiters in the kernel. A lock that keeps them in a table of the
//! process, as `parking_lot` does, crashes the child of a fork, whose table lists threads that it does not have.

use std::sync::{self, PoisonError};

pub(crate) use std::sync::MutexGuard;

/// A mutex that a thread cannot take twice running while another waits for it. It can still be taken after a panic.
#[derive(Default)]
pub(crate) struct Mutex<T> {
    /// Held by the thread whose turn is next.
    turnstile: sync::Mutex<()>,
    value: sync::Mutex<T>,
}

impl<T> Mutex<T> {
    pub(crate) const fn new(value: T) -> Self {
        Self { turnstile: sync::Mutex::new(()), value: sync::Mutex::new(value) }
    }

    pub(crate) fn lock(&self) -> MutexGuard<'_, T> {
        let _turn = self.turnstile.lock();
        self.value.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Whether a thread has panicked while it held the lock.
    pub(crate) fn has_seen_panic(&self) -> bool {
        self.value.is_poisoned()
    }

    pub(crate) fn get_mut(&mut self) -> &mut T {
        self.value.get_mut().unwrap_or_else(PoisonError::into_inner)
    }
}

impl<T> From<T> for Mutex<T> {
    fn from(value: T) -> Self {
        Self::new(value)
    }
}

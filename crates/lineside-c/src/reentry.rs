//! A handle whose handler may call on it again, or close it.

use std::cell::Cell;
use std::ops::{Deref, DerefMut};

/// A subscriber or watcher, with a record of what its handlers have done to it.
pub(crate) struct Reentrant<T> {
    inner: T,
    /// How many calls of a handler are under way, and whether one has closed it.
    handlers: usize,
    is_closed: bool,
    /// How many calls have used it. It only grows, so a nested poll cannot hide itself from the outer one.
    uses: Cell<u64>,
}

/// What a handler has done to the handle.
pub(crate) enum Effect {
    None,
    /// Any batch that was borrowed before it has ended.
    Used,
    /// The poll must close it again, which releases it unless an outer handler is still running.
    Closed,
}

impl<T> Reentrant<T> {
    pub fn new(inner: T) -> Self {
        Self { inner, handlers: 0, is_closed: false, uses: Cell::new(0) }
    }

    /// Says whether it can be released now. Otherwise that is left to the poll whose handler is running.
    pub fn close(&mut self) -> bool {
        self.is_closed = true;
        self.handlers == 0
    }

    /// # Safety
    /// `this` must be valid, and be released only when [`close`](Self::close) allows it.
    #[inline(always)]
    pub unsafe fn call_handler(this: *mut Self, handler: impl FnOnce()) -> Effect {
        // SAFETY: the caller's contract. No reference to it is kept while the handler runs.
        unsafe {
            let uses_before = (*this).uses.get();
            (*this).handlers += 1;
            handler();
            (*this).handlers -= 1;
            match ((*this).is_closed, (*this).uses.get() == uses_before) {
                (true, _) => Effect::Closed,
                (false, true) => Effect::None,
                (false, false) => Effect::Used,
            }
        }
    }
}

impl<T> Deref for Reentrant<T> {
    type Target = T;

    fn deref(&self) -> &T {
        self.uses.update(|uses| uses + 1);
        &self.inner
    }
}

impl<T> DerefMut for Reentrant<T> {
    fn deref_mut(&mut self) -> &mut T {
        self.uses.update(|uses| uses + 1);
        &mut self.inner
    }
}

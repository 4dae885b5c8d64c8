//! A close that the caller need not block for.

use std::io::{IsTerminal, Write};
use std::pin::Pin;
use std::sync::{Arc, Condvar, Once, PoisonError};
use std::task::{Context, Poll, Waker};

use crate::error::Doing;
use crate::sync::Mutex;
use crate::{Receipt, Result, sys};

/// A close that is under way. Await it, on any async runtime, or [`wait`](Self::wait) for it.
///
/// If it is dropped the close goes on, but no longer than the process, and desks may then lose the last messages.
#[must_use = "a process that ends before its close does may lose its last messages"]
pub struct Closing(Arc<Shared>);

#[derive(Default)]
struct Shared {
    state: Mutex<(Option<Result<Receipt>>, Option<Waker>)>,
    ended: Condvar,
}

impl Closing {
    /// With no thread to be had, `close` is dropped, which blocks as the dropping of its publisher does.
    pub(super) fn start(close: impl FnOnce() -> Result<Receipt> + Send + 'static) -> Self {
        let shared = Arc::<Shared>::default();
        let theirs = Arc::clone(&shared);
        let thread = sys::spawn_without_signals("lineside-close", move || theirs.end(close()));
        if let Err(error) = thread.doing("start a thread") {
            shared.end(Err(error));
        }
        Self(shared)
    }

    /// Blocks until the close is over.
    pub fn wait(self) -> Result<Receipt> {
        let state = self.0.ended.wait_while(self.0.state.lock(), |(outcome, _)| outcome.is_none());
        state.unwrap_or_else(PoisonError::into_inner).0.take().expect("it has ended")
    }
}

impl Future for Closing {
    type Output = Result<Receipt>;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let (outcome, waker) = &mut *self.0.state.lock();
        *waker = Some(context.waker().clone());
        outcome.take().map_or(Poll::Pending, Poll::Ready)
    }
}

impl Shared {
    fn end(&self, outcome: Result<Receipt>) {
        let (_, waker) = std::mem::replace(&mut *self.state.lock(), (Some(outcome), None));
        self.ended.notify_all();
        waker.into_iter().for_each(Waker::wake);
    }
}

/// Tells someone at a terminal, once, why the program seems to hang. Few short programs have a log set up.
pub(super) fn explain_at_terminal() {
    static TOLD: Once = Once::new();
    const WHY: &str = "lineside: the publisher is closing, and stays to repair its last messages until they have left \
                       the window; `close_linger` shortens that";
    if std::io::stderr().is_terminal() {
        // On a thread, since a terminal can be stopped.
        TOLD.call_once(|| _ = sys::spawn_without_signals("lineside-log", || _ = writeln!(std::io::stderr(), "{WHY}")));
    }
}

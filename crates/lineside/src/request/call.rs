//! A request that is under way, and the box in which its answer is left.

use std::pin::Pin;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use lineside_request::{Answer, CallId};

use super::caller::Calling;
use super::endpoint::Endpoint;

#[derive(Default)]
pub(super) struct Mailbox {
    contents: Mutex<Contents>,
    filled: Condvar,
}

#[derive(Default)]
struct Contents {
    answer: Option<Answer>,
    has_ended: bool,
    waker: Option<Waker>,
}

impl Mailbox {
    fn lock(&self) -> MutexGuard<'_, Contents> {
        self.contents.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// The waker may start or drop another call, so it must be woken with no lock held.
    pub(super) fn fill(&self, answer: Answer) -> Option<Waker> {
        let filled = Contents { answer: Some(answer), has_ended: true, waker: None };
        let waker = std::mem::replace(&mut *self.lock(), filled).waker;
        self.filled.notify_all();
        waker
    }
}

/// A request that is under way. Wait for its [`Answer`], or await that on any runtime.
///
/// Dropping it gives the request up. Its server is told, but may still hand it over until its deadline.
#[must_use = "dropping a call gives it up"]
pub struct Call {
    pub(super) endpoint: Arc<Endpoint<Calling>>,
    pub(super) id: CallId,
    pub(super) mailbox: Arc<Mailbox>,
}

impl Call {
    /// Waits for the answer, which comes by the deadline.
    pub fn wait(mut self) -> Answer {
        loop {
            if let Some(answer) = self.wait_for(Duration::from_secs(3600)) {
                return answer;
            }
        }
    }

    /// Waits for at most so long. Once the answer has been given, and in the child of a fork, it is `Unknown`.
    pub fn wait_for(&mut self, time: Duration) -> Option<Answer> {
        if !self.endpoint.birthplace.is_here() {
            return Some(Answer::Unknown);
        }
        let waited = self.mailbox.filled.wait_timeout_while(self.mailbox.lock(), time, |it| !it.has_ended);
        let mut contents = waited.unwrap_or_else(PoisonError::into_inner).0;
        contents.has_ended.then(|| contents.answer.take().unwrap_or(Answer::Unknown))
    }
}

impl Future for Call {
    type Output = Answer;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Answer> {
        if self.endpoint.birthplace.is_here() {
            self.mailbox.lock().waker = Some(context.waker().clone());
        }
        self.wait_for(Duration::ZERO).map_or(Poll::Pending, Poll::Ready)
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        if self.endpoint.birthplace.is_here() && !self.mailbox.lock().has_ended {
            _ = self.endpoint.call(|calling, now| calling.cancel(now, self.id));
        }
    }
}

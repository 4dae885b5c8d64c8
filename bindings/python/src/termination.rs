//! Closing the publishers of a worker that its parent ends with SIGTERM, as `with Pool()` does after the last job.
//!
//! It is native, since a handler in Python would never run in a worker that is stuck, and the worker would then not end.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex, PoisonError, Weak, mpsc};
use std::thread;
use std::time::Duration;

use lineside::Moment;
use pyo3::prelude::*;
use signal_hook::consts::SIGTERM;
use signal_hook::{flag, low_level};

use crate::handle::Handle;
use crate::publisher::{Open, Publisher};

/// Time for a desk to find a publisher that has just begun, and fetch what it lacks. The parent waits for this.
const LONGEST_CLOSE: Duration = Duration::from_secs(2);
const LOOK_EVERY: Duration = Duration::from_millis(10);

/// It is locked only together with the interpreter, and so never during a fork.
static GUARD: Mutex<Option<Guard>> = Mutex::new(None);

/// The child of a fork inherits the handler with its flags, but not the thread.
struct Guard {
    has_come: Arc<AtomicBool>,
    /// While there is no thread, the signal ends the process at once.
    is_off: Arc<AtomicBool>,
    thread: Option<mpsc::Sender<Weak<Handle<Open>>>>,
}

/// The signal must have no handler of the program's.
#[pyfunction]
pub fn close_on_sigterm(publisher: &Publisher) -> PyResult<()> {
    let mut slot = GUARD.lock().unwrap_or_else(PoisonError::into_inner);
    let guard = match &mut *slot {
        Some(guard) => guard,
        empty => {
            let (has_come, is_off) = (Arc::default(), Arc::new(AtomicBool::new(true)));
            flag::register_conditional_default(SIGTERM, Arc::clone(&is_off))?;
            flag::register(SIGTERM, Arc::clone(&has_come))?;
            empty.insert(Guard { has_come, is_off, thread: None })
        }
    };
    if guard.thread.is_none() {
        let ((thread, opened), has_come) = (mpsc::channel(), Arc::clone(&guard.has_come));
        thread::Builder::new().name("lineside-term".into()).spawn(move || stand_guard(&opened, &has_come))?;
        guard.is_off.store(false, SeqCst);
        guard.thread = Some(thread);
    }
    guard.thread.iter().for_each(|thread| _ = thread.send(Arc::downgrade(&publisher.0)));
    Ok(())
}

/// For the child of a fork.
#[pyfunction]
pub fn die_on_sigterm() {
    if let Some(guard) = &mut *GUARD.lock().unwrap_or_else(PoisonError::into_inner) {
        guard.is_off.store(true, SeqCst);
        std::mem::forget(guard.thread.take());
    }
}

fn stand_guard(opened: &mpsc::Receiver<Weak<Handle<Open>>>, has_come: &AtomicBool) {
    let mut publishers = Vec::new();
    while !has_come.load(SeqCst) {
        publishers.extend(opened.recv_timeout(LOOK_EVERY));
        publishers.retain(|it| it.strong_count() > 0);
    }
    stop_the_program();
    let publishers = Vec::from_iter(publishers.into_iter().chain(opened.try_iter()).filter_map(|it| it.upgrade()));
    publishers.iter().for_each(|it| it.begin_close_detached(|open| open.publisher.begin_close()));
    let began_at = Moment::now();
    while publishers.iter().any(|it| it.is_closing()) && began_at.elapsed() < LONGEST_CLOSE {
        thread::sleep(LOOK_EVERY);
    }
    _ = low_level::emulate_default_handler(SIGTERM);
}

/// A worker that has been terminated must do no more work. One that keeps the interpreter to itself cannot be stopped.
fn stop_the_program() {
    let (stopped, has_stopped) = mpsc::channel();
    let keep_interpreter = move |_: Python<'_>| {
        _ = stopped.send(());
        thread::sleep(Duration::MAX);
    };
    _ = thread::Builder::new().spawn(move || Python::try_attach(keep_interpreter));
    _ = has_stopped.recv_timeout(10 * LOOK_EVERY);
}

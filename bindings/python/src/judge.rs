//! Judging freshness while a program loops over the list from a poll.
//!
//! The loop runs no Python code of ours, so a signal's handler can interrupt only the program's own lines.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use lineside::Moment;
use parking_lot::Mutex;
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::PyList;

use crate::state::Watcher;
use crate::subscriber::Subscriber;

/// How many items a loop over a source's latest list has yet to reach.
#[derive(Default)]
pub struct Unread(Mutex<Weak<AtomicUsize>>);

impl Unread {
    pub fn count(&self) -> usize {
        self.0.lock().upgrade().map_or(0, |it| it.load(Relaxed))
    }

    /// That list counts as read, and is judged no more.
    pub fn forget(&self) {
        *self.0.lock() = Weak::new();
    }

    pub fn judge(&self, source: Source, len: usize, holds_for_s: f64) -> Judge {
        let unread = Arc::new(AtomicUsize::new(len));
        *self.0.lock() = Arc::downgrade(&unread);
        let holds_for = Duration::try_from_secs_f64(holds_for_s).unwrap_or_default();
        Judge { source, unread, made_at: Moment::now(), holds_for }
    }
}

pub enum Source {
    Subscriber(Py<Subscriber>),
    Watcher(Py<Watcher>),
}

/// What the first loop over a list needs.
#[pyclass(frozen, module = "lineside._native")]
pub struct Judge {
    source: Source,
    unread: Arc<AtomicUsize>,
    made_at: Moment,
    holds_for: Duration,
}

impl Judge {
    /// Whether the list is still its source's latest. The answer holds while the source is locked.
    pub fn is_latest(&self) -> bool {
        Arc::weak_count(&self.unread) > 0
    }
}

/// An iterator over such a list.
#[pyclass(module = "lineside._native")]
pub struct Pass {
    list: Py<PyList>,
    index: usize,
    /// A list whose length the program has changed is its own.
    len: usize,
    judge: Option<Py<Judge>>,
    /// From the making of the judge.
    holds_for: Duration,
}

#[pymethods]
impl Pass {
    #[new]
    fn new(list: Bound<'_, PyList>) -> PyResult<Self> {
        let name = intern!(list.py(), "_judge");
        let judge: Option<Py<Judge>> = list.getattr(name)?.extract()?;
        list.setattr(name, list.py().None())?;
        let holds_for = judge.as_ref().map_or(Duration::ZERO, |it| it.get().holds_for);
        Ok(Self { index: 0, len: list.len(), list: list.unbind(), judge, holds_for })
    }

    /// As a list's `__iter__` it gives itself. As its `__radd__` it leaves the sum to the other list.
    #[pyo3(signature = (other=None))]
    fn __call__(this: Py<Self>, other: Option<Bound<'_, PyAny>>) -> Py<PyAny> {
        other.map_or_else(|| this.into_any(), |other| other.py().NotImplemented())
    }

    fn __iter__(this: Py<Self>) -> Py<Self> {
        this
    }

    fn __next__<'py>(&mut self, py: Python<'py>) -> PyResult<Option<Bound<'py, PyAny>>> {
        let list = self.list.bind(py);
        if self.index >= list.len() {
            return Ok(None);
        }
        self.judge.take_if(|judge| list.len() != self.len || !judge.get().is_latest());
        if let Some(judge) = self.judge.as_ref().map(Py::get) {
            let elapsed = judge.made_at.elapsed();
            if elapsed >= self.holds_for {
                let time = match &judge.source {
                    Source::Subscriber(it) => it.get().insert_notices(judge, list, self.index)?,
                    Source::Watcher(it) => it.get().end_before_stale(judge, list, self.index)?,
                };
                (self.holds_for, self.len) = (elapsed.saturating_add(time), list.len());
            }
            judge.unread.store(self.len.saturating_sub(self.index + 1), Relaxed);
        }
        self.index += 1;
        Ok(list.get_item(self.index - 1).ok())
    }
}

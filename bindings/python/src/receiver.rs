//! What a subscriber and a watcher have in common: waiting, and the list that a poll returns.
//!
//! A loop over that list runs no Python code of ours, so a signal's handler can interrupt only the program's own lines.

use std::time::Duration;

use lineside::Moment;
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::PyList;

use crate::error::exception;
use crate::handle::{Handle, closed};
use crate::reading::{Claim, RECEIVER, Reading, Source};

#[pyclass(frozen, subclass, module = "lineside._native")]
pub struct Receiver {
    handle: Handle<Reading>,
}

impl Receiver {
    pub fn new(source: impl Source) -> Self {
        Self { handle: Handle::new(Reading::new(source)) }
    }

    /// Makes a call that may take a while, and lets other Python threads run meanwhile.
    pub fn call<S: Source, R: Send>(
        &self,
        py: Python<'_>,
        call: impl FnOnce(&mut S) -> lineside::Result<R> + Send,
    ) -> PyResult<R> {
        self.read(py, |reading| reading.end_dropped_list(py))?;
        self.handle.call(py, |reading| call(reading.source()))
    }

    /// It is `None` once this is closed.
    pub fn read<R>(&self, py: Python<'_>, read: impl FnOnce(&mut Reading) -> PyResult<R>) -> PyResult<Option<R>> {
        self.handle.make(py, read)
    }

    /// Adds up to so many items to a list, if it is the latest.
    fn fill(&self, list: &Bound<'_, PyList>, most: usize) -> PyResult<()> {
        let py = list.py();
        while self.read(py, |reading| reading.fill(list, most))? == Some(false) {
            if !self.receive(py, 0.0, usize::MAX)? {
                self.read(py, |reading| reading.give_up(list))?;
            }
        }
        Ok(())
    }
}

#[pymethods]
impl Receiver {
    /// Says whether anything waits. Other threads may call while it waits for that.
    fn receive(&self, py: Python<'_>, timeout_s: f64, limit: usize) -> PyResult<bool> {
        let (began_at, timeout) = (Moment::now(), Duration::try_from_secs_f64(timeout_s).unwrap_or_default());
        let wait = || loop {
            let mut guard = self.handle.lock_detached()?;
            let Some(reading) = &mut *guard else { return Ok(false) };
            let (has_any, left) = (reading.poll(limit)?, timeout.saturating_sub(began_at.elapsed()));
            if has_any || left.is_zero() {
                return Ok(has_any);
            }
            let readiness = reading.source.readiness()?;
            drop(guard);
            if !readiness.wait(left) {
                return Ok(false);
            }
        };
        py.detach(wait).map_err(exception)
    }

    fn end_list(&self, py: Python<'_>) -> PyResult<()> {
        self.read(py, |reading| reading.end_list(py))?.ok_or_else(closed)
    }

    fn begin_list(this: &Bound<'_, Self>, list: &Bound<'_, PyList>, limit: usize) -> PyResult<bool> {
        let begin =
            |reading: &mut Reading| reading.begin_list(list, limit)?.then(|| list.setattr(RECEIVER, this)).transpose();
        Ok(this.get().read(list.py(), begin)?.flatten().is_some())
    }

    /// Unlike a call, setting an attribute lets no signal's handler run.
    #[setter]
    fn set_given(&self, list: &Bound<'_, PyList>) -> PyResult<()> {
        self.handle.if_open(list.py(), |reading| reading.claim_of(list).map(|it| it.is_given = true)).map(drop)
    }

    fn __iter__(this: Py<Self>) -> Py<Self> {
        this
    }

    /// It ends with what has been received.
    fn __next__(&self, py: Python<'_>) -> PyResult<Option<Py<PyAny>>> {
        Ok(self.read(py, |reading| reading.next(py))?.flatten())
    }

    /// There will be no next poll, so the latest list gets all that it is owed.
    fn close(&self, py: Python<'_>) {
        if let Ok(Some(Some(list))) = self.handle.if_open(py, |reading| reading.claim()?.list(py)) {
            _ = self.fill(&list, usize::MAX);
        }
        self.handle.close(py);
    }
}

fn receiver_of<'py>(list: &Bound<'py, PyList>) -> PyResult<Option<Bound<'py, Receiver>>> {
    Ok(list.getattr(intern!(list.py(), RECEIVER))?.cast_into().ok())
}

fn fill(list: &Bound<'_, PyList>, most: usize) -> PyResult<()> {
    receiver_of(list)?.map_or(Ok(()), |receiver| receiver.get().fill(list, most))
}

fn with_claim<R>(list: &Bound<'_, PyList>, call: impl FnOnce(&mut Claim) -> R) -> PyResult<Option<R>> {
    let Some(receiver) = receiver_of(list)? else { return Ok(None) };
    Ok(receiver.get().handle.if_open(list.py(), |reading| reading.claim_of(list).map(call))?.flatten())
}

/// Gives a list all that it is owed. As the list's `__radd__` it leaves the sum to the other list.
#[pyfunction]
#[pyo3(signature = (list, _other=None, /))]
pub fn complete(list: &Bound<'_, PyList>, _other: Option<&Bound<'_, PyAny>>) -> PyResult<Py<PyAny>> {
    fill(list, usize::MAX).map(|()| list.py().NotImplemented())
}

/// A list's length, with what it is owed.
#[pyfunction]
#[pyo3(signature = (list, /))]
pub fn length(list: &Bound<'_, PyList>) -> PyResult<usize> {
    Ok(with_claim(list, Claim::fix_len)?.unwrap_or(0) + list.len())
}

/// Unlike `length`, it leaves room for a notice to be put in.
#[pyfunction]
#[pyo3(signature = (list, /))]
pub fn has_items(list: &Bound<'_, PyList>) -> PyResult<bool> {
    Ok(!list.is_empty() || receiver_of(list)?.is_some())
}

/// A loop over a list.
#[pyclass(module = "lineside._native")]
pub struct Pass {
    list: Py<PyList>,
    index: usize,
}

#[pymethods]
impl Pass {
    #[new]
    fn new(list: Bound<'_, PyList>) -> PyResult<Self> {
        with_claim(&list, |claim| claim.is_looped = true)?;
        Ok(Self { list: list.unbind(), index: 0 })
    }

    fn __iter__(this: Py<Self>) -> Py<Self> {
        this
    }

    fn __next__<'py>(&mut self, py: Python<'py>) -> PyResult<Option<Bound<'py, PyAny>>> {
        let list = self.list.bind(py);
        if self.index == list.len() {
            fill(list, 1)?;
        }
        if self.index >= list.len() {
            return Ok(None);
        }
        self.index += 1;
        list.get_item(self.index - 1).map(Some)
    }
}

//! A publisher's history, and resuming from a bookmark.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use lineside::{HistoryProgress, Moment, Start};
use pyo3::prelude::*;

use crate::error::exception;
use crate::events::EventMaker;
use crate::handle::Handle;
use crate::publisher::Publisher;

#[pyclass(frozen, module = "lineside._native")]
pub struct DurableSubscriber(Handle<Open>);

struct Open {
    subscriber: lineside::DurableSubscriber,
    maker: EventMaker,
}

/// An iterator over the next event, if one comes in time. Python runs a signal's handler after any call, which would
/// discard an event that the bookmark has passed. It runs none after a step of a `for` loop.
#[pyclass(frozen, module = "lineside._native")]
pub struct NextEvent {
    subscriber: Py<DurableSubscriber>,
    timeout: Duration,
}

/// `published`, `on_disk`, `waiting` and `dropped`. Other threads may publish meanwhile.
#[pyfunction]
pub fn sync_history(py: Python<'_>, publisher: &Publisher, timeout: Duration) -> PyResult<(u64, u64, u64, u64)> {
    let history = publisher.0.call(py, |open| open.publisher.history())?;
    let mut signals = Ok(());
    let is_interrupted = || {
        signals = Python::try_attach(|py| py.check_signals()).unwrap_or(Ok(()));
        signals.is_err()
    };
    let HistoryProgress { published, on_disk, waiting, dropped, .. } =
        py.detach(|| history.sync_unless(timeout, is_interrupted));
    signals.map(|()| (published, on_disk, waiting, dropped))
}

#[pymethods]
impl DurableSubscriber {
    #[new]
    fn new(
        py: Python<'_>,
        patterns: Vec<String>,
        bookmark_file: Option<PathBuf>,
        bookmark: Option<&str>,
        since_1970: Option<Duration>,
        file: Option<PathBuf>,
        settings: BTreeMap<String, String>,
    ) -> PyResult<Self> {
        let open = || {
            let (config, patterns) =
                (crate::load_config(file, settings)?, Vec::from_iter(patterns.iter().map(|it| &**it)));
            let start = Start::new(bookmark, since_1970.map(|it| SystemTime::UNIX_EPOCH + it))?;
            match bookmark_file {
                Some(file) => lineside::DurableSubscriber::open_with_file(&config, &patterns, file, start),
                None => lineside::DurableSubscriber::open(&config, &patterns, start),
            }
        };
        Ok(Self(Handle::new(Open { subscriber: py.detach(open).map_err(exception)?, maker: EventMaker::new(py)? })))
    }

    fn within(this: Py<Self>, timeout_s: f64) -> NextEvent {
        NextEvent { subscriber: this, timeout: Duration::try_from_secs_f64(timeout_s).unwrap_or_default() }
    }

    fn bookmark(&self, py: Python<'_>) -> PyResult<String> {
        self.0.with(py, |open| open.subscriber.bookmark().to_string())
    }

    fn save(&self, py: Python<'_>) -> PyResult<()> {
        self.0.call(py, |open| open.subscriber.save())
    }

    fn close(&self, py: Python<'_>) {
        self.0.close(py);
    }
}

#[pymethods]
impl NextEvent {
    fn __iter__(this: Py<Self>) -> Py<Self> {
        this
    }

    /// It keeps the interpreter lock unless it has to wait.
    fn __next__<'py>(&self, py: Python<'py>) -> PyResult<Option<Bound<'py, PyAny>>> {
        let handle = &self.subscriber.get().0;
        let advance = |open: &mut Open, timeout| open.subscriber.next(timeout).map(|it| it.is_some());
        let wait = || handle.lock_detached()?.as_mut().map(|open| advance(open, self.timeout)).transpose();
        let mut has_event = handle.if_open(py, |open| advance(open, Duration::ZERO))?.transpose().map_err(exception)?;
        if has_event == Some(false) && !self.timeout.is_zero() {
            has_event = py.detach(wait).map_err(exception)?;
        }
        if has_event != Some(true) {
            return Ok(None);
        }
        // Before its age is read, so that a delay between the two errs old.
        let now = Moment::now();
        Ok(handle.make(py, |open| open.maker.make(py, open.subscriber.last(), now).transpose())?.flatten())
    }
}

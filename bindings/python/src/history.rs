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

/// `published`, `on_disk`, `waiting` and `dropped`. Other threads may publish meanwhile.
#[pyfunction]
pub fn sync_history(py: Python<'_>, publisher: &Publisher, timeout: Duration) -> PyResult<(u64, u64, u64, u64)> {
    let history = publisher.0.call(py, |open| open.publisher.history())?;
    let HistoryProgress { published, on_disk, waiting, dropped, .. } = py.detach(|| history.sync(timeout));
    Ok((published, on_disk, waiting, dropped))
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

    /// It keeps the interpreter lock unless it has to wait.
    fn next<'py>(&self, py: Python<'py>, timeout_s: f64) -> PyResult<Option<Bound<'py, PyAny>>> {
        let advance = |open: &mut Open, timeout| open.subscriber.next(timeout).map(|it| it.is_some());
        let has_event = self.0.with(py, |open| advance(open, Duration::ZERO))?.map_err(exception)?
            || (timeout_s > 0.0
                && self.0.call(py, |open| advance(open, Duration::from_secs_f64(timeout_s.min(1.0))))?);
        if !has_event {
            return Ok(None);
        }
        // Before its age is read, so that a delay between the two errs old.
        let now = Moment::now();
        self.0.with(py, |open| open.maker.make(py, open.subscriber.last(), now))?.transpose()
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

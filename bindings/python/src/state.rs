//! Keyed state: a watcher and a live map. No call to the map waits, so no thread holds up another's look-ups.

use std::collections::BTreeMap;
use std::os::fd::{AsFd, AsRawFd};
use std::path::PathBuf;
use std::sync::OnceLock;
use std::time::Duration;

use lineside::{Record, Status, WatchId};
use parking_lot::MappedMutexGuard;
use pyo3::prelude::*;
use pyo3::types::PyList;

use crate::error::exception;
use crate::events::fit;
use crate::handle::Handle;
use crate::judge::{Judge, Source, Unread};
use crate::updates::UpdateMaker;

type StatusFields = (bool, bool, Duration, Vec<String>, Vec<String>);
type EntryFields = (String, String, String, Vec<u8>, bool, bool);

#[pyclass(frozen, module = "lineside._native")]
pub struct Watcher(Handle<lineside::Watcher>, UpdateMaker, OnceLock<Py<PyAny>>, Unread);

impl Watcher {
    /// Empties the queue that polls fill. The next poll has those updates again.
    fn end_batch(&self, py: Python<'_>) -> PyResult<MappedMutexGuard<'_, lineside::Watcher>> {
        let mut watcher = self.0.lock(py)?;
        self.3.forget();
        if let Some(queue) = self.2.get().map(|queue| queue.bind(py)) {
            watcher.give_back(queue.len()?);
            queue.call_method0("clear")?;
        }
        Ok(watcher)
    }

    /// Ends the list from the last poll here if a `Stale` is due, so that the next poll has that and the rest. Otherwise it
    /// returns the time after which to ask again.
    pub fn end_before_stale(&self, judge: &Judge, list: &Bound<'_, PyList>, index: usize) -> PyResult<Duration> {
        let Some(mut watcher) = self.0.lock(list.py()).ok().filter(|_| judge.is_latest()) else {
            return Ok(Duration::MAX);
        };
        let unread = list.len().saturating_sub(index);
        let time = watcher.time_left_for(unread);
        if !time.is_zero() {
            return Ok(time);
        }
        // A program that always pauses between a poll and its loop would otherwise never get an update.
        if index > 0 {
            watcher.give_back(unread);
            drop(watcher);
            list.del_slice(index, list.len())?;
        }
        Ok(Duration::MAX)
    }
}

#[pymethods]
impl Watcher {
    #[new]
    fn new(py: Python<'_>, file: Option<PathBuf>, settings: BTreeMap<String, String>) -> PyResult<Self> {
        let watcher = py.detach(|| lineside::Watcher::open(&crate::load_config(file, settings)?));
        Ok(Self(Handle::new(watcher.map_err(exception)?), UpdateMaker::new(py)?, OnceLock::new(), Unread::default()))
    }

    fn watch(&self, py: Python<'_>, pattern: &str, expected: Vec<String>) -> PyResult<u64> {
        let watcher = &mut *self.end_batch(py)?;
        Ok(py.detach(|| watcher.watch_expecting(pattern, &borrowed(&expected))).map_err(exception)?.0)
    }

    fn unwatch(&self, py: Python<'_>, id: u64) -> PyResult<bool> {
        let watcher = &mut *self.end_batch(py)?;
        Ok(py.detach(|| watcher.unwatch(WatchId(id))))
    }

    /// Copies the queue to the list that a poll will return.
    fn copy_batch(
        this: &Bound<'_, Self>,
        queue: &Bound<'_, PyAny>,
        list: &Bound<'_, PyList>,
        holds_for_s: f64,
    ) -> PyResult<Judge> {
        this.get().1.1.copy(queue, list)?;
        Ok(this.get().3.judge(Source::Watcher(this.clone().unbind()), list.len(), holds_for_s))
    }

    fn take_back(&self, py: Python<'_>) -> PyResult<()> {
        self.end_batch(py).map(drop)
    }

    fn forget(&self, py: Python<'_>, publisher: &str) -> PyResult<()> {
        self.0.lock(py).map(|mut watcher| watcher.forget(publisher))
    }

    fn status(&self, py: Python<'_>, id: u64) -> PyResult<Option<StatusFields>> {
        self.0.call(py, |watcher| Ok(watcher.status(WatchId(id)).map(status_fields)))
    }

    fn poll_into(&self, py: Python<'_>, queue: &Bound<'_, PyAny>, timeout_s: f64, limit: usize) -> PyResult<f64> {
        let timeout = Duration::try_from_secs_f64(timeout_s).unwrap_or_default();
        // Another reader may have begun a batch meanwhile, and only the last can be given back.
        let watcher = &mut *self.end_batch(py)?;
        self.2.get_or_init(|| queue.clone().unbind());
        py.detach(|| watcher.poll(timeout).map(drop)).map_err(exception)?;
        let time = watcher.time_left();
        self.1.extend(queue, watcher.updates().take(limit)).map(|()| time.as_secs_f64())
    }

    fn fileno(&self, py: Python<'_>) -> PyResult<i32> {
        Ok(self.0.lock(py)?.as_fd().as_raw_fd())
    }

    fn counters(&self, py: Python<'_>) -> PyResult<BTreeMap<&'static str, u64>> {
        self.0.call(py, |watcher| Ok(crate::by_name(watcher.counters().entries())))
    }

    fn close(&self, py: Python<'_>) {
        self.0.close(py);
    }
}

#[pyclass(frozen, module = "lineside._native")]
pub struct LiveMap(Handle<lineside::LiveMap>, UpdateMaker);

#[pymethods]
impl LiveMap {
    #[new]
    fn new(py: Python<'_>, file: Option<PathBuf>, settings: BTreeMap<String, String>) -> PyResult<Self> {
        let map = py.detach(|| lineside::LiveMap::open(&crate::load_config(file, settings)?));
        Ok(Self(Handle::new(map.map_err(exception)?), UpdateMaker::new(py)?))
    }

    fn watch(&self, py: Python<'_>, pattern: &str, expected: Vec<String>) -> PyResult<u64> {
        self.0.call(py, |map| Ok(map.watch_expecting(pattern, &borrowed(&expected))?.0))
    }

    fn unwatch(&self, py: Python<'_>, id: u64) -> PyResult<bool> {
        self.0.call(py, |map| Ok(map.unwatch(WatchId(id))))
    }

    fn forget(&self, py: Python<'_>, publisher: &str) -> PyResult<()> {
        self.0.lock(py).map(|map| map.forget(publisher))
    }

    fn status(&self, py: Python<'_>, id: u64) -> PyResult<Option<StatusFields>> {
        self.0.call(py, |map| Ok(map.status(WatchId(id)).map(status_fields)))
    }

    fn get(&self, py: Python<'_>, topic: &str, key: &str) -> PyResult<Option<EntryFields>> {
        lineside::check_topic(topic).map_err(|why| exception(why.into()))?;
        self.0.call(py, |map| Ok(map.get(topic, key).map(entry_fields)))
    }

    fn entries(&self, py: Python<'_>, pattern: &str) -> PyResult<Vec<EntryFields>> {
        lineside::check_pattern(pattern).map_err(|why| exception(why.into()))?;
        self.0.call(py, |map| Ok(map.entries(pattern).into_iter().map(entry_fields).collect()))
    }

    fn changes_into(&self, py: Python<'_>, queue: &Bound<'_, PyAny>) -> PyResult<()> {
        let changes = self.0.call(py, |map| Ok(map.changes(Duration::ZERO)))?;
        self.1.extend(queue, changes.iter())
    }

    fn close(&self, py: Python<'_>) {
        self.0.close(py);
    }
}

fn borrowed(names: &[String]) -> Vec<&str> {
    names.iter().map(String::as_str).collect()
}

fn status_fields(status: Status) -> StatusFields {
    (status.is_complete, status.is_fresh, fit(status.lag), status.publishers, status.waiting_for)
}

fn entry_fields(Record { publisher, topic, key, value, is_live, is_disputed, .. }: Record) -> EntryFields {
    (publisher, topic, key, value, is_live, is_disputed)
}

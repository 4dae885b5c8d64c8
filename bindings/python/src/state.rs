//! Keyed state: a watcher and a live map. No call to the map waits, so no thread holds up another's look-ups.

use std::collections::{BTreeMap, VecDeque};
use std::os::fd::AsRawFd;
use std::path::PathBuf;
use std::time::Duration;

use lineside::{Readiness, Record, Status, Update, WatchId};
use pyo3::prelude::*;

use crate::collector::without_collector;
use crate::error::exception;
use crate::events::fit;
use crate::handle::{Handle, closed};
use crate::reading::{Item, Part, Source};
use crate::receiver::Receiver;
use crate::updates::UpdateMaker;

type StatusFields = (bool, bool, Duration, Vec<String>, Vec<String>);
type EntryFields = (String, String, String, Vec<u8>, bool, bool);

#[pyclass(frozen, extends = Receiver, module = "lineside._native")]
pub struct Watcher;

struct Open {
    watcher: lineside::Watcher,
    maker: UpdateMaker,
}

#[pymethods]
impl Watcher {
    #[new]
    fn new(
        py: Python<'_>,
        file: Option<PathBuf>,
        settings: BTreeMap<String, String>,
    ) -> PyResult<PyClassInitializer<Self>> {
        let watcher = py.detach(|| lineside::Watcher::open(&crate::load_config(file, settings)?));
        let open = Open { watcher: watcher.map_err(exception)?, maker: UpdateMaker::new(py)? };
        Ok(PyClassInitializer::from(Receiver::new(open)).add_subclass(Self))
    }

    fn watch(this: &Bound<'_, Self>, pattern: &str, expected: Vec<String>) -> PyResult<u64> {
        call(this, |watcher| Ok(watcher.watch_expecting(pattern, &borrowed(&expected))?.0))
    }

    /// A list that has been returned and not yet read keeps that watch's updates. One that is about to be returned is empty.
    fn unwatch(this: &Bound<'_, Self>, id: u64) -> PyResult<bool> {
        let (py, watch) = (this.py(), WatchId(id));
        let existed = this.as_super().get().read(py, |reading| {
            let owed = reading.claim().filter(|it| !it.is_looped).map_or(0, |it| it.len());
            let has_drawn = reading.drawn.iter().take(owed).any(|it| it.watch == Some(watch));
            if has_drawn
                || reading
                    .source::<Open>()
                    .watcher
                    .unread()
                    .filter(|it| !overtakes(it))
                    .take(owed)
                    .any(|it| it.watch() == watch)
            {
                reading.end_list(py)?;
            }
            reading.drawn.retain(|it| it.watch != Some(watch));
            Ok(reading.source::<Open>().watcher.unwatch(watch))
        })?;
        existed.ok_or_else(closed)
    }

    fn forget(this: &Bound<'_, Self>, publisher: &str) -> PyResult<()> {
        call(this, |watcher| {
            watcher.forget(publisher);
            Ok(())
        })
    }

    fn status(this: &Bound<'_, Self>, id: u64) -> PyResult<Option<StatusFields>> {
        call(this, |watcher| Ok(watcher.status(WatchId(id)).map(status_fields)))
    }

    fn fileno(this: &Bound<'_, Self>) -> PyResult<i32> {
        call(this, |watcher| Ok(watcher.as_raw_fd()))
    }

    fn counters(this: &Bound<'_, Self>) -> PyResult<BTreeMap<&'static str, u64>> {
        call(this, |watcher| Ok(crate::by_name(watcher.counters().entries())))
    }
}

fn call<R: Send>(
    this: &Bound<'_, Watcher>,
    call: impl FnOnce(&mut lineside::Watcher) -> lineside::Result<R> + Send,
) -> PyResult<R> {
    this.as_super().get().call(this.py(), |open: &mut Open| call(&mut open.watcher))
}

fn overtakes(update: &Update<'_>) -> bool {
    matches!(update, Update::Stale { .. } | Update::Fresh { .. })
}

impl Source for Open {
    fn poll(&mut self, _: usize) -> lineside::Result<bool> {
        drop(self.watcher.poll(Duration::ZERO)?);
        Ok(self.left() > 0)
    }

    fn left(&mut self) -> usize {
        self.watcher.unread().len()
    }

    fn take(&mut self, py: Python<'_>, part: Part, most: usize, into: &mut VecDeque<Item>) -> PyResult<()> {
        let Self { watcher, maker } = self;
        let take = |update: Update<'_>| {
            let object = maker.make(py, update).transpose()?.map(Bound::unbind);
            into.extend(object.map(|object| Item {
                object,
                overtakes: overtakes(&update),
                is_loss: matches!(update, Update::OutOfDate { .. }),
                watch: Some(update.watch()),
            }));
            Ok(())
        };
        match part {
            Part::Judged => watcher.rest().take(most).try_for_each(take),
            Part::Overtaking => {
                let count = watcher.unread().take(most).take_while(overtakes).count();
                watcher.take_unjudged(count).try_for_each(take)
            }
            Part::Overtaken => watcher.take_unjudged(most).try_for_each(take),
        }
    }

    fn readiness(&self) -> lineside::Result<Readiness> {
        self.watcher.readiness()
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
        self.0.with(py, |map| map.forget(publisher))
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

    /// They are not returned, since a KeyboardInterrupt on the way out would discard them.
    fn changes_into(&self, py: Python<'_>, queue: &Bound<'_, PyAny>) -> PyResult<()> {
        let changes = self.0.call(py, |map| Ok(map.changes(Duration::ZERO)))?;
        let objects = changes.iter().filter_map(|update| self.1.make(py, update));
        without_collector(py, || queue.call_method1("extend", (objects.collect::<PyResult<Vec<_>>>()?,)).map(drop))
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

//! Publishing, by the topic's name.

use std::borrow::Cow;
use std::collections::{BTreeMap, HashMap};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use lineside::{Role, TopicId};
use pyo3::buffer::PyBuffer;
use pyo3::prelude::*;
use pyo3::types::PyBytes;

use crate::error::exception;
use crate::handle::Handle;

#[pyclass(frozen, module = "lineside._native")]
pub struct Publisher(pub Arc<Handle<Open>>);

pub struct Open {
    pub publisher: lineside::Publisher,
    topics: HashMap<String, TopicId>,
}

#[pymethods]
impl Publisher {
    #[new]
    fn new(
        py: Python<'_>,
        name: &str,
        file: Option<PathBuf>,
        settings: BTreeMap<String, String>,
        member: Option<&str>,
        run: Option<u64>,
        alive_within: Option<Duration>,
    ) -> PyResult<Self> {
        let role = Role::new(member, run, alive_within).map_err(exception)?;
        let publisher = py.detach(|| lineside::Publisher::open_as(&crate::load_config(file, settings)?, name, role));
        Ok(Self(Handle::new(Open { publisher: publisher.map_err(exception)?, topics: HashMap::new() }).into()))
    }

    fn declare_stream(&self, py: Python<'_>, stream: &str, topics: Vec<String>) -> PyResult<()> {
        self.0.call(py, |open| {
            let names: Vec<_> = topics.iter().map(String::as_str).collect();
            let ids = open.publisher.declare_stream(stream, &names)?;
            open.topics.extend(topics.into_iter().zip(ids));
            Ok(())
        })
    }

    /// It keeps the interpreter lock, since getting that back would cost more than the copy. So it never waits.
    fn publish(&self, py: Python<'_>, topic: &str, payload: &Bound<'_, PyAny>, number: Option<u64>) -> PyResult<u64> {
        let payload = bytes_of(payload)?;
        self.0.with(py, |open| open.send(topic, number, None, Some(&payload)))?.map_err(exception)
    }

    fn declare_state(&self, py: Python<'_>, topic: &str) -> PyResult<()> {
        self.0
            .call(py, |open| open.publisher.declare_state(topic).map(|id| _ = open.topics.insert(topic.to_owned(), id)))
    }

    fn retire(&self, py: Python<'_>, topic: &str, number: Option<u64>) -> PyResult<bool> {
        self.0.call(py, |Open { publisher, topics }| {
            lineside::check_topic(topic)?;
            let known = topics.get(topic).copied();
            match (number, known) {
                (None, None) => {}
                (None, Some(id)) => publisher.retire(id)?,
                (Some(number), Some(id)) => publisher.numbered(number).retire(id)?,
                (Some(number), None) => publisher.retire_unused(topic, number)?,
            }
            Ok(topics.remove(topic).is_some())
        })
    }

    fn skip_to(&self, py: Python<'_>, number: u64) -> PyResult<()> {
        self.0.with(py, |open| open.publisher.skip_to(number))?.map_err(exception)
    }

    fn resume_after(&self, py: Python<'_>, number: u64) -> PyResult<()> {
        self.0.call(py, |open| open.publisher.resume_after(number))
    }

    fn finish(&self, py: Python<'_>) -> PyResult<()> {
        self.0.call(py, |open| open.publisher.finish())
    }

    fn put(
        &self,
        py: Python<'_>,
        topic: &str,
        key: &str,
        value: &Bound<'_, PyAny>,
        number: Option<u64>,
    ) -> PyResult<u64> {
        let value = bytes_of(value)?;
        self.0.with(py, |open| open.send(topic, number, Some(key), Some(&value)))?.map_err(exception)
    }

    fn delete(&self, py: Python<'_>, topic: &str, key: &str, number: Option<u64>) -> PyResult<u64> {
        self.0.with(py, |open| open.send(topic, number, Some(key), None))?.map_err(exception)
    }

    fn alive(&self, py: Python<'_>) -> PyResult<()> {
        self.0.call(py, |open| open.publisher.alive())
    }

    fn source_gone(&self, py: Python<'_>) -> PyResult<()> {
        self.0.call(py, |open| open.publisher.source_gone())
    }

    fn mark_complete(&self, py: Python<'_>) -> PyResult<()> {
        self.0.with(py, |open| open.publisher.mark_complete())
    }

    fn flush(&self, py: Python<'_>) -> PyResult<()> {
        self.0.call(py, |open| {
            open.publisher.flush();
            Ok(())
        })
    }

    fn epoch(&self, py: Python<'_>) -> PyResult<u64> {
        self.0.call(py, |open| Ok(open.publisher.epoch().0))
    }

    fn has_twin(&self, py: Python<'_>) -> PyResult<bool> {
        self.0.call(py, |open| Ok(open.publisher.has_twin()))
    }

    fn counters(&self, py: Python<'_>) -> PyResult<BTreeMap<&'static str, u64>> {
        self.0.call(py, |Open { publisher, .. }| {
            Ok(crate::by_name(publisher.counters().entries().chain(publisher.socket_counters().entries())))
        })
    }

    fn begin_close(&self, py: Python<'_>) {
        self.0.begin_close(py, |open| open.publisher.begin_close());
    }

    fn is_closing(&self) -> bool {
        self.0.is_closing()
    }

    fn close(&self, py: Python<'_>) -> PyResult<Option<(u32, u32, u32, String)>> {
        self.begin_close(py);
        Ok(self.0.finish_close(py)?.map(|it| (it.confirmed, it.lost, it.unheard, it.to_string())))
    }
}

pub fn bytes_of<'a>(buffer: &'a Bound<'_, PyAny>) -> PyResult<Cow<'a, [u8]>> {
    Ok(match buffer.cast::<PyBytes>() {
        Ok(bytes) => Cow::Borrowed(bytes.as_bytes()),
        Err(_) => Cow::Owned(PyBuffer::<u8>::get(buffer)?.to_vec(buffer.py())?),
    })
}

impl Open {
    /// Sends a message, or with a key a change, and returns its number. A new topic is declared only if that succeeds.
    #[inline]
    fn send(
        &mut self,
        topic: &str,
        number: Option<u64>,
        key: Option<&str>,
        bytes: Option<&[u8]>,
    ) -> lineside::Result<u64> {
        let Self { publisher, topics } = self;
        let Some(&id) = topics.get(topic) else {
            let (id, seq) = publisher.try_first_use(topic, number, key, bytes)?;
            topics.insert(topic.to_owned(), id);
            return Ok(number.unwrap_or(seq.0));
        };
        match (number, key, bytes) {
            (None, None, _) => Ok(publisher.try_publish(id, bytes.unwrap_or_default())?.0),
            (None, Some(key), Some(value)) => Ok(publisher.try_put(id, key, value)?.0),
            (None, Some(key), None) => Ok(publisher.try_delete(id, key)?.0),
            (Some(it), None, _) => publisher.numbered(it).try_publish(id, bytes.unwrap_or_default()).map(|()| it),
            (Some(it), Some(key), Some(value)) => publisher.numbered(it).try_put(id, key, value).map(|()| it),
            (Some(it), Some(key), None) => publisher.numbered(it).try_delete(id, key).map(|()| it),
        }
    }
}

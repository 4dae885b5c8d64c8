//! Publishing, by the topic's name.

use std::borrow::Cow;
use std::collections::{BTreeMap, HashMap};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use lineside::{Role, Seq, TopicId};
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
        alive_within: Option<Duration>,
    ) -> PyResult<Self> {
        let role = Role::new(member, alive_within).map_err(exception)?;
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
        self.0.with(py, |open| open.publish(topic, &payload, number))?.map_err(exception)
    }

    fn declare_state(&self, py: Python<'_>, topic: &str) -> PyResult<()> {
        self.0
            .call(py, |open| open.publisher.declare_state(topic).map(|id| _ = open.topics.insert(topic.to_owned(), id)))
    }

    fn retire(&self, py: Python<'_>, topic: &str) -> PyResult<bool> {
        self.0.call(py, |open| {
            lineside::check_topic(topic)?;
            open.topics.remove(topic).map_or(Ok(false), |id| open.publisher.retire(id).map(|()| true))
        })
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
        let change = |open: &mut Open| {
            open.topic(topic, number, Some(key), Some(&value)).and_then(|id| match number {
                Some(it) => open.publisher.numbered(it).try_put(id, key, &value).map(|()| Seq(it)),
                None => open.publisher.try_put(id, key, &value),
            })
        };
        Ok(self.0.with(py, change)?.map_err(exception)?.0)
    }

    fn delete(&self, py: Python<'_>, topic: &str, key: &str, number: Option<u64>) -> PyResult<u64> {
        let change = |open: &mut Open| {
            open.topic(topic, number, Some(key), None).and_then(|id| match number {
                Some(it) => open.publisher.numbered(it).try_delete(id, key).map(|()| Seq(it)),
                None => open.publisher.try_delete(id, key),
            })
        };
        Ok(self.0.with(py, change)?.map_err(exception)?.0)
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

    fn close(&self, py: Python<'_>) -> PyResult<()> {
        self.begin_close(py);
        self.0.finish_close(py)
    }
}

fn bytes_of<'a>(buffer: &'a Bound<'_, PyAny>) -> PyResult<Cow<'a, [u8]>> {
    Ok(match buffer.cast::<PyBytes>() {
        Ok(bytes) => Cow::Borrowed(bytes.as_bytes()),
        Err(_) => Cow::Owned(PyBuffer::<u8>::get(buffer)?.to_vec(buffer.py())?),
    })
}

impl Open {
    /// A new topic is declared only if this use of it is sound. With a key, it keeps state.
    fn topic(
        &mut self,
        name: &str,
        number: Option<u64>,
        key: Option<&str>,
        bytes: Option<&[u8]>,
    ) -> lineside::Result<TopicId> {
        if let Some(&id) = self.topics.get(name) {
            return Ok(id);
        }
        self.publisher.check_first_use(number, key, bytes)?;
        let id = if key.is_some() { self.publisher.declare_state(name) } else { self.publisher.declare(name) }?;
        self.topics.insert(name.to_owned(), id);
        Ok(id)
    }

    fn publish(&mut self, topic: &str, payload: &[u8], number: Option<u64>) -> lineside::Result<u64> {
        let id = self.topic(topic, number, None, Some(payload))?;
        match number {
            Some(it) => self.publisher.numbered(it).try_publish(id, payload).map(|()| it),
            None => Ok(self.publisher.try_publish(id, payload)?.0),
        }
    }
}

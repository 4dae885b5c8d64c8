//! Turns the library's events into Python objects.
//!
//! It runs no Python code, not even a dataclass's `__init__`, so no signal handler can raise an exception in the
//! middle of a batch and lose the rest.

use std::collections::hash_map::Entry;

use lineside::{Cause, Epoch, Event, Loss, Source, TopicId};
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyInt, PyModule, PyString};
use rustc_hash::FxHashMap;

use crate::message::Message;

pub struct EventMaker {
    notices: Py<PyModule>,
    names: FxHashMap<(Epoch, TopicId), Names>,
}

/// What all the messages of one topic and epoch share.
struct Names {
    publisher: Py<PyString>,
    epoch: Py<PyInt>,
    stream: Py<PyString>,
    topic: Py<PyString>,
}

impl EventMaker {
    pub fn new(py: Python<'_>) -> PyResult<Self> {
        Ok(Self { notices: py.import("lineside.events")?.unbind(), names: FxHashMap::default() })
    }

    pub fn make<'py>(&mut self, py: Python<'py>, event: Event<'_>) -> PyResult<Option<Bound<'py, PyAny>>> {
        let made = match event {
            Event::Message(message) => Ok(Bound::new(py, self.message(py, message)?)?.into_any()),
            Event::Loss(loss) => self.loss(py, loss),
            Event::NewEpoch(source) => {
                // Starting afresh is the simplest way not to keep the names of dead epochs for ever.
                self.names.clear();
                self.notice(py, "NewEpoch", source)
            }
            Event::Silent(source) => self.notice(py, "Silent", source),
            Event::Back(source) => self.notice(py, "Back", source),
            Event::Closed(source) => self.notice(py, "Closed", source),
            Event::NameConflict(source) => self.notice(py, "NameConflict", source),
            _ => return Ok(None),
        };
        made.map(Some)
    }

    fn message(&mut self, py: Python<'_>, message: lineside::Message<'_>) -> PyResult<Message> {
        let names = match self.names.entry((message.source.epoch, message.topic_id)) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(place) => place.insert(Names {
                publisher: PyString::new(py, message.source.publisher).unbind(),
                epoch: epoch(self.notices.bind(py), message.source)?.unbind(),
                stream: PyString::new(py, message.stream).unbind(),
                topic: PyString::new(py, message.topic).unbind(),
            }),
        };
        Ok(Message {
            topic: names.topic.clone_ref(py),
            payload: PyBytes::new(py, message.payload).unbind(),
            publisher: names.publisher.clone_ref(py),
            epoch: names.epoch.clone_ref(py),
            stream: names.stream.clone_ref(py),
            seq: message.seq.0,
        })
    }

    fn loss<'py>(&self, py: Python<'py>, loss: Loss<'_>) -> PyResult<Bound<'py, PyAny>> {
        let cause = match loss.cause {
            Cause::Expired => "expired",
            _ => "publisher_gone",
        };
        let notice = self.notice(py, "Loss", loss.source)?;
        set_field(&notice, "stream", loss.stream)?;
        set_field(&notice, "first", loss.first.0)?;
        set_field(&notice, "last", loss.last.map(|last| last.0))?;
        set_field(&notice, "cause", cause)?;
        Ok(notice)
    }

    fn notice<'py>(&self, py: Python<'py>, class: &str, source: Source<'_>) -> PyResult<Bound<'py, PyAny>> {
        let notice = py.get_type::<PyAny>().call_method1("__new__", (self.notices.getattr(py, class)?,))?;
        set_field(&notice, "publisher", source.publisher)?;
        set_field(&notice, "epoch", epoch(self.notices.bind(py), source)?)?;
        Ok(notice)
    }
}

fn epoch<'py>(events: &Bound<'py, PyModule>, source: Source<'_>) -> PyResult<Bound<'py, PyInt>> {
    Ok(events.call_method1("Epoch", (source.epoch.0,))?.cast_into()?)
}

/// `object.__setattr__`, which is also how a frozen dataclass sets its own fields.
fn set_field<'py>(instance: &Bound<'py, PyAny>, name: &str, value: impl IntoPyObject<'py>) -> PyResult<()> {
    instance.py().get_type::<PyAny>().call_method1("__setattr__", (instance, name, value)).map(drop)
}

//! Makes instances of the dataclasses in `lineside.events`.
//!
//! Their fields are filled from here, without calling `__init__`. That is faster, and it runs no Python code, so no
//! signal handler can raise an exception in the middle of a batch and lose the rest.

use std::collections::HashMap;

use lineside::{Cause, Epoch, Event, Loss, Message, Source, TopicId};
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyInt, PyModule, PyString};
use pyo3::{IntoPyObjectExt, ffi, intern};

/// Sets each named field of an instance.
macro_rules! fill {
    ($instance:expr, $($field:ident: $value:expr),+) => {{
        let (instance, py) = (&$instance, $instance.py());
        $(set_field(instance, intern!(py, stringify!($field)), &$value.into_bound_py_any(py)?)?;)+
    }};
}

pub struct EventMaker {
    module: Py<PyModule>,
    message_class: Py<PyAny>,
    /// `object.__new__`.
    allocate: Py<PyAny>,
    names: HashMap<(Epoch, TopicId), Names>,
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
        let module = py.import("lineside.events")?;
        Ok(Self {
            message_class: module.getattr("Message")?.unbind(),
            module: module.unbind(),
            allocate: py.get_type::<PyAny>().getattr("__new__")?.unbind(),
            names: HashMap::new(),
        })
    }

    pub fn make<'py>(&mut self, py: Python<'py>, event: Event<'_>) -> PyResult<Bound<'py, PyAny>> {
        match event {
            Event::Message(message) => self.message(py, message),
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
        }
    }

    fn message<'py>(&mut self, py: Python<'py>, message: Message<'_>) -> PyResult<Bound<'py, PyAny>> {
        let names = self.names.entry((message.source.epoch, message.topic_id)).or_insert_with(|| Names {
            publisher: PyString::new(py, message.source.publisher).unbind(),
            epoch: PyInt::new(py, message.source.epoch.0).unbind(),
            stream: PyString::new(py, message.stream).unbind(),
            topic: PyString::new(py, message.topic).unbind(),
        });
        let Names { publisher, epoch, stream, topic } = &*names;
        let instance = self.allocate.bind(py).call1((&self.message_class,))?;
        fill!(instance, publisher: publisher, epoch: epoch, stream: stream, topic: topic);
        fill!(instance, seq: message.seq.0, payload: PyBytes::new(py, message.payload));
        Ok(instance)
    }

    fn loss<'py>(&self, py: Python<'py>, loss: Loss<'_>) -> PyResult<Bound<'py, PyAny>> {
        let cause = match loss.cause {
            Cause::Expired => "expired",
            Cause::PublisherGone => "publisher_gone",
        };
        let instance = self.notice(py, "Loss", loss.source)?;
        fill!(instance, stream: loss.stream, first: loss.first.0, last: loss.last.map(|last| last.0), cause: cause);
        Ok(instance)
    }

    fn notice<'py>(&self, py: Python<'py>, class: &str, source: Source<'_>) -> PyResult<Bound<'py, PyAny>> {
        let instance = self.allocate.bind(py).call1((self.module.getattr(py, class)?,))?;
        fill!(instance, publisher: source.publisher, epoch: source.epoch.0);
        Ok(instance)
    }
}

/// `object.__setattr__`, which is also how a frozen dataclass sets its own fields.
fn set_field(instance: &Bound<'_, PyAny>, name: &Bound<'_, PyString>, value: &Bound<'_, PyAny>) -> PyResult<()> {
    // SAFETY: a `Bound` is a live object, and shows that this thread is attached to the interpreter.
    match unsafe { ffi::PyObject_GenericSetAttr(instance.as_ptr(), name.as_ptr(), value.as_ptr()) } {
        0 => Ok(()),
        _ => Err(PyErr::fetch(instance.py())),
    }
}

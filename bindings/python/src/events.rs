//! Turns the library's events into Python objects.
//!
//! It runs no Python code, not even a dataclass's `__init__`, so no signal handler can raise an exception in the
//! middle of a batch and lose the rest.

use std::collections::hash_map::Entry;
use std::time::Duration;

use lineside::{Cause, Deafness, Epoch, Event, Loss, Moment, Source, TopicId};
use pyo3::IntoPyObjectExt;
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyInt, PyModule, PyString};
use rustc_hash::FxHashMap;

use crate::message::Message;

/// More than a subscriber knows at once.
const MOST_NAMES: usize = 5 * lineside::MAX_TOPICS;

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

    /// Ages are as of `now`.
    pub fn make<'py>(&mut self, py: Python<'py>, event: Event<'_>, now: Moment) -> Option<PyResult<Bound<'py, PyAny>>> {
        Some(match event {
            Event::Message(message) => self.message(py, message, now).and_then(|it| it.into_bound_py_any(py)),
            Event::Loss(loss) => self.loss(py, loss),
            Event::NewEpoch(source) => {
                // Starting afresh is the simplest way not to keep the names of dead epochs for ever.
                self.names.clear();
                self.about(py, "NewEpoch", source)
            }
            Event::Silent(source) => self.about(py, "Silent", source),
            Event::Back(source) => self.about(py, "Back", source),
            Event::Closed(source) => self.about(py, "Closed", source),
            Event::OtherFormat(source) => self.about(py, "OtherFormat", source),
            Event::NameConflict(source) => self.about(py, "NameConflict", source),
            Event::Unicast(source) => self.about(py, "Unicast", source),
            Event::OverBudget(source) => self.about(py, "OverBudget", source),
            Event::Multicast(source) => self.about(py, "Multicast", source),
            Event::Behind(behind) => self.blank(py, "Behind").with("topic", behind.topic).with("lag", fit(behind.lag)),
            Event::Current(current) => self.blank(py, "Current").with("topic", current.topic),
            Event::Deaf(Deafness::NoPublisher) => self.blank(py, "Deaf").with("cause", "no_publisher"),
            Event::Deaf(Deafness::OtherKey) => self.blank(py, "Deaf").with("cause", "other_key"),
            Event::Deaf(_) => self.blank(py, "Deaf").with("cause", "unknown"),
            Event::SpareLost(source) => self.about(py, "SpareLost", source),
            Event::SpareBack(source) => self.about(py, "SpareBack", source),
            Event::Disagreement(it) => {
                self.about(py, "Disagreement", it.source).with("topic", it.topic).with("seq", it.seq.0)
            }
            Event::Refused(it) => self.about(py, "Refused", it.source).with("host", it.host).with("topic", it.topic),
            Event::Retired(it) => {
                self.names.remove(&(it.source.epoch, it.topic_id));
                self.about(py, "Retired", it.source).with("topic", it.topic).with("seq", it.seq.0)
            }
            Event::Hearing => self.blank(py, "Hearing"),
            Event::Blackout(length) => self.blank(py, "Blackout").with("length", fit(length)),
            Event::PathDown(path, fault) => {
                self.about(py, "PathDown", path.source).with("interface", path.interface).with("cause", fault.name())
            }
            Event::PathUp(path) => self.about(py, "PathUp", path.source).with("interface", path.interface),
            _ => return None,
        })
    }

    fn message(&mut self, py: Python<'_>, message: lineside::Message<'_>, now: Moment) -> PyResult<Message> {
        // No event tells of the end of a topic that is no longer subscribed to.
        if self.names.len() == MOST_NAMES {
            self.names.clear();
        }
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
            published_ns: now.earlier_by(message.age).0,
        })
    }

    fn loss<'py>(&self, py: Python<'py>, loss: Loss<'_>) -> PyResult<Bound<'py, PyAny>> {
        let cause = match loss.cause {
            Cause::Expired => "expired",
            Cause::PublisherGone => "publisher_gone",
            Cause::NoMember => "no_member",
            Cause::Overtaken => "overtaken",
            Cause::Refused => "refused",
            Cause::TooOld => "too_old",
            Cause::Unsubscribed => "unsubscribed",
            Cause::Overdue => "overdue",
            Cause::Overloaded => "overloaded",
            _ => "unknown",
        };
        let notice = self.about(py, "Loss", loss.source).with("stream", loss.stream).with("cause", cause);
        notice.with("topic", loss.topic).with("first", loss.first.0).with("last", loss.last.map(|last| last.0))
    }

    fn about<'py>(&self, py: Python<'py>, class: &str, source: Source<'_>) -> PyResult<Bound<'py, PyAny>> {
        self.blank(py, class).with("publisher", source.publisher).with("epoch", epoch(self.notices.bind(py), source)?)
    }

    fn blank<'py>(&self, py: Python<'py>, class: &str) -> PyResult<Bound<'py, PyAny>> {
        py.get_type::<PyAny>().call_method1("__new__", (self.notices.getattr(py, class)?,))
    }
}

/// A lag that is not known is the longest of durations, which would overflow a `timedelta`.
pub fn fit(lag: Duration) -> Duration {
    lag.min(Duration::from_nanos(i64::MAX as u64))
}

fn epoch<'py>(events: &Bound<'py, PyModule>, source: Source<'_>) -> PyResult<Bound<'py, PyInt>> {
    Ok(events.call_method1("Epoch", (source.epoch.0,))?.cast_into()?)
}

pub trait WithField<'py> {
    /// `object.__setattr__`, which is also how a frozen dataclass sets its own fields.
    fn with(self, name: &str, value: impl IntoPyObject<'py>) -> Self;
}

impl<'py> WithField<'py> for PyResult<Bound<'py, PyAny>> {
    fn with(self, name: &str, value: impl IntoPyObject<'py>) -> Self {
        let notice = self?;
        notice.py().get_type::<PyAny>().call_method1("__setattr__", (&notice, name, value))?;
        Ok(notice)
    }
}

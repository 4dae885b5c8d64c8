//! Turns updates to keyed state into Python objects. Like `events`, it runs no Python code.

use lineside::{Lapse, Origin, Update, WatchId};
use pyo3::prelude::*;
use pyo3::types::{PyModule, PyTuple};

use crate::events::WithField;

pub struct UpdateMaker(Py<PyModule>);

impl UpdateMaker {
    pub fn new(py: Python<'_>) -> PyResult<Self> {
        Ok(Self(py.import("lineside.updates")?.unbind()))
    }

    pub fn make<'py>(&self, py: Python<'py>, update: Update<'_>) -> Option<PyResult<Bound<'py, PyAny>>> {
        Some(match update {
            Update::Put { origin, key, value, seq } => {
                self.about(py, "Put", origin).with("key", key).with("value", value).with("seq", seq.map(|it| it.0))
            }
            Update::Delete { origin, key, seq } => {
                self.about(py, "Delete", origin).with("key", key).with("seq", seq.map(|it| it.0))
            }
            Update::InStep { origin, seq } => self.about(py, "InStep", origin).with("seq", seq.0),
            Update::OutOfDate { origin, cause } => self.about(py, "OutOfDate", origin).with(
                "cause",
                match cause {
                    Lapse::Loss => "loss",
                    Lapse::Retired => "retired",
                    Lapse::EpochEnded => "epoch_ended",
                    _ => "unknown",
                },
            ),
            Update::Removed { origin } => self.about(py, "Removed", origin),
            Update::Stale { origin } => self.about(py, "Stale", origin),
            Update::Fresh { origin } => self.about(py, "Fresh", origin),
            Update::Synced { watch, publishers } => {
                PyTuple::new(py, publishers).and_then(|names| self.blank(py, "Synced", watch).with("publishers", names))
            }
            Update::MemberLost { watch, member } => self.blank(py, "MemberLost", watch).with("member", member),
            Update::MemberBack { watch, member } => self.blank(py, "MemberBack", watch).with("member", member),
            Update::MemberDiffers { watch, member, topic, seq } => {
                self.blank(py, "MemberDiffers", watch).with("member", member).with("topic", topic).with("seq", seq.0)
            }
            Update::Offender { watch, publisher, host, topic } => {
                self.blank(py, "Offender", watch).with("publisher", publisher).with("host", host).with("topic", topic)
            }
            Update::LanDown { watch, publisher, interface, fault } => {
                let update = self.blank(py, "LanDown", watch).with("publisher", publisher);
                update.with("interface", interface).with("cause", fault.name())
            }
            Update::LanUp { watch, publisher, interface } => {
                self.blank(py, "LanUp", watch).with("publisher", publisher).with("interface", interface)
            }
            Update::Unsynced { watch } => self.blank(py, "Unsynced", watch),
            Update::Unreadable { watch, publisher } => self.blank(py, "Unreadable", watch).with("publisher", publisher),
            _ => return None,
        })
    }

    fn about<'py>(&self, py: Python<'py>, class: &str, origin: Origin<'_>) -> PyResult<Bound<'py, PyAny>> {
        let epoch = self.0.call_method1(py, "Epoch", (origin.epoch.0,))?;
        let update = self.blank(py, class, origin.watch);
        update.with("publisher", origin.publisher).with("epoch", epoch).with("topic", origin.topic)
    }

    fn blank<'py>(&self, py: Python<'py>, class: &str, watch: WatchId) -> PyResult<Bound<'py, PyAny>> {
        py.get_type::<PyAny>().call_method1("__new__", (self.0.getattr(py, class)?,)).with("watch", watch.0)
    }
}

//! `lineside.Message`. It is native, where the notices are dataclasses, because making one is most of a desk's work.

use std::time::Duration;

use lineside::Moment;
use pyo3::prelude::*;
use pyo3::types::{PyBytes, PyInt, PyString, PyTuple, PyType};

/// A whole message, in its stream's order, for the first and only time.
#[pyclass(frozen, get_all, module = "lineside")]
pub struct Message {
    /// The topic it was published on.
    pub topic: Py<PyString>,
    /// What was published.
    pub payload: Py<PyBytes>,
    /// The publisher's name.
    pub publisher: Py<PyString>,
    /// Which of the publisher's lives sent it.
    pub epoch: Py<PyInt>,
    /// The stream that orders it, which is named as the topic unless the publisher declared otherwise.
    pub stream: Py<PyString>,
    /// Its number in that stream, from 1.
    pub seq: u64,
    /// When it was published, by this host's CLOCK_BOOTTIME. It is pickled, but not compared.
    pub published_ns: i64,
}

#[pymethods]
impl Message {
    #[new]
    #[pyo3(signature = (topic, payload, publisher, epoch, stream, seq, published_ns=None))]
    fn new(
        topic: Py<PyString>,
        payload: Py<PyBytes>,
        publisher: Py<PyString>,
        epoch: Py<PyInt>,
        stream: Py<PyString>,
        seq: u64,
        published_ns: Option<i64>,
    ) -> Self {
        let published_ns = published_ns.unwrap_or_else(|| Moment::now().0);
        Self { topic, payload, publisher, epoch, stream, seq, published_ns }
    }

    /// How long ago it was published, as of now. It errs old, by a millisecond and the network's delay, and trusts no
    /// wall clock. After pickling it is right on the same host only, until that restarts.
    #[getter]
    fn age(&self) -> Duration {
        Moment(self.published_ns).elapsed()
    }

    #[classattr]
    fn __match_args__() -> (&'static str, &'static str) {
        ("topic", "payload")
    }

    fn __eq__(&self, py: Python<'_>, other: &Self) -> PyResult<bool> {
        self.fields(py)?.eq(other.fields(py)?)
    }

    fn __hash__(&self, py: Python<'_>) -> PyResult<isize> {
        self.fields(py)?.hash()
    }

    fn __repr__<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        let form = "Message(topic=%r, payload=%r, publisher=%r, epoch=%r, stream=%r, seq=%r)";
        PyString::new(py, form).rem(self.fields(py)?)
    }

    fn __reduce__<'py>(&self, py: Python<'py>) -> PyResult<(Bound<'py, PyType>, Bound<'py, PyAny>)> {
        Ok((py.get_type::<Self>(), self.fields(py)?.add((self.published_ns,))?))
    }
}

impl Message {
    fn fields<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyTuple>> {
        (&self.topic, &self.payload, &self.publisher, &self.epoch, &self.stream, self.seq).into_pyobject(py)
    }
}

//! Request and reply. No call here waits for long, since Python does the waiting.

use std::collections::BTreeMap;
use std::io::{PipeReader, PipeWriter, Write};
use std::os::fd::{AsFd, AsRawFd, RawFd};
use std::path::PathBuf;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use lineside::{Answer, Error};
use pyo3::prelude::*;
use pyo3::types::PyBytes;

use crate::error::exception;
use crate::publisher::{Publisher, bytes_of};

#[pyclass(frozen, module = "lineside._native")]
pub struct Caller(lineside::Caller);

#[pyclass(module = "lineside._native")]
pub struct Call {
    call: Option<lineside::Call>,
    answer: Option<Answer>,
    bell: Option<Arc<Bell>>,
}

/// It has both ends, so it can be rung at any time.
struct Bell(PipeReader, PipeWriter);

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        _ = (&self.1).write(&[0]);
    }
}

#[pyclass(frozen, module = "lineside._native")]
pub struct Server {
    server: lineside::Server,
    is_closed: AtomicBool,
}

impl Drop for Server {
    /// A close would wait for replies, while the threads that owe them wait for the interpreter.
    fn drop(&mut self) {
        self.server.let_go();
    }
}

/// A request that has been handed over. If it is collected with no reply, its caller is told `Unknown`.
#[pyclass(frozen, module = "lineside")]
pub struct Request(lineside::Request);

/// The reply, or the reason, or "unknown"; and then the payload, publisher and epoch of a reply.
type AnswerParts<'py> = (&'static str, Bound<'py, PyBytes>, String, u64);

#[pymethods]
impl Caller {
    #[new]
    fn new(py: Python<'_>, file: Option<PathBuf>, settings: BTreeMap<String, String>) -> PyResult<Self> {
        py.detach(|| lineside::Caller::open(&crate::load_config(file, settings)?)).map(Self).map_err(exception)
    }

    /// The pipe is made first, so that a failure means that nothing was sent.
    fn start(&self, topic: &str, payload: &Bound<'_, PyAny>, timeout: Duration, has_pipe: bool) -> PyResult<Call> {
        let bell = has_pipe.then(std::io::pipe).transpose()?.map(|(reader, writer)| Arc::new(Bell(reader, writer)));
        let (mut call, mut answer) = (self.0.start(topic, &bytes_of(payload)?, timeout).map_err(exception)?, None);
        if let Some(waker) = bell.clone().map(Waker::from)
            && let Poll::Ready(early) = Pin::new(&mut call).poll(&mut Context::from_waker(&waker))
        {
            answer = Some(early);
            waker.wake();
        }
        Ok(Call { call: Some(call), answer, bell })
    }

    fn close(&self, py: Python<'_>) {
        py.detach(|| self.0.close());
    }
}

#[pymethods]
impl Call {
    fn fileno(&self) -> RawFd {
        self.bell.as_ref().map_or(-1, |it| it.0.as_raw_fd())
    }

    fn wait<'py>(&mut self, py: Python<'py>, timeout_s: f64) -> Option<AnswerParts<'py>> {
        let (call, timeout) = (self.call.as_mut()?, Duration::try_from_secs_f64(timeout_s).unwrap_or_default());
        let answer = self.answer.take().or_else(|| call.wait_for(Duration::ZERO));
        let bare = |kind| (kind, PyBytes::new(py, &[]), String::new(), 0);
        Some(match answer.or_else(|| py.detach(|| call.wait_for(timeout)))? {
            Answer::Reply(it) => ("reply", PyBytes::new(py, &it.payload), it.publisher.to_string(), it.epoch.0),
            Answer::NotDelivered(reason) => bare(reason.name()),
            Answer::Unknown => bare("unknown"),
        })
    }

    fn close(&mut self) {
        (self.call, self.bell) = (None, None);
    }
}

#[pymethods]
impl Server {
    #[new]
    fn new(py: Python<'_>, publisher: &Publisher, patterns: &str) -> PyResult<Self> {
        Ok(Self { server: publisher.0.call(py, |open| open.publisher.serve(patterns))?, is_closed: false.into() })
    }

    fn __iter__(this: Py<Self>) -> Py<Self> {
        this
    }

    /// It ends if no request waits. It keeps the interpreter lock, so that no wait for that comes between the look at the
    /// deadline and the handover. Unlike a call, a step of a loop is followed by no signal's handler.
    fn __next__(&self) -> PyResult<Option<Request>> {
        match self.server.receive(Duration::ZERO) {
            Err(Error::Closed { .. }) => self.is_closed.store(true, Relaxed),
            outcome => return Ok(outcome.map_err(exception)?.map(Request)),
        }
        Ok(None)
    }

    /// Whether a loop over it has found it closed.
    #[getter]
    fn is_closed(&self) -> bool {
        self.is_closed.load(Relaxed)
    }

    fn fileno(&self) -> RawFd {
        self.server.as_fd().as_raw_fd()
    }

    fn counters(&self) -> BTreeMap<&'static str, u64> {
        let it = self.server.counters();
        [("delivered", it.delivered), ("busy", it.busy), ("expired", it.expired), ("callers", it.callers)].into()
    }

    fn close(&self, py: Python<'_>) {
        py.detach(|| self.server.close());
    }
}

#[pymethods]
impl Request {
    /// Its topic.
    #[getter]
    fn topic(&self) -> &str {
        self.0.topic()
    }

    /// What the caller sent.
    #[getter]
    fn payload(&self) -> &[u8] {
        self.0.payload()
    }

    /// The caller's address and port.
    #[getter]
    fn caller(&self) -> (String, u16) {
        (self.0.caller().ip().to_string(), self.0.caller().port())
    }

    /// How long its deadline is still sure not to pass. Once this is zero, the caller may have been told `Unknown`.
    #[getter]
    fn time_left(&self) -> Duration {
        self.0.time_left()
    }

    /// Sends the reply, of up to MAX_REQUEST_BYTES. Only the first counts. It never waits.
    fn reply(&self, payload: &Bound<'_, PyAny>) -> PyResult<()> {
        self.0.reply(&bytes_of(payload)?).map_err(exception)
    }

    /// Tells the caller now that no reply will come, so that it gets `Unknown`.
    fn abandon(&self) {
        self.0.abandon();
    }

    fn __repr__(&self) -> String {
        format!("<Request on {} of {} bytes from {}>", self.0.topic(), self.0.payload().len(), self.0.caller())
    }
}

//! Handing a batch to Python while its handle is locked, when no Python code may run.

use pyo3::intern;
use pyo3::prelude::*;
use pyo3::types::PyList;

pub struct Filler {
    gc: Py<PyModule>,
}

impl Filler {
    pub fn new(py: Python<'_>) -> PyResult<Self> {
        Ok(Self { gc: py.import("gc")?.unbind() })
    }

    /// Makes the objects, and adds them to `queue`: a KeyboardInterrupt on the way out would discard a returned list.
    ///
    /// The collector is off meanwhile, since in Python 3.11 any allocation may collect, and so run finalizers.
    pub fn fill<'py>(
        &self,
        queue: &Bound<'py, PyAny>,
        objects: impl Iterator<Item = PyResult<Bound<'py, PyAny>>>,
    ) -> PyResult<()> {
        let py = queue.py();
        self.uncollected(py, || queue.call_method1(intern!(py, "extend"), (objects.collect::<PyResult<Vec<_>>>()?,)))
    }

    /// A finalizer that ran during the copy could end the batch, and so at every poll.
    pub fn copy(&self, queue: &Bound<'_, PyAny>, list: &Bound<'_, PyList>) -> PyResult<()> {
        self.uncollected(list.py(), || list.set_slice(0, 0, queue))
    }

    fn uncollected<T>(&self, py: Python<'_>, work: impl FnOnce() -> PyResult<T>) -> PyResult<()> {
        let gc = self.gc.bind(py);
        let was_on = gc.call_method0(intern!(py, "isenabled"))?.is_truthy()?;
        gc.call_method0(intern!(py, "disable"))?;
        let outcome = work();
        if was_on {
            gc.call_method0(intern!(py, "enable"))?;
        }
        outcome.map(drop)
    }
}

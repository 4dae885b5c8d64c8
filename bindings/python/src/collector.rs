//! Making objects while a handle is locked, when no Python code may run.

use pyo3::prelude::*;

/// In Python 3.11 any allocation may collect, and so run finalizers.
pub struct Collector {
    is_enabled: Py<PyAny>,
    disable: Py<PyAny>,
    enable: Py<PyAny>,
}

impl Collector {
    pub fn new(py: Python<'_>) -> PyResult<Self> {
        let function = |name| py.import("gc")?.getattr(name).map(Bound::unbind);
        Ok(Self { is_enabled: function("isenabled")?, disable: function("disable")?, enable: function("enable")? })
    }

    pub fn without<T>(&self, py: Python<'_>, work: impl FnOnce() -> PyResult<T>) -> PyResult<T> {
        let was_on = self.is_enabled.call0(py)?.is_truthy(py)?;
        self.disable.call0(py)?;
        let outcome = work();
        if was_on {
            self.enable.call0(py)?;
        }
        outcome
    }
}

//! Making objects while a handle is locked, when no Python code may run.

use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;

/// In Python 3.11 any allocation may collect, and so run finalizers, and in those a signal's handler.
struct Collector {
    is_enabled: Py<PyAny>,
    disable: Py<PyAny>,
    enable: Py<PyAny>,
}

static COLLECTOR: PyOnceLock<Collector> = PyOnceLock::new();

/// Call it as the module is imported, since an import runs Python code.
pub fn prepare(py: Python<'_>) -> PyResult<()> {
    let function = |name| py.import("gc")?.getattr(name).map(Bound::unbind);
    let found =
        Collector { is_enabled: function("isenabled")?, disable: function("disable")?, enable: function("enable")? };
    _ = COLLECTOR.set(py, found);
    Ok(())
}

pub fn without_collector<T>(py: Python<'_>, work: impl FnOnce() -> PyResult<T>) -> PyResult<T> {
    let collector = COLLECTOR.get(py).expect("the module has been imported");
    let was_on = collector.is_enabled.call0(py)?.is_truthy(py)?;
    collector.disable.call0(py)?;
    let outcome = work();
    if was_on {
        collector.enable.call0(py)?;
    }
    outcome
}

//! The library's errors as Python's.

use lineside::{Error, ProtocolError};
use pyo3::PyErr;
use pyo3::exceptions::{PyBlockingIOError, PyOSError, PyRuntimeError, PyValueError};

pyo3::import_exception!(lineside, WindowFullError);
pyo3::import_exception!(lineside, StateFullError);

pub fn exception(error: Error) -> PyErr {
    let message = error.to_string();
    match error {
        Error::Protocol(ProtocolError::WindowFull { .. }) | Error::MemoryLimit { .. } => {
            WindowFullError::new_err(message)
        }
        Error::Protocol(ProtocolError::StateFull { .. }) => StateFullError::new_err(message),
        Error::Io { cause, .. } => match cause.raw_os_error() {
            // Given a number, Python picks the subclass, such as PermissionError.
            Some(errno) => PyOSError::new_err((errno, message)),
            None => PyOSError::new_err(message),
        },
        Error::Busy => PyBlockingIOError::new_err(message),
        Error::Forked => PyRuntimeError::new_err(message),
        Error::CannotSend { .. } => PyOSError::new_err(message),
        _ => PyValueError::new_err(message),
    }
}

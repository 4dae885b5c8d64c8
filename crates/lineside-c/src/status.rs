//! Errors and panics, turned into statuses at the boundary.

use std::cell::RefCell;
use std::ffi::{CString, c_char};
use std::panic::{AssertUnwindSafe, catch_unwind};

use bus::{Error, ProtocolError};

/// The outcome of a call.
#[repr(C)]
#[derive(Clone, Copy)]
#[allow(non_camel_case_types)]
pub enum Status {
    LINESIDE_OK = 0,
    /// A null pointer, a string that is not UTF-8, a malformed topic or name, or an id that does not exist.
    LINESIDE_BAD_ARGUMENT = -1,
    /// A setting is unknown or has a bad value, its file cannot be read, or the interface does not exist.
    LINESIDE_BAD_SETTING = -2,
    /// The message is longer than LINESIDE_MAX_MESSAGE_BYTES, or a value longer than the room for it.
    LINESIDE_TOO_LARGE = -3,
    /// The window has reached `window_bytes` or a memory limit. There will be room again as old messages leave it.
    LINESIDE_WINDOW_FULL = -4,
    /// A system call failed, a publisher cannot send or its server has closed, or the handle is from before a fork: close it, and open another.
    LINESIDE_SYSTEM_ERROR = -5,
    /// A bug in the library. Release the handle.
    LINESIDE_INTERNAL_ERROR = -6,
    /// The publisher's state would outgrow `state_bytes`. Nothing has changed.
    LINESIDE_STATE_FULL = -7,
    /// The key has no value.
    LINESIDE_NOT_FOUND = -8,
    /// The publisher has yet to send its earlier messages, and the call was not to wait. Try again shortly.
    LINESIDE_BUSY = -9,
}

/// A status other than success, with its explanation.
pub(crate) struct Failure(Status, String);

impl Failure {
    pub(crate) fn new(status: Status, message: String) -> Self {
        Self(status, message)
    }

    pub(crate) fn bad_argument(message: impl Into<String>) -> Self {
        Self(Status::LINESIDE_BAD_ARGUMENT, message.into())
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        let status = match error {
            Error::Protocol(ProtocolError::MessageTooLarge { .. }) => Status::LINESIDE_TOO_LARGE,
            Error::Protocol(ProtocolError::WindowFull { .. }) | Error::MemoryLimit { .. } => {
                Status::LINESIDE_WINDOW_FULL
            }
            Error::Protocol(ProtocolError::StateFull { .. }) => Status::LINESIDE_STATE_FULL,
            Error::Protocol(ProtocolError::BadSetting { .. }) => Status::LINESIDE_BAD_SETTING,
            Error::Busy => Status::LINESIDE_BUSY,
            Error::Protocol(_) | Error::BadBookmark { .. } => Status::LINESIDE_BAD_ARGUMENT,
            Error::Io { .. } | Error::CannotSend { .. } | Error::Closed { .. } | Error::Forked => {
                Status::LINESIDE_SYSTEM_ERROR
            }
            _ => Status::LINESIDE_BAD_SETTING,
        };
        Self(status, error.to_string())
    }
}

thread_local! {
    static LAST_ERROR: RefCell<CString> = RefCell::default();
}

/// Runs the body of an exported function.
pub(crate) fn guard(body: impl FnOnce() -> Result<(), Failure>) -> Status {
    let Failure(status, message) = match catch_unwind(AssertUnwindSafe(body)) {
        Ok(Ok(())) => return Status::LINESIDE_OK,
        Ok(Err(failure)) => failure,
        Err(_) => Failure(Status::LINESIDE_INTERNAL_ERROR, "a bug in Lineside; see standard error".to_owned()),
    };
    let message = CString::new(message.replace('\0', " ")).unwrap_or_default();
    // This fails only while the thread is exiting, when nobody is left to ask.
    let _ = LAST_ERROR.try_with(|last| last.replace(message));
    status
}

/// Explains this thread's latest failure. The string is never NULL, and lasts until the thread's next failure.
#[unsafe(no_mangle)]
pub extern "C" fn lineside_last_error() -> *const c_char {
    LAST_ERROR.try_with(|last| last.borrow().as_ptr()).unwrap_or(c"".as_ptr())
}

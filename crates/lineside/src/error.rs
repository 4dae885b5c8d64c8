//! What can go wrong. Lost messages are not errors: they are [events](crate::Event).

use std::io;
use std::path::PathBuf;

/// The result of a call to this library.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a call failed. Each message names the value at fault and, where there is one, the cure.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// The protocol refused a topic, a name, a message or a setting.
    #[error(transparent)]
    Protocol(#[from] lineside_proto::Error),
    /// There is no setting of this name.
    #[error("unknown setting `{key}` (did you mean `{nearest}`?); the settings are {}", crate::Config::KEYS.join(", "))]
    UnknownSetting {
        /// The name given.
        key: String,
        /// The setting whose name is most like it.
        nearest: String,
    },
    /// The environment has a `LINESIDE_*` variable that means nothing.
    #[error("unknown environment variable `{name}` (did you mean `{nearest}`?)")]
    UnknownVariable {
        /// Its name.
        name: String,
        /// The variable whose name is most like it.
        nearest: String,
    },
    /// A setting has a value that cannot be used.
    #[error("bad value `{value}` for the setting `{key}`: {problem}")]
    BadSetting {
        /// The setting.
        key: String,
        /// The value given.
        value: String,
        /// What is wrong with it.
        problem: String,
    },
    /// The configuration file cannot be read, or holds a mistake.
    #[error("{}: {problem}", path.display())]
    ConfigFile {
        /// The file.
        path: PathBuf,
        /// What is wrong with it.
        problem: String,
    },
    /// A bookmark, or the time to begin at, cannot be used.
    #[error("{problem}")]
    BadBookmark {
        /// Why not.
        problem: String,
    },
    /// No network interface fits the `interface` setting.
    #[error("{problem}; set `interface` to one of: {}", available.join(", "))]
    NoInterface {
        /// What was looked for.
        problem: String,
        /// The interfaces that have an IPv4 address.
        available: Vec<String>,
    },
    /// What a publisher accepts does not leave this host. Close it, and open another, which begins a new epoch.
    #[error("the publisher cannot send: {problem}")]
    CannotSend {
        /// Why not.
        problem: String,
    },
    /// The publisher's own link or thread, or its `max_rate`, has not kept up, and the call was not to wait for that.
    #[error("the publisher has yet to send its earlier messages; try again shortly")]
    Busy,
    /// The window and the state have taken all the memory that this process can spare. There will be room again as old
    /// messages leave the window, or keys are deleted.
    #[error("the publisher holds {window_bytes} bytes, which is as much as {limit} allows")]
    MemoryLimit {
        /// What the window and any state take.
        window_bytes: usize,
        /// The limit at fault.
        limit: &'static str,
    },
    /// A caller or a server has been closed, or the server's publisher has.
    #[error("{what} has been closed")]
    Closed {
        /// Which of them.
        what: &'static str,
    },
    /// The handle belongs to the parent of this process.
    #[error("this was opened before a fork: open another in the child")]
    Forked,
    /// A system call failed.
    #[error("cannot {action}: {cause}{}", limit_behind(action, cause))]
    Io {
        /// What the library was doing.
        action: &'static str,
        /// What the kernel said.
        cause: io::Error,
    },
}

impl From<crate::BadBookmark> for Error {
    fn from(error: crate::BadBookmark) -> Self {
        Self::BadBookmark { problem: error.to_string() }
    }
}

impl Error {
    pub(crate) fn bad_setting(key: &str, value: impl ToString, problem: impl ToString) -> Self {
        let [key, value, problem] = [key, &value.to_string(), &problem.to_string()].map(lineside_seal::without_keys);
        Self::BadSetting { key, value, problem }
    }
}

/// The kernel's words for these do not say which limit to raise.
fn limit_behind(action: &str, cause: &io::Error) -> &'static str {
    match cause.raw_os_error() {
        Some(libc::EMFILE) => "; raise RLIMIT_NOFILE (ulimit -n)",
        Some(libc::ENFILE) => "; raise the sysctl fs.file-max",
        Some(libc::EAGAIN | libc::ENOMEM) if action == "start a thread" => {
            "; raise RLIMIT_NPROC (ulimit -u), the cgroup's pids.max or RLIMIT_AS (ulimit -v)"
        }
        _ => "",
    }
}

/// Says what a failed system call was for.
pub(crate) trait Doing<T> {
    fn doing(self, action: &'static str) -> Result<T>;
}

impl<T, E: Into<io::Error>> Doing<T> for Result<T, E> {
    fn doing(self, action: &'static str) -> Result<T> {
        self.map_err(|cause| Error::Io { action, cause: cause.into() })
    }
}

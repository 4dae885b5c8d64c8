//! Waits that end, so that a test fails rather than hangs.

use std::ffi::OsStr;
use std::iter;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use nix::unistd::alarm;

/// How long a test waits for something that must happen.
pub const PATIENCE: Duration = Duration::from_secs(40);

/// Longer than any test, even on two busy cores.
const LIFETIME_S: u32 = 300;

/// What a channel brings until [`PATIENCE`] runs out. A timeout for each item would let heartbeats keep a search going.
pub fn arrivals<T>(channel: &Receiver<T>) -> impl Iterator<Item = T> {
    let give_up = Instant::now() + PATIENCE;
    iter::from_fn(move || channel.recv_timeout(give_up.checked_duration_since(Instant::now())?).ok())
}

/// A command that SIGALRM ends after five minutes, and with it any wait for its exit or on its pipes.
pub fn mortal(program: impl AsRef<OsStr>) -> Command {
    let mut command = Command::new(program);
    let before_exec = || {
        alarm::set(LIFETIME_S);
        Ok(())
    };
    // SAFETY: between fork and exec the closure makes one system call; it neither allocates nor locks.
    unsafe { command.pre_exec(before_exec) };
    command
}

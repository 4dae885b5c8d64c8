//! Ending a command that publishes. Its close may take as long as the window.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;

/// Tells of a failure at once, and then closes. If that turns out to take a while, it says why.
pub fn close_after(outcome: Result<ExitCode>, close: impl FnOnce() -> lineside::Result<()>) -> Result<ExitCode> {
    let outcome = outcome.map_err(crate::report);
    // On a thread that nobody waits for, so that a log that is not being read holds up nothing.
    _ = std::thread::Builder::new().spawn(|| {
        std::thread::sleep(Duration::from_secs(1));
        let why = "closed, and staying to repair the last messages until they have left the window";
        crate::say(format_args!("# {why}; a second Ctrl-C ends that, and `close_linger` shortens it"));
    });
    let closed = close();
    outcome.map_or_else(Ok, |code| Ok(closed.map(|()| code)?))
}

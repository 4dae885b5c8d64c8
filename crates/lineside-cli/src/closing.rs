//! Ending a command that publishes. Its close may take as long as the window.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use lineside::Receipt;

/// The exit code of a command that lost messages, or may have.
pub const EXIT_LOSS: u8 = 3;

/// Tells of a failure at once, and then closes. If that turns out to take a while, it says why.
pub fn close_after(outcome: Result<ExitCode>, close: impl FnOnce() -> lineside::Result<Receipt>) -> Result<ExitCode> {
    close_expecting(0, outcome, close)
}

/// The same, for a command that must have been confirmed by at least `min_desks`.
pub fn close_expecting(
    min_desks: u32,
    outcome: Result<ExitCode>,
    close: impl FnOnce() -> lineside::Result<Receipt>,
) -> Result<ExitCode> {
    let outcome = outcome.map_err(crate::report);
    // On a thread that nobody waits for, so that a log that is not being read holds up nothing.
    _ = std::thread::Builder::new().spawn(|| {
        std::thread::sleep(Duration::from_secs(1));
        let why = "closed, and staying to repair the last messages until they have left the window";
        crate::say(format_args!("# {why}; a second Ctrl-C ends that, and `close_linger` shortens it"));
    });
    let closed = close();
    let code = match outcome {
        Ok(code) => code,
        Err(failure) => return Ok(failure),
    };
    let receipt = closed?;
    if receipt.confirmed < min_desks {
        crate::say(format_args!("lineside: fewer than --min-desks {min_desks} confirmed every message: {receipt}"));
    } else if !receipt.is_clean() {
        crate::say(format_args!("lineside: not every desk confirmed every message: {receipt}"));
    } else {
        return Ok(code);
    }
    Ok(ExitCode::from(EXIT_LOSS))
}

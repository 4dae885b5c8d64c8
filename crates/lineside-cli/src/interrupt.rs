//! Ending tidily on Ctrl-C.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use signal_hook::consts::{SIGINT, SIGTERM};

/// Whether SIGINT or SIGTERM has asked the command to finish. A second one ends it at once.
pub struct Interrupt(Arc<AtomicBool>);

impl Interrupt {
    /// The longest a command should sleep between looks: a signal may come just before it falls asleep.
    pub const CHECK_INTERVAL: Duration = Duration::from_millis(200);

    pub fn watch() -> io::Result<Self> {
        let requested = Arc::new(AtomicBool::new(false));
        for signal in [SIGINT, SIGTERM] {
            signal_hook::flag::register_conditional_default(signal, Arc::clone(&requested))?;
            signal_hook::flag::register(signal, Arc::clone(&requested))?;
        }
        Ok(Self(requested))
    }

    pub fn is_requested(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }
}

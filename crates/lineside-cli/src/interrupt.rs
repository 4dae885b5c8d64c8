//! Ending tidily on Ctrl-C.

use std::fs::File;
use std::io::{self, Read};
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use nix::errno::Errno;
use nix::poll::{PollFd, PollFlags, ppoll};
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

    pub fn wait(&self) {
        while !self.is_requested() {
            std::thread::sleep(Self::CHECK_INTERVAL);
        }
    }

    pub fn is_requested(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }
}

/// Standard input, which ends early on Ctrl-C so that the publisher can close its stream.
pub struct Input<'a> {
    file: File,
    interrupt: &'a Interrupt,
}

impl<'a> Input<'a> {
    pub fn standard(interrupt: &'a Interrupt) -> io::Result<Self> {
        Ok(Self { file: File::from(io::stdin().as_fd().try_clone_to_owned()?), interrupt })
    }
}

impl Read for Input<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while !self.interrupt.is_requested() {
            let mut watched = [PollFd::new(self.file.as_fd(), PollFlags::POLLIN)];
            match ppoll(&mut watched, Some(Interrupt::CHECK_INTERVAL.into()), None) {
                Ok(0) | Err(Errno::EINTR) => {}
                Ok(_) => return self.file.read(buffer),
                Err(error) => return Err(error.into()),
            }
        }
        Ok(0)
    }
}

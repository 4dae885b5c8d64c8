//! Ending tidily on Ctrl-C.

use std::io;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use nix::poll::{PollFd, PollFlags, ppoll};
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::flag;
use signal_hook::low_level::pipe;

/// Whether SIGINT or SIGTERM has asked the command to finish. A second one ends it at once.
pub struct Interrupt {
    is_requested: Arc<AtomicBool>,
    /// Readable from then on.
    bell: UnixStream,
}

impl Interrupt {
    /// The longest a command should wait for the bus between looks: a signal may come just before it begins to.
    pub const CHECK_INTERVAL: Duration = Duration::from_millis(200);

    /// The same signal again within this time is the same request: `timeout` sends it to its child, and then to its group.
    const ECHO: Duration = Duration::from_millis(200);

    pub fn watch() -> lineside::Result<Self> {
        // As the library's error, which names the limit that was met. Only a thread fails in this way.
        let is_of_thread = |cause: &io::Error| cause.kind() == io::ErrorKind::WouldBlock;
        Self::start().map_err(|cause| {
            let action = if is_of_thread(&cause) { "start a thread" } else { "watch for signals" };
            lineside::Error::Io { action, cause }
        })
    }

    fn start() -> io::Result<Self> {
        let (is_requested, (bell, ringer)) = (Arc::default(), UnixStream::pair()?);
        let is_fatal = [Arc::<AtomicBool>::default(), Arc::default()];
        for (index, signal) in [SIGINT, SIGTERM].into_iter().enumerate() {
            flag::register_conditional_default(signal, Arc::clone(&is_fatal[index]))?;
            flag::register(signal, Arc::clone(&is_fatal[1 - index]))?;
            flag::register(signal, Arc::clone(&is_requested))?;
            pipe::register(signal, ringer.try_clone()?)?;
        }
        let theirs = Self { is_requested: Arc::clone(&is_requested), bell: bell.try_clone()? };
        std::thread::Builder::new().spawn(move || {
            theirs.wait();
            std::thread::sleep(Self::ECHO);
            is_fatal.iter().for_each(|it| it.store(true, Ordering::Relaxed));
        })?;
        Ok(Self { is_requested, bell })
    }

    #[cfg(test)]
    pub fn never() -> Self {
        Self { is_requested: Arc::default(), bell: UnixStream::pair().unwrap().0 }
    }

    pub fn wait(&self) {
        while !self.is_requested() {
            self.sleep(Duration::MAX);
        }
    }

    /// Ends at once on a request, since a publisher's successor may be starting. It may also end early.
    pub fn sleep(&self, time: Duration) {
        let time = time.min(Duration::from_secs(3600));
        _ = ppoll(&mut [PollFd::new(self.bell.as_fd(), PollFlags::POLLIN)], Some(time.into()), None);
    }

    pub fn is_requested(&self) -> bool {
        self.is_requested.load(Ordering::Relaxed)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::*;

    /// Until a publisher has begun to close, its successor is its twin and cannot have its port.
    #[test]
    fn a_request_ends_a_sleep_at_once_even_if_it_came_just_before() {
        let (interrupt, started) = (Interrupt::watch().unwrap(), Instant::now());
        signal_hook::low_level::raise(SIGTERM).unwrap();
        (0..100).for_each(|_| interrupt.sleep(Duration::from_millis(200)));
        assert!(interrupt.is_requested() && started.elapsed() < Duration::from_secs(20));
    }
}

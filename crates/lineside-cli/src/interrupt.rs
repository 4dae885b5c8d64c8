//! Ending tidily on Ctrl-C.

use std::fs::File;
use std::io::{self, Read};
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use nix::errno::Errno;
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

/// Standard input, which ends early on Ctrl-C so that the publisher can close its stream. It then takes the rest of a
/// line that it has begun, if that comes in time, and no more: a successor may read on from the same pipe.
pub struct Input<'a> {
    file: File,
    interrupt: &'a Interrupt,
    check: &'a dyn Fn() -> lineside::Result<()>,
    on_drained: &'a dyn Fn(),
    has_read: bool,
    /// How much it has read of a line that has yet to end.
    line_bytes: usize,
    most_ahead_bytes: usize,
}

impl<'a> Input<'a> {
    /// It calls `on_drained` whenever its reader has used up some input, and no more is waiting.
    pub fn standard(interrupt: &'a Interrupt, on_drained: &'a dyn Fn()) -> io::Result<Self> {
        let file = File::from(io::stdin().as_fd().try_clone_to_owned()?);
        Ok(Self {
            file,
            interrupt,
            check: &|| Ok(()),
            on_drained,
            has_read: false,
            line_bytes: 0,
            most_ahead_bytes: usize::MAX,
        })
    }

    /// For a reader that has used up some input already, so that `on_drained` is due unless more is waiting.
    pub fn after_other_input(self) -> Self {
        Self { has_read: true, ..self }
    }

    /// While nothing comes, it calls `check` now and then, and fails if that does.
    pub fn checking(self, check: &'a dyn Fn() -> lineside::Result<()>) -> Self {
        Self { check, ..self }
    }

    /// It reads no further past a line's end than this, or than that line is long.
    pub fn reading_ahead(self, most_ahead_bytes: usize) -> Self {
        Self { most_ahead_bytes: most_ahead_bytes.max(1), ..self }
    }

    fn note_read(&mut self, bytes: usize) {
        if std::mem::replace(&mut self.has_read, bytes > 0) && bytes == 0 {
            (self.on_drained)();
        }
    }
}

impl Read for Input<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.line_bytes > 0 || !self.interrupt.is_requested() {
            let (is_ending, mut watched) =
                (self.interrupt.is_requested(), [PollFd::new(self.file.as_fd(), PollFlags::POLLIN)]);
            let wait = if self.has_read && !is_ending { Duration::ZERO } else { Interrupt::CHECK_INTERVAL };
            match ppoll(&mut watched, Some(wait.into()), None) {
                Ok(0) if is_ending => self.line_bytes = 0,
                Ok(0) if self.has_read => self.note_read(0),
                Ok(0) | Err(Errno::EINTR) => (self.check)().map_err(io::Error::other)?,
                Ok(_) if self.interrupt.is_requested() && self.line_bytes == 0 => {}
                Ok(_) => {
                    let most =
                        if self.interrupt.is_requested() { 1 } else { self.most_ahead_bytes.max(self.line_bytes) };
                    let bytes = (&self.file).take(most as u64).read(buffer)?;
                    let after_newline = buffer[..bytes].iter().rev().position(|&byte| byte == b'\n');
                    self.line_bytes = after_newline.unwrap_or(self.line_bytes + bytes);
                    self.note_read(bytes);
                    return Ok(bytes);
                }
                Err(error) => return Err(error.into()),
            }
        }
        Ok(0)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::*;

    #[test]
    fn a_long_line_takes_few_reads_however_little_may_be_read_ahead() {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, "x".repeat(60_000) + "\n").unwrap();
        let interrupt = Interrupt { is_requested: Arc::default(), bell: UnixStream::pair().unwrap().0 };
        let mut input = Input::standard(&interrupt, &|| ()).unwrap().reading_ahead(1);
        input.file = file.reopen().unwrap();
        assert!((0..20).any(|_| input.read(&mut [0; 1 << 16]).unwrap() == 0));
    }

    /// Until a publisher has begun to close, its successor is its twin and cannot have its port.
    #[test]
    fn a_request_ends_a_sleep_at_once_even_if_it_came_just_before() {
        let (interrupt, started) = (Interrupt::watch().unwrap(), Instant::now());
        signal_hook::low_level::raise(SIGTERM).unwrap();
        (0..100).for_each(|_| interrupt.sleep(Duration::from_millis(200)));
        assert!(interrupt.is_requested() && started.elapsed() < Duration::from_secs(20));
    }
}

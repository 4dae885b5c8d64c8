//! Standard input, for a publisher whose successor may read on from the same source.

use std::fs::File;
use std::io::{self, Read};
use std::os::fd::AsFd;
use std::time::Duration;

use nix::poll::{PollFd, PollFlags, ppoll};

use crate::interrupt::Interrupt;
use crate::pipe_view::PipeView;

/// It ends early on Ctrl-C, so that the publisher can close its stream. Half a line is left in a pipe until the rest has come.
/// If it has had to begin a line, it takes the rest after Ctrl-C, if that comes in time, and no more.
pub struct Input<'a> {
    file: File,
    pipe: Option<PipeView>,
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
        Self::new(File::from(io::stdin().as_fd().try_clone_to_owned()?), interrupt, on_drained)
    }

    fn new(file: File, interrupt: &'a Interrupt, on_drained: &'a dyn Fn()) -> io::Result<Self> {
        Ok(Self {
            pipe: PipeView::of(&file)?,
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

    /// How much may be read, or 0 if that is nothing after this long. It overwrites the buffer.
    fn await_input(&self, wait: Duration, buffer: &mut [u8]) -> io::Result<usize> {
        if let Some(pipe) = self.pipe.as_ref().filter(|_| !self.interrupt.is_requested()) {
            return pipe.await_lines(&self.file, wait, self.most_ahead_bytes, buffer);
        }
        let is_ready = ppoll(&mut [PollFd::new(self.file.as_fd(), PollFlags::POLLIN)], Some(wait.into()), None)? > 0;
        Ok(if is_ready { self.most_ahead_bytes.max(self.line_bytes) } else { 0 })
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
            let is_ending = self.interrupt.is_requested();
            let wait = if self.has_read && !is_ending { Duration::ZERO } else { Interrupt::CHECK_INTERVAL };
            match self.await_input(wait, buffer) {
                Ok(0) if is_ending => self.line_bytes = 0,
                Ok(0) if self.has_read => self.note_read(0),
                Ok(0) => (self.check)().map_err(io::Error::other)?,
                Ok(_) if self.interrupt.is_requested() && self.line_bytes == 0 => {}
                Ok(most) => {
                    let most = if self.interrupt.is_requested() { 1 } else { most };
                    let bytes = (&self.file).take(most as u64).read(buffer)?;
                    let after_newline = buffer[..bytes].iter().rev().position(|&byte| byte == b'\n');
                    self.line_bytes = after_newline.unwrap_or(self.line_bytes + bytes);
                    self.note_read(bytes);
                    return Ok(bytes);
                }
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        Ok(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_line_takes_few_reads_however_little_may_be_read_ahead() {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, "x".repeat(60_000) + "\n").unwrap();
        let interrupt = Interrupt::never();
        let mut input = Input::new(file.reopen().unwrap(), &interrupt, &|| ()).unwrap().reading_ahead(1);
        assert!((0..20).any(|_| input.read(&mut [0; 1 << 16]).unwrap() == 0));
    }
}

//! Standard input, for a publisher whose successor may read on from the same source.

use std::cell::{Cell, OnceCell};
use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, Cursor, Read};
use std::os::fd::AsFd;
use std::time::{Duration, Instant};

use anyhow::Result;
use nix::poll::{PollFd, PollFlags, ppoll};

use crate::interrupt::Interrupt;
use crate::last_reader::{Remainder, let_go, source_ends_too};
use crate::pipe_view::PipeView;
use crate::stopping::PATIENCE;

/// After Ctrl-C, `sub` may write for this long before it saves its bookmark and ends.
const TIME_FOR_SUB: Duration = PATIENCE.saturating_add(Duration::from_secs(1));

/// It ends early on Ctrl-C, so that the publisher can close its stream. Half a line is left in a pipe until the rest has come.
/// If it has had to begin a line, it takes the rest after Ctrl-C, if that comes in time. It then takes only the lines that
/// would be lost with the pipe.
pub struct Input<'a> {
    file: File,
    pipe: Option<PipeView>,
    interrupt: &'a Interrupt,
    check: &'a dyn Fn() -> Result<()>,
    on_drained: &'a dyn Fn() -> Result<()>,
    has_read: bool,
    /// How much it has read of a line that has yet to end.
    line_bytes: usize,
    most_ahead_bytes: usize,
    /// If it takes one line at a time: the lengths of those that it has seen in the pipe.
    lines_in_view: Option<VecDeque<usize>>,
    is_from_sub: Option<&'a Cell<bool>>,
    /// When it stops reading. It is set when Ctrl-C is first noticed.
    ends_at: OnceCell<Instant>,
    /// Present from then on.
    last_lines: Option<Cursor<Vec<u8>>>,
    has_dropped_any: bool,
}

impl<'a> Input<'a> {
    /// It calls `on_drained` whenever its reader has used up some input, and no more is waiting.
    pub fn standard(interrupt: &'a Interrupt, on_drained: &'a dyn Fn() -> Result<()>) -> io::Result<Self> {
        Self::new(File::from(io::stdin().as_fd().try_clone_to_owned()?), interrupt, on_drained)
    }

    fn new(file: File, interrupt: &'a Interrupt, on_drained: &'a dyn Fn() -> Result<()>) -> io::Result<Self> {
        Ok(Self {
            pipe: PipeView::of(&file)?,
            file,
            interrupt,
            check: &|| Ok(()),
            on_drained,
            has_read: false,
            line_bytes: 0,
            most_ahead_bytes: usize::MAX,
            lines_in_view: None,
            is_from_sub: None,
            ends_at: OnceCell::new(),
            last_lines: None,
            has_dropped_any: false,
        })
    }

    /// For a reader that has used up some input already, so that `on_drained` is due unless more is waiting.
    pub fn after_other_input(self) -> Self {
        Self { has_read: true, ..self }
    }

    /// It takes one line of a pipe at a time, so a reader that fails at a line leaves all later ones for its successor.
    pub fn line_by_line(self) -> Self {
        Self { lines_in_view: Some(VecDeque::new()), ..self }
    }

    /// If this is set at Ctrl-C, it reads a pipe on until `sub` has ended, so that its bookmark is at the last line read.
    pub fn outlasting_sub(self, is_from_sub: &'a Cell<bool>) -> Self {
        Self { is_from_sub: Some(is_from_sub), ..self }
    }

    pub fn is_pipe(&self) -> bool {
        self.pipe.is_some()
    }

    fn is_paced(&self) -> bool {
        self.most_ahead_bytes < usize::MAX
    }

    fn is_ending(&self) -> bool {
        let end = || {
            let reads_on = self.pipe.is_some() && !self.is_paced() && self.is_from_sub.is_some_and(Cell::get);
            Instant::now() + if reads_on { TIME_FOR_SUB } else { Duration::ZERO }
        };
        self.interrupt.is_requested() && *self.ends_at.get_or_init(end) <= Instant::now()
    }

    /// Whether Ctrl-C made it close a pipe with something in it that nobody will read.
    pub fn has_dropped_any(&self) -> bool {
        self.has_dropped_any
    }

    /// While nothing comes, it calls `check` now and then, and fails if that does.
    pub fn checking(self, check: &'a dyn Fn() -> Result<()>) -> Self {
        Self { check, ..self }
    }

    /// It reads no further past a line's end than this, or than that line is long.
    pub fn reading_ahead(self, most_ahead_bytes: usize) -> Self {
        Self { most_ahead_bytes: most_ahead_bytes.max(1), ..self }
    }

    /// How much may be read, or 0 if that is nothing after this long. It overwrites the buffer.
    fn await_input(&mut self, wait: Duration, buffer: &mut [u8]) -> io::Result<usize> {
        if let Some(pipe) = self.pipe.as_ref().filter(|_| !self.is_ending()) {
            let Some(lines) = &mut self.lines_in_view else {
                // A line that did not fit the pipe may be too long to publish, so no other is taken with its end.
                let ahead = if self.line_bytes > 0 { 1 } else { self.most_ahead_bytes };
                return pipe.await_lines(&self.file, wait, ahead, buffer);
            };
            if lines.is_empty() {
                let bytes = pipe.await_lines(&self.file, wait, self.most_ahead_bytes, buffer)?;
                lines.extend(buffer[..bytes].split_inclusive(|&byte| byte == b'\n').map(<[u8]>::len));
            }
            return Ok(lines.pop_front().unwrap_or(0));
        }
        let is_ready = ppoll(&mut [PollFd::new(self.file.as_fd(), PollFlags::POLLIN)], Some(wait.into()), None)? > 0;
        Ok(if is_ready { self.most_ahead_bytes.max(self.line_bytes) } else { 0 })
    }

    fn note_read(&mut self, bytes: usize) -> io::Result<()> {
        if std::mem::replace(&mut self.has_read, bytes > 0) && bytes == 0 {
            (self.on_drained)().map_err(io::Error::other)?;
        }
        Ok(())
    }

    /// A reader that is held to a rate is given none of them, since they would go in a burst.
    fn read_last_lines(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.last_lines.is_none() {
            let is_paced = self.is_paced();
            let is_final = !is_paced && self.pipe.is_some() && source_ends_too(&self.file)?;
            let Remainder { mut lines, is_incomplete } = let_go(&mut self.file, is_final)?;
            self.has_dropped_any = is_incomplete || (is_paced && !lines.is_empty());
            lines.retain(|_| !is_paced);
            self.last_lines = Some(Cursor::new(lines));
        }
        self.last_lines.as_mut().map_or(Ok(0), |it| it.read(buffer))
    }
}

impl Read for Input<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.line_bytes > 0 || !self.is_ending() {
            let is_ending = self.is_ending();
            let wait = if self.has_read && !is_ending { Duration::ZERO } else { Interrupt::CHECK_INTERVAL };
            match self.await_input(wait, buffer) {
                Ok(0) if is_ending => self.line_bytes = 0,
                Ok(0) if self.has_read => self.note_read(0)?,
                Ok(0) => (self.check)().map_err(io::Error::other)?,
                Ok(_) if self.is_ending() && self.line_bytes == 0 => {}
                Ok(most) => {
                    let most = if self.is_ending() { 1 } else { most };
                    let bytes = (&self.file).take(most as u64).read(buffer)?;
                    let after_newline = buffer[..bytes].iter().rev().position(|&byte| byte == b'\n');
                    self.line_bytes = after_newline.unwrap_or(self.line_bytes + bytes);
                    self.note_read(bytes)?;
                    return Ok(bytes);
                }
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        self.read_last_lines(buffer)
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
        let mut input = Input::new(file.reopen().unwrap(), &interrupt, &|| Ok(())).unwrap().reading_ahead(1);
        assert!((0..20).any(|_| input.read(&mut [0; 1 << 16]).unwrap() == 0));
    }
}

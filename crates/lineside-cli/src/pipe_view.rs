//! Looking into a pipe without taking from it, so that only whole lines are taken.
//!
//! Most sources write in blocks that end in mid-line. If a reader ended with half a line, its successor would take the other
//! half for a whole one.

use std::fs::File;
use std::io::{self, PipeReader, PipeWriter, Read};
use std::os::fd::AsFd;
use std::os::unix::fs::FileTypeExt;
use std::time::Duration;

use nix::errno::Errno;
use nix::fcntl::{FcntlArg, SpliceFFlags, fcntl, tee};
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags};

pub struct PipeView {
    /// It is no larger than the pipe, so it is full whenever that is.
    copy: (PipeReader, PipeWriter),
    /// Edge-triggered, since half a line keeps the pipe readable.
    writes: Epoll,
}

impl PipeView {
    /// It is `None` for any other kind of file.
    pub fn of(pipe: &File) -> io::Result<Option<Self>> {
        if !pipe.metadata()?.file_type().is_fifo() {
            return Ok(None);
        }
        let (copy, writes) = (io::pipe()?, Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC)?);
        let bytes = fcntl(pipe, FcntlArg::F_GETPIPE_SZ)?.min(fcntl(&copy.0, FcntlArg::F_GETPIPE_SZ)?);
        fcntl(&copy.0, FcntlArg::F_SETPIPE_SZ(bytes))?;
        writes.add(pipe, EpollEvent::new(EpollFlags::EPOLLIN | EpollFlags::EPOLLET, 0))?;
        Ok(Some(Self { copy, writes }))
    }

    /// The length of the whole lines that begin within `ahead` bytes, or 0 if there are none after this long.
    /// Half a line counts only if the rest cannot follow it into the pipe, or into the buffer, which this overwrites.
    pub fn await_lines(&self, pipe: &File, wait: Duration, ahead: usize, buffer: &mut [u8]) -> io::Result<usize> {
        let wait = PollTimeout::try_from(wait).unwrap_or(PollTimeout::MAX);
        match self.lines(pipe, ahead, buffer)? {
            0 if self.writes.wait(&mut [EpollEvent::empty()], wait)? > 0 => self.lines(pipe, ahead, buffer),
            bytes => Ok(bytes),
        }
    }

    fn lines(&self, pipe: &File, ahead: usize, buffer: &mut [u8]) -> io::Result<usize> {
        let has_ended = is_now(pipe, PollFlags::POLLHUP)?;
        let bytes = match tee(pipe, &self.copy.1, buffer.len(), SpliceFFlags::SPLICE_F_NONBLOCK) {
            Err(Errno::EAGAIN) => 0,
            outcome => outcome?,
        };
        let is_full = bytes == buffer.len() || !is_now(&self.copy.1, PollFlags::POLLOUT)?;
        (&self.copy.0).read_exact(&mut buffer[..bytes])?;
        let (near, far) = buffer[..bytes].split_at(bytes.min(ahead - 1));
        let is_newline = |&byte: &u8| byte == b'\n';
        Ok(match far.iter().position(is_newline).map(|at| near.len() + at).or(near.iter().rposition(is_newline)) {
            Some(at) => at + 1,
            None if has_ended => bytes.max(1),
            None if is_full => bytes,
            None => 0,
        })
    }
}

fn is_now(pipe: impl AsFd, state: PollFlags) -> io::Result<bool> {
    Ok(poll(&mut [PollFd::new(pipe.as_fd(), state)], PollTimeout::ZERO)? > 0)
}

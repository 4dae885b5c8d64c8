//! Looking into a pipe without taking from it, so that only whole lines are taken.
//!
//! Most sources write in blocks that end in mid-line. If a reader ended with half a line, its successor would take the other
//! half for a whole one.

use std::fs::File;
use std::io::{self, PipeReader, PipeWriter, Read};
use std::os::fd::AsFd;
use std::os::unix::fs::FileTypeExt;
use std::time::{Duration, Instant};

use nix::errno::Errno;
use nix::fcntl::{FcntlArg, SpliceFFlags, fcntl, tee};
use nix::poll::{PollFd, PollFlags, PollTimeout, poll, ppoll};

/// Half a line keeps the pipe readable, and a writer that then blocks wakes nobody. So it is looked at again after a pause.
const SHORTEST_PAUSE: Duration = Duration::from_micros(20);
const LONGEST_PAUSE: Duration = Duration::from_millis(2);

pub struct PipeView {
    /// It is no larger than the pipe, so it is full whenever that is.
    copy: (PipeReader, PipeWriter),
}

impl PipeView {
    /// It is `None` for any other kind of file.
    pub fn of(pipe: &File) -> io::Result<Option<Self>> {
        if !pipe.metadata()?.file_type().is_fifo() {
            return Ok(None);
        }
        let copy = io::pipe()?;
        let bytes = fcntl(pipe, FcntlArg::F_GETPIPE_SZ)?.min(fcntl(&copy.0, FcntlArg::F_GETPIPE_SZ)?);
        fcntl(&copy.0, FcntlArg::F_SETPIPE_SZ(bytes))?;
        Ok(Some(Self { copy }))
    }

    /// The length of the whole lines that begin within `ahead` bytes, or 0 if there are none after this long.
    /// Half a line counts only if the rest cannot follow it into the pipe, or into the buffer, which this overwrites.
    pub fn await_lines(&self, pipe: &File, wait: Duration, ahead: usize, buffer: &mut [u8]) -> io::Result<usize> {
        let began_at = Instant::now();
        if ppoll(&mut [PollFd::new(pipe.as_fd(), PollFlags::POLLIN)], Some(wait.into()), None)? == 0 {
            return Ok(0);
        }
        loop {
            let (bytes, waited) = (self.lines(pipe, ahead, buffer)?, began_at.elapsed());
            if bytes > 0 || waited >= wait {
                return Ok(bytes);
            }
            ppoll(&mut [], Some(waited.clamp(SHORTEST_PAUSE, LONGEST_PAUSE).into()), None)?;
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

pub fn is_now(pipe: impl AsFd, state: PollFlags) -> io::Result<bool> {
    Ok(poll(&mut [PollFd::new(pipe.as_fd(), state)], PollTimeout::ZERO)? > 0)
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::os::fd::OwnedFd;

    use super::*;

    #[test]
    fn a_wait_for_the_rest_of_a_line_ends_though_its_writer_blocks() {
        let (reading, mut writing) = io::pipe().unwrap();
        let (pipe, mut buffer) = (File::from(OwnedFd::from(reading)), [0; 100]);
        let view = PipeView::of(&pipe).unwrap().unwrap();
        writing.write_all(b"half").unwrap();
        assert_eq!(view.await_lines(&pipe, Duration::ZERO, 1, &mut buffer).unwrap(), 0);
        std::thread::spawn(move || {
            std::thread::sleep(Duration::from_millis(100));
            writing.write_all(&vec![b'\n'; 1 << 21])
        });
        assert_eq!(view.await_lines(&pipe, Duration::from_secs(30), 1, &mut buffer).unwrap(), 5);
    }
}

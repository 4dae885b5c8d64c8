//! Asking which of many descriptors are readable, with no allocation and no wait.

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};

use nix::errno::Errno;

/// A descriptor that has been closed since counts as readable.
#[derive(Default)]
pub(crate) struct PollSet(Vec<libc::pollfd>);

impl PollSet {
    pub(crate) fn of<'a>(fds: impl Iterator<Item = BorrowedFd<'a>>) -> Self {
        Self(fds.map(|fd| libc::pollfd { fd: fd.as_raw_fd(), events: libc::POLLIN, revents: 0 }).collect())
    }

    pub(crate) fn look(&mut self) -> io::Result<()> {
        loop {
            // SAFETY: the pointer and the length are the vector's, which is exclusively borrowed.
            match Errno::result(unsafe { libc::poll(self.0.as_mut_ptr(), self.0.len() as _, 0) }) {
                Err(Errno::EINTR) => {}
                outcome => return Ok(outcome.map(drop)?),
            }
        }
    }

    /// As of the last look.
    #[inline]
    pub(crate) fn is_readable(&self, index: usize) -> bool {
        self.0[index].revents != 0
    }
}

//! Gives up standard input without losing what its writer has already put into the pipe.
//!
//! A pipe's contents go with its last reader, though the writer takes them for delivered and may have saved a bookmark past them.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::time::{Duration, Instant};

use nix::fcntl::OFlag;
use nix::poll::PollFlags;
use rustix::io::ioctl_fionread;

use crate::pipe_view::is_now;

/// It is short, since a successor that is started at once would take a publisher that is still open for its twin.
const TIME_FOR_SOURCE: Duration = Duration::from_millis(100);

/// What was in a pipe that no successor can read.
#[derive(Default)]
pub struct Remainder {
    /// Whole lines.
    pub lines: Vec<u8>,
    /// Whether it had anything else.
    pub is_incomplete: bool,
}

/// Whether the pipe's writers have all gone, or soon do, as when one signal stops a whole pipeline.
pub fn source_ends_too(pipe: &File) -> io::Result<bool> {
    let ends_at = Instant::now() + TIME_FOR_SOURCE;
    while !is_now(pipe, PollFlags::POLLHUP)? {
        if Instant::now() >= ends_at {
            return Ok(false);
        }
        std::thread::sleep(TIME_FOR_SOURCE / 20);
    }
    Ok(true)
}

/// Closes standard input, of which `input` is a copy, so that its writer can tell that nothing more is read.
/// The remainder is empty if it is no unnamed pipe that this user may open, or if another process can still read the pipe.
/// That may be only a wrapper such as `timeout`, so it does not count if the contents are `final`.
pub fn let_go(input: &mut File, is_final: bool) -> io::Result<Remainder> {
    let path = |file: &File| format!("/proc/self/fd/{}", file.as_raw_fd());
    let nonblocking = || File::options().custom_flags(OFlag::O_NONBLOCK.bits()).clone();
    let is_unnamed_pipe = fs::read_link(path(input)).is_ok_and(|it| it.to_string_lossy().starts_with("pipe:"));
    // A writing end keeps the contents, and shows whether a reader is left.
    let Some(Ok(writer)) = is_unnamed_pipe.then(|| nonblocking().write(true).open(path(input))) else {
        return Ok(Remainder::default());
    };
    *input = File::open("/dev/null")?;
    nix::unistd::dup2_stdin(&*input)?;
    let mut lines = Vec::new();
    if !is_final && !is_now(&writer, PollFlags::POLLERR)? {
        return Ok(Remainder::default());
    }
    let waiting = ioctl_fionread(&writer)?;
    if waiting > 0 {
        nonblocking().read(true).open(path(&writer))?.take(waiting).read_to_end(&mut lines)?;
    }
    let whole = lines.iter().rposition(|&byte| byte == b'\n').map_or(0, |at| at + 1);
    let is_incomplete = whole < lines.len() || ioctl_fionread(&writer)? > 0;
    lines.truncate(whole);
    Ok(Remainder { lines, is_incomplete })
}

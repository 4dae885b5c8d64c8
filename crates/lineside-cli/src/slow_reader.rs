//! Waits for the reader of standard output. A pipe holds hundreds of lines, which grow old there in front of a slow reader.

use std::io;
use std::thread::sleep;
use std::time::{Duration, Instant};

use nix::poll::PollFlags;
use rustix::fs::{FileType, fstat};
use rustix::io::ioctl_fionread;

use crate::pipe_view::is_now;

/// Nothing wakes a writer when its pipe becomes empty, so it looks again after a pause that grows.
const SHORTEST_PAUSE: Duration = Duration::from_micros(100);
const LONGEST_PAUSE: Duration = Duration::from_millis(5);

/// Says whether all the output has been read within this time. So it has if the output is no pipe, or its reader has gone.
pub fn await_reader(wait: Duration) -> io::Result<bool> {
    let (out, began_at) = (io::stdout(), Instant::now());
    let is_pipe = FileType::from_raw_mode(fstat(&out)?.st_mode) == FileType::Fifo;
    while is_pipe && ioctl_fionread(&out)? > 0 && !is_now(&out, PollFlags::POLLERR)? {
        if began_at.elapsed() >= wait {
            return Ok(false);
        }
        sleep(began_at.elapsed().clamp(SHORTEST_PAUSE, LONGEST_PAUSE));
    }
    Ok(true)
}

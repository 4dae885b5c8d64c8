//! The TCP options that `socket2` lacks.

use std::os::fd::{AsFd, AsRawFd};
use std::time::Duration;

/// The kernel keeps each new connection to itself until it has sent something, or for about so long.
pub(crate) fn defer_accept(listener: impl AsFd, longest: Duration) {
    let (fd, seconds) = (listener.as_fd().as_raw_fd(), longest.as_secs() as libc::c_int);
    let size = size_of_val(&seconds) as libc::socklen_t;
    // SAFETY: it is given the integer's size, and keeps no pointer to it.
    unsafe { libc::setsockopt(fd, libc::IPPROTO_TCP, libc::TCP_DEFER_ACCEPT, (&raw const seconds).cast(), size) };
}

/// The connection's smoothed round trip, if the kernel has measured one.
pub(crate) fn round_trip(stream: impl AsFd) -> Option<Duration> {
    // SAFETY: a C structure of integers, valid when zeroed. The call is given its size, and keeps no pointer to it.
    let info = unsafe {
        let (mut info, mut size): (libc::tcp_info, _) = (std::mem::zeroed(), size_of::<libc::tcp_info>() as _);
        let fd = stream.as_fd().as_raw_fd();
        libc::getsockopt(fd, libc::IPPROTO_TCP, libc::TCP_INFO, (&raw mut info).cast(), &raw mut size);
        info
    };
    (info.tcpi_rtt > 0).then(|| Duration::from_micros(info.tcpi_rtt.into()))
}

//! Opening sockets and waiting on them.

use std::io;
use std::net::{SocketAddrV4, UdpSocket};
use std::os::fd::AsFd;
use std::time::Duration;

use nix::poll::{PollFd, PollFlags, ppoll};
use socket2::{Domain, Socket, Type};

/// Asks for as large a buffer as the kernel allows: it grants the lesser of this and its own limit.
pub(crate) const LARGEST_BUFFER: usize = 64 << 20;

/// A socket that never blocks.
pub(crate) fn bind(address: SocketAddrV4, receive_buffer_bytes: usize) -> io::Result<UdpSocket> {
    let socket = Socket::new(Domain::IPV4, Type::DGRAM, None)?;
    socket.set_recv_buffer_size(receive_buffer_bytes)?;
    socket.set_send_buffer_size(LARGEST_BUFFER)?;
    socket.set_nonblocking(true)?;
    socket.bind(&address.into())?;
    Ok(socket.into())
}

pub(crate) fn address_of(socket: &UdpSocket) -> io::Result<SocketAddrV4> {
    Ok(SocketAddrV4::new(
        match socket.local_addr()?.ip() {
            std::net::IpAddr::V4(ip) => ip,
            std::net::IpAddr::V6(_) => return Err(io::ErrorKind::Unsupported.into()),
        },
        socket.local_addr()?.port(),
    ))
}

/// Returns when there is something to read or the time is up, or sooner.
pub(crate) fn wait_readable(socket: &UdpSocket, timeout: Duration) {
    let _interrupted = ppoll(&mut [PollFd::new(socket.as_fd(), PollFlags::POLLIN)], Some(timeout.into()), None);
}

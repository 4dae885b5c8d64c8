//! Opening one socket of each kind.

use std::io;
use std::mem::MaybeUninit;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::sync::Once;
use std::time::Duration;

use nix::sys::socket::{setsockopt, sockopt};
use socket2::{Domain, Socket, Type};

use crate::config::DEFAULT_SOCKET_BUFFER_BYTES;
use crate::error::Doing;
use crate::ports::is_leaving;
use crate::sys::Uninherited;
use crate::transport::{BATCH, Interface, filter, spread};
use crate::{Config, Error, Ports, Result, clock, log, sys};

/// From the end of a close until its port is free.
const TIME_TO_LEAVE: Duration = Duration::from_secs(1);

pub(super) fn udp_socket() -> io::Result<Uninherited<Socket>> {
    let socket = Uninherited::new(Socket::new(Domain::IPV4, Type::DGRAM.nonblocking(), None)?);
    sys::never_fragment(&socket)?;
    Ok(socket)
}

/// `SO_REUSEPORT` shares a port only with sockets of the same user. `SO_REUSEADDR` would share it with anyone's.
pub(super) fn while_shared(sockets: [&Socket; 2], bind: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
    let share = |on| sockets.into_iter().try_for_each(|socket| Ok(setsockopt(socket, sockopt::ReusePort, &on)?));
    share(true).and_then(|()| bind()).and(share(false))
}

pub(super) fn open_receiver(port: u16, interface: &Interface) -> io::Result<Uninherited<Socket>> {
    let socket = udp_socket()?;
    socket.set_reuse_address(true)?;
    socket.set_multicast_all_v4(true)?;
    // Where filters are not to be had, `settle` says so.
    _ = socket.attach_filter(&filter::passing_all(arrival_index(&socket, interface)));
    socket.bind(&SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, port).into())?;
    Ok(socket)
}

/// The interface that a filter sees the bus's datagrams come in by. Under `ip vrf exec` that is the VRF's own.
pub(super) fn arrival_index(receiver: &Socket, interface: &Interface) -> u32 {
    sys::bound_interface(receiver).unwrap_or(interface.index)
}

/// Takes the first of the ports that is free. If none is, any other will do, unless the operator has chosen them.
pub(super) fn open_known_port(
    address: Ipv4Addr,
    ports: Option<Ports>,
    config: &Config,
) -> Result<(Uninherited<Socket>, SocketAddrV4)> {
    if let Some(ports) = ports {
        if let Some(opened) = wait_for_port(address, ports, config) {
            return Ok(opened);
        }
        if config.unicast_ports.is_some() {
            return Err(Error::bad_setting("unicast_ports", ports, format!("none of them is free at {address}")));
        }
        tracing::warn!("ports {ports} are all taken, so `peers` will not find this publisher; widen `unicast_ports`");
    }
    open_own_port(address, 0).doing("open a socket")
}

/// Waits only while a closing publisher holds one, and for no longer than a close takes.
fn wait_for_port(address: Ipv4Addr, ports: Ports, config: &Config) -> Option<(Uninherited<Socket>, SocketAddrV4)> {
    let take = || ports.iter().find_map(|port| open_own_port(address, port).ok());
    let (patience, started) = (config.close_linger.unwrap_or_default().max(config.window), clock::now());
    let mut seen_at = None;
    loop {
        if let Some(opened) = take() {
            return Some(opened);
        }
        let now = clock::now();
        if ports.iter().any(|port| is_leaving(SocketAddrV4::new(address, port))) && seen_at.replace(now).is_none() {
            log::warn(format!("waiting for a closing publisher to free one of ports {ports}; widen `unicast_ports`"));
        }
        if seen_at.is_none_or(|at| now - at > TIME_TO_LEAVE) || now - started > patience + TIME_TO_LEAVE {
            return take();
        }
        std::thread::sleep(TIME_TO_LEAVE / 50);
    }
}

pub(super) fn open_own_port(address: Ipv4Addr, port: u16) -> io::Result<(Uninherited<Socket>, SocketAddrV4)> {
    let socket = udp_socket()?;
    socket.bind(&SocketAddrV4::new(address, port).into())?;
    let bound = socket.local_addr()?.as_socket_ipv4().expect("the socket is IPv4");
    Ok((socket, bound))
}

/// Reads a batch only for who sent it.
pub(super) fn senders(socket: &Socket) -> impl Iterator<Item = SocketAddrV4> {
    let arrivals = std::iter::from_fn(|| socket.recv_from(&mut [MaybeUninit::uninit()]).ok());
    arrivals.take(BATCH).filter_map(|(_, from)| from.as_socket_ipv4())
}

/// A second socket on this process's port. Being bound to a group's address, it never gets a peer's reply.
pub(super) fn open_group_sender(group_and_port: SocketAddrV4, ttl: u8) -> io::Result<Uninherited<Socket>> {
    let socket = udp_socket()?;
    socket.set_multicast_all_v4(false)?;
    // Without this, a datagram that the host's own queue has dropped is reported as sent.
    setsockopt(&socket, sockopt::Ipv4RecvErr, &true)?;
    socket.set_multicast_ttl_v4(ttl.into())?;
    // A process on another interface may have been given the same port.
    socket.set_reuse_address(true)?;
    socket.bind(&group_and_port.into())?;
    Ok(socket)
}

/// The kernel charges up to twice as much for a full buffer.
pub(super) fn buffer_bytes_for(config: &Config) -> usize {
    match config.socket_buffer_bytes {
        DEFAULT_SOCKET_BUFFER_BYTES => DEFAULT_SOCKET_BUFFER_BYTES.min(spread::most_in_cgroup()),
        chosen => chosen,
    }
}

/// Returns the size granted for receiving.
pub(super) fn size_buffers<const N: usize>(sockets: [&Socket; N], wanted: usize) -> io::Result<usize> {
    let wanted = wanted.min(i32::MAX as usize / 2);
    for socket in sockets {
        sys::size_receive_buffer(socket, wanted)?;
        setsockopt(socket, sockopt::SndBufForce, &wanted).or_else(|_| socket.set_send_buffer_size(wanted))?;
    }
    // The kernel reports twice what it granted, the other half being for its own bookkeeping.
    let granted = sockets[0].recv_buffer_size()? / 2;
    if granted < wanted / 4 {
        static WARNED: Once = Once::new();
        WARNED.call_once(|| {
            tracing::warn!(
                "the kernel granted a socket buffer of {granted} bytes, not {wanted}, so bursts will need repair; \
                 cure: sysctl -w net.core.rmem_max={wanted} net.core.wmem_max={wanted}"
            );
        });
    }
    Ok(granted)
}

//! Sockets that learn whether another publisher's port is closed, from the ICMP error with which its host refuses a datagram.
//!
//! They are separate from the bus's own, since a socket that takes such errors also fails its next send, to any address.

use std::io::{self, IoSliceMut};
use std::net::{Ipv4Addr, SocketAddrV4, UdpSocket};
use std::os::fd::AsRawFd;
use std::time::Duration;

use lineside_proto::Instant;
use nix::libc::{ECONNREFUSED, sock_extended_err, sockaddr_in};
use nix::sys::socket::{ControlMessageOwned, MsgFlags, SockaddrIn, recvmsg, setsockopt, sockopt};

use crate::sys::Uninherited;
use crate::transport::BATCH;

/// A socket is closed this long after its last check.
const ANSWERED_WITHIN: Duration = Duration::from_secs(1);

/// A busy publisher has thousands of rounds in a second, and need not read the sockets in each.
const LOOK_EVERY: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(super) struct PortChecks {
    /// One for each LAN.
    sockets: [Option<Checker>; 2],
    /// The protocol's name for each address that has lately been checked.
    names: Vec<(SocketAddrV4, SocketAddrV4)>,
    looked_at: Instant,
    refused: Vec<SocketAddrV4>,
}

struct Checker {
    socket: Uninherited<UdpSocket>,
    address: SocketAddrV4,
    used_at: Instant,
}

impl PortChecks {
    pub(super) fn is_open(&self) -> bool {
        self.sockets.iter().any(Option::is_some)
    }

    /// The names whose ports have been found closed, or nothing if it is too soon to look again.
    pub(super) fn look(&mut self, now: Instant) -> Option<Vec<SocketAddrV4>> {
        if now - self.looked_at < LOOK_EVERY {
            return None;
        }
        self.looked_at = now;
        for slot in &mut self.sockets {
            slot.iter().for_each(|it| it.read(&mut self.refused));
            slot.take_if(|it| now - it.used_at > ANSWERED_WITHIN);
        }
        let name_of = |address| self.names.iter().find(|it| it.0 == address).map(|it| it.1);
        let closed = self.refused.drain(..).filter_map(name_of).collect();
        if !self.is_open() {
            self.names.clear();
        }
        Some(closed)
    }

    /// Sends what `wrap` makes for the socket's own address. What cannot be sent is lost, like any datagram.
    pub(super) fn send(
        &mut self,
        now: Instant,
        (lan, own): (usize, Ipv4Addr),
        (name, to): (SocketAddrV4, SocketAddrV4),
        wrap: impl FnOnce(SocketAddrV4) -> Vec<u8>,
    ) {
        let slot = &mut self.sockets[lan];
        *slot = slot.take().filter(|it| *it.address.ip() == own).or_else(|| Checker::open(now, own).ok());
        let Some(checker) = slot else { return };
        checker.used_at = now;
        checker.read(&mut self.refused);
        _ = checker.socket.send_to(&wrap(checker.address), to);
        self.names.retain(|it| it.0 != to);
        self.names.push((to, name));
    }
}

impl Checker {
    fn open(now: Instant, own: Ipv4Addr) -> io::Result<Self> {
        let socket = Uninherited::new(UdpSocket::bind((own, 0))?);
        socket.set_nonblocking(true)?;
        setsockopt(&*socket, sockopt::Ipv4RecvErr, &true)?;
        let address = SocketAddrV4::new(own, socket.local_addr()?.port());
        Ok(Self { socket, address, used_at: now })
    }

    fn read(&self, refused: &mut Vec<SocketAddrV4>) {
        let mut control = nix::cmsg_space!(sock_extended_err, sockaddr_in);
        for _ in 0..BATCH {
            let (mut byte, flags) = ([0], MsgFlags::MSG_ERRQUEUE);
            let buffers = &mut [IoSliceMut::new(&mut byte)];
            let Ok(error) = recvmsg::<SockaddrIn>(self.socket.as_raw_fd(), buffers, Some(&mut control), flags) else {
                break;
            };
            let is_refusal =
                |it| matches!(it, ControlMessageOwned::Ipv4RecvErr(it, _) if it.ee_errno == ECONNREFUSED as u32);
            if error.cmsgs().is_ok_and(|mut all| all.any(is_refusal)) {
                refused.extend(error.address.map(SocketAddrV4::from));
            }
        }
        // A publisher that was only paused answers here. Those answers would take the room that errors need.
        (0..BATCH).map_while(|_| self.socket.recv(&mut [0]).ok()).for_each(drop);
    }
}

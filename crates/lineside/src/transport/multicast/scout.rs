//! Listening for the bus on a second network, while routes leave it in doubt which is the right one.

use std::io;
use std::net::{Ipv4Addr, SocketAddrV4};

use socket2::Socket;

use super::sockets::{open_own_port, open_receiver, senders};
use crate::sys::Uninherited;
use crate::transport::joiner::{Change, Joiner};
use crate::transport::memberships::{Channel, Memberships};
use crate::transport::{Group, Interface};
use crate::{Config, sys};

pub(super) struct Scout {
    pub(super) interface: Interface,
    socket: Uninherited<Socket>,
    /// Desks speak only to a publisher that they hear, so a publisher's scout sends trials from here.
    pub(super) voice: Option<(Uninherited<Socket>, SocketAddrV4)>,
    _membership: Joiner,
}

impl Scout {
    pub(super) fn open(config: &Config, interface: Interface, is_publishers: bool) -> io::Result<Self> {
        let (addresses, mut joiner) = (config.addresses(), Joiner::new(Memberships::new(&interface, &config.sources)));
        joiner.change_soon(Change::Join(Channel { group: addresses.address(Group::CONTROL), source: None }))?;
        let voice = is_publishers.then(|| open_own_port(interface.address, 0)).transpose()?;
        if let Some((socket, _)) = &voice {
            socket.set_multicast_ttl_v4(config.ttl.into())?;
            sys::send_multicast_through(socket, &interface)?;
        }
        Ok(Self { socket: open_receiver(addresses.port, &interface)?, voice, interface, _membership: joiner })
    }

    /// Some of those that have sent to the bus's port there, or answered a trial, since the last call.
    pub(super) fn senders(&self) -> impl Iterator<Item = Ipv4Addr> {
        let all = senders(&self.socket).chain(self.voice.iter().flat_map(|it| senders(&it.0)));
        all.filter(|&from| self.voice.as_ref().is_none_or(|it| it.1 != from)).map(|from| *from.ip())
    }
}

//! Listening for the bus on a second network, while routes leave it in doubt which is the right one.

use std::io;
use std::mem::MaybeUninit;
use std::net::Ipv4Addr;

use socket2::Socket;

use super::sockets::open_receiver;
use crate::Config;
use crate::transport::joiner::{Change, Joiner};
use crate::transport::memberships::{Channel, Memberships};
use crate::transport::{BATCH, Group, Interface};

/// It sends nothing.
pub(super) struct Scout {
    pub(super) interface: Interface,
    socket: Socket,
    _membership: Joiner,
}

impl Scout {
    pub(super) fn open(config: &Config, interface: Interface) -> io::Result<Self> {
        let (addresses, mut joiner) = (config.addresses(), Joiner::new(Memberships::new(&interface, &config.sources)));
        joiner.change_soon(Change::Join(Channel { group: addresses.address(Group::CONTROL), source: None }))?;
        Ok(Self { socket: open_receiver(addresses.port, &interface)?, interface, _membership: joiner })
    }

    /// Some of those that have sent to the bus's port there since the last call.
    pub(super) fn senders(&self) -> impl Iterator<Item = Ipv4Addr> {
        let arrivals = std::iter::from_fn(|| self.socket.recv_from(&mut [MaybeUninit::uninit()]).ok());
        arrivals.take(BATCH).filter_map(|(_, from)| Some(*from.as_socket_ipv4()?.ip()))
    }
}

//! Sending batches, and noticing when the kernel refuses them.

use std::io;
use std::net::SocketAddrV4;
use std::os::fd::AsFd;
use std::time::Duration;

use socket2::Socket;

use super::Multicast;
use super::sockets::open_group_sender;
use crate::transport::{Datagram, Destination, clog};
use crate::{log, sys};

/// How long one batch may wait for this host's own network card to make room.
const SEND_PATIENCE: Duration = Duration::from_millis(5);

/// Whether the kernel refuses multicast. It is over once a whole interval between two calls to `tend` has had no refusal.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Outage {
    None,
    Seen,
    SeenEarlier,
}

impl Multicast {
    pub(super) fn send_batch(&mut self, batch: &[Datagram<'_>]) {
        if !self.has_carrier {
            self.look_for_carrier();
        }
        let classes = self.marking.classes;
        for alike in batch.chunk_by(|a, b| is_multicast(a) == is_multicast(b) && classes.dscp(a) == classes.dscp(b)) {
            self.send_alike(alike);
        }
    }

    /// Called about once a second.
    pub(super) fn tend_sending(&mut self) {
        self.look_for_carrier();
        if self.outage == Outage::SeenEarlier {
            log::info(format!("sending on {} again", self.interface.name));
        }
        self.outage = if self.outage == Outage::Seen { Outage::SeenEarlier } else { Outage::None };
    }

    /// For the rest of a batch, if knocks at hosts that are down have filled the buffer. To renew the socket now would
    /// drop the answers that have come. This one sends from the same port, and takes none.
    fn open_bypass(&self) -> Option<Socket> {
        let is_clogged = clog::has_absent_neighbour(&self.interface) && self.is_in_own_namespace();
        let shared_port = SocketAddrV4::new(self.addresses.first_group, self.local_address.port());
        let socket = is_clogged.then(|| open_group_sender(shared_port, 1).ok())??;
        socket.set_tos_v4(self.peers.tos_v4().ok()?).ok().map(|()| socket)
    }

    fn look_for_carrier(&mut self) {
        let has_carrier = sys::is_interface_running(&self.peers, &self.interface.name).unwrap_or(true);
        if std::mem::replace(&mut self.has_carrier, has_carrier) && !has_carrier {
            log::warn(format!("{} is down or has no carrier; will keep trying", self.interface.name));
        }
    }

    /// Sends datagrams of one class that are all for groups, or all for peers.
    fn send_alike(&mut self, mut rest: &[Datagram<'_>]) {
        let multicast = is_multicast(&rest[0]);
        let usual = if multicast { &self.to_groups } else { &*self.peers };
        self.marking.apply(usual, multicast, &rest[0]);
        let (mut may_wait, mut may_bypass, mut bypass) = (multicast, self.has_peers && !multicast, None);
        while !rest.is_empty() {
            let socket = bypass.as_ref().unwrap_or(usual);
            let addressed = rest.iter().map(|datagram| match datagram.to {
                Destination::Group(group) => (self.addresses.socket_address(group), datagram.bytes),
                Destination::Peer(peer) => (peer, datagram.bytes),
            });
            self.counters.send_calls += 1;
            match self.outbox.send(socket, addressed) {
                Ok(sent) if !self.has_carrier => {
                    self.counters.send_failures += sent as u64;
                    rest = &rest[sent..];
                }
                Ok(sent) => {
                    // With the interface down, what is for this host still goes, and would hide that.
                    let is_down = self.outage != Outage::None && !self.interface.address.is_loopback();
                    let is_ours =
                        |it: &&Datagram| matches!(it.to, Destination::Peer(to) if *to.ip() == self.interface.address);
                    let stayed = if is_down { rest[..sent].iter().filter(is_ours).count() } else { 0 };
                    self.counters.datagrams_sent += (sent - stayed) as u64;
                    rest = &rest[sent..];
                }
                Err(error) if error.kind() == io::ErrorKind::WouldBlock && may_wait => {
                    may_wait = false;
                    sys::wait_writable(socket.as_fd(), SEND_PATIENCE);
                }
                Err(error) if error.kind() == io::ErrorKind::WouldBlock && may_bypass => {
                    (may_bypass, bypass) = (false, self.open_bypass());
                }
                Err(error) => {
                    self.counters.send_failures += 1;
                    rest = &rest[1..];
                    if multicast && error.kind() != io::ErrorKind::WouldBlock {
                        if self.outage == Outage::None {
                            log::warn(format!("cannot send on {}: {error}; will keep trying", self.interface.name));
                        }
                        self.outage = Outage::Seen;
                    }
                }
            }
        }
    }
}

fn is_multicast(datagram: &Datagram<'_>) -> bool {
    matches!(datagram.to, Destination::Group(_))
}

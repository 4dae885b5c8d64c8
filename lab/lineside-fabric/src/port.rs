//! A process's connection to the switch on its machine.

use std::io;
use std::net::{SocketAddrV4, UdpSocket};
use std::os::fd::{AsFd, BorrowedFd};
use std::time::Duration;

use fixedbitset::FixedBitSet;
use lineside::SocketCounters;
use lineside::transport::{BATCH, Datagram, Destination, Group, Transport};
use lineside_workload::Nanos;

use crate::bundle::{self, Bundle, Inbox, Outbox, Sender};
use crate::packet::{Endpoint, Label, Packet, Reach, Recipient, host_address, wrapping_micros};
use crate::{clock, socket};

/// The fabric as a [`Transport`]. Like a real socket, it fills up and overflows while its process does not read.
pub struct Port {
    socket: UdpSocket,
    switch: SocketAddrV4,
    endpoint: Endpoint,
    groups: FixedBitSet,
    groups_changed: bool,
    outbox: Outbox,
    inbox: Inbox,
    buffer: Box<[u8]>,
    counters: SocketCounters,
    /// The most that `counters.kernel_drops` has been. That count falls again if a bundle was only late.
    overflow_drops: u64,
    tap: Option<Tap>,
}

type Tap = Box<dyn FnMut(Arrival, &[u8]) + Send>;

/// How one packet came to its process.
#[derive(Clone, Copy, Debug)]
pub struct Arrival {
    /// When its sender sent it, in microseconds of run time that wrap. `None` if a fault delayed it.
    pub sent_us: Option<u32>,
    /// How long it waited in the port's socket.
    pub waited: Duration,
    /// When it was read, by the monotonic clock.
    pub read_at: Nanos,
    /// When the batch that it was read in began, by the same clock.
    pub batch_at: Nanos,
}

impl Port {
    /// Attaches to `switch` as a process on `host`, an index into the workload's hosts.
    pub fn attach(switch: SocketAddrV4, host: usize, receive_buffer_bytes: usize) -> io::Result<Self> {
        let socket = socket::bind(SocketAddrV4::new(host_address(host), 0), receive_buffer_bytes)?;
        let endpoint = Endpoint::from_address(socket::address_of(&socket)?).ok_or(io::ErrorKind::InvalidInput)?;
        Ok(Self {
            socket,
            switch,
            endpoint,
            groups: FixedBitSet::new(),
            groups_changed: true,
            outbox: Outbox::new(Sender::Port),
            inbox: Inbox::default(),
            buffer: vec![0; 1 << 16].into(),
            counters: SocketCounters::default(),
            overflow_drops: 0,
            tap: None,
        })
    }

    /// Shows `tap` each packet, just before the process gets it.
    pub fn tap(&mut self, tap: impl FnMut(Arrival, &[u8]) + Send + 'static) {
        self.tap = Some(Box::new(tap));
    }

    fn set_membership(&mut self, group: Group, is_member: bool) -> io::Result<()> {
        // Its switches forget nobody, so they carry no beacons.
        if group == Group::BEACON {
            return Ok(());
        }
        self.groups.grow(usize::from(group.0) + 1);
        self.groups.set(group.0.into(), is_member);
        self.groups_changed = true;
        Ok(())
    }
}

impl Transport for Port {
    fn local_address(&self) -> SocketAddrV4 {
        self.endpoint.address()
    }

    fn send(&mut self, batch: &[Datagram<'_>]) {
        let sent_us = Some(wrapping_micros(clock::monotonic()));
        for datagram in batch {
            let to = match datagram.to {
                Destination::Group(Group::BEACON) => None,
                Destination::Group(group) => Some(Recipient::Group(group.0)),
                Destination::Peer(address) => Endpoint::from_address(address).map(Recipient::Process),
            };
            let Some(to) = to else { continue };
            let serial = self.counters.datagrams_sent as u32;
            let label = Label { from: self.endpoint, to, reach: Reach::Everywhere, serial, sent_us };
            self.outbox.push(Packet { label, payload: datagram.bytes });
            self.counters.datagrams_sent += 1;
        }
        let posted = self.outbox.post(|bundle| self.socket.send_to(bundle, self.switch));
        self.counters.send_calls += posted.bundles;
        self.counters.send_failures += posted.packets_unsent;
    }

    fn receive(&mut self, deliver: &mut dyn FnMut(SocketAddrV4, &[u8])) -> io::Result<usize> {
        self.receive_timed(&mut |from, bytes, _| deliver(from, bytes))
    }

    fn receive_timed(&mut self, deliver: &mut dyn FnMut(SocketAddrV4, &[u8], Duration)) -> io::Result<usize> {
        let (mut delivered, mut batch_at) = (0, None);
        while delivered < BATCH {
            self.counters.receive_calls += 1;
            let len = match self.socket.recv(&mut self.buffer) {
                Ok(len) => len,
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
                Err(error) => return Err(error),
            };
            let Some((_, Bundle::Packets(packets))) = bundle::parse(&self.buffer[..len]) else { continue };
            self.inbox.count_missing(&packets, &mut self.counters.kernel_drops);
            self.overflow_drops = self.overflow_drops.max(self.counters.kernel_drops);
            let read_at = clock::monotonic();
            let batch_at = *batch_at.get_or_insert(read_at);
            let waited = Duration::from_micros(wrapping_micros(read_at).wrapping_sub(packets.posted_us).into());
            for packet in packets {
                if let Some(tap) = &mut self.tap {
                    tap(Arrival { sent_us: packet.label.sent_us, waited, read_at, batch_at }, packet.payload);
                }
                deliver(packet.label.from.address(), packet.payload, waited);
                delivered += 1;
            }
        }
        self.counters.datagrams_received += delivered as u64;
        Ok(delivered)
    }

    fn join(&mut self, group: Group) -> io::Result<()> {
        self.set_membership(group, true)
    }

    fn leave(&mut self, group: Group) -> io::Result<()> {
        self.set_membership(group, false)
    }

    fn settle(&mut self) {
        if self.groups_changed {
            self.tend();
        }
    }

    fn tend(&mut self) {
        let list = bundle::list_groups(Sender::Port, &self.groups);
        self.groups_changed = self.socket.send_to(&list, self.switch).is_err();
    }

    fn overflow_drops(&self) -> u64 {
        self.overflow_drops
    }

    fn counters(&self) -> SocketCounters {
        SocketCounters { groups_joined: self.groups.count_ones(..) as u64, ..self.counters }
    }
}

impl AsFd for Port {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

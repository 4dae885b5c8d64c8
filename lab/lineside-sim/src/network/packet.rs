//! A datagram's bytes are kept once, however many copies of it the switches make.
//!
//! Counting references would have every core write to the same few cache lines 200 million times a simulated second.
//! Instead a copy is a plain index, and the store is swept now and then, between rounds.

use std::net::{Ipv4Addr, SocketAddrV4};

use lineside_proto::{Destination, Group, Purpose};
use lineside_workload::Network;

const FIRST_HOST: u32 = Ipv4Addr::new(10, 1, 0, 0).to_bits();

/// Sweeping more often than this would cost more than the memory it frees.
const LEAST_GARBAGE: usize = 4096;

pub(crate) fn socket_address(lan: u8, host: u16, port: u16) -> SocketAddrV4 {
    SocketAddrV4::new(Ipv4Addr::from_bits(FIRST_HOST + (u32::from(lan) << 16) + u32::from(host)), port)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Route {
    Group(Group),
    Socket { host: u16, port: u16 },
}

impl Route {
    pub fn on(lan: u8, destination: Destination) -> Self {
        match destination {
            Destination::Group(group) => Self::Group(group),
            Destination::Peer(peer) => {
                let host = u16::try_from(peer.ip().to_bits().wrapping_sub(socket_address(lan, 0, 0).ip().to_bits()));
                Self::Socket { host: host.expect("a process only learns addresses of hosts"), port: peer.port() }
            }
        }
    }
}

/// A datagram as a process sent it.
#[derive(Clone)]
pub(crate) struct Datagram {
    pub lan: u8,
    pub from: SocketAddrV4,
    pub to: Route,
    pub purpose: Purpose,
    pub bytes: Box<[u8]>,
}

impl Datagram {
    pub fn wire_bytes(&self) -> u32 {
        (self.bytes.len() + Network::WIRE_OVERHEAD_BYTES) as u32
    }
}

/// One copy of a stored datagram, with all that a switch needs to know of it.
#[derive(Clone, Copy)]
pub(crate) struct PacketCopy {
    index: u32,
    pub lan: u8,
    pub wire_bytes: u32,
    pub to: Route,
    pub purpose: Purpose,
}

#[derive(Default)]
pub(crate) struct PacketStore {
    datagrams: Vec<Option<Datagram>>,
    free: Vec<u32>,
    added_since_sweep: usize,
    copies_at_sweep: usize,
}

impl PacketStore {
    pub fn add(&mut self, datagram: Datagram) -> PacketCopy {
        let index = self.free.pop().unwrap_or_else(|| {
            self.datagrams.push(None);
            self.datagrams.len() as u32 - 1
        });
        let copy = PacketCopy {
            index,
            lan: datagram.lan,
            wire_bytes: datagram.wire_bytes(),
            to: datagram.to,
            purpose: datagram.purpose,
        };
        self.datagrams[index as usize] = Some(datagram);
        self.added_since_sweep += 1;
        copy
    }

    #[inline]
    pub fn get(&self, copy: PacketCopy) -> &Datagram {
        self.datagrams[copy.index as usize].as_ref().expect("every copy was shown to the last sweep")
    }

    /// A sweep visits every copy, so it waits longer when full socket buffers hold millions of them.
    pub fn wants_sweep(&self) -> bool {
        self.added_since_sweep > LEAST_GARBAGE.max(self.copies_at_sweep / 16).max(self.datagrams.len() / 4)
    }

    /// Forgets every datagram but those of `copies`.
    pub fn sweep<'a>(&mut self, copies: impl Iterator<Item = &'a PacketCopy>) {
        let mut in_use = vec![false; self.datagrams.len()];
        self.copies_at_sweep = copies.map(|copy| in_use[copy.index as usize] = true).count();
        self.added_since_sweep = 0;
        self.free.clear();
        self.free.extend((0..in_use.len() as u32).rev().filter(|&index| !in_use[index as usize]));
        for &index in &self.free {
            self.datagrams[index as usize] = None;
        }
    }
}

//! A process's two sockets, one for multicast and one of its own, and the packets on their way to them.

use std::collections::VecDeque;

use lineside_proto::{Group, Membership};
use lineside_workload::Nanos;

use crate::network::{PacketCopy, Route};
use crate::time::Agenda;

pub(super) struct Sockets {
    pub arriving: Agenda<PacketCopy>,
    /// None while the process is dead.
    port: Option<u16>,
    /// Indexed by group.
    joined: Vec<bool>,
    /// Multicast, then unicast.
    pub buffers: [Buffer; 2],
    capacity_bytes: usize,
    pub overflowed: u64,
}

#[derive(Default)]
pub(super) struct Buffer {
    packets: VecDeque<PacketCopy>,
    bytes: usize,
}

impl Buffer {
    #[inline]
    pub fn read(&mut self) -> Option<PacketCopy> {
        self.packets.pop_front().inspect(|copy| self.bytes -= copy.wire_bytes as usize)
    }
}

impl Sockets {
    pub fn new(capacity_bytes: usize) -> Self {
        let (arriving, buffers) = Default::default();
        Self { arriving, port: None, joined: Vec::new(), buffers, capacity_bytes, overflowed: 0 }
    }

    pub fn open(&mut self, port: u16) {
        self.port = Some(port);
    }

    /// Returns the groups that the kernel leaves on the process's behalf.
    pub fn close(&mut self) -> impl Iterator<Item = Group> + use<> {
        self.port = None;
        self.buffers = Default::default();
        (0..=u16::MAX)
            .zip(std::mem::take(&mut self.joined))
            .filter_map(|(group, joined)| joined.then_some(Group(group)))
    }

    /// The kernel's filter changes at once, unlike the switch's.
    pub fn change(&mut self, membership: Membership) {
        let (group, joins) = match membership {
            Membership::Join(group) => (usize::from(group.0), true),
            Membership::Leave(group) => (usize::from(group.0), false),
        };
        if self.joined.len() <= group {
            self.joined.resize(group + 1, false);
        }
        assert!(self.joined[group] != joins, "{membership:?} twice over, which a kernel refuses");
        self.joined[group] = joins;
    }

    /// Puts what arrives before `limit` into the buffers, as far as it is wanted and fits.
    #[inline]
    pub fn admit(&mut self, limit: Nanos) {
        while let Some((_, copy)) = self.arriving.pop_before(limit) {
            let buffer = match copy.to {
                Route::Group(group) if self.joined.get(usize::from(group.0)) == Some(&true) => &mut self.buffers[0],
                Route::Socket { port, .. } if self.port == Some(port) => &mut self.buffers[1],
                _ => continue,
            };
            if buffer.bytes + copy.wire_bytes as usize > self.capacity_bytes {
                self.overflowed += 1;
            } else {
                buffer.bytes += copy.wire_bytes as usize;
                buffer.packets.push_back(copy);
            }
        }
    }

    #[inline]
    pub fn is_readable(&self) -> bool {
        self.buffers[0].bytes + self.buffers[1].bytes > 0
    }

    pub fn copies(&self) -> impl Iterator<Item = &PacketCopy> {
        self.arriving.items().chain(self.buffers.iter().flat_map(|buffer| &buffer.packets))
    }
}

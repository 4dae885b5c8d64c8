//! A process's two sockets on each LAN, one for multicast and one of its own, and the packets on their way to them.

use std::collections::VecDeque;

use lineside_proto::{Group, Membership};
use lineside_workload::{Nanos, Network};

use super::spool::Spool;
use crate::network::{PacketCopy, Route};
use crate::time::Agenda;

pub(super) struct Sockets {
    pub arriving: Agenda<PacketCopy>,
    /// None while the process is dead.
    port: Option<u16>,
    /// Indexed by group.
    joined: Vec<bool>,
    /// Multicast, then unicast, of each LAN.
    pub buffers: [Buffer; 4],
    pub spool: Spool,
    capacity_bytes: usize,
    counts_as_kernel: bool,
    pub overflowed: u64,
    overflow_taken: u64,
}

#[derive(Default)]
pub(super) struct Buffer {
    /// Each with the room that it takes, and when it came.
    packets: VecDeque<(PacketCopy, u32, Nanos)>,
    bytes: usize,
}

impl Buffer {
    #[inline]
    pub fn read(&mut self) -> Option<(PacketCopy, Nanos)> {
        let (copy, room, came_at) = self.packets.pop_front()?;
        self.bytes -= room as usize;
        Some((copy, came_at))
    }
}

/// Linux charges a socket for all that it allocated for a packet: a descriptor, and a block of one of a few sizes for
/// the bytes, their headers and its own notes. These are the steps that `SO_MEMINFO` shows on the loopback device.
fn true_size(wire_bytes: u32) -> u32 {
    const DESCRIPTOR: u32 = 256;
    const HEADERS_AND_NOTES: u32 = 379;
    const SMALL_BLOCK: u32 = 576;
    let needed = wire_bytes - Network::WIRE_OVERHEAD_BYTES as u32 + HEADERS_AND_NOTES;
    DESCRIPTOR + if needed <= SMALL_BLOCK { SMALL_BLOCK } else { needed.next_power_of_two() }
}

impl Sockets {
    pub fn new(capacity_bytes: usize, counts_as_kernel: bool) -> Self {
        let (arriving, buffers) = Default::default();
        Self {
            arriving,
            port: None,
            joined: Vec::new(),
            buffers,
            spool: Spool::default(),
            capacity_bytes,
            counts_as_kernel,
            overflowed: 0,
            overflow_taken: 0,
        }
    }

    pub fn open(&mut self, port: u16) {
        (self.port, self.overflow_taken) = (Some(port), self.overflowed);
    }

    /// Returns the groups that the kernel leaves on the process's behalf.
    pub fn close(&mut self) -> impl Iterator<Item = Group> + use<> {
        self.port = None;
        (self.buffers, self.spool) = Default::default();
        (0..=u16::MAX)
            .zip(std::mem::take(&mut self.joined))
            .filter_map(|(group, joined)| joined.then_some(Group(group)))
    }

    /// The kernel's filter changes at once, unlike the switch's.
    pub fn change(&mut self, membership: Membership) {
        let (group, joins) = match membership {
            Membership::Join(group) => (usize::from(group.0), true),
            Membership::Leave(group) | Membership::StepOut(group) => (usize::from(group.0), false),
            Membership::Remind(..) => return,
            Membership::JoinSource(..) | Membership::LeaveSource(..) => unreachable!("the bus is for any source"),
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
        while let Some((at, copy)) = self.arriving.pop_before(limit) {
            let socket = match copy.to {
                Route::Group(group) if self.joined.get(usize::from(group.0)) == Some(&true) => 0,
                Route::Socket { port, .. } if self.port == Some(port) => 1,
                _ => continue,
            };
            let buffer = &mut self.buffers[2 * usize::from(copy.lan) + socket];
            let room = if self.counts_as_kernel { true_size(copy.wire_bytes) } else { copy.wire_bytes };
            if buffer.bytes + room as usize > self.capacity_bytes {
                self.overflowed += 1;
            } else {
                buffer.bytes += room as usize;
                buffer.packets.push_back((copy, room, at));
            }
        }
    }

    /// How many packets have found no room since the last call.
    #[inline]
    pub fn take_overflow(&mut self) -> u64 {
        self.overflowed - std::mem::replace(&mut self.overflow_taken, self.overflowed)
    }

    #[inline]
    pub fn is_readable(&self) -> bool {
        self.buffers.iter().any(|it| it.bytes > 0) || !self.spool.packets.is_empty()
    }

    pub fn copies(&self) -> impl Iterator<Item = &PacketCopy> {
        let waiting = self.buffers.iter().flat_map(|buffer| &buffer.packets).map(|(copy, ..)| copy);
        self.arriving.items().chain(waiting).chain(self.spool.packets.iter().map(|(copy, _)| copy))
    }
}

//! Reading batches from the sockets that receive, and counting what the kernel dropped.

use std::io;
use std::net::SocketAddrV4;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::time::Duration;

use lineside_proto::SharedBuffer;
use nix::sys::socket::{setsockopt, sockopt};

use super::Multicast;
use super::beacons::unlabelled;
use crate::sys::Train;
use crate::transport::coalescing::Coalescing;
use crate::transport::joiner::Change;
use crate::transport::merge::Merger;
use crate::transport::spread::Spread;
use crate::transport::{BATCH, Place, Read, SocketCounters, Transport};
use crate::{clock, log, sys};

type Deliver<'a> = dyn FnMut(SocketAddrV4, &[u8], &Read<'_>) + 'a;

/// The places of the two sockets, wherever there is something for each.
const FROM_GROUPS: usize = 0;
const FROM_PEERS: usize = 1;

const OVERSIZE: &str = "dropping datagrams that are longer than this process's `max_datagram`, and their messages; \
                        give it one value on every host";

impl Multicast {
    /// Returns how many datagrams there were, but [`BATCH`] or more only if more may be waiting.
    pub(super) fn receive_batch(&mut self, deliver: &mut Deliver<'_>) -> io::Result<usize> {
        let [of_groups, of_peers] = std::mem::replace(&mut self.worth_reading, [true; 2]);
        let from_groups = if of_groups { self.read_socket(FROM_GROUPS, deliver)? } else { 0 };
        let from_peers = if of_peers { self.read_socket(FROM_PEERS, deliver)? } else { 0 };
        if from_peers > 0 || (from_groups > 0 && !self.is_publishers) {
            self.follower.note_use();
        }
        if self.coalescing.is_due() {
            self.inbox.make_room_for_trains();
            let outcome = setsockopt(&*self.from_groups, sockopt::UdpGroSegment, &true);
            self.coalescing = if outcome.is_ok() { Coalescing::On } else { Coalescing::Never };
        }
        // Here, so that the old socket takes no unread request with it.
        if from_peers < BATCH && self.clog.is_in(&self.peers) {
            self.unclog();
        }
        let most = if from_groups.max(from_peers) < BATCH { BATCH - 1 } else { usize::MAX };
        Ok(most.min(from_groups + from_peers))
    }

    /// The same for one socket, or for all that receive groups.
    fn read_socket(&mut self, index: usize, deliver: &mut Deliver<'_>) -> io::Result<usize> {
        let is_coalesced = index == FROM_GROUPS && matches!(self.coalescing, Coalescing::On);
        let mut datagrams = 0;
        let mut unpack = |train: Train<'_>, at, buffer: Option<&SharedBuffer>, is_coalesced| {
            if index == FROM_GROUPS {
                self.coalescing.note(at, &train);
            }
            let place = if is_coalesced { Place::Head } else { Place::Alone };
            let (mut how, mut count) = (Read { at, waited: train.waited, place, buffer }, 0);
            for bytes in train.datagrams() {
                count += 1;
                if train.is_too_long {
                    self.counters.dropped_oversize += 1;
                    if self.counters.dropped_oversize == 1 {
                        log::warn(OVERSIZE.to_owned());
                    }
                    continue;
                }
                let Some(bytes) = unlabelled(bytes, self.addresses.first_group) else { continue };
                let Some(bytes) = self.parcels.open(train.from, self.local_address, bytes) else { continue };
                if how.place != Place::Follower {
                    self.follower.hear(*train.from.ip());
                    self.fresh_port.hear(train.from);
                }
                deliver(train.from, bytes, &how);
                how.place = Place::Follower;
            }
            self.counters.datagrams_received += count as u64;
            self.counters.datagrams_coalesced += count as u64 - 1;
            count
        };
        let mut is_drained = false;
        if let Some(merger) = self.merger.as_mut().filter(|_| index == FROM_GROUPS) {
            merger.wants_trains = is_coalesced;
            datagrams = merger.receive(|it| unpack(it.train, it.at, it.buffer, it.is_coalesced))?;
            self.counters.receive_calls += std::mem::take(&mut merger.reads);
        } else {
            let (socket, mut packets) = ([&*self.from_groups, &self.peers][index], 0);
            while datagrams < BATCH && !is_drained {
                self.counters.receive_calls += 1;
                let Some(read) = self.inbox.receive(socket)? else { break };
                (is_drained, packets) = (!read.is_full, packets + read.trains.len());
                datagrams += read.trains.map(|train| unpack(train, read.at, read.buffer, is_coalesced)).sum::<usize>();
            }
            if !is_drained && datagrams >= BATCH {
                self.overflow[index].note_full_batch(socket, datagrams, packets);
            }
        }
        if let Some(demand) = self.demand.as_mut().filter(|_| index == FROM_GROUPS) {
            demand.datagrams += datagrams;
        }
        Ok(if is_drained { datagrams.min(BATCH - 1) } else { datagrams })
    }

    /// What is readable when something has come from a group.
    pub(super) fn group_arrivals(&self) -> BorrowedFd<'_> {
        if self.merger.is_some() { self.readable.0.as_fd() } else { self.from_groups.as_fd() }
    }

    pub(super) fn wait_readable(&mut self, timeout: Duration) -> io::Result<()> {
        self.worth_reading = sys::wait_readable([self.group_arrivals(), self.peers.as_fd()], timeout)?;
        Ok(())
    }

    /// Called about once a second.
    pub(super) fn tend_receiving(&mut self) {
        self.inbox.tend();
        self.overflow[FROM_PEERS].sample(&self.peers);
        match &mut self.merger {
            Some(merger) => merger.tend(),
            None => self.overflow[FROM_GROUPS].sample(&self.from_groups),
        }
        if let Some(merger) = self.merger.take_if(|it| self.joiner.is_idle() && it.is_idle()) {
            self.counters.kernel_drops += merger.kernel_drops();
            self.overflow[FROM_GROUPS] = merger.into_overflow();
        }
        let groups = self.joiner.held() as usize;
        if let Some(sockets) = self.demand.as_mut().and_then(|it| it.review(clock::now(), groups)) {
            // One socket still receives everything.
            _ = self.spread_over(sockets);
        }
    }

    /// Has the groups received by so many sockets, or more if they need them, as soon as the kernel allows.
    pub(super) fn spread_over(&mut self, sockets: usize) -> io::Result<()> {
        if let (None, Some(demand), 2..) = (&self.merger, &self.demand, sockets) {
            let spread = Spread::new(self.addresses.port, demand.buffers, &self.from_groups, &self.readable)?;
            let usual = (&self.from_groups, std::mem::take(&mut self.overflow[FROM_GROUPS]));
            self.merger = Some(Merger::new(spread.into(), usual, self.inbox.longest_datagram()));
        }
        let Some(merger) = &self.merger else { return Ok(()) };
        self.joiner.change_soon(Change::Rearrange((sockets > 1).then(|| (Arc::clone(&merger.spread), sockets))))
    }

    /// Adds what the kernel counts of the sockets.
    pub(super) fn receive_counters(&self) -> SocketCounters {
        let buffers = [&*self.from_groups, &self.peers].into_iter().flat_map(|it| sys::receive_buffer(it));
        let drops = buffers.map(|it| u64::from(it.drops)).chain(self.merger.as_ref().map(Merger::kernel_drops));
        SocketCounters {
            kernel_drops: self.counters.kernel_drops + drops.sum::<u64>(),
            overflow_drops: self.overflow_drops(),
            ..self.counters
        }
    }
}

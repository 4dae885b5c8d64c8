//! Reading batches from the two sockets that receive, and counting what the kernel dropped.

use std::io;
use std::net::SocketAddrV4;
use std::os::fd::AsFd;
use std::time::Duration;

use nix::sys::socket::{setsockopt, sockopt};

use super::Multicast;
use super::beacons::unlabelled;
use crate::transport::coalescing::Coalescing;
use crate::transport::{BATCH, Place, Read, SocketCounters};
use crate::{log, sys};

/// The places of the two sockets, wherever there is something for each.
const FROM_GROUPS: usize = 0;
const FROM_PEERS: usize = 1;

const OVERSIZE: &str = "dropping datagrams that are longer than this process's `max_datagram`, and their messages; \
                        give it one value on every host";

impl Multicast {
    /// Returns how many datagrams there were, but [`BATCH`] or more only if more may be waiting.
    pub(super) fn receive_batch(
        &mut self,
        deliver: &mut dyn FnMut(SocketAddrV4, &[u8], &Read<'_>),
    ) -> io::Result<usize> {
        let [of_groups, of_peers] = std::mem::replace(&mut self.worth_reading, [true; 2]);
        let from_groups = if of_groups { self.read_socket(FROM_GROUPS, deliver)? } else { 0 };
        let from_peers = if of_peers { self.read_socket(FROM_PEERS, deliver)? } else { 0 };
        if from_peers > 0 || (from_groups > 0 && !self.is_publishers) {
            self.follower.note_use();
        }
        if self.coalescing.is_due() && !lineside_proto::off(b'G') {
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

    /// The same for one socket.
    fn read_socket(
        &mut self,
        index: usize,
        deliver: &mut dyn FnMut(SocketAddrV4, &[u8], &Read<'_>),
    ) -> io::Result<usize> {
        let socket = [&*self.from_groups, &self.peers][index];
        let is_coalesced = index == FROM_GROUPS && matches!(self.coalescing, Coalescing::On);
        let (mut datagrams, mut packets, mut is_drained) = (0, 0, false);
        while datagrams < BATCH && !is_drained {
            self.counters.receive_calls += 1;
            let Some(read) = self.inbox.receive(socket)? else { break };
            is_drained = !read.is_full;
            for train in read.trains {
                packets += 1;
                if index == FROM_GROUPS {
                    self.coalescing.note(read.at, &train);
                }
                let place = if is_coalesced { Place::Head } else { Place::Alone };
                let mut how = Read { at: read.at, waited: train.waited, place, buffer: read.buffer.filter(|_| !lineside_proto::off(b'S')) };
                for bytes in train.datagrams() {
                    datagrams += 1;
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
            }
        }
        self.counters.datagrams_received += datagrams as u64;
        self.counters.datagrams_coalesced += (datagrams - packets) as u64;
        if is_drained || datagrams < BATCH {
            return Ok(datagrams.min(BATCH - 1));
        }
        self.overflow[index].note_full_batch(socket, datagrams, packets);
        Ok(datagrams)
    }

    pub(super) fn wait_readable(&mut self, timeout: Duration) -> io::Result<()> {
        self.worth_reading = sys::wait_readable([self.from_groups.as_fd(), self.peers.as_fd()], timeout)?;
        Ok(())
    }

    /// Called about once a second.
    pub(super) fn tend_receiving(&mut self) {
        self.inbox.tend();
        self.overflow.iter_mut().zip([&*self.from_groups, &self.peers]).for_each(|(it, socket)| it.sample(socket));
    }

    /// Adds what the kernel counts of the two sockets.
    pub(super) fn receive_counters(&self) -> SocketCounters {
        let buffers = [&*self.from_groups, &self.peers].into_iter().flat_map(|it| sys::receive_buffer(it));
        SocketCounters {
            kernel_drops: self.counters.kernel_drops + buffers.map(|it| u64::from(it.drops)).sum::<u64>(),
            overflow_drops: self.overflow.iter().map(|it| it.drops).sum(),
            ..self.counters
        }
    }
}

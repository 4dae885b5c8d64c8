//! Reading batches from the two sockets that receive, and counting what the kernel dropped.

use std::io;
use std::net::SocketAddrV4;
use std::os::fd::AsFd;
use std::time::Duration;

use super::Multicast;
use super::beacons::unlabelled;
use crate::transport::{BATCH, SocketCounters};
use crate::{log, sys};

const OVERSIZE: &str = "dropping datagrams that are longer than this process's `max_datagram`, and their messages; \
                        give it one value on every host";

impl Multicast {
    pub(super) fn receive_batch(
        &mut self,
        deliver: &mut dyn FnMut(SocketAddrV4, &[u8], Duration),
    ) -> io::Result<usize> {
        let worth_reading = std::mem::replace(&mut self.worth_reading, [true; 2]);
        let (mut count, mut peers_are_read) = (0, true);
        let sockets = [&*self.from_groups, &self.peers].into_iter().zip(&mut self.overflow);
        for ((socket, overflow), _) in sockets.zip(worth_reading).filter(|it| it.1) {
            let before = count;
            self.counters.receive_calls += 1;
            for arrival in self.inbox.receive(socket, BATCH)? {
                count += 1;
                match arrival {
                    Some((from, bytes, waited)) => {
                        let Some(bytes) = unlabelled(bytes, self.addresses.first_group) else { continue };
                        let Some(bytes) = self.parcels.open(from, self.local_address, bytes) else { continue };
                        self.follower.hear(*from.ip());
                        self.fresh_port.hear(from);
                        deliver(from, bytes, waited);
                    }
                    None => {
                        self.counters.dropped_oversize += 1;
                        if self.counters.dropped_oversize == 1 {
                            log::warn(OVERSIZE.to_owned());
                        }
                    }
                }
            }
            if count > before && (!self.is_publishers || std::ptr::eq(socket, &self.peers)) {
                self.follower.note_use();
            }
            if count - before >= BATCH {
                overflow.sample(socket);
                peers_are_read &= !std::ptr::eq(socket, &self.peers);
            }
        }
        self.counters.datagrams_received += count as u64;
        // Here, so that the old socket takes no unread request with it.
        if peers_are_read && self.clog.is_in(&self.peers) {
            self.unclog();
        }
        Ok(count)
    }

    pub(super) fn wait_readable(&mut self, timeout: Duration) -> io::Result<()> {
        self.worth_reading = sys::wait_readable([self.from_groups.as_fd(), self.peers.as_fd()], timeout)?;
        Ok(())
    }

    /// Called about once a second.
    pub(super) fn tend_receiving(&mut self) {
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

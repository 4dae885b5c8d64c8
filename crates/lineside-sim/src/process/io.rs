//! The part of a driver that publishers and subscribers have in common: moving datagrams, and paying for it.

use std::cell::RefCell;
use std::net::SocketAddrV4;

use lineside_check::Usage;
use lineside_proto::{Instant, Membership, Publisher, Purpose, Subscriber, Transmit};
use lineside_workload::Nanos;

use super::cpu::Cpu;
use super::sockets::Sockets;
use crate::network::{Datagram, PacketStore};
use crate::time::Agenda;
use crate::traffic::checker_purpose;

/// How many packets a driver reads from one socket, or sends, before it turns to other work.
pub(super) const BATCH: usize = 64;

thread_local! {
    /// Shared by all the processes that a thread runs, to keep it in the cache.
    static SEND_BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; 1 << 16]);
}

/// What a host's processes have handed to its kernel.
#[derive(Default)]
pub(crate) struct Outbox {
    pub datagrams: Agenda<Datagram>,
    pub memberships: Vec<(Nanos, Membership)>,
}

/// Either end of the protocol.
pub(super) trait Endpoint {
    fn handle_datagram(&mut self, now: Instant, from: SocketAddrV4, bytes: &[u8]);
    fn poll_transmit(&mut self, now: Instant, buffer: &mut [u8]) -> Option<Transmit>;
    fn coded_bytes(&self) -> u64;
}

macro_rules! impl_endpoint {
    ($end:ty) => {
        impl Endpoint for $end {
            #[inline]
            fn handle_datagram(&mut self, now: Instant, from: SocketAddrV4, bytes: &[u8]) {
                <$end>::handle_datagram(self, now, from, bytes);
            }

            #[inline]
            fn poll_transmit(&mut self, now: Instant, buffer: &mut [u8]) -> Option<Transmit> {
                <$end>::poll_transmit(self, now, buffer)
            }

            #[inline]
            fn coded_bytes(&self) -> u64 {
                self.counters().coded_bytes
            }
        }
    };
}
impl_endpoint!(Publisher);
impl_endpoint!(Subscriber);

/// What a process can reach during one turn of its loop.
pub(super) struct Io<'a> {
    pub cpu: &'a mut Cpu,
    pub sockets: &'a mut Sockets,
    pub usage: &'a mut Usage,
    pub store: &'a PacketStore,
    pub outbox: &'a mut Outbox,
    pub address: SocketAddrV4,
    /// When a fault starts or ends. The turn is cut short there.
    pub interrupt: Nanos,
}

impl Io<'_> {
    #[inline]
    pub fn may_go_on(&self) -> bool {
        self.cpu.now < self.interrupt
    }

    /// Reads a batch from each socket, and shows each NAK to `on_nak`. Says whether that emptied them.
    #[inline]
    pub fn receive(&mut self, endpoint: &mut impl Endpoint, mut on_nak: impl FnMut(&[u8])) -> bool {
        for socket in 0..self.sockets.buffers.len() {
            for _ in 0..BATCH {
                if !self.may_go_on() {
                    return false;
                }
                let Some(copy) = self.sockets.buffers[socket].read() else { break };
                let datagram = self.store.get(copy);
                self.cpu.charge(self.cpu.receive);
                if copy.purpose == Purpose::Nak {
                    self.usage.heard_naks(self.cpu.now, 1);
                    on_nak(&datagram.bytes);
                }
                endpoint.handle_datagram(self.cpu.instant(), datagram.from, &datagram.bytes);
                self.cpu.charge_coding(endpoint.coded_bytes());
            }
        }
        !self.sockets.is_readable()
    }

    /// Sends one packet, if there is one to send.
    #[inline]
    pub fn transmit(&mut self, endpoint: &mut impl Endpoint) -> bool {
        let datagram = SEND_BUFFER.with_borrow_mut(|buffer| {
            let Transmit { to, len, purpose } = endpoint.poll_transmit(self.cpu.instant(), buffer)?;
            Some(Datagram { from: self.address, to: to.into(), purpose, bytes: buffer[..len].into() })
        });
        self.cpu.charge_coding(endpoint.coded_bytes());
        let Some(datagram) = datagram else { return false };
        self.cpu.charge(self.cpu.send);
        self.usage.sent(self.cpu.now, checker_purpose(datagram.purpose), 1, datagram.wire_bytes().into());
        self.outbox.datagrams.add(self.cpu.now, datagram);
        true
    }

    pub fn change_membership(&mut self, membership: Membership) {
        self.sockets.change(membership);
        // Never after a crash, at which the kernel leaves every group.
        self.outbox.memberships.push((self.cpu.now.min(self.interrupt), membership));
    }
}

//! The part of a driver that publishers and subscribers have in common: moving datagrams, and paying for it.

use std::cell::RefCell;
use std::net::SocketAddrV4;
use std::time::Duration;

use lineside_check::Usage;
use lineside_proto::lans::Lans;
use lineside_proto::{Destination, Instant, Membership, Publisher, Purpose, Spooling, Subscriber, Transmit};
use lineside_workload::Nanos;

use super::cpu::Cpu;
use super::sockets::Sockets;
use super::spool::is_answer;
use crate::network::{Datagram, PacketCopy, PacketStore, Route, socket_address};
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
    fn handle_datagram(&mut self, now: Instant, waited: Duration, from: SocketAddrV4, bytes: &[u8]);
    fn poll_transmit(&mut self, now: Instant, buffer: &mut [u8]) -> Option<Transmit>;
    fn coded_bytes(&self) -> u64;
    fn should_read_ahead(&self) -> bool;
}

macro_rules! impl_endpoint {
    ($end:ty, $handle:expr, $should_read_ahead:expr) => {
        impl Endpoint for $end {
            #[inline]
            fn handle_datagram(&mut self, now: Instant, waited: Duration, from: SocketAddrV4, bytes: &[u8]) {
                $handle(self, now, waited, from, bytes);
            }

            #[inline]
            fn poll_transmit(&mut self, now: Instant, buffer: &mut [u8]) -> Option<Transmit> {
                <$end>::poll_transmit(self, now, buffer)
            }

            #[inline]
            fn coded_bytes(&self) -> u64 {
                self.counters().coded_bytes
            }

            #[inline]
            fn should_read_ahead(&self) -> bool {
                $should_read_ahead(self)
            }
        }
    };
}
impl_endpoint!(Publisher, Publisher::handle_waiting_datagram, |_| false);
impl_endpoint!(Subscriber, Subscriber::handle_waiting_datagram, Subscriber::should_read_ahead);

/// What a process can reach during one turn of its loop.
pub(super) struct Io<'a> {
    pub cpu: &'a mut Cpu,
    pub sockets: &'a mut Sockets,
    pub usage: &'a mut Usage,
    pub store: &'a PacketStore,
    pub outbox: &'a mut Outbox,
    /// Present on two LANs.
    pub lans: Option<&'a mut Lans>,
    pub host: u16,
    pub port: u16,
    /// When a fault starts or ends. The turn is cut short there.
    pub interrupt: Nanos,
}

impl Io<'_> {
    #[inline]
    pub fn may_go_on(&self) -> bool {
        self.cpu.now < self.interrupt
    }

    /// Handles a batch from each socket, and shows each NAK to `on_nak`. Says whether that left nothing.
    ///
    /// A desk that has left something then reads ahead. Each batch of that takes a turn, so that more can arrive meanwhile.
    #[inline]
    pub fn receive(&mut self, endpoint: &mut impl Endpoint, mut on_nak: impl FnMut(&[u8])) -> bool {
        let (began_at, sockets) = (self.cpu.instant(), if self.lans.is_some() { 4 } else { 2 });
        let spool = &self.sockets.spool;
        let has_room = endpoint.should_read_ahead() && spool.has_room(self.cpu.now, 4 * BATCH);
        let reads_ahead = !spool.packets.is_empty() || (spool.batches_read > 0 && has_room);
        let mut count = 0;
        for socket in (0..sockets).filter(|_| has_room || !reads_ahead) {
            for _ in 0..BATCH {
                if !self.may_go_on() {
                    return false;
                }
                let Some((copy, came_at)) = self.sockets.buffers[socket].read() else { break };
                count += 1;
                if reads_ahead && !is_answer(copy) {
                    self.cpu.charge(self.cpu.read);
                    self.sockets.spool.packets.push_back((copy, came_at));
                } else {
                    self.handle((copy, came_at), self.cpu.receive, endpoint, &mut on_nak);
                }
            }
        }
        if count >= BATCH && self.sockets.spool.batches_read < Spooling::MOST_BATCHES {
            self.sockets.spool.batches_read += 1;
        } else {
            self.sockets.spool.batches_read = 0;
            for _ in 0..BATCH {
                if !self.may_go_on() {
                    return false;
                }
                let Some(packet) = self.sockets.spool.packets.pop_front() else { break };
                self.handle(packet, self.cpu.receive - self.cpu.read, endpoint, &mut on_nak);
            }
        }
        let is_drained = !self.sockets.is_readable();
        self.sockets.spool.is_behind = !is_drained;
        if is_drained {
            self.sockets.spool.batches_read = 0;
        }
        if let Some(lans) = &mut self.lans {
            lans.end_read(began_at, is_drained);
            hand_over_held(self.cpu.instant(), lans, endpoint);
        }
        is_drained
    }

    #[inline]
    fn handle(
        &mut self,
        (copy, came_at): (PacketCopy, Nanos),
        cost: Nanos,
        endpoint: &mut impl Endpoint,
        on_nak: &mut impl FnMut(&[u8]),
    ) {
        let datagram = self.store.get(copy);
        let is_nak = copy.purpose == Purpose::Nak;
        self.cpu.charge(if is_nak { cost + self.cpu.nak } else { cost });
        let mut hear_nak = |nak| {
            self.usage.heard_naks(self.cpu.now, 1);
            on_nak(nak);
        };
        let now = self.cpu.instant();
        let waited = Duration::from_nanos((self.cpu.now - came_at) as u64);
        // The library tells the protocol of every wait. Here only a process that is behind is told.
        let told_wait = if self.sockets.spool.is_behind { waited } else { Duration::ZERO };
        if let Some(lans) = &mut self.lans {
            if let Some(arrival) = lans.screen(now - waited, copy.lan.into(), datagram.from, &datagram.bytes) {
                is_nak.then(|| hear_nak(arrival.contents));
                if lans.admit(now, &arrival, arrival.contents) {
                    endpoint.handle_datagram(now, told_wait, arrival.from, arrival.contents);
                }
            }
            hand_over_held(now, lans, endpoint);
        } else {
            is_nak.then(|| hear_nak(&datagram.bytes));
            endpoint.handle_datagram(now, told_wait, datagram.from, &datagram.bytes);
        }
        self.cpu.charge_coding(endpoint.coded_bytes());
    }

    /// Sends one packet, if there is one to send.
    #[inline]
    pub fn transmit(&mut self, endpoint: &mut impl Endpoint) -> bool {
        SEND_BUFFER.with_borrow_mut(|buffer| {
            let transmit = endpoint.poll_transmit(self.cpu.instant(), buffer);
            self.cpu.charge_coding(endpoint.coded_bytes());
            transmit.inspect(|it| self.send(it, buffer)).is_some()
        })
    }

    /// On two LANs, judges the paths if that is due, and says whether it was.
    #[inline]
    pub fn supervise(&mut self) -> bool {
        let Some(lans) = &mut self.lans else { return false };
        let has_judged = lans.review(self.cpu.instant());
        SEND_BUFFER.with_borrow_mut(|buffer| {
            while let Some(transmit) = self.lans.as_mut().and_then(|lans| lans.poll_transmit(buffer)) {
                self.send(&transmit, buffer);
            }
        });
        has_judged
    }

    /// Both copies are paid for, and one is counted.
    #[inline]
    fn send(&mut self, &Transmit { to, len, purpose }: &Transmit, buffer: &[u8]) {
        let (label, routes) =
            self.lans.as_mut().map_or((None, [Some(to), None]), |it| (it.next_label(to), it.routes(to)));
        let parts = [label.as_ref().map_or(&[][..], |it| it), &buffer[..len]];
        // An identity is an address on the first LAN, which the second has no route to.
        let routes = [routes[0], routes[1].filter(|&it| it != to || matches!(to, Destination::Group(_)))];
        for (count, (lan, to)) in (0..).zip(routes).filter_map(|(lan, to)| Some((lan, to?))).enumerate() {
            let from = socket_address(lan, self.host, self.port);
            let datagram = Datagram { lan, from, to: Route::on(lan, to), purpose, bytes: parts.concat().into() };
            self.cpu.charge(self.cpu.send);
            if count == 0 {
                self.usage.sent(self.cpu.now, checker_purpose(purpose), 1, datagram.wire_bytes().into());
            }
            self.outbox.datagrams.add(self.cpu.now, datagram);
        }
    }

    pub fn change_membership(&mut self, membership: Membership) {
        self.sockets.change(membership);
        // Never after a crash, at which the kernel leaves every group.
        self.outbox.memberships.push((self.cpu.now.min(self.interrupt), membership));
    }
}

fn hand_over_held(now: Instant, lans: &mut Lans, endpoint: &mut impl Endpoint) {
    while let Some(held) = lans.poll_held() {
        endpoint.handle_datagram(now, Duration::ZERO, held.from, &held.contents);
    }
}

//! Sending batches. A datagram waits for this host's own link, and one that the kernel refuses is told of.

use std::cell::LazyCell;
use std::io;
use std::net::SocketAddrV4;
use std::time::Duration;

use lineside_proto::{Group, Instant};
use nix::sys::socket::{setsockopt, sockopt};
use socket2::Socket;

use super::Multicast;
use super::sockets::open_group_sender;
use crate::sys::netlink::Way;
use crate::sys::{Reported, Savings, Uninherited};
use crate::transport::own_queue::OwnQueue;
use crate::transport::refusals::is_multicast;
use crate::transport::{Datagram, Destination, Purpose, clog, egress};
use crate::{clock, sys};

/// How far a batch has got.
#[derive(Default)]
pub(super) struct Progress {
    /// How many have been sent or refused.
    pub(super) done: usize,
    /// A bit for each of the first 64 that has been sent, or is labelled and has had its one try.
    pub(super) sent: u64,
    /// Why the last was refused.
    pub(super) error: Option<io::Error>,
    /// So many of the next have reached this host's own sockets. The kernel does that before its queue can refuse them.
    looped_back: usize,
}

impl Progress {
    fn note_sent(&mut self, count: usize) {
        self.sent |= (!u64::MAX.unbounded_shl(count as u32)).unbounded_shl(self.done as u32);
    }
}

impl Multicast {
    pub(super) fn send_batch(&mut self, batch: &[Datagram<'_>]) {
        let mut progress = Progress::default();
        while let Some(pause) = self.offer(batch, &mut progress) {
            std::thread::sleep(pause);
        }
    }

    /// Goes on with a batch until the link has no room, and then says how long to sleep before another try.
    pub(super) fn offer(&mut self, batch: &[Datagram<'_>], progress: &mut Progress) -> Option<Duration> {
        self.follow_carrier(clock::now());
        let classes = self.marking.classes;
        let is_beacon = |it: &Datagram<'_>| it.to == Destination::Group(Group::BEACON);
        let kind = |it: &Datagram<'_>| (is_multicast(it), is_beacon(it), classes.dscp(it));
        while let rest @ [first, ..] = &batch[progress.done..] {
            if is_beacon(first) {
                self.send_beacon(first);
            } else if let Some(peer) = self.crowded_out(first) {
                self.relay(peer, first);
            } else {
                let alike = rest[1..].iter().take_while(|it| kind(it) == kind(first) && self.crowded_out(it).is_none());
                let alike = &rest[..1 + alike.count()];
                match self.send_alike(alike, progress) {
                    None => continue,
                    pause => return pause,
                }
            }
            progress.note_sent(1);
            progress.done += 1;
        }
        None
    }

    /// Called about once a second.
    pub(super) fn tend_sending(&mut self) {
        self.follow_carrier(clock::now());
        self.neighbours.tend();
        self.egress.tend(clock::now());
        self.refusals.tend(clock::now(), &self.interface.name);
    }

    /// For the rest of a batch, if datagrams for hosts that are down have filled the buffer. To renew the socket now would
    /// drop the answers that have come. This one sends from the same port, and takes none.
    fn open_bypass(&self) -> Option<Uninherited<Socket>> {
        let is_clogged = clog::has_absent_neighbour() && self.is_in_own_namespace();
        let shared_port = SocketAddrV4::new(self.addresses.first_group, self.local_address.port());
        let socket = is_clogged.then(|| open_group_sender(shared_port, 1).ok())??;
        self.keep_to_interface(&socket).ok()?;
        socket.set_tos_v4(self.peers.tos_v4().ok()?).ok().map(|()| socket)
    }

    /// How long a datagram that finds no room is tried for.
    fn patience(&self, multicast: bool) -> Duration {
        if multicast && self.gauge.is_some() && !self.egress.has_given_up() && self.neighbours.overflows() == 0 {
            egress::LONG_PATIENCE
        } else if sys::unsent_bytes(&self.to_groups) > 0 {
            egress::PATIENCE
        } else {
            egress::SHORT_PATIENCE
        }
    }

    /// A report costs a seventh of a packet. Where a train could go, a batch is therefore reported as one packet too.
    /// A small one that enters an empty socket is not reported at all, unless it has a heartbeat.
    fn savings(&self, offered: &[Datagram<'_>]) -> Savings {
        let unsent_bytes = LazyCell::new(|| sys::unsent_bytes(&self.to_groups));
        // Those bytes include what the driver has taken, which no shaper of this host can cut any more.
        let queued_bytes = || if self.queue_is(OwnQueue::was_seen_empty) { 0 } else { *unsent_bytes };
        let makes_trains =
            offered.len() > 1 && self.egress.may_make_trains(self.interface.address.is_loopback(), queued_bytes);
        // A fair queue may let the last packet go first, so here the socket must be nearly empty as well.
        let may_report_fewer = || {
            is_multicast(&offered[0])
                && !matches!(self.ground.way, Way::Shared { .. })
                && self.gauge.as_ref().is_some_and(|it| it.queue.was_seen_empty())
                && self.egress.may_make_trains(false, || *unsent_bytes)
        };
        let is_slight = offered.iter().all(|it| it.purpose != Purpose::Control)
            && offered.iter().map(|it| it.bytes.len()).sum::<usize>() <= egress::MOST_UNWATCHED_BYTES;
        let reported = if is_slight && self.queue_is(OwnQueue::is_empty) && may_report_fewer() && *unsent_bytes == 0 {
            Reported::None
        } else if offered.chunk_by(|a, b| a.to == b.to).nth(2).is_some() && may_report_fewer() {
            Reported::Last
        } else {
            Reported::All
        };
        Savings { makes_trains, reported }
    }

    /// Keeps track of what the kernel has made of the last call, which offered it these datagrams for groups.
    fn note_multicast(
        &mut self,
        now: Instant,
        (offered, savings): (&[Datagram<'_>], Savings),
        outcome: &io::Result<usize>,
        progress: &mut Progress,
    ) {
        let (count, mut packets) = (*outcome.as_ref().unwrap_or(&0), self.outbox.packets());
        let (mut taken, mut datagrams) = (0, 0);
        while datagrams < count
            && let Some(length) = packets.next()
        {
            (taken, datagrams) = (taken + 1, datagrams + length);
        }
        let is_refused_by_queue = outcome.as_ref().is_err_and(|it| it.raw_os_error() == Some(libc::ENOBUFS));
        match &mut self.gauge {
            // Only a packet that asks for a report uses up a number.
            Some(gauge) if is_refused_by_queue && savings.reported == Reported::All => gauge.queue.note_refused(),
            Some(gauge) if savings.reported == Reported::None => gauge.queue.note_unwatched(&offered[..count]),
            Some(gauge) if count > 0 && self.has_carrier => {
                let reported =
                    if savings.reported == Reported::Last { usize::from(count == offered.len()) } else { taken };
                gauge.queue.note_sent(now, &offered[..count], reported);
                gauge.queue.note_unreported(taken - reported);
            }
            _ => {}
        }
        self.gauge.iter_mut().filter(|_| count < offered.len()).for_each(|it| it.queue.note_cut_short());
        progress.looped_back = progress.looped_back.saturating_sub(count);
        // A call that has sent some does not say why it stopped.
        if let Some(length) = packets.next()
            && (is_refused_by_queue || (count > 0 && !sys::is_send_buffer_half_full(&self.to_groups)))
        {
            progress.looped_back = progress.looped_back.max(length);
        }
    }

    /// Sends datagrams of one class that are all for groups, or all for peers.
    fn send_alike(&mut self, mut rest: &[Datagram<'_>], progress: &mut Progress) -> Option<Duration> {
        let multicast = is_multicast(&rest[0]);
        let usual = if multicast { &self.to_groups } else { &self.peers };
        self.marking.apply(usual, multicast, &rest[0]);
        // Multicast that keeps the queue full would shut unicast out. `IP_RECVERR` shows that, but it also brings every
        // peer's ICMP errors, so the socket for peers has it only here.
        let shares_full_link =
            !multicast && self.egress.is_full(clock::now()) && setsockopt(usual, sockopt::Ipv4RecvErr, &true).is_ok();
        let (mut may_bypass, mut bypass) = (self.may_bypass && !multicast, None);
        let (mut wait, mut may_renew) = (None, multicast);
        while let Some(first) = rest.first() {
            let is_repeat = progress.looped_back > 0;
            let offered = if is_repeat { &rest[..progress.looped_back] } else { rest };
            let addressed = offered.iter().map(|datagram| (self.addresses.of(datagram.to), datagram.bytes));
            self.counters.send_calls += 1;
            let savings = self.savings(offered);
            let socket = bypass.as_ref().unwrap_or(if multicast { &self.to_groups } else { &self.peers });
            let is_unlooped = is_repeat && socket.set_multicast_loop_v4(false).is_ok();
            let outcome = self.outbox.send(socket, addressed, savings);
            if is_unlooped {
                _ = socket.set_multicast_loop_v4(true);
            }
            let now = clock::now();
            if multicast {
                self.note_multicast(now, (offered, savings), &outcome, progress);
            }
            let (count, refusal) = match outcome {
                Ok(count) => (count, self.want_of_carrier()),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock && may_bypass => {
                    (may_bypass, bypass) = (false, self.open_bypass());
                    continue;
                }
                // A packet stays charged to its socket across a veth or a tunnel, and so at a slow or dead desk's port.
                Err(error)
                    if error.kind() == io::ErrorKind::WouldBlock
                        && std::mem::take(&mut may_renew)
                        && self.is_buffer_held_elsewhere(now)
                        && self.renew_group_sender().is_ok() =>
                {
                    continue;
                }
                Err(error) => {
                    let is_for_want_of_room = match error.raw_os_error() {
                        Some(libc::ENOBUFS) => multicast || self.egress.is_full(now),
                        // The buffer for peers can be full of datagrams for one that is absent.
                        code => code == Some(libc::EAGAIN) && multicast,
                    };
                    if let Some(patience) = is_for_want_of_room.then(|| self.patience(multicast))
                        && let Some(pause) = self.egress.pause(now, first.to, patience)
                    {
                        wait = Some(pause);
                        break;
                    }
                    progress.looped_back = progress.looped_back.saturating_sub(1);
                    (1, Some(error))
                }
            };
            let (done, later) = rest.split_at(count);
            if let Some(error) = refusal {
                self.counters.send_failures += count as u64;
                self.neighbours.note_refused(&error);
                done.iter().for_each(|it| self.refusals.note_refused(now, it, &error, &self.interface.name));
                progress.error = Some(error);
            } else {
                self.counters.datagrams_sent += count as u64;
                self.egress.note_sent(now, done);
                self.refusals.note_sent(now, done);
                progress.note_sent(count);
            }
            (rest, progress.done) = (later, progress.done + count);
        }
        if shares_full_link {
            _ = setsockopt(&*self.peers, sockopt::Ipv4RecvErr, &false);
            _ = self.peers.take_error();
        }
        wait
    }
}

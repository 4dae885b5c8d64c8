//! Following the interface when the host's network changes, and replacing sockets.

use std::io;
use std::net::{Ipv4Addr, SocketAddrV4};

use nix::sys::epoll::{EpollEvent, EpollFlags};
use nix::sys::socket::{getsockopt, setsockopt, sockopt};
use socket2::Socket;

use super::Multicast;
use super::fresh_port::FreshPort;
use super::scout::Scout;
use super::sockets::{open_group_sender, open_own_port, size_buffers, udp_socket, while_shared};
use crate::sys::{self, Uninherited};
use crate::transport::joiner::Change;
use crate::transport::second_choice::SecondChoice;
use crate::transport::{Interface, Transport};
use crate::{clock, log};

impl Multicast {
    /// Moves to another interface at once if the address stays the same. A new address is for the caller to accept.
    pub(super) fn follow_interface(&mut self) {
        if !self.is_in_own_namespace() {
            return;
        }
        self.tend_ground();
        self.tend_relay();
        self.second_choice.take_if(|_| self.follower.first_heard().is_some());
        if let Some(peer) = self.second_choice.as_ref().and_then(SecondChoice::peer) {
            self.follower.set_peer(peer);
        }
        self.scout.iter().flat_map(Scout::senders).for_each(|sender| self.follower.hear_on_rival(sender));
        let needs_new_port = self.try_fresh_port();
        self.follower.review(clock::now());
        if needs_new_port && self.follower.destination().is_none() && self.reopen(self.interface.clone(), 0).is_ok() {
            log::info(format!("a publisher answers only a new port, so this desk has moved to {}", self.local_address));
        }
        let rival = self.follower.rival();
        if self.scout.as_ref().map(|it| &it.interface) != rival.as_ref() {
            self.scout = rival.and_then(|it| Scout::open(self.follower.config(), it, self.is_publishers).ok());
        }
        if let Some(interface) = self.follower.destination().filter(|it| it.address == self.interface.address)
            && sys::send_multicast_through(&self.to_groups, &interface).is_ok()
        {
            self.arrive_at(interface);
            self.announce_hardware_address();
        }
    }

    /// Says whether a new socket is answered where the present one is not. Only a desk that hears nobody tries another network.
    fn try_fresh_port(&mut self) -> bool {
        let config = self.follower.config();
        if self.is_publishers || self.is_one_of_two || config.peers.is_empty() {
            return false;
        }
        let may_leave = config.interface.is_none() && !self.follower.hears_others();
        let is_better = self.fresh_port.tend(if may_leave { Ipv4Addr::UNSPECIFIED } else { self.interface.address });
        if is_better && may_leave {
            self.follower.forget_home();
        }
        is_better
    }

    pub(super) fn trial_socket(&self) -> Option<(&Uninherited<Socket>, SocketAddrV4)> {
        match &self.fresh_port {
            FreshPort::Knocking(socket, address, _) => Some((socket, *address)),
            _ => self.scout.as_ref()?.voice.as_ref().map(|(socket, address)| (socket, *address)),
        }
    }

    /// Neighbours would send to the old card for half a minute. Any ARP request from the new one corrects them all
    /// (RFC 826), and without privileges the way to cause one is to send something: here, nothing to the discard port.
    fn announce_hardware_address(&self) {
        if let Some(host) = self.follower.first_heard() {
            _ = self.peers.send_to(&[], &SocketAddrV4::new(host, 9).into());
        }
    }

    pub(super) fn move_sockets_to(&mut self, address: Ipv4Addr) -> io::Result<()> {
        // An address that a publisher was given may have floated to a standby, whose twin it must not become.
        let is_given = self.follower.config().interface.as_ref().is_some_and(|it| it.parse::<Ipv4Addr>().is_ok());
        let may_move = self.is_in_own_namespace() && !(self.is_publishers && is_given);
        let interface = self.follower.destination().filter(|it| it.address == address && may_move);
        self.reopen(interface.ok_or(io::ErrorKind::AddrNotAvailable)?, self.local_address.port())
    }

    /// Sends and receives on this interface from now on, at this port if it is free.
    fn reopen(&mut self, interface: Interface, port: u16) -> io::Result<()> {
        let (peers, local_address) =
            open_own_port(interface.address, port).or_else(|_| open_own_port(interface.address, 0))?;
        let to_groups = self.open_another_group_sender(local_address.port(), &interface)?;
        self.replace_peers(peers)?;
        (self.local_address, self.to_groups, self.gauge) = (local_address, to_groups, None);
        self.arrive_at(interface);
        Ok(())
    }

    fn open_another_group_sender(&self, port: u16, interface: &Interface) -> io::Result<Uninherited<Socket>> {
        let shared_port = SocketAddrV4::new(self.addresses.first_group, port);
        let socket = open_group_sender(shared_port, self.to_groups.multicast_ttl_v4()? as u8)?;
        sys::send_multicast_through(&socket, interface)?;
        size_buffers([&socket], self.buffer_bytes)?;
        socket.set_tos_v4(self.to_groups.tos_v4()?)?;
        Ok(socket)
    }

    /// Takes a socket whose buffer is empty. The queues that hold the old one's packets have limits of their own.
    pub(super) fn renew_group_sender(&mut self) -> io::Result<()> {
        if !self.is_in_own_namespace() {
            return Err(io::ErrorKind::AddrNotAvailable.into());
        }
        let socket = self.open_another_group_sender(self.local_address.port(), &self.interface)?;
        (self.to_groups, self.gauge) = (socket, None);
        self.follow_departures(clock::now());
        Ok(())
    }

    /// Memberships outlive an interface's going down and up, but not its being deleted and made again.
    fn arrive_at(&mut self, interface: Interface) {
        let is_another = interface.index != self.interface.index;
        if is_another {
            log::info(format!("joining the bus's groups again, on {}", interface.name));
            self.gauge.iter_mut().for_each(|it| it.note_new_interface());
        }
        let change = Change::MoveTo(interface.index);
        _ = if self.is_one_of_two { self.joiner.change_soon(change) } else { self.joiner.change(change) };
        self.interface = interface;
        if is_another {
            self.survey_ground();
        }
        _ = self.keep_to_interface(&self.peers);
        self.follower.note_arrival();
        self.settle();
    }

    /// A socket that is opened now would be on the bus's network.
    pub(super) fn is_in_own_namespace(&self) -> bool {
        self.namespace.is_current()
    }

    /// The kernel shares a port only among one user's sockets, so a process that has changed its user cannot renew.
    pub(super) fn unclog(&mut self) {
        if self.is_in_own_namespace() && self.renew_peers().is_err() {
            self.may_bypass = true;
        }
    }

    /// Takes a fresh socket at the same address. The port is shared for a moment, so that it is never free.
    pub(super) fn renew_peers(&mut self) -> io::Result<()> {
        let fresh = udp_socket()?;
        while_shared([&fresh, &self.peers], || fresh.bind(&self.local_address.into()))?;
        self.replace_peers(fresh)
    }

    fn replace_peers(&mut self, peers: Uninherited<Socket>) -> io::Result<()> {
        size_buffers([&peers], self.buffer_bytes)?;
        _ = self.keep_to_interface(&peers);
        let is_timed = getsockopt(&*self.peers, sockopt::ReceiveTimestampns);
        _ = is_timed.and_then(|is_timed| setsockopt(&peers, sockopt::ReceiveTimestampns, &is_timed));
        self.readable.add(&peers, EpollEvent::new(EpollFlags::EPOLLIN, 0))?;
        let old = std::mem::replace(&mut self.peers, peers);
        // Closing would not do, while a child that has yet to call `exec` has it too.
        _ = self.readable.delete(&*old);
        self.counters.kernel_drops += sys::receive_buffer(&old).map_or(0, |it| it.drops.into());
        self.overflow[1].start_again();
        self.marking.forget_peers();
        Ok(())
    }
}

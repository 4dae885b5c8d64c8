//! Following the interface when the host's network changes, and replacing sockets.

use std::io;
use std::net::{Ipv4Addr, SocketAddrV4};

use nix::sys::epoll::{EpollEvent, EpollFlags};
use nix::sys::socket::{getsockopt, setsockopt, sockopt};
use socket2::Socket;

use super::Multicast;
use super::sockets::{open_group_sender, open_own_port, size_buffers, udp_socket, while_shared};
use crate::log;
use crate::sys::{self, Uninherited};
use crate::transport::joiner::Change;
use crate::transport::{Interface, Transport};

impl Multicast {
    /// Memberships outlive an interface's going down and up, but not its being deleted and made again.
    pub(super) fn follow_interface(&mut self) {
        let has_heard = self.counters.datagrams_received > 0;
        self.second_choice.take_if(|it| has_heard || it.get().is_some_and(|it| it.name == self.interface.name));
        if let Ok(index) = sys::interface_index(&self.peers, &self.interface.name)
            && index != self.interface.index
        {
            let replacement = Interface { index, ..self.interface.clone() };
            if sys::send_multicast_through(&self.to_groups, &replacement).is_ok() {
                log::info(format!("{} was replaced; joining its groups again", replacement.name));
                _ = self.joiner.change(Change::MoveTo(index, replacement.address));
                self.interface = replacement;
                self.settle();
            }
        }
    }

    pub(super) fn address_to_move_to(&self) -> Option<Ipv4Addr> {
        let better = self.better_interface().map(|it| it.address);
        self.is_in_own_namespace().then(|| better.or_else(|| self.interface.new_address()))?
    }

    pub(super) fn move_sockets_to(&mut self, address: Ipv4Addr) -> io::Result<()> {
        let better = self.better_interface().filter(|it| it.address == address);
        let interface = Interface { address, ..better.unwrap_or(&self.interface).clone() };
        let (peers, local_address) = open_own_port(address, 0)?;
        let shared_port = SocketAddrV4::new(self.addresses.first_group, local_address.port());
        let to_groups = open_group_sender(shared_port, self.to_groups.multicast_ttl_v4()? as u8)?;
        sys::send_multicast_through(&to_groups, &interface)?;
        size_buffers([&to_groups], self.buffer_bytes)?;
        to_groups.set_tos_v4(self.to_groups.tos_v4()?)?;
        self.replace_peers(peers)?;
        _ = self.joiner.change(Change::MoveTo(interface.index, address));
        (self.interface, self.local_address, self.to_groups) = (interface, local_address, to_groups);
        self.settle();
        Ok(())
    }

    pub(super) fn better_interface(&self) -> Option<&Interface> {
        self.second_choice.as_ref()?.get().filter(|it| it.name != self.interface.name)
    }

    /// A socket that is opened now would be on the bus's network.
    pub(super) fn is_in_own_namespace(&self) -> bool {
        udp_socket().is_ok_and(|socket| sys::namespace_of(&socket) == sys::namespace_of(&self.peers))
    }

    /// Takes a fresh socket at the same address. The port is shared for a moment, so that it is never free.
    pub(super) fn renew_peers(&mut self) -> io::Result<()> {
        let fresh = udp_socket()?;
        if sys::namespace_of(&fresh) != sys::namespace_of(&self.peers) {
            return Ok(());
        }
        while_shared([&fresh, &self.peers], || fresh.bind(&self.local_address.into()))?;
        self.replace_peers(fresh)
    }

    fn replace_peers(&mut self, peers: Socket) -> io::Result<()> {
        size_buffers([&peers], self.buffer_bytes)?;
        let is_timed = getsockopt(&*self.peers, sockopt::ReceiveTimestampns);
        _ = is_timed.and_then(|is_timed| setsockopt(&peers, sockopt::ReceiveTimestampns, &is_timed));
        self.readable.add(&peers, EpollEvent::new(EpollFlags::EPOLLIN, 0))?;
        let old = std::mem::replace(&mut self.peers, Uninherited::new(peers));
        // Closing would not do, while a child that has yet to call `exec` has it too.
        _ = self.readable.delete(&*old);
        self.counters.kernel_drops += sys::receive_buffer(&old).map_or(0, |it| it.drops.into());
        self.overflow[1].start_again();
        self.marking.forget_peers();
        Ok(())
    }
}

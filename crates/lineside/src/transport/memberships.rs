//! Holding hundreds of groups when a socket may hold only twenty.
//!
//! Membership belongs to the interface, not to the socket that asked for it. So the joins are spread over unbound
//! sockets that never receive anything, and one bound socket reads all the groups.

use std::collections::BTreeMap;
use std::io;
use std::net::Ipv4Addr;

use socket2::{Domain, InterfaceIndexOrAddress, Socket, Type};

use crate::sys;

/// The groups that this process wants on one interface.
pub(super) struct Memberships {
    interface: InterfaceIndexOrAddress,
    namespace: Option<[u32; 2]>,
    holders: Vec<Holder>,
    /// Each group's place in `holders`, or `None` while the kernel refuses it.
    groups: BTreeMap<Ipv4Addr, Option<usize>>,
}

struct Holder {
    socket: Socket,
    /// The limit is a sysctl, so it is learnt by running into it.
    is_full: bool,
}

impl Memberships {
    pub(super) fn new(receiver: &Socket, interface_index: u32) -> Self {
        let interface = InterfaceIndexOrAddress::Index(interface_index);
        Self { interface, namespace: sys::namespace_of(receiver), holders: Vec::new(), groups: BTreeMap::new() }
    }

    pub(super) fn wanted(&self) -> impl Iterator<Item = Ipv4Addr> {
        self.groups.keys().copied()
    }

    pub(super) fn held(&self) -> usize {
        self.groups.values().flatten().count()
    }

    /// After a failure the group stays wanted, and [`retry`](Self::retry) asks again.
    pub(super) fn join(&mut self, group: Ipv4Addr) -> io::Result<()> {
        if self.groups.entry(group).or_default().is_none() {
            let holder = self.hold(group)?;
            self.groups.insert(group, Some(holder));
        }
        Ok(())
    }

    pub(super) fn leave(&mut self, group: Ipv4Addr) -> io::Result<()> {
        let Some(Some(holder)) = self.groups.remove(&group) else { return Ok(()) };
        self.holders[holder].is_full = false;
        self.holders[holder].socket.leave_multicast_v4_n(&group, &self.interface)
    }

    /// Joins the groups that are wanted but not held.
    pub(super) fn retry(&mut self) -> io::Result<()> {
        let refused: Vec<_> = self.groups.iter().filter(|(_, holder)| holder.is_none()).map(|it| *it.0).collect();
        refused.into_iter().try_for_each(|group| self.join(group))
    }

    /// Lets go of every group, so that [`retry`](Self::retry) joins them on another interface.
    pub(super) fn move_to(&mut self, interface_index: u32) {
        self.interface = InterfaceIndexOrAddress::Index(interface_index);
        self.holders.clear();
        self.groups.values_mut().for_each(|holder| *holder = None);
    }

    fn hold(&mut self, group: Ipv4Addr) -> io::Result<usize> {
        for (place, holder) in self.holders.iter_mut().enumerate().filter(|(_, holder)| !holder.is_full) {
            match holder.socket.join_multicast_v4_n(&group, &self.interface) {
                Err(error) if error.raw_os_error() == Some(libc::ENOBUFS) => holder.is_full = true,
                outcome => return outcome.map(|()| place),
            }
        }
        let socket = Socket::new(Domain::IPV4, Type::DGRAM, None)?;
        if sys::namespace_of(&socket) != self.namespace {
            // Here the interface's index means some other interface.
            return Err(io::Error::other("this thread is not in the network namespace where the bus was opened"));
        }
        socket.join_multicast_v4_n(&group, &self.interface)?;
        self.holders.push(Holder { socket, is_full: false });
        Ok(self.holders.len() - 1)
    }
}

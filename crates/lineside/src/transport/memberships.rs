//! Holding hundreds of groups when a socket may hold only twenty.
//!
//! Membership belongs to the interface, not to the socket that asked for it. So the joins are spread over unbound
//! sockets that never receive anything, and one bound socket reads all the groups.

use std::collections::BTreeMap;
use std::io;
use std::net::Ipv4Addr;

use socket2::{Domain, InterfaceIndexOrAddress, Socket, Type};

use super::Interface;
use crate::sys;

/// How many sources a socket may name for one group: the default of `net.ipv4.igmp_max_msf`.
const SOURCES_PER_SOCKET: usize = 10;

/// The groups that this process wants on one interface.
pub(super) struct Memberships {
    /// One pool for any source, or one for each ten that are named.
    pools: Vec<Pool>,
}

impl Memberships {
    pub(super) fn new(receiver: &Socket, interface: &Interface, sources: &[Ipv4Addr]) -> Self {
        let pool = |sources: &[Ipv4Addr]| Pool {
            interface: interface.clone(),
            sources: sources.to_vec(),
            namespace: sys::namespace_of(receiver),
            holders: Vec::new(),
            groups: BTreeMap::new(),
        };
        let mut sources = sources.to_vec();
        sources.sort_unstable();
        sources.dedup();
        Self {
            pools: if sources.is_empty() {
                vec![pool(&[])]
            } else {
                sources.chunks(SOURCES_PER_SOCKET).map(pool).collect()
            },
        }
    }

    pub(super) fn held(&self) -> usize {
        self.pools.iter().map(|pool| pool.groups.values().flatten().count()).min().unwrap_or(0)
    }

    /// After a failure the group stays wanted, and [`retry`](Self::retry) asks again.
    pub(super) fn join(&mut self, group: Ipv4Addr) -> io::Result<()> {
        self.in_every_pool(|pool| pool.join(group))
    }

    pub(super) fn leave(&mut self, group: Ipv4Addr) -> io::Result<()> {
        self.in_every_pool(|pool| pool.leave(group))
    }

    /// Joins the groups that are wanted but not held.
    pub(super) fn retry(&mut self) -> io::Result<()> {
        self.in_every_pool(|pool| {
            let refused: Vec<_> = pool.groups.iter().filter(|(_, holder)| holder.is_none()).map(|it| *it.0).collect();
            refused.into_iter().try_for_each(|group| pool.join(group))
        })
    }

    /// Lets go of every group, and joins them on another interface.
    pub(super) fn move_to(&mut self, interface_index: u32) -> io::Result<()> {
        for pool in &mut self.pools {
            pool.interface.index = interface_index;
            pool.holders.clear();
            pool.groups.values_mut().for_each(|holder| *holder = None);
        }
        self.retry()
    }

    fn in_every_pool(&mut self, change: impl FnMut(&mut Pool) -> io::Result<()>) -> io::Result<()> {
        self.pools.iter_mut().map(change).filter_map(Result::err).reduce(|first, _| first).map_or(Ok(()), Err)
    }
}

/// The sockets that hold groups for one set of sources.
struct Pool {
    interface: Interface,
    /// Empty for any source.
    sources: Vec<Ipv4Addr>,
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

impl Pool {
    fn join(&mut self, group: Ipv4Addr) -> io::Result<()> {
        if self.groups.entry(group).or_default().is_none() {
            let holder = self.hold(group)?;
            self.groups.insert(group, Some(holder));
        }
        Ok(())
    }

    fn leave(&mut self, group: Ipv4Addr) -> io::Result<()> {
        let Some(Some(holder)) = self.groups.remove(&group) else { return Ok(()) };
        self.holders[holder].is_full = false;
        self.holders[holder].socket.leave_multicast_v4_n(&group, &self.by_index())
    }

    fn hold(&mut self, group: Ipv4Addr) -> io::Result<usize> {
        for place in 0..self.holders.len() {
            if !self.holders[place].is_full {
                match self.join_on(&self.holders[place].socket, group) {
                    Err(error) if error.raw_os_error() == Some(libc::ENOBUFS) => self.holders[place].is_full = true,
                    outcome => return outcome.map(|()| place),
                }
            }
        }
        let socket = Socket::new(Domain::IPV4, Type::DGRAM, None)?;
        if sys::namespace_of(&socket) != self.namespace {
            // Here the interface's index means some other interface.
            return Err(io::Error::other("this thread is not in the network namespace where the bus was opened"));
        }
        self.join_on(&socket, group)?;
        self.holders.push(Holder { socket, is_full: false });
        Ok(self.holders.len() - 1)
    }

    /// Joins for all the sources, or for none.
    fn join_on(&self, socket: &Socket, group: Ipv4Addr) -> io::Result<()> {
        if self.sources.is_empty() {
            return socket.join_multicast_v4_n(&group, &self.by_index());
        }
        let joined = self.sources.iter().try_for_each(|it| socket.join_ssm_v4(it, &group, &self.interface.address));
        joined.inspect_err(|_| _ = socket.leave_multicast_v4_n(&group, &self.by_index()))
    }

    fn by_index(&self) -> InterfaceIndexOrAddress {
        InterfaceIndexOrAddress::Index(self.interface.index)
    }
}

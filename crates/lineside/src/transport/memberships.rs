//! Holding hundreds of groups when a socket may hold only twenty.
//!
//! Membership belongs to the interface, not to the socket that asked for it. So the joins are spread over unbound
//! sockets that never receive anything, and one bound socket reads all the groups. Only while a subscriber is
//! [busy](super::spread) do the holders receive, each its own groups.

use std::collections::BTreeMap;
use std::io;
use std::net::Ipv4Addr;
use std::sync::Arc;

use socket2::{Domain, InterfaceIndexOrAddress, Socket, Type};

use super::spread::{SharedSocket, Spread};
use super::{Interface, Membership, reminder};
use crate::sys::{NetworkNamespace, Uninherited};
use crate::{clock, sys};

/// How many sources a socket may name for one group: the default of `net.ipv4.igmp_max_msf`.
const SOURCES_PER_SOCKET: usize = 10;

/// A group, and the one host that it is wanted from. With none, it is wanted from all the bus's `sources`, or from any.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Channel {
    pub group: Ipv4Addr,
    pub source: Option<Ipv4Addr>,
}

/// Holders that receive, and how many of them should share the groups.
pub(super) type Layout = (Arc<Spread>, usize);

/// The groups that this process wants on one interface.
pub(super) struct Memberships {
    holders: Holders,
    sources: Vec<Ipv4Addr>,
    /// The places of the sockets that hold each channel, of which there are none while the kernel refuses it.
    channels: BTreeMap<Channel, Vec<usize>>,
    namings: reminder::Namings,
}

impl Memberships {
    pub(super) fn new(interface: &Interface, sources: &[Ipv4Addr]) -> Self {
        let mut sources = sources.to_vec();
        sources.sort_unstable();
        sources.dedup();
        let holders = Holders::new(interface, NetworkNamespace::current(), 1);
        Self { holders, sources, channels: BTreeMap::new(), namings: Default::default() }
    }

    pub(super) fn held(&self) -> usize {
        self.channels.values().filter(|places| !places.is_empty()).count()
    }

    /// After a failure the channel stays wanted, and [`retry`](Self::retry) asks again.
    pub(super) fn join(&mut self, channel: Channel) -> io::Result<()> {
        let places = self.channels.entry(channel).or_default();
        if !places.is_empty() {
            return Ok(());
        }
        let sources = if channel.source.is_some() { channel.source.as_slice() } else { &self.sources };
        for some in sources.chunks(SOURCES_PER_SOCKET).chain(sources.is_empty().then_some(sources)) {
            match self.holders.hold(channel.group, some) {
                Ok(place) => places.push(place),
                Err(error) => {
                    places.drain(..).for_each(|place| _ = self.holders.let_go(place, channel.group));
                    return Err(error);
                }
            }
        }
        Ok(())
    }

    pub(super) fn leave(&mut self, channel: Channel) -> io::Result<()> {
        let places = self.channels.remove(&channel).unwrap_or_default();
        places.into_iter().map(|place| self.holders.let_go(place, channel.group)).fold(Ok(()), Result::and)
    }

    /// A router that sees a leave may tear down much, and be slow to build it again. So it is spared one if we are alone.
    pub(super) fn step_out(&mut self, channel: Channel) -> io::Result<()> {
        let is_alone = reminder::holders_of(channel.group, &self.holders.interface) == Some(1);
        if is_alone || !self.sources.is_empty() { self.remind(channel.group, None) } else { self.leave(channel) }
    }

    /// Makes the kernel report a group to the switches again.
    pub(super) fn remind(&mut self, group: Ipv4Addr, source: Option<Ipv4Addr>) -> io::Result<()> {
        if !self.sources.is_empty() {
            return reminder::restate_sources(self.holders.new_socket()?, group, &self.holders.interface);
        }
        let channel = Channel { group, source: None };
        if !self.channels.contains_key(&channel) {
            return Ok(());
        }
        // This is all it takes if no other socket on the host holds the group.
        self.leave(channel).and(self.join(channel))?;
        let socket = &self.holders.all[self.channels[&channel][0]].socket;
        let source =
            source.map(|it| if self.namings.allow(clock::now(), group, it) { it } else { Membership::NO_SENDER });
        source.map_or(Ok(()), |source| reminder::allow_source(socket, group, source, &self.holders.interface))
    }

    /// Joins the channels that are wanted but not held.
    pub(super) fn retry(&mut self) -> io::Result<()> {
        let refused: Vec<_> = self.channels.iter().filter(|(_, places)| places.is_empty()).map(|it| *it.0).collect();
        refused.into_iter().try_for_each(|channel| self.join(channel))
    }

    /// With another index it is another interface, on which every group must be joined again.
    pub(super) fn move_to(&mut self, interface_index: u32) -> io::Result<()> {
        if self.holders.interface.index != interface_index {
            self.holders.all.drain(..).for_each(|holder| holder.retire(&self.holders.interface));
            self.holders.interface.index = interface_index;
            self.holders.list_receivers();
            self.channels.values_mut().for_each(Vec::clear);
        }
        self.retry()
    }

    /// Hands every group to new holders before the old ones let go, so that no switch hears of it. A few datagrams come
    /// twice, and one that the kernel is delivering at that instant may be lost. If anything is refused, the old holders stay.
    pub(super) fn rearrange(&mut self, layout: Option<Layout>) {
        let fewest = layout.as_ref().map_or(1, |it| it.1);
        let mut new = Self {
            holders: Holders::new(&self.holders.interface, self.holders.namespace, fewest),
            sources: self.sources.clone(),
            channels: self.channels.keys().map(|&channel| (channel, Vec::new())).collect(),
            namings: Default::default(),
        };
        if new.retry().is_err() || layout.is_some_and(|(spread, _)| new.holders.begin_receiving(spread).is_err()) {
            return new.holders.all.iter().for_each(|holder| holder.retire(&self.holders.interface));
        }
        let old = std::mem::replace(&mut self.holders, new.holders);
        self.channels = new.channels;
        if let (Some(spread), None) = (&old.spread, &self.holders.spread) {
            spread.set_sockets(None);
        }
        old.all.iter().for_each(|holder| holder.retire(&old.interface));
    }
}

struct Holders {
    interface: Interface,
    namespace: NetworkNamespace,
    all: Vec<Holder>,
    /// The groups are shared evenly among at least so many.
    fewest: usize,
    /// Present if they receive.
    spread: Option<Arc<Spread>>,
}

struct Holder {
    socket: SharedSocket,
    groups: Vec<Ipv4Addr>,
    /// The limit is a sysctl, so it is learnt by running into it.
    is_full: bool,
}

impl Holders {
    fn new(interface: &Interface, namespace: NetworkNamespace, fewest: usize) -> Self {
        Self { interface: interface.clone(), namespace, all: Vec::new(), fewest, spread: None }
    }

    fn begin_receiving(&mut self, spread: Arc<Spread>) -> io::Result<()> {
        self.all.iter().try_for_each(|holder| spread.prepare(&holder.socket))?;
        self.all.iter().try_for_each(|holder| spread.bind(&holder.socket))?;
        self.spread = Some(spread);
        self.list_receivers();
        Ok(())
    }

    fn list_receivers(&self) {
        if let Some(spread) = &self.spread {
            spread.set_sockets(Some(self.all.iter().map(|holder| Arc::clone(&holder.socket)).collect()));
        }
    }

    /// Joins on a socket that does not hold the group yet, and returns its place.
    fn hold(&mut self, group: Ipv4Addr, sources: &[Ipv4Addr]) -> io::Result<usize> {
        while self.all.len() >= self.fewest {
            let open = self.all.iter_mut().enumerate().filter(|(_, it)| !it.is_full && !it.groups.contains(&group));
            let Some((place, holder)) = open.min_by_key(|(_, it)| it.groups.len()) else { break };
            match holder.join(group, sources, &self.interface) {
                Err(error) if error.raw_os_error() == Some(libc::ENOBUFS) => holder.is_full = true,
                outcome => return outcome.map(|()| place),
            }
        }
        let mut holder = Holder { socket: self.new_socket()?.into(), groups: Vec::new(), is_full: false };
        if let Some(spread) = &self.spread {
            spread.prepare(&holder.socket).and_then(|()| spread.bind(&holder.socket))?;
        }
        holder.join(group, sources, &self.interface)?;
        self.all.push(holder);
        self.list_receivers();
        Ok(self.all.len() - 1)
    }

    fn let_go(&mut self, place: usize, group: Ipv4Addr) -> io::Result<()> {
        let holder = &mut self.all[place];
        holder.is_full = false;
        holder.groups.retain(|&held| held != group);
        holder.socket.leave_multicast_v4_n(&group, &InterfaceIndexOrAddress::Index(self.interface.index))
    }

    fn new_socket(&self) -> io::Result<Uninherited<Socket>> {
        if !self.namespace.is_current() {
            // Here the interface's index means some other interface.
            return Err(io::Error::other("this thread is not in the network namespace where the bus was opened"));
        }
        Socket::new(Domain::IPV4, Type::DGRAM, None).map(Uninherited::new)
    }
}

impl Holder {
    /// The thread that reads may be the last to have its socket, and closing one with groups would wait for the kernel's lock.
    fn retire(&self, interface: &Interface) {
        let by_index = InterfaceIndexOrAddress::Index(interface.index);
        self.groups.iter().for_each(|group| _ = self.socket.leave_multicast_v4_n(group, &by_index));
    }

    /// Joins for all the sources, or for none.
    fn join(&mut self, group: Ipv4Addr, sources: &[Ipv4Addr], interface: &Interface) -> io::Result<()> {
        let by_index = InterfaceIndexOrAddress::Index(interface.index);
        if sources.is_empty() {
            self.socket.join_multicast_v4_n(&group, &by_index)?;
        }
        let joined = sources.iter().try_for_each(|&it| sys::join_source(&self.socket, group, it, interface));
        joined.inspect_err(|_| _ = self.socket.leave_multicast_v4_n(&group, &by_index))?;
        self.groups.push(group);
        Ok(())
    }
}

//! The kernel's IP multicast, as an ordinary user gets it on stock settings.

mod beacons;
mod carrier;
mod following;
mod fresh_port;
pub(super) mod pair;
mod receiving;
mod relay;
mod room;
mod scout;
mod sending;
mod sockets;
#[cfg(test)]
mod spread_tests;
#[cfg(test)]
mod tests;

use std::io;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::time::Duration;

use lineside_proto::Instant;
use lineside_proto::wire::BASE_DATAGRAM;
use nix::sys::epoll::{Epoll, EpollEvent, EpollFlags};
use nix::sys::socket::{setsockopt, sockopt};
use socket2::Socket;

use self::carrier::Ground;
use self::fresh_port::FreshPort;
use self::relay::Relay;
use self::room::Gauge;
use self::scout::Scout;
use self::sockets::{arrival_index, buffer_bytes_for, open_group_sender, open_known_port, open_receiver, size_buffers};
use super::Membership;
use super::clog::Clog;
use super::coalescing::Coalescing;
use super::egress::Egress;
use super::filter::Filter;
use super::follower::Follower;
use super::joiner::{Change, Joiner};
use super::marking::Marking;
use super::memberships::{Channel, Memberships};
use super::merge::Merger;
use super::neighbours::NeighbourWatch;
use super::overflow::Overflow;
use super::parcels::Parcels;
use super::refusals::Refusals;
use super::second_choice::SecondChoice;
use super::spread::{Buffers, Demand};
use super::{Datagram, DeliverOnLan, Destination, Group, Interface, Room, SocketCounters, Transport};
use crate::error::Doing;
use crate::peers::LookUp;
use crate::sys::{self, Inbox, Outbox, Uninherited};
use crate::{Addresses, Config, Error, Peer, Ports, Result};

const IP_AND_UDP_HEADER_BYTES: usize = 28;

/// The sockets of one publisher or subscriber, on one LAN. Of two [`interfaces`](Config::interfaces), it takes the first.
pub struct Multicast {
    addresses: Addresses,
    interface: Interface,
    follower: Follower,
    /// Present while the follower has a rival network.
    scout: Option<Scout>,
    fresh_port: FreshPort,
    is_publishers: bool,
    /// Present while the name of a peer may yet decide the interface.
    second_choice: Option<SecondChoice>,
    namespace: sys::NetworkNamespace,
    local_address: SocketAddrV4,
    /// Receives every joined group, on the bus's port.
    from_groups: Arc<Uninherited<Socket>>,
    /// Sends to and receives from single peers, on a port of its own.
    peers: Uninherited<Socket>,
    /// Sends to groups from that same port. Datagrams for an unreachable peer sit in their socket's buffer until ARP
    /// gives up, and must not take the room of everyone else's.
    to_groups: Uninherited<Socket>,
    clog: Clog,
    /// It knocks at a list of addresses, of which any number may be down, or else it cannot renew `peers`.
    may_bypass: bool,
    buffer_bytes: usize,
    readable: Epoll,
    /// Which of `from_groups` and `peers` are worth reading: both, unless `wait` has just said otherwise.
    worth_reading: [bool; 2],
    /// Of the same two.
    overflow: [Overflow; 2],
    /// Only a subscriber has one.
    demand: Option<Demand>,
    /// Present while the groups are spread over more sockets. It then reads `from_groups` too.
    merger: Option<Merger>,
    joiner: Joiner,
    /// It has left the control group for the standby one, and the kernel may not have let it back yet.
    may_be_away: bool,
    standby: Group,
    inbox: Inbox,
    coalescing: Coalescing,
    outbox: Outbox,
    marking: Marking,
    counters: SocketCounters,
    egress: Egress,
    gauge: Option<Gauge>,
    ground: Ground,
    relay: Relay,
    parcels: Parcels,
    has_local_desk: bool,
    refusals: Refusals,
    neighbours: NeighbourWatch,
    /// Without one, the kernel takes datagrams and drops them.
    has_carrier: bool,
    carrier_seen_at: Instant,
    /// It is one of a [`Pair`](pair::Pair), so its unicast must keep to its interface, whatever the routes say.
    is_one_of_two: bool,
}

impl Multicast {
    /// Opens the sockets. Nothing is sent or joined yet.
    pub fn open(config: &Config) -> Result<Self> {
        Self::open_with(config, Peer::look_up, None, config.max_datagram)
    }

    /// The same, at a port where subscribers without multicast will look.
    pub fn open_for_publisher(config: &Config) -> Result<Self> {
        let sockets = Self::open_with(config, Peer::look_up, Some(config.publisher_ports()), config.max_datagram)?;
        Ok(sockets.with_times_of_arrival())
    }

    /// The same, for a process whose own datagrams are short, and which may therefore be at the end of a tunnel.
    pub fn open_for_subscriber(config: &Config) -> Result<Self> {
        Self::open_looking_up(config, Peer::look_up)
    }

    fn open_looking_up(config: &Config, look_up: LookUp) -> Result<Self> {
        let longest_sent = config.max_datagram.min(BASE_DATAGRAM + lineside_seal::OVERHEAD_BYTES);
        let mut sockets = Self::open_with(config, look_up, None, longest_sent)?;
        sockets.coalescing = Coalescing::for_subscriber(config);
        let buffers = Buffers::new(config, sockets.counters.receive_buffer_bytes as usize);
        sockets.demand = Some(Demand::new(crate::clock::now(), buffers));
        Ok(sockets.with_times_of_arrival())
    }

    fn with_times_of_arrival(self) -> Self {
        for socket in [&*self.from_groups, &self.peers] {
            _ = setsockopt(socket, sockopt::ReceiveTimestampns, &true);
        }
        self
    }

    fn open_with(config: &Config, look_up: LookUp, ports: Option<Ports>, longest_sent: usize) -> Result<Self> {
        config.validate()?;
        let config = &config.lans()[0];
        let follower = Follower::start(config, look_up)?;
        let (interface, addresses) = (follower.interface(), config.addresses());
        let from_groups = open_receiver(addresses.port, &interface).doing("open the bus's port")?;
        let (peers, local_address) = open_known_port(interface.address, ports, config)?;
        let shared_port = SocketAddrV4::new(addresses.first_group, local_address.port());
        let to_groups = open_group_sender(shared_port, config.ttl).doing("open a socket")?;
        sys::send_multicast_through(&to_groups, &interface).doing("choose the interface")?;

        let mtu = sys::interface_mtu(&peers, interface.index).doing("read the interface's MTU")?;
        let room = mtu.saturating_sub(IP_AND_UDP_HEADER_BYTES);
        if longest_sent > room {
            let problem = format!("{} has an MTU of {mtu}; set it to {room} or less on the whole bus", interface.name);
            return Err(Error::bad_setting("max_datagram", config.max_datagram, problem));
        }
        let buffer_bytes = buffer_bytes_for(config);
        let granted = size_buffers([&from_groups, &peers, &to_groups], buffer_bytes);
        let mut sockets = Self {
            counters: SocketCounters {
                receive_buffer_bytes: granted.doing("size the socket buffers")? as u64,
                ..SocketCounters::default()
            },
            readable: sys::any_readable([from_groups.as_fd(), peers.as_fd()]).doing("watch the sockets")?,
            clog: Clog::default(),
            has_carrier: sys::is_interface_running(&peers, interface.index).unwrap_or(true),
            may_bypass: ports.is_none() && !config.peers.is_empty(),
            buffer_bytes,
            worth_reading: [true; 2],
            overflow: Default::default(),
            demand: None,
            merger: None,
            joiner: Joiner::new(Memberships::new(&interface, &config.sources)),
            may_be_away: false,
            is_one_of_two: false,
            standby: config.protocol_settings().standby_group(),
            inbox: Inbox::new(config.max_datagram.max(libc::ETH_DATA_LEN as usize - IP_AND_UDP_HEADER_BYTES)),
            coalescing: Coalescing::Never,
            outbox: Outbox::new(&to_groups),
            marking: Marking::new(config),
            egress: Egress::default(),
            gauge: None,
            has_local_desk: false,
            ground: Ground::default(),
            relay: Relay::default(),
            parcels: Parcels::new(config.max_datagram, crate::clock::now().as_nanos() as u32),
            carrier_seen_at: Instant::default(),
            refusals: Refusals::new(config.window),
            neighbours: NeighbourWatch::default(),
            second_choice: SecondChoice::start(config, look_up)?,
            namespace: sys::NetworkNamespace::current(),
            follower,
            scout: None,
            fresh_port: FreshPort::default(),
            is_publishers: ports.is_some(),
            addresses,
            interface,
            local_address,
            from_groups: Arc::new(from_groups),
            peers,
            to_groups,
        };
        sockets.survey_ground();
        sockets.tend_relay();
        Ok(sockets)
    }

    /// The interface in use.
    pub fn interface(&self) -> &Interface {
        &self.interface
    }

    /// From now on `readable` shows its arrivals, and each has its time.
    fn become_one_of_two(&mut self, readable: &Epoll) -> io::Result<()> {
        (self.readable, self.is_one_of_two) = (Epoll(readable.0.try_clone()?), true);
        for socket in [&*self.from_groups, &self.peers] {
            self.readable.add(socket, EpollEvent::new(EpollFlags::EPOLLIN, 0))?;
            _ = setsockopt(socket, sockopt::ReceiveTimestampns, &true);
        }
        self.keep_to_interface(&self.peers)
    }

    fn keep_to_interface(&self, socket: &Socket) -> io::Result<()> {
        if self.is_one_of_two { sys::send_unicast_through(socket, &self.interface) } else { Ok(()) }
    }

    fn channel(&self, group: Group, source: Option<Ipv4Addr>) -> Channel {
        Channel { group: self.addresses.address(group), source }
    }
}

impl Transport for Multicast {
    fn local_address(&self) -> SocketAddrV4 {
        self.local_address
    }

    fn prefix_len(&self) -> u8 {
        self.follower.prefix_len()
    }

    fn is_kernels(&self) -> bool {
        true
    }

    fn trial_address(&self) -> Option<SocketAddrV4> {
        self.trial_socket().map(|it| it.1)
    }

    fn send_trial(&mut self, to: Destination, bytes: &[u8]) {
        let to = self.addresses.of(to).into();
        self.trial_socket().into_iter().for_each(|(socket, _)| _ = socket.send_to(bytes, &to));
    }

    fn send(&mut self, batch: &[Datagram<'_>]) {
        self.send_batch(batch);
    }

    fn may_have_waited_for_link(&self) -> bool {
        self.egress.is_full(crate::clock::now())
    }

    fn allow_trains(&mut self, is_allowed: bool) {
        self.outbox.allow_trains(is_allowed);
    }

    fn has_made_trains(&self) -> bool {
        self.outbox.has_made_trains()
    }

    fn room(&mut self) -> Room {
        let now = crate::clock::now();
        self.follow_queue(now);
        self.known_room(now)
    }

    fn drain(&mut self) {
        room::drain(|| {
            self.room();
            self.undrained_bytes()
        });
    }

    fn note_desks(&mut self, desks: &[SocketAddrV4], is_one_local: bool) {
        self.has_local_desk = is_one_local;
        self.refusals.has_desks = !desks.is_empty();
    }

    fn note_knock(&mut self, host: Ipv4Addr) {
        self.relay.crowd.iter_mut().for_each(|it| it.note_lacks_multicast(crate::clock::now(), host));
    }

    fn queued_unicast_bytes(&self) -> usize {
        sys::unsent_bytes(&self.peers) as usize
    }

    fn why_unsent(&self, closing_for: Duration) -> Option<String> {
        self.refusals.verdict(crate::clock::now(), closing_for).or_else(|| self.why_undrained())
    }

    fn receive(&mut self, deliver: &mut dyn FnMut(SocketAddrV4, &[u8])) -> io::Result<usize> {
        self.receive_timed(&mut |from, bytes, _| deliver(from, bytes))
    }

    fn receive_timed(&mut self, deliver: &mut dyn FnMut(SocketAddrV4, &[u8], Duration)) -> io::Result<usize> {
        self.receive_batch(&mut |from, bytes, read| deliver(from, bytes, read.waited))
    }

    fn receive_on_lans(&mut self, deliver: &mut DeliverOnLan<'_>) -> io::Result<usize> {
        self.receive_batch(&mut |from, bytes, read| deliver(0, from, bytes, read))
    }

    fn has_room_to_spare(&self) -> bool {
        !self.overflow.iter().any(|it| it.is_filling) && self.merger.as_ref().is_none_or(Merger::has_room_to_spare)
    }

    fn join(&mut self, group: Group) -> io::Result<()> {
        self.joiner.change(Change::Join(self.channel(group, None)))
    }

    fn leave(&mut self, group: Group) -> io::Result<()> {
        self.joiner.change(Change::Leave(self.channel(group, None)))
    }

    fn change_soon(&mut self, change: Membership) -> io::Result<()> {
        self.may_be_away |= change == Membership::Leave(Group::CONTROL);
        self.joiner.change_soon(match change {
            Membership::Join(group) => Change::Join(self.channel(group, None)),
            // The control group is left for no other reason.
            Membership::StepOut(group) | Membership::Leave(group @ Group::CONTROL) => {
                Change::StepOut(self.channel(group, None))
            }
            Membership::Leave(group) => Change::Leave(self.channel(group, None)),
            Membership::JoinSource(group, source) => Change::Join(self.channel(group, Some(source))),
            Membership::LeaveSource(group, source) => Change::Leave(self.channel(group, Some(source))),
            Membership::Remind(group, source) => Change::Remind(self.addresses.address(group), source),
        })
    }

    /// Compiling a filter is slow, so a run of joins shares one.
    fn settle(&mut self) {
        let either = [Group::CONTROL, self.standby].map(|group| self.addresses.address(group));
        let groups = self.joiner.wanted().chain(either.into_iter().filter(|_| self.may_be_away));
        let index = arrival_index(&self.from_groups, &self.interface);
        self.joiner.set_filter(Filter::new(&self.from_groups, index, groups.collect()));
    }

    fn wake_for_groups(&mut self, wakes: bool) {
        let flags = if wakes { EpollFlags::EPOLLIN } else { EpollFlags::empty() };
        _ = self.readable.modify(&self.from_groups, &mut EpollEvent::new(flags, 0));
    }

    fn wait(&mut self, timeout: Duration) -> io::Result<()> {
        self.wait_readable(timeout)
    }

    fn wait_for_unicast(&mut self, timeout: Duration) -> io::Result<bool> {
        sys::wait_readable([self.peers.as_fd()], timeout).map(|_| true)
    }

    fn tend(&mut self) {
        self.follow_interface();
        let control = self.addresses.address(Group::CONTROL);
        if self.may_be_away && self.joiner.is_idle() && self.joiner.wanted().any(|group| group == control) {
            self.may_be_away = false;
            self.settle();
        }
        _ = self.joiner.change(Change::Retry);
        self.tend_sending();
        self.tend_receiving();
    }

    fn new_address(&self) -> Option<Ipv4Addr> {
        self.follower.destination().map(|it| it.address).filter(|&it| it != self.interface.address)
    }

    fn is_stranded(&self) -> bool {
        self.follower.is_stranded(crate::clock::now())
    }

    fn move_to(&mut self, address: Ipv4Addr) -> io::Result<()> {
        self.move_sockets_to(address)
    }

    fn overflow_drops(&self) -> u64 {
        self.overflow.iter().map(|it| it.drops).chain(self.merger.as_ref().map(Merger::overflow_drops)).sum()
    }

    fn counters(&self) -> SocketCounters {
        SocketCounters {
            groups_joined: self.joiner.held(),
            join_failures: self.joiner.failures(),
            neighbour_overflows: self.neighbours.overflows(),
            ..self.receive_counters()
        }
    }
}

impl AsFd for Multicast {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.readable.0.as_fd()
    }
}

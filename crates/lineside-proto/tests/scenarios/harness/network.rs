//! The toy network: groups, a fixed latency, and whatever a test does to each copy of each datagram.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddrV4};
use std::rc::Rc;
use std::time::Duration;

use lineside_proto::wire::{Body, Packet};
use lineside_proto::{Destination, Group, Membership, Purpose};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::router::{FAR, Router};

/// One way.
const LATENCY: Duration = Duration::from_micros(100);

/// One life of one process, and its host and port.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Node(pub(super) usize, u8, u16);

impl Node {
    pub fn address(self) -> SocketAddrV4 {
        SocketAddrV4::new(Ipv4Addr::new(192, 0, 2, self.1), self.2)
    }
}

/// A copy of a datagram, on its way to one process.
#[derive(Debug, Clone)]
pub struct Datagram {
    pub from: Node,
    pub to: Node,
    pub is_multicast: bool,
    pub purpose: Purpose,
    pub bytes: Rc<[u8]>,
}

impl Datagram {
    pub fn body(&self) -> Body<'_> {
        Packet::parse(&self.bytes).unwrap().body
    }

    /// A resend or parity, whether or not a NAK asked for it.
    pub fn is_repair(&self) -> bool {
        matches!(self.body(), Body::Resend(_) | Body::Parity(_))
    }

    /// Whether a desk could get a message from it: live, repaired or fetched.
    pub fn carries_messages(&self) -> bool {
        self.is_repair() || matches!(self.body(), Body::Data(_) | Body::Replay(_))
    }
}

#[derive(Debug, Clone, Copy)]
pub enum Fate {
    Arrives,
    Lost,
    Late(Duration),
    /// It arrives on time, and again this much later.
    Repeated(Duration),
}

type Filter = Box<dyn FnMut(&Datagram, &mut ChaCha8Rng) -> Fate>;

pub struct Network {
    /// How often any node has reported the control group again.
    pub control_reminders: usize,
    /// The host of the processes that start next.
    pub host: u8,
    /// The port of the next one alone. Otherwise ports count up.
    pub port: Option<u16>,
    /// Whether a host reports a group only when its first process joins, and its processes are driven as the library's are.
    pub has_igmp_v2: bool,
    pub router: Option<Router>,
    nodes: Vec<Node>,
    groups: Vec<BTreeSet<Group>>,
    /// Memberships that the switch has lost, until they are reported again.
    forgotten: BTreeSet<(Node, Group)>,
    /// By time of arrival, then by order of sending.
    in_flight: BTreeMap<(Duration, u64), Datagram>,
    launched: u64,
    filters: Vec<Filter>,
    rng: ChaCha8Rng,
}

impl Network {
    pub(super) fn new(seed: u64) -> Self {
        let rng = ChaCha8Rng::seed_from_u64(seed);
        Self {
            host: 1,
            port: None,
            has_igmp_v2: false,
            control_reminders: 0,
            router: None,
            nodes: Vec::new(),
            groups: Vec::new(),
            forgotten: BTreeSet::new(),
            in_flight: BTreeMap::new(),
            launched: 0,
            filters: Vec::new(),
            rng,
        }
    }

    /// Adds a filter. The first that does anything to a datagram decides its fate.
    pub fn filter(&mut self, filter: impl FnMut(&Datagram, &mut ChaCha8Rng) -> Fate + 'static) {
        self.filters.push(Box::new(filter));
    }

    pub fn lose(&mut self, mut is_lost: impl FnMut(&Datagram) -> bool + 'static) {
        self.filter(move |datagram, _| if is_lost(datagram) { Fate::Lost } else { Fate::Arrives });
    }

    /// Loses the next so many datagrams of a purpose.
    pub fn lose_next(&mut self, count: usize, purpose: Purpose) {
        let mut left = 0..count;
        self.lose(move |datagram| datagram.purpose == purpose && left.next().is_some());
    }

    pub fn lose_at_random(&mut self, share: f64) {
        self.filter(move |_, rng| if rng.random_bool(share) { Fate::Lost } else { Fate::Arrives });
    }

    /// Delays a publisher's packets by a queue that fills and drains twice a second. Desks then ask for parity, and not for unicast.
    pub fn queue_from(&mut self, feed: Node) {
        let mut uptime = Duration::ZERO;
        self.filter(move |datagram, _| {
            if let Body::Data(data) = datagram.body() {
                uptime = data.lane.sent_at;
            }
            let wait = Duration::from_micros((uptime.as_micros() as u64 % 500_000).abs_diff(250_000) / 5);
            if datagram.from == feed { Fate::Late(wait) } else { Fate::Arrives }
        });
    }

    pub fn cut(&mut self, node: Node) {
        self.lose(move |datagram| datagram.from == node || datagram.to == node);
    }

    pub fn forget(&mut self, node: Node, group: Group) {
        self.forgotten.insert((node, group));
    }

    /// The switch forgets every group of a node's host.
    pub fn forget_host(&mut self, node: Node) {
        for &neighbour in self.nodes.iter().filter(|it| it.1 == node.1) {
            self.forgotten.extend(self.groups[neighbour.0].iter().map(|&group| (neighbour, group)));
        }
    }

    /// Every host reports all its groups.
    pub fn query(&mut self) {
        self.forgotten.clear();
    }

    /// Keeps a copy of each datagram that is chosen from now on, and that earlier filters let through.
    pub fn record(&mut self, is_chosen: impl Fn(&Datagram) -> bool + 'static) -> Rc<RefCell<Vec<Datagram>>> {
        let recording = Rc::new(RefCell::new(Vec::new()));
        let tape = Rc::clone(&recording);
        self.filter(move |datagram, _| {
            tape.borrow_mut().extend(is_chosen(datagram).then(|| datagram.clone()));
            Fate::Arrives
        });
        recording
    }

    /// Removes every filter.
    pub fn heal(&mut self) {
        self.filters.clear();
    }

    /// Makes a datagram arrive at a given time, whatever the filters say.
    pub fn inject(&mut self, at: Duration, datagram: Datagram) {
        self.launched += 1;
        self.in_flight.insert((at, self.launched), datagram);
    }

    pub fn groups_of(&self, node: Node) -> &BTreeSet<Group> {
        &self.groups[node.0]
    }

    pub(super) fn add_node(&mut self) -> Node {
        self.groups.push(BTreeSet::new());
        let node = Node(self.nodes.len(), self.host, self.port.take().unwrap_or(self.nodes.len() as u16));
        self.nodes.push(node);
        node
    }

    pub fn change_membership(&mut self, node: Node, change: Membership) {
        self.control_reminders += usize::from(matches!(change, Membership::Remind(Group::CONTROL, _)));
        if let Membership::Join(group) | Membership::Remind(group, _) = change {
            let shares_it = |it: &&Node| it.1 == node.1 && **it != node && self.groups[it.0].contains(&group);
            let neighbour = self.nodes.iter().find(shares_it).filter(|_| self.has_igmp_v2);
            if neighbour.is_some_and(|&neighbour| self.forgotten.contains(&(neighbour, group))) {
                self.forgotten.insert((node, group));
            } else {
                self.forgotten.remove(&(node, group));
            }
        }
        let changed = match change {
            Membership::Join(group) => self.groups[node.0].insert(group),
            Membership::Leave(group) | Membership::StepOut(group) => self.groups[node.0].remove(&group),
            Membership::Remind(group, _) => self.groups[node.0].contains(&group),
            Membership::JoinSource(..) | Membership::LeaveSource(..) => false,
        };
        assert!(changed, "{change:?} would be an error on a real socket");
    }

    pub(super) fn send(&mut self, now: Duration, from: Node, destination: Destination, purpose: Purpose, bytes: &[u8]) {
        let (bytes, is_multicast) = (Rc::<[u8]>::from(bytes), matches!(destination, Destination::Group(_)));
        let held_up = match (destination, &mut self.router) {
            (Destination::Group(Group::BEACON), Some(_)) => None,
            (Destination::Group(group), Some(router)) => {
                let has_members_near = self.nodes.iter().any(|it| it.1 < FAR && self.groups[it.0].contains(&group));
                router.forward(now, from.1, group, has_members_near)
            }
            _ => Some(Duration::ZERO),
        };
        for index in 0..self.nodes.len() {
            let to = self.nodes[index];
            let Some(held_up) = (if to.1 < FAR { Some(Duration::ZERO) } else { held_up }) else { continue };
            let hears = match destination {
                // Switches flood it.
                Destination::Group(Group::BEACON) => self.groups[to.0].contains(&Group::BEACON),
                Destination::Group(group) => {
                    let is_looped_back = self.has_igmp_v2 && to.1 == from.1;
                    self.groups[to.0].contains(&group) && (is_looped_back || !self.forgotten.contains(&(to, group)))
                }
                Destination::Peer(address) => to.address() == address,
            };
            if hears {
                let datagram = Datagram { from, to, is_multicast, purpose, bytes: Rc::clone(&bytes) };
                self.launch(now + LATENCY + held_up, datagram);
            }
        }
    }

    /// Whether the filters let a datagram through at once.
    pub(super) fn lets_through(&mut self, from: Node, to: Node, bytes: &[u8]) -> bool {
        let datagram = Datagram { from, to, is_multicast: false, purpose: Purpose::Control, bytes: bytes.into() };
        self.filters.iter_mut().all(|filter| matches!(filter(&datagram, &mut self.rng), Fate::Arrives))
    }

    pub(super) fn next_arrival(&self) -> Option<Duration> {
        self.in_flight.keys().next().map(|(at, _)| *at)
    }

    pub(super) fn arrival(&mut self, now: Duration) -> Option<Datagram> {
        self.in_flight.first_entry().filter(|first| first.key().0 <= now).map(|first| first.remove())
    }

    fn launch(&mut self, due_at: Duration, datagram: Datagram) {
        let mut fates = self.filters.iter_mut().map(|filter| filter(&datagram, &mut self.rng));
        match fates.find(|fate| !matches!(fate, Fate::Arrives)).unwrap_or(Fate::Arrives) {
            Fate::Arrives => self.inject(due_at, datagram),
            Fate::Lost => {}
            Fate::Late(by) => self.inject(due_at + by, datagram),
            Fate::Repeated(after) => {
                self.inject(due_at, datagram.clone());
                self.inject(due_at + after, datagram);
            }
        }
    }
}

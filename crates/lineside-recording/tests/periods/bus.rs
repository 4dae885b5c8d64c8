//! Publishers and a recorder's subscriber, under a fake clock.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Duration;

use lineside_proto::{
    Destination, Group, Instant, Membership, Publisher, Received, Settings, Sockets, Subscriber, TopicId,
};

pub const WINDOW: Duration = Duration::from_secs(2);
const TICK: Duration = Duration::from_millis(5);

/// The names of the publishers, whose topics begin with them. All but `free` have that as their scope, and `feed` is a member.
pub const NAMES: [&str; 4] = ["north", "south", "free", "feed"];

/// A message, whose payload is its index.
pub struct Published {
    pub at: Duration,
    pub topic: String,
}

pub struct Bus {
    pub time: Duration,
    pub dice: fastrand::Rng,
    pub feeds: [Option<Feed>; NAMES.len()],
    pub recorder: Node,
    pub published: Vec<Published>,
    ports: u16,
    /// The last that the member has published.
    number: u64,
}

pub struct Feed {
    pub node: Node,
    publisher: Publisher,
    topics: BTreeMap<String, TopicId>,
}

#[derive(Default)]
pub struct Node {
    pub is_cut: bool,
    port: u16,
    groups: BTreeSet<Group>,
    socket: Vec<(SocketAddrV4, Vec<u8>)>,
    sent: Vec<(Destination, Vec<u8>)>,
}

impl Bus {
    pub fn new(dice: fastrand::Rng) -> Self {
        let (time, feeds, recorder, published, ports, number) = Default::default();
        let mut bus = Self { time, dice, feeds, recorder, published, ports, number };
        (0..NAMES.len()).for_each(|it| bus.start_publisher(it));
        bus
    }

    pub fn now(&self) -> Instant {
        Instant::default() + Duration::from_secs(60) + self.time
    }

    /// Any earlier epoch has crashed. A plain publisher's two first topics share a stream, which is named as one of them.
    pub fn start_publisher(&mut self, index: usize) {
        let (name, now) = (NAMES[index], self.now());
        let scope = if name == "free" { Vec::new() } else { vec![format!("{name}.>")] };
        let own_name = if name == "feed" { "feed/a" } else { name };
        let mut publisher = Publisher::new(Settings { scope, ..settings() }, own_name, self.seed(), now).unwrap();
        let names = ["busy", "rare"].map(|it| format!("{name}.{it}"));
        let ids = if name == "feed" {
            publisher.join_feed(1, Duration::from_millis(500)).unwrap();
            publisher.resume_after(now, self.number).unwrap();
            Vec::new()
        } else {
            publisher.declare_stream(now, &names[0], &[&names[0], &names[1]]).unwrap()
        };
        publisher.mark_complete();
        let node = Node { groups: [Group::CONTROL].into(), ..self.new_node() };
        self.feeds[index] = Some(Feed { node, publisher, topics: names.into_iter().zip(ids).collect() });
    }

    /// It has no scope, and declares no topic until it publishes.
    pub fn start_idle_publisher(&mut self, index: usize) {
        let publisher = Publisher::new(settings(), NAMES[index], self.seed(), self.now()).unwrap();
        let node = Node { groups: [Group::CONTROL].into(), ..self.new_node() };
        self.feeds[index] = Some(Feed { node, publisher, topics: BTreeMap::new() });
    }

    pub fn start_subscriber(&mut self) -> Subscriber {
        self.recorder = Node { is_cut: self.recorder.is_cut, ..self.new_node() };
        let mut subscriber = Subscriber::new(settings(), self.seed(), self.now()).unwrap();
        subscriber.subscribe(self.now(), ">", Duration::ZERO).unwrap();
        subscriber
    }

    /// Declares the topic if it is new.
    pub fn publish(&mut self, index: usize, topic: &str) {
        let (now, topic) = (self.now(), format!("{}.{topic}", NAMES[index]));
        let Some(Feed { publisher, topics, .. }) = &mut self.feeds[index] else { return };
        let declare = || publisher.declare_stream(now, &topic, &[&topic]).unwrap()[0];
        let id = *topics.entry(topic.clone()).or_insert_with(declare);
        let payload = self.published.len().to_string();
        if NAMES[index] == "feed" {
            self.number += 1;
            publisher.publish_numbered(now, now, id, self.number, payload.as_bytes()).unwrap();
        } else {
            publisher.publish(now, id, payload.as_bytes()).unwrap();
        }
        self.published.push(Published { at: self.time, topic });
    }

    /// The subscriber is absent while it does not run.
    pub fn tick(&mut self, subscriber: Option<&mut Subscriber>) {
        self.time += TICK;
        let (now, buffer) = (self.now(), &mut [0; 1472]);
        for Feed { node, publisher, .. } in self.feeds.iter_mut().flatten() {
            node.socket.drain(..).for_each(|(from, bytes)| publisher.handle_datagram(now, from, &bytes));
            publisher.note_alive(now);
            while let Some(transmit) = publisher.poll_transmit(now, buffer) {
                node.sent.push((transmit.to, buffer[..transmit.len].to_vec()));
            }
        }
        match subscriber {
            Some(subscriber) => {
                let Ok(()) = subscriber.take_turn(&mut Turn(now, &mut self.recorder));
            }
            None => self.recorder.socket.clear(),
        }
        let feeds = self.feeds.iter_mut().flatten().map(|it| &mut it.node);
        let mut nodes = Vec::from_iter(feeds.chain([&mut self.recorder]));
        for sender in 0..nodes.len() {
            let (from, is_cut) = (address(nodes[sender].port), nodes[sender].is_cut);
            for (to, bytes) in std::mem::take(&mut nodes[sender].sent).into_iter().filter(|_| !is_cut) {
                let is_addressed = |node: &Node| match to {
                    Destination::Group(group) => node.groups.contains(&group) && address(node.port) != from,
                    Destination::Peer(peer) => peer == address(node.port),
                };
                let receivers = nodes.iter_mut().filter(|it| !it.is_cut && is_addressed(it));
                receivers.for_each(|it| it.socket.push((from, bytes.clone())));
            }
        }
    }

    fn new_node(&mut self) -> Node {
        self.ports += 1;
        Node { port: self.ports, ..Node::default() }
    }

    fn seed(&mut self) -> [u8; 32] {
        std::array::from_fn(|_| self.dice.u8(..))
    }
}

struct Turn<'a>(Instant, &'a mut Node);

impl Sockets for Turn<'_> {
    type Error = Infallible;

    fn now(&self) -> Instant {
        self.0
    }

    fn receive(&mut self, subscriber: &mut Subscriber) -> Result<Received, Infallible> {
        self.1.socket.drain(..).for_each(|(from, bytes)| subscriber.handle_datagram(self.0, from, &bytes));
        Ok(Received { drained_at: Some(self.0), overflowed: 0 })
    }

    fn transmit(&mut self, subscriber: &mut Subscriber) -> bool {
        let buffer = &mut [0; 1472];
        let transmit = subscriber.poll_transmit(self.0, buffer);
        transmit.map(|it| self.1.sent.push((it.to, buffer[..it.len].to_vec()))).is_some()
    }

    fn change(&mut self, membership: Membership) {
        match membership {
            Membership::Join(group) => self.1.groups.insert(group),
            Membership::Leave(group) | Membership::StepOut(group) => self.1.groups.remove(&group),
            _ => false,
        };
    }

    fn shares_memberships(&self) -> bool {
        false
    }
}

pub fn settings() -> Settings {
    Settings { window: WINDOW, ..Settings::default() }
}

fn address(port: u16) -> SocketAddrV4 {
    SocketAddrV4::new(Ipv4Addr::new(192, 0, 2, port as u8), 1000 + port)
}

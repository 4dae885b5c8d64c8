//! Publishers and desks under a fake clock, on a network that loses and reorders. Every update is checked.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Duration;

use lineside_proto::{
    Destination, Error, Group, Instant, Membership, Publisher, Settings, Subscriber, TopicId, Transmit,
};
use lineside_state::{Change, Keeper, Pace, Status, WatchId, Watches};

use crate::screen::{Histories, Pane, Screen};

const TICK: Duration = Duration::from_millis(1);

pub struct Feed {
    pub name: String,
    pub publisher: Publisher,
    pub keeper: Keeper,
    pub topics: BTreeMap<String, TopicId>,
    pub is_complete: bool,
}

pub struct Desk {
    pub subscriber: Subscriber,
    pub watches: Watches,
    pub screen: Screen,
    pace: Pace,
    /// At `Pace::Latest`, how often the application asks.
    pub looks_every_ms: u64,
}

#[derive(Default)]
pub struct Node {
    pub feed: Option<Feed>,
    pub desk: Option<Desk>,
    pub is_cut: bool,
    /// It can still send.
    pub is_deaf: bool,
    pub is_paused: bool,
    groups: BTreeSet<Group>,
    /// When each arrives, and from which node.
    socket: Vec<(u64, usize, Vec<u8>)>,
}

pub struct Bus {
    pub settings: Settings,
    pub state_bytes: usize,
    pub loss: f64,
    /// The share of datagrams that have a byte changed. With any, no update is checked.
    pub forgery: f64,
    pub jitter_ms: u64,
    pub dice: fastrand::Rng,
    pub nodes: Vec<Node>,
    pub histories: Histories,
    ms: u64,
}

impl Bus {
    pub fn new(seed: u64) -> Self {
        let (settings, dice) =
            (Settings { window: Duration::from_secs(2), ..Settings::default() }, fastrand::Rng::with_seed(seed));
        Self {
            settings,
            state_bytes: 64 << 20,
            loss: 0.0,
            forgery: 0.0,
            jitter_ms: 0,
            dice,
            nodes: Vec::new(),
            histories: Histories::new(),
            ms: 0,
        }
    }

    pub fn now(&self) -> Instant {
        Instant::default() + Duration::from_millis(60_000 + self.ms)
    }

    pub fn start_feed(&mut self, name: &str) -> usize {
        let publisher = Publisher::new(self.settings.clone(), name, self.seed(), self.now()).unwrap();
        let keeper = Keeper::new(self.state_bytes, self.settings.window);
        let feed = Feed { name: name.to_owned(), publisher, keeper, topics: BTreeMap::new(), is_complete: false };
        self.nodes.push(Node { feed: Some(feed), groups: [Group::CONTROL].into(), ..Node::default() });
        self.nodes.len() - 1
    }

    pub fn start_desk(&mut self, pace: Pace) -> usize {
        let subscriber = Subscriber::new(self.settings.clone(), self.seed(), self.now()).unwrap();
        let desk = Desk { subscriber, watches: Watches::new(pace), screen: Screen::default(), pace, looks_every_ms: 1 };
        self.nodes.push(Node { desk: Some(desk), ..Node::default() });
        self.nodes.len() - 1
    }

    pub fn kill(&mut self, node: usize) {
        self.nodes[node] = Node::default();
    }

    pub fn feed(&mut self, node: usize) -> &mut Feed {
        self.nodes[node].feed.as_mut().unwrap()
    }

    pub fn desk(&mut self, node: usize) -> &mut Desk {
        self.nodes[node].desk.as_mut().unwrap()
    }

    pub fn declare(&mut self, node: usize, topic: &str) -> TopicId {
        let (now, feed) = (self.now(), self.nodes[node].feed.as_mut().unwrap());
        let id = feed.keeper.declare(now, &mut feed.publisher, topic).unwrap();
        if feed.topics.insert(topic.to_owned(), id).is_none() {
            self.histories.entry((feed.publisher.epoch(), topic.to_owned())).or_default().loaded =
                feed.is_complete.then_some(0);
        }
        id
    }

    pub fn try_change(&mut self, node: usize, topic: &str, key: &str, value: Option<&[u8]>) -> Result<(), Error> {
        let (id, now, mut payload) = (self.declare(node, topic), self.now(), Vec::new());
        Change { key, value }.write(&mut payload);
        let feed = self.nodes[node].feed.as_mut().unwrap();
        let seq = feed.keeper.change((now, now), &mut feed.publisher, id, &payload)?;
        let changes = &mut self.histories.get_mut(&(feed.publisher.epoch(), topic.to_owned())).unwrap().changes;
        changes.push((key.to_owned(), value.map(<[u8]>::to_vec)));
        assert_eq!(seq.0, changes.len() as u64);
        Ok(())
    }

    pub fn put(&mut self, node: usize, topic: &str, key: &str, value: &str) {
        self.try_change(node, topic, key, Some(value.as_bytes())).unwrap();
    }

    pub fn delete(&mut self, node: usize, topic: &str, key: &str) {
        self.try_change(node, topic, key, None).unwrap();
    }

    pub fn complete(&mut self, node: usize) {
        let feed = self.nodes[node].feed.as_mut().unwrap();
        feed.publisher.mark_complete();
        feed.is_complete = true;
        for topic in feed.topics.keys() {
            let history = self.histories.get_mut(&(feed.publisher.epoch(), topic.clone())).unwrap();
            history.loaded.get_or_insert(history.changes.len() as u64);
        }
    }

    pub fn watch(&mut self, node: usize, pattern: &str, expected: &[&str]) -> WatchId {
        let (now, desk) = (self.now(), self.desk(node));
        desk.watches.watch(now, &mut desk.subscriber, pattern, expected).unwrap()
    }

    pub fn unwatch(&mut self, node: usize, watch: WatchId) {
        let (now, desk) = (self.now(), self.desk(node));
        assert!(desk.watches.unwatch(now, &mut desk.subscriber, watch));
        desk.screen.drop_watch(watch);
    }

    pub fn status(&mut self, node: usize, watch: WatchId) -> Status {
        let (now, desk) = (self.now(), self.desk(node));
        desk.watches.status(now, &desk.subscriber, watch).unwrap()
    }

    pub fn synced(&mut self, node: usize, watch: WatchId) -> Option<String> {
        self.desk(node).screen.synced.get(&watch).map(|publishers| publishers.join(" "))
    }

    pub fn pane(&mut self, node: usize, watch: WatchId, publisher: &str, topic: &str) -> &Pane {
        &self.desk(node).screen.panes[&(watch, publisher.to_owned(), topic.to_owned())]
    }

    /// The watch shows what the publisher has now, and says so.
    #[track_caller]
    pub fn assert_shows(&mut self, node: usize, watch: WatchId, feed: usize, topic: &str) {
        let (name, epoch) = (self.feed(feed).name.clone(), self.feed(feed).publisher.epoch());
        let history = &self.histories[&(epoch, topic.to_owned())];
        let (newest, keys) = (history.changes.len() as u64, history.after(history.changes.len() as u64));
        let pane = self.pane(node, watch, &name, topic);
        assert_eq!(
            (pane.is_in_step, pane.is_stale, pane.version),
            (true, false, Some((epoch, newest))),
            "{name} {topic}"
        );
        assert!(pane.keys == keys);
    }

    pub fn run(&mut self, millis: u64) {
        for _ in 0..millis {
            self.ms += TICK.as_millis() as u64;
            for node in 0..self.nodes.len() {
                if !self.nodes[node].is_paused {
                    self.turn(node).into_iter().for_each(|(transmit, bytes)| self.send(node, transmit.to, &bytes));
                }
            }
        }
    }

    fn seed(&mut self) -> [u8; 32] {
        std::array::from_fn(|_| self.dice.u8(..))
    }

    fn turn(&mut self, index: usize) -> Vec<(Transmit, Vec<u8>)> {
        let (now, ms, node, mut sent) = (self.now(), self.ms, &mut self.nodes[index], Vec::new());
        let arrived = Vec::from_iter(node.socket.extract_if(.., |it| it.0 <= ms));
        let buffer = &mut [0; 1472];
        if let Some(Feed { publisher, keeper, .. }) = &mut node.feed {
            arrived.iter().for_each(|(_, from, bytes)| publisher.handle_datagram(now, address(*from), bytes));
            keeper.tend(now, publisher);
            while let Some(transmit) = publisher.poll_transmit(now, buffer) {
                sent.push((transmit, buffer[..transmit.len].to_vec()));
            }
        }
        node.feed.take_if(|feed| feed.publisher.is_finished(now));
        let Some(Desk { subscriber, watches, screen, pace, looks_every_ms }) = &mut node.desk else { return sent };
        arrived.iter().for_each(|(_, from, bytes)| subscriber.handle_datagram(now, address(*from), bytes));
        subscriber.note_drained(now);
        while let Some(transmit) = subscriber.poll_transmit(now, buffer) {
            sent.push((transmit, buffer[..transmit.len].to_vec()));
        }
        while let Some(change) = subscriber.poll_membership() {
            match change {
                Membership::Join(group) => node.groups.insert(group),
                Membership::Leave(group) | Membership::StepOut(group) => node.groups.remove(&group),
                _ => false,
            };
        }
        let events = subscriber.events(now).map(|event| watches.handle_event(now, event)).count();
        subscriber.consume_events(events);
        watches.tend(now, subscriber);
        if *pace == Pace::Latest && ms.is_multiple_of(*looks_every_ms) {
            watches.gather(now, subscriber, 50);
        }
        let updates = watches.updates().len();
        watches
            .updates()
            .filter(|_| self.forgery == 0.0)
            .for_each(|update| screen.show(update, *pace, &self.histories));
        watches.consume_updates(updates);
        sent
    }

    fn send(&mut self, from: usize, to: Destination, bytes: &[u8]) {
        let (is_cut, mut bytes) = (self.nodes[from].is_cut, bytes.to_vec());
        if self.forgery > 0.0 && self.dice.f64() < self.forgery {
            let at = self.dice.usize(..bytes.len());
            bytes[at] = if self.dice.bool() { self.dice.u8(..4) } else { self.dice.u8(..) };
        }
        for (index, node) in self.nodes.iter_mut().enumerate() {
            let is_addressed = match to {
                Destination::Group(group) => node.groups.contains(&group),
                Destination::Peer(peer) => peer == address(index),
            };
            let has_room = !node.is_paused || node.socket.len() < 200;
            if is_addressed
                && index != from
                && !is_cut
                && !node.is_cut
                && !node.is_deaf
                && has_room
                && self.dice.f64() >= self.loss
            {
                node.socket.push((self.ms + 1 + self.dice.u64(0..=self.jitter_ms), from, bytes.clone()));
            }
        }
    }
}

fn address(node: usize) -> SocketAddrV4 {
    SocketAddrV4::new(Ipv4Addr::new(192, 0, 2, 1), 1000 + node as u16)
}

//! Publishers and desks under a fake clock, on a network that loses, delays and reorders. Every update is checked.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::convert::Infallible;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::sync::LazyLock;
use std::time::Duration;

use lineside_proto::{
    Destination, Error, Group, Instant, Membership, Publisher, Received, Settings, Sockets, Subscriber, TopicId,
};
use lineside_state::{Change, Keeper, Pace, Status, WatchId, Watches};

use crate::copy::CopyOfLookups;
use crate::diary::{Diaries, Diary, check_screen};
use crate::screen::{Histories, Pane, Screen};

/// A slow link drops what would wait for longer than this.
const QUEUE_MS: u64 = 50;

/// How many datagrams a desk reads at a time.
const BATCH: usize = 64;

/// `SHOW=1` in the environment prints every update.
pub static SHOWS_ALL: LazyLock<bool> = LazyLock::new(|| std::env::var_os("SHOW").is_some());

type Sent = Vec<(Destination, Vec<u8>)>;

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
    pub patterns: BTreeMap<WatchId, String>,
    expected: BTreeMap<WatchId, Vec<String>>,
    pace: Pace,
    /// At `Pace::Latest`, how often the application asks.
    pub looks_every_ms: u64,
    /// At `Pace::Every`, what the application spends on each update, and how many it is given at a time.
    pub update_us: u64,
    pub portion: usize,
    /// What it spends after each batch.
    pub frame_us: u64,
    busy_until_us: u64,
    /// If present, it is checked every 10 ms.
    pub copy: Option<CopyOfLookups>,
}

#[derive(Default)]
pub struct Node {
    pub feed: Option<Feed>,
    pub desk: Option<Desk>,
    /// All share the first, unless a test says otherwise.
    pub host: u8,
    pub is_cut: bool,
    /// It can still send.
    pub is_deaf: bool,
    /// It can still hear.
    pub is_mute: bool,
    pub is_paused: bool,
    pub lacks_multicast: bool,
    /// Its multicast reaches only publishers.
    pub is_shut_out: bool,
    /// The same for all that it sends.
    pub is_unheard_by_desks: bool,
    /// The speed of the link towards it.
    pub bytes_per_ms: Option<u64>,
    link_free_at_us: u64,
    groups: BTreeSet<Group>,
    /// While its joins do not reach the switch, the groups that it had.
    groups_at_switch: Option<BTreeSet<Group>>,
    /// By the time at which they arrive. Each datagram goes with its sender.
    on_the_way: BTreeMap<u64, Vec<(SocketAddrV4, Vec<u8>)>>,
    socket: VecDeque<(SocketAddrV4, Vec<u8>)>,
}

pub struct Bus {
    pub settings: Settings,
    pub state_bytes: usize,
    pub spare_memory_bytes: usize,
    pub loss: f64,
    /// The share of datagrams that have a byte changed. With any, no update is checked.
    pub forgery: f64,
    /// False once something is published that its record does not have.
    pub is_checked: bool,
    pub jitter_ms: u64,
    /// The share of datagrams of which a copy comes up to 3 s late.
    pub stragglers: f64,
    pub socket_datagrams: usize,
    pub dice: fastrand::Rng,
    pub nodes: Vec<Node>,
    pub histories: Histories,
    pub diaries: Diaries,
    pub ms: u64,
}

impl Bus {
    /// With a short window.
    pub fn new(seed: u64) -> Self {
        let settings = Settings { window: Duration::from_secs(2), ..Settings::default() };
        Self { settings, state_bytes: 64 << 20, spare_memory_bytes: usize::MAX, ..Self::with_defaults(seed) }
    }

    pub fn with_defaults(seed: u64) -> Self {
        Self {
            spare_memory_bytes: usize::MAX,
            settings: Settings::default(),
            state_bytes: lineside_state::DEFAULT_STATE_BYTES,
            loss: 0.0,
            forgery: 0.0,
            is_checked: true,
            jitter_ms: 0,
            stragglers: 0.0,
            socket_datagrams: 2000,
            dice: fastrand::Rng::with_seed(lineside_seeds::drawn(seed)),
            nodes: Vec::new(),
            histories: Histories::new(),
            diaries: Diaries::new(),
            ms: 0,
        }
    }

    pub fn now(&self) -> Instant {
        Instant::default() + Duration::from_millis(60_000 + self.ms)
    }

    pub fn start_feed(&mut self, name: &str) -> usize {
        let publisher = Publisher::new(self.settings.clone(), name, self.seed(), self.now()).unwrap();
        let diary = Diary { name: name.to_owned(), born_at: self.ms, open_until: self.ms, ..Diary::default() };
        self.diaries.insert(publisher.epoch(), diary);
        let keeper = Keeper::new(self.state_bytes, self.settings.window);
        let feed = Feed { name: name.to_owned(), publisher, keeper, topics: BTreeMap::new(), is_complete: false };
        self.nodes.push(Node { feed: Some(feed), groups: [Group::CONTROL].into(), ..Node::default() });
        self.nodes.len() - 1
    }

    /// A member of a feed, whose name is like `feed/a`. The bus's own record has no members, so no update is checked.
    pub fn start_member(&mut self, name: &str, run: u64, alive_within_ms: u64) -> usize {
        let node = self.start_feed(name);
        self.feed(node).publisher.join_feed(run, Duration::from_millis(alive_within_ms)).unwrap();
        self.is_checked = false;
        node
    }

    /// A member's put or delete. Until the member is complete, that is part of its load.
    pub fn change_numbered(&mut self, node: usize, topic: &str, number: u64, key: &str, value: Option<&[u8]>) {
        let (now, Feed { keeper, publisher, .. }, mut payload) = (self.now(), self.feed(node), Vec::new());
        let topic = keeper.declare(now, publisher, topic).unwrap();
        Change { key, value }.write(&mut payload);
        let store = if publisher.is_complete() { Keeper::change_numbered } else { Keeper::load };
        store(keeper, (now, now), publisher, topic, number, &payload).unwrap();
    }

    pub fn start_desk(&mut self, pace: Pace) -> usize {
        let desk = Desk {
            subscriber: Subscriber::new(self.settings.clone(), self.seed(), self.now()).unwrap(),
            watches: Watches::new(pace),
            screen: Screen::default(),
            pace,
            patterns: BTreeMap::new(),
            expected: BTreeMap::new(),
            looks_every_ms: 1,
            update_us: 0,
            portion: 256,
            frame_us: 0,
            busy_until_us: 0,
            copy: None,
        };
        self.nodes.push(Node { desk: Some(desk), ..Node::default() });
        self.nodes.len() - 1
    }

    pub fn kill(&mut self, node: usize) {
        self.nodes[node] = Node::default();
    }

    pub fn close(&mut self, node: usize) {
        let publisher = &mut self.nodes[node].feed.as_mut().unwrap().publisher;
        publisher.close();
        let diary = self.diaries.get_mut(&publisher.epoch()).unwrap();
        (diary.open_until, diary.is_closed) = (self.ms, true);
    }

    pub fn heal(&mut self, node: usize) {
        let Node { is_cut, is_deaf, is_mute, is_paused, lacks_multicast, bytes_per_ms, .. } = &mut self.nodes[node];
        (*is_cut, *is_deaf, *is_mute, *is_paused, *lacks_multicast, *bytes_per_ms) = Default::default();
        self.nodes[node].groups_at_switch = None;
    }

    /// Nothing that it sends arrives, and so it joins no further group.
    pub fn mute_host(&mut self, node: usize) {
        let node = &mut self.nodes[node];
        node.is_mute = true;
        node.groups_at_switch.get_or_insert_with(|| node.groups.clone());
    }

    pub fn feed(&mut self, node: usize) -> &mut Feed {
        self.nodes[node].feed.as_mut().unwrap()
    }

    pub fn desk(&mut self, node: usize) -> &mut Desk {
        self.nodes[node].desk.as_mut().unwrap()
    }

    pub fn declare(&mut self, node: usize, topic: &str) -> TopicId {
        let (now, feed) = (self.now(), self.nodes[node].feed.as_mut().unwrap());
        let (id, epoch) = (feed.keeper.declare(now, &mut feed.publisher, topic).unwrap(), feed.publisher.epoch());
        if feed.topics.insert(topic.to_owned(), id).is_none() {
            self.histories.entry((epoch, topic.to_owned())).or_default().loaded = feed.is_complete.then_some(0);
            self.diaries.get_mut(&epoch).unwrap().topics.insert(topic.to_owned(), (self.ms, Vec::new()));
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
        self.diaries.get_mut(&feed.publisher.epoch()).unwrap().topics.get_mut(topic).unwrap().1.push(self.ms);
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
        let watch = desk.watches.watch(now, &mut desk.subscriber, pattern, expected).unwrap();
        desk.patterns.insert(watch, pattern.to_owned());
        desk.expected.insert(watch, expected.iter().map(|&name| name.to_owned()).collect());
        watch
    }

    pub fn unwatch(&mut self, node: usize, watch: WatchId) {
        let (now, desk) = (self.now(), self.desk(node));
        assert!(desk.watches.unwatch(now, &mut desk.subscriber, watch));
        desk.screen.drop_watch(watch);
        desk.copy.iter_mut().for_each(|it| *it = CopyOfLookups::default());
        desk.patterns.remove(&watch);
    }

    pub fn status(&self, node: usize, watch: WatchId) -> Status {
        let desk = self.nodes[node].desk.as_ref().unwrap();
        desk.watches.status(self.now(), &desk.subscriber, watch).unwrap()
    }

    /// A key's value, and whether it is live.
    pub fn get(&self, node: usize, topic: &str, key: &str) -> Option<(String, bool)> {
        let desk = self.nodes[node].desk.as_ref().unwrap();
        let entry = desk.watches.get(self.now(), &desk.subscriber, topic, key)?;
        Some((String::from_utf8_lossy(entry.value).into_owned(), entry.is_live))
    }

    pub fn synced(&mut self, node: usize, watch: WatchId) -> Option<String> {
        self.desk(node).screen.synced.get(&watch).map(|publishers| publishers.join(" "))
    }

    pub fn pane(&mut self, node: usize, watch: WatchId, publisher: &str, topic: &str) -> &Pane {
        &self.desk(node).screen.panes[&(watch, publisher.to_owned(), topic.to_owned())]
    }

    /// The watch shows what the publisher has now, and says so.
    pub fn shows(&self, node: usize, watch: WatchId, feed: usize, topic: &str) -> bool {
        let (feed, desk) = (self.nodes[feed].feed.as_ref().unwrap(), self.nodes[node].desk.as_ref().unwrap());
        let epoch = feed.publisher.epoch();
        let newest = self.histories[&(epoch, topic.to_owned())].changes.len() as u64;
        let pane = desk.screen.panes.get(&(watch, feed.name.clone(), topic.to_owned()));
        pane.is_some_and(|it| it.is_in_step && !it.is_stale && it.version == Some((epoch, newest)))
    }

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
            self.ms += 1;
            for index in 0..self.nodes.len() {
                let node = &mut self.nodes[index];
                let room = self.socket_datagrams.saturating_sub(node.socket.len());
                node.socket.extend(node.on_the_way.remove(&self.ms).into_iter().flatten().take(room));
                if !node.is_paused {
                    let mut sent = Vec::new();
                    self.turn_of_feed(index, &mut sent);
                    self.turn_of_desk(index, &mut sent);
                    sent.into_iter().for_each(|(to, bytes)| self.send(index, to, bytes));
                }
            }
        }
    }

    fn seed(&mut self) -> [u8; 32] {
        std::array::from_fn(|_| self.dice.u8(..))
    }

    fn turn_of_feed(&mut self, index: usize, sent: &mut Sent) {
        let (now, node, buffer) = (self.now(), &mut self.nodes[index], &mut [0; 1472]);
        let Some(Feed { publisher, keeper, .. }) = &mut node.feed else { return };
        if let Some(diary) = self.diaries.get_mut(&publisher.epoch()).filter(|it| !it.is_closed) {
            diary.open_until = self.ms;
        }
        node.socket.drain(..).for_each(|(from, bytes)| publisher.handle_datagram(now, from, &bytes));
        keeper.tend_within(now, publisher, || self.spare_memory_bytes);
        while let Some(transmit) = publisher.poll_transmit(now, buffer) {
            sent.push((transmit.to, buffer[..transmit.len].to_vec()));
        }
        node.feed.take_if(|feed| feed.publisher.is_finished(now));
    }

    /// As `Watcher::poll` or a `LiveMap`, for as long as the application has time in this millisecond. The
    /// protocol runs in any case.
    fn turn_of_desk(&mut self, index: usize, sent: &mut Sent) {
        let (now, ms, node) = (self.now(), self.ms, &mut self.nodes[index]);
        let truth = (self.forgery == 0.0 && self.is_checked).then_some((&self.histories, &self.diaries));
        while node.take_turn(now, sent) {}
        while let Some(desk) = node.desk.as_mut().filter(|it| it.busy_until_us < (ms + 1) * 1000) {
            let has_more = desk.watches.take_events(now, &mut desk.subscriber, usize::MAX) > 0;
            let has_more = node.take_turn(now, sent) || has_more;
            let desk = node.desk.as_mut().unwrap();
            desk.watches.check_freshness(now, &desk.subscriber);
            let shown = if desk.pace == Pace::Every { desk.show(desk.portion, ms, truth) } else { 0 };
            desk.busy_until_us = desk.busy_until_us.max(ms * 1000)
                + shown as u64 * desk.update_us
                + u64::from(shown > 0) * desk.frame_us;
            if !has_more && shown == 0 {
                break;
            }
        }
        if let Some(desk) =
            node.desk.as_mut().filter(|it| it.pace == Pace::Latest && ms.is_multiple_of(it.looks_every_ms))
        {
            desk.watches.gather(now, &desk.subscriber);
            desk.show(usize::MAX, ms, truth);
        }
        if let Some(Desk { copy: Some(copy), watches, subscriber, pace: Pace::Every, .. }) = &mut node.desk
            && ms.is_multiple_of(10)
            && watches.updates().len() == 0
        {
            copy.check(&watches.lookups(now, subscriber), ms);
        }
    }

    fn send(&mut self, from: usize, to: Destination, mut bytes: Vec<u8>) {
        let is_mute = self.nodes[from].is_cut || self.nodes[from].is_mute;
        let Node { is_shut_out, is_unheard_by_desks, .. } = self.nodes[from];
        let sender = self.nodes[from].address(from);
        if self.forgery > 0.0 && self.dice.f64() < self.forgery {
            let at = self.dice.usize(..bytes.len());
            bytes[at] = if self.dice.bool() { self.dice.u8(..4) } else { self.dice.u8(..) };
        }
        for (index, node) in self.nodes.iter_mut().enumerate() {
            let is_addressed = match to {
                _ if is_unheard_by_desks && node.desk.is_some() => false,
                Destination::Group(_) if is_shut_out && node.desk.is_some() => false,
                Destination::Group(group) if node.groups_at_switch.as_ref().is_some_and(|it| !it.contains(&group)) => {
                    false
                }
                Destination::Group(group) => node.groups.contains(&group) && !node.lacks_multicast,
                Destination::Peer(peer) => peer == node.address(index),
            };
            if !is_addressed || index == from || is_mute || node.is_cut || node.is_deaf || self.dice.f64() < self.loss {
                continue;
            }
            let mut at = self.ms + 1 + self.dice.u64(0..=self.jitter_ms);
            if let Some(speed) = node.bytes_per_ms {
                let free_at_us = node.link_free_at_us.max(self.ms * 1000) + (bytes.len() as u64 + 66) * 1000 / speed;
                if free_at_us / 1000 > self.ms + QUEUE_MS {
                    continue;
                }
                (node.link_free_at_us, at) = (free_at_us, at + free_at_us / 1000 - self.ms);
            }
            node.on_the_way.entry(at).or_default().push((sender, bytes.clone()));
            if self.stragglers > 0.0 && self.dice.f64() < self.stragglers {
                node.on_the_way.entry(at + self.dice.u64(..3000)).or_default().push((sender, bytes.clone()));
            }
        }
    }
}

impl Node {
    fn address(&self, index: usize) -> SocketAddrV4 {
        SocketAddrV4::new(Ipv4Addr::new(192, 0, 2, 1 + self.host), address(index).port())
    }

    /// Says whether there is more to read.
    fn take_turn(&mut self, now: Instant, sent: &mut Sent) -> bool {
        let Some(Desk { subscriber, .. }) = &mut self.desk else { return false };
        let Ok(()) = subscriber.take_turn(&mut Turn { now, socket: &mut self.socket, groups: &mut self.groups, sent });
        !self.socket.is_empty() && subscriber.has_room()
    }
}

struct Turn<'a> {
    now: Instant,
    socket: &'a mut VecDeque<(SocketAddrV4, Vec<u8>)>,
    groups: &'a mut BTreeSet<Group>,
    sent: &'a mut Sent,
}

impl Sockets for Turn<'_> {
    type Error = Infallible;

    fn now(&self) -> Instant {
        self.now
    }

    fn receive(&mut self, subscriber: &mut Subscriber) -> Result<Received, Infallible> {
        let batch = self.socket.drain(..self.socket.len().min(BATCH));
        let count = batch.map(|(from, bytes)| subscriber.handle_datagram(self.now, from, &bytes)).count();
        Ok(Received { drained_at: (count < BATCH).then_some(self.now), overflowed: 0 })
    }

    fn transmit(&mut self, subscriber: &mut Subscriber) -> bool {
        let buffer = &mut [0; 1472];
        let transmit = subscriber.poll_transmit(self.now, buffer);
        transmit.map(|it| self.sent.push((it.to, buffer[..it.len].to_vec()))).is_some()
    }

    fn change(&mut self, membership: Membership) {
        match membership {
            Membership::Join(group) => self.groups.insert(group),
            Membership::Leave(group) | Membership::StepOut(group) => self.groups.remove(&group),
            _ => false,
        };
    }

    fn shares_memberships(&self) -> bool {
        false
    }
}

impl Desk {
    /// The test takes its events itself.
    pub fn leave_unread(&mut self) {
        (self.busy_until_us, self.looks_every_ms) = (u64::MAX, u64::MAX);
    }

    /// Whether a watch should have this publisher's topic.
    pub fn takes(&self, watch: WatchId, publisher: &str, topic: &str) -> bool {
        let names = &self.expected[&watch];
        lineside_proto::topic::matches(&self.patterns[&watch], topic)
            && (names.is_empty() || names.iter().any(|it| it == publisher))
    }

    /// Shows at most so many updates, and says how many that was.
    fn show(&mut self, most: usize, ms: u64, truth: Option<(&Histories, &Diaries)>) -> usize {
        let count = self.watches.readable().min(most);
        if let Some((histories, diaries)) = truth {
            for update in self.watches.updates().take(count) {
                if *SHOWS_ALL {
                    println!("{ms} {:p} {:.300}", self, format!("{update:?}"));
                }
                self.screen.show(update, self.pace, histories);
            }
            if count == self.watches.updates().len() {
                check_screen(&self.screen, ms, diaries);
            }
        }
        if let Some(copy) = &mut self.copy {
            self.watches.updates().take(count).for_each(|update| copy.note(update));
        }
        self.watches.consume_updates(count);
        count
    }
}

pub fn address(node: usize) -> SocketAddrV4 {
    SocketAddrV4::new(Ipv4Addr::new(192, 0, 2, 1), 1000 + node as u16)
}

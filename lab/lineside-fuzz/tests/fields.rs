//! Every kind of packet, with hostile values in its fields, at a publisher, a subscriber, a watcher and an observer.
//!
//! The fuzz targets edit bytes. This takes genuine packets apart by their layouts, so nearly every forgery parses, and a
//! change to the wire must be made in `layout` too. `HOSTILE_SEEDS=0..5000` tries more.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::{Ipv4Addr, SocketAddrV4};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use fastrand::Rng;
use lineside_proto::observer::Observer;
use lineside_proto::wire::{Field, Packet, Reader, Wide, Writer};
use lineside_proto::{Destination, Error, Group, Instant, Membership, Publisher, Settings, Subscriber, SubscriptionId};
use lineside_state::{Change, Keeper, Pace, WatchId, Watches};

/// `n` is a number, `w` a wide one, `t` a tag, `b` bytes, `a` an address, `r` a record, `i` an item of a catalog and `.` the rest.
/// `?(..)` is optional, `*(..)` a list to the end, `[(..)` a list inside bytes, `#(..)` a list after its count, and `s` a section of any number.
///
/// This gives the fixed part of each kind.
fn layout(kind: u8) -> &'static str {
    match kind & KIND {
        1 | 2 => "nnnn?(nb)nn*(r)",
        3 => "nnnn?(nb)",
        4 => "nnnn?(nb)nn.",
        5 => "tnnnnnnn*(n)",
        16 | 25 | 31 => "tbnnnnnnn*(nnn?(n)n)",
        17 => "nnnnn?(n)nnnnnnntttnnb*(n)",
        18 => "tttnn",
        19 => "tn",
        20 => "nn*(i)",
        21 => "ttn*(nnn)",
        22 => "tn*(nn)",
        23 => "nnnn*(nn)",
        24 => "t.",
        26 => "t",
        27 => "n.",
        29 => "tnn",
        30 => "tnn*([(s)tbnnnn)",
        32 => "tnnnnnnn*(nnnnn)",
        33 => "nnn*(r)",
        40 => "t*(nw)",
        41 => "*(nnnnwwn)",
        48 => "tt",
        49 => "tnnnnnnnnnnnnnnn*(ann[(s)nnnnn?(n)nnnnnnnnnn)",
        _ => unreachable!("a new kind of packet needs a layout here"),
    }
}

/// The bits of a packet's third byte that give its kind, and the one that says that it has sections.
const KIND: u8 = 0x3f;
const HAS_SECTIONS: u8 = 0x40;

/// The contents of a section. One that is not listed here is forged as plain bytes.
fn section_layout(kind: u8, number: u64) -> &'static str {
    match (kind & KIND, number) {
        (16 | 25 | 31, 3) => "n?(n)",
        (16 | 25 | 31, 4) => "nn",
        (16 | 25 | 31, 5) => "n?(w#(ww)w?(n)nn)",
        (16 | 25 | 31, 9) => "tn",
        (16 | 25 | 31, 10) => "tbann",
        (16 | 25 | 31, 11) => "tann?(bn)n",
        (16 | 25 | 31, 12) => "ntn?(bn)",
        (16 | 25 | 31, 14) => "a",
        (16 | 25 | 31, 44) => "nnn",
        (16 | 25 | 31, 45) => "*(tnn)",
        (16 | 25 | 31, 1..=22) | (18, 1) | (20, 1 | 2) => "n",
        (20, 3) => "w",
        (21, 1) => "*(nn)",
        (21, 2) => "*(nw)",
        (22, 1) => "*(n?(wn))",
        (22, 2) => "*(nwnw)",
        (16 | 25 | 31, 26 | 27) | (17 | 30 | 49, 1) => "b",
        (16 | 25 | 31, 23 | 28 | 30..=32) | (17 | 49, 2 | 10) => "n",
        (17, 32) => "n*(nn)",
        _ => ".",
    }
}

/// The items that begin with a zero and a number, and then a plain entry.
const ITEMS: [&str; 5] = ["bnn?(b)nn?(n)", "nnn", "nn", "nnn", "bnn?(b)"];

#[derive(Clone, Debug)]
enum Part {
    Number(u64),
    Wide(u64),
    Fixed(Vec<u8>),
    Bytes(Vec<u8>),
    Rest(Vec<u8>),
    Section(u64, Vec<Part>),
    /// A sign from the layout, the layout of each item, and the items.
    Items(u8, &'static str, Vec<Vec<Part>>),
}

/// With no reader, it makes the parts up.
fn take_apart(packet: u8, layout: &'static str, mut from: Option<&mut Reader<'_>>, dice: &mut Rng) -> Vec<Part> {
    let (mut parts, mut at) = (Vec::new(), 0);
    while let Some(&sign) = layout.as_bytes().get(at) {
        at += 1;
        let mut inner = "";
        if b"?*[#".contains(&sign) {
            let mut depth = 0;
            let is_end = |c| (depth += i32::from(c == '(') - i32::from(c == ')'), depth == 0).1;
            let len = layout[at..].chars().position(is_end).unwrap();
            (inner, at) = (&layout[at + 1..at + len], at + len + 1);
        }
        if sign == b'i' {
            let kind = match from.as_deref_mut() {
                Some(reader) if reader.0[0] == 0 => reader.take(2).unwrap()[1],
                Some(_) => 4,
                None => dice.u8(..8).min(4),
            };
            parts.extend((kind < 4).then(|| Part::Fixed(vec![0, kind])));
            parts.extend(take_apart(packet, ITEMS[usize::from(kind)], from.as_deref_mut(), dice));
            continue;
        }
        if sign == b's' {
            let number = from.as_deref_mut().map_or_else(|| dice.u64(1..40), |reader| reader.get().unwrap());
            let mut contents = from.as_deref_mut().map(|reader| Reader(reader.get().unwrap()));
            let contents = take_apart(packet, section_layout(packet, number), contents.as_mut(), dice);
            parts.push(Part::Section(number, contents));
            continue;
        }
        let Some(reader) = from.as_deref_mut() else {
            match sign {
                b'n' => parts.push(Part::Number(if dice.u8(..4) == 0 { hostile(0, dice) } else { dice.u64(..2) })),
                b'w' => parts.push(Part::Wide(if dice.bool() { hostile_wide(0, dice) } else { dice.u64(..3) })),
                b't' => parts.push(Part::Fixed(vec![0; 8])),
                b'a' => parts.push(Part::Fixed(vec![192, 0, 2, dice.u8(..)])),
                b'b' => parts.push(Part::Bytes(format!("s.{}", dice.u8(..9)).into())),
                b'.' => parts.push(Part::Rest(vec![dice.u8(..); dice.usize(..3)])),
                b'r' => parts.extend([Part::Number(1), Part::Number(2 * dice.u64(..9))].into_iter().chain([
                    Part::Number(hostile(dice.u64(..300), dice)),
                    Part::Items(b'c', "nn", Vec::new()),
                    Part::Bytes(b"\x01\x01kv".into()),
                ])),
                _ => parts.push(Part::Items(sign, inner, Vec::new())),
            }
            continue;
        };
        match sign {
            b'n' => parts.push(Part::Number(reader.get().unwrap())),
            b'w' => parts.push(Part::Wide(reader.get::<Wide>().unwrap().0)),
            b'#' => {
                let items = (0..reader.get::<u64>().unwrap()).map(|_| take_apart(packet, inner, Some(reader), dice));
                parts.push(Part::Items(sign, inner, items.collect()));
            }
            b't' | b'a' => parts.push(Part::Fixed(reader.take(if sign == b't' { 8 } else { 4 }).unwrap().into())),
            b'b' => parts.push(Part::Bytes(reader.get::<&[u8]>().unwrap().into())),
            b'.' => parts.push(Part::Rest(std::mem::take(&mut reader.0).into())),
            // A topic's next message is not named.
            b'r' if reader.0[0] & 1 == 0 => parts.extend(take_apart(packet, "nb", Some(reader), dice)),
            b'r' => {
                let [step, topic, seq]: [u64; 3] = std::array::from_fn(|_| reader.get().unwrap());
                let cut = Vec::from_iter((topic & 1 == 1).then(|| take_apart(packet, "nn", Some(reader), dice)));
                parts.extend([step, topic & !1, seq].map(Part::Number));
                parts.extend([Part::Items(b'c', "nn", cut), Part::Bytes(reader.get::<&[u8]>().unwrap().into())]);
            }
            _ => {
                let mut nested = Reader(if sign == b'[' { reader.get().unwrap() } else { &[] });
                let (reader, mut items) = (if sign == b'[' { &mut nested } else { reader }, Vec::new());
                while match sign {
                    b'?' => items.is_empty() && reader.get().unwrap(),
                    _ => !reader.0.is_empty(),
                } {
                    items.push(take_apart(packet, inner, Some(reader), dice));
                }
                parts.push(Part::Items(sign, inner, items));
            }
        }
    }
    parts
}

fn put(out: &mut Vec<u8>, number: &impl Field<'static>) {
    let mut bytes = [0; 10];
    let mut writer = Writer::new(&mut bytes);
    writer.put(number);
    let len = writer.finish();
    out.extend(&bytes[..len]);
}

fn put_together(parts: &[Part], out: &mut Vec<u8>) {
    let number = |out: &mut Vec<u8>, value: u64| put(out, &value);
    for (index, part) in parts.iter().enumerate() {
        match part {
            Part::Number(value) => match parts.get(index + 2) {
                Some(Part::Items(b'c', _, cut)) => number(out, value & !1 | u64::from(!cut.is_empty())),
                _ => number(out, *value),
            },
            Part::Wide(value) => put(out, &Wide(*value)),
            Part::Fixed(bytes) | Part::Rest(bytes) => out.extend(bytes),
            Part::Bytes(bytes) => (number(out, bytes.len() as u64), out.extend(bytes)).1,
            Part::Section(section, contents) => {
                let mut inside = Vec::new();
                put_together(contents, &mut inside);
                put_together(&[Part::Number(*section), Part::Bytes(inside)], out);
            }
            Part::Items(sign, _, items) => {
                let mut inside = Vec::new();
                items.iter().for_each(|item| put_together(item, &mut inside));
                match sign {
                    b'?' | b'#' => number(out, items.len() as u64),
                    b'[' => number(out, inside.len() as u64),
                    _ => {}
                }
                out.extend(inside);
            }
        }
    }
}

fn hostile(old: u64, dice: &mut Rng) -> u64 {
    match dice.u8(..10) {
        0 => 0,
        1 => dice.u64(..3),
        2 => dice.u64(..20),
        3 => old.saturating_add_signed(dice.i64(-3..=3)),
        4 => old.saturating_add_signed(dice.i64(-300..=300)),
        5 => old.saturating_add(1 << dice.u8(..40)),
        6 => {
            [(1 << 62) - 1, 1 << 61, (1 << 61) - 1, u32::MAX.into(), u16::MAX.into(), u64::MAX / 1000][dice.usize(..6)]
        }
        _ => (1u64 << dice.u8(..63)).saturating_add_signed(dice.i64(-2..=1)),
    }
}

fn hostile_wide(old: u64, dice: &mut Rng) -> u64 {
    let edges = [u64::MAX, u64::MAX - 1, u64::MAX - old, i64::MAX as u64, 1 << 63];
    edges.get(dice.usize(..12)).copied().unwrap_or_else(|| hostile(old, dice))
}

fn spoil(packet: u8, parts: &mut [Part], dice: &mut Rng) {
    let last = parts.len() - 1;
    // A packet's first part is its block of sections, and its last is often a list.
    let chosen = [last, 0, dice.usize(..=last)][dice.usize(..3)];
    match &mut parts[chosen] {
        Part::Number(value) => *value = hostile(*value, dice),
        Part::Wide(value) => *value = hostile_wide(*value, dice),
        Part::Fixed(_) => {}
        Part::Section(_, contents) => spoil(packet, contents, dice),
        Part::Bytes(bytes) | Part::Rest(bytes) => match dice.u8(..4) {
            0 => bytes.truncate(dice.usize(..=bytes.len())),
            1 => bytes.resize(dice.usize(..1400), b'x'),
            2 => *bytes = ["a", "s.0", "s.1", "feed0", "feed1"][dice.usize(..5)].into(),
            _ => bytes.iter_mut().skip(dice.usize(..12)).take(1).for_each(|byte| *byte = dice.u8(..)),
        },
        Part::Items(sign, inner, items) => {
            let (is_list, at) = (b"*[#".contains(sign), dice.usize(..items.len().max(1)));
            match dice.u8(..10) {
                _ if items.is_empty() => items.push(take_apart(packet, inner, None, dice)),
                0 => _ = items.remove(at),
                1 if is_list => items.insert(at, take_apart(packet, inner, None, dice)),
                2 if is_list => items.extend(vec![items[at].clone(); 1 << dice.u8(..7)]),
                3 => dice.shuffle(items),
                4 => items.iter_mut().for_each(|item| spoil(packet, item, &mut dice.clone())),
                _ => spoil(packet, &mut items[at], dice),
            }
        }
    }
}

/// A datagram that parses, and is not too long.
fn forge(genuine: &[u8], dice: &mut Rng) -> Option<Vec<u8>> {
    let (kind, mut reader) = (genuine[2], Reader(&genuine[11..]));
    let mut parts = take_apart(kind, "[(s)", (kind & HAS_SECTIONS != 0).then_some(&mut reader), dice);
    parts.extend(take_apart(kind, layout(kind), Some(&mut reader), dice));
    let datagram = |parts: &[Part]| {
        let has_sections = matches!(&parts[0], Part::Items(.., sections) if !sections.is_empty());
        let mut bytes = genuine[..11].to_vec();
        bytes[2] = if has_sections { kind | HAS_SECTIONS } else { kind & !HAS_SECTIONS };
        put_together(&parts[usize::from(!has_sections)..], &mut bytes);
        bytes
    };
    assert!(datagram(&parts) == genuine, "the layout of kind {} is out of date", kind & KIND);
    (0..10).find_map(|_| {
        let mut parts = parts.clone();
        (0..1 << dice.u8(..4)).for_each(|_| spoil(kind, &mut parts, dice));
        let bytes = datagram(&parts);
        (bytes.len() <= 1472 && Packet::parse(&bytes).is_ok()).then_some(bytes)
    })
}

enum Role {
    Feed(Box<Publisher>, Keeper),
    Desk(Box<Subscriber>, Box<Watches>, Option<(WatchId, SubscriptionId)>),
    Observer(Box<Observer>),
}

struct Node {
    role: Role,
    groups: BTreeSet<Group>,
    socket: Vec<(usize, Vec<u8>)>,
    is_cut: bool,
}

const FEEDS: usize = 2;
const WITHOUT_MULTICAST: usize = FEEDS;
const SMALL_MTU: usize = FEEDS + 1;
const DESKS: usize = 6;

fn address(node: usize) -> SocketAddrV4 {
    SocketAddrV4::new(Ipv4Addr::new(192, 0, 2, node as u8), 4000)
}

struct Bus {
    settings: Settings,
    now: Instant,
    dice: Rng,
    nodes: Vec<Node>,
    /// For each kind, the last few genuine datagrams, with sender and receiver.
    tape: BTreeMap<u8, VecDeque<(usize, usize, Vec<u8>)>>,
    /// The kinds that are forged in this run, and how often.
    forged_kinds: u64,
    forgery: f64,
    loss: f64,
    forged: BTreeMap<u8, u64>,
    work: Work,
}

#[derive(Clone, Copy, PartialEq)]
enum Work {
    Plain,
    Retiring,
    /// The publishers are members of one feed, which agree on nothing.
    Members,
}

impl Bus {
    fn new(seed: u64, work: Work) -> Self {
        let mut dice = Rng::with_seed(seed);
        let settings = Settings {
            groups: [2, 8, 1024][dice.usize(..3)],
            ttl: [1, 1, 1, 4][dice.usize(..4)],
            window: Duration::from_millis([300, 2000][dice.usize(..2)]),
            held_bytes: [1 << 16, 1 << 24][dice.usize(..2)],
            close_linger: Some(Duration::from_millis(100)),
            ..Settings::default()
        };
        let forged_kinds = (0..dice.u8(..4)).fold(dice.u64(..), |kinds, _| kinds & dice.u64(..));
        let (forgery, loss) = ([0.001, 0.01, 0.1, 0.5][dice.usize(..4)], [0.0, 0.02, 0.2][dice.usize(..3)]);
        let (now, (nodes, tape, forged)) = (Instant::from_nanos(1 << dice.u8(20..52)), Default::default());
        let mut bus = Self { settings, now, dice, nodes, tape, forged_kinds, forgery, loss, forged, work };
        bus.nodes = (0..=FEEDS + DESKS).map(|index| bus.start(index)).collect();
        bus
    }

    fn start(&mut self, index: usize) -> Node {
        let (settings, seed) = (self.settings.clone(), std::array::from_fn(|_| self.dice.u8(..)));
        let mut groups = BTreeSet::from([Group::CONTROL]);
        let role = if index < FEEDS {
            groups = [settings.publishers_group()].into();
            let keeper = Keeper::new(1 << 20, settings.window);
            let name = format!("feed{}{}", if self.work == Work::Members { "0/" } else { "" }, self.dice.u8(..2));
            let mut publisher = Publisher::new(settings, &name, seed, self.now).unwrap();
            if self.work == Work::Members {
                publisher.join_feed(self.dice.u64(1..=2), Duration::from_millis(200)).unwrap();
            }
            Role::Feed(publisher.into(), keeper)
        } else if index < FEEDS + DESKS {
            let mut desk = Subscriber::new(settings, seed, self.now).unwrap();
            desk.set_peers(&Vec::from_iter((0..FEEDS).filter(|_| index == WITHOUT_MULTICAST).map(address)));
            Role::Desk(
                desk.into(),
                Watches::with_cap([Pace::Every, Pace::Latest][index % 2], [1 << 15, 1 << 30][index / 2 % 2]).into(),
                None,
            )
        } else {
            Role::Observer(Observer::new(&settings, seed).unwrap().into())
        };
        Node { role, groups, socket: Vec::new(), is_cut: false }
    }

    fn step(&mut self) {
        self.now += Duration::from_millis(if self.dice.u16(..1000) == 0 { self.dice.u64(..3000) } else { 2 });
        let chosen = self.dice.usize(..self.nodes.len());
        match self.dice.u16(..600) {
            0 => self.nodes[chosen] = self.start(chosen),
            1..4 => self.nodes[chosen].is_cut = true,
            4..40 => self.nodes[chosen].is_cut = false,
            _ => {}
        }
        // A packet from the tape, so that rare kinds come at any moment.
        if self.dice.f64() < 4.0 * self.forgery && !self.tape.is_empty() {
            let of_kind = self.tape.values().nth(self.dice.usize(..self.tape.len())).unwrap();
            let (from, to, mut bytes) = of_kind[self.dice.usize(..of_kind.len())].clone();
            if let Some(beats) = self.tape.get(&16).filter(|_| self.dice.u8(..8) == 0) {
                bytes[3..11].copy_from_slice(&beats[self.dice.usize(..beats.len())].2[3..11]);
            }
            let to = if self.dice.u8(..10) == 0 { chosen } else { to };
            self.lie(from, to, &bytes);
        }
        // No publisher here has streams enough to send a digest.
        if let Some((from, to, beat)) =
            self.tape.get(&16).map(|it| it[0].clone()).filter(|_| self.dice.f64() < self.forgery)
        {
            self.lie(from, to, &[&beat[..2], &[23], &beat[3..11], &[1, 2, 0, 0, 1, 9, 0, 9]].concat());
        }
        for index in 0..self.nodes.len() {
            self.turn(index).into_iter().for_each(|(to, bytes)| self.send(index, to, bytes));
        }
    }

    fn lie(&mut self, from: usize, to: usize, genuine: &[u8]) -> bool {
        let kind = genuine[2] & KIND;
        let forgery = (self.forged_kinds >> kind & 1 == 1).then(|| forge(genuine, &mut self.dice)).flatten();
        forgery
            .map(|bytes| (*self.forged.entry(kind).or_default() += 1, self.nodes[to].socket.push((from, bytes))))
            .is_some()
    }

    fn send(&mut self, from: usize, destination: Destination, bytes: Vec<u8>) {
        for to in 0..self.nodes.len() {
            let hears = match destination {
                Destination::Group(group) => self.nodes[to].groups.contains(&group) && to != WITHOUT_MULTICAST,
                Destination::Peer(peer) => peer == address(to),
            };
            let passes = !(self.nodes[to].is_cut || self.nodes[from].is_cut || to == SMALL_MTU && bytes.len() > 1200);
            if hears && passes && from != to && self.dice.f64() >= self.loss {
                let of_kind = self.tape.entry(bytes[2] & KIND).or_default();
                of_kind.truncate(15);
                of_kind.push_front((from, to, bytes.clone()));
                if !(self.dice.f64() < self.forgery && self.lie(from, to, &bytes)) {
                    self.nodes[to].socket.push((from, bytes.clone()));
                }
            }
        }
    }

    fn turn(&mut self, index: usize) -> Vec<(Destination, Vec<u8>)> {
        let (now, dice, node) = (self.now, &mut self.dice, &mut self.nodes[index]);
        let (arrived, buffer, mut sent) = (std::mem::take(&mut node.socket), &mut [0; 1472], Vec::new());
        let mut drain = |poll: &mut dyn FnMut(&mut [u8]) -> Option<lineside_proto::Transmit>| {
            while let Some(transmit) = poll(buffer) {
                assert!(Packet::parse(&buffer[..transmit.len]).is_ok(), "it sends what does not parse");
                sent.push((transmit.to, buffer[..transmit.len].to_vec()));
                assert!(sent.len() < 20_000, "it never stops sending");
            }
        };
        match &mut node.role {
            Role::Feed(publisher, keeper) if self.work == Work::Members => {
                arrived.iter().for_each(|(from, bytes)| publisher.handle_datagram(now, address(*from), bytes));
                (0..dice.u8(..6)).for_each(|_| _ = act_as_member(now, publisher, keeper, dice));
                keeper.tend(now, publisher);
                drain(&mut |buffer| publisher.poll_transmit(now, buffer));
            }
            Role::Feed(publisher, keeper) => {
                arrived.iter().for_each(|(from, bytes)| publisher.handle_datagram(now, address(*from), bytes));
                for _ in 0..dice.u8(..6) {
                    let value = vec![7; [10, 10, 300, 300, 1300, 5000][dice.usize(..6)]];
                    let (topic, key) = (dice.u8(..3), format!("k{}", dice.u8(..30)));
                    if dice.bool() {
                        let ids =
                            publisher.declare_stream(now, ["a", "b"][usize::from(topic / 2)], &[&format!("a.{topic}")]);
                        _ = ids.map(|ids| publisher.publish(now, ids[0], &value));
                    } else if let Ok(id) = keeper.declare(now, publisher, &format!("s.{topic}")) {
                        let mut payload = Vec::new();
                        Change { key: &key, value: (dice.u8(..5) > 0).then_some(&value) }.write(&mut payload);
                        _ = keeper.change((now, now), publisher, id, &payload);
                    }
                }
                if self.work == Work::Retiring && dice.u8(..10) == 0 {
                    let name = format!("{}.{}", ["a", "s"][dice.usize(..2)], dice.u8(..) >> dice.u8(..8));
                    let is_state = name.starts_with('s');
                    if let Ok(id) =
                        if is_state { keeper.declare(now, publisher, &name) } else { publisher.declare(now, &name) }
                    {
                        (0..dice.u8(..3)).filter(|_| !is_state).for_each(|_| _ = publisher.publish(now, id, b"last"));
                        _ = keeper.retire(now, publisher, id);
                    }
                }
                match dice.u16(..3000) {
                    0 => publisher.close(),
                    1..100 => publisher.mark_complete(),
                    100..500 => publisher.flush(),
                    _ => {}
                }
                keeper.tend(now, publisher);
                drain(&mut |buffer| publisher.poll_transmit(now, buffer));
                while publisher.poll_membership().is_some() {}
            }
            Role::Desk(desk, watches, wishes) => {
                arrived.iter().for_each(|(from, bytes)| desk.handle_datagram(now, address(*from), bytes));
                desk.note_drained(now);
                drain(&mut |buffer| desk.poll_transmit(now, buffer));
                while let Some(change) = desk.poll_membership() {
                    match change {
                        Membership::Join(group) => node.groups.insert(group),
                        Membership::Leave(group) | Membership::StepOut(group) => node.groups.remove(&group),
                        _ => false,
                    };
                }
                let events = desk.events(now).map(|event| watches.handle_event(now, desk, event)).count();
                desk.consume_events(events);
                watches.tend(now, desk);
                watches.check_freshness(now, desk);
                if index % 2 == 1 {
                    watches.gather(now, desk);
                }
                let updates = watches.updates().count();
                watches.consume_updates(updates);
                if let Some((watch, _)) = wishes {
                    _ = (
                        watches.status(now, desk, *watch),
                        watches.get(now, desk, "s.0", "k0"),
                        desk.freshness(now, ">"),
                    );
                }
                if dice.u16(..200) == 0 {
                    watches.forget(["feed0", "feed1"][dice.usize(..2)]);
                }
                if wishes.is_none() || dice.u16(..300) == 0 {
                    if let Some((watch, subscription)) = wishes.take() {
                        watches.unwatch(now, desk, watch);
                        desk.unsubscribe(now, subscription);
                    }
                    let watch = watches.watch(now, desk, ["s.>", "s.1", ">"][dice.usize(..3)], &[]).unwrap();
                    let rewind = Duration::from_millis([0, 0, 1000][dice.usize(..3)]);
                    *wishes = Some((watch, desk.subscribe(now, ["a.>", "a.1"][dice.usize(..2)], rewind).unwrap()));
                }
                assert!(desk.memory_bytes() < 64 << 20, "it holds too much");
            }
            Role::Observer(observer) => {
                arrived.iter().for_each(|(from, bytes)| observer.handle_datagram(now, address(*from), bytes));
                drain(&mut |buffer| observer.poll_transmit(now, buffer));
                observer.reminders(now);
            }
        }
        if matches!(&node.role, Role::Feed(publisher, _) if publisher.is_finished(now)) {
            self.nodes[index] = self.start(index);
        }
        sent
    }
}

/// Some of its calls are refused.
fn act_as_member(now: Instant, publisher: &mut Publisher, keeper: &mut Keeper, dice: &mut Rng) -> Result<(), Error> {
    let number = publisher.through().unwrap_or(0).saturating_add(if dice.u8(..50) == 0 { dice.u64(1..99) } else { 1 });
    let (name, key) = (dice.u8(..) >> dice.u8(3..8), format!("k{}", dice.u8(..30)));
    let (value, mut change) = (vec![7; [10, 300, 5000][dice.usize(..3)]], Vec::new());
    Change { key: &key, value: (dice.u8(..5) > 0).then_some(&value) }.write(&mut change);
    // Only one without state may jump.
    let keeps_state = !publisher.epoch().0.is_multiple_of(4) && dice.bool();
    let name = format!("{}.{name}", if keeps_state { "s" } else { "a" });
    let topic = if keeps_state { keeper.declare(now, publisher, &name) } else { publisher.declare(now, &name) }?;
    match dice.u16(..6000) {
        0 => publisher.close(),
        1 => publisher.finish(now)?,
        2..10 => publisher.note_source_gone(now)?,
        10..100 if keeps_state => publisher.mark_complete(),
        100..200 => publisher.skip_to(now, number)?,
        200..400 => keeper.retire_numbered(now, publisher, topic, number)?,
        400..1500 => publisher.note_alive(now),
        _ if keeps_state => keeper.change_numbered((now, now), publisher, topic, number, &change)?,
        _ => _ = publisher.publish_numbered(now, now, topic, number, &value)?,
    }
    Ok(())
}

#[test]
fn no_value_in_any_field_panics_or_spins() {
    try_seeds(Work::Plain, 1500);
}

#[test]
fn no_value_panics_or_spins_while_topics_are_retired_and_forgotten() {
    try_seeds(Work::Retiring, 3000);
}

#[test]
fn no_value_panics_or_spins_in_a_feed_with_members() {
    try_seeds(Work::Members, 3000);
}

fn try_seeds(work: Work, steps: usize) {
    let seeds = std::env::var("HOSTILE_SEEDS").unwrap_or_else(|_| "0..30".into());
    let (first, end) = seeds.split_once("..").unwrap();
    let (mut failures, mut forged) = (Vec::new(), BTreeMap::<u8, u64>::new());
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        let mut bus = Bus::new(seed, work);
        if catch_unwind(AssertUnwindSafe(|| (0..steps).for_each(|_| bus.step()))).is_err() {
            eprintln!("seed {seed} failed");
            failures.push(seed);
        }
        bus.forged.iter().for_each(|(&kind, count)| *forged.entry(kind).or_default() += count);
    }
    eprintln!("forgeries of each kind: {forged:?}");
    assert_eq!(failures, [0; 0]);
}

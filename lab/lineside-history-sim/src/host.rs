//! A publisher's host: its disk, and the processes that come and go on it.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::sync::Arc;
use std::time::Duration;

use lineside_history::store::{Contents, Options, Store, Writer};
use lineside_proto::{Instant, Publisher, Settings, TopicId};
use rand::Rng;

use crate::world::{Dice, WALL_CLOCK};
use crate::{Published, SimulatedDisk};

/// An event of a feed's source: the index of what is published, or nothing if the number is unused.
pub(crate) type SourceLog = Vec<Option<usize>>;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Role {
    Usual,
    /// It runs for a time under a usual host's name.
    Spare,
    /// The same, and the desk's list refuses it. As a member it may be in a later run than the feed.
    Stray {
        runs_ahead: u64,
    },
}

/// What befalls only the hosts of wider worlds.
#[derive(Default)]
pub(crate) struct Odd {
    pub stops_at: Option<Instant>,
    pub crashes_until: Instant,
    pub cut_until: Instant,
    pub is_away_until: Instant,
    /// How far it is behind its source, and until when.
    pub trails: (Duration, Instant),
    /// Its next process has a scope with no wanted topic.
    pub is_out_of_scope: bool,
}

pub(crate) struct Host {
    pub index: u8,
    pub role: Role,
    pub odd: Odd,
    /// The name that its events bear.
    pub author: String,
    pub is_member: bool,
    pub keeps_history: bool,
    pub has_switched_history: bool,
    pub keep_for: Duration,
    pub keep_bytes: u64,
    pub waiting_bytes: usize,
    pub disk: SimulatedDisk,
    pub backup: Option<SimulatedDisk>,
    /// The last is the only one that can be open.
    pub processes: Vec<Process>,
    pub starts_at: Instant,
    pub paused_until: Instant,
    pub disk_hangs_until: Instant,
    pub disk_mends_at: Instant,
    pub unreachable_until: Instant,
    /// Seconds by which its wall clock is ahead.
    pub skew: i64,
    /// Whether what it has said is on disk may have gone from there, or been out of the desk's reach for too long.
    pub is_excused: bool,
    pub is_gone: bool,
    pub lives: u16,
}

pub(crate) struct Process {
    pub protocol: Publisher,
    pub address: SocketAddrV4,
    pub born_at: Instant,
    pub writer: Option<Writer>,
    pub store: Option<Arc<Store>>,
    pub is_closed: bool,
    pub run: u64,
    pub is_out_of_scope: bool,
    /// How many desks its receipt had confirmed at the last look.
    pub desks_confirmed: u32,
    /// The position and the index of each event that has yet to be confirmed.
    unconfirmed: Vec<(u64, usize)>,
    position: u64,
    topics: BTreeMap<String, TopicId>,
    trains: u32,
}

impl Host {
    pub fn open(&mut self) -> Option<&mut Process> {
        self.processes.last_mut().filter(|it| !it.is_closed)
    }

    pub fn is_stray(&self) -> bool {
        matches!(self.role, Role::Stray { .. })
    }

    /// Another host with its name and its settings.
    pub fn namesake(&self, index: u8, role: Role, disk: SimulatedDisk, now: Instant) -> Self {
        Self {
            index,
            role,
            odd: Odd::default(),
            author: self.author.clone(),
            disk,
            backup: None,
            processes: Vec::new(),
            starts_at: now,
            paused_until: now,
            is_excused: true,
            lives: 0,
            ..*self
        }
    }

    /// A member begins after the given number of the given run.
    pub fn start(&mut self, now: Instant, settings: &Settings, (run, after): (u64, u64), dice: &mut Dice) {
        let name = if self.is_member { format!("{}/{}", self.author, self.index) } else { self.author.clone() };
        let scope = Vec::from_iter(self.odd.is_out_of_scope.then(|| "u.>".to_owned()));
        let mut protocol = Publisher::new(Settings { scope, ..settings.clone() }, &name, dice.random(), now).unwrap();
        let (epoch, run) = (protocol.epoch().0, self.is_member.then_some(run));
        let born_at = (WALL_CLOCK + now.as_nanos()).saturating_add_signed(self.skew * 1_000_000_000);
        let Self { keep_for, keep_bytes, waiting_bytes, .. } = *self;
        let options = Options { epoch, run, born_at, keep_for, keep_bytes, waiting_bytes };
        let writer = self.keeps_history.then(|| {
            Writer::new(Contents::open(Arc::new(self.disk.clone()), "bus", &name, self.disk.is_new()).unwrap(), options)
        });
        let store = writer.as_ref().map(|it| Arc::clone(it.store()));
        store.iter().for_each(|store| protocol.set_tap(store.tap()));
        if let Some(run) = run {
            protocol.join_feed(run, Duration::from_millis(500)).unwrap();
            protocol.resume_after(now, after).unwrap();
        }
        self.lives += 1;
        let process = Process {
            protocol,
            address: SocketAddrV4::new(
                Ipv4Addr::new(10, 0, 0, self.index + if self.is_stray() { 100 } else { 10 }),
                15_000 + self.lives,
            ),
            born_at: now,
            writer,
            store,
            is_closed: false,
            run: run.unwrap_or(0),
            is_out_of_scope: self.odd.is_out_of_scope,
            desks_confirmed: 0,
            unconfirmed: Vec::new(),
            position: if run.is_some() { after } else { 0 },
            topics: BTreeMap::new(),
            trains: 0,
        };
        self.processes.push(process);
    }
}

impl Process {
    /// Writes a batch. Gives the events that it then says are on disk.
    pub fn write(&mut self, now: Instant) -> Vec<usize> {
        let Some(writer) = &mut self.writer else { return Vec::new() };
        _ = writer.write(now - self.born_at);
        self.confirmed()
    }

    pub fn close(&mut self, now: Instant) -> Vec<usize> {
        self.is_closed = true;
        self.protocol.close();
        self.store.iter().for_each(|it| it.close(now - self.born_at));
        _ = self.writer.take().map(|mut it| it.finish(now - self.born_at));
        self.confirmed()
    }

    fn confirmed(&mut self) -> Vec<usize> {
        let on_disk = self.store.as_ref().map_or(0, |it| it.pack().on_disk);
        self.unconfirmed.extract_if(.., |it| it.0 <= on_disk).map(|it| it.1).collect()
    }

    /// A plain publisher does something of its own choice.
    pub fn publish(&mut self, now: Instant, author: &str, truth: &mut Vec<Published>, dice: &mut Dice) {
        let (topic, is_retirement) = choose(author, &mut self.trains, dice);
        if self.is_out_of_scope && topic.starts_with("w.") {
            return;
        }
        let is_shared = topic.contains(".shared.");
        let stream = if is_shared { format!("{author}.shared") } else { topic.clone() };
        let declare = || self.protocol.declare_stream(now, &stream, &[&topic]).unwrap()[0];
        let id = *self.topics.entry(topic.clone()).or_insert_with(declare);
        let payload = (!is_retirement).then(|| payload(truth.len(), dice));
        let seq = match &payload {
            Some(payload) => self.protocol.publish(now, id, payload).unwrap().0,
            None => self.protocol.retire(now, self.topics.remove(&topic).unwrap()).map(|()| 0).unwrap(),
        };
        self.position += 1;
        self.unconfirmed.push((self.position, truth.len()));
        let (author, epoch, is_in_a_history) = (author.to_owned(), self.protocol.epoch().0, self.store.is_some());
        truth.push(Published {
            author,
            epoch,
            topic,
            stream,
            id: id.0,
            seq,
            payload,
            at: now,
            last_published_at: now,
            is_owed: false,
            is_in_a_history,
        });
    }

    /// A stray publishes what is not true.
    pub fn forge(&mut self, now: Instant, author: &str) {
        let id = self.protocol.declare(now, &format!("w.{author}.busy")).unwrap();
        self.position += 1;
        match self.run {
            0 => _ = self.protocol.publish(now, id, &[0xff; 4]).unwrap(),
            _ => _ = self.protocol.publish_numbered(now, now, id, self.position, &[0xff; 4]).unwrap(),
        }
    }

    /// A member reads on in its source, up to what is `lag` old, and may miss some of it.
    pub fn follow(&mut self, now: Instant, log: &SourceLog, truth: &mut [Published], misses: bool, lag: Duration) {
        if misses {
            self.position = log.len() as u64;
            self.protocol.resume_after(now, self.position).unwrap();
        }
        for &event in log.iter().skip(self.position as usize).take(50) {
            if event.is_some_and(|it| now - truth[it].at < lag) {
                break;
            }
            self.position += 1;
            let Some(index) = event else {
                self.protocol.skip_to(now, self.position).unwrap();
                continue;
            };
            truth[index].last_published_at = now;
            let (topic, number) = (&truth[index].topic, self.position);
            let id = self.protocol.declare(now, topic).unwrap();
            match &truth[index].payload {
                Some(payload) => _ = self.protocol.publish_numbered(now, now, id, number, payload).unwrap(),
                None => self.protocol.retire_numbered(now, id, number).unwrap(),
            }
            self.unconfirmed.push((number, index));
        }
        if self.is_level_with(log) {
            self.protocol.note_alive(now);
        }
    }

    /// Whether it has gone past an event of its feed, and has not published that since it last wrote.
    pub fn has_passed(&self, index: usize, event: &Published) -> bool {
        self.run == event.epoch && self.position >= event.seq && self.unconfirmed.iter().all(|it| it.1 != index)
    }

    pub fn is_level_with(&self, log: &SourceLog) -> bool {
        self.position == log.len() as u64
    }
}

/// A topic, and whether to retire it. The desk wants those that begin with `w.`.
pub(crate) fn choose(author: &str, trains: &mut u32, dice: &mut Dice) -> (String, bool) {
    let (train, roll) = (format!("w.{author}.train.{}", *trains % 12), dice.random_range(0..100));
    *trains += u32::from(roll < 2);
    let topic = match roll {
        0..20 => train,
        20..50 => format!("w.{author}.busy"),
        50..52 => format!("w.{author}.quiet.{}", dice.random_range(0..3)),
        52..75 => format!("w.{author}.shared.{}", dice.random_range(0..3)),
        75..80 => format!("u.{author}.shared.0"),
        _ => format!("u.{author}.other"),
    };
    (topic, roll < 2)
}

pub(crate) fn payload(index: usize, dice: &mut Dice) -> Vec<u8> {
    let len = if dice.random_ratio(1, 300) { 4000 } else { dice.random_range(0..40) };
    (index as u32).to_le_bytes().into_iter().chain((0..len).map(|it| it as u8)).collect()
}

//! One epoch of a member: an application that reads the source, and a publisher with a window and a catalog.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use lineside_merge::{Kind, Ledger, Located, MemberId, Pledge, SubscriptionId, TopicKey};
use lineside_oracle::{Body, Entry, Keys, Name, Source, Tick, apply};

use crate::source::{LEASE, NAMES, WINDOW, kind_of, time};

/// A retired topic leaves the catalog after this long.
const FORGET_AFTER: Tick = 40;

/// Streams are numbered as they are declared, so a name that was forgotten and is used again gets a new one.
pub type StreamId = u32;

#[derive(Debug, Clone, Copy)]
pub struct Stored {
    pub seq: u64,
    pub after: u64,
    pub number: u64,
    pub body: Body,
    pub published_at: Tick,
}

#[derive(Debug, Clone, Copy)]
pub struct Listing {
    pub stream: StreamId,
    pub oldest: u64,
    pub newest: u64,
}

/// One page of a heartbeat. It lists every stream in `page` that is still in the catalog.
#[derive(Debug, Clone)]
pub struct Heartbeat {
    pub sent_at: Tick,
    pub pledge: Pledge,
    pub streams_made: StreamId,
    pub page: Range<StreamId>,
    pub listings: Vec<Listing>,
}

#[derive(Debug, Clone)]
pub enum Packet {
    Heartbeat(Box<Heartbeat>),
    Catalog { page: Range<StreamId>, names: Vec<(StreamId, Name)>, forgotten: u64 },
    Record(StreamId, Stored),
    Located(SubscriptionId, Option<Located>),
    Placed { stream: StreamId, above: u64, seq: u64, floor: u64 },
    Snapshot { stream: StreamId, since: u64, through: u64, keys: Keys },
}

#[derive(Debug, Clone, Copy)]
pub enum Question {
    Catalog { from: StreamId },
    Fetch { stream: StreamId, first: u64, last: u64 },
    Locate(SubscriptionId, std::time::Duration),
    Place { stream: StreamId, above: u64 },
    Snapshot(StreamId),
}

struct Stream {
    name: Name,
    key: TopicKey,
    window: VecDeque<Stored>,
    newest: u64,
    retired_at: Option<Tick>,
}

pub struct Member {
    pub id: MemberId,
    pub ledger: Ledger,
    /// The index of the next entry of the source's log.
    pub next: usize,
    pub closed_at: Option<Tick>,
    /// The state topics that it has yet to load.
    loading: Option<Vec<Name>>,
    page_size: usize,
    streams: BTreeMap<StreamId, Stream>,
    streams_made: StreamId,
    keys: [Keys; NAMES.len()],
    /// Snapshots of which one key has been read: who asked, for which stream, at which number, and that key's value.
    snapshots: Vec<(usize, StreamId, u64, u8)>,
}

impl Member {
    /// Opens after this entry of the log.
    pub fn open(id: MemberId, source: &Source, index: usize, has_state: bool, page_size: usize) -> Self {
        let position = source.log[index].position;
        let mut ledger = Ledger::new(position.run, time(WINDOW)).unwrap();
        ledger.resume_after(position.number).unwrap();
        let keys = std::array::from_fn(|name| source.picture(name, position));
        let has_keys = |&name: &Name| kind_of(name) == Kind::State && keys[name] != Keys::default();
        let loading = has_state.then(|| (0..NAMES.len()).filter(has_keys).collect());
        let (streams, snapshots) = Default::default();
        Self {
            id,
            ledger,
            next: index + 1,
            closed_at: None,
            loading,
            page_size,
            streams,
            streams_made: 0,
            keys,
            snapshots,
        }
    }

    /// Loads one more state topic, and says whether all have been loaded.
    pub fn load(&mut self) -> bool {
        if let Some(name) = self.loading.as_mut().and_then(Vec::pop) {
            self.stream_of(name);
        }
        if self.loading.take_if(|names| names.is_empty()).is_some() {
            self.ledger.complete_state();
        }
        self.loading.is_none()
    }

    /// Reads the next entry, which is in its run.
    pub fn read(&mut self, now: Tick, entry: Entry) -> Option<Packet> {
        let number = entry.position.number;
        self.next += 1;
        let Some((name, body)) = entry.event else {
            if number == lineside_merge::Position::END { self.ledger.finish() } else { self.ledger.skip_to(number) }
                .unwrap();
            return None;
        };
        let id = self.stream_of(name);
        let stream = self.streams.get_mut(&id).unwrap();
        let after = self.ledger.publish(stream.key, number).unwrap();
        stream.newest += 1;
        stream.retired_at = body.is_none().then_some(now);
        let record = Stored { seq: stream.newest, after, number, body, published_at: now };
        stream.window.push_back(record);
        apply(&mut self.keys[name], body);
        Some(Packet::Record(id, record))
    }

    pub fn miss(&mut self, entry: Entry) {
        self.next += 1;
        self.ledger.resume_after(entry.position.number).unwrap();
    }

    pub fn alive(&mut self, now: Tick) {
        self.ledger.alive(time(now), time(LEASE));
    }

    pub fn close(&mut self, now: Tick) {
        self.ledger.close();
        self.closed_at = Some(now);
    }

    pub fn lists(&self, name: Name) -> bool {
        self.streams.values().any(|stream| stream.name == name)
    }

    /// Lets old records and topics go, and writes the pages of a heartbeat.
    pub fn beat(&mut self, now: Tick) -> Vec<Packet> {
        self.streams.retain(|_, stream| {
            while let Some(record) = stream.window.pop_front_if(|record| record.published_at + WINDOW <= now) {
                self.ledger.expire(stream.key, record.number);
            }
            let is_kept = stream.retired_at.is_none_or(|at| now < at + FORGET_AFTER);
            if !is_kept {
                self.ledger.forget(NAMES[stream.name], kind_of(stream.name));
            }
            is_kept
        });
        self.ledger.note_time(time(now));
        let (mut pages, mut from) = (Vec::new(), 0);
        while pages.is_empty() || from < self.streams_made {
            let page = self.page(from);
            let listings = self.streams.range(page.clone()).map(|(&stream, it)| Listing {
                stream,
                oldest: it.newest + 1 - it.window.len() as u64,
                newest: it.newest,
            });
            from = page.end;
            let (pledge, streams_made) = (self.ledger.pledge(time(now)), self.streams_made);
            let beat = Heartbeat { sent_at: now, pledge, streams_made, page, listings: listings.collect() };
            pages.push(Packet::Heartbeat(beat.into()));
        }
        pages
    }

    /// Completes the snapshots that were asked for in the last tick, so that each is of no single moment.
    pub fn finish_snapshots(&mut self) -> Vec<(usize, Packet)> {
        let through = self.through();
        let finished = self.snapshots.drain(..).filter_map(|(desk, stream, since, first)| {
            let keys = [first, self.keys[self.streams.get(&stream)?.name][1], 0];
            Some((desk, Packet::Snapshot { stream, since, through, keys }))
        });
        finished.collect()
    }

    pub fn answer(&mut self, desk: usize, question: Question) -> Vec<Packet> {
        match question {
            Question::Catalog { from } => {
                let page = self.page(from);
                let names = self.streams.range(page.clone()).map(|(&id, stream)| (id, stream.name)).collect();
                vec![Packet::Catalog { page, names, forgotten: self.ledger.pledge(time(0)).forgotten }]
            }
            Question::Fetch { stream, first, last } => {
                let records = self.streams.get(&stream).into_iter().flat_map(|it| &it.window);
                records.filter(|it| (first..=last).contains(&it.seq)).map(|it| Packet::Record(stream, *it)).collect()
            }
            Question::Locate(id, since) => vec![Packet::Located(id, self.ledger.locate(since))],
            Question::Place { stream, above } => Vec::from_iter(self.streams.get(&stream).map(|it| {
                let seq = it.window.iter().find(|record| record.number > above).map_or(it.newest + 1, |it| it.seq);
                Packet::Placed { stream, above, seq, floor: self.ledger.floor(it.key) }
            })),
            Question::Snapshot(stream) => {
                let first = self.streams.get(&stream).map(|it| self.keys[it.name][0]);
                let since = self.through();
                self.snapshots.extend(first.map(|first| (desk, stream, since, first)));
                Vec::new()
            }
        }
    }

    fn through(&self) -> u64 {
        self.ledger.pledge(time(0)).through().unwrap()
    }

    fn page(&self, from: StreamId) -> Range<StreamId> {
        from..self.streams.range(from..).nth(self.page_size).map_or(self.streams_made, |it| *it.0)
    }

    fn stream_of(&mut self, name: Name) -> StreamId {
        self.streams.iter().find(|it| it.1.name == name).map(|it| *it.0).unwrap_or_else(|| {
            let key = self.ledger.declare(NAMES[name], kind_of(name));
            self.streams
                .insert(self.streams_made, Stream { name, key, window: VecDeque::new(), newest: 0, retired_at: None });
            self.streams_made += 1;
            self.streams_made - 1
        })
    }
}

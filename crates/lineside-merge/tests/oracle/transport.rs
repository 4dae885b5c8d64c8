//! A subscriber's end of one member's streams. This is the least that a transport must do for the merge.

use std::collections::{BTreeMap, VecDeque};

use lineside_merge::{MemberId, Merge, NotTaken, Pledge, Position, Record, Rights, TopicKey};
use lineside_oracle::{Name, Tick};

use crate::inbox::Inbox;
use crate::member::{Heartbeat, Packet, Question, Stored, StreamId};
use crate::source::{NAMES, kind_of, time};

/// A member with partial rights may publish only this name.
pub const ALWAYS_ALLOWED: Name = 0;

#[derive(Default)]
struct Stream {
    name: Name,
    key: Option<TopicKey>,
    /// The next record to read, once the stream has been placed.
    next: Option<u64>,
    buffer: BTreeMap<u64, Stored>,
    /// The oldest record in the member's window, with the `expired` of the heartbeat that said so.
    oldest: (u64, u64),
    /// The newest record and `through`, from each heartbeat that the stream has yet to be read up to.
    listed: Vec<(u64, u64)>,
}

/// What the transport is lent for one call.
pub struct Parts<'a> {
    pub now: Tick,
    pub merge: &'a mut Merge,
    pub inbox: &'a mut Inbox,
}

pub struct Transport {
    pub id: MemberId,
    pub run: u64,
    pub rights: Rights,
    pub heard_at: Tick,
    streams: BTreeMap<StreamId, Stream>,
    /// Records that came before their stream's name.
    nameless: Vec<(StreamId, Stored)>,
    catalog_read: StreamId,
    catalog_forgotten: u64,
    /// Pledges, each with how much of the catalog its heartbeat counted.
    pledges: VecDeque<(StreamId, Pledge)>,
}

impl Transport {
    pub fn new(id: MemberId, run: u64, rights: Rights) -> Self {
        let (streams, nameless, pledges) = Default::default();
        Self { id, run, rights, heard_at: 0, streams, nameless, catalog_read: 0, catalog_forgotten: 0, pledges }
    }

    pub fn may_publish(&self, name: Name) -> bool {
        self.rights == Rights::WholeFeed || name == ALWAYS_ALLOWED
    }

    /// The most that the member can have published by this time, as far as its heartbeats show.
    pub fn most_published_by(&self, tick: Tick) -> Position {
        let latest = self.pledges.back().filter(|it| self.heard_at >= tick || it.1.is_closed);
        Position::new(self.run, latest.and_then(|it| it.1.through()).unwrap_or(Position::END))
    }

    pub fn receive(&mut self, packet: Packet, parts: &mut Parts<'_>) {
        match packet {
            Packet::Heartbeat(beat) => self.hear(*beat, parts),
            Packet::Catalog { page, names, forgotten } if page.start == self.catalog_read => {
                (self.catalog_read, self.catalog_forgotten) = (page.end, self.catalog_forgotten.max(forgotten));
                for (id, name) in names {
                    self.forget(|_, stream| stream.name == name, forgotten, parts);
                    let buffer = self.nameless.extract_if(.., |it| it.0 == id).map(|it| (it.1.seq, it.1)).collect();
                    self.streams.insert(id, Stream { name, buffer, ..Stream::default() });
                    self.declare(id, parts);
                }
            }
            Packet::Catalog { .. } => {}
            Packet::Record(id, record) => match self.streams.get_mut(&id) {
                Some(stream) if stream.key.is_some() => _ = stream.buffer.insert(record.seq, record),
                None if id >= self.catalog_read => self.nameless.push((id, record)),
                _ => {}
            },
            Packet::Located(id, answer) => parts.merge.answer(time(parts.now), self.id, id, answer, parts.inbox),
            Packet::Placed { stream, above, seq, floor } => {
                if let Some(stream) = self.streams.get_mut(&stream)
                    && stream.key.is_some_and(|key| parts.merge.place(self.id, key, above, floor))
                {
                    stream.next = Some(seq);
                }
            }
            Packet::Snapshot { stream, since, through, keys } => {
                if let Some(stream) = self.streams.get(&stream)
                    && stream.key.is_some_and(|key| parts.merge.offer_snapshot(self.id, key, since, through))
                {
                    parts.inbox.snapshots[stream.name] = keys;
                }
            }
        }
    }

    /// Gives the merge all that has come in order. `taken` is called for each record that it takes.
    pub fn read(&mut self, parts: &mut Parts<'_>, mut taken: impl FnMut(Name, Position)) {
        if parts.merge.needs_catalog(self.id) {
            parts.merge.restart_catalog(self.id);
            Vec::from_iter(self.streams.keys().copied()).into_iter().for_each(|id| self.declare(id, parts));
        }
        let counted = self.pledges.partition_point(|it| it.0 <= self.catalog_read);
        if let Some(last) = counted.checked_sub(1) {
            parts.merge.note_catalog(self.id, &self.pledges[last].1, self.catalog_forgotten);
            self.pledges.drain(..last);
        }
        for stream in self.streams.values_mut() {
            let Some(key) = stream.key else { continue };
            if parts.merge.needs_placing(self.id, key).is_some() {
                stream.next = None;
            }
            while let Some(next) = stream.next {
                if let Some(stored) = stream.buffer.get(&next) {
                    let Stored { after, number, body, published_at, .. } = *stored;
                    let payload = body.as_ref().map(|it| &it[..]);
                    let record = Record { after, number, payload, published_at: time(published_at) };
                    match parts.merge.record(time(parts.now), self.id, key, &record, parts.inbox) {
                        Ok(()) => taken(stream.name, Position::new(self.run, number)),
                        Err(NotTaken::Full) => break,
                        Err(NotTaken::NotFollowed) => {
                            (stream.key, stream.next) = (None, None);
                            break;
                        }
                        Err(NotTaken::Malformed) => panic!("a ledger gave a malformed record"),
                    }
                    stream.buffer.retain(|&seq, _| seq > next);
                    stream.next = Some(next + 1);
                } else if next < stream.oldest.0 {
                    parts.merge.note_loss(self.id, key, stream.oldest.1, parts.inbox);
                    stream.next = Some(next + 1);
                } else {
                    break;
                }
            }
            for (_, through) in stream.listed.extract_if(.., |listed| Some(listed.0) < stream.next) {
                parts.merge.note_read(self.id, key, through);
            }
        }
    }

    pub fn questions(&self, merge: &Merge) -> Vec<Question> {
        let mut questions = Vec::from_iter(merge.questions(self.id).map(|(id, since)| Question::Locate(id, since)));
        if self.pledges.back().is_some_and(|it| it.0 > self.catalog_read) {
            questions.push(Question::Catalog { from: self.catalog_read });
        }
        for (&id, stream) in &self.streams {
            let Some(key) = stream.key else { continue };
            if let Some(above) = merge.needs_placing(self.id, key) {
                questions.push(Question::Place { stream: id, above });
            } else if let Some((first, last)) = stream.next.zip(stream.listed.iter().map(|it| it.0).max()) {
                questions.push(Question::Fetch { stream: id, first, last });
            }
            questions.extend(merge.wants_snapshot(self.id, key).then_some(Question::Snapshot(id)));
        }
        questions
    }

    fn hear(&mut self, beat: Heartbeat, parts: &mut Parts<'_>) {
        parts.merge.hear(time(parts.now), self.id, time(beat.sent_at), &beat.pledge, parts.inbox);
        let is_listed = |id| beat.listings.iter().any(|it| it.stream == id);
        self.forget(|id, _| beat.page.contains(&id) && !is_listed(id), beat.pledge.forgotten, parts);
        for listing in &beat.listings {
            if let Some(stream) = self.streams.get_mut(&listing.stream).filter(|it| it.key.is_some()) {
                stream.oldest = stream.oldest.max((listing.oldest, beat.pledge.expired));
                stream.listed.push((listing.newest, beat.pledge.through().unwrap()));
            }
        }
        if beat.sent_at > self.heard_at {
            self.heard_at = beat.sent_at;
            self.pledges.push_back((beat.streams_made, beat.pledge));
        }
    }

    fn declare(&mut self, id: StreamId, parts: &mut Parts<'_>) {
        let name = self.streams[&id].name;
        let key = self.may_publish(name).then(|| parts.merge.declare(self.id, NAMES[name], kind_of(name), parts.inbox));
        self.streams.get_mut(&id).unwrap().key = key.and_then(|key| key.unwrap());
    }

    fn forget(&mut self, is_gone: impl Fn(StreamId, &Stream) -> bool, forgotten: u64, parts: &mut Parts<'_>) {
        for (_, stream) in self.streams.extract_if(.., |&id, stream| is_gone(id, stream)) {
            self.catalog_forgotten = self.catalog_forgotten.max(forgotten);
            stream.key.into_iter().for_each(|key| parts.merge.forget(self.id, key, forgotten, parts.inbox));
        }
    }
}

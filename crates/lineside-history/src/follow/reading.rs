//! Turns the steps of a visit into events, one at a time.

use std::time::Duration;

use lineside_proto::{Cause, Epoch, Event, Offence, Source, TopicKind};
use rustc_hash::{FxHashMap, FxHashSet};

use super::book::{Cursor, Retirement};
use super::teller::{Item, Teller};
use super::visit::Witness;
use super::{Peer, Surroundings};
use crate::format::{Block, Topic, Walk};
use crate::wire::TopicSummary;

/// How far a step has been dealt with.
#[derive(Default)]
pub(super) struct Reading {
    walk: Option<Walk>,
    /// For each of the block's topics so far, whether it is taken.
    is_taken: Vec<bool>,
    /// The notices that come before the step's effect have been queued.
    has_warned: bool,
    /// If live messages have gone ahead of the history: the last number of each stream that has several topics.
    overtaken: FxHashMap<String, u64>,
    /// The publishers that have been told as offenders.
    offenders: FxHashSet<u64>,
}

/// What every step needs. Each call says whether its step is dealt with.
pub(super) struct Reader<'a> {
    pub teller: Teller<'a>,
    pub reading: &'a mut Reading,
    pub peers: &'a [Peer],
    pub patterns: &'a [String],
    pub around: &'a dyn Surroundings,
}

impl Reading {
    /// Says `true` once, and `false` when it is next asked, by which time the notices have been handed over.
    pub fn must_warn(&mut self) -> bool {
        self.has_warned = !self.has_warned;
        self.has_warned
    }
}

impl Reader<'_> {
    pub fn begin_life(&mut self, floor: u64) {
        let life = &mut *self.teller.life;
        (life.floor, life.keeps_history) = (Some(floor), true);
        self.reading.overtaken.clear();
        for (topic, cursor) in life.cursors.iter().filter(|_| life.has_skipped && life.has_shared_streams) {
            let last = self.reading.overtaken.entry(cursor.stream.as_ref().unwrap_or(topic).clone()).or_default();
            *last = cursor.seq.max(*last);
        }
    }

    #[inline]
    pub fn block(&mut self, block: &Block, witness: Witness) -> bool {
        let mut walk = self.reading.walk.take().unwrap_or_else(|| Walk::new(block));
        while let Some(entry) = walk.peek(block) {
            while let Some(topic) = walk.topics.get(self.reading.is_taken.len()) {
                let is_taken = self.takes(topic, witness);
                self.reading.is_taken.push(is_taken);
            }
            let (topic, position) = (&walk.topics[entry.slot], entry.place.position);
            let is_overtaken = |(seq, _)| self.reading.overtaken.get(&topic.stream).is_some_and(|&it| seq <= it);
            let is_owed = Some(position) > self.teller.life.floor
                && self.reading.is_taken[entry.slot]
                && (self.reading.overtaken.is_empty() || !entry.message.is_some_and(is_overtaken));
            let kind = if topic.is_state { TopicKind::State } else { TopicKind::Plain };
            let (now, age) = (self.teller.out.now, witness.age(self.teller.out.now, entry.place.time));
            // A member goes on in the same run after a restart.
            let is_before_restart = self.teller.is_feed && now - age < self.peers[witness.peer].born_by;
            let item = Item {
                topic: &topic.name,
                stream: &topic.stream,
                id: topic.id,
                seq: if self.teller.is_feed { position } else { entry.message.map_or(0, |it| it.0) },
                message: entry.message.map(|(_, payload)| (kind, payload)),
                age,
                follows: Some(topic.last_seq),
                is_of_the_past: !witness.is_present || is_before_restart,
            };
            // A refusal may have been queued just now.
            if self.teller.out.events.is_empty() && (!is_owed || self.teller.offer(&item)) {
                self.teller.life.floor = self.teller.life.floor.max(Some(position));
                walk.pass(entry);
            }
            if !self.teller.out.events.is_empty() {
                self.reading.walk = Some(walk);
                return false;
            }
        }
        if walk.is_broken && !self.hole(block.through.position) {
            self.reading.walk = Some(walk);
            return false;
        }
        self.teller.life.floor = self.teller.life.floor.max(Some(block.through.position));
        self.reading.is_taken.clear();
        true
    }

    pub fn hole(&mut self, through: u64) -> bool {
        if self.reading.must_warn() {
            let (last, cause) =
                if self.teller.is_feed { (Some(through), Cause::NoMember) } else { (None, Cause::Expired) };
            self.teller.doubt(last, cause);
            return false;
        }
        let life = &mut *self.teller.life;
        (life.hole_after, life.floor) = (life.hole_after.or(life.floor), life.floor.max(Some(through)));
        true
    }

    pub fn end(&mut self, has_closed: bool) -> bool {
        if !has_closed && self.reading.must_warn() {
            self.teller.doubt(None, Cause::PublisherGone);
            return false;
        }
        self.teller.end(has_closed);
        true
    }

    /// Moves each cursor up to the position that has been reached, since live events up to there may yet come. What that
    /// passes over was in a hole, or is older than the subscription.
    pub fn head(&mut self, topics: &mut Vec<TopicSummary>, witness: Witness) -> bool {
        while let Some(TopicSummary { topic, position, is_retired }) = topics.last() {
            let (id, seq, life) = (topic.id, topic.last_seq, &*self.teller.life);
            let is_new = life.cursors.get(&topic.name).is_none_or(|it| it.is_before(false, id, seq, *is_retired));
            let was_in_a_hole = life.hole_after.is_some_and(|it| it < *position);
            if is_new && self.takes(topic, witness) {
                if was_in_a_hole {
                    let (name, stream, age) = (&topic.name, &topic.stream, Duration::ZERO);
                    let follows = Some(seq);
                    let item =
                        Item { topic: name, stream, id, seq: 0, message: None, age, follows, is_of_the_past: false };
                    if !(if *is_retired { self.teller.offer(&item) } else { self.teller.name_up_to(&item) }) {
                        return false;
                    }
                } else {
                    let stream = (topic.stream != topic.name).then(|| topic.stream.clone());
                    let retired = is_retired.then_some(Retirement { at: self.teller.out.now, is_below_floor: true });
                    self.teller.life.has_shared_streams |= stream.is_some();
                    self.teller
                        .life
                        .cursors
                        .insert(topic.name.clone(), Cursor { id, seq, stream, retired, is_live: false });
                }
            }
            topics.pop();
            if !self.teller.out.events.is_empty() {
                return false;
            }
        }
        let life = &mut *self.teller.life;
        (life.hole_after, life.has_skipped, life.has_forgotten, life.is_in_doubt) = (None, false, false, false);
        true
    }

    /// Whether a topic is subscribed to, and its publisher may publish it.
    fn takes(&mut self, topic: &Topic, witness: Witness) -> bool {
        let peer = &self.peers[witness.peer];
        if !topic.is_sound() || !self.patterns.iter().any(|it| lineside_proto::topic::matches(it, &topic.name)) {
            return false;
        }
        let is_permitted = self.around.permits(peer, &topic.name);
        if !is_permitted && self.reading.offenders.insert(peer.epoch) {
            let source = Source { publisher: &peer.name, epoch: Epoch(peer.epoch) };
            let host = peer.hosts.map_or_else(String::new, |it| it[0].to_string());
            self.teller.out.push(Event::Refused(Offence::new(source, &host, &topic.name)));
        }
        is_permitted
    }
}

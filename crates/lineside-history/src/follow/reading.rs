//! Turns the steps of a visit into events, one at a time.

use std::time::Duration;

use lineside_proto::{Cause, Epoch, Instant, Offence, Source, TopicKind};
use rustc_hash::FxHashMap;

use super::Peer;
use super::book::{Cursor, Retirement};
use super::teller::{Item, Teller};
use super::visit::Witness;
use crate::format::{Block, Topic, Walk};
use crate::patterns::Patterns;
use crate::wire::TopicSummary;

/// How far a step has been dealt with.
#[derive(Default)]
pub(super) struct Reading {
    walk: Option<Walk>,
    /// For each of the block's topics so far.
    verdicts: Vec<Verdict>,
    /// The notices that come before the step's effect have been queued.
    has_warned: bool,
    /// If live messages have gone ahead of the history: the last number of each stream that has several topics.
    overtaken: FxHashMap<String, u64>,
}

/// What becomes of a topic in a history.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Verdict {
    Taken,
    Unwanted,
    Refused,
}

/// What every step needs. Each call says whether its step is dealt with.
pub(super) struct Reader<'a> {
    pub teller: Teller<'a>,
    pub reading: &'a mut Reading,
    /// As they were when the visit began.
    pub peers: &'a [Peer],
    /// All that are known now, with the present list of publishers.
    pub present_peers: &'a [Peer],
    pub selection: &'a Patterns,
}

impl Reading {
    /// Says `true` once, and `false` when it is next asked, by which time the notices have been handed over.
    pub fn must_warn(&mut self) -> bool {
        self.has_warned = !self.has_warned;
        self.has_warned
    }
}

impl Reader<'_> {
    pub fn begin_life(&mut self, floor: u64) -> bool {
        // The visit that met the hole has not lasted to show what that held.
        let life = &*self.teller.life;
        if life.has_quiet_hole && !life.has_told_of_hole && self.reading.must_warn() {
            self.teller.doubt(None, Cause::Expired);
            return false;
        }
        let life = &mut *self.teller.life;
        life.has_quiet_hole = false;
        (life.floor, life.keeps_history) = (Some(floor), true);
        self.reading.overtaken.clear();
        for (topic, cursor) in life.cursors.iter().filter(|_| life.has_skipped && life.has_shared_streams) {
            let last = self.reading.overtaken.entry(cursor.stream.as_ref().unwrap_or(topic).clone()).or_default();
            *last = cursor.seq.max(*last);
        }
        true
    }

    #[inline]
    pub fn block(&mut self, block: &Block, witness: Witness) -> bool {
        let mut walk = self.reading.walk.take().unwrap_or_else(|| Walk::new(block));
        while let Some(entry) = walk.peek(block) {
            while let Some(topic) = walk.topics.get(self.reading.verdicts.len()) {
                let verdict = self.judge(topic, witness);
                self.reading.verdicts.push(verdict);
            }
            let (topic, position) = (&walk.topics[entry.slot], entry.place.position);
            let is_overtaken = |(seq, _)| self.reading.overtaken.get(&topic.stream).is_some_and(|&it| seq <= it);
            let (is_new, verdict) = (Some(position) > self.teller.life.floor, self.reading.verdicts[entry.slot]);
            let is_owed = is_new
                && verdict == Verdict::Taken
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
            if is_new && verdict == Verdict::Refused {
                let first = if item.seq > 0 { item.seq } else { topic.last_seq + 1 };
                self.teller.refuse(topic, first, entry.message.map(|_| item.seq));
            }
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
        if walk.is_broken && !self.hole(block.through.position, false) {
            self.reading.walk = Some(walk);
            return false;
        }
        self.teller.life.floor = self.teller.life.floor.max(Some(block.through.position));
        self.reading.verdicts.clear();
        true
    }

    /// A hole that `is_shown_by_topics` may hold only what has been handed over, since the floor trails the cursors.
    pub fn hole(&mut self, through: u64, is_shown_by_topics: bool) -> bool {
        if !is_shown_by_topics && self.reading.must_warn() {
            let (last, cause) =
                if self.teller.is_feed { (Some(through), Cause::NoMember) } else { (None, Cause::Expired) };
            self.teller.doubt(last, cause);
            return false;
        }
        let life = &mut *self.teller.life;
        life.has_quiet_hole |= is_shown_by_topics;
        life.has_lost |= !is_shown_by_topics;
        (life.hole_after, life.floor) = (life.hole_after.or(life.floor), life.floor.max(Some(through)));
        true
    }

    pub fn end(&mut self, has_closed: bool) -> bool {
        if !has_closed && !self.teller.life.is_out_of_scope && self.reading.must_warn() {
            self.teller.doubt(None, Cause::PublisherGone);
            return false;
        }
        // A folder does not keep scopes. One that was never heard, and had no wanted topic, takes that of its successors.
        let life = &mut *self.teller.life;
        life.is_out_of_scope |=
            life.born_by == Instant::default() && !life.is_announced && self.peers.iter().all(|it| !it.is_of_concern);
        self.teller.end(has_closed);
        true
    }

    /// A publisher lists a retired topic only for a time. So one that it does not list was retired in a hole.
    pub fn add_unlisted_retirements(&self, topics: &mut Vec<TopicSummary>) {
        let life = &*self.teller.life;
        if self.teller.is_feed || life.hole_after.is_none() {
            return;
        }
        let listed = rustc_hash::FxHashSet::from_iter(topics.iter().map(|it| it.topic.id));
        for (name, cursor) in life.cursors.iter().filter(|it| it.1.retired.is_none() && !listed.contains(&it.1.id)) {
            let (name, stream) = (name.clone(), cursor.stream.as_ref().unwrap_or(name).clone());
            let topic = Topic { id: cursor.id, name, stream, is_state: false, last_seq: cursor.seq };
            topics.push(TopicSummary { topic, position: u64::MAX, is_retired: true });
        }
        topics.sort_unstable_by_key(|it| std::cmp::Reverse(it.topic.id));
    }

    /// Moves each cursor up to the position that has been reached, since live events up to there may yet come. What that
    /// passes over was in a hole, or is older than the subscription.
    pub fn head(&mut self, topics: &mut Vec<TopicSummary>, witness: Witness) -> bool {
        while let Some(TopicSummary { topic, position, is_retired }) = topics.last() {
            let (id, seq, life) = (topic.id, topic.last_seq, &*self.teller.life);
            let is_new = life.cursors.get(&topic.name).is_none_or(|it| it.is_before(false, id, seq, *is_retired));
            // If its cursor may have been dropped, the open notice must stand for it. An earlier topic of its name, which is
            // listed too, may have put another in its place.
            let is_shown = life.cursors.get(&topic.name).is_some_and(|it| it.retired.is_none());
            let may_be_forgotten = life.has_forgotten && *is_retired && !is_shown;
            let was_in_a_hole = life.hole_after.is_some_and(|it| it < *position) && !may_be_forgotten;
            let verdict = if is_new { self.judge(topic, witness) } else { Verdict::Unwanted };
            if verdict == Verdict::Refused && was_in_a_hole {
                self.teller.refuse(topic, 1, Some(seq).filter(|_| !is_retired));
            }
            if verdict == Verdict::Taken {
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
                    self.teller.life.cursors.insert(
                        topic.name.clone(),
                        Cursor { id, seq, stream, retired, is_live: false, read_through: seq },
                    );
                }
            }
            topics.pop();
            if !self.teller.out.events.is_empty() {
                return false;
            }
        }
        let life = &mut *self.teller.life;
        (life.hole_after, life.has_skipped, life.has_forgotten, life.is_in_doubt) = (None, false, false, false);
        (life.has_quiet_hole, life.has_told_of_hole) = (false, false);
        // The floor has passed all that has been handed over. In a feed the numbers show that.
        let retirements = life.cursors.values_mut().filter_map(|it| it.retired.as_mut());
        retirements.for_each(|it| it.is_below_floor |= !self.teller.is_feed);
        true
    }

    fn judge(&mut self, topic: &Topic, witness: Witness) -> Verdict {
        if !topic.is_sound() || !self.selection.matches(&topic.name) {
            return Verdict::Unwanted;
        }
        let peer = &self.peers[witness.peer];
        let peer = self.present_peers.iter().find(|it| it.epoch == peer.epoch).unwrap_or(peer);
        if peer.permits(&topic.name) {
            return Verdict::Taken;
        }
        let source = Source { publisher: &peer.name, epoch: Epoch(peer.epoch) };
        let host = peer.hosts.map_or_else(String::new, |it| it[0].to_string());
        self.teller.out.push_offence(Offence::new(source, &host, &topic.name), false);
        Verdict::Refused
    }
}

//! Holds a watcher's map of each stream against its publisher's history.
//!
//! A payload proves which message it was, so a map is known by the number of the put behind each key. The history says
//! what those numbers were after any change. Whose life it was, and whether that was complete by then, is for the judge.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use lineside_workload::{FOREVER, Keys, MILLISECOND, Nanos, Plan, Span, Stamp};

use super::screen::LIMIT;
use crate::record::{Claim, Landing, StateRecord, SubscriberRecord, Wait};
use crate::violation::{Breach, Violations, stream_name};

/// `Stale` may come this much later than `Behind` would.
const STALE_WITHIN: Nanos = 25 * MILLISECOND;

/// How often to keep some stream's word that it is fresh.
const CLAIM_INTERVAL: Nanos = 50 * MILLISECOND;

/// Which stream an update is about.
#[derive(Clone, Copy, Debug)]
pub struct About<'a> {
    /// An index into the plan's topics.
    pub topic: usize,
    /// The publisher's name.
    pub publisher: &'a str,
    /// Its epoch.
    pub epoch: u64,
}

/// What a watcher was told of one stream.
#[derive(Clone, Copy, Debug)]
pub enum Told<'a> {
    /// A put, or with no value a delete. Without a number it is a step towards the next `InStep`.
    Change {
        /// Its name.
        key: &'a str,
        /// Its bytes.
        value: Option<&'a [u8]>,
        /// Its number.
        seq: Option<u64>,
    },
    /// The map is the publisher's after this change.
    InStep(u64),
    /// It no longer follows the publisher.
    OutOfDate,
    /// Whether it cannot be shown to be fresh.
    Stale(bool),
    /// The publisher no longer has the stream.
    Removed,
}

#[derive(Debug)]
struct Map {
    keys: Keys,
    /// For each key, the number of the put that gave it its value, or 0.
    puts: Vec<u64>,
    /// The epoch and the change that those are as of.
    version: Option<(u64, u64)>,
    /// What has been told since, without numbers.
    steps: HashMap<usize, Option<Vec<u8>>>,
    is_in_step: bool,
    is_stale: bool,
    /// Its place among the record's landings.
    landing: usize,
}

/// Checks everything that one life of one subscriber is told of state. Every `now` is run time.
#[derive(Debug)]
pub struct MapChecker {
    plan: Arc<Plan>,
    subscriber: usize,
    may_skip: bool,
    /// By stream.
    maps: Vec<Option<Box<Map>>>,
    /// By watched topic: since when it has not been synced, if it is not.
    waits: BTreeMap<usize, Option<Nanos>>,
    unsynced: usize,
    record: StateRecord,
    claims: Vec<Claim>,
    violations: Violations,
    /// When the application last had all that there was to tell.
    told_all_at: Nanos,
    claim_at: Nanos,
    next_to_claim: usize,
}

impl MapChecker {
    /// Begins a life of `plan.subscribers[subscriber]`, with no watches.
    pub fn new(plan: Arc<Plan>, subscriber: usize, now: Nanos) -> Self {
        Self {
            may_skip: plan.workload.desks[plan.subscribers[subscriber].group].conflate,
            maps: plan.streams.iter().map(|_| None).collect(),
            waits: BTreeMap::new(),
            unsynced: 0,
            record: StateRecord::default(),
            claims: Vec::new(),
            violations: Violations::default(),
            told_all_at: now,
            claim_at: now,
            next_to_claim: 0,
            subscriber,
            plan,
        }
    }

    /// The application has begun to watch a topic that keeps state.
    pub fn watched(&mut self, now: Nanos, topic: usize) {
        self.waits.insert(topic, None);
        self.unsynced(now, topic);
    }

    /// It has stopped.
    pub fn unwatched(&mut self, now: Nanos, topic: usize) {
        self.end_wait(now, topic);
        self.waits.remove(&topic);
        self.maps[self.plan.topics[topic].streams.clone()].fill_with(|| None);
    }

    /// It has an update about one stream.
    #[inline]
    pub fn told(&mut self, now: Nanos, about: About<'_>, told: Told<'_>) {
        let plan = &self.plan;
        let is_its = |&stream: &usize| plan.publishers[plan.streams[stream].publisher].name == about.publisher;
        let Some(stream) = plan.topics[about.topic].streams.clone().find(is_its) else {
            return self.flag(Breach::WrongState, now, about.topic, "has keys from a publisher that is not its own");
        };
        let map = self.maps[stream].get_or_insert_with(|| Map::new(plan.keys(stream).expect("only state is watched")));
        let outcome = match told {
            Told::Change { key, value, seq: Some(seq) } => map.change((about.epoch, seq), key, value),
            Told::Change { .. } if map.is_in_step && !self.may_skip => {
                Err((Breach::WrongState, "skipped changes unasked"))
            }
            Told::Change { key, value, seq: None } => map.step(key, value),
            Told::InStep(seq) => {
                if map.version.is_none_or(|(epoch, _)| epoch != about.epoch) {
                    map.landing = self.record.landings.len();
                    self.record.landings.push(Landing { at: now, stream, epoch: about.epoch, seq, life: None });
                }
                self.record.maps_checked += 1;
                map.land((about.epoch, seq))
            }
            Told::OutOfDate => {
                map.is_in_step = false;
                Ok(None)
            }
            Told::Stale(is_stale) => {
                map.is_stale = is_stale;
                Ok(None)
            }
            Told::Removed => Err((Breach::WrongState, "was removed, though every life of its publisher has it")),
        };
        let outcome = outcome.and_then(|stamp| match stamp {
            Some(it)
                if it.stream != stream || *self.record.landings[map.landing].life.get_or_insert(it.life) != it.life =>
            {
                Err((Breach::WrongState, "has a value of another stream or life"))
            }
            _ => Ok(()),
        });
        if let Err((breach, why)) = outcome {
            let (name, version) = (&plan.subscribers[self.subscriber].name, map.version.map_or(0, |it| it.1));
            let detail = format_args!("the map of {} {why}, at change {version}", stream_name(plan, stream));
            self.violations.add(breach, name, now, detail);
        }
    }

    /// It has been told that a watch is complete, and covers these publishers. `expected_all` if it had listed all.
    pub fn synced(&mut self, now: Nanos, topic: usize, publishers: &[String], expected_all: bool) {
        let plan = &self.plan;
        let is_covered_rightly = |stream: usize| {
            let is_named = publishers.contains(&plan.publishers[plan.streams[stream].publisher].name);
            self.maps[stream].as_ref().map_or(!is_named && !expected_all, |map| is_named && map.is_in_step)
        };
        let mut streams = plan.topics[topic].streams.clone();
        let has_all = publishers.len() == streams.len();
        if !streams.all(is_covered_rightly) {
            self.flag(Breach::PartForWhole, now, topic, "was called synced, but not each of its streams is in step");
        }
        // One that does not name every publisher is true, and still not what the desk is waiting for.
        if has_all { self.end_wait(now, topic) } else { self.unsynced(now, topic) }
    }

    /// It has been told that a watch is not complete.
    pub fn unsynced(&mut self, now: Nanos, topic: usize) {
        if let Some(wait @ None) = self.waits.get_mut(&topic) {
            (*wait, self.unsynced) = (Some(now), self.unsynced + 1);
        }
    }

    /// It has had every update that was due by `as_of`. So each map that is in step and not stale claims to be fresh.
    #[inline]
    pub fn told_all(&mut self, as_of: Nanos) {
        self.told_all_at = as_of;
        if as_of >= self.claim_at {
            self.claim_at = as_of + CLAIM_INTERVAL;
            let mut streams = (self.next_to_claim..self.maps.len()).chain(0..self.next_to_claim);
            if let Some(claim) = streams.find_map(|stream| self.claim(stream)) {
                self.next_to_claim = claim.message.0 + 1;
                self.claims.push(claim);
            }
        }
    }

    /// Adds the life so far to its record.
    pub fn add_to(&self, record: &mut SubscriberRecord) {
        let mut state = self.record.clone();
        record.claims.extend(&self.claims);
        record.claims.extend((0..self.maps.len()).filter_map(|stream| self.claim(stream)));
        let open = self.waits.iter().filter_map(|(&topic, &from)| Some((topic, from?)));
        state.waits.extend(open.map(|(topic, from)| Wait { topic, span: Span { from, until: FOREVER } }));
        record.violations.merge(&self.violations);
        record.state = Some(state);
    }

    fn claim(&self, stream: usize) -> Option<Claim> {
        let (epoch, seq) = self.maps[stream].as_ref().filter(|map| map.is_in_step && !map.is_stale)?.version?;
        let (at, message) = (self.told_all_at, (stream, epoch, seq + 1));
        Some(Claim { breach: Breach::Stale, at, message, not_before: at - LIMIT - STALE_WITHIN })
    }

    fn end_wait(&mut self, now: Nanos, topic: usize) {
        if let Some(from) = self.waits.get_mut(&topic).and_then(Option::take) {
            self.unsynced -= 1;
            self.record.first_synced = self.record.first_synced.or((self.unsynced == 0).then_some(now));
            self.record
                .waits
                .extend((now - from > self.plan.window).then_some(Wait { topic, span: Span { from, until: now } }));
        }
    }

    fn flag(&mut self, breach: Breach, now: Nanos, topic: usize, why: &str) {
        let (name, topic) = (&self.plan.subscribers[self.subscriber].name, &self.plan.topics[topic].name);
        self.violations.add(breach, name, now, format_args!("{topic} {why}"));
    }
}

/// The stamp of a value that was checked, or what is wrong.
type Outcome = Result<Option<Stamp>, (Breach, &'static str)>;

const WRONG_VALUE: (Breach, &str) = (Breach::WrongState, "has a value that the key did not have then");

impl Map {
    fn new(keys: Keys) -> Box<Self> {
        let (puts, steps) = (vec![0; keys.count], HashMap::new());
        Box::new(Self { keys, puts, version: None, steps, is_in_step: false, is_stale: false, landing: 0 })
    }

    #[inline]
    fn change(&mut self, (epoch, seq): (u64, u64), key: &str, value: Option<&[u8]>) -> Outcome {
        let follows = self.version.is_some_and(|before| (before.0, before.1 + 1) == (epoch, seq));
        if !std::mem::replace(&mut self.is_in_step, follows) || !follows {
            return Err((Breach::WrongState, "was given a change that is not the next"));
        }
        let (changed, is_put) = self.keys.change(seq);
        (self.version, self.puts[changed]) = (Some((epoch, seq)), if is_put { seq } else { 0 });
        if key.parse() != Ok(changed) || value.is_some() != is_put {
            return Err((Breach::WrongState, "was given a change that was not made"));
        }
        value.map(|value| Stamp::verify(value, seq).ok_or(WRONG_VALUE)).transpose()
    }

    fn step(&mut self, key: &str, value: Option<&[u8]>) -> Outcome {
        let key = key.parse().ok().filter(|&key| key < self.keys.count);
        self.steps.insert(key.ok_or((Breach::WrongState, "has a key that never was"))?, value.map(<[u8]>::to_vec));
        Ok(None)
    }

    /// The steps must lead from the last map to exactly the publisher's at this version.
    fn land(&mut self, (epoch, seq): (u64, u64)) -> Outcome {
        let same_life = self.version.replace((epoch, seq)).filter(|before| before.0 == epoch);
        let from = same_life.map(|before| before.1).filter(|&from| from <= seq);
        let fresh = if from.is_some() { self.puts.clone() } else { vec![0; self.keys.count] };
        let (before, steps) = (std::mem::replace(&mut self.puts, fresh), std::mem::take(&mut self.steps));
        for seq in from.unwrap_or(0) + 1..=seq {
            let (key, is_put) = self.keys.change(seq);
            self.puts[key] = if is_put { seq } else { 0 };
        }
        self.is_in_step = true;
        if same_life.is_some() && from.is_none() {
            return Err((Breach::Backwards, "went back to an earlier state"));
        }
        let mut found: Option<Stamp> = None;
        for (key, (&had, &put)) in before.iter().zip(&self.puts).enumerate() {
            match steps.get(&key) {
                Some(Some(value)) if put > 0 => {
                    let stamp = Stamp::verify(value, put).ok_or(WRONG_VALUE)?;
                    if found
                        .replace(stamp)
                        .is_some_and(|other| (other.stream, other.life) != (stamp.stream, stamp.life))
                    {
                        return Err(WRONG_VALUE);
                    }
                }
                Some(None) if put == 0 => {}
                None if had == put && (put == 0 || same_life.is_some()) => {}
                _ if put == 0 => return Err((Breach::WrongState, "has a key that the publisher did not")),
                _ => return Err((Breach::WrongState, "lacks a key's value")),
            }
        }
        Ok(found)
    }
}

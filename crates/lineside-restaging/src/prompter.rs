//! Performs steps, and waits wherever a desk would otherwise miss what the recorder saw, however fast lines come.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::time::Duration;

use lineside::{Config, Error, Result};
use lineside_proto::Error::{TooManyTopics, TopicTaken, WindowFull};

use super::step::{Ending, PartId, Step, Topics};

/// What desks get to fetch messages that a loss or a crash will take away, unless `close_linger` is given.
const SETTLING_TIME: Duration = Duration::from_millis(500);

/// A desk orders the lives of one name by its own clock, which errs by a round trip.
const BETWEEN_LIVES: Duration = Duration::from_millis(25);

/// Two heartbeats, in which desks notice that a stall has made them late, or that it has ended.
const NOTICING_TIME: Duration = Duration::from_millis(100);

/// Desks know the order of two publishers' changes that are so far apart.
const ORDERING_TIME: Duration = Duration::from_millis(10);

/// In bytes a second. Desks are given time to fetch state no faster than this.
const FETCH_RATE: f64 = 10e6;

const MOST_HELD_BYTES: usize = 64 << 20;

const LOOK_INTERVAL: Duration = Duration::from_millis(5);

/// Publishers, and the clock that they go by.
pub trait Stage {
    /// For the publishers that no recorded one stands behind.
    fn own_name(&self) -> String;
    fn now(&self) -> Duration;
    /// Returns false, perhaps early, if the replay is to stop.
    fn wait(&mut self, time: Duration) -> bool;
    fn perform(&mut self, part: PartId, step: &Step) -> Result<()>;
    fn has_sent_all(&self, part: PartId) -> Result<bool>;
}

pub struct Prompter<S> {
    pub stage: S,
    actors: BTreeMap<PartId, Actor>,
    /// Messages and changes of publishers that stall, each with the time at which desks will have fallen behind on it.
    held: VecDeque<(Duration, PartId, Step)>,
    held_bytes: usize,
    /// When a life of each name last began or ended.
    turned_at: HashMap<String, Duration>,
    /// Who last changed each key of a shared topic, and when, back to `ORDERING_TIME` at least.
    changed: HashMap<(String, String), (String, Duration)>,
    opened_at: Duration,
    behind_after: Duration,
    settling_time: Duration,
    /// By then a publisher has forgotten any message or retired topic.
    patience: Duration,
}

#[derive(Default)]
struct Actor {
    name: String,
    topics: Topics,
    deaf_since: Option<Duration>,
    changed_bytes: usize,
    stalled_at: Option<Duration>,
    /// Desks fall behind on a new topic only from its declaration. These are those times, and the last of them all.
    declared_in_stall: HashMap<String, Duration>,
    last_stalled_at: Option<Duration>,
    /// When it last had something new, and when each of its streams did.
    busy_at: Option<Duration>,
    streams_busy_at: HashMap<String, Duration>,
}

impl<S: Stage> Prompter<S> {
    pub fn new(config: &Config, stage: S) -> Self {
        Self {
            stage,
            actors: BTreeMap::new(),
            held: VecDeque::new(),
            held_bytes: 0,
            turned_at: HashMap::new(),
            changed: HashMap::new(),
            opened_at: Duration::ZERO,
            behind_after: config.behind_after,
            settling_time: config.close_linger.unwrap_or(SETTLING_TIME),
            patience: config.window * 2 + Duration::from_secs(5),
        }
    }

    pub fn perform(&mut self, part: PartId, step: Step) -> Result<()> {
        if let Step::Open { name } | Step::OpenDeaf { name } = &step {
            self.wait_until(self.turned_at.get(name).map(|&at| at + BETWEEN_LIVES));
            self.actors.insert(part, Actor { name: name.clone(), ..Actor::default() });
        }
        let Some(actor) = self.actors.get_mut(&part) else { return Ok(()) };
        match &step {
            // What was recorded in doubt must not reach desks before the doubt does. To wait for each new topic in turn
            // would hold up the whole replay.
            Step::Publish { topic, .. } | Step::Change { topic, .. } if actor.stalled_at.is_some() => {
                let since = actor.declared_in_stall.get(topic).copied().or(actor.stalled_at).unwrap_or_default();
                self.held_bytes += step.bytes();
                self.held.push_back((since + self.behind_after, part, step));
                self.release(if self.held_bytes > MOST_HELD_BYTES { Duration::MAX } else { Duration::ZERO })
            }
            Step::Retire { .. } | Step::Lose { .. } | Step::Complete | Step::Resume | Step::End(_) => {
                let last = self.held.iter().rposition(|it| it.1 == part);
                (0..last.map_or(0, |at| at + 1)).try_for_each(|_| self.release_first())?;
                self.take(part, &step)
            }
            _ => self.release(Duration::ZERO).and_then(|()| self.take(part, &step)),
        }
    }

    /// Performs the steps that it holds, as far as they fall due within this time.
    pub fn release(&mut self, within: Duration) -> Result<()> {
        let deadline = self.stage.now().saturating_add(within);
        while self.held.front().is_some_and(|it| it.0 <= deadline) {
            self.release_first()?;
        }
        Ok(())
    }

    pub fn finish(mut self) -> S {
        for (&part, _) in self.actors.iter().filter(|it| it.1.deaf_since.is_some()) {
            _ = self.stage.perform(part, &Step::Hear);
        }
        // `Closed` would say that every message is accounted for.
        let ending = |actor: &Actor| if actor.stalled_at.is_some() { Ending::Crash } else { Ending::Close };
        for (part, ending) in Vec::from_iter(self.actors.iter().map(|it| (*it.0, ending(it.1)))) {
            // One that cannot send says so again as it closes.
            _ = self.await_desks(part, &Step::End(ending));
            _ = self.stage.perform(part, &Step::End(ending));
        }
        self.stage
    }

    fn release_first(&mut self) -> Result<()> {
        let Some((due, part, step)) = self.held.pop_front() else { return Ok(()) };
        self.held_bytes -= step.bytes();
        self.wait_until(Some(due));
        self.take(part, &step)
    }

    fn take(&mut self, part: PartId, step: &Step) -> Result<()> {
        self.await_desks(part, step)?;
        self.perform_when_there_is_room(part, step)?;
        self.note(part, step);
        Ok(())
    }

    fn await_desks(&mut self, part: PartId, step: &Step) -> Result<()> {
        let Actor { last_stalled_at, busy_at, deaf_since, changed_bytes, .. } = self.actors[&part];
        let deafness_shows_at = deaf_since.map(|at| at + self.behind_after + NOTICING_TIME);
        let stall_shows_at = last_stalled_at.map(|at| at + self.behind_after);
        // The stall may be for the messages of another publisher, which desks have yet to meet.
        let all_is_read_at = busy_at.unwrap_or_default().max(self.opened_at + self.behind_after);
        let stall_is_noticed_at = stall_shows_at.map(|at| at.max(all_is_read_at) + NOTICING_TIME);
        match step {
            Step::Complete => self.wait_until(stall_shows_at.max(deafness_shows_at)),
            Step::Hear | Step::End(Ending::Crash) if deaf_since.is_some() => self.wait_until(deafness_shows_at),
            Step::KeepOrder { place, publisher, gap } => {
                let others = self.changed.get(place).filter(|it| it.0 != *publisher);
                self.wait_until(others.map(|it| it.1 + ORDERING_TIME.min(*gap)));
            }
            Step::Pause => self.wait_until(Some(self.stage.now() + NOTICING_TIME)),
            Step::AwaitFetches => {
                let time =
                    self.settling_time.max(SETTLING_TIME) + Duration::from_secs_f64(changed_bytes as f64 / FETCH_RATE);
                let sent_at = self.drain(part)?.or(busy_at);
                self.wait_until(sent_at.map(|at| at + time));
            }
            Step::ShowStall => self.wait_until(stall_shows_at.map(|at| at + NOTICING_TIME)),
            Step::Resume => self.wait_until(stall_is_noticed_at),
            Step::Lose { topic, .. } => {
                let actor = &self.actors[&part];
                self.settle(part, actor.streams_busy_at.get(actor.stream_of(topic)).copied())?;
            }
            Step::End(Ending::Crash) => self.settle(part, busy_at)?,
            Step::End(Ending::Close) => {
                self.wait_until(stall_is_noticed_at);
                // Until then it would be its successor's twin.
                self.drain(part)?;
            }
            _ => {}
        }
        Ok(())
    }

    /// Windows and retired topics take real time to free what they hold, which a fast replay may not have left them.
    fn perform_when_there_is_room(&mut self, part: PartId, step: &Step) -> Result<()> {
        let deadline = self.stage.now() + self.patience;
        loop {
            let outcome = self.stage.perform(part, step);
            let may_pass = matches!(
                outcome,
                Err(Error::Protocol(TooManyTopics { .. } | TopicTaken { .. } | WindowFull { .. })
                    | Error::MemoryLimit { .. })
            );
            if !(may_pass && self.stage.now() < deadline && self.stage.wait(LOOK_INTERVAL)) {
                return outcome;
            }
        }
    }

    fn note(&mut self, part: PartId, step: &Step) {
        let (now, Some(actor)) = (self.stage.now(), self.actors.get_mut(&part)) else { return };
        match step {
            Step::Open { name } => {
                self.turned_at.insert(name.clone(), now);
                self.opened_at = now;
            }
            Step::OpenDeaf { .. } => actor.deaf_since = Some(now),
            Step::Hear => actor.deaf_since = None,
            Step::KeepOrder { place, publisher, .. } => {
                if self.changed.len() == self.changed.capacity() {
                    self.changed.retain(|_, it| now < it.1 + ORDERING_TIME);
                    self.changed.reserve(self.changed.len());
                }
                self.changed.insert(place.clone(), (publisher.clone(), now));
            }
            Step::Declare { topic, kind } => {
                actor.topics.add(topic, kind.clone());
                actor.last_stalled_at = actor.stalled_at.and(Some(now));
                actor.declared_in_stall.extend(actor.stalled_at.map(|_| (topic.clone(), now)));
            }
            Step::Publish { topic, .. } | Step::Change { topic, .. } => {
                actor.streams_busy_at.insert(actor.stream_of(topic).to_owned(), now);
                actor.changed_bytes += if matches!(step, Step::Change { .. }) { step.bytes() } else { 0 };
            }
            Step::Retire { topic } => _ = actor.topics.remove(topic),
            Step::Stall => (actor.stalled_at, actor.last_stalled_at) = (Some(now), Some(now)),
            Step::Resume => (actor.stalled_at, actor.last_stalled_at, actor.declared_in_stall) = Default::default(),
            Step::End(_) => return self.turned_at.extend(self.actors.remove(&part).map(|it| (it.name, now))),
            Step::Lose { .. }
            | Step::Complete
            | Step::ShowStall
            | Step::ShortenStall(_)
            | Step::Pause
            | Step::AwaitFetches => {}
        }
        if !matches!(step, Step::Open { .. } | Step::Stall | Step::Resume) {
            actor.busy_at = Some(now);
        }
    }

    fn settle(&mut self, part: PartId, busy_at: Option<Duration>) -> Result<()> {
        let sent_at = self.drain(part)?;
        self.wait_until(busy_at.map(|at| sent_at.unwrap_or(at) + self.settling_time));
        Ok(())
    }

    /// Returns the time at which the last message left, if any had not.
    fn drain(&mut self, part: PartId) -> Result<Option<Duration>> {
        let mut sent_at = None;
        while !self.stage.has_sent_all(part)? && self.stage.wait(LOOK_INTERVAL) {
            sent_at = Some(self.stage.now());
        }
        Ok(sent_at)
    }

    fn wait_until(&mut self, time: Option<Duration>) {
        while let Some(left) = time.and_then(|at| at.checked_sub(self.stage.now())).filter(|it| !it.is_zero())
            && self.stage.wait(left)
        {}
    }
}

impl Actor {
    fn stream_of<'a>(&'a self, topic: &'a str) -> &'a str {
        self.topics.kind_of(topic).map_or(topic, |kind| kind.stream_of(topic))
    }
}

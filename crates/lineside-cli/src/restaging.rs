//! Publishing a recording again, with one publisher for each recorded epoch.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::Result;
use lineside::transport::{Multicast, open_on_each_lan};
use lineside::{Behind, Config, Current, Epoch, Event, Loss, Publisher, Source};
use nix::sys::resource::{Resource, getrlimit, setrlimit};

use crate::actor::{Actor, Doubt};
use crate::picture::Picture;
use crate::recorded_feeds::RecordedFeeds;
use crate::recording::{self, Cue, Recorded, Recording};
use crate::state_output::{Cause, StateLine, Stream, Value};

/// Some notices are of the recorder's own path, which no publisher can bring about. So all also travel as messages.
const NOTICE_TOPIC: &str = "replay.notice";

/// A desk orders the lives of one name by its own clock, which errs by a round trip.
const BETWEEN_LIVES: Duration = Duration::from_millis(25);

/// Each is a publisher. With more topics behind, their actors stall.
const MOST_STAND_INS: usize = 16;

/// A publisher has about nine descriptors.
const FILES_PER_PUBLISHER: u64 = 16;
const FILES_WANTED: u64 = 1 << 15;

pub struct Restaging {
    config: Config,
    feeds: RecordedFeeds,
    /// The line of each epoch's last message or change, or else of its beginning.
    busy_until: HashMap<Epoch, u64>,
    /// The last line that shows each epoch to be heard again. No end that was told before it was real.
    back_at: HashMap<Epoch, u64>,
    /// The topics on which each epoch had state from the first. It is not complete without them.
    to_load: HashMap<Epoch, HashSet<String>>,
    /// The epochs that had state, none of which was ever in step.
    never_loaded: HashSet<Epoch>,
    /// The line that those of the first state stand for, and how many of them are still to be performed.
    first_state: (u64, usize),
    beginnings: HashMap<(Epoch, String), Beginning>,
    /// Each stream's first topic to have a message, or `None` if it keeps state.
    first_topics: HashMap<(Epoch, String), Option<String>>,
    /// The stream of each plain topic.
    streams: HashMap<Epoch, BTreeMap<String, String>>,
    closed: HashSet<Epoch>,
    /// The topics that the recorder was behind on.
    behind: HashSet<String>,
    silent: HashSet<Epoch>,
    picture: Picture,
    actors: HashMap<Epoch, Actor>,
    /// Messages and state are recorded side by side, so the end of an epoch may be told before the last of either.
    ending: Vec<Epoch>,
    /// For the same reason a life may be told of before the last of its predecessor. This is that one, and the lines that
    /// wait for it, since the two would otherwise be twins.
    awaited: Option<Epoch>,
    waiting: Vec<(Cue, Vec<u8>)>,
    /// The epochs that shared their names with another, each with its name and the first line that says so.
    twins: BTreeMap<Epoch, (String, u64)>,
    /// By plain topic, a publisher that has it and sends nothing. It stalls in place of actors that also keep state.
    stand_ins: HashMap<String, Actor>,
    /// The lives of each name that have yet to end, in the order in which the recorder's subscriber met them.
    lives: HashMap<String, Vec<Epoch>>,
    /// When each name's last life ended.
    ended_at: HashMap<String, Instant>,
    narrator: Publisher,
    /// Closing a publisher takes a while, which the others must not wait for.
    leaving: Vec<JoinHandle<()>>,
    /// For want of descriptors.
    most_publishers: usize,
}

/// A stream's first `in_step`.
struct Beginning {
    line: u64,
    summed_until: u64,
    /// The early changes that were recorded after it.
    late: Vec<StateLine>,
}

impl Restaging {
    /// Reads the whole recording, since only what comes later tells a restart from two publishers of one name.
    pub fn prepare(config: Config, feeds: RecordedFeeds, recording: Recording) -> Result<Self> {
        let (mut busy_until, mut back_at) = (HashMap::new(), HashMap::new());
        let mut beginnings = HashMap::<_, Beginning>::new();
        let mut to_load: HashMap<_, HashSet<_>> = HashMap::new();
        // Once every pattern is complete with an epoch, any other topic of it was declared later.
        let mut unsynced = HashSet::<_>::from_iter(recording.header.patterns.clone());
        let (mut epochs, mut whole) = (HashMap::new(), HashSet::<Epoch>::new());
        // A life may have ended before the recorder had all that it had loaded, or had dropped what it no longer kept.
        let (mut kept, mut named) = (HashMap::<_, HashSet<_>>::new(), HashMap::<_, HashSet<_>>::new());
        let mut streams: HashMap<_, BTreeMap<_, _>> = HashMap::new();
        let (mut first_topics, mut closed, mut twins) = (HashMap::new(), HashSet::new(), BTreeMap::new());
        let (mut lives, mut met) = (HashMap::<_, Vec<_>>::new(), HashSet::new());
        recording.each(|cue, recorded| {
            let mut room = None;
            let recorded = feeds.as_played(recorded, &mut room);
            if let Recorded::Event(event) = recorded {
                // A feed has closed if the last of its members to go did.
                feeds.left_open_by(event).into_iter().for_each(|epoch| _ = closed.remove(&epoch));
                if let Some(epoch) = feeds.of_member(event) {
                    closed.extend(matches!(event, Event::Closed(_)).then_some(epoch));
                    return Ok(true);
                }
            }
            if let Recorded::Event(Event::NewEpoch(_) | Event::Message(_)) = recorded
                && let Some(Source { publisher, epoch }) = recorded.source()
                && met.insert(epoch)
            {
                lives.entry(publisher.to_owned()).or_default().push(epoch);
                busy_until.insert(epoch, cue.line);
            }
            let stream = match recorded {
                Recorded::State(line) => line.stream().map(|it| it.topic.as_str()),
                Recorded::Event(Event::Loss(loss)) => Some(loss.stream).filter(|&it| it != Loss::UNNAMED),
                Recorded::Event(_) => None,
            };
            if let Some((source, stream)) = recorded.source().zip(stream) {
                named.entry(source.epoch).or_default().insert(stream.to_owned());
            }
            match recorded {
                Recorded::Event(Event::Message(message)) => {
                    busy_until.insert(message.source.epoch, cue.line);
                    let stream = (message.source.epoch, message.stream.to_owned());
                    first_topics.entry(stream).or_insert_with(|| Some(message.topic.to_owned()));
                    let streams = streams.entry(message.source.epoch).or_default();
                    streams.entry(message.topic.to_owned()).or_insert_with(|| message.stream.to_owned());
                }
                Recorded::Event(Event::Retired(it)) => _ = busy_until.insert(it.source.epoch, cue.line),
                Recorded::Event(Event::Closed(source)) => _ = closed.insert(source.epoch),
                Recorded::Event(Event::NameConflict(source)) => {
                    twins.entry(source.epoch).or_insert_with(|| (source.publisher.to_owned(), cue.line));
                    back_at.insert(source.epoch, cue.line);
                }
                Recorded::Event(Event::Back(source)) => _ = back_at.insert(source.epoch, cue.line),
                Recorded::State(StateLine::InStep { stream, seq }) => {
                    let epoch = stream.epoch()?;
                    busy_until.insert(epoch, cue.line);
                    first_topics.insert((epoch, stream.topic.clone()), None);
                    epochs.insert(stream.publisher.clone(), epoch);
                    back_at.insert(epoch, cue.line);
                    let kept = kept.entry(stream.publisher.clone()).or_default();
                    if !to_load.contains_key(&epoch) {
                        named.entry(epoch).or_default().extend(kept.iter().cloned());
                    }
                    kept.insert(stream.topic.clone());
                    let to_load = to_load.entry(epoch).or_default();
                    if let Entry::Vacant(first) = beginnings.entry((epoch, stream.topic.clone())) {
                        first.insert(Beginning { line: cue.line, summed_until: *seq, late: Vec::new() });
                        to_load.extend((*seq > 0 && !whole.contains(&epoch)).then(|| stream.topic.clone()));
                    }
                }
                Recorded::State(line @ StateLine::Early { stream, seq, .. }) => {
                    let place = (stream.epoch()?, stream.topic.clone());
                    match beginnings.get_mut(&place) {
                        Some(it) => it.late.extend((*seq <= it.summed_until).then(|| line.clone())),
                        None => _ = busy_until.insert(place.0, cue.line),
                    }
                    first_topics.insert(place, None);
                }
                Recorded::State(StateLine::Removed(Stream { publisher, topic, .. })) => {
                    kept.entry(publisher.clone()).or_default().remove(topic);
                    if let Some(&epoch) = epochs.get(publisher) {
                        named.entry(epoch).or_default().remove(topic);
                    }
                }
                Recorded::State(StateLine::Unsynced { pattern }) => _ = unsynced.insert(pattern.clone()),
                Recorded::State(StateLine::Synced { pattern, .. }) => {
                    unsynced.remove(pattern);
                    whole.extend(epochs.values().filter(|_| unsynced.is_empty()));
                }
                Recorded::State(
                    StateLine::Put { stream, seq: Some(_), .. }
                    | StateLine::Delete { stream, seq: Some(_), .. }
                    | StateLine::OutOfDate { stream, cause: Cause::Retired },
                ) => _ = busy_until.insert(stream.epoch()?, cue.line),
                _ => {}
            }
            Ok(true)
        })?;
        let mut never_loaded = HashSet::new();
        for (epoch, topics) in named.into_iter().filter(|it| !whole.contains(&it.0)) {
            let mut missing = topics.into_iter().filter(|topic| {
                let place = (epoch, topic.clone());
                !beginnings.contains_key(&place) && !matches!(first_topics.get(&place), Some(Some(_)))
            });
            match to_load.get_mut(&epoch) {
                Some(topics) => topics.extend(missing),
                None => never_loaded.extend(missing.next().map(|_| epoch)),
            }
        }
        let narrator = Publisher::open(&config, &format!("replay-{}", std::process::id()))?;
        let (behind, silent, picture, actors, ending, awaited, waiting, ended_at, leaving) = Default::default();
        Ok(Self {
            config,
            feeds,
            busy_until,
            back_at,
            to_load,
            never_loaded,
            first_state: (0, 0),
            beginnings,
            first_topics,
            streams,
            closed,
            behind,
            silent,
            picture,
            actors,
            ending,
            awaited,
            waiting,
            twins,
            stand_ins: HashMap::new(),
            lives,
            ended_at,
            narrator,
            leaving,
            most_publishers: (raise_file_limit()? / FILES_PER_PUBLISHER).try_into()?,
        })
    }

    /// The next so many lines are the state at one moment. No actor is complete, or ends, with only some of them.
    pub fn expect_first_state(&mut self, cue: Cue, lines: usize) {
        self.first_state = (cue.line, lines);
    }

    pub fn play(&mut self, cue: Cue, recorded: Recorded<'_>) -> Result<()> {
        let mut room = None;
        let recorded = self.feeds.as_played(recorded, &mut room);
        let source = recorded.source();
        self.awaited = self.awaited.or_else(|| self.unfinished_predecessor(cue, source?));
        let Some(awaited) = self.awaited else { return self.perform(cue, recorded) };
        if source.is_some_and(|it| it.epoch == awaited) {
            self.perform(cue, recorded)?;
        } else {
            let mut line = Vec::new();
            recording::write(&mut line, cue.at, recorded)?;
            self.waiting.push((cue, line));
        }
        if cue.line >= self.busy_until[&awaited] { self.play_waiting() } else { Ok(()) }
    }

    /// No more lines will be played, so none must wait for them.
    pub fn run_out(&mut self) -> Result<()> {
        while self.awaited.is_some() {
            self.play_waiting()?;
        }
        self.actors.values_mut().try_for_each(Actor::release)
    }

    fn play_waiting(&mut self) -> Result<()> {
        self.awaited.take().into_iter().try_for_each(|epoch| self.dismiss(epoch))?;
        let lines = std::mem::take(&mut self.waiting);
        lines.into_iter().try_for_each(|(cue, line)| recording::read(&line, |recorded| self.play(cue, recorded))?)
    }

    /// For a life that has yet to begin: the first that went before it, and has lines to come.
    fn unfinished_predecessor(&self, cue: Cue, source: Source<'_>) -> Option<Epoch> {
        if self.actors.contains_key(&source.epoch) || self.twins.contains_key(&source.epoch) {
            return None;
        }
        let lives = self.lives.get(source.publisher)?;
        let mut earlier = lives[..lives.iter().position(|&it| it == source.epoch)?].iter().copied();
        earlier
            .find(|it| !self.twins.contains_key(it) && self.busy_until.get(it).is_some_and(|until| *until > cue.line))
    }

    fn perform(&mut self, cue: Cue, recorded: Recorded<'_>) -> Result<()> {
        let may_end_a_doubt = matches!(
            recorded,
            Recorded::Event(Event::Current(_) | Event::Back(_) | Event::NameConflict(_) | Event::Loss(_))
                | Recorded::State(StateLine::Fresh(_) | StateLine::Removed(_))
        );
        self.actors.values_mut().filter(|it| may_end_a_doubt || it.shows_doubt()).try_for_each(Actor::release)?;
        // A life that was taken for dead is told of as a twin only the first time that it comes back.
        if let Recorded::Event(Event::Message(_)) | Recorded::State(StateLine::InStep { .. }) = recorded
            && let Some(Source { epoch, .. }) = recorded.source().filter(|it| !self.silent.contains(&it.epoch))
        {
            self.set_doubt(epoch, Doubt::Silent, false);
        }
        let is_notice = match recorded {
            Recorded::Event(event) => self.play_event(cue, event)?,
            Recorded::State(line) => self.play_state(cue, line)?,
        };
        let (first_line, lines_left) = &mut self.first_state;
        if cue.line == *first_line && matches!(recorded, Recorded::State(_)) {
            *lines_left = lines_left.saturating_sub(1);
        }
        // The later lines of a life that is awaited overtake those of the others.
        let is_set = |epoch: Epoch| *lines_left == 0 || (cue.line > *first_line && self.awaited == Some(epoch));
        self.actors.iter_mut().filter(|it| is_set(*it.0)).try_for_each(|it| it.1.complete_if_loaded())?;
        let is_done =
            |epoch: &mut Epoch| is_set(*epoch) && self.busy_until.get(epoch).is_none_or(|until| *until <= cue.line);
        Vec::from_iter(self.ending.extract_if(.., is_done)).into_iter().try_for_each(|epoch| self.dismiss(epoch))?;
        if is_notice {
            let mut line = Vec::new();
            recording::write(&mut line, cue.at, recorded)?;
            self.narrator.publish(self.narrator.declare(NOTICE_TOPIC)?, line.trim_ascii_end())?;
        }
        Ok(())
    }

    /// Says whether it is a notice.
    fn play_event(&mut self, cue: Cue, event: Event<'_>) -> Result<bool> {
        match event {
            _ if self.feeds.of_member(event).is_some() => {}
            Event::Message(message) => {
                let is_behind = self.behind.contains(message.topic);
                self.actor(cue, message.source)?;
                if is_behind {
                    self.fall_behind(message.source.epoch, message.topic)?;
                    self.stand_ins.get(message.topic).iter().for_each(|it| it.let_doubt_show());
                }
                let actor = self.actors.get_mut(&message.source.epoch).expect("it has just been opened");
                if actor.is_in_doubt() && !actor.topics.contains_key(message.topic) {
                    actor.declare_in_doubt(self.streams.entry(message.source.epoch).or_default())?;
                }
                let topic = actor.declare(message.stream, message.topic)?;
                actor.let_doubt_show();
                actor.publisher.publish(topic, message.payload)?;
                actor.note_busy(message.stream);
                return Ok(false);
            }
            Event::Loss(loss) => self.play_loss(cue, loss)?,
            // One that keeps state ends with its own line, after its last change.
            Event::Retired(it) if self.first_topics.get(&(it.source.epoch, it.topic.to_owned())) == Some(&None) => {}
            Event::Retired(it) => self.actor(cue, it.source)?.retire(it.topic)?,
            Event::NewEpoch(source) => _ = self.actor(cue, source)?,
            Event::Closed(source) => self.ending.push(source.epoch),
            // A life that comes back to find its name taken is told of only as a twin.
            Event::Silent(Source { epoch, .. })
            | Event::Back(Source { epoch, .. })
            | Event::NameConflict(Source { epoch, .. }) => {
                let is_silent = matches!(event, Event::Silent(_));
                _ = if is_silent { self.silent.insert(epoch) } else { self.silent.remove(&epoch) };
                self.set_doubt(epoch, Doubt::Silent, is_silent);
            }
            Event::Behind(Behind { topic, .. }) => {
                self.behind.insert(topic.to_owned());
                let hit = self.actors.iter().filter(|it| it.1.topics.contains_key(topic) && !it.1.keeps(topic));
                Vec::from_iter(hit.map(|it| *it.0)).into_iter().try_for_each(|epoch| self.fall_behind(epoch, topic))?;
            }
            Event::Current(Current { topic, .. }) => {
                self.behind.remove(topic);
                for actor in self.actors.values_mut().chain(self.stand_ins.get_mut(topic)) {
                    actor.set_doubt(Doubt::Behind(topic.to_owned()), false);
                }
            }
            _ => {}
        }
        Ok(true)
    }

    /// Says whether it is a notice.
    fn play_state(&mut self, cue: Cue, line: &StateLine) -> Result<bool> {
        self.picture.apply(line);
        let Some(stream) = line.stream() else { return Ok(true) };
        let epoch = stream.epoch()?;
        let topic = || stream.topic.clone();
        match line {
            StateLine::Put { .. } | StateLine::Delete { .. } | StateLine::InStep { .. } => {
                return self.play_change(cue, stream, line).map(|()| false);
            }
            StateLine::Early { .. } => {
                let is_late = self.beginnings.get(&(epoch, topic())).is_some_and(|it| it.line < cue.line);
                return if is_late { Ok(false) } else { self.play_early(cue, line).map(|()| false) };
            }
            StateLine::OutOfDate { cause: Cause::Retired, .. } => {
                let actor = self.actors.get_mut(&epoch).filter(|it| it.topics.contains_key(&stream.topic));
                actor.map_or(Ok(()), |it| it.retire(&stream.topic))?;
            }
            StateLine::OutOfDate { cause, .. } => {
                self.set_doubt(epoch, Doubt::OutOfDate(topic()), true);
                self.ending.extend((*cause == Cause::EpochEnded && !self.comes_back(cue, epoch)).then_some(epoch));
            }
            StateLine::Stale(_) => self.set_doubt(epoch, Doubt::Stale(topic()), true),
            _ => {
                // Keys outlive an epoch, and so does their being stale.
                let is_all_gone =
                    matches!(line, StateLine::Removed(_)) && !self.picture.has_streams_of(&stream.publisher);
                for (epoch, actor) in self.actors.iter_mut().filter(|it| it.1.name == stream.publisher) {
                    actor.set_doubt(Doubt::Stale(topic()), false);
                    // Only a life that has finished loading removes a stream, even if it has none of its own.
                    if is_all_gone && !self.never_loaded.contains(epoch) {
                        actor.to_load.get_or_insert_default();
                    }
                }
            }
        }
        Ok(true)
    }

    fn play_change(&mut self, cue: Cue, stream: &Stream, line: &StateLine) -> Result<()> {
        let epoch = stream.epoch()?;
        if let StateLine::InStep { seq, .. } = line {
            return self.load(cue, stream, *seq);
        }
        match (self.actors.get_mut(&epoch).and_then(|it| Some((it.loaded(&stream.topic)?, it))), line) {
            (Some((topic, actor)), StateLine::Put { key, value, .. }) => actor.change(topic, key, Some(value.bytes()?)),
            (Some((topic, actor)), StateLine::Delete { key, .. }) => actor.change(topic, key, None),
            _ => Ok(()),
        }
    }

    fn play_loss(&mut self, cue: Cue, loss: Loss<'_>) -> Result<()> {
        let epoch = loss.source.epoch;
        let has_more = self.busy_until.get(&epoch).is_some_and(|until| *until > cue.line);
        let Some(last) = loss.last else {
            self.set_doubt(epoch, Doubt::Silent, true);
            self.ending.extend((!has_more && !self.comes_back(cue, epoch)).then_some(epoch));
            return Ok(());
        };
        if !has_more && !self.actors.contains_key(&epoch) {
            return Ok(());
        }
        // A stream may begin with a loss. One of state begins with its snapshot, whatever went before.
        let first_topic = self.first_topics.get(&(epoch, loss.stream.to_owned())).cloned();
        let first_topic = first_topic.unwrap_or_else(|| Some(loss.stream.to_owned()));
        let actor = self.actor(cue, loss.source)?;
        if let Some(topic) =
            first_topic.filter(|_| loss.stream != Loss::UNNAMED && !actor.streams.contains_key(loss.stream))
        {
            actor.declare(loss.stream, &topic)?;
        }
        let is_hit = |stream: &str| loss.stream == stream || loss.stream == Loss::UNNAMED;
        let streams = Vec::from_iter(actor.streams.iter().filter(|it| is_hit(it.0)).map(|it| *it.1));
        streams.into_iter().try_for_each(|stream| actor.lose(stream, last.0.saturating_sub(loss.first.0) + 1))
    }

    /// An actor stalls whole or not at all, and the recording says for itself when state was stale. So if one keeps
    /// state, a stand-in puts its plain topic behind.
    fn fall_behind(&mut self, epoch: Epoch, topic: &str) -> Result<()> {
        let actor = &self.actors[&epoch];
        let keeps_other_state = actor.to_load.is_some() && !actor.is_loading(topic);
        if keeps_other_state && !self.stand_ins.contains_key(topic) && self.stand_ins.len() < MOST_STAND_INS {
            let name = format!("replay-{}-{}", std::process::id(), self.stand_ins.len() + 1);
            let publisher = self.open(&name)?;
            let mut stand_in = Actor::new(&self.config, &name, publisher, None);
            stand_in.declare(topic, topic)?;
            self.stand_ins.insert(topic.to_owned(), stand_in);
        }
        let stand_in = self.stand_ins.get_mut(topic).filter(|_| keeps_other_state);
        stand_in
            .or(self.actors.get_mut(&epoch))
            .into_iter()
            .for_each(|it| it.set_doubt(Doubt::Behind(topic.to_owned()), true));
        Ok(())
    }

    fn comes_back(&self, cue: Cue, epoch: Epoch) -> bool {
        self.back_at.get(&epoch).is_some_and(|line| *line > cue.line)
    }

    fn set_doubt(&mut self, epoch: Epoch, doubt: Doubt, holds: bool) {
        if let Some(actor) = self.actors.get_mut(&epoch) {
            actor.set_doubt(doubt, holds);
        }
    }

    fn play_early(&mut self, cue: Cue, line: &StateLine) -> Result<()> {
        let StateLine::Early { stream, key, seq, value } = line else { return Ok(()) };
        let epoch = stream.epoch()?;
        if self.beginnings.get(&(epoch, stream.topic.clone())).is_some_and(|it| it.summed_until < *seq) {
            return Ok(());
        }
        let is_behind = self.behind.contains(&stream.topic);
        let actor = self.actor(cue, Source { publisher: &stream.publisher, epoch })?;
        actor.change_early(&stream.topic, *seq, key, value.as_ref().map(Value::bytes).transpose()?, is_behind)
    }

    /// Gives an actor a topic's whole state. What was recorded is only how that differs from the last life followed.
    fn load(&mut self, cue: Cue, stream: &Stream, seq: u64) -> Result<()> {
        let epoch = stream.epoch()?;
        let beginning = self.beginnings.get_mut(&(epoch, stream.topic.clone())).filter(|it| it.summed_until == seq);
        for line in beginning.map(|it| std::mem::take(&mut it.late)).unwrap_or_default() {
            self.play_early(cue, &line)?;
        }
        let values = self.picture.values(stream).map(|(key, value)| Ok((key.clone(), value.bytes()?)));
        let (values, is_stale) = (values.collect::<Result<_>>()?, self.picture.is_stale(stream));
        let actor = self.actor(cue, Source { publisher: &stream.publisher, epoch })?;
        let was_loaded = actor.loaded(&stream.topic).is_some();
        actor.load(&stream.topic, values, is_stale)?;
        if was_loaded {
            actor.release()?;
            actor.set_doubt(Doubt::OutOfDate(stream.topic.clone()), false);
        }
        Ok(())
    }

    fn actor(&mut self, cue: Cue, source: Source<'_>) -> Result<&mut Actor> {
        if !self.actors.contains_key(&source.epoch) {
            let has_more = |epoch: &Epoch| self.busy_until.get(epoch).is_some_and(|until| *until >= cue.line);
            // A twin that is only idle ends when the recording says so.
            let lives_on = |epoch: &Epoch| {
                [epoch, &source.epoch].into_iter().any(|it| self.twins.contains_key(it)) && !self.silent.contains(epoch)
            };
            let namesakes = self.actors.iter().filter(|it| it.1.name == source.publisher).map(|it| *it.0);
            let former = Vec::from_iter(namesakes.filter(|epoch| !has_more(epoch) && !lives_on(epoch)));
            // A replay from the middle has skipped their beginnings. Opened later, they would be the ones that desks follow.
            let elders = self.twins.iter().filter(|(epoch, (name, line))| {
                let is_missing = **epoch != source.epoch && !self.actors.contains_key(epoch);
                is_missing && name == source.publisher && *line <= cue.line && has_more(epoch)
            });
            let elders = Vec::from_iter(elders.map(|it| *it.0));
            former.into_iter().try_for_each(|epoch| self.dismiss(epoch))?;
            for epoch in elders {
                self.cast(Source { epoch, ..source })?;
                thread::sleep(BETWEEN_LIVES);
            }
            self.cast(source)?;
        }
        Ok(self.actors.get_mut(&source.epoch).expect("inserted above"))
    }

    fn cast(&mut self, source: Source<'_>) -> Result<()> {
        if let Some(at) = self.ended_at.remove(source.publisher) {
            thread::sleep(BETWEEN_LIVES.saturating_sub(at.elapsed()));
        }
        let (publisher, to_load) = (self.open(source.publisher)?, self.to_load.get(&source.epoch).cloned());
        self.actors.insert(source.epoch, Actor::new(&self.config, source.publisher, publisher, to_load));
        self.set_doubt(source.epoch, Doubt::Silent, self.silent.contains(&source.epoch));
        Ok(())
    }

    /// To wait for a closing actor's port would freeze all the others. Desks with `peers` hear of any other from them.
    fn open(&mut self, name: &str) -> lineside::Result<Publisher> {
        self.leaving.retain(|thread| !thread.is_finished());
        let excess =
            (2 + self.actors.len() + self.stand_ins.len() + self.leaving.len()).saturating_sub(self.most_publishers);
        self.leaving.drain(..excess.min(self.leaving.len())).for_each(|thread| _ = thread.join());
        let taken = 1 + self.actors.len() + self.stand_ins.len() + self.leaving.len();
        if self.config.unicast_ports.is_some() || taken < self.config.publisher_ports().iter().count() {
            return Publisher::open(&self.config, name);
        }
        Publisher::with_transport(&self.config, name, open_on_each_lan(&self.config, Multicast::open)?)
    }

    /// An epoch that has ended in the recording ends as it did there.
    fn dismiss(&mut self, epoch: Epoch) -> Result<()> {
        self.lives.values_mut().for_each(|lives| lives.retain(|&it| it != epoch));
        let Some(mut actor) = self.actors.remove(&epoch) else { return Ok(()) };
        actor.release()?;
        let name = actor.name.clone();
        if self.closed.contains(&epoch) {
            self.close(actor)
        } else {
            actor.crash()
        }
        self.ended_at.insert(name, Instant::now());
        Ok(())
    }

    fn close(&mut self, actor: Actor) {
        actor.publisher.stage_stall(false);
        actor.publisher.stage_close();
        self.leaving.push(thread::spawn(|| drop(actor)));
    }

    /// The narrator shares the actors' host and bus, so its close fails if they could not send.
    pub fn finish(mut self) -> lineside::Result<()> {
        for actor in
            std::mem::take(&mut self.actors).into_values().chain(std::mem::take(&mut self.stand_ins).into_values())
        {
            // `Closed` would say that every message is accounted for.
            if actor.is_in_doubt() { actor.crash() } else { self.close(actor) }
        }
        let closed = self.narrator.close();
        self.leaving.into_iter().for_each(|thread| _ = thread.join());
        closed
    }
}

/// Returns the new limit.
fn raise_file_limit() -> nix::Result<u64> {
    let (soft, hard) = getrlimit(Resource::RLIMIT_NOFILE)?;
    let wanted = FILES_WANTED.clamp(soft, hard);
    Ok(setrlimit(Resource::RLIMIT_NOFILE, wanted, hard).map_or(soft, |()| wanted))
}

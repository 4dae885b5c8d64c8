//! Publishing a recording again, with one publisher for each recorded epoch.

use std::collections::{HashMap, HashSet};
use std::thread::{self, JoinHandle};

use anyhow::Result;
use lineside::{Config, Epoch, Event, Publisher, Source, TopicId};

use crate::picture::Picture;
use crate::recording::{self, Cue, Recorded, Recording};
use crate::state_output::{Cause, StateLine, Stream};

/// No publisher can make a subscriber lose messages or think it silent, so notices travel as messages.
const NOTICE_TOPIC: &str = "replay.notice";

pub struct Restaging {
    config: Config,
    /// The line of each epoch's last message or change.
    busy_until: HashMap<Epoch, u64>,
    /// The topics on which each epoch had state from the first. It is not complete without them.
    to_load: HashMap<Epoch, HashSet<String>>,
    picture: Picture,
    actors: HashMap<Epoch, Actor>,
    /// Messages and state are recorded side by side, so the end of an epoch may be told before the last of either.
    ending: Vec<Epoch>,
    narrator: Publisher,
    /// Closing a publisher takes a while, which the others must not wait for.
    leaving: Vec<JoinHandle<()>>,
}

struct Actor {
    name: String,
    publisher: Publisher,
    topics: HashMap<String, TopicId>,
    to_load: HashSet<String>,
}

impl Restaging {
    /// Reads the whole recording, since only what comes later tells a restart from two publishers of one name.
    pub fn prepare(config: Config, recording: Recording) -> Result<Self> {
        let (mut busy_until, mut seen) = (HashMap::new(), HashSet::new());
        let mut to_load: HashMap<_, HashSet<_>> = HashMap::new();
        // Once every pattern is complete with an epoch, any other topic of it was declared later.
        let mut unsynced = HashSet::<_>::from_iter(recording.header.patterns.clone());
        let (mut epochs, mut whole) = (HashMap::new(), HashSet::<Epoch>::new());
        recording.each(|cue, recorded| {
            match recorded {
                Recorded::Event(Event::Message(message)) => _ = busy_until.insert(message.source.epoch, cue.line),
                Recorded::State(StateLine::InStep { stream, seq }) => {
                    let epoch = stream.epoch()?;
                    busy_until.insert(epoch, cue.line);
                    epochs.insert(stream.publisher.clone(), epoch);
                    if seen.insert((epoch, stream.topic.clone())) && *seq > 0 && !whole.contains(&epoch) {
                        to_load.entry(epoch).or_default().insert(stream.topic.clone());
                    }
                }
                Recorded::State(StateLine::Unsynced { pattern }) => _ = unsynced.insert(pattern.clone()),
                Recorded::State(StateLine::Synced { pattern, .. }) => {
                    unsynced.remove(pattern);
                    whole.extend(epochs.values().filter(|_| unsynced.is_empty()));
                }
                Recorded::State(
                    StateLine::Put { stream, seq: Some(_), .. } | StateLine::Delete { stream, seq: Some(_), .. },
                ) => _ = busy_until.insert(stream.epoch()?, cue.line),
                _ => {}
            }
            Ok(true)
        })?;
        let narrator = Publisher::open(&config, &format!("replay-{}", std::process::id()))?;
        let (picture, actors, ending, leaving) = Default::default();
        Ok(Self { config, busy_until, to_load, picture, actors, ending, narrator, leaving })
    }

    pub fn play(&mut self, cue: Cue, recorded: Recorded<'_>) -> Result<()> {
        let is_notice = match recorded {
            Recorded::Event(event) => self.play_event(cue, event)?,
            Recorded::State(line) => self.play_state(cue, line)?,
        };
        let is_done = |epoch: &mut Epoch| self.busy_until.get(epoch).is_none_or(|until| *until <= cue.line);
        Vec::from_iter(self.ending.extract_if(.., is_done)).into_iter().for_each(|epoch| self.dismiss(epoch));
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
            Event::Message(message) => {
                let Actor { publisher, topics, .. } = self.actor(cue, message.source)?;
                if !topics.contains_key(message.topic) {
                    topics.insert(message.topic.into(), publisher.declare_stream(message.stream, &[message.topic])?[0]);
                }
                publisher.publish(topics[message.topic], message.payload)?;
                return Ok(false);
            }
            Event::NewEpoch(source) => _ = self.actor(cue, source)?,
            Event::Closed(source) => self.ending.push(source.epoch),
            _ => {}
        }
        Ok(true)
    }

    /// Says whether it is a notice.
    fn play_state(&mut self, cue: Cue, line: &StateLine) -> Result<bool> {
        self.picture.apply(line);
        let Some(stream) = line.stream() else { return Ok(true) };
        let epoch = stream.epoch()?;
        let loaded = self.actors.get(&epoch).and_then(|it| Some((&it.publisher, *it.topics.get(&stream.topic)?)));
        match (line, loaded) {
            (StateLine::Put { key, value, .. }, Some((actor, topic))) => _ = actor.put(topic, key, &value.bytes()?)?,
            (StateLine::Delete { key, .. }, Some((actor, topic))) => _ = actor.delete(topic, key)?,
            (StateLine::InStep { .. }, None) => self.load(cue, stream)?,
            (StateLine::Put { .. } | StateLine::Delete { .. } | StateLine::InStep { .. }, _) => {}
            (notice, _) => {
                let has_ended = matches!(notice, StateLine::OutOfDate { cause: Cause::EpochEnded, .. });
                self.ending.extend(has_ended.then_some(epoch));
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Gives an actor a topic's whole state, of which a restart recorded only the differences.
    fn load(&mut self, cue: Cue, stream: &Stream) -> Result<()> {
        let values = Vec::from_iter(self.picture.values(stream).map(|(key, value)| (key.clone(), value.bytes())));
        let actor = self.actor(cue, Source { publisher: &stream.publisher, epoch: stream.epoch()? })?;
        let topic = actor.publisher.declare_state(&stream.topic)?;
        actor.topics.insert(stream.topic.clone(), topic);
        for (key, value) in values {
            actor.publisher.put(topic, &key, &value?)?;
        }
        if actor.to_load.remove(&stream.topic) && actor.to_load.is_empty() {
            actor.publisher.mark_complete();
        }
        Ok(())
    }

    fn actor(&mut self, cue: Cue, source: Source<'_>) -> Result<&mut Actor> {
        if !self.actors.contains_key(&source.epoch) {
            let is_done = |epoch| self.busy_until.get(epoch).is_none_or(|until| *until < cue.line);
            let former = self.actors.iter().filter(|(epoch, actor)| actor.name == source.publisher && is_done(*epoch));
            former.map(|(epoch, _)| *epoch).collect::<Vec<_>>().into_iter().for_each(|epoch| self.dismiss(epoch));
            let (name, publisher) = (source.publisher.to_owned(), Publisher::open(&self.config, source.publisher)?);
            let to_load = self.to_load.get(&source.epoch).cloned().unwrap_or_default();
            if to_load.is_empty() {
                publisher.mark_complete();
            }
            self.actors.insert(source.epoch, Actor { name, publisher, topics: HashMap::new(), to_load });
        }
        Ok(self.actors.get_mut(&source.epoch).expect("inserted above"))
    }

    fn dismiss(&mut self, epoch: Epoch) {
        self.leaving.retain(|thread| !thread.is_finished());
        self.leaving.extend(self.actors.remove(&epoch).map(|actor| thread::spawn(|| drop(actor))));
    }
}

impl Drop for Restaging {
    fn drop(&mut self) {
        self.actors.keys().copied().collect::<Vec<_>>().into_iter().for_each(|epoch| self.dismiss(epoch));
        self.leaving.drain(..).for_each(|thread| _ = thread.join());
    }
}

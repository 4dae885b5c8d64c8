//! Publishing a recording again, with one publisher for each recorded epoch.

use std::collections::HashMap;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::Result;
use lineside::{Config, Epoch, Event, Publisher, Source, TopicId};

use crate::recording::{self, Recording};

/// No publisher can make a subscriber lose messages or think it silent, so notices travel as messages.
const NOTICE_TOPIC: &str = "replay.notice";

pub struct Restaging {
    config: Config,
    /// When each epoch's last message comes.
    busy_until: HashMap<Epoch, Duration>,
    actors: HashMap<Epoch, Actor>,
    narrator: Publisher,
    /// Closing a publisher takes a while, which the others must not wait for.
    leaving: Vec<JoinHandle<()>>,
}

struct Actor {
    name: String,
    publisher: Publisher,
    topics: HashMap<String, TopicId>,
}

impl Restaging {
    /// Reads the whole recording, since only what comes later tells a restart from two publishers of one name.
    pub fn prepare(config: Config, recording: Recording) -> Result<Self> {
        let mut busy_until = HashMap::new();
        recording.each(|at, event| {
            if let Event::Message(message) = event {
                busy_until.insert(message.source.epoch, at);
            }
            Ok(true)
        })?;
        let narrator = Publisher::open(&config, &format!("replay-{}", std::process::id()))?;
        Ok(Self { config, busy_until, actors: HashMap::new(), narrator, leaving: Vec::new() })
    }

    pub fn play(&mut self, at: Duration, event: Event<'_>) -> Result<()> {
        match event {
            Event::Message(message) => {
                let Actor { publisher, topics, .. } = self.actor(at, message.source)?;
                if !topics.contains_key(message.topic) {
                    topics.insert(message.topic.into(), publisher.declare_stream(message.stream, &[message.topic])?[0]);
                }
                publisher.publish(topics[message.topic], message.payload)?;
                return Ok(());
            }
            Event::NewEpoch(source) => _ = self.actor(at, source)?,
            Event::Closed(source) => self.dismiss(source.epoch),
            _ => {}
        }
        let mut line = Vec::new();
        recording::write_event(&mut line, at, event)?;
        self.narrator.publish(self.narrator.declare(NOTICE_TOPIC)?, line.trim_ascii_end())?;
        Ok(())
    }

    fn actor(&mut self, at: Duration, source: Source<'_>) -> Result<&mut Actor> {
        if !self.actors.contains_key(&source.epoch) {
            let is_done = |epoch| self.busy_until.get(epoch).is_none_or(|until| *until < at);
            let former = self.actors.iter().filter(|(epoch, actor)| actor.name == source.publisher && is_done(*epoch));
            former.map(|(epoch, _)| *epoch).collect::<Vec<_>>().into_iter().for_each(|epoch| self.dismiss(epoch));
            let (name, publisher) = (source.publisher.to_owned(), Publisher::open(&self.config, source.publisher)?);
            self.actors.insert(source.epoch, Actor { name, publisher, topics: HashMap::new() });
        }
        Ok(self.actors.get_mut(&source.epoch).expect("inserted above"))
    }

    fn dismiss(&mut self, epoch: Epoch) {
        self.leaving.retain(|thread| !thread.is_finished());
        self.leaving.extend(self.actors.remove(&epoch).map(|actor| thread::spawn(|| actor.publisher.close())));
    }
}

impl Drop for Restaging {
    fn drop(&mut self) {
        self.actors.keys().copied().collect::<Vec<_>>().into_iter().for_each(|epoch| self.dismiss(epoch));
        self.leaving.drain(..).for_each(|thread| _ = thread.join());
    }
}

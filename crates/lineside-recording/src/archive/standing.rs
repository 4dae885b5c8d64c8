//! How things stand after some lines: who is live, what is behind or silent, and the state.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::Result;
use lineside_proto::{Behind, Current, Deafness, Epoch, Event, Source};

use crate::picture::Picture;
use crate::recording::Recorded;
use crate::state_output::StateLine;

/// Names that die and are never used again would add up for ever.
const MAX_LIVES: usize = 4096;

#[derive(Default)]
pub struct Standing {
    pub(crate) picture: Picture,
    lives: BTreeMap<String, Life>,
    behind: BTreeMap<String, Duration>,
    deafness: Option<Deafness>,
}

struct Life {
    epoch: Epoch,
    is_member: bool,
    is_silent: bool,
}

impl Standing {
    #[inline]
    pub fn note(&mut self, recorded: Recorded<'_>) {
        let event = match recorded {
            Recorded::State(line) => return self.picture.apply(line),
            Recorded::Event(event) => event,
        };
        match event {
            Event::NewEpoch(it) | Event::NameConflict(it) => {
                if self.lives.len() >= MAX_LIVES {
                    self.lives.retain(|_, it| !it.is_silent);
                }
                self.lives
                    .insert(it.publisher.to_owned(), Life { epoch: it.epoch, is_member: false, is_silent: false });
            }
            Event::Closed(it) if self.life(it).is_some() => _ = self.lives.remove(it.publisher),
            Event::Silent(it) | Event::Back(it) => {
                self.life(it).into_iter().for_each(|life| life.is_silent = matches!(event, Event::Silent(_)));
            }
            Event::Behind(it) => _ = self.behind.insert(it.topic.to_owned(), it.lag),
            Event::Current(it) => _ = self.behind.remove(it.topic),
            Event::Deaf(why) => self.deafness = Some(why),
            Event::Hearing => self.deafness = None,
            _ => {}
        }
    }

    pub fn note_member(&mut self, member: Source<'_>) {
        self.life(member).into_iter().for_each(|it| it.is_member = true);
    }

    pub fn members(&self) -> impl Iterator<Item = Source<'_>> {
        self.lives.iter().filter(|it| it.1.is_member).map(|(publisher, life)| Source { publisher, epoch: life.epoch })
    }

    /// Gives lines that add up to the same.
    pub fn tell(&self, mut tell: impl FnMut(Recorded<'_>) -> Result<()>) -> Result<()> {
        let sources = || self.lives.iter().map(|(publisher, it)| (Source { publisher, epoch: it.epoch }, it.is_silent));
        sources().try_for_each(|it| tell(Recorded::Event(Event::NewEpoch(it.0))))?;
        self.picture.clone().into_lines().iter().try_for_each(|line| tell(Recorded::State(line)))?;
        let silent = sources().filter(|it| it.1).map(|it| Event::Silent(it.0));
        let behind = self.behind.iter().map(|(topic, &lag)| Event::Behind(Behind::new(topic, lag)));
        silent.chain(behind).chain(self.deafness.map(Event::Deaf)).try_for_each(|it| tell(Recorded::Event(it)))
    }

    /// Gives lines that undo it.
    pub fn take_back(self, mut tell: impl FnMut(Recorded<'_>) -> Result<()>) -> Result<()> {
        let mut removed = BTreeSet::new();
        for line in self.picture.into_lines() {
            match (line.stream(), &line) {
                (Some(it), _) if removed.insert((it.topic.clone(), it.publisher.clone())) => {
                    tell(Recorded::State(&StateLine::Removed(it.clone())))?;
                }
                (_, StateLine::Synced { pattern, .. }) => {
                    tell(Recorded::State(&StateLine::Unsynced { pattern: pattern.clone() }))?
                }
                _ => {}
            }
        }
        let silent = self.lives.iter().filter(|it| it.1.is_silent);
        let back = silent.map(|(publisher, it)| Event::Back(Source { publisher, epoch: it.epoch }));
        let current = self.behind.keys().map(|topic| Event::Current(Current::new(topic)));
        back.chain(current).chain(self.deafness.map(|_| Event::Hearing)).try_for_each(|it| tell(Recorded::Event(it)))
    }

    fn life(&mut self, source: Source<'_>) -> Option<&mut Life> {
        self.lives.get_mut(source.publisher).filter(|it| it.epoch == source.epoch)
    }
}

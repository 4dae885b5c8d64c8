//! How things stand after some lines: who is live, what is behind or silent, the state, and the doubts.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::Result;
use lineside_history::format::Time;
use lineside_proto::{Behind, Current, Deafness, Epoch, Event, Source};

use super::dates::Dates;
use crate::evidence::{Doubts, Note, is_still_wanted};
use crate::picture::Picture;
use crate::recording::{Item, Recorded};
use crate::state_output::StateLine;

/// Names that die and are never used again would add up for ever.
const MAX_LIVES: usize = 4096;

#[derive(Default)]
pub struct Standing {
    pub(crate) picture: Picture,
    /// Only a writer keeps these up.
    pub(crate) doubts: Doubts,
    /// Only a recorder keeps these. An audit log has no more than its desk was handed.
    pub(super) dates: Option<Dates>,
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
    /// For a writer.
    #[inline]
    pub(crate) fn keep_up(&mut self, now: Time, item: Item<'_>) {
        self.doubts.keep_up(now, item);
        match (item, &mut self.dates) {
            (Item::Recorded(Recorded::Event(Event::Message(_))), _) => return,
            (Item::Recorded(Recorded::State(line)), Some(dates)) => dates.note(now, line, &self.picture),
            _ => {}
        }
        self.note(item);
    }

    pub(crate) fn note(&mut self, item: Item<'_>) {
        let event = match item {
            Item::Recorded(Recorded::State(line)) => return self.picture.apply(line),
            Item::Recorded(Recorded::Event(event)) => event,
            Item::Note(Note::Unsubscribed { remaining }) => {
                return self.behind.retain(|topic, _| is_still_wanted(remaining, topic));
            }
            Item::Note(_) => return,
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
    pub(super) fn tell(&mut self, now: Time, mut tell: impl FnMut(Recorded<'_>) -> Result<()>) -> Result<()> {
        let state = match &mut self.dates {
            Some(dates) => dates.lines(now, &self.picture),
            None => self.picture.clone().into_lines(),
        };
        let sources = || self.lives.iter().map(|(publisher, it)| (Source { publisher, epoch: it.epoch }, it.is_silent));
        sources().try_for_each(|it| tell(Recorded::Event(Event::NewEpoch(it.0))))?;
        state.iter().try_for_each(|line| tell(Recorded::State(line)))?;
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

//! Which of the events of a recorder's subscriber, and the updates of its watcher, become lines.

use std::collections::HashSet;

use anyhow::Result;
use lineside_proto::Cause::PublisherGone;
use lineside_proto::member::feed_of;
use lineside_proto::{Epoch, Event, Loss, Seq, Source, TopicKind};

use crate::passed_over::PassedOver;
use crate::recording::Recorded;
use crate::state_output::{Cause, StateLine, Stream};

#[derive(Default)]
pub struct Transcript {
    passed_over: PassedOver,
    /// The epochs that have just been named, and whose names could be those of members.
    newcomers: Vec<(String, Epoch)>,
    unwritten: Vec<StateLine>,
    has_state: bool,
    /// The lives that the subscriber has met, and so gives any notice for.
    met: HashSet<(String, Epoch)>,
    /// The watcher's count of losses, and how many of them may be the cause of an update that is yet to come.
    state_losses: (u64, u64),
    /// The streams of lives that crashed, and that only the watcher has met, each with the first change that it lacks.
    crashed: Vec<(Stream, Seq)>,
}

impl Transcript {
    /// Says whether to write it as it is. Changes of state are [taken](Self::take) later, unless they were rewound to.
    pub fn note_event(&mut self, event: Event<'_>, is_rewound: bool) -> bool {
        match event {
            Event::NewEpoch(it) | Event::NameConflict(it) => {
                let life = (it.publisher.to_owned(), it.epoch);
                self.newcomers.extend(feed_of(it.publisher).map(|_| life.clone()));
                self.met.insert(life);
            }
            Event::Message(it) if it.kind != TopicKind::Plain => {
                if !is_rewound {
                    self.passed_over.note_change(it);
                }
                return false;
            }
            _ => {}
        }
        true
    }

    /// Writes the lines that say which of the epochs just named are members of feeds. No event says so, and a replay must know.
    pub fn take_members(
        &mut self,
        is_member: impl Fn(Epoch) -> bool,
        mut write: impl FnMut(Source<'_>) -> Result<()>,
    ) -> Result<()> {
        let mut members = self.newcomers.drain(..).filter(|it| is_member(it.1));
        members.try_for_each(|(publisher, epoch)| write(Source { publisher: &publisher, epoch }))
    }

    /// A watcher's updates are the same for a close and a crash, but it counts the latter. Call this before noting them.
    pub fn note_state_losses(&mut self, count: u64, has_updates: bool) {
        let (counted, unclaimed) = self.state_losses;
        self.state_losses = (count, count - counted + if has_updates { unclaimed } else { 0 });
    }

    pub fn note_update(&mut self, line: StateLine) -> Result<()> {
        self.has_state |= line.stream().is_some();
        if let StateLine::OutOfDate { stream, cause: Cause::EpochEnded } = &line
            && self.state_losses.1 > 0
            && !self.met.contains(&(stream.publisher.clone(), stream.epoch()?))
        {
            self.crashed.push((stream.clone(), Seq(self.passed_over.reached(&line) + 1)));
        }
        self.passed_over.note_update(&line)?;
        self.unwritten.push(line);
        Ok(())
    }

    /// A bus without state is not worth a `synced`, so that waits until there is some.
    pub fn take(&mut self, mut write: impl FnMut(Recorded<'_>) -> Result<()>) -> Result<()> {
        let mut lines = self.passed_over.take().into_iter().chain(self.unwritten.extract_if(.., |_| self.has_state));
        lines.try_for_each(|line| write(Recorded::State(&line)))?;
        self.crashed.drain(..).try_for_each(|(stream, next)| {
            let source = Source { publisher: &stream.publisher, epoch: stream.epoch()? };
            write(Recorded::Event(Event::Loss(Loss::new(source, &stream.topic, next, None, PublisherGone))))
        })
    }
}

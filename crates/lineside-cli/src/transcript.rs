//! Which of the events of a recorder's subscriber, and the updates of its watcher, become lines.

use std::collections::HashSet;

use anyhow::Result;
use lineside::{Change, Epoch, Event, Loss, TopicKind};

use crate::passed_over::PassedOver;
use crate::state_output::StateLine;

#[derive(Default)]
pub struct Transcript {
    passed_over: PassedOver,
    members: HashSet<Epoch>,
    unwritten: Vec<StateLine>,
    has_state: bool,
}

impl Transcript {
    /// Says whether to write it as it is. Changes of state are [taken](Self::take) later, unless they were rewound to.
    pub fn note_event(&mut self, event: Event<'_>, is_rewound: bool) -> bool {
        match event {
            // A member's changes are only copies of its feed's, and the watcher says when the feed lacks any.
            Event::Loss(it) => return it.stream == Loss::UNNAMED || !self.members.contains(&it.source.epoch),
            Event::SpareLost(it) => _ = self.members.insert(it.epoch),
            Event::Message(it) if it.kind != TopicKind::Plain => {
                let is_numbered = it.kind == TopicKind::State && Change::number_in(it.payload).is_some();
                self.members.extend(is_numbered.then_some(it.source.epoch));
                if !is_rewound {
                    self.passed_over.note_change(it);
                }
                return false;
            }
            _ => {}
        }
        true
    }

    pub fn note_update(&mut self, line: StateLine) -> Result<()> {
        self.has_state |= line.stream().is_some();
        self.passed_over.note_update(&line)?;
        self.unwritten.push(line);
        Ok(())
    }

    /// A bus without state is not worth a `synced`, so that waits until there is some.
    pub fn take(&mut self) -> impl Iterator<Item = StateLine> {
        let has_state = self.has_state;
        self.passed_over.take().into_iter().chain(self.unwritten.extract_if(.., move |_| has_state))
    }
}

//! The changes of state that a recorder's subscriber has, and its watcher does not give.
//!
//! A watcher gets what came before it was in step only as a sum, and nothing of a life that it does not follow.

use std::collections::{HashMap, VecDeque};
use std::ops::RangeInclusive;

use anyhow::Result;
use lineside::{Change, Epoch, Message, TopicKind};

use crate::state_output::StateLine;

#[derive(Default)]
pub struct PassedOver {
    streams: HashMap<Epoch, HashMap<String, Tally>>,
    lines: Vec<(Epoch, u64, StateLine)>,
}

#[derive(Default)]
struct Tally {
    /// The changes that the watcher gave, for each time that it was in step.
    given: Vec<RangeInclusive<u64>>,
    is_in_step: bool,
    /// Those that it has yet to give, unless it falls out of step first.
    ahead: VecDeque<(Epoch, u64, StateLine)>,
}

impl PassedOver {
    pub fn note_change(&mut self, message: &Message<'_>) {
        let (epoch, seq) = (message.source.epoch, message.seq.0);
        let tally = tally_of(&mut self.streams, epoch, message.topic);
        // A member's own changes are only copies of its feed's.
        if message.kind == TopicKind::State && Change::number_in(message.payload).is_none() && !tally.has_given(seq) {
            self.lines.extend(StateLine::early(message).map(|line| (epoch, seq, line)));
        }
    }

    pub fn note_update(&mut self, line: &StateLine) -> Result<()> {
        let Some(stream) = line.stream() else { return Ok(()) };
        let tally = tally_of(&mut self.streams, stream.epoch()?, &stream.topic);
        match (line, tally.given.last_mut()) {
            (StateLine::Put { seq: Some(seq), .. } | StateLine::Delete { seq: Some(seq), .. }, Some(given)) => {
                *given = *given.start()..=*seq;
                tally.ahead.pop_front_if(|it| it.1 == *seq);
            }
            (StateLine::InStep { seq, .. }, _) => {
                tally.given.push(seq + 1..=*seq);
                tally.is_in_step = true;
            }
            (StateLine::OutOfDate { .. } | StateLine::Removed(_), _) => {
                tally.is_in_step = false;
                self.lines.splice(..0, tally.ahead.drain(..));
            }
            _ => {}
        }
        Ok(())
    }

    /// To be called after the watcher's updates, which may have some of them after all.
    pub fn take(&mut self) -> Vec<StateLine> {
        let mut lines = Vec::new();
        for (epoch, seq, line) in self.lines.drain(..) {
            let tally = tally_of(&mut self.streams, epoch, &line.stream().expect("it is a change").topic);
            if tally.is_in_step && tally.given.last().is_some_and(|given| seq > *given.end()) {
                tally.ahead.push_back((epoch, seq, line));
            } else if !tally.has_given(seq) {
                lines.push(line);
            }
        }
        lines
    }
}

impl Tally {
    fn has_given(&self, seq: u64) -> bool {
        self.given.iter().rev().any(|given| given.contains(&seq))
    }
}

fn tally_of<'a>(streams: &'a mut HashMap<Epoch, HashMap<String, Tally>>, epoch: Epoch, topic: &str) -> &'a mut Tally {
    let streams = streams.entry(epoch).or_default();
    if !streams.contains_key(topic) {
        streams.insert(topic.to_owned(), Tally::default());
    }
    streams.get_mut(topic).expect("inserted above")
}

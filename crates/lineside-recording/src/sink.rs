//! Where the lines of a file or an archive go as they are read: through the choice of topics, to the judge and the visitor.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use lineside_history::format::Time;
use lineside_proto::Epoch;

use crate::TopicFilter;
use crate::evidence::{Flaw, Judge};
use crate::recording::{Cue, Hole, Item};

pub(crate) struct Sink<'a> {
    /// The time from which cues count.
    pub origin: Time,
    /// Later lines are only for the judge.
    pub until: Time,
    pub members: &'a mut BTreeMap<String, Epoch>,
    pub filter: &'a mut TopicFilter,
    pub judge: Option<&'a mut Judge>,
    /// The hole at which a replay onto a bus ends.
    pub last_hole: Option<Hole>,
    /// The visitor wants no more.
    pub is_sated: bool,
    pub visit: &'a mut dyn FnMut(Cue, Item<'_>) -> Result<bool>,
}

impl Sink<'_> {
    /// Says whether to go on.
    #[inline]
    pub fn give(&mut self, time: Time, line: u64, item: Item<'_>) -> Result<bool> {
        let is_wanted = self.filter.keeps(item);
        if let Some(judge) = &mut self.judge {
            judge.note(time, item, is_wanted);
        }
        if is_wanted { self.pass_on(time, line, None, item) } else { Ok(true) }
    }

    pub fn show_hole(&mut self, time: Time, line: u64, hole: Hole) -> Result<bool> {
        self.judge.iter_mut().filter(|_| time <= self.until).for_each(|it| it.add(Flaw::Shown));
        self.pass_on(time, line, Some(hole), Item::Recorded(Hole::notice()))
    }

    #[inline]
    fn pass_on(&mut self, time: Time, line: u64, hole: Option<Hole>, item: Item<'_>) -> Result<bool> {
        let cue = Cue { at: Duration::from_nanos(time.saturating_sub(self.origin)), line, hole };
        self.is_sated |= time <= self.until && !(self.visit)(cue, item)?;
        Ok(!self.is_sated)
    }
}

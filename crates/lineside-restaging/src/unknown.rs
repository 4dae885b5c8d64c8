//! When the recorder may have lacked topics that it did not know of, as it says by `Behind` on `>`.
//!
//! That names no publisher. Where the death of one that it knew explains it, desks get the same from that death.
//! A member's explains nothing, since members are not played.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use lineside::{Cause, Epoch, Event, Loss};
use lineside_recording::recording::Cue;

/// `Behind` on `>` comes no longer than this before the `Silent` that explains it.
const SILENT_WITHIN: Duration = Duration::from_secs(1);

/// And `Current` no longer than this after that life is given up.
const CURRENT_WITHIN: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct UnknownTopics {
    /// Of each name, the life that is silent and has not been given up, and since when.
    silent: HashMap<String, (Epoch, Duration)>,
    behind_since: Option<Cue>,
    /// Since then.
    has_had_silence: bool,
    unexplained_since: Option<Cue>,
    turns: BTreeMap<u64, bool>,
}

impl UnknownTopics {
    pub fn note(&mut self, cue: Cue, event: Event<'_>) {
        match event {
            Event::Behind(it) if it.topic == Loss::UNNAMED => {
                self.silent.retain(|_, it| cue.at <= it.1 + SILENT_WITHIN);
                (self.behind_since, self.has_had_silence) = (Some(cue), false);
            }
            Event::Current(it) if it.topic == Loss::UNNAMED => self.behind_since = None,
            Event::Silent(it) => _ = self.silent.insert(it.publisher.to_owned(), (it.epoch, cue.at)),
            Event::NewEpoch(it) => _ = self.silent.remove(it.publisher),
            Event::Back(it) => {
                if self.silent.remove(it.publisher).is_some() && self.silent.is_empty() {
                    (self.unexplained_since, self.has_had_silence) = (self.behind_since, false);
                }
            }
            Event::Closed(it) | Event::Loss(Loss { source: it, cause: Cause::PublisherGone, .. }) => {
                self.silent.retain(|_, life| life.0 != it.epoch)
            }
            _ => return,
        }
        self.has_had_silence |= !self.silent.is_empty();
        if self.behind_since.is_some() && self.silent.is_empty() {
            self.unexplained_since.get_or_insert(cue);
        } else if let Some(since) = self.unexplained_since.take() {
            let slack = if self.silent.is_empty() { CURRENT_WITHIN } else { SILENT_WITHIN };
            if !self.has_had_silence || cue.at > since.at + slack {
                self.begin_spell(since);
                self.turns.insert(cue.line, false);
            }
        }
    }

    /// For [`Script::unknown_state`](super::script::Script::unknown_state).
    pub fn finish(mut self) -> BTreeMap<u64, bool> {
        self.unexplained_since.into_iter().for_each(|since| self.begin_spell(since));
        self.turns
    }

    fn begin_spell(&mut self, since: Cue) {
        self.turns.split_off(&since.line);
        self.turns.insert(since.line, true);
    }
}

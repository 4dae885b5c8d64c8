//! When a recorded life began and ended. The recorder may have given it up and heard it again.
//!
//! A recorder is a subscriber and a watcher, whose lines are in no order against each other. The subscriber knows of
//! every life, so its word counts. The watcher's does only for a life that the subscriber never met.

use std::collections::HashSet;
use std::time::Duration;

use lineside::{Epoch, Event};
use lineside_recording::recording::Cue;

use super::step::Ending;

/// One half of a recorder that is later than this has lost messages.
const LONGEST_LAG: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Lifetime {
    /// Its first line, unless it was only named in loss notices.
    pub first: Option<Cue>,
    pub met_at: Option<u64>,
    /// It was heard beside another life of its name.
    pub is_twin: bool,
    pub has_closed: bool,
    has_open_notice: bool,
    busy_until: Cue,
    /// Since when it has not been heard, and the last line that gave it up.
    gone_since: Option<Cue>,
    given_up_at: Option<u64>,
    /// The last line at which the watcher got into step with it, and whether it has lost it since.
    followed_at: Option<u64>,
    pub has_lapsed: bool,
    /// Of a feed, those that are heard.
    members: HashSet<Epoch>,
}

impl Lifetime {
    /// It has something to do at this line.
    pub fn note_busy(&mut self, cue: Cue) {
        self.first.get_or_insert(cue);
        self.busy_until = cue;
    }

    pub fn note_heard(&mut self, cue: Cue) {
        self.note_busy(cue);
        self.met_at.get_or_insert(cue.line);
        if !self.has_closed {
            (self.gone_since, self.given_up_at) = (None, None);
        }
    }

    pub fn note_silent(&mut self, cue: Cue) {
        if self.members.is_empty() {
            self.gone_since.get_or_insert(cue);
        }
    }

    pub fn note_end(&mut self, cue: Cue, ending: Ending) {
        if self.members.is_empty() {
            self.gone_since.get_or_insert(cue);
            self.given_up_at = Some(cue.line);
            self.has_closed |= ending == Ending::Close;
        }
    }

    pub fn note_open_notice(&mut self, cue: Cue) {
        self.has_open_notice = true;
        self.note_end(cue, Ending::Crash);
    }

    /// The watcher has no line for a close, but a crash has its notice.
    pub fn closes(&self) -> bool {
        self.has_closed || (self.met_at.is_none() && !self.has_open_notice)
    }

    /// A feed ends as the last of its members did.
    pub fn note_member(&mut self, cue: Cue, event: Event<'_>) {
        match event {
            Event::NewEpoch(member) | Event::Back(member) | Event::NameConflict(member) => {
                self.members.insert(member.epoch);
                self.has_closed = false;
                self.note_heard(cue);
            }
            Event::Silent(member) if self.members.remove(&member.epoch) => self.note_silent(cue),
            Event::Closed(member) => {
                self.members.remove(&member.epoch);
                self.note_end(cue, Ending::Close);
            }
            _ => {}
        }
    }

    /// A member's successor may begin before the member is called silent.
    pub fn drop_member(&mut self, epoch: Epoch) {
        self.members.remove(&epoch);
    }

    pub fn note_followed(&mut self, cue: Cue) {
        self.note_busy(cue);
        (self.followed_at, self.has_lapsed) = (Some(cue.line), false);
        if self.met_at.is_none() && !self.has_closed {
            (self.gone_since, self.given_up_at) = (None, None);
        }
    }

    pub fn note_no_longer_followed(&mut self, cue: Cue) {
        self.has_lapsed = true;
        if self.met_at.is_none() || self.gone_since.is_some() {
            self.note_end(cue, Ending::Crash);
        }
    }

    pub fn is_given_up(&self) -> bool {
        self.has_closed || self.given_up_at > self.followed_at.filter(|_| !self.has_lapsed)
    }

    /// For a line of the watcher's.
    pub fn had_ended_by(&self, cue: Cue) -> bool {
        let is_gone = self.gone_since.is_some_and(|it| it.at <= cue.at + LONGEST_LAG);
        is_gone && self.is_given_up() && self.followed_at < Some(cue.line)
    }

    pub fn rank(&self) -> Option<u64> {
        self.met_at.or(self.first.map(|it| it.line))
    }

    /// The line after which it ends, and the highest rank of a life that may overlap it. A crash is put where the life
    /// fell silent, so that desks give it up when the recorder did.
    pub fn end(&self, next_life: Option<Cue>) -> Option<(Cue, u64)> {
        let replaced = next_life.filter(|_| !self.is_twin);
        let gone = self.gone_since.filter(|_| self.is_given_up() || replaced.is_some());
        let gone = gone.into_iter().chain(replaced).min_by_key(|it| it.line)?;
        let outlasts_rank = if self.is_twin { gone.line.max(self.rank()?) } else { self.rank()? };
        Some((std::cmp::max_by_key(gone, self.busy_until, |it| it.line), outlasts_rank))
    }
}

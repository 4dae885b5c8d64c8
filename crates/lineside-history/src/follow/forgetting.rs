//! Keeps a name's part of the book within its bounds. What is dropped never comes twice, and never goes missing in silence.

use std::time::Duration;

use lineside_proto::Instant;

use super::book::{Life, OVERLAP};
use super::outbox::Outbox;
use super::track::Track;
use super::{Limits, Peer};

/// A publisher that is unheard may only be cut off, and come back with messages that have been handed over.
pub(super) const SILENT_KEPT_FOR: Duration = Duration::from_secs(3600);

/// So many lives that seem to have crashed keep their cursors, in case they still run. Others would go on with a notice.
const CRASHED_WITH_CURSORS: usize = 2;

/// Lives that are half read are kept in this multiple of [`Limits::lives`].
const OPEN_LIVES_FACTOR: usize = 16;

/// What would be lost with a life's entry. Each kind has its own bound, so a crash loop pushes out only its like.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Worth {
    /// It was only heard, and has had its notice. If it has left anything on disk, the folder's chain leads to it.
    Blank,
    /// It marks how far a folder's chain has been read.
    Finished,
    /// It has the place from which the rest may yet be read.
    Open,
}

impl Track {
    /// The live subscriber has had everything up to `level_at` of those that it hears. Any other may yet be heard, and then gives
    /// what it has from `rewound_to` on.
    pub fn forget(&mut self, peers: &[Peer], level_at: Instant, rewound_to: Instant, limits: Limits, out: &mut Outbox) {
        let is_full = |it: &Life| it.cursors.len() > limits.cursors;
        // The events that it holds back have yet to be compared with the cursors.
        if self.author.lives.iter().any(is_full) && !self.held.is_empty() {
            self.drop_held(out);
        }
        if self.held.is_empty() {
            self.level_at = level_at;
        }
        let own = Vec::from_iter(peers.iter().filter(|it| it.is_of(&self.author)));
        let heard = Vec::from_iter(own.iter().filter(|it| it.is_heard).map(|it| it.life()));
        // An event may wait for a window to be repaired, and as long again for the application.
        let expired_by = out.now - own.iter().map(|it| it.window).max().unwrap_or_default() * 2 - OVERLAP;
        for life in &mut self.author.lives {
            let live_until = if heard.contains(&life.epoch) { self.level_at } else { rewound_to.min(self.level_at) };
            let before = (live_until - OVERLAP).max(if is_full(life) { expired_by } else { Instant::default() });
            // A visit relies on the cursors beyond the floor at which it began.
            life.forget_retired(self.author.is_feed, before, is_full(life) && self.visit.is_none());
        }
        let crashed = self.author.lives.iter_mut().rev().filter(|it| it.is_over && !it.cursors.is_empty());
        for (later, life) in crashed.enumerate() {
            if later >= CRASHED_WITH_CURSORS || out.now - life.heard_at > SILENT_KEPT_FOR {
                (life.cursors, life.has_forgotten) = (Default::default(), true);
            }
        }
        if self.author.lives.len() > limits.lives && self.visit.is_none() {
            self.forget_lives(&heard, limits.lives);
        }
    }

    fn forget_lives(&mut self, heard: &[u64], most: usize) {
        let (author, most_open) = (&mut self.author, most * OPEN_LIVES_FACTOR);
        let latest = author.latest.map(|it| it.epoch);
        let worth = |it: &Life| match it {
            _ if heard.contains(&it.epoch) || Some(it.epoch) == latest || it.is_unaccounted() => None,
            _ if it.floor.is_none() && it.cursors.is_empty() && !it.is_over => Some(Worth::Blank),
            _ if it.is_over || it.is_out_of_scope || (!it.keeps_history && it.cursors.is_empty()) => {
                Some(Worth::Finished)
            }
            _ => Some(Worth::Open),
        };
        for (kind, most) in [(Worth::Blank, most), (Worth::Finished, most), (Worth::Open, most_open)] {
            let mut excess = author.lives.iter().filter(|it| worth(it) == Some(kind)).count().saturating_sub(most);
            let is_excess = |it: &mut Life| {
                let is_excess = excess > 0 && worth(it) == Some(kind);
                excess -= usize::from(is_excess);
                is_excess
            };
            for life in author.lives.extract_if(.., is_excess).filter(|_| kind != Worth::Blank) {
                self.seen.insert(life.epoch);
                // A feed never goes back to an earlier run, and an epoch that has closed never runs again.
                author.forgotten.extend((!life.has_closed && !author.is_feed).then_some(life.epoch));
            }
        }
        author.forgotten.drain(..author.forgotten.len().saturating_sub(most_open));
    }
}

impl Life {
    /// Drops the cursors of topics that were retired `before` a time. Those beyond the floor go only if it `is_full`.
    fn forget_retired(&mut self, is_feed: bool, before: Instant, is_full: bool) {
        // Without a cursor, a retirement that has been handed over would seem to have been in the hole.
        self.hole_after.take_if(|_| is_full && !self.has_quiet_hole);
        if self.hole_after.is_some() {
            return;
        }
        let mut has_forgotten = false;
        let (mut highest, feeds_floor) = (self.forgotten_through, self.floor.filter(|_| is_feed));
        self.cursors.retain(|_, cursor| {
            let Some(retired) = cursor.retired.filter(|it| it.at < before) else { return true };
            let is_below_floor = retired.is_below_floor || Some(cursor.seq) <= feeds_floor;
            let is_needed = self.keeps_history && !is_below_floor;
            // A member that keeps a history may yet join a feed that has none.
            if !is_needed || is_full {
                highest = highest.max(cursor.seq);
            }
            has_forgotten |= !is_below_floor && (is_full || !is_needed);
            is_needed && !is_full
        });
        self.has_forgotten |= has_forgotten;
        self.forgotten_through = if is_feed { highest } else { 0 };
    }
}

//! Spells that no known publisher lived through. Only publishers can tell of a life that a desk did not hear, so one that
//! began and ended in such a spell is lost to everyone. A cut and an empty bus look the same from inside.

use std::time::Duration;

use crate::Instant;
use crate::time::ms;

/// Ten heartbeats, as for `Deaf`. A quick restart of a lone publisher leaves a shorter one.
const SHORTEST: Duration = ms(500);

/// After a cut, the first life to answer may not be the eldest.
const ELDERS_ANSWER_WITHIN: Duration = ms(300);

/// One that is heard gets longer, since it may have a crowd to answer. It could also be a recording.
const HEARD_ELDERS_ANSWER_WITHIN: Duration = ms(2500);

/// A working network brings a desk some heartbeat or greeting of a new life by this age.
const HEARD_WITHIN: Duration = ms(2000);

/// What publishers have shown of this desk's cuts, by being first heard long after their births.
#[derive(Debug, Clone, Copy, Default)]
pub struct Cuts {
    /// One was born while the desk heard nobody.
    pub has_met_life_late: bool,
    /// And no known publisher lived through the time before that.
    pub has_ended_blackout: bool,
    /// How often that has been so.
    pub blackouts: u32,
}

/// A life that has answered, by our clock.
#[derive(Debug, Clone, Copy)]
pub struct Lifetime {
    pub born_by: Instant,
    pub alive_until: Instant,
    pub answered_at: Instant,
}

#[derive(Debug, Clone)]
pub struct Blackouts {
    /// Up to this time, some known life was there or the spell has been told.
    covered_until: Instant,
    /// Of the youngest life that was met late.
    late_birth: Instant,
    pub cuts: Cuts,
    /// The same search through the time that rewinds reach, and the latest of their calls.
    rewound: Option<(Box<Self>, Instant)>,
    has_had_rewound_spell: bool,
}

impl Blackouts {
    pub fn new(now: Instant) -> Self {
        Self { covered_until: now, late_birth: now, cuts: Cuts::default(), rewound: None, has_had_rewound_spell: false }
    }

    /// A subscription that is made now reaches back to this time.
    pub fn note_rewind(&mut self, now: Instant, from: Instant) {
        let from = self.rewound.as_ref().map_or(from, |(search, _)| search.covered_until.min(from));
        self.rewound = Some((Box::new(Self::new(from)), now));
    }

    pub fn has_rewind(&self) -> bool {
        self.rewound.is_some()
    }

    /// As [`next`](Self::next), for the spells that a rewind reaches.
    pub fn next_rewound(
        &mut self,
        read_until: Instant,
        unproven_birth: Instant,
        lives: impl Iterator<Item = Lifetime> + Clone,
    ) -> Option<(Instant, Instant)> {
        let (search, called_at) = self.rewound.as_mut()?;
        let spell = search.next(read_until, unproven_birth, lives).map(|(from, until)| (from, until.min(*called_at)));
        self.rewound.take_if(|(search, called_at)| search.covered_until >= *called_at);
        spell.filter(|&(from, until)| until - from >= SHORTEST).inspect(|_| self.has_had_rewound_spell = true)
    }

    /// Whether a rewind has reached such a spell, or will have unless an older life answers.
    pub fn has_short_rewind(&self, lives: impl Iterator<Item = Lifetime> + Clone) -> bool {
        self.has_had_rewound_spell || self.clone().next_rewound(Instant::NEVER, Instant::NEVER, lives).is_some()
    }

    /// A life of this age is heard for the first time.
    pub fn meet(&mut self, came_at: Instant, uptime: Duration) {
        if uptime > HEARD_WITHIN && came_at - uptime > self.covered_until {
            (self.late_birth, self.cuts.has_met_life_late) = (self.late_birth.max(came_at - uptime), true);
        }
    }

    /// The beginning and end of the next spell that has ended, given that all has been read up to `read_until`.
    /// The eldest life that is heard, and has yet to answer, claims to have been born by `unproven_birth`.
    pub fn next(
        &mut self,
        read_until: Instant,
        unproven_birth: Instant,
        lives: impl Iterator<Item = Lifetime> + Clone,
    ) -> Option<(Instant, Instant)> {
        loop {
            let from = self.covered_until;
            let later = lives.clone().filter(|life| life.alive_until > from);
            match later.clone().filter(|life| life.born_by - from < SHORTEST).map(|life| life.alive_until).max() {
                Some(until) => self.covered_until = until,
                None => {
                    let eldest = later.min_by_key(|life| life.born_by);
                    let patience = |it: &Lifetime| {
                        if unproven_birth < it.born_by { HEARD_ELDERS_ANSWER_WITHIN } else { ELDERS_ANSWER_WITHIN }
                    };
                    self.covered_until = eldest.filter(|it| read_until - it.answered_at > patience(it))?.born_by;
                    self.cuts.has_ended_blackout |= self.late_birth > from;
                    self.cuts.blackouts += u32::from(self.late_birth > from);
                    return Some((from, self.covered_until));
                }
            }
        }
    }
}

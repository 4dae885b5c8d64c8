//! Tells the application how one epoch is doing: each change once, and before the messages that follow from it.

use super::inbox::{Happening, Inbox};

#[derive(Debug)]
pub(super) struct Narrator {
    slot: usize,
    told_of_epoch: bool,
    told_of_twin: bool,
    told_of_silence: bool,
}

/// What is true of the epoch now.
#[derive(Debug, Clone, Copy)]
pub(super) struct Facts {
    /// The application hears only of publishers that have, or have had, a topic it wants.
    pub is_wanted: bool,
    pub has_twin: bool,
    pub is_silent: bool,
}

impl Narrator {
    pub fn new(slot: usize) -> Self {
        Self { slot, told_of_epoch: false, told_of_twin: false, told_of_silence: false }
    }

    pub fn tell(&mut self, facts: Facts, inbox: &mut Inbox) {
        if !self.told_of_epoch {
            if !facts.is_wanted {
                return;
            }
            self.told_of_epoch = true;
            inbox.push(self.slot, Happening::NewEpoch);
        }
        if facts.has_twin && !self.told_of_twin {
            self.told_of_twin = true;
            inbox.push(self.slot, Happening::NameConflict);
        }
        if facts.is_silent != self.told_of_silence {
            self.told_of_silence = facts.is_silent;
            inbox.push(self.slot, if facts.is_silent { Happening::Silent } else { Happening::Back });
        }
    }

    /// The last that is said of an epoch that has been announced.
    pub fn tell_of_end(&self, happening: Happening, inbox: &mut Inbox) {
        if self.told_of_epoch {
            inbox.push(self.slot, happening);
        }
    }
}

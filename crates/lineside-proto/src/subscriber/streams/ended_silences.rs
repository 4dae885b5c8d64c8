//! The silences that are over while their notices wait in the inbox.
//!
//! Behind a backlog, such a `Silent` would be told of a publisher that has long been heard again. So it goes first, with
//! its `Back`. One that stands keeps its place after the publisher's last messages.

#[derive(Debug, Default)]
pub struct EndedSilences(Vec<Silence>);

/// Numbers of events.
#[derive(Debug)]
pub struct Silence {
    /// Other news of its epoch, which it may not pass, lies before this.
    pub follows: u64,
    pub silent: u64,
    pub back: u64,
}

impl EndedSilences {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add(&mut self, silence: Silence) {
        self.0.push(silence);
    }

    /// The numbers of the notices to move, ascending. The events before `position` have been read.
    pub fn take_due(&mut self, position: u64) -> Vec<u64> {
        self.0.retain(|it| it.back >= position);
        let is_any_due = self.0.iter().any(|it| (it.follows..=it.silent).contains(&position));
        // An earlier `Back` that still waits goes with them.
        let due = self.0.extract_if(.., |it| is_any_due && it.follows <= position);
        let mut numbers = Vec::from_iter(due.flat_map(|it| [it.silent, it.back]));
        numbers.sort_unstable();
        numbers
    }
}

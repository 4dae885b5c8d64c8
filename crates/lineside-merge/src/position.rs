//! Places in a source's log.

/// A place in a source's log. Positions are ordered by run, and then by number.
///
/// Every range in this crate leaves out its lower end, called `after`, and includes its upper end, called `through`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Position {
    /// Begins at 1, and rises whenever the source's numbers begin again or its log is rewritten.
    pub run: u64,
    /// One sequence for all of a feed's topics. No event has the number 0 or [`Position::END`].
    pub number: u64,
}

impl Position {
    /// The number that stands for the end of a run.
    pub const END: u64 = u64::MAX;

    /// Before every run.
    pub const ORIGIN: Self = Self::new(0, 0);

    /// The position with this number in this run.
    pub const fn new(run: u64, number: u64) -> Self {
        Self { run, number }
    }

    /// Before the run's first event.
    pub const fn start_of(run: u64) -> Self {
        Self::new(run, 0)
    }

    /// After the run's last event.
    pub const fn end_of(run: u64) -> Self {
        Self::new(run, Self::END)
    }
}

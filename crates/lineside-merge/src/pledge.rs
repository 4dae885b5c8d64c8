//! What a member tells subscribers about how much of its source it has read.

use std::time::Duration;

use smallvec::SmallVec;

/// A pledge has at most this many spans. A member that has had more states the latest.
pub const MAX_SPANS: usize = 8;

/// A member's first heartbeats may all come after its first messages. For this long they show that those were no backlog.
pub(crate) const FIRST_LEVEL_FOR: Duration = Duration::from_secs(1);

/// A range of numbers that a member has read without a break. It has published every event in the range.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Span {
    /// The number before the first that was read.
    pub after: u64,
    /// The last that was read. The span is empty if this equals `after`.
    pub through: u64,
}

/// The application's word that a member was level with its source. Both times are the member's uptimes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Lease {
    /// When the application last said so.
    pub level_at: Duration,
    /// From this time on, the member vouches for nothing.
    pub until: Duration,
}

/// A member's part of a heartbeat. All its numbers are in the member's run.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub struct Pledge {
    /// The member's uptime when it wrote this.
    pub uptime: Duration,
    /// In ascending order. There are none until the member has a position.
    pub spans: SmallVec<[Span; MAX_SPANS]>,
    /// The highest number that has left the member's window.
    pub expired: u64,
    /// The highest number on any topic that has left the member's catalog.
    pub forgotten: u64,
    /// Absent until the application has said that it is level, and after it has lost its source.
    pub lease: Option<Lease>,
    /// The uptime and the last number when the application first said so. It is stated for a second after that.
    pub first_level: Option<(Duration, u64)>,
    /// The member has loaded all its keyed state, so any state topic that it lacks is empty.
    pub has_whole_state: bool,
    /// The member is leaving, and will read no more. The run may go on.
    pub is_closed: bool,
}

impl Pledge {
    /// The last number that the member has read, if it has a position.
    pub fn through(&self) -> Option<u64> {
        self.spans.last().map(|span| span.through)
    }

    /// Whether a [`Ledger`](crate::Ledger) could have written these spans.
    pub fn is_well_formed(&self) -> bool {
        self.spans.len() <= MAX_SPANS
            && self.spans.iter().all(|span| span.after <= span.through)
            && self.spans.windows(2).all(|pair| pair[0].through < pair[1].after)
    }
}

/// A member's answer to the question of how far it had read at some time.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Located {
    /// The member's `through` at that time, or a little before it.
    pub through: u64,
    /// Whether the member's lease held at that time.
    pub was_level: bool,
}

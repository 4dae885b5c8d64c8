//! Where an epoch stands between its first heartbeat and its end, and when each step happened.

use std::time::Duration;

use crate::Instant;
use crate::subscriber::freshness::OverdueTimer;
use crate::subscriber::presence::{Elders, EndsRead, Standing};

/// The open notice for the topics whose names are over a window late.
#[derive(Debug, Default)]
pub(super) struct UnnamedOverdue {
    pub timer: OverdueTimer,
    pub is_told: bool,
    /// The last time that names were so late, and no subscription could want any of them.
    pub unwanted_at: Instant,
}

#[derive(Debug)]
pub(in crate::subscriber) struct Lifecycle {
    pub standing: Standing,
    pub found_at: Instant,
    /// Since when its heartbeats have come with hardly a break.
    pub steady_since: Instant,
    pub answered_at: Instant,
    pub(super) unnamed_overdue: UnnamedOverdue,
    pub(super) subscribed_at: Instant,
    /// An epoch of its name has had a wanted topic.
    pub has_wanted_namesake: bool,
    /// The same, of the subscriptions that could be owed something of it.
    pub(super) joined_at: Instant,
    /// When a rewind first reached it after its close.
    pub(super) put_off_since: Option<Instant>,
    /// Present while it waits to hear whether our own clock has stood still since this time.
    pub may_follow_freeze: Option<Instant>,
    pub elders: Elders,
    /// The uptime by which it had published its last message, once it has closed. It may still be sending that.
    pub closed_at: Option<Duration>,
    /// Once it has been unheard for a window, when to look again for streams that need an open notice.
    pub(super) leaves_open_at: Instant,
    /// Its birth by its own wall clock, once a heartbeat has given that.
    pub born_on: Option<Duration>,
    pub boot: Option<crate::wire::Boot>,
    /// The birth of the latest life of its name that closed and left without answering.
    pub name_taken_at: Instant,
    /// Present while it waits for the end of the members that had its name, or of the plain publisher that had its feed's.
    pub awaited_changeover_at: Option<Instant>,
    /// The subscriber had not been reading when its first heartbeat came.
    pub was_found_late: bool,
    pub ended_at: Instant,
    /// Once it is over, subscriptions from then on have been told nothing of it.
    pub(super) untold_since: Instant,
    /// Present while rewinds that came after its end wait for their notices.
    pub(super) forgoes_at: Option<Instant>,
    /// Present while it has missed its turn, and waits to be named exactly.
    pub(super) listed_by: Option<Instant>,
    pub ends_read: EndsRead,
}

impl Lifecycle {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            standing: Standing::Pending,
            found_at: now,
            steady_since: now,
            answered_at: now,
            unnamed_overdue: UnnamedOverdue::default(),
            subscribed_at: Instant::default(),
            has_wanted_namesake: false,
            joined_at: Instant::default(),
            put_off_since: None,
            may_follow_freeze: None,
            elders: Elders::new(now),
            closed_at: None,
            leaves_open_at: now,
            born_on: None,
            boot: None,
            name_taken_at: Instant::default(),
            awaited_changeover_at: None,
            was_found_late: false,
            ended_at: Instant::NEVER,
            untold_since: Instant::NEVER,
            forgoes_at: None,
            listed_by: None,
            ends_read: EndsRead::default(),
        }
    }

    pub fn is_over(&self) -> bool {
        matches!(self.standing, Standing::Superseded | Standing::Closed)
    }
}

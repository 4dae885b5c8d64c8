//! The names and times that all scenarios use.

use std::time::Duration;

use lineside_merge::{Config, Kind};
use lineside_oracle::{Body, Name, Scale, Tick};

pub const WINDOW: Tick = 30;
pub const PATIENCE: Tick = 8;
pub const BEHIND_AFTER: Tick = 6;
pub const SKEW: Tick = 3;
pub const LEASE: Tick = 8;
/// No current topic may lack an event of this age.
pub const STALE_AFTER: Tick = LEASE + SKEW;

/// A new subscription may take this long to become current.
pub const TIME_TO_START: Tick = 15;

/// Time passes in ticks of 40 ms.
pub fn time(tick: Tick) -> Duration {
    Duration::from_millis(40 * tick)
}

pub const NAMES: [&str; 5] = ["m.a", "m.b", "m.c", "s.a", "s.b"];

pub const SCALE: Scale = Scale {
    names: &NAMES,
    window: WINDOW,
    behind_after: BEHIND_AFTER,
    stale_after: STALE_AFTER,
    time_to_start: TIME_TO_START,
};

/// All plain messages are alike, so that their contents cannot help the merge.
pub const MESSAGE: Body = Some([0, 1]);

pub fn kind_of(name: Name) -> Kind {
    SCALE.kind_of(name)
}

pub fn matching(pattern: &str) -> impl Iterator<Item = Name> {
    SCALE.matching(pattern)
}

pub fn config() -> Config {
    Config {
        matches: |pattern, name| name.starts_with(pattern),
        window: time(WINDOW),
        patience: time(PATIENCE),
        behind_after: time(BEHIND_AFTER),
        max_skew: time(SKEW),
        owed_until: Duration::MAX,
        max_held_bytes: 1 << 20,
        max_topics: NAMES.len(),
        max_unlisted: NAMES.len(),
        max_members: 256,
        compared_events: 64,
        max_history: 4096,
        max_spans: 4096,
    }
}

//! What the controller and its judgement of loss are told of the path.

use std::time::Duration;

/// What a desk's feeds have seen in a step. Each is the most of any.
#[derive(Debug, Clone, Copy, Default)]
pub struct Signs {
    /// Of any feed, since its shadows may share the path.
    pub shadow_speed: f64,
    pub any_queue: Duration,
    /// A long queue has gone so fast that the link must now be mostly idle.
    pub has_widened: bool,
    /// Reordering has just set in, so the latest gaps were no losses (RFC 4015).
    pub is_reordered: bool,
    /// So many desks are fetching, whose speeds this one cannot see.
    pub askers: u16,
    /// How many times shorter the window is than one that leaves no hurry.
    pub haste: f64,
    /// The rest are of those that are being fetched from.
    pub is_fetching: bool,
    /// The publisher has had time to pay, and has not finished.
    pub is_unmet: bool,
    pub has_large_debt: bool,
    /// Some hole has been asked for in vain for several steps, so however small the debt, its share of the speed is too little.
    pub has_waited_long: bool,
    pub queue: Duration,
    pub round_trip: Duration,
    pub mean_wait: Duration,
    /// The round trip without a queue that it may have been measured in, or the time between rationed fetches.
    pub empty_trip: Duration,
    /// The speed that would account for what has come, and that of the shadows if the desk is on them.
    pub used: f64,
    pub carried: f64,
    /// What the publisher divides the speed by, because others are sent replays too.
    pub divisor: f64,
    /// The speed that would pay a debt in time, if its link is known to have room for that.
    pub floor: f64,
    /// The speed that would pay a debt in time. It is zero behind a link that is known to be narrow.
    pub needed: f64,
    /// The speed of desks that may share its link, and can see more of it.
    pub ceiling: Option<f64>,
}

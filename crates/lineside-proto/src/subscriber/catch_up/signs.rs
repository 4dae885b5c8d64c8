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
    /// Some publisher is in congestion mode, and has several listeners, who may share this desk's link.
    pub is_room_scarce: bool,
    /// How many times shorter the window is than one that leaves no hurry.
    pub haste: f64,
    /// The rest are of those that are being fetched from.
    pub is_fetching: bool,
    /// The publisher has had time to pay, and has not finished.
    pub is_unmet: bool,
    pub has_large_debt: bool,
    /// The bytes a second of the feeds with large debts whose lanes the desk has not left.
    pub kept_debtors_rate: f64,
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
    /// The speed that would pay a debt in time: on a path that shows no narrow link, and on one whose link has room for that.
    pub needed: f64,
    pub needed_with_room: f64,
    /// The speed of desks that may share its link, and can see more of it.
    pub ceiling: Option<f64>,
    pub own: OwnState,
}

/// What a step has shown of the desk's own sockets and core.
#[derive(Debug, Clone, Copy, Default)]
pub struct OwnState {
    /// A queue that has lasted in its sockets, and the longest that any datagram has waited there.
    pub queue: Duration,
    pub wait: Duration,
    /// It has lately had such a queue.
    pub is_short_of_time: bool,
    /// It also holds much behind gaps.
    pub is_held_up: bool,
    /// Its socket overflowed a moment ago.
    pub has_just_dropped: bool,
    /// Present if it has left some lanes: the speed at which its core has room to fetch.
    pub room: Option<f64>,
}

/// What one feed's path says of the speed at which that feed is fetched.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Leeway {
    Usual,
    /// Stalls have shown the path to have room.
    Ample,
    /// The desk cannot see a full link, and healthier desks are short of room.
    Scant,
    /// The desk has left its lanes. The debts of other feeds come first, since live data waits behind those.
    Left,
}

//! One feed's part of the desk's hold, and how large a debt it can pay without leaving the lanes.

use super::debt::{Debt, Room};

/// However quiet a feed, it may count on this part of the hold.
const LEAST_SHARE: f64 = 1.0 / 64.0;

/// A fetch may always be answered with a few packets. Those that come in order need no room.
const LEAST_BYTES: f64 = 12_000.0;

/// About how many steps the average of the lease remembers.
const STEPS: f64 = 16.0;

#[derive(Debug)]
pub struct HoldShare {
    pub bytes: f64,
    /// Paying a debt at the feed's own speed means holding as much again, and what struck one feed may have struck all.
    pub affordable_debt: f64,
    /// The lease lately, as a part of the feed.
    speed: f64,
}

impl HoldShare {
    pub fn new(hold_bytes: usize) -> Self {
        Self { bytes: hold_bytes as f64, affordable_debt: hold_bytes as f64 / 2.0, speed: 1.0 }
    }

    /// Takes the feed's share of all claims, and its lease if it is in debt.
    pub fn review(&mut self, room: &Room, share: f64, debt: Debt, lease: Option<f64>) {
        let speed = lease.map_or(1.0, |lease| (lease / debt.bytes_per_second.max(1.0)).min(1.0));
        self.speed += (speed - self.speed) / STEPS;
        self.bytes = (room.free_hold_bytes * share).max(LEAST_BYTES);
        let part_of_feeds = (debt.bytes_per_second / room.debt.bytes_per_second.max(1.0)).max(LEAST_SHARE);
        self.affordable_debt = room.free_hold_bytes / 2.0 * self.speed * part_of_feeds;
    }
}

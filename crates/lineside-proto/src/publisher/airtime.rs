//! How many repairs a lane may multicast.
//!
//! Every listener pays for a multicast repair. In a large audience somebody misses nearly every packet, so without a
//! limit the lane doubles, the busiest desks overflow, and their loss calls for more: a repair storm. Repairs are
//! therefore held to a share of the lane's own data. Past that, whoever asks is answered alone.

use crate::Instant;

/// Each data packet earns this much of a repair, and each second this many, which is what a quiet lane lives on.
const EARNED_BY_A_PACKET: f32 = 0.25;
const EARNED_IN_A_SECOND: f32 = 80.0;

/// Enough for the widest gap that a subscriber will NAK.
const MOST_SAVED: f32 = 320.0;

/// A repair that few have asked for costs this many, and leaves the reserve for losses that many share.
const PRICE_FOR_FEW: f32 = 4.0;
const RESERVE: f32 = 256.0;

#[derive(Debug, Default)]
pub(super) struct Airtime {
    spent: f32,
    reckoned_at: Instant,
}

impl Airtime {
    pub fn count_data_packet(&mut self) {
        self.spent = (self.spent - EARNED_BY_A_PACKET).max(0.0);
    }

    pub fn try_spend(&mut self, now: Instant, is_for_many: bool) -> bool {
        let elapsed = now - std::mem::replace(&mut self.reckoned_at, now);
        self.spent = (self.spent - elapsed.as_secs_f32() * EARNED_IN_A_SECOND).max(0.0);
        let (price, limit) = if is_for_many { (1.0, MOST_SAVED) } else { (PRICE_FOR_FEW, MOST_SAVED - RESERVE) };
        let can_afford = self.spent + price <= limit;
        if can_afford {
            self.spent += price;
        }
        can_afford
    }
}

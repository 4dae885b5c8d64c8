//! One token bucket for a desk's requests to all its publishers, so that lateness cannot breed load.
//!
//! When publishers are late, every desk finds so at once, and would repeat its requests and knock. Each gets a share of one
//! rate for the whole bus, and earns more by the data that it is sent. A small bus never runs short.
//! The rate falls with that of the heartbeats, since publishers that are short of cores can answer fewer requests.

use std::time::Duration;

use rand::Rng;

use crate::Instant;
use crate::time::{ms, us};

/// All desks together send one request in this time.
const BUS_INTERVAL: Duration = us(100);

/// Whatever a heartbeat says of its audience.
const LONGEST_INTERVAL: Duration = ms(125);

/// So many bytes of data earn a request, which is then about a hundredth of them.
const BYTES_FOR_ONE: usize = 16 << 10;

/// The bucket holds this many, and one for each publisher, or what is earned in the time if that is more.
const LEAST_BURST: u32 = 16;
const SAVED_FOR: Duration = ms(1000);

/// How much a request matters.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Urgency {
    /// It follows from a change at the publisher or in the application, and not from lateness. It is free.
    Owed,
    /// A repeat, or a knock.
    Needed,
    /// It only tunes or informs, and leaves half of the bucket to the rest.
    Optional,
}

#[derive(Debug, Default)]
pub struct Ration {
    interval: Duration,
    burst: Duration,
    full_at: Instant,
    bytes: usize,
}

impl Ration {
    /// The largest audience of its publishers, and the [strength](super::pulse::Pulse::strength) of each.
    pub fn share_among(&mut self, desks: u16, strengths: impl Iterator<Item = f64>) {
        let (publishers, sum) = strengths.fold((0, 0.0), |(count, sum), it| (count + 1, sum + it));
        let slowness = if publishers > 0 { f64::from(publishers) / sum } else { 1.0 };
        self.interval = (BUS_INTERVAL * desks.into()).min(LONGEST_INTERVAL).mul_f64(slowness);
        self.burst = (self.interval * (LEAST_BURST + publishers)).max(SAVED_FOR);
    }

    #[inline]
    pub fn note_datagram(&mut self, bytes: usize) {
        self.bytes = self.bytes.saturating_add(bytes);
    }

    pub fn has_room(&self, now: Instant, urgency: Urgency) -> bool {
        match urgency {
            Urgency::Owed => true,
            Urgency::Needed => self.spent(now) <= self.burst,
            Urgency::Optional => self.spent(now) <= self.burst / 2,
        }
    }

    pub fn try_spend(&mut self, now: Instant, urgency: Urgency) -> bool {
        let has_room = self.has_room(now, urgency);
        if has_room && urgency != Urgency::Owed {
            (self.full_at, self.bytes) = (now + self.spent(now) + self.interval, self.bytes % BYTES_FOR_ONE);
        }
        has_room
    }

    /// When a request that found no room should try again. Chance decides between publishers.
    pub fn next_try(&self, now: Instant, rng: &mut impl Rng) -> Instant {
        now + self.interval.max(ms(1)).mul_f32(rng.random_range(1.0..4.0))
    }

    fn spent(&self, now: Instant) -> Duration {
        let earned = u32::try_from(self.bytes / BYTES_FOR_ONE).unwrap_or(u32::MAX);
        (self.full_at - now).min(self.burst + self.interval).saturating_sub(self.interval * earned)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::subscriber::presence::pulse::Pulse;

    fn granted_in_ten_seconds(desks: u16, urgency: Urgency, bytes_each_ms: usize) -> usize {
        let mut ration = Ration::default();
        ration.share_among(desks, std::iter::repeat_n(1.0, usize::from(desks) / 25));
        let is_granted = |&millis: &u64| {
            ration.note_datagram(bytes_each_ms);
            ration.try_spend(Instant::default() + ms(millis), urgency)
        };
        (0..10_000).filter(is_granted).count()
    }

    #[test]
    fn one_of_a_thousand_desks_gets_a_burst_and_then_ten_requests_a_second() {
        assert_eq!(granted_in_ten_seconds(1000, Urgency::Needed, 0), 56 + 100);
        assert_eq!(granted_in_ten_seconds(1000, Urgency::Optional, 0), 28 + 100);
    }

    #[test]
    fn publishers_that_keep_being_held_up_are_asked_less_and_one_pause_changes_nothing() {
        let interval_after = |stops: &[u64]| {
            let (mut ration, mut pulse) = (Ration::default(), Pulse::default());
            stops.iter().for_each(|&millis| pulse.hear_beat(Some(ms(millis))));
            ration.share_among(1000, std::iter::repeat_n(pulse.strength(), 40));
            ration.interval.as_millis()
        };
        assert_eq!([interval_after(&[5000]), interval_after(&[300; 60])], [100, 599]);
    }

    #[test]
    fn a_small_bus_and_a_busy_desk_never_run_short() {
        assert_eq!(granted_in_ten_seconds(10, Urgency::Optional, 0), 10_000);
        assert_eq!(granted_in_ten_seconds(1000, Urgency::Optional, 20_000), 10_000);
    }
}

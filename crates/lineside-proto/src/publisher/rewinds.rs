//! Keeps the history that many new desks ask for at once from filling a queue.
//!
//! A `jam` is noticed only once packets are lost, and by then the desks that are starting cannot get through. History
//! can wait, so it has a rate of its own, and falls to a trickle while those who asked for it see any queue at all.

use std::net::SocketAddrV4;
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::audience::MAX_LISTENERS;
use crate::Instant;
use crate::time::ms;
use crate::wire::Strain;

/// Fewer are left to their own pace.
const FEWEST: usize = 4;

/// History gives way for this long after its subscription. A queue that lasts any longer is not of its making.
const YIELDS_FOR: Duration = ms(2000);

/// A desk's word counts for this long. One that started into a queue cannot see it, so a few of them are enough.
const COUNTS_FOR: Duration = ms(80);
const ONE_IN: usize = 5;

/// The rate starts at the feed's own. It grows in each step while it is used, and falls once for each queue.
const LEAST_START_BYTES_PER_SECOND: f64 = 64_000.0;
const STEP_INTERVAL: Duration = ms(10);
const BOLD_STEP: f64 = 1.06;
const WARY_STEP: f64 = 1.02;
const STEP_DOWN: f64 = 0.7;

/// As a part of the start.
const TRICKLE: f64 = 0.25;

/// Nothing is lost of the rate if the publisher is polled this often.
const LATE_WAKE_UP: Duration = ms(2);

#[derive(Debug, Clone, Copy)]
struct Rewinder {
    subscribed_at: Instant,
    fetched_at: Instant,
    sees_queue: bool,
}

#[derive(Debug, Default)]
pub(super) struct Rewinds {
    desks: FxHashMap<SocketAddrV4, Rewinder>,
    start: f64,
    bytes_per_second: f64,
    has_met_queue: bool,
    is_queued: bool,
    ready_at: Instant,
    stepped_at: Instant,
}

impl Rewinds {
    pub fn survey(&mut self, now: Instant, feed_bytes_per_second: f64) {
        self.desks.retain(|_, desk| now - desk.subscribed_at < YIELDS_FOR);
        self.start = feed_bytes_per_second.max(LEAST_START_BYTES_PER_SECOND);
        if self.desks.len() < FEWEST {
            (self.bytes_per_second, self.has_met_queue, self.is_queued) = (self.start, false, false);
        }
    }

    /// A desk has asked where a subscription with a rewind begins.
    pub fn begin(&mut self, now: Instant, peer: SocketAddrV4, subscribed_at: Instant) {
        if now - subscribed_at < YIELDS_FOR && self.desks.len() < MAX_LISTENERS {
            let rewinder = Rewinder { subscribed_at, fetched_at: Instant::default(), sees_queue: false };
            self.desks.entry(peer).or_insert(rewinder);
        }
    }

    /// Takes in a fetch whose oldest message was published then, and says whether it must give way.
    pub fn hear(&mut self, now: Instant, peer: SocketAddrV4, strain: Strain, published_at: Instant) -> bool {
        let are_many = self.desks.len() >= FEWEST;
        let Some(desk) = self.desks.get_mut(&peer).filter(|desk| are_many && published_at < desk.subscribed_at) else {
            return false;
        };
        (desk.fetched_at, desk.sees_queue) = (now, strain.is_queued());
        if now - self.stepped_at >= STEP_INTERVAL {
            self.step(now);
        }
        true
    }

    /// When another packet of history may go.
    pub fn ready_at(&self) -> Instant {
        self.ready_at
    }

    pub fn spend(&mut self, now: Instant, bytes: usize) {
        let bytes_per_second = if self.is_queued { self.start * TRICKLE } else { self.bytes_per_second };
        let takes = Duration::from_secs_f64(bytes as f64 / bytes_per_second);
        self.ready_at = self.ready_at.max(now - LATE_WAKE_UP) + takes;
    }

    fn step(&mut self, now: Instant) {
        let recent = || self.desks.values().filter(|desk| now - desk.fetched_at < COUNTS_FOR);
        let is_queued = recent().filter(|desk| desk.sees_queue).count() * ONE_IN >= recent().count();
        if is_queued && !self.is_queued {
            self.bytes_per_second = (self.bytes_per_second * STEP_DOWN).max(self.start);
        } else if !is_queued && self.ready_at > now {
            self.bytes_per_second *= if self.has_met_queue { WARY_STEP } else { BOLD_STEP };
        }
        self.has_met_queue |= is_queued;
        (self.is_queued, self.stepped_at) = (is_queued, now);
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    /// The bytes of history that so many desks are sent in each tenth of a second, if it is held back at all.
    fn sent(desks: u16, delay: impl Fn(usize) -> Duration) -> Vec<Option<usize>> {
        let (mut rewinds, start) = (Rewinds::default(), Instant::default() + ms(10_000));
        let peer = |number| SocketAddrV4::new(Ipv4Addr::LOCALHOST, number);
        rewinds.survey(start, 1e6);
        (0..desks).for_each(|number| rewinds.begin(start, peer(number), start));
        let tenth = |tenth: usize| {
            let mut bytes = 0;
            for now in (0..100).map(|millis| start + ms(tenth as u64 * 100 + millis)) {
                rewinds.survey(now, 1e6);
                let strain = Strain { lost_percent: 0, delay: delay(tenth) };
                if !(0..desks).all(|number| rewinds.hear(now, peer(number), strain, start - ms(1))) {
                    return None;
                }
                while rewinds.ready_at() <= now + ms(1) {
                    rewinds.spend(now, 1000);
                    bytes += 1000;
                }
            }
            Some(bytes)
        };
        (0..21).map(tenth).collect()
    }

    #[test]
    fn history_speeds_up_until_it_meets_a_queue_and_then_waits_for_that_to_drain() {
        let sent = sent(8, |tenth| if (3..20).contains(&tenth) && tenth != 5 { ms(6) } else { ms(0) });
        let [_, _, Some(before), _, Some(during), Some(after), ..] = sent[..] else { panic!("{sent:?}") };
        assert!(before > 300_000 && during < 30_000 && after > 250_000, "{sent:?}");
        assert_eq!(sent[20], None, "a queue that stays must not hold it back for good");
    }

    #[test]
    fn a_few_desks_are_not_held_back() {
        assert_eq!(sent(3, |_| ms(6))[0], None);
    }
}

//! Keeps the history that many new desks ask for at once from filling a queue.
//!
//! A `jam` is noticed only once packets are lost, and by then the desks that are starting cannot get through. History
//! can wait, so it has a rate of its own, and all but stops for those who are behind any queue at all.

use std::net::SocketAddrV4;
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::audience::MAX_LISTENERS;
use super::byte_rate::{ByteRate, LEAST_BYTES_PER_SECOND};
use crate::Instant;
use crate::time::ms;
use crate::wire::Strain;

/// Fewer are left to their own pace.
const FEWEST: usize = 12;

/// History pauses only for this long after its subscription. A queue that lasts any longer is not of its making.
const PAUSES_FOR: Duration = ms(2000);

/// After that it still keeps to the rate, or all that had been held back would go at once, until none is asked for.
const FINISHED_AFTER: Duration = ms(500);

/// A desk's word counts for this long. One that started into a queue cannot see it, so a few of them are enough.
const COUNTS_FOR: Duration = ms(80);
const FEWEST_TO_SEE: usize = 2;
const ONE_IN: usize = 5;

/// The rate is never below the feed's own. It falls once for each queue, and grows in each step while it is used,
/// unless most are behind that queue.
const START: f64 = 2.0;
const STEP_INTERVAL: Duration = ms(10);
const BOLD_STEP: f64 = 1.05;
const STEP_DOWN: f64 = 0.7;

/// It is wary until it is this far beyond where it last met a queue, which may only have been desks short of a core.
const WARY_STEP: f64 = 1.02;
const WARY_BEYOND: f64 = 1.1;

/// How a fetch for history gives way.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum History {
    /// It keeps to the rate.
    Paced,
    /// It also stops while there is a queue.
    Pausing,
}

/// What the path of a desk that fetches history is like.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Path {
    Clear,
    /// It is far away, or has been behind a queue for as long as it has known us.
    Long,
    Queued,
}

impl Path {
    pub fn of(strain: Strain, round_trip: Duration) -> Self {
        match (strain.is_queued(), round_trip > Strain::QUEUED) {
            (true, _) => Self::Queued,
            (false, true) => Self::Long,
            (false, false) => Self::Clear,
        }
    }
}

#[derive(Debug, Clone, Copy)]
struct Rewinder {
    subscribed_at: Instant,
    fetched_at: Instant,
    path: Path,
}

#[derive(Debug, Default)]
pub(super) struct Rewinds {
    desks: FxHashMap<SocketAddrV4, Rewinder>,
    are_many: bool,
    least: f64,
    rate: ByteRate,
    wary_below: f64,
    is_queued: bool,
    stepped_at: Instant,
}

impl Rewinds {
    pub fn survey(&mut self, now: Instant, feed_bytes_per_second: f64) {
        self.desks.retain(|_, desk| now - desk.subscribed_at < PAUSES_FOR || now - desk.fetched_at < FINISHED_AFTER);
        self.are_many &= !self.desks.is_empty();
        self.least = feed_bytes_per_second.max(LEAST_BYTES_PER_SECOND);
        if !self.are_many {
            (self.rate.per_second, self.wary_below, self.is_queued) = (0.0, 0.0, false);
        }
        // A young feed's rate is only just becoming known.
        let floor = if self.wary_below == 0.0 { self.least * START } else { self.least };
        self.rate.per_second = self.rate.per_second.max(floor);
    }

    /// A new desk has asked where a subscription with a rewind begins.
    pub fn begin(&mut self, now: Instant, peer: SocketAddrV4, subscribed_at: Instant) {
        if now - subscribed_at < PAUSES_FOR && self.desks.len() < MAX_LISTENERS {
            let rewinder =
                Rewinder { subscribed_at: subscribed_at.min(now), fetched_at: Instant::default(), path: Path::Clear };
            self.desks.entry(peer).or_insert(rewinder);
            self.are_many |= self.desks.len() >= FEWEST;
        }
    }

    /// If this desk's history must give way, the time at which that history ends.
    pub fn history_until(&self, peer: SocketAddrV4) -> Option<Instant> {
        self.desks.get(&peer).filter(|_| self.are_many).map(|desk| desk.subscribed_at)
    }

    /// Takes in a fetch for such history, and says whether it is to pause while there is a queue.
    pub fn hear(&mut self, now: Instant, peer: SocketAddrV4, path: Path) -> History {
        let Some(desk) = self.desks.get_mut(&peer) else { return History::Paced };
        (desk.fetched_at, desk.path) = (now, path);
        let pauses = path != Path::Clear && now - desk.subscribed_at < PAUSES_FOR;
        self.step_if_due(now);
        if pauses { History::Pausing } else { History::Paced }
    }

    /// Whether history is being fetched just now, at a rate that hangs on what desks say of a queue.
    pub fn is_probing(&self, now: Instant) -> bool {
        self.are_many && now - self.stepped_at < COUNTS_FOR
    }

    /// When another packet of history may go.
    pub fn ready_at(&self, history: History) -> Instant {
        if self.is_queued && history == History::Pausing { Instant::NEVER } else { self.rate.ready_at() }
    }

    pub fn spend(&mut self, now: Instant, bytes: usize) {
        self.rate.spend(now, bytes);
        self.step_if_due(now);
    }

    fn step_if_due(&mut self, now: Instant) {
        if now - self.stepped_at < STEP_INTERVAL {
            return;
        }
        let recent = || self.desks.values().filter(|desk| now - desk.fetched_at < COUNTS_FOR);
        let count = |path| recent().filter(|desk| desk.path == path).count();
        let seeing = count(Path::Queued);
        let is_queued = seeing >= FEWEST_TO_SEE.max(recent().count() / ONE_IN);
        if is_queued && !self.is_queued {
            self.wary_below = self.rate.per_second * WARY_BEYOND;
            self.rate.per_second = (self.rate.per_second * STEP_DOWN).max(self.least);
        } else if self.rate.ready_at() > now && (!is_queued || count(Path::Clear) > seeing) {
            self.rate.per_second *= if self.rate.per_second < self.wary_below { WARY_STEP } else { BOLD_STEP };
        }
        (self.is_queued, self.stepped_at) = (is_queued, now);
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    /// The packets of history that so many desks are sent in each tenth of a second, if it is held back at all.
    fn sent(desks: u16, path: impl Fn(u64) -> Path) -> Vec<Option<usize>> {
        let (mut rewinds, start) = (Rewinds::default(), Instant::default() + ms(10_000));
        let peer = |number| SocketAddrV4::new(Ipv4Addr::LOCALHOST, number);
        rewinds.survey(start, 1e6);
        (0..desks).for_each(|number| rewinds.begin(start, peer(number), start));
        let tenth = |tenth| {
            let mut packets = 0;
            for now in (0..100).map(|millis| start + ms(tenth * 100 + millis)) {
                rewinds.survey(now, 1e6);
                rewinds.history_until(peer(0))?;
                let history = (0..desks).fold(History::Paced, |_, number| rewinds.hear(now, peer(number), path(tenth)));
                while rewinds.ready_at(history) <= now + ms(1) {
                    rewinds.spend(now, 1000);
                    packets += 1;
                }
            }
            Some(packets)
        };
        (0..21).map(tenth).collect()
    }

    #[test]
    fn history_speeds_up_until_it_meets_a_queue_and_then_waits_for_that_to_drain() {
        let sent = sent(20, |tenth| if tenth < 3 || tenth == 5 { Path::Clear } else { Path::Queued });
        let [_, _, Some(before), _, Some(during), Some(after), ..] = sent[..] else { panic!("{sent:?}") };
        assert!(before > 300 && during == 0 && after > 250, "{sent:?}");
        assert!(sent[19] == Some(0) && sent[20] > Some(250), "a queue that stays must not stop it for good");
    }

    /// It used to stay where it began, far below the feed, so that desks which rewound fell further behind.
    #[test]
    fn the_rate_follows_a_feed_that_turns_out_to_be_busy() {
        let (mut rewinds, now) = (Rewinds::default(), Instant::default() + ms(10_000));
        rewinds.survey(now, 0.0);
        (0..20).for_each(|number| rewinds.begin(now, SocketAddrV4::new(Ipv4Addr::LOCALHOST, number), now));
        rewinds.survey(now, 1e6);
        rewinds.spend(now, 100_000);
        assert!(rewinds.ready_at(History::Paced) < now + ms(100));
    }

    #[test]
    fn a_few_desks_are_not_held_back() {
        assert_eq!(sent(11, |_| Path::Queued)[0], None);
    }
}

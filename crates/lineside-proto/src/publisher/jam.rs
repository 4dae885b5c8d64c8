//! Notices when a path that many desks share is full, and holds back what is sent to mend their losses.
//!
//! Such a path loses live data, each desk behind it asks for its own copy, and the copies keep it full. No desk can
//! cure that by asking for less, since a fair part of the room may be a few packets a second. So every request says
//! how strained its sender's path is, and when many are strained at once, they all share one `ration`.

use std::net::SocketAddrV4;
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::ration::{Finding, Level, Ration};
use super::slack::Slack;
use crate::Instant;
use crate::time::ms;
use crate::wire::Strain;

/// It takes a third of a small audience and an eighth of a large one. Fewer more likely have troubles of their own.
const FEWEST: usize = 16;
const MIDDLING: usize = 32;
const MAX_DESKS: usize = 8192;

/// A desk's word counts for this long.
const COUNTS_FOR: Duration = ms(80);

/// Holding back removes the evidence, so it goes on for this long without any.
const LASTS: Duration = ms(5000);

/// A desk that has been easy for this long while the others are strained is not behind the same link. Any
/// sooner, and it may only be the first to see a queue drain.
const CLEARED_AFTER: Duration = ms(200);

/// A queue shows itself to everyone behind it at once, as loss does not.
const CLEARED_OF_QUEUE_AFTER: Duration = COUNTS_FOR;

/// While a delay is borne, the ration stays within this multiple of the feed's rate, in case it is a queue after all.
const MOST_BEHIND_A_DELAY: f64 = 4.0;

/// Thrift costs every desk time, so it waits until a queue has stood for this long in all.
const THRIFT_AFTER: Duration = ms(400);

const OVERDRAFT: Duration = ms(20);

const STEP_INTERVAL: Duration = ms(10);

/// Loss that holding back did not ease is excused, with a margin and up to a limit, and this fades once it has gone.
const EXCUSED_MARGIN: f64 = 1.4;
const MOST_EXCUSED_PERCENT: f64 = 80.0;
const EXCUSE_FADES_IN: Duration = ms(1000);

#[derive(Debug, Clone, Copy)]
struct Word {
    at: Instant,
    strain: Strain,
    /// If the desk has since seen no sign of the jam, the jam's `full_for` when it first said so.
    easy_from: Option<Duration>,
    slack: Slack,
}

#[derive(Debug, Default)]
pub(super) struct Jam {
    /// The last word of each desk that has been strained.
    strained: FxHashMap<SocketAddrV4, Word>,
    excused_percent: f64,
    audience: usize,
    feed_bytes_per_second: f64,
    stepped_at: Instant,
    was_full_at: Instant,
    /// In all, not counting outages.
    full_for: Duration,
    narrow_until: Instant,
    /// In all, since the path last came to be narrow.
    queued_for: Duration,
    bears_delay_until: Instant,
    /// After bearing it proved a mistake.
    heeds_delay_until: Instant,
    ration: Option<Ration>,
}

impl Jam {
    pub fn survey(&mut self, now: Instant, feed_bytes_per_second: f64, audience: usize) {
        (self.feed_bytes_per_second, self.audience) = (feed_bytes_per_second, audience);
        self.ration.take_if(|_| now - self.was_full_at > LASTS && now >= self.bears_delay_until);
        self.ration.iter_mut().for_each(|ration| ration.follow_feed(feed_bytes_per_second));
        let kept_for = if self.ration.is_some() { LASTS } else { COUNTS_FOR };
        self.strained.retain(|_, word| now - word.at < kept_for);
    }

    /// Takes in what a NAK or a fetch says, and says whether it is time to ask again whom the jam `holds`.
    pub fn hear(&mut self, now: Instant, peer: SocketAddrV4, strain: Strain, is_newcomer: bool) -> bool {
        // If most desks are in the jam, a newcomer probably is too, before it can know.
        let is_suspect = is_newcomer && self.holds_most();
        let were_few = self.strained.len() < self.many();
        let cleared_after = if self.is_narrow(now) { CLEARED_OF_QUEUE_AFTER } else { CLEARED_AFTER };
        if strain.is_felt() || is_suspect {
            if self.strained.len() < MAX_DESKS || self.strained.contains_key(&peer) {
                let slack = self.strained.get(&peer).map_or_else(Slack::default, |word| word.slack);
                self.strained.insert(peer, Word { at: now, strain, easy_from: None, slack });
            }
        } else if let Some(word) = self.strained.get_mut(&peer) {
            if strain.is_queued() {
                word.easy_from = None;
            } else if self.full_for - *word.easy_from.get_or_insert(self.full_for) > cleared_after
                && now - self.was_full_at < COUNTS_FOR
            {
                self.strained.remove(&peer);
            }
        }
        // The first answers to a crowd can fill a queue within a millisecond.
        let may_begin = self.ration.is_none() && self.strained.len() >= self.many();
        let interval = if may_begin { STEP_INTERVAL / 10 } else { STEP_INTERVAL };
        let is_time = (may_begin && were_few) || now - self.stepped_at >= interval;
        if is_time {
            self.step(now);
        }
        is_time
    }

    /// Takes in the age of the oldest message that a desk fetches.
    pub fn hear_of_lag(&mut self, now: Instant, peer: SocketAddrV4, lag: Duration, window: Duration) {
        if let Some(word) = self.strained.get_mut(&peer) {
            word.slack.note(now, lag, window);
        }
    }

    /// Whether what is sent for this desk comes out of the ration.
    pub fn holds(&self, peer: SocketAddrV4) -> bool {
        self.ration.is_some() && self.strained.contains_key(&peer)
    }

    pub fn holds_most(&self) -> bool {
        self.ration.is_some() && self.strained.len() * 2 >= self.audience
    }

    /// Whether a queue has lately shown that the path has little room.
    pub fn is_narrow(&self, now: Instant) -> bool {
        now < self.narrow_until
    }

    /// Whether most desks are behind a narrow link, so that the lanes themselves should take less of it.
    pub fn calls_for_thrift(&self, now: Instant) -> bool {
        self.is_narrow(now) && self.queued_for >= THRIFT_AFTER && self.holds_most()
    }

    /// When the ration will have room for another packet. A pressing one may overdraw it, and so goes first.
    pub fn ready_at(&self, is_pressing: bool) -> Instant {
        let ready_at = self.ration.as_ref().map_or(Instant::default(), |ration| ration.rate.ready_at());
        if is_pressing { ready_at - OVERDRAFT } else { ready_at }
    }

    pub fn spend(&mut self, now: Instant, bytes: usize) {
        self.ration.iter_mut().for_each(|ration| ration.rate.spend(now, bytes));
    }

    /// Desks that are held back ask less often, so it takes fewer to show that a jam goes on.
    fn many(&self) -> usize {
        (self.audience / 3).clamp(FEWEST, MIDDLING).max(self.audience / 8) / if self.ration.is_some() { 2 } else { 1 }
    }

    /// Whether only loss counts as strain. A delay may be an unsteady path, which no ration will ease.
    fn bears_delay(&self) -> bool {
        self.stepped_at < self.bears_delay_until
    }

    /// The strain that many desks have at the least.
    fn level(&self, now: Instant) -> Level {
        let recent = self.strained.values().filter(|word| now - word.at < COUNTS_FOR);
        let mut strains: Vec<_> = recent.map(|word| word.strain).collect();
        let Some(rank) = strains.len().checked_sub(self.many()) else { return Level::default() };
        let is_queued = strains.iter().filter(|strain| strain.is_queued()).count() * 2 > strains.len();
        if self.bears_delay() {
            strains.iter_mut().for_each(|strain| *strain = strain.of_loss_alone());
        }
        Level { percent: strains.select_nth_unstable_by_key(rank, Strain::percent).1.percent().into(), is_queued }
    }

    /// Begins to bear delay if the ration is starving a desk. If it has been ample, the path is doing all that it can.
    fn reconsider_delay(&mut self, now: Instant, elapsed: Duration, level: Level) {
        self.ration.iter_mut().for_each(|ration| ration.pass(elapsed));
        let is_starving = self.ration.as_ref().is_some_and(Ration::is_meagre)
            && self.strained.values().any(|word| word.slack.is_running_out());
        if self.bears_delay() && level.is_queued && level.percent > 0.0 {
            // It was a queue after all, and now it overflows.
            (self.bears_delay_until, self.heeds_delay_until) = (now, now + LASTS);
        } else if level.is_queued && (self.bears_delay() || is_starving) && now >= self.heeds_delay_until {
            self.bears_delay_until = now + LASTS;
        }
    }

    fn step(&mut self, now: Instant) {
        let elapsed = now - std::mem::replace(&mut self.stepped_at, now);
        let level = self.level(now);
        self.reconsider_delay(now, elapsed, level);
        let surplus = (self.excused_percent - level.percent * EXCUSED_MARGIN).max(0.0);
        self.excused_percent -= surplus * elapsed.div_duration_f64(EXCUSE_FADES_IN).min(1.0);
        // Loss that was put down to chance is no excuse for a queue.
        if level.is_queued {
            self.excused_percent = 0.0;
        }
        if level.percent <= self.excused_percent {
            let most = if self.bears_delay() && level.is_queued { MOST_BEHIND_A_DELAY } else { f64::INFINITY };
            return self.ration.iter_mut().for_each(|ration| ration.raise(now, elapsed, most));
        }
        self.was_full_at = now;
        if !level.is_outage() {
            self.full_for += elapsed.min(COUNTS_FOR);
        }
        if level.is_queued {
            self.queued_for =
                if self.is_narrow(now) { self.queued_for + elapsed.min(COUNTS_FOR) } else { Duration::ZERO };
            self.narrow_until = now + LASTS;
        }
        let ration = self.ration.get_or_insert_with(|| Ration::new(now, self.feed_bytes_per_second));
        if ration.lower(now, level) == Finding::InVain && level.percent < MOST_EXCUSED_PERCENT {
            (self.ration, self.excused_percent) = (None, (level.percent * EXCUSED_MARGIN).min(MOST_EXCUSED_PERCENT));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    /// They learn of their loss from the same packet. A millisecond of answering them all used to fill a queue of 300 ms.
    #[test]
    fn a_crowd_that_asks_all_at_once_is_rationed_at_once() {
        let (mut jam, now) = (Jam::default(), Instant::default() + ms(10_000));
        let peer = |number| SocketAddrV4::new(Ipv4Addr::LOCALHOST, number);
        jam.survey(now, 1e6, 40);
        for number in 0..FEWEST as u16 {
            assert!(!jam.holds(peer(0)));
            jam.hear(now, peer(number), Strain { lost_percent: 100, delay: Duration::ZERO }, false);
        }
        assert!(jam.holds(peer(0)));
    }
}

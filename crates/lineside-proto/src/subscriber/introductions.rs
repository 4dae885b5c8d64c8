//! Decides which new publishers of a large bus a desk greets, and finds proof of the others in their heartbeats.
//!
//! A desk cannot tell at first whether it is one of a thousand. So it greets two by lot, and more with each answer, until
//! a publisher says that there is a crowd. From then on it takes quotes for proof: a heartbeat that quotes an uptime was
//! written after that uptime, which is all that the echo of a nonce shows.

use std::time::Duration;

use rand::Rng;

use super::parts::Subscriber;
use super::presence::STALE_AFTER;
use super::remote_epoch::{RemoteEpoch, Voucher};
use crate::settings::{CROWD, MANY_PUBLISHERS, OPENING, is_crowd};
use crate::time::ms;
use crate::wire::Heartbeat;
use crate::{Epoch, Instant};

/// So many hellos go before any has been answered, and no more in a crowd.
const GREETED_AT_ONCE: usize = 2;

/// Each answer that is quicker than this lets one more be under way. A slower one may be the first sign of a crowd.
const QUICK_ANSWER: Duration = ms(20);

/// A desk that is older than this has greeted its two already, so publishers that start later need a sample of their own.
const SETTLED_AFTER: Duration = ms(1000);

/// The size of that sample, if no publisher is old enough to have counted the crowd.
const SHARE_OF_UNCOUNTED: f64 = 1.0 / 16.0;

impl Subscriber {
    /// Holds back the first hellos to new publishers, and lets as many go as is safe.
    pub(super) fn pace_greetings(&mut self, now: Instant) {
        let heard = || self.active_feeds().filter(|it| !it.is_over() && !it.liveness.is_silent());
        let publishers = heard().count();
        let is_bus_large = publishers >= MANY_PUBLISHERS || heard().any(|it| it.opening().is_some());
        let proven = || heard().filter(|it| it.contact.token().is_some());
        let is_young = |it: &&RemoteEpoch| it.contact.uptime() < OPENING;
        // A young publisher has counted only those that have greeted it.
        let audience = proven().filter(|it| !is_young(it)).map(RemoteEpoch::proven_audience).max().unwrap_or(0);
        let has_crowd = is_crowd(audience, publishers) || heard().any(RemoteEpoch::has_told_of_crowd);

        let mut room = if has_crowd {
            let greeted = heard().filter(is_young).filter(|it| it.is_greeted()).count();
            if heard().any(|it| it.has_been_held_long(now)) { GREETED_AT_ONCE.saturating_sub(greeted) } else { 0 }
        } else {
            let quick = proven().filter(|it| it.contact.round_trip() < QUICK_ANSWER).count();
            let unanswered = heard().filter(|it| it.is_greeted() && it.contact.token().is_none()).count();
            (GREETED_AT_ONCE + quick).saturating_sub(unanswered)
        };
        // A publisher lays out its first map by its listeners' interests, so some of a known crowd greet it at once.
        let sampled_share = match has_crowd && now - self.desk.started_at > SETTLED_AFTER {
            true if is_crowd(audience, publishers) => f64::from(CROWD) / f64::from(audience),
            true => SHARE_OF_UNCOUNTED,
            false => 0.0,
        };
        let are_many_young = heard().filter(is_young).count() >= MANY_PUBLISHERS;
        let is_latecomer = has_crowd && !heard().any(RemoteEpoch::is_greeted);

        let (mut held, rng) = (Vec::new(), &mut self.desk.rng);
        for (slot, feed) in self.dormancy.active_mut(&mut self.feeds) {
            if feed.is_new() && is_bus_large && !rng.random_bool(sampled_share) {
                feed.hold_hello(is_latecomer);
            } else if feed.is_new() || (feed.is_held() && feed.expects_a_hello(are_many_young)) {
                feed.greet(now);
                self.timers.set(slot, feed.deadline());
            }
            held.extend(feed.is_held().then_some(slot));
        }
        while room > 0 && !held.is_empty() {
            let slot = held.swap_remove(rng.random_range(0..held.len()));
            let feed = self.feeds[slot].as_mut().expect("it has just been seen");
            feed.greet(now);
            self.timers.set(slot, feed.deadline());
            room -= 1;
        }
        self.holds_hellos = !held.is_empty();
    }

    /// What the quotes in a heartbeat prove about its sender, if that is of use.
    pub(super) fn find_voucher(&self, now: Instant, slot: usize, beat: &Heartbeat<'_>) -> Option<Voucher> {
        self.feeds[slot].as_ref().filter(|it| it.takes_vouchers(beat, &self.desk))?;
        let vouchers = beat.quotes.clone().filter_map(|quote| {
            let quoted = self.feeds[*self.slots.get(&Epoch(quote.epoch.0)).filter(|&&it| it != slot)?].as_ref()?;
            let written_after = quoted.survey.clock.earliest_time_of(quote.uptime, quote.ago)?;
            Some(Voucher { written_after, uptime: beat.uptime, round_trip: quoted.contact.round_trip() })
        });
        // One from the future shows that a clock is wrong. An old one may be of a life that has since ended.
        let is_recent = |it: &Voucher| {
            (self.desk.came_at - STALE_AFTER).max(self.desk.started_at) <= it.written_after && it.written_after <= now
        };
        vouchers.filter(is_recent).max_by_key(|it| it.written_after)
    }
}

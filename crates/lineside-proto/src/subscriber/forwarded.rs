//! Takes in the heartbeats that one publisher forwards for others, in case ours were lost.

use std::time::Duration;

use super::parts::Subscriber;
use super::presence::Awaited;
use crate::time::ms;
use crate::wire::{Forwarded, List};
use crate::{Epoch, Instant};

/// By then a new desk has heard each publisher that skips beats, unless it has lost a heartbeat.
const KNOCK_AFTER: Duration = ms(105);

/// Three of their heartbeats, and time to join their group.
const LONGEST_DISCOVERY: Duration = ms(310);

/// Others are not kept track of.
const MOST_AWAITED: usize = 64;

impl Subscriber {
    pub(super) fn awaits_a_forwarded_publisher(&self) -> bool {
        self.listened < LONGEST_DISCOVERY && self.awaited.iter().any(|it| !self.slots.contains_key(&it.epoch))
    }

    /// They came in a heartbeat of the epoch in this slot.
    pub(super) fn hear_forwarded(&mut self, now: Instant, carrier: usize, beats: List<'_, Forwarded<'_>>) {
        let is_believed = self.feeds[carrier].as_ref().is_some_and(|it| it.may_forward());
        let is_new = self.listened < LONGEST_DISCOVERY && self.peers.sources.is_empty();
        for beat in beats {
            let epoch = Epoch(beat.epoch.0);
            let Some(&slot) = self.slots.get(&epoch) else {
                if is_new && self.awaited.len() < MOST_AWAITED && self.awaited.iter().all(|it| it.epoch != epoch) {
                    let is_host = !beat.address.ip().is_multicast() && !beat.address.ip().is_broadcast();
                    self.awaited.push(Awaited { epoch, lead: is_host.then_some((beat.address, carrier)) });
                }
                continue;
            };
            if let Some(feed) = self.feeds[slot].as_mut().filter(|_| is_believed)
                && feed.handle_forwarded(now, &beat, &self.desk)
            {
                self.timers.set(slot, feed.deadline());
            }
        }
        if is_new && self.listened >= KNOCK_AFTER {
            let has_answered = |slot: usize| self.feeds[slot].as_ref().is_some_and(|it| it.may_forward());
            for awaited in self.awaited.iter_mut().filter(|it| !self.slots.contains_key(&it.epoch)) {
                if let Some((address, _)) = awaited.lead.take_if(|it| has_answered(it.1)) {
                    self.peers.knock_at(address);
                }
            }
        }
    }
}

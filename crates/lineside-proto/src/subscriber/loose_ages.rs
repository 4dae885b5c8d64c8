//! Narrows the error in the ages of an epoch that answers slowly.
//!
//! Ages err old by as long as the quickest request took. If a publisher restarts while requests wait in a queue, all of
//! its own are slow, and a subscription with a `max_age` would give up young messages.

use super::parts::Subscriber;
use crate::Instant;

impl Subscriber {
    /// The epoch in this slot has had no quick answer. It has just answered, or said which boot it belongs to.
    pub(super) fn narrow_ages(&mut self, now: Instant, slot: usize) {
        self.share_host_clock(now, slot);
        // A long path looks like a queue, so only a desk that has something to gain keeps asking.
        if let Some(feed) = self.feeds[slot].as_mut().filter(|_| self.desk.subscriptions.have_had_max_ages())
            && let Some(at) = feed.survey.clock.next_try_at(now, feed.contact.uptime())
        {
            feed.contact.try_way_back(at);
        }
    }

    /// Uses what other epochs of its host have shown of their common clock.
    fn share_host_clock(&mut self, now: Instant, slot: usize) {
        let Some(heir) = &self.feeds[slot] else { return };
        let Some((boot, address)) = heir.life.boot.zip(heir.contact.answered_from) else { return };
        let (mut clock, uptime) = (heir.survey.clock, heir.contact.uptime());
        for other in self.feeds.iter().flatten() {
            // Copies of one virtual machine can have the same boot id.
            let is_on_host = || other.contact.answered_from.is_some_and(|it| it.ip() == address.ip());
            if let Some(theirs) = other.life.boot.filter(|it| it.id == boot.id && is_on_host()) {
                clock.inherit(now, &other.survey.clock, [theirs.born_after, boot.born_after], uptime);
            }
        }
        self.feeds[slot].iter_mut().for_each(|heir| heir.survey.clock = clock);
    }
}

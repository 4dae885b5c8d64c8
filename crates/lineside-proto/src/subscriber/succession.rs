//! Decides between epochs that share a publisher's name, without trusting any wall clock.
//!
//! Epochs are random, so the only order is that of life itself: one that has answered us since another was last
//! heard came after it. If both are known to have been alive at once, the name has been used twice by mistake.

use std::time::Duration;

use super::desk::Desk;
use super::feed::{Feed, Standing};
use crate::Instant;
use crate::settings::HEARTBEAT_INTERVAL;
use crate::time::ms;

/// Three heartbeats.
const DEAD_AFTER: Duration = ms(150);

/// Ends the epochs that have been replaced and admits those that replace them. All the feeds have one name.
pub(super) fn settle(now: Instant, namesakes: &mut [&mut Feed], desk: &mut Desk) {
    namesakes.sort_by_key(|feed| feed.contact.alive_until());
    for index in 0..namesakes.len() {
        let (before, rest) = namesakes.split_at_mut(index);
        let Some((feed, after)) = rest.split_first_mut() else { return };
        let others = || before.iter().chain(after.iter()).map(|other| &**other);

        if !feed.has_twin && others().any(|other| are_twins(feed, other)) {
            feed.has_twin = true;
            if feed.standing == Standing::Current {
                feed.make_current(now, desk);
            }
        }
        let is_replaced = others().any(|other| replaces(now, other, feed));
        match feed.standing {
            Standing::Pending | Standing::Current if is_replaced => feed.end(now, desk),
            Standing::Pending if others().all(|other| may_begin_beside(feed, other)) => feed.make_current(now, desk),
            // It was only paused or cut off. No straggler could have shown this.
            Standing::Superseded if feed.contact.alive_until() > feed.ended_at => feed.make_current(now, desk),
            _ => {}
        }
    }
}

fn are_twins(a: &Feed, b: &Feed) -> bool {
    let overlap = a.contact.alive_until() > b.contact.born_by() && b.contact.alive_until() > a.contact.born_by();
    overlap && !a.is_leaving() && !b.is_leaving()
}

fn replaces(now: Instant, new: &Feed, old: &Feed) -> bool {
    // After an outage of our own, the old epoch must get a heartbeat's chance to show that it is still there.
    let had_its_chance = old.quiet >= DEAD_AFTER && now - new.found_at > HEARTBEAT_INTERVAL + ms(5);
    let is_known_twin = old.has_twin && are_twins(new, old);
    had_its_chance && !is_known_twin && new.contact.alive_until() > old.contact.heard_at()
}

fn may_begin_beside(feed: &Feed, other: &Feed) -> bool {
    let is_later = feed.contact.alive_until() > other.contact.alive_until();
    are_twins(feed, other) || if other.standing == Standing::Pending { !is_later } else { other.is_over() && is_later }
}

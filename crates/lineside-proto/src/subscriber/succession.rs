//! Decides between epochs that share a publisher's name, without trusting any wall clock.
//!
//! Epochs are random, so the only order is that of life itself, as our own clock saw it. Two epochs that were
//! certainly alive at once are twins, and run side by side. Any others take turns, and each is told whole.

use std::time::Duration;

use super::desk::Desk;
use super::feed::Feed;
use super::presence::Standing;
use crate::Instant;
use crate::settings::HEARTBEAT_INTERVAL;
use crate::time::ms;

/// Three heartbeats.
const DEAD_AFTER: Duration = ms(150);

/// Ends the epochs that have been replaced and admits those that replace them. All the feeds have one name.
pub(super) fn settle(now: Instant, namesakes: &mut [&mut Feed], desk: &mut Desk) {
    namesakes.sort_by_key(|feed| turn(feed));
    for index in 0..namesakes.len() {
        let (before, rest) = namesakes.split_at_mut(index);
        let Some((feed, after)) = rest.split_first_mut() else { return };
        // Then it was only paused or cut off. No straggler could have shown this.
        let has_revived = feed.standing == Standing::Superseded && feed.contact.alive_until() > feed.ended_at;
        if feed.is_over() && !has_revived {
            continue;
        }
        if before.iter().chain(after.iter()).any(|other| are_twins(feed, other)) {
            feed.note_twin(now, desk);
        }
        // An epoch found only after its successor has begun is never told: it would mix into that successor.
        if feed.standing != Standing::Current
            && before.iter().all(|earlier| earlier.is_over() || are_twins(feed, earlier))
            && after.iter().all(|later| later.standing == Standing::Pending || are_twins(feed, later))
        {
            feed.make_current(now, desk);
        }
        if !feed.is_over() && after.iter().any(|later| replaces(now, later, feed)) {
            feed.end(now, desk);
        }
    }
}

/// Orders epochs that are not twins. One that lingers after closing has already given up its turn. So has one that was
/// taken for dead, whatever it answers, until a heartbeat shows it to be a twin.
fn turn(feed: &Feed) -> (Instant, u64) {
    let has_given_up = feed.liveness.is_leaving() || feed.standing == Standing::Superseded;
    (if has_given_up { feed.liveness.open_until(&feed.contact) } else { feed.contact.alive_until() }, feed.epoch.0)
}

fn are_twins(a: &Feed, b: &Feed) -> bool {
    let (elder, younger) = if a.contact.born_by() <= b.contact.born_by() { (a, b) } else { (b, a) };
    elder.liveness.open_until(&elder.contact) > younger.contact.born_by()
        && younger.contact.alive_until() > elder.contact.born_by()
}

fn replaces(now: Instant, new: &Feed, old: &Feed) -> bool {
    // After an outage of our own, the old epoch must get a heartbeat's chance to show that it is still there.
    let had_its_chance = old.liveness.quiet() >= DEAD_AFTER && now - new.found_at > HEARTBEAT_INTERVAL + ms(5);
    had_its_chance && new.contact.alive_until() > old.contact.heard_at() && !are_twins(new, old)
}

//! Notices that our clock may have stood still, when no publisher from before is left to show it.
//!
//! Then all that were heard fall silent at one moment, and at that moment one is found that seems to have lived unheard
//! beside them. A network could do the same, but seldom does. So older subscriptions are owed all of that one's life.

use std::time::Duration;

use super::desk::Desk;
use super::presence::Freeze;
use super::remote_epoch::RemoteEpoch;
use crate::Instant;
use crate::time::ms;

/// A heartbeat's wait on each side of the freeze, and one more.
const ONE_MOMENT: Duration = ms(150);

/// Eight heartbeats.
const UNHEARD_FOR: Duration = ms(400);

/// The feed in this slot has just answered for the first time.
pub(super) fn suspect(slot: usize, feeds: &mut [Option<RemoteEpoch>], desk: &Desk) {
    let Some(new) = &feeds[slot] else { return };
    let born_by = new.contact.born_by();
    let beside = older(feeds, new).filter(|old| {
        let heard_until = old.contact.alive_until();
        new.life.found_at - heard_until < ONE_MOMENT
            && heard_until - born_by.max(old.life.steady_since) > UNHEARD_FOR
            && !(old.liveness.is_leaving() || old.liveness.is_silent())
    });
    let after = beside.map(|old| old.contact.heard_at()).max();
    let matters = || desk.subscriptions.spans().any(|(join, _)| (born_by..new.life.found_at).contains(&join.since));
    let after = after.filter(|_| matters());
    feeds[slot].iter_mut().for_each(|new| new.life.may_follow_freeze = after);
}

/// An older publisher that is heard again shows whether there was a freeze. If none is, there was.
pub(super) fn settle(now: Instant, feeds: &mut [Option<RemoteEpoch>], desk: &mut Desk) {
    for slot in 0..feeds.len() {
        let Some((new, after)) = feeds[slot].as_ref().and_then(|it| Some((it, it.life.may_follow_freeze?))) else {
            continue;
        };
        let is_shown = older(feeds, new).any(|old| old.contact.heard_at() >= new.life.found_at);
        if is_shown || older(feeds, new).all(|old| old.liveness.is_silent()) {
            let Some(new) = &mut feeds[slot] else { continue };
            new.life.may_follow_freeze = None;
            if !is_shown {
                let (before, length) = (new.life.found_at, new.contact.uptime_at(now));
                new.allow_for_freeze(now, Freeze { after, before, length }, desk);
            }
        }
    }
}

fn older<'a>(feeds: &'a [Option<RemoteEpoch>], new: &RemoteEpoch) -> impl Iterator<Item = &'a RemoteEpoch> {
    feeds.iter().flatten().filter(|old| old.contact.token().is_some() && old.life.answered_at < new.life.found_at)
}

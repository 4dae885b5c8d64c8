//! A plain publisher and the members of a feed may share a name, as when a feed is moved from one to the other.
//! The members together then count as one life of that name, which takes its turn by the rules of `succession`.

use rustc_hash::FxHashSet;

use super::desk::Desk;
use super::presence::Standing;
use super::remote_epoch::RemoteEpoch;
use super::succession::{are_twins, replaces, was_born_before};
use crate::{Instant, member};

/// Ends the side that the other has replaced, and makes the other wait for that. Says whether any name has both sides.
pub(super) fn settle(now: Instant, feeds: &mut [&mut RemoteEpoch], desk: &mut Desk) -> bool {
    // The merge gives the members' open notices at its next review.
    feeds.iter_mut().for_each(|it| _ = it.life.awaited_changeover_at.take_if(|at| desk.merger.has_reviewed_after(*at)));
    let open = || feeds.iter().enumerate().filter(|(_, it)| !it.is_over());
    let with_members = FxHashSet::from_iter(open().filter_map(|(_, it)| feed_of(it)));
    let is_shared = |it: &RemoteEpoch| feed_of(it).is_none() && with_members.contains(it.source().publisher);
    let names = Vec::from_iter(open().filter(|(_, it)| is_shared(it)).map(|(index, plain)| {
        let members = open().filter(|(_, it)| feed_of(it) == Some(plain.source().publisher));
        ([index], Vec::from_iter(members.map(|it| it.0)))
    }));
    for (plain, members) in &names {
        succeed(now, feeds, (plain, members), desk);
        succeed(now, feeds, (members, plain), desk);
    }
    !names.is_empty()
}

/// Whether a member that has not closed still keeps the name from this plain publisher. If it has restarted, its next life
/// has a window in which to load.
pub(super) fn keeps_name_from(now: Instant, member: &RemoteEpoch, plain: &RemoteEpoch) -> bool {
    match member.life.standing {
        Standing::Current => !replaces(now, plain, member),
        Standing::Superseded => {
            are_twins(member, plain) && plain.contact.heard_at() - member.contact.heard_at() < member.liveness.window()
        }
        Standing::Pending | Standing::Closed => false,
    }
}

fn succeed(now: Instant, feeds: &mut [&mut RemoteEpoch], (old, new): (&[usize], &[usize]), desk: &mut Desk) {
    // One that has closed ends by itself.
    let is_open = |it: &RemoteEpoch| it.life.standing == Standing::Current && !it.liveness.has_closed();
    let old = Vec::from_iter(old.iter().copied().filter(|&it| is_open(feeds[it])));
    let may_succeed = |it: &RemoteEpoch| {
        let mut topics = old.iter().flat_map(|&old| feeds[old].directory().wanted_names());
        !it.is_over() && !it.is_suspect() && topics.all(|name| it.streams().refusals.permit(name))
    };
    let new = Vec::from_iter(new.iter().copied().filter(|&it| may_succeed(feeds[it])));
    if !new.iter().any(|&it| old.iter().any(|&old| are_twins(feeds[it], feeds[old]))) {
        for &it in &new {
            if old.iter().any(|&old| was_born_before(feeds[old], feeds[it])) {
                feeds[it].life.awaited_changeover_at = Some(now);
            }
        }
    }
    let replaces_all = |&it: &usize| old.iter().all(|&old| replaces(now, feeds[it], feeds[old]));
    if new.iter().any(replaces_all) && new.iter().all(|it| feeds[*it].liveness.is_silent() || replaces_all(it)) {
        old.iter().for_each(|&it| feeds[it].end(now, desk));
    }
}

fn feed_of(feed: &RemoteEpoch) -> Option<&str> {
    feed.survey.is_merged.then(|| member::feed_of(feed.source().publisher))?
}

//! Keeps a publisher that the list refuses from taking the place of one that it lets in.

use std::hash::{BuildHasher, Hasher};

use rustc_hash::FxBuildHasher;

use super::desk::Desk;
use super::guard::Guard;
use super::presence::Standing;
use super::remote_epoch::RemoteEpoch;
use super::succession;
use crate::Instant;

/// Settles the epochs of one name by lineage: those that may publish the same of each other's topics. None succeeds one of
/// another lineage, but that the lineage with most rights succeeds all who went before it.
pub(super) fn settle(now: Instant, namesakes: &mut [&mut RemoteEpoch], desk: &mut Desk) {
    let host = |feed: &RemoteEpoch| feed.streams().refusals.pass.as_ref().map(|it| it.hosts[0]);
    if namesakes.iter().all(|it| host(it) == host(namesakes[0])) {
        namesakes.iter_mut().for_each(|it| it.admission.is_outranked = false);
        return succession::settle(now, namesakes, desk);
    }
    let verdicts = Vec::from_iter(namesakes.iter().map(|feed| {
        let topics = namesakes.iter().flat_map(|it| it.directory().wanted_names().map(move |name| (host(it), name)));
        let (mut refusals, mut hasher) = (0_usize, FxBuildHasher.build_hasher());
        for (place, _) in
            topics.enumerate().filter(|(_, (of, name))| *of != host(feed) && !feed.streams().refusals.permit(name))
        {
            refusals += 1;
            hasher.write_usize(place);
        }
        (refusals, hasher.finish())
    }));
    let fewest = verdicts.iter().map(|it| it.0).min();
    let mut ranked = Vec::from_iter(verdicts.into_iter().zip(namesakes));
    ranked.iter_mut().for_each(|(verdict, feed)| feed.admission.is_outranked = Some(verdict.0) > fewest);
    for index in 0..ranked.len() {
        let feed = &ranked[index].1;
        let mut rightful = ranked.iter().filter(|it| feed.admission.is_outranked && !it.1.admission.is_outranked);
        if let Some(&(lineage, _)) = rightful.clone().find(|it| succession::precedes(feed, it.1)) {
            ranked[index].0 = lineage;
        } else if !feed.is_over() && rightful.any(|it| succession::has_survived(now, it.1, feed)) {
            ranked[index].1.end(now, desk);
        }
    }
    ranked.sort_by_key(|it| it.0);
    for lineage in ranked.chunk_by_mut(|a, b| a.0 == b.0) {
        succession::settle(now, &mut Vec::from_iter(lineage.iter_mut().map(|it| &mut **it.1)), desk);
    }
}

/// A topic that was taken from an epoch stays behind until that or a refused successor closes, or one that may publish it
/// has it, or the list lets in an epoch that has been replaced meanwhile.
pub(super) fn review_unfed(guard: &mut Guard, feeds: &[Option<RemoteEpoch>]) {
    if guard.unfed.is_empty() {
        return;
    }
    let may_be_fed = std::mem::take(&mut guard.may_be_fed);
    for feed in feeds.iter().flatten() {
        if feed.life.standing == Standing::Closed && feed.admission.offends {
            let is_replaced = |it: &&RemoteEpoch| {
                it.name_hash == feed.name_hash
                    && it.life.standing == Standing::Superseded
                    && it.life.ended_at <= feed.life.ended_at
            };
            let lives = Vec::from_iter(feeds.iter().flatten().filter(is_replaced).chain([feed]).map(|it| it.epoch));
            guard.unfed.retain(|_, (epoch, _)| !lives.contains(epoch));
        } else if may_be_fed && !feed.is_over() {
            feed.directory().wanted_names().for_each(|name| _ = guard.unfed.remove(name));
        }
    }
}

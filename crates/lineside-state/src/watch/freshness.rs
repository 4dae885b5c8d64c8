//! Whether a stream is within `behind_after` of the present, and telling the application so.

use std::time::Duration;

use lineside_proto::{Instant, Subscriber};

use super::parts::{IDLE_REVIEWS, Watches};
use super::stream::Stream;
use super::update::Pace;
use super::view::Standing;

impl Watches {
    /// Puts any `Stale` or `Fresh` that is due before the updates that are waiting. Call it after giving it events, and
    /// every few milliseconds while the application works through updates, after consuming those that it has seen.
    pub fn check_freshness(&mut self, now: Instant, subscriber: &Subscriber) {
        if now >= self.check_freshness_at && self.pace == Pace::Every {
            self.tell_freshness(now, subscriber);
        }
    }

    /// The time until which the updates that wait, but for the first so many, can be read with no `Stale` before them.
    /// Ask again then. If it is not after `now`, [check](Self::check_freshness) before reading on.
    pub fn freshness_holds_until(&self, now: Instant, subscriber: &Subscriber, taken: usize) -> Instant {
        // Nothing waits at this pace, and only `gather` judges freshness.
        if self.pace == Pace::Latest {
            return now + IDLE_REVIEWS;
        }
        if now < self.check_freshness_at {
            return self.check_freshness_at;
        }
        let position = self.outbox.position_after(taken);
        let is_shown =
            |it: &Stream| it.replica.version().is_some() && it.views.iter().any(|it| it.seems_fresh(position));
        let fresh = self.table.streams.iter().filter(|(_, it)| is_shown(it));
        let times =
            fresh.filter_map(|(slot, it)| stale_from(now, subscriber, it, self.outbox.published_at(slot, position)));
        times.fold(now + IDLE_REVIEWS, Instant::min)
    }

    /// The notices that wait are judged afresh, so each stream has at most one, and it is true when it is read.
    pub(super) fn tell_freshness(&mut self, now: Instant, subscriber: &Subscriber) {
        (self.check_freshness_at, self.behind_after) = (now + IDLE_REVIEWS, subscriber.behind_after());
        self.oldest_waiting = self.outbox.review_ages();
        for ((watch, slot, _), was_stale) in self.outbox.withdraw_urgent() {
            let views = self.table.streams[slot].views.iter_mut();
            views.filter(|it| it.watch == watch).for_each(|view| view.take_back(was_stale));
        }
        let is_late = self.oldest_waiting.is_some_and(|at| now - at >= self.behind_after);
        // Each look goes through every stream, and one for each that turned stale would keep a late application so for good.
        let soon = if is_late { self.check_freshness_at } else { now };
        for (slot, stream) in &mut self.table.streams {
            let published_at = self.outbox.published_at(slot, self.outbox.position_after(0));
            let Some(at) = stale_from(now, subscriber, stream, published_at) else { continue };
            stream.tell_freshness(slot, at <= soon, &mut self.outbox);
            self.check_freshness_at = self.check_freshness_at.min(if at > soon { at } else { Instant::NEVER });
        }
        self.outbox.settle_urgent();
    }
}

pub(super) fn is_live(now: Instant, subscriber: &Subscriber, stream: &Stream) -> bool {
    stream.is_in_step() && is_fresh(now, subscriber, stream)
}

/// When a stream is stale at the latest, given the date of its first update that waits: the subscriber counts that as handed over.
/// Of one that has been removed, there is something to say only while updates wait.
fn stale_from(
    now: Instant,
    subscriber: &Subscriber,
    stream: &Stream,
    published_at: Option<Instant>,
) -> Option<Instant> {
    let of_updates = published_at.map(|at| at + subscriber.behind_after());
    if stream.standing == Standing::Removed {
        return of_updates;
    }
    Some(if is_fresh(now, subscriber, stream) { of_updates.unwrap_or(Instant::NEVER) } else { now })
}

pub(super) fn is_fresh(now: Instant, subscriber: &Subscriber, stream: &Stream) -> bool {
    if now < stream.doubted_until || stream.merged.is_some_and(|it| it.is_disputed) {
        return false;
    }
    let Some((epoch, topic)) = stream.source else {
        return lag_of(now, subscriber, stream).is_some_and(|lag| lag < subscriber.behind_after());
    };
    // A change from between two watches is owed to neither, so its absence is no lag. The next review ends the step.
    let lacks_change = |(_, seq)| stream.is_in_step() && subscriber.has_dropped_after(epoch, topic, seq);
    subscriber.freshness_of(now, epoch, topic).is_some_and(|it| !it.is_behind)
        && !stream.replica.version().is_some_and(lacks_change)
}

/// There is none once its publisher has ended.
pub(super) fn lag_of(now: Instant, subscriber: &Subscriber, stream: &Stream) -> Option<Duration> {
    if let Some((epoch, topic)) = stream.source {
        return Some(subscriber.freshness_of(now, epoch, topic)?.lag);
    }
    let merged = stream.merged.filter(|_| !stream.has_last_state)?;
    let feed = subscriber.merged_feeds().find(|it| it.source().publisher == stream.publisher)?;
    // The merge's cursor may be beyond events that have yet to be taken.
    let cursor = feed.cursor(merged.topic).filter(|_| subscriber.events(now).len() == 0);
    feed.lag_at(now, cursor.unwrap_or(merged.reached))
}

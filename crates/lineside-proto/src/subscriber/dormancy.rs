//! The epochs that regular work leaves out, since they are long dead and only a datagram or a subscription can change them.
//!
//! One pass a second still takes them in, for their knocks and to forget them.

use std::time::Duration;

use super::presence::Listened;
use super::remote_epoch::RemoteEpoch;
use crate::Instant;

const PASS_INTERVAL: Duration = Duration::from_secs(1);

/// For how long the desk has been running, and for how long it has read all that came.
type Totals = [Duration; 2];

#[derive(Debug, Default)]
pub(super) struct Dormancy {
    /// By slot, and apart from the feeds, so that passing over one touches none of its memory.
    is_dormant: Vec<bool>,
    /// For a feed that may have been left out: the totals at its last review.
    reviewed: Vec<Option<Totals>>,
    totals: Totals,
    /// The worst lag of their topics, and when they had it.
    worst_lag: Option<(Duration, Instant)>,
    pass_at: Instant,
}

impl Dormancy {
    pub fn has(&self, slot: usize) -> bool {
        self.is_dormant.get(slot) == Some(&true)
    }

    /// All the other feeds.
    pub fn active<'a>(&'a self, feeds: &'a [Option<RemoteEpoch>]) -> impl Iterator<Item = &'a RemoteEpoch> + Clone {
        feeds.iter().enumerate().filter(|it| !self.has(it.0)).filter_map(|it| it.1.as_ref())
    }

    /// The same, each with its slot.
    pub fn active_mut<'a>(
        &self,
        feeds: &'a mut [Option<RemoteEpoch>],
    ) -> impl Iterator<Item = (usize, &'a mut RemoteEpoch)> {
        feeds.iter_mut().enumerate().filter(|it| !self.has(it.0)).filter_map(|(slot, it)| Some((slot, it.as_mut()?)))
    }

    pub fn worst_lag(&self, now: Instant) -> Option<Duration> {
        self.worst_lag.map(|(lag, at)| lag.saturating_add(now - at))
    }

    /// A datagram has come for this slot. The time for which it was left out is not held against it.
    #[inline]
    pub fn wake(&mut self, slot: usize) {
        if self.reviewed.get_mut(slot).and_then(Option::take).is_some() {
            self.is_dormant[slot] = false;
        }
    }

    pub fn wake_all(&mut self) {
        self.is_dormant.fill(false);
        self.worst_lag = None;
    }

    pub fn begin_review(&mut self, now: Instant, listened: Duration, read: Listened) {
        self.totals = [self.totals[0] + listened, self.totals[1] + read.length];
        if now >= self.pass_at {
            self.pass_at = now + PASS_INTERVAL;
            self.wake_all();
        }
    }

    /// Turns the times since the desk's last review into those since one feed's.
    pub fn since_review_of(&mut self, slot: usize, listened: Duration, read: Listened) -> (Duration, Listened) {
        let Some(then) = self.reviewed.get_mut(slot).and_then(Option::take) else { return (listened, read) };
        (self.totals[0] - then[0], Listened { length: self.totals[1] - then[1], ..read })
    }

    pub fn end_review(&mut self, now: Instant, feeds: &[Option<RemoteEpoch>]) {
        self.is_dormant.resize(feeds.len(), false);
        self.reviewed.resize(feeds.len(), None);
        for (slot, feed) in feeds.iter().enumerate() {
            if !self.is_dormant[slot]
                && let Some(feed) = feed.as_ref().filter(|it| it.may_lie_dormant(now))
            {
                self.is_dormant[slot] = true;
                self.reviewed[slot].get_or_insert(self.totals);
                self.worst_lag = self.worst_lag(now).max(feed.survey.pinned_lag(now)).map(|lag| (lag, now));
            }
        }
    }
}

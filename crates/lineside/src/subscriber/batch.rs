//! The events of one poll. Freshness is judged here, where the application takes each.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use lineside_proto::{Event, Instant, Lent};

use super::standby::Shared;
use super::stride::Stride;
use crate::clock;

/// An application that is too slow gets longer batches each time, and draws nothing, not even `Behind`, until one ends.
/// A watcher also asks for snapshots only between batches.
pub(crate) const LONGEST_BATCH: Duration = Duration::from_secs(1);

/// The events of one [`Subscriber::poll`](crate::Subscriber::poll), borrowed until the next call. That call has whatever
/// was left unread.
///
/// If the application is slow over it, `Behind` is put in before the first message that is too old. The batch ends
/// once it has been read for a second, so that the application's loop goes round. It also ends if the rest has waited for
/// longer than a window, and the next then has loss notices.
#[must_use = "events that are not read stay queued"]
pub struct Batch<'a> {
    pub(super) lent: Lent<'a>,
    pub(super) shared: &'a Shared,
    /// How many more the caller will take.
    pub(super) room: usize,
    /// The notices that overtake: how many waited at the last look, and how many more may come once the rest has been read.
    pub(super) notices: usize,
    pub(super) own_notices: usize,
    /// Notices aside.
    pub(super) taken: usize,
    pub(super) returns: &'a mut Returns,
    pub(super) stride: &'a mut Stride,
    /// No topic can fall behind before this.
    pub(super) holds_until: Instant,
    /// Never, until the first event is taken.
    pub(super) ends_at: Instant,
}

/// What the next poll must know of a batch that was taken whole.
#[derive(Default)]
pub(super) struct Returns {
    /// How many events a binding has copied, and not given back. Notices aside.
    pub(super) copied: usize,
    pub(super) unread_notices: usize,
}

impl<'a> Batch<'a> {
    /// The same events, with every age, and freshness, as of this call. It spares a reading of the clock for each message.
    ///
    /// No `Behind` can follow among these, so there are only as many as the application has shown that it can take in time,
    /// and at first one. The rest stays queued. Messages that are too old already have had their `Behind`, and are never
    /// held back.
    pub fn all_at_once(self) -> impl ExactSizeIterator<Item = Event<'a>> {
        let now = clock::now();
        let most = self.lent.before_young(now, self.stride.limit(), self.stride.behind_after);
        let mark = move |batch: &mut Self| {
            batch.shared.taken.store(batch.taken, Relaxed);
            batch.stride.note_batch(now, batch.taken);
        };
        self.whole(now, most, mark).0
    }

    /// For bindings, which copy a batch and hand it over piece by piece. What they copy counts as read at the next poll,
    /// but for what they [give back](crate::Subscriber::give_back). They must do that after the time that is returned.
    #[doc(hidden)]
    pub fn to_copy(self) -> (impl ExactSizeIterator<Item = Event<'a>>, Duration) {
        self.whole(clock::now(), usize::MAX, |batch| batch.returns.copied = batch.taken)
    }

    /// Whether no events are left.
    pub fn is_empty(&self) -> bool {
        self.room == 0 || self.lent.left() + self.notices.min(self.own_notices) == 0
    }

    /// The thread may withdraw a notice at any moment, so those are taken before their number is given.
    fn whole(
        mut self,
        now: Instant,
        most: usize,
        mark: impl Fn(&mut Self),
    ) -> (impl ExactSizeIterator<Item = Event<'a>>, Duration) {
        let notices = Vec::from_iter(std::iter::from_fn(|| self.next_notice(now)));
        let (len, time) = (notices.len() + self.room.min(self.lent.left()).min(most), self.holds_until - now);
        let mut notices = notices.into_iter();
        self.returns.unread_notices = notices.len();
        let next = move |_| {
            let notice = notices.next();
            self.returns.unread_notices = notices.len();
            notice.unwrap_or_else(|| {
                self.taken += 1;
                mark(&mut self);
                self.lent.next_at(now).expect("it was counted")
            })
        };
        ((0..len).map(next), time)
    }

    #[inline]
    fn next_notice(&mut self, now: Instant) -> Option<Event<'a>> {
        if (self.notices > 0 || now >= self.holds_until) && !self.is_empty() { self.judge(now) } else { None }
    }

    /// Judges freshness on what has been read so far, and takes the first notice.
    #[cold]
    fn judge(&mut self, now: Instant) -> Option<Event<'a>> {
        let Ok(mut engine) = self.shared.lock() else {
            self.room = 0;
            return None;
        };
        engine.protocol.check_freshness(now);
        engine.update_page(now);
        let notice = engine.protocol.take_notice(&mut self.lent);
        (self.notices, self.holds_until) = (engine.protocol.notices(), engine.protocol.freshness_holds_until());
        if notice.is_some() {
            (self.room, self.own_notices) = (self.room - 1, self.own_notices.saturating_sub(1));
        } else if self.taken > 0 && engine.protocol.has_overdue_events(now) {
            self.room = 0;
        }
        notice
    }
}

impl<'a> Iterator for Batch<'a> {
    type Item = Event<'a>;

    #[inline]
    fn next(&mut self) -> Option<Event<'a>> {
        if self.is_empty() {
            return None;
        }
        let now = clock::now();
        if let Some(notice) = self.next_notice(now) {
            return Some(notice);
        }
        if self.taken == 0 {
            self.ends_at = now + LONGEST_BATCH;
        } else if now >= self.ends_at {
            self.room = 0;
        }
        self.room = self.room.checked_sub(1)?;
        let event = self.lent.next_at(now)?;
        self.taken += 1;
        self.shared.taken.store(self.taken, Relaxed);
        Some(event)
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        (0, Some(self.room))
    }
}

//! The events of one poll. Freshness is judged here, where the application takes each.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use lineside_proto::{Cause, Event, Instant, Lent, Loss, Message};

use super::standby::Shared;
use crate::Moment;
use crate::audit::Audit;
use crate::clock::AgeClock;

/// An application that is too slow gets longer batches each time, and draws nothing, not even `Behind`, until one ends.
/// A watcher also asks for snapshots only between batches.
pub(crate) const LONGEST_BATCH: Duration = Duration::from_secs(1);

/// How long a batch lasts while the protocol needs short ones. The application has spent `pause` since the last was cut off,
/// and such pauses must not take much of its time.
pub(super) fn short_batch(behind_after: Duration, pause: Duration) -> Duration {
    (behind_after / 8).max(pause * 4).min(LONGEST_BATCH)
}

/// The events of one [`Subscriber::poll`](crate::Subscriber::poll), borrowed until the next call. That call has whatever
/// was left unread.
///
/// If the application is slow over it, `Behind` is put in before the first message that is too old. The batch ends
/// once it has been read for a second, so that the application's loop goes round, or sooner while hundreds of quiet topics
/// catch up. It also ends if the rest has waited for longer than a window, and the next then has loss notices.
#[must_use = "events that are not read stay queued"]
pub struct Batch<'a> {
    pub(super) lent: Lent<'a>,
    pub(super) shared: &'a Shared,
    pub(super) progress: &'a mut Progress,
    pub(super) audit: Option<&'a Audit>,
}

/// How far the last poll's events have been read. It outlasts a `Batch`, since other languages take each in a call of its own.
#[derive(Default)]
pub(super) struct Progress {
    /// How many more the caller will take.
    pub(super) room: usize,
    /// The notices that overtake: how many waited at the last look, and how many more may come once the rest has been read.
    pub(super) notices: usize,
    pub(super) own_notices: usize,
    /// Those that were drawn all at once, and go back if they stay unread.
    pub(super) unread_notices: usize,
    /// Notices aside: how many have been taken, and how many of those the loan has passed.
    pub(super) taken: usize,
    pub(super) passed: usize,
    /// No topic can fall behind before this.
    pub(super) holds_until: Instant,
    /// How long it is read for. The end is set when the first event is taken.
    pub(super) lasts: Duration,
    pub(super) ends_at: Option<Instant>,
    /// When it was found to have lasted that long.
    pub(super) cut_at: Option<Instant>,
    pub(super) behind_after: Duration,
    pub(super) clock: AgeClock,
}

impl<'a> Batch<'a> {
    /// As many of the events as can be put by and read later, with every age, and freshness, as of this call.
    ///
    /// No `Behind` can be put among them, however slowly they are read. So a message that could yet grow too old comes only
    /// as the first, and the rest stays queued. Notices, and messages that have had their `Behind`, come in any number.
    pub fn all_at_once(self) -> impl ExactSizeIterator<Item = Event<'a>> {
        self.at_once(usize::MAX).1
    }

    /// For C's array: the same, but no more than so many, and with the moment that their ages are as of.
    #[doc(hidden)]
    #[inline]
    pub fn at_once(mut self, most: usize) -> (Moment, impl ExactSizeIterator<Item = Event<'a>>) {
        let now = self.progress.clock.now();
        let mut notices = Vec::from_iter(std::iter::from_fn(|| self.next_notice(now)).take(most)).into_iter();
        self.progress.unread_notices = notices.len();
        let (first, room) = (usize::from(notices.len() == 0), self.room_at(now).min(most - notices.len()));
        let safe = if room > first {
            self.lent.before_young(now, first, self.progress.behind_after)
        } else {
            self.lent.left()
        };
        let events = (0..notices.len() + room.min(safe)).map(move |_| {
            let notice = notices.next();
            self.progress.unread_notices = notices.len();
            let event = notice.or_else(|| self.next_lent(now)).expect("it was counted");
            self.hand_over(event, now).0
        });
        (Moment::at(now), events)
    }

    /// For C's array: whether [`at_once`](Self::at_once) would give no more than the next event, as it does while all is well.
    #[doc(hidden)]
    #[inline]
    pub fn is_taken_singly(&mut self, most: usize) -> bool {
        let now = self.progress.clock.now();
        most == 1 || (!self.is_notice_due(now) && self.lent.before_young(now, 1, self.progress.behind_after) <= 1)
    }

    /// For bindings: the next event, with the moment that its age is as of.
    #[doc(hidden)]
    #[inline(always)]
    pub fn next_dated(&mut self) -> Option<(Event<'a>, Moment)> {
        match self.next_message() {
            Some((message, now)) => Some((Event::Message(message), now)),
            None => self.next_of_any_kind(),
        }
    }

    /// For bindings: the same, if that is simply the next message. Otherwise it takes nothing.
    #[doc(hidden)]
    #[inline(always)]
    pub fn next_message(&mut self) -> Option<(Message<'a>, Moment)> {
        // An audited message goes the slower way. A call here, even one that is not made, costs every desk 10 ns a message.
        if self.lent.left() == 0 || self.audit.is_some() {
            return None;
        }
        let now = self.progress.clock.now();
        if self.is_notice_due(now) || self.room_at(now) == 0 {
            return None;
        }
        let message = self.lent.next_message_at(now)?;
        self.note_taken();
        Some((message, Moment::at(now)))
    }

    #[cold]
    fn next_of_any_kind(&mut self) -> Option<(Event<'a>, Moment)> {
        if self.is_empty() {
            return None;
        }
        let now = self.progress.clock.now();
        let event = self.next_notice(now).or_else(|| if self.room_at(now) > 0 { self.next_lent(now) } else { None });
        Some(self.hand_over(event?, now))
    }

    /// For a command that has had all that it wanted but some notices. The other events are dropped, and are in no audit log.
    #[doc(hidden)]
    pub fn only(mut self, is_wanted: impl FnMut(&Event<'a>) -> bool) -> impl Iterator<Item = Event<'a>> {
        let audit = self.audit.take();
        self.filter(is_wanted)
            .inspect(move |&event| audit.iter().for_each(|it| it.note_event(crate::clock::now(), event)))
    }

    /// For a recorder: a look at the protocol between two events.
    #[doc(hidden)]
    pub fn look<T>(&self, look: impl FnOnce(Instant, &lineside_proto::Subscriber) -> T) -> Option<T> {
        self.shared.lock().ok().map(|engine| look(crate::clock::now(), &engine.protocol))
    }

    /// Whether no events are left.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.left() == 0
    }

    /// Whether all that was lent has been taken. It can be empty without that, if it has ended early.
    pub(crate) fn is_used_up(&self) -> bool {
        self.lent.left() == 0
    }

    /// For bindings: how many events are left, unless a notice is put in or withdrawn.
    #[doc(hidden)]
    #[inline]
    pub fn left(&self) -> usize {
        self.progress.room.min(self.lent.left() + self.progress.notices.min(self.progress.own_notices))
    }

    /// For bindings: the notices that overtake the rest at this moment.
    #[doc(hidden)]
    pub fn overtaking(mut self) -> impl Iterator<Item = (Event<'a>, Moment)> {
        let now = self.progress.clock.now();
        std::iter::from_fn(move || self.next_notice(now).map(|it| self.hand_over(it, now)))
    }

    /// For bindings: the rest, however long it has waited.
    #[doc(hidden)]
    pub fn overtaken(mut self) -> impl Iterator<Item = (Event<'a>, Moment)> {
        std::iter::from_fn(move || {
            let now = self.progress.clock.now();
            self.next_lent(now).map(|it| self.hand_over(it, now))
        })
    }

    /// Whether a new poll would serve better, by naming a run of messages that have grown too old in one notice.
    pub(super) fn has_spoilt(&mut self) -> bool {
        let has_begun = self.progress.taken > 0;
        let mut next = || self.lent.clone().next_at(self.progress.clock.now());
        has_begun && matches!(next(), Some(Event::Loss(Loss { cause: Cause::TooOld, .. })))
    }

    /// Every event passes here as the application takes it.
    #[inline(always)]
    fn hand_over(&self, event: Event<'a>, now: Instant) -> (Event<'a>, Moment) {
        if let Some(audit) = self.audit {
            audit.note_event(now, event);
        }
        (event, Moment::at(now))
    }

    #[inline]
    fn next_notice(&mut self, now: Instant) -> Option<Event<'a>> {
        if self.is_notice_due(now) && !self.is_empty() { self.judge(now) } else { None }
    }

    #[inline]
    fn is_notice_due(&self, now: Instant) -> bool {
        self.progress.notices > 0 || now >= self.progress.holds_until
    }

    /// Judges freshness on what has been read so far, and takes the first notice.
    #[cold]
    fn judge(&mut self, now: Instant) -> Option<Event<'a>> {
        let progress = &mut *self.progress;
        let Ok(mut engine) = self.shared.lock() else {
            progress.room = 0;
            return None;
        };
        engine.protocol.check_freshness(now);
        engine.update_page(now);
        let notice = engine.protocol.take_notice(now, &mut self.lent);
        (progress.notices, progress.holds_until) = (engine.protocol.notices(), engine.protocol.freshness_holds_until());
        if notice.is_some() {
            (progress.room, progress.own_notices) = (progress.room - 1, progress.own_notices.saturating_sub(1));
        } else if progress.taken > 0 && engine.protocol.is_loan_outdated(now) {
            progress.room = 0;
        }
        notice
    }

    #[inline]
    fn room_at(&mut self, now: Instant) -> usize {
        if now >= *self.progress.ends_at.get_or_insert_with(|| now + self.progress.lasts) {
            (self.progress.room, self.progress.cut_at) = (0, Some(now));
        }
        self.progress.room
    }

    #[inline]
    fn next_lent(&mut self, now: Instant) -> Option<Event<'a>> {
        self.lent.next_at(now).inspect(|_| self.note_taken())
    }

    #[inline]
    fn note_taken(&mut self) {
        let progress = &mut *self.progress;
        (progress.room, progress.taken) = (progress.room.saturating_sub(1), progress.taken + 1);
        self.shared.taken.store(progress.taken, Relaxed);
    }
}

impl<'a> Iterator for Batch<'a> {
    type Item = Event<'a>;

    #[inline(always)]
    fn next(&mut self) -> Option<Event<'a>> {
        match self.next_message() {
            Some((message, _)) => Some(Event::Message(message)),
            None => Some(self.next_of_any_kind()?.0),
        }
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        (0, Some(self.progress.room))
    }
}

//! Tells of a retired topic's end, at its place in the stream.

use std::time::Duration;

use super::cursor::{Interest, Stream};
use crate::subscriber::streams::endings::Ending;
use crate::subscriber::streams::sink::{Outlet, Subject};
use crate::wire::Stamp;
use crate::{Cause, Position, TopicId};

impl Stream {
    /// One of its topics has been retired.
    pub fn retire(&mut self, ending: Ending, outlet: &mut Outlet<'_>) {
        self.endings.get_or_insert_default().add(ending);
        self.pass_endings(outlet);
    }

    /// A topic may have been taken up whose end it has passed, and which no rewind will bring it back to.
    #[inline]
    pub fn review_endings(&mut self, outlet: &mut Outlet<'_>) {
        if self.endings.as_ref().is_some_and(|it| it.needs_review) && !self.is_rewinding() {
            self.pass_endings_again(outlet);
        }
    }

    /// The publisher has forgotten a wanted topic, which it had retired by this stamp. If it is not known where that
    /// ended, the notice is open.
    pub fn give_up_topic(&mut self, topic: TopicId, retired_by: Stamp, outlet: &mut Outlet<'_>) {
        // No answer to a rewind can speak of its messages any more.
        self.assume_whole_rewind(retired_by.uptime(), outlet);
        let ending = self.endings.as_ref().and_then(|it| it.of(topic, retired_by));
        let last = ending.map(|it| it.last).or_else(|| self.held.last_before(retired_by)).unwrap_or_default();
        self.learn_of(last);
        self.settle_before(last + 1, Cause::Expired, outlet);
        if self.interest != Interest::Following {
            self.skip_to(self.owed_from);
            if self.next.seq <= last {
                self.report_loss(self.next.seq, Some(last), Cause::Expired, outlet);
                self.next = Position::start_of(last + 1);
            }
        }
        if ending.is_none() && !self.has_finished(outlet) {
            let subject =
                Subject { ends_next: Some(topic), ..self.subject(outlet.shares_stream(topic).then_some(topic)) };
            outlet.loss(subject, (self.next.seq, None), Cause::Expired, 0);
        }
        if self.bounds.admit(topic, retired_by) {
            match ending {
                Some(ending) => self.tell_ending(ending, outlet),
                None => outlet.retired(topic, retired_by),
            }
        }
    }

    /// The last message that it had when a topic was retired.
    pub fn last_of(&self, topic: TopicId, retired_at: Duration) -> Option<u64> {
        Some(self.endings.as_ref()?.of(topic, Stamp::at(retired_at))?.last)
    }

    pub fn has_told_end_of(&self, topic: TopicId, retired_at: Duration) -> bool {
        self.endings.as_ref().and_then(|it| it.of(topic, Stamp::at(retired_at))).is_some_and(|it| it.is_told)
    }

    /// A topic's `Retired` has been withdrawn, so a rewind is owed it.
    pub fn withdraw_ending(&mut self, topic: TopicId) {
        self.endings.iter_mut().for_each(|it| it.withdraw(topic));
    }

    pub fn forget_ending(&mut self, topic: TopicId) {
        self.endings.take_if(|it| it.remove(topic));
    }

    pub(super) fn next_ending(&self) -> Option<&Ending> {
        self.endings.as_ref()?.next()
    }

    /// Tells of the retirements that come before `next`.
    #[inline]
    pub(super) fn pass_endings(&mut self, outlet: &mut Outlet<'_>) {
        while let Some(endings) = &mut self.endings
            && self.interest == Interest::Following
            && let Some(ending) = endings.pass_before(self.next.seq)
        {
            if outlet.is_wanted(ending.topic) {
                let (told, is_owed) = (*ending, self.bounds.admit(ending.topic, ending.at));
                ending.is_told |= is_owed;
                if is_owed {
                    self.tell_ending(told, outlet);
                }
                self.bounds.end(told.topic);
            }
        }
    }

    /// After messages of the next topic of its name, it would seem to end that one.
    fn tell_ending(&mut self, ending: Ending, outlet: &mut Outlet<'_>) {
        self.keep(ending.last + 1);
        if !(ending.is_told || (self.last_shown.1 > ending.last && outlet.has_successor(ending.topic))) {
            outlet.retired(ending.topic, ending.at);
        }
    }

    pub(super) fn pass_endings_again(&mut self, outlet: &mut Outlet<'_>) {
        self.endings.iter_mut().for_each(|it| it.go_back());
        self.pass_endings(outlet);
    }
}

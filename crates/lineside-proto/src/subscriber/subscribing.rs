//! Subscriptions, and the rights that limit what they bring.

use std::time::Duration;

use super::desk::Desk;
use super::names::Epochs;
use super::parts::Subscriber;
use super::streams::{JoinPoint, withdraw_forgotten};
use crate::time::ms;
use crate::{Error, Instant, Loss, Offence, Rights, Source, SubscriptionId, topic};

/// An age errs old by a millisecond and the network's delay.
const LEAST_MAX_AGE: Duration = ms(10);

/// What a subscription takes of the topics that it selects.
#[derive(Clone, Copy)]
enum Terms {
    All,
    Within(Duration),
    OnlyState,
}

impl Subscriber {
    /// Asks for everything published on matching topics from now on, and from `rewind` before that. What has left its
    /// publisher's window, or has gone with its publisher, is named in notices.
    ///
    /// No message is ever delivered twice or out of order. If a stream has delivered later ones, those that a rewind
    /// asks for are named in a notice instead, as [overtaken](crate::Cause::Overtaken).
    pub fn subscribe(&mut self, now: Instant, pattern: &str, rewind: Duration) -> Result<SubscriptionId, Error> {
        // The publisher measures it, by a clock that may run fast.
        self.subscribe_from(
            now,
            pattern,
            JoinPoint { since: now, rewind: rewind.saturating_add(rewind / 2000) },
            Terms::All,
        )
    }

    /// Joins the topics' lanes now, but is owed only what is published from `since` on. If that leaves time to find the
    /// publishers, it begins with nothing to catch up on. It is for a watcher, so it takes plain topics only from the members
    /// of feeds, whose numbers run through all their topics.
    pub fn subscribe_ahead(&mut self, now: Instant, pattern: &str, since: Instant) -> Result<SubscriptionId, Error> {
        self.subscribe_from(now, pattern, JoinPoint { since: since.max(now), rewind: Duration::ZERO }, Terms::OnlyState)
    }

    /// Asks for what is published from now on, and can be handed over within `max_age`. The rest is named as
    /// [too old](crate::Cause::TooOld). Of the subscriptions that select a topic, the most patient counts.
    pub fn subscribe_within(
        &mut self,
        now: Instant,
        pattern: &str,
        max_age: Duration,
    ) -> Result<SubscriptionId, Error> {
        if max_age < LEAST_MAX_AGE {
            return Err(Error::BadSetting { setting: "max_age", limit: "at least 10 ms" });
        }
        self.subscribe_from(now, pattern, JoinPoint { since: now, rewind: Duration::ZERO }, Terms::Within(max_age))
    }

    fn subscribe_from(
        &mut self,
        now: Instant,
        pattern: &str,
        join: JoinPoint,
        terms: Terms,
    ) -> Result<SubscriptionId, Error> {
        topic::check_pattern(pattern)?;
        let max_age = if let Terms::Within(max_age) = terms { Some(max_age) } else { None };
        let id = self.desk.subscriptions.add(pattern, join, max_age);
        self.desk.subscriptions.only_state.extend(matches!(terms, Terms::OnlyState).then_some(id));
        // A notice that the application has yet to be handed serves this subscription too.
        let Desk { told_since_subscribing, inbox, .. } = &mut self.desk;
        let is_waiting = |slot: &usize| inbox.lent == 0 && inbox.has_loss_of_unnamed(*slot);
        told_since_subscribing.retain(|epoch| self.slots.get(epoch).is_some_and(is_waiting));
        self.unpin();
        self.feeds.iter().flatten().for_each(|feed| feed.repeat_open_notice(pattern, &mut self.desk));
        self.each_feed(|feed, desk| feed.subscribe(now, pattern, join, desk));
        if !join.rewind.is_zero() {
            self.blackouts.note_rewind(now, now - join.rewind);
            for (epoch, publisher) in self.forgotten.take_lingering(now) {
                self.desk.tell_of_missed(Source { publisher: &publisher, epoch });
            }
        }
        for (author, topic, stream) in self.epochs().topics_matching(pattern, &self.desk.inbox) {
            self.desk.inbox.reconsider(author, topic, stream, &mut self.monitor);
        }
        self.subscribe_to_feeds(now);
        self.monitor.note_subscription(now, pattern);
        self.end_rest(now);
        Ok(id)
    }

    /// Ends a subscription, and says whether it existed.
    ///
    /// Delivery of its topics stops here, unless another subscription selects them. A topic gets one open notice, with the
    /// cause [`Unsubscribed`](crate::Cause::Unsubscribed), if the application may lack a message that is 250 ms old.
    /// Messages that wait are withdrawn, but for those that are [lent](Self::lend), since the application may have had them.
    pub fn unsubscribe(&mut self, now: Instant, id: SubscriptionId) -> bool {
        self.refresh_feeds(now);
        let Some((pattern, ended)) = self.desk.subscriptions.remove(now, id) else { return false };
        self.unpin();
        self.each_feed(|feed, desk| feed.unsubscribe(&pattern, ended, desk));
        self.unsubscribe_from_feeds(id, ended);
        let Desk { inbox, merger, subscriptions, .. } = &mut self.desk;
        let epochs = Epochs { feeds: &self.feeds, merger, departed: &self.departed };
        for author in Vec::from_iter(epochs.authors(inbox)) {
            let names = epochs.names_of(author);
            if !names.is_merged_feed() {
                withdraw_forgotten(&pattern, (author, names), subscriptions, inbox);
            }
        }
        let is_wanted = |topic: &str| topic == Loss::UNNAMED || self.desk.subscriptions.join_point(topic).is_some();
        self.orphans.forget_unwanted(is_wanted);
        self.desk.guard.unfed.retain(|topic, _| is_wanted(topic));
        self.monitor.forget_unwanted(&pattern, is_wanted, &mut self.desk.inbox.notices);
        true
    }

    /// Takes only what this list lets each publisher publish, in place of any list before.
    pub fn set_rights(&mut self, now: Instant, rights: std::sync::Arc<Rights>) {
        self.desk.guard.rights = Some(rights);

        self.feeds.iter_mut().flatten().for_each(|feed| feed.release_pins(&mut self.monitor));
        self.each_feed(|feed, desk| feed.judge(now, desk));
        self.review_all_feeds(now);
        self.monitor.note_news();
    }

    /// Sets the gauge `bad_publishers_file`.
    pub fn note_bad_rights(&mut self, are_bad: bool) {
        self.desk.counters.bad_publishers_file = are_bad.into();
    }

    /// Changes whenever a topic that is known may have come to be refused, or ceased to be.
    pub fn verdicts(&self) -> u64 {
        self.desk.guard.verdicts
    }

    /// For a log: the offences that it has told of since the counter `offenders` stood at `count`.
    pub fn offences_after(&self, count: u64) -> impl Iterator<Item = Offence<'_>> {
        self.desk.guard.offences_after(count)
    }
}

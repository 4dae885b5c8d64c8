//! How far the application lags, over all feeds.

use std::time::Duration;

use super::desk::Desk;
use super::names::Epochs;
use super::parts::Subscriber;
use super::remote_epoch::RemoteEpoch;
use super::streams::Screen;
use super::{impostors, members, succession};
use crate::{Epoch, Freshness, Instant, Loss, TopicId, topic};

/// Every watch is incomplete for a moment, at its start and at each publisher's.
const LACK_WORTH_REPORTING: Duration = Duration::from_secs(5);

impl Subscriber {
    /// Since when it has missed a publisher that others hear, and that may have any topic.
    pub fn missing_since(&self) -> Option<Instant> {
        self.hearsay.missed_since()
    }

    /// Whether an epoch may have, or come to have, a topic that this pattern selects. One that is not known may have any.
    pub fn may_publish(&self, epoch: Epoch, pattern: &str) -> bool {
        self.slots.get(&epoch).and_then(|&slot| self.feeds[slot].as_ref()).is_none_or(|it| it.may_publish(pattern))
    }

    /// Since when a publisher may have begun unheard, because the desk may have been cut off and has not been told all of that time.
    pub fn cut_off_since(&self, now: Instant) -> Option<Instant> {
        let awaited = self.needed_feeds().filter(|it| it.should_be_heard(now) && !it.liveness.has_expired(now));
        // The silence of one that keeps state is a doubt of its own, which a watcher can be told to forget.
        let present = |it: &RemoteEpoch| {
            self.hush
                .lasts_since(it.voice(it.liveness.beat_came_at), self.read_until())
                .filter(|_| it.discovery.state.is_none())
        };
        // Where no publisher has ever answered, it was a recording that ended the hush.
        let has_met_any = || self.feeds.iter().flatten().any(|it| it.contact.token().is_some());
        awaited.filter_map(present).chain(self.hush.unaccounted_since().filter(|_| has_met_any())).min()
    }

    /// Puts any `Behind` or `Current` that is due before the events that are waiting. Timers do this too. Call it
    /// every few milliseconds while the application works through events, after consuming those that it has seen.
    pub fn check_freshness(&mut self, now: Instant) {
        self.monitor.note_time(now);
        // A `Behind` that has not been told may be of events that have been taken since.
        let is_in_doubt = self.has_moved_on && self.desk.inbox.notices.has_warning();
        if self.desk.merger.take_old_news()
            || is_in_doubt
            || self.monitor.needs_a_look(now, !self.desk.inbox.is_empty())
        {
            self.look(now, is_in_doubt);
        }
        self.promote(now);
    }

    fn look(&mut self, now: Instant, wants_survey: bool) {
        if self.monitor.needs_survey(now, wants_survey) {
            return self.survey(now);
        }
        self.judge_inbox(now);
        if let Some(news) = self.monitor.begin_near_look(now, &mut self.desk.inbox.notices) {
            self.desk.counters.behind_notices += news;
            for (_, feed) in self.dormancy.active_mut(&mut self.feeds) {
                feed.look_at_near(now, &mut self.monitor, &mut self.desk);
            }
        }
    }

    /// Its cost follows the events that have come or been read since the last time.
    fn judge_inbox(&mut self, now: Instant) {
        let Desk { inbox, subscriptions, counters, merger, .. } = &mut self.desk;
        let (authors, monitor) = (&Epochs { feeds: &self.feeds, merger, departed: &self.departed }, &mut self.monitor);
        let behind_notices = &mut counters.behind_notices;
        monitor.set_time(now);
        let oldest = inbox.judge(&mut Screen { now, authors, subscriptions, monitor, behind_notices });
        self.monitor.note_inbox(now, oldest);
    }

    /// The age of the oldest event that waits on a subscribed topic that matches.
    fn lag_of_inbox(&self, now: Instant, pattern: &str) -> Option<Duration> {
        let topics = self.epochs().topics_matching(pattern, &self.desk.inbox).into_iter();
        let lags = topics.filter_map(|(author, topic, stream)| {
            let (date, names) = (self.desk.inbox.oldest(author, topic, stream)?, self.epochs().names_of(author));
            self.desk.subscriptions.join_point(names.shown_as(topic)?).map(|_| names.age(now, date))
        });
        lags.max()
    }

    /// The time before which no topic can fall behind on the events that wait now.
    pub fn freshness_holds_until(&self) -> Instant {
        self.monitor.due_at()
    }

    /// For how long a watch has been incomplete, or a live map's changes have waited unread.
    fn review_lack_of_state(&mut self, now: Instant) -> Option<Duration> {
        let Desk { counters, incomplete_since, .. } = &mut self.desk;
        *incomplete_since = (counters.incomplete_watches > 0).then(|| incomplete_since.unwrap_or(now));
        let lack = (now - incomplete_since.unwrap_or(now)).max(Duration::from_millis(counters.unread_ms));
        (lack >= LACK_WORTH_REPORTING).then_some(lack)
    }

    fn survey(&mut self, now: Instant) {
        self.has_moved_on = false;
        self.monitor.begin(now);
        self.judge_inbox(now);
        self.dormancy.worst_lag(now).into_iter().for_each(|lag| _ = self.monitor.weigh(lag));
        let unnamed = self.names_with_unknown_topics(now);
        for (_, feed) in self.dormancy.active_mut(&mut self.feeds) {
            let was_spent = feed.survey.is_spent();
            feed.survey(now, unnamed.contains(&feed.name_hash), &mut self.monitor, &mut self.desk);
            if let Some(lapse) = feed.lapse_at_close(now).filter(|_| feed.survey.is_spent() && !was_spent) {
                self.orphans.adopt_stale(feed.name_hash, now - lapse..now, feed.directory().wanted_names());
            }
        }
        self.survey_feeds(now);
        // The merge may just have released messages that waited behind a gap.
        if !self.desk.merger.is_empty() {
            self.judge_inbox(now);
        }
        let lag_of_inbox = self.desk.inbox.worst_lag(now, &self.epochs()).filter(|&lag| self.monitor.weigh(lag));
        let is_inbox_behind = lag_of_inbox.is_some();
        // Nothing may overtake a backlog that is about to expire.
        let may_promote = lag_of_inbox.is_some_and(|lag| lag < self.window) && !self.desk.has_watcher;
        self.promotion.review(may_promote, self.monitor.recoveries, self.desk.inbox.read());
        impostors::review_unfed(&mut self.desk.guard, &self.feeds);
        for (topic, lag) in self.orphans.lags(now).chain(self.desk.guard.lags(now, self.monitor.limit())) {
            let is_news = self.monitor.weigh(lag) && self.monitor.mark(topic, lag, &mut self.desk.inbox.notices);
            self.desk.counters.behind_notices += u64::from(is_news);
        }
        let unheard = self.lag_of_unheard(now);
        if let Some(lag) = unheard {
            let is_news = self.monitor.mark(Loss::UNNAMED, lag, &mut self.desk.inbox.notices);
            self.desk.counters.behind_notices += u64::from(is_news);
        }
        self.monitor.finish(now, is_inbox_behind, &mut self.desk.inbox.notices);
        let pledges =
            self.dormancy.active(&self.feeds).filter_map(|it| it.survey.deadline.due_at(now, &it.survey.clock));
        pledges.for_each(|at| self.monitor.survey_by(at));
        self.desk.counters.topics_behind = self.monitor.topics_behind() as u64;
        // Lack of multicast is reported as such. Its doubt grows without end, and would hide the desks that are late.
        let unheard = unheard.filter(|_| self.desk.counters.without_multicast == 0);
        self.desk.behind_by = Some(self.monitor.worst_lag())
            .filter(|&lag| self.monitor.is_too_much(lag))
            .max(unheard)
            .max(self.desk.handover.as_ref().and_then(|it| it.lag))
            .max(self.review_lack_of_state(now));
        self.desk.counters.lag_ms = self.monitor.worst_lag().as_millis() as u64;
    }

    /// The hashes of the publishers' names whose present epochs are behind on topics that they have declared and not named,
    /// or have given no sign of life that would have made them declare one.
    fn names_with_unknown_topics(&self, now: Instant) -> Vec<u128> {
        let is_behind = |it: &&RemoteEpoch| {
            it.lag_of_unnamed(now, |lag| self.monitor.is_too_much(lag), &self.desk.subscriptions).is_some()
        };
        let lacking =
            self.active_feeds().filter(|it| (it.may_lack_wanted_names() && is_behind(it)) || it.has_lapsed(now));
        lacking.filter(|it| !it.is_over() && !it.is_barred()).map(|it| it.name_hash).collect()
    }

    /// Makes [`freshness`](Self::freshness) count the events that have been taken since the last regular look.
    pub fn refresh(&mut self, now: Instant) {
        if self.has_moved_on {
            self.look(now, true);
        }
    }

    /// The worst of the subscribed topics that match, or `None` if no publisher has one, or may have.
    pub fn freshness(&self, now: Instant, pattern: &str) -> Option<Freshness> {
        self.freshness_among(now, pattern, &|_| true)
    }

    /// The same, with only those plain publishers that `count`.
    fn freshness_among(&self, now: Instant, pattern: &str, counts: &dyn Fn(&RemoteEpoch) -> bool) -> Option<Freshness> {
        let is_wanted = topic::has_wildcard(pattern) || self.desk.subscriptions.join_point(pattern).is_some();
        let lags = self.feeds.iter().flatten().filter(|it| !it.survey.is_merged && counts(it)).flat_map(|feed| {
            let unnamed = feed.lag_of_unnamed(now, |lag| self.monitor.is_near(lag), &self.desk.subscriptions);
            let unnamed = unnamed.max(feed.lapse_of_unnamed(now, &self.desk.subscriptions));
            [
                feed.lag_of(now, pattern),
                unnamed.filter(|&lag| is_wanted && self.monitor.is_too_much(lag) && feed.may_publish(pattern)),
            ]
        });
        let orphans = self.orphans.lags(now).chain(self.desk.guard.lags(now, self.monitor.limit()));
        let orphans = orphans.filter(|&(it, _)| topic::matches(pattern, it) || (is_wanted && it == Loss::UNNAMED));
        let strangers = self.lag_of_strangers(now).map(|lag| (Loss::UNNAMED, lag));
        let merged =
            members::lags(now, &self.desk.merger, &self.feeds).chain(strangers).filter(|&(it, lag)| match it {
                Loss::UNNAMED => is_wanted && self.monitor.is_too_much(lag),
                _ => is_wanted && topic::matches(pattern, it),
            });
        lags.flatten()
            .chain(orphans.chain(merged).map(|(_, lag)| lag))
            .chain(self.lag_of_unheard(now))
            .chain(self.lag_of_inbox(now, pattern))
            .max()
            .map(|lag| Freshness { lag, is_behind: self.monitor.is_too_much(lag) })
    }

    /// The age of the oldest message that may be owed. Unlike [`freshness`](Self::freshness), it counts topics and
    /// publishers that are not known yet, however short the doubt has been.
    pub fn lag(&self, now: Instant) -> Option<Duration> {
        self.lag_expecting(now, &[])
    }

    /// The same for a program that takes state only from the `expected` publishers, if there are any. Another that has
    /// nothing but state does not count.
    pub fn lag_expecting(&self, now: Instant, expected: &[String]) -> Option<Duration> {
        let counts = |it: &RemoteEpoch| {
            let has_only_state = || it.directory().wants_only_state() && !it.may_lack_wanted_names();
            expected.is_empty() || it.is_member() || expected.iter().any(|name| *name == it.name) || !has_only_state()
        };
        let subscriptions = &self.desk.subscriptions;
        let unnamed = self
            .needed_feeds()
            .filter(|it| counts(it))
            .filter_map(|feed| feed.lag_of_unnamed(now, |_| true, subscriptions));
        let undiscovered =
            subscriptions.owed_for(now).filter(|_| self.is_discovering() || self.missing_since().is_some());
        let unheard = self.cut_off_since(now).zip(subscriptions.owed_for(now)).map(|(at, owed)| owed.min(now - at));
        // A publisher of no concern adds no lag. But only some heartbeat shows that a new one would have been heard.
        let is_awaited = |it: &RemoteEpoch| it.should_be_heard(now) && !it.liveness.has_expired(now);
        let has_unconcerned = self.needed_feeds().any(|it| it.is_of_no_concern() && is_awaited(it));
        let silence =
            subscriptions.owed_for(now).filter(|_| has_unconcerned).map(|it| it.min(now - self.beat_heard_at));
        unnamed
            .chain(silence)
            .chain(undiscovered)
            .chain(unheard)
            .chain(self.lag_of_rewinds(now))
            .chain(self.desk.merger.lags(now).map(|it| it.1).max())
            .chain(self.freshness_among(now, ">", &counts).map(|it| it.lag))
            .chain(self.age_of_unread(now))
            .max()
    }

    /// The age of the oldest event that waits.
    pub fn age_of_unread(&self, now: Instant) -> Option<Duration> {
        self.epochs().age_of_oldest(now, &self.desk.inbox)
    }

    /// The lag at which a topic is behind.
    pub fn behind_after(&self) -> Duration {
        self.monitor.limit()
    }

    /// Like [`freshness`](Self::freshness), for the state of one topic of one epoch. That is behind once it has closed.
    pub fn freshness_of(&self, now: Instant, epoch: Epoch, topic: TopicId) -> Option<Freshness> {
        let feed = self.feeds[*self.slots.get(&epoch)?].as_ref()?;
        let lag = feed.survey.lag_of_state(now, topic, feed.streams(), &self.desk.inbox)?;
        Some(Freshness { lag, is_behind: self.monitor.is_too_much(lag) || feed.liveness.has_closed() })
    }

    /// How far back the rewinds reach that may be owed the notice of an end that a witness has yet to be asked about.
    pub(super) fn lag_of_rewinds(&self, now: Instant) -> Option<Duration> {
        let subscriptions = &self.desk.subscriptions;
        let witnesses = self.active_feeds().filter(|it| it.life.ends_read.may_have_unread() && !it.is_past_asking(now));
        let lags = witnesses.flat_map(|RemoteEpoch { life, contact, .. }| {
            let rewinds = subscriptions.spans().filter(|(join, ended_at)| !join.rewind.is_zero() && ended_at.is_none());
            rewinds
                .filter(|(it, _)| {
                    life.ends_read.has_unread_between(it.uptime_at_witness(contact), contact.uptime_at(it.since))
                })
                .map(|(join, _)| (now - join.since).saturating_add(join.rewind))
        });
        lags.max()
    }

    /// A publisher that has not been heard, cannot be read or finds no room may have any topic. Absent unless that is too much.
    pub(super) fn lag_of_unheard(&self, now: Instant) -> Option<Duration> {
        let turned_away = self.turned_away.as_ref().filter(|it| now < it.end).map(|it| it.start);
        let shut_out = self.hearsay.unheard_since(|epoch| self.slots.contains_key(epoch));
        let unheard = [self.blind_since, shut_out, turned_away];
        let since = self.other_formats.all().map(|it| it.first_heard_at).chain(unheard.into_iter().flatten()).min();
        let (limit, subscriptions) = (self.monitor.limit(), &self.desk.subscriptions);
        let passed_over =
            succession::has_passed_over_newborn(now, self.active_feeds(), &self.feeds, limit, subscriptions)
                .then_some(limit);
        let lag = since.map(|since| now - since).max(passed_over).max(self.lag_of_rewinds(now))?;
        let lag = lag.min(subscriptions.owed_for(now)?);
        self.monitor.is_too_much(lag).then_some(lag)
    }
}

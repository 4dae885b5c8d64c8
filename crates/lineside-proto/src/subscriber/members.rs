//! Runs the merge of each feed: keeps its members and subscriptions up to date, reviews it, and shows the monitor its lags.

use std::time::Duration;

use lineside_merge::Rights;

use super::changeover;
use super::desk::Desk;
use super::parts::Subscriber;
use super::presence::Standing;
use super::remote_epoch::RemoteEpoch;
use super::streams::{Ended, Feed, Merger, Vitals, desk_time};
use crate::time::ms;
use crate::{Cause, Instant, Loss, SubscriptionId, topic};

/// Feeds with no member left in the table of epochs. Each is kept so that a member which comes later repeats nothing.
const MAX_ABANDONED: usize = 256;

/// A member that is so far behind another is no spare.
const TRAILS_BY: Duration = ms(200);

/// An application may end thousands of subscriptions in a row, and one review serves for those within this time.
const FRESH_REVIEW: Duration = ms(10);

impl Subscriber {
    /// Whether an epoch that it knows of is a member of a feed.
    pub fn is_member(&self, epoch: crate::Epoch) -> bool {
        self.slots.get(&epoch).is_some_and(|&slot| self.desk.merger.member(slot).is_some())
    }

    /// Follows up a packet of a member's that may have brought names or answers, without waiting for a survey.
    pub(super) fn attend_to_member(&mut self, now: Instant, slot: usize) {
        self.enrol(slot);
        let Some(member) = self.desk.merger.member(slot) else { return };
        let Some(feed) = member.feed.and_then(|it| self.desk.merger.feed(it)) else { return };
        if (member.id.is_none() && self.is_judged(slot)) || !feed.has_started_all() {
            self.review_feed(now, feed.slot());
        } else {
            self.with_epoch(slot, |epoch, desk| epoch.declare_to_merge(now, desk));
        }
    }

    /// The feeds' part of a survey, once each epoch has had its own.
    pub(super) fn survey_feeds(&mut self, now: Instant) {
        if self.desk.merger.is_empty() {
            return;
        }
        Vec::from_iter(self.desk.merger.members().map(|it| it.0)).into_iter().for_each(|slot| self.enrol(slot));
        let due = Vec::from_iter(self.desk.merger.feeds().filter(|it| it.is_due(now)).map(Feed::slot));
        due.into_iter().for_each(|slot| self.review_feed(now, slot));
        self.desk.merger.reviewed_at = now;
        let abandoned = Vec::from_iter(self.desk.merger.feeds().filter_map(|it| Some((it.abandoned_at()?, it.slot()))));
        if let Some(&(_, slot)) = abandoned.iter().min().filter(|_| abandoned.len() > MAX_ABANDONED) {
            self.remove_feed(now, slot);
        }
        let strangers = self.lag_of_strangers(now).map(|lag| (Loss::UNNAMED, lag));
        let (Desk { merger, subscriptions, inbox, counters, .. }, monitor) = (&mut self.desk, &mut self.monitor);
        for (topic, lag) in lags(now, merger, &self.feeds).chain(strangers) {
            let counts = match topic {
                Loss::UNNAMED => monitor.is_near(lag),
                _ => !monitor.is_near(lag) || subscriptions.join_point(topic).is_some(),
            };
            counters.behind_notices += u64::from(counts && monitor.forecast(topic, lag, &mut inbox.notices));
        }
    }

    /// For how long the members that no merge accounts for may have had a wanted topic.
    pub(super) fn lag_of_strangers(&self, now: Instant) -> Option<Duration> {
        let Desk { merger, subscriptions, .. } = &self.desk;
        let strangers = merger.members().filter(|(_, it)| it.id.is_none() && !merger.accounts_for(&it.name));
        strangers.filter_map(|(slot, _)| self.feeds[slot].as_ref()?.lag_of_unnamed(now, |_| true, subscriptions)).max()
    }

    /// A subscription has begun.
    pub(super) fn subscribe_to_feeds(&mut self, now: Instant) {
        for slot in self.feed_slots() {
            self.offer_subscriptions(now, slot);
        }
        if !self.desk.merger.is_empty() {
            self.monitor.survey_by(now);
        }
    }

    /// A subscription is about to end. Whether it is owed a notice depends on the latest ranges.
    pub(super) fn refresh_feeds(&mut self, now: Instant) {
        if now - self.desk.merger.reviewed_at >= FRESH_REVIEW {
            self.review_all_feeds(now);
        }
    }

    pub(super) fn review_all_feeds(&mut self, now: Instant) {
        self.feed_slots().into_iter().for_each(|slot| self.review_feed(now, slot));
        self.desk.merger.reviewed_at = now;
    }

    pub(super) fn unsubscribe_from_feeds(&mut self, id: SubscriptionId, ended: Ended) {
        for slot in self.feed_slots() {
            let (subscriptions, _, mut sink) = self.desk.for_names();
            let (merger, mut out) = sink.for_merge(ended.at);
            merger
                .feed_mut(slot)
                .into_iter()
                .for_each(|(feed, _)| feed.unsubscribe(id, ended, subscriptions, &mut out));
        }
    }

    /// Drops a feed and all that its merge knows. Any member that is left begins a new one.
    pub(super) fn remove_feed(&mut self, now: Instant, slot: usize) {
        let Some(mut feed) = self.desk.merger.remove_feed(now, slot) else { return };
        feed.give_up(&mut self.desk.sink().for_merge(now).1);
        feed.voice.end_author(&mut self.desk.inbox);
        self.departed.take_in_runs(&mut feed.voice.former_authors);
        self.monitor.note_news();
    }

    fn feed_slots(&self) -> Vec<usize> {
        self.desk.merger.feeds().map(Feed::slot).collect()
    }

    /// Gives a member to its feed once it has answered and had its turn.
    fn enrol(&mut self, slot: usize) {
        let Some(epoch) = self.feeds[slot].as_ref().filter(|it| it.is_present()) else { return };
        let (life, table) = ((epoch.contact.born_after(), epoch.liveness.window()), &mut self.feeds);
        self.desk.merger.enrol(slot, life, |merger| free_slot(table, merger));
    }

    fn with_epoch(&mut self, slot: usize, act: impl FnOnce(&mut RemoteEpoch, &mut Desk)) {
        if let Some(epoch) = &mut self.feeds[slot] {
            act(epoch, &mut self.desk);
            self.timers.set(slot, epoch.deadline());
        }
    }

    fn review_feed(&mut self, now: Instant, slot: usize) {
        let Some(members) = self.desk.merger.feed(slot).map(|it| it.members.clone()) else { return };
        let present = Vec::from_iter(members.iter().copied().filter(|&it| self.epoch(it).is_present()));
        let window = members.iter().map(|&it| self.epoch(it).liveness.window()).max();
        self.compare_rights(now, slot, &members, &present);
        let is_whole = |slot| self.desk.merger.member(slot).is_some_and(|it| it.rights == Rights::WholeFeed);
        let offenders = present.iter().filter(|&&it| is_whole(it) && self.epoch(it).admission.offends);
        let passes = Vec::from_iter(offenders.filter_map(|&it| self.epoch(it).streams().refusals.pass.clone()));
        let heard = || members.iter().map(|&it| self.epoch(it)).filter(|it| it.is_live() && !it.liveness.has_closed());
        let stall_cause = match (heard().any(|it| !it.is_barred()), heard().next()) {
            (true, _) => Cause::Overdue,
            (false, Some(_)) => Cause::Refused,
            (false, None) => Cause::PublisherGone,
        };
        let absent = members.iter().filter(|&&it| is_whole(it) && self.epoch(it).is_absent());
        let absent_runs = Vec::from_iter(absent.filter_map(|&it| Some(self.desk.merger.member(it)?.run)));
        // No watch is complete until then, so the wait costs it little.
        let is_discovering = self.desk.has_watcher && self.is_discovering();
        if let Some((feed, _)) = self.desk.merger.feed_mut(slot) {
            feed.merge.set_absent(absent_runs);
            feed.merge.set_discovering(is_discovering);
            feed.set_limits(window.unwrap_or(feed.voice.names.window), self.desk.hold.limit_bytes() / 4);
            (feed.voice.stall_cause, feed.has_passed_refused) =
                (stall_cause, feed.has_passed_refused || !passes.is_empty());
        }
        for member in Vec::from_iter(present.iter().copied().filter(|&it| self.is_judged(it))) {
            let (epoch, clock) = (self.epoch(member).epoch, self.epoch(member).survey.clock);
            self.desk.reader(now, member).iter_mut().for_each(|reader| reader.join(epoch, clock));
        }
        self.offer_subscriptions(now, slot);
        // A subscription that starts needs the names again, and its new topics can then move at once.
        for _ in 0..2 {
            for &member in &members {
                self.with_epoch(member, |epoch, desk| {
                    epoch.declare_to_merge(now, desk);
                    epoch.report_to_merge(now, desk);
                });
            }
            let mut sink = self.desk.sink();
            let (merger, mut out) = sink.for_merge(now);
            let Some((feed, all)) = merger.feed_mut(slot) else { return };
            if feed.has_passed_refused {
                feed.refuse_unlisted(|name| passes.iter().any(|it| !it.permits(name)));
            }
            feed.advance(all, &mut out);
            self.departed.take_in_runs(&mut feed.voice.former_authors);
            if !present.iter().filter_map(|&it| all[it].as_ref()?.id).any(|id| feed.merge.needs_catalog(id)) {
                break;
            }
        }
        for &member in members.iter().filter(|it| !present.contains(it)) {
            self.desk.reader(now, member).iter_mut().for_each(|reader| reader.leave());
        }
        self.conclude_review(now, slot, &members);
        if self.desk.merger.feed(slot).is_some_and(Feed::was_led_astray) {
            self.remove_feed(now, slot);
        }
    }

    /// Whether it is known if the desk's list refuses a member. A rule by address shows that only with the member's topics.
    fn is_judged(&self, slot: usize) -> bool {
        self.desk.guard.rights.as_ref().is_none_or(|it| !it.has_addresses())
            || self.desk.merger.member(slot).is_some_and(|it| it.has_shown_names(self.epoch(slot).streams()))
    }

    fn conclude_review(&mut self, now: Instant, slot: usize, members: &[usize]) {
        let mut sink = self.desk.sink();
        let (merger, mut out) = sink.for_merge(now);
        let Some((feed, all)) = merger.feed_mut(slot) else { return };
        let epochs = || members.iter().filter_map(|&it| self.feeds[it].as_ref());
        let has_its_name = |it: &RemoteEpoch| {
            let is_admitted = it.is_live() || it.life.awaited_changeover_at.is_some();
            it.name == feed.name()
                && is_admitted
                && !it.is_suspect()
                && !epochs().any(|member| changeover::keeps_name_from(now, member, it))
        };
        if !feed.has_members() && !feed.is_succeeded && self.feeds.iter().flatten().any(has_its_name) {
            feed.give_up(&mut out);
        }
        feed.measure(&mut out);
        let mut vitals = Vec::with_capacity(members.len());
        for (member, epoch) in members.iter().filter_map(|&it| Some((it, self.feeds[it].as_ref()?))) {
            let Some(member) = all[member].as_deref_mut().filter(|_| !epoch.is_barred() || epoch.is_announced()) else {
                continue;
            };
            epoch.survey.deadline.due_at(now, &epoch.survey.clock).into_iter().for_each(|at| feed.review_by(at));
            let is_open = epoch.life.standing == Standing::Current && !epoch.liveness.has_closed();
            member.is_live = member.id.is_some() && is_open && !epoch.is_stale() && epoch.survey.lapse(now).is_none();
            let trails = member.id.is_none_or(|id| feed.merge.trails(id, TRAILS_BY));
            vitals.push(Vitals {
                slot: member.slot,
                name: &epoch.name,
                born_by: epoch.contact.born_by(),
                is_live: member.is_live,
                trails: trails || epoch.streams().awaits_merge || epoch.is_behind_by(now, TRAILS_BY),
                is_skewed: feed.spares.race.is_late(now, &member.lap),
            });
        }
        let is_wanted = feed.has_topics() && feed.is_judged();
        feed.spares.review(now, &vitals, is_wanted, out.inbox);
    }

    /// Gives a feed the subscriptions that it has not had, and that its members could serve.
    fn offer_subscriptions(&mut self, now: Instant, slot: usize) {
        let (subscriptions, _, mut sink) = self.desk.for_names();
        let (merger, mut out) = sink.for_merge(now);
        let Some((feed, _)) = merger.feed_mut(slot).filter(|it| it.0.subscriptions_seen < subscriptions.issued())
        else {
            return;
        };
        let epochs =
            Vec::from_iter(feed.members.iter().filter_map(|&it| self.feeds[it].as_ref()).filter(|it| !it.is_barred()));
        let (seen, may_give_more) =
            (feed.subscriptions_seen, feed.has_members() || (feed.is_judged() && !epochs.is_empty()));
        feed.subscriptions_seen = subscriptions.issued();
        for (id, pattern, join) in subscriptions.after(seen) {
            if feed.has_subscription(id) || (!epochs.is_empty() && !epochs.iter().any(|it| it.may_publish(pattern))) {
                continue;
            } else if may_give_more {
                feed.subscribe(now, id, subscriptions);
            } else {
                feed.tell_of_short_rewind(join, &mut out);
            }
        }
    }

    /// Finds the members that may publish less than the feed, of what the desk wants.
    fn compare_rights(&mut self, now: Instant, slot: usize, members: &[usize], present: &[usize]) {
        let Desk { merger, guard, subscriptions, .. } = &mut self.desk;
        let is_joining = present.iter().any(|&it| merger.member(it).is_some_and(|it| it.id.is_none()));
        let Some((feed, _)) = merger.feed_mut(slot).filter(|_| guard.rights.is_some()) else { return };
        let seen = (guard.verdicts, subscriptions.issued());
        if std::mem::replace(&mut feed.rights_seen, seen) == seen && !is_joining {
            return;
        }
        feed.subscriptions_seen = 0;
        let epochs = || members.iter().filter_map(|&it| Some((it, self.feeds[it].as_ref()?)));
        let trusted = epochs().filter(|it| !it.1.is_suspect());
        let fellows = Vec::from_iter(trusted.filter_map(|it| it.1.streams().refusals.pass.as_ref()));
        let is_wanted = |pattern: &str| subscriptions.patterns().any(|it| topic::overlap(it, pattern));
        let verdicts = Vec::from_iter(epochs().map(|(member, epoch)| {
            let is_partial =
                epoch.streams().refusals.pass.as_ref().is_some_and(|it| it.falls_short_of_feed(&fellows, is_wanted));
            (member, if is_partial || epoch.is_barred() { Rights::Partial } else { Rights::WholeFeed })
        }));
        // A member that has just come may publish topics that were passed over while only a refused one was heard.
        let has_hidden_topics = |&(slot, rights): &(usize, Rights)| {
            let was_trusted = self.desk.merger.member(slot).is_some_and(|it| it.id.is_some() && it.rights != rights);
            was_trusted
                && rights == Rights::Partial
                && self.epoch(slot).admission.offends
                && !self.epoch(slot).is_barred()
        };
        if is_joining
            && verdicts.iter().any(has_hidden_topics)
            && let Some((feed, _)) = self.desk.merger.feed_mut(slot).filter(|it| it.0.has_passed_refused)
        {
            feed.merge.start_again(desk_time(now));
        }
        for (member, rights) in verdicts {
            self.desk
                .reader(now, member)
                .iter_mut()
                .filter(|it| it.member.rights != rights)
                .for_each(|it| it.set_rights(rights));
        }
    }

    fn epoch(&self, slot: usize) -> &RemoteEpoch {
        self.feeds[slot].as_ref().expect("a member leaves its feed when it leaves the table")
    }
}

/// The lag of each wanted topic of each feed, and of `>`. Until a subscription has started, the merge has no cursors for
/// it, and its topics are those that the members have named.
pub(super) fn lags<'a>(
    now: Instant,
    merger: &'a Merger,
    epochs: &'a [Option<RemoteEpoch>],
) -> impl Iterator<Item = (&'a str, Duration)> {
    let unstarted = merger.feeds().flat_map(move |feed| feed.unstarted(now).map(move |it| (feed, it)));
    let named = unstarted.filter(|(_, it)| it.1 >= merger.behind_after).flat_map(move |(feed, (pattern, lag))| {
        feed.members.iter().filter_map(|&slot| epochs[slot].as_ref()).map(RemoteEpoch::directory).flat_map(
            move |names| {
                let wanted = names.names_matching(pattern).filter(|&it| names.is_wanted(it) && !names.is_retired(it));
                wanted.map(move |it| (names.names(it).0, lag))
            },
        )
    });
    merger.lags(now).chain(named)
}

/// A slot that neither an epoch nor a feed has. The table grows if need be.
pub(super) fn free_slot(table: &mut Vec<Option<RemoteEpoch>>, merger: &Merger) -> usize {
    (0..table.len()).find(|&slot| table[slot].is_none() && merger.feed(slot).is_none()).unwrap_or_else(|| {
        table.push(None);
        table.len() - 1
    })
}

//! Shows the merge how each member of a feed stands, and the monitor how fresh that makes the feed's topics.

use std::time::Duration;

use super::desk::Desk;
use super::freshness::Monitor;
use super::presence::Standing;
use super::remote_epoch::RemoteEpoch;
use super::streams::{Carrier, Inbox, Reading, Vitals};
use crate::wire::Heartbeat;
use crate::{Instant, Loss, TopicKind};

/// Takes in any pledge that a heartbeat has. It must come before the epoch's first message.
pub(super) fn hear(
    now: Instant,
    (slot, feed): (usize, &mut RemoteEpoch),
    beat: &Heartbeat<'_>,
    monitor: &Monitor,
    desk: &mut Desk,
) {
    let Some(pledge) = beat.pledge else { return };
    if pledge.is_member && feed.life.standing == Standing::Pending {
        desk.merger.join(now, (slot, feed.source()), beat.uptime, pledge);
    }
    feed.survey.is_merged = desk.merger.has(slot);
    if feed.survey.is_merged {
        desk.merger.hear(now, slot, beat.uptime, pledge);
    }
    feed.survey.deadline.hear(beat, pledge, monitor.limit());
}

/// The members' part of a survey, once each has had its own.
pub(super) fn survey(now: Instant, feeds: &[Option<RemoteEpoch>], monitor: &mut Monitor, desk: &mut Desk) {
    if desk.merger.is_empty() {
        return;
    }
    let lag_of =
        |it: Carrier| read(now, feeds[it.slot].as_ref().filter(|feed| feed.survey.is_merged)?, it, &desk.inbox).lag;
    let is_fresh = |it| lag_of(it).is_some_and(|lag| !monitor.is_too_much(lag));
    if desk.merger.is_due(now) || desk.merger.may_have_caught_up(now, monitor.limit(), is_fresh) {
        review(now, feeds, desk);
    }
    for (topic, lag) in desk.merger.lags(now) {
        let counts = match topic {
            Loss::UNNAMED => monitor.is_near(lag),
            _ => !monitor.is_near(lag) || desk.subscriptions.join_point(topic).is_some(),
        };
        let is_news = counts && monitor.forecast(topic, lag, &mut desk.inbox.notices);
        desk.counters.behind_notices += u64::from(is_news);
    }
}

fn review(now: Instant, feeds: &[Option<RemoteEpoch>], desk: &mut Desk) {
    let member = |slot: usize| feeds[slot].as_ref().filter(|it| it.survey.is_merged);
    for (slot, feed) in (0..feeds.len()).filter_map(|slot| Some((slot, member(slot)?))) {
        let (names, vitals, subscriptions) = (feed.directory(), vitals(now, feed, desk), &desk.subscriptions);
        // One that was retired before its subscription began still shows which life another member's topic is.
        let is_left_out = |topic| names.retired_at(topic).is_some() || feed.streams().refusals.contain(topic);
        let is_selected = |topic| subscriptions.join_point(names.names(topic).0).is_some();
        desk.merger.note_member(slot, (vitals, &feed.streams().refusals.pass), names, |it| {
            names.kind(it) != TopicKind::Snapshots && (names.is_wanted(it) || (is_left_out(it) && is_selected(it)))
        });
    }
    let (subscriptions, _, mut sink) = desk.for_names();
    let (merger, mut output) = sink.for_merge();
    let read = |it: Carrier, inbox: &Inbox| member(it.slot).map(|feed| read(now, feed, it, inbox)).unwrap_or_default();
    merger.review((now, subscriptions), read, &mut output);
}

fn vitals(now: Instant, feed: &RemoteEpoch, desk: &Desk) -> Vitals {
    // A stray that has taken the feed's name is none of its members.
    if feed.is_barred() && !feed.is_announced() {
        return Vitals { is_gone: true, is_over: true, is_barred: true, ..Vitals::default() };
    }
    let (uptime, has_lapsed) = (feed.contact.uptime(), feed.survey.lapse(now).is_some());
    let has_answered = feed.contact.token().is_some();
    let is_open = feed.life.standing == Standing::Current && !feed.liveness.has_closed();
    Vitals {
        is_live: is_open && !feed.is_stale() && !feed.is_barred() && !has_lapsed,
        has_answered,
        // Its open notices are given at its review, and must come first.
        is_gone: feed.is_over() || feed.liveness.has_expired(feed.contact.reviewed_at) || feed.is_barred(),
        is_over: feed.is_over(),
        has_closed: feed.liveness.has_closed(),
        is_barred: feed.is_barred(),
        has_whole_state: is_open
            && !feed.is_suspect()
            && feed.discovery.state.is_some_and(|it| it.complete_topics.is_some()),
        has_lapsed,
        born_by: feed.contact.born_by(),
        open_until: feed.liveness.open_until(&feed.contact),
        clock: if has_answered {
            (now - feed.survey.clock.age(now, uptime), uptime)
        } else {
            (now, feed.contact.uptime_at(now))
        },
        listed_until: match feed.life.closed_at.filter(|_| has_answered && !feed.may_lack_wanted_names()) {
            Some(closed_at) => closed_at,
            None => feed.survey.listed_until(feed.streams()),
        },
        lag_of_unnamed: feed.lag_of_unnamed(now, |_| true, &desk.subscriptions),
        may_have_more: feed.may_declare_wanted(&desk.subscriptions, now),
        is_unnamed_waiting: feed.survey.is_unnamed_waiting,
        window: feed.liveness.window(),
    }
}

fn read(now: Instant, feed: &RemoteEpoch, Carrier { slot, topic }: Carrier, inbox: &Inbox) -> Reading {
    let (names, streams) = (feed.directory(), feed.streams());
    let lag = feed.survey.lag_of_stream(now, topic, streams);
    // A change of state that waits is one member's copy, and counts only in that member's lag.
    let copy = names.stream_of(topic).filter(|_| names.kind(topic) == TopicKind::State);
    let waiting = copy.and_then(|stream| inbox.oldest(inbox.author(slot), topic, stream));
    let least = waiting.map(|it| feed.survey.clock.age(now, it.uptime())).max(feed.survey.lapse(now));
    Reading {
        lag: lag.map(|lag| lag.max(least.unwrap_or_default())),
        read_until: now - lag.unwrap_or_default(),
        max_age: Some(names.max_ages.of(topic)).filter(|&it| it < Duration::MAX),
        is_wanted: names.is_wanted(topic),
        is_refused: streams.refusals.contain(topic),
        retired_at: names.retired_at(topic),
        has_ended: names.is_retired(topic) && !names.is_wanted(topic),
    }
}

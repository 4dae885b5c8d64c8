//! Shows the merge how each member of a feed stands, and the monitor how fresh that makes the feed's topics.

use super::desk::Desk;
use super::feed::Feed;
use super::freshness::Monitor;
use super::presence::Standing;
use super::streams::{Carrier, Vitals};
use crate::wire::Heartbeat;
use crate::{Instant, Loss, TopicKind};

/// Takes in any pledge that a heartbeat has. It must come before the epoch's first message.
pub(super) fn hear(
    now: Instant,
    (slot, feed): (usize, &mut Feed),
    beat: &Heartbeat<'_>,
    monitor: &Monitor,
    desk: &mut Desk,
) {
    let Some(pledge) = beat.pledge.0 else { return };
    if pledge.is_member && feed.standing == Standing::Pending {
        desk.merger.join(now, slot, feed.source(), now - beat.uptime);
    }
    feed.survey.is_merged = desk.merger.has(slot);
    feed.survey.deadline.hear(beat, pledge, monitor.limit());
}

/// The members' part of a survey, once each has had its own.
pub(super) fn survey(now: Instant, feeds: &[Option<Feed>], monitor: &mut Monitor, desk: &mut Desk) {
    if desk.merger.is_empty() {
        return;
    }
    let member = |slot: usize| feeds[slot].as_ref().filter(|it| it.survey.is_merged);
    for (slot, feed) in (0..feeds.len()).filter_map(|slot| Some((slot, member(slot)?))) {
        desk.merger.note_vitals(slot, vitals(now, feed, desk));
        let (names, streams) = (feed.directory(), feed.streams());
        let topics = names.topics_from(0).take_while(|_| !feed.survey.is_spent());
        for topic in topics.filter(|&it| names.kind(it) != TopicKind::Snapshots) {
            if let Some(lag) = feed.survey.lag_of_stream(now, topic, streams) {
                // A change of state that waits is one member's copy, and counts only in that member's lag.
                let copy = names.stream_of(topic).filter(|_| names.kind(topic) == TopicKind::State);
                let waiting = copy.and_then(|stream| desk.inbox.oldest(desk.inbox.author(slot), topic, stream));
                let lag = waiting.map_or(lag, |stamp| lag.max(feed.survey.clock.age(now, stamp.uptime())));
                desk.merger.note_lag(Carrier { slot, topic }, lag, names.max_ages.of(topic), names);
            }
        }
    }
    let mut sink = desk.sink();
    let (merger, mut output) = sink.for_merge();
    merger.review(now, &mut output);
    for (topic, lag) in desk.merger.lags(now) {
        let counts = match topic {
            Loss::UNNAMED => monitor.is_near(lag),
            _ => !monitor.is_near(lag) || desk.subscriptions.join_point(topic).is_some(),
        };
        let is_news = counts && monitor.weigh(lag) && monitor.mark(topic, lag, &mut desk.inbox.notices);
        desk.counters.behind_notices += u64::from(is_news);
    }
}

fn vitals(now: Instant, feed: &Feed, desk: &Desk) -> Vitals {
    // A stray that has taken the feed's name is none of its members.
    if feed.is_barred() && !feed.is_announced() {
        return Vitals { is_gone: true, ..Vitals::default() };
    }
    let lapse = feed.survey.lapse(now);
    Vitals {
        is_live: feed.standing == Standing::Current
            && !feed.is_stale()
            && !feed.offends
            && !feed.liveness.has_closed()
            && lapse.is_none(),
        has_answered: feed.contact.token().is_some(),
        is_gone: feed.is_over() || feed.liveness.has_expired(now) || feed.is_barred(),
        is_closed: feed.standing == Standing::Closed,
        open_until: feed.liveness.open_until(&feed.contact),
        lapse,
        lag_of_unnamed: feed.lag_of_unnamed(now, |_| true, &desk.subscriptions).unwrap_or_default(),
    }
}

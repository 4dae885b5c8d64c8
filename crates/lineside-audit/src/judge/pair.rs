//! One life of a desk and one of a feed: every message that was owed, and what became of it.
//!
//! *Clear* time is time in which both were alive and running, and no fault stood between them.

use super::epoch::{Epoch, Published, Stream};
use super::hardship::Hardship;
use super::interest::{Hold, Interest};
use super::limits::{CURRENT, TIME_TO_MEET};
use super::spans::{NEVER, Spans};
use super::story::{Fate, Story};
use super::verdict::{Rule, Verdict, seconds};
use crate::record::{Life, MS, Micros, Run, SECOND, WINDOW};

/// Clear time enough to fetch the oldest thing that is missing.
const TIME_TO_REPAIR: Micros = SECOND;
/// Clear time in which a desk cannot fail to hear a publisher, though it may not learn its topics.
const TIME_TO_HEAR: Micros = 200 * MS;
/// How long after the window a gap may still hold its stream: half a second is promised, and it must first be heard of.
const LONGEST_STALL: Micros = SECOND;
/// How early a subscription may start on a network that is well.
const EARLY_START: Micros = 100 * MS;

pub(super) struct Pair<'a, 'b> {
    pub run: &'b Run,
    pub desk: &'b Life,
    pub desk_hardship: &'b Hardship,
    /// When the desk's record ends.
    pub desk_end: Micros,
    pub epoch: &'b Epoch<'a>,
    pub story: &'b Story<'a>,
    pub stopped: Spans,
    pub faulted: Spans,
    pub hindered: Spans,
}

/// Whether there was no fault in this time, nor so shortly before it that its backlog may be left: twice the length
/// of the recent faults and a second, or a window at most.
pub(super) fn is_untroubled(faulted: &Spans, stopped: &Spans, from: Micros, until: Micros) -> bool {
    faulted.iter().take_while(|(begun, _)| *begun < until).all(|(_, lifted)| {
        stopped.outside(lifted, from) >= WINDOW.min(TIME_TO_REPAIR + 2 * faulted.within(lifted - WINDOW, lifted))
    })
}

impl<'a> Pair<'a, '_> {
    pub fn clear(&self, from: Micros, until: Micros) -> Micros {
        self.hindered.outside(from, until)
    }

    fn is_untroubled(&self, from: Micros, until: Micros) -> bool {
        is_untroubled(&self.faulted, &self.stopped, from, until)
    }

    pub fn is_desk_struck(&self) -> bool {
        self.desk_hardship.faulted.iter().next().is_some()
    }

    /// Whether a message is of a backlog that the link is too narrow to clear before it leaves the window.
    fn is_hopeless(&self, published: Micros) -> bool {
        let outages = self.desk_hardship.faulted.iter();
        let mut its = outages.filter(|&(from, until)| (from - TIME_TO_MEET..until + TIME_TO_MEET).contains(&published));
        self.run.bottleneck.is_some_and(|link| its.any(|(from, until)| link.time_to_be_current(until - from).is_none()))
    }

    pub fn name(&self) -> String {
        format!("{} of {}", self.desk.record, self.epoch.life.record)
    }

    pub fn check_messages(&self, interest: &mut Interest<'a>, verdict: &mut Verdict) {
        for (name, stream) in &self.epoch.streams {
            let fates = self.story.streams.get(name).map_or(&[][..], |telling| &telling.fates);
            let mut moved_on = NEVER;
            for (index, message) in stream.messages.iter().enumerate().rev() {
                let fate = fates.get(index).copied().flatten();
                let case = || {
                    let fate = fate.map_or("never settled".into(), |(at, fate)| format!("{fate:?} at {}", seconds(at)));
                    format!("{}: {name} {}, published at {}, {fate}", self.name(), index + 1, seconds(message.offered))
                };
                if let Some((at, fate)) = fate {
                    // A stream is followed whole, from the oldest subscription to any of its topics.
                    let holds = stream.topics.iter().filter_map(|topic| interest.hold_at(topic, at));
                    let oldest = holds.min_by_key(|hold| hold.asked);
                    let wanted = if fate == Fate::Delivered { interest.hold_at(message.topic, at) } else { oldest };
                    let is_wanted = wanted.is_some() || self.is_parting(interest, stream, message, (at, fate));
                    verdict.check(Rule::Wanted, is_wanted, case);
                    // One that was dropped after the message was published may still be owed it. And a notice errs wide
                    // of a drop, as of a start, if the publisher could not be asked about it for a whole window.
                    let is_owed_to = |hold: &Hold| {
                        message.offered.min(at) <= hold.dropped
                            || fate == Fate::Expired
                                && message.offered < hold.dropped + WINDOW
                                && self.clear(hold.dropped, hold.dropped + WINDOW) < TIME_TO_MEET
                    };
                    let owing = stream.topics.iter().filter_map(|topic| {
                        let holds = interest.holds(topic).iter();
                        holds.copied().find(|hold| hold.asked <= at && is_owed_to(hold))
                    });
                    self.check_start(owing.min_by_key(|hold| hold.asked), message, (at, fate), verdict, case);
                }
                let holds = interest.holds(message.topic);
                if let Some(&hold) = holds.iter().rfind(|hold| self.is_owed(hold, message)) {
                    self.check_parting(stream, message, hold, fate.is_some(), verdict, case);
                    // No limit on time holds for what is still on its way when the topic is dropped.
                    let fate = fate.filter(|(at, _)| *at <= hold.dropped);
                    self.check_gap(stream, hold, fate.is_some(), moved_on, verdict, case);
                    self.check_times(message, hold, fate, verdict, case);
                }
                moved_on = fate.map_or(moved_on, |(at, _)| at);
            }
        }
    }

    /// After a topic is dropped, nothing may come but through trouble, and a message only if it is older than the call.
    fn is_parting(
        &self,
        interest: &mut Interest<'a>,
        stream: &Stream<'a>,
        message: &Published<'a>,
        (at, fate): (Micros, Fate),
    ) -> bool {
        let mut dropped = |topic| interest.holds(topic).iter().map(|hold| hold.dropped).rfind(|&dropped| dropped < at);
        if fate == Fate::Delivered {
            let met = stream.declared.max(self.story.announced.unwrap_or(NEVER));
            return dropped(message.topic).is_some_and(|dropped| {
                let since = (dropped - TIME_TO_MEET).min(message.offered);
                let had_trouble = met > since || !self.is_untroubled(since, at) || self.clear(since, at) < at - since;
                message.offered < dropped && had_trouble
            });
        }
        let mut since = stream.topics.iter().filter_map(|topic| Some(dropped(topic)? - TIME_TO_MEET));
        since.any(|since| self.clear(since, at) < at - since)
    }

    /// Dropping a topic does not cancel what was already 250 ms old. Within a window it is delivered or named.
    fn check_parting(
        &self,
        stream: &Stream<'_>,
        message: &Published<'_>,
        hold: Hold,
        is_settled: bool,
        verdict: &mut Verdict,
        case: impl Fn() -> String,
    ) {
        let Some(accepted) = message.accepted.filter(|_| !is_settled && hold.dropped < self.desk_end) else { return };
        let is_old = self.desk_hardship.stopped.outside(accepted, hold.dropped) > CURRENT;
        let knew_of_it = self.clear(stream.declared, hold.dropped + WINDOW) >= TIME_TO_MEET;
        let had_time = self.clear(hold.dropped, self.desk_end) >= WINDOW + LONGEST_STALL;
        verdict.check(Rule::NoSilentGap, !(is_old && knew_of_it && had_time), case);
    }

    pub fn is_owed(&self, hold: &Hold, message: &Published<'_>) -> bool {
        // A rewind goes only as far as the window reaches when the publisher is found.
        let is_rewound = || {
            hold.granted - hold.rewind < message.offered
                && self.clear(hold.granted, message.offered + WINDOW) >= TIME_TO_MEET
        };
        message.accepted.is_some_and(|accepted| accepted < hold.dropped.min(self.desk_end))
            && (hold.granted < message.offered || is_rewound())
    }

    fn check_start(
        &self,
        hold: Option<Hold>,
        message: &Published<'_>,
        (at, fate): (Micros, Fate),
        verdict: &mut Verdict,
        case: impl Fn() -> String,
    ) {
        let (Some(hold), Some(accepted)) = (hold, message.accepted) else { return };
        // One that was taken for dead may come back, but too late to have said.
        let given_up = if matches!(fate, Fate::Gone | Fate::MaybeLost) { at } else { NEVER };
        let knew_where_to_start = self.clear(hold.asked, given_up.min(hold.asked + WINDOW)) >= TIME_TO_MEET;
        if accepted < hold.asked && (fate == Fate::Delivered || knew_where_to_start) {
            // The start errs early by the network's delay, which a queue, a fault or a wait for a processor adds to.
            let stopped = |of: &Hardship| of.stopped.within(hold.asked - TIME_TO_MEET, hold.asked + TIME_TO_MEET);
            let faulted = self.faulted.within(hold.asked - WINDOW, hold.asked + WINDOW);
            let queue = self.run.bottleneck.map_or(0, |link| link.queue);
            let delay = queue + faulted + stopped(self.desk_hardship) + stopped(&self.epoch.hardship);
            let early = hold.asked - hold.rewind - accepted;
            verdict.check(Rule::NoHistory, early <= EARLY_START + delay, || {
                format!("{}, subscribed at {} with a rewind of {}", case(), seconds(hold.asked), seconds(hold.rewind))
            });
        }
    }

    fn check_gap(
        &self,
        stream: &Stream<'_>,
        hold: Hold,
        is_settled: bool,
        moved_on: Micros,
        verdict: &mut Verdict,
        case: impl Fn() -> String,
    ) {
        // A topic whose name had no time to come is told of as `>`. Of a life that was never heard, nothing can be.
        let is_unnamed = || self.clear(stream.declared, NEVER) < TIME_TO_MEET && !self.story.unnamed.is_empty();
        let was_heard = || self.story.announced.is_some() || self.clear(0, NEVER) >= TIME_TO_HEAR;
        let given_up = || self.desk_hardship.hindered.after_outside(self.epoch.life.ended, WINDOW + LONGEST_STALL);
        let is_over = || self.story.ended().unwrap_or_else(given_up) < hold.dropped;
        let is_passed = || moved_on < hold.dropped || (is_over() && was_heard() && !is_unnamed());
        verdict.check(Rule::NoSilentGap, is_settled || !is_passed(), case);
    }

    fn check_times(
        &self,
        message: &Published<'_>,
        hold: Hold,
        fate: Option<(Micros, Fate)>,
        verdict: &mut Verdict,
        case: impl Fn() -> String,
    ) {
        let published = message.accepted.unwrap_or(message.offered);
        let owed_from = published.max(hold.granted);
        let settled = fate.map_or(hold.dropped.min(self.desk_end), |(at, _)| at);
        let waited = self.clear(owed_from, settled);
        let case = || format!("{}, after {} clear", case(), seconds(waited));

        let is_delivered = fate.is_some_and(|(_, fate)| fate == Fate::Delivered);
        let expires = message.offered + WINDOW;
        // If time was cut short by a death, older messages may still have been ahead of it.
        let backlog = if expires < settled.min(self.epoch.life.ending) {
            0
        } else {
            self.faulted.within(published - WINDOW, settled)
        };
        let had_time = self.clear(owed_from, expires.min(settled)) >= TIME_TO_REPAIR + backlog;
        verdict.check(Rule::Repaired, is_delivered || !had_time || self.is_hopeless(published), case);

        // Rewound messages are a backlog too, and so is what waits behind them or behind a predecessor.
        let is_under_way = self.stopped.outside(hold.granted, owed_from) >= hold.rewind
            && owed_from >= self.epoch.opened + TIME_TO_MEET;
        // Behind a bottleneck, what a neighbour's fault may cost depends on its width and queue, and has rules of its own.
        if is_under_way && self.run.bottleneck.is_none() && self.is_untroubled(published, settled) {
            verdict.measure("untroubled latency", waited);
            verdict.check(Rule::Undisturbed, waited <= CURRENT, case);
        }

        if settled > expires {
            // A dead publisher's known gaps must be named too, though its unknown tail has to wait for a successor.
            let is_known = fate.is_some_and(|(_, fate)| fate != Fate::MaybeLost);
            let since_death =
                if is_known { self.desk_hardship.hindered.outside(self.epoch.life.ended, settled) } else { 0 };
            let overdue = self.clear(published + WINDOW, settled).max(since_death - WINDOW);
            verdict.measure("stall beyond the window", overdue);
            verdict.check(Rule::NoStall, overdue <= LONGEST_STALL, case);
        }
    }
}

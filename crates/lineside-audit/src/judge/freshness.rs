//! Whether a desk could ever have taken an old screen for a live one, or was warned for nothing.

use std::collections::{BTreeMap, HashMap};

use lineside::Loss;

use super::interest::{Hold, Interest};
use super::limits::{CURRENT, TIME_TO_MEET, TIME_TO_NOTICE, TIME_TO_WARN};
use super::pair::Pair;
use super::screen::Screen;
use super::spans::{NEVER, Spans};
use super::verdict::{Rule, Verdict, seconds};
use crate::record::{Fact, Line, MS, Micros, SECOND, Scene};

/// For a bus that counts in microseconds, as the records do.
const ROUNDING: Micros = 10;
/// How much too old an age may be, beside any queue and what held the two up as they met.
const AGE_ERRS_OLD: Micros = 50 * MS;
/// With less starvation than this in the half second before, it does not explain a `Behind`.
const CAUSE_FOR_WARNING: Micros = 100 * MS;

/// One desk, and all that it could have heard.
pub(super) struct Freshness<'a, 'b> {
    pub lines: &'b [Line<'a>],
    pub pairs: &'b [Pair<'a, 'b>],
    pub screen: &'b Screen<'a>,
}

/// A time in which the application lacked something that had been published on a topic, or nobody could have known.
struct Lack {
    /// The true lag was at least the time since then.
    since: Micros,
    /// The desk had been told of the epoch by then, and had asked for the topic.
    known: Micros,
    until: Micros,
}

impl Lack {
    fn stale(&self) -> (Micros, Micros) {
        ((self.since + CURRENT).max(self.known), self.until)
    }
}

impl<'a> Freshness<'a, '_> {
    pub fn check(&self, interest: &mut Interest<'a>, verdict: &mut Verdict) {
        let Some(any) = self.pairs.first() else { return };
        let mut answers: HashMap<&str, Vec<_>> = HashMap::new();
        for line in self.lines {
            if let Fact::Asked { topic, lag, is_behind } = line.fact {
                answers.entry(topic).or_default().push((line.at, lag, is_behind));
            }
        }
        let mut lacks: BTreeMap<&str, Vec<Lack>> = BTreeMap::new();
        for pair in self.pairs {
            let mut keep = |topic, lack: Lack| {
                if lack.until - lack.since > CURRENT || answers.contains_key(topic) {
                    lacks.entry(topic).or_default().push(lack);
                }
            };
            unhanded(pair, interest, &mut keep);
            unknowable(pair, interest, &mut keep);
        }

        for (topic, lacks) in &lacks {
            let covered: Spans = self.screen.warnings_of(topic).chain(any.desk_hardship.stopped.iter()).collect();
            for (from, until) in lacks.iter().map(Lack::stale).collect::<Spans>().iter() {
                let unwarned = covered.outside(from, until) - self.screen.longest_work;
                verdict.measure("wait for Behind", unwarned);
                verdict.check(Rule::BehindTold, unwarned <= TIME_TO_WARN, || {
                    let (from, until, unwarned) = (seconds(from), seconds(until), seconds(unwarned));
                    format!("{}: {topic} was stale from {from} to {until}, {unwarned} unwarned", any.desk.record)
                });
            }
            check_answers(&any.desk.record, topic, lacks, answers.get(topic).map_or(&[], Vec::as_slice), verdict);
        }
        self.check_messages(interest, verdict);
        // Behind a full link, heartbeats are lost and late for reasons that the records do not show.
        if matches!(any.run.scene, Scene::Medley | Scene::Slow | Scene::Unicast) {
            let stale = lacks.values().flatten().map(Lack::stale).filter(|(from, until)| from < until);
            self.check_warnings_are_true(any, &stale.collect(), interest, verdict);
        }
    }

    /// Nothing excuses an age that is too young, or an old message that a poll hands over with no warning before it.
    fn check_messages(&self, interest: &mut Interest<'a>, verdict: &mut Verdict) {
        let pairs: HashMap<_, _> = self.pairs.iter().map(|pair| (pair.epoch.source.epoch, pair)).collect();
        let mut polled = -NEVER;
        for &Line { at, fact } in self.lines {
            if fact == Fact::Polled {
                polled = at;
            }
            let Fact::Message { source, stream, topic, seq, age, .. } = fact else { continue };
            let Some(pair) = pairs.get(&source.epoch) else { continue };
            let sent =
                pair.epoch.streams.get(stream).and_then(|sent| sent.messages.get((seq as usize).wrapping_sub(1)));
            let Some((offered, accepted)) = sent.and_then(|sent| Some((sent.offered, sent.accepted?))) else {
                continue;
            };
            let case = || {
                let (published, at) = (seconds(accepted), seconds(at));
                format!(
                    "{}: {stream} {seq}, published at {published}, handed over at {at}, age {age:?} µs",
                    pair.name()
                )
            };
            if let Some(age) = age {
                verdict.check(Rule::NeverYounger, age + ROUNDING >= at - accepted, case);
                let excess = age - (at - offered);
                if excess > AGE_ERRS_OLD / 10 {
                    let excess = excess - unmeasured_delay(pair, offered, at, excess);
                    verdict.measure("excess of an age", excess);
                    verdict.check(Rule::LittleOlder, excess <= AGE_ERRS_OLD, case);
                } else {
                    verdict.check(Rule::LittleOlder, true, case);
                }
            }
            // History that was asked for is old by request.
            let is_live = |hold: Hold| hold.granted < offered;
            if polled - accepted > CURRENT + ROUNDING && interest.hold_at(topic, at).is_some_and(is_live) {
                let is_warned = self.screen.warnings_of(topic).any(|(from, until)| (from..=until).contains(&at));
                verdict.check(Rule::WarnedFirst, is_warned, case);
            }
        }
    }

    fn check_warnings_are_true(
        &self,
        any: &Pair<'_, '_>,
        stale: &Spans,
        interest: &mut Interest<'a>,
        verdict: &mut Verdict,
    ) {
        for (&topic, warnings) in &self.screen.behind {
            let has_topic = |pair: &&Pair<'_, '_>| {
                topic == Loss::UNNAMED || pair.epoch.streams.values().any(|stream| stream.topics.contains(&topic))
            };
            let pairs = || self.pairs.iter().filter(has_topic);
            let faults = pairs().flat_map(|pair| pair.faulted.iter());
            let deaths = pairs().map(|pair| (pair.epoch.life.ending, pair.story.ended().unwrap_or(NEVER)));
            let rewinds =
                interest.holds(topic).iter().filter(|hold| hold.rewind > 0).map(|hold| (hold.asked, hold.granted));
            let troubles = stale.iter().chain(faults).chain(deaths).chain(rewinds);
            let troubles: Spans = troubles.map(|(from, until)| (from, until + TIME_TO_NOTICE)).collect();
            let stopped: Spans = pairs().flat_map(|pair| pair.stopped.iter()).collect();
            let explained: Spans = troubles.iter().chain(stopped.iter()).collect();
            for &(from, until) in warnings {
                // Where packets are lost, a few heartbeats in a row may be.
                let has_cause = any.run.scene != Scene::Slow
                    || troubles.within(from - 1, from + 1) > 0
                    || stopped.within(from - SECOND / 2, from) >= CAUSE_FOR_WARNING;
                let lingered = explained.outside(from, until.min(any.desk_end));
                verdict.measure("wait for Current", lingered);
                verdict.check(Rule::BehindTrue, has_cause && lingered <= TIME_TO_NOTICE, || {
                    let (from, lingered) = (seconds(from), seconds(lingered));
                    format!("{}: {topic} was Behind at {from}, and for {lingered} with no cause", any.desk.record)
                });
            }
        }
    }
}

/// Each owed message, from its publication until it was handed over or named.
fn unhanded<'a>(pair: &Pair<'a, '_>, interest: &mut Interest<'a>, keep: &mut impl FnMut(&'a str, Lack)) {
    let Some(announced) = pair.story.announced else { return };
    // A twin that was taken for dead has had its notices, and owes nothing until it is back.
    let known = pair.story.deaths.iter().filter_map(|&(_, back)| back).max().unwrap_or(announced);
    let end = pair.story.ended().unwrap_or(pair.desk_end);
    for (name, stream) in &pair.epoch.streams {
        let fates = pair.story.streams.get(name).map_or(&[][..], |telling| &telling.fates);
        // Nothing can be said of a topic whose name has had no time to come, and nothing of it is on the screen.
        let first_told = fates.iter().flatten().next().map_or(NEVER, |&(at, _)| at);
        let known = known.max(first_told.min(pair.hindered.after_outside(stream.declared, TIME_TO_MEET)));
        for (index, message) in stream.messages.iter().enumerate() {
            let hold = interest.holds(message.topic).iter().rfind(|hold| pair.is_owed(hold, message));
            let Some((hold, since)) = hold.zip(message.accepted) else { continue };
            let settled = fates.get(index).copied().flatten().map_or(end.min(given_up(pair)), |(at, _)| at);
            keep(message.topic, Lack { since: since.max(hold.granted), known, until: settled.min(hold.dropped) });
        }
    }
}

/// Each time that a publisher could not be heard, for each of its topics, however quiet.
fn unknowable<'a>(pair: &Pair<'a, '_>, interest: &mut Interest<'a>, keep: &mut impl FnMut(&'a str, Lack)) {
    let Some(known) = pair.story.announced else { return };
    let end = pair.story.ended().unwrap_or(pair.desk_end).min(pair.epoch.closing.unwrap_or(NEVER)).min(given_up(pair));
    let severed: Spans = pair.desk_hardship.severed.iter().chain(pair.epoch.hardship.severed.iter()).collect();
    for (since, until) in severed.iter() {
        for stream in pair.epoch.streams.values().filter(|stream| pair.clear(stream.declared, since) >= TIME_TO_MEET) {
            for &topic in &stream.topics {
                for hold in interest.holds(topic) {
                    keep(
                        topic,
                        Lack { since: since.max(hold.granted), known, until: until.min(end).min(hold.dropped) },
                    );
                }
            }
        }
    }
}

/// When the epoch was first taken for dead.
fn given_up(pair: &Pair<'_, '_>) -> Micros {
    pair.story.deaths.iter().map(|&(told, _)| told).chain(pair.story.unnamed_for_good).min().unwrap_or(NEVER)
}

/// What an age may count twice: a wait between the client's reading of the clock and the bus's, and the delay of the
/// packets by which the desk learned the publisher's clock.
fn unmeasured_delay(pair: &Pair<'_, '_>, offered: Micros, at: Micros, excess: Micros) -> Micros {
    let queue = pair.run.bottleneck.map_or(0, |link| link.queue);
    queue + pair.hindered.within(offered.min(at - SECOND), at + excess + TIME_TO_WARN)
}

fn check_answers(
    desk: &str,
    topic: &str,
    lacks: &[Lack],
    answers: &[(Micros, Option<Micros>, bool)],
    verdict: &mut Verdict,
) {
    for lack in lacks {
        let first = answers.partition_point(|&(at, ..)| at <= lack.since.max(lack.known));
        for &(at, lag, is_behind) in answers[first..].iter().take_while(|&&(at, ..)| at < lack.until) {
            let least = at - lack.since - ROUNDING;
            // No answer is no claim to be live, but a topic that is followed must soon have one.
            let is_true = match lag {
                Some(lag) => lag >= least && (is_behind || least < CURRENT),
                None => at < lack.known + TIME_TO_NOTICE,
            };
            verdict.check(Rule::AnswerTrue, is_true, || {
                format!("{desk} at {}: {topic} lagged {}, and was said to lag {lag:?} µs", seconds(at), seconds(least))
            });
        }
    }
}

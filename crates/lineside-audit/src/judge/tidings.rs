//! Whether a desk was told in time that a publisher had fallen silent, come back, closed, crashed or got a twin.

use super::interest::Interest;
use super::limits::{CAUSE_FOR_SILENCE, TIME_TO_DRAIN, TIME_TO_MEET, TIME_TO_NOTICE};
use super::pair::Pair;
use super::spans::{NEVER, Spans};
use super::verdict::{Rule, Verdict, seconds};
use crate::record::{Harm, MS, Micros, SECOND, Scene};

const SILENT_WITHIN: Micros = 500 * MS;
/// Clear time in which a close cannot be missed.
const TIME_TO_HEAR_CLOSE: Micros = 300 * MS;

impl<'a> Pair<'a, '_> {
    pub fn check_tidings(&self, interest: &mut Interest<'a>, verdict: &mut Verdict) {
        self.check_unnamed_is_true(interest, verdict);
        let Some(announced) = self.story.announced else { return };
        let end = self.story.ended().unwrap_or(self.desk_end);
        self.check_silence_is_told(announced, end, interest, verdict);
        self.check_silence_is_true(end, verdict);
        self.check_ending(interest, verdict);
    }

    /// For two epochs that the desk had both been told of.
    pub fn check_conflict_is_told(&self, twin: &Self, verdict: &mut Verdict) {
        let hindered: Spans = self.hindered.iter().chain(twin.hindered.iter()).collect();
        let both_known = self.story.announced.zip(twin.story.announced).map_or(NEVER, |(one, other)| one.max(other));
        if hindered.outside(both_known, NEVER) >= TIME_TO_NOTICE {
            verdict.check(Rule::Twins, self.story.has_conflict, || format!("{}: no NameConflict", self.name()));
        }
    }

    fn check_silence_is_told(
        &self,
        announced: Micros,
        end: Micros,
        interest: &mut Interest<'a>,
        verdict: &mut Verdict,
    ) {
        let desk = self.desk_hardship;
        let severed: Spans = desk.severed.iter().chain(self.epoch.hardship.severed.iter()).collect();
        for (from, until) in severed.iter().filter(|(from, _)| (announced..end).contains(from)) {
            let is_draining = desk.faulted.within(from - TIME_TO_DRAIN, from - TIME_TO_DRAIN / 2) > 0;
            // Open notices say more than `Silent` would.
            let warnings = self.story.silences.iter().chain(&self.story.deaths);
            let standing = warnings.filter(|(_, back)| back.is_none_or(|back| back > from + SILENT_WITHIN));
            let told = standing.map(|(told, _)| *told).min().unwrap_or(NEVER);
            let took = desk.stopped.outside(from, told.min(until).min(end));
            let mut topics = self.epoch.streams.values().flat_map(|stream| &stream.topics);
            let is_wanted = topics
                .any(|topic| interest.hold_at(topic, from).is_some_and(|hold| hold.dropped > from + SILENT_WITHIN));
            if !is_draining && is_wanted {
                verdict.measure("wait for Silent", took);
                verdict.check(Rule::SilenceTold, took <= SILENT_WITHIN, || {
                    format!("{}: severed at {}, and not Silent for {}", self.name(), seconds(from), seconds(took))
                });
            }
        }
    }

    fn check_silence_is_true(&self, end: Micros, verdict: &mut Verdict) {
        for &(silent, back) in &self.story.silences {
            let trouble = self.hindered.within(silent - SECOND, silent);
            if self.run.scene == Scene::Slow {
                self.check_silence_is_not_our_own(silent, verdict);
            }
            let lingered = self.clear(silent, back.unwrap_or(end));
            verdict.measure("wait for Back", lingered);
            verdict.check(Rule::SilenceTrue, trouble >= CAUSE_FOR_SILENCE && lingered <= TIME_TO_NOTICE, || {
                let (trouble, lingered) = (seconds(trouble), seconds(lingered));
                format!(
                    "{}: Silent at {} after {trouble} of trouble, for {lingered} clear",
                    self.name(),
                    seconds(silent)
                )
            });
        }
    }

    /// A desk that is slow or paused has the publisher's packets in its own socket.
    fn check_silence_is_not_our_own(&self, silent: Micros, verdict: &mut Verdict) {
        let own = self.run.faults.iter().filter(|fault| fault.nodes.contains(&self.desk.node));
        let on_its_link = own.filter(|fault| !matches!(fault.harm, Harm::Slow | Harm::Pause));
        let trouble: Spans =
            on_its_link.map(|fault| fault.at_most).chain(self.epoch.hardship.hindered.iter()).collect();
        verdict.check(Rule::SilenceTrue, trouble.within(silent - SECOND, silent) >= CAUSE_FOR_SILENCE, || {
            format!("{}: Silent at {}, of a publisher whose packets were arriving", self.name(), seconds(silent))
        });
    }

    fn check_ending(&self, interest: &mut Interest<'a>, verdict: &mut Verdict) {
        let life = self.epoch.life;
        match self.epoch.closing {
            Some(closing) => {
                self.check_close_is_prompt(closing, verdict);
                let could_hear = self.clear(closing, life.ended) >= TIME_TO_HEAR_CLOSE;
                if could_hear && self.desk_hardship.stopped.outside(life.ended, self.desk_end) >= TIME_TO_NOTICE {
                    let is_exact =
                        !self.story.is_left_unnamed && self.story.streams.values().all(|telling| !telling.is_left_open);
                    let is_told = self.story.closed.is_some() && is_exact;
                    verdict.check(Rule::Ended, is_told, || format!("{}: no Closed, or an open notice", self.name()));
                } else if self.story.closed.is_some() {
                    self.check_known_streams_end_exactly(closing, verdict);
                }
            }
            None => {
                let Some(succeeded) = self.story.succeeded else { return };
                if interest.has_wildcard_at(life.ending) {
                    let is_told = self.story.is_left_unnamed;
                    verdict.check(Rule::Ended, is_told, || format!("{}: no notice for unnamed topics", self.name()));
                }
                for (name, stream) in &self.epoch.streams {
                    let telling = self.story.streams.get(name);
                    let is_known = telling.is_some() || self.clear(stream.declared, NEVER) >= TIME_TO_MEET;
                    let mut holds = stream.topics.iter().filter_map(|topic| interest.hold_at(topic, succeeded));
                    if is_known && holds.any(|hold| hold.granted < life.ending) {
                        let is_left_open = telling.is_some_and(|telling| telling.is_left_open);
                        verdict
                            .check(Rule::Ended, is_left_open, || format!("{}: no open notice for {name}", self.name()));
                    }
                }
            }
        }
    }

    /// `Closed` does not wait for the linger to end, once the desk has had all that it is going to get.
    fn check_close_is_prompt(&self, closing: Micros, verdict: &mut Verdict) {
        let fates = self.story.streams.values().flat_map(|telling| telling.fates.iter().flatten());
        let had_all = fates.map(|&(at, _)| at).chain(self.story.announced).fold(closing, Micros::max);
        let waited = self.clear(had_all, self.story.closed.unwrap_or(NEVER));
        verdict.measure("wait for Closed", waited);
        verdict.check(Rule::Ended, waited <= TIME_TO_NOTICE, || {
            format!("{}: had all at {}, and no Closed for {} clear", self.name(), seconds(had_all), seconds(waited))
        });
    }

    /// Either a name had no time to come, or no close was heard and more was asked for than the names that had.
    fn check_unnamed_is_true(&self, interest: &Interest<'a>, verdict: &mut Verdict) {
        for &(declared, told) in &self.story.unnamed {
            let has_had_time = |declared| self.clear(declared, told) >= TIME_TO_MEET;
            let streams = self.epoch.streams.values().filter(|stream| has_had_time(stream.declared));
            let known = Vec::from_iter(streams.flat_map(|stream| stream.topics.iter().copied()));
            let is_close_heard = self.story.closed.is_some() && self.epoch.closing.is_some_and(|at| at <= told);
            let is_true = declared.is_some_and(|declared| !has_had_time(declared))
                || (!is_close_heard && interest.has_asked_beyond(&known, told));
            verdict
                .check(Rule::ExactNotice, is_true, || format!("{}: unnamed topics at {}", self.name(), seconds(told)));
        }
    }

    /// The heartbeat that tells of a close also says where each stream ends, so only one not yet known may be left open.
    fn check_known_streams_end_exactly(&self, closing: Micros, verdict: &mut Verdict) {
        for (name, stream) in &self.epoch.streams {
            let Some(telling) = self.story.streams.get(name) else { continue };
            let was_heard = telling.fates.iter().flatten().any(|&(at, _)| at < closing);
            if was_heard || self.clear(stream.declared, closing) >= TIME_TO_MEET {
                verdict.check(Rule::Ended, !telling.is_left_open, || format!("{}: {name} is left open", self.name()));
            }
        }
    }
}

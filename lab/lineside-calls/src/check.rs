//! A record of what callers and servers saw, and the rules that it must keep. All times are on one true clock, in nanoseconds.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// One thing that an application saw. `id` names a request, and is also the start of its payload.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the variants describe their fields")]
pub enum Entry {
    /// A caller is about to send a request, whose topic and payload have this [`digest`].
    Called { id: u64, digest: u64, deadline: u64 },
    /// The server of this epoch has handed it over, no sooner than `at`. `is_entitled` is false if that server had closed,
    /// was a lapsed member, did not serve the topic, or was not on its caller's list.
    Handed { id: u64, digest: u64, epoch: u64, at: u64, is_entitled: bool },
    /// Its application is about to give this reply.
    Replied { id: u64, digest: u64 },
    /// The caller has its answer, no later than `at`.
    Answered { id: u64, at: u64, outcome: Outcome },
    /// The caller was running, and wanted an answer, from its deadline until this time.
    Waited { id: u64, until: u64 },
    /// Nothing was wrong during this request, so the rule for who is asked settles its answer.
    Expected { id: u64, outcome: Expectation },
}

impl Entry {
    /// The request that it is about.
    pub fn id(&self) -> u64 {
        let (Self::Called { id, .. }
        | Self::Handed { id, .. }
        | Self::Replied { id, .. }
        | Self::Answered { id, .. }
        | Self::Waited { id, .. }
        | Self::Expected { id, .. }) = *self;
        id
    }
}

/// An answer.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "as the library's answers")]
pub enum Outcome {
    Reply { digest: u64, epoch: u64 },
    NotDelivered(String),
    Unknown,
}

/// The answer that is due.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Expectation {
    /// A reply from this epoch.
    ReplyFrom(u64),
    /// A refusal with the reason of this name.
    NotDelivered(String),
}

/// A promise.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rule {
    /// What is handed over was sent, with that topic and payload.
    AsSent,
    /// A request is handed over at most once, whatever the epoch.
    AtMostOnce,
    /// It is not handed over from its deadline on.
    InTime,
    /// Only a server that may take it does.
    Entitled,
    /// One that is answered `NotDelivered` is never handed over.
    NotDeliveredIsCertain,
    /// Nothing is handed over after its answer, even `Unknown`.
    AnswerIsFinal,
    /// A reply is the one that was given, and names the epoch that gave it.
    TrueReply,
    /// A caller that waits gets one answer, by its deadline.
    OneAnswer,
    /// With nothing wrong, the right server replies, or the refusal has the right reason.
    RightServer,
    /// An address that has not shown that it can receive is sent no more than came from it.
    NoAmplifier,
}

/// What a record holds.
#[derive(Debug, Clone, Default)]
pub struct Verdict {
    /// Each rule that is broken, with the request that breaks it.
    pub violations: Vec<(Rule, u64)>,
    /// How many answers there were of each kind. Unknown ones are told apart by whether they were handed over.
    pub answers: BTreeMap<String, u64>,
}

/// A payload of this length, or of 8 bytes if that is more, which depends on the id in every byte.
pub fn payload(id: u64, len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len.max(8)];
    fastrand::Rng::with_seed(id).fill(&mut bytes);
    bytes[..8].copy_from_slice(&id.to_le_bytes());
    bytes
}

/// The id at the start of a payload.
pub fn id_of(payload: &[u8]) -> u64 {
    payload.first_chunk().map_or(u64::MAX, |it| u64::from_le_bytes(*it))
}

/// Of a request. That of a reply has an empty topic.
pub fn digest(topic: &str, payload: &[u8]) -> u64 {
    xxh3_64_with_seed(payload, xxh3_64(topic.as_bytes()))
}

impl From<&lineside_request::Answer> for Outcome {
    fn from(answer: &lineside_request::Answer) -> Self {
        match answer {
            lineside_request::Answer::Reply(it) => Self::Reply { digest: digest("", &it.payload), epoch: it.epoch.0 },
            lineside_request::Answer::NotDelivered(reason) => Self::NotDelivered(reason.name().to_owned()),
            lineside_request::Answer::Unknown => Self::Unknown,
        }
    }
}

#[derive(Default)]
struct Story<'a> {
    /// Its digest and deadline.
    call: Option<(u64, u64)>,
    handovers: Vec<Handover>,
    reply: Option<u64>,
    answers: Vec<(u64, &'a Outcome)>,
    waited_until: Option<u64>,
    expected: Option<&'a Expectation>,
}

struct Handover {
    digest: u64,
    epoch: u64,
    at: u64,
    is_entitled: bool,
}

/// Judges a record, whose entries may be in any order.
pub fn check(record: &[Entry]) -> Verdict {
    let mut stories = BTreeMap::<u64, Story<'_>>::new();
    for entry in record {
        let story = stories.entry(entry.id()).or_default();
        match *entry {
            Entry::Called { digest, deadline, .. } => story.call = Some((digest, deadline)),
            Entry::Handed { digest, epoch, at, is_entitled, .. } => {
                story.handovers.push(Handover { digest, epoch, at, is_entitled });
            }
            Entry::Replied { digest, .. } => _ = story.reply.get_or_insert(digest),
            Entry::Answered { at, ref outcome, .. } => story.answers.push((at, outcome)),
            Entry::Waited { until, .. } => story.waited_until = Some(until),
            Entry::Expected { ref outcome, .. } => story.expected = Some(outcome),
        }
    }
    let mut verdict = Verdict::default();
    for (id, story) in stories {
        verdict.violations.extend(story.rules().into_iter().filter(|it| !it.1).map(|(rule, _)| (rule, id)));
        let kind = match story.answers.first() {
            None => "none",
            Some((_, Outcome::Reply { .. })) => "reply",
            Some((_, Outcome::NotDelivered(reason))) => reason,
            Some((_, Outcome::Unknown)) if story.handovers.is_empty() => "unknown, not handed over",
            Some((_, Outcome::Unknown)) => "unknown, handed over",
        };
        *verdict.answers.entry(kind.to_owned()).or_default() += 1;
    }
    verdict
}

impl Story<'_> {
    /// Each rule, and whether it is kept.
    fn rules(&self) -> [(Rule, bool); 9] {
        let all_handovers = |holds: &dyn Fn(&Handover) -> bool| self.handovers.iter().all(holds);
        let (answered_at, outcome) = self.answers.first().copied().unzip();
        let is_true_reply = match outcome {
            Some(&Outcome::Reply { digest, epoch }) => {
                self.reply == Some(digest) && self.handovers.iter().any(|it| it.epoch == epoch)
            }
            _ => true,
        };
        let is_as_expected = match (self.expected, outcome) {
            (None, _) => true,
            (Some(Expectation::ReplyFrom(due)), Some(Outcome::Reply { epoch, .. })) => due == epoch,
            (Some(Expectation::NotDelivered(due)), Some(Outcome::NotDelivered(reason))) => due == reason,
            _ => false,
        };
        let is_answered = self.waited_until.is_none_or(|until| answered_at.is_some_and(|at| at <= until));
        let is_refused = matches!(outcome, Some(Outcome::NotDelivered(_)));
        [
            (Rule::AsSent, all_handovers(&|it| self.call.is_some_and(|(digest, _)| digest == it.digest))),
            (Rule::AtMostOnce, self.handovers.len() <= 1),
            (Rule::InTime, all_handovers(&|it| self.call.is_none_or(|(_, deadline)| it.at < deadline))),
            (Rule::Entitled, all_handovers(&|it| it.is_entitled)),
            (Rule::NotDeliveredIsCertain, !is_refused || self.handovers.is_empty()),
            (Rule::AnswerIsFinal, all_handovers(&|it| answered_at.is_none_or(|at| it.at <= at))),
            (Rule::TrueReply, is_true_reply),
            (Rule::OneAnswer, self.answers.len() <= 1 && is_answered),
            (Rule::RightServer, is_as_expected),
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn handed(digest: u64, at: u64, is_entitled: bool) -> Entry {
        Entry::Handed { id: 1, digest, epoch: 7, at, is_entitled }
    }

    fn answered(at: u64, outcome: Outcome) -> Entry {
        Entry::Answered { id: 1, at, outcome }
    }

    #[test]
    fn each_rule_fires_on_a_record_that_breaks_only_it() {
        let broken = |rest: &[Entry]| {
            let start = [Entry::Called { id: 1, digest: 5, deadline: 100 }, Entry::Replied { id: 1, digest: 6 }];
            Vec::from_iter(check(&[&start, rest].concat()).violations.into_iter().map(|it| it.0))
        };
        let (good, reply) = (|| handed(5, 10, true), |digest, epoch| answered(20, Outcome::Reply { digest, epoch }));
        let expected = |epoch| Entry::Expected { id: 1, outcome: Expectation::ReplyFrom(epoch) };
        assert_eq!(broken(&[good(), reply(6, 7), expected(7), Entry::Waited { id: 1, until: 101 }]), []);
        for (rule, rest) in [
            (Rule::AsSent, vec![handed(4, 10, true)]),
            (Rule::AtMostOnce, vec![good(), good()]),
            (Rule::InTime, vec![handed(5, 100, true)]),
            (Rule::Entitled, vec![handed(5, 10, false)]),
            (Rule::NotDeliveredIsCertain, vec![good(), answered(20, Outcome::NotDelivered("busy".into()))]),
            (Rule::AnswerIsFinal, vec![good(), answered(9, Outcome::Unknown)]),
            (Rule::TrueReply, vec![good(), reply(4, 7)]),
            (Rule::TrueReply, vec![good(), reply(6, 8)]),
            (Rule::OneAnswer, vec![good(), reply(6, 7), reply(6, 7)]),
            (Rule::OneAnswer, vec![Entry::Waited { id: 1, until: 101 }]),
            (Rule::RightServer, vec![good(), reply(6, 7), expected(8)]),
        ] {
            assert_eq!(broken(&rest), [rule]);
        }
    }
}

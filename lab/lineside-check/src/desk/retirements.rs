//! The rules for topics that end. A feed retires each after every so many messages, so a message's number says where its topic ends.

use std::collections::HashMap;

use lineside_workload::Plan;

use super::seen::{Declaration, Notice};
use crate::violation::Breach;

type Verdict = Result<(), (Breach, &'static str)>;

/// How far one stream has got in one epoch.
#[derive(Clone, Copy, Debug, Default)]
struct Told {
    /// The last topic that has had a message, with the number of the message that it ends after.
    shown: Option<(u32, u64)>,
    /// Whether it has had no open notice since its last message.
    is_unbroken: bool,
    /// The last message that was delivered or named.
    through: u64,
    retired: Option<u32>,
    /// `through` at the last `Retired`.
    retired_after: Option<u64>,
}

#[derive(Clone, Debug)]
struct Name {
    every: u64,
    is_held: bool,
    /// It has been dropped before, so what comes may be owed to an earlier subscription, which is owed no `Retired`.
    is_renewed: bool,
    epochs: HashMap<u64, Told>,
}

/// By topic name, for the feeds that retire topics.
#[derive(Clone, Debug)]
pub(super) struct Retirements(HashMap<String, Name>);

impl Retirements {
    pub(super) fn new(plan: &Plan) -> Self {
        let names =
            plan.topics.iter().map(|topic| (topic.name.clone(), plan.workload.feeds[topic.feed].retire_every as u64));
        let name = |every| Name { every, is_held: false, is_renewed: false, epochs: HashMap::new() };
        Self(names.filter(|&(_, every)| every > 0).map(|(topic, every)| (topic, name(every))).collect())
    }

    pub(super) fn are_any_due(&self) -> bool {
        !self.0.is_empty()
    }

    pub(super) fn hold(&mut self, topic: &str, is_held: bool) {
        if let Some(name) = self.0.get_mut(topic) {
            (name.is_held, name.is_renewed) = (is_held, name.is_renewed || !is_held);
        }
    }

    #[inline]
    pub(super) fn message(&mut self, Declaration { epoch, topic, id, .. }: Declaration, seq: u64) -> Verdict {
        let Some(name) = self.0.get_mut(topic) else { return Ok(()) };
        let (told, last) = (name.epochs.entry(epoch).or_default(), seq.next_multiple_of(name.every));
        let before = *told;
        (told.shown, told.is_unbroken, told.through) = (Some((id, last)), true, seq);
        match before.shown {
            _ if before.retired >= Some(id) => Err((Breach::MisplacedRetirement, "had a message after its end")),
            Some(shown) if shown.0.cmp(&id) != shown.1.cmp(&last) => {
                Err((Breach::Content, "had another topic's message"))
            }
            Some((shown, _)) if shown < id && before.retired < Some(shown) && !name.is_renewed => {
                Err((Breach::UntoldRetirement, "began before the end of the last of its name was told"))
            }
            _ => Ok(()),
        }
    }

    pub(super) fn loss(&mut self, notice: Notice) {
        if let Some(name) = self.0.get_mut(notice.stream) {
            let told = name.epochs.entry(notice.epoch).or_default();
            told.through = told.through.max(notice.last.unwrap_or_default());
            told.is_unbroken &= notice.last.is_some();
        }
    }

    pub(super) fn retired(&mut self, Declaration { epoch, topic, id, .. }: Declaration) -> Verdict {
        let name = self.0.get_mut(topic).ok_or((Breach::Content, "was never retired"))?;
        let told = name.epochs.entry(epoch).or_default();
        let is_owed_more = |last| told.through < last && told.is_unbroken && !name.is_renewed;
        let verdict = match told.shown {
            _ if !name.is_held && !name.is_renewed => Err((Breach::Unwanted, "ended, but was never subscribed to")),
            _ if told.retired >= Some(id) => Err((Breach::MisplacedRetirement, "ended twice, or after a later one")),
            Some((shown, _)) if id < shown => Err((Breach::MisplacedRetirement, "ended after a later one had begun")),
            Some((_, last)) if is_owed_more(last) => {
                Err((Breach::MisplacedRetirement, "ended before its last message"))
            }
            _ => Ok(()),
        };
        (told.retired, told.retired_after) = (told.retired.max(Some(id)), Some(told.through));
        verdict
    }

    /// Whether this message ends a topic, and that end has been told.
    pub(super) fn has_ended_with(&self, topic: &str, epoch: u64, seq: u64) -> bool {
        let name = self.0.get(topic).filter(|name| seq.is_multiple_of(name.every));
        name.and_then(|name| name.epochs.get(&epoch)).is_some_and(|told| told.retired_after == Some(seq))
    }
}

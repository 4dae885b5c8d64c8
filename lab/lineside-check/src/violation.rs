//! The ways in which a promise can be broken.

use std::collections::BTreeMap;
use std::fmt;

use lineside_workload::{Nanos, Plan, seconds};
use serde::{Deserialize, Serialize};

/// Examples kept of each kind. The rest are only counted.
const EXAMPLES: usize = 3;

/// A kind of violation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Breach {
    /// The bytes, number, topic or publisher of a message are not those published.
    Content,
    /// A message or notice on a topic that the subscriber did not hold.
    Unwanted,
    /// A message came twice.
    Duplicate,
    /// A message came after a later one, or after a notice of its loss.
    Order,
    /// Messages were passed over without a notice.
    SilentGap,
    /// The last owed messages of a stream were neither delivered nor noticed.
    Unsettled,
    /// An owed message was delivered or noticed after its deadline.
    Late,
    /// A notice came while its messages should still have been repairable.
    EarlyNotice,
    /// A stream went on, in order, from an open notice that no fault explains. So that notice came too soon.
    Resumed,
    /// A notice named messages that were delivered, noticed before, never published or never subscribed to.
    WrongRange,
    /// A message came after a later epoch's, or under another life's epoch.
    MixedEpochs,
    /// An epoch's first message came before the news of it.
    UnannouncedEpoch,
    /// A call to `publish` did not return promptly.
    PublishWaited,
    /// A topic was not called behind, though a message older than the limit had yet to be handed over.
    Stale,
    /// A message was older than its stated age.
    TooYoung,
    /// `Silent` was said or `Behind` stood for long without a cause, or `Behind` and `Current` did not take turns.
    FalseAlarm,
    /// A map that was said to be in step is not one that its publisher had.
    WrongState,
    /// A map went back to an earlier change or life.
    Backwards,
    /// A publisher that was loading, or a watch with a stream out of step, was taken for complete.
    PartForWhole,
    /// A watch was not synced for a window and a second in which nothing was wrong.
    NeverSynced,
    /// One of two LANs had brought none of a publisher's multicast for a second, and the desk had not been told.
    PathUntold,
    /// A path over one of two LANs was called down without a cause, or long after its cause had ended.
    FalsePathAlarm,
    /// A message came from a publisher that the desk refuses.
    NotAllowed,
    /// A publisher that the desk refuses was not told of once and in time, or another was.
    OffenceMistold,
    /// A message was older than its subscription's `max_age` when its poll began.
    OverAge,
    /// Messages were given up as too old, though the first cannot have been.
    NotTooOld,
    /// `Retired` came twice, or before a message of its topic, or after one of the next topic of that name.
    MisplacedRetirement,
    /// A topic that was held throughout gave way to the next of its name with no `Retired`.
    UntoldRetirement,
}

/// The promises that only some runs put to the test.
pub(crate) const STATE_PROMISE: &str = "A map in step is one that its publisher had";
pub(crate) const LANS_PROMISE: &str = "A dead LAN is told of within a second";
pub(crate) const RIGHTS_PROMISE: &str = "A refused publisher is named once, and never delivered";
pub(crate) const MAX_AGE_PROMISE: &str = "Nothing comes over max_age, and nothing is skipped without cause";

/// The promises, and what breaks each.
pub(crate) const PROMISES: [(&str, &[Breach]); 11] = [
    ("Subscribers get what was published", &[Breach::Content, Breach::Unwanted]),
    ("In order, without duplicates", &[Breach::Duplicate, Breach::Order, Breach::MisplacedRetirement]),
    (
        "No gap is skipped silently",
        &[Breach::SilentGap, Breach::Unsettled, Breach::Late, Breach::WrongRange, Breach::UntoldRetirement],
    ),
    ("Repairable for the whole window", &[Breach::EarlyNotice, Breach::Resumed]),
    ("No publisher waits", &[Breach::PublishWaited]),
    ("Epochs are announced and never mixed", &[Breach::MixedEpochs, Breach::UnannouncedEpoch]),
    ("An old screen never passes for a live one", &[Breach::Stale, Breach::TooYoung, Breach::FalseAlarm]),
    (STATE_PROMISE, &[Breach::WrongState, Breach::Backwards, Breach::PartForWhole, Breach::NeverSynced]),
    (LANS_PROMISE, &[Breach::PathUntold, Breach::FalsePathAlarm]),
    (RIGHTS_PROMISE, &[Breach::NotAllowed, Breach::OffenceMistold]),
    (MAX_AGE_PROMISE, &[Breach::OverAge, Breach::NotTooOld]),
];

/// One broken promise.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Violation {
    /// Its kind.
    pub breach: Breach,
    /// Where it was seen.
    pub process: String,
    /// When, in run time.
    pub at_s: f64,
    /// What happened.
    pub detail: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?} at {}, {:.6} s: {}", self.breach, self.process, self.at_s, self.detail)
    }
}

/// Counts of each kind, and the earliest examples.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Violations {
    pub(crate) counts: BTreeMap<Breach, u64>,
    pub(crate) examples: Vec<Violation>,
}

impl Violations {
    pub(crate) fn add(&mut self, breach: Breach, process: &str, at: Nanos, detail: fmt::Arguments) {
        let count = self.counts.entry(breach).or_default();
        *count += 1;
        if *count <= EXAMPLES as u64 {
            let (process, detail) = (process.to_owned(), detail.to_string());
            self.examples.push(Violation { breach, process, at_s: seconds(at), detail });
        }
    }

    pub(crate) fn merge(&mut self, other: &Violations) {
        other.counts.iter().for_each(|(&breach, count)| *self.counts.entry(breach).or_default() += count);
        self.examples.extend_from_slice(&other.examples);
        self.examples.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
        let mut kept = BTreeMap::new();
        self.examples
            .retain(|example| *kept.entry(example.breach).and_modify(|kept| *kept += 1).or_insert(1) <= EXAMPLES);
    }

    pub(crate) fn total(&self) -> u64 {
        self.counts.values().sum()
    }
}

pub(crate) fn stream_name(plan: &Plan, stream: usize) -> String {
    let stream = plan.streams[stream];
    format!("{} from {}", plan.topics[stream.topic].name, plan.publishers[stream.publisher].name)
}

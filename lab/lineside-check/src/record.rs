//! What each process leaves behind. Records are small, and say nothing that depends on another process.

use std::collections::{BTreeMap, BTreeSet};

use lineside_workload::{MILLISECOND, Nanos, Span, Spans};
use serde::{Deserialize, Serialize};

use crate::histogram::{Histogram, Sketch};
use crate::periods::Score;
use crate::physics::CpuCosts;
use crate::usage::{HostTraffic, TICK, Usage};
use crate::violation::{Breach, Violations};

/// A `publish` that takes this long has waited for something. A busy machine's scheduler explains anything less.
const LONGEST_PUBLISH: Nanos = 500 * MILLISECOND;

/// A message that is published within this time of its schedule is not recorded as late.
pub(crate) const PUNCTUAL: Nanos = 10 * MILLISECOND;

/// Everything gathered from one run.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Run {
    /// What kind of evidence this is, such as "simulated".
    pub network: String,
    /// When it stopped, in run time.
    pub ended: Nanos,
    /// How long it really took.
    pub wall_s: f64,
    /// What a simulator charged. A real run is scored by the defaults.
    pub cpu_costs: CpuCosts,
    /// The newest record of each life of each subscriber.
    pub subscribers: Vec<SubscriberRecord>,
    /// The newest record of each life of each publisher.
    pub publishers: Vec<PublisherRecord>,
    /// What processes used, as far as it is known.
    pub usage: Vec<Usage>,
    /// What crossed hosts' links, as far as it is known.
    pub traffic: Vec<HostTraffic>,
    /// For each data packet that everyone lost, how many NAKs named it.
    pub naks_per_shared_loss: Vec<u32>,
    /// Groups that did not fit in a switch's table, if that is known.
    pub flooded_groups: Option<u64>,
    /// What in the workload could not be reproduced.
    pub caveats: Vec<String>,
    /// Anything else to quote with the result, such as the costs that a simulator charged.
    pub notes: Vec<String>,
    /// Copied into the JSON report.
    #[serde(with = "as_json_text")]
    pub extra: serde_json::Map<String, serde_json::Value>,
}

/// One life of a publisher. What it sent follows from the plan, so the record saved at its start is enough.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PublisherRecord {
    /// An index into the plan's publishers.
    pub publisher: usize,
    /// The life number given to its schedule.
    pub life: u16,
    /// The epoch that the bus gave it.
    pub epoch: u64,
    /// The starting time given to its schedule.
    pub from: Nanos,
    /// When the bus was open. What was scheduled earlier is published late, and owed all the same.
    pub opened: Nanos,
    /// When it was killed. Left out, this is worked out from the plan and from what desks received.
    pub ended: Option<Nanos>,
    pub(crate) longest_call: Nanos,
    pub(crate) longest_lag: Nanos,
    /// When a message was overdue for publication.
    pub(crate) tardy: Spans,
    /// For each tick of the schedule that had such a message, the most that any was overdue.
    lags: BTreeMap<Nanos, Nanos>,
    /// When the last message that this record knows to be published was scheduled.
    pub(crate) last_scheduled: Option<Nanos>,
    pub(crate) waits: Vec<Span>,
    pub(crate) refusals: u64,
    pub(crate) first_refusal: Option<(Nanos, String)>,
}

/// One life of a subscriber, up to some moment.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SubscriberRecord {
    /// An index into the plan's subscribers.
    pub subscriber: usize,
    /// When the life began.
    pub from: Nanos,
    /// When this record was made.
    pub until: Nanos,
    pub(crate) clock_error: Nanos,
    pub(crate) delivered: u64,
    pub(crate) notices: u64,
    pub(crate) holdings: Vec<Holding>,
    pub(crate) visits: Vec<Visit>,
    pub(crate) holes: Vec<Hole>,
    /// Each publisher and epoch that it was told of.
    pub(crate) epochs: Vec<(usize, u64)>,
    /// Each time that it was told that an epoch was silent.
    pub(crate) silences: Vec<Tiding>,
    /// Each notice for `>`.
    pub(crate) unnamed: Vec<Tiding>,
    /// The epoch and time of each more, that had only an address for its publisher.
    pub(crate) nameless: Vec<(u64, Nanos)>,
    /// When each `Blackout` was told, and its length.
    pub(crate) blackouts: Vec<(Nanos, Nanos)>,
    /// Each `PathDown` and `PathUp`: its time, its publisher, its LAN, and whether it is the former.
    #[serde(default)]
    pub(crate) paths: Vec<(Nanos, usize, usize, bool)>,
    /// Each `Refused`.
    #[serde(default)]
    pub(crate) offences: Vec<Tiding>,
    /// The stream, epoch and first number of each notice with the cause `TooOld`.
    #[serde(default)]
    pub(crate) skips: BTreeSet<(usize, u64, u64)>,
    /// The same for the cause `Overloaded`.
    #[serde(default)]
    pub(crate) sheds: BTreeSet<(usize, u64, u64)>,
    #[serde(default)]
    pub(crate) lifted: Vec<Lifted>,
    /// Each notice with the cause `Unsubscribed`.
    #[serde(default)]
    pub(crate) drops: Vec<Dropped>,
    /// Each notice with the cause `Overdue`.
    #[serde(default)]
    pub(crate) lag_notices: Vec<LagNotice>,
    pub(crate) timing: Timing,
    pub(crate) claims: Vec<Claim>,
    pub(crate) long_alarms: Vec<Alarm>,
    /// Present if it watches state.
    pub(crate) state: Option<StateRecord>,
    pub(crate) violations: Violations,
}

impl SubscriberRecord {
    /// When the notice for `>` came that names a message. It does so only if the message is of a later topic than the last
    /// that the subscriber was told of in that stream and epoch, and that one's `Retired` has come.
    pub(crate) fn wildcard_notice_of(&self, (stream, epoch, seq): (usize, u64, u64)) -> Option<Nanos> {
        let latest = self.visits.iter().rfind(|it| (it.stream, it.epoch) == (stream, epoch));
        latest.filter(|it| it.retired && it.next <= seq)?;
        Some(self.unnamed.iter().rfind(|it| it.epoch == epoch)?.at)
    }

    /// Whether a message was named in a notice for a topic that was dropped at this time. Such a notice tells no later
    /// subscription anything. The checker hears of a drop just after the call, and so before the notice.
    pub(crate) fn is_named_by_drop(&self, (stream, epoch, seq): (usize, u64, u64), dropped_at: Nanos) -> bool {
        self.drops.iter().any(|it| (it.stream, it.epoch) == (stream, epoch) && it.first <= seq && it.at >= dropped_at)
    }

    /// When it held that a publisher's path over a LAN was down.
    pub(crate) fn path_down(&self, publisher: usize, lan: usize) -> Spans {
        let told = || self.paths.iter().filter(|it| (it.1, it.2) == (publisher, lan));
        let ends = told().skip(1).map(|it| it.0).chain([self.until]);
        told().zip(ends).filter(|(it, _)| it.3).map(|(it, until)| Span { from: it.0, until }).collect()
    }

    /// Admits that its clock may have been wrong by this much. Verdicts on time allow for it, and the report states it.
    pub fn allow_for_clock_error(&mut self, error: Nanos) {
        self.clock_error = self.clock_error.max(error);
    }

    /// Whether a holding's topic had been held before. What the earlier one was owed may then come in its visits.
    pub(crate) fn is_renewal(&self, holding: usize) -> bool {
        self.holdings[..holding].iter().any(|earlier| earlier.topic == self.holdings[holding].topic)
    }

    /// The greatest latency of a healthy pair that was delivered.
    pub fn slowest_healthy(&self) -> Nanos {
        self.timing.healthy.iter().map(|score| score.all().greatest).max().unwrap_or(0)
    }
}

/// An open notice that stood until its publisher was `Back`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Lifted {
    pub(crate) stream: usize,
    pub(crate) epoch: u64,
    pub(crate) first: u64,
    pub(crate) stood: Span,
}

/// The open notice for what a topic was still owed when it was dropped.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Dropped {
    pub(crate) stream: usize,
    pub(crate) epoch: u64,
    pub(crate) first: u64,
    pub(crate) at: Nanos,
}

/// The open notice for what lags by over a window. It names messages in time, but they must still be settled in order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct LagNotice {
    /// A notice for `>` is recorded for each of the publisher's streams of which nothing had been told in this epoch.
    pub(crate) stream: usize,
    /// Absent for `>`.
    pub(crate) topic: Option<usize>,
    pub(crate) epoch: u64,
    pub(crate) first: u64,
    /// Until its stream was within the window again, or its topic was dropped. For `>`, until the stream's first message.
    pub(crate) stood: Span,
}

/// One subscription to one topic.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Holding {
    pub(crate) topic: usize,
    pub(crate) span: Span,
}

/// What one holding saw of one stream in one epoch: numbers `first..next`, all delivered but for its holes.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Visit {
    pub(crate) holding: usize,
    pub(crate) stream: usize,
    pub(crate) epoch: u64,
    pub(crate) first: u64,
    pub(crate) next: u64,
    /// An open notice has ended it.
    pub(crate) closed: bool,
    /// `Retired` has followed its last number.
    pub(crate) retired: bool,
    pub(crate) witness: Option<Witness>,
}

/// The first message that a visit delivered. It ties the epoch to a life, and its numbers to the schedule.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Witness {
    pub(crate) life: u16,
    pub(crate) seq: u64,
    pub(crate) scheduled: Nanos,
}

/// Numbers of a visit that were not delivered.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Hole {
    pub(crate) visit: usize,
    pub(crate) first: u64,
    /// None if it is open-ended.
    pub(crate) last: Option<u64>,
    pub(crate) at: Nanos,
    pub(crate) noticed: bool,
}

/// News of a whole epoch.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Tiding {
    pub(crate) publisher: usize,
    pub(crate) epoch: u64,
    pub(crate) at: Nanos,
    pub(crate) was_announced: bool,
}

/// The bus's word that a message was published no earlier than some time.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Claim {
    /// What it is if it is wrong.
    pub(crate) breach: Breach,
    pub(crate) at: Nanos,
    /// Its stream, epoch and number.
    pub(crate) message: (usize, u64, u64),
    pub(crate) not_before: Nanos,
}

/// From `Behind` to `Current`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Alarm {
    /// None stands for all.
    pub(crate) topic: Option<usize>,
    pub(crate) span: Span,
}

/// What a watcher of state leaves for the judge.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct StateRecord {
    pub(crate) maps_checked: u64,
    /// When all its watches were first synced at once.
    pub(crate) first_synced: Option<Nanos>,
    pub(crate) landings: Vec<Landing>,
    /// Those that lasted over a window, or are not over.
    pub(crate) waits: Vec<Wait>,
}

/// The first map of an epoch that a stream was in step with.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Landing {
    pub(crate) at: Nanos,
    pub(crate) stream: usize,
    pub(crate) epoch: u64,
    pub(crate) seq: u64,
    /// The life that made that map's values and all later ones, if there were any.
    pub(crate) life: Option<u16>,
}

/// A time in which a watch was not synced with all of its topic's publishers.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Wait {
    pub(crate) topic: usize,
    pub(crate) span: Span,
}

/// How long a subscriber's messages took.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Timing {
    /// Healthy pairs, by feed.
    pub(crate) healthy: Vec<Score>,
    /// Pairs that would be healthy but for a link that is narrow throughout.
    pub(crate) narrow: Score,
    /// Healthy pairs, by the slice of the run in which they were delivered.
    pub(crate) slices: Vec<Sketch>,
    /// Owed pairs, healthy or not, by the interval in which they were delivered.
    pub(crate) intervals: Vec<Histogram>,
    /// By publisher: when a message of theirs was on its way that would come too late to count as current.
    pub(crate) behind: Vec<Spans>,
    /// When one was on its way that would be old enough for an alarm, though its path is so slow that it counts as current.
    pub(crate) alarming: Spans,
    /// Owed pairs that only an impairment can excuse.
    pub(crate) overdue: Vec<Overdue>,
    /// By publisher: owed pairs that were a backlog when the feeds stopped, and came only afterwards.
    pub(crate) paid_afterwards: Vec<u64>,
}

/// The slowest of the overdue messages that a publisher had scheduled at about one time.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Overdue {
    pub(crate) stream: usize,
    pub(crate) scheduled: Nanos,
    pub(crate) delivered: Nanos,
}

impl PublisherRecord {
    /// A life that has just begun.
    pub fn new(publisher: usize, life: u16, epoch: u64, from: Nanos) -> Self {
        PublisherRecord { publisher, life, epoch, from, opened: from, ..PublisherRecord::default() }
    }

    /// Notes a call to `publish`, or a batch of them.
    #[inline]
    pub fn published(&mut self, scheduled: Nanos, began: Nanos, returned: Nanos) {
        self.longest_lag = self.longest_lag.max(began - scheduled);
        if began - scheduled > PUNCTUAL {
            let lag = self.lags.entry(scheduled / TICK).or_default();
            *lag = (began - scheduled).max(*lag);
        }
        self.longest_call = self.longest_call.max(returned - began);
        self.last_scheduled = Some(scheduled);
        if returned - scheduled > PUNCTUAL {
            self.tardy.insert(Span { from: scheduled, until: returned });
        }
        if returned - began >= LONGEST_PUBLISH {
            self.waits.push(Span { from: began, until: returned });
        }
    }

    /// The most that it was late with a message that was scheduled at about this time, unless it was punctual.
    pub(crate) fn lag_at(&self, scheduled: Nanos) -> Option<Nanos> {
        self.lags.get(&(scheduled / TICK)).copied()
    }

    /// The latest at which a message can have been published, if it is known to have been.
    pub(crate) fn published_by(&self, scheduled: Nanos) -> Option<Nanos> {
        let by = || self.tardy.around(scheduled).map_or(scheduled, |span| span.until).max(scheduled + PUNCTUAL);
        (scheduled < self.last_scheduled?).then(by)
    }

    /// Notes that `publish` gave an error. The same message must be tried again.
    pub fn refused(&mut self, now: Nanos, why: &str) {
        self.refusals += 1;
        self.first_refusal.get_or_insert_with(|| (now, why.to_owned()));
    }
}

macro_rules! compact_bytes {
    ($($record:ty),*) => {$(
        impl $record {
            /// A compact encoding, for the same build to read.
            pub fn to_bytes(&self) -> Vec<u8> {
                postcard::to_stdvec(self).expect("every sequence in a record knows its length")
            }

            /// Reads what [`to_bytes`](Self::to_bytes) wrote.
            pub fn from_bytes(bytes: &[u8]) -> std::io::Result<Self> {
                postcard::from_bytes(bytes).map_err(|error| std::io::Error::new(std::io::ErrorKind::InvalidData, error))
            }
        }
    )*};
}
compact_bytes!(Run, PublisherRecord, SubscriberRecord, Usage);

/// A compact encoding does not describe itself, so it cannot hold free-form values except as text.
mod as_json_text {
    use serde::{Deserialize, Deserializer, Serializer, de};
    use serde_json::{Map, Value};

    pub(super) fn serialize<S: Serializer>(map: &Map<String, Value>, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&Value::Object(map.clone()))
    }

    pub(super) fn deserialize<'a, D: Deserializer<'a>>(deserializer: D) -> Result<Map<String, Value>, D::Error> {
        serde_json::from_str(&String::deserialize(deserializer)?).map_err(de::Error::custom)
    }
}

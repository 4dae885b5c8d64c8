//! What a report holds.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::isolation::Isolation;
use super::stability::{Instability, Stability};
use crate::usage::{Flow, Purpose};
use crate::violation::{Breach, Violation};

/// What a run comes to. The fields are the JSON's keys. A latency is None where it is infinite or has no pairs;
/// anything else is None where the run could not measure it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    /// The workload's name.
    pub workload: String,
    /// What kind of evidence this is.
    pub network: String,
    /// The seed in force.
    pub seed: u64,
    /// What rates were divided by.
    pub rate_div: u32,
    /// What the number of desks was divided by.
    pub desk_div: u32,
    /// Publishing processes.
    pub publisher_count: usize,
    /// Subscribing processes.
    pub subscriber_count: usize,
    /// How long the feeds ran. Every mean rate is a total over this.
    pub duration_s: f64,
    /// When the run ended, in run time.
    pub ended_s: f64,
    /// How long it really took.
    pub wall_s: f64,

    /// The greatest load over capacity of any link or core, outside the faults that impair.
    #[serde(default)]
    pub fullest: f64,
    /// Which link or core that is.
    #[serde(default)]
    pub fullest_resource: String,
    /// Whether the workload leaves a bus room enough, in calm and after each fault.
    #[serde(default)]
    pub feasible: bool,

    /// Broken promises. One gap counts once, however many messages it spans.
    pub violations: u64,
    /// The same, by kind.
    pub violations_by_kind: BTreeMap<Breach, u64>,
    /// The earliest few of each kind.
    pub examples: Vec<Violation>,
    /// Records that should be there and are not. The verdict says nothing about these.
    pub missing: Vec<String>,
    /// Whether it used up the memory or time that it was allowed, as a bus that collapses does. `missing` says which.
    #[serde(default)]
    pub gave_up: bool,
    /// Where the run departed from the workload.
    pub caveats: Vec<String>,
    /// What else to quote with the result.
    pub notes: Vec<String>,
    /// How far any subscriber's clock may have been wrong.
    pub clock_error_ms: f64,

    /// Messages handed to applications, each of them checked.
    pub delivered: u64,
    /// Loss notices.
    pub notices: u64,
    /// Owed pairs, healthy or not.
    pub owed_pairs: u64,
    /// Those not delivered. Where a fault never ends, so is a backlog that was paid only after the feeds had stopped.
    pub owed_lost: u64,
    /// Those neither delivered nor noticed, with an excuse.
    pub let_off: u64,
    /// Owed pairs with neither end impaired, the warm-up's included.
    pub healthy_pairs: u64,
    /// Those not delivered.
    pub healthy_lost: u64,
    /// Those of them whose path could carry the bare load. Any fails the run.
    #[serde(default)]
    pub healthy_lost_with_room: u64,
    /// Owed pairs that were lost by desks which no fault struck while the feeds ran. A link may have been narrow all along.
    #[serde(default)]
    pub lost_with_no_fault: u64,
    /// The worst loss of what there was the time and the room to fetch, at any desk. It fails the run.
    #[serde(default)]
    pub needless_loss: Option<String>,
    /// Median latency of healthy pairs after the warm-up.
    pub p50_ms: Option<f64>,
    /// Their 99th percentile.
    pub p99_ms: Option<f64>,
    /// Their 99.9th.
    pub p999_ms: Option<f64>,
    /// The 99.9th at the subscriber where it is worst.
    pub worst_p999_ms: Option<f64>,
    /// The greatest latency of any healthy pair, the warm-up's included.
    pub freeze_ms: Option<f64>,
    /// The greatest among those scheduled in a new load's first half second.
    #[serde(default)]
    pub start_freeze_ms: Option<f64>,
    /// The greatest among all the others.
    #[serde(default)]
    pub later_freeze_ms: Option<f64>,
    /// The 99.9th percentile of healthy pairs, the warm-up's included.
    #[serde(default)]
    pub p999_with_start_ms: Option<f64>,
    /// The same, at the subscriber where it is worst.
    #[serde(default)]
    pub worst_p999_with_start_ms: Option<f64>,
    /// Present if any desk was behind a link that is narrow throughout.
    #[serde(default)]
    pub narrow: Option<Narrow>,
    /// Present if any desk was healthy during or after another's trouble. It fails only a run that requires it.
    #[serde(default)]
    pub isolation: Option<Isolation>,
    /// What the workload's `[require]` table asks for and did not get. Any fails the run.
    #[serde(default)]
    pub unmet: Vec<String>,
    /// The healthy desk that was furthest over 250 ms and what its path adds, if any was. That is no pass.
    #[serde(default)]
    pub frozen: Option<String>,
    /// The subscriber with the worst 99.9th percentile.
    pub worst_subscriber: Option<Latency>,
    /// Latency by feed.
    pub feeds: Vec<Latency>,
    /// Latency by desk group.
    pub desk_groups: Vec<Latency>,
    /// The longest call to `publish`.
    pub longest_publish_ms: f64,
    /// The furthest that a publisher fell behind its schedule.
    pub longest_publisher_lag_ms: f64,

    /// Wire bytes into the desk hosts that were never impaired, over the payload that they wanted.
    pub desk_wire_ratio: Option<f64>,
    /// Wire bytes out of publishers, over the payload that they published.
    pub publisher_wire_ratio: Option<f64>,
    /// Mean wire bytes into a desk host that was never impaired.
    pub healthy_desk_bytes_in: Option<f64>,
    /// The most that went into any desk.
    pub busiest_desk_link: Option<Rate>,
    /// The most that came out of any publisher.
    pub busiest_publisher_link: Option<Rate>,
    /// NAK packets at the busiest publisher in its busiest second.
    pub max_naks_per_s: Option<u64>,
    /// Data packets that everyone lost.
    pub shared_losses: u64,
    /// Mean NAKs for one of those.
    pub naks_per_shared_loss: Option<f64>,
    /// Their 99th percentile.
    pub naks_per_shared_loss_p99: Option<u32>,
    /// Groups that did not fit in a switch's table.
    pub flooded_groups: Option<u64>,
    /// Mean share of a core that a subscriber used.
    pub desk_cores_mean: Option<f64>,
    /// The greatest.
    pub desk_cores_max: Option<f64>,
    /// What publishers sent and used.
    pub publishers: Role,
    /// What subscribers sent and used.
    pub desks: Role,

    /// Each `[[fault]]` that impairs.
    pub faults: Vec<FaultReport>,
    /// The verdict by the rules of stability, if it was asked for.
    pub stability: Option<Stability>,
    /// Present if any desk watched state.
    #[serde(default)]
    pub state: Option<StateReport>,
    /// Whether the workload has a second LAN. Traffic is then that of the first.
    #[serde(default)]
    pub has_two_lans: bool,
    /// Whether some desk refuses a publisher.
    #[serde(default)]
    pub has_offenders: bool,
    /// Whether some desk may skip what is old.
    #[serde(default)]
    pub has_max_age: bool,
    /// Whatever the network that ran it adds.
    pub extra: serde_json::Map<String, serde_json::Value>,
    /// Pairs of n and the latency in milliseconds that one healthy pair in 10^n exceeds.
    pub tail: Vec<[f64; 2]>,
    /// The same at the worst subscriber.
    pub worst_tail: Vec<[f64; 2]>,
    /// The run, slice by slice.
    pub timeline: Vec<Moment>,
    /// Every process.
    pub processes: Vec<ProcessReport>,
    /// Every host whose link was counted.
    pub hosts: Vec<HostLoad>,
}

/// The score of some of the healthy pairs. The fields mean what they do in [`Report`].
#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(missing_docs, reason = "documented in Report")]
pub struct Latency {
    pub name: String,
    pub healthy_pairs: u64,
    pub healthy_lost: u64,
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    pub p999_ms: Option<f64>,
    pub freeze_ms: Option<f64>,
    #[serde(default)]
    pub start_freeze_ms: Option<f64>,
    #[serde(default)]
    pub later_freeze_ms: Option<f64>,
    #[serde(default)]
    pub p999_with_start_ms: Option<f64>,
}

/// The pairs that would be healthy but for a link that is narrow throughout.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Narrow {
    /// The subscribers that have any, on paths at most 0.6 full.
    pub desks: usize,
    /// Those with a fuller path. They are left out here, and are in [`Report::processes`].
    pub desks_too_full: usize,
    /// Their score.
    pub all: Latency,
    /// The subscriber with the worst 99.9th percentile.
    pub worst_subscriber: Option<Latency>,
}

/// How the watchers of state did.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct StateReport {
    /// Whole maps held against their publishers' histories. Every change in between was checked too.
    pub maps_checked: u64,
    /// Lives of subscribers that began after the run had.
    pub late_starts: usize,
    /// Those that came to have all their watches synced at once.
    pub late_starts_synced: usize,
    /// How long after its start that was, at the median.
    pub median_sync_s: Option<f64>,
    /// At the slowest.
    pub longest_sync_s: Option<f64>,
}

/// Mean traffic on a link.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Rate {
    /// Packets.
    pub packets_per_s: f64,
    /// Bits on the wire.
    pub bits_per_s: f64,
}

/// All the publishers, or all the subscribers.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Role {
    /// How many of them were measured.
    pub processes: usize,
    /// Mean share of a core.
    pub cores_mean: Option<f64>,
    /// The greatest.
    pub cores_max: Option<f64>,
    /// The most memory that one used.
    pub memory_bytes_max: u64,
    /// What they sent between them.
    pub sent: BTreeMap<Purpose, Flow>,
    /// NAK packets that reached them.
    pub naks_heard: u64,
    /// The bus's own counters, summed.
    pub counters: BTreeMap<String, u64>,
}

/// What a `[[fault]]` did to its targets, over all its repetitions.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FaultReport {
    /// Its index in the file.
    pub entry: usize,
    /// Such as "pause at dispatch 100".
    pub what: String,
    /// When it was acting on any target.
    pub during_s: Vec<[f64; 2]>,
    /// Owed pairs lost, to or from its targets, that were scheduled while it impaired them.
    pub impaired_lost: u64,
    /// Those whose publisher was still in the same life.
    pub lost_from_survivors: u64,
    /// Those scheduled after it had ended.
    pub lost_after_end: u64,
    /// How long after its end the slowest target was current, with nothing taking over 50 ms. None if one never was.
    pub catch_up_s: Option<f64>,
    /// The least that any bus could take, with the feeds running on. None if none could.
    pub bound_s: Option<f64>,
    /// What a good bus should take. None if there is too little room to ask for any time.
    pub par_s: Option<f64>,
}

/// One slice of the run. Latencies are those of the healthy pairs delivered in it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Moment {
    /// Its middle.
    pub at_s: f64,
    /// Median.
    pub p50_ms: Option<f64>,
    /// 99th percentile.
    pub p99_ms: Option<f64>,
    /// 99.9th.
    pub p999_ms: Option<f64>,
    /// The greatest.
    pub max_ms: Option<f64>,
    /// At all publishers together.
    pub naks_heard_per_s: f64,
    /// Sent by all processes together.
    pub packets_per_s: BTreeMap<Purpose, f64>,
}

/// One process, over all its lives.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ProcessReport {
    /// Its name.
    pub name: String,
    /// Its share of a core.
    pub cores: Option<f64>,
    /// Its memory at the peak.
    pub memory_bytes: Option<u64>,
    /// Its score, if it is a subscriber.
    pub latency: Option<Latency>,
    /// The score of its pairs that would be healthy but for a link that is narrow throughout, if it has any.
    #[serde(default)]
    pub narrow: Option<Latency>,
}

/// One host's link, over the whole run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HostLoad {
    /// Its name.
    pub name: String,
    /// Otherwise it is a desk.
    pub is_publisher: bool,
    /// Whether any process on it was impaired at any time.
    pub ever_impaired: bool,
    /// Into it.
    pub down: Flow,
    /// Out of it.
    pub up: Flow,
    /// What it published, or wanted.
    pub payload_bytes: u64,
}

/// What a run comes to. Its number is the lab's exit code.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// None of the others.
    Passed = 0,
    /// A promise, a rule of stability or a requirement was broken, a record is missing, or a desk lost what it had the time and room for.
    Failed = 1,
    /// Nothing that was owed arrived, whatever the excuse, or there was nothing to judge.
    NotProven = 2,
    /// A healthy desk froze. On real processes the machine may be to blame.
    Late = 3,
}

impl Report {
    /// Whether every promise was kept, with no record missing.
    pub fn kept_promises(&self) -> bool {
        self.violations == 0 && self.missing.is_empty()
    }

    /// What it all comes to.
    pub fn verdict(&self) -> Verdict {
        let lost_needlessly = self.healthy_lost_with_room > 0 || (self.needless_loss.is_some() && !self.is_hollow());
        if !self.kept_promises() || lost_needlessly || !self.instabilities().is_empty() || !self.unmet.is_empty() {
            Verdict::Failed
        } else if self.frozen.is_some() {
            Verdict::Late
        } else if self.is_hollow() {
            Verdict::NotProven
        } else {
            Verdict::Passed
        }
    }

    /// Watchers of state are owed no messages, so where nothing is owed a map must have been checked.
    fn is_hollow(&self) -> bool {
        let has_maps = self.state.as_ref().is_some_and(|state| state.maps_checked > 0);
        self.owed_lost == self.owed_pairs && (self.owed_pairs > 0 || !has_maps)
    }

    /// Whether its [verdict](Self::verdict) is a pass.
    pub fn passed(&self) -> bool {
        self.verdict() == Verdict::Passed
    }

    /// The rules of stability that were found broken.
    pub fn instabilities(&self) -> &[Instability] {
        self.stability.as_ref().map_or(&[], |stability| &stability.failures)
    }

    /// Everything, as one JSON object.
    pub fn to_json(&self) -> String {
        serde_json::to_string_pretty(self).expect("every key in a report is text")
    }
}

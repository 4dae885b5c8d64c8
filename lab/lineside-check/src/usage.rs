//! What a run cost: packets, bytes, processor time and memory. None of it bears on the verdict.

use std::collections::BTreeMap;
use std::ops::AddAssign;

use lineside_workload::{MILLISECOND, Nanos, Process, START};
use serde::{Deserialize, Serialize};

/// Traffic is counted in ticks of this length, from [`START`].
pub(crate) const TICK: Nanos = 100 * MILLISECOND;

/// Why a packet was sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Purpose {
    /// Messages, for the first time.
    Data,
    /// Redundancy that nobody asked for.
    Parity,
    /// An answer to a NAK.
    Repair,
    /// To expose a lost last packet, or to test whether trains of datagrams pass.
    Probe,
    /// A request for live repair.
    Nak,
    /// A request for history.
    Fetch,
    /// An answer to a fetch.
    CatchUp,
    /// Discovery, heartbeats and reports.
    Control,
    /// A multicast packet once more, by unicast.
    Copy,
}

impl Purpose {
    /// All of them, in order.
    pub const ALL: [Purpose; 9] = {
        use Purpose::*;
        [Data, Parity, Repair, Probe, Nak, Fetch, CatchUp, Control, Copy]
    };
}

/// An amount of traffic.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Flow {
    /// Packets.
    pub packets: u64,
    /// Bytes on the wire: each packet's UDP payload and 66 more.
    pub bytes: u64,
}

impl AddAssign for Flow {
    fn add_assign(&mut self, other: Flow) {
        self.packets += other.packets;
        self.bytes += other.bytes;
    }
}

/// What crossed a host's link in the whole run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostTraffic {
    /// An index into the plan's hosts.
    pub host: usize,
    /// Towards the host.
    pub down: Flow,
    /// From it.
    pub up: Flow,
}

/// What a process used. Several for one process, such as one for each life, are added up.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Usage {
    /// Whose.
    pub process: Process,
    /// Processor time.
    pub cpu_s: f64,
    /// Memory at its peak.
    pub memory_bytes: u64,
    /// Any counters of the bus's own. The report gives their sums.
    pub counters: BTreeMap<String, u64>,
    pub(crate) ticks: Vec<Tick>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Tick {
    pub(crate) sent: [Flow; Purpose::ALL.len()],
    pub(crate) naks_heard: u64,
}

impl Usage {
    /// Nothing used yet.
    pub fn new(process: Process) -> Self {
        Usage { process, cpu_s: 0.0, memory_bytes: 0, counters: BTreeMap::new(), ticks: Vec::new() }
    }

    /// The memory that its counts of traffic take, which grows with time.
    pub fn timeline_bytes(&self) -> usize {
        size_of_val(self.ticks.as_slice())
    }

    /// Counts packets that the process sent.
    #[inline]
    pub fn sent(&mut self, now: Nanos, purpose: Purpose, packets: u64, wire_bytes: u64) {
        self.tick(now).sent[purpose as usize] += Flow { packets, bytes: wire_bytes };
    }

    /// Counts NAK packets that reached the process.
    #[inline]
    pub fn heard_naks(&mut self, now: Nanos, packets: u64) {
        self.tick(now).naks_heard += packets;
    }

    pub(crate) fn merge(&mut self, other: &Usage) {
        self.cpu_s += other.cpu_s;
        self.memory_bytes = self.memory_bytes.max(other.memory_bytes);
        other.counters.iter().for_each(|(name, value)| *self.counters.entry(name.clone()).or_default() += value);
        self.ticks.resize(self.ticks.len().max(other.ticks.len()), Tick::default());
        self.ticks.iter_mut().zip(&other.ticks).for_each(|(own, other)| *own += *other);
    }

    #[inline]
    fn tick(&mut self, now: Nanos) -> &mut Tick {
        let index = ((now - START).max(0) / TICK) as usize;
        if index >= self.ticks.len() {
            self.ticks.resize(index + 1, Tick::default());
        }
        &mut self.ticks[index]
    }
}

impl AddAssign for Tick {
    fn add_assign(&mut self, other: Tick) {
        self.sent.iter_mut().zip(other.sent).for_each(|(own, other)| *own += other);
        self.naks_heard += other.naks_heard;
    }
}

impl Tick {
    pub(crate) fn sum(ticks: &[Tick]) -> Tick {
        let mut sum = Tick::default();
        ticks.iter().for_each(|&tick| sum += tick);
        sum
    }
}

//! What a switch did, so that its own drops, delay and cost are not mistaken for the bus's.

use std::collections::{BTreeMap, BTreeSet};

use lineside_check::HostTraffic;
use lineside_workload::{MILLISECOND, Nanos};
use serde::{Deserialize, Serialize};

/// Totals for a whole run, of one switch or of several.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Statistics {
    /// Packets that ports sent.
    pub packets_in: u64,
    /// Copies of them for ports.
    pub packets_out: u64,
    /// Copies that came from other switches.
    pub trunk_packets_in: u64,
    /// Copies lost because the workload said so.
    pub dropped_by_faults: u64,
    /// Copies lost otherwise: in a switch's socket, or between machines.
    pub dropped_by_fabric: u64,
    /// Bytes from other switches.
    pub trunk_bytes_in: u64,
    /// Bytes to other switches.
    pub trunk_bytes_out: u64,
    /// Datagrams that those bytes went in.
    pub trunk_bundles_out: u64,
    /// Those of them that went round a stalled trunk.
    pub bundles_detoured: u64,
    /// Processor time of the switch's thread.
    pub cpu_s: f64,
    /// How many copies took so many microseconds from one port to the other's socket. Those that a fault delayed are
    /// left out.
    pub delays_us: BTreeMap<u64, u64>,
    /// What crossed each host's link.
    pub traffic: Vec<HostTraffic>,
    /// Groups that some rack's table had no room for.
    pub flooded_groups: BTreeSet<usize>,
    /// For each data packet lost before anybody had it, the NAKs for it that reached its publisher.
    pub naks_per_shared_loss: Vec<u32>,
    /// When a trunk into the switch, or the switch itself, stood still.
    pub stalls: Vec<Stall>,
}

/// A time for which nothing that was sent over a trunk arrived.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stall {
    /// When it began, in run time.
    pub from: Nanos,
    /// How long it lasted.
    pub length: Nanos,
    /// The switch at the far end. `None` if this one's own thread did not run.
    pub trunk: Option<usize>,
}

impl Stall {
    /// Shorter ones are not kept.
    pub const SHORTEST: Nanos = 100 * MILLISECOND;

    pub(crate) fn between(from: Nanos, until: Nanos, trunk: Option<usize>) -> Option<Self> {
        (until - from >= Self::SHORTEST).then_some(Self { from, length: until - from, trunk })
    }
}

impl Statistics {
    /// Adds another switch's totals to these.
    pub fn add(&mut self, other: &Self) {
        self.packets_in += other.packets_in;
        self.packets_out += other.packets_out;
        self.trunk_packets_in += other.trunk_packets_in;
        self.dropped_by_faults += other.dropped_by_faults;
        self.dropped_by_fabric += other.dropped_by_fabric;
        self.trunk_bytes_in += other.trunk_bytes_in;
        self.trunk_bytes_out += other.trunk_bytes_out;
        self.trunk_bundles_out += other.trunk_bundles_out;
        self.bundles_detoured += other.bundles_detoured;
        self.cpu_s += other.cpu_s;
        for (&delay_us, &copies) in &other.delays_us {
            *self.delays_us.entry(delay_us).or_default() += copies;
        }
        self.traffic.extend_from_slice(&other.traffic);
        self.flooded_groups.extend(&other.flooded_groups);
        self.naks_per_shared_loss.extend(&other.naks_per_shared_loss);
        self.stalls.extend(&other.stalls);
    }

    /// The delay that this fraction of the copies stayed within.
    pub fn delay_ms(&self, fraction: f64) -> f64 {
        let rank = (fraction * self.delays_us.values().sum::<u64>() as f64).ceil() as u64;
        let mut so_far = 0;
        let reached = self.delays_us.iter().find(|&(_, &copies)| {
            so_far += copies;
            so_far >= rank
        });
        reached.map_or(0.0, |(&delay_us, _)| delay_us as f64 / 1e3)
    }
}

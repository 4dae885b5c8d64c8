//! Where the packets, bytes and CPU of a run went, for whoever is designing the protocol.

use std::collections::BTreeMap;
use std::fmt;

use lineside_check::{Flow, Usage};
use lineside_proto::Purpose;
use lineside_workload::{Plan, Process, seconds};

use crate::network::Link;

/// In the order of the protocol's declaration.
const PURPOSES: [lineside_check::Purpose; 8] = {
    use lineside_check::Purpose::*;
    [Data, Parity, Repair, Probe, Nak, Fetch, CatchUp, Control]
};

pub(crate) fn checker_purpose(purpose: Purpose) -> lineside_check::Purpose {
    PURPOSES[purpose as usize]
}

/// Packets and wire bytes, by purpose.
#[derive(Clone, Debug, Default)]
pub struct Traffic([Flow; PURPOSES.len()]);

impl Traffic {
    /// The part that had one purpose.
    pub fn of(&self, purpose: Purpose) -> Flow {
        self.0[purpose as usize]
    }

    /// Of all purposes together.
    pub fn total(&self) -> Flow {
        Flow {
            packets: self.0.iter().map(|flow| flow.packets).sum(),
            bytes: self.0.iter().map(|flow| flow.bytes).sum(),
        }
    }

    #[inline]
    pub(crate) fn add(&mut self, purpose: Purpose, wire_bytes: u32) {
        let flow = &mut self.0[purpose as usize];
        flow.packets += 1;
        flow.bytes += u64::from(wire_bytes);
    }

    fn merge(&mut self, other: &Self) {
        for (flow, other) in self.0.iter_mut().zip(&other.0) {
            flow.packets += other.packets;
            flow.bytes += other.bytes;
        }
    }
}

/// Totals over a whole run for all the publishers, or for all the desks.
#[derive(Clone, Debug, Default)]
pub struct Side {
    /// How many hosts there are.
    pub hosts: usize,
    /// How many processes there are.
    pub processes: usize,
    /// What their links carried to them, before loss.
    pub incoming: Traffic,
    /// What their links carried away, before loss.
    pub outgoing: Traffic,
    /// Packets that found the queue of one of their links full.
    pub queue_drops: u64,
    /// Seconds of CPU.
    pub cpu_s: f64,
    /// The seconds of CPU and the name of the process that used most.
    pub busiest: (f64, String),
    /// The protocol's counters, summed.
    pub counters: BTreeMap<String, u64>,
}

/// Where the cost of a run went. Displays as tables.
#[derive(Clone, Debug)]
pub struct Costs {
    /// The publishers' share.
    pub publishers: Side,
    /// The desks' share.
    pub desks: Side,
    /// Packets that found the queue of a rack's uplink full.
    pub uplink_drops: u64,
    /// How long the feeds ran. Rates are totals over this.
    pub duration_s: f64,
}

impl Costs {
    pub(crate) fn new(plan: &Plan) -> Self {
        Self {
            publishers: Side::default(),
            desks: Side::default(),
            uplink_drops: 0,
            duration_s: seconds(plan.duration),
        }
    }

    fn side(&mut self, process: Process) -> &mut Side {
        match process {
            Process::Publisher(_) => &mut self.publishers,
            Process::Subscriber(_) => &mut self.desks,
        }
    }

    pub(crate) fn add_uplink(&mut self, up: &Link, down: &Link) {
        self.uplink_drops += up.overflowed + down.overflowed;
    }

    pub(crate) fn add_host(&mut self, plan: &Plan, host: usize, up: &Link, down: &Link) {
        let side = self.side(plan.hosts[host].processes[0]);
        side.hosts += 1;
        side.incoming.merge(&down.carried);
        side.outgoing.merge(&up.carried);
        side.queue_drops += up.overflowed + down.overflowed;
    }

    pub(crate) fn add_process(&mut self, plan: &Plan, usage: &Usage) {
        let side = self.side(usage.process);
        side.processes += 1;
        side.cpu_s += usage.cpu_s;
        if usage.cpu_s > side.busiest.0 {
            side.busiest = (usage.cpu_s, plan.name_of(usage.process).to_owned());
        }
        for (name, value) in &usage.counters {
            *side.counters.entry(name.clone()).or_default() += value;
        }
    }
}

impl fmt::Display for Costs {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (publishers, desks) = (&self.publishers, &self.desks);
        let columns = [
            ("out of a publisher", publishers, &publishers.outgoing),
            ("into a publisher", publishers, &publishers.incoming),
            ("into a desk", desks, &desks.incoming),
            ("out of a desk", desks, &desks.outgoing),
        ];
        write!(f, "Mean host ")?;
        columns.iter().try_for_each(|(title, ..)| write!(f, "{title:>22}"))?;
        writeln!(f, "\n{:10}{}", "", "   packets/s    Mbit/s".repeat(columns.len()))?;
        for row in 0..=PURPOSES.len() {
            let name = PURPOSES.get(row).map_or("all".to_owned(), |purpose| format!("{purpose:?}").to_lowercase());
            write!(f, "  {name:8}")?;
            for (_, side, traffic) in columns {
                let flow = traffic.0.get(row).copied().unwrap_or_else(|| traffic.total());
                let host_seconds = side.hosts as f64 * self.duration_s;
                let (packets, mbit) = (flow.packets as f64 / host_seconds, flow.bytes as f64 * 8e-6 / host_seconds);
                match flow.packets {
                    0 => write!(f, "{:>12}{:>10}", "-", "-")?,
                    _ => write!(f, "{packets:12.0}{mbit:10.2}")?,
                }
            }
            writeln!(f)?;
        }
        writeln!(f, "Dropped by full uplink queues: {}", self.uplink_drops)?;

        for (title, side) in [("Publishers", publishers), ("Desks", desks)] {
            let mean = side.cpu_s / side.processes as f64 / self.duration_s;
            let (most, name, drops) = (side.busiest.0 / self.duration_s, &side.busiest.1, side.queue_drops);
            writeln!(f, "{title}: {mean:.3} core on average, {most:.3} at {name}; dropped by full queues: {drops}")?;
            let counters: Vec<_> = side.counters.iter().filter(|(_, value)| **value > 0).collect();
            for row in counters.chunks(3) {
                row.iter().try_for_each(|(name, value)| write!(f, "  {name:26}{value:>13}"))?;
                writeln!(f)?;
            }
        }
        Ok(())
    }
}

//! Where the packets, bytes and CPU of a run went, for whoever is designing the protocol.

use std::collections::BTreeMap;
use std::fmt;

use lineside_check::Usage;
use lineside_workload::{Nanos, Plan, Process, seconds};

use crate::host::Host;
use crate::traffic::{PURPOSES, Traffic};

/// Totals for all the publishers, or for all the desks.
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
///
/// Traffic and CPU are those from the end of the warm-up until the feeds stop. Drops and counters cover the whole run.
#[derive(Clone, Debug, Default)]
pub struct Costs {
    /// The publishers' share.
    pub publishers: Side,
    /// The desks' share.
    pub desks: Side,
    /// Packets that found the queue of a rack's uplink full.
    pub uplink_drops: u64,
    /// The time over which traffic and CPU were measured.
    pub duration_s: f64,
}

/// What a host has used so far.
pub(crate) struct Meters {
    incoming: Traffic,
    outgoing: Traffic,
    cpu_s: Vec<f64>,
}

impl Meters {
    pub fn read(host: &Host) -> Self {
        let cpu_s = host.processes.iter().map(|process| process.cpu_s()).collect();
        Self { incoming: host.down.carried.clone(), outgoing: host.up.carried.clone(), cpu_s }
    }
}

impl Costs {
    /// What each host has used since its meters were read, `elapsed` ago.
    pub(crate) fn between<'a>(
        plan: &Plan,
        elapsed: Nanos,
        hosts: impl Iterator<Item = (&'a Meters, &'a Host)>,
    ) -> Self {
        let mut costs = Self { duration_s: seconds(elapsed), ..Self::default() };
        for (before, host) in hosts {
            let (now, processes) = (Meters::read(host), &plan.hosts[usize::from(host.number)].processes);
            let side = costs.side(processes[0]);
            side.hosts += 1;
            side.incoming.add_rise(&before.incoming, &now.incoming);
            side.outgoing.add_rise(&before.outgoing, &now.outgoing);
            for (slot, &process) in processes.iter().enumerate() {
                let cpu_s = now.cpu_s[slot] - before.cpu_s[slot];
                side.processes += 1;
                side.cpu_s += cpu_s;
                if cpu_s > side.busiest.0 {
                    side.busiest = (cpu_s, plan.name_of(process).to_owned());
                }
            }
        }
        costs
    }

    pub(crate) fn side(&mut self, process: Process) -> &mut Side {
        match process {
            Process::Publisher(_) => &mut self.publishers,
            Process::Subscriber(_) => &mut self.desks,
        }
    }

    pub(crate) fn add_counters(&mut self, usage: &Usage) {
        for (name, value) in &usage.counters {
            *self.side(usage.process).counters.entry(name.clone()).or_default() += value;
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
        write!(
            f,
            "Rates are for the {} s after the warm-up; counts are for the whole run.\nMean host ",
            self.duration_s
        )?;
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

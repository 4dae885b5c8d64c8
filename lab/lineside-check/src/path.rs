//! The waiting that a path forces on any bus: its round trip, its queues and its outages.

use lineside_workload::{Effect, Nanos, Plan, Process, Target, nanos};

/// The worst that a path comes to at any time.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Path {
    /// With empty queues, and with jitter, stalls and reordering at their longest.
    pub(crate) round_trip: Nanos,
    /// How long a packet waits if it finds each link's queue full.
    pub(crate) queues: Nanos,
    /// The longest outage of a loss too light to impair.
    pub(crate) outage: Nanos,
}

#[derive(Clone, Copy)]
struct Link {
    /// Each of these pairs goes down and up.
    delay_us: [f64; 2],
    reorder_ms: [f64; 2],
    stall_ms: [f64; 2],
    gbit: f64,
    buffer_kib: f64,
    outage_ms: f64,
}

pub(crate) struct Paths<'a> {
    plan: &'a Plan,
    hosts: Vec<Link>,
    racks: Vec<Link>,
}

impl<'a> Paths<'a> {
    pub(crate) fn new(plan: &'a Plan) -> Self {
        let network = plan.network;
        let link = |gbit, buffer_kib| Link {
            delay_us: [network.delay_us; 2],
            reorder_ms: [0.0; 2],
            stall_ms: [0.0; 2],
            gbit,
            buffer_kib,
            outage_ms: 0.0,
        };
        let mut hosts = vec![link(network.host_gbit, network.buffer_kib); plan.hosts.len()];
        let mut racks = vec![link(network.uplink_gbit, network.uplink_buffer_kib()); plan.racks];
        for fault in &plan.faults {
            let (link, change) = match (fault.target, fault.effect) {
                (Target::Host(host), Effect::Link(change)) => (&mut hosts[host], change),
                (Target::Rack(rack), Effect::Link(change)) => (&mut racks[rack], change),
                _ => continue,
            };
            for way in (0..2).filter(|&way| [change.down, change.up][way]) {
                link.delay_us[way] = link.delay_us[way].max(change.delay_us.unwrap_or(0.0));
                if change.reorder > 0.0 {
                    link.reorder_ms[way] = link.reorder_ms[way].max(change.reorder_ms);
                }
                if change.stall > 0.0 {
                    link.stall_ms[way] = link.stall_ms[way].max(change.stall_ms);
                }
            }
            if plan.impairment_by(fault).is_none() {
                link.buffer_kib = link.buffer_kib.max(change.buffer_kib.unwrap_or(0.0));
                link.outage_ms = link.outage_ms.max(if change.loss > 0.0 { change.burst_ms } else { 0.0 });
            }
        }
        Paths { plan, hosts, racks }
    }

    /// The worst of each figure between a process and any that it could deal with.
    pub(crate) fn worst_of(&self, process: Process) -> Path {
        let others =
            self.plan.processes().filter(|other| std::mem::discriminant(other) != std::mem::discriminant(&process));
        others.map(|other| self.between(process, other)).fold(Path::default(), |a, b| Path {
            round_trip: a.round_trip.max(b.round_trip),
            queues: a.queues.max(b.queues),
            outage: a.outage.max(b.outage),
        })
    }

    fn between(&self, one: Process, other: Process) -> Path {
        let hosts = [one, other].map(|process| self.plan.host_of(process));
        let racks = hosts.map(|host| self.plan.hosts[host].rack);
        let uplinks = racks.iter().filter(|_| racks[0] != racks[1]).map(|&rack| self.racks[rack]);
        let mut path = Path { round_trip: nanos(2.0 * self.plan.network.jitter_us / 1e6), ..Path::default() };
        for link in hosts.iter().map(|&host| self.hosts[host]).chain(uplinks) {
            let held_ms: f64 = link.reorder_ms.iter().chain(&link.stall_ms).sum();
            path.round_trip += nanos(link.delay_us.iter().sum::<f64>() / 1e6 + held_ms / 1e3);
            path.queues += nanos(link.buffer_kib * 8192.0 / (link.gbit * 1e9));
            path.outage = path.outage.max(nanos(link.outage_ms / 1e3));
        }
        path
    }
}

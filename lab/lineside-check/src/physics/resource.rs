//! The things that can be full: each process's core, and each link in the direction that data takes.

use lineside_workload::{Effect, Fault, Nanos, Network, Plan, Process, Target};
use serde::{Deserialize, Serialize};

use super::party::{Party, stops_data};

/// What the bus is reckoned to get of a link that other people fill.
const LEAST_SHARE: f64 = 1e-6;

/// What work costs a process, in nanoseconds of its core.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct CpuCosts {
    /// For each packet received.
    pub receive_ns: f64,
    /// For each packet sent.
    pub send_ns: f64,
    /// For each message published or delivered.
    pub message_ns: f64,
}

impl Default for CpuCosts {
    fn default() -> Self {
        CpuCosts { receive_ns: 2000.0, send_ns: 3000.0, message_ns: 100.0 }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Kind {
    Core,
    Port,
    /// It carries only what goes between racks.
    Uplink,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Side {
    Desks,
    Publishers,
}

pub(super) struct Resource<'a> {
    plan: &'a Plan,
    pub(super) kind: Kind,
    pub(super) side: Side,
    /// The processes of that side whose streams pass it. Those of the other side all may.
    pub(super) users: Vec<usize>,
    /// The faults that change its capacity without stopping it, in the order of the file.
    pub(super) narrowings: Vec<&'a Fault>,
}

/// What a resource can do at some moment.
#[derive(Clone, Copy, Default)]
pub(super) struct Capacity {
    /// Bytes or seconds, each second.
    pub(super) per_s: f64,
    /// What a slow application adds to each message.
    pub(super) slow_s: f64,
    /// A fault that impairs is acting on it.
    pub(super) throttled: bool,
}

impl<'a> Resource<'a> {
    /// All those of one side, given its processes.
    pub(super) fn all(plan: &'a Plan, side: Side, parties: &[Party<'a>]) -> Vec<Self> {
        let (mut by_host, mut by_rack) = (vec![Vec::new(); plan.hosts.len()], vec![Vec::new(); plan.racks]);
        for (index, party) in parties.iter().enumerate() {
            by_host[plan.host_of(side.process(index))].push(index);
            by_rack[party.rack].push(index);
        }
        let cores = (0..parties.len()).map(|index| (Kind::Core, vec![index]));
        let ports = by_host.into_iter().map(|users| (Kind::Port, users));
        let uplinks = by_rack.into_iter().map(|users| (Kind::Uplink, users));
        let resource = |(kind, users): (Kind, Vec<usize>)| {
            let narrows = |fault: &&Fault| match (fault.effect, fault.target, kind) {
                (Effect::Slow { .. }, _, Kind::Core) => true,
                (Effect::Link(link), Target::Host(_), Kind::Port)
                | (Effect::Link(link), Target::Rack(_), Kind::Uplink) => {
                    !stops_data(fault) && if side == Side::Desks { link.down } else { link.up }
                }
                _ => false,
            };
            let mut narrowings: Vec<&Fault> = parties[*users.first()?].faults.iter().copied().filter(narrows).collect();
            narrowings.sort_by_key(|fault| fault.entry);
            Some(Resource { plan, kind, side, users, narrowings })
        };
        cores.chain(ports).chain(uplinks).filter_map(resource).collect()
    }

    pub(super) fn name(&self) -> String {
        let process = self.side.process(self.users[0]);
        let host = &self.plan.hosts[self.plan.host_of(process)];
        match (self.kind, self.side) {
            (Kind::Core, _) => format!("the core of {}", self.plan.name_of(process)),
            (Kind::Port, _) => format!("the port of {}", host.name),
            (Kind::Uplink, Side::Desks) => format!("the uplink into rack {}", host.rack),
            (Kind::Uplink, Side::Publishers) => format!("the uplink out of rack {}", host.rack),
        }
    }

    /// What a message costs it when first sent, and when sent again.
    pub(super) fn costs(&self, bytes: f64, cpu: CpuCosts) -> [f64; 2] {
        let packets = bytes / self.plan.network.max_datagram() as f64;
        match (self.kind, self.side) {
            (Kind::Core, Side::Desks) => [(cpu.receive_ns * packets + cpu.message_ns) / 1e9; 2],
            (Kind::Core, Side::Publishers) => [cpu.message_ns, 0.0].map(|once| (cpu.send_ns * packets + once) / 1e9),
            _ => [bytes + Network::WIRE_OVERHEAD_BYTES as f64 * packets; 2],
        }
    }

    pub(super) fn capacity(&self, at: Nanos) -> Capacity {
        const BYTES_PER_GBIT: f64 = 1e9 / 8.0;
        let mut speed = match self.kind {
            Kind::Core => 1.0,
            Kind::Port => self.plan.network.host_gbit * BYTES_PER_GBIT,
            Kind::Uplink => self.plan.network.uplink_gbit * BYTES_PER_GBIT,
        };
        let (mut survives, mut capacity) = (1.0, Capacity::default());
        let (mut taken, mut policed) = (0.0, f64::INFINITY);
        for fault in self.narrowings.iter().filter(|fault| fault.span.contains(at)) {
            capacity.throttled |= self.plan.impairment_by(fault).is_some();
            match fault.effect {
                Effect::Slow { msgs_per_s } => capacity.slow_s = 1.0 / msgs_per_s,
                Effect::Link(link) => {
                    speed = link.gbit.map_or(speed, |gbit| gbit * BYTES_PER_GBIT);
                    taken += link.other_traffic.map_or(0.0, |other| other.gbit * BYTES_PER_GBIT);
                    policed = link.policer.map_or(policed, |policer| policed.min(policer.gbit * BYTES_PER_GBIT));
                    survives *= 1.0 - link.loss;
                }
                _ => {}
            }
        }
        Capacity { per_s: (speed - taken).max(LEAST_SHARE * speed).min(policed) * survives, ..capacity }
    }
}

impl Side {
    fn process(self, index: usize) -> Process {
        match self {
            Side::Desks => Process::Subscriber(index),
            Side::Publishers => Process::Publisher(index),
        }
    }
}

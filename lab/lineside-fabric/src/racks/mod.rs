//! The part of a workload's network that one switch acts out: its own hosts, their links and their racks' uplinks.
//!
//! A packet crosses its host's link and its rack's uplink at the switch it starts from, and the other rack's uplink
//! and the other host's link at the switch where it ends.

mod host;
mod rack;

use std::collections::BTreeMap;

use fixedbitset::FixedBitSet;
use lineside_proto::trace::{self, LanePacket};
use lineside_workload::{Nanos, Plan};
use rustc_hash::FxHashMap;

use self::host::Host;
use self::rack::Rack;
use crate::Statistics;
use crate::bundle::Packets;
use crate::link::Fate;
use crate::packet::{Endpoint, Label, Packet, Reach, Recipient};
use crate::trunks::Trunks;

/// Where a packet is, once it has crossed a link.
#[derive(Clone, Copy)]
enum Stage {
    /// At its sender's rack switch.
    AboveHost,
    /// At the core.
    AboveRack,
    /// At this rack's switch, on its way down.
    InRack(usize),
    /// At this host.
    InHost(usize),
}

struct Traveller {
    stage: Stage,
    label: Label,
    payload: Box<[u8]>,
}

pub(crate) struct Racks {
    here: usize,
    max_datagram: usize,
    publishers: usize,
    /// Each of the workload's hosts' racks.
    rack_of: Vec<usize>,
    /// By the workload's numbers. Those of other switches are `None`.
    hosts: Vec<Option<Host>>,
    racks: Vec<Option<Rack>>,
    own_hosts: Vec<usize>,
    own_racks: Vec<usize>,
    /// Packets in queues and on long wires, by when they arrive and then in the order they were put here.
    travelling: BTreeMap<(Nanos, u64), Traveller>,
    travellers_so_far: u64,
    /// NAKs heard for each data packet that was lost before anybody had it.
    shared_losses: FxHashMap<LanePacket, u32>,
    /// When the packets now waiting for ports were sent.
    waiting_since_us: Vec<u32>,
    pub(crate) trunks: Trunks,
    pub(crate) statistics: Statistics,
    /// What some port wants may have changed.
    pub(crate) groups_changed: bool,
}

impl Racks {
    pub(crate) fn new(plan: &Plan, here: usize, own_hosts: Vec<usize>, trunks: Trunks) -> Self {
        let rack_of: Vec<_> = plan.hosts.iter().map(|host| host.rack).collect();
        let rack = |rack| {
            let hosts: Vec<_> = own_hosts.iter().copied().filter(|&host| rack_of[host] == rack).collect();
            (!hosts.is_empty()).then(|| Rack::new(plan, rack, hosts))
        };
        let racks: Vec<_> = (0..plan.racks).map(rack).collect();
        Self {
            here,
            max_datagram: plan.network.max_datagram(),
            publishers: plan.publishers.len(),
            hosts: (0..rack_of.len()).map(|host| own_hosts.contains(&host).then(|| Host::new(plan, host))).collect(),
            own_racks: (0..plan.racks).filter(|&rack| racks[rack].is_some()).collect(),
            own_hosts,
            racks,
            rack_of,
            travelling: BTreeMap::new(),
            travellers_so_far: 0,
            shared_losses: FxHashMap::default(),
            waiting_since_us: Vec::new(),
            trunks,
            statistics: Statistics::default(),
            groups_changed: false,
        }
    }

    fn host(&mut self, host: usize) -> &mut Host {
        self.hosts[host].as_mut().expect("only our own hosts are named")
    }

    fn rack(&mut self, rack: usize) -> &mut Rack {
        self.racks[rack].as_mut().expect("only our own racks are named")
    }

    /// Takes in what a port sent. Its stamps are `origin_us` ahead of run time.
    pub(crate) fn handle_sent(&mut self, now: Nanos, origin_us: u32, from: Endpoint, packets: Packets<'_>) {
        let here = self.here;
        let Some(Some(host)) = self.hosts.get_mut(from.host()) else { return };
        let Some(port) = host.attach(from, here) else { return };
        port.inbox.count_missing(&packets, &mut self.statistics.dropped_by_fabric);
        for mut packet in packets {
            self.statistics.packets_in += 1;
            packet.label.from = from;
            packet.label.sent_us = packet.label.sent_us.map(|sent_us| sent_us.wrapping_sub(origin_us));
            let fits = packet.payload.len() <= self.max_datagram;
            let fate = if fits { self.host(from.host()).send(now, &packet) } else { Fate::Lost };
            self.travel(now, fate, Stage::AboveHost, packet);
        }
    }

    /// Takes a packet down into each of our racks that it is for.
    pub(crate) fn descend(&mut self, now: Nanos, packet: Packet<'_>) {
        let Some(&origin) = self.rack_of.get(packet.label.from.host()) else { return };
        for nth in 0..self.own_racks.len() {
            let rack = self.own_racks[nth];
            let is_wanted = match packet.label.to {
                Recipient::Group(group) => !self.rack(rack).audience(group).is_empty(),
                Recipient::Process(to) => self.rack(rack).hosts.contains(&to.host()),
            };
            let excluded = if rack == origin { Reach::OtherRacks } else { Reach::OwnRack };
            if is_wanted && packet.label.reach != excluded {
                let undisturbed = Fate::Arrives { at: now, twice: false };
                let fate = if rack == origin { undisturbed } else { self.rack(rack).down.cross(now, &packet) };
                self.travel(now, fate, Stage::InRack(rack), packet);
            }
        }
    }

    /// Carries out what a link decided.
    fn travel(&mut self, now: Nanos, fate: Fate, stage: Stage, mut packet: Packet<'_>) {
        let Fate::Arrives { at, twice } = fate else {
            self.statistics.dropped_by_faults += 1;
            if matches!(stage, Stage::AboveHost | Stage::AboveRack) {
                self.shared_losses.extend(trace::data_packet(packet.payload).map(|lost| (lost, 0)));
            }
            return;
        };
        for _ in 0..=u8::from(twice) {
            if at <= now {
                self.arrive(now, stage, packet);
            } else {
                let label = Label { sent_us: None, ..packet.label };
                self.travelling
                    .insert((at, self.travellers_so_far), Traveller { stage, label, payload: packet.payload.into() });
                self.travellers_so_far += 1;
            }
            // A duplicate takes its own chances from here on.
            packet.label.serial = !packet.label.serial;
        }
    }

    fn arrive(&mut self, now: Nanos, stage: Stage, packet: Packet<'_>) {
        let reaching = |reach| Packet { label: Label { reach, ..packet.label }, ..packet };
        match stage {
            Stage::AboveHost => {
                let rack = self.rack_of[packet.label.from.host()];
                let fate = self.rack(rack).up.cross(now, &packet);
                if fate == (Fate::Arrives { at: now, twice: false }) {
                    self.arrive(now, Stage::AboveRack, packet);
                } else {
                    self.arrive(now, Stage::AboveRack, reaching(Reach::OwnRack));
                    self.travel(now, fate, Stage::AboveRack, reaching(Reach::OtherRacks));
                }
            }
            Stage::AboveRack => {
                self.trunks.forward(packet);
                self.descend(now, packet);
            }
            Stage::InRack(rack) => match packet.label.to {
                Recipient::Process(to) => self.enter(now, to.host(), packet),
                Recipient::Group(group) => {
                    for nth in 0..self.rack(rack).audience(group).len() {
                        let host = self.rack(rack).audience(group)[nth];
                        if host != packet.label.from.host() {
                            self.enter(now, host, packet);
                        }
                    }
                }
            },
            Stage::InHost(host) => {
                let copies = self.host(host).receive(packet);
                self.statistics.packets_out += copies;
                self.waiting_since_us.extend(packet.label.sent_us.filter(|_| copies > 0));
                if host < self.publishers && !self.shared_losses.is_empty() {
                    for missing in trace::nak_targets(packet.payload) {
                        self.shared_losses.entry(missing).and_modify(|naks| *naks += 1);
                    }
                }
            }
        }
    }

    fn enter(&mut self, now: Nanos, host: usize, packet: Packet<'_>) {
        let fate = self.host(host).down.cross(now, &packet);
        self.travel(now, fate, Stage::InHost(host), packet);
    }

    /// Moves on the packets whose time has come.
    pub(crate) fn release(&mut self, now: Nanos) {
        while let Some(entry) = self.travelling.first_entry().filter(|entry| entry.key().0 <= now) {
            let Traveller { stage, label, payload } = entry.remove();
            self.arrive(now, stage, Packet { label, payload: &payload });
        }
    }

    pub(crate) fn next_arrival(&self) -> Option<Nanos> {
        self.travelling.first_key_value().map(|(&(at, _), _)| at)
    }

    pub(crate) fn set_groups(&mut self, endpoint: Endpoint, groups: FixedBitSet) {
        let Some(Some(host)) = self.hosts.get_mut(endpoint.host()) else { return };
        let Some(port) = host.attach(endpoint, self.here) else { return };
        if port.groups != groups {
            port.groups = groups;
            self.update_rack(endpoint.host());
        }
    }

    fn update_rack(&mut self, host: usize) {
        let (groups, rack) = (self.host(host).groups(), self.rack_of[host]);
        self.rack(rack).set_groups(host, &groups);
        self.groups_changed = true;
    }

    /// Every group that one of our ports wants.
    pub(crate) fn groups(&self) -> FixedBitSet {
        self.racks.iter().flatten().flat_map(Rack::groups).collect()
    }

    /// Sends the ports what is queued for them, and returns in how many bundles.
    pub(crate) fn post(&mut self) -> u64 {
        let mut bundles = 0;
        for nth in 0..self.own_hosts.len() {
            let host = self.own_hosts[nth];
            let posted = self.host(host).post();
            bundles += posted.bundles;
            self.statistics.dropped_by_fabric += posted.packets_unsent;
            if posted.refused {
                self.update_rack(host);
            }
        }
        bundles
    }

    /// When each of the packets posted since the last call was sent, unless a fault delayed it.
    pub(crate) fn drain_stamps(&mut self) -> impl Iterator<Item = u32> {
        self.waiting_since_us.drain(..)
    }

    pub(crate) fn into_statistics(self) -> Statistics {
        let mut flooded = FixedBitSet::new();
        self.racks.iter().flatten().for_each(|rack| flooded.union_with(&rack.ever_flooded));
        Statistics {
            traffic: self.hosts.into_iter().flatten().map(|host| host.traffic).collect(),
            flooded_groups: flooded.ones().collect(),
            naks_per_shared_loss: self.shared_losses.into_values().collect(),
            ..self.statistics
        }
    }
}

//! A rack's switch and its uplink to the core.

use lineside_workload::{Effect, FOREVER, Nanos, Plan, Target};

use super::group_table::{Audience, GroupChange, GroupTable};
use super::{Direction, Link, PacketCopy, Route};
use crate::layout::Layout;
use crate::time::Agenda;

/// A packet that has reached the core switch.
#[derive(Clone, Copy)]
pub(crate) struct CoreArrival {
    pub copy: PacketCopy,
    pub from_rack: usize,
}

pub(crate) struct Rack {
    lan: usize,
    number: usize,
    pub up: Link,
    pub down: Link,
    /// Packets from this rack's hosts, on their way to the uplink's queue.
    leaving: Agenda<PacketCopy>,
    /// Packets for this rack's hosts, each with the port it came in on, if it did not come down the uplink.
    entering: Agenda<(PacketCopy, Option<u32>)>,
    pub groups: GroupTable,
    /// The core's view of the same joins. It is consulted a link's delay earlier, so it needs a clock of its own.
    groups_at_core: GroupTable,
    /// What each host's link is offered in the current round.
    ports: Vec<Vec<(Nanos, PacketCopy)>>,
}

impl Rack {
    pub fn new(plan: &Plan, lan: usize, number: usize, ports: usize) -> Self {
        let amnesia =
            plan.faults_on_lan(lan).filter(|it| it.effect == Effect::Forget && it.target == Target::Rack(number));
        Self {
            lan,
            number,
            up: Link::new(plan, lan, Target::Rack(number), Direction::Up),
            down: Link::new(plan, lan, Target::Rack(number), Direction::Down),
            leaving: Agenda::default(),
            entering: Agenda::default(),
            groups: GroupTable::new(plan.network.max_groups, amnesia.map(|fault| fault.span)),
            groups_at_core: GroupTable::new(usize::MAX, [].into_iter()),
            ports: vec![Vec::new(); ports],
        }
    }

    pub fn change_group(&mut self, at: Nanos, change: GroupChange) {
        self.groups.schedule(at, change);
        self.groups_at_core.schedule(at, GroupChange { port: 0, ..change });
    }

    /// Takes a packet that comes up from the host on `port`.
    pub fn accept(&mut self, at: Nanos, copy: PacketCopy, port: u32, layout: &Layout) {
        let (stays, leaves) = match copy.to {
            Route::Group(_) => (true, true),
            Route::Socket { host, .. } => {
                let is_local = layout.place(host).rack == self.number;
                (is_local, !is_local)
            }
        };
        if stays {
            self.entering.add(at, (copy, Some(port)));
        }
        if leaves {
            self.leaving.add(at, copy);
        }
    }

    /// Sends on what reached the switch before `limit`. As in any snooping switch, all multicast goes up.
    pub fn send_up(&mut self, limit: Nanos, core: &mut Vec<(Nanos, CoreArrival)>) {
        while let Some((at, copy)) = self.leaving.pop_before(limit) {
            let arrival = CoreArrival { copy, from_rack: self.number };
            self.up.carry(at, copy.wire_bytes, copy.purpose, copy.to, |at| core.push((at, arrival)));
        }
    }

    /// Takes this rack's part of what reached the core, then fills the ports with what reaches the switch before `limit`.
    pub fn send_down(&mut self, core: &[(Nanos, CoreArrival)], limit: Nanos, layout: &Layout) {
        for &(at, CoreArrival { copy, from_rack }) in core {
            let is_wanted = match copy.to {
                _ if usize::from(copy.lan) != self.lan => false,
                Route::Group(_) if from_rack == self.number => false,
                Route::Group(group) => !matches!(self.groups_at_core.audience(at, group), Audience::Members([])),
                Route::Socket { host, .. } => layout.place(host).rack == self.number,
            };
            if is_wanted {
                self.down.carry(at, copy.wire_bytes, copy.purpose, copy.to, |at| self.entering.add(at, (copy, None)));
            }
        }

        self.ports.iter_mut().for_each(Vec::clear);
        while let Some((at, (copy, from_port))) = self.entering.pop_before(limit) {
            let mut offer = |port: u32| {
                if from_port != Some(port) {
                    self.ports[port as usize].push((at, copy));
                }
            };
            match copy.to {
                Route::Socket { host, .. } => offer(layout.place(host).port),
                Route::Group(group) => match self.groups.audience(at, group) {
                    Audience::Members(members) => members.iter().for_each(|member| offer(member.0)),
                    Audience::Everyone => (0..layout.ports(self.number) as u32).for_each(offer),
                },
            }
        }
        self.groups.advance(limit - 1);
    }

    pub fn port(&self, port: u32) -> &[(Nanos, PacketCopy)] {
        &self.ports[port as usize]
    }

    /// The first time that matters for what is here: when a packet could reach a host, or was sent by one.
    pub fn next_time(&self, link_delay: Nanos) -> Nanos {
        let sent = Some(self.leaving.next_time()).filter(|&at| at < FOREVER).map_or(FOREVER, |at| at - link_delay);
        sent.min(self.entering.next_time() + link_delay)
    }

    pub fn copies(&self) -> impl Iterator<Item = &PacketCopy> {
        self.leaving.items().chain(self.entering.items().map(|entry| &entry.0))
    }
}

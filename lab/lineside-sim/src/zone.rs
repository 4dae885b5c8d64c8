//! One round of one zone: packets go down through its switches, its hosts run, and what they sent goes up.

use std::sync::{Arc, Mutex};

use crossbeam_utils::CachePadded;
use lineside_workload::{FOREVER, Nanos, Plan, START};

use crate::Options;
use crate::crew::Crew;
use crate::host::{Host, Output};
use crate::layout::Layout;
use crate::network::{CoreArrival, GroupChange, PacketCopy, PacketStore, Rack};
use crate::process::SharedSpill;
use crate::time::Agenda;

/// A round with fewer packets than this is over before other threads could be told of it.
const WORTH_SHARING: usize = 24;

pub(crate) struct Zone {
    /// Those of the first LAN, and then of any second.
    pub racks: Vec<Rack>,
    racks_of_a_lan: usize,
    pub hosts: Vec<Host>,
    /// Packets at the core switch that may be for this zone.
    pub core: Agenda<CoreArrival>,
    /// No host here will do anything more before this.
    pub done_until: Nanos,
    pub packets_in_last_round: usize,
    next_host_time: Nanos,
    due_at_core: Vec<(Nanos, CoreArrival)>,
    /// One for each worker.
    outputs: Vec<CachePadded<Mutex<Output>>>,
}

impl Zone {
    pub fn new(
        plan: &Arc<Plan>,
        options: &Options,
        spill: &SharedSpill,
        layout: &Layout,
        zone: usize,
        workers: usize,
    ) -> Self {
        Self {
            racks: (0..plan.network.lans)
                .flat_map(|lan| layout.racks_in(zone).map(move |rack| Rack::new(plan, lan, rack, layout.ports(rack))))
                .collect(),
            racks_of_a_lan: layout.racks_in(zone).count(),
            hosts: layout
                .hosts_in(zone)
                .map(|host| Host::new(plan, options, spill, host, layout.place(host)))
                .collect(),
            core: Agenda::default(),
            done_until: START,
            next_host_time: START,
            packets_in_last_round: 0,
            due_at_core: Vec::new(),
            outputs: (0..workers).map(|_| CachePadded::default()).collect(),
        }
    }

    /// Unless the other zone sends something, a round that ends by this time has nothing to do.
    pub fn next_time(&self, layout: &Layout) -> Nanos {
        let racks = self.racks.iter().map(|rack| rack.next_time(layout.link_delay));
        racks.fold(self.next_host_time.min(self.core.next_time() + 2 * layout.link_delay), Nanos::min)
    }

    /// Runs every host up to `until`. All that could reach one by then must have been sent already.
    pub fn run(&mut self, until: Nanos, layout: &Layout, store: &PacketStore, crew: &mut Crew) {
        self.due_at_core.clear();
        self.due_at_core.extend(std::iter::from_fn(|| self.core.pop_before(until - 2 * layout.link_delay)));
        let switch = |_, rack: &mut Rack| rack.send_down(&self.due_at_core, until - layout.link_delay, layout);
        if self.due_at_core.len() * self.racks.len() < 16 * WORTH_SHARING {
            self.racks.iter_mut().for_each(|rack| switch(0, rack));
        } else {
            crew.for_each(&mut self.racks, switch);
        }

        let run = |host: &mut Host, output: &mut Output| {
            let racks = [0, self.racks_of_a_lan].map(|first| self.racks.get(first + host.place.rack_in_zone));
            host.run(racks.map(|rack| rack.map_or(&[][..], |it| it.port(host.place.port))), until, store, output);
        };
        if crew.workers() == 1 || self.packets_in_last_round < WORTH_SHARING {
            let output = self.outputs[0].get_mut().expect("a panic ends the run");
            self.hosts.iter_mut().for_each(|host| run(host, output));
        } else {
            crew.for_each(&mut self.hosts, |worker, host| {
                if let Ok(mut output) = self.outputs[worker].lock() {
                    run(host, &mut output);
                }
            });
        }
    }

    /// Hands what the hosts did up to `until` to their switches, and adds what goes on to the core to `core`.
    pub fn collect(
        &mut self,
        until: Nanos,
        layout: &Layout,
        store: &mut PacketStore,
        core: &mut Vec<(Nanos, CoreArrival)>,
    ) {
        let mut outputs = self.outputs.iter_mut().map(|output| output.get_mut().expect("a panic ends the run"));
        let all = outputs.next().expect("there is a worker");
        outputs.for_each(|other| all.take_from(other));

        // A host's output is in order and in one piece, so after a stable sort it does not matter who ran it.
        all.packets.sort_by_key(|&(at, host, _)| (at, host));
        all.memberships.sort_by_key(|&(at, host, _)| (at, host));
        for (at, host, datagram) in all.packets.drain(..) {
            let place = layout.place(host);
            let rack = usize::from(datagram.lan) * self.racks_of_a_lan + place.rack_in_zone;
            self.racks[rack].accept(at, store.add(datagram), place.port, layout);
        }
        for (at, host, membership) in all.memberships.drain(..) {
            let place = layout.place(host);
            let change = GroupChange { port: place.port, membership };
            for rack in self.racks[place.rack_in_zone..].iter_mut().step_by(self.racks_of_a_lan) {
                rack.change_group(at + layout.join_delay, change);
            }
        }
        self.next_host_time = std::mem::replace(&mut all.next_time, FOREVER);
        self.packets_in_last_round = std::mem::take(&mut all.packets_handled);

        for rack in &mut self.racks {
            rack.send_up(until + layout.link_delay, core);
        }
    }

    pub fn copies(&self) -> impl Iterator<Item = &PacketCopy> {
        (self.core.items().map(|arrival| &arrival.copy))
            .chain(self.racks.iter().flat_map(Rack::copies))
            .chain(self.hosts.iter().flat_map(Host::copies))
    }
}

//! A host: its link in both directions, and its processes.

use std::sync::Arc;

use lineside_proto::Membership;
use lineside_workload::{FOREVER, Nanos, Network, Plan, START, Target};

use crate::Options;
use crate::layout::Place;
use crate::network::{Datagram, Direction, Link, PacketCopy, PacketStore};
use crate::process::{Outbox, Process, SharedSpill};

pub(crate) struct Host {
    pub number: u16,
    pub place: Place,
    pub down: Link,
    pub up: Link,
    /// Its link on a second LAN, down and up. Reports give the first's traffic.
    second: Option<Box<[Link; 2]>>,
    pub processes: Vec<Process>,
    outbox: Outbox,
    largest_wire_bytes: u32,
    next_time: Nanos,
    ran_until: Nanos,
}

/// What some hosts did in one round. Each entry has its time and its host.
pub(crate) struct Output {
    /// Timed by their arrival at the rack's switch.
    pub packets: Vec<(Nanos, u16, Datagram)>,
    pub memberships: Vec<(Nanos, u16, Membership)>,
    /// When one of these hosts next has something to do, if no more packets come.
    pub next_time: Nanos,
    pub packets_handled: usize,
}

impl Default for Output {
    fn default() -> Self {
        Self { packets: Vec::new(), memberships: Vec::new(), next_time: FOREVER, packets_handled: 0 }
    }
}

impl Output {
    pub fn take_from(&mut self, other: &mut Self) {
        if other.next_time == FOREVER && other.packets_handled == 0 && other.memberships.is_empty() {
            return;
        }
        self.packets.append(&mut other.packets);
        self.memberships.append(&mut other.memberships);
        self.next_time = self.next_time.min(std::mem::replace(&mut other.next_time, FOREVER));
        self.packets_handled += std::mem::take(&mut other.packets_handled);
    }
}

impl Host {
    pub fn new(plan: &Arc<Plan>, options: &Options, spill: &SharedSpill, number: u16, place: Place) -> Self {
        let target = Target::Host(number.into());
        let down = |lan| Link::new(plan, lan, target, Direction::Down).with_bucket(options.bucket_bytes);
        let up = |lan| Link::new(plan, lan, target, Direction::Up);
        let processes = plan.hosts[usize::from(number)].processes.iter().enumerate();
        Self {
            number,
            place,
            down: down(0),
            up: up(0),
            second: (plan.network.lans > 1).then(|| Box::new([down(1), up(1)])),
            processes: processes.map(|(slot, &who)| Process::new(plan, options, spill, who, number, slot)).collect(),
            outbox: Outbox::default(),
            largest_wire_bytes: (plan.network.max_datagram() + Network::WIRE_OVERHEAD_BYTES) as u32,
            next_time: START,
            ran_until: START,
        }
    }

    /// Takes what each LAN's switch offers to this host's link, then runs up to `until`.
    #[inline]
    pub fn run(
        &mut self,
        offered: [&[(Nanos, PacketCopy)]; 2],
        until: Nanos,
        store: &PacketStore,
        output: &mut Output,
    ) {
        let count = offered[0].len() + offered[1].len();
        if count > 0 || self.next_time < until {
            offered.into_iter().for_each(|offered| self.receive(offered));
            self.next_time = FOREVER;
            for process in &mut self.processes {
                self.next_time = self.next_time.min(process.run(until, store, &mut self.outbox));
            }
            self.send(until, output);
            self.next_time = self.next_time.min(self.outbox.datagrams.next_time());
            output.packets_handled += count;
        }
        self.ran_until = until;
        output.next_time = output.next_time.min(self.next_time);
    }

    fn receive(&mut self, offered: &[(Nanos, PacketCopy)]) {
        for &(at, copy) in offered {
            let link = self.second.as_mut().filter(|_| copy.lan > 0).map_or(&mut self.down, |it| &mut it[0]);
            link.carry(at, copy.wire_bytes, copy.purpose, copy.to, |at| {
                assert!(at >= self.ran_until, "a round ran further than the links' delay allows");
                self.processes.iter_mut().for_each(|process| process.expect(at, copy));
            });
        }
    }

    fn send(&mut self, until: Nanos, output: &mut Output) {
        output.memberships.extend(self.outbox.memberships.drain(..).map(|(at, change)| (at, self.number, change)));
        // A process finishes its turn even if that takes it past `until`, but a host-mate may yet send before it.
        while let Some((at, datagram)) = self.outbox.datagrams.pop_before(until) {
            output.packets_handled += 1;
            let (mut copies, mut arrival) = (0, at);
            if datagram.wire_bytes() <= self.largest_wire_bytes {
                let link = self.second.as_mut().filter(|_| datagram.lan > 0).map_or(&mut self.up, |it| &mut it[1]);
                link.carry(at, datagram.wire_bytes(), datagram.purpose, datagram.to, |at| {
                    (copies, arrival) = (copies + 1, at)
                });
            }
            if copies == 0 && self.second.is_none() {
                self.processes.iter_mut().for_each(|process| process.note_lost_on_own_link(at, &datagram));
            }
            output.packets.extend(std::iter::repeat_n(datagram, copies).map(|copy| (arrival, self.number, copy)));
        }
    }

    pub fn copies(&self) -> impl Iterator<Item = &PacketCopy> {
        self.processes.iter().flat_map(Process::copies)
    }
}

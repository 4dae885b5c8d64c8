//! Which switch has which hosts, and the paths between switches.
//!
//! No machine can send a busy group to a hundred others, so relays do the copying. They form a grid. Desks' machines
//! are divided into *blocks*, and publishers' machines into *stripes*.
//! One relay carries one stripe's traffic to one block, and the answers back. More blocks lighten the relays' output;
//! more stripes lighten their input and output both, at no cost to the publishers. All that one process sends to another
//! takes the same path, and so stays in order unless a trunk stalls.
//!
//! The busiest relay bounds a run's rate, so the work is spread evenly. Neighbouring desks want the same few publishers,
//! and therefore go to different blocks. Stripes are filled so that each has about as many copies to make.

use std::collections::BTreeSet;
use std::net::SocketAddrV4;
use std::str::FromStr;

use lineside_workload::{Plan, Process};
use serde::{Deserialize, Serialize};

/// What a machine is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// It has no hosts, and only copies.
    Relay,
    /// It has an equal share of the publishers.
    Publishers,
    /// It has an equal share of the desks.
    Desks,
}

impl FromStr for Role {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text {
            "relay" => Ok(Self::Relay),
            "publishers" => Ok(Self::Publishers),
            "desks" => Ok(Self::Desks),
            _ => Err(format!("`{text}` is not a role: use relay, publishers or desks")),
        }
    }
}

/// The shape of a fabric. Every switch works out the same one from the same arguments.
#[derive(Clone, Debug)]
pub struct Layout {
    switches: Vec<Place>,
    /// The switch of each host.
    homes: Vec<usize>,
    /// By block, then stripe. With none, switches send to each other directly.
    relays: Vec<Vec<usize>>,
    pub(crate) spans_machines: bool,
}

#[derive(Clone, Debug)]
struct Place {
    address: SocketAddrV4,
    role: Role,
    block: usize,
    stripe: usize,
}

impl Layout {
    /// One switch on each of `machines`, whose relays make blocks of `stripes` each.
    pub fn across(plan: &Plan, machines: &[(SocketAddrV4, Role)], stripes: usize) -> Result<Self, String> {
        let having = |role| (0..machines.len()).filter(|&index| machines[index].1 == role).collect::<Vec<_>>();
        let (relays, publishers, desks) = (having(Role::Relay), having(Role::Publishers), having(Role::Desks));
        if publishers.is_empty() || desks.is_empty() {
            return Err("at least one machine must have publishers, and one desks".into());
        }
        if stripes == 0 || relays.len() % stripes != 0 {
            return Err(format!("{} relays do not make whole blocks of {stripes} stripes", relays.len()));
        }

        let mut switches: Vec<_> =
            machines.iter().map(|&(address, role)| Place { address, role, block: 0, stripe: 0 }).collect();
        let blocks = relays.len() / stripes;
        for (nth, &switch) in relays.iter().enumerate() {
            (switches[switch].block, switches[switch].stripe) = (nth / stripes, nth % stripes);
        }
        for leaves in [&publishers, &desks] {
            for (nth, &switch) in leaves.iter().enumerate() {
                (switches[switch].block, switches[switch].stripe) = (nth % blocks.max(1), nth % stripes);
            }
        }

        // Publishers are dealt out in turn, as neighbours are about as busy as each other. Desks share a machine with their
        // neighbours, which want much the same groups.
        let mut homes: Vec<_> = publishers.iter().copied().cycle().take(plan.publishers.len()).collect();
        let mut subscribers_before = 0;
        for host in &plan.hosts[plan.publishers.len()..] {
            homes.push(desks[subscribers_before * desks.len() / plan.subscribers.len()]);
            subscribers_before += host.processes.len();
        }

        let copies = copies_from_each_switch(plan, &homes, machines.len());
        let (mut busiest_first, mut stripe_copies) = (publishers, vec![0.0_f64; stripes]);
        busiest_first.sort_by(|&a, &b| copies[b].total_cmp(&copies[a]));
        for switch in busiest_first {
            let lightest = (0..stripes).min_by(|&a, &b| stripe_copies[a].total_cmp(&stripe_copies[b])).unwrap_or(0);
            switches[switch].stripe = lightest;
            stripe_copies[lightest] += copies[switch];
        }
        let relays = relays.chunks(stripes).map(<[usize]>::to_vec).collect();
        Ok(Self { switches, homes, relays, spans_machines: true })
    }

    /// Several switches on one machine, sharing the work. No rack is split between two.
    pub fn together(plan: &Plan, addresses: &[SocketAddrV4]) -> Self {
        let (mut hosts_before, mut rack_homes) = (0, Vec::new());
        for rack in 0..plan.racks {
            rack_homes.push(hosts_before * addresses.len() / plan.hosts.len());
            hosts_before += plan.hosts.iter().filter(|host| host.rack == rack).count();
        }
        let homes: Vec<_> = plan.hosts.iter().map(|host| rack_homes[host.rack]).collect();
        let place = |(switch, &address)| {
            let role = if homes[..plan.publishers.len()].contains(&switch) { Role::Publishers } else { Role::Desks };
            Place { address, role, block: 0, stripe: 0 }
        };
        Self {
            switches: addresses.iter().enumerate().map(place).collect(),
            homes,
            relays: Vec::new(),
            spans_machines: false,
        }
    }

    /// The hosts that attach to a switch.
    pub fn hosts_at(&self, switch: usize) -> Vec<usize> {
        (0..self.homes.len()).filter(|&host| self.homes[host] == switch).collect()
    }

    /// The switch that a host attaches to.
    pub fn home_of(&self, host: usize) -> Option<usize> {
        self.homes.get(host).copied()
    }

    /// What a switch is for.
    pub fn role_of(&self, switch: usize) -> Role {
        self.switches[switch].role
    }

    /// Where each switch listens.
    pub fn addresses(&self) -> impl Iterator<Item = SocketAddrV4> {
        self.switches.iter().map(|place| place.address)
    }

    /// The trunks between a desks' switch and all the publishers', each as the switches at its two ends.
    pub fn trunks_to(&self, desks: usize) -> Vec<[usize; 2]> {
        let publishers = (0..self.switches.len()).filter(|&switch| self.role_of(switch) == Role::Publishers);
        let legs = |from| match self.next_hop(from, desks) {
            hop if hop == desks => vec![[from, desks]],
            relay => vec![[from, relay], [relay, desks]],
        };
        publishers.flat_map(legs).collect()
    }

    /// Where switch `at` sends a packet for one host on switch `to`.
    pub(crate) fn next_hop(&self, at: usize, to: usize) -> usize {
        let (here, there) = (&self.switches[at], &self.switches[to]);
        match here.role {
            _ if self.relays.is_empty() => to,
            Role::Relay => to,
            Role::Publishers => self.relays[there.block][here.stripe],
            Role::Desks => self.relays[here.block][there.stripe],
        }
    }

    /// The switches that `at` has trunks to. A relay also has spare ones to the relays beside it in the grid.
    pub(crate) fn neighbours_of(&self, at: usize) -> impl Iterator<Item = usize> {
        let is_spare = move |other: usize| {
            let (here, there) = (&self.switches[at], &self.switches[other]);
            let distance = here.block.abs_diff(there.block) + here.stripe.abs_diff(there.stripe);
            here.role == Role::Relay && there.role == Role::Relay && distance == 1
        };
        (0..self.switches.len()).filter(move |&other| self.feeds(at, other) || self.feeds(other, at) || is_spare(other))
    }

    /// Whether switch `at` copies multicast to switch `to`, which must then tell it what it wants.
    pub(crate) fn feeds(&self, at: usize, to: usize) -> bool {
        let (here, there) = (&self.switches[at], &self.switches[to]);
        match here.role {
            Role::Desks => false,
            Role::Publishers if self.relays.is_empty() => at != to,
            Role::Publishers => there.role == Role::Relay && there.stripe == here.stripe,
            Role::Relay => there.role != Role::Relay && there.block == here.block,
        }
    }
}

/// For each switch, the messages a second that its publishers send, counted once for each other switch that wants them.
fn copies_from_each_switch(plan: &Plan, homes: &[usize], switches: usize) -> Vec<f64> {
    let mut wanted = BTreeSet::new();
    for subscriber in 0..plan.subscribers.len() {
        let home = homes[plan.host_of(Process::Subscriber(subscriber))];
        wanted.extend(plan.interest(subscriber).topics_at(0).into_iter().map(|topic| (home, topic)));
    }
    let mut copies = vec![0.0; switches];
    for topic in wanted.into_iter().map(|(_, topic)| &plan.topics[topic]) {
        for stream in &plan.streams[topic.streams.clone()] {
            copies[homes[plan.publishers[stream.publisher].host]] += topic.rate / topic.streams.len() as f64;
        }
    }
    copies
}

#[cfg(test)]
mod tests {
    use lineside_workload::{Scale, Workload};

    use super::*;

    #[test]
    fn relays_share_the_work_evenly_though_feeds_and_interests_are_uneven() {
        let text = "duration_s = 1\n\
                    feed = [{ name = 'f', publishers = 16, racks = [0, 0], topics = 320, rate = 1000, zipf = 0.8 }]\n\
                    desks = [{ name = 'd', count = 64, racks = [1, 1], topics = 50 }]";
        let plan = Plan::new(&Workload::parse(text).unwrap(), Scale::default());
        let roles = [&[Role::Relay; 16][..], &[Role::Publishers; 16], &[Role::Desks; 64]].concat();
        let machines = Vec::from_iter(roles.into_iter().map(|role| ("127.0.0.1:1".parse().unwrap(), role)));
        let layout = Layout::across(&plan, &machines, 4).unwrap();

        let mut loads = [0.0; 16];
        for subscriber in 0..plan.subscribers.len() {
            let to = layout.homes[plan.host_of(Process::Subscriber(subscriber))];
            for topic in plan.interest(subscriber).topics_at(0).into_iter().map(|topic| &plan.topics[topic]) {
                let from = layout.homes[plan.streams[topic.streams.start].publisher];
                loads[layout.next_hop(from, to)] += topic.rate;
            }
        }
        let mean = loads.iter().sum::<f64>() / 16.0;
        assert!(loads.iter().all(|&load| load < 1.25 * mean), "{loads:?}");
    }
}

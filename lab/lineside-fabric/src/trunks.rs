//! A switch's dealings with other switches: who wants which groups, and what is on its way to each.

use std::io;
use std::net::{SocketAddrV4, UdpSocket};
use std::sync::Arc;

use fixedbitset::FixedBitSet;
use lineside_workload::{MILLISECOND, Nanos};

use crate::bundle::{self, Inbox, Outbox, Packets, Sender};
use crate::packet::{Packet, Recipient};
use crate::paths::Paths;
use crate::{Layout, Statistics};

/// A trunk is down, as a dead cable's port would be, once its far end has been silent for this long and through this
/// much of our traffic. Where machines are joined by tunnels, a backlog for a dead one holds up traffic to the living.
const SILENCE: Nanos = 100 * MILLISECOND;
const UNANSWERED_BYTES: u64 = 512 << 10;

pub(crate) struct Trunks {
    layout: Arc<Layout>,
    here: usize,
    /// One for every switch, though most are never used.
    trunks: Vec<Trunk>,
    /// The switches that we copy multicast to, and those that copy it to us.
    fed: Vec<usize>,
    feeders: Vec<usize>,
    /// What some switch that we feed wants may have changed.
    pub(crate) groups_changed: bool,
    pub(crate) paths: Paths,
}

struct Trunk {
    address: SocketAddrV4,
    heard_at: Nanos,
    bytes_since_heard: u64,
    groups: FixedBitSet,
    outbox: Outbox,
    inbox: Inbox,
}

impl Trunks {
    pub(crate) fn new(layout: Arc<Layout>, here: usize, now: Nanos) -> Self {
        let trunk = |address| Trunk {
            address,
            heard_at: Nanos::MIN,
            bytes_since_heard: 0,
            groups: FixedBitSet::new(),
            outbox: Outbox::new(Sender::Switch(here)),
            inbox: Inbox::default(),
        };
        let trunks: Vec<_> = layout.addresses().map(trunk).collect();
        let fed = (0..trunks.len()).filter(|&other| layout.feeds(here, other)).collect();
        let feeders = (0..trunks.len()).filter(|&other| layout.feeds(other, here)).collect();
        Self { paths: Paths::new(&layout, here, now), layout, here, trunks, fed, feeders, groups_changed: false }
    }

    /// Queues a copy for each switch that is on the way to someone who wants the packet.
    pub(crate) fn forward(&mut self, packet: Packet<'_>) {
        match packet.label.to {
            Recipient::Group(group) => {
                let origin = self.layout.home_of(packet.label.from.host());
                for &switch in &self.fed {
                    let trunk = &mut self.trunks[switch];
                    if trunk.groups.contains(group.into()) && Some(switch) != origin {
                        trunk.outbox.push(packet);
                    }
                }
            }
            Recipient::Process(endpoint) => {
                if let Some(home) = self.layout.home_of(endpoint.host()).filter(|&home| home != self.here) {
                    self.trunks[self.layout.next_hop(self.here, home)].outbox.push(packet);
                }
            }
        }
    }

    pub(crate) fn heard_from(&mut self, now: Nanos, switch: usize) {
        if let Some(trunk) = self.trunks.get_mut(switch) {
            (trunk.heard_at, trunk.bytes_since_heard) = (now, 0);
        }
    }

    pub(crate) fn count_missing(&mut self, switch: usize, packets: &Packets<'_>, missing: &mut u64) {
        if let Some(trunk) = self.trunks.get_mut(switch) {
            trunk.inbox.count_missing(packets, missing);
        }
    }

    pub(crate) fn set_groups(&mut self, switch: usize, groups: FixedBitSet) {
        if let Some(trunk) = self.trunks.get_mut(switch) {
            self.groups_changed |= trunk.groups != groups;
            trunk.groups = groups;
        }
    }

    /// Every group that some switch that we feed wants.
    pub(crate) fn groups(&self) -> FixedBitSet {
        let mut groups = FixedBitSet::new();
        self.fed.iter().for_each(|&switch| groups.union_with(&self.trunks[switch].groups));
        groups
    }

    /// Tells those that feed us what we want.
    pub(crate) fn ask_for(&self, now: Nanos, socket: &UdpSocket, groups: &FixedBitSet) {
        let list = bundle::list_groups(Sender::Switch(self.here), groups);
        for &switch in &self.feeders {
            let _repeated_soon = match self.paths.detour_to(now, switch) {
                Some(relay) => self.pass_on(socket, relay, &bundle::detour(Sender::Switch(self.here), switch, &list)),
                None => self.pass_on(socket, switch, &list),
            };
        }
    }

    pub(crate) fn greet(&self, now: Nanos, socket: &UdpSocket) {
        for (switch, greeting) in self.paths.greetings(now) {
            let _repeated_soon = self.pass_on(socket, switch, &bundle::greet(Sender::Switch(self.here), &greeting));
        }
    }

    /// Sends a datagram straight to a switch.
    pub(crate) fn pass_on(&self, socket: &UdpSocket, switch: usize, datagram: &[u8]) -> io::Result<usize> {
        socket.send_to(datagram, self.trunks.get(switch).ok_or(io::ErrorKind::InvalidInput)?.address)
    }

    /// Sends what is queued, and returns in how many bundles.
    pub(crate) fn post(&mut self, now: Nanos, socket: &UdpSocket, statistics: &mut Statistics) -> u64 {
        let mut bundles = 0;
        for switch in 0..self.trunks.len() {
            if self.trunks[switch].outbox.is_empty() {
                continue;
            }
            let detour = self.paths.detour_to(now, switch).map(|relay| self.trunks[relay].address);
            let trunk = &mut self.trunks[switch];
            // The receiver counts what could not be sent, with all else that does not reach it.
            let is_down = trunk.bytes_since_heard > UNANSWERED_BYTES && trunk.heard_at + SILENCE < now;
            let posted = trunk.outbox.post(|bundle| match detour {
                Some(relay) => socket.send_to(&bundle::detour(Sender::Switch(self.here), switch, bundle), relay),
                None if is_down => Err(io::ErrorKind::NetworkDown.into()),
                None => socket.send_to(bundle, trunk.address),
            });
            statistics.bundles_detoured += detour.map_or(0, |_| posted.bundles);
            trunk.bytes_since_heard += posted.bytes;
            bundles += posted.bundles;
            statistics.trunk_bytes_out += posted.bytes;
        }
        statistics.trunk_bundles_out += bundles;
        bundles
    }
}

#[cfg(test)]
mod tests {
    use lineside_workload::{Plan, SECOND, Scale, Workload};

    use super::*;
    use crate::packet::{Endpoint, Label, Reach, host_address};

    #[test]
    fn a_silent_switch_is_sent_nothing_more_until_it_speaks() {
        let text = "duration_s = 1\nfeed = [{ name = 'f', publishers = 1, racks = [0, 0], topics = 8, rate = 8 }]\n\
                    desks = [{ name = 'd', count = 1, racks = [1, 1], topics = 8 }]";
        let plan = Plan::new(&Workload::parse(text).unwrap(), Scale::default());
        let sockets = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
        let addresses = sockets.each_ref().map(|socket| crate::socket::address_of(socket).unwrap());
        let mut trunks = Trunks::new(Arc::new(Layout::together(&plan, &addresses)), 0, 0);
        let [from, to] = [0, 1].map(|host| Endpoint::from_address(SocketAddrV4::new(host_address(host), 1)).unwrap());
        let label = Label { from, to: Recipient::Process(to), reach: Reach::Everywhere, serial: 0, sent_us: None };
        let bundles_sent_of_20 = |trunks: &mut Trunks, now| {
            let send = |_| {
                trunks.forward(Packet { label, payload: &[0; 50_000] });
                trunks.post(now, &sockets[0], &mut Statistics::default())
            };
            (0..20).map(send).sum::<u64>()
        };

        assert_eq!(bundles_sent_of_20(&mut trunks, 0), 11);
        trunks.heard_from(SECOND, 1);
        assert_eq!(bundles_sent_of_20(&mut trunks, SECOND), 20);
        assert_eq!(bundles_sent_of_20(&mut trunks, 2 * SECOND), 0);
    }
}

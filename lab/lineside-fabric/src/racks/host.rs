//! One host: its link, and the ports of the processes on it.

use std::net::{Ipv4Addr, SocketAddrV4, UdpSocket};

use fixedbitset::FixedBitSet;
use lineside_check::{Flow, HostTraffic};
use lineside_workload::{Nanos, Plan, Target};

use crate::bundle::{Inbox, Outbox, Posted};
use crate::link::{Direction, Fate, Link};
use crate::packet::{Endpoint, Packet, Recipient};
use crate::socket;

pub(super) struct Host {
    pub(super) down: Link,
    up: Link,
    ports: Vec<AttachedPort>,
    pub(super) traffic: HostTraffic,
}

pub(super) struct AttachedPort {
    endpoint: Endpoint,
    /// Connected, so that the kernel tells us when the process has died. A process that is only paused stays.
    socket: UdpSocket,
    outbox: Outbox,
    pub(super) inbox: Inbox,
    pub(super) groups: FixedBitSet,
}

fn count(flow: &mut Flow, packet: &Packet<'_>) {
    flow.packets += 1;
    flow.bytes += packet.wire_bytes() as u64;
}

impl Host {
    pub(super) fn new(plan: &Plan, host: usize) -> Self {
        Self {
            down: Link::new(plan, Target::Host(host), Direction::Down),
            up: Link::new(plan, Target::Host(host), Direction::Up),
            ports: Vec::new(),
            traffic: HostTraffic { host, down: Flow::default(), up: Flow::default() },
        }
    }

    /// Finds a port, or makes room for one not heard from before.
    pub(super) fn attach(&mut self, endpoint: Endpoint, switch: usize) -> Option<&mut AttachedPort> {
        if let Some(known) = self.ports.iter().position(|port| port.endpoint == endpoint) {
            return Some(&mut self.ports[known]);
        }
        let socket = socket::bind(SocketAddrV4::new(Ipv4Addr::LOCALHOST, 0), 0).ok()?;
        socket.connect(endpoint.address()).ok()?;
        let outbox = Outbox::to_port(switch);
        self.ports.push(AttachedPort { endpoint, socket, outbox, inbox: Inbox::default(), groups: FixedBitSet::new() });
        self.ports.last_mut()
    }

    pub(super) fn groups(&self) -> FixedBitSet {
        self.ports.iter().flat_map(|port| port.groups.ones()).collect()
    }

    pub(super) fn send(&mut self, now: Nanos, packet: &Packet<'_>) -> Fate {
        count(&mut self.traffic.up, packet);
        self.up.cross(now, packet)
    }

    /// Queues a packet that has come down the link for each port that it is for, and returns how many.
    pub(super) fn receive(&mut self, packet: Packet<'_>) -> u64 {
        count(&mut self.traffic.down, &packet);
        let mut copies = 0;
        for port in &mut self.ports {
            let is_wanted = match packet.label.to {
                Recipient::Group(group) => port.groups.contains(group.into()),
                Recipient::Process(endpoint) => port.endpoint == endpoint,
            };
            if is_wanted {
                port.outbox.push(packet);
                copies += 1;
            }
        }
        copies
    }

    /// Sends what is queued, and forgets the ports that turn out to be closed.
    pub(super) fn post(&mut self) -> Posted {
        let mut total = Posted::default();
        self.ports.retain_mut(|port| {
            let posted = port.outbox.post(|bundle| port.socket.send(bundle));
            total.bundles += posted.bundles;
            total.packets_unsent += posted.packets_unsent;
            total.refused |= posted.refused;
            !posted.refused
        });
        total
    }
}

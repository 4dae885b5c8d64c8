//! Port counters.

use std::collections::{BTreeMap, HashMap};
use std::{fs, io};

use crate::faults::{FRAMING_BYTES, chain};
use crate::{Direction, Link, Network};

/// What a link has carried since it was built.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Traffic {
    /// Towards the hosts, not counting what was dropped.
    pub down: Flow,
    /// Towards the core, counting what was dropped on arrival.
    pub up: Flow,
}

/// One direction of [`Traffic`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Flow {
    /// Frames, IGMP included.
    pub packets: u64,
    /// Their bytes, from the Ethernet header on.
    pub bytes: u64,
    /// Packets lost on purpose.
    pub dropped: u64,
    /// Packets lost because this machine fell behind with its switching.
    pub overflowed: u64,
}

impl Flow {
    /// Its bytes as a [`Rate`](crate::Rate) counts them, with Ethernet's framing.
    pub fn wire_bytes(self) -> u64 {
        self.bytes + self.packets * u64::from(FRAMING_BYTES)
    }
}

impl Network {
    /// The counters of every link.
    pub fn traffic(&self) -> io::Result<BTreeMap<Link, Traffic>> {
        let table = self.switches.run(|| fs::read_to_string("/proc/thread-self/net/dev"))?;
        let devices: HashMap<&str, Vec<u64>> = table
            .lines()
            .filter_map(|line| line.split_once(':'))
            .map(|(name, numbers)| (name.trim(), numbers.split_whitespace().flat_map(str::parse).collect()))
            .collect();
        let dropped = self.drop_counters()?;
        let links = (0..self.hosts.len()).map(Link::Host).chain(self.racks.iter().copied().map(Link::Rack));
        let traffic = links.map(|link| {
            let flow = |direction, columns: &[u64]| Flow {
                bytes: columns[0],
                packets: columns[1],
                overflowed: columns[3],
                dropped: dropped.get(&chain(link, direction)).copied().unwrap_or(0),
            };
            let (received, sent) = devices[link.port().as_str()].split_at(8);
            (link, Traffic { down: flow(Direction::Down, sent), up: flow(Direction::Up, received) })
        });
        Ok(traffic.collect())
    }
}

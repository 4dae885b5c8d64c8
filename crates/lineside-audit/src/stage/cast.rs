//! Who takes part and what befalls them, drawn from a seed.

use lineside_testnet::{Direction, Link, Rate};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::clients::Role;
use crate::record::{Harm, Micros, SECOND, WINDOW};

pub(super) const FEED_RACK: usize = 0;

pub(super) struct Cast {
    pub nodes: Vec<Node>,
    /// The rack of each host.
    pub racks: Vec<usize>,
    /// The rack whose uplink has mishaps.
    pub troubled_rack: usize,
    pub uplink_mishaps: Vec<Mishap>,
    /// A node's mishap does not go by the clock, but waits for the catch-up after the uplink's last one before it.
    pub strikes_in_catch_up: bool,
    pub narrow_link: Option<(Link, Direction, Rate)>,
    /// Hosts that are all cut off in the same instant.
    pub shared_cut: Option<(Vec<usize>, Mishap)>,
    /// Each befalls a host, whatever else does.
    pub detours: Vec<(usize, Mishap)>,
    /// Every host loses a few packets all the time.
    pub is_lossy: bool,
    /// If there is one. That takes 42 s.
    pub is_key_replaced: bool,
    /// The host of a desk whose packets are repeated, reordered and played again later.
    pub tapped_host: Option<usize>,
    /// Fewer than there are streams, so that streams share them and have reason to move.
    pub groups: u16,
    pub feeds_end: Micros,
    pub random: ChaCha8Rng,
}

pub(super) struct Node {
    pub name: String,
    pub host: usize,
    pub role: Role,
    pub standing: Standing,
    pub memory_cap: Option<usize>,
    pub socket_bytes: Option<usize>,
    /// No multicast ever reaches it, and it lists the feeds' hosts.
    pub has_only_peers: bool,
    pub starts_at: Micros,
    pub mishaps: Vec<Mishap>,
    pub seed: u64,
}

/// On a bus with a key, the two kinds of stranger have another key and none. On one without, both have another bus
/// name but the same groups.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Standing {
    Member,
    WrongKey,
    NoKey,
}

#[derive(Clone, Copy)]
pub(super) struct Mishap {
    pub harm: Harm,
    pub at: Micros,
    pub lasts: Micros,
}

impl Cast {
    pub fn new(seed: u64, troubled_rack: usize, feeds_end: Micros) -> Self {
        Self {
            nodes: Vec::new(),
            racks: Vec::new(),
            troubled_rack,
            uplink_mishaps: Vec::new(),
            strikes_in_catch_up: false,
            narrow_link: None,
            shared_cut: None,
            detours: Vec::new(),
            is_lossy: true,
            is_key_replaced: true,
            tapped_host: None,
            groups: 96,
            feeds_end,
            random: ChaCha8Rng::seed_from_u64(seed),
        }
    }

    /// The desks outlast the feeds' linger.
    pub fn desks_end(&self) -> Micros {
        self.feeds_end + WINDOW + 3 * SECOND
    }

    /// Whether the troubled uplink is between this host and the feeds.
    pub fn is_beyond_uplink(&self, host: usize) -> bool {
        (self.racks[host] == self.troubled_rack) != (FEED_RACK == self.troubled_rack)
    }

    pub fn add(&mut self, name: String, rack: usize, role: Role) -> &mut Node {
        self.nodes.push(Node {
            name,
            host: self.racks.len(),
            role,
            standing: Standing::Member,
            memory_cap: None,
            socket_bytes: None,
            has_only_peers: false,
            starts_at: self.random.random_range(0..SECOND),
            mishaps: Vec::new(),
            seed: self.random.random(),
        });
        self.racks.push(rack);
        self.nodes.last_mut().expect("one was just added")
    }
}

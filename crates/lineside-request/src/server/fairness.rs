//! Sharing a server among hosts, so that one that floods it leaves room and turns for the others.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::ops::Bound;

/// Room of which a host may have as much as it leaves free: half if it is alone, a third if two are greedy, and so on.
#[derive(Debug)]
pub(super) struct Shares {
    free: usize,
    held: BTreeMap<Ipv4Addr, usize>,
}

impl Shares {
    pub fn new(room: usize) -> Self {
        Self { free: room, held: BTreeMap::new() }
    }

    pub fn try_take(&mut self, host: Ipv4Addr, amount: usize) -> bool {
        let fits = self.held.get(&host).unwrap_or(&0) + amount <= self.free;
        if fits {
            self.free -= amount;
            *self.held.entry(host).or_default() += amount;
        }
        fits
    }

    pub fn give_back(&mut self, host: Ipv4Addr, amount: usize) {
        let held = self.held.get_mut(&host).expect("only what was taken is given back");
        (*held, self.free) = (*held - amount, self.free + amount);
        if *held == 0 {
            self.held.remove(&host);
        }
    }
}

/// A host, and a rank among that host's entries.
pub(super) type Place = (Ipv4Addr, u64);

/// A queue in which hosts take turns.
#[derive(Debug)]
pub(super) struct Turns<T> {
    pub entries: BTreeMap<Place, T>,
    last_host: Option<Ipv4Addr>,
}

impl<T: Copy> Turns<T> {
    pub fn new() -> Self {
        Self { entries: BTreeMap::new(), last_host: None }
    }

    /// The first entry of the next host. It stays in the queue.
    pub fn next_turn(&mut self) -> Option<(Place, T)> {
        let after = self.last_host.map_or(Bound::Unbounded, |host| Bound::Excluded((host, u64::MAX)));
        let (&place, &entry) =
            self.entries.range((after, Bound::Unbounded)).next().or(self.entries.first_key_value())?;
        self.last_host = Some(place.0);
        Some((place, entry))
    }
}

//! Which hosts of a crowded subnet a publisher may send to directly.
//!
//! One datagram holds a host's entry in the kernel's neighbour table for 20 to 55 s, and multicast needs a free entry.
//! The table itself is the record, so a host's publishers agree without talking. See journal/neighbour-table.md.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap};
use std::io;
use std::net::Ipv4Addr;
use std::time::Duration;

use lineside_proto::Instant;

use crate::sys::netlink;

/// In sixty-fourths of the table. Any host gets an entry as far as the first, and one that needs much as far as the third.
/// Others get theirs by turns: as far as the third if all fit, and otherwise as far as the second, since the ARP requests of
/// the rest take entries too.
const FREELY: usize = 48;
const AMONG_TOO_MANY: usize = 56;
const AT_MOST: usize = 63;
/// So many in a turn, so that a crowd that is starting has shown its size before it has the whole table.
const IN_A_TURN: usize = 2;

/// So much of the table may be kept for hosts that multicast does not reach. A table that overflows stops multicast, and
/// then every host looks like one of those.
const RESERVED: usize = 8;

/// Longer than a calm desk's pause between reports.
const REMEMBERED_FOR: Duration = Duration::from_secs(45);

/// Addresses can be forged. Any more are not counted.
const MAX_WAITING: usize = 8192;

/// The kernel's table.
pub(super) struct Reading {
    pub(super) limit: usize,
    /// The hosts whose entries are held, each with whether the kernel exempts it, so that it takes no room.
    pub(super) held: Vec<(Ipv4Addr, bool)>,
}

impl Reading {
    pub(super) fn take() -> io::Result<Self> {
        let held = netlink::neighbours()?.into_iter().filter(|it| it.is_exempt || !it.is_idle);
        Ok(Self {
            limit: netlink::neighbour_table()?.0 as usize,
            held: held.map(|it| (it.host, it.is_exempt)).collect(),
        })
    }
}

#[derive(Default)]
pub(super) struct Crowd {
    limit: usize,
    exempt: BTreeSet<Ipv4Addr>,
    direct: BTreeSet<Ipv4Addr>,
    /// Those of them that a reading may be too old to show: since the last, and before it.
    newest: [Vec<Ipv4Addr>; 2],
    /// The rest: when each was last sent something, and how many datagrams since the last reading.
    waiting: HashMap<Ipv4Addr, (Instant, u32)>,
    /// Hosts that may not hear the relay, each with when that last showed.
    without_multicast: HashMap<Ipv4Addr, Instant>,
}

impl Crowd {
    pub(super) fn new(now: Instant, reading: Reading) -> Self {
        let mut crowd = Self::default();
        crowd.take_reading(now, reading);
        crowd
    }

    /// Whether the table is worth reading again.
    pub(super) fn is_large(&self) -> bool {
        self.direct.len() >= self.limit / 2 || !self.waiting.is_empty()
    }

    /// Whether a datagram may be addressed to this host.
    pub(super) fn admits(&mut self, host: Ipv4Addr, needs_much: bool) -> bool {
        self.direct.contains(&host)
            || self.exempt.contains(&host)
            || self.admit(host, if needs_much || self.without_multicast.contains_key(&host) { AT_MOST } else { FREELY })
    }

    /// This host has knocked, or is sent copies of multicast. The direct way may be its only one, and is not taken from it.
    pub(super) fn note_lacks_multicast(&mut self, now: Instant, host: Ipv4Addr) {
        if self.without_multicast.len() < self.share(RESERVED) || self.without_multicast.contains_key(&host) {
            self.without_multicast.insert(host, now);
        }
    }

    /// A datagram for this host has had to go another way.
    pub(super) fn note_waiting(&mut self, now: Instant, host: Ipv4Addr) {
        if self.waiting.len() < MAX_WAITING || self.waiting.contains_key(&host) {
            let (at, datagrams) = self.waiting.entry(host).or_default();
            (*at, *datagrams) = (now, datagrams.saturating_add(1));
        }
    }

    pub(super) fn take_reading(&mut self, now: Instant, Reading { limit, held }: Reading) {
        let hosts = |is_exempt| held.iter().filter(move |it| it.1 == is_exempt).map(|it| it.0);
        (self.limit, self.exempt) = (limit, hosts(true).collect());
        let newest = self.newest.iter().flatten().copied().filter(|it| !self.exempt.contains(it));
        let direct = BTreeSet::from_iter(hosts(false).chain(newest));
        // Publishers that start together can overfill it between them. They all give up the highest addresses.
        let is_overfull = direct.len() > self.share(AT_MOST);
        let kept = if is_overfull { self.share(AMONG_TOO_MANY) } else { direct.len() };
        self.without_multicast.retain(|_, at| now - *at < REMEMBERED_FOR);
        let (first, rest): (Vec<_>, Vec<_>) =
            direct.into_iter().partition(|it| self.without_multicast.contains_key(it));
        self.direct = first.into_iter().chain(rest).take(kept).collect();
        self.newest = [Vec::new(), std::mem::take(&mut self.newest[0])];
        self.waiting.retain(|host, (at, _)| {
            now - *at < REMEMBERED_FOR && !self.direct.contains(host) && !self.exempt.contains(host)
        });
        let room = if self.direct.len() + self.waiting.len() <= self.share(AT_MOST) { AT_MOST } else { AMONG_TOO_MANY };
        // One that gets no multicast keeps asking, and so comes first.
        let mut turns =
            Vec::from_iter(self.waiting.iter_mut().map(|(&host, it)| (Reverse(std::mem::take(&mut it.1)), host)));
        turns.retain(|(Reverse(datagrams), _)| *datagrams > 0);
        turns.sort_unstable();
        turns.into_iter().take(self.share(IN_A_TURN)).for_each(|(_, host)| _ = self.admit(host, room));
    }

    fn admit(&mut self, host: Ipv4Addr, room: usize) -> bool {
        let is_admitted = self.direct.len() < self.share(room) && self.direct.insert(host);
        self.newest[0].extend(is_admitted.then_some(host));
        is_admitted
    }

    fn share(&self, sixty_fourths: usize) -> usize {
        self.limit * sixty_fourths / 64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Publishers that start together each answer so many hosts every second, in an order of their own. For each second:
    /// the hosts that they have addressed between them.
    fn addressed(publishers: u32, hosts: u32) -> Vec<usize> {
        let reading = |held: &BTreeSet<_>| Reading { limit: 1024, held: held.iter().map(|&it| (it, false)).collect() };
        let now = Instant::default();
        let mut crowds = Vec::from_iter((0..publishers).map(|_| Crowd::new(now, reading(&BTreeSet::new()))));
        let second = |_| {
            let mut held = BTreeSet::new();
            for (place, crowd) in (0..).zip(&mut crowds) {
                for host in (0..hosts).map(|it| Ipv4Addr::from_bits((it + place * 400) % hosts)) {
                    if crowd.admits(host, false) { _ = held.insert(host) } else { crowd.note_waiting(now, host) }
                }
            }
            crowds.iter_mut().for_each(|it| it.take_reading(now, reading(&held)));
            held.len()
        };
        (0..20).map(second).collect()
    }

    #[test]
    fn too_many_hosts_leave_room_in_the_neighbour_table() {
        assert_eq!(addressed(1, 1100).into_iter().max(), Some(896));
        assert_eq!(addressed(3, 2000)[1..], [896; 19]);
    }

    #[test]
    fn a_thousand_hosts_are_all_addressed_directly_within_seconds() {
        assert_eq!(addressed(1, 1000)[8..], [1000; 12]);
    }

    #[test]
    fn exempt_entries_take_no_room() {
        let held = (0..2000).map(|it| (Ipv4Addr::from_bits(it), true)).collect();
        let mut crowd = Crowd::new(Instant::default(), Reading { limit: 1024, held });
        assert!((0..2100).all(|it| crowd.admits(Ipv4Addr::from_bits(it), false)) && !crowd.is_large());
    }

    #[test]
    fn a_host_without_multicast_keeps_the_direct_way_in_a_table_that_others_have_overfilled() {
        let (now, desk) = (Instant::default(), Ipv4Addr::from_bits(5000));
        let reading = || Reading { limit: 1024, held: (0..1100).map(|it| (Ipv4Addr::from_bits(it), false)).collect() };
        let mut crowd = Crowd::new(now, reading());
        assert!(!crowd.admits(desk, false));
        crowd.note_lacks_multicast(now, desk);
        for _ in 0..5 {
            assert!(crowd.admits(desk, false));
            crowd.take_reading(now, reading());
        }
    }
}

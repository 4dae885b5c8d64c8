//! What a rack's switch knows of who has joined which group.

use lineside_proto::{Group, Membership};
use lineside_workload::Nanos;

use crate::time::Agenda;

/// One process's join or leave. A port with several members behind it still gets one copy.
#[derive(Clone, Copy)]
pub(crate) struct GroupChange {
    pub port: u32,
    pub membership: Membership,
}

pub(crate) struct GroupTable {
    capacity: usize,
    tracked: usize,
    groups: Vec<Entry>,
    pending: Agenda<GroupChange>,
}

#[derive(Default)]
struct Entry {
    /// Each with the number of its processes that have joined.
    ports: Vec<(u32, u32)>,
    is_flooded: bool,
    was_ever_flooded: bool,
}

/// Where the switch sends a group's packets.
pub(crate) enum Audience<'a> {
    /// Ports, each with a count of members.
    Members(&'a [(u32, u32)]),
    Everyone,
}

impl GroupTable {
    pub fn new(capacity: usize) -> Self {
        Self { capacity, tracked: 0, groups: Vec::new(), pending: Agenda::default() }
    }

    pub fn schedule(&mut self, at: Nanos, change: GroupChange) {
        self.pending.add(at, change);
    }

    /// The audience at `now`, which never goes back.
    #[inline]
    pub fn audience(&mut self, now: Nanos, group: Group) -> Audience<'_> {
        self.advance(now);
        match self.groups.get(usize::from(group.0)) {
            Some(entry) if entry.is_flooded => Audience::Everyone,
            Some(entry) => Audience::Members(&entry.ports),
            None => Audience::Members(&[]),
        }
    }

    #[inline]
    pub fn advance(&mut self, now: Nanos) {
        while let Some((_, change)) = self.pending.pop_before(now + 1) {
            self.apply(change);
        }
    }

    /// The groups that did not fit in the table at some time.
    pub fn flooded(&self) -> impl Iterator<Item = usize> {
        (0..self.groups.len()).filter(|&group| self.groups[group].was_ever_flooded)
    }

    fn apply(&mut self, GroupChange { port, membership }: GroupChange) {
        let (Membership::Join(group) | Membership::Leave(group)) = membership else { return };
        let group = usize::from(group.0);
        if self.groups.len() <= group {
            self.groups.resize_with(group + 1, Entry::default);
        }
        let entry = &mut self.groups[group];
        match (membership, entry.ports.iter().position(|member| member.0 == port)) {
            (Membership::Join(_), Some(index)) => entry.ports[index].1 += 1,
            (Membership::Join(_), None) => {
                if entry.ports.is_empty() {
                    entry.is_flooded = self.tracked >= self.capacity;
                    entry.was_ever_flooded |= entry.is_flooded;
                    self.tracked += usize::from(!entry.is_flooded);
                }
                entry.ports.push((port, 1));
            }
            (Membership::Leave(_), Some(index)) if entry.ports[index].1 > 1 => entry.ports[index].1 -= 1,
            (Membership::Leave(_), Some(index)) => {
                entry.ports.swap_remove(index);
                if entry.ports.is_empty() {
                    self.tracked -= usize::from(!entry.is_flooded);
                    entry.is_flooded = false;
                }
            }
            _ => unreachable!("a socket only leaves what it joined"),
        }
    }
}

#[cfg(test)]
mod tests {
    use Membership::{Join, Leave};

    use super::*;

    #[test]
    fn a_group_that_found_the_table_full_floods_until_its_last_member_leaves() {
        let (one, two) = (Group(1), Group(2));
        let mut table = GroupTable::new(1);
        for (at, membership) in
            (0..).zip([Join(one), Join(two), Join(two), Leave(one), Leave(two), Leave(two), Join(two)])
        {
            table.schedule(at, GroupChange { port: 0, membership });
        }
        let flooded = (0..7).map(|now| matches!(table.audience(now, two), Audience::Everyone));
        assert_eq!(flooded.collect::<Vec<_>>(), [false, true, true, true, true, false, false]);
        assert_eq!(table.flooded().collect::<Vec<_>>(), [2]);
    }
}

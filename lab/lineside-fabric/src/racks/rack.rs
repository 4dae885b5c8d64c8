//! One rack: its uplink, and its switch's table of groups.

use fixedbitset::FixedBitSet;
use lineside_workload::{Plan, Target};

use crate::link::{Direction, Link};

pub(super) struct Rack {
    pub(super) down: Link,
    pub(super) up: Link,
    pub(super) hosts: Vec<usize>,
    /// By group.
    table: Vec<Entry>,
    free_entries: usize,
    pub(super) ever_flooded: FixedBitSet,
}

#[derive(Clone, Default)]
struct Entry {
    members: Vec<usize>,
    /// The group was first joined while the table was full.
    is_flooded: bool,
}

impl Rack {
    pub(super) fn new(plan: &Plan, rack: usize, hosts: Vec<usize>) -> Self {
        Self {
            down: Link::new(plan, Target::Rack(rack), Direction::Down),
            up: Link::new(plan, Target::Rack(rack), Direction::Up),
            hosts,
            table: Vec::new(),
            free_entries: plan.network.max_groups,
            ever_flooded: FixedBitSet::new(),
        }
    }

    /// The hosts whose links carry a group.
    pub(super) fn audience(&self, group: u16) -> &[usize] {
        match self.table.get(usize::from(group)) {
            Some(entry) if entry.is_flooded => &self.hosts,
            Some(entry) => &entry.members,
            None => &[],
        }
    }

    pub(super) fn groups(&self) -> impl Iterator<Item = usize> {
        (0..self.table.len()).filter(|&group| !self.table[group].members.is_empty())
    }

    /// Makes a host a member of these groups and no others.
    pub(super) fn set_groups(&mut self, host: usize, groups: &FixedBitSet) {
        self.table.resize(self.table.len().max(groups.len()), Entry::default());
        // Leaves come first, as they make room.
        for (group, entry) in self.table.iter_mut().enumerate() {
            if !groups.contains(group) && entry.members.contains(&host) {
                entry.members.retain(|&member| member != host);
                if entry.members.is_empty() && !std::mem::take(&mut entry.is_flooded) {
                    self.free_entries += 1;
                }
            }
        }
        for group in groups.ones() {
            let entry = &mut self.table[group];
            if entry.members.is_empty() && self.free_entries == 0 {
                entry.is_flooded = true;
                self.ever_flooded.grow_and_insert(group);
            } else if entry.members.is_empty() {
                self.free_entries -= 1;
            }
            if !entry.members.contains(&host) {
                entry.members.push(host);
            }
        }
    }
}

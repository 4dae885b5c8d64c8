//! Which multicast groups to be in. Several lanes may need the same one.

use std::collections::{BTreeMap, VecDeque};

use crate::{Group, Membership};

#[derive(Debug)]
pub struct Groups {
    limit: u16,
    users: BTreeMap<Group, u32>,
    changes: VecDeque<Membership>,
    is_away: bool,
}

impl Groups {
    pub fn new(limit: u16) -> Self {
        let mut groups = Self { limit, users: BTreeMap::new(), changes: VecDeque::new(), is_away: false };
        groups.acquire(Group::CONTROL);
        groups
    }

    pub fn count(&self) -> usize {
        self.users.len()
    }

    /// Whether the group can be a lane, within the bus's budget. Streams on any other are only ever fetched.
    pub fn is_lane(&self, group: Group) -> bool {
        (1..self.limit).contains(&group.0)
    }

    pub fn shadow_of(&self, branch: Group) -> Option<Group> {
        self.is_lane(branch).then(|| branch.shadow(self.limit))
    }

    #[inline]
    pub fn is_shadow(&self, group: Group) -> bool {
        group.0 >= self.limit
    }

    pub fn acquire(&mut self, group: Group) {
        let users = self.users.entry(group).or_insert_with(|| {
            self.changes.push_back(Membership::Join(group));
            0
        });
        *users += 1;
    }

    pub fn release(&mut self, group: Group) {
        let users = self.users.get_mut(&group).expect("only an acquired group is released");
        *users -= 1;
        if *users == 0 {
            self.users.remove(&group);
            self.changes.push_back(Membership::Leave(group));
        }
    }

    pub fn set_away(&mut self, is_away: bool) {
        if std::mem::replace(&mut self.is_away, is_away) != is_away {
            let (from, to) = if is_away { (Group::CONTROL, Group::SPARE) } else { (Group::SPARE, Group::CONTROL) };
            self.acquire(to);
            self.release(from);
        }
    }

    pub fn poll(&mut self) -> Option<Membership> {
        self.changes.pop_front()
    }
}

//! What a rack's switch knows of who has joined which group.

use lineside_proto::{Group, Membership};
use lineside_workload::{Nanos, Span, Spans};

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
    /// When it learns nothing. At the start of each it forgets everything.
    amnesia: Spans,
    /// Those starts that are still to come, latest first.
    forgets_at: Vec<Nanos>,
}

#[derive(Default)]
struct Entry {
    /// Each with the number of its processes that have joined.
    ports: Vec<(u32, u32)>,
    /// The same for ports that the switch does not know of. A kernel reports a join only if its host had no member.
    forgotten: Vec<(u32, u32)>,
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
    pub fn new(capacity: usize, amnesia: impl Iterator<Item = Span> + Clone) -> Self {
        let mut forgets_at = Vec::from_iter(amnesia.clone().map(|span| span.from));
        forgets_at.sort_unstable_by(|a, b| b.cmp(a));
        let amnesia = amnesia.collect();
        Self { capacity, tracked: 0, groups: Vec::new(), pending: Agenda::default(), amnesia, forgets_at }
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
        while let Some((at, change)) = self.pending.pop_before(now + 1) {
            self.forget_by(at);
            self.apply(at, change);
        }
        self.forget_by(now);
    }

    #[inline]
    fn forget_by(&mut self, now: Nanos) {
        while self.forgets_at.pop_if(|at| *at <= now).is_some() {
            self.tracked = 0;
            for entry in &mut self.groups {
                entry.forgotten.append(&mut entry.ports);
                entry.is_flooded = false;
            }
        }
    }

    /// The groups that did not fit in the table at some time.
    pub fn flooded(&self) -> impl Iterator<Item = usize> {
        (0..self.groups.len()).filter(|&group| self.groups[group].was_ever_flooded)
    }

    /// How many groups it floods just now.
    pub fn flooding(&self) -> usize {
        self.groups.iter().filter(|entry| entry.is_flooded).count()
    }

    fn apply(&mut self, at: Nanos, GroupChange { port, membership }: GroupChange) {
        let (group, step) = match membership {
            Membership::Join(group) => (usize::from(group.0), 1),
            Membership::Leave(group) | Membership::StepOut(group) => (usize::from(group.0), -1),
            Membership::Remind(group, _) => (usize::from(group.0), 0),
            Membership::JoinSource(..) | Membership::LeaveSource(..) => unreachable!("the bus is for any source"),
        };
        if self.groups.len() <= group {
            self.groups.resize_with(group + 1, Entry::default);
        }
        let entry = &mut self.groups[group];
        let place = |ports: &[(u32, u32)]| ports.iter().position(|member| member.0 == port);
        let after = |members: u32| members.checked_add_signed(step).expect("a socket only leaves what it joined");
        if let Some(index) = place(&entry.ports) {
            entry.ports[index].1 = after(entry.ports[index].1);
            if entry.ports[index].1 == 0 {
                entry.ports.swap_remove(index);
                if entry.ports.is_empty() {
                    self.tracked -= usize::from(!std::mem::take(&mut entry.is_flooded));
                }
            }
            return;
        }
        let before = place(&entry.forgotten).map_or(0, |index| entry.forgotten.swap_remove(index).1);
        let is_reported = (before == 0 || step == 0) && !self.amnesia.contains(at);
        match after(before) {
            0 => {}
            members if !is_reported => entry.forgotten.push((port, members)),
            members => {
                if entry.ports.is_empty() {
                    entry.is_flooded = self.tracked >= self.capacity;
                    entry.was_ever_flooded |= entry.is_flooded;
                    self.tracked += usize::from(!entry.is_flooded);
                }
                entry.ports.push((port, members));
            }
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
        let mut table = GroupTable::new(1, [].into_iter());
        for (at, membership) in
            (0..).zip([Join(one), Join(two), Join(two), Leave(one), Leave(two), Leave(two), Join(two)])
        {
            table.schedule(at, GroupChange { port: 0, membership });
        }
        let flooded = (0..7).map(|now| matches!(table.audience(now, two), Audience::Everyone));
        assert_eq!(flooded.collect::<Vec<_>>(), [false, true, true, true, true, false, false]);
        assert_eq!(table.flooded().collect::<Vec<_>>(), [2]);
    }

    #[test]
    fn a_forgotten_host_is_learnt_again_only_from_a_report_that_its_kernel_sends() {
        let (group, remind) = (Group(1), Membership::Remind(Group(1), None));
        let mut table = GroupTable::new(9, [Span { from: 1, until: 3 }, Span { from: 6, until: 6 }].into_iter());
        let changes = [(0, Join(group)), (2, remind), (3, Join(group)), (4, Leave(group)), (5, remind)];
        for (at, membership) in changes.into_iter().chain([(7, Leave(group)), (8, Join(group))]) {
            table.schedule(at, GroupChange { port: 0, membership });
        }
        let known = (0..9).filter(|&now| matches!(table.audience(now, group), Audience::Members([_])));
        assert_eq!(known.collect::<Vec<_>>(), [0, 5, 8]);
    }
}

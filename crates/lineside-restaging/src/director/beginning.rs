//! Brings the bus to where the lines before `--from` left it.

use std::collections::BTreeSet;
use std::time::Duration;

use super::Director;
use crate::contests::Change;
use crate::role::Doubt;
use crate::step::{PartId, Step};

/// A stall that is longer than `behind_after` by this much shows at any desk, however that errs about the clock.
const STALL_MARGIN: Duration = Duration::from_millis(200);

impl Director {
    /// None is complete before all have their topics, or desks would take a part of the state for the whole.
    ///
    /// Keys on which publishers differ are changed again once desks follow, in their recorded order. None of that is live.
    pub fn begin(&mut self) {
        let rounds = self.contests.rounds(|name, topic| self.keeper(name, topic).is_some());
        self.contests.misordered.clear();
        let contenders = self.keepers(rounds.iter().flatten());
        rounds.iter().flatten().for_each(|change| self.change(change, None));
        contenders.iter().for_each(|&id| self.with(id, |role| role.set_doubt(Doubt::Unordered, "", true)));

        let mut ids = Vec::from_iter(self.roles.keys().copied());
        ids.sort_by_key(|&id| self.roles[&id].seniority);
        self.has_begun = true;
        for &id in &ids {
            self.succession.set_finished(&self.script.parts, id, false);
            let name = self.script.parts[id].name.clone();
            self.with(id, |role| role.catch_up(&name));
        }
        self.behind.clone().iter().for_each(|topic| self.fall_behind(topic));
        self.carry_unnamed_doubt();
        ids.iter().for_each(|&id| self.with(id, |role| role.steps.extend(role.is_complete.then_some(Step::Complete))));

        ids.iter().for_each(|&id| self.await_fetches_if_shared(id));
        let stall = self.behind_after + STALL_MARGIN;
        for round in &rounds {
            self.keepers(round).into_iter().for_each(|id| self.with(id, |it| it.steps.push(Step::ShortenStall(stall))));
            round.iter().for_each(|change| self.change(change, change.3.clone()));
            self.with(self.narrator, |role| role.steps.push(Step::Pause));
        }
        for id in ids {
            self.roles[&id].ending.into_iter().for_each(|ending| self.end(id, ending));
        }
        contenders.iter().for_each(|&id| self.with(id, |role| role.set_doubt(Doubt::Unordered, "", false)));
    }

    /// A desk that never had a key takes no note of its delete, and would have another publisher's value as live.
    pub(super) fn await_fetches_if_shared(&mut self, id: PartId) {
        if self.script.parts[id].first_sums.keys().any(|topic| self.contests.is_shared(topic)) {
            self.with(id, |role| role.steps.push(Step::AwaitFetches));
        }
    }

    pub(super) fn change(&mut self, (name, topic, key, _): &Change, value: Option<Vec<u8>>) {
        if let Some(id) = self.keeper(name, topic) {
            self.with(id, |role| role.change(topic, key, value));
        }
    }

    fn keepers<'a>(&self, changes: impl IntoIterator<Item = &'a Change>) -> BTreeSet<PartId> {
        changes.into_iter().filter_map(|it| self.keeper(&it.0, &it.1)).collect()
    }

    pub(super) fn keeper(&self, name: &str, topic: &str) -> Option<PartId> {
        let id = self.holders.get(name)?.get(topic)?.id;
        self.roles.get(&id).filter(|it| it.is_complete && it.keeps(topic)).map(|_| id)
    }
}

//! Repeats changes of shared keys, so that desks order them as the recorder did.
//!
//! A desk dates a replayed change by when it is played. One that the recorder got in a snapshot, or late, may be older than
//! another publisher's that has been played already. That other is then played again.

use std::time::Duration;

use super::Director;
use crate::contests::Change;
use crate::role::Doubt;
use crate::step::{PartId, Step};

impl Director {
    /// Does so for each misordered key whose publishers have their state and are not stalled.
    pub(super) fn restore_order(&mut self) {
        let mut rounds = Vec::<Vec<Change>>::new();
        for place in std::mem::take(&mut self.contests.misordered) {
            let mut changes = self.contests.last_changes(&place);
            let latest = changes.last().cloned();
            changes.retain(|it| !self.has_ended(it));
            let is_ready = |it: &Change| self.keeper(&it.0, &it.1).is_some_and(|id| !self.roles[&id].is_stalled());
            if let Some(latest) = latest.filter(|it| self.has_ended(it)) {
                // It cannot speak again, so the others must not vouch for what it had overtaken.
                let overtaken = changes.iter().filter(|it| it.3.is_some() && it.3 != latest.3);
                match Option::<Vec<_>>::from_iter(overtaken.map(|it| self.keeper(&it.0, &it.1))) {
                    Some(ids) => {
                        ids.into_iter().for_each(|id| self.with(id, |it| it.set_overtaken(&place.0, &place.1, true)))
                    }
                    None => _ = self.contests.misordered.insert(place),
                }
            } else if changes.iter().all(is_ready) {
                rounds.resize(rounds.len().max(changes.len()), Vec::new());
                rounds.iter_mut().zip(changes).for_each(|(round, change)| round.push(change));
            } else {
                self.contests.misordered.insert(place);
            }
        }
        for (round, changes) in rounds.into_iter().enumerate() {
            for change in changes {
                let (place, publisher) = ((change.1.clone(), change.2.clone()), change.0.clone());
                let gap = if round == 0 { Duration::ZERO } else { Duration::MAX };
                self.with(self.narrator, |role| role.steps.push(Step::KeepOrder { place, publisher, gap }));
                if round > 0 {
                    let changes = self.contests.deleted_by(&change).into_iter().chain([change]);
                    changes.for_each(|it| self.change(&it, it.3.clone()));
                }
            }
        }
    }

    /// The recorder had no key of a topic live while it fetched another publisher's. Desks see that one as still loading.
    pub(super) fn has_loading_rival(&self, id: PartId) -> bool {
        let part = &self.script.parts[id];
        let loading = self.roles.iter().filter(|it| !it.1.is_complete).map(|it| &self.script.parts[*it.0]);
        let mut rivals = loading.filter(|it| it.was_running && it.name != part.name);
        rivals.any(|it| it.first_sums.keys().any(|topic| part.first_sums.contains_key(topic)))
    }

    pub(super) fn stop_awaiting_rivals(&mut self) {
        let waiting = self.roles.iter().filter(|it| it.1.has_doubt(Doubt::RivalIsLoading)).map(|it| *it.0);
        for id in Vec::from_iter(waiting.filter(|&id| !self.has_loading_rival(id))) {
            self.with(id, |role| role.set_doubt(Doubt::RivalIsLoading, "", false));
        }
    }

    /// Whether the life that made a change has ended.
    fn has_ended(&self, (name, topic, ..): &Change) -> bool {
        let holder = self.holders.get(name).and_then(|it| it.get(topic));
        holder.is_some_and(|it| !self.roles.contains_key(&it.id))
    }
}

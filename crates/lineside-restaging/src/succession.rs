//! Holds back the steps of a life until those before it have ended, since they would otherwise be twins.
//!
//! Messages and state are recorded side by side, so a life's first line may come before the last of its predecessor.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use super::script::Part;
use super::step::{PartId, Step};

#[derive(Default)]
pub struct Succession {
    pub ready: Vec<(PartId, Step)>,
    /// By name, the lives that have yet to end, each with the highest rank that it may overlap.
    unfinished: HashMap<String, BTreeSet<(u64, PartId)>>,
    /// By rank.
    held: BTreeMap<(u64, PartId), Vec<Step>>,
}

impl Succession {
    pub fn set_finished(&mut self, parts: &[Part], id: PartId, is_finished: bool) {
        if let Some(rank) = parts[id].outlasts_rank {
            let lives = self.unfinished.entry(parts[id].name.clone()).or_default();
            _ = if is_finished { lives.remove(&(rank, id)) } else { lives.insert((rank, id)) };
        }
    }

    pub fn push(&mut self, parts: &[Part], id: PartId, step: Step) {
        let place = (parts[id].rank, id);
        if self.held.contains_key(&place)
            || (matches!(step, Step::Open { .. }) && self.awaited_by(&parts[id]).is_some())
        {
            return self.held.entry(place).or_default().push(step);
        }
        let mut has_ended = self.release(parts, id, vec![step]);
        while has_ended
            && let Some(&place) = self.held.keys().find(|it| self.awaited_by(&parts[it.1]).is_none())
            && let Some(steps) = self.held.remove(&place)
        {
            has_ended |= self.release(parts, place.1, steps);
        }
    }

    pub fn is_held(&self, parts: &[Part], id: PartId) -> bool {
        self.held.contains_key(&(parts[id].rank, id))
    }

    /// A life for which another's steps are waiting.
    pub fn first_awaited(&self, parts: &[Part]) -> Option<PartId> {
        self.held.keys().find_map(|it| self.awaited_by(&parts[it.1]))
    }

    fn awaited_by(&self, part: &Part) -> Option<PartId> {
        self.unfinished.get(&part.name)?.first().filter(|it| it.0 < part.rank).map(|it| it.1)
    }

    /// Says whether the steps end the life.
    fn release(&mut self, parts: &[Part], id: PartId, steps: Vec<Step>) -> bool {
        let has_ended = matches!(steps.last(), Some(Step::End(_)));
        if has_ended {
            self.set_finished(parts, id, true);
        }
        self.ready.extend(steps.into_iter().map(|step| (id, step)));
        has_ended
    }
}

//! Publishers that no recorded one stands behind. They bring about the doubts that those cannot.

use lineside_recording::recording::Cue;

use super::Director;
use crate::role::{Doubt, Role};
use crate::script::Part;
use crate::step::{Ending, Kind, PartId, Step};

/// Each is a publisher.
const MOST_STAND_INS: usize = 16;

impl Director {
    /// A publisher stalls whole or not at all. So a stand-in does, unless that is sure to make nothing else stale that
    /// the recorder had live: state, or the topics of another publisher than the one that was late.
    pub(super) fn fall_behind(&mut self, topic: &str) {
        let publishers = self.publishers_of(topic);
        if !self.has_begun || publishers.iter().any(|id| self.roles[id].keeps(topic)) {
            return;
        }
        let may_stall = matches!(publishers[..], [id] if !self.roles[&id].keeps_any());
        // The steps of a life that is held are in no order against a stand-in's.
        let bearers = if publishers.iter().any(|&id| self.succession.is_held(&self.script.parts, id)) {
            publishers
        } else if let Some(&id) = self.stand_ins.get(topic) {
            vec![id]
        } else if !may_stall && self.stand_ins.len() < MOST_STAND_INS {
            let id = self.add_stand_in();
            self.stand_ins.insert(topic.to_owned(), id);
            vec![id]
        } else if publishers.is_empty() {
            self.common_stand_in = self.common_stand_in.or_else(|| Some(self.add_stand_in()));
            Vec::from_iter(self.common_stand_in)
        } else {
            publishers
        };
        for id in bearers {
            self.with(id, |role| {
                role.declare(topic, role.topics.kind_of(topic).cloned().unwrap_or_else(|| Kind::plain(topic)));
                role.set_doubt(Doubt::Behind, topic, true);
            });
        }
    }

    /// While desks hear a stranger they are behind on `>`, and no open watch is fresh.
    pub(super) fn doubt_unnamed(&mut self, holds: bool) {
        if holds && self.stranger.is_none() {
            let id = self.add_stranger();
            self.stranger = Some(id);
            self.with(id, Role::complete);
        } else if let Some(id) = self.stranger.take_if(|_| !holds) {
            self.dismiss_stranger(id);
        }
    }

    /// Desks get `Behind` on `>` from a death only if they see it. For one among the lines that were skipped, a stranger stands in.
    pub(super) fn carry_unnamed_doubt(&mut self) {
        self.unnamed_doubt.1 = self.unnamed_doubt.0.then(|| self.add_stranger());
    }

    pub(super) fn dismiss_stranger(&mut self, id: PartId) {
        self.with(id, |role| role.steps.push(Step::Hear));
        self.end(id, Ending::Close);
    }

    /// Desks get the notice for `>` when a stranger crashes.
    pub(super) fn lose_unnamed(&mut self, cue: Cue) {
        if self.has_begun && self.lost_unnamed_at.replace(cue.at) != Some(cue.at) {
            let id = self.add_stranger();
            self.end(id, Ending::Crash);
        }
    }

    fn add_stranger(&mut self) -> PartId {
        let (id, name) = (self.script.parts.len(), self.next_name());
        self.script.parts.push(Part { name: name.clone(), ..Part::default() });
        self.roles.entry(id).or_default().is_deaf = true;
        self.with(id, |role| role.open(&name));
        id
    }

    fn add_stand_in(&mut self) -> PartId {
        self.add_part(self.next_name())
    }

    fn next_name(&self) -> String {
        format!("{}-{}", self.script.parts[self.narrator].name, self.script.parts.len() - self.narrator)
    }
}

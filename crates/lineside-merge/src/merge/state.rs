//! Decides when a state topic's keys can be rebuilt, and from what. The keys themselves are the watcher's.

use super::cursor::Cursor;
use super::member::{Catalog, Member};
use super::topic::Topic;
use crate::{Basis, Event, MemberId, Position, Sink};

/// Whether the changes that have been delivered make up a state topic's keys.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Alignment {
    /// The changes have had a break, and no snapshot from after it has come.
    OutOfStep,
    /// A snapshot was written while its member went from `since` to `through`, and the cursor has yet to get there.
    Joining { member: MemberId, since: u64, through: Position },
    /// The keys have been rebuilt, and every change since has been delivered.
    InStep,
}

/// A position within the cursor's unbroken range at which this member had no keys on any topic that it has not declared.
pub(super) fn empty_at(cursor: &Cursor, member: &Member) -> Option<Position> {
    member.unlisted_empty_at().filter(|at| (cursor.unbroken_from..=cursor.at).contains(at))
}

/// The first position from `from` up to the topic's cursor at which this member is known to have had no keys on it.
pub(super) fn empty_from(topic: &Topic, member: &Member, from: Position) -> Option<Position> {
    let Catalog::Read { through, has_whole_state: true } = member.catalog else { return None };
    let first = match topic.track(member.id) {
        Some(track) => track.retired_by?.get(),
        // A topic that was forgotten at a higher number may still have had keys.
        None => member.speaks_for_feed().then_some(member.forgotten)?,
    };
    // Until its catalog was read, it declared the name no more. That says nothing of the time before its load.
    let at = member.position(first.max(member.pledge.spans.last()?.after)).max(from);
    (at <= member.position(through).min(topic.cursor.at) && topic.cursor.at.run == member.run).then_some(at)
}

pub(super) fn align(topic: &mut Topic, basis: Basis, since: Position, sink: &mut impl Sink) {
    topic.alignment = Some(Alignment::InStep);
    sink.push(Event::InStep { topic: topic.key, basis, since });
}

/// Brings the topic into step, if a snapshot or a member that lacks the topic allows that.
#[inline]
pub(super) fn try_align(topic: &mut Topic, members: &[Member], sink: &mut impl Sink) {
    match topic.alignment {
        None | Some(Alignment::InStep) => {}
        Some(Alignment::Joining { member, since, through }) if topic.cursor.at >= through => {
            align(topic, Basis::Snapshot(member), Position::new(through.run, since), sink);
        }
        Some(Alignment::OutOfStep | Alignment::Joining { .. }) => {
            let from = topic.cursor.unbroken_from;
            if let Some(since) = members.iter().find_map(|member| empty_from(topic, member, from)) {
                align(topic, Basis::Empty, since, sink);
            }
        }
    }
}

/// Whether the application has nothing left of a topic that no member lists. State must be known to have no keys.
pub(super) fn has_ended(topic: &Topic, members: &[Member]) -> bool {
    let shows_empty = |member| empty_at(&topic.cursor, member).is_some_and(|at| at >= topic.last_told);
    match topic.alignment {
        None => !topic.is_live,
        Some(alignment) => alignment == Alignment::InStep && members.iter().any(shows_empty),
    }
}

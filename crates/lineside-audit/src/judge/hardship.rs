//! When a process could not do its part, through no fault of the bus.

use super::limits::TIME_TO_DETOUR;
use super::spans::{NEVER, Spans};
use crate::record::{Fact, Fault, Harm, Life, Line, Micros, Run};

pub(super) struct Hardship {
    /// Paused, or kept from a processor.
    pub stopped: Spans,
    /// Struck by any fault of the plan.
    pub faulted: Spans,
    /// Either of those, or not alive.
    pub hindered: Spans,
    /// Certainly unable to be heard if it is a feed, or to hear if it is a desk.
    pub severed: Spans,
    /// Perhaps so. Loss, a slow port, a slow application and a paused desk all let some heartbeats through.
    pub maybe_severed: Spans,
}

impl Hardship {
    pub fn of(run: &Run, life: &Life, lines: &[Line<'_>], began: Micros) -> Self {
        let faults = || run.faults.iter().filter(|fault| fault.nodes.contains(&life.node));
        let starved = lines.iter().filter_map(|line| match line.fact {
            Fact::Starved { since } => Some((since, line.at)),
            _ => None,
        });
        let paused = faults().filter(|fault| matches!(fault.harm, Harm::Pause | Harm::Starved));
        let stopped: Spans = paused.map(|fault| fault.at_most).chain(starved).collect();
        let detours = run.detours.iter().filter(|it| it.nodes.contains(&life.node) && it.at_most.0 > life.started);
        let onsets = detours.map(|detour| (detour.at_most.0, detour.at_least.0 + TIME_TO_DETOUR));
        let struck = faults().filter(|fault| fault.harm != Harm::Starved).map(|fault| fault.at_most);
        let faulted: Spans = struck.chain(onsets).collect();

        let last_seen = lines.iter().map(|line| line.at).max().unwrap_or(began);
        let hindered = stopped.iter().chain(faulted.iter()).chain([(-NEVER, began), (last_seen, NEVER)]).collect();

        let severs = |fault: &&Fault| match fault.harm {
            Harm::Cut | Harm::Unplugged => true,
            Harm::Pause | Harm::Mute => life.is_feed,
            Harm::Deaf => !life.is_feed,
            _ => false,
        };
        let dead = life.is_feed.then_some((life.ended, NEVER));
        let severed = faults().filter(severs).map(|fault| fault.at_least).chain(dead).collect();
        // Copies come only to a desk that can ask for them.
        let needs_copies = |it: &Fault| it.harm == Harm::NoMulticast && (life.is_feed || it.nodes.contains(&life.node));
        let stops_copies = |it: &&Fault| {
            matches!(it.harm, Harm::Mute | Harm::Deaf | Harm::Pause) && run.detours.iter().any(needs_copies)
        };
        let maybe_severed = faults().filter(|it| severs(it) || stops_copies(it)).map(|it| it.at_most).collect();
        Self { stopped, faulted, hindered, severed, maybe_severed }
    }
}

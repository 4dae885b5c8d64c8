//! Whether a desk was told that a publisher's multicast had stopped reaching it, and that it was back.

use super::limits::TIME_TO_DETOUR;
use super::pair::Pair;
use super::spans::{NEVER, Spans};
use super::verdict::{Rule, Verdict, seconds};
use crate::record::{Harm, Micros, SECOND};

/// No time is promised. This is twice what going the other way may take.
const TIME_TO_RETURN: Micros = 2 * SECOND;

pub(super) fn check(pair: &Pair<'_, '_>, verdict: &mut Verdict) {
    let Some(announced) = pair.story.announced else { return };
    let end = pair.epoch.life.ending.min(pair.desk_end);
    let detours =
        pair.run.detours.iter().filter(|it| it.harm == Harm::NoMulticast && it.nodes.contains(&pair.desk.node));
    for detour in detours {
        let (from, until) = (detour.at_least.0.max(announced), detour.at_least.1.min(end));
        if from >= until {
            continue;
        }
        let told = pair.story.on_unicast.iter().find(|(_, back)| back.is_none_or(|back| back > from));
        let told_at = told.map_or(until, |&(at, _)| at.min(until));
        // The detour's own first second counts here. Any other fault begins the wait again.
        let faults = pair.run.faults.iter().filter(|it| it.harm != Harm::Starved);
        let theirs = faults.filter(|it| it.nodes.contains(&pair.desk.node) || it.nodes.contains(&pair.epoch.life.node));
        let stretches = theirs.map(|fault| fault.at_most).collect::<Spans>().gaps(from, told_at);
        let took = stretches.into_iter().map(|(from, until)| pair.stopped.outside(from, until)).max().unwrap_or(0);
        verdict.measure("wait for Unicast", took);
        verdict.check(Rule::DetourTold, took <= TIME_TO_DETOUR, || {
            format!("{}: no multicast from {}, and no Unicast for {} clear", pair.name(), seconds(from), seconds(took))
        });
        let last = pair.story.on_unicast.iter().rfind(|&&(at, _)| at < until);
        let lingered = last.map_or(0, |(_, back)| pair.clear(detour.at_most.1, back.unwrap_or(NEVER).min(end)));
        verdict.measure("wait for Multicast", lingered);
        verdict.check(Rule::DetourTold, lingered <= TIME_TO_RETURN, || {
            format!("{}: multicast from {}, and not told for {}", pair.name(), seconds(until), seconds(lingered))
        });
    }
}

//! What an operator is told: the publisher's figures, and the listeners that are worth hearing about.
//!
//! One datagram cannot list a thousand, and need not: a desk in trouble is among the worst of some publisher's.

use std::net::SocketAddrV4;
use std::time::Duration;

use crate::budget::Budget;
use crate::publisher::audience::Audience;
use crate::time::ms;
use crate::wire::{Figures, ListenerState, Verdict};
use crate::{Instant, PublisherCounters, Settings};

/// Enough for fifty observers. More slow only each other.
const ANSWERS_PER_SECOND: u32 = 100;
/// The choice looks at every listener, so all who ask share one for this long.
const FRESH_FOR: Duration = ms(200);
const MAX_LISTED: usize = 64;

#[derive(Debug)]
pub struct StatusCache {
    budget: Budget,
    worst: Vec<ListenerState>,
    stale_at: Instant,
}

impl StatusCache {
    pub fn new() -> Self {
        let budget = Budget::new(ANSWERS_PER_SECOND, ANSWERS_PER_SECOND / 2);
        Self { budget, worst: Vec::new(), stale_at: Instant::default() }
    }

    /// The list for one answer, worst first, or `None` if too many have asked.
    ///
    /// A listener that the cheapest price is for stays *congested* here, even if that price has cured it.
    pub fn issue(
        &mut self,
        now: Instant,
        audience: &Audience,
        is_cheapest_for: impl Fn(SocketAddrV4) -> bool,
    ) -> Option<Vec<ListenerState>> {
        self.budget.try_spend(now).then(|| {
            if now >= self.stale_at {
                let mut listeners = Vec::from_iter(audience.states(now));
                for it in listeners
                    .iter_mut()
                    .filter(|it| it.report.verdict == Verdict::Content && is_cheapest_for(it.address))
                {
                    it.report.verdict = Verdict::Congested;
                }
                (self.worst, self.stale_at) = (worst_of(listeners), now + FRESH_FOR);
            }
            self.worst.clone()
        })
    }
}

pub fn figures(uptime: Duration, counters: &PublisherCounters, settings: &Settings) -> Figures {
    Figures {
        uptime,
        messages: counters.messages_published,
        refused: counters.window_full + counters.memory_full,
        bytes_sent: counters.bytes_sent,
        data: counters.data_sent,
        parity: counters.parity_sent,
        repairs: counters.repairs_sent,
        catch_up: counters.catch_up_sent,
        naks: counters.naks_received,
        naks_refused: counters.naks_refused,
        window_bytes: counters.window_bytes,
        window_cap_bytes: settings.window_bytes as u64,
        listeners: counters.subscribers as u32,
        over_budget: counters.over_budget as u32,
        max_datagram: settings.max_datagram as u32,
    }
}

/// Takes the worst by each measure in turn, so that a crowd with one trouble cannot hide a desk with another.
fn worst_of(listeners: Vec<ListenerState>) -> Vec<ListenerState> {
    let rankings = [
        ranking(&listeners, |it| it.report.backlog.try_into().unwrap_or(u32::MAX)),
        ranking(&listeners, |it| it.report.behind_by.map_or(0, |lag| lag.as_millis().try_into().unwrap_or(u32::MAX))),
        ranking(&listeners, |it| it.report.loss_ppm),
        ranking(&listeners, |it| it.naks_per_second),
        ranking(&listeners, |it| it.unexplained_quiet().as_millis() as u32),
        ranking(&listeners, network_troubles),
    ];
    let mut is_taken = vec![false; listeners.len()];
    let in_turn = (0..rankings[0].len()).flat_map(|rank| rankings.iter().map(move |ranking| ranking[rank]));
    let fresh = in_turn.filter(|&index| !std::mem::replace(&mut is_taken[index], true));
    fresh.take(MAX_LISTED).map(|index| listeners[index]).collect()
}

/// A bit for each, the gravest highest.
fn network_troubles(ListenerState { report, needs, .. }: &ListenerState) -> u32 {
    let grave = [report.gets_only_short, report.unheard_hosts > 0, report.silent_lanes > 0, report.has_other_groups];
    let troubles =
        grave.into_iter().chain([report.was_forgotten, needs.lacks_multicast, report.verdict.needs_cheapest()]);
    troubles.fold(0, |bits, has_it| bits << 1 | u32::from(has_it))
}

/// The indices of the worst by one measure. Live data waits while this runs, so it sorts plain words.
fn ranking(listeners: &[ListenerState], measure: impl Fn(&ListenerState) -> u32) -> Vec<usize> {
    let mut keys: Vec<u64> = (0..).zip(listeners).map(|(index, it)| u64::from(!measure(it)) << 32 | index).collect();
    if keys.len() > MAX_LISTED {
        keys.select_nth_unstable(MAX_LISTED);
        keys.truncate(MAX_LISTED);
    }
    keys.sort_unstable();
    keys.into_iter().map(|key| key as u32 as usize).collect()
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;
    use crate::wire::Report;

    #[test]
    fn a_rack_that_is_behind_does_not_hide_one_desk_with_another_trouble() {
        let listeners = (0..1000).map(|n| ListenerState {
            address: SocketAddrV4::new(Ipv4Addr::LOCALHOST, n),
            quiet_for: ms(if n == 903 { 9000 } else { 500 }),
            needs: Default::default(),
            naks_per_second: if n == 902 { 4000 } else { 10 },
            report: Report {
                backlog: if n < 200 { 1000 + u64::from(n) } else { 0 },
                loss_ppm: if n == 901 { 300_000 } else { 1000 },
                behind_by: (n == 900).then_some(ms(6500)),
                silent_lanes: u16::from(n == 904),
                ..Report::default()
            },
        });
        let ports: Vec<_> = worst_of(listeners.collect()).iter().map(|it| it.address.port()).collect();
        assert_eq!((&ports[..7], ports.len()), (&[199, 900, 901, 902, 903, 904, 198][..], MAX_LISTED));
    }
}

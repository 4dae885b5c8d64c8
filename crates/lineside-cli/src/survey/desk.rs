//! How one desk is doing, judged from what the publishers say of it.

use std::cmp::Ordering;
use std::net::SocketAddrV4;
use std::time::Duration;

use lineside::observer::ListenerState;
use serde::Serialize;

/// Reports come a second after any pause, and one may be lost.
const SILENT_AFTER: Duration = Duration::from_millis(2500);

/// One subscriber, summed over the publishers that named it.
#[derive(Serialize)]
pub struct Desk {
    pub address: SocketAddrV4,
    /// Its setting of `desk_name`.
    pub name: Option<String>,
    /// Of its library.
    pub version: Option<String>,
    pub state: DeskState,
    /// The worst lag that its application has been told of, or how long it has lacked state.
    pub behind_s: Option<f64>,
    pub backlog_messages: u64,
    /// The median of what it tells each publisher.
    pub loss: f64,
    pub naks_per_second: u64,
    pub round_trip_s: f64,
    pub last_heard_s: f64,
    pub named_by: usize,
}

/// From the worst to the best.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum DeskState {
    /// It loses most of its packets. Heartbeats are among them, so it cannot even tell how far behind it is.
    Starved,
    /// Its application has been told that what it shows may be stale, has an incomplete watch, or does not read its live map.
    Behind,
    /// It loses far more packets than the others.
    Lossy,
    /// It has stopped reporting: it hangs, is cut off, or has crashed.
    Silent,
    /// Some of its multicast does not arrive, so it gets messages by unicast instead.
    Detoured,
    Ok,
}

/// What a desk reports of a path on which it has had only a few packets.
const GUESSES_PPM: std::ops::RangeInclusive<u32> = 500..=10_000;

impl Desk {
    /// Each account is one publisher's, with the loss that is typical of its listeners, and whether it is busy enough to show loss.
    pub(super) fn of(address: SocketAddrV4, accounts: &[(&ListenerState, u32, bool)]) -> Self {
        let states = || accounts.iter().map(|(state, ..)| *state);
        let last_heard = states().map(|it| it.quiet_for).min().unwrap_or_default();
        let backlog = states().fold(0, |sum: u64, it| sum.saturating_add(it.report.backlog));
        let behind_by = states().filter_map(|it| it.report.behind_by).max();
        let all = accounts.iter().map(|&(state, typical, _)| (state.report.loss_ppm, typical));
        let measured = all.clone().zip(accounts).filter(|((loss, _), it)| it.2 && !GUESSES_PPM.contains(loss));
        let medians =
            |paths: Vec<(u32, u32)>| (median(paths.iter().map(|it| it.0)), median(paths.iter().map(|it| it.1)));
        let (loss, typical_loss) = medians(measured.map(|it| it.0).collect()).max(medians(all.collect()));
        let (loss, typical_loss) = (f64::from(loss) / 1e6, f64::from(typical_loss) / 1e6);
        let state = if last_heard > SILENT_AFTER && states().any(|it| it.unexplained_quiet() > SILENT_AFTER) {
            DeskState::Silent
        } else if loss >= 0.5 {
            DeskState::Starved
        } else if behind_by.is_some() {
            DeskState::Behind
        } else if loss > 0.02 + 3.0 * typical_loss {
            DeskState::Lossy
        } else if states().any(|it| it.needs.lacks_multicast || it.report.silent_lanes > 0) {
            DeskState::Detoured
        } else {
            DeskState::Ok
        };
        Self {
            address,
            name: states().find_map(|it| it.report.name).map(|name| name.to_string()),
            version: states().find_map(|it| it.report.release).map(|release| release.to_string()),
            state,
            behind_s: behind_by.map(|lag| lag.as_secs_f64()),
            backlog_messages: backlog,
            loss,
            naks_per_second: states().map(|it| u64::from(it.naks_per_second)).sum(),
            round_trip_s: median(states().map(|it| it.report.round_trip)).as_secs_f64(),
            last_heard_s: last_heard.as_secs_f64(),
            named_by: accounts.len(),
        }
    }

    pub(super) fn worst_first(a: &Self, b: &Self) -> Ordering {
        a.state.cmp(&b.state).then(match a.state {
            DeskState::Behind => b.behind_s.unwrap_or(0.0).total_cmp(&a.behind_s.unwrap_or(0.0)),
            DeskState::Starved | DeskState::Lossy => b.loss.total_cmp(&a.loss),
            DeskState::Silent => a.last_heard_s.total_cmp(&b.last_heard_s),
            DeskState::Detoured | DeskState::Ok => {
                b.naks_per_second.cmp(&a.naks_per_second).then(b.loss.total_cmp(&a.loss))
            }
        })
    }
}

fn median<T: Ord + Copy + Default>(values: impl Iterator<Item = T>) -> T {
    let mut values: Vec<T> = values.collect();
    values.sort_unstable();
    values.get(values.len() / 2).copied().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use lineside_proto::wire::Report;

    use super::*;

    /// What is reported to a quiet publisher.
    const GUESS: f64 = 0.01;

    /// What three publishers say of one desk: its loss, and by how many milliseconds it is behind.
    fn state(accounts: [(f64, u64); 3], typical_loss: f64) -> DeskState {
        let address = "192.0.2.1:1".parse().unwrap();
        let states = accounts.map(|(loss, lag)| {
            let behind_by = (lag > 0).then_some(Duration::from_millis(lag));
            let report = Report { loss_ppm: (loss * 1e6) as u32, behind_by, ..Report::default() };
            ListenerState { address, quiet_for: Duration::ZERO, report, needs: Default::default(), naks_per_second: 0 }
        });
        Desk::of(address, &states.each_ref().map(|state| (state, (typical_loss * 1e6) as u32, true))).state
    }

    #[test]
    fn a_desk_is_judged_over_all_its_publishers_and_against_the_other_desks() {
        assert_eq!(state([(0.8, 20); 3], 0.001), DeskState::Starved);
        assert_eq!(state([(0.0, 0), (0.0, 0), (0.0, 400)], 0.001), DeskState::Behind);
        assert_eq!(state([(0.05, 0); 3], 0.001), DeskState::Lossy);
        assert_eq!(state([(0.05, 0); 3], 0.05), DeskState::Ok, "everyone loses as much");
        assert_eq!(state([(0.0, 0), (0.0, 0), (0.3, 0)], 0.001), DeskState::Ok, "one path is at fault, not the desk");
        assert_eq!(state([(GUESS, 0), (GUESS, 0), (0.15, 0)], 0.001), DeskState::Lossy, "only one path is measured");
    }
}

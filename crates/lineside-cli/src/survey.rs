//! The state of the bus, worked out from two looks at it: what `ls` and `top` show, and what they print as JSON.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Duration;

use anyhow::Result;
use lineside::observer::{Figures, ListenerState, Observer, Sighting};
use lineside::{Addresses, Config};
use serde::Serialize;

/// Time for a heartbeat, a greeting and a first answer, with a retry or two.
const ACQUAINTANCE: Duration = Duration::from_millis(300);
/// Reports come each second, and one may be lost.
const SILENT_AFTER: Duration = Duration::from_millis(2500);
/// Any desk has a few messages in flight or being repaired.
const BEHIND_MESSAGES: u64 = 1000;

/// Looks at the bus again and again.
pub struct Surveyor {
    observer: Observer,
    addresses: Addresses,
    /// The last two looks. A status may be late, and then a rate needs the older.
    earlier: [Vec<Sighting>; 2],
}

impl Surveyor {
    pub fn open(config: &Config) -> Result<Self> {
        let mut surveyor =
            Self { observer: Observer::open(config)?, addresses: config.addresses(), earlier: [vec![], vec![]] };
        surveyor.watch(ACQUAINTANCE)?;
        surveyor.survey();
        Ok(surveyor)
    }

    pub fn watch(&mut self, time: Duration) -> Result<()> {
        Ok(self.observer.watch(time)?)
    }

    /// Rates are over the time since the last call.
    pub fn survey(&mut self) -> Survey {
        let mut sightings: Vec<_> = self.observer.publishers().cloned().collect();
        sightings.sort_by(|a, b| (&a.name, is_live(a)).cmp(&(&b.name, is_live(b))));
        let survey = Survey::of(&sightings, &self.earlier, self.addresses);
        self.earlier.swap(0, 1);
        self.earlier[0] = sightings;
        survey
    }
}

#[derive(Default, Serialize)]
pub struct Survey {
    /// Only those that some publisher counts among its worst, and worst first.
    pub desks: Vec<Desk>,
    pub publishers: Vec<Publisher>,
    #[serde(skip)]
    pub topics: Vec<Topic>,
}

#[derive(Serialize)]
pub struct Publisher {
    pub name: String,
    pub epoch: String,
    pub address: SocketAddrV4,
    pub state: &'static str,
    pub uptime_s: f64,
    pub window_s: f64,
    pub topics: u32,
    pub groups: usize,
    pub typical_loss: f64,
    pub desks: Option<u32>,
    pub window_bytes: Option<u64>,
    pub window_cap_bytes: Option<u64>,
    pub per_second: Option<Rates>,
}

#[derive(Clone, Copy, Serialize)]
pub struct Rates {
    pub messages: f64,
    pub refused_messages: f64,
    pub bits: f64,
    pub data_packets: f64,
    pub parity_packets: f64,
    pub repair_packets: f64,
    pub catch_up_packets: f64,
    pub naks: f64,
    pub refused_naks: f64,
}

#[derive(Serialize)]
pub struct Topic {
    pub topic: String,
    pub publisher: String,
    pub epoch: String,
    /// The figures that follow are this stream's.
    pub stream: String,
    pub groups: Vec<Ipv4Addr>,
    pub newest: u64,
    pub repairable: u64,
    pub messages_per_second: Option<f64>,
}

/// One subscriber, summed over the publishers that named it.
#[derive(Serialize)]
pub struct Desk {
    pub address: SocketAddrV4,
    pub state: DeskState,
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
    /// What it shows is stale.
    Behind,
    /// It loses far more packets than the others.
    Lossy,
    /// It has stopped reporting: it hangs, is cut off, or has crashed.
    Silent,
    Ok,
}

impl Survey {
    fn of(sightings: &[Sighting], earlier: &[Vec<Sighting>; 2], addresses: Addresses) -> Self {
        let mut survey = Self::default();
        let mut accounts = BTreeMap::<_, Vec<_>>::new();
        for now in sightings {
            let before: Vec<_> = earlier.iter().flatten().filter(|it| it.epoch == now.epoch).collect();
            let has_twin = sightings.iter().any(|it| it.name == now.name && it.epoch != now.epoch && is_live(it));
            survey.publishers.push(Publisher::of(now, &before, has_twin));
            if is_live(now) {
                survey.topics.extend(Topic::all_of(now, before.first().copied(), addresses));
                for listener in &now.worst_listeners {
                    accounts.entry(listener.address).or_default().push((listener, now.typical_loss_ppm));
                }
            }
        }
        survey.topics.sort_by(|a, b| a.topic.cmp(&b.topic));
        survey.desks = accounts.into_iter().map(|(address, accounts)| Desk::of(address, &accounts)).collect();
        survey.desks.sort_by(|a, b| {
            a.state.cmp(&b.state).then(match a.state {
                DeskState::Behind => b.backlog_messages.cmp(&a.backlog_messages),
                DeskState::Starved | DeskState::Lossy => b.loss.total_cmp(&a.loss),
                DeskState::Silent => a.last_heard_s.total_cmp(&b.last_heard_s),
                DeskState::Ok => b.naks_per_second.cmp(&a.naks_per_second).then(b.loss.total_cmp(&a.loss)),
            })
        });
        survey
    }
}

fn is_live(sighting: &Sighting) -> bool {
    !sighting.is_silent && !sighting.is_closed
}

fn hex(sighting: &Sighting) -> String {
    format!("{:016x}", sighting.epoch.0)
}

impl Publisher {
    fn of(now: &Sighting, before: &[&Sighting], has_twin: bool) -> Self {
        let rates = || before.iter().find_map(|before| Rates::between(before.figures?, now.figures?));
        Self {
            name: now.name.clone(),
            epoch: hex(now),
            address: now.address,
            state: match now {
                Sighting { is_closed: true, .. } => "closed",
                Sighting { is_silent: true, .. } => "silent",
                Sighting { round_trip: None, .. } => "unreachable",
                _ if has_twin => "twin",
                _ => "live",
            },
            uptime_s: now.uptime.as_secs_f64(),
            window_s: now.window.as_secs_f64(),
            topics: now.topic_count,
            groups: now.streams.values().flat_map(|it| it.route.lanes()).collect::<BTreeSet<_>>().len(),
            typical_loss: f64::from(now.typical_loss_ppm) / 1e6,
            desks: now.figures.map(|it| it.listeners),
            window_bytes: now.figures.map(|it| it.window_bytes),
            window_cap_bytes: now.figures.map(|it| it.window_cap_bytes),
            per_second: is_live(now).then(rates).flatten(),
        }
    }
}

impl Rates {
    /// Timed by the publisher's own clock, so that delay on the way here does not matter.
    fn between(before: Figures, now: Figures) -> Option<Self> {
        let seconds = now.uptime.checked_sub(before.uptime).filter(|time| !time.is_zero())?.as_secs_f64();
        let rate = |count: fn(Figures) -> u64| (count(now).saturating_sub(count(before)) as f64 / seconds).round();
        Some(Self {
            messages: rate(|it| it.messages),
            refused_messages: rate(|it| it.refused),
            bits: 8.0 * rate(|it| it.bytes_sent),
            data_packets: rate(|it| it.data),
            parity_packets: rate(|it| it.parity),
            repair_packets: rate(|it| it.repairs),
            catch_up_packets: rate(|it| it.catch_up),
            naks: rate(|it| it.naks),
            refused_naks: rate(|it| it.naks_refused),
        })
    }
}

impl Topic {
    fn all_of(now: &Sighting, before: Option<&Sighting>, addresses: Addresses) -> impl Iterator<Item = Self> {
        now.topics.iter().filter_map(move |topic| {
            let state = now.streams.get(&topic.stream)?;
            let rate = before.filter(|before| before.uptime < now.uptime).and_then(|before| {
                let messages = state.newest.saturating_sub(before.streams.get(&topic.stream)?.newest);
                Some((messages as f64 / (now.uptime - before.uptime).as_secs_f64()).round())
            });
            Some(Self {
                topic: topic.name.clone(),
                publisher: now.name.clone(),
                epoch: hex(now),
                stream: topic.stream_name.clone(),
                groups: state.route.lanes().map(|group| addresses.address(group)).collect(),
                newest: state.newest,
                repairable: state.repairable,
                messages_per_second: rate,
            })
        })
    }
}

impl Desk {
    /// Each account is one publisher's, with the loss that is typical of its listeners.
    fn of(address: SocketAddrV4, accounts: &[(&ListenerState, u32)]) -> Self {
        let states = || accounts.iter().map(|(state, _)| *state);
        let last_heard = states().map(|it| it.quiet_for).min().unwrap_or_default();
        let backlog = states().fold(0, |sum: u64, it| sum.saturating_add(it.report.backlog));
        let loss = f64::from(median(states().map(|it| it.report.loss_ppm))) / 1e6;
        let typical_loss = f64::from(median(accounts.iter().map(|(_, typical)| *typical))) / 1e6;
        let state = if last_heard > SILENT_AFTER {
            DeskState::Silent
        } else if loss >= 0.5 {
            DeskState::Starved
        } else if backlog >= BEHIND_MESSAGES {
            DeskState::Behind
        } else if loss > 0.02 + 3.0 * typical_loss {
            DeskState::Lossy
        } else {
            DeskState::Ok
        };
        Self {
            address,
            state,
            backlog_messages: backlog,
            loss,
            naks_per_second: states().map(|it| u64::from(it.naks_per_second)).sum(),
            round_trip_s: median(states().map(|it| it.report.round_trip)).as_secs_f64(),
            last_heard_s: last_heard.as_secs_f64(),
            named_by: accounts.len(),
        }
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

    /// What three publishers say of one desk: its loss and its backlog.
    fn state(accounts: [(f64, u64); 3], typical_loss: f64) -> DeskState {
        let address = "192.0.2.1:1".parse().unwrap();
        let states = accounts.map(|(loss, backlog)| {
            let report = Report { loss_ppm: (loss * 1e6) as u32, backlog, ..Report::default() };
            ListenerState { address, quiet_for: Duration::ZERO, report, naks_per_second: 0 }
        });
        Desk::of(address, &states.each_ref().map(|state| (state, (typical_loss * 1e6) as u32))).state
    }

    #[test]
    fn a_desk_is_judged_over_all_its_publishers_and_against_the_other_desks() {
        assert_eq!(state([(0.8, 20); 3], 0.001), DeskState::Starved);
        assert_eq!(state([(0.0, 400); 3], 0.001), DeskState::Behind);
        assert_eq!(state([(0.05, 0); 3], 0.001), DeskState::Lossy);
        assert_eq!(state([(0.05, 0); 3], 0.05), DeskState::Ok, "everyone loses as much");
        assert_eq!(state([(0.0, 0), (0.0, 0), (0.3, 0)], 0.001), DeskState::Ok, "one path is at fault, not the desk");
    }
}

//! A run as it unfolds, one line at a time. Totals hide how trouble began, and a run that collapses never has any.

use std::collections::BTreeMap;
use std::fmt;

use lineside_workload::{Nanos, Process, seconds};

use crate::host::Host;
use crate::network::Rack;

/// Counters shown in thousands a second, each with its heading.
const DESK_RATES: [(&str, &str); 6] = [
    ("messages_delivered", "delivered"),
    ("records_duplicate", "twice"),
    ("records_unheld", "unheld"),
    ("messages_lost", "lost"),
    ("naks_sent", "naks"),
    ("fetches_sent", "fetches"),
];
const PUBLISHER_RATES: [(&str, &str); 5] = [
    ("data_sent", "data"),
    ("parity_sent", "parity"),
    ("repairs_sent", "repairs"),
    ("catch_up_sent", "catch-up"),
    ("catch_up_shared", "shared"),
];

/// Everything counted up to one simulated time.
#[derive(Clone, Debug)]
pub struct Moment {
    /// The simulated time.
    pub at: Nanos,
    desks: Tally,
    publishers: Tally,
    /// Packets that found a queue or a socket full.
    drops: u64,
    /// What each uplink out of a rack, each uplink into one, and each desk's port has been offered.
    offered: [Vec<[f64; 9]>; 3],
    flooding: usize,
    /// The longest of any link.
    queue: Nanos,
}

#[derive(Clone, Debug, Default)]
struct Tally {
    /// Of the lives now running, so a crash takes its counts away.
    counters: BTreeMap<&'static str, u64>,
    cpu_s: Vec<f64>,
}

impl Moment {
    /// How many messages the desks that are running have delivered.
    pub fn delivered(&self) -> u64 {
        self.desks.counters.get("messages_delivered").copied().unwrap_or(0)
    }

    pub(crate) fn of<'a>(
        at: Nanos,
        hosts: impl Iterator<Item = &'a Host>,
        racks: impl Iterator<Item = &'a Rack>,
        uplink_drops: u64,
    ) -> Self {
        let (desks, publishers, offered) = Default::default();
        let mut moment = Self { at, desks, publishers, drops: uplink_drops, offered, flooding: 0, queue: 0 };
        for rack in racks {
            moment.offered[0].push(rack.up.offered);
            moment.offered[1].push(rack.down.offered);
            moment.flooding = moment.flooding.max(rack.groups.flooding());
            moment.queue = moment.queue.max(rack.up.queue_at(at)).max(rack.down.queue_at(at));
        }
        for host in hosts {
            if matches!(host.processes[0].who(), Process::Subscriber(_)) {
                moment.offered[2].push(host.down.offered);
            }
            moment.drops += host.down.overflowed + host.up.overflowed;
            moment.queue = moment.queue.max(host.up.queue_at(at)).max(host.down.queue_at(at));
            for process in &host.processes {
                let is_desk = matches!(process.who(), Process::Subscriber(_));
                let tally = if is_desk { &mut moment.desks } else { &mut moment.publishers };
                process.for_each_counter(|counter| *tally.counters.entry(counter.name).or_default() += counter.value);
                tally.cpu_s.push(process.cpu_s());
                moment.drops += process.socket_overflows();
            }
        }
        moment
    }

    /// The heading for the lines of [`since`](Self::since).
    pub fn heading() -> String {
        let rates: String = DESK_RATES.iter().chain(&PUBLISHER_RATES).map(|(_, it)| format!("{it:>10}")).collect();
        format!(
            "     s{rates}     drops   backlog; publishers at the cheapest price; desks on shadows, replayed, their speed, the mean desk's;  desk cores  publisher cores (mean, most); flooded; the load offered to the fullest uplink out, uplink in and port (data, parity and repairs, catch-up); the median port; the longest queue in ms; counts in thousands"
        )
    }

    /// One line of rates since an earlier moment.
    pub fn since<'a>(&'a self, earlier: &'a Self) -> impl fmt::Display + 'a {
        let elapsed = seconds(self.at - earlier.at);
        let rate = move |now: u64, before: u64| now.saturating_sub(before) as f64 / elapsed / 1e3;
        let sides = [
            (&self.desks, &earlier.desks, &DESK_RATES[..]),
            (&self.publishers, &earlier.publishers, &PUBLISHER_RATES[..]),
        ];
        fmt::from_fn(move |f| {
            write!(f, "{:6.2}", seconds(self.at))?;
            for (now, before, names) in sides {
                names.iter().try_for_each(|(name, _)| write!(f, "{:10.2}", rate(now.get(name), before.get(name))))?;
            }
            let backlog = self.desks.get("backlog_messages") as f64 / 1e3;
            write!(f, "{:10.1}{backlog:10.1}", rate(self.drops, earlier.drops))?;
            let mean = |side: &Tally, name| side.get(name) as f64 / side.cpu_s.len().max(1) as f64 / 100.0;
            write!(f, "{:6}", self.publishers.get("cheapest"))?;
            write!(f, "{:6}{:6}", self.desks.get("on_shadows"), self.publishers.get("replayed"))?;
            write!(
                f,
                "{:6.2}{:6.2}",
                mean(&self.publishers, "shadow_speed_percent"),
                mean(&self.desks, "speed_percent")
            )?;
            sides.iter().try_for_each(|(now, before, _)| {
                let cores = now.cpu_s.iter().zip(&before.cpu_s).map(|(now, before)| (now - before) / elapsed);
                let mean = cores.clone().sum::<f64>() / now.cpu_s.len().max(1) as f64;
                write!(f, "   {mean:.2} {:.2}", cores.fold(0.0, f64::max))
            })?;
            write!(f, "{:5}", self.flooding)?;
            let mut median = 0.0;
            for (now, before) in self.offered.iter().zip(&earlier.offered) {
                let share = |(now, before): (&[f64; 9], &[f64; 9])| {
                    std::array::from_fn(|it| (now[it] - before[it]) / elapsed / 1e9)
                };
                let mut loads: Vec<[f64; 9]> = now.iter().zip(before).map(share).collect();
                loads.sort_by(|a, b| a.iter().sum::<f64>().total_cmp(&b.iter().sum()));
                let Some(most) = loads.last() else { continue };
                median = loads[loads.len() / 2].iter().sum();
                write!(
                    f,
                    " | {:.2} ({:.2} {:.2} {:.2})",
                    most.iter().sum::<f64>(),
                    most[0],
                    most[1] + most[2],
                    most[6]
                )?;
            }
            write!(f, " | {median:.2} | {:.0}", seconds(self.queue) * 1e3)
        })
    }
}

impl Tally {
    fn get(&self, counter: &str) -> u64 {
        self.counters.get(counter).copied().unwrap_or_default()
    }
}

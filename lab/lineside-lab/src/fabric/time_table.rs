//! One Markdown table of where the time went in a run on many machines. `docs/lab.md` explains its rows.

use std::collections::BTreeMap;

use lineside_check::{Latency, Report};
use lineside_fabric::{Role, Statistics};
use lineside_workload::{Nanos, START, nanos, seconds};

use super::load::Load;
use crate::real::delays::{Delays, FIRST_LIVE, Stage, Stages};

/// What the table needs to know of one machine.
pub struct Machine {
    pub index: usize,
    pub role: Role,
    pub cpus: usize,
    pub load: Load,
    pub switch: Statistics,
    /// On its paths.
    pub longest_stall: Nanos,
    /// Its subscribers' names.
    pub desks: Vec<String>,
    pub delays: Vec<Delays>,
}

/// One figure of a desk's score.
type Figure = fn(&Latency) -> Option<f64>;
/// One part of a machine's load.
type LoadPart = fn(&Load) -> f64;

const COLUMNS: usize = 5;
/// Stands for a time that never came, such as a lost message's latency.
const NEVER: f64 = f64::INFINITY;

pub fn time_table(report: &Report, machines: &[Machine]) -> String {
    let scores: BTreeMap<_, _> =
        report.processes.iter().filter_map(|it| Some((&it.name, it.latency.as_ref()?))).collect();
    let worst = |machine: &Machine, figure: Figure| {
        let scored = machine.desks.iter().filter_map(|name| scores.get(name)).filter(|it| it.healthy_pairs > 0);
        most(scored.map(|score| figure(score).unwrap_or(NEVER)))
    };
    let having = |role| Vec::from_iter(machines.iter().filter(|it| it.role == role));
    let lost =
        |it: &Machine| it.desks.iter().filter_map(|name| scores.get(name)).map(|it| it.healthy_lost).sum::<u64>();
    let mut desks = Vec::from_iter(machines.iter().filter(|it| !it.desks.is_empty()));
    desks.sort_by(|a, b| lost(a).cmp(&lost(b)).then(worst(a, |it| it.p999_ms).total_cmp(&worst(b, |it| it.p999_ms))));
    let (first, last) = desks.split_at(desks.len() * 9 / 10);
    let very_last = &last[last.len().saturating_sub(1)..];

    let mut table = Table::default();
    table.latencies(report, &desks);
    table.phases(report, &desks, &worst);
    table.stages(&desks, very_last);
    table.machines(report, [&having(Role::Publishers), &having(Role::Relay), first, last, very_last]);
    format!(
        "`{}` at 1/{} of its rate for {} s, with {} publishers and {} subscribers on {} machines. \
         Healthy desks lost {} of {} messages, and there were {} violations.\n\n{}",
        report.workload,
        report.rate_div,
        report.duration_s,
        report.publisher_count,
        report.subscriber_count,
        machines.len(),
        report.healthy_lost,
        report.healthy_pairs,
        report.violations,
        table.0,
    )
}

#[derive(Default)]
struct Table(String);

impl Table {
    fn line(&mut self, cells: impl IntoIterator<Item = String>) {
        self.0 += &format!("| {} |\n", Vec::from_iter(cells).join(" | "));
    }

    fn heading(&mut self, cells: [&str; COLUMNS + 1]) {
        let is_first = self.0.is_empty();
        self.line(cells.map(|cell| if cell.is_empty() { String::new() } else { format!("**{cell}**") }));
        if is_first {
            self.line(cells.map(|_| "---".to_owned()));
        }
    }

    fn row(&mut self, label: &str, figures: [Option<f64>; COLUMNS]) {
        self.line([label.to_owned()].into_iter().chain(figures.map(|it| it.map_or(String::new(), number))));
    }

    /// No bus can deliver a message sooner than the fabric delivers a packet.
    fn latencies(&mut self, report: &Report, desks: &[&Machine]) {
        let mut all = Statistics::default();
        desks.iter().for_each(|machine| all.add(&machine.switch));
        let worst = most(desks.iter().map(|machine| machine.switch.delay_ms(0.999)));
        let limit = [all.delay_ms(0.5), all.delay_ms(0.99), all.delay_ms(0.999), worst, all.delay_ms(1.0)];
        let result = [report.p50_ms, report.p99_ms, report.p999_ms, report.worst_p999_ms, report.freeze_ms];
        let result = result.map(|it| it.unwrap_or(NEVER));
        self.heading(["Latency, ms", "Median", "p99", "p99.9", "Worst desk's p99.9", "Longest"]);
        self.row("A message", result.map(Some));
        self.row("The limit: a packet in the fabric", limit.map(Some));
        self.row("Times the limit", std::array::from_fn(|it| (limit[it] > 0.0).then(|| result[it] / limit[it])));
    }

    /// A machine has finished a phase when the last of its desks has.
    fn phases(&mut self, report: &Report, desks: &[&Machine], worst: &dyn Fn(&Machine, Figure) -> f64) {
        self.heading(["Phases, ms", "First machine", "Half", "90%", "Last", "From 90% to the last"]);
        let mut phase = |label: &str, time_ms: &dyn Fn(&Machine) -> f64| {
            let mut times = Vec::from_iter(desks.iter().map(|machine| time_ms(machine)));
            times.sort_by(f64::total_cmp);
            let by = |share: f64| times.get(((share * times.len() as f64).ceil() as usize).max(1) - 1).copied();
            let tail = by(1.0).zip(by(0.9).filter(|it| it.is_finite())).map(|(last, most)| last - most);
            self.row(label, [by(0.0), by(0.5), by(0.9), by(1.0), tail]);
        };
        let after = |start: Nanos, time: fn(&Delays) -> Option<Nanos>| {
            move |machine: &Machine| most(machine.delays.iter().map(|it| time(it).map_or(NEVER, |at| ms(at - start))))
        };
        phase("Opening: subscribed, from the desks' start", &after(START, |it| Some(it.opened)));
        phase("Joining: every topic's publisher known, from the same", &after(START, |it| it.joined));
        let live = format!("First live: the feeds' first {} ms delivered, from their start", ms(FIRST_LIVE));
        phase(&live, &after(0, |it| it.live));
        phase("Steady load: the worst desk's p99.9", &|machine| worst(machine, |it| it.p999_ms));
        phase("Steady load: the longest freeze", &|machine| worst(machine, |it| it.later_freeze_ms));
        phase("Draining: the last delivery, from the feeds' stop", &after(nanos(report.duration_s), |it| it.drained));
    }

    fn stages(&mut self, desks: &[&Machine], last: &[&Machine]) {
        let [all, last] = [desks, last].map(|machines| {
            let mut stages = Stages::default();
            machines.iter().flat_map(|machine| &machine.delays).for_each(|desk| stages.merge(&desk.stages));
            stages
        });
        self.heading([
            "A message's time, mean ms",
            "Typical",
            "Fastest 90%",
            "Slowest 1%",
            "Slowest 0.1%",
            "Last machine's slowest 0.1%",
        ]);
        let columns = [
            (&all, [0.45, 0.55]),
            (&all, [0.0, 0.9]),
            (&all, [0.99, 1.0]),
            (&all, [0.999, 1.0]),
            (&last, [0.999, 1.0]),
        ];
        for (label, stage) in [
            ("At the publisher: queue and linger", Stage::Publisher),
            ("On the path", Stage::Path),
            ("In the desk's socket", Stage::Socket),
            ("Behind a gap", Stage::BehindGap),
            ("In the inbox", Stage::Inbox),
            ("Lost, and then repaired or fetched", Stage::Repair),
        ] {
            self.row(label, columns.map(|(stages, quantiles)| stages.mean_ms(stage, quantiles)));
        }
    }

    fn machines(&mut self, report: &Report, groups: [&[&Machine]; COLUMNS]) {
        let last = groups[COLUMNS - 1]
            .first()
            .map_or(String::new(), |machine| format!("The last (machine {})", machine.index));
        self.heading([
            "The mean machine, while the feeds ran",
            "Publishers",
            "Relays",
            "Desks: first 90%",
            "Last 10%",
            &last,
        ]);
        let mut mean = |label: &str, figure: &dyn Fn(&Machine) -> Option<f64>| {
            let mean = |group: &[&Machine]| {
                let sum: Option<f64> = group.iter().map(|machine| figure(machine)).sum();
                Some(sum.filter(|_| !group.is_empty())? / group.len() as f64)
            };
            self.row(label, groups.map(mean));
        };
        mean("CPUs", &|it| Some(it.cpus as f64));
        let shares: [(&str, LoadPart); _] = [
            ("Computing: the bus, with the lab's load and checker, %", |it| it.bus),
            ("Sending, receiving and waking: the kernel, for the bus, %", |it| it.kernel),
            ("Sending: the fabric's switch, %", |it| it.fabric),
            ("Sending: tunnels, and any other programs, %", |it| it.other_programs),
            ("Interrupts and kernel threads, %", |it| it.interrupts),
            ("Waiting for the disk, %", |it| it.disk),
            ("Waiting for the host (stolen), %", |it| it.stolen),
            ("Waiting for work (idle), %", |it| it.idle),
            ("A publisher or desk in the run queue, % of its time", |it| it.bus_run_queue),
            ("The switch in the run queue, % of its time", |it| it.fabric_run_queue),
        ];
        shares.iter().for_each(|(label, share)| mean(label, &|it| Some(100.0 * share(&it.load))));

        let mbit = |bytes: u64| Some(bytes as f64 * 8e-6 / report.duration_s);
        let rate = |machine: &Machine| {
            let delivered: u64 = machine.delays.iter().map(|desk| desk.delivered).sum();
            (delivered > 0).then(|| delivered as f64 / report.duration_s)
        };
        mean("Mbit/s in", &|it| mbit(it.switch.trunk_bytes_in));
        mean("Mbit/s out", &|it| mbit(it.switch.trunk_bytes_out));
        mean("Thousands of deliveries a second", &|it| Some(rate(it)? / 1e3));
        mean("CPU for a delivery (bus and kernel), µs", &|it| {
            Some((it.load.bus + it.load.kernel) * it.cpus as f64 * 1e6 / rate(it)?)
        });
        mean("Packets that the fabric itself lost", &|it| Some(it.switch.dropped_by_fabric as f64));
        mean("The fabric's p99.9, ms", &|it| (it.role != Role::Relay).then(|| it.switch.delay_ms(0.999)));
        mean("The longest stall on its paths, ms (0 if under 100)", &|it| Some(ms(it.longest_stall)));
    }
}

fn most(figures: impl Iterator<Item = f64>) -> f64 {
    figures.reduce(f64::max).unwrap_or(0.0)
}

fn ms(time: Nanos) -> f64 {
    seconds(time) * 1e3
}

/// With at least two digits that count, unless it is very small.
fn number(figure: f64) -> String {
    match figure.abs() {
        NEVER => "never".to_owned(),
        ..0.005 => "0".to_owned(),
        ..1.0 => format!("{figure:.2}"),
        size if size < 10.0 && size.fract() != 0.0 => format!("{figure:.1}"),
        _ => format!("{figure:.0}"),
    }
}

//! Several runs side by side: a workload and its twin, two versions of the bus, two networks, or more and more desks.

use std::fmt;

use super::Report;
use super::chart::Chart;
use super::html::{page, tail_chart};
use super::table::{Rows, Table, grouped, row};
use crate::usage::Purpose;

/// Reports, each with a name to show.
#[derive(Clone, Debug)]
pub struct Comparison(pub Vec<(String, Report)>);

/// A column: its heading, its decimal places, and where it comes from.
type Figure = (&'static str, usize, fn(&Report) -> Option<f64>);

const SCORE: &[Figure] = &[
    ("violations", 0, |run| Some(run.violations as f64)),
    ("healthy lost", 0, |run| Some(run.healthy_lost as f64)),
    ("p50 ms", 3, |run| run.p50_ms),
    ("p99.9 ms", 3, |run| run.p999_ms),
    ("worst p99.9", 3, |run| run.worst_p999_ms),
    ("freeze ms", 3, |run| run.freeze_ms),
    ("catch-up s", 2, |run| run.faults.iter().map(|fault| fault.catch_up_s).reduce(|a, b| Some(a?.max(b?)))?),
];

const DESK: &[Figure] = &[
    ("subscribers", 0, |run| Some(run.subscriber_count as f64)),
    ("wire ratio", 2, |run| run.desk_wire_ratio),
    ("healthy Mbit/s", 1, |run| Some(run.healthy_desk_bytes_in? * 8e-6 / run.duration_s)),
    ("most packets/s", 0, |run| Some(run.busiest_desk_link?.packets_per_s)),
    ("mean cores", 3, |run| run.desk_cores_mean),
    ("most cores", 3, |run| run.desk_cores_max),
    ("flooded", 0, |run| Some(run.flooded_groups? as f64)),
];

const PUBLISHER: &[Figure] = &[
    ("wire ratio", 2, |run| run.publisher_wire_ratio),
    ("data/s", 0, |run| sent(run, &[Purpose::Data])),
    ("parity/s", 0, |run| sent(run, &[Purpose::Parity])),
    ("repair/s", 0, |run| sent(run, &[Purpose::Repair, Purpose::CatchUp])),
    ("all packets/s", 0, |run| sent(run, &Purpose::ALL)),
    ("NAKs/s", 0, naks_heard),
    ("most NAKs/s", 0, |run| Some(run.max_naks_per_s? as f64)),
    ("cores", 3, |run| run.publishers.cores_mean),
];

impl fmt::Display for Comparison {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.tables().map(|table| table.to_string()).join("\n"))
    }
}

impl Comparison {
    /// A self-contained page with the tables and the runs' latencies. If the runs differ in their number of desks, it
    /// also plots a publisher's load against that.
    pub fn to_html(&self) -> String {
        let tables = self.tables().map(|table| table.to_html()).concat();
        let tails = tail_chart(self.0.iter().map(|(name, run)| (name.as_str(), run.tail.clone())).collect());
        page("Runs compared", &format!("<section class=\"tables\">{tables}</section>{tails}{}", self.growth_charts()))
    }

    fn tables(&self) -> [Table; 3] {
        [("Score", SCORE), ("Desks", DESK), ("A publisher", PUBLISHER)].map(|(title, figures)| {
            let mut rows: Rows = vec![row![title]];
            rows.extend(self.0.iter().map(|(name, _)| row![name]));
            for &(heading, places, figure) in figures {
                let cells = self.0.iter().map(|(_, run)| shown(figure(run), places));
                rows.iter_mut()
                    .zip([heading.to_owned()].into_iter().chain(cells))
                    .for_each(|(row, cell)| row.push(cell));
            }
            if let [(_, first), (_, second)] = &self.0[..] {
                let ratios = figures.iter().map(|(_, _, figure)| Some(figure(second)? / figure(first)?));
                rows.push(["ratio".to_owned()].into_iter().chain(ratios.map(|ratio| shown(ratio, 2))).collect());
            }
            Table(rows)
        })
    }

    fn growth_charts(&self) -> String {
        let mut runs: Vec<&Report> = self.0.iter().map(|(_, run)| run).collect();
        runs.sort_by_key(|run| run.subscriber_count);
        if runs.len() < 2 || runs.windows(2).any(|pair| pair[0].subscriber_count == pair[1].subscriber_count) {
            return String::new();
        }
        let decades = |run: &Report| (run.subscriber_count as f64).log10();
        let line = |figure: fn(&Report) -> Option<f64>| {
            runs.iter().map(|run| [decades(run), figure(run).unwrap_or(0.0)]).collect()
        };
        let chart = |title, y_title, lines| {
            let x_range = decades(runs[0]).floor()..decades(runs[runs.len() - 1]).ceil();
            let x_label = |x: f64| if x.fract() == 0.0 { grouped(10u64.pow(x as u32)) } else { String::new() };
            Chart { title, x_title: "subscribers", x_range, x_label, y_title, lines, bands: &[] }.to_html()
        };
        let traffic = vec![("packets sent", line(|run| sent(run, &Purpose::ALL))), ("NAKs heard", line(naks_heard))];
        let cores =
            vec![("mean", line(|run| run.publishers.cores_mean)), ("most", line(|run| run.publishers.cores_max))];
        chart("A publisher's traffic", "packets/s", traffic) + &chart("A publisher's processor time", "cores", cores)
    }
}

fn sent(run: &Report, purposes: &[Purpose]) -> Option<f64> {
    let flows = purposes.iter().filter_map(|purpose| run.publishers.sent.get(purpose));
    per_publisher_second(run, flows.map(|flow| flow.packets).sum())
}

fn naks_heard(run: &Report) -> Option<f64> {
    per_publisher_second(run, run.publishers.naks_heard)
}

fn per_publisher_second(run: &Report, count: u64) -> Option<f64> {
    (run.publishers.processes > 0).then(|| count as f64 / run.publishers.processes as f64 / run.duration_s)
}

fn shown(value: Option<f64>, places: usize) -> String {
    match value.filter(|value| value.is_finite()) {
        None => "-".to_owned(),
        Some(value) if places == 0 => grouped(value.round() as u64),
        Some(value) => format!("{value:.places$}"),
    }
}

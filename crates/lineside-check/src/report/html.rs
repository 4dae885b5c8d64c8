//! The report as one page that needs no other file and no network.

use super::chart::{Chart, plain};
use super::summary::{Table, grouped, latency, name_of};
use super::{Moment, Report};
use crate::usage::Purpose;

impl Report {
    /// A self-contained page with the summary's tables, and plots.
    pub fn to_html(&self) -> String {
        let (title, style) = (escaped(&self.workload), include_str!("page.css"));
        let outcome = if self.passed() { "passed" } else { "failed" };
        let (setting, verdict) = (escaped(&self.setting()), escaped(&self.verdict()));
        let headlines = [
            (latency(self.worst_p999_ms, self.healthy_lost), "ms, p99.9 at the worst healthy desk"),
            (latency(self.freeze_ms, self.healthy_lost), "ms, the longest freeze"),
            (latency(self.p50_ms, self.healthy_lost), "ms, the median"),
            (grouped(self.healthy_lost), "healthy pairs lost"),
        ];
        let headlines = headlines.map(|(figure, meaning)| format!("<div><b>{figure}</b>{meaning}</div>")).concat();
        let lists: String = self.lists().iter().map(|(heading, items)| list(heading, items)).collect();
        let tables: String = self.tables().iter().map(table).collect();
        let charts = self.tail_chart() + &self.time_charts();
        format!(
            "<!doctype html>\n<html lang=\"en\"><meta charset=\"utf-8\">\
             <meta name=\"viewport\" content=\"width=device-width\">\
             <title>Lineside: {title}</title><style>{style}</style>\n\
             <h1>{title}</h1><p>{setting}</p><p class=\"{outcome}\">{verdict}</p>\n\
             <section class=\"headlines\">{headlines}</section>\n{lists}\n\
             <section class=\"tables\">{tables}</section>\n{charts}</html>\n"
        )
    }

    fn tail_chart(&self) -> String {
        let nines = self.tail.last().map_or(1.0, |&[nines, _]| nines.ceil());
        let chart = Chart {
            title: "Latency of healthy pairs",
            x_title: "percentile",
            x_range: 0.0..nines,
            x_label: |nines| {
                if nines.fract() == 0.0 { plain(100.0 - 100.0 * 0.1f64.powf(nines)) } else { String::new() }
            },
            y_title: "ms",
            lines: vec![("all desks", self.tail.clone()), ("the worst desk", self.worst_tail.clone())],
            bands: &[],
        };
        chart.to_html()
    }

    fn time_charts(&self) -> String {
        let numbered = || (1..).zip(&self.faults);
        let bands: Vec<_> =
            numbered().flat_map(|(n, fault)| fault.during_s.iter().map(move |&during| (n, during))).collect();
        let x_range = -1.0..self.timeline.last().map_or(0.0, |last| last.at_s).max(self.duration_s);
        let chart = |title, y_title, lines| {
            Chart { title, x_title: "s", x_range: x_range.clone(), x_label: plain, y_title, lines, bands: &bands }
                .to_html()
        };
        let line = |value: &dyn Fn(&Moment) -> Option<f64>| -> Vec<[f64; 2]> {
            self.timeline.iter().map(|moment| [moment.at_s, value(moment).unwrap_or(0.0)]).collect()
        };
        let sent = |purpose| (name_of(purpose), line(&|moment| moment.packets_per_s.get(&purpose).copied()));

        let latency = vec![
            ("p50", line(&|moment| moment.p50_ms)),
            ("p99", line(&|moment| moment.p99_ms)),
            ("p99.9", line(&|moment| moment.p999_ms)),
            ("greatest", line(&|moment| moment.max_ms)),
        ];
        let requests = vec![
            sent(Purpose::Nak),
            ("NAKs heard", line(&|moment| Some(moment.naks_heard_per_s))),
            sent(Purpose::Fetch),
        ];
        let output =
            [Purpose::Data, Purpose::Parity, Purpose::Repair, Purpose::CatchUp, Purpose::Probe, Purpose::Control];
        let faults: Vec<String> = numbered().map(|(n, fault)| format!("<b>{n}</b> {}", escaped(&fault.what))).collect();
        [
            if faults.is_empty() {
                String::new()
            } else {
                format!("<p class=\"faults\">Shaded: {}</p>", faults.join(", "))
            },
            chart("Latency over time", "ms", latency),
            chart("Requests for repair", "packets/s", requests),
            chart("Traffic by purpose", "packets/s", output.map(sent).into()),
        ]
        .concat()
    }
}

fn table(rows: &Table) -> String {
    let row = |(index, cells): (usize, &Vec<String>)| {
        let tag = if index == 0 { "th" } else { "td" };
        format!("<tr>{}</tr>", cells.iter().map(|cell| format!("<{tag}>{}</{tag}>", escaped(cell))).collect::<String>())
    };
    format!("<table>{}</table>\n", rows.iter().enumerate().map(row).collect::<String>())
}

fn list(heading: &str, items: &[String]) -> String {
    format!(
        "<h2>{heading}</h2><ul>{}</ul>",
        items.iter().map(|item| format!("<li>{}</li>", escaped(item))).collect::<String>()
    )
}

fn escaped(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;")
}

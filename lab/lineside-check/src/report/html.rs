//! The report as one page that needs no other file and no network.

use super::chart::{Chart, plain};
use super::summary::{latency, name_of};
use super::table::{Table, escaped, grouped};
use super::{Moment, Report};
use crate::usage::Purpose;

impl Report {
    /// A self-contained page with the summary's tables, and plots.
    pub fn to_html(&self) -> String {
        let outcome = if self.passed() { "passed" } else { "failed" };
        let (setting, verdict) = (escaped(&self.setting()), escaped(&self.conclusion()));
        let headlines = [
            (latency(self.worst_p999_ms, self.healthy_lost), "ms, p99.9 at the worst healthy desk"),
            (latency(self.freeze_ms, self.healthy_lost), "ms, the longest freeze"),
            (latency(self.p50_ms, self.healthy_lost), "ms, the median"),
            (grouped(self.healthy_lost), "messages lost where neither end had a fault"),
        ];
        let headlines = headlines.map(|(figure, meaning)| format!("<div><b>{figure}</b>{meaning}</div>")).concat();
        let lists: String = self.lists().iter().map(|(heading, items)| list(heading, items)).collect();
        let tables: String = self.tables().iter().map(Table::to_html).collect();
        let tails = tail_chart(vec![("all desks", self.tail.clone()), ("the worst desk", self.worst_tail.clone())]);
        let body = format!(
            "<p>{setting}</p><p class=\"{outcome}\">{verdict}</p>\n<section class=\"headlines\">{headlines}</section>\n\
             {lists}\n<section class=\"tables\">{tables}</section>\n{tails}{}",
            self.time_charts()
        );
        page(&self.workload, &body)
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

pub(super) fn page(title: &str, body: &str) -> String {
    let (title, style) = (escaped(title), include_str!("page.css"));
    format!(
        "<!doctype html>\n<html lang=\"en\"><meta charset=\"utf-8\"><meta name=\"viewport\" content=\"width=device-width\">\
         <title>Lineside: {title}</title><style>{style}</style>\n<h1>{title}</h1>{body}</html>\n"
    )
}

pub(super) fn tail_chart(lines: Vec<(&str, Vec<[f64; 2]>)>) -> String {
    let nines = lines.iter().filter_map(|(_, tail)| tail.last()).map(|&[nines, _]| nines.ceil()).fold(1.0, f64::max);
    let chart = Chart {
        title: "Latency where neither end had a fault",
        x_title: "percentile",
        x_range: 0.0..nines,
        x_label: |nines| if nines.fract() == 0.0 { plain(100.0 - 100.0 * 0.1f64.powf(nines)) } else { String::new() },
        y_title: "ms",
        lines,
        bands: &[],
    };
    chart.to_html()
}

fn list(heading: &str, items: &[String]) -> String {
    format!(
        "<h2>{heading}</h2><ul>{}</ul>",
        items.iter().map(|item| format!("<li>{}</li>", escaped(item))).collect::<String>()
    )
}

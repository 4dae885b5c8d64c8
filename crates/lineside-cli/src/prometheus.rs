//! Prometheus's text format.

use std::collections::BTreeMap;
use std::fmt;

/// Samples, gathered by metric, since the format wants each metric's together. It allows no series twice.
#[derive(Default)]
pub struct Metrics(BTreeMap<String, Metric>);

struct Metric {
    preamble: String,
    /// By their labels.
    samples: BTreeMap<String, String>,
}

impl Metrics {
    /// Adds a sample. The name is given the prefix `lineside_` and, unless it is a gauge's, the suffix `_total`.
    pub fn add(&mut self, name: &str, help: &str, is_gauge: bool, labels: &[(&str, &str)], value: impl fmt::Display) {
        let (suffix, kind) = if is_gauge { ("", "gauge") } else { ("_total", "counter") };
        let name = format!("lineside_{name}{suffix}");
        let preamble = || format!("# HELP {name} {}\n# TYPE {name} {kind}\n", help.replace('\\', r"\\"));
        let escape = |text: &str| text.replace('\\', r"\\").replace('"', "\\\"").replace('\n', r"\n");
        let labels: Vec<_> = labels.iter().map(|(label, text)| format!("{label}=\"{}\"", escape(text))).collect();
        let metric =
            self.0.entry(name.clone()).or_insert_with(|| Metric { preamble: preamble(), samples: BTreeMap::new() });
        metric.samples.entry(labels.join(",")).or_insert_with(|| value.to_string());
    }
}

impl fmt::Display for Metrics {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|(name, metric)| {
            out.write_str(&metric.preamble)?;
            metric.samples.iter().try_for_each(|(labels, value)| writeln!(out, "{name}{{{labels}}} {value}"))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_series_that_is_added_twice_is_written_once() {
        let mut metrics = Metrics::default();
        [1, 2].into_iter().for_each(|value| metrics.add("held", "Help.", true, &[("bus", "a")], value));
        assert!(metrics.to_string().ends_with(" gauge\nlineside_held{bus=\"a\"} 1\n"), "{metrics}");
    }
}

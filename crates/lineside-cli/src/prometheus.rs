//! Prometheus's text format.

use std::collections::BTreeMap;
use std::fmt::{self, Write};

/// Samples, gathered by metric, since the format wants each metric's together.
#[derive(Default)]
pub struct Metrics(BTreeMap<String, String>);

impl Metrics {
    /// Adds a sample. The name is given the prefix `lineside_` and, unless it is a gauge's, the suffix `_total`.
    pub fn add(&mut self, name: &str, help: &str, is_gauge: bool, labels: &[(&str, &str)], value: impl fmt::Display) {
        let (suffix, kind) = if is_gauge { ("", "gauge") } else { ("_total", "counter") };
        let name = format!("lineside_{name}{suffix}");
        let preamble = || format!("# HELP {name} {}\n# TYPE {name} {kind}\n", help.replace('\\', r"\\"));
        let escape = |text: &str| text.replace('\\', r"\\").replace('"', "\\\"").replace('\n', r"\n");
        let labels: Vec<_> = labels.iter().map(|(label, text)| format!("{label}=\"{}\"", escape(text))).collect();
        let _ = writeln!(self.0.entry(name.clone()).or_insert_with(preamble), "{name}{{{}}} {value}", labels.join(","));
    }
}

impl fmt::Display for Metrics {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.values().try_for_each(|metric| out.write_str(metric))
    }
}

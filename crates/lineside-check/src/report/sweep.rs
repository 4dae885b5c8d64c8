//! Figures from several runs that differ in one number, as a table and as a page of plots.

use std::fmt;
use std::iter::once;

use super::chart::Chart;
use super::html::page;
use super::table::{Table, escaped, grouped};

/// How some figures change as one number of a workload goes through several orders of magnitude.
#[derive(Clone, Debug)]
pub struct Sweep {
    /// What is shown.
    pub title: String,
    /// What kind of runs they were.
    pub setting: String,
    /// What was varied, such as "desks".
    pub varied: &'static str,
    /// Its value in each run, ascending.
    pub values: Vec<usize>,
    /// What was measured. Neighbours with the same unit share a plot.
    pub series: Vec<Series>,
}

/// One figure from each run of a [`Sweep`].
#[derive(Clone, Debug)]
pub struct Series {
    /// What it is.
    pub name: &'static str,
    /// What it is counted in.
    pub unit: &'static str,
    /// In the order of the runs.
    pub values: Vec<f64>,
}

impl Sweep {
    /// A self-contained page with the table, and plots in which both axes are logarithmic.
    pub fn to_html(&self) -> String {
        let places: Vec<f64> = self.values.iter().map(|&value| (value as f64).log10()).collect();
        let x_range = places.first().map_or(0.0, |first| first.floor())..places.last().map_or(1.0, |last| last + 0.1);
        let x_label = |x: f64| if x.fract() == 0.0 { grouped(10f64.powf(x).round() as u64) } else { String::new() };
        let points = |series: &Series| places.iter().zip(&series.values).map(|(&x, &y)| [x, y]).collect();
        let charts = self.series.chunk_by(|a, b| a.unit == b.unit).map(|same| {
            let lines = same.iter().map(|series| (series.name, points(series))).collect();
            let (unit, x_range) = (same[0].unit, x_range.clone());
            Chart { title: unit, x_title: self.varied, x_range, x_label, y_title: unit, lines, bands: &[] }.to_html()
        });
        let (setting, table, charts) = (escaped(&self.setting), self.table().to_html(), charts.collect::<String>());
        page(&self.title, &format!("<p>{setting}</p><section class=\"tables\">{table}</section>{charts}"))
    }

    fn table(&self) -> Table {
        let figure = |&value: &f64| if value >= 100.0 { grouped(value.round() as u64) } else { format!("{value:.3}") };
        let heading = once(self.varied.to_owned()).chain(self.values.iter().map(|&value| grouped(value as u64)));
        let row = |it: &Series| once(format!("{}, {}", it.name, it.unit)).chain(it.values.iter().map(figure)).collect();
        Table(once(heading.collect()).chain(self.series.iter().map(row)).collect())
    }
}

impl fmt::Display for Sweep {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}\n\n{}", self.setting, self.table())
    }
}

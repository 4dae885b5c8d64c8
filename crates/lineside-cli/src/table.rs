//! Columns of figures for people.

use std::fmt;
use std::io::{self, Write};
use std::net::SocketAddrV4;

pub use lineside_recording::span;

/// A heading and rows. The first few columns hold names and are set left; the rest hold figures and are set right.
pub struct Table {
    pub heading: &'static [&'static str],
    pub name_columns: usize,
    pub rows: Vec<Vec<String>>,
}

impl Table {
    /// The heading and then each row, padded so that the columns line up.
    pub fn lines(&self) -> Vec<String> {
        let heading: Vec<String> = self.heading.iter().map(|&title| title.to_owned()).collect();
        let all = || std::iter::once(&heading).chain(&self.rows);
        let widths: Vec<usize> =
            (0..heading.len()).map(|column| all().map(|row| row[column].chars().count()).max().unwrap_or(0)).collect();
        let line = |row: &Vec<String>| {
            let cells = row.iter().zip(&widths).enumerate().map(|(column, (cell, width))| {
                if column < self.name_columns { format!("{cell:<width$}") } else { format!("{cell:>width$}") }
            });
            cells.collect::<Vec<_>>().join("  ").trim_end().to_owned()
        };
        all().map(line).collect()
    }
}

impl fmt::Display for Table {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.lines().iter().try_for_each(|line| writeln!(out, "{line}"))
    }
}

/// Like `print!`, but a reader that has had enough, as `head` does, is no error.
pub fn show(text: impl fmt::Display) -> io::Result<()> {
    match io::stdout().write_all(text.to_string().as_bytes()) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        outcome => outcome,
    }
}

/// A figure to three digits or so: 950, 9500, 95.0k, 9.50M.
pub fn short(figure: f64) -> String {
    match [(1e12, "T"), (1e9, "G"), (1e6, "M"), (1e3, "k")].into_iter().find(|(unit, _)| figure >= *unit) {
        Some((unit, suffix)) if figure >= 1e4 => {
            let scaled = figure / unit;
            let decimals = usize::from(scaled < 100.0) + usize::from(scaled < 10.0);
            format!("{scaled:.decimals$}{suffix}")
        }
        // An empty sum is minus zero.
        _ => format!("{:.0}", figure.abs()),
    }
}

/// Names need not be unique, so the address is always there.
pub fn desk_label(name: Option<impl fmt::Display>, address: SocketAddrV4) -> String {
    name.map_or_else(|| address.to_string(), |name| format!("{name} ({address})"))
}

pub fn json_lines(items: &[impl serde::Serialize]) -> serde_json::Result<String> {
    items.iter().map(|item| Ok(serde_json::to_string(item)? + "\n")).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_are_set_left_and_figures_right() {
        let rows = [("north", 9500.0), ("s", 95_000.0), ("w", 9.5e6)].map(|(name, n)| vec![name.into(), short(n)]);
        let table = Table { heading: &["WHO", "N"], name_columns: 1, rows: rows.into() };
        assert_eq!(table.to_string(), "WHO        N\nnorth   9500\ns      95.0k\nw      9.50M\n");
    }
}

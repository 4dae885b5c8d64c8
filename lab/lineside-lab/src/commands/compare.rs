//! `lineside-lab compare`: several runs' reports side by side.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Context;
use lineside_check::{Comparison, Report};

#[derive(clap::Args)]
pub struct Arguments {
    /// Reports written with --json. Given two, it also divides the second by the first
    #[arg(required = true)]
    reports: Vec<PathBuf>,
    /// Write a web page with their latencies, and with a publisher's load against the number of desks
    #[arg(long, value_name = "FILE")]
    html: Option<PathBuf>,
}

pub fn main(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let named = |path: &PathBuf| {
        let report = read(path).with_context(|| format!("reading {}", path.display()))?;
        Ok((path.file_stem().unwrap_or_default().to_string_lossy().into_owned(), report))
    };
    let comparison = Comparison(arguments.reports.iter().map(named).collect::<anyhow::Result<_>>()?);
    print!("{comparison}");
    if let Some(path) = &arguments.html {
        fs::write(path, comparison.to_html()).with_context(|| format!("writing {}", path.display()))?;
    }
    Ok(if comparison.0.iter().all(|(_, report)| report.passed()) { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn read(path: &Path) -> anyhow::Result<Report> {
    Ok(serde_json::from_slice(&fs::read(path)?)?)
}

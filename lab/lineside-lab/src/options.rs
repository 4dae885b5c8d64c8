//! The flags that every way of running a workload takes.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Context;
use lineside_check::Report;
use lineside_workload::{Plan, Scale, Workload};

#[derive(Clone, Debug, clap::Args)]
pub struct RunOptions {
    /// The workload file
    pub workload: PathBuf,
    /// Divide every feed's rate by this
    #[arg(long, default_value_t = 1, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    pub rate_div: u32,
    /// Keep one desk host in this many
    #[arg(long, default_value_t = 1, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    pub desk_div: u32,
    /// Use this seed in place of the file's
    #[arg(long)]
    pub seed: Option<u64>,
    #[command(flatten)]
    pub output: Output,
}

/// Where a report goes, besides standard output.
#[derive(Clone, Debug, clap::Args)]
pub struct Output {
    /// Write the report as JSON
    #[arg(long, value_name = "FILE")]
    pub json: Option<PathBuf>,
    /// Write the report as one web page, with plots
    #[arg(long, value_name = "FILE")]
    pub html: Option<PathBuf>,
}

impl RunOptions {
    pub fn plan(&self) -> anyhow::Result<Plan> {
        let scale = Scale { rate_div: self.rate_div, desk_div: self.desk_div, seed: self.seed };
        Ok(Plan::new(&Workload::load(&self.workload)?, scale))
    }

    pub fn conclude(&self, report: &Report) -> anyhow::Result<ExitCode> {
        self.output.conclude(report)
    }
}

impl Output {
    /// Prints and saves the report, and turns its verdict into the exit code.
    pub fn conclude(&self, report: &Report) -> anyhow::Result<ExitCode> {
        let save = |path: &Path, text| fs::write(path, text).with_context(|| format!("writing {}", path.display()));
        println!("{report}");
        if let Some(path) = &self.json {
            save(path, report.to_json())?;
        }
        if let Some(path) = &self.html {
            save(path, report.to_html())?;
            println!("The full report, with plots: {}", std::path::absolute(path)?.display());
        }
        Ok(ExitCode::from(report.verdict() as u8))
    }
}

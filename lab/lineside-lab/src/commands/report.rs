//! `lineside-lab report`: the verdict on a run that spanned many machines.

use std::fs;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use lineside_check::judge;

use crate::fabric::merge::merge;
use crate::fabric::time_table::time_table;
use crate::options::Output;

#[derive(clap::Args)]
pub struct Arguments {
    /// The machines' output folders
    #[arg(required = true)]
    folders: Vec<PathBuf>,
    /// The real faults, one a line: NUMBER STRUCK LIFTED WHAT. Times are the first machine's, in seconds since 1970.
    /// LIFTED is - if it never was
    #[arg(long, value_name = "FILE")]
    fault_log: Option<PathBuf>,
    /// Write a Markdown table of where the messages' time and the machines' time went
    #[arg(long, value_name = "FILE")]
    time_table: Option<PathBuf>,
    #[command(flatten)]
    output: Output,
}

pub fn main(Arguments { folders, fault_log, time_table: table_path, output }: Arguments) -> anyhow::Result<ExitCode> {
    let (plan, run, machines) = merge(&folders, fault_log.as_deref())?;
    let report = judge(&plan, &run);
    if let Some(path) = table_path {
        fs::write(&path, time_table(&report, &machines)).with_context(|| format!("writing {}", path.display()))?;
    }
    output.conclude(&report)
}

//! `lineside-lab report`: the verdict on a run that spanned many machines.

use std::path::PathBuf;
use std::process::ExitCode;

use lineside_check::judge;

use crate::fabric::merge::merge;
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
    #[command(flatten)]
    output: Output,
}

pub fn main(Arguments { folders, fault_log, output }: Arguments) -> anyhow::Result<ExitCode> {
    let (plan, run) = merge(&folders, fault_log.as_deref())?;
    output.conclude(&judge(&plan, &run))
}

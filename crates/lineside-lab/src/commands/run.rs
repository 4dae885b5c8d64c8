//! `lineside-lab run`: a workload on real processes.

use std::process::ExitCode;

use crate::options::RunOptions;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    options: RunOptions,
}

pub fn main(arguments: Arguments) -> anyhow::Result<ExitCode> {
    anyhow::bail!("no network is built in to run {:?} on", arguments.options)
}

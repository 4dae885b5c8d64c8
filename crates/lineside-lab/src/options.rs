//! The flags that every way of running a workload takes.

use std::path::PathBuf;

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
    /// Write the report as JSON
    #[arg(long, value_name = "FILE")]
    pub json: Option<PathBuf>,
    /// Write the report as one web page, with plots
    #[arg(long, value_name = "FILE")]
    pub html: Option<PathBuf>,
}

//! One file for each subcommand.

mod keygen;
mod publish;
mod subscribe;

use std::process::ExitCode;

use crate::bus_options::BusOptions;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Publish a message, or each line of standard input
    Pub(publish::Arguments),
    /// Print the messages on some topics, and notices about their publishers
    Sub(subscribe::Arguments),
    /// Make a bus key, or take one step in replacing it
    Keygen(keygen::Arguments),
}

impl Command {
    pub fn run(self, bus: &BusOptions) -> anyhow::Result<ExitCode> {
        match self {
            Self::Pub(arguments) => publish::run(&bus.config()?, arguments),
            Self::Keygen(arguments) => keygen::run(arguments),
            Self::Sub(arguments) => subscribe::run(&bus.config()?, arguments),
        }
    }
}

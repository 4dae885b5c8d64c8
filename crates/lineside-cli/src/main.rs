//! The `lineside` command.

#![forbid(unsafe_code)]

mod bus_options;
mod commands;
mod doctor;
mod event_output;
mod interrupt;
mod picture;
mod prometheus;
mod recording;
mod restaging;
mod state_output;
mod survey;
mod table;

use std::io;
use std::process::ExitCode;

use clap::Parser;
use tracing_subscriber::filter::LevelFilter;

use crate::bus_options::BusOptions;
use crate::commands::Command;

/// Publish and subscribe over reliable IP multicast, with no broker.
#[derive(Parser)]
#[command(name = "lineside", version, after_help = EXIT_CODES)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    bus: BusOptions,
}

const EXIT_CODES: &str = "Exit codes: 0 success, 1 failure, 2 bad usage, 3 messages were or may have been lost.";

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let log = tracing_subscriber::fmt().with_writer(io::stderr).with_max_level(LevelFilter::INFO);
    log.without_time().with_target(false).init();
    arguments.command.run(&arguments.bus).unwrap_or_else(|error| {
        eprintln!("lineside: {error:#}");
        ExitCode::FAILURE
    })
}

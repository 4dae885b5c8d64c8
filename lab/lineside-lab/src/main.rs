//! `lineside-lab`: runs a workload in the simulator or on real processes, and checks every promise.

// Unlike the standard macros, these do not panic when the reader has left, as `head` does. The run goes on, saves its
// reports and exits with its verdict.
#[macro_use(print, println, eprintln)]
extern crate anstream;

mod commands;
mod fabric;
mod multicast;
mod networks;
mod options;
mod real;

use std::process::ExitCode;

use clap::{Parser, Subcommand};

/// Runs a workload against the bus and checks every promise.
///
/// Exits with 0 if all were kept, 1 if one was broken, and 2 if the run could not be made.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run a workload in the simulator
    Sim(commands::sim::Arguments),
    /// Look for broken promises and instability in many random simulations
    Swarm(commands::swarm::Arguments),
    /// Run a workload on real processes
    Run(commands::run::Arguments),
    /// Run the bus through the faults of Open vSwitch and of PIM routers
    Networks(commands::networks::Arguments),
    /// Merge what the machines of a run recorded, and check every promise
    Report(commands::report::Arguments),
    /// Watch a small control centre come through loss, a pause and a crash
    Demo(commands::demo::Arguments),
    /// Run for a long time under random faults, watching memory and descriptors
    Soak(commands::soak::Arguments),
    /// Set the JSON reports of several runs side by side
    Compare(commands::compare::Arguments),
    /// One publisher or desk of a run
    #[command(hide = true)]
    Worker,
}

fn main() -> ExitCode {
    let outcome = match Arguments::parse().command {
        Command::Sim(arguments) => commands::sim::main(arguments),
        Command::Swarm(arguments) => commands::swarm::main(arguments),
        Command::Run(arguments) => commands::run::main(arguments),
        Command::Networks(arguments) => commands::networks::main(arguments),
        Command::Report(arguments) => commands::report::main(arguments),
        Command::Demo(arguments) => commands::demo::main(arguments),
        Command::Soak(arguments) => commands::soak::main(arguments),
        Command::Compare(arguments) => commands::compare::main(arguments),
        Command::Worker => real::worker::main().map(|()| ExitCode::SUCCESS),
    };
    outcome.unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::from(2)
    })
}

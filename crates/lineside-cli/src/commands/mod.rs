//! One file for each subcommand.

mod desks;
mod doctor;
mod get;
mod keygen;
mod list;
mod manual;
mod publish;
mod put;
mod record;
mod replay;
mod request;
mod resume;
mod serve;
mod stat;
mod subscribe;
mod top;
mod watch;
mod web;

use std::path::PathBuf;
use std::process::ExitCode;

use crate::bus_options::BusOptions;
use crate::closing::EXIT_LOSS;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Publish a message, or each line of standard input
    Pub(publish::Arguments),
    /// Print the messages on some topics, and notices about their publishers
    Sub(subscribe::Arguments),
    /// Keep the last value of each of a topic's keys, for desks that start later
    Put(put::Arguments),
    /// Print the present state of some topics, or one key's value
    Get(get::Arguments),
    /// Print the present state of some topics, and then every change
    Watch(watch::Arguments),
    /// Send a request to the publisher that serves a topic, and say what came of it
    Request(request::Arguments),
    /// Answer the requests for some topics, by running a command for each
    Serve(serve::Arguments),
    /// Show some topics' state and messages in a browser
    Web(web::Arguments),
    /// List the publishers on the bus, or their topics
    Ls(list::Arguments),
    /// Watch the bus: which desks are in trouble, and how hard each publisher works
    Top(top::Arguments),
    /// List every desk, with its version and lag, and name those that are missing
    Desks(desks::Arguments),
    /// Check this host and its network, and say how to cure what is wrong
    Doctor(doctor::Arguments),
    /// Show the counters of the publishers and subscribers on this host, even if they hang
    Stat(stat::Arguments),
    /// Save messages, state and notices to a file, with their timing
    Record(record::Arguments),
    /// Play a recording back, to the terminal or onto another bus
    Replay(replay::Arguments),
    /// Make a bus key, or take one step in replacing it
    Keygen(keygen::Arguments),
    /// Print the script with which a shell completes this command's arguments
    Completions { shell: clap_complete::Shell },
    /// Write the manual pages into a directory
    #[command(hide = true)]
    Manual { directory: PathBuf },
}

impl Command {
    pub fn run(self, bus: &BusOptions) -> anyhow::Result<ExitCode> {
        // These are no desks, and must not write in the log of one that has the same settings.
        let unaudited = || bus.config().map(|config| lineside::Config { audit_dir: None, ..config });
        match self {
            Self::Pub(arguments) => publish::run(&bus.config()?, arguments),
            Self::Sub(arguments) => subscribe::run(&bus.config()?, arguments),
            Self::Put(arguments) => put::run(&bus.config()?, arguments),
            Self::Get(arguments) => get::run(&unaudited()?, arguments),
            Self::Watch(arguments) => watch::run(&bus.config()?, arguments),
            Self::Request(arguments) => request::run(&bus.config()?, arguments),
            Self::Serve(arguments) => serve::run(&bus.config()?, arguments),
            Self::Web(arguments) => web::run(&bus.config()?, arguments),
            Self::Ls(arguments) => list::run(&bus.config()?, arguments),
            Self::Top(arguments) => top::run(&bus.config()?, arguments),
            Self::Desks(arguments) => desks::run(&bus.config()?, arguments),
            Self::Doctor(arguments) => doctor::run(&bus.config()?, arguments),
            Self::Stat(arguments) => stat::run(arguments),
            Self::Record(arguments) => record::run(&unaudited()?, arguments),
            Self::Replay(arguments) => replay::run(bus.config()?, arguments),
            Self::Keygen(arguments) => keygen::run(arguments),
            Self::Completions { shell } => manual::print_completions(shell),
            Self::Manual { directory } => manual::write_pages(&directory),
        }
    }
}

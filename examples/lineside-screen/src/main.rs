//! `make screen`: three signal boxes and a desk on a private network, and the desk's track diagram in a browser.
//!
//! `signal_box` publishes, and `desk` shows the state as `lineside web` does. The rest is the railway, and the means to break things.

#![forbid(unsafe_code)]

mod desk;
mod layout;
mod railway;
mod signal_box;
mod stage;
mod web;

use std::time::{Duration, SystemTime};

use anyhow::Context;
use clap::Parser;

/// Draws a small simulated railway live in a browser.
#[derive(Parser)]
struct Arguments {
    /// Where on 127.0.0.1 to serve the page; 0 picks a free port
    #[arg(long, default_value_t = 7447)]
    port: u16,
    /// Stop after this long
    #[arg(long, value_name = "TIME", default_value = "1h", value_parser = humantime::parse_duration)]
    timeout: Duration,
    /// Be this member of a signal box, such as ashby/a, as the stage starts it
    #[arg(long, hide = true, requires = "opened")]
    signal_box: Option<String>,
    /// When the first train ran
    #[arg(long, hide = true, value_parser = humantime::parse_rfc3339)]
    opened: Option<SystemTime>,
}

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    if let Some((name, opened)) = arguments.signal_box.zip(arguments.opened) {
        let (name, member) = name.split_once('/').context("name a box and a member")?;
        return signal_box::run(name, member, opened);
    }
    lineside_testnet::become_root_in_user_namespace()?;
    web::serve(&mut stage::Stage::build()?, arguments.port, arguments.timeout)
}

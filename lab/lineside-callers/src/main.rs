//! Request and reply on real processes, in private networks.

mod faults;
mod roles;
mod speed;

use clap::Parser;

#[derive(Parser)]
enum Command {
    /// Kill, pause and cut off callers and servers under load, and hold their record to the rules
    Faults(faults::Arguments),
    /// Time requests, and the live messages of their server's publisher
    Speed(speed::Arguments),
    #[command(hide = true)]
    Serve { member: String },
    #[command(hide = true)]
    Call { number: u64 },
}

fn main() -> anyhow::Result<()> {
    lineside_testnet::become_root_in_user_namespace()?;
    match Command::parse() {
        Command::Faults(arguments) => faults::run(&arguments),
        Command::Speed(arguments) => speed::run(&arguments),
        Command::Serve { member } => roles::serve(&member),
        Command::Call { number } => roles::call(number),
    }
}

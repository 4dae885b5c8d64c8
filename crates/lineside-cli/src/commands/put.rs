//! `lineside put`

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use lineside::{Config, Publisher, TopicId};

use super::publish::default_name;
use crate::closing::close_after;
use crate::interrupt::{Input, Interrupt};

#[derive(clap::Args)]
#[command(
    after_help = "There is no server, so the state lasts only as long as this command, which runs until Ctrl-C. \
In a line, KEY=VALUE puts and a bare KEY deletes. Desks are given nothing until the arguments and --load are all in.

Examples:
  lineside put signal.north N17=clear N19=danger --name north-box
  lineside put timetable --load today.txt --name planner
  interlocking-feed | lineside put signal.north --load aspects.txt --follow"
)]
pub struct Arguments {
    /// A dotted topic, such as signal.north
    topic: String,
    /// The state to begin with
    #[arg(value_name = "KEY=VALUE", value_parser = entry)]
    entries: Vec<String>,
    /// A file of lines that make the state to begin with
    #[arg(long, value_name = "FILE")]
    load: Option<PathBuf>,
    /// Then take each line of standard input as a change, and stop at its end. The last too needs its newline
    #[arg(long)]
    follow: bool,
    /// The publisher's name. Keep it across restarts, so that the new state replaces the old [default: HOST-PID]
    #[arg(long)]
    name: Option<String>,
}

pub fn run(config: &Config, arguments: Arguments) -> Result<ExitCode> {
    let name = arguments.name.clone().map_or_else(default_name, Ok)?;
    let publisher = Publisher::open(config, &name)?;
    close_after(keep(&publisher, &name, &arguments), || publisher.close())
}

fn keep(publisher: &Publisher, name: &str, arguments: &Arguments) -> Result<ExitCode> {
    let topic = publisher.declare_state(&arguments.topic)?;
    if let Some(path) = &arguments.load {
        let file = BufReader::new(File::open(path).with_context(|| format!("cannot open {}", path.display()))?);
        for (line, number) in file.split(b'\n').zip(1..) {
            apply(publisher, topic, &line?).with_context(|| format!("line {number} of {}", path.display()))?;
        }
    }
    arguments.entries.iter().try_for_each(|entry| apply(publisher, topic, entry.as_bytes()))?;
    // Not before: an interrupted load must not pass for the whole state.
    let interrupt = Interrupt::watch()?;
    publisher.mark_complete();
    if arguments.follow {
        let (mut input, mut line) = (BufReader::new(Input::standard(&interrupt)?), Vec::new());
        for number in 1_u64.. {
            line.clear();
            // An interrupted read may have returned part of a line.
            if input.read_until(b'\n', &mut line)? == 0 || interrupt.is_requested() {
                break;
            }
            ensure!(
                line.pop() == Some(b'\n'),
                "line {number} has no newline, so it may be cut short, and was not applied"
            );
            apply(publisher, topic, &line).with_context(|| format!("line {number}"))?;
        }
    } else {
        crate::say(format_args!("# keeping {} as {name}, until Ctrl-C", arguments.topic));
        interrupt.wait();
    }
    Ok(ExitCode::SUCCESS)
}

fn apply(publisher: &Publisher, topic: TopicId, line: &[u8]) -> Result<()> {
    let mut parts = line.splitn(2, |&byte| byte == b'=');
    let key = str::from_utf8(parts.next().unwrap_or_default()).context("the key is not UTF-8")?;
    match parts.next() {
        Some(value) => _ = publisher.put(topic, key, value)?,
        None if key.is_empty() => {}
        None => _ = publisher.delete(topic, key)?,
    }
    Ok(())
}

fn entry(text: &str) -> Result<String> {
    ensure!(text.contains('='), "write KEY=VALUE, as in N17=clear");
    Ok(text.to_owned())
}

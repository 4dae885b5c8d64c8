//! `lineside put`

use std::cell::Cell;
use std::collections::HashSet;
use std::fs::File;
use std::io::BufReader;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use lineside::{Config, MAX_KEY_BYTES, MAX_MESSAGE_BYTES, Publisher, TopicId};
use lineside_recording::lines::Lines;

use crate::closing::close_after;
use crate::input::Input;
use crate::interrupt::Interrupt;
use crate::role_options::{RoleOptions, default_name};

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
    #[command(flatten)]
    role: RoleOptions,
}

pub fn run(config: &Config, arguments: Arguments) -> Result<ExitCode> {
    let name = arguments.name.clone().map_or_else(default_name, Ok)?;
    // Subscribers get each change as it is put, so a file is checked whole first.
    let loaded =
        arguments.load.as_deref().map(|path| load(path).with_context(|| format!("cannot load {}", path.display())));
    let mut first = loaded.transpose()?.unwrap_or_default();
    for entry in &arguments.entries {
        first.extend(Edit::parse(entry.as_bytes())?);
    }
    let publisher = arguments.role.open(config, &name, &arguments.topic)?;
    close_after(keep(&publisher, config.window, &name, first, &arguments), || publisher.close())
}

fn keep(
    publisher: &Publisher,
    window: Duration,
    name: &str,
    first: Vec<Edit>,
    arguments: &Arguments,
) -> Result<ExitCode> {
    let topic = publisher.declare_state(&arguments.topic)?;
    let loaded_at = arguments.role.is_member().then_some(arguments.role.after.unwrap_or(0));
    loaded_at.map_or(Ok(()), |number| publisher.resume_after(number))?;
    first
        .into_iter()
        .try_for_each(|edit| edit.apply(publisher, topic, loaded_at).with_context(|| format!("key {:?}", edit.key)))?;
    // Not before: an interrupted load must not pass for the whole state.
    let interrupt = Interrupt::watch()?;
    publisher.mark_complete();
    // State that no desk can reach must end, so that it can be started again. The old address has a window to return.
    let sound_at = Cell::new(Instant::now());
    let check = || match publisher.check() {
        Ok(()) => {
            sound_at.set(Instant::now());
            Ok(())
        }
        Err(_) if sound_at.get().elapsed() < window => Ok(()),
        Err(error) => Err(error.into()),
    };
    if arguments.follow {
        let on_drained = || {
            arguments.role.note_drained(publisher);
            Ok(())
        };
        // Arguments are the caller's word on the present, as they are without --follow. A file may be of any age.
        if arguments.load.is_none() {
            arguments.role.note_event();
        }
        let input = Input::standard(&interrupt, &on_drained)?.after_other_input().checking(&check);
        // After a bad line, a successor must find the later changes. A member's would notice from their numbers.
        let input = if arguments.role.is_member() { input } else { input.line_by_line() };
        let mut lines = Lines::new(BufReader::with_capacity(1 << 16, input), MAX_MESSAGE_BYTES);
        while let Some(line) = lines.next().context("cannot follow standard input")? {
            let number = line.number;
            let read = arguments.role.read(publisher, &line).with_context(|| format!("line {number}"))?;
            let Some((given, bytes)) = read else { continue };
            let edit = Edit::parse(bytes).with_context(|| format!("line {number}"))?;
            ensure!(line.has_newline, "line {number} has no newline, so it may be cut short, and was not applied");
            edit.iter()
                .try_for_each(|edit| edit.apply(publisher, topic, given))
                .with_context(|| format!("line {number}"))?;
        }
    } else {
        crate::say(format_args!("# keeping {} as {name}, until Ctrl-C", arguments.topic));
        while !interrupt.is_requested() {
            check()?;
            interrupt.sleep(Interrupt::CHECK_INTERVAL.min(arguments.role.say_alive(publisher)));
        }
    }
    Ok(ExitCode::SUCCESS)
}

/// The state begins empty, so a delete of a key that was not put is a mistyped put, or misses the key that it is for.
fn load(path: &Path) -> Result<Vec<Edit>> {
    let (mut lines, mut edits) = (Lines::new(BufReader::new(File::open(path)?), MAX_MESSAGE_BYTES), Vec::new());
    let mut keys = HashSet::new();
    while let Some(line) = lines.next()? {
        let number = line.number;
        let Some(edit) = Edit::parse(line.bytes).with_context(|| format!("line {number}"))? else { continue };
        ensure!(
            line.has_newline || !line.bytes.ends_with(b"\0"),
            "line {number} ends in zero bytes, as a file does that was being written in a crash"
        );
        let is_new = keys.insert(edit.key.clone());
        ensure!(
            edit.value.is_some() || !is_new,
            "line {number} has no `=`, and no earlier line puts {:?} for it to delete; write KEY=VALUE",
            edit.key
        );
        edits.push(edit);
    }
    Ok(edits)
}

/// A put, or with no value a delete.
struct Edit {
    key: String,
    value: Option<Vec<u8>>,
}

impl Edit {
    /// A blank line is none.
    fn parse(line: &[u8]) -> Result<Option<Self>> {
        if lineside_seal::is_blank(line) {
            return Ok(None);
        }
        let mut parts = line.splitn(2, |&byte| byte == b'=');
        let key = str::from_utf8(parts.next().unwrap_or_default()).context("the key is not UTF-8")?;
        ensure!(!key.contains('\0'), "the key has a zero byte, as in UTF-16; save it as UTF-8");
        ensure!((1..=MAX_KEY_BYTES).contains(&key.len()), "a key must have 1 to {MAX_KEY_BYTES} bytes");
        ensure!(line.len() < MAX_MESSAGE_BYTES, "a key and its value must be shorter than {MAX_MESSAGE_BYTES} bytes");
        Ok(Some(Self { key: key.to_owned(), value: parts.next().map(<[u8]>::to_vec) }))
    }

    fn apply(&self, publisher: &Publisher, topic: TopicId, number: Option<u64>) -> Result<()> {
        match (&self.value, number.map(|it| publisher.numbered(it))) {
            (Some(value), None) => _ = publisher.put(topic, &self.key, value)?,
            (None, None) => _ = publisher.delete(topic, &self.key)?,
            (Some(value), Some(member)) => member.put(topic, &self.key, value)?,
            (None, Some(member)) => member.delete(topic, &self.key)?,
        }
        Ok(())
    }
}

fn entry(text: &str) -> Result<String> {
    ensure!(text.contains('='), "write KEY=VALUE, as in N17=clear");
    Ok(text.to_owned())
}

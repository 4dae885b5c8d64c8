//! `lineside get`

use std::collections::{BTreeMap, HashSet};
use std::io::{self, BufWriter, ErrorKind, IsTerminal, Write};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use lineside::{Config, Entry, Status, Update, Watcher};
use lineside_recording::state_output::{Value, harmless, write_entry};
use serde::Serialize;

use crate::vigil::ensure_none_left_out;

#[derive(clap::Args)]
#[command(
    after_help = "It prints only a state that is complete and fresh. The exit code is 1 if there is none in time, if \
no publisher keeps such a topic, if KEY has no value, or if publishers disagree about a value, which only --json then \
prints. Only --expect can tell it of a publisher that is dead. Without that, it also fails if no publisher \
answers from one of --peers, or one is heard under another key.

Examples:
  lineside get signal.north N17
  lineside get 'signal.>' --expect north-box,south-box --json"
)]
pub struct Arguments {
    /// Topics, in which * stands for one token and a final > for one or more
    pattern: String,
    /// Print only this key's value: a line for each topic and publisher that has it [default: every key]
    key: Option<String>,
    /// Take keys only from these publishers, without all of which the state is not complete
    #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
    expect: Vec<String>,
    /// Print each entry as one line of JSON
    #[arg(long)]
    json: bool,
    /// Give up after this long
    #[arg(long, value_name = "TIME", default_value = "3s", value_parser = humantime::parse_duration)]
    timeout: Duration,
}

pub fn run(config: &Config, arguments: Arguments) -> Result<ExitCode> {
    let mut watcher = Watcher::open(config)?;
    let expected = Vec::from_iter(arguments.expect.iter().map(String::as_str));
    let (watch, started) = (watcher.watch_expecting(&arguments.pattern, &expected)?, Instant::now());
    // A topic may have no keys, and a publisher that is expected no such topic.
    let (mut kept, mut unreadable) = (HashSet::new(), HashSet::new());
    // The topics about which a feed's members differ, each with one of those members.
    let mut disputed = BTreeMap::new();
    let is_wanted = |entry: &Entry<'_>| arguments.key.as_ref().is_none_or(|key| key == entry.key);
    let mut entries = loop {
        for update in watcher.poll(Duration::from_millis(10))? {
            match update {
                Update::InStep { origin, .. } => {
                    _ = kept.insert((origin.publisher.to_owned(), origin.topic.to_owned()))
                }
                Update::Removed { origin } => _ = kept.remove(&(origin.publisher.to_owned(), origin.topic.to_owned())),
                Update::Unreadable { publisher, .. } => _ = unreadable.insert(publisher.to_owned()),
                Update::MemberDiffers { member, topic, .. } => _ = disputed.insert(topic.to_owned(), member.to_owned()),
                Update::Fresh { origin } => _ = disputed.remove(origin.topic),
                _ => {}
            }
        }
        let is_kept = !kept.is_empty() || watcher.entries(&arguments.pattern).next().is_some();
        let is_late = started.elapsed() >= arguments.timeout;
        match watcher.status(watch).and_then(|status| shortfall(&status, is_kept, &unreadable)) {
            Some(why) if is_late => match disputed.first_key_value() {
                Some((topic, member)) => bail!("{member} and another member of its feed disagree about {topic}"),
                None => bail!("{}: {why}", arguments.pattern),
            },
            Some(_) => {}
            None => {
                if expected.is_empty() {
                    ensure_none_left_out(watcher.hearing().0)?;
                }
                let entries = Vec::from_iter(watcher.entries(&arguments.pattern).filter(is_wanted));
                // Two feeds of one source differ for a moment at each change.
                if is_late || entries.iter().all(|entry| !entry.is_disputed) {
                    break entries;
                }
            }
        }
    };
    if let Some(key) = &arguments.key {
        ensure!(!entries.is_empty(), "{} has no key `{key}`", arguments.pattern);
    }
    entries.sort_by_key(|entry| (entry.topic, entry.key, entry.publisher));
    let dispute = first_dispute(&entries);
    if dispute.is_none() || arguments.json {
        // The reader may have had enough, as `head` does.
        print(&entries, &arguments).or_else(|it| if it.kind() == ErrorKind::BrokenPipe { Ok(()) } else { Err(it) })?;
    }
    dispute.map_or(Ok(ExitCode::SUCCESS), |why| bail!(why))
}

fn first_dispute(entries: &[Entry<'_>]) -> Option<String> {
    let Entry { topic, key, .. } = *entries.iter().find(|entry| entry.is_disputed)?;
    let holders = Vec::from_iter(entries.iter().filter(|it| (it.topic, it.key) == (topic, key)).map(|it| it.publisher));
    let holders = holders.join(", ");
    Some(format!("publishers disagree about {key:?} of {topic}, which is kept by {holders}; choose with --expect"))
}

fn shortfall(status: &Status, is_kept: bool, unreadable: &HashSet<String>) -> Option<String> {
    Some(if !status.waiting_for.is_empty() {
        let why = |name: &String| match name.starts_with(Status::PEER_PREFIX) {
            true => " (which has no publisher, or one that has not answered; mend `peers`, or use --expect)",
            false if unreadable.contains(name) => " (which speaks another wire format)",
            false => "",
        };
        let names = Vec::from_iter(status.waiting_for.iter().map(|name| format!("{name}{}", why(name))));
        format!("the state is not complete without {}", names.join(", "))
    } else if !is_kept {
        "no publisher that keeps such a topic is heard".to_owned()
    } else if !status.is_complete {
        "a publisher is heard that has not yet said what it keeps".to_owned()
    } else if !status.is_fresh {
        format!("the state may be {:.1?} behind, or lack a publisher that does not answer", status.lag)
    } else {
        return None;
    })
}

fn print(entries: &[Entry<'_>], arguments: &Arguments) -> io::Result<()> {
    #[derive(Serialize)]
    struct Json<'a> {
        publisher: &'a str,
        topic: &'a str,
        key: &'a str,
        #[serde(flatten)]
        value: Value,
        #[serde(skip_serializing_if = "std::ops::Not::not")]
        disputed: bool,
    }
    let mut out = BufWriter::new(io::stdout().lock());
    for &Entry { publisher, topic, key, value, is_disputed, .. } in entries {
        if arguments.json {
            let json = Json { publisher, topic, key, value: Value::of(value), disputed: is_disputed };
            writeln!(out, "{}", serde_json::to_string(&json)?)?;
        } else if arguments.key.is_some() && io::stdout().is_terminal() {
            writeln!(out, "{}", harmless(value))?;
        } else if arguments.key.is_some() {
            out.write_all(&[value, b"\n"].concat())?;
        } else {
            write_entry(&mut out, topic, key, value)?;
        }
    }
    out.flush()
}

//! `lineside watch`

use std::io::{self, BufWriter, ErrorKind, Write};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result};
use lineside::{Config, LiveMap, Update, Watcher};
use lineside_recording::state_output::{Patterns, StateLine};

use crate::gaps::Gaps;
use crate::interrupt::Interrupt;
use crate::shared_topics::{Disputes, Keepers};
use crate::slow_reader::await_reader;
use crate::stopping::{STOPPED_BEHIND, Stopping, Watching};
use crate::vigil::{CUT_OFF, Vigil, report_left_out};

#[derive(clap::Args)]
#[command(
    after_help = "Keys go to standard output and notices to standard error; with --json, both go to standard output, \
in order. After a loss or a restart it prints the differences, deleted keys included. Without --latest, it waits \
up to 2 s after Ctrl-C or --timeout for what was changed before, and the exit code is 3 if it missed any changes, or \
may have, as when a publisher crashes or one of --peers never answers.

Examples:
  lineside watch 'signal.>' --expect north-box,south-box
  lineside watch 'position.>' --latest --json | slow-screen"
)]
pub struct Arguments {
    /// Topics, in which * stands for one token and a final > for one or more
    #[arg(required = true, value_name = "PATTERN")]
    patterns: Vec<String>,
    /// Take keys only from these publishers, without all of which the state is not complete
    #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
    expect: Vec<String>,
    // A slow reader then sees the present and not a growing past. That gain was not measured. Off because it skips
    // changes. Turn it on for a display, and not for a log. See journal/keyed-state.md.
    /// Skip values that are overwritten before they can be printed, and so stay current behind a slow reader
    #[arg(long)]
    latest: bool,
    /// Print every update as one line of JSON
    #[arg(long)]
    json: bool,
    /// Stop after this long, such as 10s
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    timeout: Option<Duration>,
}

pub fn run(config: &Config, arguments: Arguments) -> Result<ExitCode> {
    let mut stopping = Stopping::new(Interrupt::watch()?, arguments.timeout);
    let expected = Vec::from_iter(arguments.expect.iter().map(String::as_str));
    let (mut patterns, mut disputes) = (Patterns(Vec::new()), Disputes::default());
    if arguments.latest {
        let map = LiveMap::open(config)?;
        for pattern in &arguments.patterns {
            patterns.0.push((map.watch_expecting(pattern, &expected)?, pattern.clone()));
        }
        let mut is_held_back = false;
        follow(&arguments, || {
            // What was held back for a slow reader is still printed at the end.
            let Some(wait) = stopping.next_wait(&mut []).or(is_held_back.then_some(Duration::ZERO)) else {
                return Ok(None);
            };
            is_held_back = !wait.is_zero() && !await_reader(wait).context("cannot look at the output")?;
            if is_held_back {
                return Ok(Some(Vec::new()));
            }
            let lines = lines(&patterns, map.changes(wait).iter());
            disputes.report(
                &lines,
                |topic, key| map.get(topic, key).is_some_and(|it| it.is_disputed),
                |topic| map.entries(topic).into_iter().find(|it| it.is_disputed).map(|it| it.key.to_string()),
            );
            Ok(Some(lines))
        })?;
        Ok(ExitCode::SUCCESS)
    } else {
        let (mut watcher, mut vigil) = (Watcher::open(config)?, Vigil::default());
        for pattern in &arguments.patterns {
            patterns.0.push((watcher.watch_expecting(pattern, &expected)?, pattern.clone()));
        }
        let mut gaps = Gaps::new(&arguments.patterns);
        follow(&arguments, || {
            let Some(wait) = stopping.next_wait(&mut [&mut Watching(&mut watcher, &patterns)]) else { return Ok(None) };
            let lines = lines(&patterns, watcher.poll(wait)?);
            vigil.follow(&watcher);
            lines
                .iter()
                .try_for_each(|line| gaps.note(line, |source, topic| watcher.began_with_a_sum(source, topic)))?;
            disputes.report(
                &lines,
                |topic, key| watcher.get(topic, key).is_some_and(|it| it.is_disputed),
                |topic| watcher.entries(topic).find(|it| it.is_disputed).map(|it| it.key.to_owned()),
            );
            Ok(Some(lines))
        })?;
        if stopping.has_given_up() {
            crate::say(format_args!("# {STOPPED_BEHIND}"));
        }
        let was_cut_off = vigil.was_cut_off(watcher.hearing().0);
        if was_cut_off {
            crate::say(format_args!("# {CUT_OFF}"));
        }
        if gaps.has_any {
            crate::say(format_args!("# some changes were MISSED, or came only as their sum"));
        }
        let lacks_a_publisher = expected.is_empty() && report_left_out(watcher.hearing().0);
        let may_lack_any = was_cut_off
            || lacks_a_publisher
            || gaps.has_any
            || stopping.has_given_up()
            || watcher.counters().state_losses > 0;
        Ok(if may_lack_any { ExitCode::from(super::EXIT_LOSS) } else { ExitCode::SUCCESS })
    }
}

fn lines<'a>(patterns: &Patterns, updates: impl Iterator<Item = Update<'a>>) -> Vec<StateLine> {
    updates.filter_map(|update| patterns.line(update)).collect()
}

fn follow(arguments: &Arguments, mut next: impl FnMut() -> Result<Option<Vec<StateLine>>>) -> Result<()> {
    let mut out = BufWriter::with_capacity(1 << 16, io::stdout().lock());
    let mut keepers = Keepers::default();
    while let Some(lines) = next()? {
        match lines.iter().try_for_each(|line| keepers.write(line, arguments.json, &mut out)).and_then(|()| out.flush())
        {
            // The reader has had enough, as `head` does.
            Err(error) if error.kind() == ErrorKind::BrokenPipe => break,
            outcome => outcome.context("cannot write the output")?,
        }
    }
    Ok(())
}

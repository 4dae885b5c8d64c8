//! `lineside record`

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
use lineside::{Config, Event, Subscriber};

use crate::interrupt::Interrupt;
use crate::recording::{self, Header};

#[derive(clap::Args)]
#[command(
    after_help = "The recorder is a subscriber like any other, so '>' brings the whole bus's traffic to this host. \
The file is JSON lines, as from `sub --json`. The exit code is 3 if it holds a loss notice.

Examples:
  lineside record incident.jsonl 'signal.>' 'track.north.*' --timeout 10min
  lineside record just-now.jsonl 'signal.>' --rewind 10s --timeout 5s"
)]
pub struct Arguments {
    /// The file to write, which must not exist
    file: PathBuf,
    /// Topics, in which * stands for one token and a final > for one or more
    #[arg(required = true, value_name = "PATTERN")]
    patterns: Vec<String>,
    /// Stop after this long, such as 10min
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    timeout: Option<Duration>,
    /// Stop once the file is this large
    #[arg(long, value_name = "SIZE", default_value = "10GiB")]
    max_size: bytesize::ByteSize,
    /// Start this far back in the publishers' windows. Those messages are timed as they arrive, all at once
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    rewind: Option<Duration>,
}

pub fn run(config: &Config, arguments: Arguments) -> Result<ExitCode> {
    let interrupt = Interrupt::watch()?;
    let mut subscriber = Subscriber::open(config)?;
    let (started, wall_clock) = (Instant::now(), SystemTime::now());
    for pattern in &arguments.patterns {
        subscriber.subscribe_from(pattern, arguments.rewind.unwrap_or_default())?;
    }
    let unwritable = || format!("cannot write {}", arguments.file.display());
    let mut file = BufWriter::with_capacity(1 << 20, File::create_new(&arguments.file).with_context(unwritable)?);
    let header = Header {
        format: recording::FORMAT.to_owned(),
        bus: config.bus.clone(),
        patterns: arguments.patterns,
        started: humantime::format_rfc3339_micros(wall_clock).to_string(),
    };
    let header = format!("{}\n", serde_json::to_string(&header)?);
    file.write_all(header.as_bytes()).with_context(unwritable)?;
    let mut lines = Vec::new();
    let (mut bytes, mut messages, mut losses, mut flushed_at) = (header.len() as u64, 0u64, 0u64, None);
    while bytes < arguments.max_size.0
        && !interrupt.is_requested()
        && let Some(left) = arguments.timeout.unwrap_or(Duration::MAX).checked_sub(started.elapsed())
    {
        let events = subscriber.poll(left.min(Interrupt::CHECK_INTERVAL))?;
        let at = started.elapsed();
        for event in events {
            messages += u64::from(matches!(event, Event::Message(_)));
            losses += u64::from(matches!(event, Event::Loss(_)));
            recording::write_event(&mut lines, at, event)?;
        }
        file.write_all(&lines).with_context(unwritable)?;
        bytes += lines.len() as u64;
        lines.clear();
        // An incident may take the recorder with it.
        if flushed_at.is_none_or(|then| at - then >= Interrupt::CHECK_INTERVAL) {
            flushed_at = Some(at);
            file.flush().with_context(unwritable)?;
        }
    }
    file.flush().with_context(unwritable)?;
    let why = if bytes >= arguments.max_size.0 { "; stopped at --max-size" } else { "" };
    eprintln!("recorded {messages} messages and {losses} loss notices in {:.1?}{why}", started.elapsed());
    Ok(if losses > 0 { ExitCode::from(super::EXIT_LOSS) } else { ExitCode::SUCCESS })
}

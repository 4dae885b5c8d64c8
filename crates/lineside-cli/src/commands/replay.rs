//! `lineside replay`

use std::io::{self, BufWriter, ErrorKind, Write};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use lineside::{Config, Event};

use crate::event_output::Format;
use crate::interrupt::Interrupt;
use crate::recording::Recording;
use crate::restaging::Restaging;

#[derive(clap::Args)]
#[command(
    after_help = "It prints what `sub` would have printed, at the same pace, and its exit code is 3 if that includes \
a loss notice.

With --onto it publishes instead, for real desks to show. Each recorded epoch becomes a new epoch of the same publisher, \
whose streams count from 1. Each recorded notice becomes a message, in JSON, on the topic replay.notice.

Examples:
  lineside replay incident.jsonl --from 4min --until 5min
  lineside replay incident.jsonl --speed max --json | jq 'select(.event != \"message\")'
  lineside replay incident.jsonl --onto training --speed 0.5"
)]
pub struct Arguments {
    /// A file from `lineside record`
    file: PathBuf,
    /// Start this far into the recording
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    from: Option<Duration>,
    /// Stop this far into the recording
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    until: Option<Duration>,
    /// How many times faster than life, or `max`
    #[arg(long, value_name = "FACTOR", default_value = "1", value_parser = speed)]
    speed: f64,
    /// Print every event as one line of JSON
    #[arg(long)]
    json: bool,
    /// Publish on the bus of this name, which must not be the one that was recorded
    #[arg(long, value_name = "BUS", conflicts_with = "json")]
    onto: Option<String>,
}

pub fn run(config: Config, arguments: Arguments) -> Result<ExitCode> {
    let interrupt = Interrupt::watch()?;
    let recording = Recording::open(&arguments.file)?;
    let mut restaging = None;
    if let Some(bus) = arguments.onto {
        ensure!(
            bus != recording.header.bus,
            "desks on `{bus}` would take old messages for live ones; name another bus"
        );
        restaging = Some(Restaging::prepare(Config { bus, ..config }, Recording::open(&arguments.file)?)?);
    }
    let format = if arguments.json { Format::Json } else { Format::Text };
    let (from, until) = (arguments.from.unwrap_or_default(), arguments.until.unwrap_or(Duration::MAX));
    let mut out = BufWriter::with_capacity(1 << 16, io::stdout().lock());
    let (started, mut saw_loss) = (Instant::now(), false);
    let outcome = recording.each(|at, event| {
        let Some(offset) = at.checked_sub(from).filter(|_| at <= until) else { return Ok(at <= until) };
        while let Some(early) = offset.div_f64(arguments.speed).checked_sub(started.elapsed())
            && !interrupt.is_requested()
        {
            out.flush()?;
            std::thread::sleep(early.min(Interrupt::CHECK_INTERVAL));
        }
        if interrupt.is_requested() {
            return Ok(false);
        }
        saw_loss |= matches!(event, Event::Loss(_));
        match &mut restaging {
            Some(restaging) => restaging.play(at, event)?,
            None => format.write(event, &mut out)?,
        }
        Ok(true)
    });
    match outcome.and_then(|()| Ok(out.flush()?)) {
        Err(error) if error.downcast_ref::<io::Error>().is_none_or(|it| it.kind() != ErrorKind::BrokenPipe) => {
            Err(error)
        }
        _ => Ok(if saw_loss { ExitCode::from(super::EXIT_LOSS) } else { ExitCode::SUCCESS }),
    }
}

fn speed(text: &str) -> Result<f64, &'static str> {
    let factor = if text == "max" { Some(f64::INFINITY) } else { text.parse().ok() };
    factor.filter(|factor| *factor >= 1e-3).ok_or("give a factor such as 0.5 or 10, or `max`")
}

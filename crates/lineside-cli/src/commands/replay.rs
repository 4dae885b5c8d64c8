//! `lineside replay`

use std::collections::{HashMap, HashSet};
use std::io::{self, BufWriter, ErrorKind, Write};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use lineside::{Config, Event};

use crate::closing::close_after;
use crate::event_output::Format;
use crate::interrupt::Interrupt;
use crate::picture::Picture;
use crate::recorded_feeds::RecordedFeeds;
use crate::recording::{Cue, End, Recorded, Recording};
use crate::restaging::Restaging;
use crate::shared_topics::{Disputes, Keepers};
use crate::state_output::{Cause, StateLine};
use crate::stopping::STOPPED_BEHIND;

#[derive(clap::Args)]
#[command(
    after_help = "It prints what `sub` and `watch` would have printed, at the same pace, and its exit code is 3 if that \
includes a loss notice, or the end of a recording that stopped while behind or was cut short. \
With --from it begins with the state as it was then.

With --onto it publishes instead, for real desks to show. Each recorded epoch becomes a new epoch of the same publisher, \
whose streams count from 1. Desks are told of its losses, its stale spells and its crash as of real ones. Each recorded \
notice also becomes a message, in JSON, on the topic replay.notice.

Examples:
  lineside replay incident.jsonl --from 4min --until 5min
  lineside replay incident.jsonl --speed max --json | jq 'select(.event != \"message\")'
  lineside replay incident.jsonl --onto training --speed 0.5
  lineside replay incident.jsonl --onto training --from 5min --until 5min --hold"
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
    /// At the end, go on keeping the state until Ctrl-C
    #[arg(long, requires = "onto")]
    hold: bool,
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
        let feeds = RecordedFeeds::find(Recording::open(&arguments.file)?)?;
        restaging = Some(Restaging::prepare(Config { bus, ..config }, feeds, Recording::open(&arguments.file)?)?);
    }
    let (from, until) = (arguments.from.unwrap_or_default(), arguments.until.unwrap_or(Duration::MAX));
    let standing = arguments.from.map(|at| standing_notices(Recording::open(&arguments.file)?, at));
    let standing = standing.transpose()?.unwrap_or_default();
    let mut printer = Printer::new(arguments.json);
    let (mut started, mut saw_loss, mut length) = (None, false, Duration::ZERO);
    let play = |cue, recorded: Recorded<'_>, onto: &mut Option<Restaging>, printer: &mut Printer| match onto {
        Some(restaging) => restaging.play(cue, recorded),
        None => Ok(printer.print(recorded)?),
    };
    let play_past = |cue, past: Option<Picture>, onto: &mut Option<Restaging>, printer: &mut Printer| {
        let Some(lines) = past.map(Picture::into_lines) else { return Ok(()) };
        onto.iter_mut().for_each(|it| it.expect_first_state(cue, lines.len()));
        lines.iter().try_for_each(|line| play(cue, Recorded::State(line), onto, printer))
    };
    let (mut past, mut last_skipped) = (None::<Picture>, Cue { at: from, line: 0 });
    let outcome = recording.each(|cue, recorded| {
        length = cue.at;
        if cue.at > until {
            return Ok(false);
        }
        let Some(offset) = cue.at.checked_sub(from) else {
            if let Recorded::State(line) = recorded {
                past.get_or_insert_default().apply(line);
            } else if standing.contains(&cue.line) {
                play(Cue { at: from, ..cue }, recorded, &mut restaging, &mut printer)?;
            }
            last_skipped.line = cue.line;
            return Ok(true);
        };
        let started = *started.get_or_insert_with(Instant::now);
        play_past(last_skipped, past.take(), &mut restaging, &mut printer)?;
        while let Some(early) = offset.div_f64(arguments.speed).checked_sub(started.elapsed())
            && !interrupt.is_requested()
        {
            printer.out.flush()?;
            interrupt.sleep(early);
        }
        if interrupt.is_requested() {
            return Ok(false);
        }
        saw_loss |= matches!(
            recorded,
            Recorded::Event(Event::Loss(_)) | Recorded::State(StateLine::OutOfDate { cause: Cause::Loss, .. })
        );
        play(cue, recorded, &mut restaging, &mut printer).map(|()| true)
    });
    if let Ok(End::Whole(at) | End::Behind(at) | End::CutOff(at)) = outcome {
        length = at;
    }
    if outcome.is_ok() && length < from {
        crate::say(format_args!(
            "# the recording ENDS at {length:.1?}, before --from, so any state is that of its end"
        ));
    }
    let flaw = match outcome {
        Ok(End::Behind(at)) if at <= until => Some(STOPPED_BEHIND),
        Ok(End::CutOff(_)) => Some("was made on a host that was CUT OFF for a time, so a publisher may be missing"),
        Ok(End::CutShort) => Some("was CUT SHORT, so the last messages may be missing"),
        _ => None,
    };
    // If nothing happened between `from` and `until`, the state still stood.
    let outcome = outcome.and_then(|_| play_past(last_skipped, past, &mut restaging, &mut printer));
    let outcome = outcome.and_then(|()| restaging.as_mut().map_or(Ok(()), Restaging::run_out));
    let outcome = outcome.and_then(|()| Ok(printer.out.flush()?));
    if let Some(flaw) = flaw {
        crate::say(format_args!("# the recording {flaw}"));
    }
    if arguments.hold && outcome.is_ok() {
        interrupt.wait();
    }
    let outcome = match outcome {
        Err(error) if error.downcast_ref::<io::Error>().is_none_or(|it| it.kind() != ErrorKind::BrokenPipe) => {
            Err(error)
        }
        _ => Ok(if saw_loss || flaw.is_some() { ExitCode::from(super::EXIT_LOSS) } else { ExitCode::SUCCESS }),
    };
    match restaging {
        Some(restaging) => close_after(outcome, || restaging.finish()),
        None => outcome,
    }
}

/// Prints as `sub` and `watch` do.
struct Printer {
    out: BufWriter<io::StdoutLock<'static>>,
    as_json: bool,
    picture: Picture,
    keepers: Keepers,
    disputes: Disputes,
}

impl Printer {
    fn new(as_json: bool) -> Self {
        let (picture, keepers, disputes) = Default::default();
        Self { out: BufWriter::with_capacity(1 << 16, io::stdout().lock()), as_json, picture, keepers, disputes }
    }

    fn print(&mut self, recorded: Recorded<'_>) -> io::Result<()> {
        match recorded {
            Recorded::Event(event) => {
                if self.as_json { Format::Json } else { Format::Text }.write(event, &mut self.out)
            }
            Recorded::State(line) => {
                self.picture.apply(line);
                self.disputes.report(
                    std::slice::from_ref(line),
                    |topic, key| self.picture.is_disputed(topic, key),
                    |topic| self.picture.first_disputed_key(topic),
                );
                self.keepers.write(line, self.as_json, &mut self.out)
            }
        }
    }
}

/// The lines of the notices that were told before this time, and still held then.
fn standing_notices(recording: Recording, at: Duration) -> Result<HashSet<u64>> {
    let (mut behind, mut silent, mut deaf) = (HashMap::new(), HashMap::new(), None);
    recording.each(|cue, recorded| {
        let Recorded::Event(event) = recorded else { return Ok(cue.at < at) };
        match event {
            _ if cue.at >= at => return Ok(false),
            Event::Behind(it) => _ = behind.insert(it.topic.to_owned(), cue.line),
            Event::Current(it) => _ = behind.remove(it.topic),
            Event::Silent(it) => _ = silent.insert(it.publisher.to_owned(), cue.line),
            Event::Back(it) | Event::Closed(it) | Event::NewEpoch(it) | Event::NameConflict(it) => {
                _ = silent.remove(it.publisher)
            }
            Event::Deaf(_) => deaf = Some(cue.line),
            Event::Hearing => deaf = None,
            _ => {}
        }
        Ok(true)
    })?;
    Ok(behind.into_values().chain(silent.into_values()).chain(deaf).collect())
}

fn speed(text: &str) -> Result<f64, &'static str> {
    let factor = if text == "max" { Some(f64::INFINITY) } else { text.parse().ok() };
    factor.filter(|factor| *factor >= 1e-3).ok_or("give a factor such as 0.5 or 10, or `max`")
}

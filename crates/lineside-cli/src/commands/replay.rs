//! `lineside replay`

use std::io::{self, BufWriter, ErrorKind, Write};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, bail, ensure};
use lineside::{Config, Event, Message, TopicKind};
use lineside_recording::audit::{Payloads, payload_bytes};
use lineside_recording::event_output::Format;
use lineside_recording::excerpt::{Bound, Excerpt, Wanted};
use lineside_recording::picture::Picture;
use lineside_recording::recording::{Cue, Hole, Recorded};
use lineside_recording::show;
use lineside_restaging::{Bus, Restaging};

use crate::closing::close_after;
use crate::interrupt::Interrupt;
use crate::shared_topics::{Disputes, Keepers};
use crate::verdict::describe;
use crate::wall_time::When;

#[derive(clap::Args)]
#[command(after_help = "It prints what `sub` and `watch` would have printed, at the same pace. With --from it begins \
with the state as it was then. Its exit code is 0 only if the recording shows that it is complete for that period and those \
topics. Otherwise it says what is in doubt, and gives 3: a loss, a hole, a time that was not recorded or is ambiguous, a publisher \
that could not be read, or a recorder that was behind, paused or cut off.

With --as it prints what one desk's application was handed, by that desk's audit log and clock, with payloads from the \
recording. A payload that is not there is shown as missing, and gives 3. The audit log of a watcher needs no recording, and \
can be given in its place.

With --onto it publishes instead, for real desks to show. Each recorded epoch becomes a new epoch of the same publisher, \
whose streams count from 1. Desks are told of its losses, its stale spells and its crash as of real ones. Each recorded \
notice also becomes a message, in JSON, on the topic replay.notice.

Examples:
  lineside replay incident.jsonl --from 4min --until 5min
  lineside replay archive/ 'signal.>' --from 14:02 --until 14:05 --speed max
  lineside replay archive/ --as audit/ --from 14:02 --until 14:05 --speed max
  lineside replay incident.jsonl --speed max --json | jq 'select(.event != \"message\")'
  lineside replay incident.jsonl --onto training --speed 0.5
  lineside replay incident.jsonl --onto training --from 5min --until 5min --hold")]
pub struct Arguments {
    /// A file or a folder from `lineside record`
    file: PathBuf,
    /// Play only these topics [default: all]
    #[arg(value_name = "PATTERN")]
    patterns: Vec<String>,
    /// Start this far into the recording, or at a time such as 14:02 or '2027-01-08 14:02'
    #[arg(long, value_name = "TIME", value_parser = When::parse)]
    from: Option<When>,
    /// Stop this far into the recording, or at such a time
    #[arg(long, value_name = "TIME", value_parser = When::parse)]
    until: Option<When>,
    /// How many times faster than life, or `max`
    #[arg(long, value_name = "FACTOR", default_value = "1", value_parser = speed)]
    speed: f64,
    /// Print every event as one line of JSON
    #[arg(long)]
    json: bool,
    /// Play what a desk was handed: its audit_dir, or one log in that folder
    #[arg(long = "as", value_name = "AUDIT", conflicts_with = "onto")]
    audit: Option<PathBuf>,
    /// Publish on the bus of this name, which must not be the one that was recorded
    #[arg(long, value_name = "BUS", conflicts_with = "json")]
    onto: Option<String>,
    /// At the end, go on keeping the state until Ctrl-C
    #[arg(long, requires = "onto")]
    hold: bool,
}

impl Arguments {
    /// A time of day is the last such up to `latest`, or for the end, the first from the start on.
    fn period(&self, beginning: SystemTime, latest: SystemTime) -> Result<[Option<Bound>; 2]> {
        let bound = |when: &When, start: Option<SystemTime>| match *when {
            When::Length(length) => Ok(Bound::Length(length)),
            _ => start.map_or_else(|| when.before(latest), |it| when.after(it)).map(Bound::Wall),
        };
        let from = self.from.as_ref().map(|it| bound(it, None)).transpose()?;
        let start = from.and_then(|it| match it {
            Bound::Length(length) => beginning.checked_add(length),
            Bound::Wall(time) => Some(time),
        });
        Ok([from, self.until.as_ref().map(|it| bound(it, start)).transpose()?])
    }
}

pub fn run(config: Config, arguments: Arguments) -> Result<ExitCode> {
    let interrupt = Interrupt::watch()?;
    let (patterns, period) = (&arguments.patterns, &|beginning, latest| arguments.period(beginning, latest));
    let excerpt = Excerpt::find(
        arguments.audit.as_ref().unwrap_or(&arguments.file),
        &Wanted { period, patterns, is_restaged: arguments.onto.is_some() },
    )?;
    let open = || excerpt.open();
    let recording = open()?;
    let (from, until) = (excerpt.from().unwrap_or_default(), excerpt.until());
    let log = excerpt.audit_log();
    ensure!(log.is_none() || arguments.onto.is_none(), "an audit log cannot be played onto a bus");
    let mut payloads = match (&arguments.audit, log) {
        (Some(_), Some(log)) => Some(Payloads::new(&arguments.file, log.clone(), patterns, until)?),
        (Some(path), None) => bail!("{} is not an audit log; give the folder of a desk's audit_dir", path.display()),
        (None, _) => None,
    };
    if let Some(time) = excerpt.wall_time(from) {
        crate::say(format_args!("# playing from {}", show(time)));
    }
    let sleep = |time| {
        interrupt.sleep(time);
        !interrupt.is_requested()
    };
    let mut output = match arguments.onto {
        Some(bus) => {
            ensure!(
                bus != recording.header.bus,
                "desks on `{bus}` would take old messages for live ones; name another bus"
            );
            // Its publishers have whatever topics were recorded.
            let config = Config { bus, scope: Vec::new(), history_dir: None, ..config };
            Output::Onto(Box::new(Restaging::prepare(&config, Bus::new(config.clone(), &sleep)?, until, open)?))
        }
        None => Output::Printed(Box::new(Printer::new(arguments.json))),
    };
    let (standing, mut started, mut has_shown_lack) = (excerpt.standing_notices()?, None, false);
    excerpt.first_hole().into_iter().try_for_each(|hole| output.show_hole(hole))?;
    // Begins the replay if it has not begun, and says whether this time of the recording came.
    let mut await_time = |at: Duration, past: &mut Picture, output: &mut Output<'_>| -> Result<bool> {
        if started.is_none() {
            output.begin(from, std::mem::take(past))?;
        }
        let started = *started.get_or_insert_with(Instant::now);
        let time_left = || at.saturating_sub(from).div_f64(arguments.speed).saturating_sub(started.elapsed());
        while !time_left().is_zero() && !interrupt.is_requested() {
            output.use_pause(time_left())?;
            interrupt.sleep(time_left());
        }
        Ok(!interrupt.is_requested())
    };
    let mut past = Picture::default();
    let outcome = excerpt.play(recording, |cue, recorded| {
        if cue.at < from {
            if let Recorded::State(line) = recorded {
                past.apply(line);
            }
            return output.skip(cue, recorded, standing.contains(&cue.line).then_some(from)).map(|()| true);
        }
        if !await_time(cue.at, &mut past, &mut output)? {
            return Ok(false);
        }
        // There is no verdict if the reader of the output goes away.
        has_shown_lack |= recorded.is_loss();
        match (cue.hole, recorded) {
            (Some(hole), _) => output.show_hole(hole)?,
            (_, Recorded::Event(Event::Message(logged))) if log.is_some() && logged.kind == TopicKind::Plain => {
                let payload = payloads.as_mut().map_or(Ok(None), |it| it.find(cue.at, &logged))?;
                has_shown_lack |= payload.is_none();
                output.play_logged(cue, logged, payload)?;
            }
            _ => output.play(cue, recorded)?,
        }
        Ok(true)
    });
    let (outcome, (verdict, last_hole)) = match outcome {
        Ok(played) => (Ok(()), played),
        Err(error) => (Err(error), Default::default()),
    };
    if outcome.is_ok() && verdict.reached < from {
        let length = verdict.reached;
        crate::say(format_args!(
            "# the recording ENDS at {length:.1?}, before --from, so any state is that of its end"
        ));
    }
    // State stands, and is live, for as long as nothing happens.
    let end = if matches!(output, Output::Onto(_)) { verdict.reached.min(until) } else { from };
    let outcome = outcome.and_then(|()| await_time(end, &mut past, &mut output)).and_then(|_| output.run_out());
    let outcome = outcome.and_then(|()| last_hole.map_or(Ok(()), |hole| output.show_hole(hole)));
    for flaw in verdict.flaws.iter().filter_map(|it| describe(it, &excerpt)) {
        crate::say(format_args!("# the recording {flaw}"));
    }
    let is_whole = verdict.flaws.is_empty() && !has_shown_lack;
    if arguments.hold && outcome.is_ok() {
        interrupt.wait();
    }
    let outcome = match outcome {
        Err(error) if error.downcast_ref::<io::Error>().is_none_or(|it| it.kind() != ErrorKind::BrokenPipe) => {
            Err(error)
        }
        _ => Ok(if is_whole { ExitCode::SUCCESS } else { ExitCode::from(super::EXIT_LOSS) }),
    };
    match output {
        Output::Onto(restaging) => close_after(outcome, || restaging.finish().await_closes()),
        Output::Printed(_) => outcome,
    }
}

enum Output<'a> {
    Printed(Box<Printer>),
    Onto(Box<Restaging<Bus<'a>>>),
}

impl Output<'_> {
    /// For a line before `--from`. A notice that still holds then is told as of that time.
    fn skip(&mut self, cue: Cue, recorded: Recorded<'_>, holds_at: Option<Duration>) -> Result<()> {
        match self {
            Self::Printed(printer) => Ok(holds_at.map_or(Ok(()), |_| printer.print(recorded))?),
            Self::Onto(restaging) => {
                restaging.skip(cue, recorded)?;
                holds_at.map_or(Ok(()), |at| restaging.narrate(at, recorded))
            }
        }
    }

    fn begin(&mut self, at: Duration, past: Picture) -> Result<()> {
        let lines = past.into_lines();
        match self {
            Self::Printed(printer) => Ok(lines.iter().try_for_each(|line| printer.print(Recorded::State(line)))?),
            Self::Onto(restaging) => {
                restaging.begin()?;
                lines.iter().try_for_each(|line| restaging.narrate(at, Recorded::State(line)))
            }
        }
    }

    fn play(&mut self, cue: Cue, recorded: Recorded<'_>) -> Result<()> {
        match self {
            Self::Printed(printer) => Ok(printer.print(recorded)?),
            Self::Onto(restaging) => restaging.play(cue, recorded),
        }
    }

    /// For a message of an audit log, which has only a fingerprint of its payload.
    fn play_logged<'a>(&mut self, cue: Cue, mut logged: Message<'a>, payload: Option<&'a [u8]>) -> Result<()> {
        if let Some(payload) = payload {
            logged.payload = payload;
            return self.play(cue, Recorded::Event(Event::Message(logged)));
        }
        let (Message { source, topic, stream, seq, age, .. }, bytes) = (logged, payload_bytes(&logged));
        if let Self::Printed(printer) = self {
            if printer.as_json {
                let line = serde_json::json!({
                    "event": "no_payload", "publisher": source.publisher, "epoch": source.epoch.to_string(), "topic": topic,
                    "stream": stream, "seq": seq.0, "age_us": age.as_micros() as u64, "bytes": bytes,
                });
                return Ok(writeln!(printer.out, "{line}")?);
            }
            printer.out.flush()?;
        }
        crate::say(format_args!(
            "# HOLE: the desk got message {} of {topic}, but no recording has its {bytes} bytes",
            seq.0
        ));
        Ok(())
    }

    fn show_hole(&mut self, Hole { from, until }: Hole) -> Result<()> {
        let [from, until] =
            [from, until].map(|it| if it == Hole::UNKNOWN { "an unknown time".to_owned() } else { show(it) });
        if let Self::Printed(printer) = self {
            if printer.as_json {
                writeln!(printer.out, r#"{{"event":"hole","from":"{from}","until":"{until}"}}"#)?;
            }
            printer.out.flush()?;
        }
        crate::say(format_args!("# HOLE: the recording has nothing from {from} until {until}"));
        Ok(())
    }

    fn use_pause(&mut self, time: Duration) -> Result<()> {
        match self {
            Self::Printed(printer) => Ok(printer.out.flush()?),
            Self::Onto(restaging) => restaging.use_pause(time),
        }
    }

    fn run_out(&mut self) -> Result<()> {
        if let Self::Onto(restaging) = self { restaging.run_out() } else { self.use_pause(Duration::MAX) }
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

fn speed(text: &str) -> Result<f64, &'static str> {
    let factor = if text == "max" { Some(f64::INFINITY) } else { text.parse().ok() };
    factor.filter(|factor| *factor >= 1e-3).ok_or("give a factor such as 0.5 or 10, or `max`")
}

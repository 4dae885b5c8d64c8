//! `lineside pub`

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::io::{BufReader, Read};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use lineside::{Config, MAX_MESSAGE_BYTES, Publisher, TopicId};
use lineside_proto::topic;
use lineside_recording::lines::{Line, Lines};

use crate::closing::{close_after, close_expecting};
use crate::input::Input;
use crate::interrupt::Interrupt;
use crate::json_input::{self, Item};
use crate::role_options::{RoleOptions, default_name};
use crate::table::show;
use crate::upstream_loss::UpstreamLoss;

/// How to write `{n}` in help. Clap would make a line break of it, so a style that changes nothing splits it.
const NUMBER: &str = "{\x1b[0mn}";

/// At a high rate, messages go in bursts this far apart. A sleep costs as much as dozens of messages.
const SHORTEST_SLEEP: Duration = Duration::from_micros(500);

/// So many bytes of a line that is too long are passed over. Input with no newlines at all must still end the command.
const LONGEST_SKIP: u64 = 1 << 28;

/// How each line of `sub --json` begins.
const START_OF_SUBS_LINES: &[u8] = br#"{"event":"#;

#[derive(clap::Args)]
#[command(after_help = format!("It gives 3 if a desk has lost messages, or has not confirmed them by the end of the close, or if its input has a notice of loss, \
which desks are then given too.

Examples:
  lineside pub signal.north.017 clear
  lineside pub train.1A23 'position {NUMBER}' --count 1000 --rate 100
  tail -F track.log | lineside pub track.log --name track-feed
  lineside sub 'trip.>' --json --bus old | lineside pub 'trip.>' --input jsonl --name trips"))]
pub struct Arguments {
    /// A dotted topic, such as signal.north.017. With --input jsonl, a pattern that each line's topic must match
    topic: String,
    #[arg(help = format!("The message, in which {NUMBER} stands for its number [default: each line of standard input]"))]
    message: Option<String>,
    /// The publisher's name. Keep it across restarts, so that subscribers see a new epoch [default: HOST-PID]
    #[arg(long)]
    name: Option<String>,
    #[command(flatten)]
    role: RoleOptions,
    /// Send the message this many times, or at most this many lines
    #[arg(long, value_name = "N")]
    count: Option<u64>,
    /// Messages a second [default: as fast as they come]
    #[arg(long, value_name = "R", value_parser = interval_of_rate)]
    rate: Option<Duration>,
    /// Send all of standard input as one message, byte for byte
    #[arg(long, conflicts_with_all = ["message", "count"])]
    whole: bool,
    /// How to read the lines of standard input
    #[arg(long, value_name = "FORMAT", default_value = "lines", conflicts_with_all = ["message", "whole"])]
    input: InputFormat,
    /// Also give 3 unless at least this many desks confirm that they got every message
    #[arg(long, value_name = "N", default_value_t = 0)]
    min_desks: u32,
    /// When done, print what was published, and how many desks confirmed it, as JSON
    #[arg(long)]
    json: bool,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum InputFormat {
    /// Each line is a message
    Lines,
    /// Each line is a JSON object with `topic`, and `payload` or `payload_base64`, as `sub --json` writes. A member's also has `number`
    Jsonl,
}

pub fn run(config: &Config, arguments: Arguments) -> Result<ExitCode> {
    // A default name never has a successor, which is what ends a dead publisher's notices for topics unheard of.
    let declare = if arguments.name.is_none() { Publisher::declare_last } else { Publisher::declare };
    let name = arguments.name.map_or_else(default_name, Ok)?;
    let interrupt = Interrupt::watch()?;
    let publisher = arguments.role.open(config, &name, &arguments.topic)?;
    let only_topic =
        (arguments.input == InputFormat::Lines).then(|| declare(&publisher, &arguments.topic)).transpose()?;
    let mut feed = Feed {
        pattern: &arguments.topic,
        only_topic,
        named_topics: HashMap::new(),
        has_input_lost: false,
        upstream_loss: UpstreamLoss::default(),
        publisher: Some(publisher),
        config,
        name: &name,
        role: &arguments.role,
        interrupt: &interrupt,
        interval: arguments.rate,
        started: Instant::now(),
        sent: 0,
    };
    let outcome = match arguments.message {
        Some(template) => feed.repeat(&template, arguments.count.unwrap_or(1)),
        None if arguments.whole => feed.copy_whole_input(),
        None => feed.copy_lines(arguments.input, arguments.count.unwrap_or(u64::MAX)),
    };
    let told = if feed.upstream_loss.is_untold { feed.tell_loss() } else { Ok(()) };
    let outcome = outcome.and(told);
    let Some(publisher) = feed.publisher else { return outcome.map(|()| ExitCode::FAILURE) };
    if let Err(error) = outcome {
        return close_after(Err(error), || publisher.close_in_background().wait());
    }
    let mut summary = serde_json::json!({
        "publisher": name,
        "epoch": publisher.epoch().to_string(),
        "topic": arguments.topic,
        "messages": feed.sent,
    });
    let code = if feed.has_input_lost { ExitCode::from(super::EXIT_LOSS) } else { ExitCode::SUCCESS };
    let code = close_expecting(arguments.min_desks, Ok(code), || {
        let receipt = publisher.close_in_background().wait()?;
        summary["desks"] =
            serde_json::json!({ "confirmed": receipt.confirmed, "lost": receipt.lost, "unheard": receipt.unheard });
        Ok(receipt)
    })?;
    if arguments.json {
        show(format_args!("{summary}\n")).context("cannot write the summary")?;
    }
    Ok(code)
}

/// Messages, at a steady pace.
struct Feed<'a> {
    /// Absent only if a new epoch could not be begun, which ends the command.
    publisher: Option<Publisher>,
    config: &'a Config,
    name: &'a str,
    role: &'a RoleOptions,
    pattern: &'a str,
    /// Absent if each line may name its topic.
    only_topic: Option<TopicId>,
    named_topics: HashMap<String, TopicId>,
    has_input_lost: bool,
    upstream_loss: UpstreamLoss,
    interrupt: &'a Interrupt,
    interval: Option<Duration>,
    started: Instant,
    sent: u64,
}

impl Feed<'_> {
    fn publisher(&self) -> &Publisher {
        self.publisher.as_ref().expect("the command ends if it has none")
    }

    fn repeat(&mut self, template: &str, count: u64) -> Result<()> {
        while self.sent < count && self.await_turn(|| self.role.say_alive(self.publisher())) {
            let topic = self.topic_for(None)?;
            self.send(topic, None, template.replace("{n}", &(self.sent + 1).to_string()).as_bytes())?;
            self.role.say_alive(self.publisher());
        }
        Ok(())
    }

    fn copy_whole_input(&mut self) -> Result<()> {
        let (mut input, mut message) =
            (Input::standard(self.interrupt, &|| Ok(()))?.take(MAX_MESSAGE_BYTES as u64 + 1), Vec::new());
        input.read_to_end(&mut message).context("cannot read standard input")?;
        if !self.interrupt.is_requested() {
            self.send_input(None, None, &message)?;
            self.role.say_alive(self.publisher());
        }
        Ok(())
    }

    fn copy_lines(&mut self, format: InputFormat, count: u64) -> Result<()> {
        // Every line that is read is sent, even after Ctrl-C. So it reads a tenth of a second's lines ahead at most.
        let ahead = self.interval.map_or(usize::MAX, |it| (0.1 / it.as_secs_f64()) as usize);
        let (interrupt, is_json, feed) = (self.interrupt, format == InputFormat::Jsonl, RefCell::new(self));
        let on_idle = || {
            let mut feed = feed.borrow_mut();
            feed.tell_loss_if_due().map(|()| feed.role.note_drained(feed.publisher()))
        };
        let is_from_sub = Cell::new(false);
        let input = Input::standard(interrupt, &on_idle)?.checking(&on_idle).reading_ahead(ahead);
        // Any line of JSON or of a member may be bad.
        let input = if is_json || feed.borrow().role.is_member() { input.line_by_line() } else { input };
        let mut input = if is_json { input.outlasting_sub(&is_from_sub) } else { input };
        let is_pipe = input.is_pipe();
        let longest = if is_json { json_input::LONGEST_LINE } else { MAX_MESSAGE_BYTES };
        let mut lines = Lines::new(BufReader::with_capacity(1 << 16, &mut input), longest);
        while feed.borrow().sent < count {
            let asked_at = Instant::now();
            let Some(line) = lines.next().context("cannot read standard input as lines")? else { break };
            feed.borrow_mut().note_wait(asked_at);
            is_from_sub.set(is_from_sub.get() || line.bytes.starts_with(START_OF_SUBS_LINES));
            let outcome = match is_json {
                true => feed.borrow_mut().copy_json(&line).with_context(|| format!("line {}", line.number)),
                false => feed.borrow_mut().copy_text(&line),
            };
            if outcome.is_err() {
                if is_pipe {
                    _ = lines.skip_rest(LONGEST_SKIP);
                }
                // A line of JSON may have been a message. Desks will never get that, or the lines that were taken with it.
                let mut feed = feed.borrow_mut();
                feed.upstream_loss.is_untold =
                    (is_json || (is_pipe && lines.has_read_ahead())) && !feed.role.is_member();
                return outcome;
            }
        }
        if is_json && input.has_dropped_any() {
            feed.borrow_mut().note_loss(format_args!("stopped with input unread, which is LOST with its pipe"))?;
        }
        Ok(())
    }

    /// Time without input earns no burst.
    fn note_wait(&mut self, began_at: Instant) {
        if let Some(interval) = self.interval {
            let late = self.started.elapsed().saturating_sub(interval.mul_f64(self.sent as f64));
            self.started += late.min(began_at.elapsed());
        }
    }

    fn copy_text(&mut self, line: &Line<'_>) -> Result<()> {
        let read = self.role.read(self.publisher(), line).with_context(|| format!("line {}", line.number))?;
        ensure!(
            line.has_newline || !(self.role.is_member() || self.interrupt.is_requested()),
            "line {} has no newline, so it may be cut short, and was not sent",
            line.number
        );
        read.into_iter().try_for_each(|(given, message)| self.send_input(None, given, message))
    }

    fn copy_json(&mut self, line: &Line<'_>) -> Result<()> {
        ensure!(
            line.bytes.len() <= json_input::LONGEST_LINE,
            "it is too long for a message of {MAX_MESSAGE_BYTES} bytes"
        );
        let item = json_input::parse(line.bytes)?;
        // Notices that come together are told as one.
        if !matches!(item, Item::Loss | Item::Notice) {
            self.tell_loss_if_due()?;
        }
        match item {
            Item::Message { topic, number, payload } => {
                let number = self.members_number(number)?;
                self.role.note_event();
                self.send_input(topic.as_deref(), number, &payload)?;
            }
            Item::Retirement { topic, number } => {
                let id = self.topic_for(Some(&topic))?;
                match self.members_number(number)? {
                    Some(number) => self.publisher().numbered(number).retire(id)?,
                    None => self.publisher().retire(id)?,
                }
                self.role.note_event();
                self.named_topics.remove(&*topic);
            }
            Item::Sign(sign) => self.role.obey(self.publisher(), sign)?,
            Item::Loss => self
                .note_loss(format_args!("line {} is a notice: messages were LOST before they got here", line.number))?,
            Item::Notice => {}
        }
        Ok(())
    }

    fn note_loss(&mut self, what: std::fmt::Arguments<'_>) -> Result<()> {
        crate::say(format_args!("# {what}"));
        self.has_input_lost = true;
        // A member's numbers tell its desks.
        self.upstream_loss.is_untold = !self.role.is_member();
        self.role.note_loss(self.publisher())
    }

    fn tell_loss_if_due(&mut self) -> Result<()> {
        if self.upstream_loss.is_due() { self.tell_loss() } else { Ok(()) }
    }

    /// Goes on in a new epoch with the same topics, which are stale until the next sign of life.
    fn tell_loss(&mut self) -> Result<()> {
        let (Some(former), began_at) = (self.publisher.take(), Instant::now()) else { return Ok(()) };
        self.upstream_loss.tell(former, self.config.window)?;
        let publisher = self.publisher.insert(self.role.open(self.config, self.name, self.pattern)?);
        self.role.say_stale(publisher)?;
        for (name, topic) in &mut self.named_topics {
            *topic = publisher.declare(name)?;
        }
        self.note_wait(began_at);
        Ok(())
    }

    fn members_number(&self, number: Option<u64>) -> Result<Option<u64>> {
        self.role.is_member().then(|| number.context("a member's line must have a `number`")).transpose()
    }

    /// One that a line names is declared then.
    fn topic_for(&mut self, name: Option<&str>) -> Result<TopicId> {
        let name = name.unwrap_or(self.pattern);
        if let Some(topic) = self.only_topic.or_else(|| self.named_topics.get(name).copied()) {
            return Ok(topic);
        }
        ensure!(!topic::has_wildcard(name), "it needs a `topic` with no wildcard");
        topic::check_topic(name)?;
        ensure!(topic::matches(self.pattern, name), "its topic {name} does not match {}", self.pattern);
        let topic = self.publisher().declare(name)?;
        self.named_topics.insert(name.to_owned(), topic);
        Ok(topic)
    }

    fn send_input(&mut self, topic: Option<&str>, given: Option<u64>, message: &[u8]) -> Result<()> {
        let number = self.sent + 1;
        ensure!(
            message.len() <= MAX_MESSAGE_BYTES,
            "message {number} is longer than the limit of {MAX_MESSAGE_BYTES} bytes"
        );
        let topic = self.topic_for(topic)?;
        // A member that holds a line back is not level with its source.
        self.await_turn(|| if self.role.is_member() { Duration::MAX } else { self.role.say_alive(self.publisher()) });
        self.send(topic, given, message)
    }

    /// Waits until the next message is due, and says whether no Ctrl-C came first. `meanwhile` says when to call it again.
    fn await_turn(&self, meanwhile: impl Fn() -> Duration) -> bool {
        while let Some(early) =
            self.interval.and_then(|it| it.mul_f64(self.sent as f64).checked_sub(self.started.elapsed()))
            && !self.interrupt.is_requested()
        {
            let least = if self.interval < Some(SHORTEST_SLEEP) { SHORTEST_SLEEP } else { Duration::ZERO };
            self.interrupt.sleep(early.max(least).min(meanwhile()));
        }
        !self.interrupt.is_requested()
    }

    /// A member's messages are numbered on from --after, or from 1, unless numbers are `given`.
    fn send(&mut self, topic: TopicId, given: Option<u64>, message: &[u8]) -> Result<()> {
        let outcome = if self.role.is_member() {
            let next = self.role.after.unwrap_or(0).saturating_add(self.sent + 1);
            self.publisher().numbered(given.unwrap_or(next)).publish(topic, message)
        } else {
            self.publisher().publish(topic, message).map(drop)
        };
        outcome.with_context(|| format!("message {}", self.sent + 1))?;
        self.sent += 1;
        Ok(())
    }
}

fn interval_of_rate(text: &str) -> Result<Duration, &'static str> {
    let rate = text.parse::<f64>().ok().filter(|rate| (1e-6..=1e9).contains(rate));
    rate.map(|rate| Duration::from_secs_f64(1.0 / rate)).ok_or("give a positive number of messages a second")
}

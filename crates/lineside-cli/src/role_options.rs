//! The options by which `pub` and `put` promise signs of life, are members of a feed, or keep a history.

use std::cell::Cell;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use lineside::{Config, Publisher, Role};
use lineside_recording::lines::Line;

#[derive(clap::Args)]
pub struct RoleOptions {
    /// Be this member of the feed --name. Each line of input then begins with its number and a space. An empty line says
    /// that the source is up to date, `-` that it is not until the next empty line, `skip N` that it has nothing up to N,
    /// and `end` that its run is over
    #[arg(long, value_name = "MEMBER", requires_all = ["name", "run", "alive_within"])]
    member: Option<String>,
    /// For a member: the run of its source, from 1. It must rise whenever the numbers begin again
    #[arg(long, value_name = "R", requires = "member")]
    run: Option<u64>,
    /// For a member: the number before its first. That is the last that any state to begin with reflects
    #[arg(long, value_name = "N", requires = "member")]
    pub after: Option<u64>,
    /// Desks take the topic for stale whenever there has been no input for this long, or a member has not caught up
    /// with its input in that time
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    alive_within: Option<Duration>,
    /// Keep a history in this folder, for desks that resume. The settings history_age and history_bytes bound it
    #[arg(long, value_name = "FOLDER", requires = "name")]
    history: Option<PathBuf>,
    #[arg(skip)]
    is_source_gone: Cell<bool>,
    /// The source has shown life since desks were last told so.
    #[arg(skip)]
    has_shown_life: Cell<bool>,
    /// A member's source has lost events, and has not yet given a number that shows how many.
    #[arg(skip)]
    has_lost_its_place: Cell<bool>,
}

/// What a line of input says of the source, in place of a message.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Sign {
    Alive,
    Gone,
    /// It has nothing up to this number.
    SkipTo(u64),
    /// Its run is over.
    End,
}

impl RoleOptions {
    /// For a publisher of one topic or pattern. Unless the settings give a scope, that is its scope.
    pub fn open(&self, config: &Config, name: &str, topic: &str) -> Result<Publisher> {
        let scope = if config.scope.is_empty() { vec![topic.to_owned()] } else { config.scope.clone() };
        let history_dir = self.history.clone().or(config.history_dir.clone());
        // A default name is never used again, so nothing would read its history or delete it.
        ensure!(
            history_dir.is_none() || default_name().ok().as_deref() != Some(name),
            "`history_dir` is set, and a history needs --name"
        );
        let config = &Config { scope, history_dir, ..config.clone() };
        let publisher =
            Publisher::open_as(config, name, Role::new(self.member.as_deref(), self.run, self.alive_within)?)?;
        self.after.map_or(Ok(()), |number| publisher.resume_after(number))?;
        Ok(publisher)
    }

    pub fn is_member(&self) -> bool {
        self.member.is_some()
    }

    /// For a command that has published all that it has been given. Returns for how long it may then wait.
    pub fn say_alive(&self, publisher: &Publisher) -> Duration {
        self.alive_within.map_or(Duration::MAX, |time| {
            // A publisher that cannot send says so at its next use.
            _ = (!self.is_source_gone.get() && !self.has_lost_its_place.get()).then(|| publisher.alive());
            time / 4
        })
    }

    /// For a command that has used up its input. That is a sign of life only if some of it came from the source itself.
    pub fn note_drained(&self, publisher: &Publisher) {
        if self.has_shown_life.take() {
            self.say_alive(publisher);
        }
    }

    /// The source has given a message, a change or a retirement. A member's may be of a backlog, so it does not undo `Gone`.
    pub fn note_event(&self) {
        self.has_shown_life.set(true);
        self.has_lost_its_place.set(false);
        self.is_source_gone.set(self.is_source_gone.get() && self.is_member());
    }

    /// The source has lost events. Topics that have `--alive-within` are stale until it shows life again, and a member's
    /// until it also gives a number. The jump in its numbers then tells desks what it lacks.
    pub fn note_loss(&self, publisher: &Publisher) -> Result<()> {
        self.has_shown_life.set(false);
        self.has_lost_its_place.set(self.is_member());
        self.say_stale(publisher)
    }

    /// With `--alive-within`, makes the topics stale until the next sign of life.
    pub fn say_stale(&self, publisher: &Publisher) -> Result<()> {
        Ok(self.alive_within.map_or(Ok(()), |_| publisher.source_gone())?)
    }

    /// A line's number, if this is a member, and the rest of it. There is none if it only told of the source.
    pub fn read<'a>(&self, publisher: &Publisher, line: &Line<'a>) -> Result<Option<(Option<u64>, &'a [u8])>> {
        let bytes = line.bytes;
        if !self.is_member() {
            self.note_event();
            return Ok(Some((None, bytes)));
        }
        let mut parts = bytes.splitn(2, |&byte| byte == b' ' || byte == b'\t');
        let (first, rest) = (parts.next().unwrap_or_default(), parts.next());
        let sign = match (first, rest) {
            _ if lineside_seal::is_blank(bytes) => Sign::Alive,
            (b"-", None) => Sign::Gone,
            (b"end", None) => Sign::End,
            (b"skip", Some(number)) => {
                ensure!(line.has_newline, "it has no newline, so its number may be cut short");
                Sign::SkipTo(parse(number).context("`skip` must be followed by a number")?)
            }
            _ => {
                let number = parse(first).context("a member's line must begin with its number and a space")?;
                self.note_event();
                return Ok(Some((Some(number), rest.unwrap_or_default())));
            }
        };
        self.obey(publisher, sign).map(|()| None)
    }

    /// `Alive` is only passed on by [`note_drained`](Self::note_drained), once all the input has been published.
    pub fn obey(&self, publisher: &Publisher, sign: Sign) -> Result<()> {
        let has_lost_its_place = self.has_lost_its_place.get();
        match sign {
            Sign::Alive => {
                self.is_source_gone.set(false);
                self.has_shown_life.set(true);
            }
            Sign::Gone => {
                self.is_source_gone.set(true);
                publisher.source_gone()?;
            }
            Sign::SkipTo(number) => {
                // The lost events may have had any of these numbers.
                if has_lost_its_place { publisher.resume_after(number) } else { publisher.skip_to(number) }?;
                self.note_event();
            }
            // The run's last number is unknown. Unless another member ends it, desks get an open `Loss`.
            Sign::End if has_lost_its_place => {}
            Sign::End => publisher.finish()?,
        }
        Ok(())
    }
}

fn parse(number: &[u8]) -> Option<u64> {
    str::from_utf8(number).ok()?.parse().ok()
}

/// The host's name and the process id, for a publisher that has no --name.
pub fn default_name() -> Result<String> {
    default_name_of(std::process::id())
}

pub fn default_name_of(pid: u32) -> Result<String> {
    let host = nix::unistd::gethostname().context("cannot read the host's name; give --name")?;
    let plain = |c: &char| c.is_ascii_alphanumeric() || *c == '-';
    let host: String = host.to_string_lossy().chars().take_while(plain).take(32).collect();
    Ok(format!("{host}-{pid}"))
}

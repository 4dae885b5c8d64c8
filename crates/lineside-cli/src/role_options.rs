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
    /// that the source is alive, `-` that it has gone, `skip N` that it has nothing up to N, and `end` that its run is over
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
        // A default name is never used again, so nothing would read its history or delete it.
        let history_dir = self
            .history
            .clone()
            .or(config.history_dir.clone())
            .filter(|_| default_name().ok().as_deref() != Some(name));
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
            _ = (!self.is_source_gone.get()).then(|| publisher.alive());
            time / 4
        })
    }

    /// A line's number, if this is a member, and the rest of it. There is none if it only told of the source.
    pub fn read<'a>(&self, publisher: &Publisher, line: &Line<'a>) -> Result<Option<(Option<u64>, &'a [u8])>> {
        let bytes = line.bytes;
        if !self.is_member() {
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
                self.obey(publisher, Sign::Alive)?;
                return Ok(Some((Some(number), rest.unwrap_or_default())));
            }
        };
        self.obey(publisher, sign).map(|()| None)
    }

    /// `Alive` is only passed on by [`say_alive`](Self::say_alive), once all the input has been published.
    pub fn obey(&self, publisher: &Publisher, sign: Sign) -> Result<()> {
        self.is_source_gone.set(sign == Sign::Gone);
        match sign {
            Sign::Alive => {}
            Sign::Gone => publisher.source_gone()?,
            Sign::SkipTo(number) => publisher.skip_to(number)?,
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
    let host = nix::unistd::gethostname().context("cannot read the host's name; give --name")?;
    let plain = |c: &char| c.is_ascii_alphanumeric() || *c == '-';
    let host: String = host.to_string_lossy().chars().take_while(plain).take(32).collect();
    Ok(format!("{host}-{}", std::process::id()))
}

//! The options by which `pub` and `put` promise signs of life, or are members of a feed.

use std::cell::Cell;
use std::time::Duration;

use anyhow::{Context, Result};
use lineside::{Config, Publisher, Role};

#[derive(clap::Args)]
pub struct RoleOptions {
    /// Be this member of the feed --name. Each line of input then begins with its number and a space. An empty line says
    /// that the source is alive, and a line of `-` that it has gone
    #[arg(long, value_name = "MEMBER", requires_all = ["name", "alive_within"])]
    member: Option<String>,
    /// Desks take the topic for stale whenever there has been no input for this long, or a member has not caught up
    /// with its input in that time
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    alive_within: Option<Duration>,
    #[arg(skip)]
    is_source_gone: Cell<bool>,
}

impl RoleOptions {
    /// For a publisher of one topic. Unless the settings give a scope, that topic is its scope.
    pub fn open(&self, config: &Config, name: &str, topic: &str) -> Result<Publisher> {
        let scope = if config.scope.is_empty() { vec![topic.to_owned()] } else { config.scope.clone() };
        let config = &Config { scope, ..config.clone() };
        Ok(Publisher::open_as(config, name, Role::new(self.member.as_deref(), self.alive_within)?)?)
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
    pub fn read<'a>(&self, publisher: &Publisher, line: &'a [u8]) -> Result<Option<(Option<u64>, &'a [u8])>> {
        self.is_source_gone.set(self.is_member() && line == b"-");
        match line {
            _ if !self.is_member() => Ok(Some((None, line))),
            _ if lineside_seal::is_blank(line) => Ok(None),
            b"-" => Ok(publisher.source_gone().map(|()| None)?),
            _ => {
                let mut parts = line.splitn(2, |&byte| byte == b' ' || byte == b'\t');
                let number = parts.next().and_then(|it| str::from_utf8(it).ok()?.parse().ok());
                let number = number.context("a member's line must begin with its number and a space")?;
                Ok(Some((Some(number), parts.next().unwrap_or_default())))
            }
        }
    }
}

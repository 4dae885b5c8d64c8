//! `lineside ls`

use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Result, ensure};
use lineside::Config;
use lineside_proto::topic;

use crate::survey::{Surveyor, tables};
use crate::table::{json_lines, show};

#[derive(clap::Args)]
#[command(after_help = "The exit code is 1 if there is nothing to list, or the list is known to be incomplete.

Examples:
  lineside ls
  lineside ls 'signal.north.*'
  lineside ls '>' --json | jq -r .topic")]
pub struct Arguments {
    /// List the topics that match, rather than the publishers
    #[arg(value_name = "PATTERN")]
    patterns: Vec<String>,
    /// How long to measure rates over
    #[arg(long, value_name = "TIME", default_value = "1s", value_parser = humantime::parse_duration)]
    wait: Duration,
    /// Print each as one line of JSON
    #[arg(long)]
    json: bool,
}

pub fn run(config: &Config, arguments: Arguments) -> Result<ExitCode> {
    let Arguments { patterns, wait, json } = arguments;
    patterns.iter().try_for_each(|pattern| topic::check_pattern(pattern))?;
    let mut surveyor = Surveyor::open(config)?;
    surveyor.watch(wait)?;
    surveyor.resolve_doubts()?;
    let mut unlisted = if patterns.is_empty() { Vec::new() } else { surveyor.learn_topics()? };
    let mut survey = surveyor.survey();
    unlisted.extend(survey.unreadable().map(|it| format!("{} (wire format {})", it.name, it.wire_format)));
    ensure!(!survey.publishers.is_empty(), "no publisher was heard on `{}`; `lineside doctor` may say why", config.bus);
    if patterns.is_empty() {
        show(if json { json_lines(&survey.publishers)? } else { tables::roll(&survey).to_string() })?;
    } else {
        survey.topics.retain(|it| patterns.iter().any(|pattern| topic::matches(pattern, &it.topic)));
        ensure!(
            !survey.topics.is_empty() || surveyor.is_full() || !unlisted.is_empty(),
            "no live publisher has a topic that matches"
        );
        show(if json { json_lines(&survey.topics)? } else { tables::topics(&survey.topics).to_string() })?;
        ensure!(!surveyor.is_full(), "the bus has more topics than can be listed, so some are left out");
        ensure!(unlisted.is_empty(), "some topics of {} are left out; try `lineside doctor`", unlisted.join(", "));
    }
    surveyor.ensure_all_are_heard()?;
    Ok(ExitCode::SUCCESS)
}

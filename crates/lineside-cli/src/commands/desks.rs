//! `lineside desks`

use std::collections::BTreeSet;
use std::fs::File;
use std::io::BufReader;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use lineside::Config;
use lineside_proto::DeskName;
use lineside_recording::lines::Lines;

use crate::survey::{DeskState, Surveyor, tables};
use crate::table::{json_lines, show};

/// Longer than any name, with its spaces and a comment.
const LONGEST_LINE: usize = 4096;

#[derive(clap::Args)]
#[command(after_help = "It asks the publishers, so it lists the desks that take a topic of some live publisher. \
The states are those of `lineside top`. The exit code is 1 if an expected desk is missing or has a silent program, or the list may be incomplete.

Examples:
  lineside desks
  lineside desks --expect desks.txt
  lineside desks --json | jq -r .version | sort | uniq -c")]
pub struct Arguments {
    /// A file with one desk_name on each line. Those that are not on the bus are listed as missing
    #[arg(long, value_name = "FILE")]
    expect: Option<PathBuf>,
    /// Print each as one line of JSON
    #[arg(long)]
    json: bool,
}

pub fn run(config: &Config, arguments: Arguments) -> Result<ExitCode> {
    let read = |path: &Path| read_names(path).with_context(|| format!("cannot read {}", path.display()));
    let expected = arguments.expect.as_deref().map(read).transpose()?.unwrap_or_default();
    let mut surveyor = Surveyor::open(config)?;
    let mut unlisted = surveyor.learn_desks()?;
    let mut survey = surveyor.survey();
    unlisted.extend(survey.unreadable().map(|it| format!("{} (wire format {})", it.name, it.wire_format)));
    ensure!(
        survey.publishers.iter().any(|it| it.desks.is_some()) || !unlisted.is_empty(),
        "no publisher answered on `{}`, and only publishers know the desks; `lineside doctor` may say why",
        config.bus
    );
    survey.desks.sort_by(|a, b| (a.name.is_none(), &a.name, a.address).cmp(&(b.name.is_none(), &b.name, b.address)));

    let names = |is_silent| {
        let desks = survey.desks.iter().filter(|it| (it.state == DeskState::Silent) == is_silent);
        BTreeSet::from_iter(desks.filter_map(|it| it.name.clone()))
    };
    // A desk may have several programs. Publishers stop listing a silent one once it has been started again.
    let absent = &expected - &(&names(false) - &names(true));
    let missing = &absent - &names(true);
    if arguments.json {
        let missing =
            Vec::from_iter(missing.iter().map(|name| serde_json::json!({ "name": name, "state": "missing" })));
        show(json_lines(&survey.desks)? + &json_lines(&missing)?)?;
    } else {
        show(tables::all_desks(&survey.desks, &missing))?;
    }
    ensure!(
        unlisted.is_empty(),
        "some desks of {} may be left out; try again, or try `lineside doctor`",
        unlisted.join(", ")
    );
    surveyor.ensure_all_are_heard()?;
    ensure!(absent.is_empty(), "missing or silent: {}", Vec::from_iter(absent).join(", "));
    Ok(ExitCode::SUCCESS)
}

/// Blank lines, and whatever follows a space and `#`, are passed over.
fn read_names(path: &Path) -> Result<BTreeSet<String>> {
    let (mut lines, mut names) = (Lines::new(BufReader::new(File::open(path)?), LONGEST_LINE), BTreeSet::new());
    while let Some(line) = lines.next()? {
        ensure!(line.bytes.len() <= LONGEST_LINE, "line {} is too long", line.number);
        let text = String::from_utf8_lossy(line.bytes);
        let words = Vec::from_iter(text.split_whitespace().take_while(|it| !it.starts_with('#')));
        if words.is_empty() || lineside_seal::is_blank(line.bytes) {
            continue;
        }
        ensure!(
            words.len() == 1 && DeskName::new(words[0]).is_some(),
            "line {} is not a desk_name, which has 1 to 32 ASCII characters and no space",
            line.number
        );
        names.insert(words[0].to_owned());
    }
    ensure!(!names.is_empty(), "it names no desk");
    Ok(names)
}

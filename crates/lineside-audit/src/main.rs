//! `lineside-audit`: exits with 0 if every promise was kept, 1 if one was broken, and 2 if the audit proved too little.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::{env, fs, io, process};

use anyhow::{Result, ensure};
use clap::{Parser, ValueEnum};
use lineside_audit::judge::{Verdict, judge};
use lineside_audit::record::{self, Run, Scene};
use lineside_audit::stage::Case;
use lineside_audit::{clients, stage};
use rand::TryRngCore;

const RUN_FILE: &str = "run.json";

/// Checks the bus's promises from outside, on real processes that fail under load
#[derive(Parser)]
enum Command {
    /// Run every scene, each without a key and then with one, about a minute a run, and then the narrow cases. The records of a run that does not pass are kept
    Run {
        /// Decides the subscriptions, messages and faults. By default, a fresh one
        #[arg(long)]
        seed: Option<u64>,
        /// Make only the run with a key, or only the one without
        #[arg(long)]
        keyed: Option<bool>,
        /// Make only the runs of this scene
        #[arg(long)]
        scene: Option<Scene>,
        /// Make only this case of the narrow scene: uplink, tight, roomy, stop, drawn-1 to drawn-8, long, or calm
        #[arg(long, conflicts_with = "scene")]
        case: Option<String>,
    },
    /// Judge the records that a run kept
    Judge { folder: PathBuf },
    /// Print one of those records
    Show { record: PathBuf },
    #[command(hide = true)]
    Client { orders: String },
}

fn main() -> ExitCode {
    let status = match Command::parse() {
        Command::Run { seed, keyed, scene, case } => audit(seed, keyed, scene, case.as_deref()),
        Command::Judge { folder } => judge_folder(&folder).map(|verdict| report(&verdict)),
        Command::Show { record } => show(&record).map(|()| 0),
        Command::Client { orders } => play(&orders).map(|()| 0),
    };
    ExitCode::from(status.unwrap_or_else(|error| {
        eprintln!("lineside-audit: {error:#}");
        2
    }))
}

fn audit(seed: Option<u64>, keyed: Option<bool>, scene: Option<Scene>, case: Option<&str>) -> Result<u8> {
    let seed = seed.map_or_else(|| rand::rngs::OsRng.try_next_u32().map(u64::from), Ok)?;
    let scenes = scene.or(case.map(|_| Scene::Narrow)).map_or(Scene::value_variants().to_vec(), |scene| vec![scene]);
    let runs = scenes.into_iter().flat_map(|scene| [(scene, false), (scene, true)]);
    let mut parts = Vec::new();
    for (scene, is_keyed) in runs.filter(|&(_, is_keyed)| keyed.is_none_or(|keyed| keyed == is_keyed)) {
        match (scene, case) {
            (Scene::Narrow, _) if is_keyed => {}
            (Scene::Narrow, Some(name)) => parts.push(Part::Case(Case::named(seed, name)?)),
            (Scene::Narrow, None) => parts.extend(Case::family(seed).into_iter().map(Part::Case)),
            _ => parts.push(Part::Scene(scene, is_keyed)),
        }
    }
    ensure!(!parts.is_empty(), "the narrow scenes have no runs with a key");
    if let [part] = &parts[..] {
        return try_out(part, seed);
    }
    // Judging leaves a process large, and a large one is slow to fork the clients of the next run.
    let statuses = parts.iter().map(|part| try_out_apart(part, seed)).collect::<Result<Vec<_>>>()?;
    for (part, &status) in parts.iter().zip(&statuses) {
        println!("{:<10} {}", ["kept", "BROKEN", "NOT PROVEN"][usize::from(status)], part.command(seed));
    }
    Ok(statuses.into_iter().filter(|&status| status != 0).min().unwrap_or(0))
}

/// One run.
enum Part {
    /// With a key or without.
    Scene(Scene, bool),
    Case(Case),
}

impl Part {
    /// Those that make this run alone.
    fn arguments(&self, seed: u64) -> String {
        match self {
            Self::Scene(scene, is_keyed) => {
                let scene = scene.to_possible_value().expect("no scene is hidden");
                format!("run --seed {seed} --keyed {is_keyed} --scene {}", scene.get_name())
            }
            Self::Case(case) => format!("run --seed {seed} --case {}", case.name),
        }
    }

    fn command(&self, seed: u64) -> String {
        let remark = if let Self::Case(case) = self { format!("  # {case}") } else { String::new() };
        format!("lineside-audit {}{remark}", self.arguments(seed))
    }
}

/// Makes and judges one run, and returns its status. Its records are deleted if it passes.
fn try_out(part: &Part, seed: u64) -> Result<u8> {
    lineside_testnet::become_root_in_user_namespace()?;
    println!("{}", part.command(seed));
    let folder = tempfile::Builder::new().prefix("lineside-audit-").tempdir()?;
    let run = match *part {
        Part::Scene(scene, is_keyed) => {
            stage::perform(scene, seed.wrapping_mul(2) + u64::from(is_keyed), is_keyed, folder.path())?
        }
        Part::Case(ref case) => stage::perform_case(case, seed, folder.path())?,
    };
    fs::write(folder.path().join(RUN_FILE), serde_json::to_vec(&run)?)?;
    let status = report(&judge_folder(folder.path())?);
    if status != 0 {
        println!("The records are in {}\n", folder.keep().display());
    }
    Ok(status)
}

/// The same in a fresh process, which ends if this one does. One that gives no verdict has proved nothing.
fn try_out_apart(part: &Part, seed: u64) -> Result<u8> {
    let mut command = process::Command::new(env::current_exe()?);
    let status = lineside_testnet::Process::spawn(command.args(part.arguments(seed).split(' ')), None)?.wait()?;
    Ok(match status.code() {
        Some(code @ (0 | 1)) => code as u8,
        _ => 2,
    })
}

fn judge_folder(folder: &Path) -> Result<Verdict> {
    let run: Run = serde_json::from_slice(&fs::read(folder.join(RUN_FILE))?)?;
    let mut records = HashMap::new();
    for life in &run.lives {
        let bytes = match fs::read(folder.join(&life.record)) {
            // It was killed before it had begun. Had it done anything, the others' records would not add up.
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            bytes => bytes?,
        };
        records.insert(&life.record, bytes);
    }
    Ok(judge(&run, |life| record::parse(&records[&life.record]))?)
}

fn report(verdict: &Verdict) -> u8 {
    print!("{verdict}");
    let (status, conclusion) = match (verdict.broken(), verdict.untested()) {
        (broken, _) if !broken.is_empty() => (1, format!("BROKEN: {broken:?}")),
        (_, untested) if !untested.is_empty() => (2, format!("NOT PROVEN, since this never came up: {untested:?}")),
        _ => (0, "Every promise was kept".into()),
    };
    println!("{conclusion}\n");
    status
}

fn show(record: &Path) -> Result<()> {
    use io::Write;
    let mut output = io::BufWriter::new(io::stdout().lock());
    for line in record::parse(&fs::read(record)?)? {
        writeln!(output, "{:.6} {:?}", line.at as f64 / 1e6, line.fact)?;
    }
    Ok(output.flush()?)
}

fn play(orders: &str) -> Result<()> {
    clients::run(&serde_json::from_str(orders)?)
}

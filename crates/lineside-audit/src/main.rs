//! `lineside-audit`: exits with 0 if every promise was kept, 1 if one was broken, and 2 if the audit proved too little.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::{fs, io};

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
        /// Make only this case of the narrow scene: uplink, tight, roomy, stop, drawn-1 to drawn-8, or calm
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
    lineside_testnet::become_root_in_user_namespace()?;
    let seed = seed.map_or_else(|| rand::rngs::OsRng.try_next_u32().map(u64::from), Ok)?;
    let mut statuses = Vec::new();
    let scenes = scene.or(case.map(|_| Scene::Narrow)).map_or(Scene::value_variants().to_vec(), |scene| vec![scene]);
    let runs = scenes.into_iter().flat_map(|scene| [(scene, false), (scene, true)]);
    for (scene, is_keyed) in runs.filter(|&(_, is_keyed)| keyed.is_none_or(|keyed| keyed == is_keyed)) {
        if scene != Scene::Narrow {
            let name = format!("{scene:?}").to_lowercase();
            let command = format!("lineside-audit run --seed {seed} --keyed {is_keyed} --scene {name}");
            let seed = seed.wrapping_mul(2) + u64::from(is_keyed);
            statuses.push(try_out(command, |folder| stage::perform(scene, seed, is_keyed, folder))?);
        } else if !is_keyed {
            for case in
                case.map_or_else(|| Ok(Case::family(seed)), |name| Case::named(seed, name).map(|one| vec![one]))?
            {
                let command = format!("lineside-audit run --seed {seed} --case {}  # {case}", case.name);
                statuses.push(try_out(command, |folder| stage::perform_case(&case, seed, folder))?);
            }
        }
    }
    ensure!(!statuses.is_empty(), "the narrow scenes have no runs with a key");
    for (command, status) in &statuses {
        println!("{:<10} {command}", ["kept", "BROKEN", "NOT PROVEN"][usize::from(*status)]);
    }
    Ok(statuses.into_iter().map(|(_, status)| status).filter(|&status| status != 0).min().unwrap_or(0))
}

/// Makes and judges one run. Returns the command that repeats it, and its status.
fn try_out(command: String, perform: impl FnOnce(&Path) -> Result<Run>) -> Result<(String, u8)> {
    println!("{command}");
    let folder = tempfile::Builder::new().prefix("lineside-audit-").tempdir()?;
    fs::write(folder.path().join(RUN_FILE), serde_json::to_vec(&perform(folder.path())?)?)?;
    let status = report(&judge_folder(folder.path())?);
    if status != 0 {
        println!("The records are in {}\n", folder.keep().display());
    }
    Ok((command, status))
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

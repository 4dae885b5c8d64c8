//! `lineside-audit`: exits with 0 if every promise was kept, 1 if one was broken, and 2 if the audit proved too little.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::{fs, io};

use anyhow::Result;
use clap::{Parser, ValueEnum};
use lineside_audit::judge::{Verdict, judge};
use lineside_audit::record::{self, Run, Scene};
use lineside_audit::{clients, stage};
use rand::TryRngCore;

const RUN_FILE: &str = "run.json";

/// Checks the bus's promises from outside, on real processes that fail under load
#[derive(Parser)]
enum Command {
    /// Run every scene, each without a key and then with one, about a minute a run. The records of a run that does not pass are kept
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
        Command::Run { seed, keyed, scene } => audit(seed, keyed, scene),
        Command::Judge { folder } => judge_folder(&folder).map(|verdict| report(&verdict)),
        Command::Show { record } => show(&record).map(|()| 0),
        Command::Client { orders } => play(&orders).map(|()| 0),
    };
    ExitCode::from(status.unwrap_or_else(|error| {
        eprintln!("lineside-audit: {error:#}");
        2
    }))
}

fn audit(seed: Option<u64>, keyed: Option<bool>, scene: Option<Scene>) -> Result<u8> {
    lineside_testnet::become_root_in_user_namespace()?;
    let seed = seed.map_or_else(|| rand::rngs::OsRng.try_next_u32().map(u64::from), Ok)?;
    let mut statuses = Vec::new();
    let scenes = scene.map_or(Scene::value_variants().to_vec(), |scene| vec![scene]);
    let runs = scenes.into_iter().flat_map(|scene| [(scene, false), (scene, true)]);
    for (scene, is_keyed) in runs.filter(|&(_, is_keyed)| keyed.is_none_or(|keyed| keyed == is_keyed)) {
        println!("lineside-audit run --seed {seed} --keyed {is_keyed} --scene {}", format!("{scene:?}").to_lowercase());
        let folder = tempfile::Builder::new().prefix("lineside-audit-").tempdir()?;
        let run = stage::perform(scene, seed.wrapping_mul(2) + u64::from(is_keyed), is_keyed, folder.path())?;
        fs::write(folder.path().join(RUN_FILE), serde_json::to_vec(&run)?)?;
        let status = report(&judge_folder(folder.path())?);
        if status != 0 {
            println!("The records are in {}\n", folder.keep().display());
        }
        statuses.push(status);
    }
    Ok(statuses.into_iter().filter(|&status| status != 0).min().unwrap_or(0))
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

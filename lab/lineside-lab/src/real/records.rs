//! What workers leave on disk: one file for each life of each process, replaced whole so that SIGKILL cannot tear it.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Context;
use lineside_check::{PublisherRecord, Run, SubscriberRecord, Usage, is_settled};
use lineside_workload::{Plan, Process};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tempfile::TempDir;

use super::delays::Delays;

#[derive(Serialize, Deserialize)]
pub enum Record {
    Publisher(Box<PublisherRecord>),
    Subscriber(Box<SubscriberRecord>),
}

const EXTENSION: &str = "record";
const DELAYS_EXTENSION: &str = "delays";

/// A directory for one run's records. Unless `TMPDIR` is set it is in memory, so that a busy disk does not show as
/// latency.
pub fn scratch_directory() -> std::io::Result<TempDir> {
    let mut builder = tempfile::Builder::new();
    builder.prefix("lineside-lab-");
    if std::env::var_os("TMPDIR").is_some() {
        return builder.tempdir();
    }
    builder.tempdir_in("/dev/shm").or_else(|_| builder.tempdir())
}

/// Makes the folder for one process's records. If all shared one, a thousand workers would queue for its lock, each
/// behind others that wait for a core, and would neither publish nor poll for seconds.
pub fn make_folder(directory: &Path, plan: &Plan, process: Process) -> std::io::Result<PathBuf> {
    let folder = directory.join(plan.name_of(process));
    fs::create_dir_all(&folder).map(|()| folder)
}

pub fn path(folder: &Path, life: usize) -> PathBuf {
    folder.join(format!("{life}.{EXTENSION}"))
}

pub fn save(path: &Path, record: &Record, usage: &Usage) -> anyhow::Result<()> {
    let draft = path.with_extension("draft");
    fs::write(&draft, postcard::to_stdvec(&(record, usage))?)?;
    fs::rename(&draft, path).with_context(|| format!("saving {}", path.display()))
}

/// Saves a desk's delays beside its record, at the end of the run.
pub fn save_delays(record: &Path, delays: &Delays) -> anyhow::Result<()> {
    let path = record.with_extension(DELAYS_EXTENSION);
    fs::write(&path, postcard::to_stdvec(delays)?).with_context(|| format!("saving {}", path.display()))
}

/// Those of every desk that lived to the end.
pub fn collect_delays(directory: &Path) -> anyhow::Result<Vec<Delays>> {
    read_all(directory, DELAYS_EXTENSION)
}

fn read_all<T: DeserializeOwned>(directory: &Path, extension: &str) -> anyhow::Result<Vec<T>> {
    let list =
        |folder: &Path| fs::read_dir(folder)?.map(|entry| Ok(entry?.path())).collect::<std::io::Result<Vec<_>>>();
    let mut paths = Vec::new();
    for folder in list(directory)?.into_iter().filter(|it| it.is_dir()) {
        paths.extend(list(&folder)?);
    }
    paths.retain(|path| path.extension().is_some_and(|it| it == extension));
    paths.sort();
    let read =
        |path: &PathBuf| postcard::from_bytes(&fs::read(path)?).with_context(|| format!("reading {}", path.display()));
    paths.iter().map(read).collect()
}

/// The newest record of every life so far.
pub fn collect(directory: &Path) -> anyhow::Result<Run> {
    let mut run = Run::default();
    for (record, usage) in read_all(directory, EXTENSION)? {
        match record {
            Record::Publisher(record) => run.publishers.push(*record),
            Record::Subscriber(record) => run.subscribers.push(*record),
        }
        run.usage.push(usage);
    }
    Ok(run)
}

/// Whether every desk has all that it is owed, so that the run may end early.
pub fn all_settled(plan: &Plan, directory: &Path) -> anyhow::Result<bool> {
    let run = collect(directory)?;
    Ok(run.subscribers.iter().all(|record| is_settled(plan, &run.publishers, record)))
}

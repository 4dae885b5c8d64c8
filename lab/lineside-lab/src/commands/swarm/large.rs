//! Large worlds, one after another, each in a process of its own so that its collapse cannot end the batch.

use std::fs::{self, File};
use std::ops::Range;
use std::path::PathBuf;
use std::process::{Command, ExitStatus};
use std::time::{Duration, Instant};

use anyhow::Context;
use lineside_sim::swarm::large;
use lineside_sim::{Limits, Moment};

use super::table::{Row, print_rows};
use crate::commands::sim::MemoryCap;

/// What a world may use on a machine that has more, so that its verdict is the same on each.
const MEMORY_BYTES: u64 = 28 << 30;

/// A world that outlives its time limit by this much is stuck where the simulator cannot stop it.
const GRACE: Duration = Duration::from_secs(180);

#[derive(clap::Args)]
#[group(id = "large_flags")]
pub struct Flags {
    /// Draw feasible worlds of 300 to 1,500 subscribers at real rates. Each takes minutes of 8 cores, and up to 28 GiB
    #[arg(long, conflicts_with = "small_flags")]
    pub large: bool,
    /// Where to keep each world's result, workload and report [default for a batch: target/swarm]
    #[arg(long, value_name = "FOLDER", requires = "large")]
    out: Option<PathBuf>,
    /// Stop a world, as a failure, after this many minutes
    #[arg(long, default_value_t = 60, value_name = "N")]
    world_minutes: u32,
    /// Only draw the worlds, and print their sizes
    #[arg(long, requires = "large")]
    dry_run: bool,
    #[command(flatten)]
    memory: MemoryCap,
}

impl Flags {
    /// Runs the `part` of a `batch` that falls to this machine.
    pub fn search(&self, batch: &Range<u64>, part: Range<u64>, threads: usize) -> anyhow::Result<bool> {
        if self.dry_run {
            println!("{}", Row::SIZE_HEADING);
            part.for_each(|seed| println!("{}", Row::drawn(seed, &large(seed)).size()));
            return Ok(true);
        }
        let out = self.out.clone().unwrap_or_else(|| "target/swarm".into());
        fs::create_dir_all(&out).with_context(|| format!("making {}", out.display()))?;
        let mut rows = Vec::new();
        for seed in part {
            // If the machine dies, this is what remains.
            Row { batch: batch.clone(), ..Row::drawn(seed, &large(seed)) }.save(&out)?;
            let log = |extension| File::create(Row::path(&out, seed).with_extension(extension));
            let mut command = Command::new(std::env::current_exe()?);
            command.args(["swarm", "--large", "--replay", &seed.to_string(), "--threads", &threads.to_string()]);
            command.args(["--world-minutes", &self.world_minutes.to_string(), "--out"]).arg(&out);
            command.args(self.memory.memory_gib.map(|gib| format!("--memory-gib={gib}")));
            // A large world misses the cache at nearly every step, and huge pages make each miss cheaper.
            command
                .env("GLIBC_TUNABLES", std::env::var_os("GLIBC_TUNABLES").unwrap_or("glibc.malloc.hugetlb=1".into()));
            let status = run_within(command.stdout(log("toml")?).stderr(log("txt")?), self.wall() + GRACE)?;

            let mut row = Row { batch: batch.clone(), ..Row::load(&Row::path(&out, seed))? };
            if !matches!(status.code(), Some(0 | 1)) {
                row.failures = [("aborted".to_owned(), format!("its process ended with {status}"))].into();
            }
            row.save(&out)?;
            eprintln!("{seed}: {}", row.verdict());
            rows.push(row);
        }
        Ok(print_rows(&rows))
    }

    /// The workload goes to standard output, and the run's timeline and report to standard error.
    pub fn replay(&self, seed: u64, threads: usize) -> anyhow::Result<bool> {
        let world = large(seed);
        print!("{world}");
        if self.dry_run {
            return Ok(true);
        }
        let most = if self.memory.memory_gib.is_some() { u64::MAX } else { MEMORY_BYTES };
        let memory_bytes = Some(self.memory.bytes().map_or(most, |bytes| bytes.min(most)));
        let (began, mut last) = (Instant::now(), None);
        let (mut report, limit) =
            world.run(threads, Limits { memory_bytes, wall: Some(self.wall()), packets: None }, |now| {
                eprintln!("{}", last.as_ref().map_or_else(Moment::heading, |last| now.since(last).to_string()));
                last = Some(now);
            })?;
        report.wall_s = began.elapsed().as_secs_f64();
        eprintln!("\n{report}");
        if let Some(out) = &self.out {
            fs::create_dir_all(out).with_context(|| format!("making {}", out.display()))?;
            Row::drawn(seed, &world).judged(&report, limit).save(out)?;
        }
        Ok(report.passed())
    }

    fn wall(&self) -> Duration {
        Duration::from_secs(60 * u64::from(self.world_minutes))
    }
}

fn run_within(command: &mut Command, most: Duration) -> anyhow::Result<ExitStatus> {
    let (mut child, began) = (command.spawn()?, Instant::now());
    loop {
        if let Some(status) = child.try_wait()? {
            return Ok(status);
        } else if began.elapsed() > most {
            child.kill()?;
        }
        std::thread::sleep(Duration::from_millis(100));
    }
}

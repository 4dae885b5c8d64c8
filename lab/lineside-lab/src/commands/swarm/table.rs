//! The result of one large world, and the table that the results of many machines merge into.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use lineside_check::{Isolation, Report, Verdict};
use lineside_sim::Limit;
use lineside_sim::swarm::{Class, Size, World};
use serde::{Deserialize, Serialize};

const PREFIX: &str = "world-";

/// The fields are the keys of a world's JSON.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Row {
    pub seed: u64,
    /// The seeds that it was run with, on any machine.
    pub batch: Range<u64>,
    /// Each way in which it failed, with an example. It is stable if there is none.
    pub failures: BTreeMap<String, String>,
    /// Tests that this world gave no chance to make.
    pub unjudged: Vec<String>,
    pub faults: usize,
    pub faults_within_par: usize,
    pub fullest: f64,
    pub fullest_resource: String,
    pub has_ramp: bool,
    pub subscribers: usize,
    /// The most of them that one fault impairs.
    pub most_struck: usize,
    pub publishers: usize,
    pub msgs_per_s: f64,
    /// At the mean subscriber.
    pub intake_per_s: f64,
    pub duration_s: f64,
    /// None if it is infinite, as are the next two.
    pub worst_p999_ms: Option<f64>,
    /// In a new load's first half second, and at any other time.
    pub start_freeze_ms: Option<f64>,
    pub later_freeze_ms: Option<f64>,
    #[serde(default)]
    pub isolation: Option<Isolation>,
    pub wall_s: f64,
    pub peak_gib: f64,
    /// With the flags to run it in its first line.
    pub workload: String,
}

impl Row {
    pub const SIZE_HEADING: &str =
        "| Seed | Subscribers | Struck | Publishers | M msg/s | A desk's, k | Feeds, s | Fullest |";

    /// A world that has not been run.
    pub fn drawn(seed: u64, world: &World) -> Self {
        let plan = world.plan();
        let (physics, size) = (world.physics(&plan), Size::of(&plan));
        Self {
            seed,
            batch: seed..seed.saturating_add(1),
            failures: [("unfinished".to_owned(), "it left no verdict".to_owned())].into(),
            faults: physics.faults.len(),
            fullest: physics.fullest,
            fullest_resource: physics.fullest_resource,
            has_ramp: Class::of(seed).has_ramp,
            subscribers: size.subscribers,
            most_struck: size.most_struck,
            publishers: plan.publishers.len(),
            msgs_per_s: size.rate,
            intake_per_s: size.intake,
            duration_s: plan.workload.duration_s,
            workload: world.to_string(),
            ..Self::default()
        }
    }

    /// To be called by the process that ran it, whose memory it reads.
    pub fn judged(mut self, report: &Report, limit: Option<Limit>) -> Self {
        self.failures.clear();
        let mut fail = |name: String, detail: String| _ = self.failures.entry(name).or_insert(detail);
        match limit {
            Some(Limit::Memory(_)) => fail("out of memory".to_owned(), report.missing.join("; ")),
            Some(_) => fail("out of time".to_owned(), report.missing.join("; ")),
            None => report.missing.iter().for_each(|missing| fail("missing records".to_owned(), missing.clone())),
        }
        report.examples.iter().for_each(|example| fail(format!("broken: {:?}", example.breach), example.to_string()));
        if report.healthy_lost_with_room > 0 {
            fail("HealthyLost".to_owned(), format!("{} messages, on paths with room", report.healthy_lost_with_room));
        }
        report.frozen.iter().for_each(|frozen| fail("HealthyFreeze".to_owned(), frozen.clone()));
        report.unmet.iter().for_each(|unmet| fail("required".to_owned(), unmet.clone()));
        if report.verdict() == Verdict::NotProven {
            fail("nothing arrived".to_owned(), format!("of {} owed", report.owed_pairs));
        }
        if let Some(stability) = &report.stability {
            stability.failures.iter().for_each(|failure| fail(format!("{:?}", failure.rule), failure.detail.clone()));
            (self.faults, self.faults_within_par) = (stability.faults, stability.faults_within_par);
            self.unjudged.clone_from(&stability.unjudged);
        }
        assert_eq!(self.failures.is_empty(), report.passed(), "every way to fail has a name");
        let peak_gib = lineside_sim::peak_memory_bytes().unwrap_or(0) as f64 / f64::from(1 << 30);
        Self {
            worst_p999_ms: report.worst_p999_ms,
            start_freeze_ms: report.start_freeze_ms,
            later_freeze_ms: report.later_freeze_ms,
            isolation: report.isolation.clone(),
            wall_s: report.wall_s,
            peak_gib,
            ..self
        }
    }

    pub fn path(folder: &Path, seed: u64) -> PathBuf {
        folder.join(format!("{PREFIX}{seed}.json"))
    }

    pub fn save(&self, folder: &Path) -> anyhow::Result<()> {
        let path = Self::path(folder, self.seed);
        fs::write(&path, serde_json::to_string_pretty(self)?).with_context(|| format!("writing {}", path.display()))
    }

    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let read = || anyhow::Ok(serde_json::from_str(&fs::read_to_string(path)?)?);
        read().with_context(|| format!("reading {}", path.display()))
    }

    pub fn verdict(&self) -> String {
        if self.failures.is_empty() {
            "stable".to_owned()
        } else {
            Vec::from_iter(self.failures.keys().cloned()).join(", ")
        }
    }

    /// The columns of [`SIZE_HEADING`](Self::SIZE_HEADING).
    pub fn size(&self) -> String {
        let Self { seed, subscribers, most_struck, publishers, duration_s, fullest, fullest_resource, .. } = self;
        let intake = self.intake_per_s / 1e3;
        let (millions, ramp) = (self.msgs_per_s / 1e6, if self.has_ramp { ", ramped" } else { "" });
        format!(
            "| {seed} | {subscribers} | {most_struck} | {publishers} | {millions:.1} | {intake:.0} | {duration_s} | \
             {fullest:.2} {fullest_resource}{ramp} |"
        )
    }
}

/// Prints every result under `folders`, and says whether their batches are whole and stable.
pub fn merge(folders: &[PathBuf]) -> anyhow::Result<bool> {
    let mut rows = Vec::new();
    folders.iter().try_for_each(|folder| gather(folder, &mut rows))?;
    ensure!(!rows.is_empty(), "those folders hold no {PREFIX}*.json");
    rows.sort_by_key(|row| row.seed);
    let is_stable = print_rows(&rows);
    let found: BTreeSet<u64> = rows.iter().map(|row| row.seed).collect();
    let missing: BTreeSet<u64> =
        rows.iter().flat_map(|row| row.batch.clone()).filter(|seed| !found.contains(seed)).collect();
    if !missing.is_empty() {
        println!("INCOMPLETE: there is no result for {missing:?}");
    }
    Ok(is_stable && missing.is_empty())
}

fn gather(folder: &Path, rows: &mut Vec<Row>) -> anyhow::Result<()> {
    for entry in fs::read_dir(folder).with_context(|| format!("reading {}", folder.display()))? {
        let path = entry?.path();
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        if path.is_dir() {
            gather(&path, rows)?;
        } else if name.starts_with(PREFIX) && name.ends_with(".json") {
            rows.push(Row::load(&path)?);
        }
    }
    Ok(())
}

/// Prints each failure as a workload, then the table in Markdown. Says whether all were stable.
pub fn print_rows(rows: &[Row]) -> bool {
    for row in rows.iter().filter(|row| !row.failures.is_empty()) {
        println!("# ---- World {} ----", row.seed);
        row.failures.iter().for_each(|(name, detail)| println!("# {name}: {detail}"));
        println!("{}", row.workload);
    }
    println!(
        "{} Verdict | Within par | Worst p99.9, ms | Start freeze, ms | Later freeze, ms | Isolation | Minutes | GiB |",
        Row::SIZE_HEADING
    );
    println!("{}|", "|---".repeat(16));
    for row in rows {
        let has_run = row.wall_s > 0.0;
        let ms = |ms: Option<f64>| ms.map_or(if has_run { "∞" } else { "-" }.to_owned(), |ms| format!("{ms:.1}"));
        let Row { faults, faults_within_par, peak_gib, .. } = row;
        let (size, verdict, minutes) = (row.size(), row.verdict(), row.wall_s / 60.0);
        let [p999, start, later] = [row.worst_p999_ms, row.start_freeze_ms, row.later_freeze_ms].map(ms);
        let isolation = match row.isolation.as_ref().map(|isolation| isolation.desks_over) {
            None => "-".to_owned(),
            Some(0) => "kept".to_owned(),
            Some(desks) => format!("{desks} over"),
        };
        println!(
            "{size} {verdict} | {faults_within_par} of {faults} | {p999} | {start} | {later} | {isolation} | \
             {minutes:.1} | {peak_gib:.1} |"
        );
    }
    println!();
    for row in rows.iter().filter(|row| !row.unjudged.is_empty()) {
        println!("Not judged in {}: {}", row.seed, row.unjudged.join("; "));
    }
    let stable = rows.iter().filter(|row| row.failures.is_empty()).count();
    let faults: usize = rows.iter().map(|row| row.faults).sum();
    let within_par: usize = rows.iter().map(|row| row.faults_within_par).sum();
    println!("{stable} of {} worlds were stable, and {within_par} of {faults} faults were within par.", rows.len());
    stable == rows.len()
}

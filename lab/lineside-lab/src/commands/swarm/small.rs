//! Small worlds, one to a thread.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use indicatif::{ProgressBar, ProgressStyle};
use lineside_check::Report;
use lineside_sim::swarm::{
    Demands, Failure, World, bystander_trial, harsh, held, narrow, scenario, shrink, site, stability_trial, trial_of,
};

#[derive(clap::Args)]
#[group(id = "small_flags")]
pub struct Flags {
    /// Draw crowds and minorities behind a narrow link, which take seconds each
    #[arg(long)]
    narrow: bool,
    /// Give the narrow worlds a fault that may be hopeless, and demand only that desks without it lose nothing
    #[arg(long, requires = "narrow")]
    family: Option<Family>,
    // This skips a seed's run for stability. The time saved was not measured. Off because it judges less. Turn it on to
    // try many seeds for lost messages. See journal/swarm.md.
    /// Demand only that promises are kept and nothing is lost needlessly, and not stability. It is much quicker
    #[arg(long, conflicts_with = "narrow")]
    promises_only: bool,
    /// Start no more seeds after this many seconds
    #[arg(long, value_name = "S")]
    time_limit: Option<u64>,
    /// Start no more seeds after this many have failed
    #[arg(long, default_value_t = 10, value_name = "N")]
    max_failures: u64,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Family {
    /// Some desks are away for 0.3 to 1.1 windows
    Harsh,
    /// The same, with a hold of little more than a second of the feed
    Held,
    /// The same as harsh, but only the site's own uplink is narrow
    Site,
}

/// What the seeds so far have come to.
#[derive(Default)]
struct Tally {
    started: u64,
    failed: u64,
    /// In the seeds that passed, as are the rest.
    faults: usize,
    faults_within_par: usize,
    deliveries: u64,
    notices: u64,
    /// In milliseconds, with its seed.
    longest_freeze: (f64, u64),
    /// The same in a new load's first half second, at any other time, and behind a link that is narrow throughout.
    freezes_by_kind: [(f64, u64); 3],
    /// The seeds in which isolation was judged, and those in which it was broken.
    isolation_judged: u64,
    isolation_broken: BTreeSet<u64>,
    /// For each of the bus's counters, the seeds in which it moved. It shows which paths the swarm reaches.
    reached: BTreeMap<String, u64>,
}

impl Flags {
    pub fn search(&self, seeds: Range<u64>, threads: usize) -> anyhow::Result<bool> {
        let bar = ProgressBar::new(seeds.end - seeds.start);
        bar.set_style(ProgressStyle::with_template("{human_pos} seeds {wide_bar} {elapsed}, about {eta} to go")?);
        let (began, time_limit) = (Instant::now(), self.time_limit.map_or(Duration::MAX, Duration::from_secs));
        let shared = Mutex::new(Tally::default());
        let tally = || shared.lock().expect("nothing panics under this lock");
        let next_seed = || {
            let mut tally = tally();
            let goes_on = tally.started < seeds.end - seeds.start && tally.failed < self.max_failures;
            (goes_on && began.elapsed() < time_limit).then(|| {
                tally.started += 1;
                seeds.start + tally.started - 1
            })
        };
        let flag = match self.family {
            Some(family) => format!(" --narrow --family {family:?}").to_lowercase(),
            None if self.narrow => " --narrow".to_owned(),
            None if self.promises_only => " --promises-only".to_owned(),
            None => String::new(),
        };
        let work = || {
            while let Some(seed) = next_seed() {
                match self.trial(seed) {
                    Ok(report) => tally().add(seed, report),
                    Err(failure) => {
                        tally().failed += 1;
                        bar.suspend(|| println!("lineside-lab swarm{flag} --replay {seed}  # {failure}"));
                    }
                }
                bar.inc(1);
            }
        };
        std::thread::scope(|scope| {
            for _ in 0..threads {
                scope.spawn(work);
            }
        });
        bar.finish_and_clear();

        let Tally {
            started,
            failed,
            faults,
            faults_within_par,
            deliveries,
            notices,
            longest_freeze: (freeze_ms, seed),
            freezes_by_kind,
            isolation_judged,
            isolation_broken,
            reached,
        } = &*tally();
        println!("Seeds in which each counter moved:");
        for row in reached.iter().collect::<Vec<_>>().chunks(3) {
            println!("{}", row.iter().map(|(name, seeds)| format!("  {name:26}{seeds:>9}")).collect::<String>());
        }
        println!("The longest that a healthy desk waited for a message was {freeze_ms:.0} ms, with seed {seed}.");
        let kinds = ["In a new load's first half second", "At any other time", "With only a narrow link"];
        for (kind, (freeze_ms, seed)) in kinds.iter().zip(freezes_by_kind).filter(|(_, longest)| longest.0 > 0.0) {
            println!("  {kind}: {freeze_ms:.0} ms, with seed {seed}.");
        }
        if *isolation_judged > 0 {
            let (broken, first) = (isolation_broken.len(), Vec::from_iter(isolation_broken.iter().take(10)));
            println!(
                "Isolation was broken in {broken} of the {isolation_judged} passing seeds that tried it: {first:?}"
            );
        }
        if *faults > 0 {
            println!("{faults_within_par} of {faults} faults were within par, in the seeds that passed.");
        }
        let (from, elapsed_s) = (seeds.start, began.elapsed().as_secs_f64());
        println!(
            "{failed} of {started} seeds from {from} failed; the rest had {deliveries} deliveries and {notices} notices ({elapsed_s:.0} s)"
        );
        Ok(*failed == 0)
    }

    pub fn replay(&self, seed: u64) -> bool {
        let outcome = if self.narrow {
            print!("{}", self.narrow_world(seed));
            self.trial(seed)
        } else {
            let text = scenario(seed);
            let text = if self.trial(seed).is_err() { shrink(&text, self.demands()) } else { text };
            let outcome = trial_of(&text, self.demands());
            match &outcome {
                Err(Failure::Unstable(world, _)) => print!("{world}"),
                _ => print!("{text}"),
            }
            outcome
        };
        match &outcome {
            Ok(report) => eprintln!("\n{report}"),
            Err(failure @ (Failure::Judged(report) | Failure::Unstable(_, report))) => {
                eprintln!("\n{report}\nfailed: {failure}");
            }
            Err(failure) => eprintln!("\nfailed: {failure}"),
        }
        outcome.is_ok()
    }

    fn trial(&self, seed: u64) -> Result<Report, Failure> {
        match self.family {
            Some(_) => bystander_trial(&self.narrow_world(seed)),
            None if self.narrow => stability_trial(&self.narrow_world(seed)),
            None => trial_of(&scenario(seed), self.demands()),
        }
    }

    fn narrow_world(&self, seed: u64) -> World {
        match self.family {
            None => narrow(seed),
            Some(Family::Harsh) => harsh(seed),
            Some(Family::Held) => held(seed),
            Some(Family::Site) => site(seed),
        }
    }

    fn demands(&self) -> Demands {
        if self.promises_only { Demands::Promises } else { Demands::Stability }
    }
}

impl Tally {
    fn add(&mut self, seed: u64, report: Report) {
        self.deliveries += report.delivered;
        if let Some(stability) = &report.stability {
            self.faults += stability.faults;
            self.faults_within_par += stability.faults_within_par;
        }
        self.notices += report.notices;
        if let Some(freeze_ms) = report.freeze_ms.filter(|&freeze_ms| freeze_ms > self.longest_freeze.0) {
            self.longest_freeze = (freeze_ms, seed);
        }
        let narrow_ms = report
            .narrow
            .as_ref()
            .and_then(|narrow| narrow.all.freeze_ms.or((narrow.all.healthy_lost > 0).then_some(f64::INFINITY)));
        for (longest, own) in
            self.freezes_by_kind.iter_mut().zip([report.start_freeze_ms, report.later_freeze_ms, narrow_ms])
        {
            *longest = own.filter(|&own| own > longest.0).map_or(*longest, |own| (own, seed));
        }
        if let Some(isolation) = &report.isolation {
            self.isolation_judged += 1;
            self.isolation_broken.extend((!isolation.is_kept()).then_some(seed));
        }
        let mut counters = report.publishers.counters;
        report.desks.counters.into_iter().for_each(|(name, value)| *counters.entry(name).or_default() += value);
        for (name, value) in counters {
            *self.reached.entry(name).or_default() += u64::from(value > 0);
        }
    }
}

//! `lineside-lab soak`: a long, light run on real multicast under random faults, watching memory and descriptors.
//!
//! It is long so as to outlive the switches' IGMP timers (a query every 125 s, a membership forgotten after 260 s).

use std::collections::BTreeMap;
use std::fmt::Write;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;

use lineside_check::judge;
use lineside_workload::{Plan, Scale, Workload};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::multicast;
use crate::options::Output;
use crate::real::progress;
use crate::real::resources::Resources;
use crate::real::worker::Status;

#[derive(clap::Args)]
pub struct Arguments {
    /// How long the feeds run
    #[arg(long, default_value_t = 30, value_parser = clap::value_parser!(u32).range(2..=1440))]
    minutes: u32,
    /// Chooses the faults and the traffic
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Keep the generated workload here, so that `sim` or `run` can repeat it
    #[arg(long, value_name = "FILE")]
    keep_workload: Option<PathBuf>,
    #[command(flatten)]
    output: Output,
}

const PUBLISHERS: u32 = 4;
const DESKS: u32 = 12;
/// The bus's tables vary with the topics held and the epochs remembered.
const CHURN_BYTES: u64 = 64 << 10;
/// The sockets that hold group memberships come and go with subscriptions.
const MORE_DESCRIPTORS_ALLOWED: u64 = 2;

pub fn main(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let text = workload(arguments.minutes * 60, arguments.seed);
    if let Some(path) = &arguments.keep_workload {
        std::fs::write(path, &text)?;
    }
    let mut workload = Workload::parse(&text)?;
    workload.name = "soak".to_owned();
    let plan = Arc::new(Plan::new(&workload, Scale::default()));

    let mut holdings = BTreeMap::new();
    let mut line = progress::Line::new(&plan);
    let (plan, run) = multicast::run(&plan, None, 0, &mut |view| {
        line.show(view);
        if !(0..plan.duration).contains(&view.now) {
            return;
        }
        for (&process, &pid) in &view.pids {
            let Ok(resources) = Resources::of(pid) else { continue };
            let thirds = holdings.entry(process).or_insert([Holdings::UNSEEN; 3]);
            thirds[(view.now * 3 / plan.duration) as usize].add(resources, &view.statuses[&process]);
        }
    })?;
    drop(line);

    let verdict = arguments.output.conclude(&judge(&plan, &run))?;
    println!("In each third of the run, for processes that were never killed:");
    let mut all_flat = true;
    for (&process, &thirds) in holdings.iter().filter(|(process, _)| plan.lives(**process).len() == 1) {
        let flat = is_flat(thirds);
        all_flat &= flat;
        println!(
            "  {:<7} resident KiB {:>5?}  in the bus, least {:>4?} and most {:>4?}  descriptors {:?}  {}",
            plan.name_of(process),
            thirds.map(|third| third.most_resident_bytes >> 10),
            thirds.map(|third| third.least_bus_bytes >> 10),
            thirds.map(|third| third.most_bus_bytes >> 10),
            thirds.map(|third| third.most_descriptors),
            if flat { "flat" } else { "GROWING" },
        );
    }
    Ok(if all_flat { verdict } else { ExitCode::FAILURE })
}

/// What one process held during one third of the run.
#[derive(Clone, Copy)]
struct Holdings {
    /// Without the lab's own record, which grows in every worker.
    most_resident_bytes: u64,
    most_descriptors: u64,
    least_bus_bytes: u64,
    most_bus_bytes: u64,
}

impl Holdings {
    const UNSEEN: Self =
        Self { most_resident_bytes: 0, most_descriptors: 0, least_bus_bytes: u64::MAX, most_bus_bytes: 0 };

    fn add(&mut self, resources: Resources, status: &Status) {
        let resident_bytes = resources.resident_bytes.saturating_sub(status.timeline_bytes as u64);
        let bus_bytes = status.bus_bytes as u64;
        self.most_resident_bytes = self.most_resident_bytes.max(resident_bytes);
        self.most_descriptors = self.most_descriptors.max(resources.descriptors);
        self.least_bus_bytes = self.least_bus_bytes.min(bus_bytes);
        self.most_bus_bytes = self.most_bus_bytes.max(bus_bytes);
    }
}

/// A late fault may make the bus hold more than it ever has, and the allocator then keeps those pages. That is no
/// leak, provided that the bus accounts for it and that what the bus holds between faults has not risen.
fn is_flat([first, middle, last]: [Holdings; 3]) -> bool {
    let with_margin = |bytes: u64| bytes + bytes / 10;
    let new_high = last.most_bus_bytes.saturating_sub(first.most_bus_bytes.max(middle.most_bus_bytes));
    last.most_resident_bytes <= with_margin(middle.most_resident_bytes) + new_high
        && last.least_bus_bytes <= with_margin(middle.least_bus_bytes) + CHURN_BYTES
        && last.most_descriptors <= middle.most_descriptors + MORE_DESCRIPTORS_ALLOWED
}

/// A fault starts every few seconds. Only the upper half of the publishers and desks are ever killed, so that the rest
/// live long enough to show a leak, and desk 0 is left alone, so that only IGMP refreshes its memberships.
fn workload(duration_s: u32, seed: u64) -> String {
    let mut text = format!(
        "seed = {seed}\nduration_s = {duration_s}\n\n\
         [[feed]]\nname = 'feed'\npublishers = {PUBLISHERS}\nracks = [0, 1]\ntopics = 96\nrate = 2000\nzipf = 0.8\n\
         reshuffle_s = 200\n\n\
         [[desks]]\nname = 'desk'\ncount = {DESKS}\nracks = [2, 4]\ntopics = 32\n\n\
         [[fault]]\nkind = 'link'\non = 'desks'\ndir = 'both'\nloss = 0.01\n"
    );
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let mut at_s = 3.0;
    while at_s < f64::from(duration_s) - 30.0 {
        let (desk, feed) = (("desk", 1..DESKS), ("feed", 0..PUBLISHERS));
        let (kind, (on, hosts), longest_s, details) = match random.random_range(0..11) {
            0 => ("pause", desk, 14.0, ""),
            1 => ("pause", feed, 3.0, ""),
            2 => ("crash", ("desk", DESKS / 2..DESKS), 5.0, ""),
            3 => ("crash", ("feed", PUBLISHERS / 2..PUBLISHERS), 5.0, ""),
            4 => ("slow", desk, 14.0, "msgs_per_s = 100"),
            5 => ("link", desk, 14.0, "dir = 'both'\nloss = 1"),
            6 => ("link", desk, 14.0, "dir = 'up'\nloss = 1"),
            7 => ("link", ("racks", 3..5), 5.0, "dir = 'both'\nloss = 1"),
            8 => ("link", feed, 14.0, "dir = 'up'\nloss = 0.03"),
            9 => ("link", desk, 14.0, "gbit = 0.001\nbuffer_kib = 16"),
            _ => ("resubscribe", desk, 0.0, "topics = 8\nmove = 1"),
        };
        let host = random.random_range(hosts);
        let _ = writeln!(text, "\n[[fault]]\nkind = '{kind}'\non = '{on}'\npick = [{host}, {host}]\nat_s = {at_s:.3}");
        if longest_s > 0.0 {
            let _ = writeln!(text, "for_s = {:.3}", random.random_range(0.2..longest_s));
        }
        let _ = writeln!(text, "{details}");
        at_s += random.random_range(1.0..9.0);
    }
    text
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_leak_is_told_from_a_late_backlog() {
        const MIB: u64 = 1 << 20;
        let calm =
            Holdings { most_resident_bytes: 8 * MIB, most_descriptors: 13, least_bus_bytes: MIB, most_bus_bytes: MIB };
        let backlog = Holdings { most_resident_bytes: 12 * MIB, most_bus_bytes: 5 * MIB, ..calm };
        assert!(is_flat([calm, calm, backlog]));
        assert!(!is_flat([calm, calm, Holdings { most_bus_bytes: MIB, ..backlog }]));
        assert!(!is_flat([calm, calm, Holdings { least_bus_bytes: 2 * MIB, ..backlog }]));
        assert!(!is_flat([calm, calm, Holdings { most_descriptors: 16, ..calm }]));
    }
}

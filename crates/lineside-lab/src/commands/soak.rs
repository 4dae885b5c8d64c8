//! `lineside-lab soak`: a long, light run on real multicast under random faults, watching memory and descriptors.
//!
//! It is long so as to outlive the switches' IGMP timers (a query every 125 s, a membership forgotten after 260 s).

use std::collections::BTreeMap;
use std::fmt::Write;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;

use lineside_check::judge;
use lineside_workload::{Nanos, Plan, Process, SECOND, Scale, Workload};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::multicast;
use crate::options::Output;
use crate::real::progress;
use crate::real::resources::Resources;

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
/// Memory is flat if the last third of the run needs no more than the middle third plus this share and these bytes,
/// which allow for the allocator and for the checker's own timeline.
const GROWTH_ALLOWED: (f64, u64) = (0.1, 1 << 20);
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

    let mut peaks = BTreeMap::<Process, [Peak; 3]>::new();
    let (mut line, mut next_sample) = (progress::Line::new(&plan), 0 as Nanos);
    let run = multicast::run(&plan, None, &mut |view| {
        line.show(view);
        if (next_sample..plan.duration).contains(&view.now) {
            next_sample += SECOND;
            for (process, &pid) in &view.pids {
                let Ok(resources) = Resources::of(pid) else { continue };
                let third = (view.now * 3 / plan.duration) as usize;
                peaks.entry(*process).or_default()[third].raise(resources, view.statuses[process].bus_bytes);
            }
        }
    })?;
    drop(line);

    let verdict = arguments.output.conclude(&judge(&plan, &run))?;
    println!("Peaks in each third of the run, for processes that were never killed:");
    let mut all_flat = true;
    for (&process, thirds) in peaks.iter().filter(|(process, _)| plan.lives(**process).len() == 1) {
        let flat = is_flat(thirds[1], thirds[2]);
        all_flat &= flat;
        println!(
            "  {:<8} resident KiB {:>6?}  the bus's KiB {:>5?}  descriptors {:>2?}  {}",
            plan.name_of(process),
            thirds.map(|peak| peak.resident_bytes >> 10),
            thirds.map(|peak| peak.bus_bytes >> 10),
            thirds.map(|peak| peak.descriptors),
            if flat { "flat" } else { "GROWING" },
        );
    }
    Ok(if all_flat { verdict } else { ExitCode::FAILURE })
}

#[derive(Clone, Copy, Default)]
struct Peak {
    resident_bytes: u64,
    bus_bytes: usize,
    descriptors: u64,
}

impl Peak {
    fn raise(&mut self, resources: Resources, bus_bytes: usize) {
        self.resident_bytes = self.resident_bytes.max(resources.resident_bytes);
        self.descriptors = self.descriptors.max(resources.descriptors);
        self.bus_bytes = self.bus_bytes.max(bus_bytes);
    }
}

fn is_flat(earlier: Peak, later: Peak) -> bool {
    let (share, bytes) = GROWTH_ALLOWED;
    later.resident_bytes <= (earlier.resident_bytes as f64 * (1.0 + share)) as u64 + bytes
        && later.descriptors <= earlier.descriptors + MORE_DESCRIPTORS_ALLOWED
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

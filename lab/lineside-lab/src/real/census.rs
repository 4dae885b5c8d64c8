//! With `LAB_CENSUS=1`: what each process sends, reads and uses in each second, and how busy the cores are.

use std::fmt::Write;
use std::path::Path;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering::Relaxed};

use lineside_workload::{Nanos, SECOND, START};
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;

use super::RunClock;

pub static IS_ON: LazyLock<bool> = LazyLock::new(|| std::env::var_os("LAB_CENSUS").is_some());

const SECONDS: usize = 64;
/// Kinds of packet that are read come first, and then those that are sent.
pub const SENT: usize = 64;
pub const JOINS: usize = 128;
pub const LEAVES: usize = 129;
pub const REMINDERS: usize = 130;
pub const BEHIND: usize = 131;
pub const MESSAGES: usize = 132;
pub const OLD_MESSAGES: usize = 133;
pub const BYTES: usize = 134;
/// These three are readings at the start of a second.
const CPU_US: usize = 135;
const SLEEPS: usize = 136;
const GROUPS: usize = 137;
pub const WAITED: usize = 138;
pub const SHADOW_LEAVES: usize = 139;
pub const STEP_OUTS: usize = 140;
pub const CONGESTED: usize = 141;
pub const DELAY: usize = 142;
pub const EMPTY: usize = 143;
const JOIN_US: usize = 144;
const FAULTS: usize = 145;
const COLUMNS: usize = 162;

static COUNTS: [[AtomicU64; COLUMNS]; SECONDS] = [const { [const { AtomicU64::new(0) }; COLUMNS] }; SECONDS];
static READ_FOR: AtomicI64 = AtomicI64::new(0);

const KINDS: [(usize, &str); 20] = [
    (1, "data"), (2, "resend"), (3, "probe"), (4, "parity"), (5, "nak"), (16, "beat"), (17, "hello"), (18, "welcome"),
    (19, "lookup"), (20, "catalog"), (21, "locate"), (22, "located"), (24, "knock"), (25, "greeting"), (31, "beacon"),
    (23, "digest"), (29, "recall"), (30, "ends"), (32, "fetch"), (33, "replay"),
];

fn second(now: Nanos) -> usize {
    (((now - START) / SECOND).max(0) as usize).min(SECONDS - 1)
}

pub fn add(now: Nanos, column: usize, count: u64) {
    COUNTS[second(now)][column].fetch_add(count, Relaxed);
}

pub fn packet(now: Nanos, offset: usize, bytes: &[u8]) {
    use lineside_proto::wire::{Body, Packet};
    if offset == SENT {
        match Packet::parse(bytes).map(|it| it.body) {
            Ok(Body::Fetch(it)) => { add(now, CONGESTED, it.is_congested.into()); add(now, EMPTY, it.wants.as_bytes().is_empty().into()) }
            Ok(Body::Heartbeat(it)) => add(now, DELAY, it.request_delay.as_millis() as u64),
            _ => {}
        }
    }
    add(now, offset + usize::from(bytes.get(2).map_or(0, |kind| kind & 63)), 1);
}

pub fn sample(now: Nanos, groups: impl FnOnce() -> u64) {
    let this = second(now);
    let before = READ_FOR.fetch_max(this as i64, Relaxed) as usize;
    if this > before && *IS_ON {
        let (usage, groups) = (getrusage(UsageWho::RUSAGE_SELF).unwrap(), groups());
        if before < 3 && this >= 3 {
            for task in std::fs::read_dir("/proc/self/task").unwrap().flatten() {
                let read = |name| std::fs::read_to_string(task.path().join(name)).unwrap_or_default();
                if read("comm").starts_with("lineside-join") {
                    COUNTS[0][JOIN_US].store(read("schedstat").split(' ').next().unwrap().parse::<u64>().unwrap_or(0) / 1000, Relaxed);
                }
            }
        }
        for row in &COUNTS[before + 1..=this] {
            row[CPU_US].store((usage.user_time() + usage.system_time()).num_microseconds() as u64, Relaxed);
            row[SLEEPS].store(usage.voluntary_context_switches() as u64, Relaxed);
            (0..16).for_each(|it| row[146 + it].store(lineside_proto::trial::COUNTS[it].load(Relaxed), Relaxed));
            row[GROUPS].store(groups, Relaxed);
        }
    }
}

pub fn save(record: &Path, is_desk: bool) {
    if *IS_ON {
        COUNTS[0][FAULTS].store(getrusage(UsageWho::RUSAGE_SELF).unwrap().minor_page_faults() as u64, Relaxed);
        let bytes = Vec::from_iter(COUNTS.iter().flatten().flat_map(|it| it.load(Relaxed).to_le_bytes()));
        _ = std::fs::write(format!("{}.{}", record.parent().unwrap().display(), if is_desk { "desk" } else { "feed" }), bytes);
    }
}

/// For each second, the ticks of our cores: user, system, interrupts, idle and stolen.
pub fn watch_cores(clock: RunClock, seconds: usize) -> std::thread::JoinHandle<Vec<[f64; 5]>> {
    let allowed = nix::sched::sched_getaffinity(nix::unistd::Pid::from_raw(0)).unwrap();
    std::thread::spawn(move || {
        let read = |index: usize| {
            clock.sleep_until(START + index as Nanos * SECOND);
            let (text, mut sum) = (std::fs::read_to_string("/proc/stat").unwrap(), [0.0; 5]);
            for line in text.lines() {
                let mut words = line.split(' ');
                let cpu = words.next().and_then(|it| it.strip_prefix("cpu")?.parse().ok());
                if cpu.is_some_and(|cpu| allowed.is_set(cpu) == Ok(true)) {
                    let it = Vec::from_iter(words.map(|it| it.parse::<f64>().unwrap() / 100.0));
                    let parts = [it[0] + it[1], it[2], it[5] + it[6], it[3] + it[4], it[7]];
                    sum.iter_mut().zip(parts).for_each(|(sum, part)| *sum += part);
                }
            }
            sum[4] = std::fs::read_to_string("/proc/net/softnet_stat").unwrap().lines().map(|it| u64::from_str_radix(it.split(' ').nth(1).unwrap(), 16).unwrap() as f64 / 1e3).sum();
            (clock.now() as f64 / 1e9, sum)
        };
        let readings = Vec::from_iter((0..=seconds).map(read));
        let rate = |it: &[(f64, [f64; 5])]| std::array::from_fn(|n| (it[1].1[n] - it[0].1[n]) / (it[1].0 - it[0].0));
        readings.windows(2).map(rate).collect()
    })
}

pub fn report(directory: &Path, cores: &[[f64; 5]]) -> String {
    let mean = |role: &str| {
        let (mut sum, mut count) = (vec![[0.0; COLUMNS]; SECONDS], 0.0);
        for entry in std::fs::read_dir(directory).unwrap().flatten() {
            if entry.path().extension().is_some_and(|it| it == role) {
                let bytes = std::fs::read(entry.path()).unwrap();
                let values = bytes.chunks(8).map(|it| u64::from_le_bytes(it.try_into().unwrap()) as f64);
                sum.iter_mut().flatten().zip(values).for_each(|(sum, value)| *sum += value);
                count += 1.0;
            }
        }
        sum.iter_mut().flatten().for_each(|it| *it /= count);
        for index in 0..SECONDS - 1 {
            [CPU_US, SLEEPS, GROUPS].into_iter().chain(146..162).for_each(|column| {
                sum[index][column] = sum[index + 1][column] - if column == GROUPS { 0.0 } else { sum[index][column] }
            });
        }
        sum
    };
    let (desk, feed, mut text) = (mean("desk"), mean("feed"), String::new());
    let total = |row: &[f64; COLUMNS], from: usize| row[from..from + 64].iter().sum::<f64>();
    let cpus = std::thread::available_parallelism().unwrap().get() as f64;
    text += "s usr sys irq idl|desk ms wait in out nak fet/cong/empty hel join leave/shad/cure/rem msg old|pub ms wait adv in out\n";
    for (index, [user, system, irq, idle, drops]) in cores.iter().enumerate().filter(|it| [1, 2, 3, 4, 6, 9].contains(&it.0)) {
        let (d, f) = (&desk[index], &feed[index]);
        _ = writeln!(
            text,
            "{} {user:.0} {system:.0} {irq:.0} {idle:.0} d{drops:.0}|{:.0} {:.0} {:.0} {:.0} {:.0} {:.0}/{:.0}/{:.0} {:.0} {:.0} {:.0}/{:.0}/{:.0}/{:.0} {:.0} {:.0}|{:.0} {:.0} {:.0} {:.0} {:.0} {:.0}/{:.0}",
            index as i64 - 1, d[CPU_US] / 1e3, d[WAITED] / 1e3 / total(d, 0), total(d, 0), total(d, SENT), d[SENT + 5], d[SENT + 32], d[CONGESTED], d[EMPTY], d[SENT + 17], d[JOINS], d[LEAVES], d[SHADOW_LEAVES], d[STEP_OUTS], d[REMINDERS],
            d[MESSAGES], d[OLD_MESSAGES], f[CPU_US] / 1e3, f[WAITED] / 1e3 / total(f, 0), f[DELAY] / f[SENT + 16], total(f, 0), total(f, SENT), f[SENT + 1], f[MESSAGES],
        );
    }
    _ = writeln!(text, "joiner {:.1}ms faults {:.0} held {:.0} {:.0} {:.0} {:.0}", desk[0][JOIN_US] / 1e3, desk[0][FAULTS], desk[0][GROUPS], desk[1][GROUPS], desk[2][GROUPS], desk[3][GROUPS]);
    _ = writeln!(text, "then {:.0} {:.0} {:.0}", desk[4][GROUPS], desk[6][GROUPS], desk[9][GROUPS]);
    let steady = cores.len() / 2..cores.len() - 1;
    for (phase, range, divisor) in [("START(4s)", 0..5, 1.0), ("STEADY/s", steady.clone(), steady.len() as f64)] {
        let busy = range.clone().map(|it| cpus - cores[it][3]).sum::<f64>() / range.len() as f64;
        _ = writeln!(text, "{phase}: {busy:.1} cores");
        for (role, rows) in [("desk", &desk), ("feed", &feed)] {
            let of = |column: usize| rows[range.clone()].iter().map(|row| row[column]).sum::<f64>() / divisor;
            _ = writeln!(
                text,
                "{role} {:.1}ms {:.0}wk",
                of(CPU_US) / 1e3, of(SLEEPS),
            );
            {
                text += " work";
                (0..16).filter(|it| of(146 + it) >= if *it == 9 { 0.005 } else { 0.5 }).for_each(|it| _ = write!(text, " {} {:.*}", if role == "desk" { lineside_proto::trial::NAMES[it] } else { ["pubs", "heard", "mapms", "holdms", "list", "shad", "unset", "asked", "tell", "save", "delay", "page2", "hurry", "all", "", ""][it] }, if it == 9 { 2 } else { 0 }, of(146 + it)));
                text += "\n";
            }
            for (way, offset) in [("in", 0), ("out", SENT)].into_iter().skip(usize::from(role == "feed")) {
                _ = write!(text, " {way} {:.0}:", (0..64).map(|kind| of(offset + kind)).sum::<f64>());
                for (kind, name) in KINDS.into_iter().filter(|it| of(offset + it.0) >= 0.5) {
                    _ = write!(text, " {name} {:.0}", of(offset + kind));
                }
                text += "\n";
            }
        }
    }
    text
}

//! Two members and four callers on a lossy network, of which one after another is killed, paused or cut off.

use std::fs::{File, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use lineside_calls::check::{Entry, Outcome, check};
use lineside_testnet::{Direction, Link, Network, Process, mortal};

use crate::roles::now;

const MEMBERS: [&str; 2] = ["a", "b"];
const HOSTS: usize = 6;
/// The caller on this host has `peers`, and no multicast.
const REMOTE: usize = 5;
const LOSS: f64 = 0.02;
const LONGEST_RECOVERY: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Arguments {
    /// Chooses the faults
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// How many faults, of which there are about two a second
    #[arg(long, default_value_t = 60)]
    faults: u32,
    /// Use a bus key
    #[arg(long)]
    key: bool,
    /// Use two LANs, which a cut takes singly or together
    #[arg(long)]
    two_lans: bool,
}

struct Scene<'a> {
    arguments: &'a Arguments,
    lans: Vec<Network>,
    directory: &'a Path,
    lives: u64,
}

impl Scene<'_> {
    fn start(&mut self, host: usize) -> Result<Process> {
        self.lives += 1;
        let mut command = mortal(std::env::current_exe()?);
        match MEMBERS.get(host) {
            Some(member) => command.args(["serve", member]),
            None => command.args(["call", &self.lives.to_string()]),
        };
        command.env("LINESIDE_CONFIG", "/dev/null");
        command.envs(self.arguments.key.then(|| ("LINESIDE_KEY_FILE", self.directory.join("key"))));
        command.envs(self.arguments.two_lans.then_some(("LINESIDE_INTERFACES", "eth0,eth1")));
        let peers = self.lans.iter().flat_map(|lan| [0, 1].map(|it| lan.host(it).address().to_string()));
        command.envs((host == REMOTE).then(|| ("LINESIDE_PEERS", Vec::from_iter(peers).join(","))));
        command.stdout(File::create(self.directory.join(format!("{}.jsonl", self.lives)))?);
        Ok(self.lans[0].host(host).spawn(&mut command)?)
    }

    /// A line that is cut short was being written, so what it tells of had yet to be done.
    fn record(&self) -> Result<Vec<Entry>> {
        let mut record = Vec::new();
        for life in 1..=self.lives {
            let text = std::fs::read_to_string(self.directory.join(format!("{life}.jsonl")))?;
            for line in text.split_inclusive('\n').filter(|it| it.ends_with('\n')) {
                record.push(serde_json::from_str(line)?);
            }
        }
        Ok(record)
    }

    /// How many callers have had a reply since this time.
    fn count_served(&self, since: u64) -> Result<usize> {
        let callers = self.record()?.into_iter().filter_map(|entry| match entry {
            Entry::Answered { id, at, outcome: Outcome::Reply { .. } } if at > since => Some(id >> 40),
            _ => None,
        });
        Ok(std::collections::HashSet::<u64>::from_iter(callers).len())
    }
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let (directory, mut lans) = (tempfile::tempdir()?, vec![Network::with_hosts(HOSTS)?]);
    lans.extend(arguments.two_lans.then(|| lans[0].second_lan()).transpose()?);
    for lan in &lans {
        lan.set_loss_everywhere(LOSS)?;
        lan.set_filter(Link::Host(REMOTE), Direction::Down, None, false)?;
    }
    std::fs::write(directory.path().join("key"), &*lineside_seal::Keyring::generate().to_secret_text())?;
    std::fs::set_permissions(directory.path().join("key"), Permissions::from_mode(0o600))?;
    let mut scene = Scene { arguments, lans, directory: directory.path(), lives: 0 };
    let mut processes = (0..HOSTS).map(|host| scene.start(host)).collect::<Result<Vec<_>>>()?;
    let mut rng = fastrand::Rng::with_seed(arguments.seed);
    for _ in 0..arguments.faults {
        std::thread::sleep(Duration::from_millis(rng.u64(..500)));
        let host = if rng.bool() { rng.usize(..MEMBERS.len()) } else { rng.usize(..HOSTS) };
        let (length, process) = (Duration::from_millis(rng.u64(5..40) << rng.u8(..6)), &mut processes[host]);
        ensure!(process.try_wait()?.is_none(), "the process on host {host} has ended by itself");
        match rng.u8(..3) {
            0 => {
                process.crash()?;
                std::thread::sleep(length);
                *process = scene.start(host)?;
            }
            1 => {
                process.pause()?;
                std::thread::sleep(length);
                process.resume()?;
            }
            _ => {
                let (lans, ways) = (&scene.lans[rng.usize(..scene.lans.len())..], [Direction::Up, Direction::Down]);
                let ways = [&ways[..1], &ways[1..], &ways][rng.usize(..3)];
                let set = |loss| {
                    let losses = Vec::from_iter(ways.iter().map(|&way| (Link::Host(host), way, loss)));
                    lans.iter().try_for_each(|lan| lan.set_losses(&losses))
                };
                set(1.0)?;
                std::thread::sleep(length);
                set(LOSS)?;
            }
        }
    }
    let (calm_at, began) = (now(), Instant::now());
    while scene.count_served(calm_at)? < HOSTS - MEMBERS.len() {
        ensure!(began.elapsed() < LONGEST_RECOVERY, "a caller gets no replies, though the faults are over");
        std::thread::sleep(Duration::from_millis(200));
    }
    drop(processes);
    let verdict = check(&scene.record()?);
    println!("{:?}", verdict.answers);
    ensure!(!verdict.answers.contains_key("ambiguous"), "a dead member was taken for its successor's rival");
    ensure!(
        verdict.violations.is_empty(),
        "{:?}; the records are in {}",
        verdict.violations,
        directory.keep().display()
    );
    Ok(())
}

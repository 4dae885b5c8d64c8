//! Starts the workers, and pauses, kills and replaces them as the workload says.

use std::collections::BTreeMap;
use std::io::{self, BufRead, BufReader, PipeReader, PipeWriter, Write};
use std::ops::ControlFlow;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use lineside_check::Run;
use lineside_testnet::Namespace;
use lineside_workload::{Effect, MILLISECOND, Nanos, Plan, Process, START, Span, Target};
use signal_hook::consts::{SIGINT, SIGTERM};

use super::worker::{Orders, Status};
use super::{Attachment, RunClock, records};

/// Which workers to start, and where.
pub struct Setup {
    /// Indices into the plan's hosts.
    pub hosts: Vec<usize>,
    pub attachment: Attachment,
    /// For the records.
    pub directory: PathBuf,
    /// Entries of the workload's `[[fault]]` list that someone else will inflict.
    pub left_to_others: Vec<usize>,
    pub namespace_of: Box<dyn Fn(usize) -> Option<Namespace>>,
    /// Variables for the workers, besides our own.
    pub environment: Vec<(String, String)>,
    /// How long the run may go on after the plan's end.
    pub extension: Nanos,
}

/// A run as it looks just now.
pub struct View<'a> {
    pub now: Nanos,
    /// The latest word from each process.
    pub statuses: &'a BTreeMap<Process, Status>,
    pub pids: BTreeMap<Process, u32>,
}

/// The workers of one machine. Dropping it kills them.
pub struct Crew {
    plan: Arc<Plan>,
    setup: Setup,
    members: BTreeMap<Process, Member>,
    statuses: BTreeMap<Process, Status>,
    status_pipe: PipeWriter,
    news: mpsc::Receiver<(Process, Status)>,
    interrupted: Arc<AtomicBool>,
}

struct Member {
    child: lineside_testnet::Process,
    is_paused: bool,
}

const WATCH_EVERY: Nanos = 250 * MILLISECOND;
/// How long workers may take to get ready, or to stop, before they are held to be stuck.
const PATIENCE: Duration = Duration::from_secs(120);

impl Crew {
    /// Returns when every worker is ready to start.
    pub fn hire(plan: Arc<Plan>, setup: Setup) -> anyhow::Result<Self> {
        let interrupted = Arc::new(AtomicBool::new(false));
        for signal in [SIGINT, SIGTERM] {
            signal_hook::flag::register(signal, interrupted.clone())?;
        }
        let (reader, status_pipe) = io::pipe()?;
        let (members, statuses, news) = (BTreeMap::new(), BTreeMap::new(), listen(reader));
        let mut crew = Self { plan: plan.clone(), setup, members, statuses, status_pipe, news, interrupted };
        for host in crew.setup.hosts.clone() {
            for &process in &plan.hosts[host].processes {
                crew.spawn(process, 0)?;
            }
        }
        let give_up = Instant::now() + PATIENCE;
        while crew.statuses.len() < crew.members.len() {
            ensure!(Instant::now() < give_up, "the workers did not get ready");
            thread::sleep(Duration::from_millis(10));
            crew.check_on_workers()?;
        }
        Ok(crew)
    }

    /// Runs until the plan ends or `watch` says so, and returns the records.
    pub fn run(
        mut self,
        clock: RunClock,
        watch: &mut dyn FnMut(&View) -> anyhow::Result<ControlFlow<()>>,
    ) -> anyhow::Result<Run> {
        // A worker that had to wait for this process to read its status would stop publishing, or polling.
        rustix::io::ioctl_fionbio(&self.status_pipe, true)?;
        let began = clock.now();
        self.members.values_mut().try_for_each(|member| member.start(clock))?;
        let mut moments = self.moments().into_iter().filter(|moment| moment.at > began).peekable();
        let mut deaths = Vec::new();
        let mut next_watch = began;
        loop {
            while let Some(Moment { at, process, kills }) = moments.next_if(|moment| moment.at <= clock.now()) {
                if let Some(life) = kills {
                    self.members.remove(&process).map_or(Ok(()), Member::kill)?;
                    deaths.push((process, life, clock.now()));
                    // The successor gets ready at once, and opens the bus when its life begins.
                    if life + 1 < self.plan.lives(process).len() {
                        self.spawn(process, life + 1)?.start(clock)?;
                    }
                }
                let paused = self.pauses().any(|(target, span)| target == process && span.contains(at));
                self.members.get_mut(&process).map_or(Ok(()), |member| member.set_paused(paused))?;
            }
            let now = clock.now();
            if now >= next_watch {
                next_watch = now + WATCH_EVERY;
                self.check_on_workers()?;
                let pids = self.members.iter().map(|(&process, member)| (process, member.child.id())).collect();
                if now >= self.plan.end + self.setup.extension
                    || watch(&View { now, statuses: &self.statuses, pids })?.is_break()
                {
                    break;
                }
            }
            clock.sleep_until(moments.peek().map_or(next_watch, |moment| moment.at.min(next_watch)));
        }

        let ended = clock.now();
        // Desks go first, so that none of them is left wanting a publisher.
        self.dismiss(|process| matches!(process, Process::Subscriber(_)))?;
        self.dismiss(|_| true)?;
        let mut run = Run { ended, ..records::collect(&self.setup.directory)? };
        for record in &mut run.publishers {
            let this_life = (Process::Publisher(record.publisher), usize::from(record.life));
            record.ended = deaths.iter().find(|death| (death.0, death.1) == this_life).map(|death| death.2);
        }
        Ok(run)
    }

    fn spawn(&mut self, process: Process, life: usize) -> anyhow::Result<&mut Member> {
        let orders = Orders {
            workload: self.plan.workload.text.clone(),
            scale: self.plan.scale,
            process,
            life,
            attachment: self.setup.attachment.clone(),
            directory: self.setup.directory.clone(),
            end: self.plan.end + self.setup.extension,
        };
        // This path names our own program even if a rebuild has replaced the file during a long run.
        let mut command = Command::new("/proc/self/exe");
        std::os::unix::process::CommandExt::arg0(&mut command, "lineside-lab");
        command.arg("worker").stdin(Stdio::piped()).stdout(self.status_pipe.try_clone()?);
        command.envs(self.setup.environment.iter().cloned());
        let namespace = (self.setup.namespace_of)(self.plan.host_of(process));
        let child = lineside_testnet::Process::spawn(&mut command, namespace).context("starting a worker")?;
        let mut member = Member { child, is_paused: false };
        member.tell(&serde_json::to_string(&orders)?)?;
        Ok(self.members.entry(process).insert_entry(member).into_mut())
    }

    /// The faults of this kind that are ours to inflict.
    fn faults(&self, is_wanted: fn(&Effect) -> bool) -> impl Iterator<Item = (Process, Span)> {
        let ours = self.plan.faults.iter().filter(|fault| !self.setup.left_to_others.contains(&fault.entry));
        ours.filter_map(move |fault| match fault.target {
            Target::Process(process) if is_wanted(&fault.effect) => Some((process, fault.span)),
            _ => None,
        })
    }

    fn pauses(&self) -> impl Iterator<Item = (Process, Span)> {
        self.faults(|effect| matches!(effect, Effect::Pause))
    }

    fn moments(&self) -> Vec<Moment> {
        let pauses = self.pauses().flat_map(|(process, span)| {
            [span.from.max(START), span.until].map(|at| Moment { at, process, kills: None })
        });
        let crashes = self.faults(|effect| matches!(effect, Effect::Crash)).filter_map(|(process, span)| {
            let life = self.plan.lives(process).iter().position(|life| life.until == span.from)?;
            Some(Moment { at: span.from, process, kills: Some(life) })
        });
        let mut moments: Vec<_> =
            pauses.chain(crashes).filter(|moment| self.members.contains_key(&moment.process)).collect();
        moments.sort();
        moments.dedup();
        moments
    }

    /// A worker that fails by itself ends the run: that is a bug, not a fault.
    fn check_on_workers(&mut self) -> anyhow::Result<()> {
        self.statuses.extend(self.news.try_iter());
        let mut failure = None;
        for (&process, member) in &mut self.members {
            failure = failure.or(member.child.try_wait()?.filter(|exit| !exit.success()).map(|exit| (process, exit)));
        }
        // Ctrl-C reaches the workers too, so look for it last.
        ensure!(!self.interrupted.load(Ordering::Relaxed), "interrupted");
        if let Some((process, exit)) = failure {
            bail!("{} died ({exit})", self.plan.name_of(process));
        }
        Ok(())
    }

    /// Has these workers save their records and exit.
    fn dismiss(&mut self, chosen: fn(Process) -> bool) -> anyhow::Result<()> {
        let mut leaving: Vec<_> = self.members.extract_if(.., |&process, _| chosen(process)).collect();
        for (_, member) in &mut leaving {
            if member.child.try_wait()?.is_none() {
                member.set_paused(false)?;
                member.child.terminate()?;
            }
        }
        let give_up = Instant::now() + PATIENCE;
        for (process, member) in &mut leaving {
            let name = self.plan.name_of(*process);
            while member.child.try_wait()?.is_none() {
                ensure!(Instant::now() < give_up, "{name} did not stop");
                thread::sleep(Duration::from_millis(5));
            }
            let exit = member.child.wait()?;
            ensure!(exit.success(), "{name} failed ({exit})");
        }
        Ok(())
    }
}

/// A time at which a process may have to be paused or resumed, or at which one of its lives ends.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Moment {
    at: Nanos,
    process: Process,
    kills: Option<usize>,
}

impl Member {
    fn tell(&mut self, line: &str) -> io::Result<()> {
        self.child.stdin.as_mut().expect("open until the start").write_all(format!("{line}\n").as_bytes())
    }

    fn start(&mut self, clock: RunClock) -> io::Result<()> {
        self.tell(&clock.origin_ns.to_string())?;
        self.child.stdin = None;
        Ok(())
    }

    /// The kernel can take seconds to close a dead process's groups. Waiting would misdate the death and delay all else.
    fn kill(mut self) -> io::Result<()> {
        self.child.kill()?;
        thread::spawn(move || drop(self));
        Ok(())
    }

    fn set_paused(&mut self, paused: bool) -> io::Result<()> {
        match (std::mem::replace(&mut self.is_paused, paused), paused) {
            (false, true) => self.child.pause(),
            (true, false) => self.child.resume(),
            _ => Ok(()),
        }
    }
}

/// Keeps the workers' pipe empty.
fn listen(pipe: PipeReader) -> mpsc::Receiver<(Process, Status)> {
    let (sender, news) = mpsc::channel();
    thread::spawn(move || {
        let lines = BufReader::new(pipe).lines().map_while(Result::ok);
        lines.flat_map(|line| serde_json::from_str(&line)).try_for_each(|status| sender.send(status))
    });
    news
}

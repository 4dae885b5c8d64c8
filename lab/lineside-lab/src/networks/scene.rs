//! One workload on hosts that somebody else has wired, with a script running beside it.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::process::{Command, Stdio};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;

use anyhow::Context;
use lineside::counter_page::{self, Reading};
use lineside_check::{Report, judge};
use lineside_testnet::Namespace;
use lineside_workload::{Plan, Process, Scale, Workload, nanos, seconds};

use super::Bench;
use crate::real::{Attachment, Crew, RunClock, Setup, View, records};

/// A desk is on multicast while it is handed messages for this long, with none fetched or copied for it.
const STEADY_S: f64 = 1.0;

pub struct Scene {
    pub plan: Arc<Plan>,
    /// The bus's, such as `ttl` and `3`.
    settings: Vec<(&'static str, String)>,
    /// Each process's counters, a few times a second.
    samples: Mutex<BTreeMap<Process, Vec<(f64, Reading)>>>,
}

/// What a script has at hand.
pub struct Cue<'a> {
    scene: &'a Scene,
    clock: RunClock,
    operator: &'a Namespace,
}

impl Scene {
    pub fn new(workload: &str, settings: &[(&'static str, &str)]) -> anyhow::Result<Self> {
        let plan = Arc::new(Plan::new(&Workload::parse(workload)?, Scale::default()));
        let settings = settings.iter().map(|&(key, value)| (key, value.to_owned())).collect();
        Ok(Self { plan, settings, samples: Mutex::default() })
    }

    /// `hosts` has a namespace for each of the plan's hosts, and then the operator's.
    pub fn play<T: Send>(
        &self,
        hosts: Vec<Namespace>,
        script: impl FnOnce(&Cue<'_>) -> anyhow::Result<T> + Send,
    ) -> anyhow::Result<(Report, T)> {
        let (plan, directory) = (&self.plan, records::scratch_directory()?);
        let operator = hosts[plan.hosts.len()].clone();
        let setup = Setup {
            hosts: (0..plan.hosts.len()).collect(),
            attachment: Attachment::Multicast,
            directory: directory.path().to_owned(),
            left_to_others: Vec::new(),
            namespace_of: Box::new(move |host| Some(hosts[host].clone())),
            environment: self.environment().collect(),
            extension: 0,
        };
        let crew = Crew::hire(plan.clone(), setup)?;
        let cue = Cue { scene: self, clock: RunClock::starting_soon(), operator: &operator };
        thread::scope(|scope| {
            let script = scope.spawn(|| script(&cue));
            let run = crew.run(cue.clock, &mut |view| {
                self.sample(view);
                let is_over = view.now > plan.duration && script.is_finished();
                let is_over = is_over && records::all_settled(plan, directory.path())?;
                Ok(if is_over { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
            });
            let outcome = script.join().expect("a script does not panic")?;
            Ok((judge(plan, &run?), outcome))
        })
    }

    /// How long after `from_s` a desk was back on multicast.
    pub fn back_on_multicast_s(&self, desk: usize, from_s: f64) -> Option<f64> {
        let samples = self.samples();
        let samples = &samples.get(&Process::Subscriber(desk))?[..];
        let is_steady = |pair: &[(f64, Reading)]| {
            let growth = |name| pair[1].1.get(name).saturating_sub(pair[0].1.get(name));
            let is_whole = ["deaf", "unheard_hosts", "without_multicast"].iter().all(|name| pair[1].1.get(name) == 0);
            is_whole && growth("messages_delivered") > 0 && growth("fetches_sent") == 0
        };
        (0..samples.len()).filter(|&first| samples[first].0 >= from_s).find_map(|first| {
            let last = samples.iter().position(|sample| sample.0 >= samples[first].0 + STEADY_S)?;
            samples[first..=last].windows(2).all(is_steady).then_some(samples[first].0 - from_s)
        })
    }

    /// When a process's counters first met a condition.
    pub fn first_s(&self, process: Process, holds: impl Fn(&Reading) -> bool) -> Option<f64> {
        self.samples().get(&process)?.iter().find(|(_, reading)| holds(reading)).map(|sample| sample.0)
    }

    /// When they last did.
    pub fn last_s(&self, process: Process, holds: impl Fn(&Reading) -> bool) -> Option<f64> {
        self.samples().get(&process)?.iter().rfind(|(_, reading)| holds(reading)).map(|sample| sample.0)
    }

    /// The sum over all processes of the most that a counter has read.
    pub fn total(&self, name: &str) -> u64 {
        self.samples().values().filter_map(|samples| samples.iter().map(|sample| sample.1.get(name)).max()).sum()
    }

    fn sample(&self, view: &View) {
        for (&process, &pid) in &view.pids {
            let readings = counter_page::read(&[pid]).into_iter().map(|reading| (seconds(view.now), reading));
            self.samples().entry(process).or_default().extend(readings);
        }
    }

    fn samples(&self) -> MutexGuard<'_, BTreeMap<Process, Vec<(f64, Reading)>>> {
        self.samples.lock().expect("sampling does not panic")
    }

    fn environment(&self) -> impl Iterator<Item = (String, String)> {
        let groups = ("groups", self.plan.network.group_budget().to_string());
        let settings = self.settings.iter().cloned().chain([groups]);
        settings.map(|(key, value)| (format!("LINESIDE_{}", key.to_uppercase()), value))
    }
}

impl Cue<'_> {
    pub fn wait_until(&self, time_s: f64) {
        self.clock.sleep_until(nanos(time_s));
    }

    pub fn now_s(&self) -> f64 {
        seconds(self.clock.now())
    }

    /// Runs `lineside` on the operator's host, and expects it to say each of `words`.
    pub fn expect_to_say(&self, bench: &Bench, arguments: &str, words: &[&str]) -> anyhow::Result<()> {
        let program = std::env::current_exe()?.with_file_name("lineside");
        let mut command = Command::new(&program);
        command.args(arguments.split(' ')).envs(self.scene.environment()).stdin(Stdio::null());
        let output = self.operator.run(|| command.output()).with_context(|| program.display().to_string())?;
        let said = String::from_utf8_lossy(&output.stdout);
        let has_said_all = words.iter().all(|word| said.contains(word));
        bench.expect(has_said_all, format!("`lineside {arguments}` says {words:?}"));
        if !has_said_all {
            println!("{said}{}", String::from_utf8_lossy(&output.stderr));
        }
        Ok(())
    }
}

//! The main loop: which zone runs next and how far, and when the run is over.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use lineside_check::{HostTraffic, Run, is_settled};
use lineside_workload::{MILLISECOND, Nanos, Plan, START};

use crate::chance::OTHER_DRAW;
use crate::costs::{Costs, Meters};
use crate::crew::Crew;
use crate::host::Host;
use crate::layout::{FAR, Layout, NEAR};
use crate::limits::Watchdog;
use crate::network::{CoreArrival, PacketStore, Route};
use crate::options::settings;
use crate::process::{Process, SharedSpill};
use crate::zone::Zone;
use crate::{Moment, Options, Outcome, figures};

/// How often progress is reported and, once the feeds have stopped, the desks are asked whether they have everything.
const STRIDE: Nanos = 100 * MILLISECOND;

/// Handing memory back walks the whole heap, so it is done only a few times.
const HOSTS_BETWEEN_RELEASES: usize = 64;

/// Runs `plan`, now and then telling `progress` how far it has come.
///
/// # Errors
/// If the bus cannot work with the plan's window, MTU or number of groups.
pub fn simulate(
    plan: &Arc<Plan>,
    options: &Options,
    progress: impl FnMut(Moment),
) -> Result<Outcome, lineside_proto::Error> {
    settings(plan, options).validate()?;
    let mut outcome = World::new(plan, options).run(progress);
    outcome.run.cpu_costs = options.charges.into();
    outcome.run.notes.push(format!("Each process has one core, charged {}.", options.charges));
    if options.timer_tick > 0 {
        outcome.run.notes.push(format!("Timers fire at multiples of {} µs.", options.timer_tick as f64 / 1e3));
    }
    if options.kernel_sockets {
        outcome.run.notes.push("Socket buffers are counted as Linux counts them.".to_owned());
    }
    if OTHER_DRAW.is_some() {
        eprintln!("drawn: {}", figures(plan, &outcome.report(plan)));
    }
    Ok(outcome)
}

struct World {
    plan: Arc<Plan>,
    layout: Layout,
    zones: [Zone; 2],
    store: PacketStore,
    crew: Crew,
    reaching_core: Vec<(Nanos, CoreArrival)>,
    watchdog: Watchdog,
}

impl World {
    pub fn new(plan: &Arc<Plan>, options: &Options) -> Self {
        let layout = Layout::new(plan);
        let crew = Crew::new(options.threads.min(plan.hosts.len()));
        let spill = SharedSpill::new(options.unshared_bytes);
        let zones = [NEAR, FAR].map(|zone| Zone::new(plan, options, &spill, &layout, zone, crew.workers()));
        let (store, watchdog) = (PacketStore::default(), Watchdog::new(options.limits));
        Self { plan: plan.clone(), layout, zones, store, crew, reaching_core: Vec::new(), watchdog }
    }

    pub fn run(mut self, mut progress: impl FnMut(Moment)) -> Outcome {
        let Plan { warmup, duration, end, .. } = *self.plan;
        let timed_from = if warmup < duration { warmup } else { 0 };
        let mut now = START;
        let mut run_to = |world: &mut Self, stop: Nanos| {
            while now < stop && world.watchdog.reached.is_none() && !(now >= duration && world.is_settled(now)) {
                now = world.run_until((now + STRIDE).min(stop));
                progress(Moment::of(
                    now,
                    world.hosts(),
                    world.zones.iter().flat_map(|zone| &zone.racks),
                    world.uplink_drops(),
                ));
            }
            now
        };
        run_to(&mut self, timed_from);
        let before: Vec<Meters> = self.hosts().map(Meters::read).collect();
        let timed = (run_to(&mut self, duration) - timed_from).max(0);
        let mut costs = Costs::between(&self.plan, timed, before.iter().zip(self.hosts()));
        let ended = run_to(&mut self, end);

        let stopped_by = self.watchdog.reached;
        let run = self.finish(ended, &mut costs);
        Outcome { run, costs, stopped_by }
    }

    /// Returns the time that both zones have reached, which is `stop` unless a limit came first.
    fn run_until(&mut self, mut stop: Nanos) -> Nanos {
        let link = self.layout.link_delay;
        loop {
            if self.watchdog.reached.is_some() {
                stop = self.zones[NEAR].done_until.max(self.zones[FAR].done_until);
            }
            // Time in which nothing happens anywhere is skipped.
            let next = self.zones.each_ref().map(|zone| zone.next_time(&self.layout));
            let quiet_until = next[NEAR].min(next[FAR]).min(stop);
            let [near, far] = self.zones.each_ref().map(|zone| zone.done_until.max(quiet_until));
            [self.zones[NEAR].done_until, self.zones[FAR].done_until] = [near, far];
            if near.min(far) >= stop {
                return stop;
            }

            let near_limit = (near + 2 * link).min(far + 4 * link).min(stop);
            let (zone, until) = if near_limit > near { (NEAR, near_limit) } else { (FAR, (near + 4 * link).min(stop)) };
            if next[zone] < until {
                self.round(zone, until);
            }
            self.zones[zone].done_until = until;
        }
    }

    fn round(&mut self, zone: usize, until: Nanos) {
        self.zones[zone].run(until, &self.layout, &self.store, &mut self.crew);
        self.zones[zone].collect(until, &self.layout, &mut self.store, &mut self.reaching_core);
        self.watchdog.count(self.zones[zone].packets_in_last_round);

        self.reaching_core.sort_by_key(|&(at, _)| at);
        for (at, arrival) in self.reaching_core.drain(..) {
            let zones = match arrival.copy.to {
                Route::Group(_) => NEAR..=FAR,
                Route::Socket { host, .. } => self.layout.place(host).zone..=self.layout.place(host).zone,
            };
            for to in zones {
                assert!(zone == NEAR || to == NEAR, "the zones rely on desks sending to publishers alone");
                self.zones[to].core.add(at, arrival);
            }
        }
        if self.store.wants_sweep() {
            self.store.sweep(self.zones.iter().flat_map(Zone::copies));
        }
    }

    fn hosts(&self) -> impl Iterator<Item = &Host> {
        self.zones.iter().flat_map(|zone| &zone.hosts)
    }

    fn processes(&self) -> impl Iterator<Item = &Process> {
        self.hosts().flat_map(|host| &host.processes)
    }

    fn uplink_drops(&self) -> u64 {
        self.zones.iter().flat_map(|zone| &zone.racks).map(|rack| rack.up.overflowed + rack.down.overflowed).sum()
    }

    fn is_settled(&mut self, now: Nanos) -> bool {
        if self.processes().any(|process| process.has_more_to_do(self.plan.end)) {
            return false;
        }
        let publishers: Vec<_> = self.processes().flat_map(Process::publisher_records).cloned().collect();
        let all_are = AtomicBool::new(true);
        for zone in &mut self.zones {
            self.crew.for_each(&mut zone.hosts, |_, host| {
                let mut records = host.processes.iter().filter_map(|process| process.subscriber_record(now));
                if all_are.load(Relaxed) && !records.all(|record| is_settled(&self.plan, &publishers, &record)) {
                    all_are.store(false, Relaxed);
                }
            });
        }
        all_are.into_inner()
    }

    fn finish(self, ended: Nanos, costs: &mut Costs) -> Run {
        let mut run = Run { network: "simulated".to_owned(), ended, ..Run::default() };
        let mut flooded = BTreeSet::new();
        for rack in self.zones.iter().flat_map(|zone| &zone.racks) {
            flooded.extend(rack.groups.flooded());
        }
        costs.uplink_drops = self.uplink_drops();
        run.flooded_groups = Some(flooded.len() as u64);
        run.caveats = self.layout.caveats;

        let mut hosts: Vec<Host> = self.zones.into_iter().flat_map(|zone| zone.hosts).collect();
        hosts.sort_by_key(|host| host.number);
        for Host { number, down, up, processes, .. } in hosts {
            let host = usize::from(number);
            run.traffic.push(HostTraffic { host, down: down.carried.total(), up: up.carried.total() });
            costs.side(self.plan.hosts[host].processes[0]).queue_drops += up.overflowed + down.overflowed;
            processes.into_iter().for_each(|process| process.finish(&mut run));
            if host % HOSTS_BETWEEN_RELEASES == 0 {
                self.watchdog.release_freed_memory();
            }
        }
        drop(self.store);
        self.watchdog.release_freed_memory();
        run.usage.iter().for_each(|usage| costs.add_counters(usage));
        run
    }
}

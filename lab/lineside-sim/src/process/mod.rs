//! A process through all its lives: when it runs, when it is paused or dead, and what it leaves for the judge.

mod cpu;
mod desk;
mod feed;
mod io;
mod shared_loss;
mod shared_spill;
mod sockets;
mod spool;
mod watching;

use std::net::SocketAddrV4;
use std::sync::Arc;

use lineside_check::{PublisherRecord, Run, SubscriberRecord, Usage};
use lineside_proto::lans::{LABEL_BYTES, Lans, Role};
use lineside_proto::{Counter, Membership, PathNotices, Settings};
use lineside_workload::{
    self as workload, Effect, FOREVER, MILLISECOND, Nanos, Plan, START, Spans, Target, nanos, seconds,
};

use self::cpu::Cpu;
use self::desk::{Desk, INTERFACES};
use self::feed::Feed;
use self::io::Io;
pub(crate) use self::io::Outbox;
use self::shared_loss::SharedLosses;
pub(crate) use self::shared_spill::SharedSpill;
use self::sockets::Sockets;
use self::spool::Spool;
use crate::chance::chance;
use crate::network::{Datagram, PacketCopy, PacketStore, socket_address};
use crate::options::{Options, settings};
use crate::time::Phases;

const MEMORY_SAMPLE_EVERY: Nanos = 200 * MILLISECOND;

/// What a turn costs that finds nothing to do though its deadline has passed. A real driver would spin.
const SPIN: Nanos = 1_000;

const FIRST_PORT: usize = 32_768;
const PORTS: usize = 28_000;

pub(crate) struct Process {
    application: Option<Application>,
    /// When the application wants its next turn.
    deadline: Nanos,
    condition: Phases<Condition>,
    cpu: Cpu,
    sockets: Sockets,
    host: u16,
    port: u16,
    /// Present on two LANs, while it lives.
    lans: Option<Box<(Lans, PathNotices)>>,
    next_memory_sample: Nanos,
    spins: u64,
    usage: Usage,
    history: Box<History>,
}

/// What is needed only when a life starts or ends, or for the report.
struct History {
    plan: Arc<Plan>,
    settings: Settings,
    who: workload::Process,
    /// Among the host's processes.
    slot: usize,
    impairment: Spans,
    shared_losses: SharedLosses,
    shared_spill: SharedSpill,
    publishers: Vec<PublisherRecord>,
    subscribers: Vec<SubscriberRecord>,
}

enum Application {
    Feed(Box<Feed>),
    Desk(Box<Desk>),
}

#[derive(Clone, Copy, Default)]
struct Condition {
    life: Option<u16>,
    is_paused: bool,
    /// What a slow application spends on each message.
    time_per_message: Nanos,
}

impl Process {
    pub fn new(
        plan: &Arc<Plan>,
        options: &Options,
        spill: &SharedSpill,
        who: workload::Process,
        host: u16,
        slot: usize,
    ) -> Self {
        let uptime = chance(plan.seed, "uptime", [host.into(), 0]).u64(..1 << 50);
        Self {
            application: None,
            deadline: FOREVER,
            condition: conditions(plan, who),
            cpu: Cpu::new(options, plan.name_of(who), uptime),
            sockets: Sockets::new((plan.network.socket_kib * 1024.0) as usize, options.kernel_sockets),
            host,
            port: 0,
            lans: None,
            next_memory_sample: START,
            spins: 0,
            usage: Usage::new(who),
            history: Box::new(History {
                plan: plan.clone(),
                settings: settings(plan, options),
                who,
                slot,
                impairment: plan.impairment(who),
                shared_losses: SharedLosses::default(),
                shared_spill: spill.clone(),
                publishers: Vec::new(),
                subscribers: Vec::new(),
            }),
        }
    }

    /// Tells of a packet that will reach the host at `at`.
    #[inline]
    pub fn expect(&mut self, at: Nanos, copy: PacketCopy) {
        self.sockets.arriving.add(at, copy);
    }

    /// Takes every turn that starts before `until`. Returns when there is next something to do.
    pub fn run(&mut self, until: Nanos, store: &PacketStore, outbox: &mut Outbox) -> Nanos {
        loop {
            let (turn, change) = (self.next_turn(), self.condition.next_change());
            let now = turn.min(change);
            if now >= until {
                self.sockets.admit(until);
                return now;
            }
            self.sockets.admit(now + 1);
            let was_idle = self.cpu.now < now;
            self.cpu.now = self.cpu.now.max(now);
            if change <= turn {
                self.change_condition(now, outbox);
            } else if (self.sockets.is_readable() && self.has_room()) || self.deadline <= now {
                if was_idle && self.cpu.wake > 0 {
                    // The turn comes next time round, and finds whatever has arrived meanwhile.
                    self.cpu.charge(self.cpu.wake);
                } else {
                    self.take_turn(store, outbox);
                }
            }
        }
    }

    #[inline]
    fn next_turn(&self) -> Nanos {
        if self.application.is_none() || self.condition.current().is_paused {
            FOREVER
        } else if !self.has_room() {
            self.deadline.max(self.cpu.now)
        } else if self.sockets.is_readable() {
            self.cpu.now
        } else {
            self.deadline.min(self.sockets.arriving.next_time()).max(self.cpu.now)
        }
    }

    #[inline]
    fn has_room(&self) -> bool {
        !matches!(&self.application, Some(Application::Desk(desk)) if !desk.subscriber.has_room())
    }

    #[inline]
    fn take_turn(&mut self, store: &PacketStore, outbox: &mut Outbox) {
        let began = self.cpu.now;
        let Self { cpu, sockets, usage, host, port, condition, .. } = self;
        let (lans, told) = self.lans.as_deref_mut().map(|(lans, told)| (lans, told)).unzip();
        let mut io = Io {
            cpu,
            sockets,
            usage,
            store,
            outbox,
            lans,
            host: *host,
            port: *port,
            interrupt: condition.next_change(),
        };
        self.deadline = match &mut self.application {
            Some(Application::Desk(desk)) => desk.turn(&mut io, condition.current().time_per_message),
            Some(Application::Feed(feed)) => feed.turn(&mut io, &mut self.history.shared_losses),
            None => FOREVER,
        };
        if io.supervise()
            && let (Some(Application::Desk(desk)), Some(lans), Some(told)) = (&mut self.application, &mut io.lans, told)
        {
            desk.subscriber.note_paths(lans, told);
            self.deadline = self.deadline.min(io.cpu.now + SPIN);
        }
        if let Some((lans, _)) = self.lans.as_deref().filter(|_| self.has_room()) {
            self.deadline = self.deadline.min(self.cpu.wake_for(lans.next_deadline()));
        }
        if self.cpu.now == began && self.deadline <= began {
            self.spins += 1;
            self.cpu.charge(SPIN);
        }
        if began >= self.next_memory_sample {
            self.next_memory_sample = began + MEMORY_SAMPLE_EVERY;
            self.sample_memory();
        }
    }

    fn change_condition(&mut self, now: Nanos, outbox: &mut Outbox) {
        let old_life = self.condition.advance(now).and_then(|old| old.life);
        let life = self.condition.current().life;
        if life == old_life {
            return;
        }
        self.cpu.now = now;
        outbox.memberships.extend(self.sockets.close().map(|group| (now, Membership::Leave(group))));
        self.end_life(now, true);
        if let Some(life) = life {
            self.start_life(life, now);
        }
    }

    fn start_life(&mut self, life: u16, now: Nanos) {
        let History { ref plan, ref settings, who, slot, .. } = *self.history;
        let host = self.host;
        let serial = usize::from(life) * plan.hosts[usize::from(host)].processes.len() + slot;
        // Like a real one, a publisher gets its old port back.
        let is_publisher = matches!(who, workload::Process::Publisher(_));
        self.port = port(if is_publisher { slot } else { serial });
        self.sockets.open(self.port);
        let mut seed = [0; 32];
        chance(plan.seed, "process", [host.into(), serial]).fill(&mut seed);
        let mut settings = settings.clone();
        self.lans = (plan.network.lans > 1).then(|| {
            settings.max_datagram -= LABEL_BYTES;
            let addresses = [0, 1].map(|lan| socket_address(lan, host, self.port));
            let role = if is_publisher { Role::Publisher } else { Role::Subscriber };
            Box::new((Lans::two(role, addresses[0], addresses, seed), PathNotices::new(INTERFACES)))
        });
        self.application = Some(match who {
            workload::Process::Publisher(index) => {
                Application::Feed(Box::new(Feed::start(plan, index, life, now, settings, seed, &self.cpu)))
            }
            workload::Process::Subscriber(index) => {
                self.sockets.spool = Spool::for_desk(&settings);
                let mut desk = Desk::start(plan, index, settings, seed, &self.cpu);
                self.history.shared_spill.serve(&mut desk.subscriber);
                if plan.needs_peers(index) {
                    desk.subscriber.set_peers(&publishers_addresses(plan));
                }
                Application::Desk(Box::new(desk))
            }
        });
        self.deadline = now;
    }

    fn end_life(&mut self, now: Nanos, has_crashed: bool) {
        self.sample_memory();
        let mut add = |Counter { name, value, is_gauge, .. }| {
            let total = self.usage.counters.entry(name.to_owned()).or_default();
            *total = if is_gauge { value } else { *total + value };
        };
        if let Some(lans) = self.lans.take() {
            let value = lans.0.totals().iter().map(|it| it.lost).sum();
            add(Counter { name: "lans_lost", help: "Datagrams that only one LAN brought.", value, is_gauge: false });
        }
        match self.application.take() {
            Some(Application::Feed(mut feed)) => {
                feed.publisher.counters().entries().for_each(&mut add);
                feed.record.ended = has_crashed.then_some(now);
                self.history.publishers.push(feed.record);
            }
            Some(Application::Desk(desk)) => {
                desk.subscriber.counters().entries().for_each(&mut add);
                self.history.subscribers.push(desk.record(now));
            }
            None => {}
        }
    }

    fn sample_memory(&mut self) {
        let bytes = match &self.application {
            Some(Application::Feed(feed)) => feed.publisher.memory_bytes(),
            Some(Application::Desk(desk)) => desk.subscriber.memory_bytes(),
            None => 0,
        };
        self.usage.memory_bytes = self.usage.memory_bytes.max(bytes as u64);
    }

    /// What a publisher loses while it is cut off says nothing about NAK suppression, and is left out.
    pub fn note_lost_on_own_link(&mut self, now: Nanos, datagram: &Datagram) {
        if matches!(self.application, Some(Application::Feed(_))) && !self.history.impairment.contains(now) {
            self.history.shared_losses.note_lost(&datagram.bytes);
        }
    }

    /// Whether anything is still to be published, or a fault is yet to start or end.
    pub fn has_more_to_do(&self, end: Nanos) -> bool {
        self.condition.next_change() < end
            || matches!(&self.application, Some(Application::Feed(feed)) if !feed.has_published_all())
    }

    /// Of all lives so far.
    pub fn publisher_records(&self) -> impl Iterator<Item = &PublisherRecord> {
        self.history.publishers.iter().chain(match &self.application {
            Some(Application::Feed(feed)) => Some(&feed.record),
            _ => None,
        })
    }

    /// Of the current life.
    pub fn subscriber_record(&self, now: Nanos) -> Option<SubscriberRecord> {
        match &self.application {
            Some(Application::Desk(desk)) => Some(desk.record(now)),
            _ => None,
        }
    }

    pub fn who(&self) -> workload::Process {
        self.history.who
    }

    /// Of the current life.
    pub fn for_each_counter(&self, visit: impl FnMut(Counter)) {
        match &self.application {
            Some(Application::Feed(feed)) => feed.publisher.counters().entries().for_each(visit),
            Some(Application::Desk(desk)) => desk.subscriber.counters().entries().for_each(visit),
            None => {}
        }
    }

    pub fn socket_overflows(&self) -> u64 {
        self.sockets.overflowed
    }

    pub fn cpu_s(&self) -> f64 {
        seconds(self.cpu.busy)
    }

    pub fn copies(&self) -> impl Iterator<Item = &PacketCopy> {
        self.sockets.copies()
    }

    pub fn finish(mut self, run: &mut Run) {
        self.end_life(run.ended, false);
        self.usage.cpu_s = self.cpu_s();
        self.usage.counters.insert("socket_overflows".to_owned(), self.sockets.overflowed);
        self.usage.counters.insert("idle_spins".to_owned(), self.spins);
        run.usage.push(self.usage);
        run.naks_per_shared_loss.extend(self.history.shared_losses.naks_for_each());
        run.publishers.append(&mut self.history.publishers);
        run.subscribers.append(&mut self.history.subscribers);
    }
}

fn port(serial: usize) -> u16 {
    (FIRST_PORT + serial % PORTS) as u16
}

fn publishers_addresses(plan: &Plan) -> Vec<SocketAddrV4> {
    let at_host =
        |host: usize| (0..plan.hosts[host].processes.len()).map(move |slot| socket_address(0, host as u16, port(slot)));
    plan.publishers.iter().flat_map(|publisher| at_host(publisher.host)).collect()
}

fn conditions(plan: &Plan, who: workload::Process) -> Phases<Condition> {
    let lives = plan.lives(who);
    let mut faults: Vec<_> = (plan.faults.iter())
        .filter(|fault| fault.target == Target::Process(who))
        .filter(|fault| matches!(fault.effect, Effect::Pause | Effect::Slow { .. }))
        .collect();
    faults.sort_by_key(|fault| fault.entry);
    let spans = lives.iter().copied().chain(faults.iter().map(|fault| fault.span));
    Phases::new(Condition::default(), spans, |at| {
        let life = lives.iter().position(|life| life.contains(at)).map(|life| life as u16);
        let mut condition = Condition { life, ..Condition::default() };
        for fault in faults.iter().filter(|fault| fault.span.contains(at)) {
            match fault.effect {
                Effect::Slow { msgs_per_s } => condition.time_per_message = nanos(1.0 / msgs_per_s),
                _ => condition.is_paused = true,
            }
        }
        condition
    })
}

//! A workload scaled and spelt out: every host, process, topic and stream.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::arrivals::{Arrivals, Rhythm};
use crate::fault::{Fault, Target};
use crate::file::{Layout, Workload, rack_of};
use crate::network::Network;
use crate::payload::MIN_PAYLOAD_BYTES;
use crate::process::Process;
use crate::time::{Nanos, SECOND, nanos};
use crate::timeline::Targets;
use crate::timetable::{Timetable, Timetables};

/// What may be changed about a workload at run time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scale {
    /// Divides rates.
    pub rate_div: u32,
    /// Keeps one desk host in so many.
    pub desk_div: u32,
    /// Replaces the file's seed.
    pub seed: Option<u64>,
}

impl Default for Scale {
    fn default() -> Self {
        Scale { rate_div: 1, desk_div: 1, seed: None }
    }
}

/// Everything a run needs to know about the outside world. Its parts refer to each other by index.
#[derive(Clone, Debug)]
pub struct Plan {
    /// The file, unscaled.
    pub workload: Workload,
    /// How it was scaled.
    pub scale: Scale,
    /// The seed in force.
    pub seed: u64,
    /// When feeds stop.
    pub duration: Nanos,
    /// Messages scheduled earlier count in no percentile.
    pub warmup: Nanos,
    /// How long a message stays repairable.
    pub window: Nanos,
    /// When the run ends at the latest.
    pub end: Nanos,
    /// Links and switches.
    pub network: Network,
    /// How many racks there are. Some may be empty.
    pub racks: usize,
    /// Publishers' hosts, in the order of `publishers`, then desks.
    pub hosts: Vec<Host>,
    /// In file order.
    pub publishers: Vec<Publisher>,
    /// In file order, without those that scaling removed.
    pub subscribers: Vec<Subscriber>,
    /// By the format's topic number g.
    pub topics: Vec<Topic>,
    /// In order of topic.
    pub streams: Vec<Stream>,
    /// In order of start. Replace them with a log of what really happened, and health follows that instead.
    pub faults: Vec<Fault>,
    /// The faults of only one LAN of two, which are not among those. They impair nobody, and so excuse nothing.
    pub lan_faults: [Vec<Fault>; 2],
    /// Where the plan departs from the file.
    pub caveats: Vec<String>,
    pub(crate) rhythms: Vec<Arc<Rhythm>>,
    pub(crate) timetables: Timetables,
}

/// A machine with one link.
#[derive(Clone, Debug)]
pub struct Host {
    /// Its feed or group and its index there, such as `dispatch-100`.
    pub name: String,
    /// Whose switch it is plugged into.
    pub rack: usize,
    /// One publisher, or one or more subscribers.
    pub processes: Vec<Process>,
}

/// A publishing process.
#[derive(Clone, Debug)]
pub struct Publisher {
    /// Its name on the bus, which is its host's.
    pub name: String,
    /// Where it runs.
    pub host: usize,
    /// An index into the workload's feeds.
    pub feed: usize,
    /// What it sends.
    pub streams: Vec<usize>,
}

/// A subscribing process.
#[derive(Clone, Debug)]
pub struct Subscriber {
    /// Its host's name, and its index there if it has company.
    pub name: String,
    /// Where it runs.
    pub host: usize,
    /// An index into the workload's desk groups.
    pub group: usize,
    /// The format's host number d, which scaling does not change.
    pub desk: usize,
    /// The format's s: which of its host's subscribers it is.
    pub index: usize,
    /// Its first home region.
    pub home: usize,
}

/// A topic.
#[derive(Clone, Debug)]
pub struct Topic {
    /// Such as `position.north.017`.
    pub name: String,
    /// An index into the workload's feeds.
    pub feed: usize,
    /// An index into the workload's regions.
    pub region: usize,
    /// Messages a second from all its publishers in era 0, scaled, without the feed's profile.
    pub rate: f64,
    /// One for each of its publishers.
    pub streams: Range<usize>,
}

/// What one publisher sends on one topic. Each life of the publisher numbers it afresh.
#[derive(Clone, Copy, Debug)]
pub struct Stream {
    /// Who sends it.
    pub publisher: usize,
    /// On what.
    pub topic: usize,
    /// Its position in its publisher's [`streams`](Publisher::streams).
    pub slot: usize,
}

impl Plan {
    /// Scales a workload and spells it out. A factor of 0 counts as 1.
    pub fn new(workload: &Workload, scale: Scale) -> Plan {
        let (duration, window) = (nanos(workload.duration_s), nanos(workload.window_s));
        let mut plan = Plan {
            workload: workload.clone(),
            scale: Scale { rate_div: scale.rate_div.max(1), desk_div: scale.desk_div.max(1), ..scale },
            seed: scale.seed.unwrap_or(workload.seed),
            duration,
            warmup: nanos(workload.warmup_s),
            window,
            end: duration + window + 2 * SECOND,
            network: workload.network,
            racks: workload.racks(),
            hosts: Vec::new(),
            publishers: Vec::new(),
            subscribers: Vec::new(),
            topics: Vec::new(),
            streams: Vec::new(),
            faults: Vec::new(),
            lan_faults: Default::default(),
            caveats: Vec::new(),
            rhythms: Vec::new(),
            timetables: Vec::new(),
        };
        (0..workload.feeds.len()).for_each(|feed| plan.add_feed(workload, feed));
        plan.timetables.resize_with(plan.streams.len(), Default::default);
        let desk_hosts = plan.add_desks(workload);
        for fault in spell_out_faults(&plan, &desk_hosts) {
            workload.faults[fault.entry].lan.map_or(&mut plan.faults, |lan| &mut plan.lan_faults[lan]).push(fault);
        }
        plan
    }

    /// The faults of both LANs, and then those of this one alone.
    pub fn faults_on_lan(&self, lan: usize) -> impl Iterator<Item = &Fault> + Clone {
        self.faults.iter().chain(&self.lan_faults[lan])
    }

    /// The faults of both LANs, and of each alone.
    pub fn faults_on_any_lan(&self) -> impl Iterator<Item = &Fault> {
        self.faults.iter().chain(self.lan_faults.iter().flatten())
    }

    /// Every publisher, then every subscriber.
    pub fn processes(&self) -> impl Iterator<Item = Process> + use<> {
        (0..self.publishers.len()).map(Process::Publisher).chain((0..self.subscribers.len()).map(Process::Subscriber))
    }

    /// A process's name.
    pub fn name_of(&self, process: Process) -> &str {
        match process {
            Process::Publisher(index) => &self.publishers[index].name,
            Process::Subscriber(index) => &self.subscribers[index].name,
        }
    }

    /// Whether a subscriber's list lets a publisher publish nothing.
    pub fn refuses(&self, subscriber: usize, publisher: usize) -> bool {
        self.workload.desks[self.subscribers[subscriber].group].refuses.contains(&self.publishers[publisher].name)
    }

    /// The names on a subscriber's list, if it has one. They may publish anything.
    pub fn allowed_by(&self, subscriber: usize) -> Option<Vec<String>> {
        let allowed = (0..self.publishers.len()).filter(|&it| !self.refuses(subscriber, it));
        Some(Vec::from_iter(allowed.map(|it| self.publishers[it].name.clone())))
            .filter(|it| it.len() < self.publishers.len())
    }

    /// That of a subscriber's subscriptions. Its watches have none.
    pub fn max_age(&self, subscriber: usize) -> Option<Nanos> {
        self.workload.desks[self.subscribers[subscriber].group].max_age_ms.map(|ms| nanos(ms / 1e3))
    }

    /// Whether a stream's feed has keys.
    pub fn keeps_state(&self, stream: usize) -> bool {
        self.workload.feeds[self.topics[self.streams[stream].topic].feed].keys > 0
    }

    /// Where a process runs.
    pub fn host_of(&self, process: Process) -> usize {
        match process {
            Process::Publisher(index) => self.publishers[index].host,
            Process::Subscriber(index) => self.subscribers[index].host,
        }
    }

    /// A topic's [`rate`](Topic::rate) in any era of its feed. The last era of the run goes on for ever.
    pub fn rate_in_era(&self, topic: usize, era: usize) -> f64 {
        self.rhythms[self.topics[topic].feed].rate(topic, era)
    }

    /// A stream's timetable. The first call for a stream draws all its messages.
    pub fn timetable(&self, stream: usize) -> &Timetable {
        self.timetables[stream].get_or_init(|| Timetable::new(self.arrivals(stream)))
    }

    pub(crate) fn arrivals(&self, stream: usize) -> Arrivals {
        let topic = self.streams[stream].topic;
        Arrivals::new(Arc::clone(&self.rhythms[self.topics[topic].feed]), self.seed, topic, stream)
    }

    fn add_feed(&mut self, workload: &Workload, index: usize) {
        let feed = &workload.feeds[index];
        let first_publisher = self.publishers.len();
        for i in 0..feed.publishers {
            let (name, host) = (feed.publisher_name(i), self.hosts.len());
            let rack = rack_of(&feed.racks, i, feed.publishers);
            self.hosts.push(Host { name: name.clone(), rack, processes: vec![Process::Publisher(host)] });
            self.publishers.push(Publisher { name, host, feed: index, streams: Vec::new() });
        }

        let rhythm = Rhythm::new(feed, self.topics.len(), self.seed, self.scale.rate_div, workload.duration_s);
        for q in 0..feed.topics {
            let first = match feed.layout {
                Layout::Block => q * feed.publishers / feed.topics,
                Layout::Spread => q % feed.publishers,
            };
            let (topic, streams) = (self.topics.len(), self.streams.len()..self.streams.len() + feed.share);
            for (k, stream) in streams.clone().enumerate() {
                let publisher = first_publisher + (first + k) % feed.publishers;
                let own = &mut self.publishers[publisher].streams;
                self.streams.push(Stream { publisher, topic, slot: own.len() });
                own.push(stream);
            }
            let (region, name) = workload.topic_of(feed, q);
            self.topics.push(Topic { name, feed: index, region, rate: rhythm.rate(topic, 0), streams });
        }
        self.rhythms.push(Arc::new(rhythm));

        if *feed.size.start() < MIN_PAYLOAD_BYTES {
            let name = &feed.name;
            self.caveats
                .push(format!("{name}: smaller payloads grow to {MIN_PAYLOAD_BYTES} bytes, to hold their stamp"));
        }
    }

    /// Adds the desks that scaling keeps, and gives the host of each by its number d.
    fn add_desks(&mut self, workload: &Workload) -> Vec<Option<usize>> {
        let desks: Vec<(usize, usize, usize)> = (workload.desks.iter().enumerate())
            .flat_map(|(index, group)| (0..group.count).map(move |i| (index, i, rack_of(&group.racks, i, group.count))))
            .collect();
        let picked: Vec<usize> = (workload.faults.iter().filter(|fault| fault.pick.is_some()))
            .filter_map(|fault| match &fault.targets {
                Targets::Desks(numbers) => Some(numbers.start),
                Targets::Racks(racks) => desks.iter().position(|(_, _, rack)| racks.contains(rack)),
                Targets::Publishers(_) => None,
            })
            .collect();

        let mut desk_hosts = vec![None; desks.len()];
        for (desk, &(group, i, rack)) in desks.iter().enumerate() {
            if !i.is_multiple_of(self.scale.desk_div as usize) && !picked.contains(&desk) {
                continue;
            }
            let stated = &workload.desks[group];
            let (host, host_name) = (self.hosts.len(), format!("{}-{i}", stated.name));
            let home = i * workload.regions.len() / stated.count;
            let first = self.subscribers.len();
            for index in 0..stated.subscribers {
                let name = if stated.subscribers == 1 { host_name.clone() } else { format!("{host_name}-{index}") };
                self.subscribers.push(Subscriber { name, host, group, desk, index, home });
            }
            let processes = (first..self.subscribers.len()).map(Process::Subscriber).collect();
            self.hosts.push(Host { name: host_name, rack, processes });
            desk_hosts[desk] = Some(host);
        }
        desk_hosts
    }
}

/// Every fault that starts before the run ends, in order of time. `desk_hosts` gives the host of each desk that was kept.
fn spell_out_faults(plan: &Plan, desk_hosts: &[Option<usize>]) -> Vec<Fault> {
    let mut faults = Vec::new();
    for (entry, stated) in plan.workload.faults.iter().enumerate() {
        let effect = stated.effect.scaled(plan.scale.rate_div.into());
        let targets_on = |host: usize| stated.targets_on(host, &plan.hosts[host].processes);
        let (Targets::Publishers(numbers) | Targets::Desks(numbers) | Targets::Racks(numbers)) = &stated.targets;
        for (k, number) in numbers.clone().enumerate() {
            let targets = match stated.targets {
                Targets::Racks(_) => vec![Target::Rack(number)],
                Targets::Publishers(_) => targets_on(number),
                Targets::Desks(_) => desk_hosts[number].map_or(Vec::new(), targets_on),
            };
            for span in stated.spans(k, numbers.len()).take_while(|span| span.from < plan.end) {
                faults.extend(targets.iter().map(|&target| Fault { entry, span, target, effect }));
            }
        }
    }
    faults.sort_by_key(|fault| (fault.span.from, fault.entry));
    faults
}

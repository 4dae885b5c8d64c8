//! The state of the bus, worked out from two looks at it: what `ls` and `top` show, and what they print as JSON.

mod desk;
pub mod screen;
pub mod tables;

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use lineside::TopicKind;
use lineside::observer::{Figures, Observer, OtherFormat, Sighting};
use lineside::transport::LanCounters;
use lineside::{Addresses, Config};
use lineside_proto::wire::VERSION;
use serde::Serialize;

pub use self::desk::{Desk, DeskState};
use crate::bus_options::ensure_peers_answered;
use crate::desk_counts::{leaves_desks_out, silent_desks};
use crate::doctor::lans::{self, Lan};
use crate::doctor::{Finding, Verdict, neighbours, paths};

/// Time for a heartbeat, a greeting and a first answer, with a retry or two.
const ACQUAINTANCE: Duration = Duration::from_millis(300);

/// With that, time enough to find a publisher at any port of the `peers`.
const FOUND_WITHIN: Duration = Duration::from_millis(700);

/// A list of topics or desks that has not grown for so long will not be whole.
const LISTING_PATIENCE: Duration = Duration::from_secs(2);

/// Looks at the bus again and again.
pub struct Surveyor {
    observer: Observer,
    config: Config,
    /// The last two looks. A status may be late, and then a rate needs the older.
    earlier: [Vec<Sighting>; 2],
    earlier_lans: [LanCounters; 2],
    earlier_under_other_keys: u64,
}

impl Surveyor {
    pub fn open(config: &Config) -> Result<Self> {
        let mut surveyor = Self {
            observer: Observer::open(config)?,
            config: config.clone(),
            earlier: [vec![], vec![]],
            earlier_lans: Default::default(),
            earlier_under_other_keys: 0,
        };
        surveyor.watch(ACQUAINTANCE)?;
        surveyor.survey();
        Ok(surveyor)
    }

    pub fn watch(&mut self, time: Duration) -> Result<()> {
        Ok(self.observer.watch(time)?)
    }

    /// Whether anything has come that is not under this host's key, or lack of one.
    pub fn hears_another_key(&self) -> bool {
        self.under_other_keys() > 0
    }

    pub fn left_out_peers(&self) -> Vec<String> {
        self.observer.left_out_peers()
    }

    fn under_other_keys(&self) -> u64 {
        crate::vigil::under_other_keys(&self.observer.socket_counters())
    }

    pub fn resolve_doubts(&mut self) -> Result<()> {
        Ok(self.observer.resolve_doubts()?)
    }

    /// Hosts whose publishers others hear, and that are not in the survey.
    pub fn missing_hosts(&self) -> Vec<String> {
        let is_missing = |host: &_| self.observer.publishers().all(|it| it.address.ip() != host);
        let hosts = self.observer.unheard_hosts().filter(is_missing).chain(self.observer.unreached_peers());
        BTreeSet::from_iter(hosts.chain(self.observer.filtered_hosts())).iter().map(ToString::to_string).collect()
    }

    /// Fails if some publishers are known to be left out.
    pub fn ensure_all_are_heard(&self) -> Result<()> {
        let missing = self.missing_hosts().join(", ");
        ensure!(
            missing.is_empty(),
            "publishers at {missing} are not heard here, so they are left out; try `lineside doctor`"
        );
        ensure!(!self.hears_another_key(), "publishers under another key are left out; try `lineside doctor`");
        ensure_peers_answered(&self.left_out_peers())
    }

    /// Watches on until every live publisher has listed all its desks. Returns those that have not, or cannot.
    pub fn learn_desks(&mut self) -> Result<Vec<String>> {
        self.watch(FOUND_WITHIN)?;
        self.resolve_doubts()?;
        self.observer.read_rosters();
        let (mut most, mut grown_at) = (0, Instant::now());
        loop {
            self.watch(ACQUAINTANCE)?;
            let live = self.observer.publishers().filter(|it| is_live(it));
            let rosters = Vec::from_iter(live.filter_map(|it| Some((&it.name, it.roster.as_ref()?))));
            let count = rosters.iter().map(|it| it.1.listeners.len()).sum();
            if count > most {
                (most, grown_at) = (count, Instant::now());
            }
            if rosters.iter().all(|it| it.1.is_read) || grown_at.elapsed() >= LISTING_PATIENCE {
                return Ok(rosters
                    .iter()
                    .filter(|it| !it.1.is_read || it.1.is_partial)
                    .map(|it| it.0.clone())
                    .collect());
            }
        }
    }

    /// Watches on until it can list all the topics that live publishers have now. Returns those for whom it gave up.
    pub fn learn_topics(&mut self) -> Result<Vec<String>> {
        let counts = BTreeMap::from_iter(self.observer.publishers().map(|it| (it.epoch, it.topic_count as usize)));
        let (mut least, mut grown_at) = (usize::MAX, Instant::now());
        loop {
            let lacking = self.observer.publishers().filter(|it| is_live(it)).filter_map(|it| {
                let known = it
                    .topics
                    .iter()
                    .filter(|topic| topic.kind == TopicKind::Snapshots || it.streams.contains_key(&topic.stream));
                Some((
                    it.name.clone(),
                    (it.topic_count as usize)
                        .min(*counts.get(&it.epoch)?)
                        .checked_sub(known.count())
                        .filter(|&count| count > 0)?,
                ))
            });
            let (names, counts): (Vec<_>, Vec<_>) = lacking.unzip();
            let count = counts.into_iter().sum();
            if count < least {
                (least, grown_at) = (count, Instant::now());
            }
            if count == 0 || grown_at.elapsed() >= LISTING_PATIENCE {
                return Ok(names);
            }
            self.watch(ACQUAINTANCE)?;
        }
    }

    pub fn is_full(&self) -> bool {
        self.observer.is_full()
    }

    /// Rates are over the time since the last call.
    pub fn survey(&mut self) -> Survey {
        let mut sightings: Vec<_> = self.observer.publishers().cloned().collect();
        sightings.sort_by(|a, b| (&a.name, is_live(a)).cmp(&(&b.name, is_live(b))));
        let mut findings = Vec::from_iter(paths::unheard_hosts(&self.observer));
        findings.extend(paths::findings(&self.config, &self.observer));
        findings.extend(lans::findings(&self.config, &self.observer));
        findings.extend(neighbours::dropped_groups(&self.config, &self.observer));
        let under_other_keys = self.under_other_keys();
        if std::mem::replace(&mut self.earlier_under_other_keys, under_other_keys) < under_other_keys {
            let detail = "publishers under another key are left out".to_owned();
            let cure = Some("run `lineside doctor`, which says how the keys differ".to_owned());
            findings.push(Finding { check: "key", verdict: Verdict::Failure, detail, cure });
        }
        let mut survey = Survey { findings, ..Survey::of(&sightings, &self.earlier, self.config.addresses()) };
        survey.add_other_formats(self.observer.other_formats());
        let lans = self.observer.socket_counters().lans;
        survey.lans = Lan::all_between(&self.config, std::mem::replace(&mut self.earlier_lans, lans), lans);
        self.earlier.swap(0, 1);
        self.earlier[0] = sightings;
        survey
    }
}

#[derive(Default, Serialize)]
pub struct Survey {
    /// Worst first. Until `learn_desks` it has only those that some publisher counts among its worst.
    pub desks: Vec<Desk>,
    pub publishers: Vec<Publisher>,
    /// Each of two `interfaces`.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub lans: Vec<Lan>,
    /// What is wrong with the network, as `doctor` would put it.
    pub findings: Vec<Finding>,
    /// Whether some publisher has more desks than it could name.
    pub leaves_desks_out: bool,
    #[serde(skip)]
    pub topics: Vec<Topic>,
}

#[derive(Serialize)]
pub struct Publisher {
    pub name: String,
    pub epoch: String,
    pub address: SocketAddrV4,
    pub state: &'static str,
    pub wire_format: u8,
    pub uptime_s: f64,
    pub window_s: f64,
    pub topics: u32,
    pub groups: usize,
    pub typical_loss: f64,
    /// Whether its lanes are at their cheapest price.
    pub is_cheapest: bool,
    /// Some of the desks that have asked for that.
    pub cheapest_for: Vec<SocketAddrV4>,
    /// Those that report to it.
    pub desks: Option<u32>,
    /// The last few that have stopped without a farewell. They may only be paused.
    pub silent_desks: usize,
    pub window_bytes: Option<u64>,
    pub window_cap_bytes: Option<u64>,
    pub per_second: Option<Rates>,
}

#[derive(Clone, Copy, Serialize)]
pub struct Rates {
    pub messages: f64,
    pub refused_messages: f64,
    pub bits: f64,
    pub data_packets: f64,
    pub parity_packets: f64,
    pub repair_packets: f64,
    pub catch_up_packets: f64,
    pub naks: f64,
    pub refused_naks: f64,
}

#[derive(Serialize)]
pub struct Topic {
    pub topic: String,
    pub publisher: String,
    pub epoch: String,
    /// The figures that follow are this stream's.
    pub stream: String,
    pub groups: Vec<Ipv4Addr>,
    pub newest: u64,
    pub repairable: u64,
    pub messages_per_second: Option<f64>,
}

impl Survey {
    fn of(sightings: &[Sighting], earlier: &[Vec<Sighting>; 2], addresses: Addresses) -> Self {
        let mut survey = Self::default();
        let mut accounts = BTreeMap::<_, Vec<_>>::new();
        for now in sightings {
            let before: Vec<_> = earlier.iter().flatten().filter(|it| it.epoch == now.epoch).collect();
            let mut namesakes = sightings.iter().filter(|it| it.name == now.name && it.epoch != now.epoch);
            let has_twin = namesakes.any(|it| is_live(it) && it.overlaps(now));
            survey.publishers.push(Publisher::of(now, &before, has_twin));
            if is_live(now) {
                survey.topics.extend(Topic::all_of(now, before.first().copied(), addresses));
                survey.leaves_desks_out |= leaves_desks_out(now);
                let in_window = now.streams.values().fold(0, |sum: u64, it| sum.saturating_add(it.repairable));
                let is_busy = in_window >= MESSAGES_TO_SHOW_LOSS;
                for listener in now.roster.as_ref().map_or(&now.worst_listeners, |it| &it.listeners) {
                    accounts.entry(listener.address).or_default().push((listener, now.typical_loss_ppm, is_busy));
                }
            }
        }
        survey.topics.sort_by(|a, b| a.topic.cmp(&b.topic));
        survey.desks = accounts.into_iter().map(|(address, accounts)| Desk::of(address, &accounts)).collect();
        survey.desks.sort_by(Desk::worst_first);
        survey
    }

    /// Only their names and addresses are known.
    fn add_other_formats<'a>(&mut self, others: impl Iterator<Item = &'a OtherFormat>) {
        self.publishers.extend(others.map(Publisher::of_other_format));
        let formats = BTreeSet::from_iter(self.unreadable().map(|it| it.wire_format.to_string()));
        if !formats.is_empty() {
            let formats = Vec::from_iter(formats).join(" and ");
            let detail = format!(
                "some publishers speak wire format {formats}, so desks of format {VERSION} get nothing of them"
            );
            let cure = Some("finish the upgrade, or give each format a bus of its own".to_owned());
            self.findings.push(Finding { check: "version", verdict: Verdict::Failure, detail, cure });
        }
    }

    /// The publishers of other wire formats.
    pub fn unreadable(&self) -> impl Iterator<Item = &Publisher> {
        self.publishers.iter().filter(|it| it.wire_format != VERSION)
    }
}

/// With fewer in a publisher's window, what its desks report is mostly their first guess.
const MESSAGES_TO_SHOW_LOSS: u64 = 32;

fn is_live(sighting: &Sighting) -> bool {
    !sighting.is_silent && !sighting.is_closed
}

impl Publisher {
    fn of_other_format(other: &OtherFormat) -> Self {
        Self {
            name: other.name.clone(),
            epoch: other.epoch.to_string(),
            address: other.address,
            state: "other_format",
            wire_format: other.format,
            uptime_s: 0.0,
            window_s: 0.0,
            topics: 0,
            groups: 0,
            typical_loss: 0.0,
            is_cheapest: false,
            cheapest_for: Vec::new(),
            desks: None,
            silent_desks: 0,
            window_bytes: None,
            window_cap_bytes: None,
            per_second: None,
        }
    }

    fn of(now: &Sighting, before: &[&Sighting], has_twin: bool) -> Self {
        let is_cheapest = now.is_cheapest && is_live(now);
        let askers = now.worst_listeners.iter().filter(|it| is_cheapest && it.report.verdict.needs_cheapest());
        let rates = || before.iter().find_map(|before| Rates::between(before.figures?, now.figures?));
        Self {
            name: now.name.clone(),
            epoch: now.epoch.to_string(),
            address: now.address,
            state: match now {
                Sighting { is_closed: true, .. } => "closed",
                Sighting { is_silent: true, .. } => "silent",
                Sighting { round_trip: None, .. } => "unreachable",
                _ if has_twin => "twin",
                Sighting { has_lapsed: true, .. } => "stale",
                Sighting { is_loading: true, .. } => "loading",
                _ => "live",
            },
            wire_format: VERSION,
            uptime_s: now.uptime.as_secs_f64(),
            window_s: now.window.as_secs_f64(),
            topics: now.topic_count - now.snapshot_topics,
            groups: now.streams.values().map(|it| it.route).collect::<BTreeSet<_>>().len(),
            typical_loss: f64::from(now.typical_loss_ppm) / 1e6,
            is_cheapest,
            cheapest_for: askers.map(|it| it.address).collect(),
            desks: now.figures.map(|it| it.listeners),
            silent_desks: silent_desks(now),
            window_bytes: now.figures.map(|it| it.window_bytes),
            window_cap_bytes: now.figures.map(|it| it.window_cap_bytes),
            per_second: is_live(now).then(rates).flatten(),
        }
    }
}

impl Rates {
    /// Timed by the publisher's own clock, so that delay on the way here does not matter.
    fn between(before: Figures, now: Figures) -> Option<Self> {
        let seconds = now.uptime.checked_sub(before.uptime).filter(|time| !time.is_zero())?.as_secs_f64();
        let rate = |count: fn(Figures) -> u64| (count(now).saturating_sub(count(before)) as f64 / seconds).round();
        Some(Self {
            messages: rate(|it| it.messages),
            refused_messages: rate(|it| it.refused),
            bits: 8.0 * rate(|it| it.bytes_sent),
            data_packets: rate(|it| it.data),
            parity_packets: rate(|it| it.parity),
            repair_packets: rate(|it| it.repairs),
            catch_up_packets: rate(|it| it.catch_up),
            naks: rate(|it| it.naks),
            refused_naks: rate(|it| it.naks_refused),
        })
    }
}

impl Topic {
    fn all_of(now: &Sighting, before: Option<&Sighting>, addresses: Addresses) -> impl Iterator<Item = Self> {
        now.topics.iter().filter(|topic| topic.kind != TopicKind::Snapshots).filter_map(move |topic| {
            let state = now.streams.get(&topic.stream)?;
            let rate = before.filter(|before| before.uptime < now.uptime).and_then(|before| {
                let messages = state.newest.saturating_sub(before.streams.get(&topic.stream)?.newest);
                Some((messages as f64 / (now.uptime - before.uptime).as_secs_f64()).round())
            });
            Some(Self {
                topic: topic.name.clone(),
                publisher: now.name.clone(),
                epoch: now.epoch.to_string(),
                stream: topic.stream_name.clone(),
                groups: vec![addresses.address(state.route)],
                newest: state.newest.saturating_sub(topic.base),
                repairable: state.repairable,
                messages_per_second: rate,
            })
        })
    }
}

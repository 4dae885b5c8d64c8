//! A workload as its file states it, with defaults filled in.

use std::ops::RangeInclusive;
use std::path::Path;

use toml::de::{DeTable, DeValue};

use crate::network::Network;
use crate::requirements::Requirements;
use crate::table::{
    self, Error, LONGEST_S, MOST, Reading, Table, count, ends, list, not_negative, one_of, within, word,
};
use crate::timeline::{FaultEntry, Roster};

const REGIONS: [&str; 8] = ["north", "northeast", "east", "southeast", "south", "southwest", "west", "northwest"];

/// A valid workload file. Fields are the keys of `workloads/FORMAT.md`.
#[derive(Clone, Debug)]
#[expect(missing_docs, reason = "the format documents each key")]
pub struct Workload {
    /// The file's name without its extension.
    pub name: String,
    /// The source, from which another process can make the same workload.
    pub text: String,
    pub seed: u64,
    pub duration_s: f64,
    pub warmup_s: f64,
    pub window_s: f64,
    pub regions: Vec<String>,
    pub network: Network,
    pub require: Requirements,
    pub feeds: Vec<Feed>,
    pub desks: Vec<DeskGroup>,
    pub faults: Vec<FaultEntry>,
}

/// A `[[feed]]`: publishers and their topics.
#[derive(Clone, Debug)]
#[expect(missing_docs, reason = "the format documents each key")]
pub struct Feed {
    pub name: String,
    pub publishers: usize,
    pub racks: RangeInclusive<usize>,
    pub topics: usize,
    pub layout: Layout,
    pub share: usize,
    pub rate: f64,
    pub zipf: f64,
    pub reshuffle_s: f64,
    pub profile: Vec<(f64, f64)>,
    pub size: RangeInclusive<usize>,
    pub burst: usize,
    pub tick_ms: f64,
    pub duty: f64,
    pub keys: usize,
    pub deletes: f64,
    pub load_s: f64,
    pub retire_every: usize,
}

/// How a feed's topics are dealt to its publishers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Layout {
    /// Neighbouring topics go to the same publisher.
    Block,
    /// Topics go to each publisher in turn.
    Spread,
}

/// A `[[desks]]`: hosts with like subscribers.
#[derive(Clone, Debug)]
#[expect(missing_docs, reason = "the format documents each key")]
pub struct DeskGroup {
    pub name: String,
    pub count: usize,
    pub racks: RangeInclusive<usize>,
    pub subscribers: usize,
    pub topics: usize,
    pub always: Vec<String>,
    pub interest: Weighting,
    pub conflate: bool,
    pub max_age_ms: Option<f64>,
    pub refuses: Vec<String>,
}

/// Which topics a subscriber is likely to draw.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Weighting {
    /// Any.
    Uniform,
    /// Those near its home region.
    Regional,
    /// The busy ones.
    Popular,
}

impl Workload {
    /// Reads and validates a file.
    pub fn load(path: &Path) -> Result<Workload, Error> {
        let text = std::fs::read_to_string(path).map_err(|cause| Error::Read { path: path.to_owned(), cause })?;
        let name = path.file_stem().unwrap_or_default().to_string_lossy().into_owned();
        Ok(Workload { name, ..Workload::parse(&text)? })
    }

    /// Validates a file's text.
    pub fn parse(text: &str) -> Result<Workload, Error> {
        let document = DeTable::parse(text)?;
        let top = Table::root(text, document.get_ref());
        top.allow(&[
            "seed",
            "duration_s",
            "warmup_s",
            "window_s",
            "regions",
            "network",
            "feed",
            "desks",
            "fault",
            "require",
        ])?;
        let mut workload = Workload {
            name: "workload".to_owned(),
            text: text.to_owned(),
            // A negative seed wraps, as the format's arithmetic is modulo 2^64.
            seed: top.or("seed", 1, table::integer)? as u64,
            duration_s: top.required("duration_s", within(0.001..=LONGEST_S))?,
            warmup_s: top.or("warmup_s", 2.0, within(0.0..=LONGEST_S))?,
            window_s: top.or("window_s", 10.0, within(0.001..=LONGEST_S))?,
            regions: top.or("regions", REGIONS.map(str::to_owned).into(), list(word))?,
            network: top.table("network")?.as_ref().map_or(Ok(Network::default()), Network::read)?,
            require: top.table("require")?.as_ref().map_or(Ok(Requirements::default()), Requirements::read)?,
            feeds: Vec::new(),
            desks: Vec::new(),
            faults: Vec::new(),
        };
        let regions = &workload.regions;
        let distinct = regions.iter().enumerate().all(|(i, region)| !regions[..i].contains(region));
        top.ensure(distinct && !regions.is_empty(), "regions", "must be one or more different names")?;

        for table in top.tables("feed")? {
            workload.feeds.push(Feed::read(&table, &workload)?);
        }
        top.ensure(!workload.feeds.is_empty(), "feed", "is required: add a [[feed]]")?;
        for table in top.tables("desks")? {
            workload.desks.push(DeskGroup::read(&table, &workload)?);
        }
        top.ensure(!workload.desks.is_empty(), "desks", "is required: add a [[desks]]")?;
        let roster = workload.roster();
        let mut faults = Vec::new();
        for table in &top.tables("fault")? {
            let fault = FaultEntry::read(table, &roster)?;
            let is_alone = !faults.iter().any(|other| fault.leaves_no_lan_with(other));
            table.ensure(is_alone, "lan", "is struck while the other is; leave `lan` out for a fault of both")?;
            faults.push(fault);
        }
        Ok(Workload { faults, ..workload })
    }

    fn roster(&self) -> Roster<'_> {
        Roster {
            racks: self.racks(),
            lans: self.network.lans,
            feeds: self.feeds.iter().map(|feed| (feed.name.as_str(), feed.publishers)).collect(),
            desk_groups: self.desks.iter().map(|group| (group.name.as_str(), group.count)).collect(),
            subscribers: self
                .desks
                .iter()
                .flat_map(|group| std::iter::repeat_n(group.subscribers, group.count))
                .collect(),
        }
    }

    /// How many racks there are: 0 to the highest used.
    pub(crate) fn racks(&self) -> usize {
        let feeds = self.feeds.iter().map(|feed| rack_of(&feed.racks, feed.publishers - 1, feed.publishers));
        let desks = self.desks.iter().map(|group| rack_of(&group.racks, group.count - 1, group.count));
        feeds.chain(desks).max().map_or(0, |highest| highest + 1)
    }

    /// The region and name of a feed's topic `q`.
    pub(crate) fn topic_of(&self, feed: &Feed, q: usize) -> (usize, String) {
        let per_region = feed.topics / self.regions.len();
        let region = q / per_region;
        (region, format!("{}.{}.{:03}", feed.name, self.regions[region], q % per_region))
    }

    fn read_new_name(&self, table: &Table) -> Result<String, Error> {
        let name = table.required("name", word)?;
        let mut taken = self.feeds.iter().map(|feed| &feed.name).chain(self.desks.iter().map(|group| &group.name));
        table.ensure(!taken.any(|taken| *taken == name), "name", format!("\"{name}\" is used twice"))?;
        let reserved = ["desks", "publishers", "racks"].contains(&name.as_str());
        table.ensure(!reserved, "name", format!("\"{name}\" is reserved for a fault's `on`"))?;
        Ok(name)
    }
}

/// The rack of host `i` of `hosts`.
pub(crate) fn rack_of(racks: &RangeInclusive<usize>, i: usize, hosts: usize) -> usize {
    racks.start() + i * (racks.end() - racks.start() + 1) / hosts
}

impl Feed {
    pub(crate) fn publisher_name(&self, index: usize) -> String {
        format!("{}-{index}", self.name)
    }

    fn read(table: &Table, workload: &Workload) -> Result<Feed, Error> {
        #[rustfmt::skip]
        table.allow(&[
            "name", "publishers", "racks", "topics", "layout", "share", "rate", "zipf", "reshuffle_s", "profile",
            "size", "burst", "tick_ms", "duty", "keys", "deletes", "load_s", "retire_every",
        ])?;
        let publishers = table.required("publishers", count(1..=MOST))?;
        let feed = Feed {
            name: workload.read_new_name(table)?,
            publishers,
            racks: table.required("racks", ends(0..=MOST))?,
            topics: table.required("topics", count(1..=MOST))?,
            layout: table.or(
                "layout",
                Layout::Block,
                one_of(&[("block", Layout::Block), ("spread", Layout::Spread)]),
            )?,
            share: table.or("share", 1, count(1..=publishers))?,
            rate: table.required("rate", within(0.0..=1e9))?,
            zipf: table.or("zipf", 0.0, not_negative)?,
            reshuffle_s: table.or("reshuffle_s", 0.0, not_negative)?,
            profile: table.or("profile", vec![(0.0, 1.0)], profile)?,
            size: table.or("size", 80..=400, ends(0..=1 << 20))?,
            burst: table.or("burst", 1, count(1..=MOST))?,
            tick_ms: table.or("tick_ms", 0.0, not_negative)?,
            duty: table.or("duty", 1.0, within(0.0..=1.0))?,
            keys: table.or("keys", 0, count(0..=MOST))?,
            deletes: table.or("deletes", 0.0, within(0.0..=1.0))?,
            load_s: table.or("load_s", 0.0, within(0.0..=LONGEST_S))?,
            retire_every: table.or("retire_every", 0, count(0..=MOST))?,
        };
        table.ensure(feed.keys == 0 || feed.retire_every == 0, "retire_every", "is only for a feed with no keys")?;
        table.ensure(
            feed.keys == 0 || *feed.size.end() <= 1_000_000,
            "size",
            "must leave room for a key: 1,000,000 at most",
        )?;
        let regions = workload.regions.len();
        let multiple = format!("must be a multiple of the number of regions, {regions}");
        table.ensure(feed.topics.is_multiple_of(regions), "topics", multiple)?;
        let few_eras = feed.reshuffle_s == 0.0 || workload.duration_s / feed.reshuffle_s <= 100_000.0;
        table.ensure(few_eras, "reshuffle_s", "must be 0, or leave the run at most 100,000 eras")?;
        Ok(feed)
    }
}

fn profile(value: &DeValue) -> Reading<Vec<(f64, f64)>> {
    let point = |value: &DeValue| match list(table::real)(value)?[..] {
        [at_s, factor] if factor >= 0.0 => Ok((at_s, factor)),
        _ => Err(String::new()),
    };
    let points =
        list(point)(value).ok().filter(|points| !points.is_empty() && points.is_sorted_by_key(|point| point.0));
    points.ok_or_else(|| "[[s, factor], ...] in order of time, with no negative factor".to_owned())
}

impl DeskGroup {
    /// Whether every subscriber of the group holds this topic at all times.
    pub fn always_holds(&self, topic: &str) -> bool {
        self.always.iter().any(|prefix| topic.starts_with(prefix))
    }

    fn read(table: &Table, workload: &Workload) -> Result<DeskGroup, Error> {
        use Weighting::{Popular, Regional, Uniform};
        table.allow(&[
            "name",
            "count",
            "racks",
            "subscribers",
            "topics",
            "always",
            "interest",
            "conflate",
            "max_age_ms",
            "refuses",
        ])?;
        let refuses: Vec<String> = table.or("refuses", Vec::new(), list(table::text))?;
        let plain = workload.feeds.iter().filter(|feed| feed.keys == 0);
        let names = Vec::from_iter(plain.flat_map(|feed| (0..feed.publishers).map(|i| feed.publisher_name(i))));
        table.ensure(
            refuses.iter().all(|it| names.contains(it)),
            "refuses",
            "must name publishers that keep no state",
        )?;
        let weightings = [("uniform", Uniform), ("regional", Regional), ("popular", Popular)];
        Ok(DeskGroup {
            name: workload.read_new_name(table)?,
            count: table.required("count", count(1..=MOST))?,
            racks: table.required("racks", ends(0..=MOST))?,
            subscribers: table.or("subscribers", 1, count(1..=1_000))?,
            topics: table.or("topics", 300, count(0..=MOST))?,
            always: table.or("always", Vec::new(), list(table::text))?,
            interest: table.or("interest", Regional, one_of(&weightings))?,
            conflate: table.or("conflate", false, table::flag)?,
            max_age_ms: Some(table.or("max_age_ms", 0.0, within(10.0..=LONGEST_S * 1e3))?).filter(|&it| it > 0.0),
            refuses,
        })
    }
}

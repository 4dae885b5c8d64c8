//! 48 desks that all want all of one feed, with no loss but what one narrow link causes, and one fault.

use std::fmt;

use anyhow::{Context, Result};
use lineside::Config;
use lineside_testnet::{Direction, Link, Rate};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::cast::{Cast, FEED_RACK, Mishap};
use crate::clients::{Desk, Role};
use crate::record::{Bottleneck, Harm, MS, Micros, SECOND, WINDOW};

/// What the feed took on its own link with no fault, framing included, at the tag `round-1`. Widths are multiples of
/// it whatever the bus takes now. The case `calm` measured it.
const WIRE_BITS_PER_S: u64 = 21_200_000;
const MESSAGES_PER_S: i64 = 10_000;
const DESKS: usize = 48;
/// The first half of the desks are in it, and the rest in the next.
const NARROW_RACK: usize = 1;
const FAULT_AT: Micros = 3 * SECOND;
/// How long the feed runs on after the desks are due to be current, so that a relapse shows.
const AFTERMATH: Micros = 2 * SECOND;

/// One scene of the family.
#[derive(Clone, Debug, PartialEq)]
pub struct Case {
    /// What `--case` calls it.
    pub name: String,
    place: Place,
    bottleneck: Bottleneck,
    blow: Blow,
    lasts: Micros,
    /// Desks start in the first second, so they either join a running feed or wait for it.
    feed_starts_at: Micros,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Place {
    Uplink,
    Publisher,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Blow {
    /// So many desks, beginning with those behind the narrow uplink.
    Cut(usize),
    Stop,
    None,
}

impl Case {
    /// The four that first showed the collapse, eight that the seed draws, and one with a long backlog.
    pub fn family(seed: u64) -> Vec<Self> {
        let mut cases = vec![
            Self::new("uplink", Place::Uplink, 200, 20 * MS, Blow::Cut(3), 2 * SECOND),
            Self::new("tight", Place::Publisher, 150, 20 * MS, Blow::Cut(4), SECOND),
            Self::new("roomy", Place::Publisher, 300, 20 * MS, Blow::Cut(2), 3 * SECOND),
            Self::new("stop", Place::Publisher, 130, 20 * MS, Blow::Stop, 300 * MS),
        ];
        cases.iter_mut().for_each(|case| case.feed_starts_at = 1_200 * MS);
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        // Dealt rather than drawn, so that every seed has each width, queue, place and size of fault.
        let mut blows = [1..=1, 2..=11, 12..=24, 25..=DESKS - 1, DESKS..=DESKS]
            .map(|desks| Blow::Cut(random.random_range(desks)))
            .to_vec();
        blows.extend([Blow::Stop; 2]);
        let mut widths = [130, 130, 150, 150, 200, 300, random.random_range(130..=300)];
        let mut links = [Place::Uplink, Place::Publisher].map(|place| [(place, 20 * MS), (place, 200 * MS)]).concat();
        links = links.repeat(2);
        widths.shuffle(random);
        links.shuffle(random);
        for (number, ((blow, width), &(place, queue))) in (1..).zip(blows.into_iter().zip(widths).zip(&links)) {
            // Up to 4 s to make up at the least, so that even twice that and a second is within the window.
            let longest = (4 * SECOND * (width - 100) / 100).min(4 * SECOND);
            let lasts = random.random_range(100..=longest / MS) * MS;
            cases.push(Self::new(&format!("drawn-{number}"), place, width, queue, blow, lasts));
        }
        // This one cannot beat the window. Only what it does to the other desks counts.
        let (place, queue) = links[7];
        let blow = Blow::Cut(*[1, 3, 12, 23].choose(random).expect("there are sizes"));
        cases.push(Self::new("drawn-8", place, 130, queue, blow, random.random_range(3_200..=4_000) * MS));
        // All the spare capacity clears this backlog in 6 s.
        let long = Self::new("long", Place::Uplink, 150, 20 * MS, Blow::Cut(3), 3 * SECOND);
        cases.push(Self { feed_starts_at: 1_200 * MS, ..long });
        cases
    }

    /// One of the family, or `calm`, which has no fault and all the room it wants.
    pub fn named(seed: u64, name: &str) -> Result<Self> {
        let calm = Self::new("calm", Place::Publisher, 10_000, 20 * MS, Blow::None, 8 * SECOND);
        let mut cases = Self::family(seed).into_iter().chain([calm]);
        cases.find(|case| case.name == name).with_context(|| format!("there is no case called {name}"))
    }

    fn new(name: &str, place: Place, width_percent: i64, queue: Micros, blow: Blow, lasts: Micros) -> Self {
        Self {
            name: name.into(),
            place,
            bottleneck: Bottleneck { width_percent, queue },
            blow,
            lasts,
            feed_starts_at: 0,
        }
    }

    fn bits_per_s(&self) -> u64 {
        WIRE_BITS_PER_S * self.bottleneck.width_percent as u64 / 100
    }

    pub(super) fn bottleneck(&self) -> Bottleneck {
        self.bottleneck
    }

    pub(super) fn cast(&self, seed: u64) -> Cast {
        let recovery = self.bottleneck.time_to_be_current(self.lasts).unwrap_or(WINDOW);
        let mut cast = Cast::new(seed, NARROW_RACK, FAULT_AT + self.lasts + recovery + AFTERMATH);
        (cast.is_lossy, cast.groups) = (false, Config::default().groups);

        let feed = cast.add("feed".into(), FEED_RACK, Role::FeedInC { messages_per_s: MESSAGES_PER_S });
        feed.starts_at = self.feed_starts_at;
        let mishap = |harm| Mishap { harm, at: FAULT_AT, lasts: self.lasts };
        feed.mishaps.extend((self.blow == Blow::Stop).then_some(mishap(Harm::Pause)));
        let link = match self.place {
            Place::Uplink => (Link::Rack(NARROW_RACK), Direction::Down),
            Place::Publisher => (Link::Host(feed.host), Direction::Up),
        };
        let buffer_bytes = self.bits_per_s() / 8 * self.bottleneck.queue as u64 / SECOND as u64;
        cast.narrow_link = Some((link.0, link.1, Rate { bits_per_s: self.bits_per_s(), buffer_bytes }));

        let desk = Role::DeskInC(Desk { patterns: vec!["steady.>".into()], ..Desk::default() });
        let add = |number| cast.add(format!("desk-{number}"), NARROW_RACK + 2 * number / DESKS, desk.clone()).host;
        let hosts: Vec<_> = (0..DESKS).map(add).collect();
        if let Blow::Cut(desks) = self.blow {
            cast.shared_cut = Some((hosts[..desks].to_vec(), mishap(Harm::Cut)));
        }
        cast
    }
}

impl fmt::Display for Case {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let place = if self.place == Place::Uplink { "The uplink of a rack of 24" } else { "The publisher's link" };
        let (width, megabits) = (self.bottleneck.width_percent as f64 / 100.0, self.bits_per_s() as f64 / 1e6);
        write!(f, "{place} at {width}x ({megabits} Mbit/s), with a queue of {} ms: ", self.bottleneck.queue / MS)?;
        match self.blow {
            Blow::Cut(desks) => write!(f, "{desks} of {DESKS} desks cut for {} ms", self.lasts / MS),
            Blow::Stop => write!(f, "the publisher stops for {} ms", self.lasts / MS),
            Blow::None => write!(f, "no fault"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_last_drawn_case_of_a_seed_cannot_beat_the_window() {
        for seed in 0..200 {
            let times = Case::family(seed).into_iter().map(|case| case.bottleneck.time_to_be_current(case.lasts));
            let times: Vec<_> = times.collect();
            assert_eq!(times[..4], [5, 5, 4, 3].map(|seconds| Some(seconds * SECOND)));
            assert!(times[4..11].iter().all(|time| time.is_some_and(|time| time < WINDOW)), "{times:?}");
            assert_eq!(times[11..], [None, Some(13 * SECOND)]);
        }
    }
}

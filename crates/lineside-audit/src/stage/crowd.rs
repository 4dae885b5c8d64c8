//! A crowd of light desks that all miss the same seconds, behind a link too narrow to serve them one by one.
//!
//! A publisher then serves them on shadows. Meanwhile feeds and desks are killed, paused and closed, and the few
//! desks on the feeds' side of the link, which missed nothing, must not notice.

use lineside_testnet::{Direction, Link, Rate};
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::cast::{Cast, FEED_RACK, Mishap};
use crate::clients::{Desk, FAMILIES, Feed, Role};
use crate::record::{Harm, MS, Micros, SECOND, WINDOW};

const CROWD: usize = 72;
/// Beside the control group, two for each feed.
pub(super) const FEW_GROUPS: u16 = 7;
/// Crosses the link in a small part of the time allowed.
const LARGEST_BYTES: usize = 32 << 10;

/// Far enough apart for the crowd to be current again in between.
const CUTS: [Micros; 3] = [3 * SECOND, 15 * SECOND, 27 * SECOND];
const CUT_LASTS: Micros = 3 * SECOND;

/// The feeds' way out, which never has room for them once for each desk.
pub(super) struct Strait {
    messages_per_s: i64,
    bits_per_s: u64,
}

/// About four times what the feeds take, with their parity and headers.
pub(super) const NARROW: Strait = Strait { messages_per_s: 550, bits_per_s: 64_000_000 };
/// Under twice, so that even a shared catch-up can overflow it.
pub(super) const TOO_NARROW: Strait = Strait { messages_per_s: 300, bits_per_s: 16_000_000 };

impl Cast {
    pub fn crowd(seed: u64, Strait { messages_per_s, bits_per_s }: Strait) -> Self {
        use Harm::*;
        // It ends when the crowd has had time to be held to the limits of desks with no trouble.
        let mut cast = Self::new(seed, FEED_RACK, CUTS[2] + CUT_LASTS + WINDOW + 2 * SECOND);
        cast.narrow_link = Some((Link::Rack(FEED_RACK), Direction::Up, Rate { bits_per_s, buffer_bytes: 64 << 10 }));
        cast.uplink_mishaps = CUTS.map(|at| Mishap { harm: Cut, at, lasts: CUT_LASTS }).into();

        let mut harms = [Some(Kill), Some(Close), Some(Pause)].repeat(2);
        harms.extend([None; 3]);
        harms.shuffle(&mut cast.random);
        for (number, harms) in harms.chunks(CUTS.len()).enumerate() {
            let name = format!("f{number}");
            let feed = Feed { name, messages_per_s, largest_bytes: LARGEST_BYTES, has_watermarks: true };
            cast.add_with_harms(format!("feed-{number}"), FEED_RACK, Role::Feed(feed), harms);
        }

        for number in 0..CROWD {
            let family = FAMILIES.choose(&mut cast.random).expect("there are families");
            let mut desk = desk(&[&format!("*.{family}.*"), "*.rare.>"]);
            desk.passing_patterns.extend((number % 8 == 0).then(|| format!("*.*.{}", number / 8 % 8)));
            desk.rewind = if number % 2 == 0 { 2 * SECOND } else { 0 };
            let harm = [Kill, Close, Pause, Pause, Cut, Lossy].get(number).copied();
            cast.add_with_harms(format!("crowd-{number}"), 1 + number % 2, Role::Desk(desk), &[harm; 3]);
        }
        cast.tapped_host = Some(cast.racks.len() - 1);

        // One whose topics are quiet is behind by a long time as soon as it lacks one message.
        let beside = [("broad", "*.joint.*", None), ("paused", "*.c.0", Some(Pause)), ("killed", "*.c.1", Some(Kill))];
        let quiet = [("quiet-0", "*.a.1", None), ("quiet-1", "*.b.2", None), ("quiet-2", "*.b.5", None)];
        for (name, pattern, harm) in beside.into_iter().chain(quiet) {
            cast.add_with_harms(format!("beside-{name}"), FEED_RACK, Role::Desk(desk(&[pattern])), &[harm; 3]);
        }
        cast
    }

    /// Each harm follows one of the cuts.
    fn add_with_harms(&mut self, name: String, rack: usize, role: Role, harms: &[Option<Harm>]) {
        let mut strike = |(cut, harm): (Micros, &Option<Harm>)| {
            let at = cut + CUT_LASTS + self.random.random_range(1_200 * MS..2 * SECOND);
            Some(Mishap { harm: (*harm)?, at, lasts: self.random.random_range(-200 * MS..SECOND).max(0) })
        };
        let mishaps = CUTS.into_iter().zip(harms).filter_map(&mut strike).collect();
        self.add(name, rack, role).mishaps = mishaps;
    }
}

fn desk(patterns: &[&str]) -> Desk {
    Desk { patterns: patterns.iter().map(|&pattern| pattern.into()).collect(), ..Desk::default() }
}

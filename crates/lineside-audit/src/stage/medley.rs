//! A few dozen clients, each with troubles of its own: every harm, at every length.

use lineside::MAX_MESSAGE_BYTES;
use rand::Rng;
use rand::seq::IndexedRandom;

use super::cast::{Cast, FEED_RACK, Node, Standing};
use crate::clients::{Desk, FAMILIES, Feed, Role};
use crate::record::{Harm, SECOND};

/// Its desks lose their uplink together, and so catch up together.
const REMOTE_RACK: usize = 3;
const FEEDS: usize = 7;

impl Cast {
    pub fn medley(seed: u64) -> Self {
        let mut cast = Self::new(seed, REMOTE_RACK, 62 * SECOND);
        cast.add_feeds();
        cast.add_desks();
        for (standing, name) in [(Standing::WrongKey, "stranger"), (Standing::NoKey, "passer-by")] {
            let impostor = Feed {
                name: "f0".into(),
                messages_per_s: 200,
                largest_bytes: MAX_MESSAGE_BYTES,
                has_watermarks: false,
            };
            cast.add(format!("{name}-feed"), FEED_RACK, Role::Feed(impostor)).standing = standing;
            let desk = Desk { patterns: vec!["f1.>".into()], ..Desk::default() };
            cast.add(format!("{name}-desk"), 1, Role::Desk(desk)).standing = standing;
        }
        cast
    }

    fn add_feeds(&mut self) {
        use Harm::*;
        self.add("steady-feed".into(), FEED_RACK, feed(0, 10_000));
        // Too little for its rate, so that some of its messages are refused.
        self.add("cramped-feed".into(), FEED_RACK, feed(1, 3_000)).memory_cap = Some(6 << 20);
        let harms = [Pause, Cut, Deaf, Mute, Kill, Close, Unplugged, Lossy];
        let mut deck = Vec::new();
        for number in 2..5 {
            let mishaps = self.deal(&mut deck, &harms, 3 * SECOND);
            self.add(format!("troubled-feed-{number}"), FEED_RACK, feed(number, 3_000)).mishaps = mishaps;
        }
        let mishaps = self.deal(&mut Self::crashes(), &[], 2 * SECOND);
        self.add("crashing-feed".into(), FEED_RACK, feed(5, 2_000)).mishaps = mishaps;

        // Its twin starts at any time, perhaps while it is away.
        let mishaps = self.deal(&mut Vec::new(), &[Pause, Cut, Mute], 8 * SECOND);
        self.add("elder-twin".into(), FEED_RACK, feed(6, 1_000)).mishaps = mishaps;
        let starts_at = self.random.random_range(5 * SECOND..40 * SECOND);
        self.add("younger-twin".into(), FEED_RACK, feed(6, 1_000)).starts_at = starts_at;
    }

    fn add_desks(&mut self) {
        use Harm::*;
        for number in 0..6 {
            self.add_desk(format!("steady-desk-{number}"), 1, number >= 4);
        }
        let steady_host = self.racks.len() - 1;
        let mishaps = self.deal(&mut Vec::new(), &[Pause, Kill], 4 * SECOND);
        let host_mate = self.add_desk("host-mate".into(), 1, false);
        (host_mate.host, host_mate.mishaps) = (steady_host, mishaps);
        self.racks.pop();
        self.tapped_host = Some(self.add_desk("tapped-desk".into(), 1, false).host);

        let harms = [Pause, Cut, Deaf, Mute, Kill, Unplugged, Lossy, Congested];
        let mut deck = Vec::new();
        for number in 0..9 {
            let mishaps = self.deal(&mut deck, &harms, 6 * SECOND);
            let desk = self.add_desk(format!("troubled-desk-{number}"), 1 + number % 2, number % 3 == 0);
            (desk.mishaps, desk.memory_cap) = (mishaps, (number % 4 == 1).then_some(1 << 20));
        }
        for number in 0..6 {
            self.add_desk(format!("remote-desk-{number}"), REMOTE_RACK, false);
        }
        self.uplink_mishaps = self.deal(&mut Vec::new(), &[Cut, Deaf], 6 * SECOND);
    }

    /// Every desk wants two families, so that some lanes have an audience large enough for parity.
    fn add_desk(&mut self, name: String, rack: usize, is_fickle: bool) -> &mut Node {
        let mut patterns = vec!["*.a.*".into(), "*.rare.>".into()];
        patterns.extend(self.patterns(3));
        let passing_patterns = self.patterns(if is_fickle { 6 } else { 0 });
        let rewind = if self.random.random() { 0 } else { 2 * SECOND };
        self.add(name, rack, Role::Desk(Desk { patterns, rewind, passing_patterns, ..Desk::default() }))
    }

    fn patterns(&mut self, count: usize) -> Vec<String> {
        let random = &mut self.random;
        let draw = |_| {
            let (feed, number) = (random.random_range(0..FEEDS), random.random_range(0..8));
            let family = FAMILIES.choose(random).expect("there are families");
            match random.random_range(0..4) {
                0 => format!("f{feed}.>"),
                1 => format!("f{feed}.{family}.*"),
                2 => format!("*.*.{number}"),
                _ => format!("*.{family}.{number}"),
            }
        };
        (0..count).map(draw).collect()
    }
}

fn feed(number: usize, messages_per_s: i64) -> Role {
    Role::Feed(Feed {
        name: format!("f{number}"),
        messages_per_s,
        largest_bytes: MAX_MESSAGE_BYTES,
        has_watermarks: true,
    })
}

//! Applications that cannot keep up, and other ways to be left with an old screen, on a network that loses nothing.
//!
//! With no loss, a desk that has no trouble has no reason ever to be told that it is behind.

use rand::Rng;

use super::cast::{Cast, FEED_RACK, Mishap, Node, Standing};
use crate::clients::{Desk, Feed, Labour, Role};
use crate::record::{Harm, MS, Micros, SECOND};

/// Long enough after the desks for them to be told that they hear nobody.
const FEEDS_START: Micros = 2 * SECOND;
const RACK: usize = 1;

impl Cast {
    pub fn slow(seed: u64) -> Self {
        use Harm::*;
        let mut cast = Self::new(seed, RACK, 20 * SECOND);
        (cast.is_lossy, cast.is_key_replaced) = (false, false);
        cast.add_late_feed(0, 2_500, &[]);
        cast.add_late_feed(1, 200, &[Pause, Kill, Mute, Close]);
        // Most of its topics are quiet for seconds on end.
        cast.add_late_feed(2, 5, &[]);

        cast.add_watcher("healthy", &["f0.>", "f2.>"]);
        cast.add_watcher("quiet", &["f2.>"]);
        cast.add_watcher("broad", &["f0.>", "f1.>", "f2.>"]);
        for harm in [Pause, Cut, Deaf, Mute, Unplugged, Congested] {
            let mishaps = cast.spread(&[harm; 3]);
            cast.add_watcher(&format!("{harm:?}").to_lowercase(), &["f0.>", "f1.>", "f2.>"]).mishaps = mishaps;
        }
        let fickle = Desk { passing_patterns: vec!["f0.a.*".into(), "f1.>".into()], ..watcher(&["f2.>"]) };
        cast.add("fickle".into(), RACK, Role::Desk(fickle));
        let rewinder = Desk { rewind: 3 * SECOND, ..watcher(&["f0.>", "f2.>"]) };
        cast.add("rewinder".into(), RACK, Role::Desk(rewinder)).starts_at = 8 * SECOND;
        cast.add_watcher("wrong-key", &["f0.>"]).standing = Standing::WrongKey;
        cast.add_watcher("no-key", &["f0.>"]).standing = Standing::NoKey;

        // Half as fast as its feeds, so it ends 4 s behind. The usual socket of 16 MiB holds all of that.
        cast.add_labourer("slow", 800, 8 * SECOND);
        cast.add_labourer("slow-small-socket", 800, 8 * SECOND).socket_bytes = Some(256 << 10);
        cast.add_labourer("slow-small-hold", 800, 8 * SECOND).memory_cap = Some(1 << 20);
        cast.add_labourer("barely-slow", 400, 8 * SECOND);
        cast.add_labourer("very-slow", 20 * MS, 3 * SECOND);
        cast.add_labourer("stuck", SECOND, 3 * SECOND);
        let in_c = cast.add_labourer("slow-in-c", 800, 8 * SECOND);
        if let Role::Desk(desk) = &in_c.role {
            in_c.role = Role::DeskInC(desk.clone());
        }
        cast
    }

    fn add_late_feed(&mut self, number: usize, messages_per_s: i64, harms: &[Harm]) {
        let feed = Feed { name: format!("f{number}"), messages_per_s, largest_bytes: 32 << 10, has_watermarks: true };
        let mishaps = self.spread(harms);
        let node = self.add(format!("feed-{number}"), FEED_RACK, Role::Feed(feed));
        (node.starts_at, node.mishaps) = (FEEDS_START, mishaps);
    }

    fn add_watcher(&mut self, name: &str, patterns: &[&str]) -> &mut Node {
        self.add(name.into(), RACK, Role::Desk(watcher(patterns)))
    }

    fn add_labourer(&mut self, name: &str, per_message: Micros, lasts: Micros) -> &mut Node {
        let at = self.random.random_range(4 * SECOND..5 * SECOND);
        let labour = Some(Labour { from: at, until: at + lasts, per_message });
        let node = self.add(name.into(), RACK, Role::Desk(Desk { labour, ..watcher(&["f0.>", "f2.>"]) }));
        node.mishaps = vec![Mishap { harm: Harm::Slow, at, lasts }];
        node
    }

    /// One every 3.5 s, each of a length from under `behind_after` to well over the 500 ms of `Silent`.
    fn spread(&mut self, harms: &[Harm]) -> Vec<Mishap> {
        let strike = |(number, &harm): (Micros, &Harm)| Mishap {
            harm,
            at: 4 * SECOND + number * 3_500 * MS + self.random.random_range(0..500 * MS),
            lasts: self.random.random_range(100 * MS..1_500 * MS),
        };
        (0..).zip(harms).map(strike).collect()
    }
}

/// It also keeps asking how fresh a busy topic is, and two less busy ones.
fn watcher(patterns: &[&str]) -> Desk {
    Desk {
        patterns: patterns.iter().map(|&pattern| pattern.into()).collect(),
        watched: ["f0.a.0", "f1.joint.1", "f2.b.2"].map(String::from).into(),
        ..Desk::default()
    }
}

//! A map of the latest values takes a snapshot when that is smaller than its backlog.

use lineside_state::{Pace, WatchId};

use crate::bus::Bus;

/// A publisher of 5,000 changes a second to so many keys, and a desk whose line has half as much room again.
struct ThinLine {
    bus: Bus,
    feed: usize,
    desk: usize,
    watch: WatchId,
    keys: u64,
}

impl ThinLine {
    fn new(pace: Pace, keys: u64) -> Self {
        let mut bus = Bus::with_defaults(1);
        let (feed, desk) = (bus.start_feed("box"), bus.start_desk(pace));
        bus.desk(desk).looks_every_ms = 100;
        let watch = bus.watch(desk, "pos.>", &["box"]);
        let mut line = Self { bus, feed, desk, watch, keys };
        (0..keys).for_each(|key| line.put(key));
        line.bus.complete(feed);
        line.run(2000);
        line.bus.nodes[desk].bytes_per_ms = Some(2200);
        line
    }

    fn put(&mut self, number: u64) {
        let key = number % self.keys;
        self.bus.put(self.feed, &format!("pos.{}", key % 4), &format!("T{key}"), &format!("{number:240}"));
    }

    fn run(&mut self, millis: u64) {
        for _ in 0..millis {
            (0..5).for_each(|n| self.put(self.bus.ms * 5 + n));
            self.bus.run(1);
        }
    }

    /// Returns how long after the cut the watch is complete and fresh, and how many changes it skipped.
    fn recover_from_cut(&mut self, millis: u64) -> (u64, u64) {
        self.bus.nodes[self.desk].is_cut = true;
        self.run(millis);
        self.bus.heal(self.desk);
        let healed_at = self.bus.ms;
        while !matches!(self.bus.status(self.desk, self.watch), it if it.is_complete && it.is_fresh) {
            self.run(10);
            assert!(self.bus.ms < healed_at + 20_000);
        }
        let took = self.bus.ms - healed_at;
        self.bus.run(500);
        (0..4).for_each(|n| self.bus.assert_shows(self.desk, self.watch, self.feed, &format!("pos.{n}")));
        (took, self.bus.desk(self.desk).subscriber.counters().messages_too_old)
    }
}

#[test]
fn a_small_map_on_a_thin_line_is_fresh_within_a_second_of_a_long_cut() {
    let (took, skipped) = ThinLine::new(Pace::Latest, 500).recover_from_cut(3000);
    assert!(took < 1000 && skipped > 14_000, "{took} ms, and {skipped} skipped");
}

#[test]
fn a_map_that_is_larger_than_its_backlog_fetches_the_backlog() {
    assert_eq!(ThinLine::new(Pace::Latest, 8000).recover_from_cut(400).1, 0);
}

#[test]
fn a_watcher_of_every_change_skips_none() {
    assert_eq!(ThinLine::new(Pace::Every, 500).recover_from_cut(1000).1, 0);
}

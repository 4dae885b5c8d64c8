//! Several publishers of one key, at a desk that misses changes: a lookup never goes back, and is live only if no live or later value differs.

use lineside_seeds::KnownBug;
use lineside_state::{Pace, Watches};

use crate::bus::Bus;
use crate::shared_topics::{NAMES, TOPIC, look, looks, looks_through_a_cut, pair, start_feed};

/// A live value may be this old.
const FRESH_MS: u64 = 275;

/// Puts that are closer than this have no order.
const SLACK_MS: u64 = 7;

#[test]
fn a_value_that_another_publisher_changed_within_a_cut_is_never_live_after_it() {
    for (seed, cut_ms) in (0..8).flat_map(|seed| [(seed, 500), (seed, 5000)]) {
        let (mut bus, [moving, _hung], desk) = pair(seed, NAMES[seed as usize % 2]);
        bus.nodes[desk].is_cut = true;
        bus.try_change(moving, TOPIC, "N17", (seed < 4).then_some(b"danger")).unwrap();
        bus.run(300);
        let seen = looks_through_a_cut(&mut bus, desk, cut_ms);
        assert!(!seen.contains(&"clear live".into()), "seed {seed}, {cut_ms} ms: {seen:?}");
    }
}

#[test]
fn a_value_that_another_publisher_changed_back_within_a_long_cut_is_not_live_after_its_death() {
    for seed in 0..8 {
        let (mut bus, [moving, hung], desk) = pair(seed, NAMES[seed as usize % 2]);
        bus.nodes[desk].is_cut = true;
        [moving, hung].into_iter().for_each(|feed| bus.put(feed, TOPIC, "N17", "caution"));
        bus.run(500);
        bus.put(moving, TOPIC, "N17", "clear");
        let mut seen = looks_through_a_cut(&mut bus, desk, 5000);
        bus.kill(moving);
        seen.extend(looks(&mut bus, desk, 3000));
        assert!(!seen.contains(&"caution live".into()), "seed {seed}: {seen:?}");
    }
}

#[test]
fn a_hung_publishers_value_is_not_live_while_the_state_of_a_standby_that_began_in_a_cut_is_fetched() {
    for (seed, cut_ms) in (0..6).flat_map(|seed| [(seed, 500), (seed, 5000)]) {
        let mut bus = Bus::new(seed);
        let (desk, _hung) = (bus.start_desk(Pace::Every), start_feed(&mut bus, "primary", "clear"));
        bus.watch(desk, "signal.>", &[]);
        bus.run(1000 + 9 * seed);
        bus.nodes[desk].is_cut = true;
        let standby = start_feed(&mut bus, "standby", "danger");
        (0..500).for_each(|key| bus.put(standby, TOPIC, &key.to_string(), &"x".repeat(200)));
        bus.run(cut_ms);
        bus.heal(desk);
        bus.nodes[desk].bytes_per_ms = Some(200);
        // The desk must first hear it, and learn its topics.
        bus.run(FRESH_MS);
        let seen = looks(&mut bus, desk, 4000);
        assert_eq!(seen, ["clear stale", "clear disputed"], "seed {seed}, {cut_ms} ms");
    }
}

#[test]
fn a_value_that_closely_followed_a_dead_publishers_is_live_again_after_a_long_cut() {
    for names in NAMES {
        let (mut bus, [dead, live], desk) = pair(1, names);
        for (feed, aspect) in [(dead, "caution"), (live, "danger")] {
            bus.put(feed, TOPIC, "N17", aspect);
            bus.run(3);
        }
        bus.kill(dead);
        bus.run(1000);
        assert_eq!(looks_through_a_cut(&mut bus, desk, 5000), ["danger live", "danger stale", "danger live"]);
    }
}

#[test]
fn a_key_that_passes_to_another_publisher_within_a_cut_is_live_after_it() {
    for (names, cut_ms) in NAMES.into_iter().flat_map(|names| [(names, 500), (names, 5000)]) {
        let (mut bus, [giver, taker], desk) = pair(1, names);
        bus.nodes[desk].is_cut = true;
        bus.delete(giver, TOPIC, "N17");
        bus.run(100);
        bus.put(taker, TOPIC, "N17", "danger");
        bus.run(100);
        bus.put(giver, TOPIC, "N19", "clear");
        bus.delete(giver, TOPIC, "N19");
        assert_eq!(looks_through_a_cut(&mut bus, desk, cut_ms).last().unwrap(), "danger live", "{cut_ms} ms");
    }
}

#[test]
fn a_value_is_not_live_beside_a_publisher_that_died_before_its_changes_were_fetched() {
    let (mut bus, [moving, _hung], desk) = pair(1, NAMES[0]);
    bus.nodes[desk].is_cut = true;
    bus.put(moving, TOPIC, "N17", "danger");
    bus.run(5000);
    bus.heal(desk);
    bus.run(100);
    bus.kill(moving);
    assert!(!looks(&mut bus, desk, 3000).contains(&"clear live".into()), "an outdated value is live");
}

#[test]
fn a_hung_publishers_value_is_never_live_after_a_cut_in_which_a_standby_began() {
    let mut bus = Bus::new(0);
    let (desk, _hung) = (bus.start_desk(Pace::Every), start_feed(&mut bus, "primary", "clear"));
    bus.watch(desk, "signal.>", &[]);
    bus.run(1000);
    bus.nodes[desk].is_cut = true;
    start_feed(&mut bus, "standby", "danger");
    bus.run(300);
    assert!(!looks_through_a_cut(&mut bus, desk, 500).contains(&"clear live".into()), "an outdated value is live");
}

#[test]
fn a_key_that_passes_to_another_publisher_before_many_other_deletes_is_live_after_a_long_cut() {
    let bug = KnownBug::new("A key that changed hands during a long cut, before many other deletes, stays disputed");
    bug.breaks("it stays disputed", 1).in_script(|| {
        let (mut bus, [giver, taker], desk) = pair(1, NAMES[0]);
        bus.nodes[desk].is_cut = true;
        bus.delete(giver, TOPIC, "N17");
        bus.run(100);
        bus.put(taker, TOPIC, "N17", "danger");
        for key in 0..100 {
            bus.put(giver, TOPIC, &key.to_string(), "clear");
            bus.delete(giver, TOPIC, &key.to_string());
        }
        assert_eq!(looks_through_a_cut(&mut bus, desk, 5000).last().unwrap(), "danger live", "it stays disputed");
    });
}

#[test]
fn what_is_remembered_of_disputed_keys_counts_against_the_desks_cap() {
    for is_disputed in [false, true] {
        let mut bus = Bus::new(1);
        let desk = bus.start_desk(Pace::Every);
        bus.desk(desk).watches = Watches::with_cap(Pace::Every, 64 << 10);
        bus.watch(desk, "signal.>", &[]);
        let feeds = NAMES[0].map(|name| start_feed(&mut bus, name, "clear"));
        for key in 0..200 {
            bus.put(feeds[0], TOPIC, &key.to_string(), "clear");
            bus.put(feeds[1], TOPIC, &key.to_string(), if is_disputed { "other" } else { "clear" });
            bus.run(5);
        }
        assert_eq!(bus.desk(desk).watches.has_run_out(), is_disputed);
    }
}

/// One publisher's name, through all its lives.
struct Publisher {
    name: &'static str,
    node: Option<usize>,
    /// Its value, and since when it has had that.
    value: (Option<String>, u64),
    /// The longest that the desk has been able to hear it since it began, or was itself last cut off.
    heard_for: u64,
    reachable_since: u64,
}

struct World {
    bus: Bus,
    desk: usize,
    publishers: Vec<Publisher>,
    desk_cut_at: u64,
    /// The last value that a lookup gave, and the latest put of it that the desk had then.
    given: (String, u64),
    story: Vec<String>,
}

impl World {
    fn new(seed: u64) -> Self {
        let mut bus = Bus::new(seed);
        let names = &["feed-b", "feed-a", "feed-c"][..2 + seed as usize % 2];
        let publishers = Vec::from_iter(names.iter().map(|&name| {
            let phase = bus.dice.u64(..50);
            bus.run(phase);
            let node = Some(start_feed(&mut bus, name, "clear"));
            Publisher { name, node, value: (Some("clear".into()), 0), heard_for: 0, reachable_since: 0 }
        }));
        let desk = bus.start_desk([Pace::Every, Pace::Latest][seed as usize / 2 % 2]);
        bus.desk(desk).copy = Some(Default::default());
        bus.watch(desk, "signal.>", &[]);
        bus.run(1000);
        Self { bus, desk, publishers, desk_cut_at: 0, given: Default::default(), story: vec![format!("seed {seed}")] }
    }

    fn change(&mut self, which: usize, value: Option<&str>) {
        let it = &mut self.publishers[which];
        let Some(node) = it.node else { return };
        self.bus.try_change(node, TOPIC, "N17", value.map(str::as_bytes)).unwrap();
        if it.value.0.as_deref() != value {
            it.value = (value.map(str::to_owned), self.bus.ms);
        }
    }

    fn act(&mut self) {
        let (which, action) = (self.bus.dice.usize(..self.publishers.len()), self.bus.dice.u8(..14));
        let value = ["clear", "caution", "danger"].get(self.bus.dice.usize(..4)).copied();
        self.story.push(format!("at {}, {action} of {which} with {value:?}", self.bus.ms));
        match (action, self.publishers[which].node) {
            (0, Some(node)) => (_, self.publishers[which].node) = (self.bus.kill(node), None),
            (1, Some(node)) => (_, self.publishers[which].node) = (self.bus.close(node), None),
            (2, Some(node)) => self.bus.nodes[node].is_cut = true,
            (3..5, Some(node)) => self.bus.heal(node),
            (0..5, None) => {
                let node = self.bus.start_feed(self.publishers[which].name);
                (self.publishers[which].node, self.publishers[which].value) = (Some(node), (None, self.bus.ms));
                self.change(which, value);
                self.bus.complete(node);
            }
            (5..7, _) => self.bus.nodes[self.desk].is_cut = true,
            (7..9, _) => self.bus.heal(self.desk),
            (9..11, _) => (0..self.publishers.len()).for_each(|which| self.change(which, value)),
            _ => self.change(which, value),
        }
    }

    /// Each value that the desk holds, and when it was really put.
    fn held(&self) -> Vec<(String, u64)> {
        let panes = self.bus.nodes[self.desk].desk.as_ref().unwrap().screen.panes.values();
        Vec::from_iter(panes.filter_map(|pane| {
            let (value, (epoch, seq)) = (pane.keys.get("N17")?, pane.version?);
            let put_at = self.bus.diaries[&epoch].topics[TOPIC].1[seq as usize - 1];
            Some((String::from_utf8_lossy(value).into_owned(), put_at))
        }))
    }

    fn judge(&mut self) {
        let now = self.bus.ms;
        if self.bus.nodes[self.desk].is_cut {
            self.desk_cut_at = now;
        }
        for it in &mut self.publishers {
            if it.node.is_none_or(|node| self.bus.nodes[node].is_cut) {
                (it.reachable_since, it.heard_for) = (now, 0);
            }
            it.heard_for = it.heard_for.max(now - it.reachable_since.max(self.desk_cut_at));
        }
        let Some((value, is_live)) = self.bus.get(self.desk, TOPIC, "N17") else { return };
        let (held, story) = (self.held(), &self.story);
        let put_at = held.iter().filter(|it| it.0 == value).map(|it| it.1).max().unwrap();
        let is_later = |other: u64| other > put_at + SLACK_MS + (now - put_at) / 1000;
        assert!(value == self.given.0 || !is_later(self.given.1), "{value} came back at {now}: {story:?}");
        self.given = (value.clone(), put_at.max(self.given.1));
        if is_live {
            assert!(!held.iter().any(|it| is_later(it.1)), "{value} is live beside {held:?} at {now}: {story:?}");
            let heard = self.publishers.iter().filter(|it| it.heard_for > FRESH_MS);
            let mut settled = heard.filter(|it| it.value.1 + FRESH_MS < now).filter_map(|it| it.value.0.as_ref());
            assert!(settled.all(|it| *it == value), "{value} is live though another differs at {now}: {story:?}");
        }
    }
}

fn follow_a_key_through_faults(seed: u64) {
    let mut world = World::new(seed);
    for _ in 0..30 {
        world.act();
        for _ in 0..[2, 20, 140, 600][world.bus.dice.usize(..4)] {
            world.bus.run(5);
            world.judge();
        }
    }
    (0..world.bus.nodes.len()).for_each(|node| world.bus.heal(node));
    (0..world.publishers.len()).for_each(|which| world.change(which, Some("last")));
    world.bus.run(3000);
    if world.publishers.iter().any(|it| it.node.is_some()) {
        assert_eq!(look(&world.bus, world.desk), "last live", "{:?}", world.story);
    }
}

#[test]
fn a_shared_key_never_goes_back_and_is_live_only_if_no_live_or_later_value_differs() {
    crate::members::for_seeds(0..40, follow_a_key_through_faults);
}

//! Several publishers of one topic: whose values a watch takes, and which of them a lookup gives.

use lineside_state::Pace;

use crate::bus::Bus;

const TOPIC: &str = "signal.north";

/// Each case is tried with the names in both orders.
const NAMES: [[&str; 2]; 2] = [["feed-a", "feed-b"], ["feed-b", "feed-a"]];

fn start_feed(bus: &mut Bus, name: &str, aspect: &str) -> usize {
    let feed = bus.start_feed(name);
    bus.put(feed, TOPIC, "N17", aspect);
    bus.complete(feed);
    feed
}

/// Two feeds that both say `clear`, and a desk that is in step with them.
fn pair(seed: u64, names: [&str; 2]) -> (Bus, [usize; 2], usize) {
    let mut bus = Bus::new(seed);
    let feeds = names.map(|name| {
        // Their heartbeats fall at different times.
        let phase = bus.dice.u64(..50);
        bus.run(phase);
        start_feed(&mut bus, name, "clear")
    });
    let desk = bus.start_desk(Pace::Every);
    bus.watch(desk, "signal.>", &[]);
    bus.run(1000);
    (bus, feeds, desk)
}

/// What a lookup gives, in words.
fn look(bus: &Bus, desk: usize) -> String {
    let desk = bus.nodes[desk].desk.as_ref().unwrap();
    let Some(entry) = desk.watches.get(bus.now(), &desk.subscriber, TOPIC, "N17") else { return "none".into() };
    let standing = match (entry.is_live, entry.is_disputed) {
        (true, false) => "live",
        (false, false) => "stale",
        (false, true) => "disputed",
        (true, true) => panic!("a disputed value is called live"),
    };
    format!("{} {standing}", String::from_utf8_lossy(entry.value))
}

/// Each different answer, looking every millisecond.
fn looks(bus: &mut Bus, desk: usize, millis: u64) -> Vec<String> {
    let mut all = Vec::from_iter((0..millis).map(|_| {
        bus.run(1);
        look(bus, desk)
    }));
    all.dedup();
    all
}

fn looks_through_a_cut(bus: &mut Bus, desk: usize, millis: u64) -> Vec<String> {
    bus.nodes[desk].is_cut = true;
    let mut all = looks(bus, desk, millis);
    bus.heal(desk);
    all.extend(looks(bus, desk, 2000));
    all.dedup();
    all
}

#[test]
fn a_watch_that_names_its_publishers_takes_nothing_from_another() {
    for [named, stray] in NAMES {
        let mut bus = Bus::new(1);
        let (desk, feed) = (bus.start_desk(Pace::Every), start_feed(&mut bus, named, "danger"));
        let watch = bus.watch(desk, "signal.>", &[named]);
        bus.run(1000);
        let stray = start_feed(&mut bus, stray, "clear");
        assert_eq!(looks(&mut bus, desk, 1000), ["danger live"]);
        bus.put(stray, "signal.south", "S1", "clear");
        bus.run(1000);
        assert_eq!((bus.get(desk, "signal.south", "S1"), bus.desk(desk).screen.panes.len()), (None, 1));
        bus.kill(feed);
        assert_eq!(looks(&mut bus, desk, 4000), ["danger live", "danger stale"]);
        assert_eq!(bus.status(desk, watch).waiting_for, [named]);
    }
}

#[test]
fn a_watch_of_everyone_does_not_let_a_stray_into_lookups_or_into_a_watch_that_names_its_publishers() {
    for [named, stray] in NAMES {
        let mut bus = Bus::new(1);
        let (desk, stray) = (bus.start_desk(Pace::Every), start_feed(&mut bus, stray, "clear"));
        let open = bus.watch(desk, ">", &[]);
        bus.run(1000);
        start_feed(&mut bus, named, "danger");
        bus.run(1000);
        let watch = bus.watch(desk, "signal.>", &[named]);
        assert_eq!(looks(&mut bus, desk, 500), ["danger live"]);
        bus.kill(stray);
        assert_eq!(looks(&mut bus, desk, 3000), ["danger live"]);
        let status = bus.status(desk, watch);
        assert!(status.is_complete && status.is_fresh && !bus.status(desk, open).is_complete);
        assert_eq!(bus.synced(desk, watch).as_deref(), Some(named));
    }
}

#[test]
fn a_newcomer_that_disagrees_leaves_the_value_as_it_was_and_disputed() {
    for [first, second] in NAMES {
        let mut bus = Bus::new(1);
        let (desk, feed) = (bus.start_desk(Pace::Every), start_feed(&mut bus, first, "danger"));
        bus.watch(desk, "signal.>", &[]);
        bus.run(1000);
        start_feed(&mut bus, second, "clear");
        assert_eq!(looks(&mut bus, desk, 1000), ["danger live", "danger disputed"]);
        let (now, it) = (bus.now(), bus.desk(desk));
        let entries = it.watches.entries(now, &it.subscriber, ">").map(|it| (it.is_live, it.is_disputed));
        assert_eq!(Vec::from_iter(entries), [(false, true); 2]);
        assert!(looks_through_a_cut(&mut bus, desk, 500).iter().all(|it| it.starts_with("danger")));
        bus.put(feed, TOPIC, "N17", "clear");
        assert_eq!(looks(&mut bus, desk, 500).last().unwrap(), "clear live");
    }
}

#[test]
fn a_cut_does_not_bring_back_the_value_of_a_dead_publisher() {
    for (names, cut_ms) in NAMES.into_iter().flat_map(|names| [(names, 500), (names, 5000)]) {
        let (mut bus, [dead, live], desk) = pair(1, names);
        bus.kill(dead);
        assert_eq!(looks(&mut bus, desk, 1000), ["clear live"]);
        bus.put(live, TOPIC, "N17", "danger");
        bus.run(5000);
        assert_eq!(looks_through_a_cut(&mut bus, desk, cut_ms), ["danger live", "danger stale", "danger live"]);
        bus.kill(live);
        assert_eq!(looks(&mut bus, desk, 5000), ["danger live", "danger stale"]);
    }
}

#[test]
fn a_key_that_the_live_publisher_deletes_is_gone_though_a_dead_one_had_it() {
    for (names, is_missed) in NAMES.into_iter().flat_map(|names| [(names, false), (names, true)]) {
        let (mut bus, [dead, live], desk) = pair(1, names);
        bus.put(dead, TOPIC, "only here", "kept");
        bus.run(500);
        bus.kill(dead);
        bus.run(1000);
        // The desk then learns of it from a snapshot.
        bus.nodes[desk].is_cut = is_missed;
        bus.delete(live, TOPIC, "N17");
        bus.run(5000);
        bus.heal(desk);
        bus.run(2000);
        assert_eq!(looks_through_a_cut(&mut bus, desk, 500), ["none"]);
        assert_eq!(bus.get(desk, TOPIC, "only here"), Some(("kept".into(), false)));
        bus.put(live, TOPIC, "N17", "danger");
        assert_eq!(looks(&mut bus, desk, 500).last().unwrap(), "danger live");
    }
}

#[test]
fn a_value_that_was_overtaken_never_returns_though_its_publisher_is_live() {
    for (seed, names) in (0..20).zip(NAMES.into_iter().cycle()) {
        let (mut bus, [moving, stuck], desk) = pair(seed, names);
        bus.put(moving, TOPIC, "N17", "danger");
        bus.run(500);
        assert_eq!(look(&bus, desk), "danger disputed");
        assert!(looks_through_a_cut(&mut bus, desk, 500).iter().all(|it| it.starts_with("danger")), "seed {seed}");
        bus.kill(moving);
        assert_eq!(looks(&mut bus, desk, 3000), ["danger disputed"]);
        bus.put(stuck, TOPIC, "N17", "caution");
        assert_eq!(looks(&mut bus, desk, 500).last().unwrap(), "caution live");
    }
}

#[test]
fn a_key_that_one_live_publisher_has_deleted_is_disputed_until_the_other_speaks() {
    for names in NAMES {
        let (mut bus, [first, second], desk) = pair(1, names);
        bus.delete(first, TOPIC, "N17");
        assert_eq!(looks(&mut bus, desk, 500), ["clear live", "clear disputed"]);
        bus.put(second, TOPIC, "N17", "clear");
        assert_eq!(looks(&mut bus, desk, 500), ["clear disputed", "clear live"]);
    }
}

#[test]
fn a_count_from_two_feeds_that_are_out_of_phase_never_falls_whichever_dies() {
    for seed in 0..24 {
        let (mut bus, feeds, desk) = pair(seed, NAMES[seed as usize % 2]);
        let (lag_ms, victim, mut highest) = (bus.dice.u64(1..100), feeds[bus.dice.usize(..2)], 0);
        bus.loss = 0.01;
        for ms in 0..3000 {
            if ms == 1500 {
                bus.kill(victim);
            }
            for (feed, ms) in feeds.into_iter().zip([ms + lag_ms, ms]) {
                if ms % 10 == 0 && ms < 2500 && bus.nodes[feed].feed.is_some() {
                    bus.put(feed, TOPIC, "N17", &ms.to_string());
                }
            }
            bus.run(1);
            let count = bus.get(desk, TOPIC, "N17").unwrap().0.parse().unwrap_or(0);
            assert!(count >= highest, "seed {seed}: {count} after {highest}, at {ms} ms");
            highest = count;
        }
        assert_eq!(look(&bus, desk), "2490 live", "seed {seed}");
    }
}

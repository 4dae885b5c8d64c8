//! Publishers that promise signs of life, and are members of no feed.

use std::time::Duration;

use lineside_state::Pace;

use crate::bus::Bus;
use crate::members::for_seeds;

const TOPIC: &str = "signal.north";
const WITHIN_MS: u64 = 300;

fn start_feed(bus: &mut Bus, name: &str, count: u64) -> usize {
    let feed = bus.start_feed(name);
    bus.feed(feed).publisher.pledge(Duration::from_millis(WITHIN_MS)).unwrap();
    bus.put(feed, TOPIC, "N17", &count.to_string());
    bus.complete(feed);
    feed
}

fn say_alive(bus: &mut Bus, feed: usize) {
    let now = bus.now();
    bus.feed(feed).publisher.note_alive(now);
}

#[test]
fn an_open_watch_is_not_fresh_while_a_publisher_with_no_topic_has_lost_its_source() {
    for had_topic in [true, false] {
        let mut bus = Bus::new(0);
        let (feed, desk) = (bus.start_feed("trains"), bus.start_desk(Pace::Every));
        bus.feed(feed).publisher.pledge(Duration::from_secs(60)).unwrap();
        let (topic, watch) = (had_topic.then(|| bus.declare(feed, TOPIC)), bus.watch(desk, "signal.>", &[]));
        bus.complete(feed);
        bus.run(1000);
        let (now, publisher) = (bus.now(), bus.feed(feed));
        topic.into_iter().for_each(|topic| publisher.keeper.retire(now, &mut publisher.publisher, topic).unwrap());
        bus.run(1000);
        assert!(bus.status(desk, watch).is_fresh);
        let now = bus.now();
        bus.feed(feed).publisher.note_source_gone(now).unwrap();
        bus.run(300);
        assert!(!bus.status(desk, watch).is_fresh);
        say_alive(&mut bus, feed);
        bus.run(300);
        assert!(bus.status(desk, watch).is_fresh);
    }
}

/// For how many of so many milliseconds a lookup is live.
fn live_for(bus: &mut Bus, desk: usize, millis: u64) -> u64 {
    (0..millis).map(|_| (bus.run(1), u64::from(bus.get(desk, TOPIC, "N17").unwrap().1)).1).sum()
}

#[test]
fn a_value_is_live_while_its_publisher_keeps_its_pledge_however_narrowly_and_has_its_source() {
    let mut bus = Bus::new(1);
    let (desk, feed) = (bus.start_desk(Pace::Every), start_feed(&mut bus, "box", 0));
    bus.watch(desk, TOPIC, &[]);
    bus.run(WITHIN_MS - 15);
    for _ in 0..20 {
        say_alive(&mut bus, feed);
        assert_eq!(live_for(&mut bus, desk, WITHIN_MS - 15), WITHIN_MS - 15);
    }
    assert!(live_for(&mut bus, desk, 1000) <= 15);
    bus.put(feed, TOPIC, "N19", "clear");
    assert!(live_for(&mut bus, desk, 100) >= 90);
    let now = bus.now();
    bus.feed(feed).publisher.note_source_gone(now).unwrap();
    assert!(live_for(&mut bus, desk, 1000) <= 10);
}

/// Feeds of one count hang, die, restart and are cut off, and so is the desk.
fn follow_a_count(seed: u64) {
    let (mut bus, names) = (Bus::new(seed), &["feed-b", "feed-a", "feed-c"][..2 + seed as usize % 2]);
    let mut feeds = Vec::from_iter(names.iter().map(|name| Some(start_feed(&mut bus, name, 0))));
    let (desk, mut is_hung) = (bus.start_desk(Pace::Every), [false; 3]);
    bus.watch(desk, "signal.>", &[]);
    bus.run(250);
    let (mut count, mut highest, mut story) = (0, 0, Vec::new());
    for _ in 0..25 {
        let (which, action) = (bus.dice.usize(..names.len()), bus.dice.u8(..11));
        match (action, feeds[which]) {
            (0..3, None) => (feeds[which], is_hung[which]) = (Some(start_feed(&mut bus, names[which], count)), false),
            (0, Some(feed)) => (_, feeds[which]) = (bus.kill(feed), None),
            (1, Some(_)) => is_hung[which] = true,
            (2, Some(feed)) => bus.nodes[feed].is_cut = true,
            (3, _) => bus.nodes[desk].is_cut = true,
            (4..7, _) => (0..bus.nodes.len()).for_each(|node| bus.heal(node)),
            _ => count += 1,
        }
        let running = Vec::from_iter(feeds.iter().zip(is_hung).filter_map(|(feed, is_hung)| feed.filter(|_| !is_hung)));
        running.iter().filter(|_| action >= 7).for_each(|&feed| bus.put(feed, TOPIC, "N17", &count.to_string()));
        let millis = [5, 100, 700, 4000][bus.dice.usize(..4)];
        story.push((action, which, count, millis));
        for _ in 0..millis / 5 {
            running.iter().for_each(|&feed| say_alive(&mut bus, feed));
            bus.run(5);
            let (shown, is_live) = bus.get(desk, TOPIC, "N17").unwrap();
            let shown = shown.parse().unwrap();
            assert!(shown >= highest, "seed {seed}: {shown} (live: {is_live}) after {highest}: {story:?}");
            highest = shown;
        }
    }
}

#[test]
fn a_count_from_pledged_feeds_never_falls_though_one_moves_and_hangs_in_a_cut() {
    for_seeds(0..20, follow_a_count);
}

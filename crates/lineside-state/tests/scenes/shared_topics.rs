//! Several publishers of one topic: whose values a watch takes, and which of them a lookup gives.

use lineside_state::Pace;

use crate::bus::Bus;

pub const TOPIC: &str = "signal.north";

/// Each case is tried with the names in both orders.
pub const NAMES: [[&str; 2]; 2] = [["feed-a", "feed-b"], ["feed-b", "feed-a"]];

pub fn start_feed(bus: &mut Bus, name: &str, aspect: &str) -> usize {
    let feed = bus.start_feed(name);
    bus.put(feed, TOPIC, "N17", aspect);
    bus.complete(feed);
    feed
}

/// Two feeds that both say `clear`, and a desk that is in step with them.
pub fn pair(seed: u64, names: [&str; 2]) -> (Bus, [usize; 2], usize) {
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
pub fn look(bus: &Bus, desk: usize) -> String {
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
pub fn looks(bus: &mut Bus, desk: usize, millis: u64) -> Vec<String> {
    let mut all = Vec::from_iter((0..millis).map(|_| {
        bus.run(1);
        look(bus, desk)
    }));
    all.dedup();
    all
}

pub fn looks_through_a_cut(bus: &mut Bus, desk: usize, millis: u64) -> Vec<String> {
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

#[test]
fn a_change_that_the_desk_learns_from_a_snapshot_overtakes_a_hung_publishers_value() {
    for names in NAMES {
        let (mut bus, [moving, _hung], desk) = pair(1, names);
        bus.nodes[desk].is_cut = true;
        bus.put(moving, TOPIC, "N17", "danger");
        bus.run(5000);
        bus.heal(desk);
        bus.run(2000);
        let healed = look(&bus, desk);
        bus.kill(moving);
        assert_eq!((healed.as_str(), looks(&mut bus, desk, 3000)), ("danger disputed", vec!["danger disputed".into()]));
    }
}

#[test]
fn a_restarted_publisher_replaces_a_dead_ones_value_with_the_one_that_it_had_before() {
    for (names, is_deleted) in NAMES.into_iter().flat_map(|names| [(names, false), (names, true)]) {
        let (mut bus, [primary, standby], desk) = pair(1, names);
        bus.kill(primary);
        bus.run(1000);
        bus.try_change(standby, TOPIC, "N17", (!is_deleted).then_some(b"danger")).unwrap();
        bus.run(500);
        bus.kill(standby);
        bus.run(1000);
        start_feed(&mut bus, names[0], "clear");
        assert_eq!(looks(&mut bus, desk, 2000).last().unwrap(), "clear live");
    }
}

#[test]
fn a_value_that_was_overtaken_does_not_return_when_the_live_publisher_restarts_without_the_topic() {
    for (names, is_dead) in NAMES.into_iter().flat_map(|names| [(names, true), (names, false)]) {
        let (mut bus, [stuck, live], desk) = pair(1, names);
        if is_dead {
            bus.kill(stuck);
        }
        bus.put(live, TOPIC, "N17", "danger");
        bus.run(1000);
        bus.kill(live);
        let empty = bus.start_feed(names[1]);
        bus.complete(empty);
        assert_eq!(looks(&mut bus, desk, 2000), [if is_dead { "danger live" } else { "danger disputed" }, "none"]);
        bus.put(empty, TOPIC, "N17", "caution");
        assert_eq!(looks(&mut bus, desk, 1000), ["none", if is_dead { "caution live" } else { "caution disputed" }]);
    }
}

#[test]
fn forgetting_a_dead_publisher_ends_its_dispute_with_a_live_one() {
    for names in NAMES {
        let (mut bus, [dead, _live], desk) = pair(1, names);
        bus.put(dead, TOPIC, "N17", "danger");
        bus.run(500);
        bus.kill(dead);
        bus.run(1000);
        bus.desk(desk).watches.forget(names[0]);
        assert_eq!(looks(&mut bus, desk, 500).last().unwrap(), "clear live");
    }
}

#[test]
fn the_first_of_two_live_publishers_to_move_on_is_shown_though_a_dead_one_differs_from_both() {
    for (names, moving) in NAMES.into_iter().flat_map(|names| [(names, 0), (names, 1)]) {
        let (mut bus, feeds, desk) = pair(1, names);
        let dead = start_feed(&mut bus, "feed-c", "clear");
        bus.run(1000);
        bus.kill(dead);
        for feed in feeds {
            bus.put(feed, TOPIC, "N17", "caution");
            bus.run(500);
        }
        bus.put(feeds[moving], TOPIC, "N17", "danger");
        assert_eq!(looks(&mut bus, desk, 500), ["caution live", "danger disputed"]);
        bus.kill(feeds[moving]);
        assert_eq!(looks(&mut bus, desk, 3000), ["danger disputed"]);
    }
}

#[test]
fn deleting_a_key_does_not_bring_back_a_value_that_it_had_overtaken() {
    for (names, is_deleted_first) in NAMES.into_iter().flat_map(|names| [(names, false), (names, true)]) {
        let (mut bus, [moving, hung], desk) = pair(1, names);
        if is_deleted_first {
            bus.delete(moving, TOPIC, "N17");
        }
        bus.put(moving, TOPIC, "N17", "danger");
        bus.run(500);
        bus.delete(moving, TOPIC, "N17");
        assert_eq!(looks(&mut bus, desk, 1000), ["danger disputed", "none"]);
        bus.put(hung, TOPIC, "N17", "caution");
        assert_eq!(looks(&mut bus, desk, 500), ["none", "caution live"]);
    }
}

#[test]
fn a_key_that_passes_from_one_publisher_to_another_is_never_absent() {
    for [giver, taker] in NAMES {
        let mut bus = Bus::new(1);
        let (desk, giver) = (bus.start_desk(Pace::Every), start_feed(&mut bus, giver, "clear"));
        let taker = bus.start_feed(taker);
        bus.put(taker, TOPIC, "N19", "clear");
        bus.complete(taker);
        bus.watch(desk, "signal.>", &[]);
        bus.run(1000);
        bus.put(taker, TOPIC, "N17", "danger");
        bus.run(100);
        bus.delete(giver, TOPIC, "N17");
        assert_eq!(looks(&mut bus, desk, 1000), ["clear disputed", "danger disputed"]);
    }
}

/// Feeds of one source hang, die and restart with its present count, and the desk is cut off for up to two windows.
fn follow_a_count_through_faults(seed: u64) {
    let (mut bus, names) = (Bus::new(seed), &["feed-b", "feed-a", "feed-c"][..2 + seed as usize % 2]);
    let mut feeds = Vec::from_iter(names.iter().map(|name| Some(start_feed(&mut bus, name, "0"))));
    let (desk, mut is_hung) = (bus.start_desk(Pace::Every), [false; 3]);
    bus.watch(desk, "signal.>", &[]);
    bus.run(1000);
    let (mut count, mut highest, mut story) = (0, 0, Vec::new());
    for _ in 0..25 {
        let (which, action) = (bus.dice.usize(..names.len()), bus.dice.u8(..8));
        match (action, feeds[which]) {
            (0..2, None) => {
                (feeds[which], is_hung[which]) = (Some(start_feed(&mut bus, names[which], &count.to_string())), false)
            }
            (0, Some(feed)) => (_, feeds[which]) = (bus.kill(feed), None),
            (1, Some(_)) => is_hung[which] = true,
            (2, _) => bus.nodes[desk].is_cut = true,
            (3..5, _) => bus.heal(desk),
            _ => {
                count += 1;
                let running = feeds.iter().zip(is_hung).filter_map(|(feed, is_hung)| feed.filter(|_| !is_hung));
                running.for_each(|feed| bus.put(feed, TOPIC, "N17", &count.to_string()));
            }
        }
        let millis = [5, 100, 700, 4000][bus.dice.usize(..4)];
        story.push((action, which, count, millis));
        for _ in 0..millis / 5 {
            bus.run(5);
            let shown = bus.get(desk, TOPIC, "N17").unwrap().0.parse().unwrap();
            assert!(shown >= highest, "seed {seed}: {} after {highest}: {story:?}", look(&bus, desk));
            highest = shown;
        }
    }
    bus.heal(desk);
    feeds.into_iter().flatten().for_each(|feed| bus.kill(feed));
    start_feed(&mut bus, names[0], &count.to_string());
    bus.run(3000);
    assert_eq!(look(&bus, desk), format!("{count} live"), "seed {seed}: {story:?}");
}

#[test]
fn a_count_never_falls_though_its_feeds_hang_die_and_restart_and_the_desk_is_cut_off() {
    (0..40).for_each(follow_a_count_through_faults);
}

#[test]
fn an_older_value_that_a_cut_held_up_does_not_succeed_a_newer_one() {
    // After the longer cut it comes in a snapshot.
    for (names, cut_ms) in NAMES.into_iter().flat_map(|names| [(names, 500), (names, 5000)]) {
        let (mut bus, [hung, moving], desk) = pair(1, names);
        bus.nodes[hung].is_cut = true;
        [hung, moving].into_iter().for_each(|feed| bus.put(feed, TOPIC, "N17", "caution"));
        bus.run(100);
        bus.put(moving, TOPIC, "N17", "danger");
        bus.run(cut_ms);
        bus.heal(hung);
        assert_eq!(looks(&mut bus, desk, 2000), ["danger live", "danger disputed"]);
        bus.kill(moving);
        assert_eq!(looks(&mut bus, desk, 3000), ["danger disputed"]);
        bus.put(hung, TOPIC, "N17", "clear");
        assert_eq!(looks(&mut bus, desk, 500).last().unwrap(), "clear live");
    }
}

#[test]
fn of_two_changes_that_cannot_be_ordered_neither_is_live_whichever_publisher_dies() {
    for (names, victim) in NAMES.into_iter().flat_map(|names| [(names, 0), (names, 1)]) {
        let (mut bus, feeds, desk) = pair(1, names);
        bus.nodes[desk].is_cut = true;
        feeds.into_iter().zip(["caution", "danger"]).for_each(|(feed, aspect)| bus.put(feed, TOPIC, "N17", aspect));
        bus.run(5000);
        bus.heal(desk);
        bus.run(2000);
        let shown = look(&bus, desk);
        bus.kill(feeds[victim]);
        assert!(shown.ends_with("disputed") && looks(&mut bus, desk, 3000) == [shown.as_str()], "{shown}");
        bus.desk(desk).watches.forget(names[victim]);
        assert_eq!(looks(&mut bus, desk, 500).last().unwrap(), ["danger live", "caution live"][victim]);
    }
}

/// Feeds of one source hang and die, and they and the desk are cut off for up to two windows.
fn follow_a_count_through_cuts_of_feeds(seed: u64) {
    let (mut bus, names) = (Bus::new(seed), &["feed-b", "feed-a", "feed-c"][..2 + seed as usize % 2]);
    let mut feeds = Vec::from_iter(names.iter().map(|name| Some(start_feed(&mut bus, name, "0"))));
    let (desk, mut is_hung) = (bus.start_desk(Pace::Every), [false; 3]);
    bus.watch(desk, "signal.>", &[]);
    bus.run(1000);
    let (mut count, mut highest, mut story) = (0, 0, Vec::new());
    for _ in 0..30 {
        let (which, action) = (bus.dice.usize(..names.len()), bus.dice.u8(..11));
        match (action, feeds[which]) {
            (0..2, None) => {
                (feeds[which], is_hung[which]) = (Some(start_feed(&mut bus, names[which], &count.to_string())), false);
            }
            (0, Some(feed)) => (_, feeds[which]) = (bus.kill(feed), None),
            (1, Some(_)) => is_hung[which] = true,
            (2, _) => bus.nodes[desk].is_cut = true,
            (3..5, _) => bus.heal(desk),
            (5, Some(feed)) => bus.nodes[feed].is_cut = true,
            (6..8, Some(feed)) => bus.heal(feed),
            _ => {
                count += 1;
                let running = feeds.iter().zip(is_hung).filter_map(|(feed, is_hung)| feed.filter(|_| !is_hung));
                running.for_each(|feed| bus.put(feed, TOPIC, "N17", &count.to_string()));
            }
        }
        let millis = [10, 100, 700, 4000][bus.dice.usize(..4)];
        story.push((action, which, count, millis));
        for _ in 0..millis / 5 {
            bus.run(5);
            let (shown, is_live) = bus.get(desk, TOPIC, "N17").map(|it| (it.0.parse().unwrap(), it.1)).unwrap();
            assert!(shown >= highest, "seed {seed}: {} after {highest}: {story:?}", look(&bus, desk));
            highest = shown;
            let (now, it) = (bus.now(), bus.desk(desk));
            let held = it.watches.entries(now, &it.subscriber, TOPIC);
            let counts = held.map(|it| String::from_utf8_lossy(it.value).parse::<u64>().unwrap());
            let newest = counts.max();
            assert!(!is_live || Some(shown) >= newest, "seed {seed}: {shown} is live beside {newest:?}: {story:?}");
        }
    }
}

#[test]
fn a_count_neither_falls_nor_is_live_beside_a_later_change_though_its_feeds_move_and_hang_within_cuts() {
    crate::members::for_seeds(0..40, follow_a_count_through_cuts_of_feeds);
}

#[test]
fn a_standby_that_was_open_all_along_takes_over_with_what_it_loads_after_the_primarys_death() {
    // The standby says that it is complete at its start or after loading, and may have had another key for long.
    for (names, (is_complete, has_begun)) in
        NAMES.into_iter().flat_map(|names| [(true, false), (false, false), (false, true)].map(|it| (names, it)))
    {
        let mut bus = Bus::new(1);
        let (desk, standby) = (bus.start_desk(Pace::Every), bus.start_feed(names[1]));
        let primary = start_feed(&mut bus, names[0], "clear");
        if is_complete {
            bus.complete(standby);
        }
        if has_begun {
            bus.put(standby, TOPIC, "N19", "clear");
        }
        bus.watch(desk, "signal.>", &[]);
        bus.run(1000);
        bus.put(primary, TOPIC, "N17", "caution");
        bus.run(500);
        bus.kill(primary);
        bus.run(1000);
        bus.put(standby, TOPIC, "N17", "danger");
        bus.complete(standby);
        assert_eq!(looks(&mut bus, desk, 1000).last().unwrap(), "danger live", "{is_complete} {has_begun}");
    }
}

#[test]
fn a_standby_does_not_take_over_with_what_it_loaded_before_the_primarys_last_change() {
    for names in NAMES {
        let mut bus = Bus::new(1);
        let (desk, standby) = (bus.start_desk(Pace::Every), bus.start_feed(names[1]));
        let primary = start_feed(&mut bus, names[0], "clear");
        bus.watch(desk, "signal.>", &[]);
        bus.run(1000);
        bus.put(standby, TOPIC, "N17", "clear");
        bus.run(100);
        bus.put(primary, TOPIC, "N17", "danger");
        bus.run(500);
        bus.kill(primary);
        bus.put(standby, TOPIC, "N19", "clear");
        bus.complete(standby);
        assert_eq!(looks(&mut bus, desk, 2000).last().unwrap(), "danger disputed");
    }
}

fn start_member(bus: &mut Bus) -> usize {
    let (member, now) = (bus.start_member("box/a", 1, 1_000_000), bus.now());
    bus.feed(member).publisher.resume_after(now, 1).unwrap();
    bus.feed(member).publisher.note_alive(now);
    member
}

fn change_as_member(bus: &mut Bus, member: usize, number: u64, aspect: Option<&str>) {
    bus.change_numbered(member, TOPIC, number, "N17", aspect.map(str::as_bytes));
    bus.complete(member);
}

#[test]
fn a_value_that_a_feeds_member_puts_again_within_a_cut_keeps_an_earlier_one_from_being_live() {
    for cut_ms in [500, 5000] {
        let mut bus = Bus::new(1);
        bus.is_checked = false;
        let (desk, member) = (bus.start_desk(Pace::Every), start_member(&mut bus));
        bus.watch(desk, "signal.>", &[]);
        change_as_member(&mut bus, member, 1, Some("danger"));
        bus.run(1000);
        start_feed(&mut bus, "plain", "clear");
        bus.run(1000);
        change_as_member(&mut bus, member, 2, Some("danger"));
        let shown = looks_through_a_cut(&mut bus, desk, cut_ms).pop().unwrap();
        bus.kill(member);
        let seen = looks(&mut bus, desk, 2000);
        assert!(shown.ends_with("disputed") && seen == [shown.as_str()], "{cut_ms} ms: {shown}, then {seen:?}");
    }
}

#[test]
fn a_feed_with_members_takes_a_topic_over_from_a_plain_publisher_and_gives_it_back() {
    let mut bus = Bus::new(1);
    // The bus's own record has no members.
    bus.is_checked = false;
    let (desk, plain) = (bus.start_desk(Pace::Every), start_feed(&mut bus, "plain", "clear"));
    bus.watch(desk, "signal.>", &[]);
    bus.run(1000);
    bus.kill(plain);
    bus.run(100);
    let member = start_member(&mut bus);
    for (number, aspect) in (1..).zip([Some("caution"), Some("danger"), None, Some("caution")]) {
        change_as_member(&mut bus, member, number, aspect);
        bus.run(1000);
        assert_eq!(look(&bus, desk), aspect.map_or("none".into(), |it| format!("{it} live")));
    }
    bus.kill(member);
    start_feed(&mut bus, "plain", "danger");
    assert_eq!(looks(&mut bus, desk, 2000).last().unwrap(), "danger live");
}

#[test]
fn an_open_standby_takes_over_while_the_desk_is_cut_off_for_over_a_window() {
    for (names, case) in NAMES.into_iter().flat_map(|names| (0..4).map(move |it| (names, it))) {
        let (mut bus, is_declared, is_complete) = (Bus::new(1), case & 1 > 0, case & 2 > 0);
        let (desk, standby) = (bus.start_desk(Pace::Every), bus.start_feed(names[1]));
        let primary = start_feed(&mut bus, names[0], "clear");
        if is_declared {
            bus.declare(standby, TOPIC);
        }
        if is_complete {
            bus.complete(standby);
        }
        bus.watch(desk, "signal.>", &[]);
        bus.run(1000);
        bus.put(primary, TOPIC, "N17", "caution");
        bus.run(500);
        bus.nodes[desk].is_cut = true;
        bus.kill(primary);
        bus.run(500);
        bus.put(standby, TOPIC, "N17", "danger");
        bus.complete(standby);
        let seen = looks_through_a_cut(&mut bus, desk, 5000);
        assert_eq!(seen.last().unwrap(), "danger live", "{is_declared} {is_complete}");
    }
}

/// The first says `clear`, and a second later the other says `danger`. Both go on with another key, and a desk then begins.
fn differing_before_the_desk(seed: u64) -> (Bus, [usize; 2], usize) {
    let mut bus = Bus::new(seed);
    let mut feeds = NAMES[seed as usize % 2].map(|name| {
        let phase = bus.dice.u64(..50);
        bus.run(phase);
        bus.start_feed(name)
    });
    feeds.rotate_left(seed as usize / 2 % 2);
    for (feed, aspect) in feeds.into_iter().zip(["clear", "danger"]) {
        bus.put(feed, TOPIC, "N17", aspect);
        bus.complete(feed);
        bus.run(1000);
    }
    feeds.into_iter().for_each(|feed| bus.put(feed, TOPIC, "N19", "clear"));
    let phase = bus.dice.u64(..5000);
    bus.run(phase);
    let desk = bus.start_desk(Pace::Every);
    bus.watch(desk, "signal.>", &[]);
    bus.run(1000);
    assert!(look(&bus, desk).ends_with("disputed"));
    (bus, feeds, desk)
}

#[test]
fn of_two_that_differed_before_the_desk_began_the_later_value_is_live_once_the_other_dies() {
    for seed in 0..12 {
        let (mut bus, [earlier, _], desk) = differing_before_the_desk(seed);
        bus.kill(earlier);
        assert_eq!(looks(&mut bus, desk, 1000).last().unwrap(), "danger live", "seed {seed}");
    }
}

#[test]
fn of_two_that_differed_before_the_desk_began_the_earlier_value_is_not_live_until_it_is_put_again() {
    for seed in 0..12 {
        let (mut bus, [earlier, later], desk) = differing_before_the_desk(seed);
        let shown = look(&bus, desk);
        bus.kill(later);
        assert_eq!(looks(&mut bus, desk, 1000), [shown], "seed {seed}");
        bus.put(earlier, TOPIC, "N17", "clear");
        assert_eq!(looks(&mut bus, desk, 500).last().unwrap(), "clear live", "seed {seed}");
    }
}

#[test]
fn a_value_that_leaves_no_room_for_its_age_comes_whole_in_a_snapshot() {
    let longest = lineside_proto::MAX_MESSAGE_BYTES - 2 - "N17".len();
    for bytes in [longest - 6, longest - 5, longest] {
        let (mut bus, value) = (Bus::new(1), "x".repeat(bytes));
        start_feed(&mut bus, "feed", &value);
        bus.run(1000);
        let desk = bus.start_desk(Pace::Every);
        bus.watch(desk, "signal.>", &[]);
        bus.run(2000);
        assert!(bus.get(desk, TOPIC, "N17") == Some((value, true)), "{bytes} bytes");
    }
}

#[test]
fn a_value_that_is_put_again_within_a_cut_keeps_an_earlier_one_from_being_live() {
    for (names, cut_ms) in NAMES.into_iter().flat_map(|names| [(names, 500), (names, 5000)]) {
        let (mut bus, [later, earlier], desk) = pair(1, names);
        for (feed, aspect) in [(later, "danger"), (earlier, "caution")] {
            bus.put(feed, TOPIC, "N17", aspect);
            bus.run(500);
        }
        bus.nodes[desk].is_cut = true;
        bus.put(later, TOPIC, "N17", "danger");
        // The key may pass to the other while this one's snapshot is fetched.
        let shown = looks_through_a_cut(&mut bus, desk, cut_ms).pop().unwrap();
        bus.kill(later);
        let seen = looks(&mut bus, desk, 2000);
        assert!(shown.ends_with("disputed") && seen == [shown.as_str()], "{cut_ms} ms: {shown}, then {seen:?}");
    }
}

#[test]
fn a_value_that_is_put_again_within_a_cut_ends_a_dispute_with_a_dead_publisher() {
    for (names, cut_ms) in NAMES.into_iter().flat_map(|names| [(names, 500), (names, 5000)]) {
        let (mut bus, [dead, live], desk) = pair(1, names);
        bus.put(dead, TOPIC, "N17", "danger");
        bus.run(500);
        bus.kill(dead);
        bus.run(1000);
        assert_eq!(looks_through_a_cut(&mut bus, desk, cut_ms).last().unwrap(), "danger disputed");
        bus.put(live, TOPIC, "N17", "clear");
        assert_eq!(looks_through_a_cut(&mut bus, desk, cut_ms).last().unwrap(), "clear live", "{cut_ms} ms");
    }
}

/// Feeds put one of two values or delete the key, often while the desk is cut off. They die only once it has caught up.
fn follow_values_that_recur(seed: u64) {
    let (mut bus, names) = (Bus::new(seed), &["feed-b", "feed-a", "feed-c"][..2 + seed as usize % 2]);
    let mut feeds = Vec::from_iter(names.iter().map(|name| Some(start_feed(&mut bus, name, "clear"))));
    let (desk, mut story) = (bus.start_desk(Pace::Every), Vec::new());
    let mut last_puts = vec![Some((0, "clear")); names.len()];
    bus.watch(desk, "signal.>", &[]);
    bus.run(1000);
    for _ in 0..8 {
        let is_cut = bus.dice.bool();
        bus.nodes[desk].is_cut = is_cut;
        for _ in 0..bus.dice.u8(1..4) {
            let which = bus.dice.usize(..names.len());
            let Some(feed) = feeds[which] else { continue };
            let aspect = ["clear", "danger", "clear", "danger"].get(bus.dice.usize(..5)).copied();
            bus.try_change(feed, TOPIC, "N17", aspect.map(str::as_bytes)).unwrap();
            last_puts[which] = aspect.map(|it| (bus.ms, it));
            story.push(format!("{which} {aspect:?}"));
            bus.run(100);
        }
        bus.run(if is_cut { 3000 } else { 0 });
        bus.heal(desk);
        bus.run(1000);
        let victim = bus.dice.usize(..8);
        feeds.get_mut(victim).and_then(Option::take).into_iter().for_each(|feed| bus.kill(feed));
        bus.run(1000);
        story.push(format!("cut {is_cut}, kill {victim}: {}", look(&bus, desk)));
        if let Some((shown, true)) = bus.get(desk, TOPIC, "N17") {
            let latest = last_puts.iter().flatten().max().map(|it| it.1);
            assert_eq!(Some(shown.as_str()), latest, "seed {seed}: {story:?}");
        }
    }
}

#[test]
fn only_the_value_of_the_latest_put_is_live_though_values_recur_within_cuts() {
    crate::members::for_seeds(0..30, follow_values_that_recur);
}

#[test]
fn after_a_cut_an_old_value_is_not_live_while_a_new_standbys_first_heartbeats_are_lost() {
    for lost_ms in [0, 150, 300, 600] {
        let mut bus = Bus::new(1);
        let (desk, _) = (bus.start_desk(Pace::Every), start_feed(&mut bus, "primary", "clear"));
        bus.watch(desk, "signal.>", &[]);
        // The primary names each of these in turn.
        let others = Vec::from_iter((0..20).map(|it| bus.start_feed(&format!("other{it}"))));
        bus.run(1000);
        bus.nodes[desk].is_cut = true;
        others.into_iter().for_each(|it| bus.nodes[it].is_unheard_by_desks = true);
        bus.run(500);
        let standby = start_feed(&mut bus, "standby", "danger");
        bus.run(1000);
        bus.heal(desk);
        bus.nodes[standby].is_unheard_by_desks = true;
        let mut seen = looks(&mut bus, desk, lost_ms);
        bus.nodes[standby].is_unheard_by_desks = false;
        seen.extend(looks(&mut bus, desk, 2000));
        assert!(!seen.contains(&"clear live".into()), "{lost_ms} ms: {seen:?}");
    }
}

/// What the desk missed may have been a later value of any key that the primary had.
#[test]
fn a_primary_that_dies_with_unfetched_changes_leaves_only_its_own_keys_disputed_and_only_until_it_is_forgotten() {
    for names in NAMES {
        let (mut bus, [primary, standby], desk) = pair(1, names);
        bus.put(standby, TOPIC, "own", "clear");
        bus.run(500);
        bus.nodes[desk].bytes_per_ms = Some(100);
        (0..500).for_each(|it| bus.put(primary, TOPIC, "busy", &format!("{it:1000}")));
        bus.run(1000);
        bus.kill(primary);
        bus.heal(desk);
        assert_eq!(looks(&mut bus, desk, 5000).last().unwrap(), "clear disputed");
        assert_eq!(bus.get(desk, TOPIC, "own"), Some(("clear".into(), true)));
        bus.desk(desk).watches.forget(names[0]);
        assert_eq!(looks(&mut bus, desk, 500).last().unwrap(), "clear live");
    }
}

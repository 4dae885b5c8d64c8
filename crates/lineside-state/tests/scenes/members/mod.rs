//! One feed from several members. `MEMBER_SEEDS=FROM..TO` in the environment runs other random worlds.

mod beginnings;
mod caps;
mod changeovers;
mod keys;
mod leases;
mod refusals;
mod restarts;
mod rewinds;
mod runs;
mod signals;
mod trains;
mod world;

use std::ops::Range;
use std::time::Duration;

use lineside_proto::{Event, SubscriptionId};
use lineside_state::Pace;

use self::world::{MESSAGES, STATE, WITHIN_MS, World};

/// The seeds in `MEMBER_SEEDS`, such as `0..5000`, or else the default ones.
pub fn seeds(default: Range<u64>) -> Range<u64> {
    let given = std::env::var("MEMBER_SEEDS").ok();
    let given = given.as_ref().and_then(|it| it.split_once("..")).map(|(a, b)| a.parse().unwrap()..b.parse().unwrap());
    given.unwrap_or(default)
}

#[track_caller]
pub fn for_seeds(default: Range<u64>, try_world: fn(u64)) {
    lineside_seeds::for_each_seed(seeds(default), try_world);
}

/// Once the source has stopped, every desk has all of it, and says that it is live.
fn assert_ends_current(world: &mut World) {
    world.every_ms = u64::MAX;
    world.run(300);
    let last = world.made_at.len() as u64;
    assert_eq!((world.settled, world.screens[0].number, world.screens[1].number), (Some(last), last, last));
    let status = world.bus.status(world.screens[0].node, world.watch);
    assert!(world.is_live(0) && world.is_live(1) && status.is_complete && status.is_fresh, "{status:?}");
    let now = world.bus.now();
    assert!(!world.bus.desk(world.desk).subscriber.freshness(now, MESSAGES).unwrap().is_behind);
}

fn fail_one_member_at_a_time(seed: u64) {
    let mut world = World::new(seed, 2 + seed as usize % 2);
    (0..world.members.len()).for_each(|index| world.members[index].lag_ms = world.bus.dice.u64(..=12));
    (world.every_ms, world.bus.jitter_ms) = ([2, 10, 700][world.bus.dice.usize(..3)], world.bus.dice.u64(..2));
    for turn in 0..8 {
        let (index, fault) = (turn % world.members.len(), world.bus.dice.u8(..6));
        let (node, millis) = (world.node(index), [0, 40, 400, 1500, 3500][world.bus.dice.usize(..5)]);
        match fault {
            0 => world.kill(index),
            1 => world.close(index),
            2 | 3 => world.members[index].is_hung = true,
            4 => world.bus.nodes[node].is_paused = true,
            _ => world.bus.nodes[node].is_cut = true,
        }
        let story = format!("seed {seed}, turn {turn}: fault {fault} for {millis} ms");
        let run = |world: &mut World, millis: u64| {
            for _ in 0..millis / 5 {
                world.run(5);
                let status = world.bus.status(world.screens[0].node, world.watch);
                assert!(
                    world.is_live(0) && world.is_live(1) && status.is_complete && status.is_fresh,
                    "{story}: {status:?}"
                );
            }
        };
        run(&mut world, millis);
        if fault <= 2 {
            let replay = [0, 0, 50][world.bus.dice.usize(..3)];
            world.kill(index);
            world.start(index, replay);
        } else {
            world.members[index].is_hung = false;
            world.bus.heal(node);
        }
        run(&mut world, 2000);
        let notices = world.take_notices();
        let expected = ["back", "lost", "of watch lost"].map(|news| format!("spare {news} feed/{index}"));
        assert!(
            notices.iter().all(|it| expected.contains(it)) && (millis < 1000 || notices == expected),
            "{story}: {notices:?}"
        );
        assert!(world.worst_delay_ms <= 20, "{story}: {} ms late", world.worst_delay_ms);
    }
    assert_ends_current(&mut world);
}

#[test]
fn one_member_at_a_time_may_die_hang_stall_restart_or_be_cut_off_and_desks_notice_only_a_lost_spare() {
    for_seeds(0..16, fail_one_member_at_a_time);
}

fn fail_anything(seed: u64) {
    let mut world = World::new(seed, 2 + seed as usize % 2);
    (0..world.members.len()).for_each(|index| world.members[index].lag_ms = world.bus.dice.u64(..=80));
    (world.every_ms, world.bus.loss) =
        ([3, 20, 700][world.bus.dice.usize(..3)], [0.0, 0.02][world.bus.dice.usize(..2)]);
    let desks = [world.desk, world.screens[0].node, world.screens[1].node];
    for _ in 0..25 {
        let index = world.bus.dice.usize(..world.members.len());
        match (world.bus.dice.u8(..9), world.members[index].node) {
            (0, _) => desks.into_iter().for_each(|node| world.bus.nodes[node].is_cut = true),
            (1 | 2, _) => desks.into_iter().for_each(|node| world.bus.heal(node)),
            (_, None) => world.start(index, 0),
            (3, _) => world.kill(index),
            (4, _) => world.members[index].is_hung = true,
            (5, Some(node)) => world.bus.nodes[node].is_paused = true,
            (6, Some(node)) => world.bus.nodes[node].is_cut = true,
            (_, Some(node)) => (world.members[index].is_hung, _) = (false, world.bus.heal(node)),
        }
        let millis = [5, 100, 700, 3000][world.bus.dice.usize(..4)];
        world.run(millis);
    }
    (0..world.bus.nodes.len()).for_each(|node| world.bus.heal(node));
    world.bus.loss = 0.0;
    world.kill(0);
    world.start(0, 0);
    world.run(6000);
    assert_ends_current(&mut world);
    let notices = world.take_notices();
    assert!(
        !notices.iter().any(|it| it.starts_with("disagreement") || it.starts_with("keys") || it == "new epoch"),
        "{notices:?}"
    );
}

#[test]
fn whatever_fails_no_number_is_repeated_or_skipped_silently_and_no_picture_goes_back() {
    for_seeds(0..24, fail_anything);
}

#[test]
fn a_number_that_one_member_lacks_comes_from_the_other_and_one_that_both_lack_gets_a_notice() {
    let mut world = World::new(1, 2);
    (world.may_differ, world.members[1].lag_ms) = (true, 30);
    world.skip(0, 2);
    world.run(500);
    assert!(!world.take_notices().iter().any(|it| it.starts_with("lost") || it.starts_with("behind")));
    world.members[1].lag_ms = 0;
    world.run(10);
    (0..2).for_each(|index| world.skip(index, 3));
    // A member that has not been heard yet gets 200 ms.
    world.run(330);
    assert!(world.take_notices().contains(&"lost 3 of alarm.north NoMember".into()));
    world.run(100);
    assert_ends_current(&mut world);
}

#[test]
fn members_that_differ_about_a_number_raise_an_alarm_and_the_key_is_disputed() {
    let mut world = World::new(1, 2);
    let number = world.made_at.len() as u64 + 1;
    assert!(!number.is_multiple_of(3), "it is a put");
    (world.members[1].wrong_about, world.members[1].lag_ms, world.every_ms) = (number, 10, u64::MAX);
    world.made_at.push(world.bus.ms);
    world.run(100);
    assert_eq!(
        world.take_notices(),
        [format!("disagreement feed/1 {number}"), format!("keys differ feed/1 {number}"), "stale".into()]
    );
    assert_eq!(
        world.bus.get(world.screens[0].node, STATE, &format!("K{}", number % 7)),
        Some((number.to_string(), false))
    );
}

#[test]
fn a_feed_whose_members_have_all_hung_is_stale_at_its_stated_time() {
    let mut world = World::new(1, 2);
    world.members.iter_mut().for_each(|member| member.is_hung = true);
    world.run(WITHIN_MS - 10);
    assert!(world.is_live(0) && world.take_notices().is_empty());
    world.run(10);
    assert!(!world.is_live(0));
    assert_eq!(world.take_notices(), ["behind >", "behind alarm.north", "stale"]);
    world.members[1].is_hung = false;
    assert_ends_current(&mut world);
}

#[test]
fn messages_that_expire_at_every_member_are_named_though_none_follows() {
    let mut world = World::new(1, 2);
    world.bus.nodes[world.desk].is_cut = true;
    world.run(400);
    world.every_ms = u64::MAX;
    world.run(3500);
    world.bus.heal(world.desk);
    world.run(2000);
    assert_ends_current(&mut world);
}

#[test]
fn a_feed_whose_members_have_all_died_gets_an_open_notice() {
    let mut world = World::new(1, 2);
    world.kill(0);
    world.run(4000);
    assert_eq!(world.take_notices(), ["spare lost feed/0", "spare of watch lost feed/0"]);
    world.kill(1);
    world.run(4000);
    let notices = world.take_notices();
    for notice in
        ["behind alarm.north", "lost any of > PublisherGone", "lost any of alarm.north PublisherGone", "stale"]
    {
        assert!(notices.contains(&notice.into()), "{notices:?}");
    }
    assert_eq!(world.bus.status(world.screens[0].node, world.watch).waiting_for, ["feed"]);
}

#[test]
fn numbers_may_begin_again_once_the_run_is_finished() {
    let mut world = World::new(1, 2);
    world.finish();
    world.run(500);
    assert!(world.take_notices().contains(&"closed".into()));
    (world.made_at, world.every_ms) = (Vec::new(), 4);
    world.screens.iter_mut().for_each(|screen| screen.number = 0);
    (0..2).for_each(|index| world.start(index, 0));
    world.run(200);
    assert_ends_current(&mut world);
    assert_eq!(world.take_notices(), ["new epoch"]);
}

#[test]
fn lower_numbers_in_the_same_run_raise_an_alarm_and_leave_state_stale_until_the_feed_is_forgotten() {
    let mut world = World::new(1, 2);
    (0..2).for_each(|index| world.kill(index));
    world.run(1000);
    (world.made_at, world.every_ms, world.may_differ) = (vec![0; 5], u64::MAX, true);
    world.start(0, 5);
    world.members[0].wrong_about = 1;
    world.run(3000);
    assert!(!world.is_live(0) && world.take_notices().contains(&"disagreement feed/0 5".into()));
    for screen in &mut world.screens {
        screen.number = 0;
        world.bus.desk(screen.node).watches.forget("feed");
    }
    let now = world.bus.now();
    world.bus.desk(world.desk).subscriber.forget_merged_feed(now, "feed");
    (world.every_ms, world.members[0].wrong_about) = (4, 0);
    world.run(500);
    assert_ends_current(&mut world);
}

#[test]
fn a_rewind_gets_what_only_the_older_member_has() {
    for seed in 0..12 {
        let mut world = World::new(seed, 2);
        world.kill(seed as usize % 2);
        world.start(seed as usize % 2, 0);
        world.run(300);
        let (node, now) = (world.bus.start_desk(Pace::Every), world.bus.now());
        world.bus.desk(node).leave_unread();
        world.bus.desk(node).subscriber.subscribe(now, MESSAGES, Duration::from_secs(1)).unwrap();
        world.run(500);
        assert_ends_current(&mut world);
        let events = world.bus.desk(node).subscriber.events(now);
        let numbers =
            events.filter_map(|it| if let Event::Message(it) = it { Some(it.seq.0.div_ceil(2)) } else { None });
        assert_eq!(Vec::from_iter(numbers), Vec::from_iter(1..=world.made_at.len() as u64), "seed {seed}");
    }
}

#[test]
fn numbers_from_between_two_subscriptions_are_not_called_lost() {
    let mut world = World::new(1, 2);
    let now = world.bus.now();
    assert!(world.bus.desk(world.desk).subscriber.unsubscribe(now, SubscriptionId(world.watch.0)));
    world.run(1000);
    let now = world.bus.now();
    world.bus.desk(world.desk).subscriber.subscribe(now, MESSAGES, Duration::ZERO).unwrap();
    world.settled = None;
    world.run(500);
    assert_ends_current(&mut world);
    assert_eq!(world.take_notices(), [""; 0]);
}

#[test]
fn a_members_backlog_is_not_fetched_once_another_has_brought_its_numbers() {
    let mut world = World::new(1, 2);
    let node = world.node(0);
    (world.every_ms, world.bus.nodes[node].is_cut) = (1, true);
    world.run(1000);
    let received = |world: &mut World| world.bus.desk(world.desk).subscriber.counters().records_received;
    let before = received(&mut world);
    world.bus.heal(node);
    world.run(500);
    let fetched = (received(&mut world) - before).saturating_sub(2 * 500);
    assert!(fetched < 50, "{fetched} of 1,000 were fetched");
    assert_eq!(world.take_notices(), ["spare back feed/0", "spare lost feed/0", "spare of watch lost feed/0"]);
    assert_ends_current(&mut world);
}

#[test]
fn a_member_that_wakes_is_no_spare_while_it_publishes_old_numbers() {
    let mut world = World::new(1, 2);
    world.members[0].is_hung = true;
    world.run(1000);
    (world.members[0].is_hung, world.members[0].lag_ms) = (false, 900);
    world.run(1000);
    // It says that it is level, and is not.
    assert_eq!(world.take_notices(), ["disagreement feed/0 126", "spare lost feed/0", "spare of watch lost feed/0"]);
    world.members[0].lag_ms = 0;
    world.run(500);
    assert_eq!(world.take_notices(), ["spare back feed/0"]);
}

fn start_together(seed: u64) {
    let mut world = World::new(seed, 2);
    world.finish();
    world.run(5000);
    (world.made_at, world.every_ms) = (Vec::new(), 4);
    world.screens.iter_mut().for_each(|screen| screen.number = 0);
    world.run(1000);
    world.take_notices();
    world.bus.jitter_ms = world.bus.dice.u64(..3);
    world.messages = 0;
    let mut first = u64::MAX;
    for index in 0..2 {
        let (replay, pause) = (world.bus.dice.u64(..20), world.bus.dice.u64(..30));
        world.start(index, replay);
        first = first.min(world.members[index].next);
        world.run(pause);
    }
    world.run(1000);
    assert_ends_current(&mut world);
    assert_eq!(world.messages, world.made_at.len() as u64 + 1 - first);
    // No member has read the numbers of the new run before the first.
    let mut notices = world.take_notices();
    notices.retain(|it| !it.starts_with("behind"));
    let lost = [">", MESSAGES].map(|topic| format!("lost {} of {topic} NoMember", first - 1));
    assert_eq!(notices, [&lost[0], &lost[1], "new epoch"]);
}

#[test]
fn members_that_start_together_at_different_numbers_lose_none() {
    for_seeds(0..16, start_together);
}

#[test]
fn a_feed_whose_last_member_finishes_the_run_is_not_behind_for_one_that_died_long_before() {
    let mut world = World::new(1, 2);
    world.kill(0);
    world.run(4000);
    world.take_notices();
    world.finish();
    world.run(1000);
    assert_eq!(world.take_notices(), ["closed", "stale", "unsynced"]);
}

fn start_a_desk_as_a_member_restarts(seed: u64) {
    let mut world = World::new(seed, 2);
    world.kill(0);
    world.bus.kill(world.desk);
    (world.desk, world.bus.loss) = (world.bus.start_desk(Pace::Every), 0.1);
    let (now, rewind) = (world.bus.now(), Duration::from_millis(world.bus.dice.u64(..3) * 50));
    world.bus.desk(world.desk).leave_unread();
    world.bus.desk(world.desk).subscriber.subscribe(now, MESSAGES, rewind).unwrap();
    let replay = world.bus.dice.u64(..3) * 20;
    world.start(0, replay);
    world.run(1000);
    world.bus.loss = 0.0;
    world.run(1000);
    assert_ends_current(&mut world);
    let notices = world.take_notices();
    assert!(notices.iter().all(|it| !it.starts_with("lost") || it.ends_with("Overtaken")), "{notices:?}");
}

#[test]
fn a_desk_that_starts_as_a_member_restarts_gets_each_number_once() {
    for_seeds(0..40, start_a_desk_as_a_member_restarts);
}

#[test]
fn a_returning_members_old_changes_do_not_put_a_plain_subscriber_behind() {
    let mut world = World::new(1, 2);
    let (desk, member, now) = (world.bus.start_desk(Pace::Every), world.node(0), world.bus.now());
    world.bus.desk(desk).leave_unread();
    world.bus.desk(desk).subscriber.subscribe(now, STATE, Duration::ZERO).unwrap();
    for turn in 0..100 {
        match turn {
            25 => world.bus.nodes[member].is_cut = true,
            50 => world.bus.heal(member),
            _ => {}
        }
        world.run(40);
        let (now, subscriber) = (world.bus.now(), &mut world.bus.desk(desk).subscriber);
        assert!(!subscriber.events(now).any(|it| matches!(it, Event::Behind(_))), "turn {turn}");
        subscriber.consume_events(usize::MAX);
    }
}

#[test]
fn a_lone_member_that_publishes_a_backlog_is_stale_until_it_is_level_with_its_source() {
    let mut world = World::new(1, 2);
    (world.members[0].has_backlog, world.members[0].lag_ms) = (true, 1400);
    world.run(2000);
    world.kill(1);
    world.run(WITHIN_MS);
    let before = world.messages;
    for _ in 0..300 {
        world.run(10);
        let now = world.bus.now();
        assert!(world.bus.desk(world.desk).subscriber.freshness(now, MESSAGES).unwrap().is_behind);
        assert!(!world.is_live(0) && !world.is_live(1));
    }
    assert!(world.messages > before + 300);
    (world.members[0].has_backlog, world.members[0].lag_ms) = (false, 0);
    world.run(500);
    assert_ends_current(&mut world);
    // It has vouched for nothing for over a window. That notice gives nothing up.
    assert!(world.take_notices().iter().all(|it| !it.contains(" of alarm") || it == "lost any of alarm.north Overdue"));
}

#[test]
fn a_desk_that_follows_only_state_has_no_spare_in_a_member_that_publishes_a_backlog() {
    let mut world = World::new(1, 2);
    let (desk, now) = (world.bus.start_desk(Pace::Every), world.bus.now());
    world.bus.desk(desk).leave_unread();
    world.bus.desk(desk).subscriber.subscribe(now, STATE, Duration::ZERO).unwrap();
    let is_back_within = |world: &mut World, millis: u64| {
        (0..millis / 10).any(|_| {
            world.run(10);
            let (now, subscriber) = (world.bus.now(), &mut world.bus.desk(desk).subscriber);
            let is_back = subscriber.events(now).any(|it| matches!(it, Event::SpareBack(_)));
            subscriber.consume_events(usize::MAX);
            is_back
        })
    };
    (world.members[0].has_backlog, world.members[0].lag_ms) = (true, 900);
    assert!(!is_back_within(&mut world, 3000));
    (world.members[0].has_backlog, world.members[0].lag_ms) = (false, 0);
    assert!(is_back_within(&mut world, 1000));
}

#[test]
fn a_gap_waits_for_a_member_that_is_working_through_its_backlog() {
    let mut world = World::new(1, 2);
    (world.members[0].has_backlog, world.members[0].lag_ms, world.may_differ) = (true, 1000, true);
    world.run(1500);
    world.kill(1);
    world.run(200);
    world.start(1, 0);
    world.run(2000);
    assert_ends_current(&mut world);
    assert_eq!(world.messages, world.made_at.len() as u64);
}

/// The members on other hosts than these may publish nothing.
fn allow_only(world: &mut World, hosts: &[u8]) {
    for desk in [world.desk, world.screens[0].node, world.screens[1].node] {
        crate::rights::allow(&mut world.bus, desk, ">", hosts);
    }
}

#[test]
fn a_refused_member_does_not_keep_its_feed_current_and_its_admission_names_what_was_missed() {
    let mut world = World::new(1, 1);
    allow_only(&mut world, &[0]);
    world.members.push(Default::default());
    world.start(1, 0);
    let stray = world.node(1);
    world.bus.nodes[stray].host = 7;
    world.run(1000);
    assert_eq!(world.take_notices(), [""; 0]);
    world.kill(0);
    world.run(100);
    let messages = world.messages;
    world.run(3000);
    let notices = world.take_notices();
    assert!(notices.contains(&format!("behind {MESSAGES}")) && !world.is_live(0), "{notices:?}");
    assert_eq!(world.messages, messages);
    allow_only(&mut world, &[0, 7]);
    world.run(1000);
    assert_ends_current(&mut world);
}

#[test]
fn a_member_that_is_refused_for_a_while_is_a_lost_spare_and_no_loss() {
    let mut world = World::new(1, 1);
    world.members.push(Default::default());
    world.start(1, 0);
    let second = world.node(1);
    world.bus.nodes[second].host = 7;
    world.run(1000);
    allow_only(&mut world, &[7]);
    world.run(1000);
    assert_eq!(world.take_notices(), ["spare lost feed/0", "spare of watch lost feed/0"]);
    allow_only(&mut world, &[0, 7]);
    world.run(1000);
    assert_eq!(world.take_notices(), ["spare back feed/0"]);
    assert_ends_current(&mut world);
}

#[test]
fn a_refused_members_picture_gives_way_to_one_with_lower_numbers() {
    let mut world = World::new(1, 1);
    let stray = world.bus.start_feed("feed/stray");
    let desk = world.bus.start_desk(Pace::Latest);
    world.bus.desk(desk).looks_every_ms = u64::MAX;
    world.bus.watch(desk, STATE, &[]);
    allow_only(&mut world, &[0]);
    world.bus.nodes[stray].host = 7;
    world.bus.feed(stray).publisher.join_feed(1, Duration::from_secs(60)).unwrap();
    world.bus.declare(stray, STATE);
    world.change(stray, 1 << 40, ("wrong".into(), Some("x".into())));
    world.bus.complete(stray);
    let now = world.bus.now();
    world.bus.feed(stray).publisher.note_alive(now);
    // The desk begins where the first to answer says, so that must be the stray.
    let rightful = world.node(0);
    world.bus.nodes[rightful].is_cut = true;
    world.run(400);
    world.bus.heal(rightful);
    world.run(600);
    assert!(world.bus.get(desk, STATE, "wrong").is_some());
    crate::rights::allow(&mut world.bus, desk, ">", &[0]);
    world.run(500);
    let (now, desk) = (world.bus.now(), world.bus.desk(desk));
    let entries = Vec::from_iter(desk.watches.entries(now, &desk.subscriber, STATE));
    assert!(!entries.is_empty() && entries.iter().all(|it| it.is_live && it.key != "wrong"), "{entries:?}");
}

#[test]
fn with_max_age_a_gap_does_not_wait_for_a_silent_member() {
    let mut world = World::new(1, 2);
    let (now, subscriber) = (world.bus.now(), &mut world.bus.desk(world.desk).subscriber);
    subscriber.subscribe_within(now, MESSAGES, Duration::from_millis(200)).unwrap();
    subscriber.unsubscribe(now, SubscriptionId(1));
    world.kill(1);
    world.may_differ = true;
    world.skip(0, 5);
    world.run(200);
    assert!(world.settled >= Some(world.made_at.len() as u64 - 2));
    assert!(world.take_notices().contains(&format!("lost 5 of {MESSAGES} TooOld")));
}

/// Near its top speed, a member gains only an eighth of a second in each second.
#[test]
fn a_member_that_slowly_clears_its_backlog_costs_no_delay_if_the_other_dies_as_soon_as_it_is_a_spare() {
    for seed in 0..4 {
        let mut world = World::new(seed, 2);
        (world.every_ms, world.members[0].is_hung) = (1, true);
        world.run(1000);
        (world.members[0].is_hung, world.members[0].lag_ms) = (false, 1000);
        for lag_ms in (0..1000).rev().chain([0; 50]) {
            world.members[0].lag_ms = lag_ms;
            world.run(8);
            if world.take_notices().contains(&"spare back feed/0".into()) {
                world.kill(1);
            }
        }
        assert!(world.members[1].node.is_none() && world.worst_delay_ms <= 20, "{} ms late", world.worst_delay_ms);
    }
}

#[test]
fn a_member_that_is_always_a_little_behind_is_a_spare_again_in_the_end() {
    let mut world = World::new(1, 2);
    (world.members[0].is_hung, world.members[0].lag_ms) = (true, 70);
    world.run(1000);
    world.members[0].is_hung = false;
    world.run(3500);
    assert!(world.take_notices().contains(&"spare back feed/0".into()));
}

#[test]
fn a_member_that_starts_alone_with_a_backlog_is_not_live_until_it_says_so() {
    let mut world = World::new(1, 1);
    world.kill(0);
    world.run(1000);
    world.members[0].lag_ms = 500;
    world.start(0, 0);
    world.members[0].has_backlog = true;
    for _ in 0..600 {
        world.run(1);
        assert!(!world.is_live(0) && !world.is_live(1));
    }
    (world.members[0].lag_ms, world.members[0].has_backlog) = (0, false);
    world.run(200);
    assert!(world.is_live(0) && world.is_live(1));
}

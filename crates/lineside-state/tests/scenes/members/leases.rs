//! A member with a long `alive_within` must not vouch for a feed once it has closed, or is known to trail.

use lineside_seeds::for_each_seed;

use super::signals::{NORTH, Signals};

/// Two members with N17 at clear, and a desk that shows it.
fn two_members(seed: u64) -> (Signals, [usize; 2], usize) {
    let mut it = Signals::new(seed);
    let members = ["a", "b"].map(|name| (it.member(name, (1, 0), "clear"), it.run(seed * 7 % 50)).0);
    let desk = it.watcher();
    it.run(1000);
    assert_eq!(it.live(desk, NORTH).unwrap(), "clear");
    (it, members, desk)
}

#[test]
fn a_closed_member_keeps_no_value_live() {
    let (mut it, [a, b], desk) = two_members(0);
    it.nodes[b].is_cut = true;
    it.run(500);
    it.close(a);
    it.set(&[b], 1, "N17", "danger");
    assert!(it.time_shown_clear(desk, 1500) <= 250);
}

#[test]
fn a_member_that_is_known_to_trail_keeps_no_value_live_once_the_other_has_died() {
    let (mut it, [a, b], desk) = two_members(0);
    it.hang(a);
    it.set(&[b], 1, "T1", "free");
    it.run(500);
    it.kill(b);
    assert!(it.time_shown_clear(desk, 1500) <= 250);
}

#[test]
fn a_new_watch_never_shows_a_hung_members_value_as_live() {
    for_each_seed(0..24, |seed| {
        let (mut it, [a, b], _) = two_members(seed);
        it.hang(a);
        it.set(&[b], 1, "N17", "danger");
        it.run(3000 + seed * 3);
        let desk = it.watcher();
        assert_eq!((it.time_shown_clear(desk, 500), it.live(desk, NORTH)), (0, Some("danger".into())));
    });
}

#[test]
fn a_new_watch_never_shows_a_backlog_as_live_though_its_member_claims_to_be_level() {
    for_each_seed(0..24, |seed| {
        let mut it = Signals::new(seed);
        it.member("b", (1, 2000), "danger");
        it.run(seed * 7 % 50);
        it.member("a", (1, 5), "clear");
        it.run(1000 + seed * 3);
        let desk = it.watcher();
        assert_eq!((it.time_shown_clear(desk, 500), it.live(desk, NORTH)), (0, Some("danger".into())));
    });
}

#[test]
fn a_new_watch_never_shows_a_closed_members_run_as_live() {
    for_each_seed(0..24, |seed| {
        let mut it = Signals::new(seed);
        let a = it.member("a", (1, 0), "clear");
        it.run(500);
        it.close(a);
        it.run(seed * 7 % 50);
        it.member("a", (2, 0), "danger");
        it.run(400 + seed * 3);
        let desk = it.watcher();
        assert_eq!((it.time_shown_clear(desk, 500), it.live(desk, NORTH)), (0, Some("danger".into())));
    });
}

#[test]
fn a_desk_back_from_a_cut_never_shows_a_hung_members_value_as_live() {
    for_each_seed(0..24, |seed| {
        let (mut it, [a, b], desk) = two_members(seed);
        it.nodes[desk].is_cut = true;
        it.hang(a);
        it.set(&[b], 1, "N17", "danger");
        it.run([1000, 3000][seed as usize % 2] + seed * 3);
        it.heal(desk);
        assert_eq!((it.time_shown_clear(desk, 1500), it.live(desk, NORTH)), (0, Some("danger".into())));
    });
}

#[test]
fn a_new_subscriber_starts_at_the_present_beside_a_hung_member() {
    for_each_seed(0..24, |seed| {
        let mut it = Signals::new(seed);
        let [a, b] = ["a", "b"].map(|name| (it.bare_member(name, (1, 0)), it.run(10 + seed * 7 % 50)).0);
        it.hang(a);
        it.send(b, "alarm", 1);
        it.run(3000 + seed * 3);
        let desk = it.subscriber(None);
        it.run(100);
        it.send(b, "alarm", 2);
        // It is behind for a moment if it hears of the present before it is told that it begins there.
        assert_eq!(Vec::from_iter(it.told(desk, 200).iter().filter(|it| !it.starts_with("behind"))), ["alarm 2"]);
    });
}

#[test]
fn a_gap_that_has_expired_does_not_wait_for_a_hung_member() {
    let mut it = Signals::new(0);
    let ([a, b], desk) = (["a", "b"].map(|name| it.bare_member(name, (1, 0))), it.subscriber(None));
    it.send(a, "alarm", 1);
    it.told(desk, 500);
    it.hang(b);
    it.nodes[desk].is_cut = true;
    it.send(a, "alarm", 2);
    it.told(desk, 3000);
    it.send(a, "alarm", 3);
    it.heal(desk);
    assert!(it.told(desk, 600).ends_with(&["lost alarm 2..2 Expired".into(), "alarm 3".into()]));
}

#[test]
fn max_age_lets_through_no_backlog_of_a_member_that_is_not_level() {
    let mut it = Signals::new(0);
    let ([a, b], desk) = (["a", "b"].map(|name| it.bare_member(name, (1, 0))), it.subscriber(Some(500)));
    let now = it.now();
    it.hang(b);
    it.feed(b).publisher.note_source_gone(now).unwrap();
    it.told(desk, 500);
    [a, b].into_iter().for_each(|node| it.send(node, "position", 1));
    assert_eq!(it.told(desk, 100), ["position 1"]);
    it.nodes[a].is_cut = true;
    it.send(a, "position", 2);
    it.told(desk, 1500);
    it.send(b, "position", 2);
    assert_eq!(it.told(desk, 100), ["lost position 2..2 TooOld"]);
}

#[test]
fn a_member_ends_the_warning_for_a_plain_publisher_of_its_feeds_name_that_closed_without_its_source() {
    let mut it = Signals::new(0);
    let (plain, desk) = (it.start_feed("feed"), it.subscriber(None));
    let (now, publisher) = (it.now(), &mut it.feed(plain).publisher);
    publisher.pledge(std::time::Duration::from_millis(500)).unwrap();
    publisher.declare(now, "alarm").unwrap();
    assert!(it.told(desk, 1500).contains(&"behind alarm".into()));
    it.close(plain);
    it.told(desk, 500);
    let a = it.bare_member("a", (1, 0));
    it.send(a, "alarm", 1);
    it.told(desk, 1500);
    assert_eq!(it.desk(desk).subscriber.counters().topics_behind, 0);
}

#[test]
fn a_new_subscription_with_max_age_is_given_no_backlog() {
    let mut it = Signals::new(0);
    let a = it.bare_member("a", (1, 0));
    it.hang(a);
    it.run(1000);
    let desk = it.subscriber(Some(2000));
    it.told(desk, 500);
    it.send(a, "position", 1);
    let told = it.told(desk, 100);
    assert_eq!(Vec::from_iter(told.iter().filter(|it| !it.starts_with("behind"))), ["lost position 1..1 TooOld"]);
}

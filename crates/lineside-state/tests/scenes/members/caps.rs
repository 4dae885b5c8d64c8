//! What a desk does beyond the caps of a merge and a watch, and with what a gap or a new run leaves in doubt.

use super::signals::{NORTH, Signals};

#[test]
fn differences_on_hundreds_of_topics_at_once_leave_none_live() {
    let (mut it, names) = (Signals::new(0), Vec::from_iter((0..200).map(|n| format!("signal.{n}"))));
    let topics = Vec::from_iter(names.iter().map(String::as_str));
    let [a, b] = ["a", "b"].map(|name| it.member_of(name, (1, 0), &topics, "caution"));
    let (watcher, subscriber) = (it.watcher(), it.subscriber(None));
    it.told(subscriber, 2000);
    for (node, aspect) in [(a, "clear"), (b, "danger")] {
        (1..).zip(&topics).for_each(|(n, topic)| it.change_numbered(node, topic, n, "N17", Some(aspect.as_bytes())));
        it.run(20);
    }
    it.run(100);
    assert_eq!(topics.iter().filter_map(|topic| it.live(watcher, topic)).count(), 0);
    assert_eq!(it.told(subscriber, 4000).iter().filter(|it| it.starts_with("differs")).count(), 200);
}

/// Member b differs about a change while the desk cannot hear it. It may then have later changes, or none.
fn differ_unheard(has_later_changes: bool) -> (Signals, usize, usize) {
    let mut it = Signals::new(0);
    let ([a, b], desk) = (["a", "b"].map(|name| it.member(name, (1, 0), "caution")), it.watcher());
    it.run(1500);
    it.nodes[b].is_cut = true;
    it.set(&[a], 1, "N17", "clear");
    it.set(&[b], 1, "N17", "danger");
    it.run(if has_later_changes { 500 } else { 2500 });
    it.heal(b);
    (2..20).filter(|_| has_later_changes).for_each(|number| it.set(&[a, b], number, "T1", "free"));
    it.run(500);
    (it, a, desk)
}

#[test]
fn a_change_that_was_never_compared_is_found_to_differ() {
    for has_later_changes in [false, true] {
        let (mut it, _, desk) = differ_unheard(has_later_changes);
        it.run(5000);
        assert_eq!(it.live(desk, NORTH), None);
        let (mut it, a, desk) = differ_unheard(has_later_changes);
        it.close(a);
        it.run(500);
        assert_eq!(it.live(desk, NORTH).unwrap(), "danger");
    }
}

#[test]
fn one_number_on_two_topics_is_a_disagreement_though_one_topic_is_new() {
    let mut it = Signals::new(0);
    let ([a, b], desk) = (["a", "b"].map(|name| it.bare_member(name, (1, 0))), it.subscriber(None));
    [a, b].into_iter().for_each(|node| it.send(node, "north", 1));
    it.told(desk, 1000);
    it.send(a, "north", 2);
    it.told(desk, 150);
    it.send(b, "south", 2);
    assert_eq!(it.told(desk, 300), ["differs south 2"]);
}

#[test]
fn a_cut_desk_gets_all_that_a_member_with_many_jumps_has() {
    let mut it = Signals::new(0);
    let (a, desk) = (it.bare_member("a", (1, 0)), it.subscriber(None));
    it.send(a, "alarm", 1);
    it.told(desk, 500);
    it.nodes[desk].is_cut = true;
    let numbers = Vec::from_iter((2..1000).filter(|number| number % 50 != 0));
    numbers.iter().for_each(|&number| (it.send(a, "alarm", number), it.run(1)).0);
    it.mute_host(desk);
    it.nodes[desk].is_cut = false;
    it.run(300);
    it.heal(desk);
    let messages = Vec::from_iter(it.told(desk, 1500).into_iter().filter(|it| it.starts_with("alarm")));
    assert_eq!(messages, Vec::from_iter(numbers.iter().map(|number| format!("alarm {number}"))));
}

#[test]
fn members_that_keep_missing_different_events_bring_no_notice() {
    let mut it = Signals::new(0);
    let ([a, b], desk) = (["a", "b"].map(|name| it.bare_member(name, (1, 0))), it.subscriber(None));
    let mut told = it.told(desk, 500);
    for number in 1..=2000 {
        let topic = ["north", "south", "east"][number as usize % 3];
        [(a, 3), (b, 7)]
            .into_iter()
            .filter(|it| number % 10 != it.1)
            .for_each(|(node, _)| it.send(node, topic, number));
        told.extend(it.told(desk, u64::from(number % 3 == 0)));
    }
    told.extend(it.told(desk, 1000));
    assert_eq!(told.iter().find(|it| it.starts_with("lost") || it.starts_with("behind")), None);
    assert_eq!(told.len(), 2000);
}

#[test]
fn a_quiet_topic_is_remembered_after_a_gap_or_a_new_run() {
    for restart_at in [(1, 10), (2, 0)] {
        let mut it = Signals::new(0);
        let (a, desk) = (it.bare_member("a", (1, 0)), it.subscriber(None));
        it.told(desk, 500);
        it.send(a, "north", 1);
        it.told(desk, 500);
        it.kill(a);
        let a = it.bare_member("a", restart_at);
        it.send(a, "south", restart_at.1 + 1);
        it.told(desk, 8000);
        it.kill(a);
        assert!(it.told(desk, 500).contains(&"behind north".into()));
    }
}

#[test]
fn a_later_runs_new_topic_is_not_shown_in_this_run() {
    let mut it = Signals::new(0);
    let (_, desk) = (it.member("a", (1, 0), "danger"), it.watcher());
    it.run(1000);
    it.member_of("c", (3, 0), &[NORTH, "signal.south"], "danger");
    it.run(500);
    assert!(it.shown == [NORTH] && it.live(desk, "signal.south").is_none());
}

#[test]
fn a_watcher_counts_a_gap_in_which_a_whole_topic_may_have_lived() {
    let mut it = Signals::new(0);
    let (a, desk) = (it.member_of("a", (1, 0), &[], ""), it.watcher());
    it.run(1000);
    it.kill(a);
    it.member_of("a", (1, 10), &[], "");
    it.run(1000);
    assert_eq!(it.desk(desk).subscriber.counters().state_losses, 1);
}

#[test]
fn a_new_watch_is_never_sound_while_members_differ() {
    lineside_seeds::for_each_seed(0..12, |seed| {
        let mut it = Signals::new(seed);
        [("a", "clear"), ("b", "danger")].into_iter().for_each(|(name, aspect)| _ = it.member(name, (1, 5), aspect));
        it.run(500 + seed * 5);
        let desk = it.watcher();
        let watch = *it.desk(desk).patterns.keys().next().unwrap();
        for _ in 0..600 {
            it.run(1);
            let status = it.status(desk, watch);
            assert!(!(status.is_complete && status.is_fresh));
        }
    });
}

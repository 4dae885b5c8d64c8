//! Where a desk cannot tell two histories apart, it does the most that is right in both.

use lineside_proto::Purpose;

use crate::harness::Told::*;
use crate::harness::{Bus, Fate, Node, Told, ms};

#[test]
fn a_new_publisher_behind_a_queue_that_another_shows_is_warned_of_in_time() {
    let (mut bus, _, desk) = Bus::pair();
    bus.net.filter(move |it, _| if it.to == desk { Fate::Late(ms(180)) } else { Fate::Arrives });
    bus.run(ms(1000));
    assert!(!bus.screen(desk).is_behind(">"));
    let newcomer = bus.start_publisher("newcomer");
    bus.publish(newcomer, "b", 1);
    bus.run(ms(252));
    assert!(bus.screen(desk).is_behind(">"));
    bus.run(ms(2000));
    bus.assert_got_all(desk, newcomer, "b");
}

/// Its first heartbeat is that of one which began 180 ms later.
#[test]
fn a_new_publisher_behind_a_queue_of_its_own_is_warned_of_no_later_than_that_is_long() {
    let (mut bus, _, desk) = Bus::pair();
    let newcomer = bus.start_publisher("newcomer");
    bus.net.filter(move |it, _| if [it.from, it.to].contains(&newcomer) { Fate::Late(ms(180)) } else { Fate::Arrives });
    bus.publish(newcomer, "b", 1);
    bus.run(ms(180 + 252));
    assert!(bus.screen(desk).is_behind(">"));
}

/// Had the elder crashed, its gap would have to be named before the successor's first message. So it is here.
#[test]
fn a_stopped_publisher_that_is_replaced_and_wakes_costs_only_the_gaps_that_were_open() {
    let (mut bus, elder, desk) = Bus::pair();
    bus.publish(elder, "a", 1);
    bus.run(ms(100));
    bus.net.lose(move |it| it.to == elder || it.purpose != Purpose::Control);
    bus.publish(elder, "a", 1);
    bus.run(ms(5));
    bus.net.heal();
    bus.net.lose(move |it| it.to == elder);
    bus.publish(elder, "a", 1);
    bus.run(ms(2));
    bus.pause(elder);
    bus.net.heal();
    bus.start_publisher("feed");
    bus.run(ms(2500));
    bus.resume(elder);
    bus.publish(elder, "a", 2);
    bus.run(ms(1000));
    let account = [Got(elder, 1..=1), Gone(elder, 2..=2), Got(elder, 3..=3), GoneFrom(elder, 4), Got(elder, 4..=5)];
    assert_eq!(bus.account(desk, elder, "a"), account);
}

/// Message 2 is lost behind a queue of three quarters of the window. Gives what is told by so many ms later.
fn told_behind_a_deep_queue(are_requests_lost: bool, millis: u64) -> (Vec<Told>, Node) {
    let mut bus = Bus::new();
    bus.settings.window = ms(2000);
    let (mut bus, feed, desk) = bus.with_pair();
    bus.publish(feed, "a", 1);
    bus.run(ms(1000));
    bus.expect_late_notices(desk);
    let queue =
        |bus: &mut Bus| bus.net.filter(move |it, _| if it.to == desk { Fate::Late(ms(1500)) } else { Fate::Arrives });
    queue(&mut bus);
    bus.run(ms(10_000));
    bus.net.heal();
    bus.net.lose_next(1, Purpose::Data);
    bus.net.lose(move |it| are_requests_lost && [Purpose::Nak, Purpose::Fetch].contains(&it.purpose));
    queue(&mut bus);
    for _ in 0..2 {
        bus.publish(feed, "a", 1);
        bus.run(ms(10));
    }
    bus.run(ms(millis - 20));
    (bus.account(desk, feed, "a"), feed)
}

/// Until a round trip after the gap could first be seen, the desk cannot know which of the two it will be.
#[test]
fn a_gap_behind_a_deep_queue_is_repaired_or_else_named_within_a_window_of_being_seen() {
    for are_requests_lost in [false, true] {
        let (told, feed) = told_behind_a_deep_queue(are_requests_lost, 3000);
        assert_eq!(told, [Got(feed, 1..=1), OverdueFrom(feed, 2)]);
    }
    let (told, feed) = told_behind_a_deep_queue(false, 1500 + 2000 + 60);
    assert_eq!(told, [Got(feed, 1..=1), OverdueFrom(feed, 2), Got(feed, 2..=3)]);
    let (told, feed) = told_behind_a_deep_queue(true, 1500 + 2000 + 60);
    assert_eq!(told, [Got(feed, 1..=1), OverdueFrom(feed, 2), Expired(feed, 2..=2), Got(feed, 3..=3)]);
}

/// An earlier notice would give up what promise 3 still keeps repairable.
#[test]
fn a_message_that_waited_in_its_publisher_is_named_a_window_after_its_first_sending() {
    let mut bus = Bus::new();
    bus.settings.max_rate = Some(100_000);
    let (mut bus, feed, desk) = bus.with_pair();
    let witness = bus.start_subscriber("a");
    bus.publish(feed, "a", 1);
    bus.run(ms(1000));
    bus.expect_late_notices(desk);
    bus.net.lose(move |it| it.to == desk && it.purpose != Purpose::Control);
    // So the witness gets each message at its first sending.
    bus.net.lose(|it| it.purpose == Purpose::CatchUp);
    let last = (0..300).map(|_| bus.try_publish(feed, "a", 1000).unwrap()).max().unwrap();
    let sent_after = (0..10_000).position(|_| {
        bus.run(ms(1));
        bus.account(witness, feed, "a") == [Got(feed, 1..=last)]
    });
    assert!(sent_after > Some(2000), "{sent_after:?}");
    bus.run(bus.settings.window - ms(60));
    assert!(*bus.settled(desk, feed, "a").end() < last);
    bus.run(ms(120));
    assert_eq!(bus.account_beside_overdue(desk, feed, "a"), [Got(feed, 1..=1), Expired(feed, 2..=last)]);
}

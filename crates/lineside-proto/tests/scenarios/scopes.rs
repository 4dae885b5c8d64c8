//! A publisher that can have no wanted topic casts no doubt when it falls silent or dies.

use crate::harness::{Bus, NOW, Node, ms, unnamed};
use crate::rights::set_list;

const LIST: [(&str, &str); 2] = [("signal.>", "signals"), ("command.>", "commands")];

/// A desk that takes signals from one host, while `commands` publishes on another.
fn signals_beside_commands(mut bus: Bus) -> (Bus, [Node; 2], Node) {
    bus.net.host = 2;
    let commands = bus.start_publisher("commands");
    bus.publish(commands, "command.north", 1);
    (bus.net.host, bus.settings) = (3, Bus::new().settings);
    let signals = bus.start_publisher("signals");
    bus.net.host = 4;
    let desk = bus.start_subscriber("signal.>");
    bus.keep_publishing(signals, "signal.north", 100, ms(10));
    bus.run(ms(1000));
    (bus, [signals, commands], desk)
}

fn listed() -> (Bus, [Node; 2], Node) {
    let (mut bus, publishers, desk) = signals_beside_commands(Bus::new());
    set_list(&mut bus, desk, &LIST);
    (bus, publishers, desk)
}

fn is_behind(bus: &mut Bus, desk: Node, pattern: &str) -> bool {
    let (subscriber, now) = bus.subscriber(desk);
    subscriber.freshness(now, pattern).is_some_and(|it| it.is_behind)
}

fn assert_a_crash_goes_unnoticed((mut bus, [signals, commands], desk): (Bus, [Node; 2], Node)) {
    bus.crash(commands);
    bus.run(ms(15_000));
    assert_eq!((bus.story_of(desk, commands), &bus.screen(desk).signs[..]), (vec![], &[][..]));
    bus.stop_publishing();
    bus.run(ms(100));
    bus.assert_got_all(desk, signals, "signal.north");
}

fn assert_a_crash_casts_doubt_only_on_its_topics((mut bus, [_, commands], desk): (Bus, [Node; 2], Node)) {
    bus.subscribe(desk, "command.>", NOW);
    bus.run(ms(500));
    bus.crash(commands);
    bus.run(ms(2000));
    assert_eq!(["signal.>", "command.south", "*.north"].map(|it| is_behind(&mut bus, desk, it)), [false, true, true]);
    bus.run(ms(10_000));
    assert!(bus.story_of(desk, commands).contains(&unnamed(commands)));
}

/// It may be only cut off, and publishing what the new subscription selects.
fn assert_a_later_subscription_gets_the_notice((mut bus, [_, commands], desk): (Bus, [Node; 2], Node)) {
    bus.net.cut(commands);
    bus.run(ms(15_000));
    bus.subscribe(desk, "command.>", NOW);
    bus.run(ms(1000));
    assert!(bus.screen(desk).is_behind(">"));
    bus.run(ms(10_000));
    assert!(bus.story_of(desk, commands).contains(&unnamed(commands)) && !bus.screen(desk).is_behind(">"));
}

#[test]
fn the_crash_of_a_publisher_that_could_have_any_topic_casts_doubt_on_all() {
    let (mut bus, [_, commands], desk) = signals_beside_commands(Bus::new());
    bus.crash(commands);
    bus.run(ms(2000));
    assert!(is_behind(&mut bus, desk, "signal.>"));
    bus.run(ms(10_000));
    assert_eq!(bus.story_of(desk, commands), [unnamed(commands)]);
}

#[test]
fn the_crash_of_a_publisher_that_the_list_denies_every_wanted_topic_goes_unnoticed() {
    assert_a_crash_goes_unnoticed(listed());
}

#[test]
fn the_crash_of_a_listed_publisher_casts_doubt_only_on_what_it_may_publish() {
    assert_a_crash_casts_doubt_only_on_its_topics(listed());
}

#[test]
fn a_later_subscription_to_what_a_silent_publisher_may_publish_gets_the_notice() {
    assert_a_later_subscription_gets_the_notice(listed());
}

#[test]
fn a_list_that_lets_a_silent_publisher_in_brings_the_doubt_and_then_its_notice() {
    let (mut bus, [_, commands], desk) = listed();
    bus.net.cut(commands);
    bus.run(ms(15_000));
    set_list(&mut bus, desk, &[]);
    bus.run(ms(1000));
    assert!(bus.screen(desk).is_behind(">"));
    bus.run(ms(10_000));
    assert!(bus.story_of(desk, commands) == [unnamed(commands)] && !bus.screen(desk).is_behind(">"));
}

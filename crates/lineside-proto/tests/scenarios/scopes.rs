//! A publisher that can have no wanted topic casts no doubt when it falls silent or dies.

use lineside_proto::{Error, Event};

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

fn bus_whose_next_publisher_has_only_commands() -> Bus {
    let mut bus = Bus::new();
    bus.settings.scope = vec!["command.>".to_owned(), "alarm".to_owned()];
    bus
}

fn scoped() -> (Bus, [Node; 2], Node) {
    signals_beside_commands(bus_whose_next_publisher_has_only_commands())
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

#[test]
fn a_topic_outside_the_scope_is_refused_and_nothing_is_declared() {
    let (mut bus, [_, commands], _) = scoped();
    let (publisher, now) = bus.publisher(commands);
    let is_refused = |error| matches!(error, Some(Error::BadTopic { topic, .. }) if topic == "signal.north");
    assert!(is_refused(publisher.declare(now, "signal.north").err()));
    assert!(is_refused(publisher.declare_state(now, "signal.north").err()));
    assert!(is_refused(publisher.declare_stream(now, "both", &["command.south", "signal.north"]).err()));
    assert_eq!(publisher.topics_from(0).count(), 1);
    assert!(publisher.declare_stream(now, "any-name", &["command.south", "alarm"]).is_ok());
}

#[test]
fn the_crash_of_a_publisher_whose_scope_has_no_wanted_topic_goes_unnoticed() {
    assert_a_crash_goes_unnoticed(scoped());
}

#[test]
fn a_crash_casts_doubt_only_within_the_scope() {
    assert_a_crash_casts_doubt_only_on_its_topics(scoped());
}

#[test]
fn a_later_subscription_within_a_silent_publishers_scope_gets_the_notice() {
    assert_a_later_subscription_gets_the_notice(scoped());
}

/// Only `signals` hears it, as a sighting while it lives and as an end afterwards.
#[test]
fn a_life_that_the_desk_never_hears_brings_doubt_and_a_notice_only_within_its_scope() {
    for (scope, is_wanted) in [("command.>", false), ("signal.south", true)] {
        let (mut bus, [signals, _], desk) = scoped();
        (bus.net.host, bus.settings.scope) = (5, vec![scope.to_owned()]);
        let hidden = bus.start_publisher("hidden");
        bus.net.lose(move |it| it.from == hidden && it.to != signals);
        bus.run(ms(2000));
        assert_eq!(bus.screen(desk).is_behind(">"), is_wanted);
        bus.crash(hidden);
        bus.run(ms(15_000));
        assert_eq!(bus.story_of(desk, hidden), Vec::from_iter(is_wanted.then(|| unnamed(hidden))));
    }
}

/// A command that is stopping waits for this to be small, and gives 3 if it stays large.
#[test]
fn the_silence_of_a_host_of_no_concern_adds_no_lag_unless_nobody_is_heard() {
    let (mut bus, [signals, commands], desk) = scoped();
    let lag_after = |bus: &mut Bus| {
        bus.run(ms(2000));
        let (subscriber, now) = bus.subscriber(desk);
        subscriber.lag(now).unwrap_or_default()
    };
    bus.stop_publishing();
    bus.net.cut(commands);
    assert!(lag_after(&mut bus) < ms(100));
    bus.net.heal();
    bus.close(signals);
    bus.run(ms(12_000));
    assert!(lag_after(&mut bus) < ms(100));
    bus.net.cut(desk);
    assert!(lag_after(&mut bus) > ms(1000), "a wanted publisher may have begun during the cut");
}

#[test]
fn topics_that_were_retired_and_forgotten_bring_a_notice_only_within_the_scope() {
    for (pattern, is_wanted) in [("signal.>", false), ("command.>", true)] {
        let (mut bus, [_, commands], _) = scoped();
        let (publisher, now) = bus.publisher(commands);
        let topic = publisher.declare(now, "command.south").unwrap();
        publisher.retire(now, topic).unwrap();
        bus.run(ms(25_000));
        bus.close(commands);
        let desk = bus.start_subscriber("other");
        bus.set_away(desk, true);
        bus.subscribe(desk, pattern, ms(60_000));
        bus.run(ms(2000));
        let (subscriber, now) = bus.subscriber(desk);
        let is_notice = |it: &Event<'_>| matches!(it, Event::Loss(loss) if loss.stream == ">");
        assert_eq!(subscriber.events(now).filter(is_notice).count(), usize::from(is_wanted), "{pattern}");
    }
}

#[test]
fn a_subscription_that_ended_long_before_a_crash_casts_no_doubt() {
    for (mut bus, [_, commands], desk) in [scoped(), listed()] {
        let look = bus.subscribe(desk, "command.>", NOW);
        bus.run(ms(1000));
        bus.unsubscribe(desk, look);
        bus.run(ms(1000));
        bus.crash(commands);
        bus.run(ms(15_000));
        assert_eq!(bus.screen(desk).signs, []);
        assert!(!bus.story_of(desk, commands).contains(&unnamed(commands)));
    }
}

#[test]
fn a_subscription_that_ended_before_a_missed_epoch_began_gets_no_notice_of_it() {
    let (mut bus, _, desk) = scoped();
    let look = bus.subscribe(desk, "command.>", NOW);
    bus.run(ms(1000));
    bus.unsubscribe(desk, look);
    bus.run(ms(1000));
    bus.net.cut(desk);
    bus.settings = bus_whose_next_publisher_has_only_commands().settings;
    let brief = bus.start_publisher("brief");
    bus.run(ms(500));
    bus.crash(brief);
    bus.run(ms(3000));
    bus.net.heal();
    bus.run(ms(15_000));
    assert_eq!(bus.story_of(desk, brief), []);
}

//! Many publishers and a crowd of desks start together. Quotes then stand in for most handshakes, and must prove as much.

use std::collections::BTreeSet;
use std::time::Duration;

use lineside_proto::wire::{Body, Heartbeat, List, Packet, Quote, Tag};
use lineside_proto::{Epoch, Grant};
use rand::Rng;

use crate::harness::Told::*;
use crate::harness::{Bus, Datagram, Fate, Node, ms};
use crate::receipts::{counts, leave};
use crate::rights::set_grants;

const PUBLISHERS: usize = 16;
const DESKS: usize = 300;

/// Publisher number N is on a host of its own, and has the topic `t.N`.
fn start_feeds(bus: &mut Bus) -> Vec<Node> {
    let start = |number: usize| {
        bus.net.host = 10 + number as u8;
        let (feed, topic) = (bus.start_publisher(&format!("feed{number}")), format!("t.{number}"));
        bus.declare(feed, &topic, &[&topic]);
        feed
    };
    let feeds = (0..PUBLISHERS).map(start).collect();
    bus.net.host = 1;
    feeds
}

fn start_desks(bus: &mut Bus, count: usize) -> Vec<Node> {
    (0..count).map(|_| bus.start_subscriber("t.>")).collect()
}

/// A bus that is 300 ms into its opening, with just enough desks to be a crowd.
fn opening_bus() -> (Bus, Vec<Node>, Vec<Node>) {
    let mut bus = Bus::new();
    let (desks, feeds) = (start_desks(&mut bus, 70), start_feeds(&mut bus));
    bus.run(ms(300));
    (bus, feeds, desks)
}

/// Starts one more desk there. Returns it, and the publishers that it follows without having greeted them, by number.
fn join(bus: &mut Bus, feeds: &[Node]) -> (Node, Vec<(usize, Node)>) {
    let desk = bus.start_subscriber("t.>");
    // A lone latecomer would ask for the names, so it has company.
    start_desks(bus, 60);
    let sent = bus.net.record(move |it| it.from == desk);
    bus.run(ms(700));
    let is_ungreeted = |&(_, feed): &(usize, Node)| sent.borrow().iter().all(|it| it.to != feed);
    let ungreeted = Vec::from_iter(feeds.iter().copied().enumerate().filter(is_ungreeted));
    assert!(ungreeted.len() >= PUBLISHERS / 2, "{ungreeted:?}");
    ungreeted.iter().for_each(|&(_, feed)| assert_eq!(bus.story_of(desk, feed), [NewEpoch(feed)]));
    (desk, ungreeted)
}

fn publish_on_each(bus: &mut Bus, feeds: &[Node]) {
    feeds.iter().enumerate().for_each(|(number, &feed)| bus.publish(feed, &format!("t.{number}"), 1));
}

fn assert_all_got_all(bus: &Bus, feeds: &[Node], desks: &[Node]) {
    for &desk in desks {
        feeds.iter().enumerate().for_each(|(number, &feed)| bus.assert_got_all(desk, feed, &format!("t.{number}")));
    }
}

/// Of all pairs of a desk and a publisher, the share in which the desk has sent anything.
fn share_that_asked(sent: &[Datagram], feeds: &[Node], desks: &[Node]) -> f64 {
    let requests = sent.iter().filter(|it| desks.contains(&it.from) && feeds.contains(&it.to));
    BTreeSet::from_iter(requests.map(|it| (it.from, it.to))).len() as f64 / (feeds.len() * desks.len()) as f64
}

#[test]
fn a_crowd_that_starts_within_a_second_is_live_within_two_and_greets_few_publishers() {
    let mut bus = Bus::new();
    let (sent, feeds, mut desks) = (bus.net.record(|it| !it.is_multicast), start_feeds(&mut bus), Vec::new());
    for _ in 0..10 {
        desks.extend(start_desks(&mut bus, DESKS / 10));
        bus.run(ms(100));
    }
    bus.run(ms(1000));
    publish_on_each(&mut bus, &feeds);
    bus.run(ms(5));
    assert_all_got_all(&bus, &feeds, &desks);
    let share = share_that_asked(&sent.borrow(), &feeds, &desks);
    assert!(share < 0.5, "{share}");
    let locates = sent.borrow().iter().filter(|it| matches!(it.body(), Body::Locate(_))).count();
    assert!(locates < DESKS, "{locates}");
}

/// The first hellos are spread over all the publishers, so that none of them sees a crowd until the second round.
#[test]
fn a_crowd_whose_first_hellos_are_slow_does_not_greet_every_publisher() {
    let mut bus = Bus::new();
    let (desks, feeds) = (start_desks(&mut bus, DESKS), start_feeds(&mut bus));
    let (sent, slow) = (bus.net.record(|it| !it.is_multicast), desks.clone());
    bus.net.filter(move |it, _| if slow.contains(&it.from) { Fate::Late(ms(150)) } else { Fate::Arrives });
    bus.run(ms(1000));
    publish_on_each(&mut bus, &feeds);
    bus.run(ms(5));
    assert_all_got_all(&bus, &feeds, &desks);
    let share = share_that_asked(&sent.borrow(), &feeds, &desks);
    assert!(share < 0.5, "{share}");
}

#[test]
fn two_chance_losses_do_not_pass_for_a_shared_one_before_the_crowd_has_reported() {
    let mut bus = Bus::new();
    (0..DESKS).for_each(|_| _ = bus.start_subscriber("t.1"));
    let (desks, feeds) = (start_desks(&mut bus, 8), start_feeds(&mut bus));
    bus.run(ms(1000));
    let mut multicast = 0;
    for pair in desks.chunks(2).cycle().take(20).map(<[Node]>::to_vec) {
        bus.net.lose(move |it| matches!(it.body(), Body::Data(_)) && pair.contains(&it.to));
        bus.publish(feeds[0], "t.0", 1);
        bus.run(ms(1));
        bus.net.heal();
        let resent = bus.net.record(|it| it.is_repair() && it.is_multicast);
        bus.publish(feeds[0], "t.0", 1);
        bus.run(ms(110));
        multicast += usize::from(!resent.borrow().is_empty());
    }
    desks.iter().for_each(|&desk| bus.assert_got_all(desk, feeds[0], "t.0"));
    assert!(multicast <= 2, "{multicast} of 20 were resent to all");
}

#[test]
fn publishers_that_all_restart_are_greeted_by_a_sample_and_lose_nothing() {
    let mut bus = Bus::new();
    let (desks, old) = (start_desks(&mut bus, DESKS), start_feeds(&mut bus));
    bus.run(ms(26_000));
    old.iter().for_each(|&feed| bus.crash(feed));
    let (sent, feeds) = (bus.net.record(|it| matches!(it.body(), Body::Welcome(_))), start_feeds(&mut bus));
    publish_on_each(&mut bus, &feeds);
    bus.run(ms(1000));
    assert_all_got_all(&bus, &feeds, &desks);
    let answers = Vec::from_iter(sent.take().into_iter().map(|it| Datagram { from: it.to, to: it.from, ..it }));
    let share = share_that_asked(&answers, &feeds, &desks);
    assert!(share < 0.5, "{share}");
}

#[test]
fn a_few_desks_greet_every_publisher_at_once() {
    let mut bus = Bus::new();
    let (desks, feeds) = (start_desks(&mut bus, 5), start_feeds(&mut bus));
    let sent = bus.net.record(|it| !it.is_multicast);
    bus.run(ms(2));
    assert_eq!(share_that_asked(&sent.borrow(), &feeds, &desks), 1.0);
}

#[test]
fn every_desk_has_reported_after_25_seconds() {
    let (mut bus, feeds, _) = opening_bus();
    join(&mut bus, &feeds);
    bus.run(ms(24_500));
    feeds.iter().for_each(|&feed| assert_eq!(bus.publisher(feed).0.counters().subscribers, 131));
}

#[test]
fn quiet_lanes_send_a_crowd_no_probes_until_the_opening_is_over() {
    let (mut bus, feeds, desks) = opening_bus();
    let probes = [ms(1500), ms(4000)].map(|wait| {
        bus.run(wait);
        let before = bus.publisher(feeds[0]).0.counters().probes_sent;
        publish_on_each(&mut bus, &feeds);
        bus.run(ms(200));
        bus.publisher(feeds[0]).0.counters().probes_sent - before
    });
    assert_eq!(probes, [0, 1]);
    assert_all_got_all(&bus, &feeds, &desks);
}

#[test]
fn a_token_is_fetched_for_the_first_repair() {
    let (mut bus, feeds, _) = opening_bus();
    let (desk, ungreeted) = join(&mut bus, &feeds);
    let (number, feed) = ungreeted[0];
    let sent = bus.net.record(move |it| (it.from, it.to) == (desk, feed));
    bus.net.lose(move |it| it.to == desk && matches!(it.body(), Body::Data(_)));
    bus.publish(feed, &format!("t.{number}"), 1);
    bus.run(ms(100));
    bus.assert_got_all(desk, feed, &format!("t.{number}"));
    let sent = sent.take();
    assert!(matches!([sent[0].body(), sent[1].body()], [Body::Hello(_), Body::Nak(_) | Body::Fetch(_)]));
    assert_eq!(bus.publisher(feed).0.counters().dropped_bad_token, 0);
}

#[test]
fn a_desk_that_has_greeted_few_gets_copies_when_multicast_fails() {
    let (mut bus, feeds, _) = opening_bus();
    let (desk, _) = join(&mut bus, &feeds);
    bus.net.lose(move |it| it.is_multicast && it.to == desk);
    publish_on_each(&mut bus, &feeds);
    bus.run(ms(1000));
    for &feed in &feeds {
        assert_eq!(bus.story_of(desk, feed), [NewEpoch(feed), Unicast(feed), Got(feed, 1..=1)]);
    }
}

#[test]
fn a_publisher_that_was_never_greeted_is_behind_within_250_ms_of_its_crash() {
    let (mut bus, feeds, _) = opening_bus();
    let (desk, ungreeted) = join(&mut bus, &feeds);
    let (number, feed) = ungreeted[0];
    assert!(!bus.screen(desk).is_warned(&format!("t.{number}")));
    bus.crash(feed);
    bus.run(ms(250));
    assert!(bus.screen(desk).is_behind(&format!("t.{number}")));
}

#[test]
fn a_receipt_counts_the_desks_that_had_not_reported() {
    let (mut bus, feeds, _) = opening_bus();
    let (desk, ungreeted) = join(&mut bus, &feeds);
    let (number, feed) = ungreeted[0];
    bus.net.lose(move |it| it.to == desk && it.carries_messages());
    bus.publish(feed, &format!("t.{number}"), 1);
    bus.close(feed);
    // It has yet to fall behind, which it would report anyway.
    bus.run(ms(230));
    bus.crash(desk);
    bus.run(ms(2000));
    let receipt = bus.publisher(feed).0.receipt();
    assert_eq!((receipt.confirmed, receipt.unheard), (130, 1));
}

#[test]
fn the_list_of_publishers_holds_for_those_that_were_never_greeted() {
    let (mut bus, feeds, _) = opening_bus();
    let (desk, ungreeted) = join(&mut bus, &feeds);
    let [(listed_number, listed), (stray_number, stray)] = [ungreeted[0], ungreeted[1]];
    set_grants(&mut bus, desk, [(">", Grant { names: None, addresses: Some(vec![(*listed.address().ip()).into()]) })]);
    publish_on_each(&mut bus, &feeds);
    bus.run(ms(100));
    bus.assert_got_all(desk, listed, &format!("t.{listed_number}"));
    assert_eq!(bus.account(desk, stray, &format!("t.{stray_number}")), [RefusedFrom(stray, 1)]);
}

/// The source of a heartbeat is only a claim.
#[test]
fn a_list_with_addresses_lets_in_only_a_publisher_that_has_answered() {
    let (mut bus, feeds, _) = opening_bus();
    let (desk, mute) = (bus.start_subscriber("t.>"), feeds[0]);
    let addresses = feeds.iter().map(|it| (*it.address().ip()).into()).collect();
    set_grants(&mut bus, desk, [(">", Grant { names: None, addresses: Some(addresses) })]);
    start_desks(&mut bus, 60);
    bus.net.filter(move |it, _| if (it.from, it.to) == (desk, mute) { Fate::Lost } else { Fate::Arrives });
    bus.run(ms(700));
    publish_on_each(&mut bus, &feeds);
    bus.run(ms(100));
    assert_eq!(bus.story_of(desk, mute), []);
    (1..PUBLISHERS).for_each(|number| bus.assert_got_all(desk, feeds[number], &format!("t.{number}")));
}

#[test]
fn a_new_list_with_addresses_has_every_publisher_greeted() {
    let (mut bus, feeds, _) = opening_bus();
    let (desk, ungreeted) = join(&mut bus, &feeds);
    let sent = bus.net.record(move |it| it.from == desk && matches!(it.body(), Body::Hello(_)));
    set_grants(&mut bus, desk, [(">", Grant { names: None, addresses: Some(vec!["0.0.0.0/0".parse().unwrap()]) })]);
    bus.run(ms(100));
    assert!(ungreeted.iter().all(|&(_, feed)| sent.borrow().iter().any(|it| it.to == feed)));
}

/// The harness fails any test in which a message is older than its stated age.
#[test]
fn ages_err_old_along_a_chain_of_quotes_with_delays_drift_and_pauses() {
    let (mut bus, feeds, _) = opening_bus();
    feeds.iter().zip([240, -240].into_iter().cycle()).for_each(|(&feed, drift)| bus.set_drift(feed, drift));
    let publishers = feeds.clone();
    bus.net
        .filter(move |it, rng| Fate::Late(ms(rng.random_range(0..if publishers.contains(&it.to) { 15 } else { 2 }))));
    let (desk, _) = join(&mut bus, &feeds);
    for &feed in &feeds {
        bus.pause(feed);
        bus.run(ms(60));
        bus.resume(feed);
        publish_on_each(&mut bus, &feeds);
    }
    bus.run(ms(100));
    assert_all_got_all(&bus, &feeds, &[desk]);
    assert!(bus.screen(desk).worst_excess_age < ms(30), "{:?}", bus.screen(desk).worst_excess_age);
}

/// All that one desk gets in a second of an opening, with the time of each. All but the first publisher publish.
fn record_opening(bus: &mut Bus, feeds: &[Node], desk: Node) -> Vec<(Duration, Datagram)> {
    let (recording, mut tape) = (bus.net.record(move |it| it.to == desk), Vec::new());
    start_desks(bus, 60);
    for at in (0..1000).map(ms) {
        if at.as_millis() % 100 == 50 {
            (1..PUBLISHERS).for_each(|number| bus.publish(feeds[number], &format!("t.{number}"), 1));
        }
        bus.run(ms(1));
        tape.extend(recording.take().into_iter().map(|it| (at, it)));
    }
    assert!(tape.iter().any(|it| matches!(it.1.body(), Body::Heartbeat(beat) if beat.quotes.clone().count() > 0)));
    assert!(tape.iter().any(|it| matches!(it.1.body(), Body::Catalog(_))));
    tape
}

fn play(bus: &mut Bus, tape: &[(Duration, Datagram)], to: Node) {
    tape.iter().for_each(|(at, datagram)| bus.net.inject(bus.now() + *at, Datagram { to, ..datagram.clone() }));
    bus.run(ms(2000));
}

#[track_caller]
fn assert_not_followed(bus: &Bus, desk: Node, lives: &[Node]) {
    for &life in lives {
        let story = bus.story_of(desk, life);
        assert!(!story.iter().any(|it| matches!(it, NewEpoch(_) | Got(..))), "{story:?}");
    }
}

#[test]
fn a_recorded_opening_proves_nothing() {
    let (mut bus, feeds, desks) = opening_bus();
    let tape = record_opening(&mut bus, &feeds, desks[0]);
    feeds.iter().for_each(|&feed| bus.crash(feed));
    let desk = bus.start_subscriber("t.>");
    play(&mut bus, &tape, desk);
    assert_not_followed(&bus, desk, &feeds);
}

/// The dead quote the one that lives, but only uptimes from before it answered the desk.
#[test]
fn a_recorded_opening_proves_nothing_beside_a_publisher_that_it_quotes() {
    let (mut bus, feeds, desks) = opening_bus();
    let tape = record_opening(&mut bus, &feeds, desks[0]);
    feeds[1..].iter().for_each(|&feed| bus.crash(feed));
    let desk = bus.start_subscriber("t.>");
    bus.run(ms(400));
    assert_eq!(bus.story_of(desk, feeds[0]), [NewEpoch(feeds[0])]);
    play(&mut bus, &tape, desk);
    assert_not_followed(&bus, desk, &feeds[1..]);
}

/// By the survivor's clock the recording is from just before its answer, and so from after the desk began.
#[test]
fn a_recorded_opening_proves_nothing_beside_a_publisher_whose_clock_has_stood_still() {
    let (mut bus, feeds, desks) = opening_bus();
    let tape = record_opening(&mut bus, &feeds, desks[0]);
    feeds.iter().for_each(|&feed| bus.crash(feed));
    bus.set_drift(feeds[0], -999_999);
    bus.run(ms(20_000));
    let desk = bus.start_subscriber("t.>");
    bus.run(ms(2000));
    bus.set_drift(feeds[0], 0);
    bus.resume(feeds[0]);
    bus.run(ms(400));
    assert_eq!(bus.story_of(desk, feeds[0]), [NewEpoch(feeds[0])]);
    let names_and_end = tape.into_iter().filter_map(|(at, it)| match it.body() {
        Body::Catalog(_) => Some((ms(100), it)),
        _ => Some((at.checked_sub(ms(800))?, it)),
    });
    play(&mut bus, &Vec::from_iter(names_and_end), desk);
    assert_not_followed(&bus, desk, &feeds[1..]);
}

/// Here the quotes are later than the desk's proof, and true. They show only that their senders were alive long ago.
#[test]
fn an_opening_that_was_withheld_from_a_desk_is_not_live_when_played_later() {
    let (mut bus, feeds, desks) = opening_bus();
    let (desk, survivor) = (bus.start_subscriber("t.>"), feeds[0]);
    bus.net.lose(move |it| it.to == desk && it.from != survivor);
    bus.run(ms(400));
    assert_eq!(bus.story_of(desk, survivor), [NewEpoch(survivor)]);
    bus.net.lose(move |it| it.to == desk && matches!(it.body(), Body::Welcome(_)));
    let tape = record_opening(&mut bus, &feeds, desks[0]);
    feeds[1..].iter().for_each(|&feed| bus.crash(feed));
    bus.run(ms(500));
    play(&mut bus, &tape, desk);
    assert_not_followed(&bus, desk, &feeds[1..]);
}

/// With no key, anyone who hears a heartbeat can quote it, and claim any address.
#[test]
fn a_forged_heartbeat_with_a_true_quote_draws_only_a_few_hellos() {
    for leaving_in in [None, Some(ms(100_000_000))] {
        let (mut bus, feeds, desks) = opening_bus();
        let (desk, bystander) = (desks[0], bus.start_subscriber("nothing"));
        bus.crash(bystander);
        bus.subscriber(desk).0.set_publisher_ports(0..=15);
        let beats = bus.net.record(move |it| it.to == desk && matches!(it.body(), Body::Heartbeat(_)));
        bus.run(ms(100));
        let genuine = beats.take().pop().unwrap();
        let Packet { epoch, body: Body::Heartbeat(beat) } = Packet::parse(&genuine.bytes).unwrap() else { panic!() };
        let (mut room, mut bytes) = ([0; 32], [0; 1000]);
        let mut writer = lineside_proto::wire::Writer::new(&mut room);
        writer.try_put(&Quote { epoch: Tag(epoch.0), uptime: beat.uptime, ago: Duration::ZERO });
        let len = writer.finish();
        let forged = Heartbeat { name: "x", topics: 9, leaving_in, quotes: List::new(&room[..len]), ..beat };
        let len = Body::Heartbeat(forged).start(Epoch(1), &mut bytes).finish();

        let reflected = bus.net.record(move |it| (it.from, it.to) == (desk, bystander));
        bus.net.inject(bus.now(), Datagram { from: bystander, bytes: bytes[..len].into(), ..genuine.clone() });
        bus.set_away(desk, true);
        feeds.iter().chain(&desks[1..]).for_each(|&node| bus.crash(node));
        bus.run(ms(300));
        let followed = bus.subscriber(desk).0.counters().publishers as usize;
        assert!(leaving_in.is_some() || followed == PUBLISHERS + 1, "the quote was not taken");
        bus.run(ms(600_000));
        let reflected = reflected.take();
        assert!(reflected.len() <= 20, "{}", reflected.len());
        assert!(reflected.iter().all(|it| matches!(it.body(), Body::Hello(_))));
    }
}

/// A crowd and its publishers have started together, and those have run for only 2 ms in every 60 of their first 600.
fn starved_opening() -> (Bus, Vec<Node>, Vec<Node>) {
    let mut bus = Bus::new();
    let (desks, feeds) = (start_desks(&mut bus, 70), start_feeds(&mut bus));
    feeds.iter().for_each(|&feed| bus.enlarge_socket(feed));
    desks.iter().for_each(|&desk| bus.subscriber(desk).0.note_naps(true));
    for _ in 0..10 {
        bus.run(ms(2));
        feeds.iter().for_each(|&feed| bus.pause(feed));
        bus.run(ms(58));
        feeds.iter().for_each(|&feed| bus.resume(feed));
    }
    bus.run(ms(300));
    (bus, feeds, desks)
}

#[test]
fn a_starved_crowd_that_is_late_to_join_its_lanes_need_not_fetch_the_first_messages() {
    let (mut bus, feeds, desks) = starved_opening();
    bus.net.lose(|it| matches!(it.body(), Body::Data(_)));
    publish_on_each(&mut bus, &feeds);
    bus.run(ms(300));
    bus.net.heal();
    let requests = bus.net.record(|it| matches!(it.body(), Body::Fetch(_) | Body::Nak(_)));
    assert!(desks.iter().all(|&desk| bus.screen(desk).is_behind("t.0")), "the wait must show");
    bus.run(ms(2000));
    assert_all_got_all(&bus, &feeds, &desks);
    assert_eq!(requests.borrow().len(), 0);
}

#[test]
fn neither_a_busy_feed_nor_one_that_closes_waits_for_a_starved_crowd() {
    let (mut bus, feeds, desks) = starved_opening();
    (0..110).for_each(|_| _ = bus.try_publish(feeds[0], "t.0", 1000).unwrap());
    bus.publish(feeds[1], "t.1", 1);
    bus.close(feeds[1]);
    bus.run(ms(300));
    assert_all_got_all(&bus, &feeds[..2], &desks);
}

#[test]
fn a_desk_that_leaves_before_its_first_report_is_in_the_receipt_once() {
    let (mut bus, feeds, _) = opening_bus();
    let (desk, ungreeted) = join(&mut bus, &feeds);
    let (number, feed) = ungreeted[0];
    let requests = bus.net.record(move |it| (it.from, it.to) == (desk, feed));
    bus.publish(feed, &format!("t.{number}"), 1);
    bus.run(ms(20));
    assert!(requests.borrow().is_empty(), "it has asked for a token");
    let before = counts(&mut bus, feed);
    let farewell = leave(&mut bus, desk, feed);
    let (publisher, now) = bus.publisher(feed);
    publisher.handle_datagram(now, "198.51.100.1:7".parse().unwrap(), &farewell);
    assert_eq!(counts(&mut bus, feed), [1, 0, before[2]]);
}

//! A publisher that keeps its own link full, as one does that is given a file.

use std::time::Duration;

use lineside_proto::Purpose;
use lineside_proto::lans::Reach;
use lineside_proto::wire::{Body, Fetch, Hello, Packet};

use crate::harness::Told::Silent;
use crate::harness::siege::plain_fetch;
use crate::harness::{Bus, Datagram, Fate, Node, ms};

/// Keeps 2,000 messages waiting, as back-pressure would, and so for this long.
fn flood(bus: &mut Bus, feed: Node, time: Duration) {
    for _ in 0..time.as_millis() / 20 {
        while bus.publisher(feed).0.unsent_bytes() < 2_000_000 {
            bus.try_publish(feed, "a", 1000).unwrap();
        }
        bus.run(ms(20));
    }
}

#[test]
fn a_publisher_that_begins_to_fill_a_slow_link_repairs_a_loss_within_half_a_second() {
    let (mut bus, feed, desk) = Bus::pair();
    bus.narrow_own_link(feed, 200);
    bus.net.lose_next(1, Purpose::Data);
    flood(&mut bus, feed, ms(500));
    assert!(bus.subscriber(desk).0.counters().messages_delivered > 20, "{:?}", bus.story(desk));
}

#[test]
fn a_desk_that_is_cut_off_for_two_seconds_from_a_publisher_with_a_full_link_loses_nothing() {
    let (mut bus, feed, desk) = Bus::pair();
    bus.narrow_own_link(feed, 2000);
    flood(&mut bus, feed, ms(1000));
    bus.net.cut(desk);
    flood(&mut bus, feed, ms(2000));
    bus.net.heal();
    flood(&mut bus, feed, ms(13_000));
    assert_eq!(bus.subscriber(desk).0.counters().loss_notices, 0, "messages were lost");
}

#[test]
fn a_desk_without_multicast_loses_nothing_of_a_publisher_with_a_full_link() {
    let (mut bus, feed, desk) = Bus::pair();
    bus.narrow_own_link(feed, 2000);
    bus.net.lose(move |it| it.is_multicast && it.to == desk);
    flood(&mut bus, feed, ms(16_000));
    assert_eq!(bus.subscriber(desk).0.counters().loss_notices, 0, "messages were lost");
}

#[test]
fn copies_do_not_hold_back_a_desk_with_multicast_because_another_desk_wants_nothing() {
    let (mut bus, feed, desk) = Bus::pair();
    bus.net.lose(move |it| it.is_multicast && it.to != desk);
    for topic in ["a", "a", "a", "unused"] {
        let other = bus.start_subscriber(topic);
        bus.subscriber(other).0.set_peers(&[feed.address()]);
    }
    bus.run(ms(2000));
    bus.narrow_own_link(feed, 2000);
    bus.keep_publishing(feed, "a", 1000, ms(3) / 2);
    bus.run(ms(8000));
    assert!(bus.worst_latency(desk) < ms(250), "{:?}", bus.worst_latency(desk));
}

/// Starts so many desks that have only `peers`, beside one that has multicast.
fn start_desks_with_peers(bus: &mut Bus, (feed, desk): (Node, Node), count: usize) -> Vec<Node> {
    bus.net.lose(move |it| it.is_multicast && it.to != desk);
    let others = Vec::from_iter((0..count).map(|_| bus.start_subscriber("a")));
    others.iter().for_each(|&it| bus.subscriber(it).0.set_peers(&[feed.address()]));
    bus.run(ms(2000));
    others
}

#[test]
fn copies_that_do_not_fit_a_publishers_link_do_not_hold_back_a_desk_with_multicast() {
    let (mut bus, feed, desk) = Bus::pair();
    start_desks_with_peers(&mut bus, (feed, desk), 3);
    bus.narrow_own_link(feed, 2000);
    bus.keep_publishing(feed, "a", 1000, ms(5) / 7);
    bus.run(ms(8000));
    assert!(bus.worst_latency(desk) < ms(250), "{:?}", bus.worst_latency(desk));
}

#[test]
fn a_desk_without_multicast_loses_nothing_of_a_file_beside_one_that_has_it() {
    let (mut bus, feed, desk) = Bus::pair();
    let other = start_desks_with_peers(&mut bus, (feed, desk), 1)[0];
    bus.narrow_own_link(feed, 2000);
    flood(&mut bus, feed, ms(30_000));
    assert_eq!(bus.subscriber(other).0.counters().loss_notices, 0, "messages were lost");
    assert!(!bus.story(other).contains(&Silent(feed)));
}

#[test]
fn desks_that_return_from_a_long_cut_do_not_hold_back_a_feed_that_fits_its_link() {
    let (mut bus, feed, desk) = Bus::pair();
    let others = [(); 4].map(|()| bus.start_subscriber("a"));
    bus.narrow_own_link(feed, 2000);
    bus.keep_publishing(feed, "a", 1000, ms(5) / 7);
    bus.run(ms(3000));
    others.into_iter().for_each(|it| bus.net.cut(it));
    bus.run(ms(6000));
    bus.net.heal();
    bus.run(ms(12_000));
    assert!(bus.worst_latency(desk) < ms(250), "{:?}", bus.worst_latency(desk));
}

/// The quick LAN takes 7,000 messages with it, and the other carries 1,000 a second of a flood.
#[test]
fn what_a_quick_lan_lost_as_it_died_goes_before_the_rest_of_a_flood() {
    let (mut bus, feed, desk) = Bus::pair();
    bus.keep_publishing(feed, "a", 1100, ms(1) / 10);
    bus.run(ms(500));
    bus.net.lose(move |it| it.from == feed && it.purpose != lineside_proto::Purpose::Control);
    bus.run(ms(700));
    bus.net.heal();
    bus.narrow_own_link(feed, 1000);
    bus.publisher(feed).0.note_reach([Reach::Nobody, Reach::Sole]);
    bus.run(ms(1000));
    bus.stop_publishing();
    bus.run(ms(25_000));
    bus.assert_got_all_overdue(desk, feed, "a");
}

#[test]
fn a_paused_desk_does_not_keep_what_a_dead_lan_lost_behind_the_rest_of_a_flood() {
    let (mut bus, feed, _desk) = Bus::pair();
    let paused = bus.start_subscriber("a");
    bus.keep_publishing(feed, "a", 1100, ms(1) / 10);
    bus.run(ms(500));
    bus.pause(paused);
    bus.net.lose(move |it| it.from == feed && it.purpose != lineside_proto::Purpose::Control);
    bus.run(ms(700));
    bus.net.heal();
    bus.narrow_own_link(feed, 1000);
    bus.publisher(feed).0.note_reach([Reach::Nobody, Reach::Sole]);
    bus.run(ms(1000));
    let new = bus.net.record(|it| it.purpose == Purpose::Data);
    bus.run(ms(1000));
    assert!(new.borrow().len() < 100, "{} new packets went first", new.borrow().len());
}

/// On a slow link that several publishers fill, silences come again and again.
#[test]
fn a_desk_keeps_half_of_a_large_message_through_a_short_silence() {
    let (mut bus, feed, desk) = Bus::pair();
    let mut pieces = 0..;
    bus.net.lose(move |it| it.purpose != lineside_proto::Purpose::Control && pieces.next() > Some(70));
    bus.try_publish(feed, "a", 100_000).unwrap();
    bus.run(ms(200));
    bus.net.cut(desk);
    bus.run(ms(1000));
    bus.net.heal();
    let replays = bus.net.record(|it| it.purpose == lineside_proto::Purpose::CatchUp);
    bus.run(ms(5000));
    bus.assert_got_all(desk, feed, "a");
    assert!(replays.borrow().len() < 50, "it threw away what it had");
}

/// How many messages a desk with multicast lacks, ten seconds after a pause of three. The link can make up for that in seven.
fn lacking_long_after_a_pause(desks_with_peers: usize) -> u64 {
    let (mut bus, feed, desk) = Bus::pair();
    start_desks_with_peers(&mut bus, (feed, desk), desks_with_peers);
    bus.narrow_own_link(feed, 2000);
    bus.keep_publishing(feed, "a", 1000, ms(1000) / 1400);
    bus.run(ms(1000));
    bus.pause(feed);
    bus.run(ms(3000));
    bus.resume(feed);
    (0..3 * 1400).for_each(|_| _ = bus.try_publish(feed, "a", 1000).unwrap());
    bus.run(ms(10_000));
    bus.published(feed, "a").end() - bus.subscriber(desk).0.counters().messages_delivered
}

#[test]
fn copies_do_not_keep_a_desk_with_multicast_behind_after_its_publishers_long_pause() {
    let [alone, beside_copies] = [0, 3].map(lacking_long_after_a_pause);
    assert!(alone < 1400 / 4, "alone it lacks {alone}");
    assert!(beside_copies < 1400 / 4, "beside copies it lacks {beside_copies}");
}

#[test]
fn copies_do_not_keep_a_desk_with_multicast_behind_after_a_short_pause_or_a_burst() {
    for pause in [ms(0), ms(500)] {
        let (mut bus, feed, desk) = Bus::pair();
        start_desks_with_peers(&mut bus, (feed, desk), 3);
        bus.keep_publishing(feed, "a", 1000, ms(1000) / 1400);
        bus.run(ms(2000));
        bus.narrow_own_link(feed, 2000);
        bus.pause(feed);
        bus.run(pause);
        bus.resume(feed);
        (0..700).for_each(|_| _ = bus.try_publish(feed, "a", 1000).unwrap());
        bus.run(ms(6000));
        let lacking = bus.published(feed, "a").end() - bus.subscriber(desk).0.counters().messages_delivered;
        assert!(lacking < 1400 / 4, "it lacks {lacking} after a pause of {pause:?}");
    }
}

#[test]
fn copies_do_not_hold_back_a_feed_that_begins_at_four_fifths_of_its_link() {
    let (mut bus, feed, desk) = Bus::pair();
    start_desks_with_peers(&mut bus, (feed, desk), 3);
    bus.narrow_own_link(feed, 2000);
    bus.keep_publishing(feed, "a", 1000, ms(1000) / 1600);
    bus.run(ms(8000));
    assert!(bus.worst_latency(desk) < ms(250), "{:?}", bus.worst_latency(desk));
}

/// The feed takes 45% of the link, and so do its copies.
#[test]
fn a_feed_in_batches_does_not_starve_a_desk_whose_copies_fit_the_link() {
    for seconds in [1, 2] {
        let (mut bus, feed, desk) = Bus::pair();
        let other = start_desks_with_peers(&mut bus, (feed, desk), 1)[0];
        bus.narrow_own_link(feed, 2000);
        let tick = Duration::from_secs(seconds);
        for _ in 0..20 {
            (0..3600 * seconds).for_each(|_| _ = bus.try_publish(feed, "a", 256).unwrap());
            bus.run(tick);
        }
        for it in [desk, other] {
            assert!(bus.worst_latency(it) < tick, "{:?} of {tick:?}", bus.worst_latency(it));
            assert!(!bus.story(it).contains(&Silent(feed)), "silent in {tick:?}");
            bus.assert_got_all(it, feed, "a");
        }
    }
}

/// The desk takes the link's queue for a full path. Without copies it had to fetch the whole feed through that queue.
#[test]
fn a_desk_that_says_it_is_congested_keeps_its_copies_only_if_the_publishers_own_link_is_full() {
    for is_own_link in [true, false] {
        let (mut bus, feed, desk) = Bus::pair();
        let requests = bus.net.record(move |it| it.from != desk && matches!(it.body(), Body::Hello(_)));
        let other = start_desks_with_peers(&mut bus, (feed, desk), 1)[0];
        bus.narrow_own_link(feed, if is_own_link { 2000 } else { 1_000_000 });
        (0..3600).for_each(|_| _ = bus.try_publish(feed, "a", 256).unwrap());
        let hello = requests.borrow().last().unwrap().clone();
        let Packet { epoch, body: Body::Hello(Hello { token, .. }) } = Packet::parse(&hello.bytes).unwrap() else {
            panic!()
        };
        bus.run(ms(10));
        let (fetch, mut buffer) = (Fetch { is_congested: true, ..plain_fetch(token, bus.now()) }, [0; 100]);
        let len = Body::Fetch(fetch).start(epoch, &mut buffer).finish();
        bus.net.inject(bus.now(), Datagram { purpose: Purpose::Fetch, bytes: buffer[..len].into(), ..hello });
        bus.run(ms(100));
        (0..100).for_each(|_| _ = bus.try_publish(feed, "a", 256).unwrap());
        let copies = bus.net.record(move |it| it.to == other && matches!(it.body(), Body::Data(_)));
        bus.run(ms(150));
        assert_eq!(!copies.borrow().is_empty(), is_own_link);
    }
}

/// The link has room for one more feed, so it can pay them all in 3 s. Half of them yield to its queue. The rest see none, and ask for far more.
#[test]
fn a_crowd_that_was_cut_off_is_sent_its_backlog_once_through_a_full_link() {
    let (mut bus, feed, desk) = Bus::pair();
    let crowd = Vec::from_iter((0..16).map(|_| bus.start_subscriber("a")));
    bus.narrow_own_link(feed, 2000);
    bus.keep_publishing(feed, "a", 1000, ms(1));
    bus.run(ms(1000));
    crowd.iter().for_each(|&it| bus.net.cut(it));
    bus.run(ms(3000));
    bus.net.heal();
    let (wary, mut packets) = (crowd[..8].to_vec(), 0);
    bus.net.filter(move |it, _| {
        packets += u32::from(it.to == desk);
        let queue = ms(10) + ms(1) * (packets % 200u32).abs_diff(100) / 10;
        if it.from == feed && wary.contains(&it.to) { Fate::Late(queue) } else { Fate::Arrives }
    });
    bus.run(ms(4500));
    let published = *bus.published(feed, "a").end();
    let lacking = crowd.iter().chain([&desk]).map(|&it| published - bus.subscriber(it).0.counters().messages_delivered);
    let most = lacking.max().unwrap();
    assert!(most < 250, "a desk lacks {most}");
}

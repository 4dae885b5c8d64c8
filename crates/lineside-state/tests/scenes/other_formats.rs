//! A publisher on the bus that speaks another wire format.

use lineside_proto::wire::{Body, Introduction, Knock, Packet, Tag, VERSION};
use lineside_proto::{Destination, Epoch, Event, Publisher, Settings, Subscriber};
use lineside_state::Pace;

use crate::bus::{Bus, address};

/// A real heartbeat, with another format's number. This also holds today's heartbeat to the fields that all must share.
fn heartbeat(bus: &Bus, bus_name: &str) -> Vec<u8> {
    let (settings, buffer) = (Settings { bus: bus_name.into(), ..bus.settings.clone() }, &mut [0; 1472]);
    let mut publisher = Publisher::new(settings, "old-box", [7; 32], bus.now()).unwrap();
    let sent = publisher.poll_transmit(bus.now(), buffer).unwrap();
    assert!(matches!(sent.to, Destination::Group(_)));
    let own = Introduction::parse(&buffer[..sent.len]).unwrap();
    assert_eq!((own.format, own.name, own.epoch), (VERSION, "old-box", publisher.epoch()));
    buffer[1] = VERSION - 1;
    buffer[..sent.len].to_vec()
}

fn hear(bus: &mut Bus, desk: usize, datagrams: &[Vec<u8>], millis: u64) {
    for _ in 0..millis / 50 {
        let now = bus.now();
        datagrams.iter().for_each(|it| bus.desk(desk).subscriber.handle_datagram(now, address(99), it));
        bus.run(50);
    }
}

fn one_feed(pace: Pace) -> (Bus, usize) {
    let mut bus = Bus::new(1);
    let feed = bus.start_feed("box");
    bus.put(feed, "signal.north", "N17", "danger");
    bus.complete(feed);
    let desk = bus.start_desk(pace);
    (bus, desk)
}

#[test]
fn another_format_is_told_once_and_keeps_watches_that_name_nobody_incomplete_until_it_has_gone() {
    for pace in [Pace::Every, Pace::Latest] {
        let (mut bus, desk) = one_feed(pace);
        let (open, named) = (bus.watch(desk, "signal.>", &[]), bus.watch(desk, "signal.>", &["box"]));
        bus.run(1000);
        let beat = [heartbeat(&bus, &bus.settings.bus)];
        hear(&mut bus, desk, &beat, 100);
        assert_eq!(bus.synced(desk, open), None);
        let (exact, needy) = (bus.watch(desk, "signal.north", &[]), bus.watch(desk, "signal.>", &["old-box"]));
        hear(&mut bus, desk, &beat, 5000);
        assert_eq!(bus.desk(desk).screen.unreadable, [open, exact, needy].map(|it| (it, "old-box".to_owned())));
        for watch in [open, exact, needy] {
            assert_eq!((bus.synced(desk, watch), bus.status(desk, watch).waiting_for), (None, vec!["old-box".into()]));
        }
        let status = bus.status(desk, named);
        assert!(status.is_complete && status.is_fresh);
        assert_eq!(bus.get(desk, "signal.north", "N17"), Some(("danger".into(), true)));
        bus.run(1500);
        assert_eq!(bus.synced(desk, open), None);
        bus.run(1000);
        assert!(
            bus.synced(desk, open).is_some() && bus.synced(desk, exact).is_some() && bus.status(desk, open).is_fresh
        );
    }
}

#[test]
fn junk_and_another_bus_do_not_pass_for_a_publisher_in_another_format() {
    let (mut bus, desk) = one_feed(Pace::Every);
    let watch = bus.watch(desk, "signal.>", &[]);
    let beat = heartbeat(&bus, &bus.settings.bus);
    let mut junk = vec![heartbeat(&bus, "training"), beat[..20].to_vec(), [&beat[..2], &[1], &beat[3..]].concat()];
    for len in 0..200 {
        junk.push(beat[..3].iter().copied().chain(std::iter::repeat_with(|| bus.dice.u8(..)).take(len)).collect());
    }
    hear(&mut bus, desk, &junk, 1000);
    assert!(bus.synced(desk, watch).is_some() && bus.desk(desk).screen.unreadable.is_empty());
}

#[test]
fn a_subscriber_is_told_of_another_format_and_is_behind_until_it_has_gone() {
    let mut bus = Bus::new(1);
    let (beat, mut told) = (heartbeat(&bus, &bus.settings.bus), Vec::new());
    let mut subscriber = Subscriber::new(bus.settings.clone(), [1; 32], bus.now()).unwrap();
    subscriber.subscribe(bus.now(), "signal.north", Default::default()).unwrap();
    for ms in 0..4000 {
        bus.run(1);
        if ms < 1000 && ms % 50 == 0 {
            subscriber.handle_datagram(bus.now(), address(99), &beat);
        }
        subscriber.note_drained(bus.now());
        while subscriber.poll_transmit(bus.now(), &mut [0; 1472]).is_some() {}
        let events = Vec::from_iter(subscriber.events(bus.now()).map(|event| match event {
            Event::OtherFormat(source) => Some(format!("{} in second {}", source.publisher, ms / 1000)),
            Event::Behind(it) => Some(format!("behind {} in second {}", it.topic, ms / 1000)),
            Event::Current(it) => Some(format!("current {} after {}", it.topic, ms >= 2900)),
            _ => None,
        }));
        subscriber.consume_events(events.len());
        told.extend(events.into_iter().flatten());
    }
    assert_eq!(told, ["old-box in second 0", "behind > in second 0", "current > after true"]);
}

#[test]
fn a_knock_in_another_format_is_answered_if_it_is_of_this_bus_and_long_enough() {
    let bus = Bus::new(1);
    let own = Introduction::parse(&heartbeat(&bus, &bus.settings.bus)).unwrap().bus;
    for (tag, cut, is_answered) in [(own, 0, true), (own, 1, false), (Tag(1), 0, false)] {
        let mut publisher = Publisher::new(bus.settings.clone(), "box", [7; 32], bus.now()).unwrap();
        let buffer = &mut [0; 1472];
        let len = Body::Knock(Knock::new(tag)).start(Epoch(0), buffer).finish() - cut;
        buffer[1] = VERSION + 1;
        publisher.handle_datagram(bus.now(), address(99), &buffer[..len]);
        let mut names = Vec::new();
        while let Some(sent) = publisher.poll_transmit(bus.now(), buffer) {
            if sent.to == Destination::Peer(address(99)) {
                names.push(Introduction::parse(&buffer[..sent.len]).unwrap().name.to_owned());
            }
        }
        assert_eq!(names, Vec::from_iter(is_answered.then_some("box")));
    }
}

#[test]
fn a_lossy_desk_without_multicast_has_no_complete_watch_until_the_format_that_its_publisher_hears_has_gone() {
    for seed in 0..40 {
        let mut bus = Bus::new(seed);
        let feed = bus.start_feed("box");
        bus.put(feed, "signal.north", "N17", "danger");
        bus.complete(feed);
        let beat = heartbeat(&bus, &bus.settings.bus);
        let overhear = |bus: &mut Bus| {
            let now = bus.now();
            bus.feed(feed).publisher.handle_datagram(now, address(99), &beat);
            bus.run(10);
        };
        (0..100).for_each(|_| overhear(&mut bus));
        let desk = bus.start_desk(Pace::Every);
        (bus.nodes[desk].lacks_multicast, bus.loss) = (true, 0.3);
        bus.desk(desk).subscriber.set_peers(&[address(feed)]);
        let watch = bus.watch(desk, "signal.>", &[]);
        for _ in 0..300 {
            overhear(&mut bus);
            let is_whole = bus.status(desk, watch).is_complete && bus.get(desk, "signal.north", "N17").is_some();
            assert!(!is_whole, "seed {seed}");
        }
        assert_eq!(bus.desk(desk).screen.unreadable, [(watch, "old-box".to_owned())], "seed {seed}");
        bus.loss = 0.0;
        bus.run(4000);
        assert!(bus.synced(desk, watch).is_some(), "seed {seed}");
    }
}

#[test]
fn a_greeting_that_tells_of_another_format_is_no_longer_than_the_knock_whatever_the_names() {
    let (bus, buffer) = (Bus::new(1), &mut [0; 1472]);
    let wall_clock = (bus.now(), std::time::Duration::from_secs(1_800_000_000));
    let settings = lineside_proto::Settings { wall_clock, ..bus.settings.clone() };
    let [mut old, mut new] = [("o", 7), ("n", 8)]
        .map(|(name, seed)| Publisher::new(settings.clone(), &name.repeat(64), [seed; 32], bus.now()).unwrap());
    let now = bus.now() + std::time::Duration::from_secs(86_400);
    // Its date, its uptime, its state and its close make its greeting longer.
    new.mark_complete();
    new.poll_transmit(now, buffer);
    new.close();
    while new.poll_transmit(now, buffer).is_some() {}
    let len = old.poll_transmit(bus.now(), buffer).unwrap().len;
    buffer[1] = VERSION - 1;
    new.handle_datagram(now, address(98), &buffer[..len]);
    let tag = Introduction::parse(buffer).unwrap().bus;
    let knock = Body::Knock(Knock::new(tag)).start(Epoch(0), buffer).finish();
    new.handle_datagram(now, address(99), &buffer[..knock]);
    let mut sent = std::iter::from_fn(|| new.poll_transmit(now, buffer));
    let len = sent.find(|it| it.to == Destination::Peer(address(99))).unwrap().len;
    let Body::Greeting(greeting) = Packet::parse(&buffer[..len]).unwrap().body else { panic!("no greeting") };
    assert!(len <= knock);
    assert_eq!(greeting.foreigner.unwrap().name, old.epoch().to_string());
}

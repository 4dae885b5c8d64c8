//! The linger follows the trouble: short waits cost desks milliseconds, and only a full link brings the longest step.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use lineside_proto::Purpose;
use lineside_proto::wire::{Body, Data};

use crate::harness::{Bus, Fate, Node, ms};

/// Three desks, and a publisher of 5 MB a second, which is too much for a small bus. Topic `t.thin` is for desk 0.
fn busy_bus() -> (Bus, Node, [Node; 3]) {
    let mut bus = Bus::new();
    let desks = ["t.>", "t.busy", "t.busy"].map(|pattern| bus.start_subscriber(pattern));
    desks.iter().for_each(|&desk| bus.enlarge_socket(desk));
    let feed = bus.start_publisher("feed");
    ["t.busy", "t.thin"].into_iter().for_each(|topic| bus.declare(feed, topic, &[topic]));
    bus.keep_publishing(feed, "t.busy", 1000, Duration::from_micros(200));
    bus.keep_publishing(feed, "t.thin", 100, ms(7));
    bus.run(ms(500));
    (bus, feed, desks)
}

/// The linger steps that heartbeats state in this time, without repeats.
fn steps_during(bus: &mut Bus, time: Duration) -> Vec<usize> {
    let sent = bus.net.record(|it| matches!(it.body(), Body::Heartbeat(_)));
    bus.run(time);
    let step = |body| if let Body::Heartbeat(beat) = body { beat.linger_step.index() } else { unreachable!() };
    let mut steps = Vec::from_iter(sent.borrow().iter().map(|it| step(it.body())));
    steps.dedup();
    steps
}

/// Until the result is cleared, all that is sent to these desks is 10 to 15 ms late, and comes in clumps, as it does
/// where the kernel waits for a core.
fn crowd_hosts(bus: &mut Bus, desks: [Node; 2]) -> Rc<Cell<bool>> {
    let (is_crowded, mut uptime) = (Rc::new(Cell::new(true)), Duration::ZERO);
    let is_still_crowded = is_crowded.clone();
    bus.net.filter(move |datagram, _| {
        if let Body::Data(Data { lane, .. }) | Body::Probe(lane) = datagram.body() {
            uptime = lane.sent_at;
        }
        // Each clump takes half a millisecond, so that packets keep their order.
        let wait = ms(15) - Duration::from_micros(uptime.as_micros() as u64 % 5000 * 9 / 10);
        if is_still_crowded.get() && desks.contains(&datagram.to) { Fate::Late(wait) } else { Fate::Arrives }
    });
    is_crowded
}

#[test]
fn a_short_wait_for_cores_at_two_hosts_costs_other_desks_under_3_ms() {
    let (mut bus, feed, [healthy, crowded @ ..]) = busy_bus();
    let at_start = bus.worst_latency(healthy);
    let is_crowded = crowd_hosts(&mut bus, crowded);
    assert_eq!(steps_during(&mut bus, ms(150)), [0, 1]);
    is_crowded.set(false);
    assert_eq!(steps_during(&mut bus, ms(2000)), [1]);
    assert_eq!(bus.worst_latency(healthy), at_start);

    bus.stop_publishing();
    bus.run(ms(100));
    bus.publish(feed, "t.thin", 1);
    bus.run(ms(3));
    bus.assert_got_all(healthy, feed, "t.thin");
}

#[test]
fn desks_that_are_gaining_on_what_a_stop_has_left_cost_other_desks_nothing() {
    let (mut bus, _, [_, stopped @ ..]) = busy_bus();
    stopped.into_iter().for_each(|desk| bus.starve(desk, Duration::from_micros(120)));
    bus.run(ms(100));
    stopped.into_iter().for_each(|desk| bus.pause(desk));
    bus.run(ms(200));
    stopped.into_iter().for_each(|desk| bus.resume(desk));
    assert_eq!(steps_during(&mut bus, ms(1500)), [0]);
}

#[test]
fn a_long_queue_in_the_desks_own_sockets_is_not_taken_for_a_full_link() {
    let (mut bus, feed, [_, slow @ ..]) = busy_bus();
    // These few packets come in pairs, which show that the link is wide. The rest come evenly, as a narrow one would pass them.
    bus.keep_publishing(feed, "t.busy", 2000, ms(5));
    bus.run(ms(500));
    slow.into_iter().for_each(|desk| bus.starve(desk, Duration::from_micros(220)));
    assert_eq!(steps_during(&mut bus, ms(2000)), [0, 1, 2, 3]);
}

#[test]
fn heavy_loss_at_two_hosts_brings_the_longest_step_without_the_others() {
    let (mut bus, _, [_, lossy @ ..]) = busy_bus();
    let mut sent = [0; 2];
    bus.net.lose(move |it| {
        lossy.iter().position(|&desk| desk == it.to).filter(|_| it.purpose == Purpose::Data).is_some_and(|desk| {
            sent[desk] += 1;
            sent[desk] % 3 == 0
        })
    });
    assert_eq!(steps_during(&mut bus, ms(400)), [0, 4]);
}

#[test]
fn a_crowded_publisher_sends_the_packets_of_all_its_lanes_together() {
    let mut bus = Bus::new();
    let desks = Vec::from_iter((0..5).map(|topic| bus.start_subscriber(&format!("t.{topic}"))));
    let feed = bus.start_publisher("feed");
    (0..5).for_each(|n| bus.keep_publishing(feed, &format!("t.{n}"), 200, Duration::from_micros(700 + 90 * n)));
    bus.run(ms(3000));
    let sending_times = |bus: &mut Bus| {
        let sent = bus.net.record(|it| matches!(it.purpose, Purpose::Data | Purpose::Probe));
        bus.run(ms(300));
        let mut times = Vec::from_iter(sent.borrow().iter().map(|it| match it.body() {
            Body::Data(data) => data.lane.sent_at,
            Body::Probe(lane) => lane.sent_at,
            _ => unreachable!(),
        }));
        times.dedup();
        times.len()
    };
    assert!(sending_times(&mut bus) > 1000);

    let (publisher, now) = bus.publisher(feed);
    (0..20).for_each(|_| publisher.note_wake_up(now, Duration::from_micros(600)));
    bus.run(ms(10));
    assert_eq!(sending_times(&mut bus), 200);
    assert_eq!(bus.publisher(feed).0.counters().cheapest, 0);
    bus.stop_publishing();
    bus.run(ms(2));
    desks.iter().enumerate().for_each(|(topic, &desk)| bus.assert_got_all(desk, feed, &format!("t.{topic}")));
}

/// A desk whose packets wait loses one, and its first NAK too. The gap and the repair each take up to 15 ms to reach it,
/// and it allows as long for the answer to the first NAK. On a full link it would wait 25 ms more.
#[test]
fn a_lost_nak_is_repeated_promptly_while_packets_only_wait() {
    let (mut bus, feed, [_, crowded @ ..]) = busy_bus();
    let to_lose = Rc::new(Cell::new(None));
    let next = to_lose.clone();
    bus.net.lose(move |it| {
        let is_lost = next.get() == Some(it.purpose) && [it.from, it.to].contains(&crowded[0]);
        if is_lost {
            next.set((it.purpose == Purpose::Data).then_some(Purpose::Nak));
        }
        is_lost
    });
    crowd_hosts(&mut bus, crowded);
    bus.run(ms(100));
    let mended = bus.subscriber(crowded[0]).0.counters().packets_mended;
    to_lose.set(Some(Purpose::Data));
    bus.run(ms(50));
    assert_eq!(to_lose.get(), None);
    assert_eq!(bus.subscriber(crowded[0]).0.counters().packets_mended, mended + 1);
    bus.stop_publishing();
    bus.run(ms(20));
    bus.assert_got_all(crowded[0], feed, "t.busy");
}

/// So many quiet lanes need more probes than the publisher can spare.
#[test]
fn a_crowded_publisher_shows_a_loss_on_any_of_its_quiet_lanes_within_20_ms() {
    let mut bus = Bus::new();
    let desks = Vec::from_iter((0..30).map(|topic| bus.start_subscriber(&format!("t.{topic}"))));
    let feed = bus.start_publisher("feed");
    (0..30).for_each(|topic| bus.keep_publishing(feed, &format!("t.{topic}"), 200, ms(40 + topic)));
    bus.run(ms(3000));
    let (publisher, now) = bus.publisher(feed);
    (0..20).for_each(|_| publisher.note_wake_up(now, Duration::from_micros(600)));
    bus.run(ms(2000));
    bus.stop_publishing();
    bus.run(ms(1));
    for (topic, &desk) in desks.iter().enumerate().take(10) {
        let mut left = 0..1;
        bus.run(ms(2));
        bus.net.lose(move |it| it.purpose == Purpose::Data && it.to == desk && left.next().is_some());
        (0..30).for_each(|topic| _ = bus.try_publish(feed, &format!("t.{topic}"), 200).unwrap());
        bus.run(ms(20));
        bus.assert_got_all(desk, feed, &format!("t.{topic}"));
    }
}

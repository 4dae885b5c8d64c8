//! The repairs of a desk that is behind in its own sockets do not wait at the far end of that backlog.

use std::time::Duration;

use lineside_proto::wire::{Body, Data, LaneHeader, Packet, Parity, Rest};
use lineside_proto::{Purpose, Read};

use crate::harness::{Bus, Datagram, Node, Told, ms};

/// A desk has had ten packets of one message each, and knows that it lacks the fifth. Returns those, and two that are still on their way.
fn desk_with_a_gap() -> (Bus, Node, Node, Vec<Datagram>) {
    let (mut bus, feed, desk) = Bus::pair();
    // It keeps copies for parity only if it has company.
    (0..8).for_each(|_| _ = bus.start_subscriber(">"));
    bus.publish(feed, "a", 1);
    bus.run(ms(3000));
    let sent = bus.net.record(move |it| it.to == desk && it.purpose == Purpose::Data);
    let mut count = 0;
    bus.net.lose(move |it| {
        count += usize::from(it.to == desk && it.purpose == Purpose::Data);
        it.from == desk || (it.to == desk && (count > 10 || (count == 5 && it.purpose == Purpose::Data)))
    });
    for _ in 0..12 {
        bus.publish(feed, "a", 1);
        bus.run(ms(2));
    }
    assert_eq!(bus.account(desk, feed, "a"), [Told::Got(feed, 1..=5)]);
    (bus, feed, desk, sent.take())
}

fn data(datagram: &Datagram) -> Data<'_> {
    let Body::Data(data) = datagram.body() else { unreachable!() };
    data
}

/// Offers the desk a packet of the same epoch as this one, and says whether it took that.
fn offer(bus: &mut Bus, like: &Datagram, body: Body<'_>, rest: &[u8]) -> bool {
    let buffer = &mut [0; 1472];
    let len = body.start(Packet::parse(&like.bytes).unwrap().epoch, buffer).finish();
    let (desk, now) = bus.subscriber(like.to);
    desk.handle_out_of_turn(&Read::plain(now, Duration::ZERO), like.from.address(), &[&buffer[..len], rest].concat())
}

#[test]
fn a_multicast_resend_passes_a_backlog_only_if_its_gap_is_known() {
    let (mut bus, feed, desk, sent) = desk_with_a_gap();
    let mut resend = |index: usize| offer(&mut bus, &sent[index], Body::Resend(data(&sent[index])), &[]);
    assert_eq!([11, 4].map(&mut resend), [false, true]);
    assert!(!offer(&mut bus, &sent[10], sent[10].body(), &[]), "live data must wait its turn");
    bus.run(Duration::ZERO);
    assert_eq!(bus.account(desk, feed, "a"), [Told::Got(feed, 1..=11)]);
    assert_eq!(bus.subscriber(desk).0.counters().packets_missed, 1);
}

#[test]
fn parity_passes_a_backlog_only_if_it_mixes_nothing_that_is_in_there() {
    let (mut bus, feed, desk, sent) = desk_with_a_gap();
    let mut offer_parity = |mixed: &[Datagram]| {
        let mut symbol = vec![0; 200];
        for data in mixed.iter().map(data) {
            let coefficient = Parity::coefficient(0, data.lane.number);
            lineside_field::mul_add(&mut symbol[..data.records.as_bytes().len()], data.records.as_bytes(), coefficient);
        }
        // It was sent after all of them, and its trail says so.
        let lane = LaneHeader { number: data(&mixed[mixed.len() - 1]).lane.number, ..data(&sent[11]).lane };
        offer(
            &mut bus,
            &sent[0],
            Body::Parity(Parity { lane, span: mixed.len() as u16, row: 0, symbol: Rest(&[]) }),
            &symbol,
        )
    };
    assert_eq!([&sent[3..11], &sent[..4], &sent[3..10]].map(&mut offer_parity), [false, false, true]);
    bus.run(Duration::ZERO);
    assert_eq!(bus.account(desk, feed, "a"), [Told::Got(feed, 1..=11)]);
    assert_eq!(bus.subscriber(desk).0.counters().packets_missed, 1);
}

#[test]
fn a_desk_that_asks_late_for_what_another_once_lost_is_answered_by_unicast() {
    let (mut bus, feed, late) = Bus::pair();
    let other = bus.start_subscriber(">");
    bus.enlarge_socket(late);
    bus.keep_publishing(feed, "a", 1000, ms(1));
    bus.run(ms(3000));
    bus.pause(late);
    let repairs = bus.net.record(Datagram::is_repair);
    bus.net.lose_next(2, Purpose::Data);
    bus.run(ms(100));
    bus.resume(late);
    bus.stop_publishing();
    bus.run(ms(100));
    assert_eq!(
        Vec::from_iter(repairs.take().iter().map(|it| (it.to, it.is_multicast))),
        [(other, false), (late, false)]
    );
    bus.assert_got_all(late, feed, "a");
}

//! A lane writes its packets from the window, so it must forget each as soon as the window frees a message of it.

use std::net::SocketAddrV4;
use std::time::Duration;

use lineside_proto::{Error, Instant, MAX_MESSAGE_BYTES, Publisher, Purpose, Settings, Subscriber};

fn at(millis: u64) -> Instant {
    Instant::default() + Duration::from_millis(millis)
}

/// A desk loses a packet of a message that is published at 1 s, and its NAKs are held up until `naks_at_ms`. Just before
/// that, the window may be found full. Returns how many repairs the publisher then sends.
fn repairs(naks_at_ms: u64, is_found_full: bool) -> usize {
    let settings = Settings { window: Duration::from_millis(100), window_bytes: 1 << 20, ..Settings::default() };
    let ([feed_at, desk_at], buffer) =
        ([1, 2].map(|port| SocketAddrV4::new([192, 0, 2, 1].into(), port)), &mut [0; 1472]);
    let mut publisher = Publisher::new(settings.clone(), "feed", [1; 32], at(0)).unwrap();
    let mut desk = Subscriber::new(settings, [2; 32], at(0)).unwrap();
    let topic = publisher.declare(at(0), "map").unwrap();
    desk.subscribe(at(0), "map", Duration::ZERO).unwrap();
    let (mut naks, mut data) = (Vec::new(), 0);
    for now in (0..=naks_at_ms).map(at) {
        if now == at(1000) {
            publisher.publish(now, topic, &[7; 5000]).unwrap();
        }
        while let Some(sent) = publisher.poll_transmit(now, buffer) {
            data += usize::from(sent.purpose == Purpose::Data);
            if sent.purpose != Purpose::Data || data != 2 {
                desk.handle_datagram(now, feed_at, &buffer[..sent.len]);
            }
        }
        desk.note_drained(now);
        while let Some(sent) = desk.poll_transmit(now, buffer) {
            match sent.purpose {
                Purpose::Nak => naks.push(buffer[..sent.len].to_vec()),
                Purpose::Fetch => {}
                _ => publisher.handle_datagram(now, desk_at, &buffer[..sent.len]),
            }
        }
        while desk.poll_membership().is_some() {}
    }
    let now = at(naks_at_ms);
    if is_found_full {
        assert!(matches!(publisher.publish(now, topic, &vec![0; MAX_MESSAGE_BYTES]), Err(Error::WindowFull { .. })));
    }
    publisher.handle_datagram(now, desk_at, &naks[0]);
    std::iter::from_fn(|| publisher.poll_transmit(now, buffer)).filter(|it| it.purpose == Purpose::Repair).count()
}

#[test]
fn a_nak_is_answered_for_as_long_as_the_window_has_the_packets_messages_and_no_longer() {
    assert_eq!([repairs(1050, true), repairs(1200, false)], [1, 1]);
    assert_eq!([repairs(1200, true), repairs(1500, false)], [0, 0]);
}

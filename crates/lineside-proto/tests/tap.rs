//! A history relies on seeing every accepted call at once, and no refused one.

use std::sync::mpsc;
use std::time::Duration;

use lineside_proto::{Accepted, Instant, Publisher, Settings, Tap};

#[derive(Debug)]
struct Notes(mpsc::Sender<String>);

impl Tap for Notes {
    fn note(&mut self, _: Duration, accepted: Accepted<'_>) {
        let note = match accepted {
            Accepted::Topic { name, stream, kind, .. } => format!("{name} in {stream}, {kind:?}"),
            Accepted::Message { seq, payload, .. } => format!("{seq} {}", payload.escape_ascii()),
            Accepted::Retirement { number, .. } => format!("retired {number:?}"),
            other => format!("{other:?}"),
        };
        self.0.send(note).unwrap();
    }
}

fn tapped(name: &str) -> (Publisher, mpsc::Receiver<String>, Instant) {
    let (now, (notes, noted)) = (Instant::default(), mpsc::channel());
    let mut publisher = Publisher::new(Settings::default(), name, [1; 32], now).unwrap();
    publisher.set_tap(Box::new(Notes(notes)));
    (publisher, noted, now)
}

#[test]
fn the_tap_has_each_accepted_call_before_anything_is_sent() {
    let (mut publisher, noted, now) = tapped("plain");
    let topics = publisher.declare_stream(now, "s", &["a", "b"]).unwrap();
    publisher.declare_state(now, "c").unwrap();
    publisher.publish(now, topics[1], b"x").unwrap();
    publisher.publish_queued(now, now, topics[0], b"y").unwrap();
    publisher.retire(now, topics[0]).unwrap();
    publisher.publish(now, topics[0], b"refused").unwrap_err();
    let expected = ["a in s, Plain", "b in s, Plain", "c in c, State", "1 x", "2 y", "retired None"];
    assert_eq!(Vec::from_iter(noted.try_iter()), expected);
}

#[test]
fn the_tap_has_a_members_numbers_and_bare_payloads() {
    let (mut publisher, noted, now) = tapped("feed/a");
    publisher.join_feed(1, Duration::from_secs(1)).unwrap();
    let topic = publisher.declare(now, "a").unwrap();
    publisher.resume_after(now, 16).unwrap();
    publisher.publish_numbered(now, now, topic, 17, b"x").unwrap();
    publisher.publish_numbered(now, now, topic, 17, b"refused").unwrap_err();
    publisher.skip_to(now, 20).unwrap();
    publisher.retire_numbered(now, topic, 21).unwrap();
    publisher.finish(now).unwrap();
    let expected = ["a in a, Plain", "ResumeAfter(16)", "17 x", "SkipTo(20)", "retired Some(21)", "Finish"];
    assert_eq!(Vec::from_iter(noted.try_iter()), expected);
}

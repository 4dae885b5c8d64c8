//! What a complete watch is told while a feed's new topic arrives.

use lineside_state::{Pace, Update};

use super::cases::{STATE, tell};
use super::railway::Railway;

#[test]
fn synced_is_not_told_while_a_feeds_new_topic_is_known_and_not_in_step() {
    for end_ms in (0..200).step_by(10) {
        tell(1, |it| {
            let (other, desk) = (it.bus.start_feed("other"), it.bus.start_desk(Pace::Every));
            it.bus.desk(desk).leave_unread();
            it.bus.watch(desk, ">", &[]);
            // Says whether the new topic was in step at a `Synced` of the feed alone, if that has come.
            let mut is_in_step = false;
            let mut run = |it: &mut Railway, millis| {
                (0..millis).find_map(|_| {
                    it.run(1);
                    let (now, desk) = (it.bus.now(), it.bus.desk(desk));
                    desk.watches.take_events(now, &mut desk.subscriber, usize::MAX);
                    let verdict = desk.watches.updates().find_map(|update| {
                        is_in_step |= matches!(update, Update::InStep { origin, .. } if origin.topic == STATE);
                        matches!(update, Update::Synced { publishers, .. } if publishers.len() == 1)
                            .then_some(is_in_step)
                    });
                    desk.watches.consume_updates(usize::MAX);
                    verdict
                })
            };
            it.bus.put(other, "other", "key", "value");
            it.bus.complete(other);
            it.member(0).lag_ms = 120;
            it.make("s.first", 1);
            run(it, 1500);
            (it.bus.loss, it.bus.jitter_ms) = (0.1, 10);
            it.make(STATE, 3);
            it.start(1, 0);
            run(it, end_ms);
            let (topic, now, other) = (it.bus.declare(other, "other"), it.bus.now(), it.bus.feed(other));
            other.keeper.retire(now, &mut other.publisher, topic).unwrap();
            for _ in 0..1000 {
                let now = it.bus.now();
                let was_known = it.bus.desk(desk).subscriber.freshness(now, STATE).is_some();
                if let Some(was_in_step) = run(it, 1) {
                    (it.bus.loss, it.bus.jitter_ms) = (0.0, 0);
                    return assert!(was_in_step || !was_known, "retired at {end_ms} ms");
                }
            }
            panic!("it was never synced");
        });
    }
}

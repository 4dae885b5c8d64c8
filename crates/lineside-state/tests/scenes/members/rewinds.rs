//! A rewind to numbers of a feed that the desk has passed.

use std::time::Duration;

use lineside_proto::Event;

use super::changeovers::{publish_slowly, start_loading, start_subscriber};
use crate::bus::Bus;

#[test]
fn a_rewind_names_all_that_it_is_owed_though_the_source_skipped_a_number() {
    let mut bus = Bus::with_defaults(1);
    let (desk, member) = (start_subscriber(&mut bus), start_loading(&mut bus, "feed/a", 1));
    publish_slowly(&mut bus, member, &[1, 2]);
    let start = bus.now() - Duration::from_millis(50);
    publish_slowly(&mut bus, member, &[3, 4, 6, 7]);
    let now = bus.now();
    bus.desk(desk).subscriber.subscribe(now, "m", Duration::ZERO).unwrap();
    publish_slowly(&mut bus, member, &[8]);
    let now = bus.now();
    bus.desk(desk).subscriber.subscribe(now, ">", now - start).unwrap();
    publish_slowly(&mut bus, member, &[]);
    let now = bus.now();
    let named = bus.desk(desk).subscriber.events(now).filter_map(|event| match event {
        Event::Loss(it) if it.stream == "m" => Some((it.first.0, it.last.map(|it| it.0))),
        _ => None,
    });
    assert_eq!(Vec::from_iter(named), [(3, Some(7))]);
}

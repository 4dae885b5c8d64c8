//! A rewind to numbers of a feed that the desk has passed.

use std::collections::BTreeSet;
use std::time::Duration;

use lineside_proto::{Event, Instant};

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

/// A member publishes one message in each of these runs, and goes on in the last. The others have left the bus by the end.
fn go_through_runs(bus: &mut Bus, runs: &[u64]) {
    bus.settings.close_linger = Some(Duration::from_millis(500));
    for (index, &run) in runs.iter().enumerate() {
        let member = start_loading(bus, "feed/a", run);
        publish_slowly(bus, member, &[1]);
        if index + 1 < runs.len() {
            let now = bus.now();
            bus.feed(member).publisher.finish(now).unwrap();
            bus.close(member);
            bus.run(2000);
        }
    }
}

/// The runs that get a notice after a subscription which reaches back to this time.
fn runs_named_by_a_rewind(bus: &mut Bus, desk: usize, since: Instant) -> Vec<u64> {
    let now = bus.now();
    bus.desk(desk).subscriber.subscribe(now, "m", now - since).unwrap();
    bus.run(3000);
    let now = bus.now();
    let named = bus.desk(desk).subscriber.events(now).filter_map(|event| match event {
        Event::Loss(it) if it.source.publisher == "feed" => Some(it.source.epoch.0),
        _ => None,
    });
    Vec::from_iter(BTreeSet::from_iter(named))
}

#[test]
fn a_rewind_over_several_ended_runs_names_each() {
    // The rewind reaches to before the first run, into it, or to between the first two.
    for (millis, named) in [(0, &[1, 2, 3][..]), (500, &[1, 2, 3]), (2500, &[2, 3])] {
        let mut bus = Bus::with_defaults(1);
        let (desk, start) = (start_subscriber(&mut bus), bus.now());
        bus.desk(desk).subscriber.subscribe(start, "other", Duration::ZERO).unwrap();
        go_through_runs(&mut bus, &[1, 2, 3, 4]);
        assert_eq!(runs_named_by_a_rewind(&mut bus, desk, start + Duration::from_millis(millis)), named, "{millis}");
    }
}

#[test]
fn a_rewind_over_a_run_that_only_another_publisher_saw_gets_a_loss() {
    for (runs, named) in [(&[1, 2][..], &[1][..]), (&[2], &[])] {
        let mut bus = Bus::with_defaults(1);
        bus.start_feed("witness");
        bus.run(3000);
        let start = bus.now();
        bus.run(1000);
        go_through_runs(&mut bus, runs);
        let desk = start_subscriber(&mut bus);
        assert_eq!(runs_named_by_a_rewind(&mut bus, desk, start), named);
    }
}

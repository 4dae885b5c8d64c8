//! What a large feed allocates. This file has one test, because it counts the whole process's allocations.

mod common;

use std::alloc::System;

use cap::Cap;
use common::{A, B, config, follow, ms, pledge, record, started};
use lineside_merge::{Event, Kind, Ledger};

#[global_allocator]
static ALLOCATOR: Cap<System> = Cap::new(System, usize::MAX);

const TOPICS: u64 = 100_000;

#[test]
fn messages_on_100_000_topics_allocate_nothing() {
    let mut delivered = 0;
    let sink = &mut |event: Event<'_>| delivered += u64::from(matches!(event, Event::Delivered { .. }));
    let (mut ledger, mut merge) = (Ledger::new(1, ms(10_000)).unwrap(), started(config(), sink));
    let names = (0..TOPICS).map(|index| format!("trains.{index}"));
    let keys =
        Vec::from_iter(names.map(|name| (ledger.declare(&name, Kind::Messages), follow(&mut merge, &name, sink))));
    merge.hear(ms(0), A, ms(0), &pledge(ms(0), 0), sink);
    assert!(ALLOCATOR.allocated() < 700 * TOPICS as usize, "{} bytes", ALLOCATOR.allocated());

    let allocations = ALLOCATOR.total_allocated();
    for number in 1..=3 * TOPICS {
        let (at_member, at_desk) = keys[(number * 7919 % TOPICS) as usize];
        let after = ledger.publish(at_member, number).unwrap();
        for member in [A, B] {
            merge.record(ms(1), member, at_desk, &record(after, number, &[0; 200]), sink).unwrap();
        }
    }
    // The test harness's own thread may allocate a little.
    assert!(ALLOCATOR.total_allocated() - allocations < 10_000);
    assert_eq!(delivered, 3 * TOPICS);
}

//! Times a merge of two members at 450,000 messages a second, with a review every 50 ms.
//!
//! `cargo run --release -p lineside-merge --example merge-speed`

#[path = "../tests/common/mod.rs"]
mod common;

use std::time::{Duration, Instant};

use common::{A, B, config, follow, ms, pledge, record, started};
use lineside_merge::Event;

const REVIEWS: u32 = 200;
const MESSAGES_PER_REVIEW: u32 = 22_500;

fn main() {
    for topics in [300, 2_000, 100_000] {
        let mut delivered = 0;
        let sink = &mut |event: Event<'_>| delivered += u32::from(matches!(event, Event::Delivered { .. }));
        let mut merge = started(config(), sink);
        let keys = Vec::from_iter((0..topics).map(|index| follow(&mut merge, &format!("trains.{index}"), sink)));
        let (mut rng, mut last, mut number) = (fastrand::Rng::with_seed(1), vec![0; topics], 0);
        let (mut in_records, mut in_reviews) = (Duration::ZERO, Duration::ZERO);
        for now in (1..=REVIEWS).map(|review| ms(50) * review) {
            let batch = Vec::from_iter((0..MESSAGES_PER_REVIEW).map(|_| {
                // Low indices are far busier than high ones.
                let topic = (topics as f64).powf(rng.f64()) as usize - 1;
                number += 1;
                (keys[topic], record(std::mem::replace(&mut last[topic], number), number, &[0; 200]))
            }));
            let began = Instant::now();
            for (member, packet) in batch.chunks(64).flat_map(|packet| [(A, packet), (B, packet)]) {
                packet.iter().for_each(|(key, record)| merge.record(now, member, *key, record, sink).unwrap());
            }
            in_records += began.elapsed();
            let began = Instant::now();
            for member in [A, B] {
                merge.hear(now, member, now, &pledge(now, number), sink);
                merge.note_catalog(member, &pledge(now, number), 0);
                keys.iter().for_each(|&key| merge.note_read(member, key, number));
            }
            merge.review(now, sink);
            in_reviews += began.elapsed();
        }
        assert_eq!(delivered, REVIEWS * MESSAGES_PER_REVIEW);
        println!(
            "{topics} topics: {:?} a message, both copies; {:?} a review",
            in_records / delivered,
            in_reviews / REVIEWS
        );
    }
}

//! What checking costs: `cargo run --release -p lineside-check --example check_cost -- WORKLOAD [SUBSCRIBERS]`.
//!
//! One thread hands the first second of a workload to the subscribers' checkers, a millisecond's messages at a time.

use std::error::Error;
use std::sync::Arc;
use std::time::{Duration, Instant};

use lineside_check::{Checker, Delivery};
use lineside_workload::{MILLISECOND, Plan, START, Scale, Workload};

fn main() -> Result<(), Box<dyn Error>> {
    let mut arguments = std::env::args().skip(1);
    let workload = Workload::load(arguments.next().ok_or("name a workload")?.as_ref())?;
    let plan = Arc::new(Plan::new(&workload, Scale::default()));
    let subscribers = arguments.next().map_or(Ok(40), |count| count.parse())?.min(plan.subscribers.len());

    let mut checkers: Vec<_> = (0..subscribers).map(|index| Checker::new(Arc::clone(&plan), index, START)).collect();
    let mut audiences = vec![Vec::new(); plan.topics.len()];
    for (index, checker) in checkers.iter_mut().enumerate() {
        plan.publishers.iter().for_each(|publisher| checker.new_epoch(START, &publisher.name, 1));
        for topic in plan.interest(index).first {
            checker.subscribed(START, topic);
            audiences[topic].push(index);
        }
    }

    let mut schedules: Vec<_> = (0..plan.publishers.len()).map(|index| plan.schedule(index, 0, 0)).collect();
    let (mut spent, mut payload) = (Duration::ZERO, Vec::new());
    for now in (1..=1_000).map(|ms| ms * MILLISECOND) {
        let mut due = Vec::new();
        for message in schedules.iter_mut().flat_map(|schedule| std::iter::from_fn(|| schedule.pop_due(now))) {
            message.write_payload(&mut payload);
            due.push((plan.streams[message.stream], message.seq, payload.clone()));
        }
        let began = Instant::now();
        for (stream, seq, payload) in &due {
            let (publisher, topic) = (&plan.publishers[stream.publisher].name, &plan.topics[stream.topic].name);
            let delivery = Delivery { publisher, epoch: 1, topic, seq: *seq, payload, age: lineside_workload::SECOND };
            audiences[stream.topic]
                .iter()
                .for_each(|&index| checkers[index].message(now, std::hint::black_box(delivery)));
        }
        spent += began.elapsed();
    }

    let delivered: u64 = checkers.iter().map(|checker| checker.progress().delivered).sum();
    let violations: u64 = checkers.iter().map(|checker| checker.progress().violations).sum();
    println!(
        "{delivered} deliveries, {violations} violations, {:.1} ns each",
        spent.as_nanos() as f64 / delivered as f64
    );
    let began = Instant::now();
    let bytes = checkers[0].record(1_000 * MILLISECOND).to_bytes().len();
    println!("a record takes {bytes} bytes and {:?}", began.elapsed());
    Ok(())
}

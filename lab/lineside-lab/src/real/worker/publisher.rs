//! A feed publisher: sends each message of its schedule when it is due, whatever the bus is doing.

use lineside::Publisher;
use lineside_check::PublisherRecord;
use lineside_workload::{FOREVER, MILLISECOND, Nanos};

use super::{Status, Worker};
use crate::real::records::Record;

const RETRY_AFTER: Nanos = MILLISECOND;

pub fn run(worker: &mut Worker, index: usize) -> anyhow::Result<()> {
    let (plan, clock) = (worker.plan.clone(), worker.clock);
    let (config, transport) = worker.connect(None)?;
    let bus = Publisher::with_transport(&config, &plan.publishers[index].name, transport)?;
    let topic_names =
        plan.publishers[index].streams.iter().map(|&stream| &plan.topics[plan.streams[stream].topic].name);
    let topics = topic_names.map(|name| bus.declare(name)).collect::<Result<Vec<_>, _>>()?;

    let life = worker.life.try_into()?;
    let mut schedule = plan.schedule(index, life, worker.span.from).peekable();
    let mut record = PublisherRecord::new(index, life, bus.epoch().0, worker.span.from);
    record.opened = clock.now();
    let (mut payload, mut published) = (Vec::new(), 0);
    loop {
        let now = clock.now();
        let stopping = worker.must_stop(now);
        if stopping || worker.save_is_due(now) {
            let (counters, socket_counters) = (bus.counters(), bus.socket_counters());
            let counters = counters.entries().chain(socket_counters.entries());
            worker.save(now, Record::Publisher(Box::new(record.clone())), counters)?;
        }
        if stopping {
            return Ok(());
        }
        if worker.status_is_due(now) {
            worker.report(now, Status { published, bus_bytes: bus.memory_bytes(), ..Status::default() })?;
        }
        match schedule.peek() {
            Some(message) if message.at <= now => {
                message.write_payload(&mut payload);
                let began = clock.now();
                match bus.publish(topics[message.slot], &payload) {
                    Ok(_) => {
                        record.published(message.at, began, clock.now());
                        published += 1;
 crate::real::census::add(clock.now(), crate::real::census::MESSAGES, 1);
                        schedule.next();
                    }
                    Err(error) => {
                        record.refused(now, &error.to_string());
                        clock.sleep_until(now + RETRY_AFTER);
                    }
                }
            }
            next => clock.sleep_until(next.map_or(FOREVER, |message| message.at).min(worker.next_status)),
        }
    }
}

//! With `LAB_BARE=BEAT_MS,NAP_MS`: the same sockets, network and schedule with no protocol and no checker, as a floor.
//!
//! Each stream has a group of its own, and each message is one datagram. A beat or a nap of 0 means none.

use std::time::Duration;

use lineside::transport::{BATCH, Datagram, Destination, Group, Membership, Purpose, Transport};
use lineside_workload::{MILLISECOND, Nanos, Process};

use super::Worker;

pub fn run(worker: &mut Worker, orders: &str) -> anyhow::Result<()> {
    let [beat, nap] = Vec::from_iter(orders.split(',').map(|it| it.parse::<Nanos>().unwrap() * MILLISECOND))[..] else {
        anyhow::bail!("LAB_BARE is two numbers")
    };
    let (plan, clock, (_, mut transport)) = (worker.plan.clone(), worker.clock, worker.connect(None)?);
    match worker.orders.process {
        Process::Publisher(index) => {
            let (mut schedule, mut payload) = (plan.schedule(index, 0, worker.span.from).peekable(), Vec::new());
            let mut beat_at = worker.span.from + beat * index as Nanos / plan.publishers.len() as Nanos;
            while !worker.must_stop(clock.now()) {
                transport.receive(&mut |_, _| {})?;
                let mut send = |group: usize, kind: u8, bytes: &mut [u8]| {
                    bytes[2] = kind;
                    transport.send(&[Datagram { to: Destination::Group(Group(group as u16)), purpose: Purpose::Data, bytes }]);
                };
                while let Some(message) = schedule.next_if(|it| it.at <= clock.now()) {
                    message.write_payload(&mut payload);
                    send(1 + plan.streams[message.stream].topic, 1, &mut payload);
                }
                if clock.now() >= beat_at {
                    beat_at = (beat_at + if beat > 0 { beat } else { 200 * MILLISECOND }).max(clock.now());
                    (beat > 0).then(|| send(0, 16, &mut [0; 100]));
                }
                clock.sleep_until(schedule.peek().map_or(beat_at, |it| it.at.min(beat_at)));
            }
        }
        Process::Subscriber(index) => {
            transport.join(Group(0))?;
            for topic in plan.interest(index).topics_at(worker.span.from) {
                transport.change_soon(Membership::Join(Group(1 + topic as u16)))?;
            }
            while !worker.must_stop(clock.now()) {
                match nap {
                    0 => _ = transport.wait(Duration::from_millis(200)),
                    _ => clock.sleep_until(clock.now() + nap),
                }
                while transport.receive(&mut |_, _| {})? >= BATCH {}
            }
        }
    }
    Ok(())
}

//! Where a desk's messages spent their time, and when the desk finished each phase of the run.
//!
//! A sample of the messages is followed from outside the protocol. The fabric says when each packet was sent and how
//! long it waited in the socket, and a payload says when it was scheduled.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use lineside_fabric::Arrival;
use lineside_proto::wire::{Body, Packet};
use lineside_workload::{MILLISECOND, Nanos, Plan, SECOND, Stamp};
use serde::{Deserialize, Serialize};

use super::RunClock;

/// One message in this many is followed.
const SAMPLE: u64 = 32;
/// A desk is live once it has what was scheduled in this long from the feeds' start.
pub const FIRST_LIVE: Nanos = 100 * MILLISECOND;
/// More than all headers take. A message within this much of a whole datagram may be cut up, and is not followed.
const HEADER_BYTES: usize = 128;

/// The parts of a message's latency.
#[derive(Clone, Copy, Debug)]
pub enum Stage {
    /// From its scheduled time until its packet was sent: the application, the publisher's queue and linger.
    Publisher,
    /// From there to the desk's socket.
    Path,
    /// In that socket.
    Socket,
    /// From being read until the last read before its delivery: it waited for an earlier message.
    BehindGap,
    /// From then until the application had it.
    Inbox,
    /// The whole latency of a message whose first packet never came.
    Repair,
}

impl Stage {
    pub const COUNT: usize = Self::Repair as usize + 1;
}

/// One desk's account.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Delays {
    /// When it had subscribed to its first topics.
    pub opened: Nanos,
    /// When it knew a publisher for each of them.
    pub joined: Option<Nanos>,
    /// The last delivery of a message that was scheduled before [`FIRST_LIVE`].
    pub live: Option<Nanos>,
    /// The last delivery of all.
    pub drained: Option<Nanos>,
    pub delivered: u64,
    pub stages: Stages,
}

/// Messages, and their total time in each stage, in buckets of latency that are 9% wide.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Stages(BTreeMap<u16, (u64, [Nanos; Stage::COUNT])>);

impl Stages {
    pub fn record(&mut self, times: [Nanos; Stage::COUNT]) {
        let latency_us = times.iter().sum::<Nanos>() as f64 / 1e3;
        self.add((latency_us.max(1.0).log2() * 8.0) as u16, 1, times);
    }

    pub fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|(&bucket, &(count, times))| self.add(bucket, count, times));
    }

    fn add(&mut self, bucket: u16, count: u64, times: [Nanos; Stage::COUNT]) {
        let (own_count, own_times) = self.0.entry(bucket).or_default();
        *own_count += count;
        own_times.iter_mut().zip(times).for_each(|(own, time)| *own += time);
    }

    /// The mean time in a stage, in milliseconds, of the messages between two quantiles of latency.
    pub fn mean_ms(&self, stage: Stage, [from, until]: [f64; 2]) -> Option<f64> {
        let all = self.0.values().map(|&(count, _)| count).sum::<u64>() as f64;
        let (mut before, mut sum) = (0.0, 0.0);
        for &(count, times) in self.0.values() {
            let count = count as f64;
            let within = (before + count).min(until * all) - f64::max(before, from * all);
            sum += times[stage as usize] as f64 * within.max(0.0) / count;
            before += count;
        }
        (all > 0.0).then(|| sum / ((until - from) * all) / 1e6)
    }
}

/// Follows the sample at one desk.
pub struct Tracer {
    clock: RunClock,
    /// Shared with the tap, which runs on whichever thread reads the socket.
    seen: Arc<Mutex<Seen>>,
    longest_payload: usize,
    /// No message is delivered this long after it was scheduled.
    forget_after: Nanos,
    warmup: Nanos,
    pub delays: Delays,
}

#[derive(Default)]
struct Seen {
    /// When each sampled message was sent, reached the socket and was read, by its scheduled time and its stream.
    messages: BTreeMap<(Nanos, usize), [Nanos; 3]>,
    latest_batch_at: Nanos,
}

impl Tracer {
    pub fn new(plan: &Plan, clock: RunClock) -> Self {
        Self {
            clock,
            seen: Arc::default(),
            longest_payload: plan.network.max_datagram().min(lineside::Config::default().max_datagram) - HEADER_BYTES,
            forget_after: plan.window + 2 * SECOND,
            warmup: plan.warmup,
            delays: Delays::default(),
        }
    }

    /// What the desk's port must show each packet to.
    pub fn tap(&self) -> impl FnMut(Arrival, &[u8]) + Send + 'static {
        let (seen, origin, forget_after) = (self.seen.clone(), self.clock.origin_ns, self.forget_after);
        move |arrival, bytes| {
            let mut seen = seen.lock().expect("tracing does not panic");
            seen.latest_batch_at = arrival.batch_at - origin;
            let Ok(Packet { body: Body::Data(data), .. }) = Packet::parse(bytes) else { return };
            let read_at = arrival.read_at - origin;
            for stamp in data.records.filter_map(|record| sampled(record.position.seq, record.bytes)) {
                let lingered_us = arrival.sent_us.map_or(0, |us| us.wrapping_sub((stamp.at / 1000) as u32) as i32);
                let times =
                    [stamp.at + Nanos::from(lingered_us) * 1000, read_at - arrival.waited.as_nanos() as Nanos, read_at];
                seen.messages.entry((stamp.at, stamp.stream)).or_insert(times);
                // A lane also carries topics that this desk does not want.
                while let Some(old) = seen.messages.first_entry().filter(|it| it.key().0 < read_at - forget_after) {
                    old.remove();
                }
            }
        }
    }

    /// The application has a message, which took this long.
    pub fn delivered(&mut self, now: Nanos, latency: Nanos, seq: u64, payload: &[u8]) {
        self.delays.delivered += 1;
        self.delays.drained = Some(now);
        if now - latency < FIRST_LIVE {
            self.delays.live = Some(now);
        }
        let is_followed = |stamp: &Stamp| stamp.at >= self.warmup && payload.len() <= self.longest_payload;
        let Some(stamp) = sampled(seq, payload).filter(is_followed) else { return };
        let mut seen = self.seen.lock().expect("tracing does not panic");
        self.delays.stages.record(match seen.messages.remove(&(stamp.at, stamp.stream)) {
            Some([sent, came, read]) => {
                let freed = seen.latest_batch_at.clamp(read.min(now), now);
                [sent - stamp.at, came - sent, read - came, freed - read, now - freed, 0]
            }
            None => [0, 0, 0, 0, 0, now - stamp.at],
        });
    }
}

fn sampled(seq: u64, payload: &[u8]) -> Option<Stamp> {
    seq.wrapping_add(payload.len() as u64).is_multiple_of(SAMPLE).then(|| Stamp::verify(payload, seq))?
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_slowest_messages_are_accounted_for_apart_from_the_rest() {
        let (mut stages, mut other) = (Stages::default(), Stages::default());
        assert_eq!(stages.mean_ms(Stage::Path, [0.0, 1.0]), None);
        (0..99).for_each(|_| stages.record([MILLISECOND, 2 * MILLISECOND, 0, 0, 0, 0]));
        other.record([0, 0, 0, 0, 0, 40 * MILLISECOND]);
        stages.merge(&other);
        let means = |range| [Stage::Path, Stage::Repair].map(|stage| stages.mean_ms(stage, range).unwrap().round());
        assert_eq!(means([0.0, 0.9]), [2.0, 0.0]);
        assert_eq!(means([0.98, 1.0]), [1.0, 20.0]);
        assert_eq!(means([0.999, 1.0]), [0.0, 40.0]);
    }
}

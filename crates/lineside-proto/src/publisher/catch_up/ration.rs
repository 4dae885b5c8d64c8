//! Keeps one address from drawing far more than any desk can lack.
//!
//! A desk may lack the whole window, so a backlog is sent as fast as it is asked for, but only once. Whatever is sent
//! again, and small debts, come out of a ration that is earned at twice the feed's rate, for a path that loses half.

use std::net::SocketAddrV4;
use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::wire::Want;
use crate::{Instant, Position, StreamId};

const TIMES_OVER: f64 = 2.0;

/// However thin the feed. It takes about a twentieth of a publisher's time.
const LEAST_BYTES_PER_SECOND: f64 = 10e6;

/// A ration is full with the earnings of so many seconds.
const SAVED_SECONDS: f64 = 0.5;

/// Some 10 MiB. A backlog that finds no room is paid for like a repeat.
const MAX_MARKS: usize = 200_000;

#[derive(Debug, Default)]
pub(super) struct Rations {
    /// The bytes left to each address whose ration is not full. It outlasts the address's sweep.
    left: FxHashMap<SocketAddrV4, f64>,
    /// How far each address's backlog on each stream has been sent, and when that last moved. A sweep sends it in order.
    marks: FxHashMap<(SocketAddrV4, StreamId), (Position, Instant)>,
    bytes_per_second: f64,
    tended_at: Instant,
}

impl Rations {
    pub fn tend(&mut self, now: Instant, feed_bytes_per_second: f64, window: Duration) {
        self.bytes_per_second = (TIMES_OVER * feed_bytes_per_second).max(LEAST_BYTES_PER_SECOND);
        let earned = self.bytes_per_second * (now - std::mem::replace(&mut self.tended_at, now)).as_secs_f64();
        self.left.values_mut().for_each(|left| *left += earned);
        self.left.retain(|_, left| *left < self.bytes_per_second * SAVED_SECONDS);
        self.marks.retain(|_, (_, moved_at)| now - *moved_at < window);
    }

    /// So many bytes of one stream have been sent to an address.
    #[inline]
    pub fn charge(&mut self, peer: SocketAddrV4, run: Want, is_backlog: bool, bytes: f64) {
        let (key, has_room) = ((peer, run.stream), self.marks.len() < MAX_MARKS);
        if is_backlog && self.marks.get(&key).map_or(has_room, |(mark, _)| run.from >= *mark) {
            self.marks.insert(key, (run.until, self.tended_at));
        } else {
            *self.left.entry(peer).or_insert(self.bytes_per_second * SAVED_SECONDS) -= bytes;
        }
    }

    /// One that has used up its ration goes only as fast as it earns more.
    pub fn limit(&self, peer: SocketAddrV4, asked: f64) -> f64 {
        if self.left.get(&peer).is_some_and(|&left| left < 0.0) { asked.min(self.bytes_per_second) } else { asked }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::time::ms;

    /// As when a large snapshot is being written, or a day's timetable published.
    #[test]
    fn a_desk_that_began_to_fetch_before_a_burst_may_have_it_at_full_speed() {
        let (mut rations, desk) = (Rations::default(), "192.0.2.1:7".parse().unwrap());
        for step in 1..=40 {
            rations.tend(Instant::default() + ms(25 * step), 5e6 * step as f64 / 10.0, ms(10_000));
            let (from, until) = (Position::start_of(step), Position::start_of(step + 1));
            rations.charge(desk, Want { stream: StreamId(0), from, until }, true, 5e6);
            assert_eq!(rations.limit(desk, 200e6), 200e6, "after {} MB, each fetched once", 5 * step);
        }
    }
}

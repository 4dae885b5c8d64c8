//! Multicast datagrams that wait to be sent again by unicast, when the lanes have nothing to send.

use std::collections::VecDeque;

use super::Roster;
use super::prices::cost_of;
use crate::budget::Allowance;
use crate::{Group, Instant, Purpose, Transmit, wire};

/// Beyond this many, or the budget, a datagram is not copied. To its takers that is a loss like any other.
const MAX_WAITING: usize = 2048;

/// A burst may take the budget of this many seconds. The roster needs about as long to let somebody go.
const BURST_SECONDS: f32 = 0.25;

#[derive(Debug)]
pub struct Copies {
    bytes_per_second: f32,
    allowance: Allowance,
    waiting: VecDeque<(Group, Box<[u8]>)>,
    /// How many takers have had the first.
    sent: usize,
    /// How many it has ever been asked for, whether or not it sent them.
    pub due: u64,
}

impl Copies {
    pub fn new(bytes_per_second: usize) -> Self {
        let (allowance, waiting) = Default::default();
        Self { bytes_per_second: bytes_per_second as f32, allowance, waiting, sent: 0, due: 0 }
    }

    /// Says whether there was room. Heartbeats need no allowance: the price covers them, and they show what was lost.
    pub fn push(&mut self, now: Instant, group: Group, datagram: &[u8], takers: usize) -> bool {
        self.due += takers as u64;
        let (cost, rate) = ((cost_of(datagram.len()) * takers) as f32, self.bytes_per_second);
        let has_room = if group == Group::CONTROL {
            self.waiting.len() < 2 * MAX_WAITING
        } else {
            self.waiting.len() < MAX_WAITING && self.allowance.try_spend(now, cost, rate, rate * BURST_SECONDS)
        };
        if has_room {
            let mut copy = Box::<[u8]>::from(datagram);
            wire::mark_as_copy(&mut copy);
            self.waiting.push_back((group, copy));
        }
        has_room
    }

    /// Drops those that are ahead of the control group's next, and counts them.
    pub fn skip_to_control(&mut self) -> u64 {
        let ahead = self.waiting.iter().take_while(|it| it.0 != Group::CONTROL).count();
        if ahead > 0 {
            self.waiting.drain(..ahead);
            self.sent = 0;
        }
        ahead as u64
    }

    pub fn deadline(&self) -> Instant {
        if self.waiting.is_empty() { Instant::NEVER } else { Instant::default() }
    }

    #[inline]
    pub fn poll_transmit(&mut self, roster: &Roster, buffer: &mut [u8]) -> Option<Transmit> {
        loop {
            let (group, copy) = self.waiting.front()?;
            if let Some(&taker) = roster.takers(*group).get(self.sent) {
                self.sent += 1;
                buffer[..copy.len()].copy_from_slice(copy);
                return Some(Transmit::unicast(taker, copy.len(), Purpose::Copy));
            }
            self.sent = 0;
            self.waiting.pop_front();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_queue_of_copies_still_takes_the_heartbeats_that_show_what_it_dropped() {
        let mut copies = Copies::new(1 << 30);
        let mut push = |group| copies.push(Instant::from_nanos(1 << 30), group, &[0; 100], 1);
        assert_eq!((0..3000).filter(|_| push(Group(1))).count(), MAX_WAITING);
        assert!(push(Group::CONTROL));
    }
}

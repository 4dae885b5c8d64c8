//! The finished packets of all lanes, and the order in which they are sent.
//!
//! That is the order in which they were finished, except that packets which leave together go lane by lane. The kernel can
//! then take each lane's as one train, so a publisher that has fallen behind pays less for each packet.

use std::collections::VecDeque;

use crate::Instant;

/// A packet overtakes no more than so many others, and no packet is overtaken by more. That is one batch of a driver's.
const MOST_OVERTAKEN: usize = 64;

#[derive(Debug, Default)]
pub(super) struct Ready {
    /// Each one's lane, and when the oldest of it was published.
    packets: VecDeque<(usize, Instant)>,
    /// So many at the front may not be overtaken.
    in_order: usize,
    /// The lane of the last that was taken, and when.
    latest: (usize, Instant),
    /// How many have overtaken the first.
    overtakers: usize,
}

impl Ready {
    pub fn len(&self) -> usize {
        self.packets.len()
    }

    pub fn is_empty(&self) -> bool {
        self.packets.is_empty()
    }

    /// When the oldest of the first packet was published.
    pub fn first_from(&self) -> Option<Instant> {
        self.packets.front().map(|it| it.1)
    }

    /// When the oldest of any packet was published.
    pub fn oldest_from(&self) -> Option<Instant> {
        self.packets.iter().map(|it| it.1).min()
    }

    pub fn push(&mut self, lane: usize, published_from: Instant) {
        self.packets.push_back((lane, published_from));
    }

    /// Those that it has now go before any that it is given later.
    pub fn keep_order(&mut self) {
        self.in_order = self.packets.len();
    }

    /// The lane whose next packet goes now.
    #[inline]
    pub fn pop(&mut self, now: Instant) -> Option<usize> {
        let may_overtake = self.in_order == 0 && now == self.latest.1 && self.overtakers < MOST_OVERTAKEN;
        let next_of_lane = || self.packets.iter().take(MOST_OVERTAKEN + 1).position(|it| it.0 == self.latest.0);
        let place = may_overtake.then(next_of_lane).flatten().unwrap_or(0);
        let (lane, _) = self.packets.remove(place)?;
        self.overtakers = if place > 0 { self.overtakers + 1 } else { 0 };
        (self.latest, self.in_order) = ((lane, now), self.in_order.saturating_sub(1));
        Some(lane)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of(lanes: &[usize]) -> Ready {
        let mut ready = Ready::default();
        lanes.iter().for_each(|&lane| ready.push(lane, Instant::default()));
        ready
    }

    fn sent(ready: &mut Ready, nanos: impl Iterator<Item = u64>) -> Vec<usize> {
        nanos.map_while(|it| ready.pop(Instant::from_nanos(it))).collect()
    }

    #[test]
    fn only_packets_that_leave_together_go_lane_by_lane() {
        let lanes = [1, 2, 1, 3, 2, 1];
        assert_eq!(sent(&mut of(&lanes), std::iter::repeat(1)), [1, 1, 1, 2, 2, 3]);
        assert_eq!(sent(&mut of(&lanes), 1..), lanes);
    }

    #[test]
    fn a_stream_that_has_changed_lanes_does_not_overtake_itself() {
        let mut ready = of(&[1, 2]);
        ready.keep_order();
        [1, 2, 1].into_iter().for_each(|lane| ready.push(lane, Instant::default()));
        assert_eq!(sent(&mut ready, std::iter::repeat(1)), [1, 2, 2, 1, 1]);
    }

    #[test]
    fn a_busy_lane_holds_up_another_for_one_batch_at_most() {
        let mut ready = of(&[&[1, 2][..], &[1; 200]].concat());
        assert_eq!(sent(&mut ready, std::iter::repeat(1)).iter().position(|&it| it == 2), Some(1 + MOST_OVERTAKEN));
    }
}

//! The datagrams that go out together, arranged so that the kernel can handle many as one.
//!
//! Segmentation offload needs consecutive datagrams of equal size for one destination. So those for a destination are
//! brought together, and nearly full ones are padded to the same length. Live multicast is never reordered.

use lineside_proto::{Destination, Group, Purpose, Transmit, wire};

use crate::transport::{BATCH, Datagram};

/// Padding costs bytes on every link, and is not worth it for fewer datagrams than this.
const SHORTEST_PADDED_RUN: usize = 3;

pub(crate) struct Departures {
    /// [`BATCH`] slots of `slot_bytes` each.
    slots: Box<[u8]>,
    slot_bytes: usize,
    queued: Vec<Queued>,
}

struct Queued {
    transmit: Transmit,
    start: usize,
    /// Where the first datagram of its run starts. A run has one destination, and is sent together.
    leader: usize,
}

/// Live packets and heartbeats say how far the other lanes have got. If one overtook a packet that it counts, every desk
/// would take that packet for lost.
fn keeps_its_place(transmit: &Transmit) -> bool {
    matches!(transmit.to, Destination::Group(_)) && transmit.purpose != Purpose::CatchUp
}

impl Departures {
    pub(crate) fn new(slot_bytes: usize) -> Self {
        Self { slots: vec![0; BATCH * slot_bytes].into(), slot_bytes, queued: Vec::with_capacity(BATCH) }
    }

    pub(crate) fn queue(&mut self, write: impl FnOnce(&mut [u8]) -> Option<Transmit>) -> Option<Purpose> {
        let start = self.queued.len() * self.slot_bytes;
        let transmit = write(&mut self.slots[start..][..self.slot_bytes])?;
        let earlier = match keeps_its_place(&transmit) {
            true => self.queued.iter().rfind(|it| keeps_its_place(&it.transmit)),
            false => self.queued.iter().rfind(|it| it.transmit.to == transmit.to),
        };
        let leader = earlier.filter(|it| it.transmit.to == transmit.to).map_or(start, |it| it.leader);
        self.queued.push(Queued { transmit, start, leader });
        Some(transmit.purpose)
    }

    pub(crate) fn is_full(&self) -> bool {
        self.queued.len() == BATCH
    }

    /// Lets `wrap` rewrite each datagram in its slot and give its new length, and then hands them all to `send`.
    pub(crate) fn take(
        &mut self,
        mut wrap: impl FnMut(Destination, &mut [u8], usize) -> usize,
        send: impl FnOnce(&[Datagram<'_>]),
    ) {
        if self.queued.is_empty() {
            return;
        }
        self.queued.sort_unstable_by_key(|it| (it.leader, it.start));
        self.pad();
        for Queued { transmit, start, .. } in &mut self.queued {
            transmit.len = wrap(transmit.to, &mut self.slots[*start..][..self.slot_bytes], transmit.len);
        }
        let unused = Datagram { to: Destination::Group(Group::CONTROL), purpose: Purpose::Control, bytes: &[] };
        let (mut batch, count) = ([unused; BATCH], self.queued.len());
        for (datagram, Queued { transmit, start, .. }) in batch.iter_mut().zip(self.queued.drain(..)) {
            *datagram =
                Datagram { to: transmit.to, purpose: transmit.purpose, bytes: &self.slots[start..][..transmit.len] };
        }
        send(&batch[..count]);
    }

    fn pad(&mut self) {
        let is_nearly_full = |it: &Queued| it.transmit.len >= self.slot_bytes * 7 / 10;
        let runs = self.queued.chunk_by_mut(|a, b| a.leader == b.leader && is_nearly_full(a) && is_nearly_full(b));
        for run in runs.filter(|run| run.len() >= SHORTEST_PADDED_RUN) {
            // A filler tests whether its length passes, so nothing else may be made as long.
            let of_messages = run.iter().filter(|it| it.transmit.purpose != Purpose::Control);
            let longest = of_messages.map(|it| it.transmit.len).max().unwrap_or(0);
            for Queued { transmit, start, .. } in run.iter_mut().filter(|it| it.transmit.len < longest) {
                let (datagram, rest) = self.slots[*start..][..longest].split_at_mut(transmit.len);
                if wire::accepts_padding(datagram) {
                    rest.fill(0);
                    transmit.len = longest;
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use lineside_proto::Epoch;
    use lineside_proto::wire::{Body, LaneHeader, Parity, Rest};

    use super::*;

    /// Queues parity (or else junk) of these lengths for these groups, and returns what would be sent.
    fn arranged(purpose: Purpose, datagrams: &[(u16, usize, bool)]) -> Vec<(u16, usize, usize)> {
        let mut departures = Departures::new(1000);
        for &(group, len, is_parity) in datagrams {
            departures.queue(|slot| {
                slot.fill(0xff);
                let lane = LaneHeader {
                    group: Group(group),
                    number: 1,
                    listeners: 1,
                    sent_at: Default::default(),
                    trail: Default::default(),
                };
                if is_parity {
                    Body::Parity(Parity { lane, span: 1, row: 1, symbol: Rest(&[]) }).start(Epoch(1), slot).finish();
                }
                Some(Transmit { to: Destination::Group(Group(group)), len, purpose })
            });
        }
        let describe = |datagram: &Datagram<'_>| {
            let Destination::Group(Group(group)) = datagram.to else { unreachable!() };
            (group, datagram.bytes.len(), datagram.bytes.iter().rev().take_while(|&&byte| byte == 0).count())
        };
        let mut sent = Vec::new();
        departures.take(|_, _, len| len, |batch| sent.extend(batch.iter().map(describe)));
        sent
    }

    #[test]
    fn a_run_of_nearly_full_datagrams_is_brought_together_and_padded_with_zeros() {
        let queued = [(7, 900, true), (2, 950, true), (7, 980, true), (2, 800, true), (7, 750, true), (7, 99, true)];
        assert_eq!(
            arranged(Purpose::CatchUp, &queued),
            [(7, 980, 80), (7, 980, 0), (7, 980, 230), (7, 99, 0), (2, 950, 0), (2, 800, 0)]
        );
    }

    #[test]
    fn live_multicast_keeps_its_order_and_only_neighbours_form_a_run() {
        let queued = [(7, 900, true), (2, 950, true), (7, 980, true), (7, 800, true), (7, 750, true), (2, 99, true)];
        for purpose in [Purpose::Data, Purpose::Parity, Purpose::Repair, Purpose::Probe] {
            let sent = [(7, 900, 0), (2, 950, 0), (7, 980, 0), (7, 980, 180), (7, 980, 230), (2, 99, 0)];
            assert_eq!(arranged(purpose, &queued), sent);
        }
    }

    #[test]
    fn what_padding_would_change_is_left_alone() {
        assert_eq!(
            arranged(Purpose::Parity, &[(1, 900, false), (1, 980, true), (1, 970, true)]),
            [(1, 900, 0), (1, 980, 0), (1, 980, 10)]
        );
    }
}

//! One lane at the publisher: it fills and numbers packets, and keeps the latest few to answer NAKs.

use std::collections::VecDeque;
use std::time::Duration;

use crate::time::{ms, us};
use crate::wire::{Body, Data, LaneHeader, List, Nak, Record, Writer};
use crate::{Epoch, Group, Instant, Purpose, Transmit};

/// How long a message may wait for others to share its packet.
const LINGER: Duration = us(500);

/// How long after a lane's last packet each probe follows the one before.
const PROBE_GAPS: [Duration; 4] = [ms(1), ms(3), ms(8), ms(16)];

/// A lane mends recent loss only. Anything older is for a fetch, which costs the other listeners nothing.
const HISTORY_AGE: Duration = ms(150);
const HISTORY_PACKETS: usize = 1024;

/// Packet buffers that lanes take and give back, so that a steady publisher does not allocate.
#[derive(Debug)]
pub(super) struct Buffers {
    room: usize,
    spare: Vec<Vec<u8>>,
}

impl Buffers {
    pub fn new(room: usize) -> Self {
        Self { room, spare: Vec::new() }
    }

    fn take(&mut self) -> Vec<u8> {
        self.spare.pop().unwrap_or_else(|| vec![0; self.room])
    }

    fn give_back(&mut self, buffer: Vec<u8>) {
        if self.spare.len() < HISTORY_PACKETS {
            self.spare.push(buffer);
        }
    }
}

#[derive(Debug)]
struct Packed {
    buffer: Vec<u8>,
    len: usize,
    begun_at: Instant,
    resent_at: Option<Instant>,
}

#[derive(Debug)]
pub(super) struct Lane {
    group: Group,
    filling: Option<Packed>,
    /// Finished packets, numbered from `first`. Those after `sent` are waiting for their turn.
    history: VecDeque<Packed>,
    first: u64,
    sent: u64,
    probe_at: Instant,
    probes_sent: usize,
}

impl Lane {
    pub fn new(group: Group) -> Self {
        let history = VecDeque::new();
        Self { group, filling: None, history, first: 1, sent: 0, probe_at: Instant::NEVER, probes_sent: 0 }
    }

    /// Adds a record to the packet being filled, unless that has no room for it.
    pub fn try_push(&mut self, now: Instant, record: &Record<'_>, buffers: &mut Buffers) -> bool {
        let packet = self.filling.get_or_insert_with(|| Packed {
            buffer: buffers.take(),
            len: 0,
            begun_at: now,
            resent_at: None,
        });
        let mut writer = Writer::new(&mut packet.buffer[packet.len..]);
        let fits = writer.try_put(record);
        packet.len += writer.finish();
        fits
    }

    /// Finishes the packet being filled, and says whether there was one.
    pub fn finish_packet(&mut self) -> bool {
        let finished = self.filling.is_some();
        self.history.extend(self.filling.take());
        finished
    }

    /// When the packet being filled must go, or else when a probe must.
    pub fn deadline(&self) -> Instant {
        self.filling.as_ref().map_or(self.probe_at, |packet| packet.begun_at + LINGER)
    }

    pub fn send_data(&mut self, now: Instant, epoch: Epoch, buffer: &mut [u8]) -> Transmit {
        self.sent += 1;
        (self.probe_at, self.probes_sent) = (now + PROBE_GAPS[0], 0);
        let data = self.data(self.sent).expect("packets are kept until they are sent");
        Transmit::multicast(self.group, Body::Data(data).start(epoch, buffer).finish(), Purpose::Data)
    }

    pub fn send_probe(&mut self, now: Instant, epoch: Epoch, buffer: &mut [u8]) -> Transmit {
        self.probes_sent += 1;
        self.probe_at = PROBE_GAPS.get(self.probes_sent).map_or(Instant::NEVER, |&gap| now + gap);
        let probe = Body::Probe(LaneHeader { group: self.group, number: self.sent });
        Transmit::multicast(self.group, probe.start(epoch, buffer).finish(), Purpose::Probe)
    }

    /// Whether a packet should be sent again: `None` if it is gone, false if a copy is already on its way.
    pub fn needs_resend(&self, now: Instant, number: u64, nak: &Nak<'_>) -> Option<bool> {
        Some(self.history[self.index(number)?].resent_at.is_none_or(|at| now - at > nak.round_trip))
    }

    pub fn promise_resend(&mut self, now: Instant, number: u64) {
        if let Some(index) = self.index(number) {
            self.history[index].resent_at = Some(now);
        }
    }

    pub fn resend(&self, number: u64, epoch: Epoch, buffer: &mut [u8]) -> Option<Transmit> {
        let len = Body::Resend(self.data(number)?).start(epoch, buffer).finish();
        Some(Transmit::multicast(self.group, len, Purpose::Repair))
    }

    pub fn forget_old_packets(&mut self, now: Instant, buffers: &mut Buffers) {
        while self.first <= self.sent {
            let is_over = self.history.len() > HISTORY_PACKETS;
            let Some(old) = self.history.pop_front_if(|packet| is_over || now - packet.begun_at > HISTORY_AGE) else {
                return;
            };
            self.first += 1;
            buffers.give_back(old.buffer);
        }
    }

    fn index(&self, number: u64) -> Option<usize> {
        (self.first..=self.sent).contains(&number).then(|| (number - self.first) as usize)
    }

    fn data(&self, number: u64) -> Option<Data<'_>> {
        let packet = &self.history[self.index(number)?];
        Some(Data { lane: LaneHeader { group: self.group, number }, records: List::new(&packet.buffer[..packet.len]) })
    }
}

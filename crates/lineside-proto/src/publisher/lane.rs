//! One lane at the publisher: when to send a packet, its parity, and a probe.
//!
//! A lane that many desks hear over lossy links is *protected*. Its packets are sent in blocks, and each block is
//! followed by parity no later than a fixed time after its first message was published. That one deadline bounds the
//! latency of a lost message on a lane of any rate: a busy lane pays one packet in ten for it, a quiet one pays double.

use std::time::Duration;

use super::audience::LaneAudience;
use super::history::{Buffers, History};
use crate::time::{ms, us};
use crate::trial::{micros, trial};
use crate::wire::{Body, Data, LaneHeader, List, Parity, Record, Rest};
use crate::{Epoch, Group, Instant, Purpose, Transmit};

/// From the publication of a block's first message to its parity.
fn block_time() -> Duration {
    micros(trial!("block_us", 1200.0))
}

/// How long a message on an unprotected lane may wait for others to share its packet.
fn linger() -> Duration {
    micros(trial!("linger_us", 800.0))
}

/// On a lane whose messages are further apart than this, waiting would add latency and save nothing.
const QUIET_GAP: Duration = ms(3);

/// Even there, messages published in one go should share a packet.
const SHORTEST_LINGER: Duration = us(20);

/// Loss rarer than this cannot reach the 99.9th percentile, and is not worth a quick probe.
const CLEAN: f64 = 0.0003;

/// How long after a lane's last packet each probe follows the one before.
const PROBE_GAPS: [Duration; 4] = [ms(1), ms(4), ms(8), ms(16)];

#[derive(Debug)]
pub(super) struct Lane {
    pub group: Group,
    pub history: History,
    audience: LaneAudience,
    /// The most packets in a block, or 0 if the lane is unprotected.
    block_limit: u16,
    /// The packets sent since the last parity, and when theirs is due.
    block: Option<(u16, Instant)>,
    previous_block_packets: u16,
    /// Smaller packets make for smaller parity.
    packet_limit: usize,
    mean_block_bytes: f64,
    last_parity_at: Instant,
    parity_interval: Duration,
    rows_sent: u16,
    last_message_at: Instant,
    mean_gap: Duration,
    probe_at: Instant,
    next_probe: usize,
}

impl Lane {
    pub fn new(group: Group) -> Self {
        Self {
            group,
            history: History::default(),
            audience: LaneAudience::default(),
            block_limit: 0,
            block: None,
            previous_block_packets: 0,
            packet_limit: usize::MAX,
            mean_block_bytes: 0.0,
            last_parity_at: Instant::default(),
            parity_interval: Duration::ZERO,
            rows_sent: 0,
            last_message_at: Instant::default(),
            mean_gap: QUIET_GAP,
            probe_at: Instant::NEVER,
            next_probe: 0,
        }
    }

    pub fn has_listeners(&self) -> bool {
        self.audience.listeners > 0
    }

    pub fn is_protected(&self) -> bool {
        self.block_limit > 0
    }

    pub fn add_listener(&mut self) {
        self.audience.listeners = self.audience.listeners.max(1);
    }

    /// Parity is worth sending once somebody would NAK a fair share of the packets without it.
    pub fn adapt_to(&mut self, audience: LaneAudience) {
        self.audience = audience;
        let threshold = trial!("losers", 0.25) * if self.is_protected() { 0.6 } else { 1.0 };
        // Few blocks should lose two packets, so the lossier the links, the shorter the blocks.
        let limit = (trial!("block_loss", 0.09) / self.loss()).clamp(2.0, 32.0);
        self.block_limit = if audience.weighted_losers > threshold { limit as u16 } else { 0 };
        let best = (self.mean_block_bytes * trial!("packet_price", 600.0)).sqrt();
        let is_split = self.is_protected() && self.mean_block_bytes > 0.0;
        self.packet_limit =
            if is_split { (best as usize + 120).max(trial!("min_packet", 600.0) as usize) } else { usize::MAX };
    }

    /// Adds a record to the packet being filled, unless that has no room for it.
    #[inline]
    pub fn try_push(&mut self, now: Instant, record: &Record<'_>, buffers: &mut Buffers) -> bool {
        let fits = self.history.try_push(now, record, self.packet_limit, buffers);
        if fits {
            self.mean_gap = (self.mean_gap * 3 + (now - self.last_message_at).min(QUIET_GAP * 3)) / 4;
            self.last_message_at = now;
        }
        fits
    }

    #[inline]
    pub fn deadline(&self) -> Instant {
        let packet_at = self.history.filling_since().map(|since| since + self.linger());
        match self.block {
            // Packets that are waiting their turn go first, and can still join the block.
            _ if self.history.has_unsent() && !self.is_block_full() => packet_at.unwrap_or(Instant::NEVER),
            Some((_, parity_at)) => packet_at.map_or(parity_at, |at| at.min(parity_at)),
            None => packet_at.unwrap_or(self.probe_at),
        }
    }

    /// Whether what is due is the packet being filled, rather than parity or a probe.
    pub fn must_finish_packet(&self, now: Instant) -> bool {
        // A short block takes a part-filled packet with it, which would otherwise need nearly a parity of its own.
        let short = trial!("short_block", 4.0) as u16;
        let joins_block = self.block.is_some_and(|(packets, due)| now >= due && packets < short.min(self.block_limit));
        self.history.filling_since().is_some_and(|since| joins_block || now >= since + self.linger())
    }

    fn is_block_full(&self) -> bool {
        self.block.is_some_and(|(packets, _)| packets >= self.block_limit)
    }

    pub fn send_data(&mut self, now: Instant, epoch: Epoch, buffer: &mut [u8]) -> Transmit {
        let begun_at = self.history.mark_next_sent();
        if self.is_protected() {
            let (packets, due) = self.block.unwrap_or((0, begun_at + block_time()));
            self.block = Some((packets + 1, if packets + 1 >= self.block_limit { now } else { due }));
        }
        // Parity exposes a lost packet as well as a first probe would. So does the next packet of a clean, busy lane.
        let is_hurried = !self.is_protected() && (self.loss() > CLEAN || self.is_quiet());
        self.next_probe = if is_hurried { 0 } else { 1 };
        self.probe_at = now + if is_hurried { micros(trial!("probe_us", 1000.0)) } else { PROBE_GAPS[1] };

        // Where blocks overlap, a second loss in one is mended by the next parity, for less than a NAK would cost.
        let second_chance = if self.overlaps() && self.parity_interval < block_time().mul_f64(trial!("wait", 0.7)) {
            self.parity_interval
        } else {
            Duration::ZERO
        };
        let patience = self.block.map(|(_, due)| due - now + second_chance);
        let data = self.data(self.history.newest(), patience).expect("packets are kept until they are sent");
        Transmit::multicast(self.group, Body::Data(data).start(epoch, buffer).finish(), Purpose::Data)
    }

    /// Ends the block. Returns the packet and the bytes coded for it.
    pub fn send_parity(&mut self, now: Instant, epoch: Epoch, buffer: &mut [u8]) -> Option<(Transmit, usize)> {
        let (packets, _) = self.block.take()?;
        // On a busy lane all packets are full, so a second look at the last block is free, and saves a NAK when that
        // lost two. On a quiet one it would make the symbol longer.
        let overlap = if self.overlaps() { self.previous_block_packets } else { 0 };
        self.parity_interval = (now - self.last_parity_at).min(block_time());
        self.last_parity_at = now;
        self.previous_block_packets = packets;
        let bytes: usize = self.history.latest().take(packets.into()).map(|(_, records)| records.len()).sum();
        self.mean_block_bytes += (bytes as f64 - self.mean_block_bytes) / 16.0;
        Some(self.mix(packets + overlap, Purpose::Parity, epoch, buffer))
    }

    pub fn send_probe(&mut self, now: Instant, epoch: Epoch, buffer: &mut [u8]) -> Transmit {
        self.next_probe += 1;
        let gaps = if self.loss() > CLEAN { &PROBE_GAPS[..] } else { &PROBE_GAPS[..2] };
        self.probe_at = gaps.get(self.next_probe).map_or(Instant::NEVER, |&gap| now + gap);
        let probe = Body::Probe(self.header(self.history.newest()));
        Transmit::multicast(self.group, probe.start(epoch, buffer).finish(), Purpose::Probe)
    }

    /// Writes a packet again if it is still kept, and returns its length.
    pub fn write_resend(&self, number: u64, epoch: Epoch, buffer: &mut [u8]) -> Option<usize> {
        Some(Body::Resend(self.data(number, None)?).start(epoch, buffer).finish())
    }

    /// Mixes the latest packets, as many of `span` as are still kept.
    pub fn mix(&mut self, span: u16, purpose: Purpose, epoch: Epoch, buffer: &mut [u8]) -> (Transmit, usize) {
        self.rows_sent = (self.rows_sent + 1) % 128;
        let (row, latest) = (self.rows_sent, || self.history.latest().take(span.min(Parity::MAX_SPAN).into()));
        let lane = self.header(self.history.newest());
        let parity = Parity { lane, span: latest().count() as u16, row, symbol: Rest(&[]) };
        let header_len = Body::Parity(parity).start(epoch, buffer).finish();
        let symbol = &mut buffer[header_len..][..latest().map(|(_, bytes)| bytes.len()).max().unwrap_or(0)];
        symbol.fill(0);
        latest().for_each(|(number, bytes)| lineside_field::mul_add(symbol, bytes, Parity::coefficient(row, number)));
        let coded_bytes = latest().map(|(_, bytes)| bytes.len()).sum();
        (Transmit::multicast(self.group, header_len + symbol.len(), purpose), coded_bytes)
    }

    /// The share of packets that the average listener loses.
    fn loss(&self) -> f64 {
        self.audience.losers / f64::from(self.audience.listeners.max(1))
    }

    fn overlaps(&self) -> bool {
        self.mean_block_bytes > trial!("overlap", 1500.0)
    }

    fn is_quiet(&self) -> bool {
        self.mean_gap >= QUIET_GAP
    }

    #[inline]
    fn linger(&self) -> Duration {
        match (self.is_quiet(), self.is_protected()) {
            (true, _) => SHORTEST_LINGER,
            (false, true) => block_time().min(micros(trial!("protected_linger_us", 1e6))),
            (false, false) => linger(),
        }
    }

    fn header(&self, number: u64) -> LaneHeader {
        LaneHeader { group: self.group, number, listeners: self.audience.listeners }
    }

    fn data(&self, number: u64, patience: Option<Duration>) -> Option<Data<'_>> {
        Some(Data { lane: self.header(number), patience, records: List::new(self.history.get(number)?) })
    }
}

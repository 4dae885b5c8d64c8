//! What the fabric's own datagrams look like: many of the bus's packets in one, a list of groups, or a greeting.

use std::io;

use fixedbitset::FixedBitSet;
use lineside::transport::BATCH;
use lineside_workload::Nanos;
use zerocopy::little_endian::{I64, U16, U32};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::clock;
use crate::packet::{Endpoint, Label, Packet, Reach, Recipient, wrapping_micros};

/// A bundle fits one packet of a network with an MTU of 60,000. On others the kernel fragments it.
pub(crate) const MAX_BUNDLE_BYTES: usize = 59_000;

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct PacketHeader {
    from: Endpoint,
    to: Endpoint,
    serial: U32,
    sent_us: U32,
    is_timed: u8,
    reach: u8,
    len: U16,
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct BundleHeader {
    kind: u8,
    /// The sending switch, or [`FROM_PORT`].
    sender: U16,
    /// How many packets went this way earlier, so that the receiver can count those that did not arrive.
    packets_before: U32,
    /// When a bundle of packets was sent, by its machine's monotonic clock, in microseconds that wrap.
    posted_us: U32,
}

const PACKETS: u8 = 0xF1;
const GROUPS: u8 = 0xF2;
const GREETING: u8 = 0xF3;
const DETOUR: u8 = 0xF4;
const FROM_PORT: u16 = u16::MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Sender {
    /// Which one shows in the datagram's source address.
    Port,
    Switch(usize),
}

impl Sender {
    fn header(self, kind: u8, packets_before: u32) -> BundleHeader {
        let sender = match self {
            Self::Port => FROM_PORT,
            Self::Switch(index) => index as u16,
        };
        BundleHeader { kind, sender: sender.into(), packets_before: packets_before.into(), posted_us: U32::ZERO }
    }
}

pub(crate) enum Bundle<'a> {
    Packets(Packets<'a>),
    /// Every group that the sender wants. It replaces the last list, so losing one does no lasting harm.
    Groups(FixedBitSet),
    Greeting(Greeting),
    /// Another datagram, to be passed on as it is to this switch.
    Detour(usize, &'a [u8]),
}

/// What a switch keeps telling each neighbour.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Greeting {
    /// In run time.
    pub(crate) sent_at: Nanos,
    pub(crate) hears_you: bool,
    /// The switches with which its trunks work both ways.
    pub(crate) reaches: Vec<usize>,
}

pub(crate) fn parse(datagram: &[u8]) -> Option<(Sender, Bundle<'_>)> {
    let (header, body) = BundleHeader::ref_from_prefix(datagram).ok()?;
    let sender = match header.sender.get() {
        FROM_PORT => Sender::Port,
        index => Sender::Switch(index.into()),
    };
    let bundle = match header.kind {
        PACKETS => Bundle::Packets(Packets {
            before: header.packets_before.get(),
            posted_us: header.posted_us.get(),
            rest: body,
        }),
        GROUPS => Bundle::Groups(<[U16]>::ref_from_bytes(body).ok()?.iter().map(|group| group.get().into()).collect()),
        GREETING => {
            let (sent_at, body) = I64::read_from_prefix(body).ok()?;
            let (&hears_you, reaches) = body.split_first()?;
            let reaches = <[U16]>::ref_from_bytes(reaches).ok()?.iter().map(|switch| switch.get().into()).collect();
            Bundle::Greeting(Greeting { sent_at: sent_at.get(), hears_you: hears_you != 0, reaches })
        }
        DETOUR => U16::read_from_prefix(body).map(|(to, datagram)| Bundle::Detour(to.get().into(), datagram)).ok()?,
        _ => return None,
    };
    Some((sender, bundle))
}

pub(crate) fn list_groups(sender: Sender, groups: &FixedBitSet) -> Vec<u8> {
    let mut datagram = sender.header(GROUPS, 0).as_bytes().to_vec();
    datagram.extend(groups.ones().flat_map(|group| (group as u16).to_le_bytes()));
    datagram
}

pub(crate) fn greet(sender: Sender, greeting: &Greeting) -> Vec<u8> {
    let mut datagram = sender.header(GREETING, 0).as_bytes().to_vec();
    datagram.extend(greeting.sent_at.to_le_bytes());
    datagram.push(greeting.hears_you.into());
    datagram.extend(greeting.reaches.iter().flat_map(|&switch| (switch as u16).to_le_bytes()));
    datagram
}

pub(crate) fn detour(sender: Sender, to: usize, datagram: &[u8]) -> Vec<u8> {
    [sender.header(DETOUR, 0).as_bytes(), &(to as u16).to_le_bytes(), datagram].concat()
}

#[derive(Clone)]
pub(crate) struct Packets<'a> {
    before: u32,
    pub(crate) posted_us: u32,
    rest: &'a [u8],
}

impl<'a> Iterator for Packets<'a> {
    type Item = Packet<'a>;

    fn next(&mut self) -> Option<Packet<'a>> {
        let (header, body) = PacketHeader::ref_from_prefix(self.rest).ok()?;
        let (payload, rest) = body.split_at_checked(header.len.get().into())?;
        self.rest = rest;
        let label = Label {
            from: header.from,
            to: Recipient::decode(header.to),
            reach: *[Reach::Everywhere, Reach::OwnRack, Reach::OtherRacks].get(usize::from(header.reach))?,
            serial: header.serial.get(),
            sent_us: (header.is_timed != 0).then_some(header.sent_us.get()),
        };
        Some(Packet { label, payload })
    }
}

/// Notices the packets that one sender's bundles skip.
#[derive(Default)]
pub(crate) struct Inbox {
    expected: Option<u32>,
}

impl Inbox {
    /// A bundle that is further behind than this is from a sender that has started again.
    const LATEST: i32 = -1_000_000;

    /// Adds the packets skipped before these to `missing`, or takes these off it if they are only late.
    pub(crate) fn count_missing(&mut self, packets: &Packets<'_>, missing: &mut u64) {
        let count = packets.clone().count() as u32;
        let ahead = self.expected.map_or(0, |expected| packets.before.wrapping_sub(expected) as i32);
        if (Self::LATEST..0).contains(&ahead) && packets.before > 0 {
            *missing = missing.saturating_sub(count.into());
        } else {
            *missing += ahead.max(0) as u64;
            self.expected = Some(packets.before.wrapping_add(count));
        }
    }
}

/// Packets on their way to one receiver.
pub(crate) struct Outbox {
    sender: Sender,
    /// Bundles, back to back. `starts` has the offset of each and how many packets are in it.
    bytes: Vec<u8>,
    starts: Vec<(usize, u64)>,
    packets_so_far: u32,
    most_in_a_bundle: u64,
}

/// What became of the contents of an [`Outbox`].
#[derive(Default)]
pub(crate) struct Posted {
    pub(crate) bundles: u64,
    pub(crate) bytes: u64,
    pub(crate) packets_unsent: u64,
    /// The kernel says that nobody is listening.
    pub(crate) refused: bool,
}

impl Outbox {
    pub(crate) fn new(sender: Sender) -> Self {
        Self { sender, bytes: Vec::new(), starts: Vec::new(), packets_so_far: 0, most_in_a_bundle: u64::MAX }
    }

    /// A port hands over whole bundles, and a process expects about one batch from each read. A publisher sends one batch
    /// for each that it reads, so a bundle of hundreds of requests would starve its sending as no real socket does.
    pub(crate) fn to_port(switch: usize) -> Self {
        Self { most_in_a_bundle: BATCH as u64 / 2, ..Self::new(Sender::Switch(switch)) }
    }

    pub(crate) fn push(&mut self, Packet { label, payload }: Packet<'_>) {
        let end = self.bytes.len() + size_of::<PacketHeader>() + payload.len();
        match self.starts.last_mut() {
            Some((start, packets)) if end - *start <= MAX_BUNDLE_BYTES && *packets < self.most_in_a_bundle => {
                *packets += 1
            }
            _ => {
                self.starts.push((self.bytes.len(), 1));
                self.bytes.extend_from_slice(self.sender.header(PACKETS, self.packets_so_far).as_bytes());
            }
        }
        let header = PacketHeader {
            from: label.from,
            to: label.to.encode(),
            serial: label.serial.into(),
            sent_us: label.sent_us.unwrap_or(0).into(),
            is_timed: label.sent_us.is_some().into(),
            reach: label.reach as u8,
            len: (payload.len() as u16).into(),
        };
        self.bytes.extend_from_slice(header.as_bytes());
        self.bytes.extend_from_slice(payload);
        self.packets_so_far = self.packets_so_far.wrapping_add(1);
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.starts.is_empty()
    }

    /// Hands each bundle to `send`, and is then empty.
    pub(crate) fn post(&mut self, mut send: impl FnMut(&[u8]) -> io::Result<usize>) -> Posted {
        let mut posted = Posted::default();
        let ends = self.starts.iter().skip(1).map(|&(start, _)| start).chain([self.bytes.len()]);
        for (&(start, packets), end) in self.starts.iter().zip(ends) {
            let bundle = &mut self.bytes[start..end];
            let (header, _) = BundleHeader::mut_from_prefix(bundle).expect("every bundle starts with one");
            header.posted_us.set(wrapping_micros(clock::monotonic()));
            match send(bundle) {
                Ok(bytes) => (posted.bundles, posted.bytes) = (posted.bundles + 1, posted.bytes + bytes as u64),
                Err(error) if error.kind() == io::ErrorKind::ConnectionRefused => posted.refused = true,
                Err(_) => posted.packets_unsent += packets,
            }
        }
        self.bytes.clear();
        self.starts.clear();
        posted
    }
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddrV4;

    use super::*;
    use crate::packet::host_address;

    #[test]
    fn packets_fill_bundles_in_order_and_are_missing_until_they_come() {
        let from = Endpoint::from_address(SocketAddrV4::new(host_address(300), 4000)).unwrap();
        let packet = |serial: u32| {
            let to = if serial.is_multiple_of(2) { Recipient::Group(7) } else { Recipient::Process(from) };
            let label = Label { from, to, reach: Reach::OtherRacks, serial, sent_us: serial.checked_sub(3) };
            Packet { label, payload: &[9; 1400] }
        };
        let (mut outbox, mut bundles) = (Outbox::new(Sender::Switch(5)), Vec::new());
        (0..100).for_each(|serial| outbox.push(packet(serial)));
        outbox.post(|bundle| {
            bundles.push(bundle.to_vec());
            Ok(bundle.len())
        });
        assert_eq!(bundles.len(), 3);

        let (mut inbox, mut missing) = (Inbox::default(), 0);
        for (bundle, missed, serials) in [(0, 0, 0..41), (2, 41, 82..100), (1, 0, 41..82)] {
            let Some((Sender::Switch(5), Bundle::Packets(packets))) = parse(&bundles[bundle]) else { panic!() };
            inbox.count_missing(&packets, &mut missing);
            assert_eq!(missing, missed);
            assert!(packets.eq(serials.map(packet)));
        }
    }
}

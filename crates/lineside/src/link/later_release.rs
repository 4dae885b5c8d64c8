//! Tests that this release runs beside a later one, on real sockets.
//!
//! In these tests a process can stand in for a later release. Its link then adds an unknown section to each packet, and
//! follows each control packet with one of an unknown kind, before they are sealed and labelled.

use std::time::{Duration, Instant};

use lineside_proto::wire::{Body, Packet, Reader, Writer};
use lineside_proto::{Purpose, Settings, Transmit};
use lineside_testnet::{Direction, Network, PATIENCE};

use crate::{Config, Event, Publisher, Subscriber};

/// The `desk_name` of a process that stands in for a later release.
const LATER: &str = "later-release";

const HEADER_BYTES: usize = 11;
const HAS_SECTIONS: u8 = 0x40;
const UNKNOWN_KIND: u8 = 63;
const UNKNOWN_SECTION: [u8; 5] = [127, 3, b'n', b'e', b'w'];

pub(super) struct LaterRelease {
    /// The longest datagram that it may write, or 0 in a process of this release.
    room: usize,
    unknown_packet: Option<(Transmit, Vec<u8>)>,
}

impl LaterRelease {
    pub(super) fn new(config: &Config, settings: &Settings) -> Self {
        let is_later = config.desk_name.as_deref() == Some(LATER);
        Self { room: if is_later { settings.max_datagram } else { 0 }, unknown_packet: None }
    }

    pub(super) fn rewrite(
        &mut self,
        slot: &mut [u8],
        write: impl FnOnce(&mut [u8]) -> Option<Transmit>,
    ) -> Option<Transmit> {
        if let Some((transmit, bytes)) = self.unknown_packet.take() {
            slot[..bytes.len()].copy_from_slice(&bytes);
            return Some(transmit);
        }
        let transmit = write(slot)?;
        let datagram = slot[..transmit.len].to_vec();
        // A knock is the same in every release.
        let is_fixed = || matches!(Packet::parse(&datagram), Err(_) | Ok(Packet { body: Body::Knock(_), .. }));
        if transmit.len + UNKNOWN_SECTION.len() + 1 > self.room || is_fixed() {
            return Some(transmit);
        }
        if transmit.purpose == Purpose::Control {
            let mut unknown = datagram.clone();
            unknown[2] |= UNKNOWN_KIND;
            self.unknown_packet = Some((transmit, unknown));
        }
        let mut rest = Reader(&datagram[HEADER_BYTES..]);
        let sections: &[u8] = if datagram[2] & HAS_SECTIONS == 0 { &[] } else { rest.get().unwrap() };
        slot[2] |= HAS_SECTIONS;
        let mut writer = Writer::new(&mut slot[HEADER_BYTES..]);
        writer.put(&&[&UNKNOWN_SECTION, sections].concat()[..]);
        writer.put_bytes(rest.0);
        Some(Transmit { len: HEADER_BYTES + writer.finish(), ..transmit })
    }
}

/// A publisher and a desk of each release exchange messages through 10% loss.
fn both_releases_work_together(network: &Network, settings: &[(&str, &str)]) {
    let configs = ["this-release", LATER].map(|name| {
        let mut config = Config::default();
        let common = [("desk_name", name), ("close_linger", "0s")];
        common.iter().chain(settings).for_each(|(key, value)| config.set(key, value).unwrap());
        config
    });
    let mut desks = [0, 1].map(|n| network.host(n).run(|| Subscriber::open(&configs[n])).unwrap());
    desks.iter_mut().for_each(|desk| _ = desk.subscribe(">").unwrap());
    let names = ["this", "later"];
    let publishers = [0, 1].map(|n| network.host(2 + n).run(|| Publisher::open(&configs[n], names[n])).unwrap());
    let topics = [0, 1].map(|n| publishers[n].declare(names[n]).unwrap());

    let (started, mut delivered) = (Instant::now(), [[0; 2]; 2]);
    let has_met_both = |desk: &Subscriber| desk.counters().unknown_sections > 0 && desk.counters().packets_mended > 0;
    let has_heard_the_later = || publishers[0].counters().dropped_unknown_kind > 0;
    while delivered.as_flattened().iter().any(|&it| it < 1000) || !has_met_both(&desks[0]) || !has_heard_the_later() {
        assert!(started.elapsed() < PATIENCE, "delivered only {delivered:?}");
        (0..2).for_each(|n| _ = publishers[n].publish(topics[n], &[7; 100]).unwrap());
        for (desk, delivered) in desks.iter_mut().zip(&mut delivered) {
            for event in desk.poll(Duration::from_millis(1)).unwrap() {
                match event {
                    Event::Message(message) => {
                        let last = &mut delivered[usize::from(message.topic == "later")];
                        assert_eq!(message.seq.0, 1 + std::mem::replace(last, message.seq.0));
                    }
                    Event::Loss(_) | Event::OtherFormat { .. } | Event::NameConflict(_) => panic!("{event:?}"),
                    _ => {}
                }
            }
        }
    }

    let (desk, publisher) = (desks[0].counters(), publishers[0].counters());
    assert!(desk.dropped_unknown_kind > 0 && publisher.unknown_sections > 0, "{desk:?} {publisher:?}");
    assert_eq!([desk.dropped_malformed, desk.dropped_version, desk.dropped_foreign], [0; 3]);
    assert_eq!([publisher.dropped_malformed, publisher.dropped_version, publisher.dropped_foreign], [0; 3]);
    for sockets in [desks[0].socket_counters(), publishers[0].socket_counters()] {
        assert_eq!([sockets.dropped_forged, sockets.dropped_unknown_key, sockets.dropped_not_sealed], [0; 3]);
    }
}

fn lossy(network: Network) -> Network {
    (0..2).for_each(|host| network.set_loss(lineside_testnet::Link::Host(host), Direction::Down, 0.1).unwrap());
    network
}

fn key_file() -> tempfile::NamedTempFile {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, lineside_seal::Keyring::generate().to_secret_text()).unwrap();
    file
}

#[test]
fn unknown_sections_and_kinds_are_skipped() {
    both_releases_work_together(&lossy(Network::with_hosts(4).unwrap()), &[]);
}

#[test]
fn unknown_sections_and_kinds_are_skipped_under_a_key() {
    let (network, key) = (lossy(Network::with_hosts(4).unwrap()), key_file());
    both_releases_work_together(&network, &[("key_file", key.path().to_str().unwrap())]);
}

#[test]
fn unknown_sections_and_kinds_are_skipped_on_two_lans() {
    let (first, key) = (lossy(Network::with_hosts(4).unwrap()), key_file());
    let _second = lossy(first.second_lan().unwrap());
    both_releases_work_together(&first, &[("interfaces", "eth0,eth1"), ("key_file", key.path().to_str().unwrap())]);
}

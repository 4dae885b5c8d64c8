//! The sending side, whose one duty is never to use a nonce twice under one key.

use std::net::SocketAddrV4;
use std::time::UNIX_EPOCH;

use aws_lc_rs::aead::LessSafeKey;
use rustc_hash::FxHashMap;

use crate::Opener;
use crate::envelope::{HEADER_BYTES, Header, Identity, OVERHEAD_BYTES, Route, Sender};
use crate::keyring::{Key, Keyring};

/// AES-GCM's limit for packets of up to `DATAGRAM_BYTES` (RFC 9001, appendix B.1.1). It also keeps counters far from wrapping.
const DATAGRAMS_PER_CIPHER: u32 = 1 << 28;
/// The limit is inversely proportional to the packets' length, so a longer datagram counts as several of this length.
const DATAGRAM_BYTES: usize = 1 << 11;

/// Seals what one socket sends.
///
/// Each sealer draws a random id and derives its own AES key from that and its address, so restarts and copied
/// disks share no key and nothing needs saving. Counters then make nonces unique, resends and parity included,
/// since each is sealed anew. A snapshot of a *running* machine would copy key and counters alike, so every nonce
/// also has 48 bits of the time, mixed with as many fresh from the kernel, which reseeds if it is told that it was cloned.
pub struct Sealer {
    key: Key,
    sender: Sender,
    cipher: LessSafeKey,
    counters: FxHashMap<u16, u32>,
    datagrams_left: u32,
}

impl Sealer {
    /// A sealer for the socket that others see as `address`.
    pub fn new(keys: &Keyring, address: SocketAddrV4) -> Self {
        let mut identity = Identity([0; 4]);
        crate::fill_random(&mut identity.0);
        Self::with_key(keys.sealing_key().clone(), address, identity)
    }

    /// The opener for the same socket. One that is [`ANYWHERE`](crate::ANYWHERE) can open its answers with no other.
    pub fn opener(&self, keys: &Keyring) -> Opener {
        Opener::new(keys, self.sender.address).answered_as(self.sender.identity())
    }

    /// Seals with the ring's sealing key from now on.
    pub fn set_keys(&mut self, keys: &Keyring) {
        if *keys.sealing_key() != self.key {
            *self = Self::with_key(keys.sealing_key().clone(), self.sender.address, self.sender.identity());
        }
    }

    /// The sealed form of `datagram`.
    pub fn seal(&mut self, route: Route, datagram: &[u8]) -> Vec<u8> {
        let mut buffer = [datagram, &[0; OVERHEAD_BYTES]].concat();
        self.seal_in_place(route, &mut buffer, datagram.len());
        buffer
    }

    /// Seals the datagram in `buffer[..len]` where it lies, and returns its new length.
    ///
    /// # Panics
    /// If `buffer` has no room for [`OVERHEAD_BYTES`] more.
    pub fn seal_in_place(&mut self, route: Route, buffer: &mut [u8], len: usize) -> usize {
        self.seal_labelled(route, &[], buffer, len)
    }

    /// The same, so that it opens only with this label, of up to [`MAX_LABEL_BYTES`](crate::MAX_LABEL_BYTES).
    pub fn seal_labelled(&mut self, route: Route, label: &[u8], buffer: &mut [u8], len: usize) -> usize {
        let wear = len.div_ceil(DATAGRAM_BYTES).max(1) as u32;
        if self.datagrams_left < wear {
            *self = Self::with_key(self.key.clone(), self.sender.address, self.sender.identity());
        }
        self.datagrams_left -= wear;
        let counter = self.counters.entry(route.channel(self.sender.address)).or_default();
        *counter += 1;
        let channel = route.channel(self.sender.address);
        let header = Header { sender: self.sender, channel, counter: *counter, random: unrepeatable() };

        buffer.copy_within(..len, HEADER_BYTES);
        let (front, rest) = buffer[..len + OVERHEAD_BYTES].split_at_mut(HEADER_BYTES);
        let (payload, back) = rest.split_at_mut(len);
        let tag = self.cipher.seal_in_place_separate_tag(header.nonce(), route.associated_data(label), payload);
        header.write(front);
        back.copy_from_slice(tag.expect("a datagram is far below AES-GCM's limit on length").as_ref());
        len + OVERHEAD_BYTES
    }

    fn with_key(key: Key, address: SocketAddrV4, Identity([a, b, c, d]): Identity) -> Self {
        let mut sender = Sender { key: key.id, id: [a, b, c, d, 0, 0, 0, 0], address };
        crate::fill_random(&mut sender.id[4..]);
        let cipher = key.cipher_for(&sender);
        Self { key, sender, cipher, counters: FxHashMap::default(), datagrams_left: DATAGRAMS_PER_CIPHER }
    }
}

/// Bits that two copies of a running machine share only if neither kernel has reseeded, and their clocks agree to the nanosecond.
fn unrepeatable() -> [u8; 6] {
    let mut random = [0; 6];
    crate::fill_random(&mut random);
    let time = UNIX_EPOCH.elapsed().unwrap_or_else(|before| before.duration()).as_nanos().to_le_bytes();
    std::array::from_fn(|index| random[index] ^ time[index])
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::time::Duration;

    use super::*;

    const HERE: SocketAddrV4 = SocketAddrV4::new(std::net::Ipv4Addr::LOCALHOST, 1);

    fn sealed(sealer: &mut Sealer, route: Route) -> Vec<u8> {
        sealer.seal(route, b"the same words")
    }

    #[test]
    fn restarts_and_resends_never_share_sender_and_counter() {
        let (keys, mut seen) = (Keyring::generate(), HashSet::new());
        for _restart in 0..100 {
            let mut sealer = Sealer::new(&keys, HERE);
            for route in [Route::Group(0), Route::Group(1), Route::Peer(HERE)].repeat(20) {
                let (header, _) = Header::parse(HERE, HERE, &sealed(&mut sealer, route)).unwrap();
                assert!(seen.insert((header.sender.id, header.channel, header.counter)));
            }
        }
    }

    #[test]
    fn a_snapshot_of_a_running_sealer_uses_other_nonces() {
        let mut original = Sealer::new(&Keyring::generate(), HERE);
        let cipher = original.key.cipher_for(&original.sender);
        let mut clone = Sealer { key: original.key.clone(), cipher, counters: original.counters.clone(), ..original };
        for _ in 0..1000 {
            let [a, b] = [&mut original, &mut clone].map(|sealer| sealed(sealer, Route::Group(1)));
            assert_ne!(a[..HEADER_BYTES], b[..HEADER_BYTES]);
        }
    }

    #[test]
    fn a_snapshot_whose_kernel_has_not_reseeded_uses_other_nonces() {
        let mut original = Sealer::new(&Keyring::generate(), HERE);
        let cipher = original.key.cipher_for(&original.sender);
        let mut clone = Sealer { key: original.key.clone(), cipher, counters: original.counters.clone(), ..original };
        crate::tests::IS_KERNEL_CLONED.set(true);
        let first = sealed(&mut original, Route::Group(1));
        std::thread::sleep(Duration::from_millis(20));
        assert_ne!(first[..HEADER_BYTES], sealed(&mut clone, Route::Group(1))[..HEADER_BYTES]);
    }

    #[test]
    fn a_worn_cipher_is_replaced_and_nothing_is_lost() {
        let keys = Keyring::generate();
        let (mut sealer, mut opener) = (Sealer::new(&keys, HERE), Opener::new(&keys, HERE));
        sealer.datagrams_left = 2;
        let mut ids = HashSet::new();
        for _ in 0..4 {
            assert!(opener.open(Duration::ZERO, HERE, &sealed(&mut sealer, Route::Group(1))).is_ok());
            ids.insert(sealer.sender.id);
        }
        assert_eq!(ids.len(), 2);
    }

    #[test]
    fn a_jumbo_datagram_wears_a_cipher_by_its_length() {
        let mut sealer = Sealer::new(&Keyring::generate(), HERE);
        sealer.datagrams_left = 9;
        let ids = [(); 2].map(|()| {
            sealer.seal(Route::Group(1), &[0; 8972]);
            sealer.sender.id
        });
        assert_ne!(ids[0], ids[1]);
    }
}

//! What a host without the key can and cannot do with sealed datagrams.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Duration;

use lineside_seal::{ANYWHERE, Keyring, OVERHEAD_BYTES, Opener, Refusal, Route, Sealer};

const FEED: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(192, 0, 2, 1), 4000);
const DESK: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(192, 0, 2, 2), 5000);
const ELSEWHERE: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(192, 0, 2, 3), 4000);
const WORDS: &[u8] = b"danger";

fn seal(sealer: &mut Sealer, route: Route) -> Vec<u8> {
    sealer.seal(route, WORDS)
}

fn open(opener: &mut Opener, from: SocketAddrV4, wire: &[u8]) -> Result<(), Refusal> {
    opener.open(Duration::ZERO, from, wire).map(|words| assert_eq!(words, WORDS))
}

fn pair(keys: &Keyring) -> (Sealer, Opener) {
    (Sealer::new(keys, FEED), Opener::new(keys, DESK))
}

/// These bytes were made with Python's `cryptography` package, so they pin the format and not just this code.
#[test]
fn opens_a_datagram_sealed_by_another_implementation() {
    let keys = Keyring::parse("seal 000102030405060708090a0b0c0d0e0f101112131415161718191a1b1c1d1e1f").unwrap();
    let wire = "e5 26011d 1112131415161718 ffff 00000005 a1a2a3a4a5a6 c21b3c3c561d 983731279939bd4e302c5d23a6669bf6";
    assert_eq!(open(&mut Opener::new(&keys, DESK), FEED, &hex::decode(wire.replace(' ', "")).unwrap()), Ok(()));
}

#[test]
fn a_desk_behind_nat_is_heard_and_answered_but_its_publisher_stays_bound_to_its_address() {
    let keys = Keyring::generate();
    let (mut from_feed, mut at_feed) = (Sealer::new(&keys, FEED), Opener::new(&keys, FEED));
    let mut from_desk = Sealer::new(&keys, ANYWHERE);
    let mut at_desk = from_desk.opener(&keys);
    for translated in [DESK, ELSEWHERE] {
        let request = seal(&mut from_desk, Route::Peer(FEED));
        assert_eq!(open(&mut Opener::new(&keys, ELSEWHERE), translated, &request), Err(Refusal::Forged));
        assert_eq!(open(&mut at_feed, translated, &request), Ok(()));
        assert_eq!(open(&mut at_feed, FEED, &request), Err(Refusal::Replayed));
        let answer = seal(&mut from_feed, at_feed.route_to(translated));
        assert_eq!(open(&mut at_desk, ELSEWHERE, &answer), Err(Refusal::Forged));
        assert_eq!(open(&mut Opener::new(&keys, translated), FEED, &answer), Err(Refusal::Forged));
        assert_eq!(open(&mut at_desk, FEED, &answer), Ok(()));
    }
    assert_eq!(at_feed.route_to(DESK), Route::Peer(DESK));
    assert_eq!(open(&mut at_desk, FEED, &seal(&mut from_feed, Route::Group(0))), Ok(()));
}

#[test]
fn the_payload_is_hidden_at_the_stated_cost() {
    let wire = seal(&mut pair(&Keyring::generate()).0, Route::Group(3));
    assert_eq!(wire.len(), WORDS.len() + OVERHEAD_BYTES);
    assert!(!wire.windows(WORDS.len()).any(|window| window == WORDS));
}

#[test]
fn no_flipped_bit_or_cut_opens_or_spoils_the_original() {
    let (mut sealer, mut opener) = pair(&Keyring::generate());
    for route in [Route::Group(3), Route::Peer(DESK)] {
        let wire = seal(&mut sealer, route);
        for bit in 0..wire.len() * 8 {
            let mut damaged = wire.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(open(&mut opener, FEED, &damaged).is_err(), "bit {bit}");
            assert!(open(&mut opener, FEED, &wire[..bit / 8]).is_err());
        }
        assert_eq!(open(&mut opener, FEED, &wire), Ok(()));
    }
}

#[test]
fn a_datagram_opens_only_from_its_sender_and_at_its_addressee() {
    let keys = Keyring::generate();
    let (mut sealer, mut opener) = pair(&keys);
    assert_eq!(open(&mut opener, ELSEWHERE, &seal(&mut sealer, Route::Group(0))), Err(Refusal::Forged));
    assert_eq!(open(&mut opener, FEED, &seal(&mut sealer, Route::Peer(ELSEWHERE))), Err(Refusal::Forged));
}

#[test]
fn a_datagram_opens_once_however_groups_overtake_each_other() {
    let (mut sealer, mut opener) = pair(&Keyring::generate());
    let [early, late] = [1, 2].map(|group| Vec::from_iter((0..5000).map(|_| seal(&mut sealer, Route::Group(group)))));
    for expected in [Ok(()), Err(Refusal::Replayed)] {
        late.iter().chain(&early).for_each(|wire| assert_eq!(open(&mut opener, FEED, wire), expected));
    }
}

#[test]
fn a_wrong_key_and_no_key_are_told_apart() {
    let (theirs, mut opener) = (Keyring::generate(), pair(&Keyring::generate()).1);
    let wire = seal(&mut pair(&theirs).0, Route::Group(0));
    assert_eq!(open(&mut opener, FEED, &wire), Err(Refusal::UnknownKey(theirs.sealing_id())));
    assert_eq!(open(&mut opener, FEED, &[1; 100]), Err(Refusal::NotSealed));
}

#[test]
fn hosts_one_step_apart_in_a_rotation_understand_each_other() {
    for sender_goes_first in [true, false] {
        let mut keys = Keyring::generate();
        let ((mut sealer, mut opener), old_keys) = (pair(&keys), keys.clone());
        let mut left_behind = Sealer::new(&old_keys, FEED);
        assert_eq!(open(&mut opener, FEED, &seal(&mut left_behind, Route::Group(0))), Ok(()));

        for step in [Keyring::add, Keyring::promote, Keyring::retire] {
            step(&mut keys).unwrap();
            for is_senders_turn in [sender_goes_first, !sender_goes_first] {
                if is_senders_turn {
                    sealer.set_keys(&keys)
                } else {
                    opener.set_keys(&keys)
                }
                assert_eq!(open(&mut opener, FEED, &seal(&mut sealer, Route::Group(0))), Ok(()));
            }
        }
        let refusal = open(&mut opener, FEED, &seal(&mut left_behind, Route::Group(0)));
        assert_eq!(refusal, Err(Refusal::UnknownKey(old_keys.sealing_id())));
    }
}

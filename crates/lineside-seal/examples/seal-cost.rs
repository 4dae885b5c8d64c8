//! What the envelope costs a datagram, among 40 senders on 600 groups: `cargo run --release --example seal-cost`.

use std::hint::black_box;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::{Duration, Instant};

use lineside_seal::{Keyring, OVERHEAD_BYTES, Opener, Route, Sealer};

const SENDERS: usize = 40;
const GROUPS: usize = 600;
const ROUNDS: usize = 201;

fn main() {
    let keys = Keyring::generate();
    let address = |host: usize| SocketAddrV4::new(Ipv4Addr::new(192, 0, 2, host as u8), 4000);
    let mut sealers: Vec<_> = (0..SENDERS).map(|host| Sealer::new(&keys, address(host))).collect();
    let mut opener = Opener::new(&keys, address(SENDERS));

    println!("median ns a datagram\nbytes   seal   open  refuse the costliest junk");
    for bytes in [100, 400, 750, 1432] {
        let mut wires = vec![vec![0; bytes + OVERHEAD_BYTES]; GROUPS];
        let rounds = (0..ROUNDS).map(|_| {
            let seal = time_each(&mut wires, |group, wire| {
                sealers[group % SENDERS].seal_in_place(Route::Group(group as u16), wire, bytes);
            });
            let open = time_each(&mut wires, |group, wire| {
                black_box(opener.open(Duration::ZERO, address(group % SENDERS), wire).expect("it is genuine"));
            });
            // An unknown sender under a known key costs a key derivation as well as a decryption.
            let refuse =
                time_each(&mut wires, |_, wire| assert!(opener.open(Duration::ZERO, address(99), wire).is_err()));
            [seal, open, refuse]
        });
        let mut rounds: Vec<_> = rounds.collect();
        let [seal, open, refuse] = [0, 1, 2].map(|i| rounds.select_nth_unstable_by_key(ROUNDS / 2, |r| r[i]).1[i]);
        println!("{bytes:5} {seal:6} {open:6} {refuse:7}");
    }
}

fn time_each(wires: &mut [Vec<u8>], mut work: impl FnMut(usize, &mut [u8])) -> u128 {
    let start = Instant::now();
    wires.iter_mut().enumerate().for_each(|(group, wire)| work(group, wire));
    start.elapsed().as_nanos() / wires.len() as u128
}

//! A socket filter that passes only the groups this process joined, and only from its own interface.
//!
//! The receiving socket hears every group that anyone on the host has joined, on any interface. Filtered in the kernel, a neighbour's
//! traffic takes no room in our buffer and never wakes us. Classic BPF needs no privilege, but has no tables: the
//! program is a binary search over the words of a bitmap, which are constants in it.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::sync::{Arc, Weak};

use libc::{
    BPF_ABS, BPF_ALU, BPF_AND, BPF_IMM, BPF_JA, BPF_JEQ, BPF_JGE, BPF_JMP, BPF_K, BPF_LD, BPF_MISC, BPF_RET, BPF_RSH,
    BPF_TAX, BPF_W, BPF_X, SKF_AD_IFINDEX, SKF_AD_OFF, SKF_NET_OFF,
};
use socket2::{SockFilter, Socket};

use crate::log;
use crate::sys::Uninherited;

const DESTINATION_ADDRESS: u32 = (SKF_NET_OFF + 16) as u32;
const INTERFACE_INDEX: u32 = (SKF_AD_OFF + SKF_AD_IFINDEX) as u32;
const PASS: u32 = u32::MAX;
const DROP: u32 = 0;

/// With a bit for each block of 32 groups, the largest bus takes some 600 instructions.
const MOST_SHIFT: u32 = 5;

/// What a socket is to pass, until there is time to compile that.
pub(super) struct Filter {
    socket: Weak<Uninherited<Socket>>,
    interface_index: u32,
    groups: Vec<Ipv4Addr>,
}

impl Filter {
    pub(super) fn new(socket: &Arc<Uninherited<Socket>>, interface_index: u32, groups: Vec<Ipv4Addr>) -> Self {
        Self { socket: Arc::downgrade(socket), interface_index, groups }
    }

    /// Linux allows 4,096 instructions, and fewer if `optmem_max` is low. Then each bit stands for a block of groups, so
    /// that some of a neighbour's pass too, for the protocol to drop.
    pub(super) fn attach(self) {
        let Some(socket) = self.socket.upgrade() else { return };
        let attach = |shift| socket.attach_filter(&passing(self.interface_index, shift, self.groups.iter().copied()));
        if let Err(error) = (1..=MOST_SHIFT).fold(attach(0), |outcome, shift| outcome.or_else(|_| attach(shift))) {
            // The old filter would shut new groups out. The protocol drops what it does not want.
            let keep_to_interface = || socket.attach_filter(&passing_all(self.interface_index));
            _ = keep_to_interface().or_else(|_| socket.detach_filter().and_then(|()| keep_to_interface()));
            let cure = if error.raw_os_error() == Some(libc::ENOMEM) { "; raise net.core.optmem_max" } else { "" };
            log::warn(format!("no socket filter ({error}), so neighbours' groups cost CPU{cure}"));
        }
    }
}

/// The program that passes whatever comes in by this interface.
pub(super) fn passing_all(interface_index: u32) -> Vec<SockFilter> {
    only_from(interface_index).chain([step(BPF_RET, PASS)]).collect()
}

/// The program that passes whatever is sent to a group, in 224.0.0.0/4.
pub(super) fn passing_multicast() -> Vec<SockFilter> {
    vec![
        step(BPF_LD | BPF_W | BPF_ABS, DESTINATION_ADDRESS),
        step(BPF_ALU | BPF_RSH | BPF_K, 28),
        branch(BPF_JEQ, 0xe, 0, 1),
        step(BPF_RET, PASS),
        step(BPF_RET, DROP),
    ]
}

/// The program that passes only datagrams that come in by this interface and are sent to these addresses, ignoring the lowest `shift` bits of each.
fn passing(interface_index: u32, shift: u32, groups: impl Iterator<Item = Ipv4Addr>) -> Vec<SockFilter> {
    let mut bitmap = BTreeMap::<u32, u32>::new();
    for address in groups.map(|it| it.to_bits() >> shift) {
        *bitmap.entry(address / 32).or_default() |= 1 << (address % 32);
    }
    let address = [
        step(BPF_LD | BPF_W | BPF_ABS, DESTINATION_ADDRESS),
        step(BPF_ALU | BPF_RSH | BPF_K, shift),
        step(BPF_ALU | BPF_AND | BPF_K, 31),
        step(BPF_MISC | BPF_TAX, 0),
        step(BPF_LD | BPF_W | BPF_ABS, DESTINATION_ADDRESS),
        step(BPF_ALU | BPF_RSH | BPF_K, shift + 5),
    ];
    only_from(interface_index).chain(address).chain(search(&Vec::from_iter(bitmap))).collect()
}

fn only_from(interface_index: u32) -> impl Iterator<Item = SockFilter> {
    let load = step(BPF_LD | BPF_W | BPF_ABS, INTERFACE_INDEX);
    [load, branch(BPF_JEQ, interface_index, 1, 0), step(BPF_RET, DROP)].into_iter()
}

/// With the word's number in A and the bit's in X, finds the word among `words` and returns the verdict.
fn search(words: &[(u32, u32)]) -> Vec<SockFilter> {
    match *words {
        [] => vec![step(BPF_RET, DROP)],
        [(number, bits)] => vec![
            branch(BPF_JEQ, number, 0, 5),
            step(BPF_LD | BPF_IMM, bits),
            step(BPF_ALU | BPF_RSH | BPF_X, 0),
            step(BPF_ALU | BPF_AND | BPF_K, 1),
            branch(BPF_JEQ, 1, 0, 1),
            step(BPF_RET, PASS),
            step(BPF_RET, DROP),
        ],
        _ => {
            let (low, high) = words.split_at(words.len() / 2);
            let low = search(low);
            // A branch reaches only 255 instructions, so the long way goes through a jump.
            let mut program = vec![branch(BPF_JGE, high[0].0, 0, 1), step(BPF_JMP | BPF_JA, low.len() as u32)];
            program.extend(low);
            program.extend(search(high));
            program
        }
    }
}

fn step(code: u32, operand: u32) -> SockFilter {
    SockFilter::new(code as u16, 0, 0, operand)
}

fn branch(test: u32, operand: u32, skip_if_true: u8, skip_if_false: u8) -> SockFilter {
    SockFilter::new((BPF_JMP | test | BPF_K) as u16, skip_if_true, skip_if_false, operand)
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;
    use std::time::Duration;

    use super::*;

    /// The filter looks only at the destination address, so loopback addresses can stand in for groups.
    #[test]
    fn the_kernel_passes_exactly_the_chosen_addresses() {
        let address = |n: u32| Ipv4Addr::from_bits(Ipv4Addr::new(127, 9, 0, 5).to_bits() + n);
        let wanted = |n: u32| (100..1124).contains(&n) && !(500..600).contains(&n) && n.count_ones() % 2 == 1;
        let receiver = UdpSocket::bind("0.0.0.0:0").unwrap();
        receiver.set_read_timeout(Some(Duration::from_secs(10))).unwrap();
        let program =
            passing(nix::net::if_::if_nametoindex("lo").unwrap(), 0, (0..1200).filter(|&n| wanted(n)).map(address));
        socket2::SockRef::from(&receiver).attach_filter(&program).unwrap();

        let (sender, port) = (UdpSocket::bind("127.0.0.1:0").unwrap(), receiver.local_addr().unwrap().port());
        for n in (0..1200u32).chain([100]) {
            sender.send_to(&n.to_be_bytes(), (address(n), port)).unwrap();
            if wanted(n) {
                let mut bytes = [0; 4];
                receiver.recv(&mut bytes).unwrap();
                assert_eq!(u32::from_be_bytes(bytes), n);
            }
        }
    }

    /// An exact filter for these would have 9,000 instructions.
    #[test]
    fn scattered_groups_that_outgrow_an_exact_filter_are_passed_and_distant_ones_are_not() {
        let address = |n: u32| Ipv4Addr::from_bits(Ipv4Addr::new(127, 9, 0, 0).to_bits() + n);
        let receiver = UdpSocket::bind("0.0.0.0:0").unwrap();
        receiver.set_read_timeout(Some(Duration::from_secs(10))).unwrap();
        let socket = Arc::new(Uninherited::new(Socket::from(receiver.try_clone().unwrap())));
        let wanted = Vec::from_iter((0..1000).map(|n| n * 33));
        let index = nix::net::if_::if_nametoindex("lo").unwrap();
        Filter::new(&socket, index, wanted.iter().map(|&n| address(n)).collect()).attach();

        let (sender, port) = (UdpSocket::bind("127.0.0.1:0").unwrap(), receiver.local_addr().unwrap().port());
        for n in wanted {
            for n in [n + 34_000, n] {
                sender.send_to(&n.to_be_bytes(), (address(n), port)).unwrap();
            }
            let mut bytes = [0; 4];
            receiver.recv(&mut bytes).unwrap();
            assert_eq!(u32::from_be_bytes(bytes), n);
        }
    }
}

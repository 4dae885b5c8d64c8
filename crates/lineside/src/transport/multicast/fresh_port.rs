//! Finding out whether a desk that started now would reach a publisher in its `peers` that this one does not.
//!
//! A NAT can keep a bad entry for as long as a desk knocks from the same port, and a card can keep its address when its route
//! has gone. Neither gives any sign. So now and then some knocks are repeated from a new socket.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, SocketAddrV4};

use socket2::Socket;

use super::sockets::{open_own_port, senders};
use crate::sys::Uninherited;

/// As many publishers as a desk follows. Addresses can be forged.
const MOST_HEARD: usize = 1024;

/// It takes one step a second.
#[derive(Default)]
pub(super) enum FreshPort {
    #[default]
    Resting,
    /// With those that the usual sockets have heard meanwhile.
    Knocking(Uninherited<Socket>, SocketAddrV4, BTreeSet<SocketAddrV4>),
    /// These have answered there, and have not been heard at the usual port since. That knocks at each within the steps left.
    Comparing(Vec<SocketAddrV4>, u8),
}

impl FreshPort {
    /// Takes a step, and says whether only the new port has been answered. The next is opened at `address`.
    pub(super) fn tend(&mut self, address: Ipv4Addr) -> bool {
        match std::mem::take(self) {
            Self::Resting => {
                *self =
                    open_own_port(address, 0).map_or(Self::Resting, |it| Self::Knocking(it.0, it.1, BTreeSet::new()))
            }
            Self::Knocking(socket, _, heard) => {
                *self = Self::Comparing(senders(&socket).filter(|it| !heard.contains(it)).collect(), 1)
            }
            Self::Comparing(unheard, _) if unheard.is_empty() => {}
            Self::Comparing(_, 0) => return true,
            Self::Comparing(unheard, steps) => *self = Self::Comparing(unheard, steps - 1),
        }
        false
    }

    /// The usual sockets have had a datagram.
    #[inline]
    pub(super) fn hear(&mut self, from: SocketAddrV4) {
        match self {
            Self::Knocking(.., heard) if heard.len() < MOST_HEARD => _ = heard.insert(from),
            Self::Comparing(unheard, _) => unheard.retain(|&it| it != from),
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;
    use std::os::fd::AsFd;

    use super::*;

    #[test]
    fn a_publisher_that_answers_both_ports_and_then_leaves_is_no_reason_to_move() {
        for answers_both in [true, false] {
            let (mut port, publisher) = (FreshPort::default(), UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap());
            port.tend(Ipv4Addr::LOCALHOST);
            let FreshPort::Knocking(socket, address, ..) = &port else { panic!("it has no socket") };
            publisher.send_to(b"greeting", address).unwrap();
            crate::sys::wait_readable([socket.as_fd()], lineside_testnet::PATIENCE).unwrap();
            if answers_both {
                port.hear(SocketAddrV4::new(Ipv4Addr::LOCALHOST, publisher.local_addr().unwrap().port()));
            }
            assert_eq!((0..3).any(|_| port.tend(Ipv4Addr::LOCALHOST)), !answers_both);
        }
    }
}

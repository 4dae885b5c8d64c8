//! Finding out whether a desk that started now would reach a publisher in its `peers` that this one does not.
//!
//! A NAT can keep a bad entry for as long as a desk knocks from the same port, and a card can keep its address when its route
//! has gone. Neither gives any sign. So now and then some knocks are repeated from a new socket.

use std::net::{Ipv4Addr, SocketAddrV4};

use socket2::Socket;

use super::sockets::{open_own_port, senders};

/// It takes one step a second.
#[derive(Default)]
pub(super) enum FreshPort {
    #[default]
    Resting,
    Knocking(Socket, SocketAddrV4),
    /// These have answered there, and have not been heard at the usual port since. That knocks at each within the steps left.
    Comparing(Vec<SocketAddrV4>, u8),
}

impl FreshPort {
    /// Takes a step, and says whether only the new port has been answered. The next is opened at `address`.
    pub(super) fn tend(&mut self, address: Ipv4Addr) -> bool {
        match std::mem::take(self) {
            Self::Resting => *self = open_own_port(address, 0).map_or(Self::Resting, |it| Self::Knocking(it.0, it.1)),
            Self::Knocking(socket, _) => *self = Self::Comparing(senders(&socket).collect(), 1),
            Self::Comparing(unheard, _) if unheard.is_empty() => {}
            Self::Comparing(_, 0) => return true,
            Self::Comparing(unheard, steps) => *self = Self::Comparing(unheard, steps - 1),
        }
        false
    }

    /// The usual sockets have had a datagram.
    #[inline]
    pub(super) fn hear(&mut self, from: SocketAddrV4) {
        if let Self::Comparing(unheard, _) = self {
            unheard.retain(|&it| it != from);
        }
    }
}

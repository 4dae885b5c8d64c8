//! The DSCP of each datagram, by which switches can let live messages pass catch-up.

use socket2::Socket;

use super::Datagram;
use crate::Config;

#[derive(Clone, Copy)]
pub(super) struct Classes {
    groups: u16,
    live: u8,
    catch_up: u8,
}

impl Classes {
    pub(super) fn dscp(self, datagram: &Datagram<'_>) -> u8 {
        if datagram.purpose.is_catch_up(datagram.to, self.groups) { self.catch_up } else { self.live }
    }
}

pub(super) struct Marking {
    pub(super) classes: Classes,
    /// What the sockets for peers and for groups are set to.
    in_force: [u8; 2],
}

impl Marking {
    pub(super) fn new(config: &Config) -> Self {
        let catch_up = config.catch_up_dscp.unwrap_or(config.dscp);
        Self { classes: Classes { groups: config.groups, live: config.dscp, catch_up }, in_force: [0; 2] }
    }

    /// The socket for peers is a new one.
    pub(super) fn forget_peers(&mut self) {
        self.in_force[0] = 0;
    }

    /// Makes a socket ready to send this datagram, and others of its class.
    pub(super) fn apply(&mut self, socket: &Socket, is_for_groups: bool, datagram: &Datagram<'_>) {
        let (dscp, in_force) = (self.classes.dscp(datagram), &mut self.in_force[usize::from(is_for_groups)]);
        if dscp != *in_force && socket.set_tos_v4(u32::from(dscp) << 2).is_ok() {
            *in_force = dscp;
        }
    }
}

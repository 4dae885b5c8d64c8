//! Noticing that a socket's buffer is filling with datagrams for peers that cannot be reached.
//!
//! They wait for ARP for three seconds, and are charged to their socket meanwhile. The kernel bounds what waits for each
//! address, so a fresh socket, with an empty buffer, is a safe cure. It is no cure for a network card that is too slow.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::time::Duration;

use lineside_proto::Instant;
use socket2::Socket;

use crate::{clock, sys};

/// The answers to a thousand desks' hellos take several times as long to fill a stock buffer.
const LOOK_INTERVAL: Duration = Duration::from_millis(5);

/// Reading a table of a thousand neighbours to its end is dear.
const REST_AFTER_NOTHING: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Clog {
    next_look: Instant,
}

impl Clog {
    pub(super) fn is_in(&mut self, socket: &Socket) -> bool {
        let now = clock::now();
        if now < self.next_look {
            return false;
        }
        let is_filling = sys::is_send_buffer_half_full(socket);
        let is_clogged = is_filling && has_absent_neighbour();
        self.next_look = now + if is_filling && !is_clogged { REST_AFTER_NOTHING } else { LOOK_INTERVAL };
        is_clogged
    }
}

/// On any interface, since a tunnel's packets wait for ARP on the one that it rests on. Without /proc there may be one.
pub(super) fn has_absent_neighbour() -> bool {
    let is_absent = |row: Vec<u8>| String::from_utf8_lossy(&row).split_whitespace().nth(2) == Some("0x0");
    File::open("/proc/thread-self/net/arp")
        .map_or(true, |table| BufReader::new(table).split(b'\n').map_while(Result::ok).any(is_absent))
}

//! Without an IGMP querier a snooping switch either floods multicast to every port, or forgets its members after a few
//! minutes: the bus works when it is tried, and stops later.

use std::io::{self, ErrorKind, Read};
use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

use lineside::transport::Interface;
use socket2::{Domain, Protocol, Socket, Type};

use super::{Check, Finding};
use crate::table::span;

const IGMP: i32 = 2;
const MEMBERSHIP_QUERY: u8 = 0x11;

pub fn wait_for_query(interface: &Interface, patience: Option<Duration>) -> Finding {
    let (check, how) = (Check("querier"), "run as root with --querier, which waits up to 130 s");
    let Some(patience) = patience else { return check.skipped("queries come only every two minutes", how) };
    match next_general_query(interface, patience) {
        Ok(Some(querier)) => check.ok(format!("IGMP queries come from {querier}")),
        Ok(None) => check.warning(
            format!("no IGMP query in {}, so switches will flood the bus or forget this host", span(patience)),
            "turn on the IGMP querier of one switch or router in this VLAN",
        ),
        Err(error) => check.skipped(format!("cannot listen for IGMP: {error}"), how),
    }
}

fn next_general_query(interface: &Interface, patience: Duration) -> io::Result<Option<Ipv4Addr>> {
    let socket = Socket::new(Domain::IPV4, Type::RAW, Some(Protocol::from(IGMP)))?;
    socket.bind_device(Some(interface.name.as_bytes()))?;
    socket.set_read_timeout(Some(Duration::from_millis(100)))?;
    let (started, mut packet) = (Instant::now(), [0; 128]);
    while started.elapsed() < patience {
        match (&socket).read(&mut packet) {
            Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => {}
            // A query about one group only follows someone's leaving, and keeps no other membership alive.
            len => match packet[..len?].get(usize::from(packet[0] & 0xf) * 4..) {
                Some([MEMBERSHIP_QUERY, _, _, _, 0, 0, 0, 0, ..]) => {
                    return Ok(Some(Ipv4Addr::new(packet[12], packet[13], packet[14], packet[15])));
                }
                _ => continue,
            },
        }
    }
    Ok(None)
}

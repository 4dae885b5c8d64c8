//! A test of the path between two hosts, which each run it naming the other.
//!
//! They meet by unicast on the port after the bus's, so that "multicast is broken" is never confused with "the other end
//! has not started". Each then sends 150 datagrams in a second, as a publisher would, and tells the other what arrived.
//! Its unicast comes from one of `unicast_ports`, in answer to what the other sends there as a desk would. A host answers no one but the one it was told of.

use std::io::ErrorKind;
use std::net::{Ipv4Addr, SocketAddrV4, UdpSocket};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use lineside::Config;
use lineside::transport::{Datagram, Destination, Group, Multicast, Purpose, Transport};
use serde::{Deserialize, Serialize};

use super::{Check, Finding, largest_packet};

const ROUNDS: u32 = 50;
const ROUND: Duration = Duration::from_millis(20);
/// How many rounds the switches are given to act on the joins.
const SETTLING_ROUNDS: u32 = 15;
/// How many rounds to go on after the other end has finished, for stragglers and so that it hears the last count.
const FAREWELL_ROUNDS: u32 = 15;
const MARK: &[u8] = b"doctor's probe ";

/// What each end tells the other, every round.
#[derive(Clone, Serialize, Deserialize)]
struct Card {
    /// Where it is asked, if one of `unicast_ports` is free.
    port: Option<u16>,
    /// Another of those is taken.
    has_publisher: bool,
    was_asked: bool,
    ttl: u8,
    sources: Vec<Ipv4Addr>,
    rounds_sent: u32,
    heard: Heard,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Heard {
    small: u32,
    full: u32,
    unicast: u32,
}

pub fn exchange(config: &Config, peer: Ipv4Addr, patience: Duration) -> Result<Vec<Finding>> {
    let mut transport = Multicast::open(config)?;
    // Not the control group, where every process on the bus would have to read the probes.
    let group = Group(config.groups - 1);
    transport.join(group).context("cannot join the probe's group")?;
    transport.settle();
    let (here, meeting_port) = (transport.local_address(), config.addresses().port.wrapping_add(1));
    let meeting = UdpSocket::bind((*here.ip(), meeting_port)).context("cannot open the probe's port")?;
    meeting.set_nonblocking(true)?;
    let sources = config.sources.clone();
    let heard = Heard::default();
    let mut mine =
        Card { port: None, has_publisher: false, was_asked: false, ttl: config.ttl, sources, rounds_sent: 0, heard };
    let (mut door, mut asker) = (None, None);
    let (mut theirs, mut heard_at, mut farewells) = (None::<Card>, Instant::now(), 0);
    let mut settled = 0;
    let mut buffer = vec![0; 1 << 16];
    while farewells < FAREWELL_ROUNDS && heard_at.elapsed() < patience {
        loop {
            match meeting.recv_from(&mut buffer) {
                Ok((len, from)) if from.ip() == peer => {
                    (theirs, heard_at) = (serde_json::from_slice(&buffer[..len]).ok().or(theirs), Instant::now());
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                outcome => _ = outcome?,
            }
        }
        while transport.receive(&mut |from, bytes| mine.heard.count(*from.ip() == peer, bytes))? > 0 {}
        // Not sooner, since a publisher might need the port.
        if theirs.is_some() && settled == 0 {
            (door, mine.has_publisher) = take_publishers_port(config, *here.ip())?;
            mine.port = door.as_ref().map(UdpSocket::local_addr).transpose()?.map(|it| it.port());
        }
        while let Some(Ok((len, from))) = door.as_ref().map(|it| it.recv_from(&mut buffer)) {
            if from.ip() == peer && buffer[..len].starts_with(MARK) {
                (asker, mine.was_asked) = (Some(from), true);
            }
        }
        if let Some(port) = theirs.as_ref().and_then(|it| it.port) {
            send(&mut transport, Destination::Peer(SocketAddrV4::new(peer, port)), &marked(b'?', 64));
        }
        match &theirs {
            Some(_) if settled < SETTLING_ROUNDS => settled += 1,
            Some(_) if mine.rounds_sent < ROUNDS => {
                send(&mut transport, Destination::Group(group), &marked(b's', 64));
                send(&mut transport, Destination::Group(group), &marked(b'f', config.max_datagram));
                _ = door.as_ref().zip(asker).map(|(door, asker)| door.send_to(&marked(b'u', 64), asker));
                mine.rounds_sent += 1;
            }
            Some(theirs) if theirs.rounds_sent == ROUNDS => farewells += 1,
            _ => {}
        }
        // A missing route shows as the other end's silence.
        let _ = meeting.send_to(&serde_json::to_vec(&mine)?, (peer, meeting_port));
        std::thread::sleep(ROUND);
    }
    Ok(match theirs.filter(|_| farewells > 0) {
        Some(theirs) => vec![
            judge(Check("probe in"), (peer, &theirs), &mine, config),
            judge(Check("probe out"), (*here.ip(), &mine), &theirs, config),
        ],
        None => vec![Check("probe").failure(
            format!("{peer} did not take part"),
            format!(
                "run `lineside doctor --probe {}` there meanwhile, and let UDP port {meeting_port} through",
                here.ip()
            ),
        )],
    })
}

/// The last that is free, since publishers take the first. Also says whether any is taken.
fn take_publishers_port(config: &Config, here: Ipv4Addr) -> Result<(Option<UdpSocket>, bool)> {
    let (mut door, mut is_any_taken) = (None, false);
    for port in config.publisher_ports().iter().rev() {
        match UdpSocket::bind((here, port)) {
            Ok(socket) => _ = door.get_or_insert(socket),
            Err(_) => is_any_taken = true,
        }
    }
    door.iter().try_for_each(|it| it.set_nonblocking(true))?;
    Ok((door, is_any_taken))
}

fn marked(kind: u8, len: usize) -> Vec<u8> {
    let mut bytes = MARK.to_vec();
    bytes.resize(len, kind);
    bytes
}

fn send(transport: &mut Multicast, to: Destination, bytes: &[u8]) {
    transport.send(&[Datagram { to, purpose: Purpose::Control, bytes }]);
}

impl Heard {
    fn count(&mut self, is_from_peer: bool, datagram: &[u8]) {
        match datagram.strip_prefix(MARK).filter(|_| is_from_peer) {
            Some([b's', ..]) => self.small += 1,
            Some([b'f', ..]) => self.full += 1,
            Some([b'u', ..]) => self.unicast += 1,
            _ => {}
        }
    }
}

fn judge(check: Check, (from, sender): (Ipv4Addr, &Card), receiver: &Card, config: &Config) -> Finding {
    let Heard { small, full, unicast } = receiver.heard;
    if small + full == 0 && !receiver.sources.is_empty() && !receiver.sources.contains(&from) {
        let detail = format!("{from} is not among the receiver's `sources`, so its multicast is not asked for");
        check.skipped(detail, format!("if it is to publish, add {from} to `sources` on every host"))
    } else if small + full == 0 {
        let cure = format!(
            "across routers, raise `ttl` (now {}) above their number and turn on multicast routing; on one network, \
             let IGMP and UDP port {} through firewalls and switches, and check rp_filter at the receiver",
            sender.ttl,
            config.addresses().port
        );
        check.failure(format!("no multicast from {from} arrives"), cure)
    } else if full == 0 {
        let detail = format!("small packets from {from} arrive, but none of {} bytes", largest_packet(config));
        check.failure(detail, "raise the MTU along the path, or lower `max_datagram` on every host")
    } else if sender.port.is_none() {
        let detail = format!("multicast from {from} arrives, but none of `unicast_ports` is free there to try unicast");
        check.skipped(detail, "run `lineside doctor` at the other host, which asks the publishers themselves")
    } else if unicast == 0 {
        let what = if sender.was_asked { "from" } else { "to" };
        let detail = format!("multicast from {from} arrives, but unicast {what} its `unicast_ports` does not");
        let cure =
            format!("let UDP to ports {} there through every firewall, and the answers back", config.publisher_ports());
        // A desk's firewall is right to stop it.
        let may_be_desk =
            !sender.has_publisher && sender.heard.unicast > 0 && (receiver.has_publisher || !sender.was_asked);
        if may_be_desk {
            check.warning(detail, format!("if {from} is to publish, {cure}"))
        } else {
            check.failure(detail, cure)
        }
    } else {
        let detail = format!("{} of {} datagrams from {from} arrived", small + full + unicast, 3 * ROUNDS);
        match (small + full + unicast).cmp(&(3 * ROUNDS)) {
            std::cmp::Ordering::Equal => check.ok(detail),
            std::cmp::Ordering::Less => {
                check.warning(detail, "look at the error and discard counters of each port on the path")
            }
            std::cmp::Ordering::Greater => {
                check.warning(detail, "look for a loop, or two routers that both forward the bus")
            }
        }
    }
}

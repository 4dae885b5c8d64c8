//! A host's cable, spliced so that a test decides the fate of each datagram.

use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::thread;

use nix::ifaddrs::getifaddrs;
use nix::poll::{PollFd, PollFlags, poll};
use nix::sys::socket::{
    AddressFamily, MsgFlags, SockFlag, SockProtocol, SockType, bind, recv, send, setsockopt, socket, sockopt,
};

use crate::{Direction, Link, Network};

/// A UDP datagram, in the frame that carried it.
#[derive(Clone, Debug)]
pub struct Packet {
    pub(crate) frame: Vec<u8>,
    direction: Direction,
}

// Offsets in a frame whose IP header has no options.
const ETHER_TYPE: usize = 12;
const IP_VERSION_AND_LENGTH: usize = 14;
const IP_PROTOCOL: usize = 23;
const UDP_CHECKSUM: usize = 40;
const PAYLOAD: usize = 42;

impl Packet {
    /// What the sender wrote.
    pub fn payload(&self) -> &[u8] {
        &self.frame[PAYLOAD..]
    }

    /// The same, to be altered.
    pub fn payload_mut(&mut self) -> &mut [u8] {
        &mut self.frame[PAYLOAD..]
    }

    /// Whether the payload has this text in it.
    pub fn contains(&self, text: &str) -> bool {
        self.payload().windows(text.len()).any(|window| window == text.as_bytes())
    }

    /// Which way it is going.
    pub fn direction(&self) -> Direction {
        self.direction
    }

    pub(crate) fn parse(frame: &[u8], direction: Direction) -> Option<Self> {
        let is_udp = frame.len() >= PAYLOAD
            && frame[ETHER_TYPE..=IP_VERSION_AND_LENGTH] == [0x08, 0x00, 0x45]
            && frame[IP_PROTOCOL] == 17;
        let mut frame = is_udp.then(|| frame.to_vec())?;
        // The sender left the checksum to hardware that is not there. Zero means "none".
        frame[UDP_CHECKSUM..PAYLOAD].fill(0);
        Some(Self { frame, direction })
    }
}

/// Passes everything until it is given a filter. Dropping it cuts the cable.
pub struct Tap(Arc<Splice>);

type Filter = Box<dyn FnMut(Packet) -> Vec<Packet> + Send>;

struct Splice {
    to_host: OwnedFd,
    to_switch: OwnedFd,
    filter: Mutex<Filter>,
}

impl Tap {
    /// From now on each datagram is replaced by what `filter` returns: nothing, itself, copies, or ones held earlier.
    pub fn set_filter(&self, filter: impl FnMut(Packet) -> Vec<Packet> + Send + 'static) {
        *self.0.filter() = Box::new(filter);
    }

    /// Sends a packet on its way, unfiltered.
    pub fn inject(&self, packet: &Packet) {
        self.0.pass(&packet.frame, packet.direction);
    }

    /// Hands the host a packet that may have been caught on another cable, whatever the switch would do with it.
    pub fn deliver(&self, packet: &Packet) {
        self.0.pass(&packet.frame, Direction::Down);
    }
}

impl Network {
    /// Splices a host's cable. Do it before the host joins any group.
    pub fn tap(&self, host: usize) -> io::Result<Tap> {
        let (port, rack) = (Link::Host(host).port(), self.host(host).rack);
        let wiring = format!(
            "link set {port} nomaster\n\
             link add tap{host} up type veth peer name tapped{host}\n\
             link set tapped{host} master rack{rack} up\n"
        );
        self.switches.batch("ip", &wiring)?;
        self.wait_until_forwarding()?;
        let open = |device: String| self.switches.run(|| packet_socket(&device));
        let filter: Filter = Box::new(|packet| vec![packet]);
        let splice =
            Arc::new(Splice { to_host: open(port)?, to_switch: open(format!("tap{host}"))?, filter: filter.into() });
        let weak = Arc::downgrade(&splice);
        thread::spawn(move || relay(&weak));
        Ok(Tap(splice))
    }
}

impl Splice {
    fn filter(&self) -> MutexGuard<'_, Filter> {
        self.filter.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn pass(&self, frame: &[u8], direction: Direction) {
        let socket = if direction == Direction::Up { &self.to_switch } else { &self.to_host };
        let _lost_like_any_frame = send(socket.as_raw_fd(), frame, MsgFlags::empty());
    }
}

fn relay(splice: &Weak<Splice>) {
    const CHECK_FOR_DROP_MS: u8 = 100;
    let mut buffer = [0; 2048];
    while let Some(splice) = splice.upgrade() {
        let ends = [(&splice.to_host, Direction::Up), (&splice.to_switch, Direction::Down)];
        let _ = poll(&mut ends.map(|(socket, _)| PollFd::new(socket.as_fd(), PollFlags::POLLIN)), CHECK_FOR_DROP_MS);
        for (socket, direction) in ends {
            let Ok(length) = recv(socket.as_raw_fd(), &mut buffer, MsgFlags::MSG_DONTWAIT) else { continue };
            match Packet::parse(&buffer[..length], direction) {
                None => splice.pass(&buffer[..length], direction),
                Some(packet) => splice.filter()(packet).iter().for_each(|out| splice.pass(&out.frame, out.direction)),
            }
        }
    }
}

pub(crate) fn packet_socket(device: &str) -> io::Result<OwnedFd> {
    let mut interfaces = getifaddrs()?.filter(|interface| interface.interface_name == device);
    let address = interfaces.find_map(|interface| interface.address?.as_link_addr().copied());
    let socket = socket(AddressFamily::Packet, SockType::Raw, SockFlag::SOCK_CLOEXEC, SockProtocol::EthAll)?;
    setsockopt(&socket, sockopt::RcvBuf, &(4 << 20))?;
    bind(socket.as_raw_fd(), &address.ok_or(io::ErrorKind::NotFound)?)?;
    // Until it was bound, it heard every device.
    while recv(socket.as_raw_fd(), &mut [0], MsgFlags::MSG_DONTWAIT).is_ok() {}
    Ok(socket)
}

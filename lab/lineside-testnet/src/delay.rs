//! A longer cable, made by a thread, since not every kernel has netem.

use std::collections::VecDeque;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::mpsc::{self, TryRecvError};
use std::time::{Duration, Instant};
use std::{io, thread};

use nix::sys::socket::{MsgFlags, recv, send};

use crate::faults::{drop_rule, nft};
use crate::host::mac_of;
use crate::tap::packet_socket;
use crate::{Direction, Link, Namespace, Network, Packet};

/// Where a frame's source address begins. Those that have waited are sent again from another.
const SOURCE: usize = 6;
const TICK: Duration = Duration::from_micros(200);

/// While this lives, a host's datagrams are late.
pub struct Delay {
    switches: Namespace,
    undo: String,
    _running: mpsc::Sender<()>,
}

impl Network {
    /// Holds back each UDP datagram that a host sends, for this long.
    pub fn delay(&self, host: usize, by: Duration) -> io::Result<Delay> {
        let (link, host) = (Link::Host(host), self.host(host));
        let rule = |condition| drop_rule(link, Direction::Up, format!("{}-delay", link.port()), condition);
        let is_prompt = format!("ether saddr {} ip protocol udp", mac_of(host.address()));
        let (from, to) = (self.switches.run(|| packet_socket(&link.port()))?, host.run(|| packet_socket(host.device))?);
        nft(&self.switches, &rule(Some(&is_prompt)))?;
        let ([a, b, c, d], (running, stopped)) = (host.address().octets(), mpsc::channel());
        thread::spawn(move || relay(&from, &to, [2, 0, a, b, c, d], by, &stopped));
        Ok(Delay { switches: self.switches.clone(), undo: rule(None), _running: running })
    }
}

impl Drop for Delay {
    fn drop(&mut self) {
        _ = nft(&self.switches, &self.undo);
    }
}

fn relay(from: &OwnedFd, to: &OwnedFd, source: [u8; 6], by: Duration, stopped: &mpsc::Receiver<()>) {
    let (mut buffer, mut held) = (vec![0; 1 << 16], VecDeque::new());
    loop {
        let is_running = stopped.try_recv() == Err(TryRecvError::Empty);
        while is_running && let Ok(length) = recv(from.as_raw_fd(), &mut buffer, MsgFlags::MSG_DONTWAIT) {
            if buffer[SOURCE..][..6] == source
                && let Some(Packet { mut frame, .. }) = Packet::parse(&buffer[..length], Direction::Up)
            {
                frame[SOURCE + 1] = 1;
                held.push_back((Instant::now() + by, frame));
            }
        }
        while let Some((_, frame)) = held.pop_front_if(|(due, _)| *due <= Instant::now()) {
            let _lost_like_any_frame = send(to.as_raw_fd(), &frame, MsgFlags::empty());
        }
        if !is_running && held.is_empty() {
            return;
        }
        thread::sleep(TICK);
    }
}

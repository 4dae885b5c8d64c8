//! The network, and someone on it who records.

use std::collections::{BTreeMap, HashMap};
use std::net::{Ipv4Addr, SocketAddrV4};

use fastrand::Rng;
use lineside_proto::Destination;

use super::MS;

/// It never asks for anything, but recordings are played in its name.
const BYSTANDER: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(192, 0, 2, 200), 9);
const MOST_RECORDED: usize = 2000;

/// Its source, its addressee unless it is multicast, and its bytes.
type Datagram = (SocketAddrV4, Option<SocketAddrV4>, Vec<u8>);

pub(super) struct Network<'a> {
    delay: u64,
    jitter: u64,
    /// What one host sends takes this much longer.
    far: (Ipv4Addr, u64),
    loss: f64,
    /// The chance of a second copy, and that of a straggler.
    oddity: f64,
    /// By arrival, and then in the order of sending.
    flying: BTreeMap<(u64, u64), Datagram>,
    sent: u64,
    /// Until when each host's way out, and way in, is cut.
    cuts: HashMap<Ipv4Addr, [u64; 2]>,
    recording: Vec<Datagram>,
    /// Sent in the bystander's name, and sent to it.
    bystanders_bytes: [usize; 2],
    edits: &'a [u8],
    since_edit: u8,
}

impl<'a> Network<'a> {
    pub fn new(rng: &mut Rng, edits: &'a [u8]) -> Self {
        Self {
            delay: [MS / 20, MS / 20, MS, 40 * MS][rng.usize(..4)],
            jitter: [0, 0, MS / 10, 5 * MS][rng.usize(..4)],
            loss: [0.0, 0.01, 0.1, 0.4][rng.usize(..4)],
            far: (Ipv4Addr::new(192, 0, 2, rng.u8(1..4)), [0, 0, 60 * MS, 110 * MS][rng.usize(..4)]),
            oddity: [0.0, 0.01, 0.1][rng.usize(..3)],
            flying: BTreeMap::new(),
            sent: 0,
            cuts: HashMap::new(),
            recording: Vec::new(),
            bystanders_bytes: [0; 2],
            edits,
            since_edit: 0,
        }
    }

    pub fn mend(&mut self) {
        (self.loss, self.oddity, self.jitter) = (0.0, 0.0, 0);
    }

    pub fn cut(&mut self, host: Ipv4Addr, rng: &mut Rng, until: u64) {
        self.cuts.insert(host, [[until, 0], [0, until], [until; 2]][rng.usize(..3)]);
    }

    pub fn is_deaf(&self, now: u64, host: Ipv4Addr) -> bool {
        self.cuts.get(&host).is_some_and(|it| now < it[1])
    }

    pub fn send(&mut self, now: u64, rng: &mut Rng, from: SocketAddrV4, to: Destination, bytes: &[u8]) {
        let to = if let Destination::Peer(peer) = to { Some(peer) } else { None };
        if to == Some(BYSTANDER) {
            return self.bystanders_bytes[1] += bytes.len();
        }
        let mut datagram = (from, to, bytes.to_vec());
        // Even what is then lost is recorded, and may be heard for the first time much later.
        if self.recording.len() < MOST_RECORDED {
            self.recording.push(datagram.clone());
        } else if to.is_some() && rng.u8(..4) == 0 {
            self.recording[rng.usize(..MOST_RECORDED)] = datagram.clone();
        }
        if rng.f64() < self.loss || self.cuts.get(from.ip()).is_some_and(|it| now < it[0]) {
            return;
        }
        self.edit(&mut datagram.2);
        let now = now + if *from.ip() == self.far.0 { self.far.1 } else { 0 };
        if rng.f64() < self.oddity {
            self.launch(now + self.delay + (rng.u64(..3000 * MS) >> rng.u8(..12)), datagram.clone());
        }
        let straggle = if rng.f64() < self.oddity { rng.u64(..3000 * MS) >> rng.u8(..12) } else { 0 };
        self.launch(now + self.delay + rng.u64(..=self.jitter) + straggle, datagram);
    }

    /// An edit is how many datagrams to pass over, a place after the packet's header, and the byte to put there.
    fn edit(&mut self, bytes: &mut [u8]) {
        while let [skip, place, value, rest @ ..] = self.edits {
            if self.since_edit < skip % 8 {
                return self.since_edit += 1;
            }
            bytes[11 + usize::from(*place) % (bytes.len() - 11).min(64)] = *value;
            (self.edits, self.since_edit) = (rest, 0);
        }
    }

    pub fn play_back(&mut self, now: u64, rng: &mut Rng) {
        let (first, is_forged) = (rng.usize(..=self.recording.len()), rng.u8(..3) == 0);
        for (n, (from, to, bytes)) in self.recording.clone().into_iter().skip(first).take(300).enumerate() {
            // Only a key keeps a server's datagrams from being sent on from elsewhere, so it forges only callers'.
            let from = if is_forged && from.port() >= 1024 { BYSTANDER } else { from };
            self.bystanders_bytes[0] += if from == BYSTANDER { bytes.len() } else { 0 };
            self.launch(now + n as u64 * MS / 10, (from, to, bytes));
        }
    }

    fn launch(&mut self, arrives_at: u64, datagram: Datagram) {
        self.sent += 1;
        self.flying.insert((arrives_at, self.sent), datagram);
    }

    pub fn next_arrival(&self) -> u64 {
        self.flying.first_key_value().map_or(u64::MAX, |it| it.0.0)
    }

    pub fn arrive(&mut self, now: u64) -> Option<Datagram> {
        self.flying.first_entry().filter(|it| it.key().0 <= now).map(|it| it.remove())
    }

    pub fn is_amplified(&self) -> bool {
        self.bystanders_bytes[1] > self.bystanders_bytes[0]
    }
}

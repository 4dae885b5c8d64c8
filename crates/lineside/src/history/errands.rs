//! Runs each visit to a history on a thread of its own, over TCP.

use std::io::{self, Read, Write};
use std::net::SocketAddrV4;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, TryRecvError};
use std::time::Duration;

use lineside_history::channel::Channel;
use lineside_history::follow::{Dialler, Errand, Peer, Plan, Step, Visit};
use lineside_history::wire::{Connection, Reply, Request};
use lineside_proto::Instant;
use socket2::Socket;

use super::keys::Keys;
use super::lan_choice::LanChoice;
use crate::envelope::KeysInUse;
use crate::sync::Mutex;
use crate::sys::{self, Uninherited};
use crate::{Config, clock, log};

/// A visit reads so many blocks ahead of the application.
const STEPS_AHEAD: usize = 16;

/// Long enough for TCP to send its first packet twice.
const CONNECT_WITHIN: Duration = Duration::from_millis(1200);
/// A publisher that is working on an answer sends signs of life far more often.
const ANSWER_WITHIN: Duration = Duration::from_secs(3);
const WARN_EVERY: Duration = Duration::from_secs(60);

/// A desk that is turned away waits up to this long, so that a crowd does not spend the publisher's time on handshakes.
const LONGEST_BACKOFF: Duration = Duration::from_secs(1);

/// On two LANs, a connection's rate is judged each time that it has kept the desk waiting for this long in all.
const MEASURE_FOR: Duration = Duration::from_secs(2);
const OTHER_LAN_MAY_BE_BETTER: io::ErrorKind = io::ErrorKind::ResourceBusy;

#[derive(Clone)]
pub(super) struct Errands(Arc<Shared>);

struct Shared {
    keys: Keys,
    lans: Mutex<LanChoice>,
    warned_at: Mutex<Option<Instant>>,
}

struct Line {
    channel: Channel<Timed>,
    has_reply: bool,
}

/// A socket that measures how fast its LAN brings what is waited for.
struct Timed {
    socket: Uninherited<Socket>,
    errands: Errands,
    lan: Option<usize>,
    waited: Duration,
    bytes: usize,
}

struct Running {
    steps: Receiver<Step>,
    /// Counts it.
    _token: Arc<()>,
}

impl Errands {
    pub(super) fn new(config: &Config, keys: Option<KeysInUse>) -> Self {
        Self(Arc::new(Shared { keys: Keys::new(&config.bus, keys), lans: Mutex::default(), warned_at: None.into() }))
    }

    pub(super) fn start(&self, plan: Plan, token: Arc<()>) -> Box<dyn Errand> {
        let ((sender, steps), mut dialler) = (mpsc::sync_channel(STEPS_AHEAD), self.clone());
        // With no thread to be had, the sender is dropped, which counts as a failure.
        _ = sys::spawn_without_signals("lineside-visit", move || {
            let mut visit = Visit::new(plan);
            while visit.step(&mut dialler).is_some_and(|step| sender.send(step).is_ok()) {}
        });
        Box::new(Running { steps, _token: token })
    }

    /// `lan` is present if the publisher can also be reached on the other.
    fn connect(&self, address: SocketAddrV4, lan: Option<usize>) -> io::Result<Line> {
        let socket = super::tcp_socket()?;
        socket.connect_timeout(&address.into(), CONNECT_WITHIN)?;
        socket.set_tcp_nodelay(true)?;
        socket.set_read_timeout(Some(ANSWER_WITHIN))?;
        socket.set_write_timeout(Some(ANSWER_WITHIN))?;
        let (socket, errands) = (Uninherited::new(socket), self.clone());
        let stream = Timed { socket, errands, lan, waited: Duration::ZERO, bytes: 0 };
        Ok(Line { channel: Channel::connect(stream, &self.0.keys.bus, &self.0.keys.current()[0])?, has_reply: false })
    }
}

impl Dialler for Errands {
    fn dial(&mut self, peer: &Peer) -> io::Result<Box<dyn Connection>> {
        let (addresses, lan) = (peer.addresses.ok_or(io::ErrorKind::NotConnected)?, self.0.lans.lock().first());
        let has_choice = addresses[0] != addresses[1];
        let mut outcome = self.connect(addresses[lan], has_choice.then_some(lan));
        if outcome.is_err() && has_choice {
            outcome = self.connect(addresses[1 - lan], Some(1 - lan));
            outcome.iter().for_each(|_| self.0.lans.lock().note_failure(clock::now(), lan));
        }
        let mut warned_at = self.0.warned_at.lock();
        if let Err(error) = &outcome
            && warned_at.is_none_or(|at| clock::now() - at >= WARN_EVERY)
        {
            *warned_at = Some(clock::now());
            let (name, address) = (&peer.name, addresses[lan]);
            log::warn(format!("cannot reach the history of `{name}` by TCP at {address}: {error}; trying again"));
        }
        Ok(Box::new(outcome?))
    }

    fn now(&self) -> Instant {
        clock::now()
    }
}

impl Connection for Line {
    fn ask(&mut self, request: &Request) -> io::Result<()> {
        self.channel.ask(request)
    }

    fn reply(&mut self) -> io::Result<Reply> {
        let reply = match self.channel.reply() {
            Err(error) if error.kind() == OTHER_LAN_MAY_BE_BETTER => return Ok(Reply::Busy),
            outcome => outcome?,
        };
        if !std::mem::replace(&mut self.has_reply, true) && matches!(reply, Reply::Busy) {
            std::thread::sleep(LONGEST_BACKOFF * u32::from(getrandom::u32().unwrap_or(0) as u8) / 255);
        }
        Ok(reply)
    }
}

impl Read for Timed {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let Some(lan) = self.lan else { return (&*self.socket).read(buffer) };
        let (began_at, lans) = (clock::now(), &self.errands.0.lans);
        if self.waited >= MEASURE_FOR {
            let rate = std::mem::take(&mut self.bytes) as f64 / std::mem::take(&mut self.waited).as_secs_f64();
            if lans.lock().note_rate(began_at, lan, rate) {
                return Err(OTHER_LAN_MAY_BE_BETTER.into());
            }
        }
        let outcome = (&*self.socket).read(buffer);
        self.waited += clock::now() - began_at;
        match &outcome {
            Ok(bytes) => self.bytes += bytes,
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            Err(_) => lans.lock().note_failure(clock::now(), lan),
        }
        outcome
    }
}

impl Write for Timed {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.socket.send_with_flags(bytes, libc::MSG_NOSIGNAL)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Errand for Running {
    fn poll(&mut self) -> Option<Step> {
        match self.steps.try_recv() {
            Err(TryRecvError::Disconnected) => Some(Step::failure()),
            outcome => outcome.ok(),
        }
    }
}

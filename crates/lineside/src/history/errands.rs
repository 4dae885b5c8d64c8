//! Runs each visit to a history on a thread of its own, over TCP.

use std::io;
use std::net::TcpStream;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{self, Receiver, TryRecvError};
use std::time::Duration;

use lineside_history::channel::Channel;
use lineside_history::follow::{Dialler, Errand, Peer, Plan, Step, Visit};
use lineside_history::wire::Connection;
use lineside_proto::Instant;

use super::keys::Keys;
use crate::{Config, Result, clock, log, sys};

/// A visit reads so many blocks ahead of the application.
const STEPS_AHEAD: usize = 16;

/// Long enough for TCP to send its first packet twice.
const CONNECT_WITHIN: Duration = Duration::from_millis(1200);
const ANSWER_WITHIN: Duration = Duration::from_secs(3);
const WARN_EVERY: Duration = Duration::from_secs(60);

#[derive(Clone)]
pub(super) struct Errands(Arc<Shared>);

struct Shared {
    keys: Keys,
    /// Which of a publisher's two addresses is tried first.
    lan: AtomicUsize,
    warned_at: crate::sync::Mutex<Option<Instant>>,
}

struct Running {
    steps: Receiver<Step>,
    /// Counts it.
    _token: Arc<()>,
}

impl Errands {
    pub(super) fn new(config: &Config) -> Result<Self> {
        Ok(Self(Arc::new(Shared { keys: Keys::new(config)?, lan: 0.into(), warned_at: None.into() })))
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

    fn connect(&self, address: std::net::SocketAddrV4) -> io::Result<Channel<TcpStream>> {
        let stream = TcpStream::connect_timeout(&address.into(), CONNECT_WITHIN)?;
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(ANSWER_WITHIN))?;
        stream.set_write_timeout(Some(ANSWER_WITHIN))?;
        Channel::connect(stream, &self.0.keys.bus, &self.0.keys.current()[0])
    }
}

impl Dialler for Errands {
    fn dial(&mut self, peer: &Peer) -> io::Result<Box<dyn Connection>> {
        let (addresses, lan) = (peer.addresses.ok_or(io::ErrorKind::NotConnected)?, self.0.lan.load(Relaxed));
        let mut outcome = self.connect(addresses[lan]);
        if outcome.is_err() && addresses[0] != addresses[1] {
            outcome = self.connect(addresses[1 - lan]).inspect(|_| self.0.lan.store(1 - lan, Relaxed));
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

impl Errand for Running {
    fn poll(&mut self) -> Option<Step> {
        match self.steps.try_recv() {
            Err(TryRecvError::Disconnected) => Some(Step::failure()),
            outcome => outcome.ok(),
        }
    }
}

//! Looking for the peer whose route chooses the interface, while that choice may still change.

use std::net::Ipv4Addr;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};

use crate::error::Doing;
use crate::peers::{self, LOOK_UP_EVERY, LookUp};
use crate::sync::Mutex;
use crate::{Config, Result, sys};

/// Has a thread of its own, since a name service can take seconds to fail.
pub(super) struct SecondChoice {
    peer: Arc<Mutex<Option<Ipv4Addr>>>,
    /// Dropping it ends the thread.
    _running: mpsc::Sender<()>,
}

impl SecondChoice {
    /// There is none unless a name could decide the interface.
    pub(super) fn start(config: &Config, look_up: LookUp) -> Result<Option<Self>> {
        if config.interface.is_some() || peers::leading_names(&config.peers).next().is_none() {
            return Ok(None);
        }
        let (all, peer, (running, stopped)) = (config.peers.clone(), Arc::<Mutex<_>>::default(), mpsc::channel());
        let found = Arc::clone(&peer);
        let look = move || {
            while stopped.recv_timeout(LOOK_UP_EVERY) == Err(RecvTimeoutError::Timeout) {
                let address = peers::first_address(&all, look_up);
                *found.lock() = address;
            }
        };
        sys::spawn_without_signals("lineside-peers", look).doing("start a thread")?;
        Ok(Some(Self { peer, _running: running }))
    }

    /// The address of the first peer that had one at the last look.
    pub(super) fn peer(&self) -> Option<Ipv4Addr> {
        *self.peer.lock()
    }
}

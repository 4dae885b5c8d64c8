//! Serves a history by TCP, on the address and port of the publisher's unicast socket, with what live data leaves over.
//!
//! Each history has a `gate`, where a connection waits until it has shown the key. It then joins the `readers` of the
//! whole process, which take turns on a few `workers`. No connection has a thread, and a `budget` bounds the rest.

mod budget;
mod gate;
mod line;
mod readers;
#[cfg(test)]
mod tests;
mod workers;

use std::io;
use std::net::{SocketAddrV4, TcpListener};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::JoinHandle;
use std::time::Duration;

use lineside_history::store::Store;
use lineside_proto::Instant;

use self::gate::Gate;
use self::readers::Readers;
use super::keys::Keys;
use crate::disk_health::DiskHealth;
use crate::error::Doing;
use crate::link::TEND_INTERVAL;
use crate::sync::Mutex;
use crate::sys::{self, Uninherited};
use crate::{Error, Result, clock, log};

/// The thread that keeps the gate also packs blocks, this often.
const PACK_EVERY: Duration = Duration::from_millis(20);

/// After a read has failed, readers are told to try again for this long, in case the fault passes.
const FAULT_MAY_PASS_WITHIN: Duration = Duration::from_secs(3);
/// What cannot be read is then served as a hole, until this long after the failure.
const FAULT_REMEMBERED_FOR: Duration = Duration::from_secs(60);

/// It stops when it is dropped.
pub(super) struct Service {
    served: Arc<Served>,
    thread: Option<JoinHandle<()>>,
}

/// A history, as its gate and its readers know it.
pub(super) struct Served {
    store: Arc<Store>,
    path: PathBuf,
    born_at: Instant,
    keys: Keys,
    dscp: u8,
    health: Arc<DiskHealth>,
    read_failed_at: Mutex<Option<Instant>>,
    is_stopped: AtomicBool,
}

type Listeners = Vec<(SocketAddrV4, Uninherited<TcpListener>)>;

impl Service {
    pub(super) fn start(served: Served, addresses: impl Fn() -> Vec<SocketAddrV4> + Send + 'static) -> Result<Self> {
        Self::start_among(Readers::of_this_process().doing("start a thread")?, served, addresses)
    }

    fn start_among(
        readers: Arc<Readers>,
        served: Served,
        addresses: impl Fn() -> Vec<SocketAddrV4> + Send + 'static,
    ) -> Result<Self> {
        let open = |address| {
            let problem = |error| format!("a history is served by TCP on {address}, which cannot be opened: {error}");
            Ok((
                address,
                listen(address).map_err(|it| Error::bad_setting("unicast_ports", address.port(), problem(it)))?,
            ))
        };
        let (listeners, served) = (addresses().into_iter().map(open).collect::<Result<_>>()?, Arc::new(served));
        let (gate, theirs) = (Gate::new(Arc::clone(&served), readers), Arc::clone(&served));
        let thread = sys::spawn_without_signals("lineside-history", move || theirs.serve(gate, listeners, addresses));
        Ok(Self { served, thread: Some(thread.doing("start a thread")?) })
    }
}

impl Drop for Service {
    /// A successor may be waiting for the port.
    fn drop(&mut self) {
        self.served.is_stopped.store(true, Relaxed);
        _ = self.thread.take().map(JoinHandle::join);
    }
}

impl Served {
    pub(super) fn new(
        store: Arc<Store>,
        path: PathBuf,
        born_at: Instant,
        keys: Keys,
        dscp: u8,
        health: Arc<DiskHealth>,
    ) -> Self {
        Self { store, path, born_at, keys, dscp, health, read_failed_at: None.into(), is_stopped: false.into() }
    }

    fn serve(&self, mut gate: Gate, mut listeners: Listeners, addresses: impl Fn() -> Vec<SocketAddrV4>) {
        let mut looked_at = clock::now();
        while !self.is_stopped.load(Relaxed) {
            self.store.pack();
            if clock::now() - looked_at >= TEND_INTERVAL {
                let mut wanted = addresses();
                listeners.retain(|it| wanted.contains(&it.0));
                wanted.retain(|&address| listeners.iter().all(|it| it.0 != address));
                listeners.extend(wanted.into_iter().filter_map(|address| Some((address, listen(address).ok()?))));
                looked_at = clock::now();
            }
            gate.keep_until(clock::now() + PACK_EVERY, listeners.iter().map(|it| &*it.1).collect());
        }
    }

    /// Whether what cannot be read is to be served as a hole.
    fn passes_over_faults(&self, now: Instant) -> bool {
        self.read_failed_at.lock().is_some_and(|at| (FAULT_MAY_PASS_WITHIN..FAULT_REMEMBERED_FOR).contains(&(now - at)))
    }

    fn note_failed_read(&self, now: Instant, error: &io::Error) {
        self.health.note_failures(1);
        let mut failed_at = self.read_failed_at.lock();
        if failed_at.is_none_or(|at| now - at >= FAULT_REMEMBERED_FOR) {
            *failed_at = Some(now);
            let then = "if that lasts, desks get the damaged blocks from another member, or else a notice of loss";
            log::warn(format!("cannot read the history in {}: {error}; {then}", self.path.display()));
        }
    }
}

fn listen(address: SocketAddrV4) -> io::Result<Uninherited<TcpListener>> {
    let socket = super::tcp_socket()?;
    socket.set_reuse_address(true)?;
    socket.set_nonblocking(true)?;
    socket.bind(&address.into())?;
    sys::defer_accept(&socket, gate::PROVE_WITHIN);
    socket.listen(4096).map(|()| Uninherited::new(socket.into()))
}

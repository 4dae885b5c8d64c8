//! Serves a history by TCP, on the address and port of the publisher's unicast socket, with what live data leaves over.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, SocketAddr, SocketAddrV4, TcpStream};
use std::os::fd::AsFd;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Condvar, PoisonError};
use std::thread::JoinHandle;
use std::time::Duration;

use lineside_history::channel::Channel;
use lineside_history::store::{Session, Store};
use lineside_history::wire::{Reply, Request};
use lineside_proto::Instant;
use nix::poll::{PollFd, PollFlags, poll};
use socket2::{Domain, SockRef, Socket, Type};

use super::keys::Keys;
use crate::error::Doing;
use crate::link::TEND_INTERVAL;
use crate::sync::Mutex;
use crate::sys::{self, Uninherited};
use crate::{Config, Error, Result, clock};

/// The thread that accepts connections also packs blocks, at least this often.
const PACK_EVERY_MILLIS: u16 = 20;

/// Each has a thread, and a socket. More wait in the kernel's queue.
const MAX_CONNECTIONS: usize = 256;
/// Of those, so many may be from one host and have yet to show that they have the key.
const MAX_UNPROVEN: usize = 64;
/// And so many may read, each with one file open. Others are told to try again.
const MAX_READERS: usize = 128;
/// While others are being turned away, a reader gives up its place after this long, and asks again.
const TURN: Duration = Duration::from_secs(5);

const MAX_CORES: usize = 4;
/// A reader keeps its core until it has read so many blocks, or has so much to send.
const BLOCKS_IN_A_TURN: usize = 32;
const BYTES_IN_A_TURN: usize = 128 << 10;

const HANDSHAKE_WITHIN: Duration = Duration::from_secs(2);
const IDLE_FOR: Duration = Duration::from_secs(30);

/// Readers share this much of socket buffer. That bounds what they can have in any queue on the way, in front of live
/// messages, however many they are and however narrow the link.
const IN_FLIGHT_BYTES: usize = 256 << 10;
const LEAST_BUFFER_BYTES: usize = 8 << 10;

/// It stops when it is dropped.
pub(super) struct Service {
    shared: Arc<Shared>,
    thread: Option<JoinHandle<()>>,
}

struct Shared {
    store: Arc<Store>,
    born_at: Instant,
    keys: Keys,
    dscp: u8,
    connections: AtomicUsize,
    unproven: Mutex<HashMap<IpAddr, usize>>,
    readers: AtomicUsize,
    cores: Cores,
    /// When a reader was last turned away.
    refused_at: AtomicU64,
    is_stopped: AtomicBool,
}

/// Readers work on a few cores at a time. If all could run, one that lost its core while it held a lock, the allocator's
/// or the store's, would keep the publisher waiting until every other had had its turn.
struct Cores {
    free: std::sync::Mutex<usize>,
    freed: Condvar,
}

struct Core<'a>(&'a Cores);

/// Counts something for as long as it lasts.
struct Counted<'a>(&'a AtomicUsize);

type Listeners = Vec<(SocketAddrV4, Uninherited<Socket>)>;

impl Service {
    pub(super) fn start(
        config: &Config,
        store: Arc<Store>,
        born_at: Instant,
        addresses: impl Fn() -> Vec<SocketAddrV4> + Send + 'static,
    ) -> Result<Self> {
        let open = |address| {
            let problem = |error| format!("a history is served by TCP on {address}, which cannot be opened: {error}");
            Ok((
                address,
                listen(address).map_err(|it| Error::bad_setting("unicast_ports", address.port(), problem(it)))?,
            ))
        };
        let listeners = addresses().into_iter().map(open).collect::<Result<_>>()?;
        let (connections, unproven, readers, refused_at, is_stopped) = Default::default();
        let cores = std::thread::available_parallelism().map_or(1, |it| (it.get() / 2).clamp(1, MAX_CORES));
        let cores = Cores { free: cores.into(), freed: Condvar::new() };
        let (keys, dscp) = (Keys::new(config)?, config.catch_up_dscp.unwrap_or(config.dscp));
        let shared = Arc::new(Shared {
            store,
            born_at,
            keys,
            dscp,
            connections,
            unproven,
            readers,
            cores,
            refused_at,
            is_stopped,
        });
        let theirs = Arc::clone(&shared);
        let thread = sys::spawn_without_signals("lineside-history", move || theirs.accept_all(listeners, addresses));
        Ok(Self { shared, thread: Some(thread.doing("start a thread")?) })
    }
}

impl Drop for Service {
    /// A successor may be waiting for the port.
    fn drop(&mut self) {
        self.shared.is_stopped.store(true, Relaxed);
        _ = self.thread.take().map(JoinHandle::join);
    }
}

impl Shared {
    fn accept_all(self: &Arc<Self>, mut listeners: Listeners, addresses: impl Fn() -> Vec<SocketAddrV4>) {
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
            let (mut has_room, mut has_accepted) = (self.connections.load(Relaxed) < MAX_CONNECTIONS, false);
            for (_, listener) in listeners.iter().take(if has_room { usize::MAX } else { 0 }) {
                match listener.accept() {
                    Ok((socket, from)) => {
                        has_accepted |= from.as_socket().map(|from| self.admit(socket.into(), from)).is_some()
                    }
                    // It may be out of descriptors, and the listener would stay readable.
                    Err(error) => has_room &= error.kind() == io::ErrorKind::WouldBlock,
                }
            }
            if !has_accepted {
                let watched =
                    listeners.iter().filter(|_| has_room).map(|it| PollFd::new(it.1.as_fd(), PollFlags::POLLIN));
                _ = poll(&mut Vec::from_iter(watched), PACK_EVERY_MILLIS);
            }
        }
    }

    fn admit(self: &Arc<Self>, stream: TcpStream, from: SocketAddr) {
        if self.unproven.lock().get(&from.ip()).is_some_and(|&it| it >= MAX_UNPROVEN) {
            return;
        }
        *self.unproven.lock().entry(from.ip()).or_default() += 1;
        self.connections.fetch_add(1, Relaxed);
        let shared = Arc::clone(self);
        let converse = move || {
            let _connection = Counted(&shared.connections);
            sys::yield_to_other_threads();
            if let Ok(cores) = std::env::var("READER_CORES") {
                let mut set = nix::sched::CpuSet::new();
                cores.split(',').for_each(|it| set.set(it.parse().unwrap()).unwrap());
                nix::sched::sched_setaffinity(nix::unistd::Pid::from_raw(0), &set).unwrap();
            }
            let channel = shared.shake_hands(stream);
            shared.note_proof(from.ip());
            _ = channel.and_then(|channel| shared.converse(channel));
        };
        if sys::spawn_without_signals("lineside-reader", converse).is_err() {
            self.connections.fetch_sub(1, Relaxed);
            self.note_proof(from.ip());
        }
    }

    fn note_proof(&self, host: IpAddr) {
        self.unproven.lock().retain(|&it, count| {
            *count -= usize::from(it == host);
            *count > 0
        });
    }

    fn shake_hands(&self, stream: TcpStream) -> io::Result<Channel<TcpStream>> {
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(HANDSHAKE_WITHIN))?;
        stream.set_write_timeout(Some(IDLE_FOR))?;
        _ = SockRef::from(&stream).set_tos_v4(u32::from(self.dscp) << 2);
        // The last band of the host's own queue, if that has bands.
        _ = nix::sys::socket::setsockopt(&stream, nix::sys::socket::sockopt::Priority, &1);
        let channel = Channel::accept(stream, &self.keys.bus, &self.keys.current())?;
        channel.stream().set_read_timeout(Some(IDLE_FOR)).map(|()| channel)
    }

    fn converse(&self, mut channel: Channel<TcpStream>) -> io::Result<()> {
        let (mut session, began_at) = (Session::new(Arc::clone(&self.store)), clock::now());
        let (mut place, mut buffer_bytes) = (None, 0);
        loop {
            let request = channel.request()?;
            if place.is_none() && !matches!(request, Request::Hello { changed_after: Some(_), .. }) {
                place = Some(Counted(&self.readers));
                if self.readers.fetch_add(1, Relaxed) >= MAX_READERS {
                    self.refused_at.store(clock::now().as_nanos(), Relaxed);
                    return channel.send(&Reply::Busy);
                }
            }
            let mut request = Some(request);
            while self.prepare(&mut session, request.take(), &mut channel)? {
                let readers = self.readers.load(Relaxed).max(1).next_power_of_two();
                let share = (IN_FLIGHT_BYTES / readers).max(LEAST_BUFFER_BYTES);
                if std::mem::replace(&mut buffer_bytes, share) != share {
                    SockRef::from(channel.stream()).set_send_buffer_size(share)?;
                }
                channel.flush()?;
                if self.is_stopped.load(Relaxed)
                    || Instant::from_nanos(self.refused_at.load(Relaxed)) >= began_at + TURN
                {
                    return channel.send(&Reply::Busy);
                }
            }
            channel.flush()?;
        }
    }

    /// Queues some replies, and says whether more may follow.
    fn prepare(
        &self,
        session: &mut Session,
        request: Option<Request>,
        channel: &mut Channel<TcpStream>,
    ) -> io::Result<bool> {
        let _core = self.cores.take();
        if let Some(request) = request {
            channel.queue(&session.answer(clock::now() - self.born_at, request)?)?;
        }
        for _ in 0..BLOCKS_IN_A_TURN {
            let Some(reply) = session.go_on()? else { return Ok(false) };
            if channel.queue(&reply)? >= BYTES_IN_A_TURN {
                break;
            }
        }
        Ok(true)
    }
}

impl Cores {
    fn take(&self) -> Core<'_> {
        let free = self.free.lock().unwrap_or_else(PoisonError::into_inner);
        *self.freed.wait_while(free, |it| *it == 0).unwrap_or_else(PoisonError::into_inner) -= 1;
        Core(self)
    }
}

impl Drop for Core<'_> {
    fn drop(&mut self) {
        *self.0.free.lock().unwrap_or_else(PoisonError::into_inner) += 1;
        self.0.freed.notify_one();
    }
}

impl Drop for Counted<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

fn listen(address: SocketAddrV4) -> io::Result<Uninherited<Socket>> {
    let socket = Uninherited::new(Socket::new(Domain::IPV4, Type::STREAM, None)?);
    socket.set_reuse_address(true)?;
    socket.set_nonblocking(true)?;
    socket.bind(&address.into())?;
    socket.listen(1024).map(|()| socket)
}

//! The serving end, as an application sees it.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::Waker;
use std::thread::JoinHandle;
use std::time::Duration;

use lineside_proto::{Instant, Transmit};
use lineside_request::{self as request, Arrival, Delivery, Identity, ServerCounters};
use nix::sys::eventfd::{EfdFlags, EventFd};

use super::endpoint::{Endpoint, Machine, closed};
use super::giving_way::GivingWay;
use crate::error::Doing;
use crate::link::Link;
use crate::sync::Mutex;
use crate::{Config, Result, SocketCounters, clock, sys, transport};

/// How often it asks after its publisher. For a member that takes the publisher's lock.
const LOOK_INTERVAL: Duration = Duration::from_millis(10);
/// A close waits at most this long for replies to be given, and to arrive.
const LONGEST_CLOSE: Duration = Duration::from_secs(1);

/// Takes the requests for some topics. [`Publisher::serve`](crate::Publisher::serve) opens one.
///
/// Threads may share it, and each request goes to one of them. Dropping it is the same as [`close`](Self::close).
pub struct Server {
    endpoint: Arc<Endpoint<Serving>>,
    bell: Arc<EventFd>,
    thread: Mutex<Option<JoinHandle<()>>>,
}

/// A request that has been handed over. If it is dropped with no reply, its caller is told [`Unknown`](crate::Answer::Unknown).
pub struct Request {
    endpoint: Arc<Endpoint<Serving>>,
    delivery: Delivery,
    has_reply: AtomicBool,
}

struct Serving {
    core: request::Server,
    /// Readable while a request waits, and from the close on.
    bell: Arc<EventFd>,
    is_ringing: bool,
    leaves_at: Instant,
    /// Hosts that have just asked for an answer. None of them listens to the group on which answers can be relayed.
    askers: Vec<Ipv4Addr>,
    look_at: Instant,
    way: GivingWay,
}

impl Serving {
    fn close(&mut self, now: Instant) {
        self.core.close(now);
        self.leaves_at = self.leaves_at.min(now + LONGEST_CLOSE);
    }

    fn ring(&mut self, rings: bool) {
        match (std::mem::replace(&mut self.is_ringing, rings), rings) {
            (false, true) => _ = self.bell.write(1),
            (true, false) => _ = self.bell.read(),
            _ => {}
        }
    }
}

impl Machine for Serving {
    const HAS_CLOSED: &str = "the server, or its publisher,";

    fn handle_datagram(&mut self, now: Instant, Arrival { from, .. }: Arrival, bytes: &[u8]) {
        self.askers.extend(self.core.handle_datagram(now, from, bytes).then_some(*from.ip()));
    }

    fn prepare(&mut self, now: Instant, link: &mut Link) {
        self.way.look(now, link.transport.queued_unicast_bytes());
    }

    fn poll_transmit(&mut self, now: Instant, buffer: &mut [u8]) -> Option<Transmit> {
        self.way.has_room().then(|| self.core.poll_transmit(now, buffer))?.inspect(|it| self.way.note_sent(it.len))
    }

    fn next_deadline(&self) -> Instant {
        self.core.next_deadline().max(self.way.ready_at()).min(self.look_at)
    }

    fn is_busy(&self) -> bool {
        self.core.has_requests()
    }

    fn tend(&mut self, now: Instant, link: &mut Link) -> bool {
        self.askers.drain(..).for_each(|host| link.transport.note_knock(host));
        if now >= self.look_at {
            self.look_at = now + LOOK_INTERVAL;
        }
        now < self.leaves_at && !(self.core.is_closed() && self.core.is_idle(now))
    }

    fn notify(&mut self, _: &mut Vec<Waker>) {
        self.ring(self.core.has_requests() || self.core.is_closed());
    }

    fn stop(&mut self, _: &mut Vec<Waker>) {
        self.ring(true);
    }
}

impl Server {
    /// `alive_until` says until when the publisher takes requests, or `None` once it is closing.
    pub(crate) fn open(
        config: &Config,
        identity: Identity,
        patterns: &str,
        alive_until: impl Fn() -> Option<Instant> + Send + 'static,
    ) -> Result<Self> {
        let (link, settings) = Link::for_publisher(config, transport::open_for_publisher(config)?)?;
        let core = request::Server::new(&settings, identity, patterns, clock::seed()?, clock::now())?;
        let bell = EventFd::from_flags(EfdFlags::EFD_CLOEXEC | EfdFlags::EFD_NONBLOCK).doing("create an event")?;
        let bell = Arc::new(bell);
        let (leaves_at, look_at) = (Instant::NEVER, Instant::default());
        let serving = Serving {
            core,
            bell: bell.clone(),
            is_ringing: false,
            leaves_at,
            askers: Vec::new(),
            look_at,
            way: GivingWay::default(),
        };
        let mut looked_at = Instant::default();
        let look = move || {
            let now = clock::now();
            let news = (now - looked_at >= LOOK_INTERVAL / 2).then(&alive_until).inspect(|_| looked_at = now);
            move |serving: &mut Serving| match news {
                Some(Some(time)) => serving.core.set_alive_until(time),
                Some(None) => serving.close(now),
                None => {}
            }
        };
        let (endpoint, thread) = Endpoint::start("lineside-serve", serving, link, look)?;
        Ok(Self { endpoint, bell, thread: Mutex::new(Some(thread)) })
    }

    /// Hands over the next request, waiting up to `timeout` or until a signal arrives. Act on it at once, or look at
    /// [`Request::time_left`] first: a queue of your own would hide its age from the bus.
    ///
    /// It fails with [`Error::Closed`](crate::Error::Closed) once this server or its publisher has been closed.
    pub fn receive(&self, timeout: Duration) -> Result<Option<Request>> {
        let until = clock::now() + timeout;
        loop {
            let (delivery, is_closed) = self.endpoint.call(|it, now| (it.core.take(now), it.core.is_closed()))?;
            if let Some(delivery) = delivery {
                return Ok(Some(Request { endpoint: self.endpoint.clone(), delivery, has_reply: false.into() }));
            }
            if is_closed {
                return Err(closed::<Serving>());
            }
            let left = (until - clock::now()).min(Duration::from_secs(3600));
            if left.is_zero() || sys::wait_readable([self.bell.as_fd()], left).is_err() {
                return Ok(None);
            }
        }
    }

    /// Refuses the requests that wait, and wakes every thread in [`receive`](Self::receive). It then stays for up to a
    /// second, while requests that were handed over get their replies, and those on their way are refused.
    pub fn close(&self) {
        if self.endpoint.birthplace.is_here() {
            _ = self.endpoint.call(Serving::close);
            self.endpoint.join(self.thread.lock().take());
        }
    }

    /// For bindings, when a collector finds that nobody can receive from it any more. It refuses new requests, and stays
    /// in the background until those that were handed over have been answered, or its publisher closes. It never waits.
    #[doc(hidden)]
    pub fn let_go(&self) {
        if self.endpoint.birthplace.is_here() && self.thread.lock().take().is_some() {
            _ = self.endpoint.call(|it, now| it.core.close(now));
        }
    }

    /// What it has done so far.
    pub fn counters(&self) -> ServerCounters {
        self.endpoint.inspect(|it| it.core.counters())
    }

    /// What its sockets have done so far.
    pub fn socket_counters(&self) -> SocketCounters {
        self.endpoint.socket_counters()
    }
}

/// For an event loop: it is readable while a request waits, and after a close.
impl AsFd for Server {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.bell.as_fd()
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        if self.thread.get_mut().is_some() {
            self.close();
            self.endpoint.join(self.thread.get_mut().take());
        }
    }
}

impl Request {
    /// Its topic.
    pub fn topic(&self) -> &str {
        self.delivery.topic()
    }

    /// What the caller sent.
    pub fn payload(&self) -> &[u8] {
        self.delivery.payload()
    }

    /// The caller's address, at which it has shown that it can receive.
    pub fn caller(&self) -> SocketAddrV4 {
        self.delivery.caller
    }

    /// How long its deadline is still sure not to pass. Once this is zero, the caller may have been told `Unknown`.
    pub fn time_left(&self) -> Duration {
        self.delivery.deadline - clock::now()
    }

    /// Sends the reply, of up to [`MAX_REQUEST_BYTES`](crate::MAX_REQUEST_BYTES). Only the first counts. Success does not
    /// mean that the caller is still there to get it.
    pub fn reply(&self, payload: &[u8]) -> Result<()> {
        self.endpoint.call(|it, _| it.core.reply(self.delivery.ticket, payload))??;
        self.has_reply.store(true, Relaxed);
        Ok(())
    }

    /// Tells the caller now that no reply will come, as dropping it does.
    pub fn abandon(&self) {
        if !self.has_reply.swap(true, Relaxed) {
            _ = self.endpoint.call(|it, _| it.core.abandon(self.delivery.ticket));
        }
    }
}

impl Drop for Request {
    fn drop(&mut self) {
        self.abandon();
    }
}

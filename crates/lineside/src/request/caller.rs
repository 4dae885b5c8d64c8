//! The calling end, as an application sees it.

use std::collections::HashMap;
use std::sync::Arc;
use std::task::Waker;
use std::thread::JoinHandle;
use std::time::Duration;

use lineside_proto::lans::Role;
use lineside_proto::{Group, Instant, Membership, Transmit};
use lineside_request::{self as request, Answer, Arrival, CallId};

use super::call::{Call, Mailbox};
use super::endpoint::{Endpoint, Machine, closed};
use crate::error::Doing;
use crate::link::Link;
use crate::peers::Resolver;
use crate::publishers_file::ListFile;
use crate::sync::Mutex;
use crate::{Config, Result, SocketCounters, clock, transport};

/// While a call has found no server for the first of these, switches are reminded of the group at the second.
const REMIND_AFTER: Duration = Duration::from_millis(300);
const REMIND_INTERVAL: Duration = Duration::from_secs(1);

/// Sends requests to the publishers that [serve](crate::Publisher::serve) them. It is no publisher, and nobody notices its death.
///
/// ```no_run
/// use lineside::{Answer, Caller, Config};
///
/// let caller = Caller::open(&Config::load()?)?;
/// match caller.request("route.north", b"R17", std::time::Duration::from_secs(2))? {
///     Answer::Reply(reply) => println!("{}", reply.payload.escape_ascii()),
///     Answer::NotDelivered(why) => println!("nothing was done: {why}"),
///     Answer::Unknown => println!("look at the route before you try again"),
/// }
/// # Ok::<(), lineside::Error>(())
/// ```
///
/// Threads may share it. Keep it open, since a new one listens for a quarter of a second before it chooses a server.
/// Dropping it is the same as [`close`](Self::close).
pub struct Caller {
    endpoint: Arc<Endpoint<Calling>>,
    thread: Mutex<Option<JoinHandle<()>>>,
}

pub(super) struct Calling {
    core: request::Caller,
    mailboxes: HashMap<CallId, Arc<Mailbox>>,
    resolver: Option<Resolver>,
    list: Option<ListFile>,
    group: Group,
    wakes_for_offers: bool,
    reminded_at: Instant,
    /// When its close was asked for, or never.
    closed_at: Instant,
}

impl Calling {
    /// Offers wake its thread only while a call lacks a server.
    fn misjudges_offers(&self) -> bool {
        self.wakes_for_offers != self.core.searching_since().is_some()
    }

    pub(super) fn cancel(&mut self, now: Instant, id: CallId) {
        self.core.cancel(now, id);
        self.mailboxes.remove(&id);
    }
}

impl Machine for Calling {
    const HAS_CLOSED: &str = "the caller";

    fn handle_datagram(&mut self, now: Instant, arrival: Arrival, bytes: &[u8]) {
        self.core.handle_datagram(now, arrival, bytes);
    }

    fn prepare(&mut self, _: Instant, link: &mut Link) {
        if self.misjudges_offers() {
            self.wakes_for_offers ^= true;
            link.transport.wake_for_groups(self.wakes_for_offers);
        }
    }

    fn poll_transmit(&mut self, now: Instant, buffer: &mut [u8]) -> Option<Transmit> {
        self.core.poll_transmit(now, buffer)
    }

    fn next_deadline(&self) -> Instant {
        let ends_at = if self.mailboxes.is_empty() { self.closed_at } else { Instant::NEVER };
        if self.misjudges_offers() { Instant::default() } else { self.core.next_deadline().min(ends_at) }
    }

    fn is_busy(&self) -> bool {
        false
    }

    fn tend(&mut self, now: Instant, link: &mut Link) -> bool {
        if let Some(peers) = self.resolver.as_ref().and_then(|it| it.take_news(*link.transport.local_address().ip())) {
            self.core.set_peers(peers.into_iter().flat_map(|it| it.addresses).collect());
        }
        if let Some(rights) = self.list.as_mut().and_then(|it| it.follow(now)) {
            self.core.set_rights(now, rights);
        }
        if now - self.reminded_at >= REMIND_INTERVAL
            && self.core.searching_since().is_some_and(|since| now - since >= REMIND_AFTER)
        {
            self.reminded_at = now;
            _ = link.change_soon(Membership::Remind(self.group, None));
        }
        let is_over = self.closed_at != Instant::NEVER && self.mailboxes.is_empty();
        if is_over {
            self.core.close(now);
        }
        !is_over
    }

    fn notify(&mut self, wakers: &mut Vec<Waker>) {
        while let Some((id, answer)) = self.core.poll_answer() {
            if let Some(mailbox) = self.mailboxes.remove(&id) {
                wakers.extend(mailbox.fill(answer));
            }
        }
    }

    fn stop(&mut self, wakers: &mut Vec<Waker>) {
        wakers.extend(self.mailboxes.drain().filter_map(|(_, mailbox)| mailbox.fill(Answer::Unknown)));
    }
}

impl Caller {
    /// Begins to listen for servers. It uses a subscriber's settings, `peers` and `publishers_file` among them.
    pub fn open(config: &Config) -> Result<Self> {
        let (mut link, settings) = Link::new(config, Role::Subscriber, transport::open_for_subscriber(config)?)?;
        let group = request::offers_group(&settings);
        match link.transport.join(group) {
            Err(_) if !config.peers.is_empty() => {}
            outcome => outcome.doing("join the group of servers' offers")?,
        }
        link.transport.settle();
        let now = clock::now();
        let mut core = request::Caller::new(&settings, clock::seed()?, now);
        let list = config.publishers_file.as_deref().map(|path| ListFile::open(now, path)).transpose()?;
        let list = list.map(|(list, rights)| {
            core.set_rights(now, rights);
            list
        });
        let calling = Calling {
            core,
            mailboxes: HashMap::new(),
            resolver: Resolver::start(config)?,
            list,
            group,
            wakes_for_offers: true,
            reminded_at: now,
            closed_at: Instant::NEVER,
        };
        let (endpoint, thread) = Endpoint::start("lineside-call", calling, link, || |_: &mut Calling| {})?;
        Ok(Self { endpoint, thread: Mutex::new(Some(thread)) })
    }

    /// Sends a request of up to [`MAX_REQUEST_BYTES`](crate::MAX_REQUEST_BYTES), and waits for what comes of it.
    ///
    /// The request is handed to an application at most once, and not after `timeout`. If this fails, nothing was sent.
    pub fn request(&self, topic: &str, payload: &[u8], timeout: Duration) -> Result<Answer> {
        self.start(topic, payload, timeout).map(Call::wait)
    }

    /// The same, but it returns at once. Requests that are under way together may be handed over in any order, and those
    /// beyond [`MAX_CALLS`](crate::MAX_CALLS) are refused as [busy](crate::Reason::Busy).
    pub fn start(&self, topic: &str, payload: &[u8], timeout: Duration) -> Result<Call> {
        let (deadline, mailbox) = (clock::now() + timeout, Arc::<Mailbox>::default());
        let id = self.endpoint.call(|calling, now| -> Result<CallId> {
            if calling.closed_at <= now {
                return Err(closed::<Calling>());
            }
            let id = calling.core.call(now, topic, payload, deadline)?;
            calling.mailboxes.insert(id, mailbox.clone());
            Ok(id)
        })??;
        Ok(Call { endpoint: self.endpoint.clone(), id, mailbox })
    }

    /// Takes no more requests, and returns at once. Those that are under way still get their answers.
    pub fn close(&self) {
        let is_idle = self.endpoint.call(|calling, now| {
            calling.closed_at = calling.closed_at.min(now);
            calling.mailboxes.is_empty()
        });
        // Its last turn tells servers that they can drop their replies, which a process that exits next must not cut off.
        if is_idle.is_ok_and(|it| it) {
            self.endpoint.join(self.thread.lock().take());
        }
    }

    /// What its sockets have done so far.
    pub fn socket_counters(&self) -> SocketCounters {
        self.endpoint.socket_counters()
    }
}

impl Drop for Caller {
    fn drop(&mut self) {
        self.close();
        if !self.endpoint.birthplace.is_here() {
            self.endpoint.join(self.thread.get_mut().take());
        }
    }
}

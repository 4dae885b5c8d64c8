//! The protocol with its sockets. Whichever thread holds it takes the turns.

use std::io::{self, ErrorKind};
use std::net::SocketAddrV4;
use std::os::fd::{AsFd, BorrowedFd};
use std::time::Duration;

use lineside_proto::lans::Role;
use lineside_proto::{self as proto, Instant, Membership, PathNotices, Place, Purpose, Read, Received, Sockets};

use super::allowance::Allowance;
use super::precedence::Precedence;
use super::spool::{Handler, Spool};
use crate::config::DEFAULT_HELD_BYTES;
use crate::counter_page::{CounterPage, Owner};
use crate::error::Doing;
use crate::link::{Link, TEND_INTERVAL};
use crate::load::Load;
use crate::peers::Resolver;
use crate::publishers_file::PublishersFile;
use crate::sys::HeldSignals;
use crate::transport::{BATCH, Transport};
use crate::{Config, Error, Result, SocketCounters, clock, log};

/// While an application keeps coming back for events that wait, the sockets are read this often, for at most this long.
const READ_EVERY: Duration = Duration::from_micros(250);
const READ_FOR: Duration = Duration::from_millis(1);

/// An application takes an empty batch to mean that nothing is waiting. So a poll that has no event yet reads on after
/// its timeout, but only so many times, since a flood need never end.
pub(crate) const MOST_LATE_READS: usize = 64;

pub(crate) struct Engine {
    pub(crate) protocol: proto::Subscriber,
    link: Link,
    spool: Spool,
    /// The setting, or its present share.
    pub(crate) held_bytes: usize,
    /// Unless `held_bytes` is set.
    allowance: Option<Allowance>,
    /// How many events of the present loan have been consumed.
    consumed: usize,
    /// What went wrong on the standby thread, for the next poll to tell.
    pub(super) failure: Option<Error>,
    read_at: Instant,
    /// When the oldest datagram of the last read had come.
    first_came_at: Instant,
    /// Whether the last read emptied the sockets.
    is_drained: bool,
    precedence: Precedence,
    /// The last turn left the application to catch up, and only spooled what came.
    gives_way: bool,
    /// The last turn sent a NAK.
    has_asked: bool,
    hears_other_format: bool,
    path_notices: PathNotices,
    bus: String,
    desk_name: Option<String>,
    page: CounterPage,
    load: Load,
    resolver: Option<Resolver>,
    publishers_file: Option<PublishersFile>,
}

/// What a wait on the sockets needs to know of its thread.
pub(crate) trait Waiter {
    /// It is about to block for up to so long.
    fn before_wait(&mut self, now: Instant, timeout: Duration);
    fn after_wait(&mut self, waited: Duration);
}

impl Engine {
    pub(super) fn new(config: &Config, transport: Box<dyn Transport>) -> Result<Self> {
        let (mut link, mut settings) = Link::new(config, Role::Subscriber, transport)?;
        let allowance = (settings.held_bytes == DEFAULT_HELD_BYTES).then(Allowance::new);
        settings.held_bytes = allowance.as_ref().map_or(settings.held_bytes, Allowance::bytes);
        let held_bytes = settings.held_bytes;
        let mut protocol = proto::Subscriber::new(settings, clock::seed()?, clock::now())?;
        protocol.set_publisher_ports(config.publisher_ports().iter());
        protocol.set_sources(&config.sources);
        let open = |path| PublishersFile::open(clock::now(), path, &mut protocol);
        let publishers_file = config.publishers_file.as_deref().map(open).transpose()?;
        // Later joins are retried, but without the control group or peers there is no bus.
        let resolver = Resolver::start(config)?;
        while let Some(Membership::Join(group)) = protocol.poll_membership() {
            let outcome = link.transport.join(group).or_else(|error| resolver.as_ref().map(drop).ok_or(error));
            outcome.doing("join the bus's control group")?;
        }
        link.transport.settle();
        let counters = protocol.counters().entries().chain(link.counters().entries());
        let page = CounterPage::new(&config.bus, Owner::Desk(config.desk_name.as_deref()), link.identity(), counters);
        let now = clock::now();
        let load = Load::new(now, link.counters().receive_buffer_bytes);
        Ok(Self {
            protocol,
            link,
            spool: Spool::new(config.max_datagram),
            held_bytes,
            allowance,
            consumed: 0,
            failure: None,
            read_at: now,
            first_came_at: now,
            is_drained: true,
            precedence: Precedence::default(),
            gives_way: false,
            has_asked: false,
            hears_other_format: false,
            path_notices: PathNotices::new([0, 1].map(|lan| config.interfaces.get(lan).map_or("", String::as_str))),
            bus: config.bus.clone(),
            desk_name: config.desk_name.clone(),
            page,
            load,
            resolver,
            publishers_file,
        })
    }

    pub(super) fn sockets(&self) -> BorrowedFd<'_> {
        self.link.transport.as_fd()
    }

    pub(super) fn socket_counters(&self) -> SocketCounters {
        self.link.counters()
    }

    /// The application has read so many events of the present loan.
    pub(super) fn note_taken(&mut self, taken: usize) {
        self.protocol.consume_lent(taken.saturating_sub(self.consumed));
        self.consumed = self.consumed.max(taken);
    }

    pub(super) fn end_loan(&mut self, now: Instant, loan: &mut proto::Loan, unread_notices: usize) {
        self.protocol.end_loan(now, loan, unread_notices);
        self.consumed = 0;
    }

    /// How many events wait.
    pub(crate) fn waiting(&self) -> usize {
        self.protocol.events(Instant::default()).len()
    }

    pub(crate) fn is_drained(&self) -> bool {
        self.is_drained
    }

    pub(crate) fn next_turn(&self, now: Instant) -> Instant {
        let next_read = match self.protocol.has_room() {
            true if self.spool.is_empty() => self.link.lans.next_deadline(),
            true => now,
            false => Instant::NEVER,
        };
        // On a crowded machine, requests wait for the end of a nap too.
        let timers_at =
            self.protocol.next_turn().max(self.load.yields_until().min(self.protocol.freshness_holds_until()));
        let turn_at = timers_at.min(next_read).min(now + TEND_INTERVAL);
        if self.gives_way && self.waiting() > 0 { turn_at.max(self.read_at + READ_EVERY) } else { turn_at }
    }

    /// The end of a nap that is for the sake of other processes, or else a time long past.
    pub(super) fn yields_until(&self) -> Instant {
        self.load.yields_until()
    }

    /// How long to let datagrams gather.
    pub(super) fn nap(&self, now: Instant) -> Duration {
        if self.gives_way { READ_EVERY } else { self.load.nap(now) }
    }

    /// Takes turns until an event waits, the time is up or a signal comes, and returns the time. If events wait already, it
    /// only keeps the sockets from filling.
    pub(crate) fn work(&mut self, start: Instant, timeout: Duration, waiter: &mut impl Waiter) -> Result<Instant> {
        let mut now = start;
        if self.waiting() > 0 || !self.protocol.has_room() {
            let mut is_due = now - self.read_at >= READ_EVERY;
            while is_due {
                now = self.take_turn(now, now)?;
                is_due = !self.is_drained && !self.gives_way && now - start < READ_FOR && self.protocol.has_room();
            }
            self.protocol.check_freshness(now);
            self.update_page(now);
            // The notices that waited may have been about events that have been taken since.
            if self.waiting() > 0 || !self.protocol.has_room() {
                return Ok(now);
            }
        }
        let (signals, mut late_reads) = (HeldSignals::for_wait(timeout), 0);
        loop {
            let patience = timeout.saturating_sub(now - start).min(self.next_turn(now) - now);
            let nap = self.load.nap(now).min(patience);
            waiter.before_wait(now, patience);
            // A wait on sockets that are always readable lets no signal in, so all but the first follow a look for one.
            let napped = if now > start || !nap.is_zero() { self.take_nap(nap, &signals) } else { Ok(()) };
            let outcome = napped.and_then(|()| self.link.transport.wait(patience - nap));
            let woke_at = clock::now();
            waiter.after_wait(woke_at - now);
            match outcome {
                Err(error) if error.kind() == ErrorKind::Interrupted => {
                    self.protocol.check_freshness(woke_at);
                    return Ok(woke_at);
                }
                outcome => outcome.doing("wait for datagrams")?,
            }
            let wait = now + nap..now + patience;
            now = self.take_turn(woke_at, woke_at.min(wait.end))?;
            if !patience.is_zero() {
                self.load.note_wake_up(woke_at - self.first_came_at.clamp(wait.start, wait.end));
            }
            self.update_page(now);
            late_reads += usize::from(now - start >= timeout);
            if self.waiting() > 0 || (late_reads > 0 && self.is_drained) || late_reads == MOST_LATE_READS {
                return Ok(now);
            }
        }
    }

    /// A repair comes sooner than a nap would end, and messages are waiting for it. So it ends the nap, unless that is for
    /// the sake of other processes.
    fn take_nap(&mut self, nap: Duration, signals: &HeldSignals) -> io::Result<()> {
        let awaits_repair = self.has_asked && !nap.is_zero() && !self.load.is_crowded() && !signals.have_come();
        if awaits_repair && self.link.transport.wait_for_unicast(nap)? {
            return Ok(());
        }
        if signals.come_within(nap) { Err(ErrorKind::Interrupted.into()) } else { Ok(()) }
    }

    pub(super) fn left_out_peers(&self) -> Vec<String> {
        self.protocol.unanswered_peers().map(str::to_owned).collect()
    }

    pub(super) fn host(&self) -> std::net::Ipv4Addr {
        *self.link.transport.local_address().ip()
    }

    /// The sockets were last looked at no earlier than `looked_at`. Returns the time.
    pub(super) fn take_turn(&mut self, began_at: Instant, looked_at: Instant) -> Result<Instant> {
        if let Some(peers) = self.resolver.as_ref().and_then(|it| it.take_news(self.host())) {
            self.protocol.list_peers(peers);
        }
        if let Some(allowance) = &mut self.allowance {
            allowance.note_held(self.protocol.held_bytes() + self.spool.bytes());
            self.held_bytes = allowance.bytes();
        }
        let spare_bytes = self.held_bytes.saturating_sub(self.protocol.held_bytes());
        let spare_bytes = if self.protocol.should_read_ahead() { spare_bytes } else { 0 };
        self.protocol.set_held_bytes(self.spool.share(self.held_bytes, spare_bytes));
        let is_behind = !self.is_drained || self.protocol.has_deferred_deliveries();
        // With nowhere to put datagrams, it may leave them in its sockets only if it is sent no more than it asks for.
        self.gives_way =
            self.precedence.is_applications(began_at, self.protocol.events_taken(), self.waiting(), is_behind)
                && (self.spool.has_room(began_at) || !self.protocol.should_read_ahead());
        let mut turn = Turn::new(&mut self.link, &mut self.spool, began_at, looked_at);
        turn.gives_way = self.gives_way;
        self.protocol.take_turn(&mut turn).doing("receive")?;
        (self.first_came_at, self.has_asked) = (turn.first_came_at, turn.has_asked);
        self.load.note_followers(turn.followers);
        let (now, received) = turn.finish();
        (self.read_at, self.is_drained) = (now, received < BATCH);
        self.precedence.end_turn(now, self.protocol.events_taken());
        self.load.note_round(self.protocol.usual_round());
        self.load.note_read(now, received, self.protocol.is_hurried());
        self.protocol.note_naps(self.load.is_crowded());
        self.load.allow_nap(now, received, self.protocol.idle_nap(now));
        self.log_other_format();
        self.publishers_file.iter_mut().for_each(|file| file.follow(now, &mut self.protocol));
        if self.protocol.has_room() && self.link.supervise(now) {
            self.protocol.note_paths(&mut self.link.lans, &mut self.path_notices);
        }
        if self.link.tend(now) {
            self.protocol.note_own_move(now);
            let counters = self.protocol.reported_counters().entries().chain(self.link.counters().entries());
            let disk = self.disk_health();
            self.page =
                CounterPage::new(&self.bus, Owner::Desk(self.desk_name.as_deref()), self.link.identity(), counters);
            self.page.disk = disk;
        }
        Ok(now)
    }

    /// An application may pass over the notice.
    fn log_other_format(&mut self) {
        let other = self.protocol.other_formats().next();
        let was_heard = std::mem::replace(&mut self.hears_other_format, other.is_some());
        if let Some(proto::OtherFormat { name, format, .. }) = other.filter(|_| !was_heard) {
            log::warn(format!(
                "`{name}` speaks wire format {format}, so nothing of it is delivered; finish the upgrade"
            ));
        }
    }

    pub(super) fn disk_health(&self) -> std::sync::Arc<crate::disk_health::DiskHealth> {
        self.page.disk.clone()
    }

    pub(super) fn keys_in_use(&self) -> Option<crate::envelope::KeysInUse> {
        self.link.keys_in_use()
    }

    /// Only the application's own calls do this, so the page's age shows for how long it has been away.
    pub(super) fn update_page(&mut self, now: Instant) {
        self.page.update(now, || self.protocol.reported_counters().entries().chain(self.link.counters().entries()));
    }

    /// Makes the changes that the protocol asks for, outside a turn.
    pub(super) fn update_memberships(&mut self, now: Instant) {
        let mut turn = Turn::new(&mut self.link, &mut self.spool, now, now);
        std::iter::from_fn(|| self.protocol.poll_membership()).for_each(|change| turn.change(change));
        turn.finish();
    }

    pub(super) fn say_farewell(&mut self) {
        while self.link.queue(|slot| self.protocol.poll_farewell(slot)).is_some() {
            self.link.send();
        }
    }
}

/// The link, as the protocol sees it during one turn.
struct Turn<'a> {
    link: &'a mut Link,
    spool: &'a mut Spool,
    now: Instant,
    looked_at: Instant,
    gives_way: bool,
    received: usize,
    /// How many of those came in a train behind another.
    followers: usize,
    first_came_at: Instant,
    has_asked: bool,
    has_changed_groups: bool,
    failure: Option<io::Error>,
}

impl<'a> Turn<'a> {
    fn new(link: &'a mut Link, spool: &'a mut Spool, now: Instant, looked_at: Instant) -> Self {
        Self {
            link,
            spool,
            now,
            looked_at,
            gives_way: false,
            received: 0,
            followers: 0,
            first_came_at: Instant::NEVER,
            has_asked: false,
            has_changed_groups: false,
            failure: None,
        }
    }

    /// Returns the time, and how many datagrams were read.
    fn finish(self) -> (Instant, usize) {
        // Joins go first, since a request may be answered on the group just joined.
        if self.has_changed_groups {
            self.link.transport.settle();
        }
        self.link.send();
        if let Some(error) = self.failure {
            // Heartbeats still show what is missing, so a group that is not heard costs time, never messages.
            log::warn(format!("cannot change multicast groups: {error}; check the interface and open files"));
        }
        (self.now, self.received)
    }
}

/// The protocol, and what a turn notes of the datagrams that it is handed.
struct Intake<'a> {
    protocol: &'a mut proto::Subscriber,
    first_came_at: &'a mut Instant,
    followers: &'a mut usize,
}

impl Handler for Intake<'_> {
    #[inline]
    fn handle(&mut self, read: &Read<'_>, from: SocketAddrV4, bytes: &[u8]) -> bool {
        *self.first_came_at = (*self.first_came_at).min(read.at - read.waited);
        *self.followers += usize::from(read.place == Place::Follower);
        self.protocol.handle_read_datagram(read, from, bytes);
        self.protocol.has_room()
    }

    #[inline]
    fn handle_out_of_turn(&mut self, read: &Read<'_>, from: SocketAddrV4, bytes: &[u8]) -> bool {
        self.protocol.handle_out_of_turn(read, from, bytes)
    }
}

impl Sockets for Turn<'_> {
    type Error = io::Error;

    fn now(&self) -> Instant {
        self.now
    }

    fn receive(&mut self, protocol: &mut proto::Subscriber) -> io::Result<Received> {
        let (under_other_keys, overflow_drops) = (self.link.under_other_keys(), self.link.transport.overflow_drops());
        let intake = &mut Intake { protocol, first_came_at: &mut self.first_came_at, followers: &mut self.followers };
        self.received = match self.gives_way {
            true => self.spool.read_ahead(self.link, intake).map(|_| BATCH)?,
            false => self.spool.receive(self.link, intake)?,
        };
        if self.link.under_other_keys() > under_other_keys {
            protocol.note_other_key();
        }
        self.now = clock::now();
        protocol.note_addresses(self.now, &self.link.lans);
        let overflowed = self.link.transport.overflow_drops() - overflow_drops;
        Ok(Received { drained_at: (self.received < BATCH).then_some(self.looked_at), overflowed })
    }

    fn transmit(&mut self, protocol: &mut proto::Subscriber) -> bool {
        if self.link.is_full() {
            self.link.send();
        }
        let purpose = self.link.queue(|slot| protocol.poll_transmit(self.now, slot));
        self.has_asked |= purpose == Some(Purpose::Nak);
        purpose.is_some()
    }

    fn change(&mut self, membership: Membership) {
        self.has_changed_groups |= !matches!(membership, Membership::Remind(..));
        self.failure = self.failure.take().or(self.link.change_soon(membership).err());
    }

    fn gives_way(&self) -> bool {
        self.gives_way
    }

    fn shares_memberships(&self) -> bool {
        true
    }
}

#[cfg(test)]
mod tests {
    use lineside_testnet::{Namespace, PATIENCE};

    use super::*;

    #[test]
    fn unicast_ends_a_nap_only_after_a_nak() {
        Namespace::new().unwrap().run(|| {
            let config = Config { interface: Some("lo".into()), ..Config::default() };
            let mut engine = Engine::new(&config, crate::transport::open_for_subscriber(&config).unwrap()).unwrap();
            let publisher = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
            publisher.send_to(b"repair", engine.link.transport.local_address()).unwrap();
            let mut is_cut_short = |has_asked, nap| {
                engine.has_asked = has_asked;
                let began_at = clock::now();
                engine.take_nap(nap, &HeldSignals::for_wait(nap)).unwrap();
                clock::now() - began_at < nap
            };
            assert_eq!([is_cut_short(false, Duration::from_millis(20)), is_cut_short(true, PATIENCE)], [false, true]);
        });
    }
}

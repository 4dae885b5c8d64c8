//! The application's end of a subscriber.
//!
//! The `engine` is the protocol with its sockets. The application runs it while it polls, and the `standby` thread while it
//! does not. A `batch` borrows nothing from it, and the `descriptor` serves a foreign event loop.

mod allowance;
mod batch;
mod descriptor;
mod engine;
mod precedence;
mod spool;
mod standby;

use std::os::fd::{AsFd, AsRawFd, BorrowedFd, RawFd};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use lineside_proto::{self as proto, Freshness, Instant, Loan, SubscriberCounters, SubscriptionId};

pub(crate) use self::allowance::Allowance;
pub use self::batch::Batch;
pub(crate) use self::batch::LONGEST_BATCH;
use self::batch::{Progress, short_batch};
pub use self::descriptor::Readiness;
pub(crate) use self::engine::{Engine, MOST_LATE_READS};
pub(crate) use self::standby::Attendance;
use self::standby::Standby;
use crate::audit::Audit;
use crate::transport::{self, Transport};
use crate::{Config, Result, SocketCounters, clock};

/// Receives one ordered sequence of messages and notices.
///
/// While the application polls, its own thread does all the work. Once it has been away for a millisecond or two, a
/// thread of the library's reads on, so a slow or sleeping application costs only its own memory. Events wait for it for a
/// window, within [`Config::held_bytes`], and after that become loss notices.
///
/// For a foreign event loop, wait until the descriptor from [`AsFd`] is readable, and then poll with a timeout of zero. If
/// the loop is edge-triggered, as tokio's `AsyncFd` is, poll until a batch is empty.
///
/// In the child of a fork its calls fail with [`Error::Forked`](crate::Error::Forked).
pub struct Subscriber {
    standby: Standby,
    loan: Loan,
    progress: Progress,
    has_had_max_age: bool,
    counters: SubscriberCounters,
    audit: Option<Audit>,
}

impl Subscriber {
    /// For bindings: so many events are lent at a time to a program that takes them singly. What is lent cannot expire.
    #[doc(hidden)]
    pub const PART: usize = 256;

    /// For bindings: how long a batch may be read for.
    #[doc(hidden)]
    pub const LONGEST_BATCH: Duration = LONGEST_BATCH;

    /// Joins the bus.
    pub fn open(config: &Config) -> Result<Self> {
        Self::with_transport(config, transport::open_for_subscriber(config)?)
    }

    /// Joins a bus that runs over something other than the kernel's multicast.
    pub fn with_transport(config: &Config, transport: impl Into<Box<dyn Transport>>) -> Result<Self> {
        let subscriber = Self::unaudited(config, transport)?;
        Ok(Self { audit: Audit::open(config, "subscriber", &subscriber)?, ..subscriber })
    }

    /// For a layer that hands over events of its own.
    pub(crate) fn unaudited(config: &Config, transport: impl Into<Box<dyn Transport>>) -> Result<Self> {
        let standby = Standby::start(Engine::new(config, transport.into())?)?;
        Ok(Self {
            standby,
            loan: Loan::default(),
            progress: Progress::default(),
            has_had_max_age: false,
            counters: SubscriberCounters::default(),
            audit: None,
        })
    }

    /// Asks for everything published from now on, by any publisher, on the topics that match `pattern`.
    /// In a pattern, `*` stands for one token and a final `>` for one or more.
    pub fn subscribe(&mut self, pattern: &str) -> Result<SubscriptionId> {
        self.subscribe_from(pattern, Duration::ZERO)
    }

    /// Like [`subscribe`](Self::subscribe), but starts `rewind` ago. What has left the publishers' windows is named in notices.
    /// If a stream has already delivered later messages, the earlier ones are named in a notice instead, as
    /// [overtaken](crate::Cause::Overtaken).
    pub fn subscribe_from(&mut self, pattern: &str, rewind: Duration) -> Result<SubscriptionId> {
        let id = self.change(|now, protocol| protocol.subscribe(now, pattern, rewind))??;
        self.audit.iter_mut().for_each(|it| it.note_subscription(id, pattern, rewind));
        Ok(id)
    }

    /// Like [`subscribe`](Self::subscribe), for an application that wants the present rather than the past. No message is
    /// older than `max_age`, which is at least 10 ms. What cannot come within it is named in a notice, as
    /// [too old](crate::Cause::TooOld), and is not fetched. Of the subscriptions that select a topic, the most patient counts.
    pub fn subscribe_within(&mut self, pattern: &str, max_age: Duration) -> Result<SubscriptionId> {
        self.has_had_max_age = true;
        let id = self.change(|now, protocol| protocol.subscribe_within(now, pattern, max_age))??;
        self.audit.iter_mut().for_each(|it| it.note_subscription(id, pattern, Duration::ZERO));
        Ok(id)
    }

    /// Ends a subscription, and says whether it existed.
    ///
    /// Delivery stops here. A topic that was behind gets one open notice, with the cause
    /// [`Unsubscribed`](crate::Cause::Unsubscribed), for what was still to come.
    pub fn unsubscribe(&mut self, id: SubscriptionId) -> Result<bool> {
        self.progress.room = 0;
        self.audit.iter_mut().for_each(|it| it.note_unsubscription(id));
        self.change(|now, protocol| {
            protocol.shorten_loan(0);
            protocol.unsubscribe(now, id)
        })
    }

    /// For bindings, in which it may be called in the middle of a batch: the same, but the [`rest`](Self::rest) still comes.
    #[doc(hidden)]
    pub fn unsubscribe_after_batch(&mut self, id: SubscriptionId) -> Result<bool> {
        self.audit.iter_mut().for_each(|it| it.note_unsubscription(id));
        self.change(|now, protocol| protocol.unsubscribe(now, id))
    }

    /// Returns all the events that wait, or waits up to `timeout` for the first. The batch is empty if the time ran out,
    /// or if a signal arrived.
    pub fn poll(&mut self, timeout: Duration) -> Result<Batch<'_>> {
        self.poll_at_most(usize::MAX, timeout)
    }

    /// Like [`poll`](Self::poll), but leaves any events beyond `limit` for the next call.
    pub fn poll_at_most(&mut self, limit: usize, timeout: Duration) -> Result<Batch<'_>> {
        let Self { standby, loan, progress, counters, audit, .. } = self;
        standby.attend(|engine, attendance| {
            let now = clock::now();
            let pause = progress.cut_at.map_or(Duration::ZERO, |at| now - at);
            attendance.taken().store(0, Relaxed);
            engine.end_loan(now, loan, std::mem::take(progress).unread_notices);
            let now = engine.work(now, timeout, attendance)?;
            engine.protocol.lend(now, limit, loan);
            counters.clone_from(engine.protocol.counters());
            // The application may leave any of them unread.
            attendance.wake_at(if engine.waiting() > 0 { Instant::default() } else { engine.next_turn(now) });
            *progress = Progress {
                room: limit,
                notices: engine.protocol.notices(),
                own_notices: engine.protocol.notices(),
                holds_until: engine.protocol.freshness_holds_until(),
                lasts: match engine.protocol.needs_short_loans() {
                    true => short_batch(engine.protocol.behind_after(), pause),
                    false => LONGEST_BATCH,
                },
                behind_after: engine.protocol.behind_after(),
                ..Progress::default()
            };
            Ok(())
        })?;
        Ok(Batch { lent: loan.events(), shared: &standby.shared, progress, audit: audit.as_ref() })
    }

    /// For bindings, which hand over each event in a call of its own: what is left of the last poll's batch.
    #[doc(hidden)]
    #[inline]
    pub fn rest(&mut self) -> Batch<'_> {
        let Self { standby, loan, progress, has_had_max_age, audit, .. } = self;
        let goes_on = progress.unread_notices == 0 && standby.shared.is_here();
        if goes_on {
            loan.pass(progress.taken - std::mem::replace(&mut progress.passed, progress.taken));
        }
        let mut batch = Batch { lent: loan.events(), shared: &standby.shared, progress, audit: audit.as_ref() };
        if !goes_on || (*has_had_max_age && batch.has_spoilt()) {
            batch.progress.room = 0;
        }
        batch
    }

    /// For bindings: lets `take` have the rest, or if that gives it nothing, a new batch. It is `None` as a poll is empty.
    #[doc(hidden)]
    pub fn go_on<T>(
        &mut self,
        wanted: usize,
        mut timeout: Duration,
        mut take: impl FnMut(Batch<'_>) -> Option<T>,
    ) -> Result<Option<T>> {
        let mut taken = take(self.rest());
        while taken.is_none() {
            let (began_at, batch) = (clock::now(), self.poll_at_most(wanted.max(Self::PART), timeout)?);
            if batch.is_empty() {
                break;
            }
            // It may have had only a notice, which has been withdrawn since.
            taken = take(batch);
            timeout = timeout.saturating_sub(clock::now() - began_at);
        }
        Ok(taken)
    }

    /// For bindings: how many events wait.
    #[doc(hidden)]
    pub fn waiting(&self) -> usize {
        self.standby.shared.lock().map_or(0, |engine| engine.waiting())
    }

    /// For bindings in which other threads may call while one waits.
    #[doc(hidden)]
    pub fn readiness(&self) -> Result<Readiness> {
        let shared = &self.standby.shared;
        let engine = shared.lock()?;
        let now = clock::now();
        Ok(Readiness::new(&shared.descriptor, engine.nap(now).min(engine.next_turn(now) - now)))
    }

    /// How live the application's picture is of a topic, or of the worst that matches a pattern. It is `None` if no
    /// publisher is known to have such a topic, or none is subscribed to. The lag grows while events wait.
    pub fn freshness(&self, pattern: &str) -> Option<Freshness> {
        let mut engine = self.standby.shared.lock().ok()?;
        engine.protocol.refresh(clock::now());
        engine.protocol.freshness(clock::now(), pattern)
    }

    /// For a command that is stopping: looks for publishers that have just begun. They count as [`lag`](Self::lag) meanwhile.
    #[doc(hidden)]
    pub fn look_again(&mut self) {
        _ = self.change(|now, protocol| protocol.look_again(now));
    }

    /// For a command that is stopping: the age of the oldest message that may be owed, whether or not its topic is known.
    #[doc(hidden)]
    pub fn lag(&self) -> Option<Duration> {
        self.lag_expecting(&[])
    }

    /// The same, without the publishers that have nothing but state and are not among the `expected`, if there are any.
    #[doc(hidden)]
    pub fn lag_expecting(&self, expected: &[String]) -> Option<Duration> {
        // A publisher may have begun since the last read.
        self.look(|now, protocol| protocol.lag_expecting(now, expected).unwrap_or(now - protocol.read_until()))
    }

    /// For a command that must tell a quiet bus from a cut.
    #[doc(hidden)]
    pub fn cuts(&self) -> proto::Cuts {
        self.look(|_, protocol| protocol.cuts()).unwrap_or_default()
    }

    /// For a command that is stopping: whether a rewind reaches a time in which no known publisher was running.
    #[doc(hidden)]
    pub fn has_short_rewind(&self) -> bool {
        self.look(|now, protocol| protocol.has_short_rewind(now)).unwrap_or_default()
    }

    /// For a recorder: whether an epoch that it follows is a member of a feed.
    #[doc(hidden)]
    pub fn is_member(&self, epoch: proto::Epoch) -> bool {
        self.look(|_, protocol| protocol.is_member(epoch)).unwrap_or_default()
    }

    /// For a command: the address at which it is on the bus.
    #[doc(hidden)]
    pub fn host(&self) -> Option<std::net::Ipv4Addr> {
        self.standby.shared.lock().ok().map(|engine| engine.host())
    }

    /// What the protocol had done by the last poll.
    pub fn counters(&self) -> &SubscriberCounters {
        &self.counters
    }

    /// What the sockets have done so far.
    pub fn socket_counters(&self) -> SocketCounters {
        self.standby.shared.lock().map(|engine| engine.socket_counters()).unwrap_or_default()
    }

    /// The memory that the protocol holds, with the events that wait.
    pub fn memory_bytes(&self) -> usize {
        self.look(|_, protocol| protocol.memory_bytes()).unwrap_or_default()
    }

    /// For a command that must answer for the whole bus: the names in `peers` that have had no address so far, unless
    /// multicast makes up for them.
    #[doc(hidden)]
    pub fn left_out_peers(&self) -> Vec<String> {
        self.standby.shared.lock().map(|engine| engine.left_out_peers()).unwrap_or_default()
    }

    /// For a recorder that is meant to run for good, so that an alarm can notice its end.
    #[doc(hidden)]
    pub fn note_archiving(&mut self) -> Result<()> {
        self.change(|_, protocol| protocol.counters_mut().archiving = 1)
    }

    /// For another thread: gives about when the application last left a poll, or a time to come while it is in one.
    pub(crate) fn last_poll(&self) -> impl Fn() -> Instant + Send + use<> {
        let shared = std::sync::Arc::downgrade(&self.standby.shared);
        move || shared.upgrade().map_or(Instant::default(), |it| it.last_poll())
    }

    /// For its audit log.
    pub(crate) fn disk_health(&self) -> Result<std::sync::Arc<crate::disk_health::DiskHealth>> {
        Ok(self.standby.shared.lock()?.disk_health())
    }

    /// Absent on a bus with no key.
    pub(crate) fn keys_in_use(&self) -> Result<Option<crate::envelope::KeysInUse>> {
        Ok(self.standby.shared.lock()?.keys_in_use())
    }

    /// For a recorder, too. It is `None` in the child of a fork.
    #[doc(hidden)]
    pub fn look<T>(&self, look: impl FnOnce(Instant, &proto::Subscriber) -> T) -> Option<T> {
        self.standby.shared.lock().ok().map(|engine| look(clock::now(), &engine.protocol))
    }

    /// The setting `held_bytes`, or its present share of the process's memory.
    pub(crate) fn most_held_bytes(&self) -> usize {
        self.standby.shared.lock().map_or(0, |engine| engine.held_bytes)
    }

    /// For a layer that hands over events of its own.
    pub(crate) fn note_handover(
        &self,
        now: Instant,
        handover: proto::Handover,
        epochs: impl Iterator<Item = (proto::Epoch, proto::Reading)>,
    ) {
        if let Ok(mut engine) = self.standby.shared.lock() {
            engine.protocol.note_handover(now, handover, epochs);
        }
    }

    /// Changes its subscriptions.
    pub(crate) fn change<T>(&mut self, change: impl FnOnce(Instant, &mut proto::Subscriber) -> T) -> Result<T> {
        let mut engine = self.standby.shared.lock()?;
        let now = clock::now();
        let outcome = change(now, &mut engine.protocol);
        // A topic that it takes up may be behind already, by events in the rest of the batch.
        self.progress.holds_until = now;
        engine.update_memberships(now);
        drop(engine);
        self.standby.shared.descriptor.wake_by(now);
        self.standby.rouse();
        Ok(outcome)
    }

    /// For a watcher, which takes the events without a loan.
    pub(crate) fn attend<T>(&mut self, work: impl FnOnce(&mut Engine, &mut Attendance<'_>) -> Result<T>) -> Result<T> {
        self.standby.attend(|engine, attendance| {
            let outcome = work(engine, attendance);
            self.counters.clone_from(engine.protocol.counters());
            outcome
        })
    }
}

impl AsFd for Subscriber {
    fn as_fd(&self) -> BorrowedFd<'_> {
        let shared = &self.standby.shared;
        if shared.is_here() {
            shared.descriptor.watch();
        }
        shared.descriptor.as_fd()
    }
}

impl AsRawFd for Subscriber {
    fn as_raw_fd(&self) -> RawFd {
        self.as_fd().as_raw_fd()
    }
}

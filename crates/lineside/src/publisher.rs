//! A publisher and its background thread.
//!
//! There are two locks. The protocol's is held only to append a message or to build one datagram, never across a
//! send, so `publish` does not wait for the network. The link's is held by whichever thread is sending, and is
//! always taken first.

use std::os::fd::{AsFd, OwnedFd};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use lineside_proto::{self as proto, Epoch, Group, Instant, PublisherCounters, Purpose, Seq, TopicId};
use nix::sys::signal::{SigSet, SigmaskHow};

use crate::clock::{self, Alarm};
use crate::counter_page::CounterPage;
use crate::error::Doing;
use crate::link::{Link, TEND_INTERVAL};
use crate::transport::{Multicast, Transport};
use crate::{Config, Result, SocketCounters, sys};

/// How long a message waits for the background thread, in case more follow or the application flushes.
const HAND_OVER: Duration = Duration::from_micros(50);

/// Publishes messages, and keeps them repairable for the length of its window.
///
/// A background thread sends heartbeats and repairs whether or not the application calls. Threads may share a
/// publisher. Dropping it is the same as [`close`](Self::close).
pub struct Publisher {
    shared: Arc<Shared>,
    thread: Option<JoinHandle<()>>,
}

impl Publisher {
    /// Starts a new epoch of the publisher `name`, which no other live process on the bus should use.
    pub fn open(config: &Config, name: &str) -> Result<Self> {
        Self::with_transport(config, name, Multicast::open(config)?)
    }

    /// Like [`open`](Self::open), on a bus that runs over something other than the kernel's multicast.
    pub fn with_transport(config: &Config, name: &str, transport: impl Transport + 'static) -> Result<Self> {
        let arrivals = transport.as_fd().try_clone_to_owned().doing("watch the sockets")?;
        let (mut link, settings) = Link::new(config, Box::new(transport))?;
        link.transport.join(Group::CONTROL).doing("join the bus's control group")?;
        link.transport.settle();
        let now = clock::now();
        let protocol = proto::Publisher::new(settings, name, clock::seed()?, now)?;
        let counters = protocol.counters().entries().chain(link.counters().entries());
        let page = CounterPage::new(&config.bus, Some(name), link.transport.local_address(), counters);
        let alarm = Alarm::new()?;
        alarm.set(now);
        let shared =
            Arc::new(Shared { state: Mutex::new(State { protocol, alarm_at: now }), link: Mutex::new(link), alarm });
        let (theirs, name) = (Arc::clone(&shared), name.to_owned());
        let thread = spawn_without_signals(move || theirs.serve(&name, &arrivals, page)).doing("start a thread")?;
        Ok(Self { shared, thread: Some(thread) })
    }

    /// Declares a topic, as a stream of its own. Declaring it again returns the same id.
    pub fn declare(&self, topic: &str) -> Result<TopicId> {
        self.shared.change(|protocol, now| protocol.declare(now, topic))
    }

    /// Declares topics that form one stream, so that their messages keep their order against each other.
    pub fn declare_stream(&self, stream: &str, topics: &[&str]) -> Result<Vec<TopicId>> {
        self.shared.change(|protocol, now| protocol.declare_stream(now, stream, topics))
    }

    /// Copies a message into the window, and returns its number in its stream. It never waits for a subscriber or for
    /// the network. A refused message uses up no number.
    pub fn publish(&self, topic: TopicId, payload: &[u8]) -> Result<Seq> {
        self.shared.change(|protocol, now| protocol.publish(now, topic, payload))
    }

    /// Sends what has been published, from this thread, without waiting for fuller packets. It is never needed, but
    /// at the end of a burst it saves a little latency and a thread's wake-up.
    pub fn flush(&self) {
        let mut link = lock(&self.shared.link);
        lock(&self.shared.state).protocol.flush();
        // Catch-up is the background thread's job: a lagging subscriber must not lengthen this call.
        while self.shared.send_batch(&mut link) {}
        self.shared.set_alarm(&mut lock(&self.shared.state));
    }

    /// Ends every stream exactly, and waits for [`Config::close_linger`] to repair the last messages.
    pub fn close(self) {}

    /// This run's epoch.
    pub fn epoch(&self) -> Epoch {
        lock(&self.shared.state).protocol.epoch()
    }

    /// Whether another live process publishes under this name.
    pub fn has_twin(&self) -> bool {
        lock(&self.shared.state).protocol.has_twin()
    }

    /// What the protocol has done so far.
    pub fn counters(&self) -> PublisherCounters {
        lock(&self.shared.state).protocol.counters().clone()
    }

    /// What the sockets have done so far.
    pub fn socket_counters(&self) -> SocketCounters {
        lock(&self.shared.link).counters()
    }

    /// The memory that the protocol holds, most of it the window.
    pub fn memory_bytes(&self) -> usize {
        lock(&self.shared.state).protocol.memory_bytes()
    }
}

impl Drop for Publisher {
    fn drop(&mut self) {
        // After a panic, which has been reported already, there is nothing left to close.
        let Ok(mut state) = self.shared.state.lock() else { return };
        state.protocol.close(clock::now());
        self.shared.set_alarm(&mut state);
        drop(state);
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

struct Shared {
    state: Mutex<State>,
    link: Mutex<Link>,
    /// Wakes the background thread. Set only under the lock on `state`.
    alarm: Alarm,
}

struct State {
    protocol: proto::Publisher,
    /// When the alarm rings. While that is in the past, the background thread is on its way.
    alarm_at: Instant,
}

impl Shared {
    /// Makes a call of the application's, and sees that the background thread wakes in time for what follows.
    fn change<T>(&self, call: impl FnOnce(&mut proto::Publisher, Instant) -> Result<T, proto::Error>) -> Result<T> {
        let mut state = lock(&self.state);
        let now = clock::now();
        let outcome = call(&mut state.protocol, now)?;
        let soonest = now + HAND_OVER;
        if state.alarm_at > soonest {
            let due = state.protocol.next_deadline().max(soonest);
            if due < state.alarm_at {
                state.alarm_at = due;
                self.alarm.set(due);
            }
        }
        Ok(outcome)
    }

    /// The background thread.
    fn serve(&self, name: &str, arrivals: &OwnedFd, mut page: CounterPage) {
        let mut had_twin = false;
        loop {
            let ready = sys::wait_readable([arrivals.as_fd(), self.alarm.as_fd()], TEND_INTERVAL);
            let mut link = lock(&self.link);
            if ready.map_or(true, |[has_arrivals, _]| has_arrivals) {
                let handle = |_, from, bytes: &[u8]| {
                    let mut state = lock(&self.state);
                    state.protocol.handle_datagram(clock::now(), from, bytes);
                };
                if let Err(error) = link.receive(handle) {
                    tracing::warn!("cannot receive: {error}");
                }
            }
            self.send_batch(&mut link);
            let now = clock::now();
            link.tend(now);
            page.update(now, || {
                let sockets = link.counters().entries();
                lock(&self.state).protocol.counters().entries().chain(sockets)
            });
            drop(link);

            let mut state = lock(&self.state);
            if state.protocol.is_finished(clock::now()) {
                return;
            }
            self.set_alarm(&mut state);
            let has_twin = state.protocol.has_twin();
            drop(state);
            if has_twin && !had_twin {
                tracing::warn!("another live process publishes as `{name}`; give each publisher its own name");
            }
            had_twin = has_twin;
        }
    }

    /// Sends one batch, and says whether more live traffic may be waiting.
    fn send_batch(&self, link: &mut Link) -> bool {
        let next = |slot: &mut [u8]| lock(&self.state).protocol.poll_transmit(clock::now(), slot);
        let mut last = link.queue(next);
        while last.is_some() && !link.is_full() {
            last = link.queue(next);
        }
        link.send();
        last.is_some_and(|purpose| matches!(purpose, Purpose::Data | Purpose::Parity))
    }

    fn set_alarm(&self, state: &mut State) {
        let due = state.protocol.next_deadline();
        if due != state.alarm_at {
            state.alarm_at = due;
            self.alarm.set(due);
        }
    }
}

/// A panic under a lock is a broken invariant. Carrying on could break a promise, so it spreads to the next caller.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("the publisher failed earlier")
}

/// The application's signals are for the application's threads.
fn spawn_without_signals(run: impl FnOnce() + Send + 'static) -> std::io::Result<JoinHandle<()>> {
    let usual = SigSet::all().thread_swap_mask(SigmaskHow::SIG_SETMASK)?;
    let thread = thread::Builder::new().name("lineside-pub".to_owned()).spawn(run);
    usual.thread_set_mask()?;
    thread
}

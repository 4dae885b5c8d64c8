//! What a caller and a server have in common: a state machine, a link, and a thread that reads it and runs the timers.
//!
//! There are two locks, always taken in this order: the link's, held across system calls, and the machine's, held for a
//! moment. The application never waits for the first. It sends for itself if that is free, which saves a wake-up.

use std::os::fd::{AsFd, OwnedFd};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::Waker;
use std::thread::JoinHandle;
use std::time::Duration;

use lineside_proto::{Instant, Transmit};
use lineside_request::Arrival;

use crate::clock::{self, Alarm};
use crate::error::Doing;
use crate::link::Link;
use crate::sys::{self, Birthplace};
use crate::transport::BATCH;
use crate::{Error, Result, SocketCounters, log};

/// The link's housekeeping needs a turn this often.
const LONGEST_SLEEP: Duration = Duration::from_millis(100);

/// A state machine, and what connects it to the application.
pub(super) trait Machine: Send + 'static {
    /// What an error calls it.
    const HAS_CLOSED: &str;

    fn handle_datagram(&mut self, now: Instant, arrival: Arrival, bytes: &[u8]);
    /// Called before each batch is written.
    fn prepare(&mut self, now: Instant, link: &mut Link);
    fn poll_transmit(&mut self, now: Instant, buffer: &mut [u8]) -> Option<Transmit>;
    fn next_deadline(&self) -> Instant;
    /// Whether the application has more to do at once, so that the background thread had better send, in batches.
    fn is_busy(&self) -> bool;
    /// Called on each turn of the background thread, after reading. Says whether that thread goes on.
    fn tend(&mut self, now: Instant, link: &mut Link) -> bool;
    /// Called after anything that may have given it news for the application. The wakers are woken once the locks are free.
    fn notify(&mut self, wakers: &mut Vec<Waker>);
    /// The thread has ended, so nobody must be left waiting.
    fn stop(&mut self, wakers: &mut Vec<Waker>);
}

pub(super) struct Endpoint<M> {
    /// It goes when the thread ends, and frees the port, whatever handles the application still has.
    link: Mutex<Option<Link>>,
    state: Mutex<State<M>>,
    alarm: Alarm,
    pub(super) birthplace: Birthplace,
}

struct State<M> {
    machine: M,
    has_stopped: bool,
    /// When the alarm goes off.
    wakes_at: Instant,
}

impl<M: Machine> Endpoint<M> {
    /// `before_turn` runs without the locks, and what it returns is applied to the machine.
    pub(super) fn start<F: FnOnce(&mut M)>(
        name: &str,
        machine: M,
        link: Link,
        mut before_turn: impl FnMut() -> F + Send + 'static,
    ) -> Result<(Arc<Self>, JoinHandle<()>)> {
        let arrivals = link.transport.as_fd().try_clone_to_owned().doing("watch the sockets")?;
        let (link, state) = (Some(link).into(), State { machine, has_stopped: false, wakes_at: Instant::NEVER }.into());
        let endpoint = Arc::new(Self { link, state, alarm: Alarm::new()?, birthplace: Birthplace::here() });
        let theirs = Arc::clone(&endpoint);
        let run = move || {
            _ = catch_unwind(AssertUnwindSafe(|| while theirs.turn(before_turn(), &arrivals) {}));
            let (mut link, mut state) = (lock(&theirs.link), lock(&theirs.state));
            (*link, state.has_stopped) = (None, true);
            let mut wakers = Vec::new();
            state.machine.stop(&mut wakers);
            drop((state, link));
            wakers.into_iter().for_each(Waker::wake);
        };
        Ok((endpoint, sys::spawn_without_signals(name, run).doing("start a thread")?))
    }

    fn turn(&self, change: impl FnOnce(&mut M), arrivals: &OwnedFd) -> bool {
        let mut guard = lock(&self.link);
        let Some(link) = guard.as_mut() else { return false };
        let now = clock::now();
        link.tend(now);
        let has_more = self.read_batch(link);
        link.supervise(now);
        let mut state = lock(&self.state);
        change(&mut state.machine);
        let goes_on = state.machine.tend(now, link);
        let mut wakers = Vec::new();
        let due_at = queue_batch(&mut state.machine, link, &mut wakers).min(link.lans.next_deadline());
        // Setting it also stops it ringing.
        if due_at != state.wakes_at || due_at <= now {
            self.set_alarm(&mut state, due_at);
        }
        drop(state);
        link.send();
        drop(guard);
        wakers.into_iter().for_each(Waker::wake);
        // Offers do not wake an idle caller, so it must not sleep while any wait.
        if goes_on && !has_more {
            _ = sys::wait_readable([arrivals.as_fd(), self.alarm.as_fd()], LONGEST_SLEEP);
        }
        goes_on
    }

    /// Says whether more may wait. The machine is given the batch afterwards, when the link knows where each sender is heard from.
    fn read_batch(&self, link: &mut Link) -> bool {
        let (mut datagrams, mut bytes) = (Vec::new(), Vec::new());
        let read = link.receive(|now, waited, from, datagram| {
            datagrams.push((now, Arrival::new(from, now - waited), bytes.len()..bytes.len() + datagram.len()));
            bytes.extend_from_slice(datagram);
        });
        for (now, mut arrival, place) in datagrams {
            arrival.hosts = link.lans.heard_from(arrival.from).map_or(arrival.hosts, |it| it.map(|it| *it.ip()));
            lock(&self.state).machine.handle_datagram(now, arrival, &bytes[place]);
        }
        read.inspect_err(|error| log::warn(format!("cannot receive: {error}"))).is_ok_and(|count| count >= BATCH)
    }

    fn set_alarm(&self, state: &mut State<M>, at: Instant) {
        state.wakes_at = at;
        self.alarm.set(at);
    }

    /// Calls the machine, and sees that what comes of that is sent. The time is read under the machine's lock.
    pub(super) fn call<T>(&self, call: impl FnOnce(&mut M, Instant) -> T) -> Result<T> {
        self.birthplace.check()?;
        let mut state = lock(&self.state);
        if state.has_stopped {
            return Err(closed::<M>());
        }
        let now = clock::now();
        let outcome = call(&mut state.machine, now);
        let mut due_at = state.machine.next_deadline();
        // This is out of the locks' order, but does not wait.
        let mut guard = (due_at <= now && !state.machine.is_busy()).then(|| self.link.try_lock().ok()).flatten();
        let mut link = guard.as_mut().and_then(|it| it.as_mut());
        let mut wakers = Vec::new();
        match &mut link {
            Some(link) => due_at = queue_batch(&mut state.machine, link, &mut wakers),
            None => state.machine.notify(&mut wakers),
        }
        if due_at < state.wakes_at && state.wakes_at > now {
            self.set_alarm(&mut state, due_at);
        }
        drop(state);
        link.into_iter().for_each(Link::send);
        drop(guard);
        wakers.into_iter().for_each(Waker::wake);
        Ok(outcome)
    }

    /// Looks at the machine, even after the thread has ended.
    pub(super) fn inspect<T: Default>(&self, look: impl FnOnce(&M) -> T) -> T {
        if self.birthplace.is_here() { look(&lock(&self.state).machine) } else { T::default() }
    }

    pub(super) fn socket_counters(&self) -> SocketCounters {
        let counters = || lock(&self.link).as_ref().map(Link::counters);
        self.birthplace.is_here().then(counters).flatten().unwrap_or_default()
    }

    /// Waits for the thread, once the machine has been told to finish.
    pub(super) fn join(&self, thread: Option<JoinHandle<()>>) {
        match self.birthplace.is_here() {
            true => thread.into_iter().for_each(|it| _ = it.join()),
            // The thread was not copied. Its share of the endpoint keeps that from being dropped.
            false => std::mem::forget(thread),
        }
    }
}

pub(super) fn closed<M: Machine>() -> Error {
    Error::Closed { what: M::HAS_CLOSED }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Returns when there will be more to send.
fn queue_batch(machine: &mut impl Machine, link: &mut Link, wakers: &mut Vec<Waker>) -> Instant {
    let now = clock::now();
    machine.prepare(now, link);
    while !link.is_full() && link.queue(|slot| machine.poll_transmit(now, slot)).is_some() {}
    machine.notify(wakers);
    if link.is_full() { now } else { machine.next_deadline() }
}

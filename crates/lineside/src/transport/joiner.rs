//! Joins and leaves groups without holding up delivery.
//!
//! The kernel changes memberships under a lock that all network configuration on the machine shares. While it is
//! removing a container's interfaces, say, a join can take a second. So a subscriber hands its changes to a thread
//! that does nothing else, and fetches whatever it misses meanwhile. That also attaches the socket filter, whose
//! compilation takes another such lock and interrupts every core. The slower the kernel, the more joins share one filter.

use std::collections::BTreeSet;
use std::io;
use std::net::Ipv4Addr;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::sync::{Arc, Mutex, PoisonError};

use super::filter::Filter;
use super::memberships::{Channel, Layout, Memberships};
use crate::{log, sys};

/// With this many changes waiting, the caller waits too.
const MAX_WAITING: usize = 4096;

pub(super) enum Change {
    Join(Channel),
    Leave(Channel),
    /// Leave if other sockets on the host hold the group, and otherwise only report it again.
    StepOut(Channel),
    /// Report a group again, naming this source if that is the only way.
    Remind(Ipv4Addr, Option<Ipv4Addr>),
    /// Ask again for the groups that were refused.
    Retry,
    /// The interface now has this index.
    MoveTo(u32),
    /// Attach the latest filter, if that has not been done.
    Filter,
    /// Have the holders receive, or with no layout, stop that.
    Rearrange(Option<Layout>),
}

pub(super) struct Joiner {
    wanted: BTreeSet<Channel>,
    shared: Arc<Shared>,
    /// The thread is started by the first change that may not wait, and ends when this is dropped.
    queue: Option<SyncSender<Change>>,
}

struct Shared {
    memberships: Mutex<Memberships>,
    filter: Mutex<Option<Filter>>,
    held: AtomicU64,
    failures: AtomicU64,
    /// Changes that have been asked for and not yet made.
    waiting: AtomicU64,
}

impl Joiner {
    pub(super) fn new(memberships: Memberships) -> Self {
        let shared = Shared {
            memberships: Mutex::new(memberships),
            filter: Mutex::new(None),
            held: 0.into(),
            failures: 0.into(),
            waiting: 0.into(),
        };
        Self { wanted: BTreeSet::new(), shared: Arc::new(shared), queue: None }
    }

    pub(super) fn wanted(&self) -> impl Iterator<Item = Ipv4Addr> {
        self.wanted.iter().map(|channel| channel.group)
    }

    pub(super) fn held(&self) -> u64 {
        self.shared.held.load(Relaxed)
    }

    pub(super) fn failures(&self) -> u64 {
        self.shared.failures.load(Relaxed)
    }

    pub(super) fn is_idle(&self) -> bool {
        self.shared.waiting.load(Relaxed) == 0
    }

    /// Holds up every change, as the kernel's lock can.
    #[cfg(test)]
    pub(super) fn stall(&self) -> impl FnOnce(&mut dyn FnMut()) + use<> {
        let shared = Arc::clone(&self.shared);
        move |meanwhile| {
            let _lock = shared.memberships.lock();
            meanwhile();
        }
    }

    /// Makes a change at once, unless there is a thread, behind whose changes it must take its turn.
    pub(super) fn change(&mut self, change: Change) -> io::Result<()> {
        match change {
            Change::Join(group) => _ = self.wanted.insert(group),
            Change::Leave(group) | Change::StepOut(group) => _ = self.wanted.remove(&group),
            Change::Retry if self.held() >= self.wanted.len() as u64 => return Ok(()),
            // A reminder is repeated for as long as it is needed, and must not be what fills the queue.
            Change::Remind(..) if self.shared.waiting.load(Relaxed) > MAX_WAITING as u64 / 4 => return Ok(()),
            Change::Retry | Change::MoveTo(..) | Change::Remind(..) | Change::Filter | Change::Rearrange(_) => {}
        }
        self.shared.waiting.fetch_add(1, Relaxed);
        match &self.queue {
            Some(queue) => queue.send(change).map_err(|_| io::Error::other("the thread that joins groups has died")),
            None => self.shared.apply(change),
        }
    }

    pub(super) fn set_filter(&mut self, filter: Filter) {
        let earlier = self.shared.filter.lock().unwrap_or_else(PoisonError::into_inner).replace(filter);
        if earlier.is_none() {
            _ = self.change(Change::Filter);
        }
    }

    /// Makes a change on the thread. If none can be started, it is made here.
    pub(super) fn change_soon(&mut self, change: Change) -> io::Result<()> {
        if self.queue.is_none() {
            let ((queue, changes), shared) = (sync_channel(MAX_WAITING), Arc::clone(&self.shared));
            let thread = sys::spawn_without_signals("lineside-join", move || {
                // The kernel hands its lock to a waiter that may have to queue for a core, and nobody can join meanwhile.
                sys::ask_for_short_slices();
                let mut was_failing = false;
                for change in changes {
                    let failure = shared.apply(change).err();
                    if let Some(error) = failure.as_ref().filter(|_| !was_failing) {
                        log::warn(format!(
                            "cannot change multicast groups: {error}; check the interface and open files"
                        ));
                    }
                    was_failing = failure.is_some();
                }
            });
            self.queue = thread.is_ok().then_some(queue);
        }
        self.change(change)
    }
}

impl Shared {
    fn apply(&self, change: Change) -> io::Result<()> {
        let mut memberships = self.memberships.lock().unwrap_or_else(PoisonError::into_inner);
        let is_leave = matches!(change, Change::Leave(_));
        let outcome = match change {
            Change::Join(group) => memberships.join(group),
            Change::Leave(group) => memberships.leave(group),
            Change::StepOut(channel) => memberships.step_out(channel),
            Change::Remind(group, source) => memberships.remind(group, source),
            Change::Retry => memberships.retry(),
            Change::Filter => {
                let filter = self.filter.lock().unwrap_or_else(PoisonError::into_inner).take();
                filter.into_iter().for_each(Filter::attach);
                Ok(())
            }
            Change::MoveTo(index) => memberships.move_to(index),
            Change::Rearrange(layout) => {
                memberships.rearrange(layout);
                Ok(())
            }
        };
        self.held.store(memberships.held() as u64, Relaxed);
        self.failures.fetch_add(u64::from(outcome.is_err() && !is_leave), Relaxed);
        self.waiting.fetch_sub(1, Relaxed);
        outcome
    }
}

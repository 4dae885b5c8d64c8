//! The few threads that read histories, one short turn at a time, at a low priority.

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Weak};
use std::thread::JoinHandle;
use std::time::Duration;

use lineside_history::store::Session;
use lineside_history::wire::{Reply, Request};
use lineside_proto::Instant;
use nix::sys::eventfd::EventFd;

use super::Served;
use super::budget::Budget;
use super::line::Line;
use crate::sync::Mutex;
use crate::{clock, sys};

/// A turn ends after this long, or once it has so much to send.
const TURN: Duration = Duration::from_millis(2);
const BYTES_IN_A_TURN: usize = 100 << 10;

/// A turn that has lasted this long is waiting for its disk, and leaves its core to another.
const WAITING_AFTER: Duration = Duration::from_millis(100);
/// One history's disk holds up no more threads than this.
const MAX_TURNS_ON_ONE_DISK: usize = 4;

pub(super) struct Workers {
    budget: Budget,
    threads: Vec<JoinHandle<()>>,
    running: Vec<Running>,
    to_threads: Sender<Turn>,
    for_threads: Arc<Mutex<Receiver<Turn>>>,
    from_threads: (Sender<Finished>, Receiver<Finished>),
    /// It is rung when a turn ends.
    bell: Arc<EventFd>,
}

pub(super) struct Turn {
    pub reader: u64,
    pub served: Arc<Served>,
    /// A turn that hangs does not keep the socket open.
    pub line: Weak<Mutex<Line>>,
    pub session: Box<Session>,
    pub request: Option<Request>,
    pub needs_disk: bool,
}

/// A reader, and its session unless the connection is to end.
pub(super) type Finished = (u64, Option<Box<Session>>);

struct Running {
    reader: u64,
    since: Instant,
    /// The history whose disk it reads.
    disk: Option<Arc<Served>>,
}

impl Workers {
    pub fn new(budget: Budget, bell: Arc<EventFd>) -> Self {
        let ((to_threads, turns), from_threads) = (mpsc::channel(), mpsc::channel());
        let for_threads = Arc::new(turns.into());
        Self { budget, threads: Vec::new(), running: Vec::new(), to_threads, for_threads, from_threads, bell }
    }

    /// Whether another turn may begin. It starts a thread if all are taken.
    pub fn make_room(&mut self, now: Instant) -> bool {
        let computing = self.running.iter().filter(|it| now - it.since < WAITING_AFTER).count();
        if computing >= self.budget.cores || self.running.len() >= self.budget.threads {
            return false;
        }
        if self.running.len() == self.threads.len() {
            let (turns, bell) = (Arc::clone(&self.for_threads), Arc::clone(&self.bell));
            let finished = self.from_threads.0.clone();
            self.threads.extend(sys::spawn_without_signals("lineside-reader", move || work(&turns, &finished, &bell)));
        }
        self.running.len() < self.threads.len()
    }

    /// However many disks hang, one thread is left for greetings and for what is in memory.
    pub fn may_take(&self, turn: &Turn) -> bool {
        !turn.needs_disk
            || (self.on_disk_of(&turn.served).count() < MAX_TURNS_ON_ONE_DISK
                && self.running.iter().filter(|it| it.disk.is_some()).count() + 1 < self.budget.threads)
    }

    pub fn begin(&mut self, now: Instant, turn: Turn) {
        let disk = turn.needs_disk.then(|| Arc::clone(&turn.served));
        self.running.push(Running { reader: turn.reader, since: now, disk });
        _ = self.to_threads.send(turn);
    }

    pub fn take_finished(&mut self) -> Option<Finished> {
        let finished = self.from_threads.1.try_recv().ok()?;
        self.running.retain(|it| it.reader != finished.0);
        Some(finished)
    }

    pub fn is_disk_hung(&self, now: Instant, served: &Arc<Served>) -> bool {
        self.on_disk_of(served).any(|since| now - since >= self.budget.disk_hangs_after)
    }

    /// When each turn that is reading this history's disk began.
    fn on_disk_of(&self, served: &Arc<Served>) -> impl Iterator<Item = Instant> {
        let is_on_it = |it: &&Running| it.disk.as_ref().is_some_and(|disk| Arc::ptr_eq(disk, served));
        self.running.iter().filter(is_on_it).map(|it| it.since)
    }

    /// Ends the threads. It waits for them unless one is in a turn, which may hang.
    pub fn stop(mut self) {
        while self.take_finished().is_some() {}
        drop(self.to_threads);
        if self.running.is_empty() {
            self.threads.into_iter().for_each(|it| _ = it.join());
        }
    }
}

fn work(turns: &Mutex<Receiver<Turn>>, finished: &Sender<Finished>, bell: &EventFd) {
    sys::yield_to_other_threads();
    let next = || turns.lock().recv().ok();
    while let Some(mut turn) = next() {
        let goes_on = catch_unwind(AssertUnwindSafe(|| turn.take())).unwrap_or(false);
        _ = finished.send((turn.reader, goes_on.then_some(turn.session)));
        _ = bell.write(1);
    }
}

impl Turn {
    /// Prepares some replies and begins to send them. Says whether the connection goes on.
    fn take(&mut self) -> bool {
        let mut replies = Vec::new();
        let outcome = self.prepare(&mut replies);
        self.session.rest();
        if let Err(error) = outcome {
            self.served.note_failed_read(clock::now(), &error);
            replies.push(Reply::Busy);
        }
        let Some(line) = self.line.upgrade() else { return false };
        let mut line = line.lock();
        replies.iter().try_for_each(|it| line.end.queue(it)).and_then(|()| line.flush()).is_ok()
    }

    fn prepare(&mut self, replies: &mut Vec<Reply>) -> io::Result<()> {
        let (began_at, mut bytes) = (clock::now(), 0);
        self.session.passes_over_faults = self.served.passes_over_faults(began_at);
        while bytes < BYTES_IN_A_TURN && (replies.is_empty() || clock::now() - began_at < TURN) {
            let reply = match self.request.take() {
                Some(request) => Some(self.session.answer(clock::now() - self.served.born_at, request)?),
                None => self.session.go_on()?,
            };
            let Some(reply) = reply else { break };
            bytes += size_of::<Reply>() + if let Reply::Block(block) = &reply { block.records.len() } else { 0 };
            replies.push(reply);
        }
        Ok(())
    }
}

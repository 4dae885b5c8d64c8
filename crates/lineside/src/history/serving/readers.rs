//! The one queue in which the readers of all the histories in a process take turns.
//!
//! One thread watches their sockets. A reader joins the back of the queue when it has asked for something and its socket
//! has taken all of its last turn, so a slow one costs only its buffer. While it waits, it is sent signs of life.

use std::collections::{HashMap, VecDeque};
use std::io;
use std::os::fd::AsFd;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, Receiver, SyncSender, TryRecvError, TrySendError};
use std::sync::{Arc, Weak};
use std::thread::JoinHandle;
use std::time::Duration;

use lineside_history::store::Session;
use lineside_history::wire::Request;
use lineside_proto::Instant;
use nix::sys::epoll::{Epoll, EpollEvent, EpollFlags};
use nix::sys::eventfd::{EfdFlags, EventFd};

use super::Served;
use super::budget::Budget;
use super::line::Line;
use super::workers::{Turn, Workers};
use crate::clock;
use crate::sync::Mutex;
use crate::sys::{self, PerProcess};

const TEND_EVERY: Duration = Duration::from_millis(100);
const SIGN_OF_LIFE_EVERY: Duration = Duration::from_millis(500);
/// A desk takes 3 s of silence for a failure. One that understands no signs of life is told to try again before that.
const LONGEST_SILENCE: Duration = Duration::from_secs(2);
/// A reader that neither asks nor takes anything for this long is dropped.
const IDLE_FOR: Duration = Duration::from_secs(30);
/// While places or memory are short, a reader is sure of its place for this long. It then asks again like any other.
const TENURE: Duration = Duration::from_secs(5);

/// So many connections may be on their way from the gates, and so many more may ask only what has moved.
const SPARE_PLACES: usize = 32;

static READERS: PerProcess<Mutex<Weak<Readers>>> = PerProcess::unmade();

/// The gates' handle. The thread ends with the last of them.
pub(super) struct Readers {
    pub budget: Budget,
    bell: Arc<EventFd>,
    running: Option<(SyncSender<Newcomer>, JoinHandle<()>)>,
}

type Newcomer = (Arc<Served>, Line, Request);

struct Queue {
    budget: Budget,
    epoll: Epoll,
    workers: Workers,
    /// By an id that is never used again. The bell's is 0.
    readers: HashMap<u64, Reader>,
    last_id: u64,
    turns: VecDeque<Turn>,
    /// The sum of the readers' `bytes`.
    bytes: usize,
}

struct Reader {
    served: Arc<Served>,
    line: Arc<Mutex<Line>>,
    key: [u8; 32],
    state: State,
    /// When its socket last took something.
    moved_at: Instant,
    /// When its socket had taken all of its greeting.
    greeted_at: Option<Instant>,
    bytes: usize,
}

enum State {
    /// The desk has yet to take what has been prepared, or to ask for more.
    AwaitsDesk(Box<Session>),
    /// Its turn is in the queue, or is running.
    AwaitsTurn { since: Instant, needs_disk: bool },
}

impl Readers {
    pub fn of_this_process() -> io::Result<Arc<Self>> {
        let mut shared = READERS.get().lock();
        let readers = shared.upgrade().map_or_else(|| Self::start(Budget::of_this_process()), Ok)?;
        *shared = Arc::downgrade(&readers);
        Ok(readers)
    }

    pub fn start(budget: Budget) -> io::Result<Arc<Self>> {
        let bell = Arc::new(EventFd::from_flags(EfdFlags::EFD_CLOEXEC | EfdFlags::EFD_NONBLOCK)?);
        let queue = Queue {
            budget,
            epoll: sys::any_readable([bell.as_fd()])?,
            workers: Workers::new(budget, Arc::clone(&bell)),
            readers: HashMap::new(),
            last_id: 0,
            turns: VecDeque::new(),
            bytes: 0,
        };
        let ((sender, newcomers), theirs) = (mpsc::sync_channel(SPARE_PLACES), Arc::clone(&bell));
        let thread = sys::spawn_without_signals("lineside-queue", move || queue.run(&newcomers, &theirs))?;
        Ok(Arc::new(Self { budget, bell, running: Some((sender, thread)) }))
    }

    /// Takes a connection that has shown the key by its first request.
    pub fn admit(&self, served: Arc<Served>, line: Line, request: Request) {
        let Some((sender, _)) = &self.running else { return };
        match sender.try_send((served, line, request)) {
            Ok(()) => _ = self.bell.write(1),
            Err(TrySendError::Full(it) | TrySendError::Disconnected(it)) => it.1.dismiss(),
        }
    }
}

impl Drop for Readers {
    fn drop(&mut self) {
        let Some((sender, thread)) = self.running.take() else { return };
        drop(sender);
        _ = self.bell.write(1);
        _ = thread.join();
    }
}

impl Queue {
    fn run(mut self, newcomers: &Receiver<Newcomer>, bell: &EventFd) {
        let (mut events, mut tended_at) = ([EpollEvent::empty(); 64], clock::now());
        loop {
            let timeout = (!self.readers.is_empty()).then_some(TEND_EVERY.as_millis() as u16);
            let count = self.epoll.wait(&mut events, timeout).unwrap_or(0);
            let now = clock::now();
            for event in &events[..count] {
                match event.data() {
                    0 => _ = bell.read(),
                    id if event.events().intersects(EpollFlags::EPOLLRDHUP | EpollFlags::EPOLLERR) => self.remove(id),
                    id => self.advance(now, id, None),
                }
            }
            while let Some((id, session)) = self.workers.take_finished() {
                let Some((reader, session)) = self.readers.get_mut(&id).zip(session) else {
                    self.remove(id);
                    continue;
                };
                (reader.state, reader.moved_at) = (State::AwaitsDesk(session), now);
                self.advance(now, id, None);
            }
            loop {
                match newcomers.try_recv() {
                    Ok(newcomer) => self.admit(now, newcomer),
                    Err(TryRecvError::Empty) => break,
                    Err(TryRecvError::Disconnected) => return self.stop(),
                }
            }
            if now - tended_at >= TEND_EVERY {
                tended_at = now;
                Vec::from_iter(self.readers.keys().copied()).into_iter().for_each(|id| self.tend(now, id));
            }
            self.begin_turns(now);
        }
    }

    fn stop(mut self) {
        Vec::from_iter(self.readers.keys().copied()).into_iter().for_each(|id| self.dismiss(id));
        self.workers.stop();
    }

    fn admit(&mut self, now: Instant, (served, line, request): Newcomer) {
        let has_place = match request {
            // A desk that has given a history up takes an answer to this as a sign that it can be read again.
            Request::Hello { changed_after: Some(_), .. } => {
                self.readers.len() < self.budget.readers + SPARE_PLACES && !self.workers.is_disk_hung(now, &served)
            }
            _ => self.readers.len() < self.budget.readers || self.displace(now, |it| now - it.settled_at()),
        };
        self.last_id += 1;
        let flags = EpollFlags::EPOLLIN | EpollFlags::EPOLLOUT | EpollFlags::EPOLLRDHUP | EpollFlags::EPOLLET;
        if !has_place || self.is_over_budget() || self.epoll.add(&line, EpollEvent::new(flags, self.last_id)).is_err() {
            return line.dismiss();
        }
        let state = State::AwaitsDesk(Box::new(Session::new(Arc::clone(&served.store))));
        let reader = Reader {
            served,
            key: line.key,
            line: Arc::new(line.into()),
            state,
            moved_at: now,
            greeted_at: None,
            bytes: 0,
        };
        self.readers.insert(self.last_id, reader);
        self.advance(now, self.last_id, Some(request));
    }

    /// Sends what a reader's socket takes, and queues its next turn if that is due.
    fn advance(&mut self, now: Instant, id: u64, first_request: Option<Request>) {
        let readers = self.readers.len();
        let Some(reader) = self.readers.get_mut(&id) else { return };
        self.bytes -= reader.bytes;
        let outcome = reader.advance(now, id, first_request, readers);
        self.bytes += reader.bytes;
        match outcome {
            Ok(turn) => self.turns.extend(turn),
            Err(_) => self.remove(id),
        }
    }

    fn begin_turns(&mut self, now: Instant) {
        while self.is_over_budget() && self.displace(now, |it| it.bytes) {}
        while !self.is_over_budget()
            && let Some(index) = self.turns.iter().position(|it| self.workers.may_take(it))
            && self.workers.make_room(now)
        {
            self.turns.remove(index).into_iter().for_each(|turn| self.workers.begin(now, turn));
        }
    }

    /// One reader is always served, whatever its greeting takes.
    fn is_over_budget(&self) -> bool {
        self.bytes > self.budget.bytes && self.readers.len() > 1
    }

    /// Dismisses the reader that ranks highest of those whose tenure is over. Says whether there was one.
    fn displace<K: Ord>(&mut self, now: Instant, rank: impl Fn(&Reader) -> K) -> bool {
        let candidates = self.readers.iter().filter(|it| now - it.1.settled_at() >= TENURE);
        candidates.max_by_key(|it| rank(it.1)).map(|it| *it.0).map(|id| self.dismiss(id)).is_some()
    }

    fn tend(&mut self, now: Instant, id: u64) {
        let Some(reader) = self.readers.get_mut(&id) else { return };
        let silence = now - reader.moved_at;
        let is_over = match reader.state {
            _ if reader.served.is_stopped.load(Relaxed) || !reader.served.keys.current().contains(&reader.key) => true,
            State::AwaitsDesk(_) => silence >= IDLE_FOR,
            State::AwaitsTurn { since, needs_disk: true }
                if now - since >= LONGEST_SILENCE && self.workers.is_disk_hung(now, &reader.served) =>
            {
                reader.served.note_failed_read(now, &io::Error::other("the disk does not answer"));
                return self.remove(id);
            }
            State::AwaitsTurn { .. } if silence < SIGN_OF_LIFE_EVERY => false,
            State::AwaitsTurn { .. } => {
                let mut line = reader.line.lock();
                let is_sent = line.end.queue_sign_of_life() && line.flush().is_ok();
                reader.moved_at = if is_sent { now } else { reader.moved_at };
                !is_sent && silence >= LONGEST_SILENCE
            }
        };
        if is_over {
            self.dismiss(id);
        }
    }

    fn dismiss(&mut self, id: u64) {
        self.readers.get(&id).into_iter().for_each(|it| it.line.lock().say_busy());
        self.remove(id);
    }

    fn remove(&mut self, id: u64) {
        if let Some(reader) = self.readers.remove(&id) {
            self.bytes -= reader.bytes;
            self.turns.retain(|it| it.reader != id);
        }
    }
}

impl Reader {
    /// When its tenure began. A long greeting that is still moving is not cut short, since it would only begin again.
    fn settled_at(&self) -> Instant {
        self.greeted_at.unwrap_or(match self.state {
            State::AwaitsDesk(_) => self.moved_at,
            State::AwaitsTurn { since, .. } => since,
        })
    }

    fn advance(&mut self, now: Instant, id: u64, first: Option<Request>, readers: usize) -> io::Result<Option<Turn>> {
        let State::AwaitsDesk(session) = &self.state else { return Ok(None) };
        let mut line = self.line.lock();
        line.share_with(readers);
        if line.flush()? {
            self.moved_at = now;
        }
        let mut request = first;
        if request.is_none() && line.end.is_flushed() {
            self.greeted_at.get_or_insert(now);
            request = if session.has_more() { None } else { line.request()? };
        }
        self.bytes = line.end.memory_bytes() + session.memory_bytes() + request.as_ref().map_or(0, bytes_of);
        if request.is_none() && !(line.end.is_flushed() && session.has_more()) {
            return Ok(None);
        }
        let needs_disk = session.needs_disk(request.as_ref());
        let State::AwaitsDesk(session) =
            std::mem::replace(&mut self.state, State::AwaitsTurn { since: now, needs_disk })
        else {
            unreachable!("it was matched above")
        };
        self.moved_at = now;
        let (served, line) = (Arc::clone(&self.served), Arc::downgrade(&self.line));
        Ok(Some(Turn { reader: id, served, line, session, request, needs_disk }))
    }
}

fn bytes_of(request: &Request) -> usize {
    match request {
        Request::Hello { patterns, .. } => patterns.iter().map(|it| 2 * size_of::<String>() + it.len()).sum(),
        _ => 0,
    }
}

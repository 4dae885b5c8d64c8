//! Takes connections through the handshake, so that no host without the key can keep a desk out.
//!
//! Such a host can connect and stay silent, or replay a desk's opening. Neither holds a place against a desk:
//!
//! - The gate never stops accepting. When it is full, the host with the most connections loses its oldest.
//! - Connections that have sent no whole opening displace only one another. A desk's opening comes with its connection.
//! - An opening is answered only once, unless a request follows, which only a holder of the key can make.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};
use std::io::{self, Read};
use std::net::{IpAddr, TcpListener, TcpStream};
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use lineside_history::channel::{HANDSHAKE_BYTES, Opening};
use lineside_proto::Instant;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};

use super::Served;
use super::line::Line;
use super::readers::Readers;
use crate::clock;
use crate::sys::Uninherited;

/// For each of the two steps of the handshake.
pub(super) const PROVE_WITHIN: Duration = Duration::from_secs(10);

/// Beyond so many unproven openings, which take 2 MiB, all are forgotten.
const MAX_SPENT: usize = 200_000;
/// For each step, however many histories share the budget.
const LEAST_PLACES: usize = 4;

pub(super) struct Gate {
    served: Arc<Served>,
    readers: Arc<Readers>,
    /// Each list has its oldest first.
    silent: Vec<Stranger<Silent>>,
    answered: Vec<Stranger<Answered>>,
    /// The openings that have been answered, and that no request has followed.
    spent: HashSet<OpeningId>,
}

/// The first bytes of an opening's ephemeral key, which nobody without the bus's key can change.
type OpeningId = [u8; 8];

/// A connection that has yet to show the key.
struct Stranger<T> {
    host: IpAddr,
    since: Instant,
    step: T,
}

struct Silent {
    socket: Uninherited<TcpStream>,
    opening: Vec<u8>,
}

struct Answered {
    line: Line,
    opening: OpeningId,
}

impl Gate {
    pub fn new(served: Arc<Served>, readers: Arc<Readers>) -> Self {
        Self { served, readers, silent: Vec::new(), answered: Vec::new(), spent: HashSet::new() }
    }

    pub fn keep_until(&mut self, deadline: Instant, mut listeners: Vec<&TcpListener>) {
        loop {
            let now = clock::now();
            if now >= deadline {
                return;
            }
            self.silent.retain(|it| now - it.since < PROVE_WITHIN);
            self.answered.extract_if(.., |it| now - it.since >= PROVE_WITHIN).for_each(|it| it.step.line.dismiss());

            let answered = self.answered.iter().map(|it| it.step.line.as_fd());
            let silent = self.silent.iter().map(|it| it.step.socket.as_fd());
            let fds = answered.chain(silent).chain(listeners.iter().map(|it| it.as_fd()));
            let mut fds = Vec::from_iter(fds.map(|fd| PollFd::new(fd, PollFlags::POLLIN)));
            _ = poll(&mut fds, PollTimeout::from((deadline - now).as_millis() as u16 + 1));
            let mut ready = Vec::from_iter(fds.iter().map(|it| it.any() != Some(false))).into_iter();
            let mut is_ready = || ready.next() == Some(true);

            let answered = Vec::from_iter(self.answered.extract_if(.., |_| is_ready()));
            let silent = Vec::from_iter(self.silent.extract_if(.., |_| is_ready()));
            answered.into_iter().for_each(|it| _ = self.take_request(it));
            silent.into_iter().for_each(|it| _ = self.take_opening(it));
            // One that fails may be out of descriptors, and would stay readable.
            listeners.retain(|it| !is_ready() || self.accept(it).is_ok());
        }
    }

    /// Takes few enough that those which were answered last time are heard before they can be displaced.
    fn accept(&mut self, listener: &TcpListener) -> io::Result<()> {
        for _ in 0..self.places() / 2 {
            let (socket, from) = match listener.accept() {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
                outcome => outcome?,
            };
            socket.set_nonblocking(true)?;
            let step = Silent { socket: Uninherited::new(socket), opening: Vec::new() };
            _ = self.take_opening(Stranger { host: from.ip(), since: clock::now(), step });
        }
        Ok(())
    }

    /// Nothing is sent in answer to an opening under another key, or to one that is spent.
    fn take_opening(&mut self, mut stranger: Stranger<Silent>) -> io::Result<()> {
        let (places, Silent { socket, opening }) = (self.places(), &mut stranger.step);
        match (&**socket).take((HANDSHAKE_BYTES - opening.len()) as u64).read_to_end(opening) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                place(&mut self.silent, stranger, places);
                return Ok(());
            }
            outcome => outcome?,
        };
        let message: &[u8; HANDSHAKE_BYTES] = opening[..].try_into().map_err(io::Error::other)?;
        let (id, keys) = (*message.first_chunk().expect("it is longer than its id"), &self.served.keys);
        if self.spent.contains(&id) {
            return Ok(());
        }
        let opens = |key| Some((Opening::check(message, &keys.bus, &key)?, key));
        let Some((opening, key)) = keys.current().into_iter().find_map(opens) else { return Ok(()) };
        if self.spent.len() >= MAX_SPENT {
            self.spent.clear();
        }
        self.spent.insert(id);
        let mut line = Line::new(stranger.step.socket, opening.answer()?, key, self.served.dscp)?;
        line.flush()?;
        let step = Answered { line, opening: id };
        self.wait_for_request(Stranger { host: stranger.host, since: clock::now(), step });
        Ok(())
    }

    fn take_request(&mut self, mut stranger: Stranger<Answered>) -> io::Result<()> {
        match stranger.step.line.request()? {
            Some(request) => {
                self.spent.remove(&stranger.step.opening);
                self.readers.admit(Arc::clone(&self.served), stranger.step.line, request);
            }
            None => self.wait_for_request(stranger),
        }
        Ok(())
    }

    /// One that is displaced may be a desk in a crowd, which is then told to try again.
    fn wait_for_request(&mut self, stranger: Stranger<Answered>) {
        let places = self.places();
        place(&mut self.answered, stranger, places).into_iter().for_each(|it| it.step.line.dismiss());
    }

    /// For each of the two steps. Only gates hold the readers.
    fn places(&self) -> usize {
        (self.readers.budget.strangers / 2 / Arc::strong_count(&self.readers)).max(LEAST_PLACES)
    }
}

/// Adds one to a list, and gives back any that it displaces.
fn place<T>(list: &mut Vec<Stranger<T>>, stranger: Stranger<T>, places: usize) -> Option<Stranger<T>> {
    list.insert(list.partition_point(|it| it.since <= stranger.since), stranger);
    if list.len() <= places {
        return None;
    }
    let mut counts = HashMap::<IpAddr, usize>::with_capacity(list.len());
    list.iter().for_each(|it| *counts.entry(it.host).or_default() += 1);
    let index = (0..list.len()).min_by_key(|&index| Reverse(counts[&list[index].host]))?;
    Some(list.remove(index))
}

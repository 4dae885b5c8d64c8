//! The sockets of a process on two LANs. Neither interface ever waits for the other.

use std::collections::BTreeSet;
use std::io;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::ops::RangeInclusive;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use lineside_proto::Instant;
use lineside_proto::lans::ABSENT;
use nix::sys::epoll::Epoll;

use super::Multicast;
use super::sending::Progress;
use crate::error::Doing;
use crate::transport::refusals::Refusals;
use crate::transport::{
    BATCH, Datagram, DeliverOnLan, Destination, Group, Membership, Routes, SocketCounters, Transport,
};
use crate::{Config, Error, Result, clock, log, sys};

/// How often to look for an interface that was not there at the start.
const LOOK_INTERVAL: Duration = Duration::from_millis(200);

/// Between tries for room. It is short, since the other side's queue may run dry meanwhile.
const PAUSE: Duration = Duration::from_micros(100);

/// A thread that is held up for so long within a batch can give one side a head start, which the other may make up.
const HEAD_START: RangeInclusive<Duration> = Duration::from_millis(2)..=Duration::from_millis(20);

type Open = fn(&Config) -> Result<Multicast>;

pub(in crate::transport) struct Pair {
    /// At least one is present.
    sides: [Option<Multicast>; 2],
    /// Brings the other from a thread, since opening it can wait for the rest of the machine. Dropping it ends that.
    latecomer: Option<(mpsc::Receiver<Multicast>, mpsc::Sender<()>)>,
    /// What the latecomer must join.
    joined: BTreeSet<(Group, Option<Ipv4Addr>)>,
    readable: Epoll,
    /// Of the datagrams that neither side has sent.
    refusals: Refusals,
    names: String,
    /// For how much longer each side is waited for, since it began late and need be no slower.
    grace: [Duration; 2],
}

impl Pair {
    pub(in crate::transport) fn open(configs: [&Config; 2], open: Open) -> Result<Self> {
        let names = configs.map(|it| it.interface.as_deref().unwrap_or_default());
        let (mut sides, absent) = match configs.map(open) {
            [Ok(first), Ok(second)] if first.interface.index == second.interface.index => {
                let problem = format!("both are {}; name one interface on each LAN", first.interface.name);
                return Err(Error::bad_setting("interfaces", names.join(","), problem));
            }
            [Ok(first), Ok(second)] => ([Some(first), Some(second)], None),
            [Ok(first), Err(error)] if is_of_one_lan(&error) => ([Some(first), None], Some((1, error))),
            [Err(error), Ok(second)] if is_of_one_lan(&error) => ([None, Some(second)], Some((0, error))),
            [Ok(_) | Err(Error::NoInterface { .. }), Err(error)] | [Err(error), _] => return Err(error),
        };
        let readable = sys::any_readable([]).doing("watch the sockets")?;
        for side in sides.iter_mut().flatten() {
            side.become_one_of_two(&readable).doing("choose the interface")?;
        }
        if let Some((lan, error)) = &absent {
            let problem = if let Error::NoInterface { problem, .. } = error { problem } else { &error.to_string() };
            tracing::warn!("{problem}; using only {} meanwhile", names[1 - lan]);
        }
        Ok(Self {
            latecomer: absent.map(|(lan, _)| await_interface(configs[lan].clone(), open)).transpose()?,
            joined: BTreeSet::new(),
            refusals: Refusals::new(configs[0].window),
            names: names.join(" and "),
            grace: Default::default(),
            sides,
            readable,
        })
    }

    fn present(&mut self) -> impl Iterator<Item = &mut Multicast> {
        self.sides.iter_mut().flatten()
    }

    fn any_side(&self) -> &Multicast {
        self.sides.iter().flatten().next().expect("one is present")
    }

    /// Fails only if both do. A side that fails tries again by itself.
    fn on_both(&mut self, call: impl FnMut(&mut Multicast) -> io::Result<()>) -> io::Result<()> {
        self.present().map(call).reduce(Result::or).expect("one is present")
    }

    fn take_in_latecomer(&mut self) {
        let Some(mut side) = self.latecomer.as_ref().and_then(|it| it.0.try_recv().ok()) else { return };
        self.latecomer = None;
        match side.become_one_of_two(&self.readable) {
            Ok(()) => log::info(format!("{} has come, so the bus is on both LANs", side.interface.name)),
            Err(error) => log::warn(format!("{} has come, but cannot be set up: {error}", side.interface.name)),
        }
        for &(group, source) in &self.joined {
            _ = side.change_soon(source.map_or(Membership::Join(group), |it| Membership::JoinSource(group, it)));
        }
        side.settle();
        let lan = usize::from(self.sides[0].is_some());
        self.sides[lan] = Some(side);
    }

    /// A peer that has never been heard has the same address on both. That is of no use on another subnet than its own.
    fn without_strays(&self, mut routes: Routes) -> Routes {
        if let [Some(Destination::Peer(first)), Some(Destination::Peer(second))] = routes
            && first == second
        {
            let is_near =
                self.sides.each_ref().map(|it| it.as_ref().is_some_and(|it| it.follower.is_near(*first.ip())));
            routes = [0, 1].map(|lan| routes[lan].filter(|_| is_near[lan] || !is_near[1 - lan]));
        }
        routes
    }

    /// Gives each side as much of its share as it has room for.
    fn offer(&mut self, shares: &mut [Share<'_>; 2], last_ran_at: &mut Instant) {
        let before = shares.each_ref().map(|it| it.progress.done);
        for (side, share) in self.sides.iter_mut().zip(&mut *shares) {
            side.as_mut().and_then(|it| it.offer(&share.datagrams[..share.len], &mut share.progress));
        }
        let now = clock::now();
        let took = now - std::mem::replace(last_ran_at, now);
        for ((grace, share), before) in self.grace.iter_mut().zip(shares).zip(before) {
            // One that still has little room is slow.
            if took >= *HEAD_START.start() && 2 * (share.progress.done - before) > share.len {
                *grace = took.clamp(*grace, *HEAD_START.end());
            }
        }
    }

    /// Takes one pause from a side's grace, if it has that much.
    fn spend_grace(&mut self, lan: usize) -> bool {
        self.grace[lan].checked_sub(PAUSE).map(|left| self.grace[lan] = left).is_some()
    }

    /// Whether a side has a queue to send, and has lately been full or is half as full as the other.
    fn has_backlog(&self, lan: usize) -> bool {
        let (Some(side), Some(other)) = (&self.sides[lan], &self.sides[1 - lan]) else { return false };
        let least = if side.egress.is_full(clock::now()) { 0 } else { sys::unsent_bytes(&other.to_groups) / 2 };
        sys::unsent_bytes(&side.to_groups) > least
    }
}

/// Whether an interface or its address is at fault, as with too small an MTU. A limit on the whole process is no such thing.
fn is_of_one_lan(error: &Error) -> bool {
    match error {
        Error::Io { cause, .. } => matches!(cause.raw_os_error(), Some(libc::EADDRNOTAVAIL | libc::ENODEV)),
        _ => matches!(error, Error::NoInterface { .. } | Error::BadSetting { .. }),
    }
}

fn await_interface(config: Config, open: Open) -> Result<(mpsc::Receiver<Multicast>, mpsc::Sender<()>)> {
    let ((opened, arrivals), (running, stopped)) = (mpsc::channel(), mpsc::channel());
    let watch = sys::netlink::watch_addresses().doing("list the network interfaces")?;
    let look = move || {
        let (mut is_worth_trying, mut has_warned) = (true, false);
        while stopped.recv_timeout(LOOK_INTERVAL) == Err(RecvTimeoutError::Timeout) {
            is_worth_trying |= sys::netlink::has_news(&watch);
            match is_worth_trying.then(|| open(&config)) {
                Some(Ok(side)) => return drop(opened.send(side)),
                Some(Err(Error::NoInterface { .. })) | None => is_worth_trying = false,
                Some(Err(error)) if !std::mem::replace(&mut has_warned, true) => {
                    log::warn(format!("the bus is still on one LAN: {error}"));
                }
                Some(Err(_)) => {}
            }
        }
    };
    sys::spawn_without_signals("lineside-lan", look).doing("start a thread")?;
    Ok((arrivals, running))
}

/// One side's part of a batch.
struct Share<'a> {
    datagrams: [Datagram<'a>; BATCH],
    /// Where each is in the batch.
    places: [u8; BATCH],
    len: usize,
    progress: Progress,
}

impl<'a> Share<'a> {
    fn new(batch: &[Datagram<'a>], destinations: impl Iterator<Item = Option<Destination>>) -> Self {
        let mut share =
            Self { datagrams: [batch[0]; BATCH], places: [0; BATCH], len: 0, progress: Progress::default() };
        for (place, to) in destinations.enumerate().filter_map(|(place, to)| Some((place, to?))) {
            (share.datagrams[share.len], share.places[share.len]) = (Datagram { to, ..batch[place] }, place as u8);
            share.len += 1;
        }
        share
    }

    /// A bit for the place in the batch of each that is chosen.
    fn places_of(&self, is_chosen: impl Fn(usize) -> bool) -> u64 {
        (0..self.len).filter(|&index| is_chosen(index)).fold(0, |bits, index| bits | 1 << self.places[index])
    }

    fn sent(&self) -> u64 {
        self.places_of(|index| self.progress.sent >> index & 1 == 1)
    }

    fn waiting(&self) -> u64 {
        self.places_of(|index| index >= self.progress.done)
    }
}

impl Transport for Pair {
    fn local_address(&self) -> SocketAddrV4 {
        self.any_side().local_address
    }

    fn lan_addresses(&self) -> Option<[SocketAddrV4; 2]> {
        Some(self.sides.each_ref().map(|side| side.as_ref().map_or(ABSENT, |it| it.local_address)))
    }

    fn send(&mut self, batch: &[Datagram<'_>]) {
        for batch in batch.chunks(BATCH) {
            self.send_on_lans(batch, &Vec::from_iter(batch.iter().map(|it| [Some(it.to); 2])));
        }
    }

    /// It waits for room on one side only while the other is full too, and still has a queue to send. So links of one speed
    /// each carry everything, and a slower one loses what it has no room for.
    fn send_on_lans(&mut self, batch: &[Datagram<'_>], routes: &[Routes]) {
        if batch.is_empty() {
            return;
        }
        let mut shares = [0, 1].map(|lan| {
            Share::new(
                batch,
                routes.iter().map(|&it| self.without_strays(it)[lan].filter(|_| self.sides[lan].is_some())),
            )
        });
        // One for a peer on a single LAN would hold up the other.
        let is_for_both = routes.iter().map(|it| it.iter().all(Option::is_some) || self.latecomer.is_some());
        let may_wait = is_for_both.rev().fold(0, |bits, is_so| bits << 1 | u64::from(is_so));
        let (mut last_try, mut last_ran_at) = (None, clock::now());
        let sent = loop {
            self.offer(&mut shares, &mut last_ran_at);
            let sent = shares[0].sent() | shares[1].sent();
            let waiting = shares.each_ref().map(|it| it.waiting() & may_wait);
            let mut is_free_to_wait =
                |lan: usize| waiting[lan] != 0 && (self.has_backlog(1 - lan) || self.spend_grace(lan));
            if (waiting[0] | waiting[1]) & !sent != 0 || is_free_to_wait(0) || is_free_to_wait(1) {
                last_try = None;
                std::thread::sleep(PAUSE);
            } else if waiting == [0; 2] || last_try.replace(waiting) == Some(waiting) {
                // Not before one more try: both queues may have emptied while this thread was not running.
                break sent;
            }
        };
        for (side, share) in self.sides.iter_mut().zip(&shares) {
            side.iter_mut().for_each(|it| it.counters.send_failures += (share.len - share.progress.done) as u64);
        }
        let (now, error) = (clock::now(), shares.iter().find_map(|it| it.progress.error.as_ref()));
        for (place, datagram) in batch.iter().enumerate() {
            if sent >> place & 1 == 1 {
                self.refusals.note_sent(now, &[*datagram]);
            } else if let Some(error) =
                error.filter(|_| may_wait >> place & 1 == 1 && datagram.to != Destination::Group(Group::BEACON))
            {
                self.refusals.note_refused(now, datagram, error, &self.names);
            }
        }
    }

    fn note_missed_request(&mut self) {
        self.refusals.note_missed_request();
    }

    fn why_unsent(&self, closing_for: Duration) -> Option<String> {
        self.refusals.verdict(clock::now(), closing_for)
    }

    fn receive(&mut self, deliver: &mut dyn FnMut(SocketAddrV4, &[u8])) -> io::Result<usize> {
        self.receive_on_lans(&mut |_, from, bytes, _| deliver(from, bytes))
    }

    fn receive_on_lans(&mut self, deliver: &mut DeliverOnLan<'_>) -> io::Result<usize> {
        self.take_in_latecomer();
        let sides = self.sides.iter_mut().enumerate().filter_map(|(lan, side)| Some((lan, side.as_mut()?)));
        let counts =
            sides.map(|(lan, side)| side.receive_batch(&mut |from, bytes, waited| deliver(lan, from, bytes, waited)));
        let larger = |first: io::Result<usize>, second: io::Result<usize>| match (first, second) {
            (Ok(first), Ok(second)) => Ok(first.max(second)),
            (first, second) => first.or(second),
        };
        counts.reduce(larger).expect("one is present")
    }

    fn remind_lan(&mut self, lan: usize, source: Ipv4Addr) {
        let Some(side) = &mut self.sides[lan] else { return };
        // Some routers take a report that names one source for the end of all the others.
        let source = side.follower.is_near(source).then_some(source);
        for group in BTreeSet::from_iter(self.joined.iter().map(|it| it.0)) {
            _ = side.change_soon(Membership::Remind(group, source));
        }
    }

    fn join(&mut self, group: Group) -> io::Result<()> {
        self.joined.insert((group, None));
        self.on_both(|side| side.join(group))
    }

    fn leave(&mut self, group: Group) -> io::Result<()> {
        self.joined.remove(&(group, None));
        self.on_both(|side| side.leave(group))
    }

    fn change_soon(&mut self, change: Membership) -> io::Result<()> {
        match change {
            Membership::Join(group) => _ = self.joined.insert((group, None)),
            Membership::JoinSource(group, source) => _ = self.joined.insert((group, Some(source))),
            Membership::Leave(group) | Membership::StepOut(group) => _ = self.joined.remove(&(group, None)),
            Membership::LeaveSource(group, source) => _ = self.joined.remove(&(group, Some(source))),
            Membership::Remind(..) => {}
        }
        self.on_both(|side| side.change_soon(change))
    }

    fn settle(&mut self) {
        self.present().for_each(Multicast::settle);
    }

    fn wait(&mut self, timeout: Duration) -> io::Result<()> {
        let [Some(first), Some(second)] = &mut self.sides else { return self.on_both(|only| only.wait(timeout)) };
        let sockets = [&*first.from_groups, &*first.peers, &second.from_groups, &*second.peers];
        let [a, b, c, d] = sys::wait_readable(sockets.map(AsFd::as_fd), timeout)?;
        (first.worth_reading, second.worth_reading) = ([a, b], [c, d]);
        Ok(())
    }

    /// The process keeps its identity, so even a publisher may follow an interface to a new address.
    fn tend(&mut self) {
        for side in self.present() {
            side.tend();
            if let Some(address) = side.new_address().filter(|&it| side.move_to(it).is_ok()) {
                log::info(format!("the address of {} is now {address}", side.interface.name));
            }
        }
        self.refusals.tend(clock::now(), &self.names);
    }

    fn is_blinking(&mut self) -> bool {
        let now = clock::now();
        let was_full = self.refusals.is_in_blink() || self.present().any(|it| it.egress.is_full(now));
        let is_down = was_full && !self.present().any(Multicast::look_for_carrier);
        self.refusals.note_blink(now, is_down, &self.names)
    }

    fn is_stranded(&self) -> bool {
        self.sides.iter().flatten().all(Multicast::is_stranded)
    }

    fn overflow_drops(&self) -> u64 {
        self.sides.iter().flatten().map(Multicast::overflow_drops).sum()
    }

    fn counters(&self) -> SocketCounters {
        let sides = self.sides.iter().flatten().map(Multicast::counters);
        let mut counters = sides.reduce(SocketCounters::beside).expect("one is present");
        for (lan, side) in counters.lans.iter_mut().zip(&self.sides) {
            lan.interface_down = side.as_ref().is_none_or(|it| !it.has_carrier || it.follower.lacks_address()).into();
        }
        counters
    }
}

impl AsFd for Pair {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.readable.0.as_fd()
    }
}

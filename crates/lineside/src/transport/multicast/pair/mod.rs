//! The sockets of a process on two LANs.

mod sending;

use std::collections::BTreeSet;
use std::io;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use lineside_proto::Instant;
use lineside_proto::lans::ABSENT;
use nix::sys::epoll::Epoll;

use super::{Multicast, room};
use crate::error::Doing;
use crate::transport::refusals::Refusals;
use crate::transport::{
    BATCH, Datagram, DeliverOnLan, Group, Membership, Reach, Read, Room, Routes, SocketCounters, Transport,
};
use crate::{Config, Error, Result, clock, log, sys};

/// How often to look for an interface that was not there at the start.
const LOOK_INTERVAL: Duration = Duration::from_millis(200);

/// A side that has brought nothing in so many reads may have lost what the other brings.
const ABSENT_AFTER_READS: u8 = 8;
/// As it returns, so many more batches of the other may go first.
const MOST_READS_AHEAD: usize = 16;

/// By then desks no longer hold a LAN's losses against it.
const DESKS_FORGIVE_WITHIN: Duration = Duration::from_secs(2);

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
    reach: [Reach; 2],
    /// When each side last failed to send messages that the other sent.
    left_out_at: [Option<Instant>; 2],
    opened_at: Instant,
    /// For each side, in how many reads the other has brought datagrams since it last did.
    quiet_reads: [u8; 2],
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
            reach: Default::default(),
            left_out_at: [None; 2],
            opened_at: clock::now(),
            quiet_reads: [0; 2],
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

impl Transport for Pair {
    fn local_address(&self) -> SocketAddrV4 {
        self.any_side().local_address
    }

    fn is_kernels(&self) -> bool {
        true
    }

    fn lan_addresses(&self) -> Option<[SocketAddrV4; 2]> {
        Some(self.sides.each_ref().map(|side| side.as_ref().map_or(ABSENT, |it| it.local_address)))
    }

    fn send(&mut self, batch: &[Datagram<'_>]) {
        for batch in batch.chunks(BATCH) {
            self.send_on_lans(batch, &Vec::from_iter(batch.iter().map(|it| [Some(it.to); 2])));
        }
    }

    fn send_on_lans(&mut self, batch: &[Datagram<'_>], routes: &[Routes]) {
        self.send_batch(batch, routes);
    }

    fn allow_trains(&mut self, is_allowed: bool) {
        self.sides.iter_mut().flatten().for_each(|it| it.allow_trains(is_allowed));
    }

    fn has_made_trains(&self) -> bool {
        self.sides.iter().flatten().any(Multicast::has_made_trains)
    }

    fn room(&mut self) -> Room {
        self.find_room()
    }

    fn has_sent_all(&self) -> [bool; 2] {
        self.left_out_at.map(|at| at.is_none_or(|at| clock::now() - at >= DESKS_FORGIVE_WITHIN))
    }

    fn note_reach(&mut self, reach: [Reach; 2]) {
        // Desks that have all gone quiet may only be paused.
        if reach != [Reach::Nobody; 2] {
            // Those of a LAN that this host has lost cannot report.
            let is_cut_off =
                |lan: usize| self.reach[lan] == Reach::Only && !self.sides[lan].iter().any(Multicast::is_taking);
            self.reach = [0, 1].map(|lan| if is_cut_off(lan) { Reach::Only } else { reach[lan] });
        }
    }

    fn subnet_of(&self, host: Ipv4Addr) -> Option<usize> {
        let is_near = self.sides.each_ref().map(|it| it.as_ref().is_some_and(|it| it.follower.is_near(host)));
        (is_near[0] != is_near[1]).then_some(usize::from(is_near[1]))
    }

    fn drain(&mut self) {
        room::drain(|| {
            self.find_room();
            self.undrained().filter_map(Multicast::undrained_bytes).reduce(u32::saturating_add)
        });
    }

    fn note_desks(&mut self, desks: &[SocketAddrV4], is_one_local: bool) {
        self.present().for_each(|it| it.note_desks(desks, is_one_local));
    }

    fn note_knock(&mut self, host: Ipv4Addr) {
        self.sides.iter_mut().flatten().for_each(|it| it.note_knock(host));
    }

    /// It keeps to the quicker link, as a publisher does.
    fn queued_unicast_bytes(&self) -> usize {
        self.sides.iter().flatten().map(Multicast::queued_unicast_bytes).min().unwrap_or(0)
    }

    fn why_unsent(&self, closing_for: Duration) -> Option<String> {
        self.refusals.verdict(clock::now(), closing_for).or_else(|| self.undrained().find_map(Multicast::why_undrained))
    }

    fn receive(&mut self, deliver: &mut dyn FnMut(SocketAddrV4, &[u8])) -> io::Result<usize> {
        self.receive_on_lans(&mut |_, from, bytes, _| deliver(from, bytes))
    }

    fn receive_on_lans(&mut self, deliver: &mut DeliverOnLan<'_>) -> io::Result<usize> {
        self.take_in_latecomer();
        // What a side brings as it returns must not overtake what it lost. So it is read first, and delivered last.
        let (first, mut kept) = (usize::from(self.quiet_reads[1] >= ABSENT_AFTER_READS), Vec::new());
        let mut counts = [None, None];
        for lan in [first, 1 - first] {
            let was_absent = self.quiet_reads[lan] >= ABSENT_AFTER_READS;
            counts[lan] = self.sides[lan].as_mut().map(|side| {
                side.receive_batch(&mut |from, bytes, read| match was_absent {
                    true => kept.push((from, bytes.to_vec(), read.at - read.waited, read.place)),
                    false => deliver(lan, from, bytes, read),
                })
            });
        }
        for _ in 0..if kept.is_empty() { 0 } else { MOST_READS_AHEAD } {
            let (Some(other), Some(Ok(BATCH..))) = (&mut self.sides[1 - first], &counts[1 - first]) else { break };
            counts[1 - first] =
                Some(other.receive_batch(&mut |from, bytes, read| deliver(1 - first, from, bytes, read)));
        }
        for (from, bytes, came_at, place) in kept {
            let now = clock::now();
            deliver(first, from, &bytes, &Read { place, ..Read::plain(now, now - came_at) });
        }
        let brought = counts.each_ref().map(|it| matches!(it, Some(Ok(1..))));
        self.quiet_reads = [0, 1]
            .map(|lan| if brought[lan] { 0 } else { self.quiet_reads[lan].saturating_add(brought[1 - lan].into()) });
        let larger = |first: io::Result<usize>, second: io::Result<usize>| match (first, second) {
            (Ok(first), Ok(second)) => Ok(first.max(second)),
            (first, second) => first.or(second),
        };
        counts.into_iter().flatten().reduce(larger).expect("one is present")
    }

    fn has_room_to_spare(&self) -> bool {
        self.sides.iter().flatten().all(Multicast::has_room_to_spare)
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
        let sockets = [first.group_arrivals(), first.peers.as_fd(), second.group_arrivals(), second.peers.as_fd()];
        let [a, b, c, d] = sys::wait_readable(sockets, timeout)?;
        (first.worth_reading, second.worth_reading) = ([a, b], [c, d]);
        Ok(())
    }

    fn wait_for_unicast(&mut self, timeout: Duration) -> io::Result<bool> {
        let [Some(first), Some(second)] = &self.sides else { return Ok(false) };
        sys::wait_readable([first.peers.as_fd(), second.peers.as_fd()], timeout).map(|_| true)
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

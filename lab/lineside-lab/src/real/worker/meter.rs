//! Counts what a process sends and uses, from outside the protocol.

use std::io;
use std::net::SocketAddrV4;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use lineside::transport::{Datagram, DeliverOnLan, Group, Purpose, Routes, Transport};
use lineside::{Counter, SocketCounters};
use lineside_check::Usage;
use lineside_proto::lans::unlabelled;
use lineside_proto::trace::nak_targets;
use lineside_workload::{Network, Process};
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;

use crate::real::RunClock;
use crate::real::resources::{CPU_WAIT_COUNTER, Resources, time_waiting_for_a_cpu};

#[derive(Clone)]
pub struct Meter {
    tally: Arc<Mutex<Tally>>,
    clock: RunClock,
    hears_naks: bool,
}

struct Tally {
    usage: Usage,
    naks: u64,
    repairs: u64,
}

impl Meter {
    pub fn new(process: Process, clock: RunClock) -> Self {
        let tally = Tally { usage: Usage::new(process), naks: 0, repairs: 0 };
        Self { tally: Arc::new(Mutex::new(tally)), clock, hears_naks: matches!(process, Process::Publisher(_)) }
    }

    pub fn wrap(&self, transport: Box<dyn Transport>) -> Metered {
        Metered { transport, meter: self.clone() }
    }

    pub fn naks_and_repairs_sent(&self) -> (u64, u64) {
        let tally = self.tally();
        (tally.naks, tally.repairs)
    }

    pub fn timeline_bytes(&self) -> usize {
        self.tally().usage.timeline_bytes()
    }

    pub fn usage(&self, counters: impl Iterator<Item = Counter>) -> anyhow::Result<Usage> {
        let resources = getrusage(UsageWho::RUSAGE_SELF)?;
        let mut usage = self.tally().usage.clone();
        usage.cpu_s = (resources.user_time() + resources.system_time()).num_microseconds() as f64 / 1e6;
        usage.memory_bytes = Resources::of(std::process::id())?.peak_bytes;
        usage.counters = counters.map(|counter| (counter.name.to_owned(), counter.value)).collect();
        usage
            .counters
            .extend(time_waiting_for_a_cpu().map(|wait| (CPU_WAIT_COUNTER.to_owned(), wait.as_millis() as u64)));
        Ok(usage)
    }

    fn tally(&self) -> MutexGuard<'_, Tally> {
        self.tally.lock().expect("counting does not panic")
    }
}

/// A transport that tells its [`Meter`] what passes through.
pub struct Metered {
    transport: Box<dyn Transport>,
    meter: Meter,
}

impl Metered {
    /// A datagram counts once, however many LANs it goes by.
    fn count_sent(&self, batch: &[Datagram<'_>]) {
        let (now, mut tally) = (self.meter.clock.now(), self.meter.tally());
        for datagram in batch {
            let wire_bytes = datagram.bytes.len() + Network::WIRE_OVERHEAD_BYTES;
            tally.usage.sent(now, reported_as(datagram.purpose), 1, wire_bytes as u64);
            tally.naks += u64::from(datagram.purpose == Purpose::Nak);
            tally.repairs += u64::from(matches!(datagram.purpose, Purpose::Repair | Purpose::CatchUp));
        }
    }
}

impl Transport for Metered {
    fn send(&mut self, batch: &[Datagram<'_>]) {
        self.transport.send(batch);
        self.count_sent(batch);
    }

    fn send_on_lans(&mut self, batch: &[Datagram<'_>], routes: &[Routes]) {
        self.transport.send_on_lans(batch, routes);
        self.count_sent(batch);
    }

    fn receive(&mut self, deliver: &mut dyn FnMut(SocketAddrV4, &[u8])) -> io::Result<usize> {
        self.receive_on_lans(&mut |_, from, bytes, _| deliver(from, bytes))
    }

    fn receive_on_lans(&mut self, deliver: &mut DeliverOnLan<'_>) -> io::Result<usize> {
        if !self.meter.hears_naks {
            return self.transport.receive_on_lans(deliver);
        }
        let mut naks = [0; 2];
        let received = self.transport.receive_on_lans(&mut |lan, from, bytes, read| {
            naks[lan] += u64::from(!nak_targets(unlabelled(bytes)).is_empty());
            deliver(lan, from, bytes, read);
        });
        if naks != [0; 2] {
            self.meter.tally().usage.heard_naks(self.meter.clock.now(), naks[0].max(naks[1]));
        }
        received
    }

    fn has_room_to_spare(&self) -> bool {
        self.transport.has_room_to_spare()
    }

    fn remind_lan(&mut self, lan: usize, source: std::net::Ipv4Addr) {
        self.transport.remind_lan(lan, source);
    }

    fn lan_addresses(&self) -> Option<[SocketAddrV4; 2]> {
        self.transport.lan_addresses()
    }

    fn join(&mut self, group: Group) -> io::Result<()> {
        self.transport.join(group)
    }

    fn change_soon(&mut self, change: lineside::transport::Membership) -> io::Result<()> {
        self.transport.change_soon(change)
    }

    fn leave(&mut self, group: Group) -> io::Result<()> {
        self.transport.leave(group)
    }

    fn settle(&mut self) {
        self.transport.settle();
    }

    fn wait(&mut self, timeout: Duration) -> io::Result<()> {
        self.transport.wait(timeout)
    }

    fn wait_for_unicast(&mut self, timeout: Duration) -> io::Result<bool> {
        self.transport.wait_for_unicast(timeout)
    }

    fn wake_for_groups(&mut self, wakes: bool) {
        self.transport.wake_for_groups(wakes);
    }

    fn may_have_waited_for_link(&self) -> bool {
        self.transport.may_have_waited_for_link()
    }

    fn room(&mut self) -> lineside::transport::Room {
        self.transport.room()
    }

    fn subnet_of(&self, host: std::net::Ipv4Addr) -> Option<usize> {
        self.transport.subnet_of(host)
    }

    fn note_desks(&mut self, desks: &[SocketAddrV4], is_one_local: bool) {
        self.transport.note_desks(desks, is_one_local);
    }

    fn allow_trains(&mut self, is_allowed: bool) {
        self.transport.allow_trains(is_allowed);
    }

    fn has_made_trains(&self) -> bool {
        self.transport.has_made_trains()
    }

    fn note_knock(&mut self, host: std::net::Ipv4Addr) {
        self.transport.note_knock(host);
    }

    fn has_sent_all(&self) -> [bool; 2] {
        self.transport.has_sent_all()
    }

    fn note_reach(&mut self, reach: [lineside::transport::Reach; 2]) {
        self.transport.note_reach(reach);
    }

    fn overflow_drops(&self) -> u64 {
        self.transport.overflow_drops()
    }

    fn tend(&mut self) {
        self.transport.tend();
    }

    fn local_address(&self) -> SocketAddrV4 {
        self.transport.local_address()
    }

    fn counters(&self) -> SocketCounters {
        self.transport.counters()
    }
}

impl AsFd for Metered {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.transport.as_fd()
    }
}

fn reported_as(purpose: Purpose) -> lineside_check::Purpose {
    use lineside_check::Purpose as Reported;
    match purpose {
        Purpose::Data => Reported::Data,
        Purpose::Parity => Reported::Parity,
        Purpose::Repair => Reported::Repair,
        Purpose::Probe => Reported::Probe,
        Purpose::Nak => Reported::Nak,
        Purpose::Fetch => Reported::Fetch,
        Purpose::Copy => Reported::Copy,
        Purpose::CatchUp => Reported::CatchUp,
        Purpose::Control => Reported::Control,
    }
}

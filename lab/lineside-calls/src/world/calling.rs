//! A caller's process, with its application.

use std::collections::BTreeMap;
use std::net::SocketAddrV4;
use std::time::Duration;

use lineside_request::{Arrival, CallId, Caller, MAX_CALLS};

use super::{Host, MS, Shared, TOPICS, address, list};
use crate::check::{Entry, digest, payload};

pub(super) struct Calling {
    pub host: Host,
    /// If it has any, it has no multicast.
    pub peers: Vec<SocketAddrV4>,
    pub has_list: bool,
    core: Caller,
    calls_at: u64,
    longest_gap_ms: u64,
    /// Each with its id in the record, and its deadline.
    under_way: BTreeMap<CallId, (u64, u64)>,
}

impl Calling {
    pub fn new(shared: &mut Shared<'_>, host: usize, servers: &[SocketAddrV4]) -> Self {
        // Some share a host.
        let host = Host::new(address(host / 2 * 2, 2000 + host as u16), &mut shared.rng);
        let core = Caller::new(&shared.settings, [0; 32], host.clock(0));
        let rng = &mut shared.rng;
        let peers = if rng.u8(..3) == 0 { servers.to_vec() } else { Vec::new() };
        let (has_list, longest_gap_ms) = (rng.bool(), [50, 300, 3000][rng.usize(..3)]);
        let mut calling = Self { host, peers, has_list, core, calls_at: 0, longest_gap_ms, under_way: BTreeMap::new() };
        calling.restart(shared);
        calling
    }

    pub fn restart(&mut self, shared: &mut Shared<'_>) {
        let (clock, seed) = (self.host.clock(shared.now), shared.seed());
        self.core = Caller::new(&shared.settings, seed, clock);
        self.core.set_peers(self.peers.clone());
        if self.has_list {
            self.core.set_rights(clock, list());
        }
        self.under_way.clear();
        self.host.wakes_at = 0;
    }

    pub fn flood(&mut self, shared: &mut Shared<'_>) {
        let count = if shared.now < self.host.paused_until { 0 } else { MAX_CALLS + 10 };
        let timeout = shared.rng.u64(100..2000) * MS;
        (0..count).for_each(|_| _ = self.call(shared, TOPICS[0], timeout));
    }

    pub fn call(&mut self, shared: &mut Shared<'_>, topic: &str, timeout: u64) -> u64 {
        shared.last_id += 1;
        let (id, clock) = (shared.last_id, self.host.clock(shared.now));
        let (request, deadline) = (payload(id, shared.size()), clock + Duration::from_nanos(timeout));
        let call = self.core.call(clock, topic, &request, deadline).expect("the request is valid");
        let deadline = self.host.true_time(deadline);
        shared.record.push(Entry::Called { id, digest: digest(topic, &request), deadline });
        shared.listed.extend(self.has_list.then_some(id));
        self.under_way.insert(call, (id, deadline));
        self.host.wakes_at = 0;
        id
    }

    pub fn turn(&mut self, shared: &mut Shared<'_>) {
        let (now, clock) = (shared.now, self.host.clock(shared.now));
        if shared.is_calm {
            self.calls_at = u64::MAX;
        }
        // Before it reads, so that after a pause a call may begin on old news.
        if now >= self.calls_at {
            let (topic, timeout) =
                (TOPICS[shared.rng.usize(..5) % 3], shared.span(20_000) + shared.rng.u64(..100 * MS));
            self.call(shared, topic, timeout);
            self.calls_at = now + shared.span(self.longest_gap_ms) + MS;
            if shared.rng.u8(..30) == 0 {
                self.under_way.pop_first().into_iter().for_each(|(call, _)| self.core.cancel(clock, call));
            }
        }
        for (at, from, bytes) in std::mem::take(&mut self.host.inbox) {
            self.core.handle_datagram(clock, Arrival::new(from, self.host.clock(at)), &bytes);
        }
        let buffer = &mut vec![0; shared.settings.max_datagram];
        while let Some(sent) = self.core.poll_transmit(clock, buffer) {
            shared.network.send(now, &mut shared.rng, self.host.address, sent.to, &buffer[..sent.len]);
        }
        while let Some((call, answer)) = self.core.poll_answer() {
            if let Some((id, _)) = self.under_way.remove(&call) {
                shared.record.push(Entry::Answered { id, at: now, outcome: (&answer).into() });
            }
        }
        let overdue = self.under_way.extract_if(.., |_, (_, deadline)| *deadline <= now);
        shared.record.extend(overdue.map(|(_, (id, _))| Entry::Waited { id, until: now }));

        let first_deadline = self.under_way.values().map(|it| it.1).min().unwrap_or(u64::MAX);
        let wakes_at = self.host.true_time(self.core.next_deadline());
        assert!(wakes_at <= first_deadline, "a caller would sleep through a deadline");
        self.host.wakes_at = wakes_at.min(self.calls_at);
    }
}

//! A server's process, with its application.

use std::collections::BTreeMap;

use lineside_proto::{Epoch, Instant, topic};
use lineside_request::{Identity, Server, Ticket};

use super::{Host, MS, Shared, TRAINEE, address};
use crate::check::{Entry, digest, id_of, payload};

pub(super) struct Serving {
    pub host: Host,
    pub name: &'static str,
    pub run: Option<u64>,
    pub epoch: u64,
    pub is_level_in_calm: bool,
    patterns: &'static str,
    core: Option<Server>,
    /// When the next life begins, whether or not this one has ended.
    starts_at: u64,
    is_closed: bool,
    alive_until: Instant,
    /// The application neither takes requests nor gives signs of life until then.
    stalled_until: u64,
    takes_at: u64,
    longest_job_ms: u64,
    /// It works on any number of requests at once, or on one.
    is_concurrent: bool,
    /// By when they end.
    jobs: BTreeMap<(u64, u64), Ticket>,
}

impl Serving {
    pub fn new(shared: &mut Shared<'_>, host: usize, name: &'static str) -> Self {
        let rng = &mut shared.rng;
        let run = name.contains('/').then(|| 1 + u64::from(rng.u8(..4) == 0));
        Self {
            host: Host::new(address(host, 100), rng),
            name,
            run,
            epoch: 0,
            is_level_in_calm: run.is_none() || rng.u8(..4) > 0,
            patterns: [">", "route.*", "route.north alarm.>"][rng.usize(..3)],
            core: None,
            starts_at: rng.u64(..300 * MS),
            is_closed: false,
            alive_until: Instant::default(),
            stalled_until: 0,
            takes_at: 0,
            longest_job_ms: [1, 1, 20, 1000][rng.usize(..4)],
            is_concurrent: rng.bool(),
            jobs: BTreeMap::new(),
        }
    }

    pub fn serves(&self, name: &str) -> bool {
        self.patterns.split(' ').any(|it| topic::matches(it, name))
    }

    pub fn kill(&mut self, until: u64) {
        (self.core, self.starts_at, self.host.wakes_at) = (None, until, 0);
    }

    pub fn close(&mut self, shared: &Shared<'_>, until: u64) {
        self.core.iter_mut().for_each(|it| it.close(self.host.clock(shared.now)));
        (self.is_closed, self.starts_at, self.host.wakes_at) = (true, until, 0);
    }

    pub fn stall(&mut self, until: u64) {
        self.stalled_until = until;
    }

    pub fn turn(&mut self, shared: &mut Shared<'_>) {
        let (now, clock) = (shared.now, self.host.clock(shared.now));
        if now >= self.starts_at {
            (self.epoch, self.starts_at, self.is_closed) = (shared.rng.u64(..), u64::MAX, false);
            let (identity, seed) =
                (Identity { name: self.name.into(), epoch: Epoch(self.epoch), run: self.run }, shared.seed());
            self.core = Some(Server::new(&shared.settings, identity, self.patterns, seed, clock).expect("it is valid"));
            self.jobs.clear();
        }
        let (inbox, Some(mut core)) = (std::mem::take(&mut self.host.inbox), self.core.take()) else {
            return self.host.wakes_at = self.starts_at;
        };
        inbox.iter().for_each(|(_, from, bytes)| _ = core.handle_datagram(clock, *from, bytes));
        if now >= self.stalled_until {
            self.work(shared, &mut core, clock);
        }
        let buffer = &mut vec![0; shared.settings.max_datagram];
        while let Some(sent) = core.poll_transmit(clock, buffer) {
            shared.network.send(now, &mut shared.rng, self.host.address, sent.to, &buffer[..sent.len]);
        }
        let job_at = self.jobs.first_key_value().map_or(u64::MAX, |it| it.0.0);
        let works_at = if core.has_requests() { job_at.min(self.takes_at) } else { job_at }.max(self.stalled_until);
        self.host.wakes_at = self.host.true_time(core.next_deadline()).min(works_at).min(self.starts_at);
        self.core = Some(core);
    }

    fn work(&mut self, shared: &mut Shared<'_>, core: &mut Server, clock: Instant) {
        let now = shared.now;
        while now >= self.takes_at
            && let Some(request) = core.take(clock)
        {
            let id = id_of(request.payload());
            let is_entitled = !self.is_closed
                && (self.run.is_none() || clock < self.alive_until)
                && self.serves(request.topic())
                && !(self.name == TRAINEE && shared.listed.contains(&id));
            let digest = digest(request.topic(), request.payload());
            shared.record.push(Entry::Handed { id, digest, epoch: self.epoch, at: now, is_entitled });
            let ends_at = now + shared.span(if shared.is_calm { 1 } else { self.longest_job_ms });
            self.jobs.insert((ends_at, id), request.ticket);
            self.takes_at = if self.is_concurrent { now } else { ends_at };
        }
        while let Some(job) = self.jobs.first_entry().filter(|it| it.key().0 <= now) {
            let ((_, id), ticket) = job.remove_entry();
            if !shared.is_calm && shared.rng.u8(..50) == 0 {
                core.abandon(ticket);
                continue;
            }
            let reply = if shared.rng.u8(..20) == 0 { Vec::new() } else { payload(!id, shared.size()) };
            shared.record.push(Entry::Replied { id, digest: digest("", &reply) });
            core.reply(ticket, &reply).expect("it is not too long");
        }
        // After the rest, so that a member that has been paused is lapsed when it first reads.
        if self.run.is_some() && (self.is_level_in_calm || !shared.is_calm) {
            self.alive_until = clock + std::time::Duration::from_millis(300);
            core.set_alive_until(self.alive_until);
        }
    }
}

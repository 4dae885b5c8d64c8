//! Answers fetches from the window, each at the pace that its sender asked for, out of a budget of their own.

use std::collections::VecDeque;
use std::net::SocketAddrV4;

use super::log::Address;
use super::window::Window;
use crate::budget::Budget;
use crate::wire::{self, Body, Fetched, List, Replay, Want, Writer};
use crate::{Epoch, Instant, Position, Purpose, Transmit};

/// Fetches beyond this many are dropped, and their senders ask again.
const MAX_FETCHES: usize = 1024;

const PACKETS_PER_SECOND: u32 = 180_000;

#[derive(Debug)]
struct Fetch {
    peer: SocketAddrV4,
    id: u32,
    credit: u16,
    sent: u16,
    pace: Budget,
    wants: Vec<Want>,
}

#[derive(Debug)]
pub(super) struct CatchUp {
    epoch: Epoch,
    /// Served in turn.
    fetches: VecDeque<Fetch>,
    budget: Budget,
    ready_at: Instant,
}

impl CatchUp {
    pub fn new(epoch: Epoch) -> Self {
        let budget = Budget::new(PACKETS_PER_SECOND, 32);
        Self { epoch, fetches: VecDeque::new(), budget, ready_at: Instant::NEVER }
    }

    /// Says whether there was room for the fetch.
    pub fn accept(&mut self, now: Instant, peer: SocketAddrV4, request: &wire::Fetch<'_>, window: &Window) -> bool {
        self.fetches.retain(|fetch| fetch.peer != peer);
        if self.fetches.len() == MAX_FETCHES {
            return false;
        }
        let wants = request.wants.clone().filter(|want| want.stream.index() < window.stream_count()).collect();
        let pace = Budget::new(request.pace, 4);
        self.fetches.push_back(Fetch { peer, id: request.id, credit: request.credit, sent: 0, pace, wants });
        self.ready_at = now;
        true
    }

    pub fn deadline(&self) -> Instant {
        self.ready_at.max(self.budget.ready_at())
    }

    pub fn poll_transmit(&mut self, now: Instant, window: &Window, buffer: &mut [u8]) -> Option<Transmit> {
        if now < self.deadline() {
            return None;
        }
        let Some(turn) = self.fetches.iter().position(|fetch| fetch.pace.ready_at() <= now) else {
            self.ready_at = self.fetches.iter().map(|fetch| fetch.pace.ready_at()).min().unwrap_or(Instant::NEVER);
            return None;
        };
        let mut fetch = self.fetches.remove(turn)?;
        self.budget.spend(now);
        if fetch.sent == fetch.credit || fetch.oldest_want(window).is_none() {
            let len = Body::Fetched(Fetched { id: fetch.id, packets: fetch.sent }).start(self.epoch, buffer).finish();
            return Some(Transmit::unicast(fetch.peer, len, Purpose::CatchUp));
        }
        let mut writer = Body::Replay(Replay { id: fetch.id, records: List::default() }).start(self.epoch, buffer);
        fetch.fill(&mut writer, window);
        fetch.sent += 1;
        fetch.pace.spend(now);
        let transmit = Transmit::unicast(fetch.peer, writer.finish(), Purpose::CatchUp);
        self.fetches.push_back(fetch);
        Some(transmit)
    }
}

impl Fetch {
    /// The want that is nearest to leaving the window. Those that cannot be met are forgotten.
    fn oldest_want(&mut self, window: &Window) -> Option<usize> {
        let address = |want: &Want| -> Option<Address> { window.address(want.stream, want.from.seq) };
        self.wants.retain_mut(|want| {
            want.from = want.from.max(Position::start_of(window.oldest_stored(want.stream)));
            want.from < want.until && address(want).is_some()
        });
        (0..self.wants.len()).min_by_key(|&index| address(&self.wants[index]))
    }

    fn fill(&mut self, writer: &mut Writer<'_>, window: &Window) {
        while let Some(oldest) = self.oldest_want(window) {
            let want = &mut self.wants[oldest];
            while want.from < want.until
                && let Some(record) = window.record(want.stream, want.from)
            {
                if !writer.try_put(&record) {
                    return;
                }
                want.from = record.end();
            }
            self.wants.swap_remove(oldest);
        }
    }
}

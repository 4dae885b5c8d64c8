//! Passes each request to the part that answers it: NAKs to the `lanes`, fetches to `catch_up`, the rest to `replies`.

use std::net::SocketAddrV4;
use std::time::Duration;

use super::repairs::Asker;
use super::replies::Reply;
use super::rewinds::{History, Path};
use super::wants::Wants;
use super::{Publisher, status};
use crate::Instant;
use crate::time::ms;
use crate::wire::{Body, Fetch, Locate, Start, Strain, Welcome};

/// A desk that pulls is sent its live messages when they are this old, however much history it still lacks.
const OVERDUE: Duration = ms(20);

impl Publisher {
    pub(super) fn handle_request(&mut self, now: Instant, from: SocketAddrV4, request: Body<'_>) {
        let token = self.audience.token_for(from);
        if !self.doorman.admits(now, token, &request) {
            return self.counters.dropped_too_frequent += 1;
        }
        let had_room = match request {
            Body::Hello(hello) => {
                if hello.token == token {
                    self.audience.take_report(now, from, &hello);
                    hello.lanes.clone().for_each(|group| self.lanes.add_listener(group));
                }
                let welcome = Welcome { nonce: hello.nonce, stamp: hello.stamp, token, uptime: now - self.born_at };
                self.replies.push(from, Reply::Welcome(welcome))
            }
            Body::Lookup(lookup) if lookup.token == token => {
                self.replies.push(from, Reply::Catalog { next_topic: lookup.first_topic, pages_sent: 0 })
            }
            Body::Locate(locate) if locate.token == token => self.handle_locate(now, from, &locate),
            Body::Nak(nak) if nak.token == token => {
                self.counters.naks_received += 1;
                self.hear_of_strain(now, from, nak.strain);
                let asker = Asker { peer: from, allowance: self.audience.charge_nak(now, from), jam: &mut self.jam };
                self.lanes.handle_nak(now, asker, &nak, &mut self.counters);
                true
            }
            Body::Fetch(fetch) if fetch.token == token => self.handle_fetch(now, from, &fetch),
            Body::Inquiry(inquiry) if inquiry.token == token => {
                let figures = status::figures(now - self.born_at, &self.counters, &self.settings).into();
                let listeners = self.bulletin.issue(now, &self.audience);
                let status = listeners.map(|listeners| Reply::Status { nonce: inquiry.nonce, figures, listeners });
                status.is_some_and(|status| self.replies.push(from, status))
            }
            Body::Lookup(_) | Body::Locate(_) | Body::Nak(_) | Body::Fetch(_) | Body::Inquiry(_) => {
                return self.counters.dropped_bad_token += 1;
            }
            _ => return self.counters.dropped_malformed += 1,
        };
        self.counters.dropped_table_full += u64::from(!had_room);
    }

    /// Like the next, it says whether there was room for the request.
    fn handle_fetch(&mut self, now: Instant, from: SocketAddrV4, fetch: &Fetch<'_>) -> bool {
        self.counters.fetches_received += 1;
        self.hear_of_strain(now, from, fetch.strain);
        let mut wants = Wants::new(fetch.wants.clone(), fetch.reach, &self.window);
        let history = self.sort_out_history(now, from, fetch.strain, &mut wants);
        let oldest_at = wants.oldest_published_at(&self.window);
        self.jam.hear_of_lag(now, from, oldest_at.map_or(Duration::ZERO, |at| now - at), self.settings.window);
        self.audience.note_fetch(now, from, oldest_at, fetch.shared_seen.is_some());
        let sender = (from, self.audience.round_trip_of(from));
        let had_to_share = self.catch_up.must_share(now);
        let had_room = self.catch_up.accept(now, sender, fetch, (wants, history), &self.window, &self.jam);
        if self.catch_up.must_share(now) && !had_to_share {
            self.beacon.hurry();
        }
        had_room
    }

    fn handle_locate(&mut self, now: Instant, from: SocketAddrV4, locate: &Locate<'_>) -> bool {
        let rewind = locate.streams.clone().find(|since| since.rewind > Duration::ZERO);
        if let Some(since) = rewind.filter(|_| self.audience.is_newcomer(now, from)) {
            self.catch_up.rewinds.begin(now, from, self.born_at + since.uptime);
        }
        let known = (locate.streams.clone())
            .filter(|since| self.catalog.was_known_before(since.stream, locate.topics, self.born_at + since.uptime));
        let starts = known.map(|since| Start {
            stream: since.stream,
            seq: self.window.start_for(now, since.stream, self.born_at + since.uptime, since.rewind),
        });
        self.replies.push(from, Reply::Located { nonce: locate.nonce, starts: starts.collect() })
    }

    /// Says how the wants give way, if they are for history that must. Any that need not are answered instead.
    fn sort_out_history(
        &mut self,
        now: Instant,
        peer: SocketAddrV4,
        strain: Strain,
        wants: &mut Wants,
    ) -> Option<History> {
        let until = self.catch_up.rewinds.history_until(peer)?;
        // What is near the window's edge cannot afford to wait.
        wants.oldest_published_at(&self.window).filter(|&at| at < until && now - at < self.settings.window / 2)?;
        let round_trip = self.audience.round_trip_of(peer);
        if wants.prefer_streams_current_at(until, now - (OVERDUE + round_trip * 2), &self.window) {
            return None;
        }
        Some(self.catch_up.rewinds.hear(now, peer, Path::of(strain, round_trip)))
    }

    fn hear_of_strain(&mut self, now: Instant, peer: SocketAddrV4, strain: Strain) {
        if self.jam.hear(now, peer, strain, self.audience.is_newcomer(now, peer)) {
            self.catch_up.reconsider(&self.jam);
        }
    }
}

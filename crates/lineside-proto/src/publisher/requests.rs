//! Passes each request to the part that answers it: NAKs to the `lanes`, fetches to `catch_up`, the rest to `replies`.

use std::net::SocketAddrV4;

use super::replies::Reply;
use super::{Publisher, status};
use crate::Instant;
use crate::wire::{Body, Locate, Pressure, Start, Welcome};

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
                    if self.audience.pressure() == Pressure::Strained {
                        self.review_block_time(now);
                    }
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
                self.lanes.handle_nak(now, from, &nak, self.audience.charge_nak(now, from), &mut self.counters);
                true
            }
            Body::Fetch(fetch) if fetch.token == token => {
                self.counters.fetches_received += 1;
                self.catch_up.handle_fetch(now, from, &fetch, &self.window, &mut self.lanes)
            }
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

    /// Says whether there was room for the answer.
    fn handle_locate(&mut self, now: Instant, from: SocketAddrV4, locate: &Locate<'_>) -> bool {
        let known = (locate.streams.clone())
            .filter(|since| self.catalog.was_known_before(since.stream, locate.topics, self.born_at + since.uptime));
        let starts = known.map(|since| Start {
            stream: since.stream,
            seq: self.window.start_for(now, since.stream, self.born_at + since.uptime, since.rewind),
        });
        self.replies.push(from, Reply::Located { nonce: locate.nonce, starts: starts.collect() })
    }
}

//! What a server does with datagrams, and what it sends.

use std::net::SocketAddrV4;
use std::time::Duration;

use lineside_proto::wire::Tag;
use lineside_proto::{Destination, Instant, Transmit, topic};
use rand::Rng;

use super::{ENTRY_BYTES, Held, Server, Stage};
use crate::pieces::{Incoming, split_request};
use crate::wire::{self, Fate, Frame, HELLO_PADDING, Piece, PieceSet, Ticket};
use crate::{MAX_REQUEST_BYTES, ms};

/// A new server's offers are as far apart as it is old, between these.
const OFFER_INTERVALS: (Duration, Duration) = (ms(5), ms(100));
/// It may send for this long at once, at its rate.
const BURST: Duration = ms(4);
/// What a link carries with each datagram, at most: Ethernet, IP, UDP, a label and a seal.
const FRAMING_BYTES: usize = 130;

/// A short answer that waits to be sent. It is written when it leaves, so that it has the latest news and uptime.
#[derive(Debug, Clone, Copy)]
pub(super) enum Notice {
    Offer,
    Welcome { caller: Tag, stamp: Tag, session: Tag },
    Status { ticket: Ticket, stamp: Tag },
    Stranger { session: Tag },
}

impl Server {
    /// Takes in a datagram. Says whether it showed that its sender wants answers, as a hello or a knock does.
    pub fn handle_datagram(&mut self, now: Instant, from: SocketAddrV4, datagram: &[u8]) -> bool {
        match Frame::parse(datagram).filter(|(server, _)| *server == self.id).map(|it| it.1) {
            Some(Frame::Hello { caller, token, stamp, padding }) if padding.len() >= HELLO_PADDING.len() => {
                let (can_receive, new_id) = (token == self.token_for(from), self.rng.random::<u64>().max(1));
                let session = can_receive.then(|| self.sessions.open(now, caller.0, from, new_id)).flatten();
                self.tell(from, Notice::Welcome { caller, stamp, session: Tag(session.unwrap_or(0)) });
                return true;
            }
            Some(Frame::Request { ticket, stamp, deadline, piece }) if self.is_current(now, from, ticket) => {
                self.take_piece(now, from, ticket, (stamp, self.born_at + deadline), &piece);
            }
            Some(Frame::Poll { ticket, stamp, heard, received }) if self.is_current(now, from, ticket) => {
                self.answer_poll(now, ticket, stamp, heard, received);
            }
            // The slot takes the number, in case the request is still on its way.
            Some(Frame::Done { ticket }) if self.is_current(now, from, ticket) => match self.claim_slot(ticket) {
                true => self.settle(ticket, Fate::Expired),
                false => _ = self.release(ticket, None),
            },
            None if wire::is_callers_knock(self.bus, datagram) => {
                self.tell(from, Notice::Offer);
                return true;
            }
            _ => {}
        }
        false
    }

    fn token_for(&self, address: SocketAddrV4) -> Tag {
        let key = u64::from(address.ip().to_bits()) << 16 | u64::from(address.port());
        Tag(self.tokens.hash(&key.to_le_bytes()))
    }

    /// Whether the ticket is of a session at that address, and no later request has had its slot.
    fn is_current(&mut self, now: Instant, from: SocketAddrV4, ticket: Ticket) -> bool {
        let Some(session) = self.sessions.get(ticket.session).filter(|it| it.address == from) else {
            self.tell(from, Notice::Stranger { session: Tag(ticket.session) });
            return false;
        };
        session.heard_at = now;
        ticket.number >= session.slot(ticket.slot).number.max(1)
    }

    /// Gives a current ticket its slot, and says whether it is new there.
    fn claim_slot(&mut self, ticket: Ticket) -> bool {
        let Some(number) = self.number_in_slot(ticket).filter(|&it| it < ticket.number) else { return false };
        self.release(Ticket { number, ..ticket }, None);
        self.sessions.get(ticket.session).into_iter().for_each(|it| it.slot(ticket.slot).number = ticket.number);
        true
    }

    fn number_in_slot(&mut self, ticket: Ticket) -> Option<u64> {
        Some(self.sessions.get(ticket.session)?.slot(ticket.slot).number)
    }

    fn take_piece(
        &mut self,
        now: Instant,
        from: SocketAddrV4,
        ticket: Ticket,
        (stamp, deadline): (Tag, Instant),
        piece: &Piece<'_>,
    ) {
        if self.claim_slot(ticket) {
            // Room for the longest reply is set aside now, so that a reply is never refused.
            let charged_bytes = ENTRY_BYTES + MAX_REQUEST_BYTES;
            if !self.room.try_take(*from.ip(), charged_bytes) {
                self.settle(ticket, Fate::Busy);
                return self.tell_status(ticket, stamp);
            }
            self.arrivals += 1;
            let (place, stage) = ((*from.ip(), self.arrivals), Stage::Arriving(Incoming::default()));
            self.held.insert(ticket, Held { place, charged_bytes, stamp, asked_at: now, deadline, stage });
            self.timers.insert((deadline, ticket));
        }
        let Some(held) = self.held.get_mut(&ticket) else { return };
        let Stage::Arriving(incoming) = &mut held.stage else { return };
        held.stamp = Tag(held.stamp.0.max(stamp.0));
        let Some(body) = incoming.add(piece) else { return };
        let is_served = split_request(&body).is_some_and(|(name, payload)| {
            payload.len() <= MAX_REQUEST_BYTES
                && topic::check_topic(name).is_ok()
                && self.patterns.split(' ').any(|pattern| topic::matches(pattern, name))
        });
        if !is_served {
            return self.end(ticket, Fate::Unserved);
        }
        held.stage = Stage::Queued(body);
        self.queued.entries.insert(held.place, ticket);
        self.run_timers(now);
    }

    fn answer_poll(&mut self, now: Instant, ticket: Ticket, stamp: Tag, heard: Duration, received: PieceSet) {
        if let Some(held) = self.held.get_mut(&ticket) {
            // A copy of a poll must not draw the reply again.
            if stamp.0 <= held.stamp.0 {
                return;
            }
            (held.stamp, held.asked_at) = (stamp, now);
            // Pieces that the caller lacks may be on their way, unless it has heard something that was sent after them.
            if let Stage::Replied { reply, sent_at } = &mut held.stage
                && !reply.has_unsent()
                && (reply.is_one_piece() || heard >= *sent_at)
            {
                reply.send_all_but(received);
                self.replying.entries.insert(held.place, ticket);
                return;
            }
        }
        self.tell_status(ticket, stamp);
    }

    pub(super) fn tell_status(&mut self, ticket: Ticket, stamp: Tag) {
        if let Some(address) = self.sessions.get(ticket.session).map(|it| it.address) {
            self.tell(address, Notice::Status { ticket, stamp });
        }
    }

    fn tell(&mut self, to: SocketAddrV4, notice: Notice) {
        if self.room_for_notices.try_take(*to.ip(), 1) {
            self.arrivals += 1;
            self.notices.entries.insert((*to.ip(), self.arrivals), (to, notice));
        }
    }

    /// Runs timers, and writes the next datagram if one is due.
    pub fn poll_transmit(&mut self, now: Instant, buffer: &mut [u8]) -> Option<Transmit> {
        self.run_timers(now);
        self.sweep(now);
        if now >= self.offer_at {
            self.offer_at = now + (now - self.born_at).clamp(OFFER_INTERVALS.0, OFFER_INTERVALS.1);
            return Some(self.offer(now).transmit(self.id, Destination::Group(self.group), buffer));
        }
        if self.paid_for_at > now + BURST {
            return None;
        }
        // Neither kind can starve the other.
        self.is_replys_turn ^= true;
        let transmit = match self.is_replys_turn {
            true => self.write_reply(now, buffer).or_else(|| self.write_notice(now, buffer)),
            false => self.write_notice(now, buffer).or_else(|| self.write_reply(now, buffer)),
        }?;
        let seconds = (transmit.len + FRAMING_BYTES) as f64 / self.bytes_per_second as f64;
        self.paid_for_at = self.paid_for_at.max(now) + Duration::from_secs_f64(seconds);
        Some(transmit)
    }

    /// When to call [`poll_transmit`](Self::poll_transmit) again, once it has had nothing to send.
    pub fn next_deadline(&self) -> Instant {
        let has_unsent = !self.notices.entries.is_empty() || !self.replying.entries.is_empty();
        let others = [
            self.timers.first().map(|it| it.0),
            has_unsent.then(|| self.paid_for_at - BURST / 2),
            self.has_requests().then_some(self.alive_until),
        ];
        others.into_iter().flatten().fold(self.offer_at, Instant::min)
    }

    fn offer(&self, now: Instant) -> Frame<'_> {
        Frame::Offer {
            bus: self.bus,
            uptime: now - self.born_at,
            standing: self.standing(now),
            epoch: Tag(self.identity.epoch.0),
            run: Tag(self.identity.run.unwrap_or(0)),
            name: &self.identity.name,
            patterns: &self.patterns,
        }
    }

    fn write_notice(&mut self, now: Instant, buffer: &mut [u8]) -> Option<Transmit> {
        let uptime = now - self.born_at;
        loop {
            let (place, (to, notice)) = self.notices.next_turn()?;
            self.notices.entries.remove(&place);
            self.room_for_notices.give_back(place.0, 1);
            let frame = match notice {
                Notice::Offer => self.offer(now),
                Notice::Welcome { caller, stamp, session } => {
                    let (token, standing) = (self.token_for(to), self.standing(now));
                    if !self.is_closed {
                        self.answered_at = Some(now);
                    }
                    Frame::Welcome { caller, token, stamp, uptime, standing, session }
                }
                Notice::Status { ticket, stamp } => {
                    let Some((fate, received)) = self.status(ticket) else { continue };
                    self.answered_at = Some(now);
                    Frame::Status { ticket, stamp, uptime, fate, received }
                }
                Notice::Stranger { session } => Frame::Stranger { session },
            };
            return Some(frame.transmit(self.id, Destination::Peer(to), buffer));
        }
    }

    fn status(&mut self, ticket: Ticket) -> Option<(Fate, PieceSet)> {
        let slot = *self.sessions.get(ticket.session)?.slot(ticket.slot);
        let fate = match self.held.get(&ticket).map(|it| &it.stage) {
            Some(Stage::Arriving(incoming)) => return Some((Fate::Incomplete, incoming.received)),
            Some(Stage::Replied { reply, .. }) if !reply.has_unsent() => Fate::Replied,
            Some(_) => Fate::Pending,
            None if slot.number < ticket.number => Fate::Incomplete,
            None if slot.number == ticket.number => slot.fate,
            None => return None,
        };
        Some((fate, PieceSet::default()))
    }

    fn write_reply(&mut self, now: Instant, buffer: &mut [u8]) -> Option<Transmit> {
        loop {
            let (_, ticket) = self.replying.next_turn()?;
            let (held, to) = (self.held.get_mut(&ticket)?, self.sessions.get(ticket.session)?.address);
            let Stage::Replied { reply, sent_at } = &mut held.stage else { unreachable!("only replies take turns") };
            // Uptimes travel in whole microseconds.
            *sent_at = Duration::from_micros((now - self.born_at).as_micros() as u64);
            let frame =
                reply.next_piece().map(|piece| Frame::Reply { ticket, stamp: held.stamp, uptime: *sent_at, piece });
            let transmit = frame.map(|it| it.transmit(self.id, Destination::Peer(to), buffer));
            if !reply.has_unsent() {
                self.replying.entries.remove(&held.place);
            }
            if transmit.is_some() {
                self.answered_at = Some(now);
                return transmit;
            }
        }
    }
}

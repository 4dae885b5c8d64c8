//! What a caller does with datagrams, and what it sends.

use std::time::Duration;

use lineside_proto::wire::Tag;
use lineside_proto::{Destination, Epoch, Instant, Purpose, Transmit};

use super::directory::Directory;
use super::{Arrival, Caller};
use crate::wire::{self, Fate, Frame, HELLO_PADDING, Piece, PieceSet, Standing, Ticket};
use crate::{Answer, Reason, Reply};

impl Caller {
    /// Takes in a datagram. `now` must not be earlier than its true arrival.
    pub fn handle_datagram(&mut self, now: Instant, arrival: Arrival, datagram: &[u8]) {
        let Some((server, frame)) = Frame::parse(datagram) else { return };
        self.directory.note_hearing(arrival.at, server);
        match frame {
            Frame::Offer { bus, .. } if bus == self.bus && self.directory.hear_offer(arrival, server, frame) => {
                self.review_waiting(now);
            }
            Frame::Welcome { caller, token, stamp, uptime, standing, session } if caller == self.id => {
                let Some(contact) = self.directory.contacts.get_mut(&server) else { return };
                if contact.asked_at.is_none_or(|(first, _)| stamp.0 < first.as_nanos()) {
                    return;
                }
                contact.round_trip.note(arrival.at, stamp);
                contact.note_standing(uptime, standing);
                if session.0 != 0 || stamp.0 > contact.token_at.0 && token == contact.token {
                    contact.session = session.0;
                    contact.note_answer(now, arrival.at, stamp, uptime);
                } else if token != contact.token {
                    (contact.token, contact.token_at) = (token, self.last_stamp);
                    // It is there, so calls wait anew for its second answer.
                    contact.asked_at = Some((now, now));
                    self.directory.hellos.retain(|&it| it != server);
                    self.directory.hellos.push_back(server);
                }
                self.review_waiting(now);
            }
            // The session has ended, or this caller's address has changed. A hello finds out which.
            Frame::Stranger { session } => {
                if let Some(contact) = self.directory.contacts.get_mut(&server).filter(|it| it.session == session.0) {
                    contact.clock = None;
                    Directory::want(&mut self.directory.hellos, now, server, contact);
                }
            }
            Frame::Status { ticket, stamp, uptime, fate, received }
                if self.hear((now, arrival.at), server, ticket, stamp, uptime) =>
            {
                self.take_status(now, (server, ticket.slot.into()), (stamp, uptime), fate, received);
            }
            Frame::Reply { ticket, stamp, uptime, piece }
                if self.hear((now, arrival.at), server, ticket, stamp, uptime) =>
            {
                self.take_piece(now, server, ticket.slot.into(), &piece);
            }
            _ => {}
        }
    }

    /// Says whether an answer is about an attempt that is under way, and if so takes in its times.
    fn hear(
        &mut self,
        (now, arrived_at): (Instant, Instant),
        server: Epoch,
        ticket: Ticket,
        stamp: Tag,
        uptime: Duration,
    ) -> bool {
        let attempt = self.calls.get_mut(ticket.slot.into()).and_then(|it| it.attempt.as_mut());
        let attempt = attempt.filter(|it| (it.server, it.ticket) == (server, ticket));
        let Some((attempt, contact)) = attempt.zip(self.directory.contacts.get_mut(&server)) else { return false };
        if stamp.0 > attempt.echoed.0 {
            attempt.echoed = stamp;
            contact.round_trip.note(arrived_at, stamp);
        }
        contact.note_answer(now, arrived_at, stamp, uptime);
        true
    }

    fn take_status(
        &mut self,
        now: Instant,
        (server, slot): (Epoch, usize),
        (stamp, uptime): (Tag, Duration),
        fate: Fate,
        received: PieceSet,
    ) {
        let call = &mut self.calls[slot];
        let Some((attempt, contact)) = call.attempt.as_mut().zip(self.directory.contacts.get_mut(&server)) else {
            return;
        };
        // Only the first answer to a poll that followed the last piece shows what is lost.
        let is_news = stamp.0 > attempt.sent_stamp.0 && !call.request.has_unsent();
        let has_most_of_its_time = call.deadline - now > now - call.began_at;
        let (reason, may_go_elsewhere) = match fate {
            Fate::Incomplete if is_news => {
                call.request.send_all_but(received);
                return self.send_soon(slot);
            }
            Fate::Replied if is_news => {
                attempt.sent_stamp = self.last_stamp;
                return self.poll(now, slot);
            }
            Fate::Incomplete | Fate::Pending | Fate::Replied => return,
            Fate::Unanswered => return self.finish(now, slot, Answer::Unknown),
            Fate::Busy => (Reason::Busy, false),
            // So early, its deadline was reckoned from an answer that had been held up.
            Fate::Expired => (Reason::Expired, has_most_of_its_time),
            Fate::Lapsed | Fate::Closed => {
                contact.note_standing(uptime, if fate == Fate::Lapsed { Standing::Lapsed } else { Standing::Closed });
                (Reason::NoServer, true)
            }
            Fate::Unserved => (Reason::NoServer, false),
        };
        (call.attempt, call.reason) = (None, reason);
        if may_go_elsewhere { self.attend(now, slot) } else { self.finish(now, slot, Answer::NotDelivered(reason)) }
    }

    fn take_piece(&mut self, now: Instant, server: Epoch, slot: usize, piece: &Piece<'_>) {
        let Some((attempt, contact)) = self.calls[slot].attempt.as_mut().zip(self.directory.contacts.get(&server))
        else {
            return;
        };
        let Some(payload) = attempt.reply.add(piece) else { return self.put_off_poll(now, slot) };
        let reply = Reply { payload, publisher: contact.name.clone(), epoch: contact.epoch, address: contact.address };
        self.finish(now, slot, Answer::Reply(reply));
    }

    /// Runs timers, and writes the next datagram if one is due.
    pub fn poll_transmit(&mut self, now: Instant, buffer: &mut [u8]) -> Option<Transmit> {
        self.run_timers(now);
        let stamp = Tag(now.as_nanos().max(self.last_stamp.0 + 1));
        let transmit = self.write_hello(stamp, buffer).or_else(|| self.write_call(now, stamp, buffer));
        if transmit.is_some() {
            self.last_stamp = stamp;
        }
        transmit.or_else(|| self.write_done(now, buffer)).or_else(|| {
            let to = Destination::Peer(self.search.next_knock(now)?);
            Some(Transmit { to, len: wire::write_knock(self.bus, buffer), purpose: Purpose::Control })
        })
    }

    fn write_hello(&mut self, stamp: Tag, buffer: &mut [u8]) -> Option<Transmit> {
        let Directory { hellos, contacts, .. } = &mut self.directory;
        let (server, contact) = std::iter::from_fn(|| hellos.pop_front()).find_map(|it| contacts.get_key_value(&it))?;
        let hello = Frame::Hello { caller: self.id, token: contact.token, stamp, padding: &HELLO_PADDING };
        Some(hello.transmit(*server, Destination::Peer(contact.address), buffer))
    }

    /// Calls take turns, a piece at a time, so that a short request does not wait behind a long one.
    fn write_call(&mut self, now: Instant, stamp: Tag, buffer: &mut [u8]) -> Option<Transmit> {
        loop {
            let slot = self.sending.pop_front()?;
            let call = &mut self.calls[slot];
            let Some(attempt) = &mut call.attempt else { continue };
            let Some(contact) = self.directory.contacts.get(&attempt.server) else { continue };
            let (ticket, wants_poll) = (attempt.ticket, std::mem::take(&mut attempt.wants_poll));
            let frame = match call.request.next_piece() {
                Some(piece) => {
                    attempt.sent_stamp = stamp;
                    Frame::Request { ticket, stamp, deadline: attempt.deadline, piece }
                }
                None if wants_poll => {
                    let heard = contact.clock.map_or(Duration::ZERO, |it| it.0);
                    Frame::Poll { ticket, stamp, heard, received: attempt.reply.received }
                }
                None => continue,
            };
            let transmit = frame.transmit(attempt.server, Destination::Peer(contact.address), buffer);
            match call.request.has_unsent() {
                true => self.sending.push_back(slot),
                false => self.put_off_poll(now, slot),
            }
            return Some(transmit);
        }
    }

    fn write_done(&mut self, now: Instant, buffer: &mut [u8]) -> Option<Transmit> {
        while now >= self.done_at {
            let Some(((server, _), (ticket, _))) = self.done.extract_if(.., |_, it| it.1 <= now).next() else {
                self.done_at = self.done.values().map(|it| it.1).min().unwrap_or(Instant::NEVER);
                break;
            };
            if let Some(contact) = self.directory.contacts.get(&server) {
                return Some(Frame::Done { ticket }.transmit(server, Destination::Peer(contact.address), buffer));
            }
        }
        None
    }
}

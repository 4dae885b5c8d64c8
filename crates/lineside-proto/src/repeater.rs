//! Repeats a publisher's heartbeats for those who are not in the control group, or do not hear it.
//!
//! Routed publishers listen on [a group of their own](Settings::publishers_group). A subscriber that doubts the control
//! group, or has left it for a moment, listens on [the standby group](Settings::standby_group). Its kernel may keep it
//! out for longer than a publisher lives, so a new one repeats its names and first messages there too, if it is unrouted.
//!
//! A switch may forget both groups, and a subscriber that knows no publisher has nobody to ask. So now and then a beacon
//! goes to [all hosts](Group::BEACON).

use std::time::Duration;

use crate::settings::STANDBY_FROM;
use crate::time::ms;
use crate::wire::{Body, Heartbeat, Packet};
use crate::{Destination, Group, Instant, Publisher, Purpose, Settings, Transmit};

/// Once a subscriber has met an epoch, it tells of whatever it misses of it.
const NEW_FOR: Duration = ms(3000);

/// Between copies in a quiet start, which routers may have to handle in software. This does not yet pass for silence.
const RARE_INTERVAL: Duration = ms(350);

/// Beacons come as far apart as the publisher is old, within these bounds.
const BEACON_INTERVALS: (Duration, Duration) = (ms(8), ms(1000));

/// Every host reads every beacon, and one is enough for a desk to learn of the other publishers.
const BEACON_INTERVALS_IN_A_CROWD: (Duration, Duration) = (ms(500), ms(3000));

/// On a full link, so many bytes of replies may follow each heartbeat. That is about ten welcomes, or one page of names.
const REPLY_BYTES: usize = 400;

/// What a driver polls in place of its [`Publisher`], on a network whose switches and routers are real.
#[derive(Debug)]
pub struct Repeater {
    born_at: Instant,
    is_routed: bool,
    standby_group: Group,
    /// Where routed publishers listen.
    routed_group: Group,
    rare_copy_at: Instant,
    beacon_at: Instant,
    copy: Vec<u8>,
    /// Where the copy has yet to go.
    due: Vec<Group>,
    /// Its digests go there too, since one page of a long list says too little.
    was_beat_on_standby: bool,
    /// What is left of `REPLY_BYTES`.
    reply_room: usize,
}

impl Repeater {
    /// For a publisher that begins now.
    pub fn new(now: Instant, settings: &Settings) -> Self {
        Self {
            born_at: now,
            is_routed: settings.is_routed(),
            standby_group: settings.standby_group(),
            routed_group: Settings { ttl: 2, ..settings.clone() }.publishers_group(),
            rare_copy_at: now,
            beacon_at: now,
            copy: Vec::new(),
            due: Vec::new(),
            was_beat_on_standby: false,
            reply_room: 0,
        }
    }

    /// As [`Publisher::poll_transmit`]. Call it until it has no more.
    #[inline]
    pub fn poll_transmit(&mut self, now: Instant, publisher: &mut Publisher, buffer: &mut [u8]) -> Option<Transmit> {
        if let Some(group) = self.due.pop() {
            if group == Group::BEACON {
                return self.write_beacon(buffer);
            }
            buffer[..self.copy.len()].copy_from_slice(&self.copy);
            return Some(Transmit::multicast(group, self.copy.len(), Purpose::Control));
        }
        let transmit = publisher.poll_transmit(now, buffer)?;
        if transmit.to == Destination::Group(Group::CONTROL) {
            buffer[..transmit.len].clone_into(&mut self.copy);
            match Packet::parse(&self.copy).map(|packet| packet.body) {
                Ok(Body::Heartbeat(_)) => {
                    self.reply_room = REPLY_BYTES;
                    self.repeat_heartbeat(now, publisher);
                    self.was_beat_on_standby = self.due.contains(&self.standby_group);
                }
                Ok(Body::Digest(_)) if self.was_beat_on_standby => self.due.push(self.standby_group),
                _ if !self.is_routed && now - self.born_at < NEW_FOR => self.due.push(self.standby_group),
                _ => {}
            }
        }
        Some(transmit)
    }

    /// The same for a driver whose link is full: it gives only heartbeats, what goes with them, and a few replies,
    /// without which a desk can use none of the messages that fill the link.
    pub fn poll_announcement(
        &mut self,
        now: Instant,
        publisher: &mut Publisher,
        buffer: &mut [u8],
    ) -> Option<Transmit> {
        if !self.due.is_empty() || publisher.is_announcement_due(now) {
            return self.poll_transmit(now, publisher, buffer);
        }
        let reply = (self.reply_room > 0).then(|| publisher.poll_reply(now, buffer))??;
        self.reply_room = self.reply_room.saturating_sub(reply.len);
        Some(reply)
    }

    fn write_beacon(&self, buffer: &mut [u8]) -> Option<Transmit> {
        let Ok(Packet { epoch, body: Body::Heartbeat(beat) }) = Packet::parse(&self.copy) else { return None };
        let (neighbour, sighting, last_end, digest, forwarded, quotes, streams) = Default::default();
        let beacon = Heartbeat { neighbour, sighting, last_end, digest, forwarded, quotes, streams, ..beat };
        Some(Transmit::multicast(Group::BEACON, Body::Beacon(beacon).start(epoch, buffer).finish(), Purpose::Control))
    }

    fn repeat_heartbeat(&mut self, now: Instant, publisher: &Publisher) {
        if now >= self.beacon_at {
            let bounds = if publisher.is_one_of_a_crowd() { BEACON_INTERVALS_IN_A_CROWD } else { BEACON_INTERVALS };
            self.beacon_at = now + (now - self.born_at).clamp(bounds.0, bounds.1);
            self.due.push(Group::BEACON);
        }
        let is_due = now >= self.rare_copy_at || !publisher.is_starting_quietly();
        let is_first = self.rare_copy_at == self.born_at;
        if is_due {
            self.rare_copy_at = now + RARE_INTERVAL;
        }
        let may_stand_by = is_first || !publisher.is_starting_quietly() || now - self.born_at >= STANDBY_FROM;
        self.due.extend(may_stand_by.then_some(self.standby_group));
        // Its `ttl` may be a mistake. The routed ones then name it to the desks that it does not reach.
        let is_wanted = self.is_routed || publisher.hears_a_routed_publisher(now);
        self.due.extend((is_due && is_wanted).then_some(self.routed_group));
    }
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddrV4;

    use super::*;
    use crate::Subscriber;

    #[test]
    fn a_publisher_whose_link_is_full_still_answers_a_new_desk() {
        let (start, buffer, settings) = (Instant::default(), &mut [0; 1472], Settings::default());
        let (address, mut repeater) = (SocketAddrV4::new([192, 0, 2, 1].into(), 1000), Repeater::new(start, &settings));
        let mut publisher = Publisher::new(settings.clone(), "feed", [1; 32], start).unwrap();
        let mut desk = Subscriber::new(settings, [2; 32], start).unwrap();
        publisher.declare(start, "a").unwrap();
        desk.subscribe(start, "a", Duration::ZERO).unwrap();
        for now in (0..500).map(|millis| start + ms(millis)) {
            while let Some(sent) = repeater.poll_announcement(now, &mut publisher, buffer) {
                desk.handle_datagram(now, address, &buffer[..sent.len]);
            }
            desk.note_drained(now);
            while let Some(sent) = desk.poll_transmit(now, buffer) {
                publisher.handle_datagram(now, address, &buffer[..sent.len]);
            }
        }
        assert_eq!(publisher.listeners().count(), 1);
    }
}

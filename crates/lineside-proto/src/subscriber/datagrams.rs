//! Takes in datagrams, and hands each to its feed.

use std::net::SocketAddrV4;
use std::time::Duration;

use super::parts::Subscriber;
use super::presence::{Freeze, Standing};
use super::{freshness, unseen_freeze};
use crate::other_formats::OtherFormat;
use crate::settings::HEARTBEAT_INTERVAL;
use crate::wire::{self, Body, Decoded, DecodedRecords, LiveData, Packet};
use crate::{Epoch, Instant, Place, Read};

/// A packet, with the slot of its epoch if that is known.
struct Sorted<'a> {
    epoch: Epoch,
    slot: Option<usize>,
    body: Body<'a>,
}

impl Subscriber {
    /// For how long it has been running and has read all that came.
    pub fn listened(&self) -> Duration {
        self.listened
    }

    /// The publishers of another wire format that it has heard, or heard of, in the last window of listening.
    pub fn other_formats(&self) -> impl Iterator<Item = &OtherFormat> {
        self.other_formats.all()
    }

    /// A time before which nothing that came is left unread.
    pub fn read_until(&self) -> Instant {
        self.reading.until()
    }

    /// Takes in a datagram from any group or peer.
    pub fn handle_datagram(&mut self, now: Instant, from: SocketAddrV4, bytes: &[u8]) {
        self.handle_waiting_datagram(now, Duration::ZERO, from, bytes);
    }

    /// The same, from a driver that knows how long it has [waited](Read::waited) in its socket.
    pub fn handle_waiting_datagram(&mut self, now: Instant, waited: Duration, from: SocketAddrV4, bytes: &[u8]) {
        self.handle_read_datagram(&Read::plain(now, waited), from, bytes);
    }

    /// The same, with all that a driver can say.
    pub fn handle_read_datagram(&mut self, read: &Read<'_>, from: SocketAddrV4, bytes: &[u8]) {
        let &Read { at: now, waited, place, buffer } = read;
        self.desk.inbox.set_source(buffer);
        self.desk.place = place;
        self.desk.counters.packets_received += 1;
        (self.desk.came_at, self.desk.idle_wait) = self.reading.note_datagram(now, waited);
        if self.desk.swamp.has_left_any() {
            // It keeps a queue of its own standing, which says nothing of the path.
            self.desk.idle_wait = now - self.desk.came_at;
        }
        self.desk.swamp.note_datagram(bytes.len());
        self.desk.unread.note_datagram(now - self.desk.came_at);
        match place {
            Place::Follower => self.desk.width.note_follower(bytes.len()),
            Place::Alone | Place::Head => self.desk.width.note_datagram(self.desk.came_at, bytes.len()),
        }
        let mut room = std::mem::take(&mut self.decoded);
        match self.read_live_data(bytes, &mut room) {
            Some((packet, decoded)) => self.handle_packet(now, from, bytes, packet, Some(decoded)),
            None => self.handle_rare_datagram(now, from, bytes),
        }
        self.decoded = room;
    }

    /// Reads sound live data of a known epoch, and has what it will touch brought into the cache meanwhile. A desk has
    /// hundreds of lanes and streams, and each is pushed out by the payloads that come between two of its packets.
    #[inline(always)]
    fn read_live_data<'a>(
        &self,
        bytes: &'a [u8],
        room: &'a mut Vec<Decoded>,
    ) -> Option<(Sorted<'a>, DecodedRecords<'a>)> {
        let begun = LiveData::begin(bytes)?;
        // Each record says where the next begins, so they would otherwise be fetched one after another.
        lineside_prefetch::item(bytes, 0, bytes.len());
        let (epoch, slot) = (begun.epoch, *self.slots.get(&begun.epoch)?);
        let feed = self.feeds[slot].as_ref()?;
        feed.live.prefetch(begun.group);
        self.desk.ring.prefetch(bytes.len());
        let (data, decoded) = begun.finish(room, |topic| feed.streams().prefetch(topic))?;
        Some((Sorted { epoch, slot: Some(slot), body: Body::Data(data) }, decoded))
    }

    #[inline(never)]
    fn handle_rare_datagram(&mut self, now: Instant, from: SocketAddrV4, bytes: &[u8]) {
        let Packet { epoch, body } = match Packet::parse_counting(bytes, &mut self.desk.counters.unknown_sections) {
            Ok(Packet { epoch, body: Body::Beacon(beat) }) => {
                if !self.desk.groups.hears_beacons || self.slots.contains_key(&epoch) {
                    return;
                }
                Packet { epoch, body: Body::Greeting(beat) }
            }
            Ok(packet) => packet,
            Err(reason) => {
                let news = self.other_formats.hear(now, from, bytes, |epoch| self.slots.contains_key(&epoch));
                news.into_iter().for_each(|_| self.peers.note_other_format(from));
                news.cloned().into_iter().for_each(|it| self.tell_of_other_format(it));
                return self.desk.counters.count_malformed(reason);
            }
        };
        self.handle_packet(now, from, bytes, Sorted { epoch, slot: self.slots.get(&epoch).copied(), body }, None);
    }

    /// This is compiled twice, with the calls that match on the body. The copy for live data keeps its packet in
    /// registers, and has none of the code for other kinds.
    #[inline(always)]
    fn handle_packet(
        &mut self,
        now: Instant,
        from: SocketAddrV4,
        bytes: &[u8],
        Sorted { epoch, slot, body }: Sorted<'_>,
        decoded: Option<DecodedRecords<'_>>,
    ) {
        if matches!(body, Body::Heartbeat(_))
            && now - std::mem::replace(&mut self.beat_heard_at, now) > HEARTBEAT_INTERVAL * 3
            && self.feeds.iter().flatten().any(|feed| feed.should_be_heard(now))
        {
            self.desk.hears_again_at = Some(now);
        }
        let slot = match (slot, &body) {
            (Some(slot), _) => Some(slot),
            (None, Body::Heartbeat(beat) | Body::Greeting(beat)) => {
                self.blackouts.meet(self.desk.came_at, beat.uptime);
                self.discover(now, from, epoch, beat)
            }
            (None, _) => return self.desk.counters.dropped_unknown_epoch += 1,
        };
        if slot.is_some_and(|slot| self.is_pinned(slot)) {
            self.unpin();
        }
        // A watch can be complete before the first heartbeat, so an unproven greeting counts too.
        if let (Some(_), Body::Heartbeat(beat) | Body::Greeting(beat)) = (slot, &body)
            && let Some(foreigner) = beat.foreigner
        {
            let news = self.other_formats.hear_of(now, foreigner, |epoch| self.slots.contains_key(&epoch));
            news.cloned().into_iter().for_each(|it| self.tell_of_other_format(it));
        }
        match (slot, &body) {
            (Some(slot), Body::Heartbeat(beat)) => {
                self.hear_of_others(now, slot, beat, wire::is_copy(bytes));
                self.hear_forwarded(now, slot, beat.forwarded.clone());
            }
            (Some(slot), Body::Ends(ends)) => self.tell_of_ends(now, slot, ends),
            _ => {}
        }
        let voucher = match (slot, &body) {
            (Some(slot), Body::Heartbeat(beat)) => self.find_voucher(now, slot, beat),
            _ => None,
        };
        let Some((slot, Some(feed))) = slot.map(|slot| (slot, &mut self.feeds[slot])) else { return };
        let is_unproven = feed.contact.token().is_none();
        let may_be_admitted =
            feed.life.standing == Standing::Pending && (matches!(body, Body::Welcome(_)) || voucher.is_some());
        self.may_greet |= self.holds_hellos && is_unproven && matches!(body, Body::Welcome(_));
        if matches!(body, Body::Catalog(_)) || feed.liveness.is_silent() {
            self.monitor.note_news();
        }
        let has_messages = matches!(body, Body::Data(_) | Body::Replay(_));
        if has_messages {
            self.data_heard_at = now;
        }
        self.dormancy.wake(slot);
        feed.path.size_check.note_datagram(now, &body, bytes.len());
        feed.path.note_arrival(&body, wire::is_copy(bytes), self.desk.idle_wait);
        if let (Body::Heartbeat(beat), Some(_)) = (&body, feed.contact.token()) {
            if !wire::is_copy(bytes) {
                self.roll_call.hear(now, *from.ip(), beat);
                self.roll_call.hear_of(now, beat);
                feed.contact.heard_from(from).iter().for_each(|it| self.peers.hear_multicast(*it.ip()));
                self.standby.hear(now, slot, beat);
            }
            if let Some(host) = beat.neighbour.filter(|_| self.blind_since.is_some())
                && (wire::is_copy(bytes) || self.roll_call.unheard(now).any(|unheard| unheard == host))
            {
                self.peers.hear_of(host);
            }
        }
        if let Body::Heartbeat(beat) | Body::Greeting(beat) = &body {
            beat.pledge.into_iter().for_each(|pledge| feed.survey.deadline.hear(beat, pledge, self.monitor.limit()));
            let sent_at = self.desk.came_at.min(now - feed.contact.uptime_at(now).saturating_sub(beat.uptime));
            // While a publisher was stopped, its silence was no sign of a cut.
            let unheard = beat.uptime.saturating_sub(feed.liveness.beat_uptime);
            self.hush.hear(feed.voice(sent_at - unheard.saturating_sub(beat.stopped_for.unwrap_or_default())), sent_at);
        }
        let (is_welcome, lacked_boot) = (matches!(body, Body::Welcome(_)), feed.life.boot.is_none());
        let is_for_merge = feed.is_member() && (is_welcome || matches!(body, Body::Catalog(_) | Body::Located(_)));
        feed.handle(now, from, body, decoded, &mut self.desk);
        if let Some(voucher) = voucher {
            feed.handle_voucher(now, from, voucher, &mut self.desk);
        }
        let has_news_of_clock =
            feed.survey.clock.is_unsure() && (is_welcome || (lacked_boot && feed.life.boot.is_some()));
        self.timers.set(slot, feed.deadline());
        // Messages are most of what comes, and can end a rest only by showing a hole.
        let rests_until =
            (self.rests.has(slot) && (!has_messages || feed.is_fetching())).then(|| feed.rests_until(now));
        let is_unsettled = rests_until == Some(None) && !feed.is_settled(now);
        if let Some(freeze) = feed.contact.freeze.take() {
            self.share_freeze(now, freeze);
        } else if may_be_admitted && feed.contact.token().is_some() {
            if is_unproven && !self.hearsay.is_sought(epoch) {
                unseen_freeze::suspect(slot, &mut self.feeds, &self.desk);
            }
            self.settle_names(now);
        }
        if is_for_merge {
            self.attend_to_member(now, slot);
        }
        if has_news_of_clock {
            self.narrow_ages(now, slot);
        }
        match rests_until {
            Some(Some(until)) => self.rests.renew(slot, until),
            Some(None) => {
                self.rests.end(slot);
                self.review_soon(now);
            }
            None => {}
        }
        if is_unsettled {
            self.monitor.survey_by(now);
        }
    }

    /// No more will be handed in from the last datagram's buffer.
    pub(crate) fn let_go_of_read_buffer(&mut self) {
        self.desk.inbox.let_go_of_sources();
    }

    /// Every datagram that arrived before `at` has been taken in. Say so after each read that empties the sockets:
    /// until then no publisher is called silent, since its heartbeats may be waiting there.
    pub fn note_drained(&mut self, at: Instant) {
        self.reading.note_drained(at);
        self.desk.unread.note_drained();
        while let Some(slot) = self.desk.unfollowed_trails.pop() {
            let Some(feed) = &mut self.feeds[slot] else { continue };
            feed.follow_trails(&mut self.desk);
            self.timers.set(slot, feed.deadline());
        }
    }

    /// So many more datagrams were dropped because a socket was full. Heartbeats may have been among them.
    pub fn note_overflow(&mut self, datagrams: u64) {
        self.reading.note_overflow(datagrams);
        self.desk.swamp.note_overflow(datagrams);
    }

    /// A datagram was dropped because it is not under our key.
    pub fn note_other_key(&mut self) {
        self.hearing.note_other_key();
    }

    fn tell_of_other_format(&mut self, OtherFormat { name, epoch, .. }: OtherFormat) {
        self.desk.inbox.notices.push_back(freshness::Notice::OtherFormat { publisher: name.into(), epoch });
        self.monitor.note_news();
    }

    /// Only the publishers that were known before a freeze show it, and each shows the same one.
    fn share_freeze(&mut self, now: Instant, freeze: Freeze) {
        if self.desk.freeze.is_none_or(|last| freeze.after >= last.before) {
            let length = freeze.length.saturating_add(self.desk.freeze.map_or(Duration::ZERO, |last| last.length));
            let freeze = *self.desk.freeze.insert(Freeze { length, ..freeze });
            self.each_feed(|feed, desk| feed.allow_for_freeze(now, freeze, desk));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Publisher;
    use crate::Settings;
    use crate::subscriber::remote_epoch::RemoteEpoch;
    use crate::time::ms;

    /// For each millisecond of a desk's first two seconds: the pages of heartbeats, the follow-ups, and the
    /// streams that were awake for those to go through.
    fn meet_a_publisher_of(topics: usize) -> (Subscriber, Vec<(usize, usize, usize)>) {
        let (start, buffer) = (Instant::default(), &mut [0; 1472]);
        let address = SocketAddrV4::new([192, 0, 2, 1].into(), 1000);
        let mut publisher = Publisher::new(Settings::default(), "feed", [1; 32], start).unwrap();
        let mut subscriber = Subscriber::new(Settings::default(), [2; 32], start).unwrap();
        (0..topics).for_each(|n| _ = publisher.declare(start, &format!("topic.{n}")).unwrap());
        subscriber.subscribe(start, ">", Duration::ZERO).unwrap();
        let follow_ups = |it: &Subscriber| it.feeds.iter().flatten().map(|feed| feed.follow_ups).sum::<usize>();
        let mut steps = Vec::new();
        for now in (0..2000).map(|millis| start + ms(millis)) {
            let (before, mut pages) = (follow_ups(&subscriber), 0);
            while let Some(sent) = publisher.poll_transmit(now, buffer) {
                let bytes = &buffer[..sent.len];
                pages += usize::from(matches!(Packet::parse(bytes).unwrap().body, Body::Heartbeat(_)));
                subscriber.handle_datagram(now, address, bytes);
            }
            let awake = subscriber.feeds.iter().flatten().map(|feed| feed.streams().awake().count()).sum();
            subscriber.note_drained(now);
            while let Some(sent) = subscriber.poll_transmit(now, buffer) {
                publisher.handle_datagram(now, address, &buffer[..sent.len]);
            }
            steps.push((pages, follow_ups(&subscriber) - before, awake));
        }
        (subscriber, steps)
    }

    #[test]
    fn a_heartbeat_of_many_pages_is_followed_up_only_twice() {
        let (pages, follow_ups, _) = meet_a_publisher_of(40_000).1.into_iter().rfind(|step| step.0 > 5).unwrap();
        assert!(pages > 5 && follow_ups == 2, "{follow_ups} follow-ups for {pages} pages");
    }

    #[test]
    fn topics_that_are_quiet_cost_a_desk_no_time() {
        let looks: usize = meet_a_publisher_of(16_000).1[1000..].iter().map(|step| step.2).sum();
        assert_eq!(looks, 0, "streams were awake in a quiet second");
    }

    #[test]
    fn a_long_dead_publishers_streams_are_not_surveyed() {
        let mut subscriber = meet_a_publisher_of(50).0;
        let mut seen_by = |millis: std::ops::Range<u64>| {
            for now in millis.map(|millis| Instant::default() + ms(millis)) {
                subscriber.note_drained(now);
                while subscriber.poll_transmit(now, &mut [0; 1472]).is_some() {}
                subscriber.consume_events(usize::MAX);
            }
            subscriber.feeds.iter().flatten().map(|feed| feed.survey.streams_seen).sum::<usize>()
        };
        let before = seen_by(2000..60_000);
        let seen = seen_by(60_000..61_000) - before;
        assert!(seen <= 50, "in a second it looked at {seen} streams of a publisher that is long dead");
    }

    #[test]
    fn a_long_dead_publishers_debt_is_not_reckoned_at_every_step() {
        assert_the_dead_are_left_alone(|feed| feed.reckonings);
    }

    #[test]
    fn a_long_dead_publishers_streams_are_not_reviewed() {
        assert_the_dead_are_left_alone(|feed| feed.reviews);
    }

    fn assert_the_dead_are_left_alone(count: fn(&RemoteEpoch) -> usize) {
        let mut subscriber = meet_a_publisher_of(50).0;
        let [before, after] = [2000..60_000, 60_000..61_000].map(|millis| {
            for now in millis.map(|millis| Instant::default() + ms(millis)) {
                subscriber.note_drained(now);
                while subscriber.poll_transmit(now, &mut [0; 1472]).is_some() {}
                subscriber.consume_events(usize::MAX);
            }
            subscriber.feeds.iter().flatten().map(count).sum::<usize>()
        });
        assert!(after - before <= 1, "it went through the streams of the dead {} times in a second", after - before);
    }

    #[test]
    fn a_reminder_names_no_host_that_is_merely_silent() {
        let (mut subscriber, mut named) = (meet_a_publisher_of(1).0, Vec::new());
        for now in (2000..5000).map(|millis| Instant::default() + ms(millis)) {
            subscriber.note_drained(now);
            while subscriber.poll_transmit(now, &mut [0; 1472]).is_some() {}
            let source = |change| if let crate::Membership::Remind(_, source) = change { source } else { None };
            named.extend(std::iter::from_fn(|| subscriber.poll_membership()).filter_map(source));
        }
        assert!(!named.is_empty() && !named.contains(&[192, 0, 2, 1].into()), "{named:?}");
    }
}

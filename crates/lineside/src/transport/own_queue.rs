//! How much of a publisher's multicast waits in its host's queue, and how much may.
//!
//! A queue may hold seconds, or drop without a word, so its refusals bound nothing. A publisher therefore sends in *flights*.
//! Once a flight has queued up, it waits until that has nearly left, and sizes the next by how quickly it went.
//! CoDel drops only from a queue that stays long for 100 ms, and so leaves flights alone. See journal/own-queue.md.
//!
//! It goes by the kernel's reports of departures. The socket's count of unsent bytes would not do: across a veth it also
//! has what waits at a slow desk's port, and no publisher may wait for that. But when that count is 0, nothing is queued.

use std::time::Duration;

use lineside_proto::Instant;

use super::{BATCH, Datagram, Purpose, Room};
use crate::sys::Departure;

/// A flight takes the link between half of this and all of it.
const FLIGHT: Duration = Duration::from_millis(40);

/// Behind other senders' packets a flight may take so many times as long as it has waited, or they would crowd it out.
const SHARE: u32 = 8;
/// A wait as short as this may be for its own first packet.
const OWN_WAIT: Duration = Duration::from_millis(10);
/// The wait and the flight together stay within the first of these, unless that leaves the flight less than the second.
const LONGEST_QUEUE: Duration = Duration::from_millis(1500);
const SURE_SHARE: Duration = Duration::from_millis(400);

/// In packets. It takes two departures to tell a speed.
const LEAST_LIMIT: usize = 2;
const FIRST_LIMIT: usize = 8;
const MOST_LIMIT: usize = 1 << 16;

/// The next flight follows when no more than one packet in so many is left, so that the link is not idle.
const OVERLAP: usize = 16;

/// After the queue has dropped packets unsaid, flights do not grow for this long.
const WARY_FOR: Duration = Duration::from_secs(1);

/// After it has dropped or reordered any, they take no larger share for this long. It would push out packets, or is fair already.
const MODEST_FOR: Duration = Duration::from_secs(30);

/// A link of 10 kbit/s sends a packet in this time.
const STUCK_AFTER: Duration = Duration::from_secs(1);

/// Each virtual device on a packet's way reports it again. So many of the latest are known apart.
const REMEMBERED: usize = 1024;

/// What the reports are worth on this interface.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Reports {
    Awaited,
    Complete,
    /// The driver makes none. It is no veth, so the socket's unsent bytes stand in for them.
    Absent,
    /// The queue frees the socket of packets that it still holds, as netem does. So none is known to be dropped.
    Late,
}

/// A flight that is being waited for.
struct Flight {
    size: usize,
    began_at: Instant,
    /// How long it took to send. If it leaves in no more than that, it has added nothing to the queue.
    sent_in: Duration,
    /// How many earlier packets have yet to leave.
    ahead: usize,
    /// How long it is known to have waited for its first departure.
    waited: Duration,
    departed: usize,
    /// When the first and the latest of those left.
    times: Option<(Duration, Duration)>,
}

pub(super) struct OwnQueue {
    queued: usize,
    limit: usize,
    flight: Option<Flight>,
    /// How many packets have been sent since the last flight, besides heartbeats, and when the first was.
    loaded: (usize, Instant),
    /// The size of the last flight, unless the queue has since emptied with no wait.
    last_size: usize,
    /// Whether messages have been sent since the queue was last empty.
    holds_messages: bool,
    /// Whether the socket may still hold messages of a batch that asked for no report.
    may_hold_unwatched: bool,
    /// When it was last empty, or a flight ended.
    short_at: Instant,
    moved_at: Instant,
    wary_until: Instant,
    modest_until: Instant,
    /// The number after the highest that was reported.
    next_to_leave: u32,
    /// Refusals may have used up numbers as far as this one.
    refused_through: Option<u32>,
    reports: Reports,
    /// The departures since the last review.
    recent: Flight,
    /// The socket's unsent bytes at the last look, and how many packets were queued then.
    unsent: (u32, usize),
    /// The socket's next number is at least this.
    next_id: u32,
    has_newest_left: bool,
    was_seen_empty: bool,
    /// How many packets have been sent since the last review that asked for no report.
    unreported: usize,
    /// The queue was found empty with packets unreported, when this was the next number.
    written_off_before: Option<u32>,
    /// For each remainder, the number after the latest that was reported.
    seen: Box<[u32; REMEMBERED]>,
}

impl Flight {
    fn of(size: usize, began_at: Instant) -> Self {
        Self { size, began_at, sent_in: Duration::ZERO, ahead: 0, waited: Duration::ZERO, departed: 0, times: None }
    }

    fn note(&mut self, at: Duration) {
        if self.ahead > 0 {
            self.ahead -= 1;
            return;
        }
        self.departed += 1;
        self.times = Some((self.times.map_or(at, |it| it.0), at));
    }

    /// How many packets the next may have, at its speed.
    fn fitting(&self) -> Option<usize> {
        let (first, last) = self.times.filter(|_| self.departed >= LEAST_LIMIT)?;
        let most = LONGEST_QUEUE.saturating_sub(self.waited).max(SURE_SHARE);
        let time = (self.waited.saturating_sub(OWN_WAIT) * SHARE).clamp(FLIGHT, most);
        Some(((self.departed - 1) as f64 * time.div_duration_f64(last.saturating_sub(first + self.sent_in))) as usize)
    }
}

fn has_messages(sent: &[Datagram<'_>]) -> bool {
    sent.iter().any(|it| it.purpose == Purpose::Data)
}

fn is_before(id: u32, other: u32) -> bool {
    (id.wrapping_sub(other) as i32) < 0
}

impl OwnQueue {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            queued: 0,
            limit: FIRST_LIMIT,
            flight: None,
            loaded: (0, now),
            last_size: 0,
            holds_messages: false,
            may_hold_unwatched: false,
            short_at: now,
            moved_at: now,
            wary_until: now,
            modest_until: now,
            next_to_leave: 0,
            refused_through: None,
            reports: Reports::Awaited,
            recent: Flight::of(0, now),
            unsent: (0, 0),
            next_id: 0,
            has_newest_left: true,
            was_seen_empty: false,
            unreported: 0,
            written_off_before: None,
            seen: Box::new([0; REMEMBERED]),
        }
    }

    /// The same socket sends through another driver from now on.
    pub(super) fn note_new_interface(&mut self) {
        (self.reports, self.limit, self.was_seen_empty) = (Reports::Awaited, FIRST_LIMIT, false);
    }

    /// The kernel has taken these, as so many packets.
    pub(super) fn note_sent(&mut self, now: Instant, sent: &[Datagram<'_>], packets: usize) {
        if self.queued == 0 {
            (self.short_at, self.moved_at) = (now, now);
        }
        self.queued += packets;
        (self.next_id, self.has_newest_left) = (self.next_id.wrapping_add(packets as u32), false);
        let load = sent.iter().filter(|it| it.purpose != Purpose::Control).count().min(packets);
        self.loaded = (self.loaded.0 + load, if self.loaded.0 == 0 { now } else { self.loaded.1 });
        self.holds_messages |= std::mem::take(&mut self.may_hold_unwatched) || has_messages(sent);
    }

    /// The kernel has taken these into an empty socket, with no report. Those of the next that has one stand for theirs.
    pub(super) fn note_unwatched(&mut self, sent: &[Datagram<'_>]) {
        self.may_hold_unwatched = has_messages(sent);
    }

    /// Such messages have left once the socket is empty.
    pub(super) fn follow_unwatched(&mut self, is_socket_empty: impl FnOnce() -> bool) {
        self.may_hold_unwatched = self.may_hold_unwatched && !is_socket_empty();
    }

    /// So many more went before the last of those, whose report stands for theirs.
    pub(super) fn note_unreported(&mut self, packets: usize) {
        self.unreported += packets;
    }

    /// The queue has refused a packet, which has used up a number.
    pub(super) fn note_refused(&mut self) {
        self.next_id = self.next_id.wrapping_add(1);
    }

    /// A call has not sent all that it was given. It is not known exactly which numbers that has used up.
    pub(super) fn note_cut_short(&mut self) {
        self.refused_through = Some(self.next_id.wrapping_add(BATCH as u32));
    }

    pub(super) fn note_departure(&mut self, now: Instant, Departure { id, at }: Departure) {
        let (seen, after) = (&mut self.seen[id as usize % REMEMBERED], id.wrapping_add(1));
        if is_before(id, *seen) {
            return;
        }
        *seen = after;
        self.refused_through.take_if(|it| is_before(*it, self.next_to_leave));
        if is_before(self.next_to_leave, id) && self.refused_through.is_none() {
            self.modest_until = now + MODEST_FOR;
        }
        if is_before(self.next_to_leave, after) {
            self.next_to_leave = after;
        }
        if self.written_off_before.take().is_some_and(|it| is_before(id, it)) {
            self.reports = Reports::Late;
        } else if self.reports != Reports::Late {
            self.reports = Reports::Complete;
        }
        if !is_before(after, self.next_id) {
            (self.next_id, self.has_newest_left) = (after, true);
        }
        self.count_departure(now, at);
    }

    /// Where the driver makes no reports, packets are taken to have left in proportion as these bytes have fallen.
    pub(super) fn note_unsent_bytes(&mut self, now: Instant, bytes: u32) {
        let (bytes_before, queued_before) = self.unsent;
        if self.reports == Reports::Absent && bytes <= bytes_before {
            let left = (queued_before as u64 * u64::from(bytes)).div_ceil(bytes_before.max(1).into());
            (left as usize..self.queued).for_each(|_| self.count_departure(now, now - Instant::default()));
        }
        self.unsent = (bytes, self.queued);
    }

    fn count_departure(&mut self, now: Instant, at: Duration) {
        (self.queued, self.moved_at) = (self.queued.saturating_sub(1), now);
        self.flight.iter_mut().chain([&mut self.recent]).for_each(|it| it.note(at));
    }

    /// The socket had nothing unsent before the last reports were read. Says whether messages may have been dropped.
    pub(super) fn note_socket_empty(&mut self, now: Instant, has_all_reports: bool) -> bool {
        let missing = std::mem::take(&mut self.queued);
        if missing == 0 || !has_all_reports {
            return false;
        }
        self.written_off_before = Some(self.next_id);
        if self.reports == Reports::Awaited {
            self.reports = Reports::Absent;
        }
        if self.reports != Reports::Complete {
            return false;
        }
        if let Some(flight) = self.flight.take() {
            self.limit = flight.departed.clamp(LEAST_LIMIT, self.limit);
        } else {
            self.limit = (self.limit / 2).max(LEAST_LIMIT);
        }
        self.wary_until = now + WARY_FOR;
        self.holds_messages
    }

    /// Call it when all reports have been read.
    pub(super) fn review(&mut self, now: Instant) {
        self.was_seen_empty = self.is_known_empty() && !self.has_dropped_lately(now);
        // What the newest has overtaken, and does not follow, is gone, though a port further on may still hold others.
        if self.has_newest_left && now - self.moved_at >= FLIGHT {
            self.queued = 0;
        }
        self.flight.iter_mut().for_each(|it| {
            if now < self.modest_until {
                it.waited = Duration::ZERO;
            } else if it.departed == 0 {
                it.waited = now - it.began_at;
            }
        });
        let most = if self.has_dropped_lately(now) { self.limit } else { MOST_LIMIT };
        let recent = std::mem::replace(&mut self.recent, Flight::of(0, now));
        let unreported = std::mem::take(&mut self.unreported);
        if let Some(flight) = self.flight.take_if(|it| self.queued == 0 || it.departed >= it.size - it.size / OVERLAP) {
            let growth = if flight.waited > FLIGHT { 4 } else { 2 };
            self.limit = flight.fitting().unwrap_or(self.limit).clamp(LEAST_LIMIT, most.min(growth * self.limit));
            (self.short_at, self.loaded.0, self.last_size) = (now, 0, flight.size);
        } else if self.queued == 0 {
            let shown = recent.fitting().unwrap_or(0).min(2 * recent.departed).max(2 * unreported);
            self.limit = self.limit.max(shown.min(BATCH).min(most));
            self.last_size = 0;
        }
        if self.queued == 0 {
            (self.loaded.0, self.holds_messages) = (0, false);
        }
        let (size, (loaded, since)) = (self.loaded.0.min(self.queued), self.loaded);
        // The link may have become slower since the limit was set.
        let is_lasting = size > BATCH + 2 * self.last_size && now - self.short_at >= FLIGHT;
        if self.flight.is_none() && (2 * size > self.limit || is_lasting) {
            let sent_in = (now - since).mul_f64(size as f64 / loaded as f64);
            self.flight = Some(Flight { sent_in, ahead: self.queued - size, ..Flight::of(size, now) });
        }
    }

    /// A link that has shown itself wide can take a whole batch.
    pub(super) fn room(&self, now: Instant, is_wide: bool) -> Room {
        match self.flight {
            _ if self.reports == Reports::Late => Room::For(BATCH),
            _ if self.queued > 0 && now - self.moved_at >= STUCK_AFTER => {
                Room::Stuck { holds_messages: self.holds_messages }
            }
            Some(_) => Room::Full,
            None if is_wide && !self.has_dropped_lately(now) => Room::For(BATCH),
            None => Room::For(self.limit.saturating_sub(self.loaded.0.min(self.queued)).max(1)),
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.queued == 0
    }

    /// Whether all that was sent has been reported to have left, or has been dropped.
    pub(super) fn is_known_empty(&self) -> bool {
        self.is_empty() && self.reports == Reports::Complete
    }

    /// Whether the driver had reported every packet at the last review, so that no more than one batch is queued, besides
    /// one that is unwatched.
    pub(super) fn was_seen_empty(&self) -> bool {
        self.was_seen_empty
    }

    /// The packets that have not left are in some other queue.
    pub(super) fn forget_queued(&mut self) {
        (self.queued, self.flight, self.loaded.0, self.holds_messages) = (0, None, 0, false);
    }

    pub(super) fn holds_messages(&self) -> bool {
        self.holds_messages
    }

    pub(super) fn has_dropped_lately(&self, now: Instant) -> bool {
        now < self.wary_until
    }

    /// Whether it has been given far more than it had room for, as the slower of two LANs is.
    pub(super) fn is_overfull(&self) -> bool {
        matches!(self.reports, Reports::Complete | Reports::Absent) && self.queued >= 2 * self.limit + BATCH
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;
    use crate::transport::{Destination, Group};

    const DATA: Datagram<'_> = Datagram { to: Destination::Group(Group(1)), purpose: Purpose::Data, bytes: b"" };

    /// A tight loop in front of a queue that drops from its head. Times are in microseconds.
    struct Host {
        gauge: OwnQueue,
        now: u64,
        /// The number of each queued packet, and when it came.
        queue: VecDeque<(u32, u64)>,
        free_at: u64,
        sent: u32,
        dropped: u32,
        drops_noticed: u32,
        /// When each packet left, and how long it had waited.
        waits: Vec<(u64, u64)>,
    }

    fn at(micros: u64) -> Instant {
        Instant::from_nanos(micros * 1000)
    }

    fn departure(id: u32, micros: u64) -> Departure {
        Departure { id, at: Duration::from_micros(micros) }
    }

    /// Ten seconds on a link that takes so long for a packet, behind a queue that holds so many.
    fn flood(packet_time: u64, depth: usize) -> Host {
        let (queue, waits) = Default::default();
        let gauge = OwnQueue::new(at(0));
        let mut it = Host { gauge, now: 0, queue, free_at: 0, sent: 0, dropped: 0, drops_noticed: 0, waits };
        while it.now < 10_000_000 {
            if let Room::For(count) = it.gauge.room(at(it.now), false) {
                for _ in 0..count.min(BATCH) {
                    it.dropped += u32::from(it.queue.len() == depth && it.queue.pop_front().is_some());
                    it.queue.push_back((it.sent, it.now));
                    it.gauge.note_sent(at(it.now), &[DATA], 1);
                    it.sent += 1;
                }
            }
            it.now += 100;
            while let Some((id, came_at)) = it.queue.pop_front_if(|head| it.free_at.max(head.1) + packet_time <= it.now)
            {
                it.free_at = it.free_at.max(came_at) + packet_time;
                it.waits.push((it.free_at, it.free_at - came_at));
                it.gauge.note_departure(at(it.now), departure(id, it.free_at));
            }
            it.drops_noticed += u32::from(it.queue.is_empty() && it.gauge.note_socket_empty(at(it.now), true));
            it.gauge.review(at(it.now));
        }
        it
    }

    /// It has sent one packet that has left, and then so many more.
    fn having_sent(packets: usize) -> OwnQueue {
        let mut queue = OwnQueue::new(at(0));
        queue.note_sent(at(0), &vec![DATA; 1 + packets], 1 + packets);
        queue.note_departure(at(0), departure(0, 0));
        queue.review(at(0));
        queue
    }

    #[test]
    fn a_flood_fills_a_link_of_any_speed_and_keeps_its_queue_short() {
        for packet_time in [10, 100, 1000, 10_000] {
            let Host { waits, .. } = flood(packet_time, 1_000_000);
            let longest = waits.iter().map(|it| it.1).max().unwrap();
            assert!(longest <= 80_000, "{longest} µs at {packet_time} µs a packet");
            assert!(waits.len() as u64 * packet_time > 9_500_000, "{} left at {packet_time} µs each", waits.len());
        }
    }

    /// CoDel's defaults are 5 and 100 ms.
    #[test]
    fn a_flood_never_keeps_its_queue_long_for_codels_interval() {
        for packet_time in [10, 100, 1000] {
            let short = Vec::from_iter(flood(packet_time, 1_000_000).waits.into_iter().filter(|it| it.1 < 5000));
            let times = Vec::from_iter(short.iter().map(|it| it.0).chain([10_000_000]));
            assert!(times.windows(2).all(|it| it[1] - it[0] < 100_000), "at {packet_time} µs a packet");
        }
    }

    #[test]
    fn a_flood_loses_little_in_a_queue_that_is_shorter_than_a_flight() {
        for (packet_time, depth) in [(10, 100), (250, 100), (250, 10), (1000, 3)] {
            let Host { sent, dropped, drops_noticed, .. } = flood(packet_time, depth);
            assert!(dropped * 50 < sent, "{dropped} of {sent} with room for {depth}");
            assert_eq!(drops_noticed > 0, dropped > 0);
        }
    }

    #[test]
    fn a_flood_behind_100_ms_of_another_senders_packets_gets_half_of_the_link() {
        let (mut queue, mut now, mut sent) = (OwnQueue::new(at(0)), 0, 0);
        while now < 10_000_000 {
            let first = sent;
            while let Room::For(count) = queue.room(at(now), false) {
                queue.note_sent(at(now), &vec![DATA; count.min(BATCH)], count.min(BATCH));
                queue.review(at(now));
                sent += count.min(BATCH) as u32;
            }
            now += 100_000;
            queue.review(at(now));
            for id in first..sent {
                now += 1000;
                queue.note_departure(at(now), departure(id, now));
            }
            queue.review(at(now));
        }
        assert!(sent > 5000, "{sent} of 10,000");
    }

    /// The link takes a packet each millisecond, and the feed has one for every second of those.
    #[test]
    fn a_paced_feed_and_its_heartbeats_keep_up_behind_200_ms_of_an_upload() {
        let (mut queue, mut due, mut next_id, mut backlog) =
            (OwnQueue::new(at(0)), VecDeque::<(u32, u64)>::new(), 0, 0);
        for now in (0..10_000_000).step_by(1000) {
            while let Some((id, time)) = due.pop_front_if(|it| it.1 <= now) {
                queue.note_departure(at(now), departure(id, time));
            }
            queue.review(at(now));
            backlog += usize::from(now % 2000 == 0);
            let count = if let Room::For(count) = queue.room(at(now), false) { count.min(backlog) } else { 0 };
            backlog -= count;
            let beats = std::iter::repeat_n(
                Datagram { purpose: Purpose::Control, ..DATA },
                if now % 50_000 == 0 { 2 } else { 0 },
            );
            for datagram in beats.chain(std::iter::repeat_n(DATA, count)) {
                queue.note_sent(at(now), &[datagram], 1);
                due.push_back((next_id, due.back().map_or(0, |it| it.1 + 1000).max(now + 200_000)));
                next_id += 1;
            }
            assert!(backlog < 500, "a second behind at {now} µs");
        }
    }

    #[test]
    fn packets_that_are_reported_again_further_on_make_no_room() {
        let mut queue = having_sent(8);
        (0..8).for_each(|_| queue.note_departure(at(100), departure(0, 100)));
        queue.review(at(100));
        assert_eq!(queue.room(at(100), false), Room::Full);
        assert_eq!(queue.room(at(0) + STUCK_AFTER, false), Room::Stuck { holds_messages: true });
    }

    #[test]
    fn a_dropped_packet_is_not_waited_for_while_a_desks_port_keeps_the_socket_from_emptying() {
        let mut queue = having_sent(8);
        queue.note_departure(at(100), departure(8, 100));
        queue.review(at(100) + FLIGHT);
        assert!(matches!(queue.room(at(100) + STUCK_AFTER, false), Room::For(_)) && !queue.holds_messages());
    }

    #[test]
    fn a_driver_that_reports_nothing_is_not_taken_to_drop_and_is_followed_by_the_sockets_unsent_bytes() {
        let mut queue = OwnQueue::new(at(0));
        queue.note_sent(at(0), &[DATA], 8);
        assert!(!queue.note_socket_empty(at(0), true));
        queue.note_sent(at(0), &[DATA; 8], 8);
        let rooms = [(0, 16_000), (10_000, 8000), (20_000, 0)].map(|(micros, bytes)| {
            queue.note_unsent_bytes(at(micros), bytes);
            queue.review(at(micros));
            queue.room(at(micros), false)
        });
        assert_eq!(rooms, [Room::Full, Room::Full, Room::For(16)]);
    }

    #[test]
    fn a_queue_that_frees_the_socket_early_is_not_taken_to_drop_once_a_packet_has_turned_up() {
        let mut queue = having_sent(1);
        assert!(queue.note_socket_empty(at(0), true));
        queue.note_sent(at(100), &[DATA], 8);
        queue.note_departure(at(100), departure(1, 100));
        assert!(!queue.note_socket_empty(at(100), true));
    }

    #[test]
    fn a_queue_that_sticks_behind_an_unwatched_batch_holds_messages_unless_the_socket_was_seen_empty() {
        for was_seen_empty in [false, true] {
            let mut gauge = OwnQueue::new(at(0));
            gauge.note_unwatched(&[DATA; 5]);
            gauge.follow_unwatched(|| was_seen_empty);
            gauge.note_sent(at(0), &[Datagram { purpose: Purpose::Control, ..DATA }], 1);
            assert_eq!(gauge.room(at(2_000_000), true), Room::Stuck { holds_messages: !was_seen_empty });
        }
    }
}

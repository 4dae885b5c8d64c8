//! Following a publisher's multicast through its host's queue, to tell how much more there is room for.

use std::time::Duration;

use lineside_proto::Instant;

use super::Multicast;
use crate::sys::netlink::Footing;
use crate::sys::{self, DepartureReader};
use crate::transport::own_queue::OwnQueue;
use crate::transport::{BATCH, Room};

/// A close takes a queue for stuck after so many pauses in a row in which it has not moved. A starved process takes
/// longer over them, and so allows a starved kernel longer too.
const DRAIN_PAUSES: u32 = 1500;
const DRAIN_PAUSE: Duration = Duration::from_millis(2);

/// Only a publisher has one, from when it first asks for room.
pub(super) struct Gauge {
    reader: DepartureReader,
    pub(super) queue: OwnQueue,
    /// Whether none has been lost since the queue was last empty.
    has_all_reports: bool,
}

impl Multicast {
    /// On a switch of several ports, departures are reported by any one of them, which may be a slow desk's. So that
    /// queue is not waited for, and only its drops count. Nor may a guest hold up a desk of the host's own.
    pub(super) fn has_own_link(&self) -> bool {
        match &self.ground.footing {
            Footing::Software | Footing::Card => true,
            Footing::Bridge(ports) => ports.len() <= 1 && (self.ground.footing.has_card() || !self.has_local_desk),
            Footing::OtherSwitch => false,
        }
    }

    /// Takes in what has left. Says whether the host has dropped messages without a word.
    pub(super) fn follow_queue(&mut self, now: Instant) -> bool {
        self.follow_carrier(now);
        self.follow_departures(now) | std::mem::take(&mut self.ground.has_dropped)
    }

    fn follow_departures(&mut self, now: Instant) -> bool {
        let has_own_link = self.has_own_link();
        if self.gauge.is_none() {
            let start = |reader| Gauge { reader, queue: OwnQueue::new(now), has_all_reports: true };
            self.gauge = DepartureReader::start(&self.to_groups).ok().map(start);
        }
        let Some(Gauge { reader, queue, has_all_reports }) = self.gauge.as_mut().filter(|it| !it.queue.is_empty())
        else {
            return false;
        };
        let mut read = |queue: &mut OwnQueue| reader.read(&self.to_groups, |it| queue.note_departure(now, it));
        *has_all_reports &= read(queue);
        let mut has_dropped = false;
        let unsent_bytes = if queue.is_empty() { 0 } else { sys::unsent_bytes(&self.to_groups) };
        queue.note_unsent_bytes(now, unsent_bytes);
        if !queue.is_empty() && unsent_bytes == 0 {
            // The last may have left since that reading.
            *has_all_reports &= read(queue);
            has_dropped = queue.note_socket_empty(now, *has_all_reports);
        }
        queue.review(now);
        *has_all_reports |= queue.is_empty();
        if has_own_link && (has_dropped || queue.room(now, false) == Room::Full) {
            self.egress.note_full(now);
        }
        has_dropped
    }

    /// As of the last call to [`follow_queue`](Self::follow_queue).
    pub(super) fn known_room(&self, now: Instant) -> Room {
        if !self.has_carrier {
            Room::Down
        } else if self.egress.refuses_all() {
            Room::Stuck { holds_messages: self.queue_is(OwnQueue::holds_messages) }
        } else if self.refusals.cut_off_groups(|at| self.egress.is_full(at)) {
            Room::Down
        } else {
            self.own_queue().map_or(Room::For(BATCH), |it| it.room(now, self.egress.is_wide()))
        }
    }

    pub(super) fn queue_is(&self, is_so: impl FnOnce(&OwnQueue) -> bool) -> bool {
        self.own_queue().is_some_and(is_so)
    }

    fn own_queue(&self) -> Option<&OwnQueue> {
        self.gauge.as_ref().filter(|_| self.has_own_link()).map(|it| &it.queue)
    }

    /// How much the socket has unsent, if messages may be among that.
    pub(super) fn undrained_bytes(&self) -> Option<u32> {
        self.queue_is(OwnQueue::holds_messages).then(|| sys::unsent_bytes(&self.to_groups))
    }

    /// After a drain: what is wrong, if messages are still queued.
    pub(super) fn why_undrained(&self) -> Option<String> {
        let name = &self.interface.name;
        self.undrained_bytes()
            .map(|_| format!("the last messages have not left {name}; the interface's queue is stuck"))
    }
}

/// Waits until `undrained_bytes` has none, or they no longer fall.
pub(super) fn drain(mut undrained_bytes: impl FnMut() -> Option<u32>) {
    let (mut least, mut pauses) = (u32::MAX, 0);
    while let Some(bytes) = undrained_bytes() {
        (least, pauses) = if bytes < least { (bytes, 0) } else { (least, pauses + 1) };
        if pauses == DRAIN_PAUSES {
            return;
        }
        std::thread::sleep(DRAIN_PAUSE);
    }
}

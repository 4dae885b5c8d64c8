//! Following a publisher's multicast through its host's queue, to tell how much more there is room for.

use std::time::Duration;

use lineside_proto::Instant;

use super::Multicast;
use crate::sys::netlink::Way;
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

impl Gauge {
    /// The same socket sends through other devices from now on.
    pub(super) fn note_new_interface(&mut self) {
        self.queue.note_new_interface();
        self.reader.trail.forget();
    }
}

impl Multicast {
    /// Whether the queue that reports departures is shown to be on the way to every desk. Any other may be one slow or
    /// dead desk's, and is never waited for. Nor may a guest hold up a desk of the host's own.
    pub(super) fn has_own_link(&self) -> bool {
        match self.ground.way {
            Way::Single => true,
            Way::ToGuest => !self.has_local_desk,
            Way::Shared { devices } => self.gauge.as_ref().is_some_and(|it| it.reader.trail.ends_after(devices)),
            Way::Forked => false,
        }
    }

    /// For a socket whose buffer is full: whether its packets wait anywhere but in the publisher's own queue.
    pub(super) fn is_buffer_held_elsewhere(&mut self, now: Instant) -> bool {
        if self.gauge.is_none() {
            return false;
        }
        self.follow_departures(now);
        self.own_queue().is_none_or(OwnQueue::is_known_empty)
    }

    /// Takes in what has left.
    pub(super) fn follow_queue(&mut self, now: Instant) {
        self.follow_carrier(now);
        self.follow_departures(now);
    }

    pub(super) fn follow_departures(&mut self, now: Instant) {
        if self.gauge.is_none() {
            let start = |reader| Gauge { reader, queue: OwnQueue::new(now), has_all_reports: true };
            self.gauge = DepartureReader::start(&self.to_groups).ok().map(start);
        }
        let is_traced = matches!(self.ground.way, Way::Shared { .. });
        self.gauge.iter_mut().for_each(|it| it.reader.trace(&self.to_groups, is_traced));
        self.gauge.iter_mut().for_each(|it| it.queue.follow_unwatched(|| sys::unsent_bytes(&self.to_groups) == 0));
        let Some(Gauge { reader, queue, has_all_reports }) = self.gauge.as_mut().filter(|it| !it.queue.is_empty())
        else {
            return;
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
        let is_full = has_dropped || queue.room(now, false) == Room::Full;
        if self.has_own_link() {
            if is_full {
                self.egress.note_full(now);
            }
        } else if is_traced {
            // What waits on the way to one host must not count once that is back.
            self.gauge.iter_mut().for_each(|it| it.queue.forget_queued());
        }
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

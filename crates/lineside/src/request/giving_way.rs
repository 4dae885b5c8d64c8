//! Keeping a server's share of the host's queue short, so that live messages do not wait behind replies on a slow link.

use std::time::Duration;

use lineside_proto::Instant;

/// About 2.5 ms of a link of 100 Mbit/s.
const MOST_QUEUED_BYTES: usize = 32 << 10;
/// The kernel counts about this much more than a datagram's length.
const KERNELS_BYTES: usize = 512;
const LOOK_INTERVAL: Duration = Duration::from_micros(200);
/// What has not left in this time waits for a host that is down, and is in nobody's way.
const STUCK_AFTER: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct GivingWay {
    room_bytes: usize,
    stuck_bytes: usize,
    looked_at: Instant,
    /// When there was last room.
    moved_at: Instant,
}

impl GivingWay {
    /// Takes in how much of what it has sent is still on this host.
    pub(super) fn look(&mut self, now: Instant, queued_bytes: usize) {
        let is_stuck = now - self.moved_at >= STUCK_AFTER;
        self.stuck_bytes = if is_stuck { queued_bytes } else { self.stuck_bytes.min(queued_bytes) };
        (self.room_bytes, self.looked_at) = (MOST_QUEUED_BYTES.saturating_sub(queued_bytes - self.stuck_bytes), now);
        if self.has_room() {
            self.moved_at = now;
        }
    }

    pub(super) fn has_room(&self) -> bool {
        self.room_bytes > 0
    }

    pub(super) fn note_sent(&mut self, len: usize) {
        self.room_bytes = self.room_bytes.saturating_sub(len + KERNELS_BYTES);
    }

    /// The soonest that it is worth trying to send. After a batch that used up its room, that is at once.
    pub(super) fn ready_at(&self) -> Instant {
        if self.moved_at == self.looked_at { Instant::default() } else { self.looked_at + LOOK_INTERVAL }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_waits_for_a_queue_that_drains_and_not_for_one_that_is_stuck() {
        let (mut way, start) = (GivingWay::default(), Instant::from_nanos(1 << 40));
        let mut has_room = |millis, queued_bytes| {
            way.look(start + Duration::from_millis(millis), queued_bytes);
            way.has_room()
        };
        assert!(has_room(0, 0) && !has_room(1, 40_000) && has_room(2, 20_000));
        assert!(!has_room(3, 40_000) && !has_room(150, 40_000) && has_room(250, 40_000) && !has_room(251, 80_000));
        assert!(has_room(252, 0) && !has_room(253, 40_000));
    }
}

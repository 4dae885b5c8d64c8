//! Hands an epoch's live packets to its lanes and streams.

use std::net::SocketAddrV4;
use std::time::Duration;

use super::parts::RemoteEpoch;
use crate::Instant;
use crate::subscriber::catch_up::Channel;
use crate::subscriber::desk::Desk;
use crate::subscriber::presence::Standing;
use crate::wire::{Body, LaneHeader, List, Parity, Reader, Record};

impl RemoteEpoch {
    /// Otherwise what is known of its rates and its path may be out of date.
    pub fn is_being_heard(&self, now: Instant) -> bool {
        !self.is_over() && self.live.is_being_heard(now)
    }

    pub fn are_merged_lanes_late(&self) -> bool {
        self.live.is_merged && self.live.came_late && !self.is_stale()
    }

    pub fn has_queue(&self) -> bool {
        self.recovery.has_queue()
    }

    #[inline]
    pub(super) fn receive<'a>(&mut self, now: Instant, records: impl Iterator<Item = Record<'a>>, desk: &mut Desk) {
        self.liveness.note_records(now, desk.came_at);
        // It lives, so its open notice no longer stands in for `Behind`.
        self.notices.has_told_of_unnamed &= self.life.standing != Standing::Current;
        let unheld = desk.counters.records_unheld;
        if self.streams.receive(records, &mut desk.sink()) {
            self.recovery.catch_up.wake(now);
        }
        // What was dropped for want of room is overdue at once.
        if desk.counters.records_unheld > unheld && !self.recovery.catch_up.is_fetching() {
            self.recovery.catch_up.hurry(now);
        }
        self.wake_at = self.wake_at.min(self.recovery.catch_up.deadline());
    }

    /// Takes note of a time that the publisher has put in a packet.
    #[inline]
    pub(super) fn hear_time(&mut self, now: Instant, sent_at: Duration, channel: Channel, desk: &mut Desk) {
        self.live.hear_time(now, sent_at, channel, &mut self.recovery.catch_up, desk);
    }

    /// The sockets are empty, so whatever the trails of trains have told of should have come.
    pub fn follow_trails(&mut self, desk: &mut Desk) {
        self.wake_at = self.wake_at.min(self.live.follow_trails(desk));
    }

    /// Shows a packet to its lane or shadow, and delivers what parity recovers by it.
    #[inline(always)]
    pub(super) fn hear_on_lane(&mut self, now: Instant, header: &LaneHeader, body: &Body<'_>, desk: &mut Desk) {
        let mut recovered = Vec::new();
        self.show_to_lane(now, header, body, desk, &mut recovered);
        self.receive_recovered(now, recovered, desk);
    }

    /// The first half of that.
    #[inline(always)]
    pub(super) fn show_to_lane(
        &mut self,
        now: Instant,
        header: &LaneHeader,
        body: &Body<'_>,
        desk: &mut Desk,
        recovered: &mut Vec<Vec<u8>>,
    ) {
        let had_trails = self.live.has_unfollowed_trails();
        let (contact, catch_up) = (&mut self.contact, &mut self.recovery.catch_up);
        let wake_at = self.live.hear_on_lane(now, (header, body), contact, catch_up, desk, recovered);
        self.wake_at = self.wake_at.min(wake_at);
        if !had_trails && self.live.has_unfollowed_trails() {
            desk.unfollowed_trails.push(self.streams.slot);
        }
    }

    /// Whether this packet of a lane or shadow is known to be missing.
    pub fn lacks(&mut self, header: &LaneHeader, desk: &Desk) -> bool {
        self.live.lane(header.group, desk).is_some_and(|lane| lane.is_missing(header.number))
    }

    /// Uses parity that has overtaken other packets, if it mixes none of those, and says whether it did. Its header says
    /// nothing of the path or of other lanes, since it is out of its turn.
    pub fn hear_parity_early(
        &mut self,
        now: Instant,
        from: SocketAddrV4,
        parity: &Parity<'_>,
        desk: &mut Desk,
    ) -> bool {
        let is_heeded = !self.is_unheeded(from) && !self.is_over() && !self.liveness.is_silent();
        let Some(recovered) = is_heeded.then(|| self.live.hear_parity_early(parity, desk)).flatten() else {
            return false;
        };
        self.receive_recovered(now, recovered, desk);
        true
    }

    #[inline(always)]
    pub(super) fn receive_recovered(&mut self, now: Instant, packets: Vec<Vec<u8>>, desk: &mut Desk) {
        for records in packets {
            match Reader(&records).get::<List<'_, Record<'_>>>() {
                Ok(records) => self.receive(now, records, desk),
                Err(reason) => desk.counters.count_malformed(reason),
            }
        }
    }
}

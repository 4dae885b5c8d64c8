//! Tells when a lane needs no probe, since each of its listeners has been sent a later packet on another lane.
//!
//! That packet's trail shows a loss as well as a probe would. Only 128 listeners are kept track of, since among
//! more some listener nearly always needs the probe.

use crate::publisher::audience::LaneAudience;
use crate::wire::Trail;

#[derive(Debug, Default, Clone, Copy)]
struct Entry {
    /// A bit for each listener that has one, and whether that is all of them.
    hearers: u128,
    are_all_known: bool,
    /// The number of its last data packet among those of all lanes. It is 0 while somebody waits for a probe.
    sent: u64,
}

/// Lanes are known by their slots in the trail.
#[derive(Debug, Default)]
pub(super) struct Coverage {
    lanes: Vec<Entry>,
    sent: u64,
}

impl Coverage {
    pub fn set_hearers(&mut self, slot: u16, audience: &LaneAudience) {
        let entry = self.entry(slot);
        entry.hearers = audience.hearers;
        entry.are_all_known = audience.listeners > 0 && audience.hearers.count_ones() == audience.listeners.into();
    }

    #[inline]
    pub fn note_packet(&mut self, slot: u16) {
        self.sent += 1;
        self.entry(slot).sent = self.sent;
    }

    /// The lane's probes go, whatever other lanes send, until its next packet.
    pub fn note_need(&mut self, slot: u16) {
        self.entry(slot).sent = 0;
    }

    /// Whether the lane has listeners, and all have been sent word of its last packet.
    pub fn is_covered(&self, slot: u16) -> bool {
        let Some(own) = self.lanes.get(usize::from(slot)).filter(|it| it.sent > 0 && it.are_all_known) else {
            return false;
        };
        let on_page = (0..).zip(&self.lanes).filter(|&(other, _)| Trail::page_of(other) == Trail::page_of(slot));
        let served = on_page.filter(|(_, it)| it.sent > own.sent).fold(0, |all, (_, it)| all | it.hearers);
        own.hearers & !served == 0
    }

    #[inline]
    fn entry(&mut self, slot: u16) -> &mut Entry {
        if self.lanes.len() <= slot.into() {
            self.lanes.resize(usize::from(slot) + 1, Entry::default());
        }
        &mut self.lanes[usize::from(slot)]
    }
}

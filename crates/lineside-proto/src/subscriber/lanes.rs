//! The lanes of one publisher that the subscriber listens to.

use super::desk::Desk;
use super::lane::{Crowd, Lane};
use crate::wire::{Body, LaneHeader, List, Nak, Tag};
use crate::{Epoch, Group, Instant};

#[derive(Debug, Default)]
pub(super) struct Lanes {
    /// Ordered by group.
    lanes: Vec<Lane>,
    pub crowd: Crowd,
}

impl Lanes {
    pub fn groups(&self) -> impl Iterator<Item = Group> {
        self.lanes.iter().map(|lane| lane.group)
    }

    /// Joins and leaves so as to be on just these lanes, and says whether it joined any.
    pub fn tune_to(&mut self, now: Instant, mut groups: Vec<Group>, desk: &mut Desk) -> bool {
        groups.retain(|&group| desk.groups.exists(group));
        groups.sort_unstable();
        for left in self.lanes.extract_if(.., |lane| groups.binary_search(&lane.group).is_err()) {
            desk.groups.release(now, left.group);
        }
        let kept = self.lanes.len();
        for group in groups {
            if let Err(index) = self.find(group) {
                self.lanes.insert(index, Lane::new(group));
                desk.groups.acquire(group);
            }
        }
        self.lanes.len() > kept
    }

    /// Returns when that lane next wants to NAK.
    pub fn hear(&mut self, now: Instant, header: &LaneHeader, is_data: bool, desk: &mut Desk) -> Instant {
        let Ok(index) = self.find(header.group) else { return Instant::NEVER };
        self.lanes[index].hear(now, header, is_data, self.crowd, &mut desk.rng, &mut desk.counters);
        self.lanes[index].nak_at()
    }

    pub fn deadline(&self) -> Instant {
        self.lanes.iter().map(Lane::nak_at).min().unwrap_or(Instant::NEVER)
    }

    /// Writes a NAK if one is due, and returns its length.
    pub fn poll_nak(
        &mut self,
        now: Instant,
        epoch: Epoch,
        token: Tag,
        desk: &mut Desk,
        buffer: &mut [u8],
    ) -> Option<usize> {
        self.lanes.iter_mut().filter(|lane| lane.nak_at() <= now).find_map(|lane| {
            let nak = Nak { token, group: lane.group, round_trip: self.crowd.round_trip, missing: List::default() };
            let missing = lane.nak(now, self.crowd, &mut desk.rng)?;
            let mut writer = Body::Nak(nak).start(epoch, buffer);
            _ = missing.iter().all(|number| writer.try_put(number));
            Some(writer.finish())
        })
    }

    fn find(&self, group: Group) -> Result<usize, usize> {
        self.lanes.binary_search_by_key(&group, |lane| lane.group)
    }
}

//! The lanes of one publisher that the subscriber listens to.

use super::backoff::Backoff;
use super::desk::Desk;
use super::lane::Lane;
use super::loss_meter::LossMeter;
use crate::trial::trial;
use crate::wire::{Body, Data, LaneHeader, List, Nak, Parity, Tag};
use crate::{Epoch, Group, Instant};

#[derive(Debug, Default)]
pub(super) struct Lanes {
    /// Ascending, and apart from the lanes so that searching them touches little memory.
    groups: Vec<Group>,
    lanes: Vec<Lane>,
    pub backoff: Backoff,
    pub loss: LossMeter,
    nak_list: Vec<u64>,
}

impl Lanes {
    pub fn groups(&self) -> &[Group] {
        &self.groups
    }

    /// Joins and leaves so as to be on just these lanes, and says whether it joined any.
    pub fn tune_to(&mut self, now: Instant, mut groups: Vec<Group>, desk: &mut Desk) -> bool {
        groups.retain(|&group| group != Group::CONTROL && desk.groups.exists(group));
        groups.sort_unstable();
        groups.dedup();
        for left in self.lanes.extract_if(.., |lane| groups.binary_search(&lane.group).is_err()) {
            desk.groups.release(now, left.group);
        }
        let kept = self.lanes.len();
        for &group in groups.iter().filter(|group| self.groups.binary_search(group).is_err()) {
            self.lanes.push(Lane::new(group));
            desk.groups.acquire(group);
        }
        self.lanes.sort_by_key(|lane| lane.group);
        self.groups = groups;
        self.lanes.len() > kept
    }

    /// Like the next two, it returns the index of the packet's lane, if that is one of ours.
    #[inline]
    pub fn hear_data(&mut self, now: Instant, data: &Data<'_>, desk: &mut Desk) -> Option<usize> {
        let index = self.groups.binary_search(&data.lane.group).ok()?;
        if let Some(follows_gap) = self.lanes[index].hear_data(now, data, self.backoff, desk) {
            self.loss.count(follows_gap);
        }
        Some(index)
    }

    pub fn hear_parity(&mut self, now: Instant, parity: &Parity<'_>, desk: &mut Desk) -> Option<usize> {
        let index = self.hear_probe(now, &parity.lane, desk)?;
        self.lanes[index].hear_parity(now, parity, self.backoff, desk);
        Some(index)
    }

    pub fn hear_probe(&mut self, now: Instant, header: &LaneHeader, desk: &mut Desk) -> Option<usize> {
        let index = self.groups.binary_search(&header.group).ok()?;
        if self.lanes[index].hear_probe(now, header, self.backoff, desk) {
            self.loss.count(true);
        }
        Some(index)
    }

    #[inline]
    pub fn lane(&mut self, index: usize) -> &mut Lane {
        &mut self.lanes[index]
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
        for lane in self.lanes.iter_mut().filter(|lane| lane.nak_at() <= now) {
            if self.loss.is_struggling() && trial!("abstain", 1.0) > 0.0 {
                lane.give_up();
            }
            self.nak_list.clear();
            let is_repeat = lane.nak(now, self.backoff, desk, &mut self.nak_list);
            if !self.nak_list.is_empty() {
                let (group, round_trip) = (lane.group, self.backoff.round_trip);
                let nak = Nak { token, group, round_trip, is_repeat, missing: List::default() };
                let mut writer = Body::Nak(nak).start(epoch, buffer);
                _ = self.nak_list.iter().all(|number| writer.try_put(number));
                return Some(writer.finish());
            }
        }
        None
    }
}

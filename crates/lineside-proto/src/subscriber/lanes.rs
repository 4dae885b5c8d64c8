//! The lanes of one publisher that the subscriber listens to.

use std::time::Duration;

use smallvec::SmallVec;

use super::backoff::Backoff;
use super::desk::Desk;
use super::lane::Lane;
use super::loss_meter::LossMeter;
use crate::budget::Budget;
use crate::time::ms;
use crate::wire::{Body, Data, LaneHeader, List, Nak, Parity, Tag};
use crate::{Epoch, Group, Instant};

/// A lane is still heard and mended this long after it was last wanted, while whatever replaces it is being joined.
const OVERLAP: Duration = ms(30);

#[derive(Debug, Default)]
pub(super) struct Lanes {
    /// Ascending, and apart from the lanes so that searching them touches little memory.
    groups: SmallVec<[Group; 16]>,
    lanes: Vec<Lane>,
    pub backoff: Backoff,
    pub loss: LossMeter,
    nak_list: Vec<u64>,
    struggling_naks: Option<Budget>,
}

impl Lanes {
    pub fn groups(&self) -> &[Group] {
        &self.groups
    }

    /// Joins the lanes that are wanted, and gives the others a moment more. Says whether it joined any.
    pub fn tune_to(&mut self, now: Instant, mut wanted: Vec<Group>, desk: &mut Desk) -> bool {
        wanted.retain(|&group| group != Group::CONTROL && desk.groups.exists(group));
        wanted.sort_unstable();
        let joined_before = self.lanes.len();
        for &group in &wanted {
            if let Err(index) = self.groups.binary_search(&group) {
                self.groups.insert(index, group);
                self.lanes.insert(index, Lane::new(now, group));
                desk.groups.acquire(group);
            }
        }
        for lane in &mut self.lanes {
            let is_wanted = wanted.binary_search(&lane.group).is_ok();
            lane.leaves_at = if is_wanted { Instant::NEVER } else { lane.leaves_at.min(now + OVERLAP) };
        }
        self.lanes.len() > joined_before
    }

    /// Leaves the lanes that are due to be left by then, and says whether there were any.
    pub fn leave_by(&mut self, time: Instant, desk: &mut Desk) -> bool {
        let left = self.lanes.extract_if(.., |lane| lane.leaves_at <= time);
        let any = left.map(|lane| desk.groups.release(lane.group)).count() > 0;
        if any {
            self.groups = self.lanes.iter().map(|lane| lane.group).collect();
        }
        any
    }

    pub fn leave_all(&mut self, desk: &mut Desk) {
        self.leave_by(Instant::NEVER, desk);
    }

    /// Like the next two, it returns the index of the packet's lane, if that is one of ours.
    #[inline]
    pub fn hear_data(&mut self, now: Instant, data: &Data<'_>, is_resend: bool, desk: &mut Desk) -> Option<usize> {
        let index = self.groups.binary_search(&data.lane.group).ok()?;
        if let Some(follows_gap) = self.lanes[index].hear_data(now, data, self.backoff, desk) {
            self.loss.count(follows_gap);
            desk.strain.count(now, 1, 0);
        } else if !is_resend && self.lanes[index].is_past(data.lane.number) {
            desk.strain.count_overtaken();
        }
        Some(index)
    }

    pub fn hear_parity(&mut self, now: Instant, parity: &Parity<'_>, desk: &mut Desk) -> Option<usize> {
        let index = self.hear_probe(now, &parity.lane, desk)?;
        self.lanes[index].hear_parity(parity, desk);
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

    /// Whether any lane has left packets to a fetch since the last call.
    pub fn have_given_up(&mut self) -> bool {
        self.lanes.iter_mut().fold(false, |any, lane| std::mem::take(&mut lane.has_given_up) | any)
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
            // A short outage on many lanes looks like a struggle too, and its few NAKs are worth sending.
            let allowance = self.struggling_naks.get_or_insert_with(|| Budget::new(100, 64));
            if self.loss.is_struggling() && !allowance.try_spend(now) {
                lane.give_up();
            }
            self.nak_list.clear();
            let is_repeat = lane.nak(now, self.backoff, desk, &mut self.nak_list);
            if !self.nak_list.is_empty() {
                let (group, round_trip) = (lane.group, self.backoff.round_trip);
                let strain = desk.strain.read_for(now, self.backoff.delay);
                let nak = Nak { token, group, round_trip, is_repeat, strain, missing: List::default() };
                let mut writer = Body::Nak(nak).start(epoch, buffer);
                _ = self.nak_list.iter().all(|number| writer.try_put(number));
                return Some(writer.finish());
            }
        }
        None
    }
}

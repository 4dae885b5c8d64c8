//! The lives that one name has had, and which of them a member's topic is.
//!
//! Nothing on the wire says so, since a member may begin anywhere in its source. Three things can show it:
//!
//! - **Counting.** A member that has followed the source since before a life began has that life next.
//! - **Time.** A member that is level has the life that the source has then.
//! - **Messages.** Those that were delivered under the same numbers are of the same life.
//!
//! Until one of them does, the topic's messages wait and its retirement ends nothing.

use std::collections::VecDeque;

use smallvec::SmallVec;

use super::life::Life;
use super::member::Member;
use super::scene::Scene;
use super::track::{Ending, Track};
use crate::Instant;
use crate::member::SKEW;

/// How far a member has got through the lives.
#[derive(Debug, Clone, Copy)]
pub struct Passed {
    pub slot: usize,
    /// Its next topic of the name is this life, or a later one.
    pub next: u64,
    /// Its last was the life just before that. Otherwise it may have been any that had begun by this time.
    pub is_counted: bool,
    pub at: Instant,
}

#[derive(Debug, Default)]
pub struct Lives {
    pub keeps_state: bool,
    /// Those of which some member may still bring copies, oldest first.
    pub ended: VecDeque<Life>,
    /// The one after those. It may not have begun.
    pub present: Life,
    pub passed: SmallVec<[Passed; 2]>,
    /// The latest birth of a member whose numbers have been taken.
    pub youngest: Option<Instant>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Verdict {
    Wait,
    Join {
        life: u64,
        is_sure: bool,
    },
    /// It is of some life that has ended. The desk may never have had that.
    Past {
        is_missed: bool,
    },
    /// It is of a later life than the present one, of whose end nobody can tell.
    BeginsAnew,
}

/// One topic that is being judged.
struct Case<'a> {
    lives: &'a Lives,
    track: &'a Track,
    /// All of the name's, this one too.
    tracks: &'a [Track],
    member: &'a Member,
    scene: Scene<'a>,
    ending: Option<Ending>,
    is_timely: bool,
    /// It can wait no longer.
    is_urgent: bool,
}

impl Lives {
    #[inline]
    pub fn get(&self, index: u64) -> Option<&Life> {
        match self.present.index.checked_sub(index)? as usize {
            0 => Some(&self.present),
            back => self.ended.get(self.ended.len().checked_sub(back)?),
        }
    }

    #[inline]
    pub fn get_mut(&mut self, index: u64) -> Option<&mut Life> {
        match self.present.index.checked_sub(index)? as usize {
            0 => Some(&mut self.present),
            back => self.ended.get_mut(self.ended.len().checked_sub(back)?),
        }
    }

    pub fn passed_by(&self, slot: usize) -> Option<Passed> {
        self.passed.iter().find(|it| it.slot == slot).copied()
    }

    pub fn note_passed(&mut self, passed: Passed) {
        self.passed.retain(|it| it.slot != passed.slot);
        self.passed.push(passed);
    }

    /// Since when the desk can tell which life each of a member's topics is.
    pub fn known_since(&self, slot: usize, scene: Scene<'_>) -> Instant {
        let lost_count_at = self.passed_by(slot).filter(|it| !it.is_counted).map(|it| it.at);
        scene.members[slot].whole_since().max(lost_count_at.unwrap_or_default())
    }

    /// Whether a member has had the present life, so that its next topic must wait for that to end.
    pub fn is_ahead(&self, slot: usize) -> bool {
        self.passed_by(slot).is_some_and(|it| it.next > self.present.index)
    }

    /// Which life a topic is. Its member's earlier ones of the name have been placed, and none is [ahead](Self::is_ahead).
    pub fn judge(&self, track: &Track, tracks: &[Track], scene: Scene<'_>, is_urgent: bool) -> Verdict {
        let member = &scene.members[track.carrier.slot];
        let (ending, is_timely) = (track.ending(scene.now, member), track.is_timely(member));
        Case { lives: self, track, tracks, member, scene, ending, is_timely, is_urgent }.judge()
    }

    /// Whether a member with all the state has been level without this name, since those that have it last were.
    pub fn is_denied(&self, tracks: &[Track], scene: Scene<'_>) -> bool {
        let mut open = tracks.iter().filter(|it| {
            !it.is_retired() && !it.reading.is_refused && self.present.track_of(it.carrier.slot, tracks).is_some()
        });
        let open_until = open.clone().map(|it| it.open_until).max().unwrap_or_default();
        let begun_at = tracks.iter().filter(|it| self.present.has(it)).map(|it| it.seen_at).min().unwrap_or_default();
        let denies = |(slot, it): (usize, &Member)| {
            (it.vitals.has_whole_state
                && it.is_current(scene.now)
                && tracks.iter().all(|it| it.carrier.slot != slot || it.reading.has_ended))
                && it.sworn_until(it.listed_until()) > Some(begun_at.max(open_until + SKEW))
        };
        self.keeps_state && !open.any(|it| scene.members[it.carrier.slot].vitals.is_live) && scene.all().any(denies)
    }
}

impl Case<'_> {
    fn judge(&self) -> Verdict {
        let Self { lives, track, member, scene, .. } = *self;
        if !lives.keeps_state {
            let mut elders = scene.all().map(|it| it.1).filter(|it| it.vitals.open_until < member.vitals.born_by);
            let is_closing = |it: &Member| it.vitals.has_closed && !it.vitals.is_gone;
            let has_met_elders = |it: &Member| it.vitals.born_by < lives.youngest.unwrap_or_default() + SKEW;
            let is_kept_up = scene.all().any(|(_, it)| it.vitals.is_live && has_met_elders(it));
            if lives.youngest.is_some_and(|born_by| scene.has_closed_between(born_by, member)) {
                return Verdict::BeginsAnew;
            } else if !self.is_urgent && !is_kept_up && elders.any(is_closing) {
                return Verdict::Wait;
            }
        }
        let least = lives.passed_by(track.carrier.slot).map_or(0, |it| it.next);
        let mut ended = lives.ended.range(lives.ended.partition_point(|it| it.index < least)..);
        if let Some(verdict) = ended.find_map(|life| self.compare_with_ended(life)) {
            verdict
        } else if self.is_counted(&lives.present) && !self.is_denied() {
            self.join(true)
        } else if !self.is_timely && track.is_repeat {
            self.once_ended(Verdict::Past { is_missed: false })
        } else if lives.present.has_begun {
            self.compare_with_present()
        } else {
            self.consider_as_first()
        }
    }

    /// Absent if it is not that life.
    fn compare_with_ended(&self, life: &Life) -> Option<Verdict> {
        let Self { track, member, .. } = *self;
        let end = life.ending.filter(|it| !self.scene.has_closed_between(it.by, member))?;
        let is_counted = self.is_counted(life);
        let goes_further = life.is_end_owed && !life.sequence.may_skip() && track.reached >= Some(life.sequence.next());
        let agrees = if goes_further && !is_counted { Some(false) } else { track.news.agrees_with(&life.sequence) };
        // No other life has the same message under a number in its middle.
        let is_copy = agrees == Some(true) && track.first.is_some_and(|it| it.0 > 1);
        let is_earlier = self.is_timely && self.ending.is_some_and(|it| it.by + SKEW < end.after);
        // A member that was level before a life ended has that life in its backlog, and no later one before it.
        let is_still_to_come = !self.is_timely && member.level_since() < end.after;
        if (is_earlier || (is_still_to_come && !track.is_repeat)) && !is_counted && agrees != Some(true) {
            Some(self.once_ended(self.past()))
        } else if agrees == Some(false) || track.outlives(end, is_counted || is_copy, member) {
            None
        } else if is_counted {
            Some(Verdict::Join { life: life.index, is_sure: true })
        } else if !track.reading.has_ended && !self.is_urgent {
            Some(Verdict::Wait)
        } else if agrees.is_some() || (self.is_timely && member.whole_since() + SKEW <= end.after) {
            Some(Verdict::Join { life: life.index, is_sure: false })
        } else if self.is_timely || track.news.first().is_none() {
            Some(Verdict::Past { is_missed: false })
        } else {
            life.label.epoch.map(|_| self.past())
        }
    }

    /// No other member has the name now.
    fn consider_as_first(&self) -> Verdict {
        let Self { lives, track, scene, .. } = *self;
        let slot = track.carrier.slot;
        if self.is_denied() {
            Verdict::Wait
        } else if self.is_timely {
            self.join(false)
        } else if let Some(ending) = self.ending {
            // A whole life in a backlog. It is news only if it can be from a time that nobody has brought, and after the last.
            let last_end = lives.ended.back().and_then(|it| it.ending).map(|it| it.by);
            let precedes_a_copy = self
                .tracks
                .iter()
                .any(|it| it.carrier.slot == slot && it.carrier.topic > track.carrier.topic && it.is_repeat);
            if lives.keeps_state
                || track.news.first().is_none()
                || precedes_a_copy
                || scene.has_stand_in(slot, last_end.unwrap_or_default(), ending.by)
            {
                return self.once_ended(self.past());
            }
            let has_met_all = scene.now - scene.history.met_at >= SKEW;
            self.once_ended(self.join_if(has_met_all && (last_end.is_none() || self.member.vitals.is_live)))
        } else {
            self.join_if(scene.has_only(slot))
        }
    }

    fn compare_with_present(&self) -> Verdict {
        let Self { lives, track, tracks, member, scene, is_timely, .. } = *self;
        let (life, slot) = (&lives.present, track.carrier.slot);
        let holders = || tracks.iter().filter(|it| life.is_kept_by(it)).map(|it| (it, &scene.members[it.carrier.slot]));
        let kept_until = holders()
            .filter_map(|(it, member)| member.sworn_until(it.reading.read_until.min(member.listed_until())))
            .max();
        let is_kept_after = |time: Instant| kept_until > Some(time + SKEW);
        let agrees = track.news.agrees_with(&life.sequence);
        if agrees == Some(true) {
            return self.join(true);
        }
        if let Some(end) = self.ending
            && (holders().any(|(it, member)| it.outlives(end, false, member)) || (!is_timely && is_kept_after(end.by)))
        {
            return self.once_ended(self.past());
        }
        let mut ends = tracks
            .iter()
            .filter(|it| life.has(it))
            .filter_map(|it| it.ending(scene.now, &scene.members[it.carrier.slot]));
        let is_unlike = track.news.first().is_some_and(|it| !life.sequence.has_begun() || it.0 != life.sequence.next());
        let may_be_next = |end: Ending| {
            track.outlives(end, false, member)
                || (is_unlike && track.seen_at > end.by && life.sequence.first_early().is_some())
        };
        if !self.is_urgent && ends.any(may_be_next) {
            return Verdict::Wait;
        }
        if lives.keeps_state {
            return match self.ending {
                Some(_) if !is_timely => self.past(),
                Some(_) => self.join(false),
                None => self
                    .join_if((is_timely && member.is_current(scene.now)) || (!life.was_live && scene.has_only(slot))),
            };
        }
        // Whether those that have the life may yet say how it went on.
        let is_awaited = !self.is_urgent
            && life
                .awaited_for(u64::MAX, scene.now, tracks, scene)
                .any(|(_, it)| it.is_some_and(|it| life.has(it) && !it.is_unproven));
        let Some((first, arrival)) = track.news.first() else {
            let has_successor =
                tracks.iter().any(|it| it.carrier.slot == slot && it.carrier.topic > track.carrier.topic);
            return match self.ending {
                _ if is_timely => self.join(false),
                Some(_) if has_successor || self.is_urgent => self.once_ended(self.past()),
                Some(_) => self.once_ended(self.join_if(member.vitals.is_live && !is_awaited)),
                None => Verdict::Wait,
            };
        };
        let next = life.sequence.next();
        let is_kept = holders().any(|(_, it)| it.vitals.is_live);
        let open_until = holders().map(|(it, _)| it.open_until).max();
        let runs_on = first >= next || (agrees.is_none() && track.reached >= Some(next - 1));
        let is_level_below =
            member.sworn_until(track.reading.read_until) > Some(life.advanced_at.max(arrival.published_at) + SKEW);
        // Between members that run side by side, have retired nothing and have never been level, time will tell no more.
        let is_unsworn =
            |it: &Member| it.level_since() == Instant::NEVER && !it.vitals.is_gone && !it.vitals.has_closed;
        let runs_beside = lives.ended.is_empty()
            && tracks.iter().all(|it| !it.is_retired() && is_unsworn(&scene.members[it.carrier.slot]))
            && tracks
                .iter()
                .any(|it| life.has(it) && scene.members[it.carrier.slot].vitals.open_until > member.vitals.born_by);
        if !life.sequence.has_begun() {
            self.join_if(is_timely || scene.has_only(slot))
        } else if (agrees == Some(false) && runs_beside)
            || (first == next && (is_timely || !is_kept || life.sequence.first_early().is_some()))
            || (is_timely
                && life.was_live
                && Some(member.whole_since()) <= open_until.min(Some(life.advanced_at))
                && !life.sequence.may_skip())
        {
            self.join(false)
        } else if is_kept_after(arrival.published_at)
            || (track.reached >= Some(next - 1) && open_until > Some(arrival.published_at + SKEW))
        {
            self.join_if(is_timely)
        } else if is_awaited {
            Verdict::Wait
        } else if runs_on {
            self.join_if(is_timely || !is_kept)
        } else if self.ending.is_some() && !is_timely {
            self.once_ended(self.past())
        } else if (is_timely && is_level_below) || (agrees.is_some() && (is_timely || self.is_urgent)) {
            Verdict::BeginsAnew
        } else {
            self.once_ended(self.past())
        }
    }

    /// Whether its member can have had no life between its last and this one.
    fn is_counted(&self, life: &Life) -> bool {
        let whole_since = self.member.whole_since();
        let passed = self.lives.passed_by(self.track.carrier.slot);
        let follows = passed.is_some_and(|it| it.leads_to(life, self.scene));
        let Some(declared_after) = self.track.declared_after.filter(|&it| it >= whole_since) else {
            return follows && (life.follows_on || !life.has_begun);
        };
        let known_since = self.lives.known_since(self.track.carrier.slot, self.scene);
        let overlaps = |(from, until): (Instant, Instant)| from <= declared_after && known_since <= until;
        if life.has_begun {
            (follows && life.follows_on) || life.lead_in.is_some_and(overlaps)
        } else {
            follows || self.lives.ended.back().and_then(|it| it.ending).is_none_or(|it| it.by < declared_after)
        }
    }

    fn is_denied(&self) -> bool {
        !(self.is_timely && self.ending.is_some()) && self.lives.is_denied(self.tracks, self.scene)
    }

    fn join(&self, is_sure: bool) -> Verdict {
        Verdict::Join { life: self.lives.present.index, is_sure }
    }

    fn join_if(&self, may_join: bool) -> Verdict {
        if may_join || self.is_urgent { self.join(false) } else { Verdict::Wait }
    }

    /// For a verdict that takes all of its messages.
    fn once_ended(&self, verdict: Verdict) -> Verdict {
        if self.track.reading.has_ended { verdict } else { Verdict::Wait }
    }

    fn past(&self) -> Verdict {
        let Self { track, scene, .. } = *self;
        let has_news = (track.news.first().is_some() || track.news.doubt.is_some()) && !track.is_repeat;
        let until = self.ending.map_or(scene.now, |it| it.by);
        Verdict::Past { is_missed: has_news && !scene.has_stand_in(track.carrier.slot, track.open_until, until) }
    }
}

impl Passed {
    /// Whether the member had the life before this one, and the desk has seen each of its topics since.
    pub fn leads_to(self, life: &Life, scene: Scene<'_>) -> bool {
        let unseen_until = scene.members[self.slot].broken_at.max(scene.history.subscribed_at);
        self.next == life.index && self.is_counted && self.at >= unseen_until
    }
}

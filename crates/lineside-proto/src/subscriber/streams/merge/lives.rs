//! The lives that one name has had, and which of them a member's topic is.
//!
//! Nothing on the wire says so, since a member may begin anywhere in its source. Three things can show it:
//!
//! - **Counting.** Two members that have had the same life have the same one next.
//! - **Time.** The [`Dates`] of each show that it is no later than the other.
//! - **Messages.** Those that were delivered under the same numbers are of the same life.
//!
//! Until one of them does, the topic's messages wait and its retirement ends nothing. So all the topics of one life are the same
//! life of the source. Once none of those goes on, a topic that is only known to be no earlier *takes over* from them all.

use std::collections::VecDeque;
use std::ops::Range;

use smallvec::SmallVec;

use super::dates::Dates;
use super::life::Life;
use super::member::Member;
use super::scene::{MET_WITHIN, Scene};
use super::track::{Ending, Place, Track};
use crate::Instant;
use crate::member::SKEW;

/// How far a member has got through the lives.
#[derive(Debug, Clone, Copy, Default)]
pub struct Passed {
    pub slot: usize,
    /// Its next topic of the name is this life, or a later one.
    pub next: u64,
    /// Its last was the life just before that.
    pub is_counted: bool,
    /// When that topic was last known to be its latest.
    pub at: Instant,
    /// Those that it has forgotten had ended by then.
    pub ended_by: Instant,
    /// Messages that it had published by then have been dropped unsaid, as being of no known life.
    pub dropped_until: Instant,
}

#[derive(Debug, Default)]
pub struct Lives {
    pub keeps_state: bool,
    /// Present if the name has had lives here that are not kept. They had ended by then.
    pub dropped_until: Option<Instant>,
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
    /// So far it has only repeated the present life. It is no news, unless a later message shows it to be another run.
    Repeats,
    Join(u64),
    /// It is the present life or a later one, and goes on with its numbers.
    TakesOver,
    /// It is of some life that has ended. The desk may never have had that.
    Past {
        is_missed: bool,
    },
    /// It is of a later life than the present one, of whose end nobody can tell.
    BeginsAnew,
    /// Its member began after the whole feed had closed, so no life from before counts.
    FollowsClose,
}

/// One topic that is being judged.
struct Case<'a> {
    lives: &'a Lives,
    track: &'a Track,
    /// All of the name's, this one too.
    tracks: &'a [Track],
    member: &'a Member,
    scene: Scene<'a>,
    dates: Dates,
    ending: Option<Ending>,
    is_timely: bool,
    /// As in [`Life::is_gone_over_by`], of the present life.
    goes_over: bool,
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

    pub fn note_passed(&mut self, track: &Track, next: u64, is_counted: bool) -> &mut Passed {
        let slot = track.carrier.slot;
        let before = self.passed_by(slot).unwrap_or_default();
        self.passed.retain(|it| it.slot != slot);
        self.passed.push(Passed { slot, next, is_counted, at: track.seen_at, ..before });
        self.passed.last_mut().expect("one has just been added")
    }

    pub fn note_forgotten(&mut self, slot: usize, ending: Option<Ending>) {
        if let Some((passed, end)) = self.passed.iter_mut().find(|it| it.slot == slot).zip(ending) {
            passed.ended_by = passed.ended_by.max(end.by);
        }
    }

    /// Whether a member has had the present life, so that its next topic must wait for that to end.
    pub fn is_ahead(&self, slot: usize) -> bool {
        self.passed_by(slot).is_some_and(|it| it.next > self.present.index)
    }

    /// Which life a topic is. Its member's earlier ones of the name have been placed, and none is [ahead](Self::is_ahead).
    pub fn judge(&self, track: &Track, tracks: &[Track], scene: Scene<'_>, is_urgent: bool) -> Verdict {
        let member = &scene.members[track.carrier.slot];
        let (ending, is_timely) = (track.ending(scene.now, member), track.is_timely(member));
        let dates = track.dates(self.keeps_state, member);
        let goes_over = self.present.is_gone_over_by(track, tracks, scene);
        Case { lives: self, track, tracks, member, scene, dates, ending, is_timely, goes_over, is_urgent }.judge()
    }

    /// Whether a member with all the state has been level without this name, since those that have it last were.
    pub fn is_denied(&self, tracks: &[Track], scene: Scene<'_>) -> bool {
        let mut open = tracks.iter().filter(|it| {
            !it.reading.has_ended && !it.reading.is_refused && self.present.track_of(it.carrier.slot, tracks).is_some()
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
                return Verdict::FollowsClose;
            } else if !self.is_urgent && !is_kept_up && elders.any(is_closing) {
                return Verdict::Wait;
            }
        }
        let least = lives.passed_by(track.carrier.slot).map_or(0, |it| it.next);
        let unpassed = lives.ended.range(lives.ended.partition_point(|it| it.index < least)..);
        let ended = unpassed.filter(|it| it.ending.is_some_and(|end| !scene.has_closed_between(end.by, member)));
        let present = lives.present.has_begun.then(|| lives.present.dates(lives.keeps_state, self.tracks, scene));
        // Lives may be alike from their beginning, but a later one has no same message under a number in its middle.
        let is_alike = |life: &Life| track.news.agrees_with(&life.sequence) == Some(true);
        let is_in_middle = track.first.is_some_and(|it| it.0 > 1);
        let mut alike = ended.clone().filter(|it| is_alike(it) && (is_in_middle || !self.is_later_than(it)));
        let is_after_all = ended.clone().next_back().is_none_or(|it| self.is_later_than(it));
        let repeats_present = is_alike(&lives.present) && (is_after_all || track.reached > Some(1));
        if let Some(life) = ended.clone().find(|it| self.is_same(it, it.dates)) {
            Verdict::Join(life.index)
        } else if present
            .filter(|_| !self.goes_over)
            .is_some_and(|dates| self.is_same(&lives.present, dates) || (is_after_all && self.keeps_step(dates)))
        {
            Verdict::Join(lives.present.index)
        } else if let Some(life) = alike.next() {
            let is_only = track.reading.has_ended && alike.next().is_none() && !is_alike(&lives.present);
            if is_only { Verdict::Join(life.index) } else { self.past() }
        } else if repeats_present && (is_in_middle || !self.may_be_next_run()) {
            Verdict::Join(lives.present.index)
        } else if repeats_present && !self.follows_a_close() {
            let has_no_more = track.reading.has_ended || member.vitals.is_over;
            if has_no_more { Verdict::Join(lives.present.index) } else { Verdict::Repeats }
        } else if present.is_none()
            && let Some(verdict) = self.consider_as_missed(is_after_all)
        {
            verdict
        } else if !is_after_all || (!self.is_timely && track.repeated.is_some()) {
            self.past()
        } else if let Some(dates) = present {
            self.consider_as_heir(dates)
        } else {
            self.consider_as_first()
        }
    }

    /// By counting, or by time.
    fn is_same(&self, life: &Life, dates: Dates) -> bool {
        // A member may go through a backlog within its pledge.
        let may_be_backlog = self.ending.is_some_and(|it| it.by - SKEW < self.dates.clear_since);
        (life.follows_on && self.follows(life))
            || life.ending.is_some_and(|end| life.ender.is_some() && self.is_alone_in_ending_at(end))
            || (!may_be_backlog && self.dates.is_no_later_than(dates) && dates.is_no_later_than(self.dates))
    }

    /// Whether a level member ended a life then, and of all that this member has had, only this one ended near that time.
    fn is_alone_in_ending_at(&self, end: Ending) -> bool {
        let Self { track, tracks, member, scene, .. } = *self;
        let near = end.by - SKEW..end.by + SKEW;
        let ends_near =
            |it: &Track| it.ending(scene.now, member).is_some_and(|it| it.after < near.end && near.start <= it.by);
        let mut others =
            tracks.iter().filter(|it| it.carrier.slot == track.carrier.slot && it.carrier != track.carrier);
        (end.after == end.by
            && self.is_timely
            && track.reading.retired_at.is_some()
            && ends_near(track)
            && !others.any(ends_near))
            && (self.dates.clear_since < near.start && member.sworn_until(member.listed_until()) > Some(near.end))
    }

    /// Whether it is the present life, for all but a coincidence. Proof takes a while, and messages would wait for it.
    fn keeps_step(&self, dates: Dates) -> bool {
        let Self { lives: Lives { present: life, .. }, track, tracks, member, scene, .. } = *self;
        let runs_beside = |it: &Track| {
            let other = &scene.members[it.carrier.slot];
            let is_starting = other.level_since().max(other.vitals.born_by + 10 * MET_WITHIN) > member.vitals.born_by;
            let is_new = |it: &Member| is_starting && it.level_since() > scene.now - SKEW;
            let adds_to_start = track.news.agrees_with(&life.sequence).is_none()
                && track
                    .news
                    .first()
                    .is_some_and(|it| it.0 <= life.sequence.first_known().unwrap_or(life.sequence.next()));
            let are_abreast = match [other, member].map(|it| it.is_current(scene.now)) {
                [true, true] => true,
                [true, false] => is_new(member) && scene.now - member.vitals.born_by < 10 * MET_WITHIN && adds_to_start,
                [false, is_current] => is_new(other) && (is_current || is_new(member)),
            };
            let overlap =
                other.vitals.open_until.min(member.vitals.open_until) > other.vitals.born_by.max(member.vitals.born_by);
            are_abreast && overlap && !it.is_retired() && !track.is_retired()
        };
        let has_it_now =
            !track.is_retired() && member.is_current(scene.now) && track.sworn_open_at > dates.begun_by - MET_WITHIN;
        let fills_gap = self.has_next_number() && life.sequence.first_early().is_some();
        (self.dates.is_no_later_than(dates) && (has_it_now || fills_gap))
            || (!scene.history.has_retirements && tracks.iter().filter(|it| life.has(it)).any(runs_beside))
    }

    fn is_later_than(&self, ended: &Life) -> bool {
        let Life { sequence, dates, ending, .. } = ended;
        let differs = self.track.news.agrees_with(sequence) == Some(false);
        // A member that is to have that life may be late with it, for as long as its pledge allows.
        let is_due = self.member.whole_since() + SKEW < dates.kept_until && self.track.declared_after.is_some();
        let kept_until = if is_due { self.track.sworn_open_at } else { self.dates.kept_until };
        ending.is_some_and(|it| it.by + SKEW < kept_until) || (differs && dates.is_no_later_than(self.dates))
    }

    /// Whether its member began once the present life's had all gone, and has yet to get as far. Two runs may begin alike.
    fn may_be_next_run(&self) -> bool {
        let Self { lives: Lives { present: life, .. }, track, tracks, member, scene, .. } = *self;
        let has_gone = |it: &Track| scene.members[it.carrier.slot].vitals.open_until < member.vitals.born_by;
        track.reached < Some(life.sequence.next() - 1)
            && (self.goes_over || tracks.iter().filter(|it| life.has(it)).all(has_gone))
    }

    /// Whether the feed has been told as closed since the present life's members began, though one of them may have died.
    fn follows_a_close(&self) -> bool {
        let mut holders = self.tracks.iter().filter(|it| self.lives.present.has(it));
        holders.all(|it| self.scene.members[it.carrier.slot].generation < self.member.generation)
    }

    /// A whole life in a backlog, from a time that nobody else covers, of a name that has had others. If it were earlier than
    /// those, its member would go on to repeat them.
    fn consider_as_missed(&self, is_after_all: bool) -> Option<Verdict> {
        let Self { lives, track, tracks, member, .. } = *self;
        let mut rest =
            tracks.iter().filter(|it| it.carrier.slot == track.carrier.slot && it.carrier.topic >= track.carrier.topic);
        let differs = lives.ended.back().is_some_and(|it| track.news.agrees_with(&it.sequence) == Some(false));
        let is_unproven = if is_after_all { lives.dropped_until >= Some(self.dates.kept_until) } else { differs };
        let repeats = |it: &Track| {
            it.repeated.is_some()
                || lives.ended.back().is_some_and(|life| it.news.agrees_with(&life.sequence) == Some(true))
        };
        let may_be_news = is_unproven
            && !self.is_timely
            && !member.vitals.is_gone
            && !track.news.messages.is_empty()
            && !rest.clone().any(repeats)
            && self.past() == Verdict::Past { is_missed: true };
        let is_read = member.vitals.is_live
            && self.has_been_level_since()
            && rest.all(|it| it.reading.has_ended || (!it.is_retired() && it.is_timely(member)));
        if is_read {
            may_be_news.then_some(Verdict::Join(lives.present.index))
        } else {
            (may_be_news && !self.is_urgent).then_some(Verdict::Wait)
        }
    }

    /// No other member has the name now.
    fn consider_as_first(&self) -> Verdict {
        let Self { lives, track, member, scene, .. } = *self;
        let (slot, join) = (track.carrier.slot, Verdict::Join(lives.present.index));
        let join_if = |may_join: bool| if may_join || self.is_urgent { join } else { Verdict::Wait };
        let is_outranked = lives.keeps_state
            && !(self.is_timely && (track.is_retired() || member.is_current(scene.now)))
            && !scene.has_only(slot);
        if is_outranked || (!(self.is_timely && self.ending.is_some()) && lives.is_denied(self.tracks, scene)) {
            self.past()
        } else if self.follows(&lives.present) {
            join
        } else if lives.dropped_until >= Some(self.dates.kept_until) && !self.is_after_close() {
            self.past()
        } else if self.is_timely || track.declared_after >= Some(member.whole_since()) {
            join
        } else if let Some(ending) = self.ending {
            // A whole life in a backlog. It is news only if it can be from a time that nobody has brought.
            let last_end = lives.ended.back().and_then(|it| it.ending).map(|it| it.by).unwrap_or_default();
            let ends_last_run = track.is_end_owed && self.is_last_to_end() && lives.present.sequence.told_before > 0;
            if (track.news.first().is_none() && !ends_last_run)
                || !track.reading.has_ended
                || self.has_stand_in(last_end..ending.by)
            {
                return self.past();
            }
            join_if(scene.now - member.met_at >= SKEW)
        } else {
            join_if(scene.has_only(slot))
        }
    }

    /// Nothing shows that it is the present life, which has these dates.
    fn consider_as_heir(&self, dates: Dates) -> Verdict {
        let Self { lives, track, tracks, member, scene, is_urgent, .. } = *self;
        let life = &lives.present;
        let is_best_guess = scene.has_only(track.carrier.slot)
            && !track.is_retired()
            && !member.vitals.is_gone
            && !scene.history.has_retirements
            && (is_urgent || dates.kept_until == Instant::default());
        let has_next_number = self.has_next_number() && self.ending.is_none_or(|it| dates.kept_until < it.by + SKEW);
        let may_end_it = self.is_last_to_end() && self.ending.is_some_and(|it| dates.kept_until < it.by + SKEW);
        let ends_it = may_end_it && self.has_been_level_since();
        if !dates.is_no_later_than(self.dates) && !has_next_number && !is_best_guess && !ends_it {
            return if may_end_it && !is_urgent { Verdict::Wait } else { self.past() };
        }
        // Those that have the life may yet say how it went on.
        let goes_on =
            |it: &Track| life.has(it) && scene.members[it.carrier.slot].is_current(scene.now) && !it.reading.is_refused;
        let mut awaited = life.awaited_for(u64::MAX, scene.now, tracks, scene).filter_map(|it| it.1);
        let can_wait = track.news.first().is_none_or(|(_, it)| scene.now - it.since < it.max_age / 2);
        let has_more = |it: &Track| {
            scene.members[it.carrier.slot].is_in_backlog(scene.now)
                || it.reading.read_until.max(scene.history.owed_from) < member.whole_since()
        };
        let is_awaited =
            !lives.keeps_state && can_wait && !has_next_number && awaited.any(|it| life.has(it) && has_more(it));
        let ended_before = |it: &Track| {
            let holder = &scene.members[it.carrier.slot];
            let ending = it.ending(scene.now, holder).filter(|_| it.reading.has_ended || !holder.vitals.is_gone);
            life.has(it) && ending.is_some_and(|end| end.by + SKEW < self.dates.kept_until)
        };
        if !is_urgent && (is_awaited || tracks.iter().any(|it| (goes_on(it) && !self.goes_over) || ended_before(it))) {
            return Verdict::Wait;
        }
        let Some((first, arrival)) = track.news.first() else {
            let has_word =
                track.reading.has_ended || (lives.keeps_state && (is_best_guess || member.is_current(scene.now)));
            return if has_word { Verdict::TakesOver } else { Verdict::Wait };
        };
        let (next, differs) = (life.sequence.next(), track.news.agrees_with(&life.sequence) == Some(false));
        let is_level_below =
            member.sworn_until(track.reading.read_until) > Some(life.advanced_at.max(arrival.published_at) + SKEW);
        if first >= next || (!differs && track.reached >= Some(next - 1)) {
            Verdict::TakesOver
        } else if (self.is_timely && is_level_below) || (differs && (self.is_timely || is_urgent)) {
            Verdict::BeginsAnew
        } else {
            self.past()
        }
    }

    /// Whether its member has retired it and declared no other. Once that is level, no life of the name is left.
    fn is_last_to_end(&self) -> bool {
        let Self { lives, track, tracks, member, .. } = *self;
        let is_later = |it: &Track| it.carrier.slot == track.carrier.slot && it.carrier.topic > track.carrier.topic;
        !lives.keeps_state && track.reading.has_ended && !member.vitals.is_gone && !tracks.iter().any(is_later)
    }

    /// Whether its member's topics are known as they were at a time, after any end of this one, when it was level.
    fn has_been_level_since(&self) -> bool {
        let Self { member, ending, .. } = *self;
        member.was_level_at(member.vitals.listed_until) && ending.is_none_or(|it| it.by <= member.listed_until())
    }

    /// Whether its member had the life before this one.
    fn follows(&self, life: &Life) -> bool {
        self.lives.passed_by(self.track.carrier.slot).is_some_and(|it| it.leads_to(life, self.scene))
    }

    /// Two members that have the same life in their backlogs must not each be dropped for the other.
    fn has_stand_in(&self, time: Range<Instant>) -> bool {
        self.scene.has_stand_in(self.track.carrier.slot, time, |slot| {
            let member = &self.scene.members[slot];
            let unplaced = self.tracks.iter().filter(|it| it.carrier.slot == slot && it.place == Place::Unknown);
            let waiting = unplaced.filter(|it| it.is_retired() && !it.is_timely(member)).map(|it| it.open_until).min();
            self.lives.passed_by(slot).map(|it| it.dropped_until).unwrap_or_default()..waiting.unwrap_or(Instant::NEVER)
        })
    }

    /// Whether it begins just where the present life has stopped.
    fn has_next_number(&self) -> bool {
        let sequence = &self.lives.present.sequence;
        let began_later =
            |it: &Track| self.lives.present.has(it) && it.declared_after > Some(self.dates.begun_by + SKEW);
        let may_be_earlier =
            self.track.news.is_trimmed || (self.scene.history.has_retirements && self.tracks.iter().any(began_later));
        sequence.has_begun() && !may_be_earlier && self.track.news.first().is_some_and(|it| it.0 == sequence.next())
    }

    fn is_after_close(&self) -> bool {
        !self.lives.keeps_state && self.scene.has_closed_between(self.lives.youngest.unwrap_or_default(), self.member)
    }

    /// It cannot be delivered as things stand. Once no more can come of it, what it holds is dropped.
    fn past(&self) -> Verdict {
        let Self { track, member, scene, .. } = *self;
        let was_skipped = |it: &Life| track.news.first().is_some_and(|(first, _)| it.sequence.skip_of(first).is_some());
        let is_repeat =
            track.repeated.is_some() && track.repeated == track.reached && !self.lives.ended.iter().any(was_skipped);
        let held_from = track.news.first().map(|it| member.vouched_until(it.1.published_at - SKEW).unwrap_or_default());
        let from = held_from.into_iter().chain(track.news.doubt.map(|it| it.from)).min().filter(|_| !is_repeat);
        let until = self.ending.map_or(member.listed_until(), |it| it.by);
        // A member that trails it may yet show which life it was.
        let trails = |(slot, it): (usize, &Member)| {
            slot != track.carrier.slot && it.vitals.is_live && it.listed_until() < until + SKEW
        };
        let is_over = track.reading.has_ended || (member.vitals.is_gone && held_from.is_some());
        if !is_over || (self.is_timely && !self.is_urgent && from.is_some() && scene.all().any(trails)) {
            return Verdict::Wait;
        }
        Verdict::Past { is_missed: from.is_some_and(|from| !self.has_stand_in(from..until)) }
    }
}

impl Passed {
    /// Whether the member had the life before this one, and the desk has seen each of its topics since.
    pub fn leads_to(self, life: &Life, scene: Scene<'_>) -> bool {
        let unseen_until = scene.members[self.slot].broken_at.max(scene.history.subscribed_at);
        self.next == life.index && self.is_counted && self.at >= unseen_until
    }
}

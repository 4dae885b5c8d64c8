//! One name of a feed: takes what each member's topic of it brings to the life that it belongs to, and ends lives.

use std::time::Duration;

use compact_str::CompactString;
use rustc_hash::FxHashMap;

use super::life::Life;
use super::lives::{Lives, Passed, Verdict};
use super::member::Member;
use super::scene::Scene;
use super::sequence::{Arrival, Carrier, Lost, Outcome, digest};
use super::track::{COPIES_COME_WITHIN, Ending, Held, News, Place, Track};
use super::voice::{Label, Teller};
use crate::member::{Placing, SKEW};
use crate::wire::{Record, Stamp};
use crate::{Cause, Instant};

/// A member that retires a topic without having had its last number may have skipped that, so the others get so long.
const LAST_WORD_WITHIN: Duration = Duration::from_millis(200);

#[derive(Debug, Default)]
pub struct Name {
    pub text: CompactString,
    /// Each member's are in the order in which it declared them.
    pub tracks: Vec<Track>,
    /// Those that have ended, as have their lives. Only a rewind brings more of them.
    finished: FxHashMap<Carrier, Track>,
    pub lives: Lives,
    /// As in a [`Placing`].
    numbering: u32,
}

impl Name {
    pub fn new(text: &str, keeps_state: bool, scene: Scene<'_>) -> Self {
        let lives = Lives { keeps_state, present: Life::default().successor(scene), ..Lives::default() };
        Self { text: text.into(), lives, ..Self::default() }
    }

    #[inline]
    pub fn track(&self, carrier: Carrier) -> Option<&Track> {
        self.tracks.iter().find(|it| it.carrier == carrier).or_else(|| self.finished.get(&carrier))
    }

    /// Where a track is among those that reviews look at, to which it is brought back if need be.
    #[inline]
    pub fn wake(&mut self, carrier: Carrier) -> Option<usize> {
        let index = self.tracks.iter().position(|it| it.carrier == carrier);
        index.or_else(|| self.finished.remove(&carrier).map(|track| self.add(track)))
    }

    pub fn add(&mut self, track: Track) -> usize {
        let is_later = |it: &Track| it.carrier.slot == track.carrier.slot && it.carrier.topic > track.carrier.topic;
        let index = self.tracks.iter().position(is_later).unwrap_or(self.tracks.len());
        self.tracks.reserve_exact(1);
        self.tracks.insert(index, track);
        index
    }

    pub fn has_tracks(&self) -> bool {
        !self.tracks.is_empty() || !self.finished.is_empty()
    }

    /// `taken` is the number of the inbox's first event that has not been taken.
    pub fn placing(&self, carrier: Carrier, member: &Member, taken: u64) -> Placing {
        let Some(track) = self.track(carrier) else { return Placing::Unknown };
        let life = match track.place {
            Place::In(index) => self.lives.get(index).filter(|it| !it.label.is_final || taken < it.over_at),
            Place::Past => None,
            // It may be the life that has just ended, and counts as that until it has outlived it.
            Place::Unknown if !self.lives.ended.is_empty() && track.is_timely(member) => None,
            Place::Unknown => return Placing::Unknown,
        };
        life.map_or(Placing::Past, |it| Placing::In {
            life: it.label.serial,
            numbering: self.numbering + member.generation,
        })
    }

    #[inline]
    pub fn take_message(
        &mut self,
        index: usize,
        (record, number, payload): (&Record<'_>, u64, &[u8]),
        scene: Scene<'_>,
        teller: &mut Teller<'_>,
    ) {
        let (track, life) = (&mut self.tracks[index], &mut self.lives.present);
        let published_at = scene.members[track.carrier.slot].time_of(record.stamp.uptime());
        let arrival = Arrival { carrier: track.carrier, published_at, since: scene.now.max(published_at) };
        let is_first = track.first.is_none();
        if track.note_number(record.position.seq, number, arrival) && life.has(track) {
            life.take_message(arrival, (number, record.stamp, payload), scene, teller);
            if life.sequence.first_early().is_some() {
                life.settle_gaps(&self.tracks, scene, teller);
            }
        } else {
            let held = Held { arrival, number, stamp: record.stamp, payload: payload.into() };
            self.take_unusual_message(index, held, is_first, scene, teller);
        }
    }

    /// Whether every track is known to be the present life, and nothing waits.
    #[inline]
    pub fn is_calm(&self) -> bool {
        let life = &self.lives.present;
        let is_open = |it: &Track| life.has(it) && !it.is_retired();
        life.ending.is_none() && life.sequence.first_early().is_none() && self.tracks.iter().all(is_open)
    }

    /// Acts on what a track has just learnt.
    pub fn follow_up(&mut self, index: usize, scene: Scene<'_>, teller: &mut Teller<'_>) {
        self.hand_over(index, scene, teller);
        self.settle(false, scene, teller);
    }

    /// The part of a review that goes before any new epoch.
    pub fn review(&mut self, scene: Scene<'_>, teller: &mut Teller<'_>) {
        let kept_until =
            self.tracks.iter().filter(|it| self.lives.present.is_kept_by(it)).map(|it| it.open_until).max();
        for index in 0..self.tracks.len() {
            let track = &mut self.tracks[index];
            track.is_unproven &= kept_until < Some(track.seen_at + SKEW);
            let (member, Place::In(at)) = (&scene.members[track.carrier.slot], track.place) else { continue };
            let Some(life) = self.lives.get_mut(at) else { continue };
            track.is_guess &= track.is_retired() || !track.is_timely(member);
            let is_first_word = !track.is_guess && !life.was_live && !life.label.is_final;
            let end = life.ending.filter(|_| life.label.is_final && !track.is_retired());
            if end.is_some_and(|end| track.outlives(end, track.is_sure, member)) {
                self.unplace(index, at + 1);
            } else if self.lives.keeps_state && track.reading.is_refused {
                self.unplace(index, at);
            } else if is_first_word {
                self.drop_guesses();
            }
        }
        let life = &mut self.lives.present;
        if !self.lives.keeps_state {
            // Of a member that has gone, nothing more will show which life it had.
            for track in self.tracks.iter_mut().filter(|it| scene.members[it.carrier.slot].vitals.is_gone) {
                life.cover.add_doubt(track.news.doubt.take());
            }
            life.settle_gaps(&self.tracks, scene, teller);
            let (witnesses, owed_from) = (life.witnesses(&self.tracks, scene), scene.history.owed_from);
            life.cover.advance(owed_from, &witnesses);
            if life.sequence.first_early().is_none()
                && let Some(carrier) = spokesman(life, &self.tracks)
            {
                life.settle_doubt(carrier, &witnesses, scene, teller);
            }
        } else if life.has_begun && life.ending.is_none() && self.lives.is_denied(&self.tracks, scene) {
            self.unplace_holders();
            self.lives.present = Life { index: self.lives.present.index, ..Life::default() };
        }
    }

    /// Places the tracks that can be, and ends each life that is whole. Only a review begins a numbering anew.
    pub fn settle(&mut self, is_review: bool, scene: Scene<'_>, teller: &mut Teller<'_>) {
        loop {
            for index in 0..self.tracks.len() {
                self.disown_if_earlier(index, scene, teller);
                let (track, member) = (&self.tracks[index], &scene.members[self.tracks[index].carrier.slot]);
                let is_overdue = track.news.first().is_some_and(|it| scene.now - it.1.since >= scene.patience());
                let is_urgent = is_overdue && (track.is_timely(member) || scene.has_only(track.carrier.slot));
                self.place(index, (is_review, is_urgent), scene, teller);
            }
            self.lives.present.settle_gaps(&self.tracks, scene, teller);
            if !self.retire_if_whole(scene, teller) {
                return;
            }
        }
    }

    /// Drops what need not be kept, and names what does not fit in so many bytes. Returns what is left of those.
    pub fn trim(&mut self, mut room_bytes: usize, scene: Scene<'_>, teller: &mut Teller<'_>) -> usize {
        let life = &mut self.lives.present;
        life.pass_gaps_while(|it| it.held_bytes() > room_bytes, teller);
        room_bytes -= life.sequence.held_bytes();
        let holders = self.tracks.iter().filter(|it| life.is_kept_by(it));
        let kept_until = holders.map(|it| it.sworn_open_at.min(it.reading.read_until)).max().unwrap_or_default();
        for Track { news, carrier, .. } in self.tracks.iter_mut().filter(|it| it.place == Place::Unknown) {
            // It is of the present life or an earlier one, and in neither is it owed.
            let is_old = |it: &Held| {
                let is_before_all =
                    !life.sequence.has_begun() && scene.has_stand_in(carrier.slot, Instant::default(), kept_until);
                it.arrival.published_at + SKEW < kept_until && (life.sequence.has_settled(it.number) || is_before_all)
            };
            while news.pop_if(is_old).is_some() {}
            while news.bytes > room_bytes
                && let Some(Held { number, arrival, .. }) = news.pop_if(|_| true)
            {
                news.add_lost(Lost { first: number, last: number, cause: Cause::Expired }, arrival);
            }
            room_bytes -= news.bytes;
        }
        let is_finished = |it: &mut Track| it.reading.has_ended && it.place != Place::Unknown && !life.has(it);
        self.finished.extend(self.tracks.extract_if(.., is_finished).map(|it| (it.carrier, it)));
        self.tracks.shrink_to_fit();
        room_bytes
    }

    /// A subscription wants the name from this time. It `is_new` if no other did.
    pub fn note_subscription(&mut self, from: Instant, is_new: bool, is_rewind: bool) {
        let Lives { ended, present, passed, keeps_state, .. } = &mut self.lives;
        // Lives that ended while nobody wanted them can still be told, unless a later one has been.
        while is_rewind
            && !*keeps_state
            && present.label.epoch.is_none()
            && present.sequence.first_early().is_none()
            && let Some(life) =
                ended.pop_back_if(|it| !it.is_end_owed && it.ending.is_some_and(|end| end.by + SKEW >= from))
        {
            *present = Life { ending: None, label: Label { is_final: false, ..life.label }, ..life };
            passed.iter_mut().for_each(|it| it.next = it.next.min(present.index + 1));
            self.tracks.extend(self.finished.extract_if(|_, it| present.has(it)).map(|it| it.1));
            self.tracks.sort_by_key(|it| it.carrier.topic);
            for track in &mut self.tracks {
                if matches!(track.place, Place::In(index) if index >= present.index) {
                    (track.reading.has_ended, track.reading.read_until) = (false, from);
                    track.place = if present.has(track) { track.place } else { Place::Unknown };
                }
            }
        }
        for life in ended.iter_mut().chain([&mut *present]).filter(|_| is_rewind) {
            life.sequence.unowed_before = 0;
        }
        if is_new {
            present.sequence.resume_from(from);
        }
        if is_new || (is_rewind && from < present.cover.until) {
            (present.cover.until, present.cover.unbroken_since) = (from, from);
            self.tracks.iter_mut().for_each(|it| it.reading.read_until = it.reading.read_until.min(from));
        }
    }

    /// No later event may mention this topic.
    pub fn forget(&mut self, carrier: Carrier, scene: Scene<'_>, teller: &mut Teller<'_>) {
        self.finished.remove(&carrier);
        self.finished.shrink_to(2 * self.finished.len());
        let Some(index) = self.tracks.iter().position(|it| it.carrier == carrier) else { return };
        self.tracks[index].reading.has_ended = true;
        if !self.tracks[index].reading.is_refused || self.tracks[index].is_end_owed {
            self.place(index, (true, true), scene, teller);
            self.settle(false, scene, teller);
        }
        let life = &mut self.lives.present;
        life.pass_gaps_while(|it| it.holds_any(|it| it == carrier), teller);
        if life.ending.is_some() && !self.tracks.iter().any(|it| it.carrier != carrier && life.has(it)) {
            self.end_present(scene, teller);
        }
        self.tracks.remove(index);
    }

    pub fn holds_any_of(&self, slot: usize) -> bool {
        self.lives.present.sequence.holds_any(|it| it.slot == slot)
    }

    pub fn release(&mut self, slot: usize) {
        self.tracks.retain(|it| it.carrier.slot != slot);
        self.finished.retain(|it, _| it.slot != slot);
        self.lives.passed.retain(|it| it.slot != slot);
    }

    /// Drops the lives of which no member can bring more. With `is_crowded`, it waits for none.
    pub fn sweep(&mut self, is_crowded: bool, scene: Scene<'_>) {
        let Lives { ended, passed, .. } = &mut self.lives;
        let kept_for = scene.history.window.saturating_mul(2).max(COPIES_COME_WITHIN);
        let ended_by = |life: &Life| life.ending.map(|it| it.by).unwrap_or_default();
        let old = ended.iter_mut().take_while(|it| scene.now - ended_by(it) > kept_for);
        old.for_each(|life| life.sequence.forget_contents());
        let is_passed = |life: &mut Life| {
            let has_had = |slot| passed.iter().any(|it| it.slot == slot && it.next > life.index);
            let is_beyond = |(slot, member): (usize, &Member)| {
                member.vitals.is_over
                    || has_had(slot)
                    || member.sworn_until(member.listed_until()) > Some(ended_by(life) + COPIES_COME_WITHIN)
            };
            scene.now - ended_by(life) > kept_for && (is_crowded || scene.all().all(is_beyond))
        };
        let is_needed = self.tracks.iter().any(|it| it.place == Place::Unknown && it.news.first().is_some());
        while !is_needed && ended.pop_front_if(is_passed).is_some() {}
        ended.shrink_to(2 * ended.len());
    }

    #[cold]
    fn take_unusual_message(
        &mut self,
        index: usize,
        held: Held,
        is_first: bool,
        scene: Scene<'_>,
        teller: &mut Teller<'_>,
    ) {
        let (track, number) = (&self.tracks[index], held.number);
        if let Place::In(at) = track.place {
            let is_level = scene.members[track.carrier.slot].was_level_at(held.stamp.uptime());
            match self.lives.get(at) {
                Some(life) if !life.label.is_final => {
                    let can_be_compared = life.sequence.has_begun() || self.tracks.len() + self.lives.ended.len() > 1;
                    if is_first && !track.is_sure && can_be_compared {
                        self.unplace(index, at);
                    }
                }
                // Members may differ about where a life ends. What one goes on to publish is then the next.
                Some(Life { sequence, ending: Some(end), .. }) => {
                    let goes_on = is_level && number >= sequence.next() && held.arrival.published_at > end.by + SKEW;
                    let differs = (!track.is_sure || track.seen_at > end.after)
                        && sequence.agrees(number, &held.payload) == Some(false);
                    if goes_on || differs {
                        self.unplace(index, at + u64::from(is_level));
                    }
                }
                _ if is_level
                    && scene.members[track.carrier.slot].is_past(Instant::default(), track.reading.read_until) =>
                {
                    self.unplace(index, at + 1)
                }
                _ => {}
            }
        }
        let track = &mut self.tracks[index];
        let word = (number, digest(&held.payload));
        let only_ends_alike = |life: &Life| {
            life.sequence.last_delivered() == Some(word) && track.news.agrees_with(&life.sequence) == Some(false)
        };
        track.is_repeat |= track.place == Place::Unknown
            && teller.voice.was_last_word(&self.text, word)
            && !self.lives.ended.iter().any(only_ends_alike);
        track.news.push(held);
        self.follow_up(index, scene, teller);
    }

    fn hand_over(&mut self, index: usize, scene: Scene<'_>, teller: &mut Teller<'_>) {
        let track = &mut self.tracks[index];
        match track.place {
            Place::Unknown => {}
            Place::In(at) if let Some(life) = self.lives.get_mut(at) => {
                life.take_news(track, scene, teller);
                let born_by = track.first.map(|_| scene.members[track.carrier.slot].vitals.born_by);
                self.lives.youngest = self.lives.youngest.max(born_by);
            }
            _ => track.news = News::default(),
        }
    }

    fn place(
        &mut self,
        index: usize,
        (may_renumber, is_urgent): (bool, bool),
        scene: Scene<'_>,
        teller: &mut Teller<'_>,
    ) {
        let Track { carrier, place, reading, is_end_owed, .. } = self.tracks[index];
        let is_waiting = |it: &Track| it.carrier.slot == carrier.slot && it.place == Place::Unknown;
        if place != Place::Unknown
            || self.tracks[..index].iter().any(is_waiting)
            || (reading.is_refused && !is_end_owed)
        {
            return;
        }
        if self.lives.is_ahead(carrier.slot) {
            if !is_urgent {
                return;
            }
            self.end_present(scene, teller);
        }
        let passed = self.lives.passed_by(carrier.slot);
        match self.lives.judge(&self.tracks[index], &self.tracks, scene, is_urgent) {
            Verdict::Join { life, is_sure } => self.join(index, (life, is_sure), scene, teller),
            Verdict::Past { is_missed } => {
                if is_missed {
                    let label = &mut Label { serial: teller.voice.take_serial(), ..Label::default() };
                    teller.tell(label, carrier, Outcome::Loss { first: 1, last: None, cause: Cause::Overtaken });
                }
                self.lives.note_passed(Passed {
                    slot: carrier.slot,
                    next: passed.map_or(0, |it| it.next),
                    is_counted: false,
                    at: scene.now,
                });
                self.tracks[index].place = Place::Past;
                // It may be the life whose state is shown.
                self.numbering += 1;
            }
            Verdict::BeginsAnew if may_renumber => {
                self.begin_anew(carrier, scene, teller);
                self.join(index, (self.lives.present.index, false), scene, teller);
            }
            Verdict::BeginsAnew | Verdict::Wait => return,
        }
        self.hand_over(index, scene, teller);
    }

    fn join(&mut self, index: usize, (at, is_sure): (u64, bool), scene: Scene<'_>, teller: &mut Teller<'_>) {
        let slot = self.tracks[index].carrier.slot;
        let (member, passed) = (&scene.members[slot], self.lives.passed_by(slot));
        let is_guess = !is_sure && !self.tracks[index].is_timely(member);
        let known_since = self.lives.known_since(slot, scene);
        let life = &self.lives.present;
        let has_word = self.lives.keeps_state || self.tracks[index].news.first().is_some();
        let overlaps = |it: &Track| {
            it.open_until >= known_since
                || (has_word && !it.is_retired() && scene.members[it.carrier.slot].vitals.is_live)
        };
        let follows_a_hole = (!is_sure && life.was_live && at == life.index)
            && !self.tracks.iter().any(|it| life.has(it) && !it.is_unproven && overlaps(it));
        self.tracks[index].is_unproven = follows_a_hole && !has_word && life.sequence.has_begun();
        if follows_a_hole && has_word {
            // The name may have been used again meanwhile, so nothing that was counted before holds.
            self.unplace_holders();
            (self.lives.present.lead_in, self.lives.present.follows_on) = (None, false);
        }
        let (track, Some(life)) = (&mut self.tracks[index], self.lives.get_mut(at)) else { return };
        if !std::mem::replace(&mut life.has_begun, true) {
            life.label.serial = teller.voice.take_serial();
            life.lead_in = track.declared_after.map(|until| (known_since, until)).filter(|it| it.0 <= it.1);
        }
        life.follows_on |= passed.is_some_and(|it| it.leads_to(life, scene));
        let is_counted = is_sure || !(life.label.is_final || follows_a_hole);
        (track.place, track.is_sure, track.is_guess) = (Place::In(at), is_sure, is_guess);
        self.lives.note_passed(Passed { slot, next: at + 1, is_counted, at: track.seen_at });
        if !is_guess && !self.lives.present.was_live && at == self.lives.present.index {
            self.drop_guesses();
        }
    }

    /// A level member has the present life. The state of those that were followed for want of one may be of an earlier life.
    fn drop_guesses(&mut self) {
        self.lives.present.was_live = true;
        while self.lives.keeps_state
            && let Some(index) = self.tracks.iter().position(|it| it.is_guess && self.lives.present.has(it))
        {
            self.unplace(index, self.lives.present.index);
            self.numbering += 1;
        }
    }

    /// A track and its member's later ones are to be judged again, as this life or a later one.
    fn unplace(&mut self, index: usize, least: u64) {
        let slot = self.tracks[index].carrier.slot;
        for track in self.tracks[index..].iter_mut().filter(|it| it.carrier.slot == slot) {
            (track.place, track.is_sure, track.is_guess) = (Place::Unknown, false, false);
            track.declared_after = None;
        }
        self.lives.note_passed(Passed { slot, next: least, is_counted: false, at: self.tracks[index].seen_at });
    }

    fn unplace_holders(&mut self) {
        while let Some(index) = self.tracks.iter().position(|it| self.lives.present.has(it)) {
            self.unplace(index, self.lives.present.index);
        }
    }

    /// The present life ends with no `Retired`, so the next belongs to a new epoch.
    fn begin_anew(&mut self, heir: Carrier, scene: Scene<'_>, teller: &mut Teller<'_>) {
        let (life, member) = (&mut self.lives.present, &scene.members[heir.slot]);
        let has_closed = self.lives.youngest.is_some_and(|it| scene.has_closed_between(it, member));
        self.lives.youngest = Some(member.vitals.born_by);
        if life.has_begun {
            let by = if has_closed { scene.history.closed_at } else { life.advanced_at };
            let is_retired = life.ending.is_some();
            life.ending.get_or_insert(Ending { after: by, by });
            life.pass_gaps_while(|_| true, teller);
            life.cover.give_up_doubt().into_iter().for_each(|cause| life.tell_of_open_loss(heir, cause, teller));
            teller.voice.epoch.take_if(|it| life.label.epoch == Some(*it) && !is_retired);
            self.end_present(scene, teller);
        }
    }

    /// The first member to retire the present life ends it, once no other can have more to tell. Says whether anything changed.
    fn retire_if_whole(&mut self, scene: Scene<'_>, teller: &mut Teller<'_>) -> bool {
        let (life, tracks) = (&mut self.lives.present, &self.tracks);
        let (here, mut is_whole) = (Place::In(life.index), self.lives.keeps_state);
        for track in tracks
            .iter()
            .filter(|it| it.place == here && it.reading.has_ended && (!it.reading.is_refused || it.is_end_owed))
        {
            let ending = track.ending(scene.now, &scene.members[track.carrier.slot]);
            life.ending = ending.into_iter().chain(life.ending).min_by_key(|it| it.by);
            life.is_end_owed |= track.is_end_owed;
            is_whole |= life.has_last_number(track) && track.in_doubt_until == Instant::default();
        }
        let Some(end) = life.ending else { return false };
        let goes_on = |it: &&Track| {
            it.place == here
                && !it.is_retired()
                && it.outlives(end, it.is_sure && it.first.is_none(), &scene.members[it.carrier.slot])
        };
        if self.lives.keeps_state && tracks.iter().any(|it| goes_on(&it)) {
            self.disown_ending(scene);
            return true;
        } else if !is_whole {
            life.cover.advance(scene.history.owed_from, &life.witnesses(tracks, scene));
            let is_needed = |(member, track): (&super::member::Member, Option<&Track>)| {
                life.cover.until < end.by
                    || (member.vitals.is_live && track.is_some() && scene.now < end.by + LAST_WORD_WITHIN)
            };
            let is_awaited = life.sequence.first_early().is_some()
                || life.awaited_for(u64::MAX, end.by, tracks, scene).any(is_needed);
            if is_awaited && scene.now - *life.retired_since.get_or_insert(scene.now) < scene.patience() {
                return false;
            }
            if let Some(heir) = tracks.iter().filter(goes_on).find(|it| it.first.is_some()) {
                teller.tell(
                    &mut life.label,
                    heir.carrier,
                    Outcome::Loss { first: 1, last: None, cause: Cause::Overtaken },
                );
                self.disown_ending(scene);
                return true;
            }
            let is_refused = tracks.iter().all(|it| it.reading.is_refused);
            if let Some(carrier) = spokesman(life, tracks).filter(|_| life.is_end_owed)
                && (is_awaited || is_refused || !life.cover.is_whole_until(end.by, scene.history.owed_from))
            {
                let cause = life.cover.give_up_doubt().unwrap_or(Cause::PublisherGone);
                life.pass_gaps_while(|_| true, teller);
                life.tell_of_open_loss(carrier, cause, teller);
            }
        }
        life.cover.doubt = None;
        life.is_end_owed |= life.label.epoch.is_some()
            && tracks.iter().any(|it| it.place == here && it.reading.is_wanted && !it.reading.has_ended);
        self.end_present(scene, teller);
        true
    }

    /// A member's later life has passed for the present one, and its messages have been delivered. So the present one goes
    /// on as that, and the numbers that the two have in common are lost.
    fn disown_ending(&mut self, scene: Scene<'_>) {
        self.numbering += 1;
        let life = &mut self.lives.present;
        (life.ending, life.retired_since, life.is_end_owed, life.lead_in, life.follows_on) = Default::default();
        let next = life.index;
        for track in self.tracks.iter_mut().filter(|it| it.place == Place::In(next) && it.reading.has_ended) {
            track.place = Place::Past;
            self.lives.present.sequence.withdraw(track.carrier);
            self.lives.note_passed(Passed { slot: track.carrier.slot, next, is_counted: false, at: scene.now });
        }
    }

    /// The same for a member that turns out, once a life is over, to have retired its topic long before.
    fn disown_if_earlier(&mut self, index: usize, scene: Scene<'_>, teller: &mut Teller<'_>) {
        let (track, member) = (&self.tracks[index], &scene.members[self.tracks[index].carrier.slot]);
        if let Place::In(at) = track.place
            && let Some(life) = self.lives.get_mut(at).filter(|it| it.label.is_final && track.reading.has_ended)
            && track.ending(scene.now, member).zip(life.ending).is_some_and(|(own, end)| own.by + SKEW < end.after)
            && !life.has_last_number(track)
        {
            if track.is_end_owed && life.sequence.has_begun() {
                teller.tell(
                    &mut life.label,
                    track.carrier,
                    Outcome::Loss { first: 1, last: None, cause: Cause::Overtaken },
                );
            }
            self.unplace(index, at);
            self.tracks[index].place = Place::Past;
        }
    }

    fn end_present(&mut self, scene: Scene<'_>, teller: &mut Teller<'_>) {
        let life = &mut self.lives.present;
        life.pass_gaps_while(|_| true, teller);
        let end = *life.ending.get_or_insert(Ending { after: life.advanced_at, by: scene.now });
        if let Some(carrier) = spokesman(life, &self.tracks).filter(|_| life.is_end_owed && !self.lives.keeps_state) {
            life.cover.give_up_doubt().into_iter().for_each(|cause| life.tell_of_open_loss(carrier, cause, teller));
            let stamp = Stamp::at(scene.members[carrier.slot].uptime_at(end.by));
            teller.tell(&mut life.label, carrier, Outcome::Retired(stamp));
        }
        life.sequence.last_delivered().into_iter().for_each(|it| teller.voice.remember_last_word(&self.text, it));
        if !life.is_end_owed && life.sequence.may_skip() {
            life.sequence.unowed_before = u64::MAX;
        }
        (life.label.is_final, life.over_at) =
            (true, scene.slots.iter().filter_map(|&it| teller.inbox.end_of(it)).max().unwrap_or_default());
        let next = life.successor(scene);
        self.lives.ended.reserve_exact(usize::from(self.lives.ended.is_empty()));
        self.lives.ended.push_back(std::mem::replace(life, next));
    }
}

/// A topic by whose name an event of this life can be read.
fn spokesman(life: &Life, tracks: &[Track]) -> Option<Carrier> {
    tracks.iter().rev().max_by_key(|it| (life.has(it), it.is_end_owed)).map(|it| it.carrier)
}

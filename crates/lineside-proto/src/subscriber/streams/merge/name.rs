//! One name of a feed: takes what each member's topic of it brings to the life that it belongs to, and ends lives.

use std::time::Duration;

use compact_str::CompactString;
use rustc_hash::FxHashMap;

use super::dates::Dates;
use super::life::Life;
use super::lives::{Lives, Verdict};
use super::member::Member;
use super::scene::Scene;
use super::sequence::{Arrival, Carrier, Lost, Outcome, digest};
use super::track::{COPIES_COME_WITHIN, Ending, Held, News, Place, Track};
use super::voice::{Label, Teller};
use crate::member::{Placing, SKEW};
use crate::subscriber::freshness::OverdueTimer;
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
    /// So many subscriptions had ended when it was last dropped, and had its notice or needed none.
    pub settled_ends: u64,
    /// With whether its notice for lagging by over a window stands.
    pub overdue: (OverdueTimer, bool),
    /// As in a [`Placing`].
    numbering: u32,
}

impl Name {
    pub fn new(text: &str, keeps_state: bool, has_past: bool, scene: Scene<'_>) -> Self {
        let dropped_until = has_past.then(|| scene.now - scene.history.window.saturating_mul(2));
        let lives = Lives {
            keeps_state,
            dropped_until,
            present: Life { name: text.into(), wanted_by: scene.history.subscribed_at, ..Life::default() }
                .successor(scene),
            ..Lives::default()
        };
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
        let last_end = self.lives.ended.back().and_then(|it| it.ending);
        let life = match track.place {
            Place::In(index) => self.lives.get(index).filter(|it| !it.label.is_final || taken < it.over_at),
            Place::Past => None,
            // It may be the life that has just ended, and counts as that until it has outlived it.
            Place::Unknown if last_end.is_some_and(|it| member.listed_until() < it.by + 2 * SKEW) => None,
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
        max_age: Duration,
        scene: Scene<'_>,
        teller: &mut Teller<'_>,
    ) {
        let (track, life) = (&mut self.tracks[index], &mut self.lives.present);
        let published_at = scene.members[track.carrier.slot].time_of(record.stamp.uptime());
        let arrival = Arrival { carrier: track.carrier, published_at, since: scene.now.max(published_at), max_age };
        if track.note_number(record.position.seq, number, arrival) && life.has(track) {
            life.take_message(arrival, (number, record.stamp, payload), scene, teller);
            if life.sequence.first_early().is_some() {
                life.settle_gaps(&self.tracks, scene, teller);
            }
        } else {
            let held = Held { arrival, number, stamp: record.stamp, payload: payload.into() };
            self.take_unusual_message(index, held, scene, teller);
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
        self.tracks[index].tell_of_closed_run(scene, teller);
        self.hand_over(index, scene, teller);
        self.settle(false, scene, teller);
    }

    /// The part of a review that goes before any new epoch.
    pub fn review(&mut self, scene: Scene<'_>, teller: &mut Teller<'_>) {
        for index in 0..self.tracks.len() {
            let track @ &Track { place: Place::In(at), .. } = &self.tracks[index] else { continue };
            if let Some(passed) =
                self.lives.passed.iter_mut().find(|it| it.slot == track.carrier.slot && !track.is_retired())
            {
                passed.at = passed.at.max(scene.members[passed.slot].listed_until());
            }
            let Some(life) = self.lives.get(at) else { continue };
            let end = life.ending.filter(|_| life.label.is_final && !track.is_retired());
            let has_skipped_a_life =
                |end: Ending| track.seen_at > end.by && track.sworn_open_at > end.by + COPIES_COME_WITHIN;
            let was_ended_by_a_stray = |end: Ending| {
                track.sworn_open_at > end.by + SKEW
                    && scene.all().any(|(_, it)| Some(it.epoch) == life.ender && !it.may_publish(&self.text))
            };
            if end.is_some_and(|end| has_skipped_a_life(end) || was_ended_by_a_stray(end)) {
                self.unplace(index, at + 1);
            } else if self.lives.keeps_state && track.reading.is_refused {
                self.unplace(index, at);
            }
        }
        let life = &mut self.lives.present;
        if !self.lives.keeps_state {
            // Of a member that has gone, nothing more will show which life it had.
            for track in self.tracks.iter_mut().filter(|it| scene.members[it.carrier.slot].vitals.is_gone) {
                life.cover.add_doubt(track.news.doubt.take());
            }
            life.undo_strays_jump(&self.tracks, scene, teller);
            life.settle_gaps(&self.tracks, scene, teller);
            let (witnesses, owed_from) = (life.witnesses(&self.tracks, scene), scene.history.owed_from);
            life.cover.advance(owed_from, &witnesses);
            if life.sequence.first_early().is_none()
                && let Some(carrier) = spokesman(life, &self.tracks)
            {
                life.settle_doubt(carrier, &witnesses, scene, teller);
            }
        } else if life.has_begun && life.ending.is_none() && self.lives.is_denied(&self.tracks, scene) {
            let dates = self.lives.present.dates(true, &self.tracks, scene);
            self.lives.dropped_until = Some(dates.begun_by.max(dates.kept_until + SKEW));
            teller.voice.remember_end(&self.text, None);
            self.unplace_holders();
            self.lives.passed.iter_mut().for_each(|it| it.is_counted = false);
            self.lives.present = Life { name: self.text.clone(), index: self.lives.present.index, ..Life::default() };
        }
    }

    /// Places the tracks that can be, and ends each life that is whole. Only a review begins a numbering anew.
    pub fn settle(&mut self, is_review: bool, scene: Scene<'_>, teller: &mut Teller<'_>) {
        loop {
            for index in 0..self.tracks.len() {
                let (track, member) = (&self.tracks[index], &scene.members[self.tracks[index].carrier.slot]);
                let is_overdue = track.news.first().is_some_and(|it| scene.now - it.1.since >= scene.patience());
                let is_urgent = is_overdue && (track.is_timely(member) || scene.has_only(track.carrier.slot));
                self.place(index, (is_review, is_urgent), scene, teller);
            }
            self.lives.present.settle_gaps(&self.tracks, scene, teller);
            if !self.retire_if_whole(scene.patience(), scene, teller) {
                return;
            }
        }
    }

    /// Drops the waiting messages that are of the present life or an earlier one, and owed in neither.
    pub fn drop_unowed(&mut self, scene: Scene<'_>) {
        let life = &self.lives.present;
        let holders = self.tracks.iter().filter(|it| life.is_kept_by(it));
        let kept_until = holders.map(|it| it.sworn_open_at.min(it.reading.read_until)).max().unwrap_or_default();
        for Track { news, carrier, .. } in self.tracks.iter_mut().filter(|it| it.place == Place::Unknown) {
            let is_old = |&Held { number, arrival: Arrival { published_at, .. }, .. }: &Held| {
                let (ever, never) = (Instant::default(), Instant::NEVER);
                let is_before_all =
                    life.sequence.may_skip() && scene.has_stand_in(carrier.slot, ever..kept_until, |_| ever..never);
                (published_at + SKEW < kept_until && life.sequence.has_settled(number))
                    || (published_at + LAST_WORD_WITHIN < kept_until && is_before_all)
            };
            while news.pop_if(is_old).is_some() {
                news.is_trimmed = true;
            }
        }
    }

    /// Names what does not fit in so many bytes. Returns what is left of those.
    pub fn trim(&mut self, mut room_bytes: usize, teller: &mut Teller<'_>) -> usize {
        let life = &mut self.lives.present;
        life.pass_gaps_while(|it| it.held_bytes() > room_bytes, teller);
        room_bytes -= life.sequence.held_bytes();
        for Track { news, .. } in self.tracks.iter_mut().filter(|it| it.place == Place::Unknown) {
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
            if std::mem::take(&mut life.sequence.unowed_before) > 1 {
                life.skipped_until = life.skipped_until.max(life.resumed_at);
            }
        }
        if is_new {
            present.sequence.resume_from(from);
            present.resumed_at = from;
        }
        if is_new || (is_rewind && from < present.cover.until) {
            (present.cover.until, present.cover.unbroken_since) = (from, from);
            self.tracks.iter_mut().for_each(|it| it.reading.read_until = it.reading.read_until.min(from));
        }
    }

    /// No later event may mention this topic.
    pub fn forget(&mut self, carrier: Carrier, scene: Scene<'_>, teller: &mut Teller<'_>) {
        let ending = self.finished.remove(&carrier).and_then(|it| it.ending(scene.now, &scene.members[carrier.slot]));
        self.lives.note_forgotten(carrier.slot, ending);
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
        let ending = self.tracks.remove(index).ending(scene.now, &scene.members[carrier.slot]);
        self.lives.note_forgotten(carrier.slot, ending);
    }

    /// The feed has closed with these members. All that they have brought belongs to the epoch that ends there.
    pub fn wind_up(&mut self, slots: &[usize], scene: Scene<'_>, teller: &mut Teller<'_>) {
        if self.lives.keeps_state || !self.tracks.iter().any(|it| slots.contains(&it.carrier.slot)) {
            return;
        }
        for index in 0..self.tracks.len() {
            if slots.contains(&self.tracks[index].carrier.slot) {
                self.place(index, (true, true), scene, teller);
                self.lives.present.pass_gaps_while(|it| it.holds_any(|it| slots.contains(&it.slot)), teller);
                self.retire_if_whole(Duration::ZERO, scene, teller);
            }
        }
        if let Some(carrier) = spokesman(&self.lives.present, &self.tracks) {
            self.lives.present.settle_doubt(carrier, &[], scene, teller);
        }
    }

    /// Its last subscription has ended. Drops what waits, and gives the open notice if that is needed and not yet told.
    pub fn stop(&mut self, is_told: bool, is_behind: bool, teller: &mut Teller<'_>) {
        let life = &mut self.lives.present;
        let has_news = self.tracks.iter().any(|it| it.news.awaited_since().is_some());
        let is_needed = is_behind || has_news || life.sequence.first_early().is_some();
        if let Some(carrier) = spokesman(life, &self.tracks).filter(|_| is_needed && !is_told) {
            life.tell_of_open_loss(carrier, Cause::Unsubscribed, teller);
        }
        life.sequence.skip_all_that_waits();
        life.cover.doubt = None;
        for Track { news, .. } in &mut self.tracks {
            *news = News { is_trimmed: news.is_trimmed || news.first().is_some(), ..News::default() };
        }
    }

    /// A member that has been taken for dead has had a notice of its own, if the feed needed one.
    pub fn name_if_overdue(&mut self, scene: Scene<'_>, teller: &mut Teller<'_>) {
        let wanted_at = self.lives.present.wanted_by.max(self.lives.present.resumed_at);
        let is_awaited = |it: &&Track| it.reading.lag.is_some() && !scene.members[it.carrier.slot].vitals.is_gone;
        let read_until = self.tracks.iter().filter(is_awaited).map(|it| it.reading.read_until).max();
        let lag = read_until.map_or(Duration::ZERO, |at| scene.now - at.max(wanted_at));
        let ((timer, is_told), life) = (&mut self.overdue, &mut self.lives.present);
        if timer.is_due(scene.now, lag, scene.history.window)
            && let Some(carrier) = spokesman(life, &self.tracks).filter(|_| !self.lives.keeps_state)
            && !std::mem::replace(is_told, true)
        {
            life.tell_of_open_loss(carrier, Cause::Overdue, teller);
        }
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
        let Lives { ended, passed, dropped_until, .. } = &mut self.lives;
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
        while !is_needed && let Some(life) = ended.pop_front_if(is_passed) {
            *dropped_until = Some(ended_by(&life)).max(*dropped_until);
        }
        ended.shrink_to(2 * ended.len());
    }

    #[cold]
    fn take_unusual_message(&mut self, index: usize, held: Held, scene: Scene<'_>, teller: &mut Teller<'_>) {
        let (track, number) = (&self.tracks[index], held.number);
        if let Place::In(at) = track.place {
            let is_level = scene.members[track.carrier.slot].was_level_at(held.stamp.uptime());
            match self.lives.get(at) {
                Some(life) if !life.label.is_final => {}
                // Members may differ about where a life ends. What one goes on to publish is then the next.
                Some(Life { sequence, ending: Some(end), .. }) => {
                    let goes_on = is_level && number >= sequence.next() && held.arrival.published_at > end.by + SKEW;
                    let differs = track.seen_at > end.after && sequence.agrees(number, &held.payload) == Some(false);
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
        if teller.voice.was_last_word(&self.text, word) && !self.lives.ended.iter().any(only_ends_alike) {
            track.repeated = Some(number);
        }
        track.news.push(held);
        let (life, track) = (&self.lives.present, &self.tracks[index]);
        if life.has(track) && life.is_gone_over_by(track, &self.tracks, scene) {
            self.unplace(index, life.index);
        }
        self.follow_up(index, scene, teller);
    }

    fn hand_over(&mut self, index: usize, scene: Scene<'_>, teller: &mut Teller<'_>) {
        // Another member has brought all that a subscription was owed when it ended.
        let has_parted = |it: &Track| {
            let (life, member) = (&self.lives.present, &scene.members[it.carrier.slot]);
            life.is_kept_by(it)
                && life.has_last_number(it)
                && !it.reading.is_wanted
                && !it.reading.is_refused
                && member.trailed_at < life.advanced_at
        };
        let is_unowed = self.tracks.iter().enumerate().any(|(at, it)| at != index && has_parted(it));
        let track = &mut self.tracks[index];
        track.news.lost.take_if(|it| {
            is_unowed && it.0.cause == Cause::Expired && self.lives.present.sequence.skip_of(it.0.first).is_none()
        });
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
            } else if !self.retire_if_whole(Duration::ZERO, scene, teller) {
                self.end_present(scene, teller);
            }
        }
        let passed = self.lives.passed_by(carrier.slot);
        let verdict = self.lives.judge(&self.tracks[index], &self.tracks, scene, is_urgent);
        self.tracks[index].news.only_repeats = verdict == Verdict::Repeats;
        match verdict {
            Verdict::Join(life) => self.join(index, life, scene, teller),
            Verdict::TakesOver => self.take_over(index, scene, teller),
            Verdict::Past { is_missed } => {
                if is_missed {
                    teller.tell_of_missed_life(carrier);
                }
                let track = &mut self.tracks[index];
                let passed = self.lives.note_passed(track, passed.map_or(0, |it| it.next), false);
                if !is_missed
                    && track.repeated.is_none()
                    && let Some((_, arrival)) = track.news.first()
                {
                    passed.dropped_until = arrival.published_at;
                }
                (track.place, track.news) = (if reading.has_ended { Place::Past } else { place }, News::default());
                // It may be the life whose state is shown.
                self.numbering += 1;
            }
            Verdict::BeginsAnew if may_renumber => {
                self.begin_anew(carrier, scene, teller);
                self.join(index, self.lives.present.index, scene, teller);
            }
            Verdict::FollowsClose if may_renumber => {
                self.begin_anew(carrier, scene, teller);
                (self.lives.dropped_until, self.tracks[index].repeated) = (None, None);
                return self.place(index, (false, is_urgent), scene, teller);
            }
            Verdict::BeginsAnew | Verdict::FollowsClose | Verdict::Repeats | Verdict::Wait => return,
        }
        self.hand_over(index, scene, teller);
    }

    fn join(&mut self, index: usize, at: u64, scene: Scene<'_>, teller: &mut Teller<'_>) {
        let track = &mut self.tracks[index];
        let slot = track.carrier.slot;
        let (dates, passed) = (track.dates(self.lives.keeps_state, &scene.members[slot]), self.lives.passed_by(slot));
        let Some(life) = self.lives.get_mut(at) else { return };
        if !std::mem::replace(&mut life.has_begun, true) {
            life.label.serial = teller.voice.take_serial();
        }
        if !life.label.is_final {
            // The track may yet take back what was only pledged.
            life.dates = life.dates.and(Dates { kept_until: track.sworn_open_at, ..dates });
        }
        life.follows_on |= passed.is_some_and(|it| it.leads_to(life, scene));
        track.place = Place::In(at);
        self.lives.note_passed(track, at + 1, true);
    }

    /// The name may have been used again meanwhile, so nothing that was known of the present life holds but its numbers.
    fn take_over(&mut self, index: usize, scene: Scene<'_>, teller: &mut Teller<'_>) {
        let was_guess = self.lives.present.dates(true, &self.tracks, scene).kept_until == Instant::default();
        self.numbering += u32::from(was_guess);
        self.unplace_holders();
        let (life, track) = (&mut self.lives.present, &self.tracks[index]);
        life.pass_gaps_while(|_| true, teller);
        life.inherited = life.sequence.last_delivered().or(life.inherited);
        life.sequence.forget_contents();
        (life.dates, life.follows_on, life.ending, life.ender, life.retired_since) = Default::default();
        life.is_end_owed &= track.is_retired();
        self.join(index, self.lives.present.index, scene, teller);
    }

    /// A track and its member's later ones are to be judged again, as this life or a later one.
    fn unplace(&mut self, index: usize, least: u64) {
        let slot = self.tracks[index].carrier.slot;
        for track in self.tracks[index..].iter_mut().filter(|it| it.carrier.slot == slot) {
            (track.place, track.declared_after) = (Place::Unknown, None);
        }
        self.lives.note_passed(&self.tracks[index], least, false);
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
            let told_before = if is_retired { 0 } else { life.sequence.next().max(life.sequence.told_before) };
            self.end_present(scene, teller);
            self.lives.present.sequence.told_before = told_before;
        }
    }

    /// The first member to retire the present life ends it, once no other can have more to tell. Says whether anything changed.
    fn retire_if_whole(&mut self, patience: Duration, scene: Scene<'_>, teller: &mut Teller<'_>) -> bool {
        let (life, tracks) = (&mut self.lives.present, &self.tracks);
        let (here, mut is_whole) = (Place::In(life.index), self.lives.keeps_state);
        for track in tracks
            .iter()
            .filter(|it| it.place == here && it.reading.has_ended && (!it.reading.is_refused || it.is_end_owed))
        {
            let ending = track.ending(scene.now, &scene.members[track.carrier.slot]);
            life.ending = ending.into_iter().chain(life.ending).min_by_key(|it| it.by);
            life.ender.get_or_insert(scene.members[track.carrier.slot].epoch);
            life.is_end_owed |= track.is_end_owed;
            is_whole |= life.has_last_number(track) && track.in_doubt_until == Instant::default();
        }
        let Some(end) = life.ending else { return false };
        if !is_whole {
            life.cover.advance(scene.history.owed_from, &life.witnesses(tracks, scene));
            let is_needed = |(member, track): (&super::member::Member, Option<&Track>)| {
                life.cover.until < end.by
                    || (member.vitals.is_live && track.is_some() && scene.now < end.by + LAST_WORD_WITHIN)
            };
            let is_awaited = life.sequence.first_early().is_some()
                || life.awaited_for(u64::MAX, end.by, tracks, scene).any(is_needed);
            if is_awaited && scene.now - *life.retired_since.get_or_insert(scene.now) < patience {
                return false;
            }
            let is_refused = tracks.iter().all(|it| it.reading.is_refused);
            if let Some(carrier) = spokesman(life, tracks).filter(|_| life.is_end_owed)
                && (is_awaited || is_refused || !life.cover.is_whole_until(end.by, scene.history.ever_owed_from))
            {
                let cause = life.cover.give_up_doubt().unwrap_or(Cause::PublisherGone);
                life.pass_gaps_while(|_| true, teller);
                life.tell_of_open_loss(carrier, cause, teller);
            }
        }
        if !life.cover.is_whole_until(end.by, scene.history.ever_owed_from)
            && let Some(carrier) = spokesman(life, tracks)
        {
            life.name_skipped_in_doubt(life.cover.doubt, carrier, teller);
        }
        life.cover.doubt = None;
        life.is_end_owed |= life.label.epoch.is_some()
            && tracks.iter().any(|it| it.place == here && it.reading.is_wanted && !it.reading.has_ended);
        self.end_present(scene, teller);
        true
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
        life.dates = life.dates(self.lives.keeps_state, &self.tracks, scene);
        life.dates.kept_until = life.dates.kept_until.min(end.by);
        if end.by > scene.history.closed_at {
            teller.voice.remember_end(&self.text, life.sequence.last_delivered());
        }
        // A life that was running when it came to be wanted, and has had nothing since, owes nothing.
        let was_quiet = |it: &Track| {
            life.has(it)
                && it.reading.has_ended
                && it.declared_after.is_none()
                && scene.members[it.carrier.slot].level_since().max(it.in_doubt_until) <= scene.history.owed_from
        };
        if life.sequence.may_skip() && (!life.is_end_owed || self.tracks.iter().any(was_quiet)) {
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

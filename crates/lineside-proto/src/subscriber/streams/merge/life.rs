//! One life of a name, from the source's declaring it to its retirement: when a gap in it is a loss, and when it is whole.

use std::time::Duration;

use compact_str::CompactString;
use smallvec::SmallVec;

use super::cover::{Cover, Doubt, Witness};
use super::dates::Dates;
use super::member::Member;
use super::scene::{MET_WITHIN, Scene};
use super::sequence::{Arrival, Carrier, Lost, Outcome, Sequence, digest};
use super::track::{Ending, Place, Track};
use super::voice::{Label, Teller};
use crate::member::SKEW;
use crate::subscriber::streams::subscriptions::Subscriptions;
use crate::wire::Stamp;
use crate::{Cause, Epoch, Instant};

#[derive(Debug, Default)]
pub struct Life {
    pub name: CompactString,
    /// It counts the lives of the name that the desk has met.
    pub index: u64,
    /// Some member's topic has been found to be this life.
    pub has_begun: bool,
    pub label: Label,
    pub sequence: Sequence,
    pub cover: Cover,
    /// As its tracks gave them when they were placed, or when it ended.
    pub dates: Dates,
    /// A member has had both it and the life before, with none between.
    pub follows_on: bool,
    /// When it last came to be wanted again. A member may have retired and forgotten it before that.
    pub resumed_at: Instant,
    /// Its name had come to be wanted by then, for the first time.
    pub wanted_by: Instant,
    /// When the last message that moved its cursor was published.
    pub advanced_at: Instant,
    /// It has skipped numbers from before this time that nothing shows to have been unowed.
    pub skipped_until: Instant,
    /// The number and digest of its last message before another topic took over, which may be a later life of the source.
    pub inherited: Option<(u64, u32)>,
    /// Present once a member has retired it.
    pub ending: Option<Ending>,
    /// The first to do so.
    pub ender: Option<Epoch>,
    /// Since when that has waited for other members.
    pub retired_since: Option<Instant>,
    /// The application is to be told of that.
    pub is_end_owed: bool,
    /// Once it is over, the number after the last event that its members then had in the inbox.
    pub over_at: u64,
}

impl Life {
    pub fn successor(&self, scene: Scene<'_>) -> Self {
        Self {
            name: self.name.clone(),
            index: self.index + 1,
            wanted_by: self.wanted_by,
            cover: Cover { doubt: None, ..scene.history.cover },
            ..Self::default()
        }
    }

    pub fn has(&self, track: &Track) -> bool {
        track.place == Place::In(self.index)
    }

    /// Whether a track shows that the life goes on, for as long as its member is level.
    pub fn is_kept_by(&self, track: &Track) -> bool {
        self.has(track) && !track.is_retired()
    }

    /// With what its tracks say now.
    pub fn dates(&self, keeps_state: bool, tracks: &[Track], scene: Scene<'_>) -> Dates {
        let own =
            tracks.iter().filter(|it| self.has(it)).map(|it| it.dates(keeps_state, &scene.members[it.carrier.slot]));
        let dates = own.fold(self.dates, Dates::and);
        Dates { active_at: dates.active_at.max(self.advanced_at.min(dates.kept_until)), ..dates }
    }

    /// Whether an unplaced topic of messages, which is this life or a later one, shows that the name has had nothing new.
    pub fn is_quiet_by(&self, track: &Track, tracks: &[Track], scene: Scene<'_>) -> bool {
        let own = track.dates(false, &scene.members[track.carrier.slot]);
        (track.reached.is_none() || track.news.only_repeats) && self.dates(false, tracks, scene).is_no_later_than(own)
    }

    pub fn tell_of_open_loss(&mut self, carrier: Carrier, cause: Cause, teller: &mut Teller<'_>) {
        teller.tell(&mut self.label, carrier, Outcome::Loss { first: self.sequence.next(), last: None, cause });
    }

    /// Gives the open notice for a doubt that no member will settle, and names the skipped numbers that it may be about.
    pub fn settle_doubt(&mut self, carrier: Carrier, witnesses: &[Witness], scene: Scene<'_>, teller: &mut Teller<'_>) {
        let doubt = self.cover.doubt;
        let Some(cause) = self.cover.take_hopeless_doubt(scene.history.ever_owed_from, witnesses) else { return };
        self.name_skipped_in_doubt(doubt, carrier, teller);
        self.tell_of_open_loss(carrier, cause, teller);
    }

    pub fn name_skipped_in_doubt(&mut self, doubt: Option<Doubt>, carrier: Carrier, teller: &mut Teller<'_>) {
        if doubt.is_some_and(|it| it.from < self.skipped_until) {
            let tell = &mut |carrier, outcome: Outcome<'_>| teller.tell(&mut self.label, carrier, outcome);
            self.sequence.name_skipped(self.sequence.unowed_before..self.sequence.next(), carrier, tell);
        }
    }

    /// Takes in a member's copy of a number.
    #[inline]
    pub fn take_message(
        &mut self,
        arrival: Arrival,
        message: (u64, Stamp, &[u8]),
        scene: Scene<'_>,
        teller: &mut Teller<'_>,
    ) {
        let (Self { sequence, label, .. }, (number, _, payload)) = (&mut *self, message);
        if number >= sequence.next() && !label.is_final {
            sequence.offer(arrival, message, &mut |carrier, outcome| teller.tell(label, carrier, outcome));
            if sequence.next() > number {
                self.advanced_at = self.advanced_at.max(arrival.published_at);
            }
        } else if let Some(skip) = sequence.skip_of(number) {
            let tell = &mut |carrier, outcome: Outcome<'_>| teller.tell(label, carrier, outcome);
            if number >= sequence.unowed_before {
                sequence.name_skipped(skip, arrival.carrier, tell);
            } else if arrival.published_at + SKEW < scene.history.owed_from
                || scene.members[arrival.carrier.slot].vouched_until(arrival.published_at - SKEW)
                    > Some(scene.history.subscribed_at + SKEW)
            {
                // It was owed to a subscription that has ended, or the member that went past it had only missed it.
                sequence.name_skipped(number..number + 1, arrival.carrier, tell);
            }
        } else if number >= sequence.next() {
            self.take_lost(Lost { first: number, last: number, cause: Cause::Overtaken }, arrival, teller);
        } else if self.inherited.take_if(|it| it.0 == number && it.1 != digest(payload)).is_some() {
            teller.tell(
                &mut self.label,
                arrival.carrier,
                Outcome::Loss { first: 1, last: None, cause: Cause::Overtaken },
            );
        } else if teller.may_alarm(scene.now) && self.sequence.agrees(number, payload) == Some(false) {
            teller.tell_of_disagreement(scene.now, arrival.carrier, number);
        }
    }

    /// Takes in all that one of its tracks has been keeping.
    pub fn take_news(&mut self, track: &mut Track, scene: Scene<'_>, teller: &mut Teller<'_>) {
        let news = std::mem::take(&mut track.news);
        if track.reading.is_refused {
            self.sequence.withdraw(track.carrier);
        }
        // A member that has been without its source since the subscription may have gone past numbers that are owed.
        let member = &scene.members[track.carrier.slot];
        if member.left_source_at.is_none() || member.level_since() <= self.wanted_by.max(self.resumed_at) {
            self.sequence.unowed_before = self.sequence.unowed_before.max(news.unowed_before);
        }
        if let Some(doubt) = news.doubt.filter(|_| track.reached.is_none()) {
            // The cover may be this member's own, from before it was known to have the topic.
            self.cover.until = self.cover.until.min(doubt.from);
            self.cover.unbroken_since = self.cover.unbroken_since.min(self.cover.until);
        }
        self.cover.add_doubt(news.doubt);
        news.lost.into_iter().for_each(|(lost, arrival)| self.take_lost(lost, arrival, teller));
        for held in news.messages {
            self.take_message(held.arrival, (held.number, held.stamp, &held.payload), scene, teller);
        }
    }

    /// Begins a new epoch if a member that is now refused has left the cursor beyond those that are level.
    pub fn undo_strays_jump(&mut self, tracks: &[Track], scene: Scene<'_>, teller: &mut Teller<'_>) {
        if !tracks.iter().any(|it| it.reading.is_refused && self.has(it) && self.has_last_number(it)) {
            return;
        }
        let mut allowed = tracks.iter().filter(|it| self.has(it) && !it.reading.is_refused);
        let next = allowed.clone().filter_map(|it| it.reached).max().map_or(u64::MAX, |it| it + 1);
        if next < self.sequence.next()
            && allowed.any(|it| {
                scene.members[it.carrier.slot].sworn_until(it.reading.read_until) >= Some(self.advanced_at + SKEW)
            })
        {
            (self.sequence, teller.voice.epoch) = (Sequence::default(), None);
            self.sequence.unowed_before = next;
        }
    }

    /// Passes each gap that no member can fill in time.
    pub fn settle_gaps(&mut self, tracks: &[Track], scene: Scene<'_>, teller: &mut Teller<'_>) {
        while let Some((number, arrival)) = self.sequence.first_early() {
            let (waited, cause) = (scene.now - arrival.since, self.sequence.cause_of_gap());
            let may_wait = |age: Duration| if cause == Cause::TooOld { Subscriptions::patience(age) } else { age / 2 };
            let is_awaited = match self.sequence.first_known().filter(|_| self.sequence.may_skip()) {
                Some(first) => self.may_begin_before(first, arrival, tracks, scene),
                None => self.awaited_for(number, arrival.since, tracks, scene).next().is_some(),
            };
            if !is_awaited || waited >= scene.patience() {
                self.pass_gap(cause, teller);
            } else if arrival.max_age < Duration::MAX && waited >= may_wait(arrival.max_age) {
                self.pass_gap(Cause::TooOld, teller);
            } else {
                break;
            }
        }
    }

    /// Goes on to the first number that waits. Those before it are named, unless they may be from before the subscription.
    pub fn pass_gap(&mut self, cause: Cause, teller: &mut Teller<'_>) {
        let Some((first, (_, arrival))) = self.sequence.first_known().zip(self.sequence.first_early()) else { return };
        if self.sequence.may_skip() && first > self.sequence.unowed_before.max(self.sequence.next()) {
            self.skipped_until = arrival.published_at;
        }
        let tell = &mut |carrier, outcome: Outcome<'_>| teller.tell(&mut self.label, carrier, outcome);
        if self.sequence.may_skip() {
            self.sequence.skip_to(first, tell)
        } else {
            self.sequence.give_up_gap(cause, tell)
        }
        self.advanced_at = self.advanced_at.max(arrival.published_at);
    }

    pub fn pass_gaps_while(&mut self, test: impl Fn(&Sequence) -> bool, teller: &mut Teller<'_>) {
        while self.sequence.first_early().is_some() && test(&self.sequence) {
            self.pass_gap(self.sequence.cause_of_gap(), teller);
        }
    }

    /// The members that may yet bring a number below this one, which the source had given by this time.
    pub fn awaited_for<'a>(
        &'a self,
        number: u64,
        time: Instant,
        tracks: &'a [Track],
        scene: Scene<'a>,
    ) -> impl Iterator<Item = (&'a Member, Option<&'a Track>)> {
        self.able_members(number, tracks, scene).filter(move |&(member, track)| match track {
            Some(track) if track.first.is_some() => !member.is_past(time, track.reading.read_until),
            _ => member.vouched_until(read_until(member, track)) < Some(time + SKEW),
        })
    }

    /// What each member has to say of it.
    pub fn witnesses(&self, tracks: &[Track], scene: Scene<'_>) -> SmallVec<[Witness; 4]> {
        let all = scene.all().map(|(slot, member)| (member, self.track_of(slot, tracks)));
        let witnesses =
            all.filter(|(_, track)| track.is_none_or(|it| !it.reading.is_refused)).map(|(member, track)| {
                let from = match track {
                    Some(track) if !self.has(track) && !self.is_quiet_by(track, tracks, scene) => Instant::NEVER,
                    // Numbers that run on show that nothing came between.
                    Some(track)
                        if self.has_last_number(track)
                            && member.level_since() < Instant::NEVER
                            && member.left_source_at < Some(self.advanced_at) =>
                    {
                        track.in_doubt_until.max(self.skipped_until.min(member.level_since()))
                    }
                    Some(track) => member.level_since().max(track.in_doubt_until),
                    None if self.may_be_unknown_to(member) => member.whole_since(),
                    None => Instant::NEVER,
                };
                scene.witness(member, from, read_until(member, track))
            });
        witnesses.collect()
    }

    /// Whether a topic begins, well after they were delivered, with numbers that only members which have gone had brought.
    /// Only its messages can show whether that is a replay or another run.
    pub fn is_gone_over_by(&self, track: &Track, tracks: &[Track], scene: Scene<'_>) -> bool {
        let goes_on = |it: &Track| self.has(it) && it.first.is_some() && !scene.members[it.carrier.slot].vitals.is_gone;
        track.news.first().is_some_and(|(first, arrival)| {
            track.first.is_some_and(|it| it == (first, 1))
                && first < self.sequence.next()
                && self.sequence.skip_of(first).is_none_or(|it| it.start == 1)
                && arrival.published_at > self.advanced_at + SKEW
                && !tracks.iter().any(|it| it.carrier != track.carrier && goes_on(it))
        })
    }

    /// Whether a track's last number is the life's.
    pub fn has_last_number(&self, track: &Track) -> bool {
        track.reached == Some(self.sequence.next() - 1) && self.sequence.first_early().is_none()
    }

    /// A member need not declare a topic on which it has had nothing to publish yet.
    pub fn may_be_unknown_to(&self, member: &Member) -> bool {
        member.may_publish(&self.name)
            && (member.whole_since().max(self.resumed_at) + SKEW > self.advanced_at
                || member.listed_until() < self.advanced_at + SKEW)
    }

    /// A member's topic that is this life, or may be.
    pub fn track_of<'a>(&self, slot: usize, tracks: &'a [Track]) -> Option<&'a Track> {
        tracks.iter().find(|it| it.carrier.slot == slot && (self.has(it) || it.place == Place::Unknown))
    }

    fn take_lost(&mut self, lost: Lost, arrival: Arrival, teller: &mut Teller<'_>) {
        let Self { sequence, label, .. } = self;
        let (is_over, carrier) = (label.is_final, arrival.carrier);
        let tell = &mut |carrier, outcome: Outcome<'_>| teller.tell(label, carrier, outcome);
        let first = if lost.cause == Cause::Overtaken { lost.first } else { lost.first.max(sequence.unowed_before) };
        sequence.name_skipped(first..lost.last.saturating_add(1), carrier, tell);
        if lost.last == u64::MAX {
            // A rewind has reached messages of a member whose numbers are not known. One notice serves for all members.
            if sequence.may_skip() && sequence.unowed_before == 0 {
                sequence.unowed_before = 1;
                tell(carrier, Outcome::Loss { first: sequence.next(), last: None, cause: lost.cause });
            }
        } else if is_over && lost.cause == Cause::Overtaken && lost.last >= sequence.next().max(sequence.unowed_before)
        {
            // More may follow, and one notice serves for all.
            sequence.unowed_before = u64::MAX;
            tell(carrier, Outcome::Loss { first: sequence.next(), last: None, cause: Cause::Overtaken });
        } else if !is_over {
            sequence.note_lost(arrival, lost);
        }
    }

    /// Whether a member may yet bring an owed number below the first of the subscription.
    fn may_begin_before(&self, first: u64, arrival: Arrival, tracks: &[Track], scene: Scene<'_>) -> bool {
        let mut able = self.able_members(first, tracks, scene);
        if first <= self.sequence.unowed_before.max(self.sequence.next()) {
            // On a quiet topic its member may have missed a number, which another is about to bring.
            return first > self.sequence.next()
                && arrival.published_at > scene.history.subscribed_at + SKEW
                && scene.now - arrival.published_at < MET_WITHIN
                && able.any(|it| it.0.is_current(scene.now));
        }
        // Members that start together are met in any order, and any of them may begin with the lowest number.
        let births = scene.all().filter(|it| !it.1.vitals.is_gone).map(|it| it.1.vitals.born_by);
        let age = scene.now - births.min().unwrap_or_default();
        let level_since = scene.members[arrival.carrier.slot].level_since();
        if age < 2 * MET_WITHIN {
            return age < MET_WITHIN || able.next().is_some();
        }
        let joined_by = level_since.min(arrival.published_at) + MET_WITHIN;
        let is_short = |(member, track): (&Member, Option<&Track>)| {
            let read_until = read_until(member, track);
            track.is_some_and(|it| it.news.first().is_some())
                || member.vouched_until(read_until).unwrap_or(read_until) < joined_by
        };
        level_since + MET_WITHIN > scene.history.owed_from
            && (scene.now - scene.history.met_at < MET_WITHIN || able.any(is_short))
    }

    /// The members that have yet to reach a number, and have not been out of action for a window.
    fn able_members<'a>(
        &'a self,
        number: u64,
        tracks: &'a [Track],
        scene: Scene<'a>,
    ) -> impl Iterator<Item = (&'a Member, Option<&'a Track>)> {
        scene.all().map(move |(slot, member)| (member, self.track_of(slot, tracks))).filter(move |&(member, track)| {
            let is_short = |it: &Track| match it.news.first() {
                Some((first, _)) => first < number,
                None => !it.reading.has_ended && !it.reading.is_refused && it.reached < Some(number),
            };
            let idle_for = member.hung_for(scene.now).max(scene.now - member.listed_until().max(scene.history.met_at));
            !member.vitals.is_gone && idle_for < scene.patience() && track.is_none_or(is_short)
        })
    }
}

/// All that a member published on a name before this time has left its streams, and does not wait to be placed.
pub fn read_until(member: &Member, track: Option<&Track>) -> Instant {
    let Some(Track { reading, news, .. }) = track else { return member.listed_until() };
    if let Some(published_at) = news.awaited_since() {
        return published_at;
    }
    reading
        .read_until
        .max(reading.retired_at.filter(|_| reading.has_ended).map(|it| member.time_of(it)).unwrap_or_default())
}

//! One feed of several members, as the application sees it: a publisher with epochs, topics and notices of its own.

use std::collections::BTreeSet;
use std::time::Duration;

use compact_str::CompactString;
use rustc_hash::FxHashMap;
use slab::Slab;
use smallvec::SmallVec;

use super::absentees::Absentees;
use super::cover::{Cover, Doubt};
use super::lag::Lag;
use super::life::Life;
use super::lives::Lives;
use super::member::{Member, Members, Vitals};
use super::name::Name;
use super::scene::{History, Scene};
use super::sequence::Carrier;
use super::spares::Spares;
use super::track::{MemberLoss, Reading, Track};
use super::voice::{Output, Teller, Voice};
use crate::member::SKEW;
use crate::subscriber::presence::Directory;
use crate::subscriber::streams::chunk::QueuedEvent;
use crate::subscriber::streams::inbox::Inbox;
use crate::subscriber::streams::subscriptions::{Ended, GRACE};
use crate::{Cause, Instant, Loss, MAX_TOPICS, TopicKind, topic};

const SWEEP_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub struct Group {
    pub name: CompactString,
    pub slots: Vec<usize>,
    pub history: History,
    /// How often every member has closed.
    pub generation: u32,
    pub names: Slab<(Name, Lag)>,
    /// By the name, and whether it keeps state.
    by_name: FxHashMap<(CompactString, bool), usize>,
    /// The names that reviews look at.
    pub active: BTreeSet<usize>,
    pub voice: Voice,
    spares: Spares,
    /// The member in whose name a doubt about the list of topics is told.
    doubter: usize,
    absentees: Absentees,
    lag_of_unnamed: Option<Duration>,
    swept_at: Instant,
}

impl Group {
    pub fn new(name: &str, history: History, voice: Voice) -> Self {
        Self { name: name.into(), history, voice, ..Self::default() }
    }

    pub fn scene<'a>(&'a self, members: &'a Members) -> Scene<'a> {
        Scene { now: self.history.reviewed_at, members, slots: &self.slots, history: &self.history }
    }

    pub fn state_named(&self, name: &str) -> Option<&Name> {
        self.by_name.get(&(name.into(), true)).map(|&key| &self.names[key].0)
    }

    /// The group's number for the name of a member's topic, which is tracked from now on.
    #[inline]
    pub fn find(&mut self, carrier: Carrier, names: &Directory, members: &mut Members) -> usize {
        let known = members[carrier.slot].topics.get(&carrier.topic).copied();
        known.unwrap_or_else(|| {
            // The earlier topics of its stream have the same name.
            let namesakes = names.stream_of(carrier.topic).into_iter().flat_map(|it| names.topics_of(it).iter().rev());
            let earlier = namesakes.filter(|&&it| it < carrier.topic);
            let unknown = Vec::from_iter(earlier.take_while(|it| !members[carrier.slot].topics.contains_key(it)));
            unknown.into_iter().rev().for_each(|&topic| _ = self.add(Carrier { topic, ..carrier }, names, members));
            self.add(carrier, names, members)
        })
    }

    /// Lets a name act on one of its tracks, of which it is given the index.
    #[inline]
    pub fn with_track(
        &mut self,
        (key, carrier): (usize, Carrier),
        members: &Members,
        out: &mut Output<'_>,
        act: impl FnOnce(&mut Name, usize, Scene<'_>, &mut Teller<'_>),
    ) {
        if self.names[key].0.tracks.is_empty() {
            self.active.insert(key);
        }
        let (names, scene, mut teller) = self.parts(members, out);
        let name = &mut names[key].0;
        if let Some(index) = name.wake(carrier) {
            act(name, index, scene, &mut teller);
        }
    }

    pub fn forget(&mut self, (key, carrier): (usize, Carrier), members: &Members, out: &mut Output<'_>) {
        let (names, scene, mut teller) = self.parts(members, out);
        names[key].0.forget(carrier, scene, &mut teller);
    }

    /// Says false, and does nothing, while something that the member brought has yet to be told.
    pub fn release(&mut self, slot: usize) -> bool {
        let is_doubter = self.history.cover.doubt.is_some() && self.doubter == slot;
        if is_doubter || self.active.iter().any(|&key| self.names[key].0.holds_any_of(slot)) {
            return false;
        }
        self.names.iter_mut().for_each(|(_, (name, _))| name.release(slot));
        self.slots.retain(|&it| it != slot);
        self.absentees.release(slot);
        true
    }

    /// Until this time, a member may have had topics that will never be known here.
    pub fn doubt_list(&mut self, slot: usize, member: &mut Member, until: Instant, cause: Cause) {
        let from = member.vouched_until(member.listed_until()).unwrap_or(member.listed_until());
        // One that was only unheard names them all if it comes back in time.
        if cause == Cause::Expired {
            member.broken_at = until.max(self.history.reviewed_at + Duration::from_nanos(1));
        }
        let doubt = Doubt { from, until, cause };
        (self.history.cover.doubt, self.doubter) = (Some(doubt.and(self.history.cover.doubt)), slot);
        // They may be topics that other members have named. One that was never level may have had any in its backlog.
        let kept_after = if member.level_since() == Instant::NEVER { Instant::default() } else { from };
        self.doubt_lives(doubt, |life, tracks| {
            let is_kept = |it: &Track| life.has(it) && it.wanted_at > from && it.open_until > kept_after;
            (cause != Cause::Expired || life.track_of(slot, tracks).is_none()) && tracks.iter().any(is_kept)
        });
    }

    /// A subscription reaches back to this time, and so perhaps to the last moments of a member that has since been given up.
    pub fn note_rewind(&mut self, (pattern, from): (&str, Instant), members: &Members) {
        for slot in self.slots.clone() {
            let Member { vitals, given_up_at: until, .. } = members[slot];
            if vitals.is_over && !vitals.has_closed && from < until {
                let doubt = Doubt { from: from.max(members[slot].listed_until()), until, cause: Cause::PublisherGone };
                self.doubt_lives(doubt, |life, tracks| {
                    topic::matches(pattern, &life.name)
                        && life.resumed_at >= from
                        && life.track_of(slot, tracks).is_some()
                });
            }
        }
    }

    /// A subscription has ended, and with it any `Behind` that stood for what was still to come.
    pub fn unsubscribe(
        &mut self,
        (pattern, Ended { at: now, count, .. }): (&str, Ended),
        is_kept: impl Fn(&str) -> bool,
        members: &Members,
        out: &mut Output<'_>,
    ) {
        let (unheard, since_review) = (self.absentees.unheard(), now - self.history.reviewed_at);
        let (names, _, mut teller) = self.parts(members, out);
        for (_, (name, lag)) in names.iter_mut().filter(|it| topic::matches(pattern, &it.1.0.text)) {
            let Some(lag) = lag.value.filter(|_| !name.lives.keeps_state) else { continue };
            if !is_kept(&name.text) {
                let is_told = std::mem::replace(&mut name.settled_ends, count) == count;
                let is_uncovered = unheard.is_some() && name.lives.present.cover.until + SKEW < now;
                name.stop(is_told, is_uncovered || lag.saturating_add(since_review) > GRACE, &mut teller);
            }
        }
        let Some(slot) = unheard else { return };
        if self.history.relies_on_stand_ins
            && members[slot].vitals.may_have_more
            && self.history.cover.until + SKEW < now
        {
            out.counters.loss_notices += 1;
            out.inbox.push(slot, QueuedEvent::LossOfUnnamed(Cause::PublisherGone));
        }
    }

    /// `read` says how a member's topic stands.
    pub fn review(&mut self, members: &mut Members, read: &impl Fn(Carrier, &Inbox) -> Reading, out: &mut Output<'_>) {
        self.history.window = self.slots.iter().map(|&it| members[it].vitals.window).max().unwrap_or_default();
        self.doubt_the_absent(members);
        let (active, mut room_bytes) = (Vec::from_iter(self.active.iter().copied()), out.room_bytes);
        // Nearly all names are calm, and each of those is touched only once.
        let mut unsettled = Vec::new();
        for key in active {
            let (names, scene, mut teller) = self.parts(members, out);
            let name = &mut names[key].0;
            name.tracks
                .iter_mut()
                .for_each(|it| it.read(scene.now, read(it.carrier, teller.inbox), &members[it.carrier.slot]));
            let is_calm = name.is_calm();
            if !is_calm {
                name.drop_unowed(scene);
                name.settle(false, scene, &mut teller);
            }
            name.review(scene, &mut teller);
            if is_calm && name.is_calm() {
                self.measure(key, members);
            } else {
                self.history.has_retirements |= name.tracks.iter().any(Track::is_retired);
                unsettled.push(key);
            }
        }
        self.review_list(members, out);
        while self.close_if_all_have(members, out) {
            unsettled = Vec::from_iter(self.active.iter().copied());
        }
        for key in unsettled {
            let (names, scene, mut teller) = self.parts(members, out);
            names[key].0.settle(true, scene, &mut teller);
            room_bytes = names[key].0.trim(room_bytes, &mut teller);
            self.measure(key, members);
        }
        self.name_overdue(members, out);
        let generation = self.generation;
        let is_wanted = self.active.iter().any(|&key| self.names[key].1.value.is_some());
        let all = self.slots.iter().map(|&slot| (slot, &members[slot]));
        let missable = all.filter(|(_, it)| it.generation >= generation || !it.vitals.is_gone);
        self.spares.review(self.history.reviewed_at, missable, is_wanted, out.inbox);
        self.sweep(members, out);
    }

    pub fn may_have_caught_up(&self, now: Instant, limit: Duration, is_fresh: &impl Fn(Carrier) -> bool) -> bool {
        let was_late = |lag: Duration| lag.saturating_add(now - self.history.reviewed_at) >= limit;
        self.active.iter().map(|&key| &self.names[key]).any(|(name, lag)| lag.may_have_ended(name, was_late, is_fresh))
    }

    pub fn lags(&self, now: Instant) -> impl Iterator<Item = (&str, Duration)> {
        let named = self
            .active
            .iter()
            .map(|&key| &self.names[key])
            .filter_map(|(it, lag)| Some((it.text.as_str(), lag.value?)));
        let all = named.chain(self.lag_of_unnamed.map(|lag| (Loss::UNNAMED, lag)));
        all.map(move |(topic, lag)| (topic, lag.saturating_add(now - self.history.reviewed_at)))
    }

    #[inline]
    fn parts<'a>(
        &'a mut self,
        members: &'a Members,
        Output { inbox, counters, .. }: &'a mut Output<'_>,
    ) -> (&'a mut Slab<(Name, Lag)>, Scene<'a>, Teller<'a>) {
        let Self { names, slots, history, voice, .. } = self;
        (names, Scene { now: history.reviewed_at, members, slots, history }, Teller { voice, inbox, counters, members })
    }

    #[cold]
    fn add(&mut self, carrier: Carrier, names: &Directory, members: &mut Members) -> usize {
        let (text, keeps_state) = (names.names(carrier.topic).0, names.kind(carrier.topic) != TopicKind::Plain);
        let scene = Scene { now: self.history.reviewed_at, members, slots: &self.slots, history: &self.history };
        let entry = self.by_name.entry((text.into(), keeps_state));
        let key = *entry.or_insert_with(|| {
            self.names.insert((Name::new(text, keeps_state, self.voice.has_ended_any(text), scene), Lag::default()))
        });
        let seen_at = scene.now.max(self.history.subscribed_at).max(members[carrier.slot].broken_at);
        let mut track = Track::new(
            carrier,
            (seen_at, names.retired_at(carrier.topic)),
            &members[carrier.slot],
            self.history.subscribed_at,
        );
        let Lives { present, ended, .. } = &self.names[key].0.lives;
        if !present.has_begun && ended.is_empty() && track.declared_after.is_none() {
            // It may be far older than its name is here.
            self.names[key].0.lives.present.cover = Cover::default();
        }
        let member = &members[carrier.slot];
        let namesakes = names.stream_of(carrier.topic).into_iter().flat_map(|it| names.topics_of(it).iter().rev());
        let unseen_until = member.met_at.max(member.broken_at).max(self.history.subscribed_at);
        let predecessor = namesakes.copied().find(|&it| it < carrier.topic);
        track.predecessor = match predecessor {
            Some(topic) => (names.retired_at(topic).map_or(seen_at, |it| member.time_of(it)), true),
            None => {
                let (lives, memory) = (&self.names[key].0.lives, names.window.saturating_mul(2));
                let last_end = lives.passed_by(carrier.slot).map(|it| it.ended_by).or(lives.dropped_until);
                (last_end.unwrap_or_default().max(unseen_until - memory), false)
            }
        };
        let last_loss = predecessor.and_then(|topic| self.names[key].0.track(Carrier { topic, ..carrier })?.last_loss);
        track.last_loss = last_loss.filter(|it| it.0 > track.predecessor.0.max(member.listed_until()));
        if let Some((_, cause)) = track.last_loss {
            track.note_loss(MemberLoss { first: 1, last: None, cause }, scene.now, member);
        }
        self.history.has_retirements |= track.is_retired();
        track.reading.has_ended = names.retired_at(carrier.topic).is_some() && !names.is_wanted(carrier.topic);
        self.names[key].0.add(track);
        self.active.insert(key);
        members[carrier.slot].topics.insert(carrier.topic, key);
        key
    }

    /// Gives the open notice for each name on which no member can be shown to be within a window of the present.
    fn name_overdue(&mut self, members: &Members, out: &mut Output<'_>) {
        let is_late = |key: &usize| self.names[*key].1.value > Some(self.history.window);
        let late = Vec::from_iter(self.active.iter().copied().filter(is_late));
        let (names, scene, mut teller) = self.parts(members, out);
        late.into_iter().for_each(|key| names[key].0.name_if_overdue(scene, &mut teller));
    }

    fn measure(&mut self, key: usize, members: &mut Members) {
        let ((name, lag), now) = (&mut self.names[key], self.history.reviewed_at);
        lag.measure(name, self.generation, Scene { now, members, slots: &self.slots, history: &self.history });
        lag.note_who_trails(now, name, members);
        if lag.value <= Some(self.history.window) {
            name.overdue = Default::default();
        }
        if name.tracks.is_empty() && lag.value.is_none() {
            self.active.remove(&key);
        }
    }

    fn doubt_the_absent(&mut self, members: &Members) {
        let scene = Scene { now: self.history.reviewed_at, members, slots: &self.slots, history: &self.history };
        let news = self.absentees.review(scene);
        self.history.relies_on_stand_ins = self.absentees.are_stood_in_for;
        if let Some((slot, doubt)) = news {
            if members[slot].vitals.may_have_more {
                self.history.cover.add_doubt(Some(doubt));
                self.doubter = slot;
            }
            self.doubt_lives(doubt, |life, tracks| {
                tracks.iter().any(|it| life.is_kept_by(it) && it.wanted_at >= doubt.from)
            });
        }
    }

    fn doubt_lives(&mut self, doubt: Doubt, test: impl Fn(&Life, &[Track]) -> bool) {
        for &key in &self.active {
            let Name { tracks, lives: Lives { present: life, .. }, .. } = &mut self.names[key].0;
            if test(life, tracks) {
                life.cover.add_doubt(Some(doubt));
            }
        }
    }

    /// Does for the topics that are not known what a life does for its numbers.
    fn review_list(&mut self, members: &Members, out: &mut Output<'_>) {
        let (scene, mut cover) = (self.scene(members), self.history.cover);
        let witnesses = scene.witnesses_of_list();
        cover.advance(self.history.owed_from, &witnesses);
        let mut uncovered_for = cover.doubt.filter(|it| it.until > cover.until).map(|_| scene.now - cover.until);
        if let Some(cause) = cover.take_hopeless_doubt(self.history.ever_owed_from, &witnesses) {
            out.counters.loss_notices += 1;
            out.inbox.push(self.doubter, QueuedEvent::LossOfUnnamed(cause));
        }
        for (_, Member { vitals, .. }) in scene.all() {
            let most = if vitals.is_unnamed_waiting { Duration::MAX } else { scene.now - cover.until };
            uncovered_for = uncovered_for.max(vitals.lag_of_unnamed.map(|it| it.min(most)));
        }
        if self.history.relies_on_stand_ins
            && self.absentees.unheard().is_some_and(|it| members[it].vitals.may_have_more)
        {
            uncovered_for = uncovered_for.max(Some(scene.now - cover.until));
        }
        (self.lag_of_unnamed, self.history.cover) = (uncovered_for, cover);
    }

    /// A feed has closed if at some time none of its members was left, and the last of them closed. Says whether that is news.
    fn close_if_all_have(&mut self, members: &mut Members, out: &mut Output<'_>) -> bool {
        let spans_close = |it: &Vitals| it.born_by <= self.history.closed_at && self.history.closed_at < it.open_until;
        if self.slots.iter().any(|&slot| spans_close(&members[slot].vitals)) {
            // It had not been met yet.
            self.history.closed_at = Instant::default();
        }
        let is_open = |it: &Member| it.generation >= self.generation || !it.vitals.is_gone;
        let mut open: SmallVec<[_; 8]> = self.slots.iter().copied().filter(|&it| is_open(&members[it])).collect();
        open.sort_by_key(|&slot| members[slot].vitals.born_by);
        let mut last = None;
        let Some(count) =
            (1..=open.len()).take_while(|&count| members[open[count - 1]].vitals.is_gone).find(|&count| {
                last = last.max(Some((members[open[count - 1]].vitals.open_until, open[count - 1])));
                last.is_some_and(|(at, slot)| {
                    members[slot].vitals.has_closed
                        && open.get(count).is_none_or(|&next| at < members[next].vitals.born_by)
                })
            })
        else {
            // One that was left for dead at a close, and is live again, belongs with those that came after.
            open.retain(|slot| members[*slot].vitals.is_live);
            open.into_iter().for_each(|slot| members[slot].generation = self.generation);
            return false;
        };
        let Some((closed_at, last)) = last else { return false };
        let (names, scene, mut teller) = self.parts(members, out);
        names.iter_mut().for_each(|(_, (name, _))| name.wind_up(&open[..count], scene, &mut teller));
        // One that has not closed, and had not been replaced by then, may go on with the same numbers.
        let elders = || self.slots.iter().map(|&slot| &members[slot]).filter(|it| it.vitals.born_by <= closed_at);
        let is_replaced =
            |old: &Member| elders().any(|it| it.name == old.name && it.vitals.born_by > old.vitals.born_by);
        let has_stranger = self.scene(members).misses_a_stranger(&members[last]);
        if !has_stranger && elders().all(|it| it.vitals.has_closed || it.vitals.is_barred || is_replaced(it)) {
            self.history.closed_at = closed_at;
            self.voice.forget_ends();
        }
        if let Some(epoch) = self.voice.epoch.take_if(|_| self.voice.youngest <= closed_at) {
            out.inbox.push(last, QueuedEvent::FeedClosed(epoch));
        }
        self.generation += 1;
        open[count..].iter().for_each(|&slot| members[slot].generation = self.generation);
        true
    }

    /// Drops the lives of which no member can bring more, and more if a member stays away for too many.
    fn sweep(&mut self, members: &mut Members, out: &mut Output<'_>) {
        let now = self.history.reviewed_at;
        if now - self.swept_at < SWEEP_INTERVAL {
            return;
        }
        self.swept_at = now;
        let kept = self.names.iter().filter(|it| !it.1.0.has_tracks()).count();
        let is_crowded = kept.max(self.names.iter().map(|it| it.1.0.lives.ended.len()).sum()) > 2 * MAX_TOPICS;
        let (names, scene, _) = self.parts(members, out);
        names.iter_mut().for_each(|(_, (name, _))| name.sweep(is_crowded, scene));
        let is_idle =
            |it: &Name| !it.has_tracks() && it.lives.ended.is_empty() && (is_crowded || !it.lives.present.has_begun);
        for key in Vec::from_iter(self.names.iter().filter(|it| is_idle(&it.1.0)).map(|it| it.0)) {
            let (name, _) = self.names.remove(key);
            self.by_name.remove(&(name.text, name.lives.keeps_state));
            self.active.remove(&key);
        }
        for &slot in self.slots.iter().filter(|_| is_crowded) {
            if !members[slot].vitals.is_live {
                members[slot].broken_at = now;
            }
        }
    }
}

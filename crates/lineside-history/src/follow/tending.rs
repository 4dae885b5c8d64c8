//! What a track does as time passes: it begins visits, gives up waiting for them, moves its floor, and says what is behind.

use std::time::Duration;

use lineside_proto::{Authority, Event, Instant, Loss};

use super::book::{Author, Life};
use super::parcel::Parcel;
use super::reading::Reading;
use super::teller::{Teller, loss_of_unnamed};
use super::track::{Track, Visiting};
use super::visit::{Failure, Found, Known, Plan};
use super::{Context, Errand, Peer, peers};
use crate::wire::TopicSummary;

/// Every publisher that is running has been heard by then.
pub(super) const GRACE: Duration = Duration::from_secs(3);

/// For so long, and so many tries, live events wait for a history that cannot be read. A hole in a feed waits as long
/// for a member that cannot be read, or that may exist and has never been heard.
const PATIENCE: Duration = Duration::from_secs(10);
/// A hole waits for a known member until that has been unheard for so long, which lets its host reboot.
const LONGEST_ABSENCE: Duration = Duration::from_secs(120);
const LEAST_FAILURES: u32 = 3;
const RETRY_AFTER: Duration = Duration::from_millis(250);

/// A bookmark is exact whatever its floor. One who resumes reads about this much again, and drops it.
const SURVEY_EVERY: Duration = Duration::from_secs(5);
/// An answer that the live events have not reached by then is given up.
const SURVEY_LASTS: Duration = Duration::from_secs(60);

/// While a name is down, so often it is checked whether others publish its topics.
const LOOK_FOR_HEIRS_EVERY: Duration = Duration::from_secs(1);

const MAX_MEMBERS: usize = 16;

/// A visit is due, and none succeeds.
pub(super) struct Stuck {
    since: Instant,
    /// Since when a publisher of the name has been heard throughout, and how many visits have failed in that time.
    heard: Option<(Instant, u32)>,
    retry_at: Instant,
    has_told: bool,
    /// The one of several plain publishers at which the last visit failed.
    culprit: Option<u64>,
}

/// A plain publisher's live messages bear no position. So it is asked now and then for its position and its topics' numbers, and the
/// floor moves there once the cursors have reached those.
pub(super) struct Survey {
    due_at: Instant,
    errand: Option<(Box<dyn Errand>, u64)>,
    answer: Option<(u64, u64, Vec<TopicSummary>)>,
}

impl Survey {
    pub fn new(now: Instant) -> Self {
        Self { due_at: now + SURVEY_EVERY, errand: None, answer: None }
    }
}

impl Stuck {
    /// A new life has appeared, which will need a notice of its own.
    pub fn renew(&mut self) {
        self.has_told = false;
    }

    fn new(now: Instant) -> Self {
        Self { since: now, heard: None, retry_at: now, has_told: false, culprit: None }
    }
}

impl Track {
    /// Call it only while no event waits to be handed over.
    pub fn tend(&mut self, context: &mut Context<'_>) {
        self.note_doubts(context.out);
        let now = context.out.now;
        let own = Vec::from_iter(context.peers.iter().filter(|it| it.is_of(&self.author)));
        let is_heard = own.iter().any(|it| it.is_heard);
        if is_heard {
            (self.author.heard_at, self.is_awaited) = (now, false);
        }
        self.tend_members(&own, now);
        self.review_refusals(&own, context.out);
        self.unkept.tend(context.out);
        let keepers = peers::keepers(&self.author, &own, context.has_heard_all);
        // The live subscriber answers for one with no history, once it has heard it.
        for life in self.author.lives.iter_mut().filter(|it| !it.keeps_history) {
            life.is_joined |= own.iter().any(|it| it.life() == life.epoch && it.is_heard);
            // A feed's first members may have had none.
            let first = keepers.iter().filter(|it| it.life() == life.epoch).min_by_key(|it| it.born_by);
            if first.is_some_and(|it| it.born_by + it.window < context.opened_at) {
                (life.keeps_history, life.is_joined, life.has_skipped) = (true, false, true);
            } else if let Some((_, number)) = self.live_through.filter(|it| first.is_some() && it.0 == life.epoch) {
                // The live subscriber has had all that its process has written, so the history is needed only from here on.
                (life.keeps_history, life.floor, life.has_forgotten) = (true, Some(number), false);
            }
        }
        // A member may have gone back to a run that the feed has left.
        let is_awaited_run = |it: &&Life| self.author.is_feed && keepers.iter().any(|peer| peer.life() == it.epoch);
        let heard_runs = self.author.lives.iter().filter(is_awaited_run).map(|it| it.epoch);
        let last_run = heard_runs.max().max(self.author.last_run());
        let present = Vec::from_iter(keepers.iter().copied().filter(|it| Some(it.life()) >= last_run));
        present.iter().for_each(|it| self.meet(it, &own, context));
        self.note_heard(&own);
        if self.visit.is_none() {
            let has_joined = self.author.lives.iter().any(|it| it.is_joined && !it.is_over);
            for peer in present {
                if !self.life(peer.life()).is_some_and(Life::is_unread) {
                    continue;
                }
                if !self.is_due && self.given_up.contains(&peer.epoch) {
                    self.skip(peer.epoch, context.out);
                } else {
                    // A visit would take the place of live events that have come already, and its history may lack them.
                    self.is_due |= !has_joined || *self.new_life_at.get_or_insert(now) <= context.taken_until;
                }
            }
        }
        if self.is_due && self.visit.is_none() && self.follows_unkept(&own, context) {
            self.new_life_at.get_or_insert(now);
        } else if self.is_due && self.visit.is_none() {
            self.try_to_visit(&keepers, is_heard, context);
        } else if !self.is_busy() {
            self.follow_live_position(context);
            self.tend_survey(&keepers, context);
        }
        if now - context.opened_at >= GRACE {
            self.doubt_the_absent(context);
        }
        self.show_staleness(&own, context);
    }

    /// Whether the live subscriber may still have events of an earlier epoch with no history, which must come first.
    fn follows_unkept(&mut self, own: &[&Peer], context: &Context<'_>) -> bool {
        if self.author.is_feed || !self.held.is_empty() {
            return false;
        }
        let last_keeper = own.iter().filter(|it| it.can_be_visited()).map(|it| it.born_by).max();
        let mut earlier = own.iter().filter(|it| !it.keeps_history && it.has_closed && Some(it.born_by) < last_keeper);
        if own.iter().any(|it| it.is_running() && it.waits_for_earlier)
            || earlier.clone().any(|it| it.is_heard && !it.is_over)
        {
            self.new_life_at = Some(context.out.now);
            return true;
        }
        earlier.next().is_some() && self.new_life_at.is_none_or(|at| at > context.taken_until)
    }

    /// Enters the life of a publisher whose history can be read, or takes it up again.
    fn meet(&mut self, peer: &Peer, own: &[&Peer], context: &mut Context<'_>) {
        let epoch = peer.life();
        let is_in_scope = own.iter().any(|it| it.life() == epoch && it.is_of_concern);
        let (is_new, forgotten) = (self.life(epoch).is_none(), &mut self.author.forgotten);
        if peer.is_running() && forgotten.extract_if(.., |it| *it == epoch).count() > 0 {
            let life = self.teller(epoch, context.out).life;
            (life.keeps_history, life.is_announced, life.has_forgotten, life.floor) = (true, true, true, Some(0));
        }
        if peer.is_running() {
            self.seen.remove(&epoch);
        }
        self.expect(epoch);
        let is_alone = self.author.lives.len() == 1;
        let Some(life) = self.author.lives.iter_mut().rfind(|it| it.epoch == epoch) else { return };
        // A folder that called it over was a copy, or its members were all away. With no cursors, a close is not worth a notice.
        let may_go_on = peer.is_running() || !life.has_forgotten;
        if life.is_over && !life.has_closed && life.keeps_history && peer.heard_at > life.heard_at && may_go_on {
            (life.is_over, life.is_joined, life.is_in_doubt) = (false, false, true);
        }
        // A run may have had members with other scopes, so it counts as out of scope only once it has been read.
        let is_unwanted = !is_in_scope && (!self.author.is_feed || life.is_joined || life.is_out_of_scope);
        if life.is_out_of_scope && !is_unwanted {
            life.is_joined = false;
        }
        life.is_out_of_scope = is_unwanted;
        // Neither it nor any life before it can have what is owed.
        let is_older = |it: &&Peer| !it.is_of_concern && it.is_running() && it.born_by + GRACE < context.origin;
        if is_new && is_alone && !context.is_rewind_in_doubt && own.iter().all(is_older) {
            (life.is_out_of_scope, life.floor) = (true, Some(0));
        }
    }

    fn note_heard(&mut self, own: &[&Peer]) {
        for life in self.author.lives.iter_mut().filter(|it| !it.is_over) {
            let heard = || own.iter().filter(|it| it.is_heard);
            life.has_offended |= heard().any(|it| it.epoch == life.epoch && it.offends);
            life.born_by = heard().find(|it| it.epoch == life.epoch).map_or(life.born_by, |it| it.born_by);
            match heard().filter(|it| it.life() == life.epoch).map(|it| it.heard_at).max() {
                Some(at) => (life.heard_at, life.is_succeeded) = (at, false),
                None if self.author.is_feed => {}
                None => life.is_succeeded |= heard().any(|it| it.has_closed && it.born_by > life.heard_at),
            }
        }
        if let Some(closed) = self.author.lives.iter().filter(|it| it.has_closed).map(|it| it.epoch).max() {
            let earlier = self.author.lives.iter_mut().filter(|it| self.author.is_feed && it.epoch < closed);
            earlier.for_each(|it| it.is_succeeded = true);
        }
        self.given_up.retain(|&epoch| {
            own.iter().any(|it| it.epoch == epoch && it.is_heard)
                && !self.author.lives.iter().any(|it| it.epoch == epoch && it.is_joined && !it.has_skipped)
        });
    }

    /// How far the application has got with a life.
    pub fn reading(&self, epoch: u64) -> lineside_proto::Reading {
        use lineside_proto::Reading::{Finished, Joined, Lost, Owing};
        match self.life(epoch) {
            None if self.seen.contains(&epoch) => Finished { has_taken: false },
            Some(life) if life.has_lost => Lost,
            Some(&Life { has_closed: true, has_taken, .. }) => Finished { has_taken },
            Some(life) if life.is_joined && !life.is_over && !self.is_busy() => Joined { has_taken: life.has_taken },
            _ => Owing,
        }
    }

    /// By how much its topics are behind, if it says that any is.
    pub fn lag(&self, now: Instant) -> Option<Duration> {
        let reached = self.author.latest.map(|it| it.at).filter(|_| self.is_busy());
        (!self.stale.is_empty())
            .then(|| now - reached.filter(|_| self.has_taken_any()).or(self.held_up_since).unwrap_or(now))
    }

    fn has_taken_any(&self) -> bool {
        self.visit.is_some() && self.author.lives.iter().any(|it| it.has_taken)
    }

    /// Whether it has yet to hand over what it is owed, and has not said that it cannot.
    pub fn is_catching_up(&self) -> bool {
        (self.is_busy() && !self.stuck.as_ref().is_some_and(|it| it.has_told && it.heard.is_none()))
            || self.author.lives.iter().any(Life::is_unaccounted)
            || !self.unkept.is_empty()
    }

    /// The topics in a bookmark are behind until they are shown not to be.
    pub fn begin_stale(&mut self, since: Instant, out: &mut super::Outbox) {
        (self.held_up_since, self.stale.is_for_all) = (Some(since), true);
        for epoch in Vec::from_iter(self.author.lives.iter().filter(|it| !it.is_over).map(|it| it.epoch)) {
            self.teller(epoch, out).mark_stale(since);
        }
    }

    pub fn note_failure(&mut self, now: Instant, why: Failure) {
        (self.visit, self.is_due) = (None, true);
        // A publisher that is only busy will have room in time, and the wait for a member has an end of its own.
        self.stuck.take_if(|_| matches!(why, Failure::Busy | Failure::LacksMember));
        if why == Failure::LacksMember {
            self.lacks_member_since.get_or_insert(now);
        }
        let stuck = self.stuck.get_or_insert_with(|| Stuck::new(now));
        stuck.retry_at = now + RETRY_AFTER;
        stuck.culprit = if let Failure::Unreachable(epoch) = why { Some(epoch) } else { None };
        stuck.heard.iter_mut().for_each(|it| it.1 += 1);
    }

    fn try_to_visit(&mut self, keepers: &[&Peer], is_heard: bool, context: &mut Context<'_>) {
        let (now, is_reachable) =
            (context.out.now, keepers.iter().all(|it| it.addresses.is_some()) && !keepers.is_empty());
        if !is_reachable {
            self.stuck.get_or_insert_with(|| Stuck::new(now));
        }
        if let Some(stuck) = &mut self.stuck {
            stuck.heard = is_heard.then(|| stuck.heard.unwrap_or((now, 0)));
            let (heard_for, failures) = stuck.heard.map_or((Duration::ZERO, 0), |(at, failures)| (now - at, failures));
            let gives_up = match keepers {
                _ if !self.author.absences.is_empty() => false,
                [] => heard_for >= GRACE,
                _ => heard_for >= PATIENCE && (failures >= LEAST_FAILURES || !is_reachable),
            };
            if let Some(epoch) = stuck.culprit.filter(|_| gives_up) {
                self.stuck = None;
                return self.given_up.push(epoch);
            }
            // The live subscriber has waited for the publisher already, if it has given a notice.
            let has_notice = || self.held.iter().any(|it| matches!(it.shell, Event::Loss(_)));
            let wait = if self.is_awaited { GRACE } else { PATIENCE };
            let is_overdue =
                gives_up || (!is_heard && (now - stuck.since >= wait || (!self.is_awaited && has_notice())));
            if is_overdue && !std::mem::replace(&mut stuck.has_told, true) {
                return self.doubt_all(context);
            }
            if gives_up {
                self.part();
                return self.give_up(context);
            }
            if now < stuck.retry_at || !is_reachable {
                return;
            }
        }
        let plan = self.plan(keepers, context);
        self.part();
        let (peers, covers, reading) = (plan.peers.clone(), self.held.len(), Reading::default());
        let errand = context.around.start(plan);
        self.visit = Some(Visiting { errand, peers, covers, met: Default::default(), step: None, epoch: 0, reading });
        (self.is_due, self.new_life_at, self.survey) = (false, None, Survey::new(now));
    }

    /// Live events of a life with a history no longer follow on.
    fn part(&mut self) {
        self.author.lives.iter_mut().filter(|it| it.keeps_history).for_each(|it| it.is_joined = false);
    }

    /// A publisher that is down may have run again since it was last heard, even if it had closed.
    fn doubt_all(&mut self, context: &mut Context<'_>) {
        let lives = || self.author.lives.iter().filter(|it| it.keeps_history);
        let open = Vec::from_iter(lives().filter(|it| !it.is_over && !it.is_out_of_scope).map(|it| it.epoch));
        if let Some(last) = lives().next_back().map(|it| it.epoch).filter(|_| open.is_empty()) {
            context.out.push(Event::Loss(loss_of_unnamed(&self.author.name, last)));
        }
        open.into_iter().for_each(|epoch| self.doubt(epoch, context.out));
    }

    /// Live events go on without the history. Each life that is heard gets its notice before the first of them.
    fn give_up(&mut self, context: &mut Context<'_>) {
        let is_kept = |it: &&Peer| it.is_of(&self.author) && it.is_heard;
        for epoch in Vec::from_iter(context.peers.iter().filter(is_kept).map(Peer::life)) {
            match self.life(epoch) {
                None => {}
                Some(life) if life.is_over || !life.keeps_history => {}
                Some(life) if life.is_in_doubt || life.is_out_of_scope => {
                    self.teller(epoch, context.out).life.skip_history();
                }
                _ => return self.doubt(epoch, context.out),
            }
        }
        (self.is_due, self.stuck, self.vetted, self.dropped) = (false, None, self.held.len(), None);
        self.survey = Survey::new(context.out.now);
    }

    /// The same for one life, which takes two calls.
    fn skip(&mut self, epoch: u64, out: &mut super::Outbox) {
        match self.teller(epoch, out).life {
            life if life.is_in_doubt => life.skip_history(),
            _ => self.doubt(epoch, out),
        }
    }

    fn plan(&self, keepers: &[&Peer], context: &Context<'_>) -> Plan {
        let known = |it: &Life| Known {
            epoch: it.epoch,
            floor: it.floor,
            is_over: it.is_over,
            heard_at: it.heard_at,
            born_by: Some(it.born_by).filter(|&it| it > Instant::default()),
            has_forgotten: it.has_forgotten,
        };
        let end_of_loss = |it: &Parcel| match it.shell {
            Event::Loss(loss) => loss.last.map(|last| (loss.source.epoch.0, last.0)),
            _ => None,
        };
        let is_later = |it: &&Life| self.author.latest.is_some_and(|latest| it.born_by > latest.at);
        let is_other = |it: &Peer| it.is_of(&self.author) && it.name != keepers[0].name;
        let knows_a_second = self.author.members.len() > 1 || context.peers.iter().any(is_other);
        let mut peers = Vec::from_iter(keepers.iter().map(|&it| it.clone()));
        // Subscribers spread themselves over a feed's members.
        let turn = context.opened_at.as_nanos() as usize / 1000 % peers.len();
        peers.rotate_left(turn);
        Plan {
            patterns: context.patterns.to_vec(),
            peers,
            is_feed: self.author.is_feed,
            origin: context.origin,
            origin_by_wall: context.origin_by_wall.unwrap_or(u64::MAX),
            was_away: context.origin + Duration::from_secs(1) < context.opened_at,
            latest_birth: self.author.latest_birth,
            latest: self.author.latest,
            last_run: self.author.last_run(),
            known: self.author.lives.iter().filter(|it| it.is_begun()).map(known).collect(),
            later: self.author.lives.iter().filter(is_later).map(|it| it.epoch).collect(),
            forgotten: self.author.forgotten.clone(),
            out_of_scope: self.author.lives.iter().filter(|it| it.is_out_of_scope).map(|it| it.epoch).collect(),
            given_up: self.given_up.clone(),
            highest_epoch: self.author.lives.iter().map(|it| it.epoch).max().unwrap_or(0),
            awaits_member: !self.author.absences.is_empty(),
            is_patient: self.lacks_member_since.is_none_or(|at| context.out.now - at < PATIENCE),
            may_lack_peers: !context.has_heard_all || (self.author.is_feed && !knows_a_second),
            lacked_live: self
                .held
                .iter()
                .filter_map(end_of_loss)
                .chain(self.dropped.map(|it| (it.0, it.1)))
                .max()
                .filter(|_| self.author.is_feed),
            survey: None,
        }
    }

    /// Keeps the list of a feed's members, and drops one that has been away for too long.
    fn tend_members(&mut self, own: &[&Peer], now: Instant) {
        // A desk that was itself paused or cut off has seen nobody's absence.
        let passed = (now - std::mem::replace(&mut self.tended_at, now)).min(Duration::from_secs(1));
        let passed = if own.iter().any(|it| it.is_heard) { passed } else { Duration::ZERO };
        let Author { members, absences, .. } = &mut self.author;
        let is_whole = |it: &Peer| it.can_be_visited() && it.is_of_concern && it.authority == Authority::Whole;
        for member in own.iter().filter(|it| it.run.is_some() && is_whole(it)) {
            if !members.contains(&member.name) {
                members.drain(..members.len().saturating_sub(MAX_MEMBERS - 1));
                members.push(member.name.clone());
            }
        }
        let before = std::mem::take(absences);
        members.retain(|name| {
            // One that has closed is away already, if the feed goes on. Its next process may have what that one lacks.
            let is_there = |it: &&Peer| it.is_running() || (it.is_heard && !own.iter().any(|it| it.is_running()));
            let is_heard = own.iter().any(|it| it.name == *name && is_there(it));
            let absence = (!is_heard).then(|| before.get(name).map_or(passed, |it| it.saturating_add(passed)));
            absences.extend(absence.filter(|&it| it < LONGEST_ABSENCE).map(|it| (name.clone(), it)));
            absence < Some(LONGEST_ABSENCE)
        });
        self.lacks_member_since.take_if(|_| !absences.is_empty());
    }

    /// A feed's live messages bear their positions, so its floor follows the live subscriber. Nothing may be held back.
    fn follow_live_position(&mut self, context: &Context<'_>) {
        let Some((run, number)) = self.live_through.take() else { return };
        let follows_on = |it: &&mut Life| it.epoch == run && it.is_joined && !it.has_skipped && it.floor.is_some();
        let Some(life) = self.author.lives.iter_mut().find(follows_on) else { return };
        if context.is_rewind_in_doubt && !self.has_bridged_rewind {
            return self.bridge_rewind(run, number, context.out.now);
        }
        life.floor = life.floor.max(Some(number));
    }

    fn tend_survey(&mut self, keepers: &[&Peer], context: &mut Context<'_>) {
        let now = context.out.now;
        if let Some((errand, epoch)) = &mut self.survey.errand {
            let (epoch, Some(step)) = (*epoch, errand.poll()) else { return };
            let has_skipped = self.author.lives.iter().any(|it| it.epoch == epoch && it.has_skipped);
            match step.0 {
                Found::Survey(Some((position, topics, _))) if !has_skipped => {
                    (self.survey.answer, self.survey.due_at) = (Some((epoch, position, topics)), now + SURVEY_LASTS);
                }
                Found::Survey(_) => self.is_due = true,
                _ => {}
            }
            self.survey.errand = None;
        }
        if let Some((epoch, position, topics)) = &mut self.survey.answer
            && let Some(peer) = keepers.iter().find(|it| it.life() == *epoch)
            && context.out.events.is_empty()
        {
            let mut teller = Teller::new(&mut self.author, &mut self.stale, *epoch, context.out);
            for it in topics.extract_if(.., |it| !peer.permits(&it.topic.name)) {
                teller.refuse(&it.topic, 1, Some(it.topic.last_seq).filter(|_| !it.is_retired));
            }
            let life = teller.life;
            let is_reached = |life: &Life, it: &TopicSummary| {
                life.cursors
                    .get(&it.topic.name)
                    .is_some_and(|cursor| !cursor.is_before(false, it.topic.id, it.topic.last_seq, it.is_retired))
            };
            if teller.out.events.is_empty() && topics.iter().all(|it| is_reached(life, it)) {
                life.floor = life.floor.max(Some(*position));
                for it in topics.iter().filter(|it| it.is_retired) {
                    let cursor = life.cursors.get_mut(&it.topic.name).filter(|cursor| cursor.id == it.topic.id);
                    cursor.and_then(|it| it.retired.as_mut()).into_iter().for_each(|it| it.is_below_floor = true);
                }
                self.survey = Survey::new(now);
            }
        }
        let is_served =
            |life: &&Life| life.is_joined && !life.is_over && keepers.iter().any(|it| it.life() == life.epoch);
        let is_served = |life: &&Life| is_served(life) && !life.is_out_of_scope && !self.given_up.contains(&life.epoch);
        if now >= self.survey.due_at
            && let Some(life) = self.author.lives.iter().rfind(is_served)
            // A feed is asked only whether its history can be read again.
            && (life.has_skipped || !self.author.is_feed)
        {
            let keepers = Vec::from_iter(keepers.iter().copied().filter(|it| it.life() == life.epoch));
            let plan = Plan { survey: Some((life.epoch, life.floor.unwrap_or(0))), ..self.plan(&keepers, context) };
            self.survey = Survey { errand: Some((context.around.start(plan), life.epoch)), ..Survey::new(now) };
        }
    }

    /// Names the lives that have gone since the bookmark, and are in no history that has been read.
    pub fn doubt_the_absent(&mut self, context: &mut Context<'_>) {
        for epoch in Vec::from_iter(self.author.lives.iter().filter(|it| it.is_unaccounted()).map(|it| it.epoch)) {
            let is_heard = context.peers.iter().any(|it| it.is_of(&self.author) && it.life() == epoch && it.is_heard);
            let keeps_history = self.life(epoch).is_some_and(|it| it.keeps_history);
            let may_yet_be_read = match &self.visit {
                // One that is younger than all who were asked waits for the next visit.
                Some(visit) => {
                    let is_younger = |life: &Life| visit.peers.iter().all(|it| it.born_by < life.born_by);
                    visit.met.is_empty()
                        || visit.met.contains(&epoch)
                        || (keeps_history && self.life(epoch).is_some_and(is_younger))
                }
                None => keeps_history && self.is_due,
            };
            if !is_heard && !may_yet_be_read {
                self.doubt(epoch, context.out);
            }
        }
    }

    /// Whether a life has a topic that nobody publishes now, and that the live subscriber may not know, since it has come from
    /// a bookmark or a history.
    fn is_missed(&self, life: &Life, own: &[&Peer]) -> bool {
        let heard = || own.iter().filter(|it| it.is_heard);
        if life.is_over || life.is_succeeded || life.is_out_of_scope || heard().any(|it| it.life() == life.epoch) {
            return false;
        }
        let is_later = |it: &&&Peer| it.is_running() && (!self.author.is_feed || it.life() > life.epoch);
        let successors = Vec::from_iter(heard().filter(is_later));
        if successors.iter().any(|it| it.rights.is_none()) {
            return false;
        }
        let mut topics = life.cursors.iter().filter(|it| !it.1.is_live && it.1.retired.is_none());
        self.is_awaited || topics.any(|(topic, _)| !successors.iter().any(|it| it.permits(topic)))
    }

    fn show_staleness(&mut self, own: &[&Peer], context: &mut Context<'_>) {
        let (now, out, is_heard) = (context.out.now, &mut *context.out, own.iter().any(|it| it.is_heard));
        let is_missed = self.author.lives.iter().any(|it| self.is_missed(it, own));
        // The live subscriber needs a moment to learn the topics of one that it has only just heard.
        self.unheard_at = if is_heard { self.unheard_at } else { now };
        let is_just_heard = is_heard && context.is_live_behind && now - self.unheard_at < GRACE;
        let is_unshown = (self.stale.is_for_all || !self.stale.is_empty()) && (!context.has_settled || is_just_heard);
        if !(is_unshown || self.is_busy() || self.is_catching_up() || is_missed) {
            self.held_up_since = None;
            return self.stale.clear(out);
        }
        let since = *self.held_up_since.get_or_insert(now);
        if !self.is_awaited && !is_missed && !self.stale.is_for_all && now - since < out.behind_after / 2 {
            return;
        }
        if !self.stale.is_for_all {
            self.begin_stale(since, out);
        }
        // As with any publisher that has gone, the doubt about unknown topics ends with its notice.
        let has_gone = self.stuck.as_ref().map_or(!self.is_catching_up(), |it| it.has_told && it.heard.is_none());
        if has_gone && now - context.opened_at >= GRACE {
            self.stale.remove(Loss::UNNAMED, out);
            // Another name may have taken a topic over. The live subscriber then answers for it.
            if !is_heard && now - self.looked_for_heirs_at >= LOOK_FOR_HEIRS_EVERY {
                self.looked_for_heirs_at = now;
                let is_live =
                    |topic: &str| self.author.lives.iter().any(|it| it.cursors.get(topic).is_some_and(|it| it.is_live));
                self.stale.retain(|topic| is_live(topic) || !context.around.is_published(topic), out);
            }
        } else {
            self.stale.add(Loss::UNNAMED, now - since, out);
        }
    }
}

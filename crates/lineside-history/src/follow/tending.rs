//! What a track does as time passes: it begins visits, gives up waiting for them, moves its floor, and forgets.

use std::time::Duration;

use lineside_proto::{Event, Instant, Loss};

use super::book::{Author, Life, OVERLAP};
use super::parcel::Parcel;
use super::reading::Reading;
use super::track::{Track, Visiting};
use super::visit::{Failure, Found, Known, Plan};
use super::{Context, Errand, Peer};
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

const MAX_LIVES: usize = 16;
const MAX_MEMBERS: usize = 16;
const MAX_CURSORS: usize = 1 << 18;

/// A visit is due, and none succeeds.
pub(super) struct Stuck {
    since: Instant,
    /// Since when a publisher of the name has been heard throughout, and how many visits have failed in that time.
    heard: Option<(Instant, u32)>,
    retry_at: Instant,
    has_told: bool,
}

/// A plain publisher's live messages bear no position. So it is asked now and then for its position and its topics' numbers, and the
/// floor moves there once the cursors have reached those.
pub(super) struct Survey {
    due_at: Instant,
    errand: Option<(Box<dyn Errand>, u64, Vec<Peer>)>,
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
        Self { since: now, heard: None, retry_at: now, has_told: false }
    }
}

impl Track {
    /// Call it only while no event waits to be handed over.
    pub fn tend(&mut self, context: &mut Context<'_>) {
        self.note_doubts(context.out);
        let now = context.out.now;
        let own = Vec::from_iter(context.peers.iter().filter(|it| it.is_of(&self.author)));
        let is_heard = own.iter().any(|it| it.is_heard);
        let keepers = Vec::from_iter(own.iter().copied().filter(|it| it.can_be_visited()));
        if is_heard {
            (self.author.heard_at, self.is_awaited) = (now, false);
        }
        self.tend_members(&own, now);
        // The live subscriber answers for one with no history, once it has heard it.
        for life in self.author.lives.iter_mut().filter(|it| !it.keeps_history) {
            life.is_joined |= own.iter().any(|it| it.life() == life.epoch && it.is_heard);
            // A feed's first members may have had none.
            if keepers.iter().any(|it| it.life() == life.epoch) {
                (life.keeps_history, life.is_joined, life.has_skipped) = (true, false, true);
            }
        }
        // A member may have gone back to a run that the feed has left.
        let last_run = self.author.lives.iter().map(|it| it.epoch).max().filter(|_| self.author.is_feed);
        keepers.iter().filter(|it| Some(it.life()) >= last_run).for_each(|it| self.expect(it.life()));
        let is_unread = |it: &&Peer| self.life(it.life()).is_some_and(|life| !life.is_over && !life.is_joined);
        self.is_due |= self.visit.is_none() && keepers.iter().filter(|it| Some(it.life()) >= last_run).any(is_unread);
        if self.is_due && self.visit.is_none() {
            self.try_to_visit(&keepers, is_heard, context);
        } else if !self.is_busy() {
            self.follow_live_position(context);
            self.tend_survey(&keepers, context);
        }
        if now - context.opened_at >= GRACE {
            self.doubt_the_absent(context);
        }
        self.show_staleness(is_heard, context);
    }

    /// Whether it has yet to hand over what it is owed, and has not said that it cannot.
    pub fn is_catching_up(&self) -> bool {
        (self.is_busy() && !self.stuck.as_ref().is_some_and(|it| it.has_told && it.heard.is_none()))
            || self.author.lives.iter().any(Life::is_unaccounted)
    }

    /// The topics in a bookmark are behind until they are shown not to be.
    pub fn begin_stale(&mut self, since: Instant, out: &mut super::Outbox) {
        (self.held_up_since, self.stale.is_for_all) = (Some(since), true);
        for epoch in Vec::from_iter(self.author.lives.iter().map(|it| it.epoch)) {
            self.teller(epoch, out).mark_stale(since);
        }
    }

    pub fn note_failure(&mut self, now: Instant, why: Failure) {
        (self.visit, self.is_due) = (None, true);
        // A publisher that is only busy will have room in time, and the wait for a member has an end of its own.
        self.stuck.take_if(|_| why != Failure::Broken);
        if why == Failure::LacksMember {
            self.lacks_member_since.get_or_insert(now);
        }
        let stuck = self.stuck.get_or_insert_with(|| Stuck::new(now));
        stuck.retry_at = now + RETRY_AFTER;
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
        (self.is_due, self.survey) = (false, Survey::new(now));
    }

    /// Live events of a life with a history no longer follow on.
    fn part(&mut self) {
        self.author.lives.iter_mut().filter(|it| it.keeps_history).for_each(|it| it.is_joined = false);
    }

    /// A publisher that is down may have run again since it was last heard, even if it had closed.
    fn doubt_all(&mut self, context: &mut Context<'_>) {
        let lives = || self.author.lives.iter().filter(|it| it.keeps_history);
        let open = Vec::from_iter(lives().filter(|it| !it.is_over).map(|it| it.epoch));
        if let Some(last) = lives().next_back().map(|it| it.epoch).filter(|_| open.is_empty()) {
            self.teller(last, context.out).doubt_unnamed();
        }
        open.into_iter().for_each(|epoch| self.doubt(epoch, context.out));
    }

    /// Live events go on without the history. Each life that is heard gets its notice before the first of them.
    fn give_up(&mut self, context: &mut Context<'_>) {
        let is_kept = |it: &&Peer| it.is_of(&self.author) && it.is_heard && it.is_of_concern;
        for epoch in Vec::from_iter(context.peers.iter().filter(is_kept).map(Peer::life)) {
            match self.life(epoch) {
                None => {}
                Some(life) if life.is_over || !life.keeps_history => {}
                Some(life) if life.is_in_doubt => {
                    let life = self.teller(epoch, context.out).life;
                    (life.is_joined, life.has_skipped) = (true, true);
                }
                _ => return self.doubt(epoch, context.out),
            }
        }
        (self.is_due, self.stuck, self.vetted, self.dropped) = (false, None, self.held.len(), None);
        self.survey = Survey::new(context.out.now);
    }

    fn plan(&self, keepers: &[&Peer], context: &Context<'_>) -> Plan {
        let known = |it: &Life| Known {
            epoch: it.epoch,
            floor: it.floor,
            is_over: it.is_over,
            has_forgotten: it.has_forgotten,
        };
        let end_of_loss = |it: &Parcel| match it.shell {
            Event::Loss(loss) => loss.last.map(|last| (loss.source.epoch.0, last.0)),
            _ => None,
        };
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
            // One that has had only a notice, and no message, is still to be read from its start.
            known: self.author.lives.iter().filter(|it| it.floor.is_some() || it.is_announced).map(known).collect(),
            highest_epoch: self.author.lives.iter().map(|it| it.epoch).max().unwrap_or(0),
            awaits_member: !self.author.absences.is_empty(),
            is_patient: self.lacks_member_since.is_none_or(|at| context.out.now - at < PATIENCE),
            may_lack_peers: !context.has_heard_all || !knows_a_second,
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
        for member in own.iter().filter(|it| it.run.is_some() && it.can_be_visited()) {
            if !members.contains(&member.name) {
                members.drain(..members.len().saturating_sub(MAX_MEMBERS - 1));
                members.push(member.name.clone());
            }
        }
        let before = std::mem::take(absences);
        members.retain(|name| {
            let is_heard = own.iter().any(|it| it.is_heard && it.name == *name);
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
        if let Some((errand, epoch, peers)) = &mut self.survey.errand {
            let (epoch, Some(step)) = (*epoch, errand.poll()) else { return };
            let has_skipped = self.author.lives.iter().any(|it| it.epoch == epoch && it.has_skipped);
            match step.0 {
                Found::Survey(Some((position, mut topics, witness))) if !has_skipped => {
                    topics.retain(|it| context.around.permits(&peers[witness.peer], &it.topic.name));
                    (self.survey.answer, self.survey.due_at) = (Some((epoch, position, topics)), now + SURVEY_LASTS);
                }
                Found::Survey(_) => self.is_due = true,
                _ => {}
            }
            self.survey.errand = None;
        }
        if let Some((epoch, position, topics)) = &mut self.survey.answer
            && let Some(life) = self.author.lives.iter_mut().find(|it| it.epoch == *epoch)
        {
            let is_reached = |life: &Life, it: &TopicSummary| {
                life.cursors
                    .get(&it.topic.name)
                    .is_some_and(|cursor| !cursor.is_before(false, it.topic.id, it.topic.last_seq, it.is_retired))
            };
            if topics.iter().all(|it| is_reached(life, it)) {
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
        if now >= self.survey.due_at
            && let Some(life) = self.author.lives.iter().rfind(is_served)
            // A feed is asked only whether its history can be read again.
            && (life.has_skipped || !self.author.is_feed)
        {
            let keepers = Vec::from_iter(keepers.iter().copied().filter(|it| it.life() == life.epoch));
            let plan = Plan { survey: Some((life.epoch, life.floor.unwrap_or(0))), ..self.plan(&keepers, context) };
            let peers = plan.peers.clone();
            self.survey = Survey { errand: Some((context.around.start(plan), life.epoch, peers)), ..Survey::new(now) };
        }
    }

    /// Names the lives that have gone since the bookmark, and are in no history that has been read.
    pub fn doubt_the_absent(&mut self, context: &mut Context<'_>) {
        for epoch in Vec::from_iter(self.author.lives.iter().filter(|it| it.is_unaccounted()).map(|it| it.epoch)) {
            let is_heard = context.peers.iter().any(|it| it.is_of(&self.author) && it.life() == epoch && it.is_heard);
            let keeps_history = self.life(epoch).is_some_and(|it| it.keeps_history);
            let may_yet_be_read = match &self.visit {
                Some(visit) => visit.met.is_empty() || visit.met.contains(&epoch),
                None => keeps_history && self.is_due,
            };
            if !is_heard && !may_yet_be_read {
                self.doubt(epoch, context.out);
            }
        }
    }

    fn show_staleness(&mut self, is_heard: bool, context: &mut Context<'_>) {
        let (now, out) = (context.out.now, &mut *context.out);
        // The live subscriber may not know the topics that have come from a bookmark or a history.
        let has_own_topics = |it: &Life| it.cursors.values().any(|it| !it.is_live && it.retired.is_none());
        let is_missed = |it: &Life| !it.is_over && (self.is_awaited || (!is_heard && has_own_topics(it)));
        let is_missed = self.author.lives.iter().any(is_missed);
        // The live subscriber needs a moment to learn the topics of one that it has only just heard.
        self.unheard_at = if is_heard { self.unheard_at } else { now };
        let is_just_heard = is_heard && context.is_live_behind && now - self.unheard_at < GRACE;
        let is_unshown = self.stale.is_for_all && (!context.has_settled || is_just_heard);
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
        } else {
            self.stale.add(Loss::UNNAMED, now - since, out);
        }
    }

    /// Drops what can no longer come again, and whatever is beyond its bounds.
    ///
    /// The live subscriber has had everything up to `level_at` of those that it hears. Any other may yet be heard, and then gives
    /// what it has from `rewound_to` on.
    pub fn forget(&mut self, peers: &[Peer], level_at: Instant, rewound_to: Instant) {
        let is_running = |it: &Life| peers.iter().any(|peer| peer.life() == it.epoch && peer.is_heard);
        for life in &mut self.author.lives {
            let live_until = if is_running(life) { level_at } else { rewound_to };
            let (is_full, keeps_history) = (life.cursors.len() > MAX_CURSORS, life.keeps_history);
            // Without a cursor, a retirement that has been handed over would seem to have been in the hole.
            life.hole_after.take_if(|_| is_full);
            if life.hole_after.is_some() {
                continue;
            }
            let (mut has_forgotten, newest) = (false, if is_full { Instant::NEVER } else { live_until - OVERLAP });
            let (mut highest, feeds_floor) = (life.forgotten_through, life.floor.filter(|_| self.author.is_feed));
            life.cursors.retain(|_, cursor| {
                let Some(retired) = cursor.retired.filter(|it| it.at < newest) else { return true };
                let is_below_floor = retired.is_below_floor || Some(cursor.seq) <= feeds_floor;
                let is_needed = keeps_history && !is_below_floor;
                // A member that keeps a history may yet join a feed that has none.
                if !is_needed || is_full {
                    highest = highest.max(cursor.seq);
                }
                has_forgotten |= !is_below_floor && (is_full || !is_needed);
                is_needed && !is_full
            });
            life.has_forgotten |= has_forgotten;
            life.forgotten_through = if self.author.is_feed { highest } else { 0 };
        }
        let reading = self.visit.as_ref().map(|it| it.epoch);
        while self.author.lives.len() > MAX_LIVES {
            let earlier = &self.author.lives[..self.author.lives.len() - MAX_LIVES];
            let may_go = |it: &Life| !is_running(it) && Some(it.epoch) != reading && (it.is_over || it.is_in_doubt);
            let Some(index) = earlier.iter().position(may_go) else { break };
            self.seen.insert(self.author.lives.remove(index).epoch);
        }
    }
}

//! One visit to the histories of a name: which lives to read, from where, and from which of its publishers.
//!
//! A visit blocks on its connections, so a process runs it on a thread of its own. It only reports [`Step`]s.

#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::io;
use std::time::Duration;

use lineside_proto::Instant;

use super::Peer;
use super::book::Latest;
use super::itinerary::{Leg, Overtaken, Start, legs_of_feed, legs_of_plain, long_over};
use crate::format::{Block, Time};
use crate::wire::{Connection, Greeting, LifeSummary, Reply, Request, TopicSummary};

/// How a visit reaches publishers.
pub trait Dialler {
    /// Connects, by any LAN that works.
    fn dial(&mut self, peer: &Peer) -> io::Result<Box<dyn Connection>>;
    /// The follower's clock.
    fn now(&self) -> Instant;
}

/// What a visit is for.
#[derive(Debug, Clone)]
pub struct Plan {
    pub(super) patterns: Vec<String>,
    /// The publishers to ask, of which there is at least one.
    pub(super) peers: Vec<Peer>,
    pub(super) is_feed: bool,
    pub(super) origin: Instant,
    /// The same by the wall clock after a reboot, and otherwise the end of time. With an `Option`, the compiler compares the
    /// absent value ahead of its tag, and valgrind reports that in every C program.
    pub(super) origin_by_wall: Time,
    /// Whether that was before the live subscriber opened.
    pub(super) was_away: bool,
    pub(super) latest_birth: Option<Time>,
    pub(super) latest: Option<Latest>,
    pub(super) last_run: Option<u64>,
    pub(super) known: Vec<Known>,
    /// Lives that the desk has heard begin after its latest message was published.
    pub(super) later: Vec<u64>,
    /// Lives that were known once.
    pub(super) forgotten: Vec<u64>,
    /// Lives that have nothing that is wanted.
    pub(super) out_of_scope: Vec<u64>,
    /// The plain publishers that the visit does without, if they cannot be reached.
    pub(super) given_up: Vec<u64>,
    /// Of all the lives in the book, read or not.
    pub(super) highest_epoch: u64,
    /// Whether a member that is known is unheard. A hole in the feed waits for it.
    pub(super) awaits_member: bool,
    /// Whether a hole also waits for a member that cannot be read, trails, or is unknown.
    pub(super) is_patient: bool,
    /// Whether a publisher of the name may have yet to be heard.
    pub(super) may_lack_peers: bool,
    /// In a feed: the highest run and number that live events have shown to exist, and that cannot be had from them.
    pub(super) lacked_live: Option<(u64, u64)>,
    /// If present, it only asks what has moved in this epoch since this position.
    pub(super) survey: Option<(u64, u64)>,
}

/// A life that the follower has had something of.
#[derive(Debug, Clone, Copy)]
pub(super) struct Known {
    pub epoch: u64,
    pub floor: Option<u64>,
    pub is_over: bool,
    pub heard_at: Instant,
    pub born_by: Option<Instant>,
    pub has_forgotten: bool,
}

/// What a visit has found.
#[derive(Debug)]
pub struct Step(pub(super) Found);

#[derive(Debug)]
pub(super) enum Found {
    /// The first step. It has every life in the histories, and every process that wrote in them.
    Met {
        epochs: Vec<u64>,
        /// The lives that it passes over because, by their own times, they ended well before the origin.
        long_over: Vec<u64>,
        /// Whether it has met the name's latest life, so that any known life which it lacks is an earlier one.
        has_latest: bool,
    },
    /// The steps that follow are of this life.
    Life {
        epoch: u64,
        floor: u64,
        born_at: Time,
        /// Lives that are in no history may have come before it.
        follows_unknown: bool,
    },
    Block(Block, Witness),
    /// Nobody has the positions up to this one, or they would come out of order.
    Hole {
        through: u64,
        /// Whether the [`Head`](Self::Head) will have every wanted topic that had an event there.
        is_shown_by_topics: bool,
    },
    /// The life has no more. If it did not close, its last events may not have reached the disk.
    End {
        has_closed: bool,
    },
    /// The life goes on. These are its topics as of the position that has been reached, the latest first.
    Head(Vec<TopicSummary>, Witness),
    /// The answer to a survey: the present position, and the topics that have moved. It may be that nobody knows those.
    Survey(Option<(u64, Vec<TopicSummary>, Witness)>),
    /// The last step of a visit that succeeds.
    Done,
    /// The last step of one that does not.
    Failed(Failure),
}

/// Who has said so, and its clock against ours.
#[derive(Debug, Clone, Copy)]
pub(super) struct Witness {
    /// Among the plan's.
    pub peer: usize,
    /// Whether the life is the one that it is living.
    pub is_present: bool,
    time: Time,
    /// Its clock showed that time between these two.
    asked_at: Instant,
    answered_at: Instant,
}

impl Plan {
    /// Whether the process that answers has been in this life since before the origin. Its monotonic clock then shows where that is.
    pub(super) fn was_in_at_origin(&self, host: &Host, epoch: u64) -> bool {
        host.lives_in(epoch) && self.peers[host.witness.peer].born_by < self.origin
    }

    /// The origin by a publisher's clock. If there are two ways to tell, the earlier leaves nothing out.
    fn earliest_origin_at(&self, witness: &Witness) -> Time {
        witness.time_at(self.origin).min(self.origin_by_wall)
    }

    /// The same for choosing lives, where clocks that disagree must not lead back before the latest that has been read.
    pub(super) fn origin_at(&self, witness: &Witness) -> Time {
        witness.time_at(self.origin).min(self.earliest_origin_at(witness).max(self.latest_birth.unwrap_or(0)))
    }
}

impl Step {
    /// For a visit that has ended without its last step.
    pub fn failure() -> Self {
        Self(Found::Failed(Failure::Broken))
    }
}

impl Witness {
    /// It errs old.
    #[inline]
    pub fn age(&self, now: Instant, time: Time) -> Duration {
        Duration::from_nanos(self.time.saturating_sub(time)) + (now - self.asked_at)
    }

    /// When its clock showed a time.
    pub fn instant_of(&self, time: Time) -> Instant {
        self.asked_at - self.age(self.asked_at, time)
    }

    /// What its clock showed at a time of ours. It errs early, unless the clocks have drifted apart by over a second.
    fn time_at(&self, at: Instant) -> Time {
        let ago = self.answered_at - at;
        self.time.saturating_sub((ago + (ago / 2000).min(Duration::from_secs(1))).as_nanos() as u64)
    }
}

/// A publisher that has answered.
pub(super) struct Host {
    pub greeting: Greeting,
    pub witness: Witness,
    connection: Box<dyn Connection>,
}

/// The state of a visit.
pub struct Visit {
    plan: Plan,
    hosts: Vec<Host>,
    has_missed_a_peer: bool,
    /// Absent until the publishers have been greeted.
    legs: Option<VecDeque<Leg>>,
    reading: Option<Reading>,
    is_over: bool,
}

struct Reading {
    leg: Leg,
    position: u64,
    /// The host whose blocks are coming, and the position after which they were asked for.
    current: Option<(usize, u64)>,
    /// For each of the leg's hosts, the position after which it may have more.
    resumes_after: Vec<u64>,
}

/// Why a visit has failed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Failure {
    /// A publisher could not be reached, or made no sense.
    Broken,
    /// The same, for this one of several plain publishers of the name.
    Unreachable(u64),
    /// It has no room for another reader.
    Busy,
    /// There is a hole, which a member that is missing may have.
    LacksMember,
}

impl Failure {
    fn of(reply: &Reply) -> Self {
        if matches!(reply, Reply::Busy) { Self::Busy } else { Self::Broken }
    }
}

impl From<io::Error> for Failure {
    fn from(_: io::Error) -> Self {
        Self::Broken
    }
}

impl Visit {
    /// Nothing happens before the first step.
    pub fn new(plan: Plan) -> Self {
        let has_missed_a_peer = plan.is_feed && plan.may_lack_peers;
        Self { plan, hosts: Vec::new(), has_missed_a_peer, legs: None, reading: None, is_over: false }
    }

    /// The next step, unless the last has been given.
    pub fn step(&mut self, dialler: &mut dyn Dialler) -> Option<Step> {
        if self.is_over {
            return None;
        }
        let found = self.find(dialler).unwrap_or_else(Found::Failed);
        self.is_over = matches!(found, Found::Survey(_) | Found::Done | Found::Failed(_));
        Some(Step(found))
    }

    fn find(&mut self, dialler: &mut dyn Dialler) -> Result<Found, Failure> {
        if let Some((epoch, after)) = self.plan.survey {
            return self.survey(dialler, epoch, after);
        }
        if self.legs.is_none() {
            self.greet_all(dialler)?;
            let legs = if self.plan.is_feed { legs_of_feed } else { legs_of_plain };
            let legs = self.legs.insert(legs(&self.plan, &self.hosts));
            // No earlier run is read once a later one has been.
            let unfinished = self.plan.known.iter().max_by_key(|it| it.epoch).filter(|it| !it.is_over);
            if self.plan.is_feed && legs.front().zip(unfinished).is_some_and(|(leg, run)| leg.epoch > run.epoch) {
                self.check_nobody_is_missed()?;
            }
            // A publisher that lingers with another folder may be heard in a moment, and its life must come first.
            let is_missing = |it: &Known| !it.is_over && !self.hosts.iter().any(|host| host.has(it.epoch));
            if !self.plan.is_feed && self.plan.may_lack_peers && self.plan.known.iter().any(is_missing) {
                return Err(Failure::LacksMember);
            }
            let greetings = self.hosts.iter().map(|it| &it.greeting);
            // A run that no member has reached yet is not read now, and may be owed later.
            let last = greetings.clone().filter_map(|it| it.lives.last()).map(|it| it.epoch).max();
            let lives = greetings.clone().flat_map(|it| &it.lives).map(|it| &it.epoch);
            let lives = lives.filter(|&&it| !self.plan.is_feed || Some(it) <= last);
            let epochs = lives.chain(greetings.clone().flat_map(|it| &it.processes));
            let is_latest = |life: &LifeSummary| match self.plan.is_feed {
                true => self.plan.highest_epoch <= life.epoch,
                false => !life.is_final,
            };
            let has_latest = greetings.clone().filter_map(|it| it.lives.last()).any(is_latest);
            let is_passed_over = |epoch: &u64| self.legs.iter().flatten().all(|it| it.epoch != *epoch);
            let long_over = self.hosts.iter().flat_map(|it| long_over(&self.plan, it)).filter(is_passed_over).collect();
            return Ok(Found::Met { epochs: epochs.copied().collect(), long_over, has_latest });
        }
        if let Some(reading) = self.reading.take() {
            return self.read(reading);
        }
        let Some(leg) = self.legs.as_mut().and_then(VecDeque::pop_front) else {
            return Ok(Found::Done);
        };
        if self.plan.is_feed && leg.follows_unknown {
            self.check_nobody_is_missed()?;
        }
        let floor = match leg.start {
            Start::After(floor) | Start::SkippingFrom(floor) => floor,
            Start::AtOrigin => self.locate_origin(&leg)?,
        };
        let found = Found::Life { epoch: leg.epoch, floor, born_at: leg.born_at, follows_unknown: leg.follows_unknown };
        let resumes_after = match (leg.start, leg.overtaken) {
            (Start::SkippingFrom(_), _) | (_, Overtaken::Wholly) => u64::MAX,
            (_, Overtaken::Until(at)) => self.hosts[leg.hosts[0].0].locate(leg.epoch, |witness| witness.time_at(at))?,
            (_, Overtaken::No) => 0,
        };
        let resumes_after = vec![resumes_after; leg.hosts.len()];
        self.reading = Some(Reading { leg, position: floor, current: None, resumes_after });
        Ok(found)
    }

    fn greet(&self, dialler: &mut dyn Dialler, peer: usize, changed_after: Option<u64>) -> Result<Host, Failure> {
        let (mut connection, asked_at) = (dialler.dial(&self.plan.peers[peer])?, dialler.now());
        connection.ask(&Request::Hello { patterns: self.plan.patterns.clone(), changed_after })?;
        match connection.reply()? {
            // Its successor may have its port.
            Reply::Greeting(greeting) if greeting.process == self.plan.peers[peer].epoch && is_sound(&greeting) => {
                let (time, answered_at) = (greeting.now, dialler.now());
                let witness = Witness { peer, is_present: true, time, asked_at, answered_at };
                Ok(Host { greeting, witness, connection })
            }
            reply => Err(Failure::of(&reply)),
        }
    }

    /// One member of a feed is enough to begin with. Plain publishers of one name may each have lives that the others lack.
    fn greet_all(&mut self, dialler: &mut dyn Dialler) -> Result<(), Failure> {
        let mut failure = Failure::Broken;
        for peer in 0..self.plan.peers.len() {
            match self.greet(dialler, peer, None) {
                Ok(host) => self.hosts.push(host),
                Err(error) if self.plan.is_feed && error != Failure::Busy => {
                    (self.has_missed_a_peer, failure) = (true, error)
                }
                Err(Failure::Broken) if self.plan.given_up.contains(&self.plan.peers[peer].epoch) => {}
                Err(Failure::Broken) if self.plan.peers.len() > self.plan.given_up.len() + 1 => {
                    return Err(Failure::Unreachable(self.plan.peers[peer].epoch));
                }
                Err(error) => return Err(error),
            }
        }
        if self.hosts.is_empty() { Err(failure) } else { Ok(()) }
    }

    fn survey(&mut self, dialler: &mut dyn Dialler, epoch: u64, after: u64) -> Result<Found, Failure> {
        let mut outcome = Err(Failure::Broken);
        for peer in 0..self.plan.peers.len() {
            let Ok(Host { greeting, witness, .. }) = self.greet(dialler, peer, Some(after)) else { continue };
            match greeting.lives.last().filter(|it| it.epoch == epoch).map(|it| it.through.position) {
                Some(position) if greeting.topics_after <= after => {
                    return Ok(Found::Survey(Some((position, greeting.topics, witness))));
                }
                _ => outcome = Ok(Found::Survey(None)),
            }
        }
        outcome
    }

    /// The position of the origin in a life.
    fn locate_origin(&mut self, leg: &Leg) -> Result<u64, Failure> {
        let (mut latest, mut surest, mut answers) = (0, None, Vec::new());
        for &(index, _) in &leg.hosts {
            let host = &mut self.hosts[index];
            let position = host.locate(leg.epoch, |witness| self.plan.earliest_origin_at(witness))?;
            latest = latest.max(position);
            surest = surest.max(self.plan.was_in_at_origin(host, leg.epoch).then_some(position));
            answers.push((index, position));
        }
        // Answers by a monotonic clock err early, so the latest of them is the best.
        if let Some(position) = surest {
            return Ok(position);
        }
        // An earlier process may have had a slow wall clock. So whatever any member has published since the origin is read.
        let mut earliest = latest;
        for (index, position) in answers.into_iter().filter(|it| it.1 < latest) {
            earliest = earliest.min(self.hosts[index].has_more_after(leg.epoch, position)?.unwrap_or(latest));
        }
        Ok(earliest)
    }

    fn read(&mut self, mut reading: Reading) -> Result<Found, Failure> {
        let found = loop {
            let Reading { leg, position, current, resumes_after } = &mut reading;
            let Some((turn, asked_after)) = *current else {
                let may_have = |&turn: &usize| resumes_after[turn] <= *position && *position < leg.hosts[turn].1;
                let Some(turn) = (0..leg.hosts.len()).find(may_have) else {
                    let through = leg.hosts.iter().map(|it| it.1).max().unwrap_or(0);
                    let is_publishing = |it: &&(usize, u64)| {
                        let host = &self.hosts[it.0];
                        self.plan.is_feed && host.lives_in(leg.epoch) && !self.plan.peers[host.witness.peer].has_closed
                    };
                    let heads = || leg.hosts.iter().filter(is_publishing).map(|it| it.1);
                    // A member that trails may be about to publish what is missing, or the rest of a run that others have left.
                    let is_awaited = *position < through || leg.has_closed == Some(false);
                    if self.plan.is_patient && is_awaited && heads().any(|it| it <= *position) {
                        return Err(Failure::LacksMember);
                    }
                    if *position >= through {
                        if self.plan.lacked_live.is_some_and(|it| it.0 == leg.epoch && it.1 > *position)
                            && leg.has_closed.is_none()
                        {
                            self.check_nobody_is_missed()?;
                        }
                        return self.last_step(leg);
                    }
                    self.check_nobody_is_missed()?;
                    let is_shown_by_topics = !self.plan.is_feed
                        && leg.has_closed.is_none()
                        && !matches!(leg.start, Start::SkippingFrom(_))
                        && self.hosts[leg.hosts[0].0].lists_all_topics_after(*position);
                    let ends = resumes_after.iter().copied().chain(heads());
                    *position = ends.filter(|&it| it > *position).fold(through, u64::min);
                    break Found::Hole { through: *position, is_shown_by_topics };
                };
                let (host, through) = leg.hosts[turn];
                // If that fails, so does the reply.
                _ = self.hosts[host].connection.ask(&Request::Read { epoch: leg.epoch, after: *position, through });
                *current = Some((turn, *position));
                continue;
            };
            let host = &mut self.hosts[leg.hosts[turn].0];
            let reply = host.connection.reply();
            let is_spare = |it: usize| it != turn && resumes_after[it] <= *position && *position < leg.hosts[it].1;
            // A member that gave nothing is not likely to at the next visit, which would begin with it again.
            if reply.is_err() && self.plan.is_feed && *position == asked_after && (0..leg.hosts.len()).any(is_spare) {
                (*current, resumes_after[turn], self.has_missed_a_peer) = (None, u64::MAX, true);
                continue;
            }
            match reply? {
                Reply::Block(block) if (block.after.position..block.through.position).contains(position) => {
                    *position = block.through.position;
                    break Found::Block(block, Witness { is_present: host.lives_in(leg.epoch), ..host.witness });
                }
                Reply::Stop(next) => {
                    (*current, resumes_after[turn]) = (None, next.filter(|it| it > position).unwrap_or(u64::MAX))
                }
                reply => return Err(Failure::of(&reply)),
            }
        };
        self.reading = Some(reading);
        Ok(found)
    }

    fn last_step(&mut self, leg: &Leg) -> Result<Found, Failure> {
        if let Some(has_closed) = leg.has_closed {
            return (if has_closed { Ok(()) } else { self.check_nobody_is_missed() })
                .map(|()| Found::End { has_closed });
        }
        let Host { greeting, witness, .. } = &mut self.hosts[leg.hosts[0].0];
        Ok(Found::Head(
            if self.plan.is_feed { Vec::new() } else { greeting.topics.drain(..).rev().collect() },
            *witness,
        ))
    }

    fn check_nobody_is_missed(&self) -> Result<(), Failure> {
        let is_missed = self.plan.awaits_member || (self.has_missed_a_peer && self.plan.is_patient);
        if is_missed { Err(Failure::LacksMember) } else { Ok(()) }
    }
}

impl Host {
    /// A position up to which all events of a life are older than a time of its clock.
    fn locate(&mut self, epoch: u64, time: impl FnOnce(&Witness) -> Time) -> Result<u64, Failure> {
        self.connection.ask(&Request::Locate { epoch, time: time(&self.witness) })?;
        match self.connection.reply()? {
            Reply::Position(position) => Ok(position),
            reply => Err(Failure::of(&reply)),
        }
    }

    /// The first position, from this one on, just after which it has something.
    fn has_more_after(&mut self, epoch: u64, after: u64) -> Result<Option<u64>, Failure> {
        self.connection.ask(&Request::Read { epoch, after, through: after.saturating_add(1) })?;
        let mut first = None;
        loop {
            match self.connection.reply()? {
                Reply::Block(_) if first.is_none() => first = Some(after),
                Reply::Stop(next) => return Ok(first.or(next)),
                reply => return Err(Failure::of(&reply)),
            }
        }
    }

    pub fn has(&self, epoch: u64) -> bool {
        self.greeting.lives.iter().any(|it| it.epoch == epoch)
    }

    /// Whether each topic of its present life with an event after this position is in the greeting, goes on, and has
    /// numbers of its own.
    fn lists_all_topics_after(&self, position: u64) -> bool {
        let Greeting { topics, topics_after, .. } = &self.greeting;
        *topics_after <= position
            && topics.iter().all(|it| it.position <= position || (!it.is_retired && it.topic.stream == it.topic.name))
    }

    pub fn lives_in(&self, epoch: u64) -> bool {
        self.greeting.lives.last().is_some_and(|it| it.epoch == epoch)
    }
}

fn is_sound(greeting: &Greeting) -> bool {
    !greeting.lives.is_empty() && greeting.topics.iter().all(|it| it.topic.is_sound())
}

//! One member's topic: how far it has got, in the source's numbers, and what it has brought that no life has taken yet.

use std::collections::VecDeque;
use std::time::Duration;

use super::cover::Doubt;
use super::dates::Dates;
use super::member::Member;
use super::scene::Scene;
use super::sequence::{Arrival, Carrier, Lost, Sequence};
use super::voice::Teller;
use crate::member::{MAX_NUMBER, SKEW};
use crate::wire::Stamp;
use crate::{Cause, Instant};

/// A member that says that it is level, and is not, is assumed to trail by less than this.
pub const COPIES_COME_WITHIN: Duration = Duration::from_secs(10);

/// A loss in the numbering of a member's own stream.
#[derive(Debug, Clone, Copy)]
pub struct MemberLoss {
    pub first: u64,
    pub last: Option<u64>,
    pub cause: Cause,
}

/// What a survey finds of a member's topic.
#[derive(Debug, Clone, Copy, Default)]
pub struct Reading {
    pub is_wanted: bool,
    /// Present if the topic is wanted and its stream has more to give.
    pub lag: Option<Duration>,
    /// All that the member published on it before this time has left its stream.
    pub read_until: Instant,
    pub max_age: Option<Duration>,
    /// The member may not publish it.
    pub is_refused: bool,
    /// The uptime at which it was retired, unless it is forgotten.
    pub retired_at: Option<Duration>,
    /// It is retired, and its stream has no more to give.
    pub has_ended: bool,
}

/// Which life of its name a topic is.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Place {
    Unknown,
    In(u64),
    /// One that has ended.
    Past,
}

/// The source ended a life between these times.
#[derive(Debug, Clone, Copy)]
pub struct Ending {
    pub after: Instant,
    pub by: Instant,
}

#[derive(Debug)]
pub struct Held {
    pub arrival: Arrival,
    pub number: u64,
    pub stamp: Stamp,
    pub payload: Box<[u8]>,
}

/// What a track has yet to hand to its life.
#[derive(Debug, Default)]
pub struct News {
    pub messages: VecDeque<Held>,
    pub bytes: usize,
    pub lost: Option<(Lost, Arrival)>,
    pub doubt: Option<Doubt>,
    /// As in a [`Sequence`].
    pub unowed_before: u64,
    /// Its messages are like some that have been delivered, so nobody waits for them.
    pub only_repeats: bool,
    /// Its first messages have been dropped as unowed, so where it now begins shows nothing.
    pub is_trimmed: bool,
}

#[derive(Debug)]
pub struct Track {
    pub carrier: Carrier,
    pub place: Place,
    pub seen_at: Instant,
    /// Its member had retired its earlier topics of the name by then, and whether one of those is known.
    pub predecessor: (Instant, bool),
    /// A time at which its member was level and had yet to declare it, while the desk was looking.
    pub declared_after: Option<Instant>,
    /// The last times at which its member had not retired it, and kept its pledge or said that it was level.
    pub open_until: Instant,
    pub sworn_open_at: Instant,
    pub reading: Reading,
    /// The last review at which it was wanted.
    pub wanted_at: Instant,
    /// Its stream has told of its retirement, which the application is therefore owed.
    pub is_end_owed: bool,
    /// The number of its message with which an earlier life ended.
    pub repeated: Option<u64>,
    /// Its first number and its last, or after a loss the least that this can be. Each goes with its place in the member's stream.
    pub first: Option<(u64, u64)>,
    pub reached: Option<u64>,
    seq: u64,
    /// The last number that it had before its stream last jumped, and that number's place.
    before_jump: Option<(u64, u64)>,
    has_jumped: bool,
    /// How many messages it has lost since then, while no number was known.
    unnumbered: Option<(u64, Cause)>,
    /// When it last lost messages, and why. They may have been of its member's later topics of the name, if those were not known yet.
    pub last_loss: Option<(Instant, Cause)>,
    /// It may have had numbers until then that no later one has revealed.
    pub in_doubt_until: Instant,
    /// The first number that it has brought since the last review.
    pub first_brought: Option<u64>,
    pub news: News,
}

impl Held {
    fn bytes(&self) -> usize {
        2 * size_of::<Self>() + self.payload.len()
    }
}

impl News {
    /// Its lowest number, and when that came.
    pub fn first(&self) -> Option<(u64, Arrival)> {
        let message = self.messages.front().map(|it| (it.number, it.arrival));
        message.into_iter().chain(self.lost.map(|(lost, arrival)| (lost.first, arrival))).min_by_key(|it| it.0)
    }

    /// When the first that the application waits for was published.
    pub fn awaited_since(&self) -> Option<Instant> {
        self.first().filter(|_| !self.only_repeats).map(|it| it.1.published_at)
    }

    pub fn push(&mut self, held: Held) {
        self.bytes += held.bytes();
        self.messages.push_back(held);
    }

    pub fn pop_if(&mut self, test: impl FnOnce(&Held) -> bool) -> Option<Held> {
        self.messages.pop_front_if(|it| test(it)).inspect(|it| self.bytes -= it.bytes())
    }

    pub fn add_lost(&mut self, lost: Lost, arrival: Arrival) {
        self.lost = Some(self.lost.map_or((lost, arrival), |(earlier, arrival)| (lost.and(Some(earlier)), arrival)));
    }

    /// Whether its messages are those that a sequence delivered, as far as can be told. Any life may begin with the same greeting.
    pub fn agrees_with(&self, sequence: &Sequence) -> Option<bool> {
        let latest = self.messages.partition_point(|it| it.number < sequence.next()).checked_sub(1)?;
        let [first, last] = [0, latest].map(|index| &self.messages[index]).map(|it| {
            sequence.agrees(it.number, &it.payload).filter(|&agrees| !agrees || it.number > 1 || sequence.next() == 2)
        });
        first.filter(|agrees| !agrees).or(last).or(first)
    }
}

impl Track {
    pub fn new(
        carrier: Carrier,
        (now, retired_at): (Instant, Option<Duration>),
        member: &Member,
        subscribed_at: Instant,
    ) -> Self {
        let listed_until = member.listed_until();
        let is_new = !member.vitals.listed_until.is_zero()
            && listed_until >= subscribed_at
            && retired_at.is_none_or(|at| at > member.vitals.listed_until)
            && carrier.topic.0 >= member.topics_seen;
        let declared_after = member.vouched_until(listed_until).filter(|_| is_new);
        Self {
            carrier,
            place: Place::Unknown,
            predecessor: (now, false),
            seen_at: now,
            declared_after: declared_after.filter(|&it| it >= subscribed_at),
            open_until: declared_after.unwrap_or_default(),
            sworn_open_at: member.sworn_until(listed_until).filter(|_| is_new).unwrap_or_default(),
            reading: Reading { read_until: listed_until, retired_at, ..Reading::default() },
            wanted_at: Instant::default(),
            is_end_owed: false,
            repeated: None,
            first: None,
            reached: None,
            seq: 0,
            before_jump: None,
            has_jumped: false,
            unnumbered: None,
            last_loss: None,
            in_doubt_until: Instant::default(),
            first_brought: None,
            news: News::default(),
        }
    }

    pub fn read(&mut self, now: Instant, reading: Reading, member: &Member) {
        let retired_at = reading.retired_at.or(self.reading.retired_at);
        let read_until = match reading.lag {
            Some(_) => reading.read_until,
            // Its stream was cut short.
            None if member.vitals.is_over && !member.vitals.has_closed => self.reading.read_until,
            None => member.listed_until(),
        };
        self.reading = Reading { retired_at, read_until, has_ended: reading.has_ended || self.is_end_owed, ..reading };
        self.wanted_at = if reading.is_wanted { now } else { self.wanted_at };
        if !self.is_retired() {
            self.open_until = member.vouched_until(member.listed_until()).unwrap_or_default();
            self.sworn_open_at = member.sworn_until(member.listed_until()).unwrap_or_default();
        }
    }

    pub fn is_retired(&self) -> bool {
        self.reading.retired_at.is_some() || self.reading.has_ended
    }

    /// Whether its member was level as it retired it, or else when it was last known to have it.
    pub fn is_timely(&self, member: &Member) -> bool {
        // A backlog is published before the sign of life that follows it, though the clock may not show that.
        let before_end = self.reading.retired_at.map(|it| it.checked_sub(Duration::from_nanos(1)));
        before_end.unwrap_or(Some(member.vitals.listed_until)).is_some_and(|it| member.was_level_at(it))
    }

    /// Present if it is retired.
    pub fn ending(&self, now: Instant, member: &Member) -> Option<Ending> {
        let Some(by) = self.reading.retired_at.map(|it| member.time_of(it)) else {
            let by = (now - member.vitals.window).max(self.open_until);
            return self.reading.has_ended.then_some(Ending { after: self.open_until, by });
        };
        Some(Ending { after: if self.is_timely(member) { by } else { self.open_until }, by })
    }

    pub fn dates(&self, keeps_state: bool, member: &Member) -> Dates {
        let retired_at = self.reading.retired_at.map(|it| member.time_of(it));
        let [first, last] =
            [self.news.messages.front(), self.news.messages.back()].map(|it| Some(it?.arrival.published_at));
        // Time that is only pledged may hide a short hang.
        let pledged =
            retired_at.map_or(Some(self.open_until - SKEW), |at| member.vouched_until(at - Duration::from_nanos(1)));
        let (cleared_by, has_predecessor) = self.predecessor;
        Dates {
            begun_by: first.into_iter().chain(retired_at).fold(self.seen_at, Instant::min),
            clear_since: cleared_by.max(member.level_since()),
            attends_since: if keeps_state || has_predecessor { Instant::default() } else { member.level_since() },
            active_at: last.and_then(|at| member.vouched_until(at)).max(self.declared_after).unwrap_or_default(),
            kept_until: self.sworn_open_at.max(pledged.unwrap_or_default()),
        }
    }

    /// Takes in that its stream's message `seq` has this number. Says whether it simply follows the last.
    #[inline]
    pub fn note_number(&mut self, seq: u64, number: u64, arrival: Arrival) -> bool {
        let is_next = seq == self.seq + 1 && self.reached.is_some();
        if !is_next {
            self.begin_run(seq, number, arrival);
        }
        self.first_brought.get_or_insert(number);
        (self.reached, self.seq, self.in_doubt_until) = (Some(number), seq, Instant::default());
        is_next
    }

    pub fn note_loss(&mut self, MemberLoss { first, last, cause }: MemberLoss, now: Instant, member: &Member) {
        let arrival = Arrival {
            carrier: self.carrier,
            published_at: self.reading.read_until.min(now),
            since: now,
            max_age: self.reading.max_age.unwrap_or(Duration::MAX),
        };
        let mut from = member.vouched_until(self.reading.read_until).unwrap_or(self.reading.read_until);
        match last {
            Some(last) if cause == Cause::Overtaken => {
                // The member may have skipped numbers, so its first and its latest bound those between.
                let number_of =
                    |seq: u64, (number, at): (u64, u64)| number.saturating_add(seq).saturating_sub(at).max(1);
                let latest = self.reached.map(|it| (it, self.seq)).or(self.before_jump);
                let lost = match self.first.zip(latest) {
                    Some((earliest, latest)) => {
                        // Before its first, all that is known is that its numbers rose from 1 or more.
                        // The stream of a name that is used again does not begin anew, so that may be at any place.
                        let is_reused = self.predecessor.1 || earliest.0 < earliest.1;
                        let earliest =
                            if first < earliest.1 { (1, if is_reused { first } else { 1 }) } else { earliest };
                        (number_of(first, earliest), number_of(last, latest).min(MAX_NUMBER))
                    }
                    None => (1, u64::MAX),
                };
                return self.news.add_lost(Lost { first: lost.0, last: lost.1, cause }, arrival);
            }
            Some(last) => {
                self.follow(first);
                (self.seq, self.last_loss) = (last, Some((now, cause)));
                if let Some(reached) = self.reached {
                    let last = reached.saturating_add(last + 1 - first).min(MAX_NUMBER);
                    self.reached = Some(last);
                    return self.news.add_lost(Lost { first: last.min(reached + 1), last, cause }, arrival);
                }
                self.unnumbered = Some((self.unnumbered.map_or(0, |it| it.0).saturating_add(last + 1 - first), cause));
                // They may be owed to a subscription that has ended, which its lag does not count.
                from = from.min(self.declared_after.unwrap_or_default());
            }
            None if cause == Cause::Refused => (self.reading.is_refused, self.news) = (true, News::default()),
            None => {}
        }
        // Later than any time for which a member has been read.
        self.in_doubt_until = now + Duration::from_nanos(1);
        self.news.doubt = Some(Doubt { from, until: self.in_doubt_until, cause }.and(self.news.doubt));
    }

    /// A rewind may reach messages from before the whole feed closed. No member of the next run stands in for those.
    pub fn tell_of_closed_run(&mut self, scene: Scene<'_>, teller: &mut Teller<'_>) {
        let vitals = &scene.members[self.carrier.slot].vitals;
        if self.unnumbered.is_some()
            && vitals.has_closed
            && scene.all().any(|(_, it)| scene.has_closed_between(vitals.open_until, it))
            && self.news.doubt.take().is_some()
        {
            teller.tell_of_missed_life(self.carrier);
        }
    }

    /// Its stream passes over what no subscription is owed, and nothing says how many numbers that was.
    fn follow(&mut self, seq: u64) {
        if seq > self.seq + 1 {
            self.before_jump = self.reached.take().map(|it| (it, self.seq)).or(self.before_jump);
            self.has_jumped = true;
        }
    }

    #[cold]
    fn begin_run(&mut self, seq: u64, number: u64, arrival: Arrival) {
        self.follow(seq);
        self.first.get_or_insert((number, seq));
        let has_jumped = std::mem::take(&mut self.has_jumped);
        if let Some((count, cause)) = self.unnumbered.take().filter(|_| number > 1) {
            self.news.add_lost(Lost { first: number.saturating_sub(count).max(1), last: number - 1, cause }, arrival);
        } else if has_jumped {
            self.news.unowed_before = number;
        }
    }
}

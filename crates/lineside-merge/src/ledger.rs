//! A member's side: checks the application's numbers, and keeps the facts that records and pledges state.

use std::collections::VecDeque;
use std::time::Duration;

use crate::table::Table;
use crate::{Kind, Lease, Located, MAX_SPANS, Pledge, Position, Span, TopicKey};

/// The history is exact to this part of a window, which is a millisecond for a window of 10 s.
const STEPS_PER_WINDOW: u32 = 10_000;

/// Each step takes at most two marks. This leaves room for a backlog of two windows.
const MAX_MARKS: usize = 4 * STEPS_PER_WINDOW as usize;

/// A call that would make a member state something false. The call has changed nothing.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum LedgerError {
    /// Runs begin at 1.
    #[error("a member's run must be 1 or more")]
    ZeroRun,
    /// The number stands for the start or the end of a run.
    #[error("number {0} is out of range: numbers go from 1 to {max}", max = Position::END - 1)]
    OutOfRange(u64),
    /// The member has already read this far.
    #[error(
        "number {number} is not above {through}, which this member has already reached: \
         numbers must rise across all of a feed's topics, and begin again only in a new run"
    )]
    NotRising {
        /// The number that was given.
        number: u64,
        /// The last that the member has read.
        through: u64,
    },
    /// A member with keyed state has missed part of its source.
    #[error(
        "a member with keyed state cannot jump over numbers {first} to {last}, since its keys would be wrong: \
         call skip_to if they were unused, or else open the member again and load its state"
    )]
    JumpWithState {
        /// The first number that was missed.
        first: u64,
        /// The last.
        last: u64,
    },
    /// The run has been finished, or the member has closed.
    #[error("this member has finished its run or closed, and can publish nothing more")]
    Ended,
}

/// Links each of a topic's records to the one before, through any retirements.
#[derive(Debug, Clone)]
struct Chain {
    /// The topic has had no event above this number.
    last: u64,
    /// The window has every record of the topic above this number.
    floor: u64,
}

/// How a member stood at some uptime.
#[derive(Debug, Clone, Copy)]
struct Mark {
    uptime: Duration,
    through: u64,
    lease: Option<Lease>,
}

/// What one epoch of a member knows of its source. It needs no disk and no other member.
///
/// It has an entry for each name in the publisher's catalog, so the catalog's limit bounds it.
#[derive(Debug, Clone)]
pub struct Ledger {
    run: u64,
    window: Duration,
    step: Duration,
    pledge: Pledge,
    chains: Table<Chain>,
    has_state: bool,
    /// How many spans it has begun.
    spans_begun: u64,
    /// The marks of the last window, or of a longer backlog, and one before those.
    history: VecDeque<Mark>,
    /// What was published from this uptime on has yet to be sent.
    unsent_from: Duration,
}

impl Ledger {
    /// Opens a member in this run. It has no position until its first number, and vouches for nothing until then.
    pub fn new(run: u64, window: Duration) -> Result<Self, LedgerError> {
        if run == 0 {
            return Err(LedgerError::ZeroRun);
        }
        let (pledge, chains, history) = (Pledge::default(), Table::new(), VecDeque::new());
        let (step, unsent_from) = (window / STEPS_PER_WINDOW, Duration::MAX);
        Ok(Self { run, window, step, pledge, chains, has_state: false, spans_begun: 0, history, unsent_from })
    }

    /// The run that it was opened in.
    pub fn run(&self) -> u64 {
        self.run
    }

    /// The last number that it has read, if it has a position.
    #[inline]
    pub fn through(&self) -> Option<u64> {
        self.pledge.through()
    }

    /// How many spans it has begun. A pledge has only the last [`MAX_SPANS`], so heartbeats must keep up with this.
    #[inline]
    pub fn spans_begun(&self) -> u64 {
        self.spans_begun
    }

    /// The highest number on any topic that has been [forgotten](Self::forget).
    pub fn forgotten(&self) -> u64 {
        self.pledge.forgotten
    }

    /// Adds a name, unless it is still there from before a retirement.
    pub fn declare(&mut self, name: &str, kind: Kind) -> TopicKey {
        self.has_state |= kind == Kind::State;
        // The name may have had events before, in a topic that has been forgotten.
        let chain = Chain { last: self.pledge.forgotten, floor: self.pledge.forgotten };
        self.chains.find(name, kind).unwrap_or_else(|| self.chains.insert_with(name, kind, |_| chain))
    }

    /// Takes a message, change or retirement, and returns its record's `after`. If the number does not follow the
    /// last, the member has missed those between.
    ///
    /// # Panics
    /// If the topic has been forgotten.
    #[inline]
    pub fn publish(&mut self, topic: TopicKey, number: u64) -> Result<u64, LedgerError> {
        let after = self.after(topic, number)?;
        self.resume_after(number - 1)?;
        self.extend_to(number);
        self.chains[topic].last = number;
        Ok(after)
    }

    /// What [`publish`](Self::publish) would return. It changes nothing.
    #[inline]
    pub fn after(&self, topic: TopicKey, number: u64) -> Result<u64, LedgerError> {
        self.check_next(number, false)?;
        Ok(match self.pledge.spans.last() {
            Some(last) if last.through == number - 1 => self.chains[topic].last.max(last.after),
            _ => number - 1,
        })
    }

    /// Fails unless this number may be published next, if need be once a topic of state has been declared.
    #[inline]
    pub fn check_next(&self, number: u64, is_of_state: bool) -> Result<(), LedgerError> {
        self.check(number)?;
        match self.pledge.through() {
            _ if number == 0 => Err(LedgerError::OutOfRange(number)),
            Some(through) if through == number => Err(LedgerError::NotRising { number, through }),
            Some(through) if through < number - 1 && (self.has_state || is_of_state) => {
                Err(LedgerError::JumpWithState { first: through + 1, last: number - 1 })
            }
            _ => Ok(()),
        }
    }

    /// The source has no events between the last number and this one, inclusive. As a member's first call, this says
    /// only where the member begins.
    pub fn skip_to(&mut self, number: u64) -> Result<(), LedgerError> {
        self.check(number)?;
        self.extend_to(number);
        Ok(())
    }

    /// The member reads on from the event after this number, and knows nothing of any that it has passed over.
    #[inline]
    pub fn resume_after(&mut self, number: u64) -> Result<(), LedgerError> {
        self.check(number)?;
        let spans = &mut self.pledge.spans;
        match spans.last() {
            Some(last) if last.through == number => return Ok(()),
            Some(last) if self.has_state => {
                return Err(LedgerError::JumpWithState { first: last.through + 1, last: number });
            }
            Some(last) if last.after == last.through => _ = spans.pop(),
            _ if spans.len() == MAX_SPANS => _ = spans.remove(0),
            _ => {}
        }
        spans.push(Span { after: number, through: number });
        self.spans_begun += 1;
        Ok(())
    }

    /// The run has no more events.
    pub fn finish(&mut self) -> Result<(), LedgerError> {
        self.check_open()?;
        self.extend_to(Position::END);
        Ok(())
    }

    /// This member is leaving. That says nothing about the run.
    pub fn close(&mut self) {
        self.pledge.is_closed = true;
    }

    /// Every topic that has keys has been declared and loaded.
    pub fn complete_state(&mut self) {
        (self.has_state, self.pledge.has_whole_state) = (true, true);
    }

    /// The member is level with its source, and the application will say so again within this time.
    pub fn alive(&mut self, uptime: Duration, within: Duration) {
        if !self.pledge.spans.is_empty() {
            self.pledge.lease = Some(Lease { level_at: uptime, until: uptime.saturating_add(within) });
        }
    }

    /// The member has lost its source, and vouches for nothing until the next [`Ledger::alive`].
    pub fn source_gone(&mut self) {
        self.pledge.lease = None;
    }

    /// This record has left the window.
    #[inline]
    pub fn expire(&mut self, topic: TopicKey, number: u64) {
        self.pledge.expired = self.pledge.expired.max(number);
        if let Some(chain) = self.chains.get_mut(topic) {
            chain.floor = chain.floor.max(number);
        }
    }

    /// A retired topic has left the catalog, and a later one keeps its name. A subscriber may not know of that one yet,
    /// and must not take the name's absence for silence.
    pub fn forget_earlier(&mut self, topic: TopicKey) {
        let floor = self.chains.get(topic).map_or(0, |chain| chain.floor);
        self.pledge.forgotten = self.pledge.forgotten.max(floor);
    }

    /// The last topic of this name has left the catalog.
    pub fn forget(&mut self, name: &str, kind: Kind) {
        if let Some(chain) = self.chains.remove(name, kind) {
            self.pledge.forgotten = self.pledge.forgotten.max(chain.last);
        }
    }

    /// The window has every record of the topic above this number. A subscriber needs it to place a stream.
    ///
    /// # Panics
    /// If the topic has been forgotten.
    pub fn floor(&self, topic: TopicKey) -> u64 {
        self.chains[topic].floor
    }

    /// The pledge for a heartbeat. The heartbeat's list of streams must count every record published so far.
    pub fn pledge(&self, uptime: Duration) -> Pledge {
        Pledge { uptime, ..self.pledge.clone() }
    }

    /// The pledge for a heartbeat whose list is sure to count only what was published before `unsent_from`. Each record
    /// must have had its [`note_time`](Self::note_time).
    pub fn pledge_before(&self, uptime: Duration, unsent_from: Duration) -> Pledge {
        let mut pledge = self.pledge(uptime);
        let mark = self.history.partition_point(|mark| mark.uptime < unsent_from).checked_sub(1);
        let mark = mark.map(|index| self.history[index]);
        if mark.map(|it| it.through) != pledge.through() {
            pledge.spans.retain(|span| mark.is_some_and(|mark| span.after <= mark.through));
            match (pledge.spans.last_mut(), mark.map(|it| it.through)) {
                (Some(last), Some(through)) if through <= last.through => last.through = through,
                // It stood in an empty span, which a second jump has replaced, or in one that is no longer kept.
                (_, through) => pledge.spans.extend(through.map(|through| Span { after: through, through })),
            }
            // A source that has gone since has gone at once.
            pledge.lease = pledge.lease.and(mark.and_then(|it| it.lease));
            pledge.is_closed = false;
        }
        pledge
    }

    /// Keeps the history that [`pledge_before`](Self::pledge_before) needs for this uptime, though it is over a window ago.
    pub fn note_unsent(&mut self, from: Duration) {
        self.unsent_from = from;
    }

    /// Remembers how far the member has read by now. Call it after each call that changes that, or the lease.
    #[inline]
    pub fn note_time(&mut self, uptime: Duration) {
        let Some(through) = self.pledge.through() else { return };
        let mut latest = self.history.iter().rev().map(|mark| mark.uptime);
        let uptime = latest.next().map_or(uptime, |last| last.max(uptime));
        if latest.next().is_some_and(|before_last| uptime <= before_last + self.step) {
            self.history.pop_back();
        } else {
            self.trim_history(uptime);
        }
        self.history.push_back(Mark { uptime, through, lease: self.pledge.lease });
    }

    fn trim_history(&mut self, now: Duration) {
        while self.history.get(1).is_some_and(|next| next.uptime + self.window <= now && next.uptime < self.unsent_from)
        {
            self.history.pop_front();
        }
        if self.history.len() == MAX_MARKS {
            self.history.remove(1);
        }
    }

    /// How far the member had read at this uptime, erring early. There is no answer for a time before it had a
    /// position, or more than a window ago.
    pub fn locate(&self, uptime: Duration) -> Option<Located> {
        let later = self.history.partition_point(|mark| mark.uptime <= uptime);
        let mark = self.history[later.checked_sub(1)?];
        // The mark may be from long before, if the process was paused.
        Some(Located { through: mark.through, was_level: mark.lease.is_some_and(|lease| uptime < lease.until) })
    }

    #[inline]
    fn check_open(&self) -> Result<(), LedgerError> {
        let has_ended = self.pledge.is_closed || self.pledge.through() == Some(Position::END);
        if has_ended { Err(LedgerError::Ended) } else { Ok(()) }
    }

    #[inline]
    fn check(&self, number: u64) -> Result<(), LedgerError> {
        self.check_open()?;
        match self.pledge.through() {
            _ if number == Position::END => Err(LedgerError::OutOfRange(number)),
            Some(through) if number < through => Err(LedgerError::NotRising { number, through }),
            _ => Ok(()),
        }
    }

    fn extend_to(&mut self, number: u64) {
        match self.pledge.spans.last_mut() {
            Some(last) => last.through = number,
            None => self.pledge.spans.push(Span { after: number, through: number }),
        }
    }
}

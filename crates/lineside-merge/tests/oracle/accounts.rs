//! The rules that need no clock: every event that a subscription is owed is delivered once and in order, or named.

use std::collections::BTreeSet;

use lineside_merge::{Cause, Position, SubscriptionId};

use crate::inbox::{About, Item, Request};
use crate::source::{NAMES, Name, Source, matching};

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rule {
    /// A subscription starts after something that the source gave after its time.
    LateStart,
    /// A delivery is not an event of the source.
    MadeUp,
    /// A delivery is from before every subscription that wanted it.
    Unasked,
    /// A delivery or notice overlaps or precedes an earlier one.
    Order,
    /// An owed event is neither delivered nor named.
    SilentGap,
    /// A rewind falls short without saying so.
    SilentRewind,
    /// A notice is empty, or names positions that the source has not reached.
    NoticeOfNothing,
    /// A rewind is refused positions although nothing later had been told, or that a running subscription already has.
    FalseOvertaken,
    /// Something comes outside its run's `NewRun` and `Closed`.
    RunsMixed,
    /// A run is closed that has not ended.
    FalseClose,
    /// Honest members are said to disagree.
    FalseDisagreement,
    /// Something is delivered after the last subscription to its topic has ended.
    AfterUnsubscribe,
    /// A subscription ends while it lacks old events, with no open notice.
    SilentUnsubscribe,
    /// A subscription's end gives a notice for a topic that was current, or gives two.
    NeedlessUnsubscribeNotice,
    /// A member's record is delivered while it has no right to the topic.
    Forbidden,
    /// A notice names a record that the merge had taken.
    NamedWhatItHad,
    /// A notice comes although a sound member could be reached in time.
    NeedlessNotice,
    /// `TooOld` is given to a subscription with no `max_age`.
    FalseTooOld,
    /// A message waits behind a gap for longer than its `max_age`.
    HeldTooLong,
    /// A topic lacks an event from over a window ago, with no open notice.
    NoOpenNotice,
    /// A current topic lacks an event that is older than a lease and the skew.
    OldButCurrent,
    /// A current topic lacks an event that a member announced `behind_after` ago.
    KnownBehindButCurrent,
    /// A topic is not current although a sound member can be reached.
    NeedlessBehind,
    /// A topic's lag does not agree with whether it is current.
    WrongLag,
    /// Keys that are in step are not the source's.
    WrongPicture,
    /// A state topic is still out of step well after the faults have ended.
    NeverInStep,
    /// The reorder buffer is over its limit, or memory is kept for a topic that has ended.
    Memory,
}

#[derive(Debug, Clone)]
pub struct Breach {
    pub rule: Rule,
    pub detail: String,
}

pub type Verdict = Result<(), Breach>;

/// Returns a breach of the rule unless the condition holds. The other arguments go into its report.
macro_rules! require {
    ($holds:expr, $rule:ident $(, $detail:expr)*) => {
        let holds: bool = $holds;
        if !holds {
            let detail = format!("{:?}", ($(&$detail,)*));
            return Err($crate::accounts::Breach { rule: $crate::accounts::Rule::$rule, detail });
        }
    };
}
pub(crate) use require;

#[derive(Debug, Clone, Hash)]
pub struct Subscription {
    pub request: Request,
    pub start: Option<Position>,
    unnamed_told: Position,
}

#[derive(Debug, Clone, Default, Hash)]
pub struct Account {
    /// It is between its `Opened` and its `Dropped`.
    pub is_open: bool,
    /// Every event above this is owed.
    pub owed_from: Option<Position>,
    /// The end of its last delivery or notice.
    pub told: Position,
    /// The end of the last notice that included it as an unnamed topic, unless a later subscription has asked again.
    told_unnamed: Position,
    /// The end of the last item that was withdrawn before it was read.
    pub withdrawn: Position,
    /// The events that have been delivered or named.
    settled: BTreeSet<Position>,
    /// How many calls have stopped the topic whose places in the queue have yet to be read.
    pub stops_unread: u32,
    /// The open notice from the call to unsubscribe that is being read.
    parting_notice: Option<Position>,
}

#[derive(Debug, Clone, Default, Hash)]
pub struct Accounts {
    pub subscriptions: Vec<Subscription>,
    pub names: [Account; NAMES.len()],
    pub run: u64,
    /// No run is open. After a `Closed`, the application is owed nothing more until it is told of a new run.
    pub is_closed: bool,
    dropped_through: Position,
}

impl Accounts {
    pub fn read(&mut self, source: &Source, item: Item) -> Verdict {
        match item {
            Item::Subscribed(request) => {
                self.subscriptions.push(Subscription { request, start: None, unnamed_told: Position::ORIGIN });
            }
            Item::Unsubscribed { id, stale_through } => self.unsubscribed(source, id, stale_through)?,
            Item::Started { id, after } => self.started(source, id, after)?,
            Item::Opened(name) => self.names[name].is_open = true,
            Item::Dropped(name) => {
                let account = &mut self.names[name];
                self.dropped_through = self.dropped_through.max(account.told).max(account.withdrawn);
                account.is_open = false;
                self.names[name].owed_from = self.lowest_start(name);
            }
            Item::Delivered { name, position, body, .. } => {
                let account = &self.names[name];
                require!(source.body(name, position) == Some(body), MadeUp, item);
                require!(account.stops_unread == 0, AfterUnsubscribe, item);
                require!(position.run == self.run && !self.is_closed, RunsMixed, item);
                require!(account.owed_from.is_some_and(|from| from < position), Unasked, item);
                self.pass(source, item)?;
            }
            Item::Loss { about, after, through, cause } => self.loss(source, item, about, (after, through), cause)?,
            Item::OpenLoss { about, after, cause: Cause::Unsubscribed } => {
                for name in self.names_of(about) {
                    let earlier = self.names[name].parting_notice.replace(after);
                    require!(earlier.is_none(), NeedlessUnsubscribeNotice, item);
                }
            }
            Item::NewRun(run) => {
                let may_begin = self.run == 0 || self.is_closed;
                require!(may_begin && run > self.run && Position::start_of(run) <= source.top(), RunsMixed, item);
                self.require_settled(source, Position::start_of(run))?;
                (self.run, self.is_closed) = (run, false);
            }
            Item::Closed(run) => {
                require!(run == self.run && !self.is_closed && source.top() >= Position::end_of(run), FalseClose, item);
                self.require_settled(source, Position::end_of(run))?;
                self.is_closed = true;
            }
            Item::Disagreement => {
                require!(false, FalseDisagreement);
            }
            Item::OpenLoss { .. } | Item::OutOfStep(_) | Item::InStep { .. } => {}
        }
        Ok(())
    }

    /// The first event of this name that is owed and has been neither delivered nor named.
    pub fn lacks(&self, source: &Source, name: Name, through: Position) -> Option<Position> {
        self.names[name].owed_from.and_then(|from| self.first_unsettled(source, name, from, through))
    }

    pub fn require_settled(&self, source: &Source, through: Position) -> Verdict {
        for name in (0..NAMES.len()).filter(|&name| self.names[name].stops_unread == 0) {
            let lacked = self.lacks(source, name, through);
            require!(lacked.is_none(), SilentGap, name, lacked);
        }
        Ok(())
    }

    pub fn names_of(&self, about: About) -> Vec<Name> {
        match about {
            About::Topic(name) => vec![name],
            About::Unnamed(id) => matching(self.pattern(id)).filter(|&name| !self.names[name].is_open).collect(),
            About::Pattern(id) => matching(self.pattern(id)).collect(),
            About::Feed => (0..NAMES.len()).collect(),
        }
    }

    pub fn wanting(&self, name: Name) -> impl Iterator<Item = &Subscription> {
        self.subscriptions.iter().filter(move |it| NAMES[name].starts_with(it.request.pattern))
    }

    fn index(&self, id: SubscriptionId) -> usize {
        self.subscriptions.iter().position(|it| it.request.id == id).expect("an event names an unknown subscription")
    }

    fn pattern(&self, id: SubscriptionId) -> &'static str {
        self.subscriptions[self.index(id)].request.pattern
    }

    fn lowest_start(&self, name: Name) -> Option<Position> {
        self.wanting(name).filter_map(|it| it.start).min()
    }

    fn first_unsettled(&self, source: &Source, name: Name, after: Position, through: Position) -> Option<Position> {
        source.between(name, after, through).find(|it| !self.names[name].settled.contains(it))
    }

    /// A topic's next delivery or notice.
    fn pass(&mut self, source: &Source, item: Item) -> Verdict {
        let (name, after, through) = item.range().unwrap();
        let account = &self.names[name];
        require!(after >= account.told.max(account.told_unnamed), Order, item, account.told, account.told_unnamed);
        let lacked = self.lacks(source, name, after);
        require!(lacked.is_none(), SilentGap, item, lacked);
        self.names[name].told = through;
        self.names[name].settled.extend(source.between(name, after, through));
        Ok(())
    }

    fn loss(
        &mut self,
        source: &Source,
        item: Item,
        about: About,
        (after, through): (Position, Position),
        cause: Cause,
    ) -> Verdict {
        require!(after < through && through <= source.top(), NoticeOfNothing, item);
        let is_in_run = after.run == self.run && through.run == self.run && !self.is_closed;
        match (about, cause) {
            (About::Topic(name), Cause::Overtaken) => {
                let account = &self.names[name];
                require!(through <= account.told.max(account.withdrawn), FalseOvertaken, item);
                require!(account.owed_from.is_none_or(|from| through <= from), FalseOvertaken, item);
            }
            (About::Pattern(_), Cause::Overtaken) => {
                let run_floor = if self.is_closed { Position::end_of(self.run) } else { Position::start_of(self.run) };
                let is_first = self.run == 0 && through.number == Position::END;
                require!(is_first || through <= run_floor.max(self.dropped_through), FalseOvertaken, item);
            }
            (About::Topic(_), _) => {
                require!(is_in_run, RunsMixed, item);
                return self.pass(source, item);
            }
            (About::Unnamed(id), _) => {
                require!(is_in_run, RunsMixed, item);
                let index = self.index(id);
                require!(after >= std::mem::replace(&mut self.subscriptions[index].unnamed_told, through), Order, item);
                // Another subscription may still bring what this one has given up.
                for name in self.names_of(about) {
                    if self.wanting(name).filter(|it| it.start.is_some()).count() == 1 {
                        self.names[name].told_unnamed = through;
                    }
                }
            }
            (About::Feed, _) => {
                require!(self.is_closed && after == Position::end_of(self.run), RunsMixed, item);
            }
            (About::Pattern(_), _) => {}
        }
        for name in self.names_of(about) {
            self.names[name].settled.extend(source.between(name, after, through));
        }
        Ok(())
    }

    fn started(&mut self, source: &Source, id: SubscriptionId, start: Position) -> Verdict {
        let index = self.index(id);
        let request = self.subscriptions[index].request;
        require!(start <= source.top_at(request.since), LateStart, request, start);
        self.subscriptions[index].start = Some(start);
        if self.run == 0 {
            // Only a run that had ended before the subscription goes unannounced.
            require!(start.number == Position::END, RunsMixed, start);
            (self.run, self.is_closed) = (start.run, true);
        }
        for name in matching(request.pattern) {
            let account = &mut self.names[name];
            account.owed_from = Some(account.owed_from.map_or(start, |from| from.min(start)));
            account.told_unnamed = Position::ORIGIN;
            let out_of_reach = account.told.max(Position::start_of(self.run));
            if account.stops_unread == 0 {
                let lacked = self.first_unsettled(source, name, start, out_of_reach);
                require!(lacked.is_none(), SilentRewind, request, start, name, lacked);
            }
        }
        Ok(())
    }

    fn unsubscribed(&mut self, source: &Source, id: SubscriptionId, stale_through: Position) -> Verdict {
        let ended = self.subscriptions.remove(self.index(id));
        let through = if self.is_closed { stale_through.min(Position::end_of(self.run)) } else { stale_through };
        for name in matching(ended.request.pattern) {
            let is_stopped = self.wanting(name).next().is_none();
            let notice = self.names[name].parting_notice.take();
            self.names[name].stops_unread -= u32::from(is_stopped);
            if self.names[name].is_open && !is_stopped {
                continue;
            }
            let own_start = ended.start.unwrap_or(source.top_at(ended.request.since));
            let from = self.names[name].owed_from.filter(|_| is_stopped).map_or(own_start, |it| it.min(own_start));
            let lacked = self.first_unsettled(source, name, from, through);
            // A later call may have withdrawn what this subscription was given, and that call's notice covers it.
            if self.names[name].stops_unread == 0 {
                let is_told = lacked.is_none_or(|lacked| notice.is_some_and(|after| after < lacked));
                require!(is_told, SilentUnsubscribe, ended, name, lacked, notice);
            }
            self.names[name].owed_from = self.lowest_start(name);
        }
        Ok(())
    }
}

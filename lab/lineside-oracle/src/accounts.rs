//! The rules that need no clock: every event that a subscription is owed is delivered once and in order, or named.

use lineside_merge::{Cause, Position, SubscriptionId};
use rangemap::RangeSet;

use crate::item::{About, Item, Request};
use crate::require;
use crate::rule::Verdict;
use crate::source::{Name, Scale, Source};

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
    /// For an application that is not told of starts: the latest right start of the subscriptions that have ended while
    /// another kept the name.
    pub inherited_start: Option<Position>,
    /// The source had passed this position before all its subscriptions, as a member has said of this name alone.
    not_owed_through: Position,
    /// The end of its last delivery or notice.
    pub told: Position,
    /// The end of the last notice that included it as an unnamed topic, unless a later subscription has asked again.
    told_unnamed: Position,
    /// The end of the last item that was withdrawn before it was read.
    pub withdrawn: Position,
    /// The events that have been delivered or named, by their indexes among those of this name.
    settled: RangeSet<usize>,
    /// How many calls have stopped the topic whose places in the queue have yet to be read.
    pub stops_unread: u32,
    /// The open notice from the call to unsubscribe that is being read.
    parting_notice: Option<Position>,
}

#[derive(Debug, Clone, Hash)]
pub struct Accounts {
    pub scale: Scale,
    pub subscriptions: Vec<Subscription>,
    pub names: Vec<Account>,
    pub run: u64,
    /// No run is open. After a `Closed`, the application is owed nothing more until it is told of a new run.
    pub is_closed: bool,
    dropped_through: Position,
}

impl Accounts {
    pub fn new(scale: Scale) -> Self {
        let (subscriptions, names) = (Vec::new(), vec![Account::default(); scale.names.len()]);
        Self { scale, subscriptions, names, run: 0, is_closed: false, dropped_through: Position::ORIGIN }
    }

    pub fn read(&mut self, source: &Source, item: Item) -> Verdict {
        match item {
            Item::Subscribed(request) => {
                self.subscriptions.push(Subscription { request, start: None, unnamed_told: Position::ORIGIN });
            }
            Item::Unsubscribed { id, stale_through } => self.unsubscribed(source, id, stale_through)?,
            Item::Started { id, after } => self.started(source, id, after)?,
            Item::NotOwed { about, through } => self.not_owed(source, about, through)?,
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

    /// The latest start that would be right for every subscription that wants this name. One of them has started there
    /// or earlier by the time that the application is told anything of the name.
    pub fn latest_start(&self, source: &Source, name: Name) -> Option<Position> {
        self.wanting(name).map(|it| source.top_at(it.request.since)).max().max(self.names[name].inherited_start)
    }

    /// For an application that is not told of starts: the name is evidently followed from this position, or an earlier.
    pub fn owe_from(&mut self, source: &Source, name: Name, after: Position) {
        let owed_from = self.names[name].owed_from.or(self.latest_start(source, name));
        self.names[name].owed_from = owed_from.map(|it| it.min(after));
    }

    /// The first event of this name that is owed and has been neither delivered nor named.
    pub fn lacks(&self, source: &Source, name: Name, through: Position) -> Option<Position> {
        self.names[name].owed_from.and_then(|from| self.first_unsettled(source, name, from, through))
    }

    pub fn require_settled(&self, source: &Source, through: Position) -> Verdict {
        for name in (0..self.names.len()).filter(|&name| self.names[name].stops_unread == 0) {
            let lacked = self.lacks(source, name, through);
            require!(lacked.is_none(), SilentGap, name, lacked);
        }
        Ok(())
    }

    pub fn names_of(&self, about: About) -> Vec<Name> {
        match about {
            About::Topic(name) => vec![name],
            About::Unnamed(id) => {
                self.scale.matching(self.pattern(id)).filter(|&name| !self.names[name].is_open).collect()
            }
            About::Pattern(id) => self.scale.matching(self.pattern(id)).collect(),
            About::Feed => (0..self.names.len()).collect(),
            About::Unknown(Some(name)) => vec![name],
            About::Unknown(None) => (0..self.names.len()).filter(|&name| !self.names[name].is_open).collect(),
        }
    }

    pub fn wanting(&self, name: Name) -> impl Iterator<Item = &Subscription> {
        self.subscriptions.iter().filter(move |it| self.scale.names[name].starts_with(it.request.pattern))
    }

    fn index(&self, id: SubscriptionId) -> usize {
        self.subscriptions.iter().position(|it| it.request.id == id).expect("an event names an unknown subscription")
    }

    fn pattern(&self, id: SubscriptionId) -> &'static str {
        self.subscriptions[self.index(id)].request.pattern
    }

    /// No rewind goes into a run that has closed, or below what was told of a topic that has been dropped.
    fn floor(&self) -> Position {
        let run_floor = if self.is_closed { Position::end_of(self.run) } else { Position::start_of(self.run) };
        run_floor.max(self.dropped_through)
    }

    fn lowest_start(&self, name: Name) -> Option<Position> {
        self.wanting(name).filter_map(|it| it.start).min()
    }

    /// The first event of this name in a range that has been neither delivered nor named.
    pub fn first_unsettled(&self, source: &Source, name: Name, after: Position, through: Position) -> Option<Position> {
        let events = source.indexes(name, after.max(self.names[name].not_owed_through), through);
        let gap = (!events.is_empty()).then(|| self.names[name].settled.gaps(&events).next()).flatten();
        gap.map(|gap| source.position(name, gap.start))
    }

    /// The events of this name in a range have been delivered or named.
    pub fn settle(&mut self, source: &Source, name: Name, after: Position, through: Position) {
        let events = source.indexes(name, after, through);
        if !events.is_empty() {
            self.names[name].settled.insert(events);
        }
    }

    /// A topic's next delivery or notice.
    fn pass(&mut self, source: &Source, item: Item) -> Verdict {
        let (name, after, through) = item.range().unwrap();
        let account = &self.names[name];
        require!(after >= account.told.max(account.told_unnamed), Order, item, account.told, account.told_unnamed);
        let lacked = self.lacks(source, name, after);
        require!(lacked.is_none(), SilentGap, item, lacked);
        self.names[name].told = through;
        self.settle(source, name, after, through);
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
                require!(through <= account.told.max(account.withdrawn).max(self.floor()), FalseOvertaken, item);
                let from = account.owed_from.map(|from| from.max(account.not_owed_through));
                require!(from.is_none_or(|from| through <= from), FalseOvertaken, item);
            }
            (About::Pattern(_), Cause::Overtaken) => {
                let is_first = self.run == 0 && through.number == Position::END;
                require!(is_first || through <= self.floor(), FalseOvertaken, item);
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
            (About::Unknown(_), Cause::Overtaken) => {
                let told = self.names.iter().map(|it| it.told.max(it.withdrawn)).fold(self.floor(), Position::max);
                require!(self.run == 0 || through <= told, FalseOvertaken, item);
            }
            (About::Unknown(_), _) => {
                require!(is_in_run, RunsMixed, item);
            }
            (About::Pattern(_), _) => {}
        }
        for name in self.names_of(about) {
            self.settle(source, name, after, through);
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
        for name in self.scale.matching(request.pattern) {
            let account = &mut self.names[name];
            account.owed_from = Some(account.owed_from.map_or(start, |from| from.min(start)));
            account.not_owed_through = account.not_owed_through.min(source.top_at(request.since));
            account.told_unnamed = Position::ORIGIN;
            let out_of_reach = account.told.max(Position::start_of(self.run));
            if account.stops_unread == 0 {
                let lacked = self.first_unsettled(source, name, start, out_of_reach);
                require!(lacked.is_none(), SilentRewind, request, start, name, lacked);
            }
        }
        Ok(())
    }

    fn not_owed(&mut self, source: &Source, about: About, through: Position) -> Verdict {
        if let About::Unnamed(id) = about {
            let index = self.index(id);
            let subscription = &mut self.subscriptions[index];
            require!(through <= source.top_at(subscription.request.since), LateStart, subscription, through);
            subscription.start = subscription.start.max(Some(through));
        }
        for name in self.names_of(about) {
            let started = self.wanting(name).filter(|it| it.start.is_some());
            let latest = started.map(|it| source.top_at(it.request.since)).min();
            let (start, account) = (self.lowest_start(name), &mut self.names[name]);
            account.owed_from = account.owed_from.max(start.min(Some(through)));
            if about == About::Topic(name) {
                require!(Some(through) <= latest, LateStart, name, through);
                account.not_owed_through = account.not_owed_through.max(through);
            }
        }
        Ok(())
    }

    fn unsubscribed(&mut self, source: &Source, id: SubscriptionId, stale_through: Position) -> Verdict {
        let ended = self.subscriptions.remove(self.index(id));
        let through = if self.is_closed { stale_through.min(Position::end_of(self.run)) } else { stale_through };
        for name in self.scale.matching(ended.request.pattern) {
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

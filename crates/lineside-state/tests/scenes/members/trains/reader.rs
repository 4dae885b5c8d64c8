//! A subscriber, whose events are put to the oracle as an application sees them.
//!
//! An application is not told where a subscription starts, nor which names have cursors of their own. So it is owed
//! everything from the latest start that would be right, and a notice for `>` stands only for the names of which it
//! has had no message since their last break. Once it is told that it is current, it is owed all of its rewinds too.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lineside_merge::{Cause as Why, MemberId, Position};
use lineside_oracle::{About, Body, Entitlement, Item, Judge, Name, Request, Scale, Verdict, View, require};
use lineside_proto::{Cause, Epoch, Event, Loss, SubscriptionId};
use lineside_state::{Change, Pace};

use super::source::{MOST_LAG_MS, SCALE, Source, body_of, name_of, origin_of};
use super::spoilt::Spoiler;
use crate::bus::{Bus, SHOWS_ALL};
use crate::diary::Diaries;

/// The scenes say what faults leave a desk entitled to, by its `troubles`.
pub const UNENTITLED: Entitlement = Entitlement { loses_nothing: false, current_from: u64::MAX };

pub struct Reader {
    pub node: usize,
    /// Its application takes no events until then.
    pub away_until: u64,
    /// And only so many in a millisecond.
    pub pace: usize,
    pub spoiler: Spoiler,
    judge: Judge,
    /// The subscription to all messages.
    main: Option<SubscriptionId>,
    /// The topics that are behind, among them `>`.
    behind: BTreeSet<String>,
    /// By name, the first look since which it has known the topic to exist.
    known_at: Vec<u64>,
    /// By name, where an open notice began, if nothing has been told since. It stands if the run then closes.
    tails: Vec<Option<Position>>,
    /// The same for the open notices for `>`, which may overtake the events of a name.
    tails_of_others: Vec<Position>,
    /// A notice in the queue has said that whole runs may have been missed, from this one on.
    missed_from: Option<u64>,
    /// The notices of the call to `unsubscribe` that is being read.
    parting: Vec<(Option<Name>, Position)>,
    /// By name, the last loss or retirement that waited at that call. The messages before it are not withdrawn.
    kept_through: Vec<Position>,
    /// Trains and their numbers.
    pub delivered: BTreeSet<(usize, u64)>,
    /// Each notice's topic, the position before its first, and its last.
    pub notices: Vec<(String, Position, Option<u64>, Cause)>,
    pub epochs: usize,
    /// When the first member that it has been told of was born. It may not have known of the feed before that.
    feed_born_at: u64,
    /// Each loss and `Behind`.
    pub troubles: Vec<String>,
    /// Its members tell lies, so they may be said to disagree.
    pub expects_disagreement: bool,
    /// By name, the earliest time of the subscriptions that have ended while another kept it.
    inherited_since: Vec<u64>,
    /// The first numbers of the open notices that stand, by topic, run and cause. Nothing has been told or current since.
    standing: BTreeMap<(String, u64, u8), u64>,
    /// Events that are unread may be from before its last call to subscribe or unsubscribe.
    has_called: bool,
    /// When it had last read everything, so that no waiting notice was given before this.
    drained_at: u64,
    /// The members' lives that have been announced.
    lives: Vec<Epoch>,
}

/// Panics with the rule's name first, by which a search sorts its failures.
#[track_caller]
pub fn enforce(verdict: Verdict, node: usize, ms: u64) {
    if let Err(breach) = verdict {
        panic!("{:?}: desk {node} at {ms}: {}", breach.rule, breach.detail);
    }
}

pub fn scale_of(bus: &Bus) -> Scale {
    // A notice is given at the first review after its window, and read at the next look.
    Scale { window: bus.settings.window.as_millis() as u64 + (MOST_LAG_MS - SCALE.behind_after), ..SCALE }
}

/// The oracle's patterns are prefixes.
pub fn pattern_of(prefix: &str) -> String {
    if prefix.is_empty() || prefix.ends_with('.') { format!("{prefix}>") } else { prefix.into() }
}

impl Reader {
    pub fn start(bus: &mut Bus, source: &Source) -> Self {
        let node = bus.start_desk(Pace::Every);
        bus.desk(node).leave_unread();
        let mut reader = Self {
            node,
            away_until: 0,
            pace: usize::MAX,
            spoiler: Spoiler::default(),
            judge: Judge::new(scale_of(bus), UNENTITLED),
            main: None,
            behind: BTreeSet::new(),
            known_at: vec![u64::MAX; SCALE.names.len()],
            tails: vec![None; SCALE.names.len()],
            tails_of_others: Vec::new(),
            missed_from: None,
            parting: Vec::new(),
            kept_through: vec![Position::ORIGIN; SCALE.names.len()],
            delivered: BTreeSet::new(),
            notices: Vec::new(),
            epochs: 0,
            feed_born_at: u64::MAX,
            troubles: Vec::new(),
            expects_disagreement: false,
            inherited_since: vec![u64::MAX; SCALE.names.len()],
            standing: BTreeMap::new(),
            has_called: false,
            drained_at: 0,
            lives: Vec::new(),
        };
        reader.subscribe(bus, source, 0, None);
        reader
    }

    /// Subscribes to all messages, and then ends any earlier such subscription.
    pub fn subscribe(&mut self, bus: &mut Bus, source: &Source, rewind_ms: u64, max_age_ms: Option<u64>) {
        let id = self.add_subscription(bus, source, "m.", (rewind_ms, max_age_ms));
        self.main.replace(id).into_iter().for_each(|earlier| self.end_subscription(bus, source, earlier));
    }

    pub fn unsubscribe(&mut self, bus: &mut Bus, source: &Source) {
        self.main.take().into_iter().for_each(|id| self.end_subscription(bus, source, id));
    }

    pub fn is_subscribed(&self) -> bool {
        self.main.is_some()
    }

    /// Those besides the one to all messages.
    pub fn other_subscriptions(&self) -> Vec<SubscriptionId> {
        let all = self.judge.accounts.subscriptions.iter().map(|it| SubscriptionId(it.request.id.0));
        all.filter(|&it| Some(it) != self.main).collect()
    }

    pub fn add_subscription(
        &mut self,
        bus: &mut Bus,
        source: &Source,
        prefix: &'static str,
        (rewind_ms, max_age): (u64, Option<u64>),
    ) -> SubscriptionId {
        let (now, ms, subscriber) = (bus.now(), bus.ms, &mut bus.desk(self.node).subscriber);
        let id = match max_age {
            Some(age) => subscriber.subscribe_within(now, &pattern_of(prefix), Duration::from_millis(age)),
            None => subscriber.subscribe(now, &pattern_of(prefix), Duration::from_millis(rewind_ms)),
        };
        let (id, since) = (id.unwrap(), ms.saturating_sub(rewind_ms));
        let request =
            Request { id: lineside_merge::SubscriptionId(id.0), pattern: prefix, made_at: ms, since, max_age };
        SHOWS_ALL.then(|| println!("{ms} desk {} {request:?}", self.node));
        self.has_called = true;
        enforce(self.judge.read(&source.truth, Item::Subscribed(request)), self.node, ms);
        id
    }

    /// The application then reads all that waits, which tells it the call's place among its events.
    pub fn end_subscription(&mut self, bus: &mut Bus, source: &Source, id: SubscriptionId) {
        let (now, ms) = (bus.now(), bus.ms);
        SHOWS_ALL.then(|| println!("{ms} desk {} ends {id:?}", self.node));
        assert!(bus.desk(self.node).subscriber.unsubscribe(now, id));
        self.kept_through.fill(Position::ORIGIN);
        self.parting.clear();
        self.has_called = true;
        let mut waiting = self.kept_through.clone();
        for event in bus.desk(self.node).subscriber.events(now) {
            let (from, topic, number) = match event {
                Event::Message(it) if it.source.publisher == "feed" => {
                    waiting[name_of(it.topic)] = Position::new(it.source.epoch.0, it.seq.0);
                    continue;
                }
                Event::Retired(it) => (it.source, it.topic, it.seq.0),
                Event::Loss(it) if it.stream != Loss::UNNAMED => (it.source, it.stream, it.first.0),
                _ => continue,
            };
            let kept = &mut self.kept_through[name_of(topic)];
            *kept = Position::new(from.epoch.0, number).max(*kept).max(waiting[name_of(topic)]);
        }
        let accounts = &mut self.judge.accounts;
        let ended = accounts.subscriptions.iter().find(|it| it.request.id.0 == id.0).unwrap().request;
        let names = Vec::from_iter(SCALE.matching(ended.pattern).map(|it| (it, accounts.wanting(it).count() == 1)));
        for &(name, _) in names.iter().filter(|it| it.1) {
            let account = &mut accounts.names[name];
            (account.stops_unread, account.withdrawn) = (1, source.truth.top());
            self.behind.remove(SCALE.names[name]);
        }
        self.read(bus, source, usize::MAX);
        enforce(self.part(source, ms, ended, &names), self.node, ms);
    }

    pub fn is_behind(&self, name: &str) -> bool {
        self.behind.contains(name)
    }

    /// Whether it has had a notice for a topic that begins just before this position of it, and whether that is open.
    pub fn notice_from(&self, source: &Source, topic: &str, position: Position) -> Option<bool> {
        let begins_there = |after: Position| {
            after.run == position.run
                && (topic == Loss::UNNAMED && after < position
                    || topic != Loss::UNNAMED && source.truth.between(name_of(topic), after, position).eq([position]))
        };
        self.notices.iter().find(|it| it.0 == topic && begins_there(it.1)).map(|it| it.2.is_none())
    }

    pub fn run(&mut self, bus: &mut Bus, source: &Source) {
        if bus.ms >= self.away_until && !bus.nodes[self.node].is_paused {
            let has_read_all = self.read(bus, source, self.pace);
            if bus.ms.is_multiple_of(10) {
                enforce(self.look(source, bus.ms, has_read_all), self.node, bus.ms);
            }
        }
    }

    /// Once all is well again.
    pub fn assert_has_all(&mut self, source: &Source, ms: u64) {
        assert!(self.behind.is_empty(), "NeedlessBehind: desk {} has {:?} behind for good", self.node, self.behind);
        let verdict = (0..SCALE.names.len()).try_for_each(|name| self.require_all(source, name, source.truth.top()));
        enforce(verdict, self.node, ms);
    }

    /// Says whether that was all.
    fn read(&mut self, bus: &mut Bus, source: &Source, most: usize) -> bool {
        let (now, ms, subscriber) = (bus.now(), bus.ms, &mut bus.nodes[self.node].desk.as_mut().unwrap().subscriber);
        subscriber.check_freshness(now);
        let (events, mut left) = (subscriber.events(now), most);
        let waiting = events.len();
        let mut count = 0;
        for event in events {
            if !event.overtakes() && left == 0 {
                break;
            }
            left -= usize::from(!event.overtakes());
            SHOWS_ALL.then(|| match event {
                Event::Message(it) => println!("{ms} desk {} {} {}.{}", self.node, it.topic, it.source.epoch.0, it.seq),
                _ => println!("{ms} desk {} {event:?}", self.node),
            });
            for event in self.spoiler.event(event) {
                enforce(self.take(source, ms, event), self.node, ms);
                enforce(self.require_news(&bus.diaries, event), self.node, ms);
            }
            count += 1;
        }
        subscriber.consume_events(count);
        // A run is announced only with its first topic, which may be long after.
        let is_in_run = self.epochs > 0 && !self.judge.accounts.is_closed;
        self.missed_from.take_if(|_| count == waiting && is_in_run);
        if std::mem::replace(&mut self.has_called, count < waiting) {
            self.standing.clear();
        }
        self.drained_at = if count == waiting { ms } else { self.drained_at };
        count == waiting
    }

    fn take(&mut self, source: &Source, ms: u64, event: Event<'_>) -> Verdict {
        match event {
            Event::Message(it) if it.source.publisher == "feed" => {
                let origin = origin_of(Change::of(&it).map_or(it.payload, |it| it.value.unwrap()));
                let has_stopped = self.judge.accounts.names[name_of(it.topic)].stops_unread > 0;
                // A warning for `>` says nothing of a topic that the application knows to exist.
                let is_known = self.judge.accounts.names[name_of(it.topic)].is_open;
                let is_warned = has_stopped || self.is_behind(it.topic) || (self.is_behind(Loss::UNNAMED) && !is_known);
                require!(is_warned || it.age.as_millis() as u64 <= MOST_LAG_MS, OldButCurrent, it);
                self.require_asked(name_of(it.topic), ms, it.age)?;
                self.delivered.insert(origin);
                self.deliver(source, it.topic, Position::new(it.source.epoch.0, it.seq.0), Some(body_of(origin)))?;
            }
            Event::Retired(it) if it.source.publisher == "feed" => {
                self.deliver(source, it.topic, Position::new(it.source.epoch.0, it.seq.0), None)?;
            }
            Event::Message(lineside_proto::Message { source: from, .. }) => {
                require!(!from.publisher.starts_with("feed/"), MadeUp, event);
            }
            Event::Loss(it) => {
                self.troubles.push(format!("{} {}..{:?} {:?} at {ms}", it.stream, it.first, it.last, it.cause));
                if it.source.publisher == "feed" {
                    self.take_loss(source, it)?;
                }
            }
            Event::Blackout(_) => self.miss_runs(source, 0),
            Event::NewEpoch(it) if it.publisher == "feed" && it.epoch.0 < 1 << 32 => {
                self.epochs += 1;
                self.settle_tails(source, it.epoch.0 - 1);
                self.settle_missed_runs(source, Position::start_of(it.epoch.0));
                self.judge.read(&source.truth, Item::NewRun(it.epoch.0))?;
                self.judge.accounts.names.iter_mut().for_each(|it| it.is_open = false);
            }
            Event::Closed(it) if it.publisher == "feed" && it.epoch.0 < 1 << 32 => {
                self.settle_tails(source, it.epoch.0);
                self.judge.read(&source.truth, Item::Closed(it.epoch.0))?;
            }
            Event::Behind(it) => {
                assert!(self.behind.insert(it.topic.into()), "behind twice: {} at {ms}", it.topic);
                self.troubles.push(format!("{} behind at {ms}", it.topic));
            }
            Event::Current(it) => _ = self.behind.remove(it.topic),
            Event::Disagreement(it) => {
                self.troubles.push(format!("{} {} differs at {ms}", it.topic, it.seq));
                require!(self.expects_disagreement, FalseDisagreement, it);
            }
            _ => {}
        }
        Ok(())
    }

    /// No open notice repeats one that stands, and no member's life is announced after its successor.
    fn require_news(&mut self, diaries: &Diaries, event: Event<'_>) -> Verdict {
        match event {
            Event::Loss(it) if it.last.is_none() && it.source.publisher == "feed" => {
                let stood = self.standing.insert((it.stream.into(), it.source.epoch.0, it.cause as u8), it.first.0);
                // A whole run is named again for each subscription that lacks it, and when it is passed over.
                let is_of_run = (it.stream, it.first.0, it.cause) == (Loss::UNNAMED, 1, Cause::PublisherGone);
                require!(
                    self.has_called || is_of_run || stood.is_none_or(|first| it.first.0 < first),
                    NeedlessNotice,
                    event
                );
            }
            Event::NewEpoch(it) if it.publisher != "feed" => {
                let life = &diaries[&it.epoch];
                let mut namesakes = self.lives.iter().map(|it| &diaries[it]).filter(|it| it.name == life.name);
                require!(namesakes.all(|it| it.born_at <= life.open_until), Order, event);
                self.lives.push(it.epoch);
                self.feed_born_at = self.feed_born_at.min(life.born_at);
            }
            Event::Behind(_) | Event::Silent(_) | Event::SpareLost(_) => {}
            _ => self.standing.clear(),
        }
        Ok(())
    }

    /// A topic's first message was not published long before its subscriptions.
    fn require_asked(&self, name: Name, ms: u64, age: Duration) -> Verdict {
        let (accounts, account) = (&self.judge.accounts, &self.judge.accounts.names[name]);
        let since = accounts.wanting(name).map(|it| it.request.since.min(self.inherited_since[name])).min();
        let since = since.filter(|_| account.owed_from.is_none());
        let published_at = ms.saturating_sub(age.as_millis() as u64);
        require!(
            since.is_none_or(|since| since <= published_at + SCALE.stale_after),
            Unasked,
            name,
            published_at,
            since
        );
        Ok(())
    }

    fn deliver(&mut self, source: &Source, topic: &str, position: Position, body: Body) -> Verdict {
        let name = name_of(topic);
        self.judge.accounts.owe_from(
            &source.truth,
            name,
            Position::new(position.run, position.number.saturating_sub(1)),
        );
        let stops = self.judge.accounts.names[name].stops_unread;
        self.judge.accounts.names[name].stops_unread = if position <= self.kept_through[name] { 0 } else { stops };
        self.judge.read(&source.truth, Item::Delivered { name, position, body, member: MemberId(0) })?;
        self.judge.accounts.names[name].stops_unread = stops;
        if !std::mem::replace(&mut self.judge.accounts.names[name].is_open, body.is_some()) {
            self.known_at[name] = u64::MAX;
        }
        self.tails[name] = None;
        Ok(())
    }

    fn take_loss(&mut self, source: &Source, loss: Loss<'_>) -> Verdict {
        if loss.cause == Cause::Unsubscribed {
            // A run in which no topic was wanted is neither announced nor closed.
            self.settle_tails(source, loss.source.epoch.0 - 1);
        }
        let (run, truth, accounts) = (loss.source.epoch.0, &source.truth, &mut self.judge.accounts);
        let (name, after) =
            ((loss.stream != Loss::UNNAMED).then(|| name_of(loss.stream)), Position::new(run, loss.first.0 - 1));
        let through = Position::new(run, loss.last.map_or(Position::END, |it| it.0));
        self.notices.push((loss.stream.into(), after, loss.last.map(|it| it.0), loss.cause));
        let has_own_pattern =
            name.is_some_and(|it| accounts.wanting(it).any(|sub| sub.request.pattern == SCALE.names[it]));
        let about = name.map_or(About::Unknown(None), About::Topic);
        match (loss.cause, loss.last) {
            (Cause::Unsubscribed, _) => {
                self.parting.push((name, after));
                // A feed that is first heard of after the call gives its notice then, for the backlogs that were left.
                let is_closed = accounts.is_closed;
                for account in accounts.names.iter_mut().filter(|it| name.is_none() && (is_closed || !it.is_open)) {
                    account.owed_from.take_if(|from| account.told <= *from && after.number == 0 && !self.has_called);
                }
                name.into_iter()
                    .for_each(|name| self.tails[name] = Some(self.tails[name].map_or(after, |it| it.min(after))));
            }
            (Cause::Overtaken, _) => {
                // The promise lets the notice for a rewind past the window span what was delivered.
                let is_past_window = after < truth.top_at((self.drained_at + 1).saturating_sub(SCALE.window));
                let about =
                    if name.is_some() && (has_own_pattern || is_past_window) { About::Unknown(name) } else { about };
                self.judge.read(truth, Item::Loss { about, after, through, cause: Why::Overtaken })?;
            }
            // A run is announced with its first topic, and a notice for names that never came may be before that.
            (_, Some(_)) if name.is_none() && run > accounts.run && (accounts.run == 0 || accounts.is_closed) => {
                require!(after < through && through <= truth.top(), NoticeOfNothing, loss);
                (0..SCALE.names.len()).for_each(|name| accounts.settle(truth, name, after, through));
            }
            (cause, Some(_)) => {
                if let Some(name) = name {
                    accounts.owe_from(truth, name, after);
                    (accounts.names[name].is_open, self.tails[name]) = (false, None);
                }
                let cause = if cause == Cause::TooOld { Why::TooOld } else { Why::Expired };
                self.judge.read(truth, Item::Loss { about, after, through, cause })?;
            }
            (cause, None) => {
                let is_of_runs = name.is_none() && after.number == 0 && cause == Cause::PublisherGone;
                let knows_no_topic = name.is_none() && accounts.is_closed;
                let about = if knows_no_topic || (is_of_runs && run != accounts.run) { About::Feed } else { about };
                match name {
                    _ if cause == Cause::Overdue => {}
                    Some(name) => self.tails[name] = Some(self.tails[name].map_or(after, |it| it.min(after))),
                    None => self.tails_of_others.push(after),
                }
                // It may be for the end of the run, and then a rewind cannot come before it.
                for name in accounts.names_of(about).into_iter().filter(|_| cause != Cause::Overdue) {
                    accounts.names[name].withdrawn = accounts.names[name].withdrawn.max(after);
                }
                self.parting.extend((is_of_runs && run > accounts.run).then_some((None, after)));
                let after = if name.is_none() && after.number == 0 { Position::ORIGIN } else { after };
                self.judge.read(truth, Item::OpenLoss { about, after, cause: Why::Stalled })?;
                if is_of_runs {
                    self.miss_runs(source, run);
                }
            }
        }
        Ok(())
    }

    /// The runs up to this one are over, so an open notice after which nothing was told stands for the rest of its run.
    fn settle_tails(&mut self, source: &Source, run: u64) {
        let of_others = Vec::from_iter(self.tails_of_others.extract_if(.., |it| it.run <= run));
        for (name, tail) in self.tails.iter_mut().enumerate() {
            let is_open = self.judge.accounts.names[name].is_open;
            let of_others = of_others.iter().copied().filter(|_| !is_open);
            for after in of_others.chain(tail.take_if(|it| it.run <= run)) {
                self.judge.accounts.settle(&source.truth, name, after, Position::end_of(after.run));
            }
        }
    }

    /// Such a notice overtakes the queue, so it may be for runs that lie between the events which wait.
    fn miss_runs(&mut self, source: &Source, first: u64) {
        self.missed_from = Some(self.missed_from.map_or(first, |it| it.min(first)));
        let (run, is_closed) = (self.judge.accounts.run, self.judge.accounts.is_closed);
        self.settle_missed_runs(source, if is_closed { Position::end_of(run) } else { Position::start_of(run) });
    }

    /// A run that was announced has been held to its account at its `Closed`, so this excuses only rewinds into it.
    fn settle_missed_runs(&mut self, source: &Source, through: Position) {
        for name in 0..SCALE.names.len() {
            let after = self.missed_from.map_or(through, Position::start_of);
            self.judge.accounts.settle(&source.truth, name, after, through);
        }
    }

    /// Judges the end of a subscription. `names` are those that it matched, each with whether it has stopped.
    fn part(&mut self, source: &Source, ms: u64, ended: Request, names: &[(Name, bool)]) -> Verdict {
        // A notice that begins at a run's start is also for any run before, which it has no numbers for.
        let widen = |(name, after): (_, Position)| (name, if after.number == 0 { Position::ORIGIN } else { after });
        let (truth, parting) = (&source.truth, Vec::from_iter(self.parting.iter().copied().map(widen)));
        let mut going_on = Vec::new();
        for &(name, has_stopped) in names {
            let standing = self.tails[name].filter(|_| self.judge.is_doubted(name));
            let account = &mut self.judge.accounts.names[name];
            self.inherited_since[name] =
                if has_stopped { u64::MAX } else { ended.since.min(self.inherited_since[name]) };
            if !has_stopped {
                going_on.push((name, std::mem::replace(&mut account.is_open, true), account.owed_from));
                continue;
            }
            (account.is_open, account.inherited_start, self.tails[name]) = (false, None, None);
            // Each run of which messages were taken back has a notice of its own. The first covers the rest.
            let mut own = Vec::from_iter(self.parting.iter().filter(|it| it.0 == Some(name)).map(|it| it.1));
            require!(own.is_sorted_by(|a, b| a.run < b.run), NeedlessUnsubscribeNotice, own);
            own.truncate(1);
            let of_any = parting.iter().filter(|it| it.0.is_none() && own.is_empty()).map(|it| it.1).min();
            if let Some(after) = own.into_iter().map(|it| widen((None, it)).1).chain(of_any).chain(standing).min() {
                self.judge
                    .read(truth, Item::OpenLoss { about: About::Topic(name), after, cause: Why::Unsubscribed })?;
            }
        }
        let stale_through = truth.top_at(ms.saturating_sub(SCALE.stale_after));
        self.judge.read(truth, Item::Unsubscribed { id: ended.id, stale_through })?;
        // A name that goes on keeps its place, even if the rewind of the subscription that is left has yet to begin.
        // It is still owed the backlog of the one that has ended, unless that call's notice covers it.
        for (name, is_open, owed_from) in going_on {
            let (accounts, own_start) = (&mut self.judge.accounts, truth.top_at(ended.since));
            let others_start = accounts.wanting(name).map(|it| truth.top_at(it.request.since)).max().unwrap();
            // A name that is unknown or retired has no place yet. It is owed what the call would have had to name.
            let (from, due) = (owed_from.unwrap_or(own_start), others_start.min(stale_through));
            let to = if is_open { from.max(others_start) } else { due };
            let notices = || parting.iter().filter(|it| it.0.map_or(!is_open, |other| other == name));
            let lacked = accounts.first_unsettled(truth, name, from, to).filter(|&at| notices().all(|it| at <= it.1));
            let account = &mut accounts.names[name];
            (account.is_open, account.inherited_start) = (is_open, account.inherited_start.max(Some(own_start)));
            account.owed_from = match lacked {
                Some(lacked) => Some(Position::new(lacked.run, lacked.number.saturating_sub(1))),
                None => owed_from.map(|from| from.max(others_start)),
            };
        }
        Ok(())
    }

    fn look(&mut self, source: &Source, ms: u64, has_read_all: bool) -> Verdict {
        // Until it has been told of a run, it has been told nothing of the feed.
        if self.epochs == 0 {
            return Ok(());
        }
        for (name, topic) in SCALE.names.iter().enumerate().filter(|it| source.truth.has_events(it.0)) {
            let Some(newest) = self.judge.accounts.wanting(name).map(|it| it.request.made_at).max() else { continue };
            // A warning for `>` says nothing of a topic that the application knows to exist.
            // Its own comes within the time that the promise allows.
            let is_open = self.judge.accounts.names[name].is_open;
            self.known_at[name] = if is_open { self.known_at[name].min(ms) } else { u64::MAX };
            let is_known = ms.saturating_sub(self.known_at[name]) >= MOST_LAG_MS - SCALE.behind_after;
            let is_behind = self.is_behind(topic) || (self.is_behind(Loss::UNNAMED) && !is_known);
            let is_current = !is_behind && !self.judge.accounts.is_closed && ms > newest + MOST_LAG_MS;
            let view = View { is_current, is_lag_small: is_current, is_blind: true, ..View::default() };
            let has_waited = ms >= self.feed_born_at.saturating_add(self.judge.accounts.scale.window);
            self.judge.look(&source.truth, ms, name, view, has_read_all && has_waited)?;
            if is_current && has_read_all {
                self.require_all(source, name, source.truth.top_at(ms.saturating_sub(SCALE.stale_after)))?;
            }
        }
        Ok(())
    }

    /// All that any of its subscriptions asked for has been delivered or named, up to this position.
    fn require_all(&self, source: &Source, name: Name, through: Position) -> Verdict {
        let (accounts, truth) = (&self.judge.accounts, &source.truth);
        let lacked = accounts.lacks(truth, name, through);
        require!(lacked.is_none(), SilentGap, SCALE.names[name], lacked);
        let earliest = accounts.wanting(name).map(|it| truth.top_at(it.request.since)).min();
        let lacked = earliest.and_then(|after| accounts.first_unsettled(truth, name, after, through));
        require!(lacked.is_none(), SilentRewind, SCALE.names[name], lacked);
        Ok(())
    }
}

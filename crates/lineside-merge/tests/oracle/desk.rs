//! A subscriber: its socket, its merge, an application that may read slowly, and the judge of what that reads.

use std::collections::VecDeque;

use lineside_merge::{Cause, Config, Kind, MemberId, Merge, Position, Rights, SubscriptionId};
use lineside_oracle::{About, Breach, Entitlement, Item, Judge, Name, Request, Source, Tick, Verdict, View, require};

use crate::inbox::Inbox;
use crate::member::{Packet, Question};
use crate::source::{BEHIND_AFTER, MESSAGE, NAMES, SCALE, STALE_AFTER, WINDOW, kind_of, matching, time};
use crate::spoilt::Spoiler;
use crate::transport::{Parts, Transport};

/// A desk that is not reading loses the packets beyond these.
const SOCKET_PACKETS: usize = 100;

/// Who sent a packet.
#[derive(Debug, Clone, Copy)]
pub struct Sender {
    pub id: MemberId,
    pub host: usize,
    pub run: u64,
}

pub struct Desk {
    pub merge: Merge,
    pub judge: Judge,
    pub requests: Vec<Request>,
    pub paused_until: Tick,
    /// How many items the application reads in a tick, and how many may wait before the desk stops reading its socket.
    pub pace: usize,
    pub inbox_items: usize,
    /// All that the application has read.
    pub history: Vec<Item>,
    pub spoiler: Spoiler,
    max_held_bytes: usize,
    max_unlisted: usize,
    inbox: Inbox,
    /// How many of the inbox's items have been judged as they were queued.
    items_seen: usize,
    socket: VecDeque<(Sender, Packet)>,
    transports: Vec<(usize, Transport)>,
    restricted_hosts: Vec<usize>,
    subscriptions_made: u64,
}

impl Desk {
    pub fn new(config: Config, entitlement: Entitlement) -> Self {
        Self {
            merge: Merge::new(config),
            judge: Judge::new(SCALE, entitlement),
            requests: Vec::new(),
            paused_until: 0,
            pace: usize::MAX,
            inbox_items: usize::MAX,
            history: Vec::new(),
            spoiler: Spoiler::default(),
            max_held_bytes: config.max_held_bytes,
            max_unlisted: config.max_unlisted,
            inbox: Inbox::default(),
            items_seen: 0,
            socket: VecDeque::new(),
            transports: Vec::new(),
            restricted_hosts: Vec::new(),
            subscriptions_made: 0,
        }
    }

    pub fn subscribe(
        &mut self,
        now: Tick,
        pattern: &'static str,
        rewind: Tick,
        max_age: Option<Tick>,
    ) -> SubscriptionId {
        self.subscriptions_made += 1;
        let (id, since) = (SubscriptionId(self.subscriptions_made), now.saturating_sub(1 + rewind));
        let request = Request { id, pattern, made_at: now, since, max_age };
        self.requests.push(request);
        self.inbox.items.push_back(Item::Subscribed(request));
        self.merge.subscribe(time(now), id, pattern, time(since), self.spoiler.max_age(max_age).map(time));
        id
    }

    pub fn unsubscribe(&mut self, source: &Source, now: Tick, id: SubscriptionId) -> Verdict {
        self.judge_queued()?;
        let whole = self.transports.iter().filter(|it| it.1.rights == Rights::WholeFeed);
        let published = whole.map(|it| it.1.most_published_by(now.saturating_sub(BEHIND_AFTER))).max();
        let had_all = |view: View| view.is_current && view.handed >= published;
        let had_all: [bool; NAMES.len()] = std::array::from_fn(|name| had_all(self.view(now, name)));
        let ended = self.requests.extract_if(.., |it| it.id == id).next().unwrap();
        let before = self.inbox.items.clone();
        let old_notices = before.iter().filter(|it| matches!(it, Item::OpenLoss { .. })).count();
        self.merge.unsubscribe(time(now), id, &mut self.inbox);
        self.spoiler.after_unsubscribe(before, &mut self.inbox.items);
        for item in self.inbox.items.iter().filter(|it| matches!(it, Item::OpenLoss { .. })).skip(old_notices) {
            let is_needless = matches!(*item, Item::OpenLoss { about: About::Topic(name), .. } if had_all[name]);
            require!(!is_needless, NeedlessUnsubscribeNotice, item);
        }
        for name in matching(ended.pattern) {
            if self.wanting(name).next().is_none() {
                let account = &mut self.judge.accounts.names[name];
                (account.stops_unread, account.withdrawn) = (account.stops_unread + 1, self.inbox.withdrawn[name]);
                self.judge.forget_taken(name);
            }
        }
        let stale_through = source.top_at(now.saturating_sub(STALE_AFTER));
        self.inbox.items.push_back(Item::Unsubscribed { id, stale_through });
        self.items_seen = self.inbox.items.len();
        Ok(())
    }

    pub fn set_rights(&mut self, host: usize, rights: Rights) {
        self.restricted_hosts.retain(|&it| it != host);
        self.restricted_hosts.extend((rights == Rights::Partial).then_some(host));
        for (_, transport) in self.transports.iter_mut().filter(|it| it.0 == host && it.1.rights != rights) {
            transport.rights = rights;
            self.merge.set_rights(transport.id, rights);
            (0..NAMES.len()).for_each(|name| self.judge.forget_taken(name));
        }
    }

    pub fn receive(&mut self, now: Tick, sender: Sender, packet: Packet) {
        if self.is_reading(now) || self.socket.len() < SOCKET_PACKETS {
            self.socket.push_back((sender, packet));
        }
    }

    /// Reads the socket and reviews the merge. Returns what it asks of members.
    pub fn work(&mut self, now: Tick) -> Result<Vec<(MemberId, Question)>, Breach> {
        if now < self.paused_until {
            return Ok(Vec::new());
        }
        if self.is_reading(now) {
            while let Some((sender, packet)) = self.socket.pop_front() {
                self.handle(now, sender, packet);
            }
        }
        self.read_streams(now);
        self.merge.review(time(now), &mut self.inbox);
        self.judge_queued()?;
        self.read_streams(now);
        for (_, transport) in self.transports.extract_if(.., |it| it.1.heard_at + WINDOW <= now) {
            self.merge.leave(transport.id, &mut self.inbox);
        }
        self.judge_queued()?;

        let questions = |it: &(usize, Transport)| {
            let id = it.1.id;
            it.1.questions(&self.merge).into_iter().map(move |question| (id, question))
        };
        Ok(self.transports.iter().flat_map(questions).collect())
    }

    /// Judges the end of a scenario, long after its source has stopped.
    pub fn finish(&self, source: &Source, is_listed: impl Fn(Name) -> bool) -> Verdict {
        self.judge.accounts.require_settled(source, source.top())?;
        require!(self.merge.held_bytes() == 0, Memory, self.merge.held_bytes());
        let mut unlisted = 0;
        for name in (0..NAMES.len()).filter(|&name| self.judge.accounts.names[name].is_open) {
            // A topic of messages whose retirement the application was never given may live, for all that it knows.
            let last_event = self.history.iter().rev().find_map(|item| match *item {
                Item::Delivered { name: of, body, .. } if of == name => Some(body),
                Item::Opened(of) if of == name => Some(MESSAGE),
                _ => None,
            });
            let has_gone = source.is_retired(name) && !is_listed(name);
            unlisted += usize::from(has_gone);
            let may_live = kind_of(name) == Kind::Messages && last_event != Some(None) && unlisted <= self.max_unlisted;
            let has_ended = has_gone && !may_live;
            require!(!has_ended && self.wanting(name).next().is_some(), Memory, name);
        }
        Ok(())
    }

    pub fn view(&self, now: Tick, name: Name) -> View {
        let unnamed = |it: &Request| self.merge.unnamed_position(it.id);
        let handed = match self.inbox.keys[name] {
            Some(key) => self.merge.handed(key, &self.inbox),
            None => self.wanting(name).map(unnamed).min().flatten(),
        };
        // The merge's cursors are for single topics. An unread item about many holds them all back.
        let is_about_many = |item: &Item| match *item {
            Item::Loss { about, cause, .. } => !matches!(about, About::Topic(_)) || cause == Cause::Overtaken,
            Item::Started { .. } | Item::NotOwed { .. } | Item::Unsubscribed { .. } => true,
            _ => false,
        };
        let handed = handed.filter(|_| !self.inbox.items.iter().any(is_about_many));
        let view = View {
            is_current: handed.zip(self.merge.due(time(now))).is_some_and(|(handed, due)| handed >= due),
            is_lag_small: handed.and_then(|it| self.merge.lag(time(now), it)).is_some_and(|it| it < time(BEHIND_AFTER)),
            handed,
            is_unnamed_empty: self.wanting(name).all(|it| self.merge.is_unnamed_empty(it.id)),
            is_blind: false,
        };
        self.spoiler.view(view)
    }

    fn wanting(&self, name: Name) -> impl Iterator<Item = &Request> {
        self.requests.iter().filter(move |it| NAMES[name].starts_with(it.pattern))
    }

    fn is_reading(&self, now: Tick) -> bool {
        now >= self.paused_until && self.inbox.items.len() < self.inbox_items
    }

    fn handle(&mut self, now: Tick, sender: Sender, packet: Packet) {
        let is_known = self.transports.iter().any(|it| it.1.id == sender.id);
        if !is_known && matches!(&packet, Packet::Heartbeat(beat) if now < beat.sent_at + WINDOW) {
            let rights = if self.restricted_hosts.contains(&sender.host) { Rights::Partial } else { Rights::WholeFeed };
            self.merge.join(sender.id, sender.run, self.spoiler.rights(rights)).unwrap();
            self.transports.push((sender.host, Transport::new(sender.id, sender.run, rights)));
        }
        let Some((_, transport)) = self.transports.iter_mut().find(|it| it.1.id == sender.id) else { return };
        if let Packet::Heartbeat(beat) = &packet
            && transport.rights == Rights::WholeFeed
            && beat.sent_at > transport.heard_at
        {
            self.judge.note_announced(now, Position::new(sender.run, beat.pledge.through().unwrap()));
        }
        transport.receive(packet, &mut Parts { now, merge: &mut self.merge, inbox: &mut self.inbox });
    }

    fn read_streams(&mut self, now: Tick) {
        let parts = &mut Parts { now, merge: &mut self.merge, inbox: &mut self.inbox };
        for (_, transport) in &mut self.transports {
            // A member with partial rights cannot show that the source has reached a position.
            let since = if transport.rights == Rights::WholeFeed { now } else { Tick::MAX / 2 };
            transport.read(parts, |name, position| self.judge.note_taken(since, name, position));
        }
    }

    fn judge_queued(&mut self) -> Verdict {
        let queued = self.inbox.items.split_off(self.items_seen);
        for item in queued.into_iter().flat_map(|item| self.spoiler.item(item)).collect::<Vec<_>>() {
            let is_forbidden = matches!(item, Item::Delivered { name, member, .. }
                if self.transports.iter().any(|it| it.1.id == member && !it.1.may_publish(name)));
            self.judge.queued(item, is_forbidden)?;
            if let Item::Started { id, .. } = item {
                let pattern = self.requests.iter().find(|it| it.id == id).unwrap().pattern;
                matching(pattern).for_each(|name| self.judge.forget_taken(name));
            }
            self.inbox.items.push_back(item);
        }
        self.items_seen = self.inbox.items.len();
        require!(self.merge.held_bytes() <= self.max_held_bytes, Memory, self.merge.held_bytes());
        Ok(())
    }

    pub fn run_application(&mut self, source: &Source, now: Tick) -> Verdict {
        if now < self.paused_until {
            return Ok(());
        }
        for _ in 0..self.pace {
            let Some(item) = self.inbox.items.pop_front() else { break };
            self.history.push(item);
            self.judge.read(source, item)?;
        }
        self.items_seen = self.inbox.items.len();
        (0..NAMES.len())
            .try_for_each(|name| self.judge.look(source, now, name, self.view(now, name), self.items_seen == 0))
    }
}

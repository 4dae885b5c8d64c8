//! The rules that need a clock, and those about state, rights and memory.

use std::collections::BTreeMap;

use lineside_merge::{Cause, Kind, Position};

use crate::accounts::Accounts;
use crate::item::Item;
use crate::require;
use crate::rule::Verdict;
use crate::source::{Body, Keys, Name, Scale, Source, Tick, apply};

/// What a scenario's faults leave the subscriber entitled to.
#[derive(Debug, Clone, Copy)]
pub struct Entitlement {
    /// A sound member can always be reached within a window, so nothing may be lost.
    pub loses_nothing: bool,
    /// From this time on, a sound member can always be reached at once.
    pub current_from: Tick,
}

/// What the application can see of one name at some moment.
#[derive(Debug, Clone, Copy, Default)]
pub struct View {
    pub is_current: bool,
    pub is_lag_small: bool,
    /// How far it has been handed the topic.
    pub handed: Option<Position>,
    /// It has no cursor of its own, and is said to have no keys.
    pub is_unnamed_empty: bool,
    /// It cannot see into the merge, so it knows neither of those.
    pub is_blind: bool,
}

/// A watcher's copy of a state topic, which it keeps as the events tell it to.
#[derive(Debug, Clone, Default)]
struct Replica {
    keys: Option<Keys>,
    kept: Vec<(Position, Body)>,
}

#[derive(Debug)]
pub struct Judge {
    pub accounts: Accounts,
    pub entitlement: Entitlement,
    replicas: Vec<Replica>,
    /// The records that the merge has taken since it was last told to read the topic again, and when it took them.
    taken: Vec<BTreeMap<Position, Tick>>,
    /// Each position that a member with all rights has announced, and when it arrived.
    announced: Vec<(Tick, Position)>,
    /// The lowest `after` of the open notices for each name.
    doubted: Vec<Option<Position>>,
    /// When the application first looked at each name after its latest open notice.
    doubted_at: Vec<Option<Tick>>,
    /// For each name, how far the source had got when a subscription to it ended that was more patient than the rest.
    patient_through: Vec<Position>,
    /// Whether any subscription to each name has had a `max_age`.
    had_max_age: Vec<bool>,
}

impl Judge {
    pub fn new(scale: Scale, entitlement: Entitlement) -> Self {
        let count = scale.names.len();
        Self {
            accounts: Accounts::new(scale),
            entitlement,
            replicas: vec![Replica::default(); count],
            taken: vec![BTreeMap::new(); count],
            announced: Vec::new(),
            doubted: vec![None; count],
            doubted_at: vec![None; count],
            patient_through: vec![Position::ORIGIN; count],
            had_max_age: vec![false; count],
        }
    }

    pub fn note_taken(&mut self, now: Tick, name: Name, position: Position) {
        self.taken[name].entry(position).or_insert(now);
    }

    pub fn forget_taken(&mut self, name: Name) {
        self.taken[name].clear();
    }

    pub fn note_announced(&mut self, now: Tick, position: Position) {
        if self.announced.last().is_none_or(|last| last.1 < position) {
            self.announced.push((now, position));
        }
    }

    /// Whether the name has had an open notice, and has not been shown to be current since.
    pub fn is_doubted(&self, name: Name) -> bool {
        self.doubted[name].is_some()
    }

    /// Judges an item as the merge gives it. `is_forbidden` says whether its member lacks the right to its topic.
    pub fn queued(&mut self, item: Item, is_forbidden: bool) -> Verdict {
        require!(!is_forbidden, Forbidden, item);
        if let Some((name, after, through)) = item.range() {
            let had = self.taken[name].keys().find(|&&it| after < it && it <= through);
            require!(matches!(item, Item::Delivered { .. }) || had.is_none(), NamedWhatItHad, item, had);
            self.taken[name].retain(|&position, _| position > through);
        }
        Ok(())
    }

    /// Judges an item as the application reads it.
    pub fn read(&mut self, source: &Source, item: Item) -> Verdict {
        let is_end = matches!(item, Item::Unsubscribed { .. });
        let limits = Vec::from_iter((0..self.replicas.len()).filter(|_| is_end).map(|name| self.max_age(name)));
        self.accounts.read(source, item)?;
        for (name, before) in limits.into_iter().enumerate() {
            if self.max_age(name).is_some_and(|limit| before.is_none_or(|before| before > limit)) {
                self.patient_through[name] = source.top();
            }
        }
        let scale = self.accounts.scale;
        match item {
            Item::Subscribed(request) => {
                scale.matching(request.pattern).for_each(|name| self.had_max_age[name] |= request.max_age.is_some());
            }
            Item::Loss { cause: Cause::Overtaken, .. } | Item::OpenLoss { cause: Cause::Unsubscribed, .. } => {}
            Item::Loss { about, cause: Cause::TooOld, .. } => {
                for name in self.accounts.names_of(about) {
                    let is_patient =
                        self.accounts.wanting(name).any(|it| it.start.is_some() && it.request.max_age.is_none());
                    let may_age = self.had_max_age[name] && scale.kind_of(name) == Kind::Messages;
                    require!(may_age && !is_patient, FalseTooOld, item);
                }
            }
            Item::Loss { .. } => {
                require!(!self.entitlement.loses_nothing, NeedlessNotice, item);
            }
            Item::OpenLoss { about, after, .. } => {
                require!(!self.entitlement.loses_nothing, NeedlessNotice, item);
                for name in self.accounts.names_of(about) {
                    self.doubted_at[name] = None;
                    self.doubted[name] = Some(self.doubted[name].map_or(after, |it| it.min(after)));
                }
            }
            Item::OutOfStep(name) | Item::Dropped(name) => self.replicas[name] = Replica::default(),
            Item::InStep { name, mut keys, since } => {
                let kept = std::mem::take(&mut self.replicas[name].kept);
                kept.into_iter().filter(|change| change.0 > since).for_each(|change| apply(&mut keys, change.1));
                self.replicas[name].keys = Some(keys);
                self.check_picture(source, name, since.max(self.accounts.names[name].told))?;
            }
            Item::Delivered { name, position, body, .. } if scale.kind_of(name) == Kind::State => {
                match &mut self.replicas[name] {
                    Replica { keys: Some(keys), .. } => apply(keys, body),
                    Replica { kept, .. } => kept.push((position, body)),
                }
                self.check_picture(source, name, position)?;
            }
            Item::Unsubscribed { .. } => {
                for name in (0..scale.names.len()).filter(|&name| self.accounts.wanting(name).next().is_none()) {
                    (self.replicas[name], self.doubted[name]) = Default::default();
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// A watcher is told that these were the name's keys at a position, and is owed every change from there on.
    pub fn take_picture(&mut self, source: &Source, name: Name, position: Position, keys: Keys) -> Verdict {
        let account = &mut self.accounts.names[name];
        let skips_back = source.between(name, position, account.told).next().is_some();
        require!(position.run >= account.told.run && !skips_back, Order, name, position, account.told);
        (account.owed_from, account.told) = (Some(position), position);
        self.replicas[name] = Replica { keys: Some(keys), kept: Vec::new() };
        self.check_picture(source, name, position)
    }

    /// Judges what the application sees of a name, once it has read as much as it is going to in this tick.
    pub fn look(&mut self, source: &Source, now: Tick, name: Name, view: View, has_read_all: bool) -> Verdict {
        require!(view.is_current == view.is_lag_small, WrongLag, name, view);
        let (accounts, scale) = (&self.accounts, self.accounts.scale);
        let owed_from = accounts.names[name].owed_from.or_else(|| accounts.latest_start(source, name));
        let lacked = owed_from.and_then(|from| accounts.first_unsettled(source, name, from, source.top()));
        let ago = |age: Tick| now.saturating_sub(age);
        if view.is_current
            && let Some(lacked) = lacked
        {
            require!(lacked > source.top_at(ago(scale.stale_after)), OldButCurrent, name, lacked);
            let announced = self.announced.iter().rfind(|it| it.0 <= ago(scale.behind_after));
            require!(announced.is_none_or(|it| it.1 < lacked), KnownBehindButCurrent, name, lacked);
        }
        let newest = self.accounts.wanting(name).map(|it| it.request.made_at).max();
        let Some(newest) = newest.filter(|_| has_read_all) else { return Ok(()) };
        let is_due = now >= self.entitlement.current_from.max(newest + scale.time_to_start);
        require!(view.is_current || !is_due, NeedlessBehind, name, view);
        if let Some(lacked) = lacked.filter(|&it| it <= source.top_at(ago(scale.window + scale.stale_after)))
            && now >= newest + scale.window
            && !self.accounts.is_closed
        {
            require!(self.doubted[name].is_some_and(|after| after < lacked), NoOpenNotice, name, lacked);
        }
        if now >= *self.doubted_at[name].get_or_insert(now) + scale.stale_after && view.is_current {
            // It has been shown to be current since, so the next spell needs a notice of its own.
            self.doubted[name] = None;
        }
        match scale.kind_of(name) {
            _ if view.is_blind => Ok(()),
            Kind::Messages => self.check_max_age(now, name, view),
            Kind::State => self.check_state(source, name, view, is_due),
        }
    }

    /// That of the most patient subscription.
    fn max_age(&self, name: Name) -> Option<Tick> {
        self.accounts.wanting(name).try_fold(0, |longest, it| Some(longest.max(it.request.max_age?)))
    }

    /// A gap waits for as long as any subscription allows that was owed it, even one that has ended.
    fn check_max_age(&self, now: Tick, name: Name, view: View) -> Verdict {
        let limit = self.max_age(name).filter(|_| view.handed >= Some(self.patient_through[name]));
        let has_started = self.accounts.wanting(name).all(|it| it.start.is_some());
        let is_held = |position: Position| position.run == self.accounts.run && Some(position) > view.handed;
        let oldest = self.taken[name].iter().filter(|it| is_held(*it.0)).map(|it| *it.1).min();
        if let Some((limit, oldest)) = limit.zip(oldest).filter(|_| has_started) {
            require!(now <= oldest + limit, HeldTooLong, name, oldest);
        }
        Ok(())
    }

    fn check_state(&self, source: &Source, name: Name, view: View, is_due: bool) -> Verdict {
        let is_open = self.accounts.names[name].is_open;
        let keys = if is_open { self.replicas[name].keys } else { view.is_unnamed_empty.then(Keys::default) };
        if let Some((keys, handed)) = keys.zip(view.handed) {
            require!(keys == source.picture(name, handed), WrongPicture, name, keys, handed);
        }
        // A new run takes a new snapshot.
        let is_run_old =
            source.top_at(source.log.last().unwrap().at.saturating_sub(self.accounts.scale.time_to_start)).run
                == source.top().run;
        require!(keys.is_some() || !is_due || !is_run_old, NeverInStep, name);
        Ok(())
    }

    fn check_picture(&self, source: &Source, name: Name, position: Position) -> Verdict {
        let keys = self.replicas[name].keys;
        require!(keys.is_none_or(|keys| keys == source.picture(name, position)), WrongPicture, name, keys, position);
        Ok(())
    }
}

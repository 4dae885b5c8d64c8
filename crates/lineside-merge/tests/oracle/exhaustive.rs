//! Visits every state that the merge can reach for small sources, and judges order, gaps, rewinds and runs.
//!
//! At each step a new member makes any one true claim and leaves, a subscription begins at any position or ends, or
//! every wait runs out. So this covers any number of members, and every order, repeat, delay and restart.
//!
//! `MERGE_SHAPES="3:1 2,1:2"` searches further: here one run of three events with one subscription, and then runs of two
//! events and one with two subscriptions.

use std::collections::HashSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use lineside_merge::{Config, Kind, Located, MemberId, Merge, Pledge, Position, Record, Rights, Span, SubscriptionId};
use lineside_oracle::{Accounts, Body, Item, Name, Request, Source, Tick, Verdict, require};

use crate::inbox::Inbox;
use crate::source::{MESSAGE, NAMES, SCALE, config, matching, time};

const EVENTS: [(Name, Body); 3] = [(0, MESSAGE), (0, None), (1, MESSAGE)];
const MEMBER: MemberId = MemberId(1);

/// Everything is announced at time 0. At this time every wait has run out.
const LATE: Tick = 2;

/// This keeps the number of states finite, since a topic gets a new key each time that it is opened.
const MAX_OPENED: usize = 3;

#[derive(Debug, Clone, Copy)]
enum Step {
    Subscribe(&'static str, Position),
    Unsubscribe(usize),
    Record {
        name: Name,
        after: u64,
        position: Position,
    },
    /// A member has read this span. The merge is given one topic's records, or its catalog, and reviews at `now`.
    Span {
        run: u64,
        span: Span,
        read: Option<Name>,
        now: Tick,
    },
    Review(Tick),
}

#[derive(Clone)]
struct State {
    merge: Merge,
    inbox: Inbox,
    accounts: Accounts,
    subscriptions_made: u64,
    opened: usize,
}

impl State {
    fn take(&mut self, source: &Source, step: Step) -> Verdict {
        match step {
            Step::Subscribe(pattern, position) => self.subscribe(pattern, position),
            Step::Unsubscribe(index) => self.unsubscribe(source, index),
            Step::Record { name, after, position } => {
                self.merge.join(MEMBER, position.run, Rights::WholeFeed).unwrap();
                self.give(source, name, after, position);
            }
            Step::Span { run, span, read, now } => self.claim(source, run, span, read, now),
            Step::Review(now) => self.merge.review(time(now), &mut self.inbox),
        }
        self.merge.leave(MEMBER, &mut self.inbox);
        while let Some(item) = self.inbox.items.pop_front() {
            self.opened += usize::from(matches!(item, Item::Opened(_)));
            self.accounts.read(source, item)?;
        }
        for name in 0..2 {
            let handed = match self.inbox.keys[name] {
                Some(key) => self.merge.handed(key, &self.inbox),
                None => self.accounts.wanting(name).filter_map(|it| self.merge.unnamed_position(it.request.id)).min(),
            };
            let lacked = handed.and_then(|handed| self.accounts.lacks(source, name, handed));
            require!(lacked.is_none(), SilentGap, name, lacked, handed);
        }
        Ok(())
    }

    fn allows(&self, step: Step, subscriptions: u64) -> bool {
        match step {
            Step::Subscribe(..) => self.subscriptions_made < subscriptions,
            Step::Unsubscribe(index) => index < self.accounts.subscriptions.len(),
            _ => self.subscriptions_made > 0,
        }
    }

    fn subscribe(&mut self, pattern: &'static str, position: Position) {
        self.subscriptions_made += 1;
        let id = SubscriptionId(self.subscriptions_made);
        self.inbox.items.push_back(Item::Subscribed(Request { id, pattern, made_at: 0, since: 0, max_age: None }));
        // It is made late, so that its open notices do not multiply the states.
        self.merge.subscribe(time(LATE), id, pattern, time(0), None);
        self.merge.join(MEMBER, position.run, Rights::WholeFeed).unwrap();
        self.merge.answer(
            time(0),
            MEMBER,
            id,
            Some(Located { through: position.number, was_level: true }),
            &mut self.inbox,
        );
        self.merge.review(time(0), &mut self.inbox);
    }

    fn unsubscribe(&mut self, source: &Source, index: usize) {
        let request = self.accounts.subscriptions[index].request;
        self.merge.unsubscribe(time(0), request.id, &mut self.inbox);
        self.inbox.items.push_back(Item::Unsubscribed { id: request.id, stale_through: source.top() });
        for name in matching(request.pattern) {
            self.accounts.names[name].stops_unread += u32::from(self.accounts.wanting(name).count() == 1);
        }
    }

    fn give(&mut self, source: &Source, name: Name, after: u64, position: Position) {
        if let Some(key) = self.merge.declare(MEMBER, NAMES[name], Kind::Messages, &mut self.inbox).unwrap() {
            let body = source.body(name, position).unwrap();
            let payload = body.as_ref().map(|it| &it[..]);
            let record = Record { after, number: position.number, payload, published_at: time(0) };
            self.merge.record(time(0), MEMBER, key, &record, &mut self.inbox).unwrap();
        }
    }

    fn claim(&mut self, source: &Source, run: u64, span: Span, read: Option<Name>, now: Tick) {
        let pledge = Pledge { spans: [span].into_iter().collect(), ..Pledge::default() };
        self.merge.join(MEMBER, run, Rights::WholeFeed).unwrap();
        self.merge.hear(time(0), MEMBER, time(LATE), &pledge, &mut self.inbox);
        for name in matching("m.") {
            let events =
                Vec::from_iter(source.between(name, Position::new(run, span.after), Position::new(run, span.through)));
            if !events.is_empty()
                && let Some(key) = self.merge.declare(MEMBER, NAMES[name], Kind::Messages, &mut self.inbox).unwrap()
                && read == Some(name)
            {
                assert!(self.merge.place(MEMBER, key, 0, 0));
                let mut after = span.after;
                for position in events {
                    self.give(source, name, std::mem::replace(&mut after, position.number), position);
                }
                self.merge.note_read(MEMBER, key, span.through);
            }
        }
        if read.is_none() {
            self.merge.note_catalog(MEMBER, &pledge, 0);
        }
        self.merge.review(time(now), &mut self.inbox);
    }

    fn fingerprint(&self) -> u64 {
        let hasher = BuildHasherDefault::<DefaultHasher>::default();
        hasher.hash_one((&self.merge, &self.accounts, self.subscriptions_made, self.opened))
    }
}

fn true_steps(source: &Source, runs: usize) -> Vec<Step> {
    let mut steps = vec![Step::Unsubscribe(0), Step::Unsubscribe(1), Step::Review(0), Step::Review(LATE)];
    for run in 1..=runs as u64 {
        let marks = Vec::from_iter(source.log.iter().map(|it| it.position).filter(|it| it.run == run));
        for (index, &after) in marks.iter().enumerate() {
            steps.extend(["m.", "m.a"].map(|pattern| Step::Subscribe(pattern, after)));
            for &through in &marks[index..] {
                let span = Span { after: after.number, through: through.number };
                let mut reads = vec![None];
                for name in 0..2 {
                    let first = source.between(name, after, through).next();
                    reads.extend(first.map(|_| Some(name)));
                    steps.extend((first == Some(through)).then_some(Step::Record {
                        name,
                        after: span.after,
                        position: through,
                    }));
                }
                steps.extend(
                    reads.into_iter().flat_map(|read| [0, LATE].map(|now| Step::Span { run, span, read, now })),
                );
            }
        }
    }
    steps
}

/// Returns the number of states.
fn search(source: &Source, runs: usize, subscriptions: u64) -> usize {
    let merge = Merge::new(Config { window: time(LATE), patience: time(1), compared_events: 1, ..config() });
    let first =
        State { merge, inbox: Inbox::default(), accounts: Accounts::new(SCALE), subscriptions_made: 0, opened: 0 };
    let (steps, mut seen, mut waiting) = (true_steps(source, runs), HashSet::new(), vec![first]);
    while let Some(state) = waiting.pop() {
        for &step in steps.iter().filter(|&&step| state.allows(step, subscriptions)) {
            let mut next = state.clone();
            if let Err(breach) = next.take(source, step) {
                panic!("{breach:?}\nat {step:?}\nfrom {:?}\nof {:?}", state.merge, source.log);
            }
            if next.opened <= MAX_OPENED && seen.insert(next.fingerprint()) {
                waiting.push(next);
            }
        }
    }
    seen.len()
}

/// The source with so many events in each run, whose events are the digits of `choice`.
fn source_of(shape: &[u64], mut choice: usize) -> Source {
    let mut source = Source::new(SCALE);
    for (run, &events) in (1..).zip(shape) {
        source.add(Position::start_of(run), 0, None);
        for number in 1..=events {
            source.add(Position::new(run, number), 0, Some(EVENTS[choice % EVENTS.len()]));
            choice /= EVENTS.len();
        }
        source.add(Position::end_of(run), 0, None);
    }
    source
}

#[test]
fn no_state_of_a_small_source_breaks_a_rule() {
    let number = |text: &str| text.parse::<u64>().expect("MERGE_SHAPES must be like \"3:1 2,1:2\"");
    for text in std::env::var("MERGE_SHAPES").unwrap_or("1:2 2:1 1,1:1 1,0,0:1".into()).split(' ') {
        let (shape, subscriptions) = text.split_once(':').unwrap_or((text, ""));
        let (shape, subscriptions) = (&Vec::from_iter(shape.split(',').map(number)), number(subscriptions));
        let sources = EVENTS.len().pow(shape.iter().sum::<u64>() as u32);
        let states: usize = std::thread::scope(|scope| {
            let spawn = |choice| scope.spawn(move || search(&source_of(shape, choice), shape.len(), subscriptions));
            Vec::from_iter((0..sources).map(spawn)).into_iter().map(|worker| worker.join().unwrap()).sum()
        });
        println!("{text}: {sources} sources, {states} states");
    }
}

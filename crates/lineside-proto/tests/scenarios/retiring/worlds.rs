//! Random worlds in which topics come and go, and names come back, while desks and the publisher fail for up to four
//! windows. `RETIRING_SEEDS=0..5000` tries more, and `SHOW=1` prints all that happens.

use std::collections::BTreeSet;
use std::panic::catch_unwind;
use std::sync::LazyLock;
use std::time::Duration;

use lineside_proto::{Event, Loan, SubscriptionId, TopicId};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::judge::{Account, Ledger, Subscription, Topic, WINDOW, payload};
use super::start_desk;
use crate::harness::{Bus, Fate, NOW, Node, ms};

const STEP: Duration = ms(10);
const PATTERNS: [&str; 6] = [">", "own.>", "shared.>", "*.0.*", "own.0.0", "shared.1.1"];

fn show(now: Duration, node: Node, line: std::fmt::Arguments<'_>) {
    static SHOWS_ALL: LazyLock<bool> = LazyLock::new(|| std::env::var_os("SHOW").is_some());
    if *SHOWS_ALL {
        eprintln!("{now:?} {node:?} {line}");
    }
}

/// As the library takes them.
fn borrow_events(bus: &mut Bus, desk: Node, most: usize, loan: &mut Loan, mut take: impl FnMut(Event<'_>)) {
    let (subscriber, now) = bus.subscriber(desk);
    subscriber.check_freshness(now);
    subscriber.lend(now, most, loan);
    let mut lent = loan.events();
    std::iter::from_fn(|| subscriber.take_notice(now, &mut lent)).for_each(&mut take);
    let count = std::iter::from_fn(|| lent.next_at(now)).map(take).count();
    subscriber.consume_lent(count);
    subscriber.end_loan(now, loan, 0);
}

struct Desk {
    node: Node,
    account: Account,
    loan: Loan,
    events_per_step: usize,
    /// Those that may be ended, each with its place in the account.
    passing: Vec<(SubscriptionId, usize)>,
}

struct World {
    bus: Bus,
    rng: ChaCha8Rng,
    /// Present if desks also set a `max_age` and read slowly. Those draws are apart, so the rest are the same without them.
    readers: Option<ChaCha8Rng>,
    feed: Node,
    ledger: Ledger,
    live: Vec<TopicId>,
    /// How many topics are kept alive, and how many names there are for them.
    sizes: (usize, u32),
    /// The first has no fault of its own.
    desks: Vec<Desk>,
    /// The nodes whose applications do nothing for now.
    idle: BTreeSet<Node>,
}

impl World {
    fn add_desk(&mut self, is_steady: bool) {
        let pattern = if is_steady { ">" } else { PATTERNS.choose(&mut self.rng).unwrap() };
        let (node, mut account) = (start_desk(&mut self.bus, pattern), Account::default());
        account.is_steady = is_steady;
        let held = self.bus.now()..=Duration::MAX;
        account.subscriptions.push(Subscription {
            pattern,
            owed: held.clone(),
            held,
            rewind: NOW,
            max_age: Duration::MAX,
        });
        self.desks.push(Desk {
            node,
            account,
            loan: Loan::default(),
            events_per_step: usize::MAX,
            passing: Vec::new(),
        });
    }

    fn declare(&mut self) {
        let (kind, part) = (["own", "own", "shared"].choose(&mut self.rng).unwrap(), self.rng.random_range(0..2));
        let name = format!("{kind}.{part}.{}", self.rng.random_range(0..self.sizes.1));
        let stream = if *kind == "own" { name.clone() } else { format!("{kind}.{part}") };
        let (publisher, now) = self.bus.publisher(self.feed);
        let id = publisher.declare_stream(now, &stream, &[&name]).unwrap()[0];
        self.ledger.topics.entry((publisher.epoch(), id)).or_insert_with(|| {
            self.live.push(id);
            Topic { name, stream, messages: [].into(), retired_at: None }
        });
    }

    /// Young topics are the likelier to be chosen, so that some live for a moment and some throughout.
    fn work(&mut self) {
        while self.live.len() < self.sizes.0 {
            self.declare();
        }
        let place = self.rng.random_range(0..self.live.len()).max(self.rng.random_range(0..self.live.len()));
        let (at, id) = (self.bus.now(), self.live[place]);
        let (publisher, now) = self.bus.publisher(self.feed);
        let topic = self.ledger.topics.get_mut(&(publisher.epoch(), id)).unwrap();
        for _ in 0..self.rng.random_range(0..3) {
            let seq = publisher.topics_from(id.0).next().unwrap().3.0 + 1;
            assert_eq!(publisher.publish(now, id, &payload(id, seq)).unwrap().0, seq);
            topic.messages.insert(seq, at);
        }
        if self.rng.random_bool(0.2) {
            publisher.retire(now, self.live.remove(place)).unwrap();
            topic.retired_at = Some(at);
        }
    }

    fn change_a_subscription(&mut self) {
        let (at, index) = (self.bus.now(), self.rng.random_range(0..self.desks.len()));
        let Desk { node, account, passing, .. } = &mut self.desks[index];
        if account.is_steady || self.idle.contains(node) {
        } else if let Some((id, place)) = passing.pop_if(|_| self.rng.random_bool(0.6)) {
            show(at, *node, format_args!("UNSUBSCRIBES {}", account.subscriptions[place].pattern));
            self.bus.unsubscribe(*node, id);
            let Subscription { owed, held, .. } = &mut account.subscriptions[place];
            (*owed, *held) = (*owed.start()..=at.saturating_sub(ms(255)), *held.start()..=at);
        } else {
            let (pattern, rewind) =
                (PATTERNS.choose(&mut self.rng).unwrap(), ms([0, 300, 1000, 60_000][self.rng.random_range(0..4)]));
            let held = at..=Duration::MAX;
            if let Some(max_age) =
                self.readers.as_mut().and_then(|rng| [50, 300, 1000].get(rng.random_range(0..5)).copied().map(ms))
            {
                show(at, *node, format_args!("SUBSCRIBES {pattern} within {max_age:?}"));
                let (subscriber, now) = self.bus.subscriber(*node);
                passing
                    .push((subscriber.subscribe_within(now, pattern, max_age).unwrap(), account.subscriptions.len()));
                return account.subscriptions.push(Subscription {
                    pattern,
                    owed: held.clone(),
                    held,
                    rewind: NOW,
                    max_age,
                });
            }
            show(at, *node, format_args!("SUBSCRIBES {pattern} {rewind:?}"));
            passing.push((self.bus.subscribe(*node, pattern, rewind), account.subscriptions.len()));
            // A rewind is sure of its reach only if its publisher lives to be asked.
            let reach =
                if self.ledger.lives.len() > 1 || at < ms(9000) { Duration::ZERO } else { rewind.min(ms(1000)) };
            account.subscriptions.push(Subscription {
                pattern,
                owed: at - reach..=Duration::MAX,
                held,
                rewind,
                max_age: Duration::MAX,
            });
        }
    }

    fn run(&mut self, time: Duration, is_busy: bool) {
        for _ in 0..time.as_millis() / STEP.as_millis() {
            if is_busy && !self.idle.contains(&self.feed) {
                (0..self.sizes.0.min(100) / 20 + 1).for_each(|_| self.work());
            }
            if is_busy && self.rng.random_bool(0.03) {
                self.change_a_subscription();
            }
            self.bus.run(STEP);
            let now = self.bus.now();
            for desk in self.desks.iter_mut().filter(|it| !self.idle.contains(&it.node)) {
                borrow_events(&mut self.bus, desk.node, desk.events_per_step, &mut desk.loan, |event| {
                    match event {
                        Event::Message(it) => {
                            show(now, desk.node, format_args!("{} {:?} {}", it.topic, it.topic_id, it.seq))
                        }
                        _ => show(now, desk.node, format_args!("{event:?}")),
                    }
                    desk.account.take(now, event, &self.ledger);
                });
            }
        }
    }

    fn fail(&mut self, node: Node) {
        let fault = self.rng.random_range(0..8);
        show(self.bus.now(), node, format_args!("FAULT {fault}"));
        match fault {
            0 | 1 => self.bus.net.cut(node),
            2 => self.bus.net.lose(move |it| it.from == node),
            3 => self.bus.net.lose(move |it| it.to == node && it.is_multicast),
            4 => self.bus.net.filter(move |it, rng| match rng.random_range(0..10) {
                0..3 if it.to == node || it.from == node => Fate::Lost,
                3 if it.to == node => Fate::Late(ms(rng.random_range(0..100))),
                4 if it.to == node => Fate::Repeated(ms(rng.random_range(0..8000))),
                _ => Fate::Arrives,
            }),
            5 | 6 => {
                self.bus.pause(node);
                self.idle.insert(node);
            }
            _ => _ = self.idle.insert(node),
        }
    }

    /// Each desk but the first takes one of these numbers of events in a step, at most.
    fn pace_readers(&mut self, paces: &[usize]) {
        if let Some(rng) = &mut self.readers {
            self.desks[1..].iter_mut().for_each(|desk| desk.events_per_step = *paces.choose(rng).unwrap());
        }
    }

    fn start_life(&mut self) {
        self.ledger.lives.push(self.bus.publisher(self.feed).0.epoch());
        self.live.clear();
    }
}

fn trial(seed: u64, has_slow_readers: bool) {
    let (mut bus, mut rng) = (Bus::seeded(seed), ChaCha8Rng::seed_from_u64(seed));
    bus.settings.window = WINDOW;
    let sizes = *[(2, 3), (3, 50), (8, 1000), (20, 100), (300, 1000)].choose(&mut rng).unwrap();
    let (loss, does_feed_fail) = (*[0.0, 0.01, 0.05].choose(&mut rng).unwrap(), rng.random_bool(0.4));
    let (feed, (ledger, live, desks, idle)) = (bus.start_publisher("feed"), Default::default());
    let readers = has_slow_readers.then(|| ChaCha8Rng::seed_from_u64(!seed));
    let mut world = World { bus, rng, readers, feed, ledger, live, sizes, desks, idle };
    world.start_life();
    [true, true, false].into_iter().for_each(|is_steady| world.add_desk(is_steady));
    world.bus.net.lose_at_random(loss);
    for round in 0..4 {
        let [calm, trouble] = [1500, 8000].map(|most| ms(world.rng.random_range(300..most)));
        world.pace_readers(&[1, 2, 5, usize::MAX]);
        world.run(calm, true);
        world.add_desk(round % 2 == 0);
        let nodes = world.desks[1..].iter().map(|it| it.node).chain(does_feed_fail.then_some(world.feed));
        for node in Vec::from_iter(nodes) {
            if world.rng.random_bool(0.5) {
                world.fail(node);
            }
        }
        world.run(trouble.min(if round == 0 { ms(7000) } else { trouble }), true);
        std::mem::take(&mut world.idle).into_iter().for_each(|node| world.bus.resume(node));
        world.bus.net.heal();
        world.bus.net.lose_at_random(loss);
        if does_feed_fail && round == 0 && world.rng.random_bool(0.5) {
            let wait = ms(world.rng.random_range(300..600));
            world.run(wait, true);
            if world.rng.random_bool(0.5) {
                world.bus.crash(world.feed)
            } else {
                world.bus.close(world.feed)
            }
            world.feed = world.bus.start_publisher("feed");
            world.start_life();
            world.run(ms(2000), true);
        }
    }
    world.run(ms(1000), true);
    world.pace_readers(&[usize::MAX]);
    world.run(ms(5000), false);
    for desk in &world.desks {
        eprintln!("seed {seed}: {:?}", desk.node);
        desk.account.check(&world.ledger);
    }
    assert!(does_feed_fail || !world.desks[0].account.has_had_losses(), "a healthy desk has lost messages");
}

fn try_seeds(has_slow_readers: bool) {
    let seeds = std::env::var("RETIRING_SEEDS").unwrap_or_else(|_| "0..24".into());
    let (first, end) = seeds.split_once("..").unwrap();
    let failed = (first.parse().unwrap()..end.parse().unwrap())
        .filter(|&seed| catch_unwind(|| trial(seed, has_slow_readers)).is_err());
    assert_eq!(Vec::from_iter(failed.inspect(|seed| eprintln!("seed {seed} failed"))), [0; 0]);
}

#[test]
fn every_promise_holds_in_random_worlds_whose_topics_are_retired() {
    try_seeds(false);
}

#[test]
fn every_promise_holds_in_random_worlds_with_retired_topics_max_ages_and_slow_readers() {
    try_seeds(true);
}

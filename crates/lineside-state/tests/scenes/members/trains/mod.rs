//! A feed with a topic for each train, in random worlds and in named `cases`. Every desk is held to these rules:
//!
//! 1. A name's messages come in the source's order, and none twice. `Retired` comes once, and only of a train that has ended.
//! 2. Numbers begin again only after `Retired` or `NewEpoch`.
//! 3. A number that is made and published within a subscription is delivered or named. No exact notice names one that was told.
//! 4. A picture in step is one that the source had, and never an earlier one. It passes no change without `OutOfDate`.
//! 5. What is called current, fresh or live lacks nothing older than `behind_after` and a member's pledge allow.
//! 6. `Behind` and `Current` alternate, as do `Stale` and `Fresh`.
//! 7. While some member is always level and within reach, a quick reader has no loss, `Behind`, `Stale` or `Unsynced`.
//! 8. Once the faults end, every desk has the source's state, live.

mod absentees;
mod backlogs;
mod cases;
mod heirs;
mod leftovers;
mod new_topics;
mod railway;
mod reader;
mod restarts;
mod source;
mod unmended;
mod viewer;

use lineside_seeds::KnownBug;

use self::railway::Railway;
use self::source::Step;
use self::viewer::MOST_SKEW_MS;
use super::{for_seeds, seeds};
use crate::bus::SHOWS_ALL;

/// A railway whose source makes its own trains.
struct World {
    railway: Railway,
    /// With none, no name is used again. Otherwise there are so many of each kind.
    names: Option<u8>,
    /// A name is used again only once every running member has retired it.
    is_careful: bool,
    skew_ms: u64,
    /// No train begins before then.
    quiet_until: u64,
    has_state: bool,
}

impl World {
    fn new(seed: u64) -> Self {
        let mut railway = Railway::with_members(seed, 2 + usize::from(seed.is_multiple_of(3)));
        let dice = &mut railway.bus.dice;
        let (names, is_careful) = (dice.choice([None, Some(2), Some(5)]).unwrap(), dice.bool());
        let skew_ms = dice.choice([0, 10, MOST_SKEW_MS]).unwrap();
        railway.members.iter_mut().flatten().for_each(|it| it.lag_ms = dice.u64(..=skew_ms));
        railway.bus.jitter_ms = dice.u64(..3);
        Self { railway, names, is_careful, skew_ms, quiet_until: 0, has_state: true }
    }

    fn asking_the_possible(seed: u64, has_state: bool) -> Self {
        let mut world = Self { has_state, ..Self::new(seed) };
        world.railway.asks_only_the_possible = true;
        world
    }

    fn run(&mut self, millis: u64) {
        if !self.has_state {
            self.railway.viewers.drain(..).for_each(|it| self.railway.bus.kill(it.node));
        }
        for _ in 0..millis.div_ceil(10) {
            let Railway { bus, source, members, .. } = &mut self.railway;
            if bus.dice.u8(..25) == 0 && bus.ms >= self.quiet_until {
                let number = self.names.map_or(source.trains.len(), |count| bus.dice.u8(..count).into());
                let name = format!("{}.t{number}", if bus.dice.bool() { 's' } else { 'm' });
                let unread =
                    &source.log[members.iter().flatten().map(|it| it.place).min().unwrap_or(source.log.len())..];
                let is_ending =
                    unread.iter().any(|&(_, train, step)| step == Step::End && source.trains[train].name == name);
                let is_left_out = (self.is_careful && is_ending) || (name.starts_with('s') && !self.has_state);
                if source.running(&name).is_none() && !is_left_out {
                    let train = source.begin(bus.ms, &name);
                    SHOWS_ALL.then(|| println!("{} source begins {train} as {name}", bus.ms));
                }
            }
            for train in 0..source.trains.len() {
                if source.trains[train].ended_at.is_none() && bus.dice.u8(..[2, 10, 100][train % 3]) == 0 {
                    source.make(bus.ms, train);
                }
                if source.trains[train].ended_at.is_none() && bus.dice.u16(..[20, 100, 200, 800][train % 4]) == 0 {
                    source.end(bus.ms, train);
                    let train = &source.trains[train];
                    SHOWS_ALL.then(|| println!("{} source ends {} at {}", bus.ms, train.name, train.last()));
                }
            }
            self.railway.run(10);
        }
    }

    fn start(&mut self, index: usize) {
        let dice = &mut self.railway.bus.dice;
        let (back, is_complete) = (dice.choice([0, 0, 30, 600]).unwrap(), dice.bool());
        let (lag_ms, step_ms) = (dice.u64(..=self.skew_ms), dice.u64(..2));
        SHOWS_ALL.then(|| {
            println!("{} fault: {index} starts {back} back, {lag_ms} ms late, {step_ms} ms a step", self.railway.bus.ms)
        });
        let member = self.railway.start_loading(index, back, is_complete);
        (member.lag_ms, member.step_ms) = (lag_ms, step_ms);
    }

    fn fail(&mut self, index: usize) {
        let fault = self.railway.bus.dice.choice(["dies", "closes", "hangs", "is paused", "is cut off"]).unwrap();
        SHOWS_ALL.then(|| println!("{} fault: {index} {fault}", self.railway.bus.ms));
        match fault {
            "dies" => self.railway.kill(index),
            "closes" => self.railway.close(index),
            "hangs" => {
                (self.railway.member(index).is_hung, self.railway.member(index).step_ms) =
                    (true, self.railway.bus.dice.u64(..2))
            }
            "is paused" => self.railway.pause(index),
            _ => self.railway.cut(index),
        }
    }

    fn mend(&mut self, index: usize) {
        if self.railway.members[index].is_none() {
            return self.start(index);
        }
        SHOWS_ALL.then(|| println!("{} fault: {index} is healed", self.railway.bus.ms));
        self.railway.heal(index);
    }

    fn begin_numbers_again(&mut self, members: usize) {
        let closes = self.railway.bus.dice.bool();
        SHOWS_ALL.then(|| {
            println!("{} fault: the source begins again, and its members close: {closes}", self.railway.bus.ms)
        });
        (0..members).for_each(|index| if closes { self.railway.close(index) } else { self.railway.kill(index) });
        self.railway.source.start_afresh(self.railway.bus.ms);
        self.run(10);
        self.start(0);
    }

    fn pass_some_time(&mut self) {
        let millis = self.railway.bus.dice.choice([10, 100, 700, 1500, 3000, 5000]).unwrap();
        self.run(millis);
    }

    fn trouble_the_desks(&mut self) {
        let (desks, Railway { bus, readers, viewers, .. }) = (self.railway.desks(), &mut self.railway);
        let (choice, until, reader) = (bus.dice.u8(..8), bus.ms + bus.dice.u64(..3000), &mut readers[0]);
        SHOWS_ALL.then(|| println!("{} fault: the desks have trouble {choice}", bus.ms));
        match choice {
            0 | 1 => desks.into_iter().for_each(|node| bus.nodes[node].is_cut = true),
            2 => {
                reader.away_until = until;
                viewers.iter_mut().take(1).for_each(|it| it.slow = (until, 10));
            }
            3 | 4 if reader.is_subscribed() => reader.unsubscribe(bus),
            3 | 4 => reader.subscribe(bus, 0, None),
            5 => reader.subscribe(bus, 1000, None),
            6 => reader.subscribe(bus, 0, Some(400)),
            _ if readers.len() < 3 => self.railway.open_desks(),
            _ => {}
        }
    }

    /// Lets each train end that began before now, since one that is shown with a higher number stays stale until then.
    fn end_all_trains(&mut self) {
        let Railway { bus, source, .. } = &mut self.railway;
        for train in 0..source.trains.len() {
            if source.trains[train].ended_at.is_none() {
                source.end(bus.ms, train);
            }
        }
    }
}

fn fail_one_member_at_a_time(seed: u64) {
    let mut world = World::new(seed);
    let count = world.railway.members.iter().flatten().count();
    world.railway.bus.jitter_ms = 0;
    world.railway.make("s.first", 1);
    world.run(1000);
    world.railway.take_troubles();
    for turn in 0..5 {
        let index = world.railway.bus.dice.usize(..count);
        // A member is no spare for a train until that has reached it.
        world.quiet_until = world.railway.bus.ms + 200;
        world.run(200);
        world.fail(index);
        world.pass_some_time();
        if turn == 2 {
            world.railway.open_desks();
            world.run(1500);
            let Railway { readers, viewers, .. } = &mut world.railway;
            readers[1].troubles.retain(|it| !it.contains("behind"));
            viewers[2..].iter_mut().for_each(|it| it.troubles.clear());
        }
        world.mend(index);
        world.run(2500);
        assert_eq!(world.railway.take_troubles(), [""; 0], "trouble though a member was well");
    }
    world.railway.run(500);
    world.railway.assert_all_is_well();
    assert!(world.railway.readers.iter().all(|it| it.epochs <= 1), "a false epoch");
}

/// A few worlds in a thousand have a false alarm.
#[test]
fn trains_come_and_go_with_no_loss_or_warning_while_one_member_at_a_time_fails() {
    let bug = KnownBug::new("A desk has a false alarm, though one member was always well");
    bug.breaks("trouble though a member was well", 12).in_seeds(seeds(0..2000), fail_one_member_at_a_time);
}

fn fail_anything(seed: u64, mut world: World) {
    let count = world.railway.members.iter().flatten().count();
    world.railway.bus.loss = world.railway.bus.dice.choice([0.0, 0.02]).unwrap();
    world.run(1000);
    for _ in 0..14 {
        let (index, choice) = (world.railway.bus.dice.usize(..count), world.railway.bus.dice.u8(..10));
        let were_cut =
            Vec::from_iter(world.railway.desks().into_iter().filter(|&it| world.railway.bus.nodes[it].is_cut));
        match choice {
            0 | 1 => world.trouble_the_desks(),
            2 if world.railway.bus.dice.u8(..4) == 0 => world.begin_numbers_again(count),
            2..6 if world.railway.members[index].is_some() => world.fail(index),
            _ => world.mend(index),
        }
        world.pass_some_time();
        were_cut.into_iter().for_each(|node| world.railway.bus.heal(node));
    }
    (0..world.railway.bus.nodes.len()).for_each(|node| world.railway.bus.heal(node));
    (0..count).for_each(|index| world.mend(index));
    world.railway.bus.loss = 0.0;
    world.run(2000);
    if world.names.is_some() {
        world.end_all_trains();
    }
    world.run(2000);
    // Only a member that was stopped for most of the world still has a backlog. It is no spare until that is published.
    while world.railway.asks_only_the_possible && world.railway.members.iter().flatten().any(|it| it.step_ms > 0) {
        world.run(10);
    }
    world.railway.kill(seed as usize % count);
    world.run(1000);
    world.railway.run(500);
    world.railway.assert_all_is_well();
}

/// It also asks for more than a desk can know.
#[test]
fn whatever_fails_no_train_is_shown_wrongly_and_no_message_is_repeated_or_lost_unsaid() {
    let bug = KnownBug::new("The merge of members breaks these rules when several faults overlap");
    bug.breaks("behind for good", 7)
        .breaks("current without a message", 7)
        .breaks("a running train is retired", 3)
        .breaks("sound without a train", 2)
        .breaks("neither delivered nor named", 2)
        .in_seeds(seeds(0..2000), |seed| fail_anything(seed, World::new(seed)));
}

#[test]
fn a_replay_comes_once_though_nobody_ever_heard_its_member() {
    let bug = KnownBug::new("A replay comes twice if nobody ever heard the member that first published it");
    bug.breaks("twice or out of order", 4).in_seeds(cases::SEEDS, |seed| absentees::replay_after_a_close(seed, false));
}

#[test]
fn worlds_of_trains_that_were_never_traced_keep_every_rule() {
    let bug = KnownBug::new("The merge of members breaks these rules for causes that have not been traced");
    bug.breaks("current without a message", 7).breaks("a running train is retired", 5).in_seeds(
        seeds(0..2000),
        |seed| {
            fail_anything(100_000 + seed, World::asking_the_possible(100_000 + seed, false));
        },
    );
}

#[test]
fn whatever_fails_each_desk_is_right_by_all_that_can_have_reached_it() {
    for_seeds(0..40, |seed| fail_anything(seed, World::asking_the_possible(seed, true)));
}

/// Most mistakes show in messages, and such a world takes a fraction of the time.
#[test]
fn whatever_fails_in_a_feed_without_state_no_message_is_repeated_or_lost_unsaid() {
    let bug = KnownBug::new("The merge of members calls a topic current too soon when several faults overlap");
    bug.breaks("current without a message", 2)
        .in_seeds(seeds(0..200), |seed| fail_anything(seed, World::asking_the_possible(seed, false)));
}

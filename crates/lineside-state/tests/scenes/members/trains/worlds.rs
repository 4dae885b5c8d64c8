//! Random worlds. `MEMBER_SEEDS=FROM..TO` runs others, and `SHOW=1` prints one's story.

use std::net::Ipv4Addr;
use std::sync::Arc;

use lineside_proto::{Grant, Rights};

use super::railway::Railway;
use super::source::MOST_SKEW_MS;
use crate::bus::SHOWS_ALL;
use crate::members::for_seeds;

/// In a world with rights, the last member is on a host that may never publish the topics whose names end so.
const GUARDED: &str = ".t0";
const GUARDED_STATE: &str = "s.t0";

/// A railway whose source makes its own trains.
struct World {
    railway: Railway,
    /// There are so many names of each kind.
    names: u8,
    skew_ms: u64,
    /// No train begins before then.
    quiet_until: u64,
    /// Each member has a host of its own, and desks have a list of who may publish what.
    has_rights: bool,
    /// That list keeps member 1 from the guarded topics too.
    bars_second: bool,
    /// The first reader changes a subscription in about one of so many hundredths of a second.
    churn: Option<u16>,
    /// A desk that is cut off may still hear, or still be heard.
    has_one_way_cuts: bool,
    /// The list's rule has only addresses, so a member that is refused looks no different from a feed that is.
    lists_no_names: bool,
}

impl World {
    fn new(seed: u64, has_state: bool) -> Self {
        let count = 2 + usize::from(seed.is_multiple_of(3));
        let mut railway =
            if has_state { Railway::with_members(seed, count) } else { Railway::without_state(seed, count) };
        let dice = &mut railway.bus.dice;
        let (names, skew_ms) = (dice.choice([2, 5, 10]).unwrap(), dice.choice([0, 10, MOST_SKEW_MS]).unwrap());
        railway.members.iter_mut().flatten().for_each(|it| it.lag_ms = dice.u64(..=skew_ms));
        railway.bus.jitter_ms = dice.u64(..3);
        Self {
            railway,
            names,
            skew_ms,
            quiet_until: 0,
            has_rights: false,
            bars_second: false,
            churn: None,
            has_one_way_cuts: false,
            lists_no_names: false,
        }
    }

    fn tell(&self, what: std::fmt::Arguments<'_>) {
        SHOWS_ALL.then(|| println!("{} fault: {what}", self.railway.bus.ms));
    }

    fn run(&mut self, millis: u64) {
        for _ in 0..millis.div_ceil(10) {
            let Railway { bus, source, has_state, .. } = &mut self.railway;
            let first = source.log.len();
            if bus.dice.u8(..25) == 0 && bus.ms >= self.quiet_until {
                let name =
                    format!("{}.t{}", if *has_state && bus.dice.bool() { 's' } else { 'm' }, bus.dice.u8(..self.names));
                if source.running(&name).is_none() {
                    source.begin(bus.ms, &name);
                }
            }
            for train in 0..source.trains.len() {
                if source.trains[train].end.is_none() && bus.dice.u8(..[2, 10, 100][train % 3]) == 0 {
                    source.make(bus.ms, train);
                }
                if source.trains[train].end.is_none() && bus.dice.u16(..[20, 100, 200, 800][train % 4]) == 0 {
                    source.end(bus.ms, train);
                }
            }
            for (place, (ms, train, step)) in source.log.iter().enumerate().skip(first).filter(|_| *SHOWS_ALL) {
                println!("{ms} source {} {} {train} {step:?}", place + 1 - source.first(), source.trains[*train].name);
            }
            if self.churn.is_some_and(|odds| self.railway.bus.dice.u16(..odds) == 0) {
                self.change_subscriptions();
            }
            if self.bars_second && self.railway.members[0].is_none() {
                self.railway.viewers.iter_mut().for_each(|it| it.refuses = Some(GUARDED_STATE));
            }
            self.railway.run(10);
        }
    }

    /// Makes a few calls in a row. Most faults of subscriptions need two or three that are close together.
    fn change_subscriptions(&mut self) {
        let Railway { bus, source, readers, .. } = &mut self.railway;
        for _ in 0..if bus.nodes[readers[0].node].is_paused { 0 } else { bus.dice.u8(1..4) } {
            let (reader, held) = (&mut readers[0], bus.dice.usize(..4));
            let prefix = bus.dice.choice(["", "m.", "m.", "m.t0", "m.t0", "m.t1", "s.t1"]).unwrap();
            let rewind_ms = bus.dice.choice([0, 0, 0, 100, 1000, 5000]).unwrap();
            let max_age = (prefix.starts_with('m') && rewind_ms == 0 && bus.dice.u8(..3) == 0).then_some(400);
            match reader.other_subscriptions().get(held) {
                Some(&id) => reader.end_subscription(bus, source, id),
                None if reader.is_subscribed() && bus.dice.bool() => reader.unsubscribe(bus, source),
                None => _ = reader.add_subscription(bus, source, prefix, (rewind_ms, max_age)),
            }
        }
    }

    fn start(&mut self, index: usize) {
        let dice = &mut self.railway.bus.dice;
        let (back, is_complete) = (dice.choice([0, 0, 30, 600]).unwrap(), dice.bool());
        self.start_from(index, back, is_complete);
    }

    fn start_from(&mut self, index: usize, back: usize, is_complete: bool) {
        let (lag_ms, step_ms) = (self.railway.bus.dice.u64(..=self.skew_ms), self.railway.bus.dice.u64(..2));
        let member = self.railway.start_loading(index, back, is_complete);
        (member.lag_ms, member.step_ms) = (lag_ms, step_ms);
        member.garbles = (self.has_rights && index == 2).then_some(GUARDED);
        let node = member.node;
        self.railway.bus.nodes[node].host = if self.has_rights { index as u8 } else { 0 };
        self.tell(format_args!("{index} starts as node {node}, {back} back, {lag_ms} ms late, {step_ms} ms a step"));
    }

    fn fail(&mut self, index: usize, faults: &[&str]) {
        let fault = *self.railway.bus.dice.choice(faults).unwrap();
        self.tell(format_args!("{index} {fault}"));
        let (node, railway) = (self.railway.member(index).node, &mut self.railway);
        let (now, has_state, unread) = (railway.bus.now(), railway.has_state, railway.source.log.len());
        match fault {
            "dies" => railway.kill(index),
            "closes" => railway.close(index),
            "hangs" => {
                (railway.member(index).is_hung, railway.member(index).step_ms) = (true, railway.bus.dice.u64(..2))
            }
            "is paused" => railway.pause(index),
            "is cut off" => railway.cut(index),
            "is deaf" => railway.bus.nodes[node].is_deaf = true,
            "is mute" => railway.bus.nodes[node].is_mute = true,
            "has a twin" => {
                let elder = railway.members[index].take().unwrap();
                self.start(index);
                self.run(300);
                self.railway.bus.kill(elder.node);
            }
            "jumps" if !has_state && railway.members[index].as_ref().unwrap().is_in_run(&railway.source) => {
                railway.member(index).place = unread
            }
            _ => {
                railway.member(index).is_hung = true;
                _ = railway.bus.feed(node).publisher.note_source_gone(now);
            }
        }
    }

    fn mend(&mut self, index: usize) {
        if self.railway.members[index].as_ref().is_some_and(|it| !it.is_in_run(&self.railway.source)) {
            self.railway.close(index);
        }
        if self.railway.members[index].is_none() {
            return self.start(index);
        }
        self.tell(format_args!("{index} is healed"));
        self.railway.heal(index);
    }

    /// The members of the last run finish it and close, or die, or are left to read it to its end.
    fn begin_numbers_again(&mut self) {
        let ending = self.railway.bus.dice.choice(["close", "die", "stay"]).unwrap();
        self.tell(format_args!("the source begins again, and its members {ending}"));
        match ending {
            "stay" => self.railway.source.raise_run(self.railway.bus.ms, self.railway.bus.dice.u64(1..3)),
            _ => self.railway.begin_next_run(ending == "close"),
        }
        self.run(10);
        self.mend(0);
    }

    fn pass_some_time(&mut self) {
        let millis = self.railway.bus.dice.choice([10, 100, 700, 1500, 3000, 5000]).unwrap();
        self.run(millis);
    }

    fn trouble_the_desks(&mut self) {
        let choice = self.railway.bus.dice.u8(..16);
        self.tell(format_args!("the desks have trouble {choice}"));
        let (desks, Railway { bus, source, readers, viewers, .. }) = (self.railway.desks(), &mut self.railway);
        let (until, reader) = (bus.ms + bus.dice.u64(..3000), &mut readers[0]);
        let rewind_ms = bus.dice.choice([0, 100, 1000, 5000]).unwrap();
        match choice {
            _ if bus.nodes[reader.node].is_paused => {}
            0 | 1 | 10 if self.has_one_way_cuts => {
                let is_mute = bus.dice.u8(..3) > 0;
                desks.into_iter().for_each(|it| if is_mute { bus.mute_host(it) } else { bus.nodes[it].is_deaf = true });
            }
            0 | 1 => desks.into_iter().for_each(|node| bus.nodes[node].is_cut = true),
            2 => {
                (reader.away_until, reader.pace) = (until, bus.dice.choice([1, usize::MAX]).unwrap());
                viewers.iter_mut().take(1).for_each(|it| it.slow = (until, bus.dice.choice([10, 2500]).unwrap()));
            }
            3 | 4 if reader.is_subscribed() => reader.unsubscribe(bus, source),
            3..=5 => reader.subscribe(bus, source, rewind_ms, None),
            6 => reader.subscribe(bus, source, 0, Some(400)),
            7 | 8 => {
                let prefix = bus.dice.choice(["", "m.", "m.t0", "m.t1", "s.", "s.t1"]).unwrap();
                let max_age = (prefix.starts_with('m') && rewind_ms == 0).then_some(400);
                reader.add_subscription(bus, source, prefix, (rewind_ms, max_age));
            }
            9 => bus
                .dice
                .choice(reader.other_subscriptions())
                .into_iter()
                .for_each(|id| reader.end_subscription(bus, source, id)),
            10 => desks.into_iter().for_each(|node| bus.nodes[node].is_paused = true),
            11 => viewers.iter_mut().for_each(|it| it.watch_again(bus, rewind_ms.checked_sub(100).map(|it| it / 2))),
            // All its subscriptions end, and one begins at once, perhaps while it is cut off.
            12 | 13 => {
                bus.nodes[reader.node].is_cut |= choice == 13;
                reader.unsubscribe(bus, source);
                reader.other_subscriptions().into_iter().for_each(|id| reader.end_subscription(bus, source, id));
                let prefix = bus.dice.choice(["m.", "m.t0", "m.t1"]).unwrap();
                reader.add_subscription(bus, source, prefix, (0, None));
            }
            _ if readers.len() < 2 => {
                self.railway.open_desks();
                self.list_rights(desks.len(), false);
            }
            _ => {}
        }
    }

    /// Gives the desks from this one on their list. Member 2 is kept from the guarded topics, and member 1 may be too.
    fn list_rights(&mut self, first_desk: usize, bars_second: bool) {
        if !self.has_rights {
            return;
        }
        self.tell(format_args!("the list bars member 1: {bars_second}"));
        let hosts = (0..if bars_second { 1 } else { 2 }).map(|host| Ipv4Addr::new(192, 0, 2, 1 + host).into());
        let (mut rights, now) = (Rights::default(), self.railway.bus.now());
        let names = (!self.lists_no_names).then(|| vec!["feed".into()]);
        rights.add(&format!("*{GUARDED}"), Grant { names, addresses: Some(hosts.collect()) }).unwrap();
        let (rights, mut desks) = (Arc::new(rights), self.railway.desks());
        for viewer in &mut self.railway.viewers {
            let mut met = self.railway.bus.desk(viewer.node).subscriber.state_sources();
            let has_first = met.any(|it| it.source().publisher == "feed/0" && it.is_current() && !it.is_closed());
            viewer.may_remove = viewer.may_remove.or((bars_second && !has_first).then_some(GUARDED_STATE));
        }
        self.bars_second = bars_second;
        self.railway.viewers.iter_mut().filter(|_| !bars_second).for_each(|it| it.refuses = None);
        desks.sort_unstable();
        desks[first_desk..].iter().for_each(|&it| self.railway.bus.desk(it).subscriber.set_rights(now, rights.clone()));
    }
}

/// The faults that leave every other member as it was.
const PLAIN_FAULTS: [&str; 5] = ["dies", "closes", "hangs", "is paused", "is cut off"];
const OTHER_FAULTS: [&str; 5] = ["is deaf", "is mute", "has a twin", "jumps", "loses its source"];

fn fail_one_member_at_a_time(seed: u64) {
    let mut world = World::new(seed, true);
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
        world.fail(index, &PLAIN_FAULTS);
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

#[test]
fn trains_come_and_go_with_no_loss_or_warning_while_one_member_at_a_time_fails() {
    for_seeds(0..200, fail_one_member_at_a_time);
}

fn fail_anything(seed: u64, churn: Option<u16>, has_one_way_cuts: bool) {
    fail_members_from(0, World { churn, has_one_way_cuts, ..World::new(seed, seed.is_multiple_of(2)) }, seed);
}

/// Member 0 stays well, so a long lease excuses no old value, and a refused member no missing topic.
fn fail_all_but_one_member(seed: u64) {
    let mut world = World::new(seed, !seed.is_multiple_of(4));
    world.lists_no_names = world.railway.bus.dice.bool();
    for index in 0..world.railway.members.iter().flatten().count() {
        world.railway.has_long_lease[index] = world.railway.bus.dice.u8(..4) > 0;
        world.railway.kill(index);
        world.start(index);
        world.run(300);
    }
    fail_members_from(1, world, seed);
}

fn fail_members_from(first: usize, mut world: World, seed: u64) {
    let count = world.railway.members.iter().flatten().count();
    world.has_rights = count == 3 && world.railway.bus.dice.bool();
    if world.has_rights {
        world.list_rights(0, false);
        for index in 1..count {
            world.railway.kill(index);
            world.start(index);
        }
    }
    world.railway.bus.loss = world.railway.bus.dice.choice([0.0, 0.02]).unwrap();
    world.run(1000);
    for _ in 0..14 {
        let (index, choice) = (world.railway.bus.dice.usize(first..count), world.railway.bus.dice.u8(..13));
        let is_away = |node: &usize| {
            let node = &world.railway.bus.nodes[*node];
            node.is_cut || node.is_paused || node.is_mute || node.is_deaf
        };
        let were_away = Vec::from_iter(world.railway.desks().into_iter().filter(is_away));
        match choice {
            0..4 => world.trouble_the_desks(),
            4 if world.railway.bus.dice.bool() => world.begin_numbers_again(),
            4..7 if world.railway.members[index].is_some() => world.fail(index, &PLAIN_FAULTS),
            7 if world.railway.members[index].is_some() => world.fail(index, &OTHER_FAULTS),
            8 if world.has_rights => world.list_rights(0, index > first),
            9 => {
                let back = world.railway.bus.dice.usize(..=world.railway.source.log.len());
                world.railway.kill(index);
                world.start_from(index, back, true);
            }
            _ => world.mend(index),
        }
        world.pass_some_time();
        if world.railway.bus.dice.u8(..3) > 0 {
            were_away.into_iter().for_each(|node| world.railway.bus.heal(node));
        }
    }
    (0..world.railway.bus.nodes.len()).for_each(|node| world.railway.bus.heal(node));
    (0..count).for_each(|index| world.mend(index));
    world.list_rights(0, false);
    (world.railway.bus.loss, world.churn) = (0.0, None);
    world.run(4000);
    // Only a member that was stopped for most of the world still has a backlog. It is no spare until that is published.
    while world.railway.members.iter().flatten().any(|it| it.step_ms > 0) {
        world.run(10);
    }
    world.tell(format_args!("{} dies", seed as usize % count));
    world.railway.kill(seed as usize % count);
    world.run(1000);
    world.railway.run(500);
    world.railway.assert_all_is_well();
}

/// Half of the worlds have no state, so that their members can miss part of the source.
#[test]
fn whatever_fails_no_train_is_shown_wrongly_and_no_message_is_repeated_or_lost_unsaid() {
    for_seeds(0..900, |seed| fail_anything(seed, None, false));
}

#[test]
fn the_same_holds_while_subscriptions_keep_changing() {
    for_seeds(0..200, |seed| fail_anything(seed, Some([10, 30, 100, 300, 300][seed as usize % 5]), false));
}

#[test]
fn the_same_holds_for_desks_that_are_cut_off_in_one_direction() {
    for_seeds(0..200, |seed| fail_anything(seed, [None, None, Some(30), None, Some(300)][seed as usize % 5], true));
}

#[test]
fn the_same_holds_with_long_leases_and_rules_by_address_while_one_member_stays_well() {
    for_seeds(0..200, fail_all_but_one_member);
}

/// In this world a paused watcher removed a topic ahead of its changes.
#[test]
fn a_watcher_that_wakes_from_a_pause_removes_no_topic_ahead_of_its_changes() {
    fail_all_but_one_member(12_000_269);
}

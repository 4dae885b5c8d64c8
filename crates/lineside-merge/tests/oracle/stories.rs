//! Scenarios that broke the merge which placed messages by their timing. Every rule is judged, besides each story's own.
//!
//! Each story has two members, and a source that gives `m.a` and `m.b` a message in every tick. It is run with several
//! seeds, which vary the members' lags and the network's delays.

use std::ops::Range;

use lineside_merge::{Cause, Position};
use lineside_oracle::{About, Entitlement, Item, Tick, Verdict};

use crate::desk::Desk;
use crate::source::{MESSAGE, config};
use crate::world::{Health, World};

const SEEDS: Range<u64> = 0..40;

/// Stories that cut a desk off or kill every member have done so by this time.
const CALM_FROM: Tick = 150;

const LOSES_NOTHING: Entitlement = Entitlement { loses_nothing: true, current_from: CALM_FROM };
const MAY_LOSE: Entitlement = Entitlement { loses_nothing: false, current_from: CALM_FROM };
const ALWAYS_CURRENT: Entitlement = Entitlement { loses_nothing: true, current_from: 0 };

fn tell(entitlement: Entitlement, story: impl Fn(&mut World) -> Verdict) {
    for seed in SEEDS {
        let mut world = World::new(seed, 2);
        world.rates[..2].fill(1.0);
        world.desks.push(Desk::new(config(), entitlement));
        (0..2).for_each(|host| world.open(host, 0));
        let verdict = world.run_for(20).and_then(|()| story(&mut world)).and_then(|()| world.finish());
        verdict.unwrap_or_else(|breach| panic!("seed {seed}, tick {}: {breach:?}", world.now));
    }
}

/// Asserts that every message of `m.a` in this range was delivered, and that there were some.
fn assert_delivered(world: &World, after: Position, through: Position) {
    let delivered = world.desks[0].history.iter().filter_map(|item| match *item {
        Item::Delivered { name: 0, position, .. } => Some(position).filter(|&it| after < it && it <= through),
        _ => None,
    });
    let owed = Vec::from_iter(world.source.between(0, after, through));
    assert!(!owed.is_empty());
    assert_eq!(Vec::from_iter(delivered), owed);
}

/// The `after` of each open notice for `m.a` with this cause.
fn open_notices(world: &World, cause: Cause) -> Vec<Position> {
    let after = |item: &Item| match *item {
        Item::OpenLoss { about: About::Topic(0), after, cause: given } if given == cause => Some(after),
        _ => None,
    };
    world.desks[0].history.iter().filter_map(after).collect()
}

/// The members on these hosts miss the source for so long. Returns the range that each of them missed.
fn miss(world: &mut World, hosts: Range<usize>, ticks: Tick) -> Result<(Position, Position), lineside_oracle::Breach> {
    let lag = world.hosts[0].lag;
    hosts.clone().for_each(|host| (world.hosts[host].lag, world.hosts[host].health) = (lag, Health::Missing(10)));
    let after = world.source.top_at(world.now - lag - 1);
    world.run_for(ticks)?;
    hosts.for_each(|host| world.hosts[host].health = Health::Sound);
    Ok((after, world.source.top_at(world.now - lag - 1)))
}

/// A member starts while the desk is cut off, and the desk renews its subscription while it is behind.
#[test]
fn renewal_during_a_backlog_names_what_it_skips() {
    tell(LOSES_NOTHING, |world| {
        world.crash(1);
        let id = world.desks[0].subscribe(world.now, "m.a", 0, None);
        world.run_for(10)?;
        let cut_at = world.source.top();
        world.cut(0, 18);
        world.run_for(9)?;
        world.open(1, 0);
        world.run_for(9)?;
        world.desks[0].unsubscribe(&world.source, world.now, id)?;
        world.desks[0].subscribe(world.now, "m.a", 0, None);
        let renewed_at = world.source.top();
        world.run_for(20)?;
        assert!(matches!(open_notices(world, Cause::Unsubscribed)[..], [after] if after <= cut_at));
        assert_delivered(world, renewed_at, world.source.top_at(world.now - 6));
        Ok(())
    });
}

#[test]
fn rewind_into_one_members_gap_gets_the_others_messages() {
    tell(ALWAYS_CURRENT, |world| {
        let (_, through) = miss(world, 0..1, 8)?;
        world.run_for(4)?;
        let since = world.source.top_at(world.now - 11);
        world.desks[0].subscribe(world.now, "m.a", 10, None);
        world.run_for(20)?;
        assert_delivered(world, since, through);
        Ok(())
    });
}

#[test]
fn subscription_during_a_cut_and_one_members_gap_gets_everything() {
    tell(LOSES_NOTHING, |world| {
        world.cut(0, 16);
        miss(world, 0..1, 5)?;
        let since = world.source.top();
        world.desks[0].subscribe(world.now, "m.a", 0, None);
        let (_, through) = miss(world, 0..1, 8)?;
        world.run_for(20)?;
        assert_delivered(world, since, through);
        Ok(())
    });
}

/// Both members miss numbers during a cut, before and after the desk renews its subscription.
#[test]
fn renewal_hides_no_numbers_that_every_member_missed() {
    tell(MAY_LOSE, |world| {
        let id = world.desks[0].subscribe(world.now, "m.a", 0, None);
        world.run_for(10)?;
        world.cut(0, 22);
        world.run_for(4)?;
        let (first_gap, _) = miss(world, 0..2, 3)?;
        world.run_for(4)?;
        world.desks[0].unsubscribe(&world.source, world.now, id)?;
        world.desks[0].subscribe(world.now, "m.a", 0, None);
        world.run_for(5)?;
        let (after, through) = miss(world, 0..2, 3)?;
        world.run_for(30)?;
        assert!(matches!(open_notices(world, Cause::Unsubscribed)[..], [after] if after <= first_gap));
        let notice = Item::Loss { about: About::Topic(0), after, through, cause: Cause::NoMember };
        assert!(world.desks[0].history.contains(&notice));
        Ok(())
    });
}

/// The only member that has the desk's backlog dies during the cut. The application reads one item in a tick.
#[test]
fn topic_is_not_current_before_its_too_old_notice_is_read() {
    tell(MAY_LOSE, |world| {
        world.crash(1);
        world.desks[0].subscribe(world.now, "m.", 0, Some(4));
        world.run_for(10)?;
        world.cut(0, 16);
        world.run_for(10)?;
        world.crash(0);
        world.open(1, 0);
        world.run_for(6)?;
        world.desks[0].pace = 1;
        let is_too_old = |item: &Item| matches!(item, Item::Loss { about: About::Topic(1), cause: Cause::TooOld, .. });
        while !world.desks[0].history.iter().any(is_too_old) {
            assert!(!world.desks[0].view(world.now - 1, 1).is_current && world.now < CALM_FROM);
            world.step()?;
        }
        world.desks[0].pace = usize::MAX;
        Ok(())
    });
}

/// Nothing fails, and one member is a tick after the other.
#[test]
fn renewals_with_no_fault_bring_no_notice_and_skip_nothing() {
    tell(ALWAYS_CURRENT, |world| {
        (world.hosts[0].lag, world.hosts[1].lag) = (0, 1);
        let mut id = world.desks[0].subscribe(world.now, "m.a", 0, None);
        for _ in 0..120 {
            let since = world.source.top();
            world.run_for(4)?;
            assert_delivered(world, since, world.source.top_at(world.now - 3));
            world.desks[0].unsubscribe(&world.source, world.now, id)?;
            id = world.desks[0].subscribe(world.now, "m.a", 0, None);
        }
        assert!(!world.desks[0].history.iter().any(|it| matches!(it, Item::Loss { .. } | Item::OpenLoss { .. })));
        Ok(())
    });
}

/// One member restarts while the desk is cut off, and the desk drops `m.a` while it is behind on both topics.
#[test]
fn dropping_a_topic_that_is_behind_gives_one_open_notice_and_no_loss() {
    tell(LOSES_NOTHING, |world| {
        let id = world.desks[0].subscribe(world.now, "m.a", 0, None);
        world.desks[0].subscribe(world.now, "m.b", 0, None);
        world.run_for(10)?;
        let cut_at = world.source.top();
        world.cut(0, 18);
        world.crash(1);
        world.run_for(12)?;
        world.open(1, 0);
        world.run_for(6)?;
        world.desks[0].unsubscribe(&world.source, world.now, id)?;
        world.run_for(40)?;
        assert!(matches!(open_notices(world, Cause::Unsubscribed)[..], [after] if after <= cut_at));
        Ok(())
    });
}

/// Both members crash. One goes on from the present, and the other replays a topic that began and ended meanwhile.
#[test]
fn replay_of_a_topic_that_has_ended_is_delivered() {
    tell(LOSES_NOTHING, |world| {
        world.rates[0] = 0.0;
        world.desks[0].subscribe(world.now, "m.", 0, None);
        world.run_for(10)?;
        (0..2).for_each(|host| world.crash(host));
        let crashed_at = world.source.top();
        for body in [MESSAGE, MESSAGE, MESSAGE, None] {
            world.add(Some((0, body)));
            world.run_for(3)?;
        }
        world.open(0, 0);
        world.run_for(2)?;
        world.open(1, 30);
        world.run_for(20)?;
        assert_delivered(world, crashed_at, world.source.top());
        Ok(())
    });
}

//! Trains that one member has done with, and a desk has yet to.

use lineside_seeds::KnownBug;

use super::cases::{SEEDS, STATE, tell_with_seed};

#[test]
fn a_watcher_that_starts_long_after_does_not_show_a_topic_that_one_member_has_retired_and_another_keeps() {
    let bug = KnownBug::new("A late watcher shows a topic as live that one member has retired and another still has");
    bug.breaks("an old picture is live", 4).in_seeds(SEEDS, |seed| {
        tell_with_seed(seed, 2, |it| {
            it.advance(3);
            it.end(STATE);
            it.member(1).place += 1;
            it.run(8000);
            it.open_desks();
        });
    });
}

#[test]
fn a_backlog_that_retires_a_name_and_uses_it_again_brings_the_retirement() {
    let cases = [(true, 2, 700), (true, 0, 5000), (false, 2, 700), (false, 0, 700), (false, 2, 5000)];
    let bug = KnownBug::new("A backlog that retires a name and uses it again brings no `Retired`");
    bug.breaks("no retirement came", 1).in_cases(cases, |(is_hung, more, wait)| {
        let mut it = super::railway::Railway::with_members(1, 1);
        it.advance(5);
        if is_hung {
            it.member(0).is_hung = true
        } else {
            it.kill(0)
        }
        let place = it.source.log.len();
        it.advance(more);
        it.arrive();
        it.advance(3);
        it.run(wait);
        it.readers[0].away_until = it.bus.ms + 1501;
        if is_hung {
            it.heal(0)
        } else {
            _ = it.start(0, it.source.log.len() - place)
        }
        it.run(1500);
        let now = it.bus.now();
        let mut events = it.bus.desk(it.readers[0].node).subscriber.events(now);
        let has_retired = events.any(|it| matches!(it, lineside_proto::Event::Retired(_)));
        it.run(4000);
        it.assert_all_is_well();
        assert!(has_retired, "no retirement came");
    });
}

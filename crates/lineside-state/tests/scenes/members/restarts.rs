//! A feed's state after all its members have restarted.

use lineside_seeds::KnownBug;

use super::changeovers::{assert_shown, put, start_desk, start_in_run, start_member};
use crate::rights::allow;

#[test]
fn numbers_may_begin_again_after_a_close_that_the_desk_was_cut_off_for() {
    let cases = [(10, 700, "new"), (600, 100, "new"), (2200, 100, "new"), (2200, 100, "old"), (2200, 6000, "new")];
    for (pause_ms, cut_ms, value) in cases {
        let (mut bus, desk, watch) = start_desk();
        let names = ["feed/a", "feed/b"];
        let elders = names.map(|name| start_member(&mut bus, name, 100, "old"));
        bus.run(4000);
        bus.nodes[desk].is_cut = true;
        elders.into_iter().for_each(|it| bus.close(it));
        bus.run(pause_ms);
        let members = names.map(|name| start_in_run(&mut bus, name, (2, 1), value));
        bus.run(cut_ms);
        assert!(elders.iter().all(|&it| bus.nodes[it].feed.is_none()), "they no longer linger");
        bus.heal(desk);
        for _ in 0..100 {
            let now = bus.now();
            members.iter().for_each(|&it| bus.feed(it).publisher.note_alive(now));
            bus.run(20);
        }
        assert_eq!(bus.get(desk, "s.x", "k"), Some((value.into(), true)), "the old picture stays");
        members.into_iter().for_each(|it| put(&mut bus, it, "s.x", 2, "next"));
        bus.run(50);
        assert_eq!(bus.get(desk, "s.x", "k"), Some(("next".into(), true)), "the old picture stays after a change");
        assert!(bus.status(desk, watch).is_complete);
    }
}

#[test]
fn a_quiet_feed_does_not_go_back_after_a_crash() {
    for is_cut in [false, true] {
        let (mut bus, desk, _) = start_desk();
        bus.start_feed("bystander");
        let elder = start_member(&mut bus, "feed/a", 100, "latest");
        bus.run(4000);
        bus.kill(elder);
        bus.nodes[desk].is_cut = is_cut;
        bus.run(1500);
        bus.heal(desk);
        let member = start_member(&mut bus, "feed/a", 1, "earlier");
        for _ in 0..100 {
            let now = bus.now();
            bus.feed(member).publisher.note_alive(now);
            bus.run(20);
        }
        assert_shown(&bus, desk, "s.x", "latest", false);
    }
}

#[test]
fn a_member_that_restarts_with_fewer_rights_keeps_up_the_topic_that_it_may_publish() {
    let bug = KnownBug::new("A member that restarts with fewer rights leaves even its allowed topic stale");
    bug.breaks("it stays stale", 1).in_script(|| {
        let (mut bus, desk, _) = start_desk();
        allow(&mut bus, desk, "s.y", &[0]);
        let elder = start_member(&mut bus, "feed/a", 1, "old");
        bus.run(1000);
        bus.kill(elder);
        let member = start_member(&mut bus, "feed/a", 2, "new");
        bus.nodes[member].host = 7;
        bus.run(5000);
        assert_shown(&bus, desk, "s.y", "old", false);
        assert_eq!(bus.get(desk, "s.x", "k"), Some(("new".into(), true)), "it stays stale");
    });
}

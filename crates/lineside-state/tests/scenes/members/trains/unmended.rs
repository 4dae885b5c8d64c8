//! Stories of the open bugs in `journal/bugs/worlds-of-trains-that-still-fail.md`.

use lineside_seeds::KnownBug;

use super::cases::{MESSAGES, SEEDS, tell_with_seed};
use super::railway::Railway;

#[test]
fn an_earlier_train_in_the_backlog_of_a_desks_first_member_does_not_end_the_running_one() {
    let bug = KnownBug::new("The end of an earlier topic in a member's backlog retires the running topic of that name");
    bug.breaks("a running train is retired", 4).in_seeds(SEEDS, |seed| {
        tell_with_seed(seed, 0, |it| {
            it.make(MESSAGES, 160);
            it.make("m.other", 200);
            it.end(MESSAGES);
            it.make(MESSAGES, 265);
            it.run(1000);
            it.start(0, usize::MAX).step_ms = 1;
            it.start(1, 0);
            for _ in 0..100 {
                it.make(MESSAGES, 1);
                it.run(10);
            }
        });
    });
}

#[test]
fn a_desk_that_never_heard_a_cut_off_spare_is_warned_though_the_feed_never_starts_again() {
    let bug =
        KnownBug::new("A desk that never heard a cut-off member gets no notice of what only that member published");
    bug.breaks("no notice came", 1).in_script(|| {
        let mut it = Railway::with_members(0, 2);
        it.cut(0);
        it.run(3000);
        it.open_desks();
        it.run(1000);
        it.advance(2);
        it.take_troubles();
        it.close(1);
        it.advance(2);
        it.run(8000);
        assert!(it.readers[1].troubles.iter().any(|it| it.starts_with("m.1A01 3..None")), "no notice came");
    });
}

#[test]
fn a_rewind_names_no_number_from_before_its_member_started() {
    let bug = KnownBug::new("A rewind's notice names numbers from before the member started");
    bug.breaks("a notice names what was never published", 1).in_script(|| {
        let mut it = Railway::with_members(0, 0);
        it.unsubscribe();
        it.make(MESSAGES, 100);
        it.start(0, 0);
        it.run(1000);
        it.advance(5);
        it.subscribe(0);
        it.run(100);
        it.advance(1);
        it.subscribe(1000);
        it.run(500);
        let notice = it.take_troubles().into_iter().find(|it| it.contains("Overtaken")).unwrap();
        assert!(notice.starts_with("m.1A01 101.."), "a notice names what was never published: {notice}");
    });
}

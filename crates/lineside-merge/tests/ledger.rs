//! A member's ledger: what it refuses, and what it states.

use std::time::Duration;

use lineside_merge::{Kind, Ledger, LedgerError, Located, MAX_SPANS, Position};

fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

fn ledger() -> Ledger {
    Ledger::new(7, ms(10_000)).unwrap()
}

fn spans(ledger: &Ledger) -> Vec<(u64, u64)> {
    ledger.pledge(ms(0)).spans.iter().map(|span| (span.after, span.through)).collect()
}

#[test]
fn numbers_must_rise_across_all_topics() {
    let mut ledger = ledger();
    let [a, b] = ["a", "b"].map(|name| ledger.declare(name, Kind::Messages));
    ledger.publish(a, 5).unwrap();
    let before = ledger.pledge(ms(0));
    for number in [1, 4, 5] {
        assert_eq!(ledger.publish(b, number), Err(LedgerError::NotRising { number, through: 5 }));
    }
    assert_eq!(ledger.skip_to(4), Err(LedgerError::NotRising { number: 4, through: 5 }));
    assert_eq!(ledger.resume_after(4), Err(LedgerError::NotRising { number: 4, through: 5 }));
    assert_eq!(ledger.pledge(ms(0)), before);
}

#[test]
fn reserved_runs_and_numbers_are_refused() {
    assert_eq!(Ledger::new(0, ms(1)).unwrap_err(), LedgerError::ZeroRun);
    let mut ledger = ledger();
    let a = ledger.declare("a", Kind::Messages);
    for number in [0, Position::END] {
        assert_eq!(ledger.publish(a, number), Err(LedgerError::OutOfRange(number)));
    }
    assert_eq!(ledger.skip_to(Position::END), Err(LedgerError::OutOfRange(Position::END)));
    assert_eq!(spans(&ledger), []);
}

#[test]
fn a_jump_begins_a_span_and_a_skip_does_not() {
    let mut ledger = ledger();
    let a = ledger.declare("a", Kind::Messages);
    assert_eq!(ledger.publish(a, 10), Ok(9));
    ledger.skip_to(19).unwrap();
    assert_eq!(ledger.publish(a, 20), Ok(10));
    ledger.resume_after(25).unwrap();
    assert_eq!(ledger.publish(a, 30), Ok(29));
    assert_eq!(spans(&ledger), [(9, 20), (29, 30)]);
}

#[test]
fn a_first_skip_claims_nothing_below_it() {
    let mut ledger = ledger();
    ledger.skip_to(100).unwrap();
    assert_eq!(spans(&ledger), [(100, 100)]);
}

#[test]
fn only_the_latest_spans_are_kept() {
    let mut ledger = ledger();
    let a = ledger.declare("a", Kind::Messages);
    (1..=20).for_each(|step| _ = ledger.publish(a, step * 2).unwrap());
    assert_eq!((spans(&ledger).len(), spans(&ledger)[0]), (MAX_SPANS, (25, 26)));
    assert!(ledger.pledge(ms(0)).is_well_formed());
}

#[test]
fn a_member_with_state_cannot_jump() {
    for has_state_topic in [true, false] {
        let mut ledger = ledger();
        let a = ledger.declare("a", if has_state_topic { Kind::State } else { Kind::Messages });
        if !has_state_topic {
            ledger.complete_state();
        }
        ledger.publish(a, 5).unwrap();
        assert_eq!(ledger.publish(a, 8), Err(LedgerError::JumpWithState { first: 6, last: 7 }));
        ledger.skip_to(7).unwrap();
        assert_eq!(ledger.publish(a, 8), Ok(5));
    }
}

#[test]
fn a_name_that_is_used_again_links_past_its_retirement() {
    let mut ledger = ledger();
    let a = ledger.declare("a", Kind::Messages);
    ledger.publish(a, 1).unwrap();
    ledger.skip_to(4).unwrap();
    assert_eq!(ledger.declare("a", Kind::Messages), a);
    assert_eq!(ledger.publish(a, 5), Ok(1));
    ledger.forget("a", Kind::Messages);
    ledger.skip_to(8).unwrap();
    let again = ledger.declare("a", Kind::Messages);
    assert_eq!((ledger.floor(again), ledger.publish(again, 9)), (5, Ok(5)));
}

#[test]
fn nothing_follows_a_finish_or_a_close() {
    let (mut finished, mut closed) = (ledger(), ledger());
    finished.finish().unwrap();
    closed.close();
    assert_eq!([&finished, &closed].map(|it| it.pledge(ms(0)).through()), [Some(Position::END), None]);
    for mut ledger in [finished, closed] {
        let a = ledger.declare("a", Kind::Messages);
        assert_eq!(ledger.publish(a, 1), Err(LedgerError::Ended));
        assert_eq!(ledger.finish(), Err(LedgerError::Ended));
    }
}

#[test]
fn a_lease_needs_a_position_and_a_source() {
    let mut ledger = ledger();
    ledger.alive(ms(1), ms(500));
    assert_eq!(ledger.pledge(ms(2)).lease, None);
    ledger.resume_after(0).unwrap();
    ledger.alive(ms(3), ms(500));
    assert_eq!(ledger.pledge(ms(4)).lease.map(|lease| lease.until), Some(ms(503)));
    ledger.source_gone();
    assert_eq!(ledger.pledge(ms(5)).lease, None);
}

#[test]
fn a_member_was_not_level_late_in_a_pause() {
    let mut ledger = ledger();
    ledger.resume_after(3).unwrap();
    ledger.alive(ms(100), ms(500));
    ledger.note_time(ms(100));
    ledger.skip_to(90).unwrap();
    ledger.note_time(ms(5000));
    let located = |was_level| Some(Located { through: 3, was_level });
    assert_eq!([99, 599, 600].map(|at| ledger.locate(ms(at))), [None, located(true), located(false)]);
}

#[test]
fn the_history_reaches_back_one_window() {
    let mut ledger = ledger();
    for number in 1..=3000 {
        ledger.skip_to(number).unwrap();
        ledger.note_time(ms(number * 10));
    }
    assert_eq!([19_999, 20_000].map(|at| ledger.locate(ms(at)).map(|it| it.through)), [None, Some(2000)]);
}

#[test]
fn a_pledge_for_before_a_second_jump_claims_nothing_of_the_first() {
    let mut ledger = Ledger::new(1, ms(10_000)).unwrap();
    let topic = ledger.declare("a", Kind::Messages);
    ledger.publish(topic, 1).unwrap();
    ledger.note_time(ms(10));
    ledger.resume_after(11).unwrap();
    ledger.note_time(ms(20));
    ledger.publish(topic, 22).unwrap();
    ledger.note_time(ms(30));
    let spans = ledger.pledge_before(ms(40), ms(25)).spans;
    assert_eq!(Vec::from_iter(spans.iter().map(|it| (it.after, it.through))), [(0, 1), (11, 11)]);
}

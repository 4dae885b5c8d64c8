//! Members that break their contract, malformed input, and the merge's limits.

mod common;

use common::{A, B, SUBSCRIPTION, Seen, config, follow, ms, pledge, record, started};
use lineside_merge::{Config, Kind, LimitReached, MemberId, Merge, NotTaken, Position, Rights, Span, TopicKey};

fn scene(config: Config) -> (Merge, TopicKey, Seen) {
    let mut seen = Seen::default();
    let mut merge = started(config, &mut seen);
    let key = follow(&mut merge, "a", &mut seen);
    (merge, key, seen)
}

/// Gives these records of one topic: each one's member, `after`, number and only byte.
fn give(records: &[(MemberId, u64, u64, u8)]) -> Seen {
    let (mut merge, key, mut seen) = scene(config());
    for &(member, after, number, byte) in records {
        merge.record(ms(0), member, key, &record(after, number, &[byte]), &mut seen).unwrap();
    }
    seen
}

#[test]
fn of_two_contents_at_one_position_the_first_stands() {
    let delivered = give(&[(A, 0, 1, 10), (B, 0, 1, 11)]);
    assert_eq!((delivered.delivered, delivered.disputed), (vec![(1, 10)], vec![(B, 1)]));
    let held = give(&[(A, 1, 2, 20), (B, 0, 1, 10), (B, 1, 2, 21)]);
    assert_eq!((held.delivered, held.disputed), (vec![(1, 10), (2, 20)], vec![(B, 2)]));
    let both_held = give(&[(A, 1, 2, 20), (B, 1, 2, 21)]);
    assert_eq!(both_held.disputed, [(B, 2)]);
}

#[test]
fn an_event_that_one_member_left_out_is_delivered_or_disputed() {
    let in_time = give(&[(B, 0, 1, 10), (A, 0, 2, 20)]);
    assert_eq!((in_time.delivered, in_time.disputed), (vec![(1, 10), (2, 20)], vec![(A, 1)]));
    let trailing = give(&[(B, 0, 1, 10), (B, 1, 2, 20), (A, 0, 2, 20)]);
    assert_eq!(trailing.disputed, [(A, 1)]);
    let held = give(&[(B, 1, 2, 20), (A, 0, 3, 30)]);
    assert_eq!(held.delivered, [(2, 20), (3, 30)]);
    let too_late = give(&[(A, 0, 2, 20), (B, 0, 1, 10)]);
    assert_eq!((too_late.delivered, too_late.disputed), (vec![(2, 20)], vec![(B, 1)]));
}

#[test]
fn two_topics_at_one_position_are_disputed() {
    let (mut merge, a, mut seen) = scene(config());
    let b = follow(&mut merge, "b", &mut seen);
    merge.record(ms(0), A, a, &record(0, 1, &[1]), &mut seen).unwrap();
    merge.record(ms(0), B, b, &record(0, 1, &[1]), &mut seen).unwrap();
    assert_eq!(seen.disputed, [(B, 1)]);
}

#[test]
fn a_member_whose_numbers_begin_again_vouches_for_nothing() {
    let (mut merge, _, mut seen) = scene(config());
    merge.hear(ms(1000), A, ms(1000), &pledge(ms(1000), 500), &mut seen);
    for (at, through) in [(2000, 3), (2050, 4)] {
        merge.hear(ms(at), B, ms(at), &pledge(ms(at), through), &mut seen);
    }
    assert_eq!((seen.disputed, merge.due(ms(2050))), (vec![(B, 3)], None));
}

#[test]
fn malformed_runs_records_and_pledges_change_nothing() {
    let (mut merge, key, mut seen) = scene(config());
    merge.leave(B, &mut seen);
    merge.join(B, 0, Rights::WholeFeed).unwrap();
    assert_eq!(merge.declare(B, "a", Kind::Messages, &mut seen), Ok(None));
    for (after, number) in [(0, 0), (5, 5), (6, 5), (0, Position::END)] {
        assert_eq!(merge.record(ms(0), A, key, &record(after, number, &[1]), &mut seen), Err(NotTaken::Malformed));
    }
    let mut overlapping = pledge(ms(1), 9);
    overlapping.spans.push(Span { after: 3, through: 20 });
    merge.hear(ms(1), A, ms(1), &overlapping, &mut seen);
    assert_eq!((seen.delivered, merge.due(ms(1))), (vec![], None));
}

#[test]
fn a_key_that_was_kept_too_long_finds_no_other_topic() {
    let (mut merge, old, mut seen) = scene(config());
    [A, B].into_iter().for_each(|member| merge.forget(member, old, 0, &mut seen));
    // Only a topic that is current is dropped.
    merge.hear(ms(1), A, ms(1), &pledge(ms(1), 0), &mut seen);
    merge.review(ms(1), &mut seen);
    assert_eq!(follow(&mut merge, "b", &mut seen).index(), old.index());
    assert_eq!(merge.record(ms(1), A, old, &record(0, 1, &[1]), &mut seen), Err(NotTaken::NotFollowed));
}

#[test]
fn a_full_reorder_buffer_refuses_only_what_must_wait() {
    let (mut merge, key, mut seen) = scene(Config { max_held_bytes: 0, ..config() });
    assert_eq!(merge.record(ms(0), A, key, &record(1, 2, &[20]), &mut seen), Err(NotTaken::Full));
    merge.record(ms(0), B, key, &record(0, 1, &[10]), &mut seen).unwrap();
    merge.record(ms(0), A, key, &record(1, 2, &[20]), &mut seen).unwrap();
    assert_eq!(seen.delivered, [(1, 10), (2, 20)]);
}

#[test]
fn a_topic_beyond_the_limit_holds_back_the_unnamed_topics() {
    let (mut merge, _, mut seen) = scene(Config { max_topics: 1, ..config() });
    assert_eq!(merge.declare(A, "b", Kind::Messages, &mut seen), Err(LimitReached::Topics));
    merge.hear(ms(1), A, ms(1), &pledge(ms(1), 9), &mut seen);
    merge.note_catalog(A, &pledge(ms(1), 9), 0);
    merge.review(ms(1), &mut seen);
    assert_eq!(merge.unnamed_position(SUBSCRIPTION), Some(Position::start_of(1)));
    assert!(merge.needs_catalog(A));
}

#[test]
fn a_member_beyond_the_limit_is_refused_until_another_leaves() {
    let (mut merge, _, mut seen) = scene(config());
    assert_eq!(merge.join(MemberId(3), 1, Rights::WholeFeed), Err(LimitReached::Members));
    merge.leave(A, &mut seen);
    assert_eq!(merge.join(MemberId(3), 1, Rights::WholeFeed), Ok(()));
}

#[test]
fn a_full_history_disputes_no_member_that_is_within_the_skew() {
    let (mut merge, _, mut seen) = scene(Config { max_history: 64, window: ms(600_000), ..config() });
    for at in (1000..60_000).step_by(50) {
        merge.hear(ms(at), A, ms(at), &pledge(ms(at), at), &mut seen);
        merge.hear(ms(at), B, ms(at), &pledge(ms(at), at - 100), &mut seen);
        assert!(merge.lag(ms(at), Position::new(1, at - 100)) < Some(ms(250)));
    }
    assert_eq!(seen.disputed, []);
}

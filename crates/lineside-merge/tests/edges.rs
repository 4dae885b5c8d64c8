//! Cases that the oracle's random scenarios reach too seldom, and waits that it does not judge exactly.

mod common;

use common::{A, B, SUBSCRIPTION, Seen, config, follow, ms, pledge, record, started};
use lineside_merge::{
    Cause, Kind, Located, MemberId, Merge, Pledge, Position, Rights, Span, Subject, SubscriptionId, TopicKey,
};

/// Members A and B, and a subscription from the start of run 1.
struct Scene {
    merge: Merge,
    seen: Seen,
}

const UNNAMED: Subject = Subject::Unnamed(SUBSCRIPTION);

impl Scene {
    fn new() -> Self {
        let mut seen = Seen::default();
        Self { merge: started(config(), &mut seen), seen }
    }

    fn follow(&mut self, name: &str) -> TopicKey {
        follow(&mut self.merge, name, &mut self.seen)
    }

    fn hear(&mut self, member: MemberId, pledge: &Pledge) {
        self.merge.hear(pledge.uptime, member, pledge.uptime, pledge, &mut self.seen);
    }

    /// A heartbeat, and the whole catalog that it counts.
    fn hear_all(&mut self, member: MemberId, pledge: &Pledge) {
        self.hear(member, pledge);
        self.merge.note_catalog(member, pledge, 0);
    }

    fn record(&mut self, member: MemberId, key: TopicKey, after: u64, number: u64) {
        self.merge.record(ms(0), member, key, &record(after, number, &[0]), &mut self.seen).unwrap();
    }

    fn review(&mut self, millis: u64) {
        self.merge.review(ms(millis), &mut self.seen);
    }

    fn unnamed(&self) -> u64 {
        self.merge.unnamed_position(SUBSCRIPTION).unwrap().number
    }
}

fn pledge_of_span(millis: u64, after: u64, through: u64) -> Pledge {
    Pledge { spans: [Span { after, through }].into_iter().collect(), ..pledge(ms(millis), 0) }
}

/// A topic came and went after the heartbeat, and the catalog was read only when it had been forgotten.
#[test]
fn a_catalog_that_is_later_than_its_heartbeat_shows_nothing_below_its_forgotten() {
    let mut scene = Scene::new();
    scene.hear(A, &pledge(ms(1), 10));
    scene.merge.note_catalog(A, &pledge(ms(1), 10), 12);
    scene.review(1);
    assert_eq!(scene.unnamed(), 0);
}

#[test]
fn a_topic_that_is_forgotten_unread_is_not_taken_to_be_quiet() {
    let mut scene = Scene::new();
    let key = scene.follow("a");
    scene.hear_all(A, &pledge(ms(1), 10));
    scene.merge.forget(A, key, 12, &mut scene.seen);
    scene.review(1);
    assert_eq!(scene.merge.handed(key, &scene.seen), Some(Position::start_of(1)));
}

/// The forgotten topic had keys at 10. Member B moves the cursor there, but has yet to load its state.
#[test]
fn state_is_not_taken_to_be_empty_below_a_members_forgotten() {
    let mut scene = Scene::new();
    let whole = Pledge { has_whole_state: true, ..pledge(ms(1), 10) };
    scene.hear(A, &whole);
    scene.merge.note_catalog(A, &whole, 12);
    scene.hear_all(B, &pledge(ms(1), 10));
    scene.review(1);
    assert_eq!((scene.unnamed(), scene.merge.is_unnamed_empty(SUBSCRIPTION)), (10, false));
}

#[test]
fn a_gap_waits_a_window_for_an_open_member_and_briefly_for_a_closed_one() {
    for (is_closed, wait) in [(false, 10_000), (true, 200)] {
        let mut scene = Scene::new();
        for (at, notices) in [(0, 0), (wait - 1, 0), (wait, 1)] {
            scene.hear_all(A, &Pledge { is_closed, lease: None, ..pledge(ms(at), 5) });
            scene.hear_all(B, &pledge_of_span(at, 9, 20));
            scene.review(at);
            assert_eq!(scene.seen.notices, [(UNNAMED, 5, Some(9), Cause::NoMember)][..notices]);
        }
    }
}

#[test]
fn a_member_that_only_finishes_ends_the_run_with_a_notice() {
    let mut scene = Scene::new();
    scene.hear_all(A, &pledge_of_span(0, Position::END, Position::END));
    scene.review(200);
    assert_eq!(scene.seen.notices, [(UNNAMED, 0, Some(Position::END), Cause::NoMember)]);
    assert!(scene.merge.has_closed(ms(200)));
}

#[test]
fn each_stall_gives_one_open_notice() {
    let mut scene = Scene::new();
    for (began, through) in [(0, 5), (30_000, 8)] {
        scene.hear_all(A, &pledge(ms(began), through));
        (began..began + 30_000).step_by(500).for_each(|at| scene.review(at));
    }
    assert_eq!(scene.seen.notices, [(UNNAMED, 5, None, Cause::Stalled), (UNNAMED, 8, None, Cause::Stalled)]);
}

#[test]
fn a_member_that_loses_rights_stops_vouching_at_once() {
    let mut scene = Scene::new();
    scene.hear(A, &pledge(ms(0), 5));
    assert_eq!(scene.merge.due(ms(1)), Some(Position::new(1, 5)));
    scene.merge.set_rights(A, Rights::Partial);
    assert_eq!(scene.merge.due(ms(1)), None);
}

#[test]
fn a_held_record_takes_the_lowest_after_of_its_copies() {
    let mut scene = Scene::new();
    let key = scene.follow("a");
    scene.record(A, key, 5, 9);
    scene.record(B, key, 2, 9);
    scene.merge.leave(B, &mut scene.seen);
    scene.merge.join(MemberId(3), 1, Rights::WholeFeed).unwrap();
    scene.merge.declare(MemberId(3), "a", Kind::Messages, &mut scene.seen).unwrap();
    scene.record(MemberId(3), key, 0, 2);
    assert_eq!(scene.seen.delivered, [(2, 0), (9, 0)]);
}

/// A loss is first known only by the member's `expired`, which counts all its topics.
#[test]
fn the_record_after_a_loss_narrows_its_notice() {
    let mut scene = Scene::new();
    let key = scene.follow("a");
    scene.hear_all(A, &pledge(ms(0), 600));
    scene.merge.note_loss(A, key, 500, &mut scene.seen);
    scene.record(A, key, 20, 30);
    scene.merge.note_read(A, key, 600);
    scene.review(200);
    assert_eq!(scene.seen.notices, [(Subject::Topic(key), 0, Some(20), Cause::Expired)]);
    assert_eq!(scene.merge.handed(key, &scene.seen), Some(Position::new(1, 600)));
}

/// The open notice for unnamed topics did not include this one, so it must stay able to give its own.
#[test]
fn a_topic_is_kept_while_the_unnamed_topics_are_stalled() {
    let mut scene = Scene::new();
    let key = scene.follow("a");
    scene.hear(A, &pledge(ms(10_000), 5));
    scene.merge.note_read(A, key, 5);
    scene.review(10_000);
    assert_eq!(scene.seen.notices, [(UNNAMED, 0, None, Cause::Stalled)]);
    [A, B].into_iter().for_each(|member| scene.merge.leave(member, &mut scene.seen));
    scene.review(20_000);
    assert_eq!(scene.seen.notices[1..], [(Subject::Topic(key), 5, None, Cause::Stalled)]);
    assert_eq!(scene.seen.dropped, 0);
}

#[test]
fn dropping_one_topic_does_not_shorten_a_rewind_of_another() {
    let mut scene = Scene::new();
    let key = scene.follow("a");
    scene.record(A, key, 0, 5);
    scene.hear_all(A, &pledge(ms(0), 5));
    scene.review(0);
    scene.merge.unsubscribe(ms(0), SUBSCRIPTION, &mut scene.seen);
    scene.review(100);
    scene.merge.subscribe(ms(100), SubscriptionId(2), "b", ms(0), None);
    scene.merge.answer(ms(100), A, SubscriptionId(2), Some(Located { through: 0, was_level: true }), &mut scene.seen);
    scene.review(100);
    assert_eq!(scene.seen.notices, []);
    assert_eq!(scene.merge.unnamed_position(SubscriptionId(2)), Some(Position::start_of(1)));
}

#[test]
fn a_later_subscription_starts_no_lower_than_an_earlier_one_though_no_member_remembers_its_time() {
    let mut scene = Scene::new();
    scene.merge.unsubscribe(ms(0), SUBSCRIPTION, &mut scene.seen);
    scene.merge.subscribe(ms(10), SubscriptionId(2), "", ms(10), None);
    scene.merge.answer(ms(10), A, SubscriptionId(2), Some(Located { through: 7, was_level: true }), &mut scene.seen);
    scene.review(10);
    scene.merge.subscribe(ms(20), SubscriptionId(3), "", ms(20), None);
    scene.merge.answer(ms(20), A, SubscriptionId(3), None, &mut scene.seen);
    scene.review(300);
    assert_eq!(scene.merge.unnamed_position(SubscriptionId(3)), Some(Position::new(1, 7)));
}

#[test]
fn a_subscription_does_not_overtake_one_that_reaches_further_back_and_is_about_to_start() {
    let mut scene = Scene::new();
    scene.merge.unsubscribe(ms(0), SUBSCRIPTION, &mut scene.seen);
    for (id, since, through, was_level) in [(2, 10, 3, false), (3, 20, 7, true)] {
        scene.merge.subscribe(ms(20), SubscriptionId(id), "", ms(since), None);
        scene.merge.answer(ms(20), A, SubscriptionId(id), Some(Located { through, was_level }), &mut scene.seen);
    }
    let starts = |scene: &Scene| [2, 3].map(|id| scene.merge.unnamed_position(SubscriptionId(id)).map(|it| it.number));
    scene.review(20);
    assert_eq!(starts(&scene), [None, None]);
    scene.review(220);
    assert_eq!(starts(&scene), [Some(3), Some(7)]);
}

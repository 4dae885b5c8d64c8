//! What a member's publisher says on the wire, with no subscriber's code between.

use std::net::SocketAddrV4;
use std::time::Duration;

use lineside_merge::{Located as Answer, Pledge, Span};
use lineside_proto::member::{MAX_MESSAGE_BYTES, MAX_NUMBER};
use lineside_proto::wire::*;
use lineside_proto::{Error, Instant, Publisher, Settings, StreamId, TopicId};

const DESK: SocketAddrV4 = SocketAddrV4::new(std::net::Ipv4Addr::new(192, 0, 2, 1), 4000);
const WINDOW: Duration = ms(1000);

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// A member in run 7, and all that it has sent. Its uptime is its clock.
struct Rig {
    member: Publisher,
    now: Instant,
    sent: Vec<Vec<u8>>,
}

impl Rig {
    fn new(settings: Settings) -> Self {
        let now = Instant::default();
        let mut member = Publisher::new(Settings { window: WINDOW, ..settings }, "feed/a", [1; 32], now).unwrap();
        member.join_feed(7, ms(500)).unwrap();
        let mut rig = Self { member, now, sent: Vec::new() };
        rig.run(1000);
        rig
    }

    fn run(&mut self, millis: u64) {
        let mut buffer = [0; 1472];
        for _ in 0..millis {
            while let Some(transmit) = self.member.poll_transmit(self.now, &mut buffer) {
                self.sent.push(buffer[..transmit.len].to_vec());
            }
            self.now += ms(1);
        }
    }

    fn publish(&mut self, name: &str, number: u64) -> Result<TopicId, Error> {
        let topic = self.member.declare(self.now, name)?;
        self.member.publish_numbered(self.now, self.now, topic, number, &[7; 100]).map(|_| topic)
    }

    fn bodies(&self) -> impl DoubleEndedIterator<Item = Body<'_>> {
        self.sent.iter().map(|it| Packet::parse(it).unwrap().body)
    }

    fn pledge(&self) -> Pledge {
        let last = self.bodies().rev().find_map(|it| if let Body::Heartbeat(it) = it { Some(it) } else { None });
        let (run, pledge) = last.unwrap().member_pledge().unwrap();
        assert_eq!(run, 7);
        pledge
    }

    /// Sends a request, made with a token, and leaves only what was sent since.
    fn ask<'a>(&mut self, request: impl FnOnce(Tag) -> Body<'a>) {
        let (nonce, stamp, token, needs, lanes, cursors, report) = Default::default();
        self.send(Body::Hello(Hello {
            nonce,
            stamp,
            token,
            needs,
            interests: &[],
            lanes,
            cursors,
            awaited: None,
            report,
        }));
        let token = self.bodies().find_map(|it| if let Body::Welcome(it) = it { Some(it.token) } else { None });
        self.send(request(token.unwrap()));
    }

    fn send(&mut self, body: Body<'_>) {
        let mut buffer = [0; 1472];
        let len = body.start(self.member.epoch(), &mut buffer).finish();
        self.sent.clear();
        self.member.handle_datagram(self.now, DESK, &buffer[..len]);
        self.run(1);
    }

    fn locate(&mut self, uptimes: &[Duration], places: &[(TopicId, u64)]) -> (Vec<Option<Answer>>, Vec<(u64, u64)>) {
        let [first, second] = &mut [[0; 600]; 2];
        let subscriptions = List::fill(first, uptimes.iter().map(|&uptime| Reaching { subscription: 1, uptime }));
        let places = List::fill(second, places.iter().map(|&(topic, above)| Placing { topic: topic.0, above }));
        self.ask(|token| Body::Locate(Locate { subscriptions, places, ..Locate::new(token, Tag(1), 0) }));
        let located = self.bodies().find_map(|it| if let Body::Located(it) = it { Some(it) } else { None }).unwrap();
        (located.subscriptions.map(|it| it.located).collect(), located.places.map(|it| (it.seq, it.floor)).collect())
    }

    /// The numbers that a snapshot spans and its first message, if one is offered.
    fn offer(&mut self, since: u64) -> Option<(u64, u64, u64)> {
        let needs = &mut [0; 20];
        let needs = List::fill(needs, [SnapshotNeed { stream: StreamId(0), since }]);
        self.ask(|token| Body::SnapshotRequest(SnapshotRequest { token, needs }));
        let offer = self.bodies().find_map(|it| if let Body::SnapshotOffer(it) = it { Some(it) } else { None });
        offer?.snapshots.next().map(|it| (it.since, it.through, it.first))
    }
}

fn spans(pledge: &Pledge) -> Vec<(u64, u64)> {
    pledge.spans.iter().map(|&Span { after, through }| (after, through)).collect()
}

#[test]
fn each_record_names_the_one_before_it_through_a_retirement_but_not_over_a_jump() {
    let mut rig = Rig::new(Settings::default());
    let train = rig.publish("train", 5).unwrap();
    rig.publish("signal", 6).unwrap();
    rig.member.skip_to(rig.now, 9).unwrap();
    rig.member.retire_numbered(rig.now, train, 10).unwrap();
    rig.publish("train", 11).unwrap();
    rig.publish("signal", 20).unwrap();
    rig.run(100);
    let records = rig.bodies().filter_map(|it| if let Body::Data(it) = it { Some(it.records) } else { None });
    let prefixes = records.flatten().map(|it| Prefix::split(it.bytes).unwrap().0);
    let mut seen = Vec::from_iter(prefixes.map(|it| (it.number, it.after, it.is_retirement)));
    seen.sort_unstable();
    assert_eq!(seen, [(5, 4, false), (6, 4, false), (10, 5, true), (11, 10, false), (20, 19, false)]);
    assert_eq!(spans(&rig.pledge()), [(4, 11), (19, 20)]);
}

#[test]
fn a_pledge_counts_only_what_was_sent_and_has_the_lease_of_that_time() {
    // The backlog lasts for several windows.
    let mut rig = Rig::new(Settings { max_rate: Some(100_000), ..Settings::default() });
    let began = rig.now - Instant::default();
    let published_at = |number: u64| began + ms((number - 1) / 5);
    for number in 1..=5000 {
        rig.publish("train", number).unwrap();
        if number % 5 == 0 {
            rig.member.note_alive(rig.now);
            rig.run(1);
        }
    }
    rig.member.finish(rig.now).unwrap();
    rig.member.close();
    rig.run(6000);
    let mut longest_backlog = Duration::ZERO;
    for body in rig.bodies() {
        let Body::Heartbeat(beat) = body else { continue };
        let (pledge, listed) = (beat.member_pledge().unwrap().1, beat.streams.clone().next().map_or(0, |it| it.newest));
        let Some(through) = pledge.through().map(|it| it.min(5000)) else { continue };
        assert!(through <= listed && published_at(through) < beat.uptime - beat.unsent_for, "{beat:?}");
        assert!(through + 30 >= listed, "{through} is far short of {listed}");
        assert_eq!(pledge.lease.unwrap().level_at, published_at(through));
        assert_eq!(pledge.is_closed, through == 5000);
        longest_backlog = longest_backlog.max(beat.unsent_for);
    }
    assert!(longest_backlog > 2 * WINDOW, "{longest_backlog:?}");
    assert_eq!(spans(&rig.pledge()), [(0, u64::MAX)]);
}

#[test]
fn a_record_of_the_heartbeats_own_instant_is_not_counted() {
    let mut rig = Rig::new(Settings::default());
    for number in 1..=200 {
        rig.publish("train", number).unwrap();
        rig.run(1);
    }
    let beats = rig.bodies().filter_map(|it| if let Body::Heartbeat(it) = it { Some(it) } else { None });
    let counted = Vec::from_iter(beats.filter_map(|it| Some((it.uptime, it.member_pledge()?.1.through()?))));
    assert!(counted.len() > 3 && counted.iter().all(|&(uptime, through)| ms(1000 + through) <= uptime), "{counted:?}");
}

#[test]
fn a_member_vouches_only_with_a_position_and_until_its_source_goes() {
    let mut rig = Rig::new(Settings::default());
    rig.member.note_alive(rig.now);
    rig.run(100);
    assert_eq!((rig.pledge().lease, rig.member.counters().lapsed), (None, 1));
    rig.member.resume_after(rig.now, 0).unwrap();
    rig.member.note_alive(rig.now);
    rig.run(100);
    assert_eq!((rig.pledge().lease.map(|it| it.until), rig.member.counters().lapsed), (Some(ms(1600)), 0));
    rig.member.note_source_gone(rig.now).unwrap();
    rig.run(100);
    assert_eq!((rig.pledge().lease, rig.member.counters().lapsed), (None, 1));
}

#[test]
fn it_says_how_far_it_had_read_before_any_time() {
    let mut rig = Rig::new(Settings::default());
    (1..=50).for_each(|number| _ = rig.publish("train", number).unwrap());
    rig.member.note_alive(rig.now);
    rig.run(10);
    rig.publish("train", 51).unwrap();
    rig.run(700);
    let answer = |through, was_level| Some(Answer { through, was_level });
    let (answers, _) = rig.locate(&[1000, 1001, 1010, 1011, 1600].map(ms), &[]);
    assert_eq!(answers, [None, answer(50, true), answer(50, true), answer(51, true), answer(51, false)]);
}

#[test]
fn it_places_a_stream_within_its_window_and_says_what_has_expired_or_is_forgotten() {
    let mut rig = Rig::new(Settings::default());
    let (train, signal) = (rig.publish("train", 1).unwrap(), rig.publish("signal", 2).unwrap());
    rig.run(600);
    rig.publish("train", 3).unwrap();
    rig.member.retire_numbered(rig.now, signal, 4).unwrap();
    let questions = [(train, 0), (train, 1), (train, 3), (signal, 0), (TopicId(99), 0)];
    assert_eq!(rig.locate(&[], &questions).1, [(1, 0), (2, 0), (3, 0), (1, 0)]);
    rig.run(600);
    assert_eq!(rig.pledge().forgotten, 0);
    assert_eq!(rig.locate(&[], &questions).1, [(2, 1), (2, 1), (3, 1), (2, 2)]);
    rig.run(3000);
    assert_eq!(rig.pledge().forgotten, 4);
    // The new topic has the stream of the one that is forgotten, and may be of a name that had events up to that one's last.
    let route = rig.publish("route", 5).unwrap();
    assert_eq!(rig.locate(&[], &[(signal, 0), (route, 0)]).1, [(3, 4)]);
    rig.ask(|token| Body::Lookup(Lookup { token, first_topic: 0 }));
    assert!(rig.bodies().any(|it| matches!(it, Body::Catalog(page) if page.forgotten_number == Wide(4))));
}

#[test]
fn the_longest_answer_fits_the_shortest_datagram() {
    let mut rig = Rig::new(Settings { max_datagram: 512, ..Settings::default() });
    let train = rig.publish("train", MAX_NUMBER).unwrap();
    rig.run(1500);
    let (answers, places) = rig.locate(&[ms(2000); 20], &[(train, 0); 200]);
    assert!(answers.len() == 20 && (1..200).contains(&places.len()));
    assert!(rig.sent.iter().all(|it| it.len() <= 512));
}

#[test]
fn a_snapshot_is_as_of_the_present_number_until_its_topic_changes() {
    let mut rig = Rig::new(Settings::default());
    let state = rig.member.declare_state(rig.now, "aspects").unwrap();
    rig.member.load_at(rig.now, 40).unwrap();
    rig.member.mark_complete();
    let write = |rig: &mut Rig| {
        assert_eq!(Vec::from_iter(rig.member.wanted_snapshots()), [state]);
        rig.member.begin_snapshot(state);
        rig.member.add_to_snapshot(rig.now, state, b"keys");
        rig.member.finish_snapshot(rig.now, state);
    };
    assert_eq!(rig.offer(40), None);
    write(&mut rig);
    assert_eq!(rig.offer(40), Some((40, 40, 1)));
    rig.publish("train", 41).unwrap();
    assert_eq!(rig.offer(41), Some((41, 41, 1)));
    rig.member.publish_numbered(rig.now, rig.now, state, 42, b"change").unwrap();
    assert_eq!((rig.offer(41), rig.offer(42)), (Some((41, 41, 1)), None));
    write(&mut rig);
    assert_eq!(rig.offer(42), Some((42, 42, 2)));
}

#[test]
fn a_call_that_would_make_a_member_say_something_false_is_refused_and_changes_nothing() {
    let mut rig = Rig::new(Settings { window_bytes: 1 << 21, ..Settings::default() });
    let (now, train) = (rig.now, rig.publish("train", 5).unwrap());
    assert_eq!(rig.publish("signal", 5), Err(Error::BadNumber { number: 5, least: 6 }));
    assert_eq!(rig.publish("signal", MAX_NUMBER + 1), Err(Error::BadNumber { number: MAX_NUMBER + 1, least: 6 }));
    let member = &mut rig.member;
    assert_eq!(member.skip_to(now, 4), Err(Error::BadNumber { number: 4, least: 6 }));
    assert_eq!(member.publish(now, train, b""), Err(Error::NeedsNumber));
    assert_eq!(member.retire(now, train), Err(Error::NeedsNumber));
    assert_eq!(member.load_at(now, 6), Err(Error::MixedLoad { number: 6, loading_at: 5 }));
    member.declare_state(now, "aspects").unwrap();
    assert_eq!(member.retire_numbered(now, train, 9), Err(Error::MissedChanges { first: 6, last: 8 }));
    assert_eq!(member.resume_after(now, 8), Err(Error::MissedChanges { first: 6, last: 8 }));
    let mut publish = |number, bytes| member.publish_numbered(now, now, train, number, &vec![0; bytes]);
    assert!(matches!(publish(6, MAX_MESSAGE_BYTES + 1), Err(Error::MessageTooLarge { .. })));
    publish(6, MAX_MESSAGE_BYTES).unwrap();
    assert!(matches!(publish(7, MAX_MESSAGE_BYTES), Err(Error::WindowFull { .. })));
    assert_eq!(member.through(), Some(6));
    member.finish(now).unwrap();
    assert_eq!(rig.publish("train", 7), Err(Error::RunFinished));

    let mut plain = Publisher::new(Settings::default(), "feed/b", [2; 32], now).unwrap();
    assert_eq!(plain.skip_to(now, 1), Err(Error::NotAMember));
    for run in [0, MAX_NUMBER + 1] {
        assert!(matches!(plain.join_feed(run, ms(500)), Err(Error::BadSetting { setting: "run", .. })));
    }
}

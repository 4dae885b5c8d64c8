//! `Behind` and `Current` keep their times however many topics are late, and the desk still catches up.

use std::collections::VecDeque;
use std::time::Duration;

use lineside_proto::{Event, Loan, Purpose, TopicId};
use lineside_seeds::KnownBug;

use crate::harness::{Bus, Node, ms};

const TOPICS: usize = 6000;

/// Topics of one message a second, in turn, and an application that holds each notice against what it has been handed.
struct Scene {
    bus: Bus,
    feed: Node,
    desk: Node,
    loan: Loan,
    published: usize,
    messages_per_milli: usize,
    /// By topic: when each message was published that has yet to be read, and how many have been.
    unread: Vec<(VecDeque<Duration>, u64)>,
    /// By topic, while it is behind: since when it has had no message waiting that is 200 ms old.
    behind: Vec<Option<Duration>>,
    /// What was told of other publishers.
    others: Vec<String>,
    latest_current: Duration,
    least_lag_at_behind: Duration,
}

impl Scene {
    fn new() -> Self {
        Self::in_stream(None)
    }

    fn in_stream(stream: Option<&str>) -> Self {
        let mut bus = Bus::new();
        let (feed, desk) = (bus.start_publisher("feed"), bus.start_subscriber("t.>"));
        let (publisher, now) = bus.publisher(feed);
        for name in (0..TOPICS).map(|n| format!("t.{n}")) {
            publisher.declare_stream(now, stream.unwrap_or(&name), &[&name]).unwrap();
        }
        bus.run(ms(2000));
        bus.set_away(desk, true);
        let (unread, behind) = (vec![Default::default(); TOPICS], vec![None; TOPICS]);
        let (loan, others, published, latest_current) = Default::default();
        Self {
            bus,
            feed,
            desk,
            loan,
            published,
            messages_per_milli: TOPICS / 1000,
            unread,
            behind,
            others,
            latest_current,
            least_lag_at_behind: Duration::MAX,
        }
    }

    /// A notice takes the application as long as a message.
    fn run(&mut self, millis: u64, events_per_milli: usize) {
        for _ in 0..millis {
            for _ in 0..self.messages_per_milli {
                let (topic, (publisher, now)) = (self.published % TOPICS, self.bus.publisher(self.feed));
                publisher.publish(now, TopicId(topic as u32), b"message").unwrap();
                self.unread[topic].0.push_back(self.bus.now());
                self.published += 1;
            }
            self.bus.run(ms(1));
            self.read(events_per_milli);
        }
    }

    fn read(&mut self, most: usize) {
        let (time, (subscriber, now)) = (self.bus.now(), self.bus.subscriber(self.desk));
        let index = |topic: &str| topic.strip_prefix("t.").map(|it| it.parse::<usize>().unwrap());
        let lag = |unread: &VecDeque<Duration>| unread.front().map_or(Duration::ZERO, |&at| time - at);
        subscriber.check_freshness(now);
        subscriber.lend(now, most.saturating_sub(subscriber.notices()), &mut self.loan);
        let mut lent = self.loan.events();
        let count = lent.left();
        for _ in 0..most.min(count + subscriber.notices()) {
            match subscriber.take_notice(now, &mut lent).or_else(|| lent.next_at(now)).unwrap() {
                Event::Message(it) if it.source.publisher != "feed" => {
                    self.others.push(format!("{} {}", it.stream, u64::from_be_bytes(it.payload.try_into().unwrap())))
                }
                Event::Retired(it) => self.others.push(format!("{} ends", it.topic)),
                Event::NewEpoch(it) => self.others.push(format!("{} begins", it.publisher)),
                Event::Message(it) => {
                    let (unread, read) = &mut self.unread[it.topic_id.0 as usize];
                    *read += 1;
                    let in_turn = (*read - 1) * TOPICS as u64 + u64::from(it.topic_id.0) + 1;
                    assert_eq!(it.seq.0, if it.stream == it.topic { *read } else { in_turn });
                    assert!(lag(unread) <= ms(250) || self.behind[it.topic_id.0 as usize].is_some());
                    unread.pop_front();
                }
                Event::Behind(it) => {
                    let Some(topic) = index(it.topic) else { continue };
                    self.least_lag_at_behind = self.least_lag_at_behind.min(lag(&self.unread[topic].0));
                    self.behind[topic] = Some(time);
                }
                Event::Current(it) => index(it.topic).into_iter().for_each(|topic| self.behind[topic] = None),
                Event::Loss(it) => panic!("{it:?}"),
                _ => {}
            }
        }
        subscriber.consume_lent(count);
        subscriber.end_loan(now, &mut self.loan, 0);
        for (since, (unread, _)) in self.behind.iter_mut().zip(&self.unread) {
            match since {
                Some(since) if lag(unread) > ms(200) => *since = time,
                Some(since) if subscriber.notices() == 0 => {
                    self.latest_current = self.latest_current.max(time - *since)
                }
                _ => {}
            }
        }
    }

    fn topics_behind(&self) -> usize {
        self.behind.iter().flatten().count()
    }
}

#[test]
fn an_application_that_stalls_on_very_many_topics_is_told_current_in_time_and_catches_up() {
    let mut scene = Scene::new();
    scene.run(1000, 0);
    scene.run(6000, 2 * TOPICS / 1000);
    assert!(scene.latest_current <= ms(26), "Current was {:?} late", scene.latest_current);
    assert!(scene.least_lag_at_behind >= ms(248), "Behind came at {:?}", scene.least_lag_at_behind);
    assert_eq!(scene.topics_behind(), 0);
}

#[test]
fn very_many_streams_with_holes_are_called_behind_no_sooner_than_they_are() {
    let mut scene = Scene::new();
    scene.messages_per_milli = TOPICS / 30;
    scene.run(300, usize::MAX);
    scene.bus.net.lose(|it| it.purpose != Purpose::Control);
    scene.run(30, usize::MAX);
    scene.messages_per_milli = 0;
    for _ in 0..300 {
        let before = scene.behind.clone();
        scene.run(1, usize::MAX);
        let (subscriber, now) = scene.bus.subscriber(scene.desk);
        for topic in (0..TOPICS).filter(|&it| before[it].is_none() && (it % 50 == 0 || scene.behind[it].is_some())) {
            let freshness = subscriber.freshness(now, &format!("t.{topic}")).unwrap();
            assert_eq!(freshness.is_behind, scene.behind[topic].is_some(), "at a lag of {:?}", freshness.lag);
        }
    }
    assert!(scene.topics_behind() > TOPICS / 2);
}

#[test]
fn very_many_quiet_topics_are_all_current_as_soon_as_a_cut_has_ended() {
    let mut scene = Scene::new();
    scene.bus.net.cut(scene.desk);
    scene.bus.run(ms(1000));
    scene.read(usize::MAX);
    assert_eq!(scene.topics_behind(), TOPICS);
    scene.bus.net.heal();
    let is_behind = |bus: &mut Bus| {
        bus.run(ms(1));
        let (subscriber, now) = bus.subscriber(scene.desk);
        subscriber.freshness(now, "t.>").unwrap().is_behind
    };
    assert!((0..1000).any(|_| !is_behind(&mut scene.bus)));
    scene.bus.run(ms(25));
    scene.read(usize::MAX);
    assert_eq!(scene.topics_behind(), 0);
}

#[test]
fn messages_that_go_ahead_of_a_backlog_keep_the_order_of_their_streams_names_and_epochs() {
    let mut scene = Scene::new();
    scene.bus.subscribe(scene.desk, "other.>", Duration::ZERO);
    let mut others = ["first", "second"].map(|name| scene.bus.start_publisher(name));
    scene.run(1000, 0);
    for round in 0..100u64 {
        if round == 50 {
            scene.bus.close(others[0]);
            others[0] = scene.bus.start_publisher("first");
        }
        let (publisher, now) = scene.bus.publisher(others[0]);
        let name = format!("other.{round}");
        let topic = publisher.declare_stream(now, "shared", &[&name]).unwrap()[0];
        publisher.publish(now, topic, &round.to_be_bytes()).unwrap();
        let (publisher, now) = scene.bus.publisher(others[1]);
        let topic = publisher.declare(now, "other.reused").unwrap();
        publisher.publish(now, topic, &round.to_be_bytes()).unwrap();
        publisher.retire(now, topic).unwrap();
        let (publisher, now) = scene.bus.publisher(others[0]);
        let topic = publisher.declare(now, &format!("other.own.{round}")).unwrap();
        publisher.publish(now, topic, &round.to_be_bytes()).unwrap();
        scene.run(30, 2 * TOPICS / 1000);
    }
    scene.run(500, usize::MAX);
    let place = |line: String| scene.others.iter().position(|it| *it == line).unwrap();
    assert!((0..100).map(|round| place(format!("shared {round}"))).is_sorted());
    let reused = scene.others.iter().filter(|it| it.starts_with("other.reused")).cloned();
    assert!(reused.eq((0..100).flat_map(|round| [format!("other.reused {round}"), "other.reused ends".to_owned()])));
    let restart = scene.others.iter().rposition(|it| it == "first begins").unwrap();
    assert!((0..100).all(|round| (place(format!("other.own.{round} {round}")) < restart) == (round < 50)));
    assert!(place("other.own.45 45".to_owned()) < place("shared 40".to_owned()), "none went ahead");
}

/// No message can go ahead of another, so each comes with a `Behind` and a `Current`.
#[test]
fn an_application_with_twice_the_feeds_speed_catches_up_on_very_many_topics_of_one_stream() {
    let bug = KnownBug::new("An application that is behind on very many topics of one stream never catches up");
    bug.breaks("topics are still behind", 1).in_script(|| {
        let mut scene = Scene::in_stream(Some("all"));
        scene.run(1000, 0);
        scene.run(6000, 2 * TOPICS / 1000);
        assert_eq!(scene.topics_behind(), 0, "topics are still behind");
    });
}

#[test]
fn an_application_with_time_for_the_notices_too_catches_up_on_very_many_topics_of_one_stream() {
    let mut scene = Scene::in_stream(Some("all"));
    scene.run(1000, 0);
    scene.run(6000, 4 * TOPICS / 1000);
    assert!(scene.latest_current <= ms(26), "Current was {:?} late", scene.latest_current);
    assert_eq!(scene.topics_behind(), 0);
}

//! Publishing many messages in one call.

use std::time::{Duration, Instant};

use lineside::{BatchError, Config, Error, Event, ProtocolError, Publisher, Seq, Subscriber, TopicId};
use lineside_testnet::Namespace;

fn config(max_rate: Option<usize>) -> Config {
    let (window, close_linger) = (Duration::from_secs(60), Some(Duration::from_millis(100)));
    Config { interface: Some("lo".into()), max_rate, window, close_linger, ..Config::default() }
}

#[test]
fn a_batch_of_more_than_may_wait_unsent_arrives_whole_and_in_order() {
    Namespace::new().unwrap().run(|| {
        let mut desk = Subscriber::open(&config(None)).unwrap();
        desk.subscribe("points.*").unwrap();
        let publisher = Publisher::open(&config(None), "box").unwrap();
        let topics = publisher.declare_stream("points", &["points.0", "points.1"]).unwrap();
        let sent = Vec::from_iter((0..6000).map(|n| (format!("points.{}", n % 2), vec![n as u8; n * 7 % 3000])));
        let batch = Vec::from_iter(sent.iter().enumerate().map(|(n, it)| (topics[n % 2], &it.1[..])));
        publisher.publish_batch(&batch).unwrap();
        let (started, mut received) = (Instant::now(), Vec::new());
        while received.len() < sent.len() {
            assert!(started.elapsed() < Duration::from_secs(60), "only {} came", received.len());
            for event in desk.poll(Duration::from_millis(100)).unwrap() {
                match event {
                    Event::Message(it) => received.push((it.topic.to_owned(), it.payload.to_vec())),
                    Event::Loss(loss) => panic!("{loss:?}"),
                    _ => {}
                }
            }
        }
        assert!(received == sent);
    });
}

#[test]
fn a_batch_stops_at_the_first_message_that_is_refused_which_uses_no_number() {
    Namespace::new().unwrap().run(|| {
        let publisher = Publisher::open(&config(None), "box").unwrap();
        let topic = publisher.declare("points").unwrap();
        let mut batch = vec![(topic, &b"normal"[..]); 200];
        batch[70].0 = TopicId(9);
        let BatchError { accepted, error } = publisher.publish_batch(&batch).unwrap_err();
        assert!(matches!(error, Error::Protocol(ProtocolError::UnknownTopic { id: 9 })), "{error}");
        assert_eq!((accepted, publisher.publish(topic, b"reverse").unwrap()), (70, Seq(71)));
    });
}

#[test]
fn a_batch_that_may_not_wait_is_busy_at_four_mebibytes() {
    Namespace::new().unwrap().run(|| {
        let publisher = Publisher::open(&config(Some(50_000)), "bulk").unwrap();
        let batch = vec![(publisher.declare("file").unwrap(), &[0; 100_000][..]); 1000];
        let BatchError { accepted, error } = publisher.try_publish_batch(&batch).unwrap_err();
        assert!(matches!(error, Error::Busy) && (42..64).contains(&accepted), "{error} after {accepted}");
        assert_eq!(publisher.counters().messages_published, accepted as u64);
        publisher.stage_crash();
    });
}

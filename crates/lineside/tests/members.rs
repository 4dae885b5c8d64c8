//! A member's calls, most of which wait in the publisher's intake, as a desk sees them.

use std::time::{Duration, Instant};

use lineside::{Config, Error, Event, ProtocolError, Publisher, Role, Subscriber};
use lineside_testnet::Network;

const PATIENCE: Duration = Duration::from_secs(60);

fn with_member(test: impl FnOnce(Publisher, Subscriber) + Send) {
    let network = Network::with_hosts(2).unwrap();
    let config = Config { window: PATIENCE, close_linger: Some(Duration::ZERO), ..Config::default() };
    let mut desk = network.host(1).run(|| Subscriber::open(&config)).unwrap();
    desk.subscribe("train.>").unwrap();
    let member = network.host(0).run(|| Publisher::open_as(&config, "feed", Role::member("a", 3, PATIENCE))).unwrap();
    network.host(1).run(|| test(member, desk));
}

/// The numbers that were delivered before the run closed, and the ranges that were lost on a topic.
fn read_run(desk: &mut Subscriber) -> (Vec<u64>, Vec<(u64, Option<u64>)>) {
    let (started, mut numbers, mut losses) = (Instant::now(), Vec::new(), Vec::new());
    loop {
        assert!(started.elapsed() < PATIENCE, "the run did not close");
        for event in desk.poll(Duration::from_secs(1)).unwrap() {
            match event {
                Event::Message(it) => {
                    assert_eq!((it.source.epoch.0, it.payload), (3, &it.seq.0.to_le_bytes()[..]));
                    numbers.push(it.seq.0);
                }
                Event::Retired(it) => numbers.push(it.seq.0),
                Event::Loss(it) if it.stream != ">" => losses.push((it.first.0, it.last.map(|last| last.0))),
                Event::Closed(it) if it.publisher == "feed" => return (numbers, losses),
                _ => {}
            }
        }
    }
}

fn refusal(outcome: lineside::Result<()>) -> ProtocolError {
    let Err(Error::Protocol(refusal)) = outcome else { panic!("{outcome:?}") };
    refusal
}

#[test]
fn skips_and_signs_of_life_keep_their_places_among_messages() {
    with_member(|member, mut desk| {
        let (topic, mut sent) = (member.declare("train.1").unwrap(), Vec::new());
        member.resume_after(0).unwrap();
        for record in 1..=20_000 {
            member.skip_to(record * 1024 - 1).unwrap();
            for number in (record * 1024..).take(record as usize % 3) {
                member.numbered(number).publish(topic, &number.to_le_bytes()).unwrap();
                sent.push(number);
            }
            member.alive().unwrap();
        }
        sent.push(sent[sent.len() - 1] + 1);
        member.numbered(sent[sent.len() - 1]).retire(topic).unwrap();
        member.finish().unwrap();
        assert_eq!(read_run(&mut desk), (sent, vec![]));
    });
}

#[test]
fn a_bad_number_fails_at_the_call_though_earlier_ones_are_still_queued() {
    with_member(|member, mut desk| {
        let [one, two] = ["train.1", "train.2"].map(|it| member.declare(it).unwrap());
        let publish = |topic, number: u64| member.numbered(number).publish(topic, &number.to_le_bytes());
        (1..=3).try_for_each(|number| publish(one, number)).unwrap();
        assert_eq!(refusal(publish(two, 1)), ProtocolError::BadNumber { number: 1, least: 4 });
        member.skip_to(9).unwrap();
        assert_eq!(refusal(publish(one, 9)), ProtocolError::BadNumber { number: 9, least: 10 });
        assert_eq!(refusal(member.skip_to(8)), ProtocolError::BadNumber { number: 8, least: 10 });
        assert_eq!(refusal(member.skip_to(1 << 63)), ProtocolError::BadNumber { number: 1 << 63, least: 10 });
        assert_eq!(refusal(member.publish(one, b"").map(drop)), ProtocolError::NeedsNumber);
        assert_eq!(refusal(member.retire(one)), ProtocolError::NeedsNumber);
        publish(one, 12).unwrap();

        let state = member.declare_state("aspects").unwrap();
        let put = |number| member.numbered(number).put(state, "N17", b"clear");
        put(12).unwrap();
        assert_eq!(refusal(put(13)), ProtocolError::MixedLoad { number: 13, loading_at: 12 });
        member.mark_complete();
        assert_eq!(refusal(put(12)), ProtocolError::BadNumber { number: 12, least: 13 });
        put(13).unwrap();
        assert_eq!(refusal(publish(one, 15)), ProtocolError::MissedChanges { first: 14, last: 14 });
        member.finish().unwrap();
        assert_eq!(refusal(publish(one, 14)), ProtocolError::RunFinished);
        let (numbers, losses) = read_run(&mut desk);
        assert_eq!((numbers, losses), (vec![1, 2, 3, 12], vec![(10, Some(11)); 2]));
    });
}

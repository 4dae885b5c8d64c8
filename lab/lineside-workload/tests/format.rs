//! Holds the crate to `workloads/FORMAT.md`, section by section.

use std::path::{Path, PathBuf};

use lineside_workload::*;

const SMALL: &str = r#"duration_s = 10
[[desks]]
name = "desk"
count = 4
racks = [1, 2]
subscribers = 2
topics = 6
always = ["feed.north."]
[[feed]]
name = "feed"
publishers = 2
racks = [0, 0]
topics = 16
rate = 10_000
"#;

fn workloads() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads")
}

fn given(name: &str, scale: Scale) -> Plan {
    Plan::new(&Workload::load(&workloads().join(name)).unwrap(), scale)
}

/// The small workload, with more keys for its feed or more tables after it.
fn small(more: &str) -> Plan {
    Plan::new(&Workload::parse(&format!("{SMALL}{more}")).unwrap(), Scale::default())
}

fn span(from_s: f64, until_s: f64) -> Span {
    Span { from: nanos(from_s), until: nanos(until_s) }
}

fn messages(plan: &Plan) -> Vec<Scheduled> {
    (0..plan.publishers.len()).flat_map(|publisher| plan.schedule(publisher, 0, 0)).collect()
}

#[track_caller]
fn assert_poisson(count: usize, mean: f64) {
    assert!((count as f64 - mean).abs() <= 4.0 * mean.sqrt(), "{count} is not about {mean}");
}

#[test]
fn check_values() {
    let plan = given("peak.toml", Scale::default());
    let hottest = plan.topics.iter().max_by(|a, b| a.rate.total_cmp(&b.rate)).unwrap();
    assert_eq!((hottest.name.as_str(), hottest.rate.round()), ("position.west.078", 102_730.0));
    assert_eq!(plan.interest(0).first.iter().sum::<usize>(), 285_263);

    let wanted = |subscriber| plan.interest(subscriber).first.iter().map(|&topic| plan.topics[topic].rate).sum();
    let dispatch: Vec<f64> = (0..960).map(wanted).collect();
    let (least, most) = dispatch.iter().fold((f64::MAX, 0.0), |(least, most), rate| (rate.min(least), rate.max(most)));
    let found = [dispatch[0], least, most, dispatch.iter().sum::<f64>() / 960.0];
    assert_eq!(found.map(f64::round), [411_532.0, 280_180.0, 653_039.0, 423_391.0]);
}

#[test]
fn every_workload_in_the_project_is_valid() {
    let files = [workloads(), workloads().join("rough")].map(|folder| std::fs::read_dir(folder).unwrap());
    let files = files.into_iter().flatten().map(|entry| entry.unwrap().path());
    let files: Vec<_> = files.filter(|path| path.extension().is_some_and(|extension| extension == "toml")).collect();
    assert!(files.len() >= 5);
    for path in files {
        let workload = Workload::load(&path).unwrap_or_else(|error| panic!("{}: {error}", path.display()));
        assert!(Plan::new(&workload, Scale::default()).caveats.is_empty());
    }
}

#[test]
fn errors_name_the_key_and_the_line() {
    let fault = |keys: &str| format!("{SMALL}[[fault]]\n{keys}");
    for (text, complaint) in [
        (format!("{SMALL}zipff = 1"), "line 15: `feed.zipff` is unknown"),
        (format!("{SMALL}share = 3"), "line 15: `feed.share` must be an integer from 1 to 2"),
        (format!("{SMALL}size = [9, 8]"), "line 15: `feed.size` must be [first, last]"),
        (format!("{SMALL}profile = [[2, 1], [1, 1]]"), "line 15: `feed.profile` must be"),
        (format!("{SMALL}[network]\nmtu = \"big\""), "line 16: `network.mtu` must be an integer"),
        (SMALL.replace("topics = 16", "topics = 15"), "line 13: `feed.topics` must be a multiple"),
        (SMALL.replace("rate = 10_000", ""), "line 9: `feed.rate` is required"),
        (SMALL.replace("rate = 10_000", "rate = nan"), "line 14: `feed.rate` must be a number"),
        (SMALL.replace("\"desk\"", "\"feed\""), "line 3: `desks.name` \"feed\" is used twice"),
        (SMALL.replace("\"desk\"", "\"racks\""), "line 3: `desks.name` \"racks\" is reserved"),
        (fault("kind = 'flood'"), "line 16: `fault.kind` must be"),
        (fault("kind = 'pause'\non = 'nobody'"), "line 17: `fault.on` must name"),
        (fault("kind = 'pause'\non = 'racks'"), "line 17: `fault.on` cannot be"),
        (fault("kind = 'slow'\non = 'feed'\nmsgs_per_s = 1"), "line 17: `fault.on` cannot be"),
        (fault("kind = 'pause'\non = 'desk'\nloss = 0.1"), "line 18: `fault.loss` is unknown"),
        (
            fault("kind = 'link'\non = 'desk'\nother_burst_kib = 9"),
            "line 18: `fault.other_burst_kib` needs `other_gbit`",
        ),
        (fault("kind = 'pause'\non = 'desk'\npick = [0, 4]"), "line 18: `fault.pick` must be"),
        (fault("kind = 'pause'\non = 'desk'\nsubscriber = 2"), "line 18: `fault.subscriber` is 2"),
        (fault("kind = 'link'\non = 'desk'\nloss = 1.5"), "line 18: `fault.loss` must be a number from 0 to 1"),
        (format!("{SMALL}zipf = = 1"), "line 15"),
    ] {
        let error = Workload::parse(&text).unwrap_err().to_string();
        assert!(error.contains(complaint), "wanted {complaint:?}, got {error:?}");
    }
}

#[test]
fn topics_are_dealt_to_publishers_and_hosts_to_racks() {
    let senders = |plan: &Plan, topic: usize| -> Vec<usize> {
        plan.topics[topic].streams.clone().map(|stream| plan.streams[stream].publisher).collect()
    };
    let (block, spread) = (small(""), small("layout = 'spread'\nshare = 2"));
    assert_eq!([senders(&block, 7), senders(&block, 8)], [[0], [1]]);
    assert_eq!([senders(&spread, 7), senders(&spread, 8)], [[1, 0], [0, 1]]);
    assert_eq!(block.topics[3].name, "feed.northeast.001");
    assert_eq!(block.hosts.iter().map(|host| host.rack).collect::<Vec<_>>(), [0, 0, 1, 1, 2, 2]);
    assert_poisson(messages(&spread).len(), 100_000.0);
}

#[test]
fn the_rate_follows_the_profile_and_the_eras() {
    let plan = small("profile = [[2, 0], [4, 2], [6, 2], [6, 0.5]]");
    let all = messages(&plan);
    for (during, mean) in [(span(0.0, 2.0), 0.0), (span(2.0, 3.0), 5e3), (span(3.0, 6.0), 55e3), (span(6.0, 11.0), 2e4)]
    {
        assert_poisson(all.iter().filter(|message| during.contains(message.at)).count(), mean);
    }

    let plan = small("zipf = 2\nreshuffle_s = 2.5");
    let all = messages(&plan);
    let top_rate = plan.topics.iter().map(|topic| topic.rate).fold(0.0, f64::max);
    let hottest = |era: i64| {
        let count = |stream| all.iter().filter(|m| m.stream == stream && m.at / nanos(2.5) == era).count();
        let stream = (0..16).max_by_key(|&stream| count(stream)).unwrap();
        assert_poisson(count(stream), top_rate * 2.5);
        stream
    };
    assert_eq!(plan.topics[hottest(0)].rate, top_rate);
    assert!((1..4).any(|era| hottest(era) != hottest(0)));
}

#[test]
fn bursts_come_at_one_instant_inside_the_duty_of_a_tick() {
    let all = messages(&small("burst = 50\ntick_ms = 100\nduty = 0.1\nsize = [20, 22]"));
    assert_poisson(all.len() / 50, 2_000.0);
    assert!(all.chunks(50).all(|burst| burst.iter().all(|m| (m.at, m.stream) == (burst[0].at, burst[0].stream))));
    assert!(all.iter().all(|message| message.at % (100 * MILLISECOND) < 10 * MILLISECOND));
    (20..=22).for_each(|size| assert_poisson(all.iter().filter(|m| m.size == size).count(), all.len() as f64 / 3.0));
}

#[test]
fn a_new_life_renumbers_the_same_schedule_and_the_timetable_agrees() {
    let plan = small("burst = 3\nzipf = 1");
    let whole: Vec<Scheduled> = plan.schedule(1, 0, START).collect();
    assert!(whole.is_sorted_by_key(|message| message.at));
    let later: Vec<Scheduled> = plan.schedule(1, 1, 4 * SECOND).collect();
    assert!(
        whole.iter().filter(|m| m.at >= 4 * SECOND).map(|m| (m.at, m.size)).eq(later.iter().map(|m| (m.at, m.size)))
    );
    for message in later {
        let timetable = plan.timetable(message.stream);
        assert_eq!(timetable.time_of(timetable.count_before(4 * SECOND) + message.seq - 1), message.at);
    }
    let own: Vec<_> = whole.iter().filter(|message| message.stream == 8).collect();
    assert_eq!(plan.timetable(8).bytes_before(FOREVER), own.iter().map(|message| message.size as u64).sum());
    assert_eq!(plan.timetable(8).time_of(own.len() as u64), FOREVER);
}

#[test]
fn resubscribing_swaps_topics_but_never_the_always_ones() {
    let plan =
        small("[[fault]]\nkind = 'resubscribe'\non = 'desk'\ntopics = 3\nmove = 1\nat_s = 1\nrepeat = 5\nevery_s = 1");
    let interest = plan.interest(3);
    assert_eq!(interest.changes.len(), 5);
    for change in &interest.changes {
        let (before, after) = (interest.topics_at(change.at - 1), interest.topics_at(change.at));
        assert_eq!((change.dropped.len(), after.len(), &after[..2]), (3, 6, &[0, 1][..]));
        assert!(change.added.iter().all(|topic| !before.contains(topic)));
    }
}

#[test]
fn faults_repeat_and_stagger() {
    let plan = small(
        "[[fault]]\nkind = 'crash'\non = 'desk'\npick = [2, 3]\nsubscriber = 1\nfor_s = 1\nrepeat = 2\nevery_s = 4\nstagger_s = 1",
    );
    let lives = |subscriber| plan.lives(Process::Subscriber(subscriber));
    let onwards = |from_s| Span { from: nanos(from_s), until: FOREVER };
    assert_eq!(lives(4), [onwards(-1.0)]);
    assert_eq!(lives(5), [span(0.0, 3.0), onwards(4.0)]);
    assert_eq!(lives(7), [span(-1.0, -0.5), span(0.5, 3.5), onwards(4.5)]);
}

#[test]
fn impairment_on_a_bad_day() {
    let plan = given("bad-day.toml", Scale::default());
    let impaired = |process| plan.impairment(process).iter().collect::<Vec<_>>();
    assert_eq!(impaired(Process::Subscriber(99)), []);
    assert_eq!(impaired(Process::Subscriber(100)), [span(2.75, 15.0)]);
    assert_eq!(impaired(Process::Subscriber(500)), [span(5.75, 33.0)]);
    assert_eq!(impaired(Process::Publisher(8)), [span(16.75, 19.25)]);
    assert_eq!(impaired(Process::Subscriber(720)), [span(25.75, 34.0)]);
}

#[test]
fn scaling_keeps_picked_desks_with_their_topics() {
    let full = given("congested-port.toml", Scale::default());
    let plan = given("congested-port.toml", Scale { rate_div: 10, desk_div: 300, seed: None });
    let desks: Vec<usize> = plan.subscribers.iter().map(|subscriber| subscriber.desk).collect();
    assert_eq!(desks, [0, 100, 300, 400, 600, 720, 900, 960, 960, 960]);
    assert_eq!(plan.interest(3), full.interest(400));
    assert!((plan.topics[5].rate * 10.0 - full.topics[5].rate).abs() < 1e-6);
    let Effect::Link(port) = plan.faults.iter().find(|fault| fault.entry == 1).unwrap().effect else { panic!() };
    assert_eq!((port.gbit, port.buffer_kib), (Some(0.01), Some(16.0)));
}

//! Publishers under a limit on their process's memory. A failed allocation aborts, so each test has a process of its own.

use std::process::Command;
use std::time::Duration;

use lineside::{Config, Error, Publisher};
use lineside_testnet::Namespace;

const INSIDE: &str = "TEST_IS_UNDER_ITS_LIMIT";

fn under_a_limit(mebibytes: usize, scene: impl FnOnce(&Config) + Send) {
    if std::env::var_os(INSIDE).is_some() {
        let (interface, close_linger) = (Some("lo".into()), Some(Duration::ZERO));
        return Namespace::new().unwrap().run(|| scene(&Config { interface, close_linger, ..Config::default() }));
    }
    let mut command = Command::new("prlimit");
    command.args([&format!("--data={}", mebibytes << 20), "--core=0"]).arg(std::env::current_exe().unwrap());
    let output = command.args(["--exact", std::thread::current().name().unwrap()]).env(INSIDE, "").output().unwrap();
    assert!(output.status.success() && String::from_utf8_lossy(&output.stdout).contains("1 passed"), "{output:?}");
}

fn assert_names_the_limit(error: Option<Error>) {
    assert!(matches!(error, Some(Error::MemoryLimit { limit, .. }) if limit.contains("ulimit -d")), "{error:?}");
}

#[test]
fn sixteen_publishers_of_one_process_are_refused_before_it_runs_out_of_memory() {
    under_a_limit(300, |config| {
        let config = Config { window: Duration::from_secs(600), ..config.clone() };
        let publishers = Vec::from_iter((0..16).map(|n| Publisher::open(&config, &format!("feed-{n}")).unwrap()));
        let topics = Vec::from_iter(publishers.iter().map(|it| it.declare("news").unwrap()));
        let mut turns = publishers.iter().zip(topics).cycle().take(100_000);
        assert_names_the_limit(turns.find_map(|(publisher, topic)| publisher.publish(topic, &[7; 20_000]).err()));
    });
}

#[test]
fn a_state_that_grows_behind_a_steady_window_is_refused_before_memory_runs_out() {
    under_a_limit(160, |config| {
        let config = Config { window: Duration::from_millis(100), max_rate: Some(20_000_000), ..config.clone() };
        let publisher = Publisher::open(&config, "planner").unwrap();
        let topic = publisher.declare_state("trains").unwrap();
        assert_names_the_limit((0..200_000).find_map(|key| publisher.put(topic, &key.to_string(), &[7; 1000]).err()));
    });
}

#[test]
fn a_state_of_tiny_keys_is_refused_before_its_table_outgrows_the_limit() {
    under_a_limit(200, |config| {
        let config = Config { window: Duration::from_millis(100), ..config.clone() };
        let publisher = Publisher::open(&config, "planner").unwrap();
        let topic = publisher.declare_state("trains").unwrap();
        assert_names_the_limit((0..4_000_000).find_map(|key| publisher.put(topic, &key.to_string(), b"").err()));
    });
}

#[test]
fn a_message_that_is_refused_for_want_of_memory_is_counted() {
    under_a_limit(200, |config| {
        let config = Config { window: Duration::from_secs(600), ..config.clone() };
        let (publisher, message) = (Publisher::open(&config, "box").unwrap(), vec![0; 1 << 20]);
        let topic = publisher.declare("a").unwrap();
        assert_names_the_limit(std::iter::repeat(()).find_map(|()| publisher.publish(topic, &message).err()));
        let is_counted = |_| {
            std::thread::sleep(Duration::from_millis(10));
            publisher.counters().memory_full == 1
        };
        assert!((0..6000).any(is_counted));
    });
}

//! Every language against every other, on kernel multicast.

use std::io::Write;
use std::process::{Command, Stdio};
use std::thread;
use std::time::Duration;

use lineside_interop::{Program, c, java, python};
use lineside_seal::Keyring;
use lineside_testnet::{Direction, Link, Network, mortal};

const LANGUAGES: [&str; 4] = ["rust", "c", "python", "java"];
/// Publishers have the first hosts. Python subscribes twice, once with asyncio.
const HOSTS: usize = 2 * LANGUAGES.len() + 1;

fn peer(language: &str) -> Command {
    match language {
        "rust" => mortal(env!("CARGO_BIN_EXE_rust-peer")),
        "c" => c("peer"),
        "python" => python("bindings/tests/peers/peer.py"),
        _ => java("Peer"),
    }
}

fn start_subscribers(network: &Network, variables: &[(&str, &str)]) -> Vec<Program> {
    let ways = LANGUAGES.map(|language| (language, "subscribe")).into_iter().chain([("python", "subscribe-async")]);
    let start = |((language, way), host)| {
        Program::start(network.host(host), peer(language).arg(way).envs(variables.iter().copied()))
    };
    let subscribers: Vec<_> = ways.zip(LANGUAGES.len()..).map(start).collect();
    subscribers.iter().for_each(|subscriber| assert_eq!(subscriber.next_line(), "ready"));
    subscribers
}

/// Also returns the name and epoch with which subscribers' lines about it begin.
fn start_publisher(network: &Network, host: usize, language: &str, window: &str) -> (Program, String) {
    let mut command = peer(language);
    command.args(["publish", language]).env("LINESIDE_WINDOW", window).env("LINESIDE_CLOSE_LINGER", "4s");
    let publisher = Program::start(network.host(host), &mut command);
    let epoch = publisher.next_line();
    assert_eq!(hex::decode(&epoch).map(|bytes| bytes.len()), Ok(8), "{language} prints an epoch as {epoch}");
    let source = format!("{language} {epoch}");
    (publisher, source)
}

/// Some are empty, and some need many packets.
fn payload(publisher: usize, seq: usize) -> String {
    let size = if seq.is_multiple_of(500) { 300_000 } else { seq * 7 % 400 };
    hex::encode((0..size).map(|at| (at * 31 + seq + publisher) as u8).collect::<Vec<_>>())
}

/// On a busy machine any publisher may fall silent for a moment, and any desk fall behind.
fn is_certain(line: &str) -> bool {
    ![" Silent", " Back", " Unicast", " Multicast"].iter().any(|passing| line.ends_with(passing))
        && !line.starts_with("- ")
}

fn last_number(line: &str) -> u128 {
    line.rsplit(' ').next().unwrap().parse().expect(line)
}

#[test]
#[ignore = "needs what `make test-languages` builds"]
fn every_language_gets_all_that_every_other_sends_under_loss() {
    const MESSAGES: usize = 2000;
    let network = Network::with_hosts(HOSTS).unwrap();
    let links = || (LANGUAGES.len()..HOSTS).map(Link::Host);
    let losses = links().flat_map(|link| [(link, Direction::Down, 0.05), (link, Direction::Up, 0.05)]);
    network.set_losses(&losses.collect::<Vec<_>>()).unwrap();
    let subscribers = start_subscribers(&network, &[]);
    let start = |(host, language)| start_publisher(&network, host, language, "5m");
    let mut publishers: Vec<_> = LANGUAGES.into_iter().enumerate().map(start).collect();

    let mut expected: Vec<_> = publishers.iter().map(|(_, source)| vec![format!("{source} NewEpoch")]).collect();
    for seq in 1..=MESSAGES {
        for (index, (publisher, source)) in publishers.iter_mut().enumerate() {
            let (payload, topic) = (payload(index, seq), ["yard.down", "yard.up"][seq % 2]);
            publisher.tell(&payload);
            expected[index].push(format!("{source} message yard {seq} {topic} {payload}"));
        }
    }
    for subscriber in &subscribers {
        let mut owed: Vec<_> = expected.iter().map(|lines| lines.iter()).collect();
        for _ in 0..LANGUAGES.len() * (1 + MESSAGES) {
            let line = subscriber.first_line(is_certain);
            let from = LANGUAGES.iter().position(|&name| line.split(' ').next() == Some(name)).expect(&line);
            assert_eq!(Some(&line), owed[from].next(), "{subscriber}");
        }
    }
    assert!(links().all(|link| network.dropped(link, Direction::Down).unwrap() > 0), "nothing had to be repaired");

    publishers.iter_mut().for_each(|(publisher, _)| drop(publisher.process.stdin.take()));
    let mut farewells: Vec<_> = publishers.iter().map(|(_, source)| format!("{source} Closed")).collect();
    farewells.sort();
    for subscriber in &subscribers {
        let mut lines = LANGUAGES.map(|_| subscriber.first_line(is_certain));
        lines.sort();
        assert_eq!(lines[..], farewells, "{subscriber}");
    }
    publishers.iter_mut().for_each(|(publisher, _)| publisher.finish());
}

#[test]
#[ignore = "needs what `make test-languages` builds"]
fn every_language_refuses_a_misspelt_variable() {
    let network = Network::with_hosts(1).unwrap();
    for language in LANGUAGES {
        let mut command = peer(language);
        command.args(["publish", language]).env("LINESIDE_KEYFILE", "k").stdin(Stdio::null()).stderr(Stdio::piped());
        let mut process = network.host(0).spawn(&mut command).unwrap();
        let errors = std::io::read_to_string(process.stderr.take().unwrap()).unwrap();
        assert!(!process.wait().unwrap().success() && errors.contains("LINESIDE_KEY_FILE"), "{language}: {errors}");
    }
}

#[test]
#[ignore = "needs what `make test-languages` builds"]
fn every_language_is_told_of_silence_loss_and_a_restart() {
    let network = Network::with_hosts(HOSTS).unwrap();
    let subscribers = start_subscribers(&network, &[]);
    let all_await = |expected: String| subscribers.iter().for_each(|it| drop(it.first_line(|line| line == expected)));
    let all_get_next = |expected: String| {
        subscribers
            .iter()
            .for_each(|subscriber| assert_eq!(subscriber.first_line(is_certain), expected, "{subscriber}"));
    };

    let (mut publisher, source) = start_publisher(&network, 0, "java", "3s");
    publisher.tell("01");
    all_get_next(format!("{source} NewEpoch"));
    all_get_next(format!("{source} message yard 1 yard.up 01"));

    network.cut(Link::Host(0)).unwrap();
    ["02", "03"].into_iter().for_each(|payload| publisher.tell(payload));
    all_await(format!("{source} Silent"));
    thread::sleep(Duration::from_secs(6));
    network.heal(Link::Host(0)).unwrap();
    all_await(format!("{source} Back"));
    all_get_next(format!("{source} loss yard 2 3 expired"));

    publisher.process.crash().unwrap();
    let (mut publisher, successor) = start_publisher(&network, 0, "java", "5m");
    publisher.tell("04");
    all_get_next(format!("{source} loss yard 4 open publisher_gone"));
    all_get_next(format!("{source} loss > 1 open publisher_gone"));
    all_get_next(format!("{successor} NewEpoch"));
    all_get_next(format!("{successor} message yard 1 yard.up 04"));
}

#[test]
#[ignore = "needs what `make test-languages` builds"]
fn every_language_is_told_which_topic_a_rewind_came_too_late_for() {
    let network = Network::with_hosts(HOSTS).unwrap();
    let subscribers = start_subscribers(&network, &[("PEER_REWINDS", "1")]);
    let (mut publisher, source) = start_publisher(&network, 0, "rust", "5m");
    (0..10_000).for_each(|_| publisher.tell(""));
    publisher.tell("01");
    let expected = format!("{source} loss yard 2 10000 overtaken yard.down");
    subscribers.iter().for_each(|it| assert_eq!(it.first_line(is_certain), expected, "{it}"));
}

#[test]
#[ignore = "needs what `make test-languages` builds"]
fn every_language_finds_its_peers_and_is_told_how_they_serve_it() {
    let network = Network::with_hosts(HOSTS).unwrap();
    let pass_multicast = |host, passes| network.set_filter(Link::Host(host), Direction::Up, None, passes).unwrap();
    (0..2).for_each(|host| pass_multicast(host, false));
    let subscribers = start_subscribers(&network, &[("LINESIDE_PEERS", "10.201.0.1,10.201.0.2")]);
    let all_await = |expected: String| subscribers.iter().for_each(|it| drop(it.first_line(|line| line == expected)));

    let (mut publisher, source) = start_publisher(&network, 0, "c", "5m");
    all_await(format!("{source} Unicast"));
    publisher.tell("01");
    all_await(format!("{source} message yard 1 yard.up 01"));
    pass_multicast(0, true);
    all_await(format!("{source} Multicast"));

    let mut command = peer("python");
    let mean = Program::start(network.host(1), command.args(["publish", "mean"]).env("LINESIDE_UNICAST_BUDGET", "0"));
    all_await(format!("mean {} OverBudget", mean.next_line()));
}

#[test]
#[ignore = "needs what `make test-languages` builds"]
fn every_language_is_told_of_an_empty_bus_and_of_another_key() {
    let network = Network::with_hosts(HOSTS).unwrap();
    let subscribers = start_subscribers(&network, &[]);
    let all_get_next = |expected| subscribers.iter().for_each(|it| assert_eq!(it.next_line(), expected, "{it}"));
    all_get_next("- Deaf no_publisher");

    let mut key_file = tempfile::NamedTempFile::new().unwrap();
    key_file.write_all(Keyring::generate().to_secret_text().as_bytes()).unwrap();
    let mut command = peer("rust");
    let mut sealed =
        Program::start(network.host(0), command.args(["publish", "sealed"]).env("LINESIDE_KEY_FILE", key_file.path()));
    sealed.tell("01");
    all_get_next("- Deaf other_key");

    let _plain = start_publisher(&network, 1, "rust", "5m");
    subscribers.iter().for_each(|it| drop(it.first_line(|line| line == "- Hearing")));
    for subscriber in &subscribers {
        let blackout = subscriber.first_line(|line| line.starts_with("- Blackout"));
        assert!((500..60_000).contains(&last_number(&blackout)), "{blackout}");
    }
}

#[test]
#[ignore = "needs what `make test-languages` builds"]
fn every_language_is_behind_while_cut_off_and_current_afterwards() {
    let network = Network::with_hosts(HOSTS).unwrap();
    let subscribers = start_subscribers(&network, &[("LINESIDE_BEHIND_AFTER", "700ms")]);
    let (mut publisher, _) = start_publisher(&network, 0, "rust", "5m");
    publisher.tell("01");
    subscribers.iter().for_each(|it| drop(it.first_line(|line| line.contains(" message "))));

    network.cut(Link::Host(0)).unwrap();
    for subscriber in &subscribers {
        let lag_ms = last_number(&subscriber.first_line(|line| line.starts_with("- Behind yard.up ")));
        assert!((700..120_000).contains(&lag_ms), "{subscriber}: {lag_ms}");
    }
    network.heal(Link::Host(0)).unwrap();
    subscribers.iter().for_each(|it| drop(it.first_line(|line| line == "- Current yard.up")));
}

#[test]
#[ignore = "needs what `make test-languages` builds"]
fn a_slow_application_in_any_language_sees_true_ages_and_is_told_that_it_is_behind() {
    const MESSAGES: u128 = 600;
    const DELAY_MS: u128 = 5;
    let network = Network::with_hosts(HOSTS).unwrap();
    let mut subscribers = start_subscribers(&network, &[("PEER_DELAY_MS", &DELAY_MS.to_string())]);
    let witness = Program::start(network.host(1), peer("rust").arg("subscribe"));
    assert_eq!(witness.next_line(), "ready");
    let (mut publisher, _) = start_publisher(&network, 0, "rust", "5m");
    subscribers.iter().for_each(|it| drop(it.first_line(|line| line.ends_with(" NewEpoch"))));

    // All are published before any is taken, so each is at least as old as the time spent on it and those before it.
    subscribers.iter_mut().for_each(|subscriber| subscriber.process.pause().unwrap());
    (0..MESSAGES).for_each(|_| publisher.tell("01"));
    witness.first_line(|line| line.contains(&format!(" message yard {MESSAGES} ")));
    subscribers.iter_mut().for_each(|subscriber| subscriber.process.resume().unwrap());

    for subscriber in &subscribers {
        let (mut taken, mut is_behind) = (0, false);
        while taken < MESSAGES {
            let line = subscriber.next_line();
            if line.contains(" message ") {
                taken += 1;
                assert!((taken * DELAY_MS..120_000).contains(&last_number(&line)), "{subscriber}: {line}");
            }
            is_behind = line.starts_with("- Behind yard.up ") || is_behind && line != "- Current yard.up";
            assert!(is_behind || taken != MESSAGES - 100, "{subscriber} takes an old message for a live one");
        }
        if is_behind {
            subscriber.first_line(|line| line == "- Current yard.up");
        }
    }
}

#[test]
#[ignore = "needs what `make test-languages` builds"]
fn every_language_outlives_a_full_log_and_fails_a_close_that_sends_nothing() {
    let network = Network::with_hosts(2).unwrap();
    let subscriber = Program::start(network.host(1), peer("rust").arg("subscribe"));
    assert_eq!(subscriber.next_line(), "ready");
    let mut publishers = LANGUAGES.map(|language| {
        let mut command = peer(language);
        command.args(["publish", language]).env("LINESIDE_WINDOW", "5m").env("LINESIDE_CLOSE_LINGER", "500ms");
        command.stderr(std::fs::File::options().write(true).open("/dev/full").unwrap());
        Program::start(network.host(0), &mut command)
    });
    publishers.iter().for_each(|publisher| _ = publisher.next_line());
    // Each has something to warn of.
    network.host(0).set_interface_up(false).unwrap();
    thread::sleep(Duration::from_secs(1));
    network.host(0).set_interface_up(true).unwrap();
    for (publisher, language) in publishers.iter_mut().zip(LANGUAGES) {
        publisher.tell("c0ffee");
        subscriber.first_line(|line| line.starts_with(language) && line.ends_with(" c0ffee"));
    }

    let chain = "add table ip t; add chain ip t c { type filter hook output priority 0; }";
    network.host(0).shell(&format!("nft '{chain}; add rule ip t c ip protocol udp drop'")).unwrap();
    for mut publisher in publishers {
        assert!(!publisher.process.wait().unwrap().success(), "{publisher}");
    }
}

#[test]
#[ignore = "needs what `make test-languages` builds"]
fn every_subscriber_is_told_of_a_publisher_in_another_format() {
    let network = Network::with_hosts(HOSTS).unwrap();
    let subscribers = start_subscribers(&network, &[]);
    lineside_interop::beat_in_another_format(network.host(0));
    for subscriber in subscribers {
        assert!(subscriber.first_line(|line| line.ends_with("OtherFormat")).starts_with("old-box "), "{subscriber}");
    }
}

#[test]
#[ignore = "needs what `make test-languages` builds"]
fn every_language_outlives_one_of_two_lans_and_is_told_of_it() {
    let network = Network::with_hosts(HOSTS).unwrap();
    let (_second, both) = (network.second_lan().unwrap(), [("LINESIDE_INTERFACES", "eth0,eth1")]);
    let subscribers = start_subscribers(&network, &both);
    for (host, language) in LANGUAGES.into_iter().enumerate() {
        let mut publisher = Program::start(network.host(host), peer(language).args(["publish", language]).envs(both));
        let source = format!("{language} {}", publisher.next_line());
        let all_are_told = |what: &str| {
            let is_it = |line: &str| line.starts_with(&source) && line.ends_with(what);
            subscribers.iter().for_each(|subscriber| _ = subscriber.first_line(is_it));
        };
        network.set_loss_everywhere(1.0).unwrap();
        all_are_told("PathDown eth0 inbound");
        publisher.tell("c0ffee");
        all_are_told("c0ffee");
        network.set_loss_everywhere(0.0).unwrap();
        all_are_told("PathUp eth0");
    }
}

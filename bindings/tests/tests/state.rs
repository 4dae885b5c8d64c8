//! Keyed state from each binding to each, on kernel multicast.
//!
//! A peer started with `keep NAME` obeys the lines `put KEY HEX`, `delete KEY` and `complete`, which it echoes. One
//! started with `every NAME...` or `latest NAME...` expects those publishers, and prints its updates.

use std::collections::{BTreeMap, BTreeSet};
use std::process::Command;

use lineside::{Config, Publisher};
use lineside_interop::{Program, c, java, python};
use lineside_testnet::{Direction, Link, Network};

const LANGUAGES: [&str; 3] = ["c", "java", "python"];
const KEYS: usize = 300;

/// By publisher and key.
type Keys = BTreeMap<(String, String), String>;

fn peer(language: &str) -> Command {
    let mut command = match language {
        "c" => c("state_peer"),
        "python" => python("bindings/tests/peers/state_peer.py"),
        _ => java("StatePeer"),
    };
    command.env("LINESIDE_WINDOW", "2m").env("LINESIDE_CLOSE_LINGER", "500ms");
    command
}

struct Keeper {
    program: Program,
    name: &'static str,
}

impl Keeper {
    /// Starts it with these keys, and none from any earlier life.
    fn start(network: &Network, host: usize, keys: impl Iterator<Item = usize>, truth: &mut Keys) -> Self {
        let name = LANGUAGES[host];
        let mut keeper = Self { program: Program::start(network.host(host), peer(name).args(["keep", name])), name };
        truth.retain(|(publisher, _), _| publisher != name);
        keys.for_each(|key| keeper.change(key, Some(key + host), truth));
        keeper.program.tell("complete");
        assert_eq!(keeper.program.next_line(), "complete");
        keeper
    }

    fn change(&mut self, key: usize, value: Option<usize>, truth: &mut Keys) {
        let key = format!("K{key}");
        match value.map(|value| format!("00ff{value:08x}")) {
            Some(value) => {
                self.program.tell(&format!("put {key} {value}"));
                truth.insert((self.name.into(), key), value);
            }
            None => {
                self.program.tell(&format!("delete {key}"));
                truth.remove(&(self.name.into(), key));
            }
        }
    }
}

struct Desk {
    program: Program,
    keys: Keys,
    stale: BTreeSet<String>,
    puts: usize,
}

impl Desk {
    /// Applies the next update, and returns its line.
    fn step(&mut self) -> String {
        let line = self.program.next_line();
        match Vec::from_iter(line.split(' '))[..] {
            ["put", publisher, key, value] => {
                self.keys.insert((publisher.into(), key.into()), value.into());
                self.puts += 1;
            }
            ["delete", publisher, key] => _ = self.keys.remove(&(publisher.into(), key.into())),
            ["stale", publisher] => _ = self.stale.insert(publisher.into()),
            ["fresh", publisher] => _ = self.stale.remove(publisher),
            _ => {}
        }
        line
    }
}

#[test]
#[ignore = "needs what `make test-languages` builds"]
fn late_desks_in_every_language_hold_every_others_state_through_changes_and_crashes() {
    const ROUNDS: usize = 5;
    let network = Network::with_hosts(3 * LANGUAGES.len()).unwrap();
    let desk_hosts = LANGUAGES.len()..3 * LANGUAGES.len();
    network.set_losses(&Vec::from_iter(desk_hosts.clone().map(|it| (Link::Host(it), Direction::Down, 0.05)))).unwrap();
    let truth = &mut Keys::new();
    let mut keepers = Vec::from_iter((0..LANGUAGES.len()).map(|host| Keeper::start(&network, host, 0..KEYS, truth)));
    let ways = ["every", "latest"].into_iter().flat_map(|pace| LANGUAGES.map(|language| (language, pace)));
    let mut desks = Vec::from_iter(ways.zip(desk_hosts).map(|((language, pace), host)| Desk {
        program: Program::start(network.host(host), peer(language).arg(pace).args(LANGUAGES)),
        keys: Keys::new(),
        stale: BTreeSet::new(),
        puts: 0,
    }));
    for desk in &mut desks {
        while desk.step() != "synced c java python" {}
        assert_eq!(&desk.keys, truth, "{}", desk.program);
    }

    for keeper in &mut keepers {
        (0..ROUNDS * KEYS).for_each(|at| keeper.change(at % KEYS, Some(KEYS + 9 + at), truth));
        keeper.change(7, None, truth);
    }
    for (index, desk) in desks.iter_mut().enumerate() {
        while desk.keys != *truth {
            desk.step();
        }
        let is_told_all = desk.puts == LANGUAGES.len() * (1 + ROUNDS) * KEYS;
        assert!(is_told_all || index >= LANGUAGES.len(), "{} puts at {}", desk.puts, desk.program);
    }

    keepers.iter_mut().for_each(|keeper| keeper.program.process.crash().unwrap());
    for desk in &mut desks {
        while desk.stale.len() < LANGUAGES.len() {
            desk.step();
        }
    }
    let _again = Vec::from_iter((0..LANGUAGES.len()).map(|host| Keeper::start(&network, host, 250..400, truth)));
    for desk in &mut desks {
        let mut awaited = BTreeSet::from(LANGUAGES.map(|name| format!("in_step {name} 150")));
        while !awaited.is_empty() {
            awaited.remove(&desk.step());
        }
        assert_eq!(&desk.keys, truth, "{}", desk.program);
        while !desk.stale.is_empty() {
            desk.step();
        }
    }
}

#[test]
#[ignore = "needs what `make test-languages` builds"]
fn each_example_of_a_live_map_looks_up_what_rust_keeps() {
    let network = Network::with_hosts(2).unwrap();
    let publisher = network.host(0).run(|| Publisher::open(&Config::default(), "north-box")).unwrap();
    publisher.put(publisher.declare_state("signal.north").unwrap(), "N17", b"clear").unwrap();
    publisher.mark_complete();
    for mut example in [c("look_up"), python("bindings/python/examples/look_up.py"), java("LookUp")] {
        let mut program = Program::start(network.host(1), example.env("LINESIDE_BEHIND_AFTER", "1m"));
        assert_eq!(program.next_line(), "N17: clear", "{program}");
        program.finish();
    }
}

#[test]
#[ignore = "needs what `make test-languages` builds"]
fn every_watcher_is_told_of_a_publisher_in_another_format() {
    let network = Network::with_hosts(2).unwrap();
    lineside_interop::beat_in_another_format(network.host(0));
    for (language, pace) in LANGUAGES.into_iter().flat_map(|it| [(it, "every"), (it, "latest")]) {
        let desk = Program::start(network.host(1), peer(language).args([pace, "old-box"]));
        assert_eq!(desk.next_line(), "unreadable old-box", "{language}");
    }
}

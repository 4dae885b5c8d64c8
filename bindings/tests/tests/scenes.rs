//! One set of scenes on slow readers, large messages, signals, threads and exit, played in each language.
//!
//! Each program in `scenes/` takes a role. As `subscriber`, `max_age` (of 0.5 s) or `watcher` it reads the topic `scene`
//! in batches, and prints `ready`, `item SEQ BYTES`, `loss FIRST LAST`, and `grey` or `live` for each change of freshness.
//! After an item that begins with `p` it waits for a line. Where other threads may call meanwhile, one does. On SIGTERM it
//! closes its handle and prints `closed`. As `feed` it publishes 1,000 messages from four threads, and ends.

use std::thread::{self, sleep};
use std::time::Duration;

use lineside::{Config, Event, Publisher, Subscriber};
use lineside_interop::{Program, c, java, python};
use lineside_testnet::{Network, mortal};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

/// Longer than `behind_after` and the programs' `max_age`.
const PAUSE: Duration = Duration::from_millis(600);

fn config() -> Config {
    Config { window: Duration::from_secs(120), close_linger: Some(Duration::ZERO), ..Config::default() }
}

/// Each has a network of its own. Java's heap is far smaller than a backlog of large messages.
fn in_each_language(role: &str, scene: impl Fn(&Network, Program) + Sync) {
    let rust = mortal(env!("CARGO_BIN_EXE_rust-scene"));
    let play = |mut command: std::process::Command| {
        let network = Network::with_hosts(2).unwrap();
        command.arg(role).env("LINESIDE_WINDOW", "2m").env("JDK_JAVA_OPTIONS", "-Xmx32m");
        scene(&network, Program::start(network.host(1), command.env("LINESIDE_CLOSE_LINGER", "5s")));
    };
    thread::scope(|scope| {
        for command in [rust, c("scene"), python("bindings/tests/scenes/scene.py"), java("Scene")] {
            scope.spawn(|| play(command));
        }
    });
}

struct Reader {
    program: Program,
    publisher: Publisher,
    keeps_state: bool,
    is_grey: bool,
    next_seq: u64,
}

impl Reader {
    fn in_each_language(role: &str, scene: impl Fn(Self) + Sync) {
        in_each_language(role, |network, program| {
            let publisher = network.host(0).run(|| Publisher::open(&config(), "feed")).unwrap();
            let keeps_state = role == "watcher";
            if keeps_state {
                publisher.declare_state("scene").unwrap();
                publisher.mark_complete();
            }
            let before_ready = std::iter::repeat_with(|| program.next_line()).take_while(|line| line != "ready");
            let is_grey = before_ready.last().is_some_and(|line| line == "grey");
            scene(Self { program, publisher, keeps_state, is_grey, next_seq: 1 });
        });
    }

    fn send(&self, count: usize, bytes: &[u8]) -> u64 {
        let send = |_| match self.keeps_state {
            true => self.publisher.put(self.publisher.declare_state("scene")?, "key", bytes),
            false => self.publisher.publish(self.publisher.declare("scene")?, bytes),
        };
        (0..count).map(send).map(|seq| seq.unwrap().0).max().unwrap()
    }

    /// Requires that each number up to `last` is accounted for once and in order. For each item it returns the size, and
    /// whether the topic was grey.
    fn read_through(&mut self, last: u64) -> Vec<(u64, bool)> {
        let mut items = Vec::new();
        while self.next_seq <= last {
            let line = self.program.next_line();
            let numbers = Vec::from_iter(line.split(' ').flat_map(str::parse::<u64>));
            match (&line[..4], &numbers[..]) {
                ("grey" | "live", _) => self.is_grey = line == "grey",
                ("item", &[seq, bytes]) if seq == self.next_seq => {
                    items.push((bytes, self.is_grey));
                    self.next_seq += 1;
                }
                ("loss", &[first, last]) if first == self.next_seq => self.next_seq = last + 1,
                _ => assert_eq!(line, "ready", "{} was to give number {}", self.program, self.next_seq),
            }
        }
        items
    }

    /// The program is quick over several bursts, and then pauses over the first item of one. Returns the rest of that.
    fn pause_in_a_burst(&mut self, count: usize, bytes: &[u8]) -> Vec<(u64, bool)> {
        loop {
            for _ in 0..5 {
                let last = self.send(300, b"-");
                self.read_through(last);
            }
            let (first, last) = (self.send(1, b"p"), self.send(count, bytes));
            // On a busy machine, that item can itself be over a `max_age`.
            if !self.read_through(first).is_empty() {
                sleep(PAUSE);
                self.program.tell("");
                return self.read_through(last);
            }
        }
    }
}

#[test]
#[ignore = "needs what `make test-languages` builds"]
fn a_quick_reader_that_turns_slow_within_a_batch_is_warned_before_its_next_item() {
    for role in ["subscriber", "watcher"] {
        Reader::in_each_language(role, |mut it| {
            assert_eq!(it.pause_in_a_burst(50, b"-"), [(1, true); 50], "{}", it.program)
        });
    }
}

#[test]
#[ignore = "needs what `make test-languages` builds"]
fn messages_that_pass_their_max_age_within_a_batch_are_named_and_not_handed_over() {
    Reader::in_each_language("max_age", |mut it| assert_eq!(it.pause_in_a_burst(50, b"-"), [], "{}", it.program));
}

#[test]
#[ignore = "needs what `make test-languages` builds"]
fn a_reader_that_pauses_gets_its_whole_backlog_of_large_items() {
    for role in ["subscriber", "watcher"] {
        Reader::in_each_language(role, |mut it| {
            assert_eq!(it.pause_in_a_burst(40, &vec![0; 1_000_000]), [(1_000_000, true); 40], "{}", it.program);
        });
    }
}

#[test]
#[ignore = "needs what `make test-languages` builds"]
fn sigterm_ends_a_wait_that_has_no_timeout_and_the_program_then_exits() {
    for role in ["subscriber", "watcher"] {
        Reader::in_each_language(role, |mut it| {
            let last = it.send(1, b"-");
            it.read_through(last);
            sleep(PAUSE);
            kill(Pid::from_raw(it.program.process.id() as i32), Signal::SIGTERM).unwrap();
            it.program.first_line(|line| line == "closed");
            it.program.process.wait().unwrap();
        });
    }
}

#[test]
#[ignore = "needs what `make test-languages` builds"]
fn all_that_threads_publish_just_before_their_program_ends_is_delivered_and_then_closed() {
    in_each_language("feed", |network, mut program| {
        let mut desk = network.host(0).run(|| Subscriber::open(&config())).unwrap();
        desk.subscribe_from("scene", config().window).unwrap();
        let (mut seqs, mut is_closed) = (Vec::new(), false);
        while !is_closed {
            let batch = desk.poll(config().window).unwrap();
            assert!(!batch.is_empty(), "{program} did not close");
            batch.for_each(|event| match event {
                Event::Message(it) => seqs.push(it.seq.0),
                _ => is_closed |= matches!(event, Event::Closed(_)),
            });
        }
        assert!(seqs.into_iter().eq(1..=1000), "{program}");
        program.finish();
    });
}

#[test]
#[ignore = "needs what `make test-languages` builds"]
fn a_java_program_that_polls_on_after_running_out_of_heap_skips_nothing() {
    let (network, mut command) = (Network::with_hosts(1).unwrap(), java("FullHeap"));
    command.env("JDK_JAVA_OPTIONS", "-Xmx32m -XX:+UseSerialGC").env("LINESIDE_CLOSE_LINGER", "0s");
    let program = Program::start(network.host(0), command.env("LINESIDE_WINDOW", "2m"));
    assert_eq!([program.next_line(), program.next_line()], ["0", "0"]);
}

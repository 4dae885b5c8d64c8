//! Publishers and desks that a test can drive and watch.

use std::io::{BufRead, BufReader, Write};
use std::ops::RangeInclusive;
use std::process::{Command, Stdio};
use std::sync::{Arc, Mutex, mpsc};
use std::thread;
use std::time::Duration;

use lineside_testnet::{Namespace, Network, PATIENCE, Packet, Process, Tap, arrivals, mortal};
use serde::Deserialize;

pub struct Scene {
    pub network: Network,
    /// Whether the processes started next keep their standard error for the test to read.
    pub keeps_logs: bool,
    window: Duration,
}

impl Scene {
    /// The window is longer than any wait, so a loss notice can never be put down to a slow machine.
    pub fn new(hosts: usize) -> Self {
        Self::with_window(hosts, 2 * PATIENCE)
    }

    pub fn with_window(hosts: usize, window: Duration) -> Self {
        Self { network: Network::with_hosts(hosts).unwrap(), keeps_logs: false, window }
    }

    /// A publisher named `name`, of the topic `feed.<name>`.
    pub fn feed(&self, host: usize, name: &'static str) -> Feed {
        self.feed_with(host, name, &[])
    }

    pub fn feed_with(&self, host: usize, name: &'static str, environment: &[(&str, &str)]) -> Feed {
        self.feed_in(self.network.host(host), name, environment)
    }

    /// The same, in a namespace that need not be of the scene's network.
    pub fn feed_in(&self, host: &Namespace, name: &'static str, environment: &[(&str, &str)]) -> Feed {
        let mut command = self.lineside(&["pub", &format!("feed.{name}"), "--name", name]);
        command.envs(environment.iter().copied()).stdin(Stdio::piped());
        Feed { process: host.spawn(&mut command).unwrap(), name, sent: 0, padding: 100 }
    }

    /// A subscriber to every feed.
    pub fn desk(&self, host: usize) -> Desk {
        self.desk_with(host, &[])
    }

    pub fn desk_with(&self, host: usize, environment: &[(&str, &str)]) -> Desk {
        self.desk_in(self.network.host(host), environment)
    }

    pub fn desk_in(&self, host: &Namespace, environment: &[(&str, &str)]) -> Desk {
        let mut command = self.lineside(&["sub", "feed.>", "--json"]);
        command.envs(environment.iter().copied());
        let mut process = host.spawn(command.stdout(Stdio::piped())).unwrap();
        let output = BufReader::new(process.stdout.take().unwrap());
        let (sender, lines) = mpsc::channel();
        let reading = Arc::new(Mutex::new(()));
        let turnstile = reading.clone();
        thread::spawn(move || {
            output.lines().map_while(Result::ok).try_for_each(|line| {
                drop(turnstile.lock());
                sender.send(line)
            })
        });
        Desk { process, lines, reading }
    }

    fn lineside(&self, arguments: &[&str]) -> Command {
        let mut command = mortal(env!("CARGO_BIN_EXE_lineside"));
        command.env_clear().args(["--set", &format!("window={}ms", self.window.as_millis())]).args(arguments);
        if self.window > PATIENCE {
            // Too long to wait out.
            command.env("LINESIDE_CLOSE_LINGER", "500ms");
        }
        command.stderr(if self.keeps_logs { Stdio::piped() } else { Stdio::inherit() });
        command
    }
}

pub struct Feed {
    pub process: Process,
    pub name: &'static str,
    pub sent: u64,
    /// Bytes to add to each message.
    pub padding: usize,
}

impl Feed {
    /// Publishes `count` more messages, and returns their numbers.
    pub fn send(&mut self, count: u64) -> RangeInclusive<u64> {
        let numbers = self.sent + 1..=self.sent + count;
        self.sent += count;
        for seq in numbers.clone() {
            let line = self.text(seq) + "\n";
            self.process.stdin.as_mut().unwrap().write_all(line.as_bytes()).unwrap();
        }
        numbers
    }

    /// How a message begins, which tells it from every other of any process.
    pub fn label(&self, seq: u64) -> String {
        format!("<{seq} from {}>", self.process.id())
    }

    pub fn close(&mut self) {
        self.process.stdin = None;
    }

    fn text(&self, seq: u64) -> String {
        // No two stretches are alike, so a misplaced fragment shows.
        let padding = (seq..).flat_map(|n| format!(" {n}").into_bytes()).take(self.padding);
        self.label(seq) + &padding.map(char::from).collect::<String>()
    }
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Event {
    #[serde(default)]
    pub publisher: String,
    #[serde(default)]
    pub epoch: String,
    #[serde(flatten)]
    pub kind: Kind,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Kind {
    Message { seq: u64, payload: String },
    Loss { stream: String, first: u64, last: Option<u64>, cause: String },
    NewEpoch,
    Silent,
    Back,
    Closed,
    NameConflict,
    Unicast,
    OverBudget,
    Multicast,
    Behind { topic: String },
    Current { topic: String },
    Deaf { cause: String },
    Hearing,
    Blackout { length_us: u64 },
}

impl Kind {
    /// The open notice for topics that were never named.
    pub fn unnamed() -> Self {
        Self::Loss { stream: ">".into(), first: 1, last: None, cause: "publisher_gone".into() }
    }
}

impl Kind {
    /// Whether a starved machine can bring it about for a moment, at any point of any test.
    fn is_passing(&self) -> bool {
        use Kind::*;
        matches!(
            self,
            Silent
                | Back
                | Behind { .. }
                | Current { .. }
                | Deaf { .. }
                | Hearing
                | Blackout { .. }
                | Unicast
                | Multicast
        )
    }
}

pub struct Desk {
    pub process: Process,
    /// While this is locked, nobody reads the desk's output.
    pub reading: Arc<Mutex<()>>,
    lines: mpsc::Receiver<String>,
}

impl Desk {
    /// The next event, passing ones aside.
    #[track_caller]
    pub fn next(&self) -> Event {
        self.first_that(|kind| !kind.is_passing())
    }

    /// Expects `kind` next, and returns its epoch.
    #[track_caller]
    pub fn expect(&self, feed: &Feed, kind: Kind) -> String {
        let event = self.first_that(|other| *other == kind || !other.is_passing());
        assert_eq!((event.publisher.as_str(), event.kind), (feed.name, kind));
        event.epoch
    }

    /// Expects exactly these messages next, intact and in order.
    #[track_caller]
    pub fn expect_messages(&self, feed: &Feed, numbers: RangeInclusive<u64>) {
        for seq in numbers {
            self.expect(feed, Kind::Message { seq, payload: feed.text(seq) });
        }
    }

    #[track_caller]
    fn first_that(&self, is_wanted: impl Fn(&Kind) -> bool) -> Event {
        let mut events = arrivals(&self.lines).map(|line| serde_json::from_str::<Event>(&line).unwrap());
        events.find(|event| is_wanted(&event.kind)).expect("the desk should have had an event")
    }
}

/// Passes everything, and keeps a copy.
pub fn record(tap: &Tap) -> mpsc::Receiver<Packet> {
    let (keep, tape) = mpsc::channel();
    tap.set_filter(move |packet| {
        _ = keep.send(packet.clone());
        vec![packet]
    });
    tape
}

/// Waits until each desk has found the feed, and so is owed all that it sends from now on.
#[track_caller]
pub fn meet(feed: &Feed, desks: &[&Desk]) {
    for desk in desks {
        desk.expect(feed, Kind::NewEpoch);
    }
}

/// Sends `count` messages, and expects them next at every desk.
#[track_caller]
pub fn exchange(feed: &mut Feed, count: u64, desks: &[&Desk]) {
    let numbers = feed.send(count);
    for desk in desks {
        desk.expect_messages(feed, numbers.clone());
    }
}

/// Closes the feed. Nothing may come first, so no duplicate or notice is hiding behind what the test has seen.
#[track_caller]
pub fn finish(feed: &mut Feed, desks: &[&Desk]) {
    feed.close();
    for desk in desks {
        desk.expect(feed, Kind::Closed);
    }
}

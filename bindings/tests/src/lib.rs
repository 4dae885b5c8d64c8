//! Runs the programs that `make/bindings.mk` builds, each on a host of a private network.

use std::io::{BufRead, BufReader, Write};
use std::net::UdpSocket;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::mpsc::{self, Receiver};
use std::thread;
use std::time::{Duration, Instant};

use lineside_testnet::{Host, Process, mortal};

/// Only a test that has already failed waits this long.
const PATIENCE: Duration = Duration::from_secs(120);

/// A path in the repository.
pub fn in_repository(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(path)
}

/// Runs a script with the wheel that was last built.
pub fn python(script: &str) -> Command {
    let mut command = mortal(in_repository("target/bindings/python/bin/python"));
    command.arg(in_repository(script));
    command
}

/// Runs a class with the jar that was last built.
pub fn java(class: &str) -> Command {
    let mut command = mortal("java");
    command.env("CLASSPATH", "java:lineside.jar").current_dir(in_repository("target/bindings")).arg(class);
    command
}

/// Runs a C program with the library from the Debian package.
pub fn c(program: &str) -> Command {
    mortal(in_repository("target/bindings/c").join(program))
}

/// A running program whose input and output are lines.
pub struct Program {
    /// The process itself.
    pub process: Process,
    description: String,
    lines: Receiver<String>,
}

impl Program {
    /// Starts it with the default settings, apart from any variables that `command` sets.
    pub fn start(host: &Host, command: &mut Command) -> Self {
        let description = format!("{command:?}");
        command.env("LINESIDE_CONFIG", "/dev/null").stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut process = host.spawn(command).unwrap_or_else(|error| panic!("{description}: {error}"));
        let output = BufReader::new(process.stdout.take().expect("piped above"));
        let (sender, lines) = mpsc::channel();
        thread::spawn(move || output.lines().map_while(Result::ok).try_for_each(|line| sender.send(line)));
        Self { process, description, lines }
    }

    /// Writes a line.
    pub fn tell(&mut self, line: &str) {
        writeln!(self.process.stdin.as_ref().expect("not finished"), "{line}").unwrap();
    }

    /// The next line that it prints.
    pub fn next_line(&self) -> String {
        self.first_line(|_| true)
    }

    /// The next line that it prints and that `is_wanted`. Others are passed over.
    pub fn first_line(&self, is_wanted: impl Fn(&str) -> bool) -> String {
        let (deadline, mut passed_over) = (Instant::now() + PATIENCE, Vec::new());
        loop {
            match self.lines.recv_timeout(deadline.saturating_duration_since(Instant::now())) {
                Ok(line) if is_wanted(&line) => return line,
                Ok(line) => passed_over.push(line),
                Err(error) => panic!("{}: {error}, after {passed_over:#?}", self.description),
            }
        }
    }

    /// Ends its input, and requires that it then succeeds.
    pub fn finish(&mut self) {
        let status = self.process.wait().unwrap();
        assert!(status.success(), "{}: {status}", self.description);
    }
}

impl std::fmt::Display for Program {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&self.description)
    }
}

/// Sends what began a heartbeat of `old-box` in wire format 6, for a minute at most.
pub fn beat_in_another_format(host: &lineside_testnet::Namespace) {
    let addresses = lineside::Config::default().addresses();
    host.spawn_thread(move || {
        let socket = UdpSocket::bind((lineside_testnet::address_of(0), 0)).unwrap();
        for _ in 0..1200 {
            _ = socket.send_to(
                b"L\x06\x10\xb2\xca\x96\x5d\x2f\x60\x3f\x14\x22\x2b\xdd\xfb\xe3\x38\x11\x4c\x07old-box",
                (addresses.first_group, addresses.port),
            );
            thread::sleep(std::time::Duration::from_millis(50));
        }
    });
}

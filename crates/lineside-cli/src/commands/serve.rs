//! `lineside serve`

use std::ffi::OsString;
use std::io::{self, Read, Seek, Write};
use std::os::fd::AsFd;
use std::os::unix::ffi::OsStrExt;
use std::process::{Child, Command, ExitCode, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use lineside::{Config, MAX_REQUEST_BYTES, Publisher, Request, Server};
use lineside_recording::state_output::harmless;
use nix::poll::{PollFd, PollFlags, ppoll};
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::io::ioctl_fionbio;

use crate::interrupt::Interrupt;
use crate::role_options::default_name;
use crate::say;

const LOOK_AT_EXIT_EVERY: Duration = Duration::from_millis(10);

/// How long output may go on after the command has exited.
const LONGEST_TAIL: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
#[command(
    group = clap::ArgGroup::new("action").required(true),
    after_help = "COMMAND is run for one request at a time, with the payload as its standard input, and REQUEST_TOPIC and \
REQUEST_CALLER in its environment. What it prints is the reply, up to a second after it exits. If it fails, or prints over 64 KiB, the caller is told that \
the outcome is unknown. So to decline a request, print why and exit with 0.

Examples:
  lineside serve route.north --name interlocking -- ./set-route.sh
  lineside serve 'route.*' --reply set"
)]
pub struct Arguments {
    /// Topics, in which * stands for one token and a final > for one or more
    #[arg(required = true, value_name = "PATTERN")]
    patterns: Vec<String>,
    /// The publisher's name [default: HOST-PID]
    #[arg(long)]
    name: Option<String>,
    /// Print each request, and reply with this
    #[arg(long, value_name = "TEXT", group = "action")]
    reply: Option<OsString>,
    /// Exit after so many requests
    #[arg(long, value_name = "N")]
    count: Option<u64>,
    /// Run this for each request
    #[arg(last = true, group = "action")]
    command: Vec<OsString>,
}

pub fn run(config: &Config, arguments: Arguments) -> Result<ExitCode> {
    arguments.patterns.iter().try_for_each(|it| lineside::check_pattern(it))?;
    let too_long = arguments.reply.as_ref().is_some_and(|it| it.len() > MAX_REQUEST_BYTES);
    ensure!(!too_long, "--reply is longer than the limit of {} bytes", MAX_REQUEST_BYTES);
    if let Some(program) = arguments.command.first() {
        which::which(program).with_context(|| format!("cannot run {}", program.display()))?;
    }
    let (name, interrupt) = (arguments.name.clone().map_or_else(default_name, Ok)?, Interrupt::watch()?);
    // It publishes nothing, so its crash should cast doubt on as little as can be.
    let scope = if config.scope.is_empty() { arguments.patterns.clone() } else { config.scope.clone() };
    let publisher = Publisher::open(&Config { scope, ..config.clone() }, &name)?;
    let patterns = arguments.patterns.join(" ");
    let server = publisher.serve(&patterns)?;
    say(format_args!("# serving {patterns} as {name}, until Ctrl-C"));
    serve(&server, &arguments, &interrupt)?;
    server.close();
    publisher.close()?;
    Ok(ExitCode::SUCCESS)
}

fn serve(server: &Server, arguments: &Arguments, interrupt: &Interrupt) -> Result<()> {
    let mut left = arguments.count.unwrap_or(u64::MAX);
    while left > 0 && !interrupt.is_requested() {
        let Some(request) = server.receive(Interrupt::CHECK_INTERVAL)? else { continue };
        left -= 1;
        if let Some(reply) = &arguments.reply {
            writeln!(io::stdout(), "{} {}", request.topic(), harmless(request.payload()))?;
            request.reply(reply.as_bytes())?;
            continue;
        }
        let program = arguments.command[0].display();
        let child = start(&arguments.command, &request).with_context(|| format!("cannot run {program}"))?;
        match finish(child, &request, interrupt) {
            Ok(reply) => request.reply(&reply)?,
            Err(error) => {
                say(format_args!("lineside: no reply to {} on {}: {error:#}", request.caller(), request.topic()))
            }
        }
    }
    Ok(())
}

/// Its input is a file in memory, so that it may read as little of that as it likes, and write first.
fn start(command: &[OsString], request: &Request) -> io::Result<Child> {
    let mut input = std::fs::File::from(memfd_create("request", MemfdFlags::CLOEXEC)?);
    input.write_all(request.payload())?;
    input.rewind()?;
    Command::new(&command[0])
        .args(&command[1..])
        .env("REQUEST_TOPIC", request.topic())
        .env("REQUEST_CALLER", request.caller().to_string())
        .stdin(input)
        .stdout(Stdio::piped())
        .spawn()
}

/// The reply ends with the command's output, which a filter such as `tee` closes soon after the command's exit. A job that the
/// command leaves running may keep it open for ever.
fn finish(mut child: Child, request: &Request, interrupt: &Interrupt) -> Result<Vec<u8>> {
    let (mut pipe, mut output) = (child.stdout.take(), Vec::new());
    pipe.iter().try_for_each(|it| ioctl_fionbio(it, true))?;
    let mut ends_at = None;
    let status = loop {
        let status = child.try_wait()?;
        if let Some(open) = &mut pipe {
            match open.take((MAX_REQUEST_BYTES + 1 - output.len()) as u64).read_to_end(&mut output) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                // It has been closed, or has had too much.
                outcome => pipe = outcome.map(|_| None)?,
            }
        }
        if let Some(status) = status {
            let ends_at = *ends_at.get_or_insert_with(|| Instant::now() + LONGEST_TAIL.min(request.time_left() / 2));
            if pipe.is_none() || Instant::now() >= ends_at {
                break status;
            }
        }
        ensure!(
            !(interrupt.is_requested() && request.time_left().is_zero()),
            "the command was still running, and was left to run"
        );
        let mut waits = Vec::from_iter(pipe.iter().map(|it| PollFd::new(it.as_fd(), PollFlags::POLLIN)));
        let pause = if waits.is_empty() { LOOK_AT_EXIT_EVERY / 20 } else { LOOK_AT_EXIT_EVERY };
        _ = ppoll(&mut waits, Some(pause.into()), None);
    };
    // A job would be killed if it printed to a closed pipe.
    if let Some(mut open) = pipe {
        ioctl_fionbio(&open, false)?;
        std::thread::Builder::new().spawn(move || io::copy(&mut open, &mut io::sink()))?;
    }
    ensure!(
        output.len() <= MAX_REQUEST_BYTES,
        "the command's output is longer than the limit of {MAX_REQUEST_BYTES} bytes"
    );
    ensure!(status.success(), "the command ended with {status}");
    Ok(output)
}

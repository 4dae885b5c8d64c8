//! `lineside request`

use std::ffi::OsString;
use std::io::{self, IsTerminal, Read, Write};
use std::os::unix::ffi::OsStringExt;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use lineside::{Answer, Caller, Config, MAX_REQUEST_BYTES};
use lineside_recording::state_output::{Value, harmless};
use serde::Serialize;

use super::EXIT_LOSS;
use crate::say;

const EXIT_NOT_DELIVERED: u8 = 4;

#[derive(clap::Args)]
#[command(after_help = "The request is handed to a server's application at most once, and not after the timeout.

Exit codes:
  0     it replied, and the reply is printed
  3     unknown: it may have been carried out, so look before you send it again
  4     not delivered: it has not been carried out, and never will be
  1, 2  a failure or bad usage, and nothing was sent

Examples:
  lineside request route.north R17
  lineside request timetable.load --timeout 10s --json < today.bin")]
pub struct Arguments {
    /// The topic, which chooses the server
    topic: String,
    /// What to send, of up to 64 KiB [default: all of standard input]
    payload: Option<OsString>,
    /// The longest to wait
    #[arg(long, value_name = "TIME", default_value = "2s", value_parser = humantime::parse_duration)]
    timeout: Duration,
    /// Print any answer as one line of JSON
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
#[serde(tag = "answer", rename_all = "snake_case")]
enum Json<'a> {
    Reply {
        publisher: &'a str,
        epoch: String,
        #[serde(flatten)]
        value: Value,
    },
    NotDelivered {
        reason: &'a str,
    },
    Unknown,
}

pub fn run(config: &Config, arguments: Arguments) -> Result<ExitCode> {
    lineside::check_topic(&arguments.topic)?;
    let caller = Caller::open(config)?;
    let payload = match arguments.payload {
        Some(payload) => payload.into_vec(),
        None => read_whole(io::stdin().lock()).context("standard input")?,
    };
    let answer = caller.request(&arguments.topic, &payload, arguments.timeout)?;
    let code = match answer {
        Answer::Reply(_) => 0,
        Answer::NotDelivered(reason) => {
            say(format_args!("lineside: not delivered: {reason}"));
            EXIT_NOT_DELIVERED
        }
        Answer::Unknown => {
            say("lineside: unknown: no reply came, and the request may have been carried out");
            EXIT_LOSS
        }
    };
    // A plain failure would say that nothing was sent.
    Ok(ExitCode::from(match print(&answer, arguments.json) {
        Err(error) if code == 0 && error.kind() != io::ErrorKind::BrokenPipe => {
            say(format_args!("lineside: the request was carried out, but its reply cannot be written: {error}"));
            EXIT_LOSS
        }
        _ => code,
    }))
}

/// All of a request or a reply.
fn read_whole(input: impl Read) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    input.take(MAX_REQUEST_BYTES as u64 + 1).read_to_end(&mut bytes)?;
    ensure!(bytes.len() <= MAX_REQUEST_BYTES, "it is longer than the limit of {MAX_REQUEST_BYTES} bytes");
    Ok(bytes)
}

fn print(answer: &Answer, is_json: bool) -> io::Result<()> {
    let mut out = io::stdout().lock();
    if is_json {
        let json = match answer {
            Answer::Reply(it) => {
                Json::Reply { publisher: &it.publisher, epoch: it.epoch.to_string(), value: Value::of(&it.payload) }
            }
            Answer::NotDelivered(reason) => Json::NotDelivered { reason: reason.name() },
            Answer::Unknown => Json::Unknown,
        };
        writeln!(out, "{}", serde_json::to_string(&json)?)?;
    } else if let Answer::Reply(reply) = answer {
        match out.is_terminal() {
            true => writeln!(out, "{}", harmless(reply.payload.strip_suffix(b"\n").unwrap_or(&reply.payload)))?,
            false => out.write_all(&reply.payload)?,
        }
    }
    out.flush()
}

//! `lineside web`

use std::net::{SocketAddr, TcpListener};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use lineside::{Config, Event};
use lineside_recording::event_output::Json;
use lineside_web::{Desk, Hub, Origins, Selection};
use serde_json::value::{RawValue, to_raw_value};

use crate::interrupt::Interrupt;
use crate::table::show;

#[derive(clap::Args)]
#[command(
    after_help = "Run it on the display's own host. The page turns grey within a second of losing a feed, or this process.
It has no passwords and no TLS: whoever can connect can read these topics.

Examples:
  lineside web 'signal.>' --expect north-box,south-box
  lineside web 'signal.>' 'alarm.>' --page ./wall-display"
)]
pub struct Arguments {
    /// Topics, in which * stands for one token and a final > for one or more
    #[arg(required = true, value_name = "PATTERN")]
    patterns: Vec<String>,
    /// The publishers and feeds, of state or of messages, without which the page is not live. Keys come from no others
    #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
    expect: Vec<String>,
    /// Where to listen. Port 0 picks a free one
    #[arg(long, value_name = "ADDRESS:PORT", default_value = "127.0.0.1:8080")]
    listen: SocketAddr,
    /// Serve the files of this folder, in place of the plain page
    #[arg(long, value_name = "DIR")]
    page: Option<PathBuf>,
    /// Let the pages of this origin read the events too, such as http://wall.example:8080
    #[arg(long, value_name = "ORIGIN")]
    allow_origin: Vec<String>,
    /// Stop after this long, such as 10s
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    timeout: Option<Duration>,
}

pub fn run(config: &Config, arguments: Arguments) -> Result<ExitCode> {
    let interrupt = Interrupt::watch()?;
    let origins = Origins::new(&arguments.allow_origin).map_err(|why| anyhow!(why))?;
    if let Some(folder) = &arguments.page {
        ensure!(folder.join("index.html").is_file(), "{} has no index.html", folder.display());
    }
    let pages = arguments.page.as_deref().map_or_else(lineside_web::plain_page, lineside_web::folder);
    let listener = TcpListener::bind(arguments.listen)
        .with_context(|| format!("cannot listen on {}; give another port with --listen", arguments.listen))?;
    let address = listener.local_addr()?;

    let [patterns, expected] =
        [&arguments.patterns, &arguments.expect].map(|it| Vec::from_iter(it.iter().map(String::as_str)));
    let (hub, selection) =
        (Hub::default(), Selection { patterns: &patterns, expected: &expected, write_event: Some(write_event) });
    let mut desk = Desk::open(config, &selection, &hub)?;
    lineside_web::serve(listener, &hub, origins, pages).context("cannot start the server")?;
    show(format_args!("Open http://{address}/ in a browser.\n")).context("cannot write the address")?;

    let started = Instant::now();
    while !interrupt.is_requested() && arguments.timeout.is_none_or(|it| started.elapsed() < it) {
        desk.send_frame()?;
    }
    Ok(ExitCode::SUCCESS)
}

fn write_event(event: Event<'_>) -> Box<RawValue> {
    to_raw_value(&Json::of(event)).expect("it has only strings for keys")
}

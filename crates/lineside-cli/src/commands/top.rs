//! `lineside top`

use std::io::{self, ErrorKind, IsTerminal, Write};
use std::process::ExitCode;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use anyhow::Result;
use lineside::Config;
use ratatui::DefaultTerminal;
use ratatui::crossterm::event::{self, Event, KeyCode, KeyModifiers};

use crate::interrupt::Interrupt;
use crate::survey::screen::{Screen, WORST_DESKS};
use crate::survey::{Surveyor, tables};

const KEYBOARD_INTERVAL: Duration = Duration::from_millis(30);

#[derive(clap::Args)]
#[command(
    after_help = "It asks the publishers, each of which names the desks that are worst off, so it costs a desk nothing.

A desk is STARVED if it loses half its packets, BEHIND if its application has been told so, or for 5 s has had an \
incomplete watch or left its live map unread, LOSSY if it loses far more packets than the others, \
SILENT if it has stopped reporting (it hangs, is cut off, or has crashed), and DETOURED if \
multicast fails it and it lives on unicast. PARITY, REPAIR and CATCH-UP are \
packets, as a share of those with live data.

Examples:
  lineside top
  lineside top --json --count 1 | jq '.desks[0]'"
)]
pub struct Arguments {
    /// The time between updates
    #[arg(long, value_name = "TIME", default_value = "1s", value_parser = humantime::parse_duration)]
    interval: Duration,
    /// Print this many updates as plain text, and stop
    #[arg(long, value_name = "N")]
    count: Option<u64>,
    /// Print each update as one line of JSON
    #[arg(long)]
    json: bool,
}

pub fn run(config: &Config, arguments: Arguments) -> Result<ExitCode> {
    let interrupt = Interrupt::watch()?;
    let mut top = Top { surveyor: Surveyor::open(config)?, bus: &config.bus, interval: arguments.interval, interrupt };
    if arguments.json || arguments.count.is_some() || !io::stdout().is_terminal() {
        top.print(arguments.count.unwrap_or(u64::MAX), arguments.json)?;
    } else {
        ratatui::run(|terminal| top.interact(terminal))?;
    }
    Ok(ExitCode::SUCCESS)
}

struct Top<'a> {
    surveyor: Surveyor,
    bus: &'a str,
    interval: Duration,
    interrupt: Interrupt,
}

impl Top<'_> {
    fn print(&mut self, count: u64, json: bool) -> Result<()> {
        for _ in 0..count {
            self.surveyor.watch(self.interval)?;
            if self.interrupt.is_requested() {
                break;
            }
            let survey = self.surveyor.survey();
            let text = if json {
                serde_json::to_string(&survey)?
            } else {
                let mut desks = tables::desks(&survey);
                desks.rows.truncate(WORST_DESKS);
                format!("{}\n\n{desks}\n{}", tables::headline(self.bus, &survey), tables::loads(&survey))
            };
            match writeln!(io::stdout(), "{text}") {
                Err(error) if error.kind() == ErrorKind::BrokenPipe => break,
                outcome => outcome?,
            }
        }
        Ok(())
    }

    fn interact(&mut self, terminal: &mut DefaultTerminal) -> Result<()> {
        let mut screen = Screen::new(self.bus, self.surveyor.survey());
        let (mut surveyed_at, mut has_changed) = (Instant::now(), true);
        // Crossterm's read never returns once its terminal has hung up, so it has a thread that nobody waits for.
        let (sender, events) = mpsc::sync_channel(64);
        std::thread::Builder::new().spawn(move || while sender.send(event::read()).is_ok() {})?;
        let terminals = || (io::stdin().is_terminal(), io::stdout().is_terminal());
        let at_first = terminals();
        while !self.interrupt.is_requested() {
            if terminals() != at_first {
                // There is nothing to restore, and ratatui would panic as it said so.
                std::process::exit(1);
            }
            if std::mem::take(&mut has_changed) {
                terminal.draw(|frame| screen.draw(frame))?;
            }
            self.surveyor.watch(KEYBOARD_INTERVAL)?;
            if surveyed_at.elapsed() >= self.interval && !screen.is_frozen {
                (screen.survey, surveyed_at, has_changed) = (self.surveyor.survey(), Instant::now(), true);
            }
            for event in events.try_iter() {
                has_changed = true;
                let Event::Key(key) = event? else { continue };
                match key.code {
                    KeyCode::Char('q') | KeyCode::Esc => return Ok(()),
                    KeyCode::Char('c') if key.modifiers == KeyModifiers::CONTROL => return Ok(()),
                    code => screen.press(code),
                }
            }
        }
        Ok(())
    }
}

//! `lineside top`

use std::io::{self, ErrorKind, IsTerminal, Write};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::Result;
use lineside::Config;
use ratatui::crossterm::event::{self, Event, KeyCode, KeyModifiers};
use ratatui::layout::{Constraint, Layout, Rect};
use ratatui::style::Stylize;
use ratatui::text::{Line, Text};
use ratatui::{DefaultTerminal, Frame};

use crate::interrupt::Interrupt;
use crate::survey::{Survey, Surveyor};
use crate::survey_tables::{self as tables, is_trouble};
use crate::table::Table;

/// How many desks the overview shows.
const WORST_DESKS: usize = 12;
const KEYBOARD_INTERVAL: Duration = Duration::from_millis(30);

#[derive(clap::Args)]
#[command(
    after_help = "It asks the publishers, each of which names the desks that are worst off, so it costs a desk nothing.

A desk is STARVED if it loses half its packets, BEHIND if it lacks 1,000 messages, LOSSY if it loses far more packets than \
the others, and SILENT if it has stopped reporting: it hangs, is cut off, or has crashed. PARITY, REPAIR and CATCH-UP are \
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
        let mut screen =
            Screen { bus: self.bus, survey: self.surveyor.survey(), page: 0, first_row: 0, is_frozen: false };
        let (mut surveyed_at, mut has_changed) = (Instant::now(), true);
        while !self.interrupt.is_requested() {
            if std::mem::take(&mut has_changed) {
                terminal.draw(|frame| screen.draw(frame))?;
            }
            self.surveyor.watch(KEYBOARD_INTERVAL)?;
            if surveyed_at.elapsed() >= self.interval && !screen.is_frozen {
                (screen.survey, surveyed_at, has_changed) = (self.surveyor.survey(), Instant::now(), true);
            }
            while event::poll(Duration::ZERO)? {
                has_changed = true;
                let Event::Key(key) = event::read()? else { continue };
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

const PAGES: [&str; 4] = ["overview", "desks", "epochs", "topics"];

struct Screen<'a> {
    bus: &'a str,
    survey: Survey,
    page: usize,
    first_row: usize,
    is_frozen: bool,
}

impl Screen<'_> {
    fn press(&mut self, key: KeyCode) {
        match key {
            KeyCode::Tab | KeyCode::Right => (self.page, self.first_row) = ((self.page + 1) % PAGES.len(), 0),
            KeyCode::BackTab | KeyCode::Left => {
                (self.page, self.first_row) = ((self.page + PAGES.len() - 1) % PAGES.len(), 0)
            }
            KeyCode::Down => self.first_row += 1,
            KeyCode::Up => self.first_row = self.first_row.saturating_sub(1),
            KeyCode::PageDown => self.first_row += 20,
            KeyCode::PageUp => self.first_row = self.first_row.saturating_sub(20),
            KeyCode::Char(' ') => self.is_frozen ^= true,
            _ => {}
        }
    }

    fn draw(&mut self, frame: &mut Frame<'_>) {
        let rows = [Constraint::Length(3), Constraint::Fill(1), Constraint::Length(1)];
        let [head, mut body, foot] = Layout::vertical(rows).areas(frame.area());
        frame.render_widget(Text::from(tables::headline(self.bus, &self.survey)).bold(), head);
        let scrolled = match PAGES[self.page] {
            "overview" => {
                let desks = tables::desks(&self.survey);
                let height = (desks.rows.len().min(WORST_DESKS) as u16 + 1).min(body.height / 2);
                let upper;
                [upper, body] =
                    Layout::vertical([Constraint::Length(height), Constraint::Fill(1)]).spacing(1).areas(body);
                draw_table(frame, upper, &desks, 0);
                tables::loads(&self.survey)
            }
            "desks" => tables::desks(&self.survey),
            "epochs" => tables::roll(&self.survey),
            _ => {
                let mut busiest: Vec<_> = self.survey.topics.iter().collect();
                busiest.sort_by_key(|it| std::cmp::Reverse(it.messages_per_second.map(|rate| rate as u64)));
                tables::topics(busiest)
            }
        };
        self.first_row = self.first_row.min((scrolled.rows.len() + 1).saturating_sub(body.height.into()));
        draw_table(frame, body, &scrolled, self.first_row);

        let tabs = PAGES.iter().map(|&page| {
            if page == PAGES[self.page] { format!(" {page} ").reversed() } else { format!(" {page} ").into() }
        });
        let space = if self.is_frozen { "FROZEN, space resumes" } else { "space freezes" };
        frame.render_widget(
            Line::from_iter(tabs.chain([format!("  tab turns, ↑↓ scroll, {space}, q quits").dim()])),
            foot,
        );
    }
}

fn draw_table(frame: &mut Frame<'_>, area: Rect, table: &Table, first_row: usize) {
    let state_column = table.heading.iter().position(|&title| title == "STATE");
    let mut lines = table.lines().into_iter().map(Line::from);
    let heading = lines.next().map(Stylize::reversed);
    let rows = lines.zip(&table.rows).skip(first_row).take(area.height.into()).map(|(line, row)| {
        if state_column.is_some_and(|column| is_trouble(&row[column])) { line.red().bold() } else { line }
    });
    frame.render_widget(Text::from_iter(heading.into_iter().chain(rows)), area);
}

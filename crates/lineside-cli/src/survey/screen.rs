//! A survey on a terminal, in pages that can be turned and scrolled.

use ratatui::Frame;
use ratatui::crossterm::event::KeyCode;
use ratatui::layout::{Constraint, Layout, Rect};
use ratatui::style::Stylize;
use ratatui::text::{Line, Text};

use super::Survey;
use super::tables::{self, is_trouble};
use crate::table::Table;

/// How many desks the overview shows.
pub const WORST_DESKS: usize = 12;
const PAGES: [&str; 4] = ["overview", "desks", "epochs", "topics"];

pub struct Screen<'a> {
    bus: &'a str,
    pub survey: Survey,
    page: usize,
    first_row: usize,
    pub is_frozen: bool,
}

impl<'a> Screen<'a> {
    pub fn new(bus: &'a str, survey: Survey) -> Self {
        Self { bus, survey, page: 0, first_row: 0, is_frozen: false }
    }

    pub fn press(&mut self, key: KeyCode) {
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

    pub fn draw(&mut self, frame: &mut Frame<'_>) {
        let headline = Text::from(tables::headline(self.bus, &self.survey)).bold();
        let rows = [Constraint::Length(headline.height() as u16 + 1), Constraint::Fill(1), Constraint::Length(1)];
        let [head, mut body, foot] = Layout::vertical(rows).areas(frame.area());
        frame.render_widget(headline, head);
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

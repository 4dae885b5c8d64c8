//! A survey, in columns.

use std::collections::BTreeSet;
use std::time::Duration;

use bytesize::ByteSize;
use lineside_proto::wire::VERSION;

use super::desk::{Desk, DeskState};
use super::{Publisher, Rates, Survey, Topic};
use crate::doctor::paths::NO_MULTICAST;
use crate::table::{Table, desk_label, short, span};

/// So many desks' names fit on a line.
const MOST_NAMED: usize = 3;

pub fn headline(bus: &str, survey: &Survey) -> String {
    let findings = survey.findings.iter().map(|finding| format!("\n{}", finding.to_string().trim_end()));
    if survey.publishers.is_empty() {
        return format!(
            "{bus}: no publisher is heard; `lineside doctor` may say why\nIf one is running: {NO_MULTICAST}{}",
            String::from_iter(findings)
        );
    }
    let total = |rate: fn(Rates) -> f64| short(survey.publishers.iter().filter_map(|it| it.per_second).map(rate).sum());
    let desks = |state| survey.desks.iter().filter(|desk| desk.state == state).count();
    let lans = Vec::from_iter(survey.lans.iter().map(ToString::to_string)).join("; ");
    let findings = (!lans.is_empty()).then(|| format!("\nLANs: {lans}")).into_iter().chain(findings);
    let running = || survey.publishers.iter().filter(|it| !matches!(it.state, "closed" | "silent"));
    let most = running().filter_map(|it| it.desks).fold(survey.desks.len(), |most, count| most.max(count as usize));
    let scope = survey.leaves_desks_out.then(|| format!(" (the worst {} of {most} or more)", survey.desks.len()));
    let scope = scope.unwrap_or_default();
    format!(
        "{bus}: {} of {} publishers live, {} topics, {} msg/s, {}bit/s\nDesks{scope}: {} starved, {} behind, {} lossy, {} silent, {} detoured{}{}",
        survey.publishers.iter().filter(|it| it.state == "live").count(),
        survey.publishers.len(),
        running().map(|it| u64::from(it.topics)).sum::<u64>(),
        total(|it| it.messages),
        total(|it| it.bits),
        desks(DeskState::Starved),
        desks(DeskState::Behind),
        desks(DeskState::Lossy),
        desks(DeskState::Silent),
        desks(DeskState::Detoured),
        price(survey).unwrap_or_default(),
        String::from_iter(findings),
    )
}

/// A line of its own, if some lanes are at their cheapest price.
fn price(survey: &Survey) -> Option<String> {
    let count = survey.publishers.iter().filter(|it| it.is_cheapest).count();
    let askers =
        survey.desks.iter().filter(|desk| survey.publishers.iter().any(|it| it.cheapest_for.contains(&desk.address)));
    let names = Vec::from_iter(askers.map(|desk| desk_label(desk.name.as_ref(), desk.address)));
    let whom = match names.len() {
        0 => "desks that have left".to_owned(),
        1..=MOST_NAMED => names.join(", "),
        all => format!("{} and {} more", names[..MOST_NAMED].join(", "), all - MOST_NAMED),
    };
    (count > 0).then(|| format!("\nCheapest price at {count} of {} publishers, for {whom}", survey.publishers.len()))
}

pub fn all_desks(desks: &[Desk], missing: &BTreeSet<String>) -> Table {
    let heading = &["DESK", "ADDRESS", "VERSION", "STATE", "BEHIND BY", "BACKLOG", "LOSS", "LAST HEARD"];
    let rows = desks.iter().map(|desk| {
        vec![
            or_dash(desk.name.clone()),
            desk.address.to_string(),
            or_dash(desk.version.clone()),
            desk_state(desk),
            or_dash(desk.behind_s.map(seconds)),
            short(desk.backlog_messages as f64),
            percent(desk.loss),
            seconds(desk.last_heard_s),
        ]
    });
    let missing = missing.iter().map(|name| [name, "-", "-", "MISSING", "-", "-", "-", "-"].map(str::to_owned).into());
    Table { heading, name_columns: 4, rows: rows.chain(missing).collect() }
}

fn desk_state(desk: &Desk) -> String {
    state(&format!("{:?}", desk.state).to_lowercase())
}

pub fn desks(survey: &Survey) -> Table {
    let rows = survey.desks.iter().map(|desk| {
        vec![
            desk_label(desk.name.as_ref(), desk.address),
            desk_state(desk),
            or_dash(desk.behind_s.map(seconds)),
            short(desk.backlog_messages as f64),
            percent(desk.loss),
            short(desk.naks_per_second as f64),
            seconds(desk.round_trip_s),
            seconds(desk.last_heard_s),
            desk.named_by.to_string(),
        ]
    });
    let heading = &["WORST DESKS", "STATE", "BY", "BACKLOG", "LOSS", "NAK/S", "ROUND TRIP", "LAST HEARD", "NAMED BY"];
    Table { heading, name_columns: 2, rows: rows.collect() }
}

/// Who is there.
pub fn roll(survey: &Survey) -> Table {
    let rows = survey.publishers.iter().map(|it| {
        let if_known = |figure: String| or_dash((it.wire_format == VERSION).then_some(figure));
        vec![
            it.name.clone(),
            it.epoch.clone(),
            it.address.to_string(),
            state(it.state),
            if_known(seconds(it.uptime_s)),
            if_known(seconds(it.window_s)),
            if_known(it.topics.to_string()),
            if_known(it.groups.to_string()),
            desk_count(it),
            rate(it, |it| it.messages),
        ]
    });
    let heading = &["PUBLISHER", "EPOCH", "ADDRESS", "STATE", "UP", "WINDOW", "TOPICS", "GROUPS", "DESKS", "MSG/S"];
    Table { heading, name_columns: 4, rows: rows.collect() }
}

/// How hard each publisher is working, with any in trouble first and then the busiest.
pub fn loads(survey: &Survey) -> Table {
    let mut publishers: Vec<_> = survey.publishers.iter().collect();
    publishers.sort_by_key(|it| (!is_trouble(it.state), std::cmp::Reverse(it.per_second.map(|it| it.messages as u64))));
    let rows = publishers.into_iter().map(|it| {
        let share =
            |part: fn(Rates) -> f64| or_dash(it.per_second.map(|it| percent(part(it) / it.data_packets.max(1.0))));
        let window = it.window_bytes.zip(it.window_cap_bytes);
        vec![
            it.name.clone(),
            state(it.state),
            desk_count(it),
            rate(it, |it| it.messages),
            rate(it, |it| it.bits),
            or_dash(it.window_bytes.map(ByteSize)),
            or_dash(window.map(|(used, cap)| percent(used as f64 / cap.max(1) as f64))),
            percent(it.typical_loss),
            rate(it, |it| it.naks),
            share(|it| it.parity_packets),
            share(|it| it.repair_packets),
            share(|it| it.catch_up_packets),
        ]
    });
    #[rustfmt::skip]
    let heading = &["PUBLISHER", "STATE", "DESKS", "MSG/S", "BIT/S", "WINDOW", "OF CAP",
                    "LOSS", "NAK/S", "PARITY", "REPAIR", "CATCH-UP"];
    Table { heading, name_columns: 2, rows: rows.collect() }
}

pub fn topics<'a>(topics: impl IntoIterator<Item = &'a Topic>) -> Table {
    let rows = topics.into_iter().map(|it| {
        vec![
            it.topic.clone(),
            it.publisher.clone(),
            if it.stream == it.topic { "-".to_owned() } else { it.stream.clone() },
            it.groups.iter().map(ToString::to_string).collect::<Vec<_>>().join(","),
            it.newest.to_string(),
            short(it.repairable as f64),
            or_dash(it.messages_per_second.map(short)),
        ]
    });
    let heading = &["TOPIC", "PUBLISHER", "STREAM", "GROUPS", "NEWEST", "REPAIRABLE", "MSG/S"];
    Table { heading, name_columns: 4, rows: rows.collect() }
}

pub fn is_trouble(state: &str) -> bool {
    !matches!(state, "ok" | "live" | "closed")
}

fn state(name: &str) -> String {
    if is_trouble(name) { name.to_uppercase() } else { name.to_owned() }
}

fn desk_count(publisher: &Publisher) -> String {
    match publisher.silent_desks {
        0 => or_dash(publisher.desks),
        silent => format!("{} + {silent} silent", or_dash(publisher.desks)),
    }
}

fn rate(publisher: &Publisher, pick: fn(Rates) -> f64) -> String {
    or_dash(publisher.per_second.map(pick).map(short))
}

fn or_dash(value: Option<impl ToString>) -> String {
    value.map_or_else(|| "-".to_owned(), |value| value.to_string())
}

fn percent(fraction: f64) -> String {
    format!("{:.1}%", 100.0 * fraction)
}

fn seconds(seconds: f64) -> String {
    span(Duration::from_secs_f64(seconds))
}

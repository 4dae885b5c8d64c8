//! The report in words and tables, which the terminal and the page share.

use std::fmt;

use super::table::{Rows, Table, grouped, row};
use super::{Isolation, Latency, Narrow, Rate, Report, Role, Stability, StateReport, Verdict};
use crate::usage::Purpose;
use crate::violation::{LANS_PROMISE, MAX_AGE_PROMISE, PROMISES, RIGHTS_PROMISE, STATE_PROMISE};

/// A longer list is cut off here. The JSON has all of it.
const LISTED: usize = 12;

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{}: {}", self.workload, self.setting())?;
        self.tables().iter().try_for_each(|table| write!(f, "\n{table}"))?;
        for (heading, items) in self.lists() {
            writeln!(f, "\n{heading}")?;
            items.iter().try_for_each(|item| writeln!(f, "  {item}"))?;
        }
        write!(f, "\n{}", self.conclusion())
    }
}

impl Report {
    pub(super) fn setting(&self) -> String {
        let Report { network, publisher_count, subscriber_count, duration_s, rate_div, desk_div, seed, wall_s, .. } =
            self;
        format!(
            "{network}; {publisher_count} publishers, {subscriber_count} subscribers, {duration_s} s; \
             rate-div {rate_div}, desk-div {desk_div}, seed {seed}; took {wall_s:.1} s"
        )
    }

    pub(super) fn conclusion(&self) -> String {
        let checked = format!("{} deliveries and {} notices checked", grouped(self.delivered), grouped(self.notices));
        let lost = grouped(self.healthy_lost);
        let finding = match self.verdict() {
            Verdict::Failed if self.violations > 0 => format!("FAILED: {} violations", grouped(self.violations)),
            Verdict::Failed if self.gave_up => {
                format!("FAILED: it had to be stopped at {:.1} s of {} s", self.ended_s, self.duration_s)
            }
            Verdict::Failed if self.healthy_lost_with_room > 0 => {
                let with_room = grouped(self.healthy_lost_with_room);
                format!("FAILED: healthy desks lost {lost} messages, {with_room} on paths with room")
            }
            Verdict::Failed if self.needless_loss.is_some() => {
                format!("FAILED: {}", self.needless_loss.as_deref().unwrap_or_default())
            }
            Verdict::Failed if !self.unmet.is_empty() => format!("FAILED: {}", self.unmet.join("; ")),
            Verdict::Failed if !self.instabilities().is_empty() => "FAILED: no promise broken, but not stable".into(),
            Verdict::Failed if self.ended_s < self.duration_s => {
                format!("INCOMPLETE: it was stopped at {:.1} s of {} s", self.ended_s, self.duration_s)
            }
            Verdict::Failed => "INCOMPLETE: no promise broken, but records are missing".into(),
            Verdict::Late => format!("LATE: healthy desks froze. {}", self.frozen.as_deref().unwrap_or_default()),
            Verdict::NotProven => format!("NOT PROVEN: none of {} owed messages arrived", grouped(self.owed_pairs)),
            Verdict::Passed if self.fullest > 1.0 => {
                format!("PASSED, except on paths that no bus could fit, where healthy desks lost {lost} messages")
            }
            Verdict::Passed if self.owed_lost > 0 => {
                let (lost, unnamed) = (grouped(self.owed_lost), grouped(self.let_off));
                format!(
                    "PASSED, except where a fault excused it: {lost} messages were lost or still overdue, {unnamed} with no notice"
                )
            }
            Verdict::Passed => "PASSED: every promise kept".into(),
        };
        format!("{finding}; {checked}")
    }

    pub(super) fn tables(&self) -> Vec<Table> {
        let tables = [
            self.latencies(),
            self.narrow_latencies(),
            self.fault_table(),
            self.costs(),
            self.packets(),
            self.promises(),
        ];
        tables.into_iter().filter(|rows| rows.len() > 1).map(Table).collect()
    }

    pub(super) fn lists(&self) -> Vec<(&'static str, Vec<String>)> {
        let clock =
            (self.clock_error_ms > 0.0).then(|| format!("clocks may be wrong by {:.2} ms", self.clock_error_ms));
        let feasible = if self.feasible { "feasible" } else { "NOT feasible" };
        let physics = format!("{feasible}; the fullest resource is {}, at {:.2}", self.fullest_resource, self.fullest);
        let too_full = self.narrow.iter().map(|narrow| narrow.desks_too_full).filter(|&desks| desks > 0);
        let too_full = too_full.map(|desks| format!("{desks} desks are behind links too narrow for them to be timed"));
        let mut lists = vec![
            ("Workload", [physics].into_iter().chain(too_full).collect()),
            ("Stability", self.stability.iter().flat_map(Stability::lines).collect()),
            ("Isolation", self.isolation.iter().flat_map(Isolation::lines).collect()),
            ("Required, and not met", self.unmet.clone()),
            ("State", self.state.iter().flat_map(state_lines).collect()),
            ("Notes", self.notes.iter().cloned().chain(clock).collect::<Vec<_>>()),
            ("Not as the workload says", self.caveats.clone()),
            ("Missing records", self.missing.clone()),
        ];
        for (_, items) in lists.iter_mut().filter(|(_, items)| items.len() > LISTED) {
            let more = items.drain(LISTED..).count();
            items.push(format!("and {more} more"));
        }
        // These are never cut short, or the commonest kinds would hide the worst.
        let kinds = self.violations_by_kind.iter().map(|(breach, &count)| format!("{breach:?}: {}", grouped(count)));
        lists.push(("Violations by kind", kinds.collect()));
        lists.push(("First violations", self.examples.iter().map(ToString::to_string).collect()));
        lists.retain(|(_, items)| !items.is_empty());
        lists
    }

    fn promises(&self) -> Rows {
        let tested = PROMISES.iter().filter(|(promise, _)| self.state.is_some() || *promise != STATE_PROMISE);
        let tested = tested.filter(|(promise, _)| self.has_two_lans || *promise != LANS_PROMISE);
        let tested = tested.filter(|(promise, _)| self.has_offenders || *promise != RIGHTS_PROMISE);
        let tested = tested.filter(|(promise, _)| self.has_max_age || *promise != MAX_AGE_PROMISE);
        let verdicts = tested.map(|(promise, breaches)| {
            match breaches.iter().filter_map(|breach| self.violations_by_kind.get(breach)).sum() {
                0 => row![promise, "kept"],
                times => row![promise, format!("BROKEN {} times", grouped(times))],
            }
        });
        [row!["Promise", "verdict"]].into_iter().chain(verdicts).collect()
    }

    fn latencies(&self) -> Rows {
        let all = Latency {
            name: String::new(),
            healthy_pairs: self.healthy_pairs,
            healthy_lost: self.healthy_lost,
            p50_ms: self.p50_ms,
            p99_ms: self.p99_ms,
            p999_ms: self.p999_ms,
            freeze_ms: self.freeze_ms,
            start_freeze_ms: self.start_freeze_ms,
            later_freeze_ms: self.later_freeze_ms,
            p999_with_start_ms: self.p999_with_start_ms,
        };
        let mut table = vec![latency_heading("With no fault at either end"), latency_row("all", &all)];
        table.extend(self.worst_subscriber.iter().map(|worst| latency_row("to the worst,", worst)));
        table.extend(self.feeds.iter().map(|feed| latency_row("from feed", feed)));
        table.extend(self.desk_groups.iter().map(|group| latency_row("to group", group)));
        table
    }

    fn narrow_latencies(&self) -> Rows {
        let mut table = vec![latency_heading("With only a narrow link")];
        if let Some(Narrow { all, worst_subscriber, desks: 1.., .. }) = &self.narrow {
            table.push(latency_row("at", all));
            table.extend(worst_subscriber.iter().map(|worst| latency_row("to the worst,", worst)));
        }
        table
    }

    fn fault_table(&self) -> Rows {
        let mut table = vec![row![
            "Fault",
            "during s",
            "messages lost",
            "from survivors",
            "after its end",
            "catch-up s",
            "bound s",
            "par s"
        ]];
        let time = |time_s: Option<f64>| time_s.map_or("never".to_owned(), |s| format!("{s:.2}"));
        for fault in &self.faults {
            let (from_s, until_s) = (fault.during_s[0][0], fault.during_s[fault.during_s.len() - 1][1]);
            table.push(row![
                fault.what,
                format!("{from_s:.1} to {until_s:.1}"),
                grouped(fault.impaired_lost),
                grouped(fault.lost_from_survivors),
                grouped(fault.lost_after_end),
                time(fault.catch_up_s),
                time(fault.bound_s),
                time(fault.par_s),
            ]);
        }
        table
    }

    fn costs(&self) -> Rows {
        let real = |value: Option<f64>| value.map(|value| format!("{value:.2}"));
        let packets = |rate: Option<Rate>| rate.map(|rate| grouped(rate.packets_per_s as u64));
        let megabits = |rate: Option<Rate>| rate.map(|rate| format!("{:.1}", rate.bits_per_s / 1e6));
        let cores = |role: &Role| role.cores_mean.zip(role.cores_max).map(|(mean, max)| format!("{mean:.3}, {max:.3}"));
        let memory =
            |role: &Role| (role.processes > 0).then(|| format!("{:.1}", role.memory_bytes_max as f64 / 1_048_576.0));
        let shared = self.naks_per_shared_loss.zip(self.naks_per_shared_loss_p99);
        let (desk_link, publisher_link) = (self.busiest_desk_link, self.busiest_publisher_link);
        let figures = [
            ("wire bytes over payload", real(self.desk_wire_ratio), real(self.publisher_wire_ratio)),
            ("busiest link, packets/s", packets(desk_link), packets(publisher_link)),
            ("busiest link, Mbit/s", megabits(desk_link), megabits(publisher_link)),
            ("cores: mean, most", cores(&self.desks), cores(&self.publishers)),
            ("most memory, MiB", memory(&self.desks), memory(&self.publishers)),
            ("most NAKs heard in a second", None, self.max_naks_per_s.map(grouped)),
            ("NAKs per shared loss: mean, p99", None, shared.map(|(mean, p99)| format!("{mean:.2}, {p99}"))),
            ("flooded groups", self.flooded_groups.map(grouped), None),
        ];
        let known = figures.into_iter().filter(|(_, desks, publishers)| desks.is_some() || publishers.is_some());
        let rows = known
            .map(|(what, desks, publishers)| row![what, desks.unwrap_or_default(), publishers.unwrap_or_default()]);
        [row!["Cost", "desks", "publishers"]].into_iter().chain(rows).collect()
    }

    fn packets(&self) -> Rows {
        let mut table = vec![row!["Sent", "desks' packets", "publishers' packets", "MB in all"]];
        for purpose in Purpose::ALL {
            let [desks, publishers] =
                [&self.desks, &self.publishers].map(|role| role.sent.get(&purpose).copied().unwrap_or_default());
            if desks.packets + publishers.packets > 0 {
                let megabytes = format!("{:.1}", (desks.bytes + publishers.bytes) as f64 / 1e6);
                table.push(row![name_of(purpose), grouped(desks.packets), grouped(publishers.packets), megabytes]);
            }
        }
        table
    }
}

fn latency_heading(pairs: &str) -> Vec<String> {
    row![
        pairs,
        "messages",
        "lost",
        "p50 ms",
        "p99 ms",
        "p99.9 ms",
        "with the start",
        "start freeze ms",
        "later freeze ms"
    ]
}

fn latency_row(kind: &str, of: &Latency) -> Vec<String> {
    let figures = [of.p50_ms, of.p99_ms, of.p999_ms, of.p999_with_start_ms, of.start_freeze_ms, of.later_freeze_ms];
    let mut row = row![format!("{kind} {}", of.name), grouped(of.healthy_pairs), grouped(of.healthy_lost)];
    row.extend(figures.map(|ms| latency(ms, of.healthy_lost)));
    row
}

fn state_lines(state: &StateReport) -> impl Iterator<Item = String> {
    let StateReport { late_starts, late_starts_synced, .. } = state;
    let times = state.median_sync_s.zip(state.longest_sync_s);
    let times = times
        .map_or(String::new(), |(median, most)| format!(", after {median:.3} s at the median and {most:.3} s at most"));
    let starts =
        (*late_starts > 0).then(|| format!("{late_starts_synced} of {late_starts} late starts got in step{times}"));
    [format!("{} maps checked", grouped(state.maps_checked))].into_iter().chain(starts)
}

pub(super) fn name_of(purpose: Purpose) -> &'static str {
    ["data", "parity", "repair", "probe", "NAK", "fetch", "catch-up", "control", "copy"][purpose as usize]
}

pub(super) fn latency(ms: Option<f64>, lost: u64) -> String {
    ms.map_or(if lost > 0 { "infinite" } else { "-" }.to_owned(), |ms| format!("{ms:.3}"))
}

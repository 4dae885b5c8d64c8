//! What the run cost in traffic, processor time and memory. Rates are totals over the feeds' duration.

use std::collections::BTreeMap;

use lineside_workload::{Plan, Process, SECOND, START, Span, Spans, seconds};
use rayon::prelude::*;

use super::audit::Audit;
use super::world::{BATCH, World};
use crate::desk::slice_length;
use crate::histogram::Sketch;
use crate::record::Run;
use crate::report::{HostLoad, Moment, Rate, Report, Role};
use crate::usage::{Flow, HostTraffic, Purpose, TICK, Tick, Usage};

/// What each process used, over all its lives.
pub(super) fn usage_by_process(run: &Run) -> BTreeMap<Process, Usage> {
    let mut merged = BTreeMap::new();
    for usage in &run.usage {
        merged.entry(usage.process).or_insert_with(|| Usage::new(usage.process)).merge(usage);
    }
    merged
}

/// Fills in what the processes say of themselves.
pub(super) fn add_usage(report: &mut Report, plan: &Plan, audits: &[Audit], usage: &BTreeMap<Process, Usage>) {
    let (publishers, desks): (Vec<&Usage>, Vec<&Usage>) =
        usage.values().partition(|usage| matches!(usage.process, Process::Publisher(_)));
    let (published, asked) = (total(&publishers), total(&desks));
    report.publishers = role(plan, &publishers, &published);
    report.desks = role(plan, &desks, &asked);
    (report.desk_cores_mean, report.desk_cores_max) = (report.desks.cores_mean, report.desks.cores_max);
    report.max_naks_per_s = publishers.iter().map(|usage| most_naks_in_a_second(&usage.ticks)).max();
    report.timeline = timeline(plan, audits, &published.ticks, &asked.ticks);
}

/// Fills in what was counted on the wire.
pub(super) fn add_traffic(report: &mut Report, world: &World, audits: &[Audit], run: &Run) {
    let plan = world.plan;
    let mut naks = run.naks_per_shared_loss.clone();
    naks.sort_unstable();
    report.shared_losses = naks.len() as u64;
    report.naks_per_shared_loss = ratio(naks.iter().map(|&naks| u64::from(naks)).sum(), naks.len() as u64);
    report.naks_per_shared_loss_p99 = naks.get((naks.len() * 99).div_ceil(100).wrapping_sub(1)).copied();

    let mut by_host = vec![Vec::new(); plan.hosts.len()];
    audits.iter().for_each(|audit| by_host[plan.subscribers[audit.record.subscriber].host].push(audit));
    let load = |traffic: &HostTraffic| host_load(world, &by_host[traffic.host], traffic);
    report.hosts = run.traffic.par_iter().with_min_len(BATCH).map(load).collect();

    let of_kind = |publisher: bool| report.hosts.iter().filter(move |host| host.is_publisher == publisher);
    let healthy: Vec<&HostLoad> = of_kind(false).filter(|host| !host.ever_impaired && host.payload_bytes > 0).collect();
    let incoming = healthy.iter().map(|host| host.down.bytes).sum();
    report.desk_wire_ratio = ratio(incoming, healthy.iter().map(|host| host.payload_bytes).sum());
    report.healthy_desk_bytes_in = ratio(incoming, healthy.len() as u64);
    report.publisher_wire_ratio =
        ratio(of_kind(true).map(|host| host.up.bytes).sum(), of_kind(true).map(|host| host.payload_bytes).sum());
    report.busiest_desk_link = busiest(plan, of_kind(false).map(|host| host.down));
    report.busiest_publisher_link = busiest(plan, of_kind(true).map(|host| host.up));
}

pub(super) fn cores(plan: &Plan, usage: &Usage) -> f64 {
    usage.cpu_s / seconds(plan.duration)
}

fn total(usage: &[&Usage]) -> Usage {
    let mut total = Usage::new(Process::Publisher(0));
    usage.iter().for_each(|usage| total.merge(usage));
    total
}

fn role(plan: &Plan, usage: &[&Usage], total: &Usage) -> Role {
    Role {
        processes: usage.len(),
        cores_mean: (!usage.is_empty()).then(|| cores(plan, total) / usage.len() as f64),
        cores_max: usage.iter().map(|usage| cores(plan, usage)).reduce(f64::max),
        memory_bytes_max: total.memory_bytes,
        sent: Purpose::ALL.into_iter().zip(Tick::sum(&total.ticks).sent).collect(),
        naks_heard: Tick::sum(&total.ticks).naks_heard,
        counters: total.counters.clone(),
    }
}

fn most_naks_in_a_second(ticks: &[Tick]) -> u64 {
    let second = ((SECOND / TICK) as usize).clamp(1, ticks.len().max(1));
    ticks.windows(second).map(|ticks| ticks.iter().map(|tick| tick.naks_heard).sum()).max().unwrap_or(0)
}

fn timeline(plan: &Plan, audits: &[Audit], published: &[Tick], asked: &[Tick]) -> Vec<Moment> {
    let (length, ticks) = (slice_length(plan), (slice_length(plan) / TICK) as usize);
    let slices = audits.iter().map(|audit| audit.record.timing.slices.len());
    let count = slices.chain([published.len().div_ceil(ticks)]).max().unwrap_or(0);
    let moment = |slice: usize| {
        let mut latency = Sketch::default();
        audits.iter().filter_map(|audit| audit.record.timing.slices.get(slice)).for_each(|own| latency.merge(own));
        let in_slice = |all: &[Tick]| all.chunks(ticks).nth(slice).map_or(Tick::default(), Tick::sum);
        let mut all = in_slice(published);
        all += in_slice(asked);
        let per_s = |count: u64| count as f64 / seconds(length);
        Moment {
            at_s: seconds(START + slice as i64 * length + length / 2),
            p50_ms: latency.quantile_ms(0.5),
            p99_ms: latency.quantile_ms(0.99),
            p999_ms: latency.quantile_ms(0.999),
            max_ms: latency.quantile_ms(1.0),
            naks_heard_per_s: per_s(all.naks_heard),
            packets_per_s: Purpose::ALL.into_iter().zip(all.sent.map(|flow| per_s(flow.packets))).collect(),
        }
    };
    (0..count).map(moment).collect()
}

fn host_load(world: &World, audits: &[&Audit], traffic: &HostTraffic) -> HostLoad {
    let (plan, host) = (world.plan, &world.plan.hosts[traffic.host]);
    let bytes = |stream: usize, span: Span| -> u64 {
        let (lives, timetable) = (&world.lives[plan.streams[stream].publisher], plan.timetable(stream));
        let spans = lives.iter().map(|life| life.span.overlap(span)).filter(|span| !span.is_empty());
        spans.map(|span| timetable.bytes_before(span.until) - timetable.bytes_before(span.from)).sum()
    };
    let payload_bytes = if let [Process::Publisher(publisher)] = host.processes[..] {
        plan.publishers[publisher].streams.iter().map(|&stream| bytes(stream, Span { from: 0, until: plan.end })).sum()
    } else {
        // A message crosses the link once, however many of the host's subscribers want it.
        let mut held: BTreeMap<usize, Spans> = BTreeMap::new();
        for audit in audits {
            audit
                .record
                .holdings
                .iter()
                .for_each(|holding| held.entry(holding.topic).or_default().insert(audit.held(holding)));
        }
        let spans = held.iter().flat_map(|(&topic, spans)| spans.iter().map(move |span| (topic, span)));
        spans.flat_map(|(topic, span)| plan.topics[topic].streams.clone().map(move |stream| bytes(stream, span))).sum()
    };
    HostLoad {
        name: host.name.clone(),
        is_publisher: traffic.host < plan.publishers.len(),
        ever_impaired: host.processes.iter().any(|&process| !plan.impairment(process).is_empty()),
        down: traffic.down,
        up: traffic.up,
        payload_bytes,
    }
}

/// The most packets on any link and the most bits, which may be on another.
fn busiest(plan: &Plan, flows: impl Iterator<Item = Flow>) -> Option<Rate> {
    let most = flows.reduce(|a, b| Flow { packets: a.packets.max(b.packets), bytes: a.bytes.max(b.bytes) })?;
    let per_s = |count: u64| (count as f64 / seconds(plan.duration)).round();
    Some(Rate { packets_per_s: per_s(most.packets), bits_per_s: per_s(most.bytes * 8) })
}

fn ratio(above: u64, below: u64) -> Option<f64> {
    (below > 0).then(|| above as f64 / below as f64)
}

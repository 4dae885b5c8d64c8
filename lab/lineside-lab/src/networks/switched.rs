//! Cases on Open vSwitch. Nothing there sends IGMP queries, so only the bus can remind it of a group.

use lineside_check::Report;
use lineside_testnet::{Namespace, OpenVswitch};
use lineside_workload::Process;
use tempfile::TempDir;

use super::Bench;
use super::scene::Scene;

/// Hosts 0 and 1 publish. Each desk but the first shares its host's kernel with another process.
const BUS: &str = r#"
feed = [{ name = "feed", publishers = 2, racks = [0, 0], topics = 96, rate = 2000 }]
desks = [
    { name = "alone", count = 1, racks = [0, 0], topics = 96 },
    { name = "pair", count = 1, racks = [0, 0], subscribers = 2, topics = 96 },
    { name = "beside-paused", count = 1, racks = [0, 0], subscribers = 2, topics = 96 },
    { name = "beside-publisher", count = 1, racks = [0, 0], topics = 96 },
]
"#;
const BESIDE_PUBLISHER: usize = 5;
const PAUSED: usize = 4;

/// By then the kernel has stopped repeating its first reports.
const FAULT_S: f64 = 3.0;

struct Rack {
    switch: OpenVswitch,
    _scratch: TempDir,
}

impl Rack {
    fn new(bench: &Bench, scene: &Scene, options: &[&str]) -> anyhow::Result<Self> {
        let (packages, scratch) = (bench.equipment.join("open-vswitch"), tempfile::tempdir()?);
        let switch = OpenVswitch::build(&packages, scratch.path(), scene.plan.hosts.len() + 1, options)?;
        Ok(Self { switch, _scratch: scratch })
    }

    fn hosts(&self) -> Vec<Namespace> {
        let host = |index| if index == BESIDE_PUBLISHER { 0 } else { index };
        (0..self.switch.hosts.len()).map(|index| Namespace::clone(&self.switch.hosts[host(index)])).collect()
    }
}

pub fn forgotten(bench: &Bench) -> anyhow::Result<()> {
    forgetting(bench, 0.0, "", |switch| switch.shell("ovs-appctl mdb/flush switch").map(drop))
}

pub fn restart(bench: &Bench) -> anyhow::Result<()> {
    let cut = format!("{{ kind = 'link', on = 'desks', dir = 'both', loss = 1, at_s = {FAULT_S}, for_s = 3 }},");
    forgetting(bench, 3.0, &cut, |switch| {
        switch.stop();
        std::thread::sleep(std::time::Duration::from_secs(2));
        switch.start()
    })
}

fn forgetting(
    bench: &Bench,
    lasts_s: f64,
    more_faults: &str,
    forget: fn(&OpenVswitch) -> std::io::Result<()>,
) -> anyhow::Result<()> {
    let (paused_s, duration_s) = (lasts_s + 6.0, FAULT_S + lasts_s + 8.0);
    let workload = format!(
        "duration_s = {duration_s}\n{BUS}fault = [{more_faults}
         {{ kind = 'forget', on = 'racks', at_s = {FAULT_S}, for_s = {lasts_s} }},
         {{ kind = 'pause', on = 'beside-paused', subscriber = 1, at_s = {}, for_s = {paused_s} }}]",
        FAULT_S - 0.5
    );
    let scene = Scene::new(&workload, &[])?;
    let rack = Rack::new(bench, &scene, &[])?;
    let (report, allowed_s) = scene.play(rack.hosts(), |cue| {
        cue.wait_until(FAULT_S);
        forget(&rack.switch)?;
        Ok(cue.now_s())
    })?;
    bench.expect_nothing_lost(&report);
    for desk in (0..scene.plan.subscribers.len()).filter(|&desk| desk != PAUSED) {
        let what = format!("{} is back on multicast", scene.plan.name_of(Process::Subscriber(desk)));
        // Its counters are up to 0.1 s old, so the first look could be of before the fault.
        let back_s = scene.back_on_multicast_s(desk, allowed_s + 0.1).map(|took_s| took_s + 0.1);
        bench.expect_within(2.0, back_s, &what);
    }
    Ok(())
}

/// Each entry ages out 15 s after its last report, which is the soonest that the switch allows.
pub fn no_querier(bench: &Bench) -> anyhow::Result<()> {
    let scene = Scene::new(&format!("duration_s = 24\n{BUS}"), &[])?;
    let rack = Rack::new(bench, &scene, &["other_config:mcast-snooping-aging-time=15"])?;
    let (report, ()) = scene.play(rack.hosts(), |_| Ok(()))?;
    bench.expect_nothing_lost(&report);
    bench.expect_within(2.0, report.freeze_ms.map(|ms| ms / 1e3), "every message came");
    let desks = 0..scene.plan.subscribers.len();
    // The last entries of the first joins go a second or two after the first.
    let slowest = desks.map(|desk| scene.back_on_multicast_s(desk, 17.0)).try_fold(0.0, |most, it| Some(it?.max(most)));
    bench.expect_within(2.0, slowest, "after the last entry went, every desk is on multicast");
    Ok(())
}

pub fn full_table(bench: &Bench) -> anyhow::Result<()> {
    // Desks that want different topics, so that each needs many groups.
    let desks = "desks = [{ name = 'desk', count = 3, racks = [0, 0], topics = 12, interest = 'uniform' }]";
    let feeds = BUS.lines().find(|line| line.starts_with("feed")).unwrap_or_default();
    let scene = Scene::new(&format!("duration_s = 14\n{feeds}\n{desks}"), &[])?;
    let rack = Rack::new(bench, &scene, &["other_config:mcast-snooping-table-size=10"])?;
    let hosts = rack.switch.hosts.iter().map(|host| Namespace::clone(host)).collect();
    let (report, ()) = scene.play(hosts, |cue| {
        cue.wait_until(5.0);
        cue.expect_to_say(bench, "doctor", &["FAIL  table", "lower `groups`"])?;
        cue.expect_to_say(bench, "top --count 2", &["FAIL  table", "lower `groups`"])
    })?;
    bench.expect_nothing_lost(&report);
    bench.expect(scene.total("silent_lanes") > 0, "the metric silent_lanes shows it");
    bench.expect_within(2.0, report.freeze_ms.map(|ms| ms / 1e3), "every message came");
    Ok(())
}

/// Two desks share a port of 20 Mbit/s. One is paused and then catches up, beside the other's live messages.
pub fn classes(bench: &Bench) -> anyhow::Result<()> {
    let run = |is_paused: bool, is_marked: bool, is_honoured: bool| -> anyhow::Result<(Report, u64)> {
        let pause = "fault = [{ kind = 'pause', on = 'desks', subscriber = 1, at_s = 3, for_s = 4 }]";
        let workload = format!(
            "duration_s = 14\nnetwork = {{ socket_kib = 256 }}
             feed = [{{ name = 'feed', publishers = 1, racks = [0, 0], topics = 48, rate = 3000 }}]
             desks = [{{ name = 'desk', count = 1, racks = [0, 0], subscribers = 2, topics = 48 }}]\n{}",
            if is_paused { pause } else { "" }
        );
        let scene = Scene::new(&workload, if is_marked { &[("dscp", "34"), ("catch_up_dscp", "1")] } else { &[] })?;
        let rack = Rack::new(bench, &scene, &[])?;
        let class = |id, rate, priority| {
            format!(
                "tc class add dev host1 parent 1:1 classid 1:{id} htb rate {rate} ceil 20mbit prio {priority} quantum 1514
                 tc qdisc add dev host1 parent 1:{id} bfifo limit 256k\n"
            )
        };
        rack.switch.shell(&format!(
            "tc qdisc replace dev host1 root handle 1: htb default 2
             tc class add dev host1 parent 1: classid 1:1 htb rate 20mbit quantum 1514\n{}{}
             tc filter add dev host1 parent 1: protocol ip u32 match ip dsfield 4 0xfc flowid 1:{}",
            class(2, "19900kbit", 0),
            class(3, "100kbit", 7),
            if is_honoured { 3 } else { 2 },
        ))?;
        let (report, ()) = scene.play(rack.hosts(), |_| Ok(()))?;
        bench.expect_nothing_lost(&report);
        let statistics = rack.switch.shell("tc -s class show dev host1 classid 1:3")?;
        let sent = statistics.split_whitespace().skip_while(|&word| word != "Sent").nth(1);
        Ok((report, sent.and_then(|bytes| bytes.parse().ok()).unwrap_or(0)))
    };
    let describe = |report: &Report| {
        let catch_up_s = report.faults.first().and_then(|fault| fault.catch_up_s).unwrap_or(0.0);
        format!("p99.9 {:.2} ms, current after {catch_up_s:.2} s", report.p999_ms.unwrap_or(f64::INFINITY))
    };
    let (calm, lower_bytes) = run(false, true, true)?;
    bench.expect(
        lower_bytes < 100_000,
        format!("no pause: {}; {lower_bytes} bytes in the lower class", describe(&calm)),
    );
    let (two, lower_bytes) = run(true, true, true)?;
    bench.expect(lower_bytes > 2_000_000, format!("two queues: {}; {lower_bytes} bytes in the lower", describe(&two)));
    for (name, is_marked) in [("one queue, marked", true), ("one queue, unmarked", false)] {
        let (one, _) = run(true, is_marked, false)?;
        bench.expect(one.faults[0].catch_up_s.is_some(), format!("{name}: {}", describe(&one)));
    }
    Ok(())
}

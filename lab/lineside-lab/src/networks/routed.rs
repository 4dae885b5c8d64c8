//! Cases across two PIM routers. Publishers are in rack 0, and desks one router away in rack 2 or two away in rack 1.

use lineside_check::{Breach, Violation};
use lineside_testnet::{Namespace, PimNetwork};
use lineside_workload::Process;

use super::Bench;
use super::scene::Scene;

const PUBLISHERS: usize = 40;

/// What they publish together. With the last, none can wait at leisure for its turn.
pub const LIGHT: &str = "rate = 400";
pub const USUAL: &str = "rate = 2000";
pub const BUSY: &str = "rate = 2000, size = [1000, 1200]";

#[derive(Clone, Copy, PartialEq)]
pub enum Mode {
    Sparse,
    /// With one more desk, on the publishers' own network.
    SparseBeside,
    SourceSpecific,
}

/// Its last host is the operator's, two routers from the publishers.
fn build(bench: &Bench, scene: &Scene) -> anyhow::Result<(PimNetwork, Vec<Namespace>)> {
    let racks = Vec::from_iter(scene.plan.hosts.iter().map(|host| host.rack as u8).chain([1]));
    let boot = || PimNetwork::build(&bench.equipment.join("router"), &racks);
    // An emulated machine now and then hangs as it boots, before there is any bus.
    let network = boot().inspect_err(|error| println!("  booting the routers again: {error}")).or_else(|_| boot())?;
    let hosts = network.hosts.iter().map(|host| Namespace::clone(host)).collect();
    Ok((network, hosts))
}

/// They start `spacing_s` apart. Then a crowd is paused, so that the routers have shadows to remember too.
pub fn forty_publishers(bench: &Bench, mode: Mode, spacing_s: f64, load: &str) -> anyhow::Result<()> {
    let beside = "{ name = 'beside', count = 1, racks = [0, 0], topics = 2000 }";
    let beside = if mode == Mode::SparseBeside { beside } else { "" };
    let start_s = |publisher: usize| 1.0 + spacing_s * publisher as f64;
    let pause_s = start_s(PUBLISHERS) + 7.0;
    let late = |n| format!("{{ kind = 'crash', on = 'feed', pick = [{n}, {n}], for_s = {} }},\n", start_s(n) + 1.0);
    let workload = format!(
        "duration_s = {}\nnetwork = {{ socket_kib = 256 }}
         feed = [{{ name = 'feed', publishers = {PUBLISHERS}, racks = [0, 0], topics = 2000, {load} }}]
         desks = [{{ name = 'far', count = 4, racks = [1, 1], topics = 2000 }},
                  {{ name = 'near', count = 1, racks = [2, 2], topics = 300, interest = 'uniform' }}, {beside}]
         fault = [{}{{ kind = 'pause', on = 'far', pick = [1, 3], at_s = {pause_s}, for_s = 3 }}]",
        pause_s + 10.0,
        String::from_iter((0..PUBLISHERS).map(late)),
    );
    let sources = Vec::from_iter((0..PUBLISHERS).map(|host| PimNetwork::address(0, host).to_string())).join(",");
    let settings = [("ttl", "3"), ("first_group", "232.17.0.0"), ("sources", &sources)];
    let scene = Scene::new(&workload, &settings[..if mode == Mode::SourceSpecific { 3 } else { 1 }])?;
    let (network, hosts) = build(bench, &scene)?;
    let (report, most_entries) = scene.play(hosts, |cue| {
        let mut most = 0;
        while cue.now_s() < scene.plan.workload.duration_s {
            for router in &network.routers {
                most = router.source_entries()?.max(most);
            }
            cue.wait_until(cue.now_s() + 1.0);
        }
        Ok(most)
    })?;
    bench.expect_nothing_lost(&report);

    let waits = (0..PUBLISHERS).flat_map(|started| [0, 4].map(|desk| (started, desk))).map(|(started, desk)| {
        let hears_them = |it: &lineside::counter_page::Reading| it.get("publishers") > started as u64;
        Some(scene.first_s(Process::Subscriber(desk), hears_them)? - start_s(started))
    });
    bench.expect_within(
        5.0,
        waits.into_iter().try_fold(0.0, |most, it| Some(it?.max(most))),
        "each publisher is heard",
    );
    bench.expect_within(5.0, report.freeze_ms.map(|ms| ms / 1e3), "every message came");
    let (groups, shared) = (scene.plan.network.max_groups, scene.total("catch_up_shared"));
    let what =
        format!("a router held {most_entries} (S,G) entries for {groups} groups; {shared} packets went on shadows");
    bench.expect(most_entries * 5 <= groups * 6 && most_entries > PUBLISHERS, what);
    Ok(())
}

/// Two publishers of long messages, a desk beyond both routers, and one beyond the first.
const TWO_SITES: &str = "
    feed = [{ name = 'feed', publishers = 2, racks = [0, 0], topics = 16, rate = 200, size = [80, 3000] }]
    desks = [{ name = 'far', count = 1, racks = [1, 1], topics = 16 }, { name = 'near', count = 2, racks = [2, 2], topics = 16 }]";

/// The link between the routers takes only 1,400 bytes, and no ICMP says so.
pub fn tunnel(bench: &Bench) -> anyhow::Result<()> {
    let scene = Scene::new(&format!("duration_s = 15{TWO_SITES}"), &[("ttl", "3")])?;
    let (network, hosts) = build(bench, &scene)?;
    for router in &network.routers {
        router.shell("ip link set eth0 mtu 1400; sysctl -w net.ipv4.icmp_msgs_per_sec=0 net.ipv4.icmp_msgs_burst=0")?;
    }
    let (report, ()) = scene.play(hosts, |_| Ok(()))?;
    bench.expect_nothing_lost(&report);
    bench.expect_within(2.0, report.freeze_ms.map(|ms| ms / 1e3), "every message came");
    Ok(())
}

/// The far router stops speaking PIM for longer than the window. Unicast is untouched.
pub fn pim_down(bench: &Bench) -> anyhow::Result<()> {
    let scene = Scene::new(&format!("duration_s = 35{TWO_SITES}"), &[("ttl", "3")])?;
    let (network, mut hosts) = build(bench, &scene)?;
    // The operator sits with a publisher, where multicast still works.
    *hosts.last_mut().expect("there are hosts") = hosts[0].clone();
    let pim = |setting| network.routers[1].shell(&format!("vtysh -c configure -c 'interface eth0' -c '{setting}'"));
    let (mut report, mended_s) = scene.play(hosts, |cue| {
        cue.wait_until(5.0);
        pim("no ip pim")?;
        cue.wait_until(10.0);
        cue.expect_to_say(bench, "doctor", &["no multicast reaches", "multicast routing"])?;
        cue.expect_to_say(bench, "top --count 1", &["DETOURED", "multicast routing"])?;
        cue.wait_until(20.0);
        pim("ip pim")?;
        network.wait_until_neighbours()?;
        Ok(cue.now_s())
    })?;
    // The checker knows of no fault. But without multicast a desk could miss a new publisher, and must say so.
    let is_owed = |it: &&Violation| {
        let is_of_far_desk = it.process == "far-0" && it.detail.starts_with("every topic");
        it.breach == Breach::FalseAlarm && is_of_far_desk && (5.0..mended_s).contains(&it.at_s)
    };
    report.violations -= report.examples.iter().filter(is_owed).count() as u64;
    let alarmed_s = scene.last_s(Process::Subscriber(0), |it| it.get("topics_behind") > 0);
    bench.expect_within(2.0, alarmed_s.map(|time| (time - mended_s).max(0.0)), "the far desk's alarm ends");
    bench.expect_nothing_lost(&report);
    bench.expect_within(1.0, report.freeze_ms.map(|ms| ms / 1e3), "every message came");
    bench.expect(scene.total("without_multicast") > 0, "the metric without_multicast shows it");
    let back_s = scene.back_on_multicast_s(0, mended_s);
    bench.expect_within(2.0, back_s, "the far desk is back on multicast");
    if back_s.is_none() {
        for router in &network.routers {
            println!("{}", router.shell("vtysh -c 'show ip mroute'")?);
        }
    }
    Ok(())
}

/// It is enough for one router.
pub fn small_ttl(bench: &Bench) -> anyhow::Result<()> {
    let workload = "duration_s = 10
        feed = [{ name = 'feed', publishers = 2, racks = [0, 0], topics = 16, rate = 200 }]
        desks = [{ name = 'near', count = 1, racks = [2, 2], topics = 16 }]";
    let scene = Scene::new(workload, &[("ttl", "2")])?;
    let (_network, hosts) = build(bench, &scene)?;
    let (report, ()) = scene.play(hosts, |cue| {
        cue.wait_until(2.0);
        cue.expect_to_say(bench, "doctor", &["FAIL  bus", "raise `ttl`"])?;
        cue.expect_to_say(bench, "top --count 1", &["no publisher", "raise `ttl`"])
    })?;
    bench.expect_nothing_lost(&report);
    Ok(())
}

//! What a moment's listening on the control group says about the other processes on the bus.

use std::net::{SocketAddrV4, UdpSocket};
use std::time::{Duration, Instant};

use anyhow::Result;
use lineside::Config;
use lineside::observer::{Observer, Sighting};

use super::{Check, Finding, arp, firewall, paths, some_of};

/// Long enough to miss a publisher that the others name.
const GLANCE: Duration = Duration::from_millis(1200);

/// A publisher that is heard for so long has been asked three times.
const TIME_TO_ANSWER: Duration = Duration::from_millis(250);

/// A path that loses a fifth of its datagrams has most likely lost an answer by then.
const TIME_TO_LOSE: Duration = Duration::from_secs(6);

/// `is_only_lan` says that this host has no second LAN, on which it might hear the publishers that this one lacks.
pub fn listen(config: &Config, is_only_lan: bool, patience: Duration) -> Result<Vec<Finding>> {
    let mut observer = match Observer::open(config) {
        Ok(observer) => observer,
        // The check on groups or on the key has given the cure.
        Err(error) => return Ok(vec![Check("bus").failure(error, "see above")]),
    };
    let started = Instant::now();
    loop {
        observer.watch(GLANCE.min(patience))?;
        observer.resolve_doubts()?;
        let mut findings = disagreements(config, &observer);
        findings.extend(dropped_groups(config, &observer));
        let (answering, others): (Vec<_>, Vec<_>) = observer.publishers().partition(|it| it.round_trip.is_some());
        // One that crashed before it could answer says nothing about the path.
        let had_time = |it: &&Sighting| it.heard_at - it.first_heard_at >= TIME_TO_ANSWER;
        let unanswered = others.iter().copied().find(had_time);
        let is_conclusive =
            others.iter().all(|it| it.is_silent && !had_time(it)) && !(answering.is_empty() && findings.is_empty());
        let is_probing = observer.publishers().any(|it| {
            !it.is_silent
                && (!it.is_path_known()
                    || (misses_many(it) && it.losses.lost_answers == 0 && started.elapsed() < TIME_TO_LOSE))
        });
        if (!is_conclusive || is_probing) && started.elapsed() < patience {
            continue;
        }
        findings.extend(heavy_loss(&observer));
        let unfound = observer.unfound_peers().join(", ");
        if !unfound.is_empty() {
            let error = format!("cannot find {unfound} of `peers`, so any publishers there are left out");
            findings.push(Check("bus").failure(error, "mend the name or the name service, or take it out of `peers`"));
        }
        if observer.publishers().next().is_none() && config.peers.is_empty() && findings.is_empty() {
            findings.extend(firewall::own_multicast(config));
        }
        let check = Check("bus");
        match (answering.len(), unanswered) {
            (_, Some(publisher)) => findings.push(unreachable(&publisher.name, publisher.address)),
            (0, _) if !others.is_empty() => findings.push(check.warning(
                format!("{} was heard too briefly to be asked anything", others[0].name),
                "see whether it is crashing, or give a longer --wait",
            )),
            (0, _) if !findings.is_empty() => {}
            // A publisher does not answer a knock that it cannot read.
            (0, _) if !config.peers.is_empty() => findings.push(check.failure(
                format!("no publisher of `{}` answers at `peers`", config.bus),
                "if one is running, compare its version and the settings above with this host's, and let UDP through",
            )),
            // A firewall on another machine that drops everything looks just like an empty bus.
            (0, _) => findings.push(check.failure(
                format!("no publisher was heard on `{}`", config.bus),
                format!(
                    "start one, or use --probe; if one is running, let UDP through every firewall, run this on its host \
                     too, and compare the settings; {}",
                    paths::NO_MULTICAST
                ),
            )),
            (count, None) => {
                let key = if config.key_file.is_some() { "with this host's key" } else { "with no key" };
                findings.push(check.ok(format!("{count} publisher(s) heard, and all answer, {key}")));
            }
        }
        findings.extend(answering.into_iter().find_map(arp::large_audience));
        findings.extend(paths::unheard_hosts(&observer).filter(|_| is_only_lan));
        findings.extend(paths::findings(config, &observer));
        return Ok(findings);
    }
}

fn misses_many(sighting: &Sighting) -> bool {
    sighting.losses.missed_heartbeats > sighting.losses.heartbeats / 4
}

/// A publisher that is short of CPU misses heartbeats too, but answers everything in the end.
fn heavy_loss(observer: &Observer) -> Option<Finding> {
    let lossy = observer.publishers().filter(|it| misses_many(it) && it.losses.lost_answers > 0).map(|it| {
        let (missed, came) = (it.losses.missed_heartbeats, it.losses.heartbeats);
        format!("{} ({missed} of {})", it.name, missed.saturating_add(came))
    });
    let cure = "see the errors and drops of the ports on the way; `lineside doctor --probe` measures one path";
    some_of(lossy, false).map(|who| Check("loss").warning(format!("many heartbeats are lost from {who}"), cure))
}

/// A desk with `peers` needs no groups.
pub fn dropped_groups(config: &Config, observer: &Observer) -> Option<Finding> {
    let host = observer.filtered_hosts().next().filter(|_| config.peers.is_empty())?;
    Some(Check("multicast").failure(
        format!("the beacons of a publisher at {host} arrive, but nothing that it sends to the bus's groups"),
        "let IGMP, and UDP to the groups above, through both hosts' firewalls; then check the switch's snooping",
    ))
}

/// Multicast arrives, but unicast does not get there and back, so nothing can be subscribed to.
fn unreachable(name: &str, address: SocketAddrV4) -> Finding {
    let (check, host) = (Check("bus"), address.ip());
    // Connecting sends nothing, but needs a route.
    if UdpSocket::bind("0.0.0.0:0").and_then(|socket| socket.connect(address)).is_err() {
        let detail = format!("{name} is heard, but there is no route back to {host}");
        return check.failure(detail, format!("add one: ip route add {host} via GATEWAY"));
    }
    let cure = format!(
        "let UDP to port {} there through every firewall, and the answers back; run this on that host too",
        address.port()
    );
    check.failure(format!("{name} at {address} is heard, but does not answer"), cure)
}

/// Datagrams that arrived and could not be used.
fn disagreements(config: &Config, observer: &Observer) -> Vec<Finding> {
    let (sockets, strangers) = (observer.socket_counters(), observer.strangers());
    let failure = |count: u64, check, what: &str, cure: &str| {
        (count > 0).then(|| Check(check).failure(format!("{count} datagrams {what}"), cure))
    };
    let too_long = format!("were longer than this host's max_datagram of {}", config.max_datagram);
    let another_bus = || {
        let detail = format!("{} datagrams of something else use this bus's groups and port", strangers.foreign);
        Check("bus").warning(detail, "check `bus` on both sides, or set `first_group` and `port` to keep them apart")
    };
    let findings = [
        failure(sockets.dropped_key_missing, "key", "were sealed, and this host has no key", "set `key_file`"),
        failure(
            sockets.dropped_not_sealed,
            "key",
            "were not sealed, and this host has a key",
            "set `key_file` on every host",
        ),
        failure(
            sockets.dropped_unknown_key,
            "key",
            "were sealed with a key that this host lacks",
            "copy the publishers' key file here",
        ),
        failure(
            sockets.dropped_forged,
            "key",
            "named this key and failed its check",
            "look for address translation on the path, or for a forger",
        ),
        failure(sockets.dropped_oversize, "mtu", &too_long, "give `max_datagram` one value on every host"),
        failure(strangers.other_version, "version", "were of another version of the protocol", "finish the upgrade"),
        (strangers.foreign > 0).then(another_bus),
    ];
    findings.into_iter().flatten().collect()
}

//! What the network does to the bus, as this host and the desks find it. `top` shows these too.

use std::time::Duration;

use lineside::Config;
use lineside::observer::{ListenerState, Observer, Sighting};
use lineside_proto::lans::LABEL_BYTES;

use super::{Check, Finding, largest_packet, some_of};
use crate::desk_counts::leaves_desks_out;
use crate::table::desk_label;

/// A desk that has stopped reporting says nothing about the present.
const REPORTS_LAST: Duration = Duration::from_millis(2500);

/// More than a healthy path loses by chance.
const SUSPECT_LOSS_PPM: u32 = 120_000;

pub const NO_MULTICAST: &str = "across routers, raise `ttl` at the publishers above their number, and check multicast \
                                routing; `lineside doctor --probe` tests one path";

fn unheard_cure() -> String {
    format!("{NO_MULTICAST}. Behind a Linux router, use `sources`")
}

/// Hosts that publishers hear and this one does not. The observer must listen on all of this host's LANs, since
/// publishers also name hosts that are on only one of them.
pub fn unheard_hosts(observer: &Observer) -> Option<Finding> {
    let detail = |who| format!("multicast from {who} reaches other publishers, but not this host");
    some_of(observer.unheard_hosts(), false).map(|who| Check("multicast").failure(detail(who), unheard_cure()))
}

/// Whatever else is wrong.
pub fn findings(config: &Config, observer: &Observer) -> Vec<Finding> {
    let live = || observer.publishers().filter(|it| !it.is_silent && !it.is_closed);
    let publishers = |is_so: &dyn Fn(&Sighting) -> bool, describe: &dyn Fn(&Sighting) -> String| {
        some_of(live().filter(|it| is_so(it)).map(describe), false)
    };
    let desks = |is_so: &dyn Fn(&ListenerState) -> bool| {
        let states = live().flat_map(|it| &it.worst_listeners).filter(|it| it.unexplained_quiet() < REPORTS_LAST);
        some_of(
            states.filter(|it| is_so(it)).map(|it| desk_label(it.report.name, it.address)),
            live().any(leaves_desks_out),
        )
    };
    let seal_bytes = if config.key_file.is_some() { lineside_seal::OVERHEAD_BYTES } else { 0 };
    let label_bytes = |it: &Sighting| if observer.is_on_two_lans(it.address) { LABEL_BYTES } else { 0 };
    let max_datagram = |sighting: &Sighting| {
        sighting.figures.map_or(config.max_datagram, |it| it.max_datagram as usize + seal_bytes + label_bytes(sighting))
    };
    // To a process that drops long datagrams itself, a sound path looks narrow, and sound groups look silent.
    let drops_long = observer.socket_counters().dropped_oversize > 0
        || observer.publishers().any(|it| max_datagram(it) > config.max_datagram);
    let other_lengths = observer.publishers().filter(|it| max_datagram(it) != config.max_datagram);
    let is_raised = live().any(|it| max_datagram(it) > Config::default().max_datagram);
    let may_lack_long = |it: &ListenerState| is_raised && it.report.loss_ppm > SUSPECT_LOSS_PPM;
    let has_any_length = |it: &ListenerState| !it.report.gets_only_short && !may_lack_long(it);
    let name = &|it: &Sighting| it.name.clone();
    let [multicast, table, querier, mtu, groups] = ["multicast", "table", "querier", "mtu", "groups"].map(Check);
    let one_value = "give `groups` one value on every host";
    let too_long = "lower `max_datagram` on every host to the path's MTU less 28";
    let too_narrow = "give the path an MTU of 1,280 or more, or lower `max_datagram` on every host to its MTU less 28";
    let starved = format!("raise `unicast_budget` there, or mend the desks' multicast: {NO_MULTICAST}");
    let findings = [
        observer.is_full().then(|| {
            let cure = "look for a publisher with far more topics than it should have";
            Check("topics").warning("the bus has more topics than can be listed, so some are left out", cure)
        }),
        publishers(&|it| it.groups != config.groups, &|it| format!("{} has {}", it.name, it.groups))
            .map(|who| groups.failure(format!("`groups` is {} here, but {who}", config.groups), one_value)),
        desks(&|it| it.report.has_other_groups)
            .map(|who| groups.failure(format!("`groups` differs from the publishers' at {who}"), one_value)),
        some_of(observer.unreached_peers(), false).map(|who| {
            let cure = "let UDP to its `unicast_ports` through every firewall, and the answers back; see that `peers` has those ports";
            Check("bus").failure(format!("other publishers hear one at {who}, but it does not answer this host"), cure)
        }),
        desks(&|it| it.report.unheard_hosts > 0)
            .map(|who| multicast.failure(format!("some publishers' multicast does not reach {who}"), unheard_cure())),
        publishers(&|it| it.figures.is_some_and(|it| it.over_budget > 0), name)
            .map(|who| multicast.failure(format!("desks without multicast get nothing from {who}"), starved)),
        publishers(&|it| !it.has_multicast, &|it| format!("{} (ttl {})", it.name, it.ttl))
            .map(|who| multicast.warning(format!("this host hears {who} only by unicast"), NO_MULTICAST)),
        desks(&|it| it.needs.lacks_multicast).map(|who| {
            multicast
                .warning(format!("no multicast reaches {who}"), format!("unless they rely on `peers`: {NO_MULTICAST}"))
        }),
        desks(&|it| it.report.silent_lanes > 0 && has_any_length(it)).map(|who| {
            let cure = "a switch's or router's table is probably full: lower `groups` on every host until it fits";
            table.failure(format!("heartbeats reach {who}, but some groups keep falling silent"), cure)
        }),
        desks(&|it| it.report.was_forgotten && has_any_length(it)).map(|who| {
            let cure = "see that the VLAN has an IGMP querier (`doctor --querier`), and whether a switch has restarted";
            querier.warning(format!("a switch has lately forgotten groups of {who}"), cure)
        }),
        publishers(&|it| it.has_small_mtu && !drops_long, name).map(|who| {
            mtu.failure(
                format!("packets of {} bytes from {who} do not reach this host", largest_packet(config)),
                too_long,
            )
        }),
        publishers(&|it| it.has_tiny_mtu && !drops_long, name).map(|who| {
            mtu.failure(
                format!("only short packets from {who} reach this host, so long messages never will"),
                too_narrow,
            )
        }),
        desks(&|it| it.report.gets_only_short)
            .map(|who| mtu.failure(format!("only short packets reach {who}, so long messages never will"), too_narrow)),
        desks(&may_lack_long).map(|who| {
            let cure = "run `lineside doctor` there: its path's MTU or its `max_datagram` may be below the publishers'";
            mtu.warning(format!("`max_datagram` is raised, and many packets do not reach {who}"), cure)
        }),
        some_of(other_lengths.map(|it| format!("{} has {}", it.name, max_datagram(it))), false).map(|who| {
            let cure = "give `max_datagram` one value on every host: a process may drop what is longer than its own";
            mtu.failure(format!("`max_datagram` is {} here, but {who}", config.max_datagram), cure)
        }),
    ];
    findings.into_iter().flatten().collect()
}

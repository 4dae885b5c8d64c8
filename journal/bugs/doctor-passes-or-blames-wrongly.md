# `doctor` passed broken hosts, and blamed sound parts

Status: fixed

Found by outside tests of the operator's tools. The MTU's case was found by reading.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| It gave 0 behind a firewall that dropped all UDP | That looks like an empty bus | With no publisher heard, it sends itself a datagram with a TTL of 0, on the last shadow group | `doctor_fails_behind_a_firewall_that_drops_all_udp_or_all_multicast` |
| It said nothing at 50% loss | Nothing measured the path | It warns if a fifth of the heartbeats are missing and an answer was lost too. A publisher that is short of CPU gives only the first | `doctor_warns_of_a_path_that_loses_half_its_datagrams` |
| It passed a spare LAN that brought only the control group | An observer joins no other | It reads `lan_*_paths_down` of this host's desks | `doctor_fails_a_spare_lan_that_brings_a_desk_heartbeats_and_no_messages` |
| It blamed a switch's table for a desk with no multicast | Late copies counted as silent lanes | None count once no heartbeat has come by multicast for half a second | `a_desk_that_has_lost_all_multicast_blames_no_table_when_its_copies_of_lanes_stay_away` |
| It blamed the MTU of a lossy path | A desk counted three probes as failed when they were sent, whatever else was lost | Three in a row must fail, each between two hellos that were answered | `the_mtu_is_blamed_for_lost_probes_only_if_short_datagrams_are_not_lost_too` |

**Options rejected.** To fail whenever no publisher is heard: an empty bus is sound, and hosts are checked before any is started. So a firewall on another machine still gives only a warning, and `--probe` finds it.
To send the test datagram to the control group: the host's desks would count it as a stranger's, and raise an alert. Five probes of the MTU: a real fault then took over 8 s to report (simulated, one run).

**Cost.** Up to a second more on a host that drops its own datagram. A path that is both lossy and narrow takes longer to be called narrow.

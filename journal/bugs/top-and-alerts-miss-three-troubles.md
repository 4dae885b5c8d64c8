# `top` and the alerts missed some troubles of a desk

Status: fixed

**Found by:** outside tests of the operator's tools.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `top` called a desk `ok` whose watch was incomplete | A desk reported only the lag of its subscriber | After 5 s it reports that time as `behind_by` | `top_names_a_desk_whose_watch_is_incomplete_until_it_is_whole` |
| The same for a `LiveMap` whose application hung | The map's own thread reads on | The same, with the time that changes have waited | `top_names_a_desk_whose_live_maps_application_hangs` |
| No alert fired when a firewall began to block a running desk's unicast | Multicast kept it current, and nothing counted unanswered hellos | The gauge `unreachable_publishers`, and `DeskCannotReachAPublisher` | `a_running_desk_counts_a_publisher_that_its_unicast_has_stopped_reaching`, and `alerts-test.yml` |
| No alert fired for a key file that had become bad | No rule read `key_file_errors` | `BadKeyFile` | `alerts-test.yml` |

**Options rejected.** New flags in every report, with states of their own in `top`: every hello would be longer, and `stat` on the desk's host already says which trouble it is.

**Cost.** Such a desk reports each second, as any desk in trouble does, where a calm one on a large bus pauses.

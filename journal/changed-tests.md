# Tests that changed as bugs were mended

Each row is an existing test, judge or workload whose expectation changed. *Checked* is the verdict of someone who did not write the change.

| Test | What changed | Why | Checked |
|---|---|---|---|
| `ctrl_c_closes_the_stream_and_is_no_loss`, `with_sources_named_the_switch_sends_…`, `ls_shows_publishers_and_topics_…` | They pass over the notices that come and go | On a starved machine those notices are true, and came where the test took the next event for another | As strict in what each is named for. The 150 events must now all be messages or the epoch, which is stricter |
| `the_bus_crosses_a_router_only_with_a_ttl_above_one_…` | The same | The same. The bus was also late, which now has a test on the fake clock | **Not as strict.** It now passes over `unicast`, so it would pass if multicast stopped crossing the router and copies did. It should end by showing that the desk is not on copies. `Behind` is covered on the fake clock |
| `a_subscriber_that_its_switch_has_forgotten_joins_again` | It asks the switch whether the desk has joined again, and no longer waits for `Silent` | The cure can come before `Silent` is due | As strict: with `Memberships::remind` made to do nothing, it fails |
| The harnesses of `lineside/tests/api.rs`, `lineside-cli/tests`, `bindings/tests/tests/state.rs` and the audit; the scenarios that need a publisher to be gone soon after its close | They set `close_linger` to 500 ms | That was the default, so each runs exactly as before. Their windows are minutes long, or they are about a publisher that has gone. The new default has tests of its own | As strict: only the setting was added. `outside/` runs on the default |
| All of `lineside-state/tests/scenes` | Their desks make calls in the order that `Watcher` does, a socket holds 2,000 datagrams (200 in `chaos`) whether or not it is paused, and freshness is judged after every batch | The old order hid a fault, and nothing judged `Stale`. No assertion or seed changed | Stricter in what is judged. Outside `chaos` a paused desk keeps 2,000 datagrams where it kept 200, which is a milder pause |
| `a_stream_that_waits_for_its_turn_on_a_slow_screen_is_stale_meanwhile`, `a_slow_screen_that_heard_only_of_a_streams_freshness_…` | Replaced by `a_slow_screen_is_given_every_stream_at_each_look_and_hears_of_every_removal` | Both demanded that a look leave streams out, which was the bug. The new one demands every stream, in step and fresh, and the same removals | Stricter: five times the keys, and no stream may wait |
| The simulator's conflating screen | It is given all changes at each frame | So is a real one now. Its judge is unchanged | As strict |
| The checker: `a_healthy_desk_may_lose_only_on_an_overfull_path`, `assert_breaches`; a tunnel's impairment in FORMAT.md | A loss is excused above 1.0 full, not 0.65. A freeze is no pass. A tunnel impairs as a fault of one second | Stricter | Stricter |
| `every_promise_is_kept_under_every_fault`, the tests of `fabric.rs`, `networks`' `expect_nothing_lost`, the swarm's `trial` | They accept the new verdict `LATE`, and the last two `NOT PROVEN` as far as they did | Each demands what it did before. `LATE` was a pass, and on real processes it measures the machine | As strict: every run that failed before still fails |
| The audit's `NOT PROVEN` | Any run with over a fifth of its time excused. Every pair is weighed, not only those with no fault | Stricter | Stricter |
| `outside/`: the end of every scene | A desk stays until every epoch has ended, for 2 to 12 s after the close, where it stayed for 2 s. Lingering publishers are then ended | A close no longer ends what is owed after 500 ms. Lateness is judged as before, and the new `end-untold` wants `Closed` within a second. No scene's load, faults, times or seed changed | As strict in lateness and loss. What is still missing at 2 s is now judged when it comes, and no longer as `unfinished`. Loads, faults, times and seeds are the same |
| `outside/`: loss and lateness around a close | A close excuses neither. New: `close-short`, and `publisher-waited` for a close that lasts half a second too long | Stricter. No desk may change how long a close takes | Stricter. A close that the scene's end cuts short is judged only as far as it got |
| `outside/`: `epoch`, `order`, `behind-unnamed` | A living epoch may have an open notice if a fault has kept it unheard for a window. It may then resume, and what it skips must have expired. Until then that notice covers topics that the desk has not heard of | The tail of a dead publisher must be named, and a cut cannot be told from a crash. Its known topics must still be `Behind` | The old rule was wrong, but the new is **wider than it need be.** A long `nomc`, `tunnel` or `slow` also counts as unheard, though such a desk is served. What is skipped on resuming needs no exact notice, and escapes `early-loss` |
| `outside/`: `epoch` | A loss notice may be of an epoch that has had no `NewEpoch` | It mixes no message in. The loss is still judged, as `life-untold` or `note:named-only` | As strict with `STRICT=1`, which `make outside` sets. Without it, a closed life that gets only notices passes even at a desk with no fault |
| `outside/`: what a rewind is owed | It reaches into a life that lingers, unless the desk has already been told `Closed` or of a successor | Stricter: a life that had closed owed a rewind nothing | Stricter: neither exception covers a life that was owed before |
| `outside/`: `order` | A notice with the cause *overtaken* may come out of order, after a rewind | It names what used to be skipped in silence. It may name nothing that was delivered, and excuses nothing that was owed | As strict: it settles no message, and needs a rewind |
| `outside/`: the notice for `>`, and `Behind` of `>` | The notice covers only topics of which nothing came, and is judged as a loss. `Behind` must end within 1.5 s of its cause | Stricter. Both were rare, and excused everything | Stricter |
| `outside/`: `joined`, and `life-unseen` for a life that begins and is gone wholly within a full cut | They are printed as limits beside the verdict, and no longer fail with `STRICT=1` | The first delivers too much, and nothing can tell of the second. Any other unseen life still fails | Sound for `life-unseen`: such a desk gets the same datagrams as if the life had never been. **Weaker** for `joined`, which is a documented limit and loses nothing |
| `a_message_that_may_be_newer_than_the_drop_is_named_and_not_delivered`, now `a_message_that_is_newer_than_the_drop_is_not_delivered_…` | The notice ends at 7, not 8 | Message 8 arrived, and its stamp now shows that it is newer than the drop. It is still not delivered, and the notice is narrower | As strict: the account is still exact, and 8 was never owed |
| `a_subscription_starts_when_it_began_and_never_later` | A rewind of a minute, asked about 5 s late, starts by 15,250 and not at 20,000. Asked in time it still starts at 20,000 | The old answer skipped five seconds that were in the window at the call | As strict: both answers are pinned |
| `only_a_majority_raises_the_block_time` | It is now `it_takes_two_desks_to_raise_the_block_time`: one desk changes nothing, and two do (it was three when checked; two desks with no fault then lost messages) | A minority behind a full link lost messages because it could not make the lanes cheap | **Not as strict.** Checked at three and at two. Five strained desks of nine could not slow the rest, and now any two can. That is a cost of the fix, to promise 4, and no mistake in the old test. Checked again at two, against the old test and the code: that stands. Among over 200 desks it takes one in a hundred |
| `desks_behind_a_nearly_full_link_get_over_a_stall` | It keeps its workload and its checks on loss, and allows a freeze of 250 ms. Its limit of 50 ms is in `desks_on_other_links_hardly_notice_that_stall`, which is expected to fail | Loss outranks speed: the strained rack now lengthens everybody's blocks | **Not as strict.** The limit went from 50 to 250 ms, and the old test was right. The expected failure keeps it in view, as a bug that the fix brought. The attempt to meet it was checked: the stall's holes raise the alarm for cheap lanes, and neither a cap of 8 or 16 ms for a minority, nor a later alarm, nor both brings the freeze under 130 ms. The workload and the limit are unchanged |
| `cover.rs`'s test; the trunks in `layout.rs`'s tests and in `wire.rs` | Gone, with trunks. The literal bytes are those of wire format 4 | Each stream is on one lane | Sound: what they tested is gone |
| `a_replay_prints_every_event_again_and_no_sooner_than_it_came`, and the recording that it shares | The last line must be `end`, which is not an event. The file is cut in the line before | Recordings now say how they ended. The same events are compared, and the cut is at the same place | As strict |
| `a_recording_begun_in_mid_shift_gives_the_whole_state_at_any_moment` | `stale`, `behind` and `silent` are taken out of the recording before it is played | They used to have no effect on a replay. A starved recorder notes them at any moment, and `get` then rightly prints nothing | As strict: the same states are compared at the same moments |
| `the_bus_crosses_a_router_only_with_a_ttl_above_one_…`, again | It ends by showing that the desk is on multicast, and that no copies are sent | Passing over `unicast` had made it weaker | As strict again |
| The fuzzers' `Witness` | A loss whose cause is `Overtaken` may come out of sequence | That notice is new, and looks back by design. It must follow a new subscription, lie below what is settled, and on a stream of one topic name nothing that was delivered. Every other event is held to the old rule | As strict for every older event |
| The scenarios' story (`harness/story.rs`) | A notice of a publisher that is gone may be of a life that has had no `NewEpoch`. No life may be announced after its `Closed` | Such a life must be named, and to announce it would seem to replace the living one. Messages and `Expired` still need the announcement | As strict for messages. A life that gets only notices is a loss that the harness no longer stops at |
| `plain_restart` and `a_slow_restart_…`, `a_crash_loop_…` in `scenarios/epochs.rs`; `a_bus_with_no_multicast_finds_…`; the command's `expect_restart`, `a_keyed_desk_behind_nat_…` and `a_replay_prints_every_event_…`; `every_language_is_told_of_silence_…` | The story also has the open notice for `>` | They subscribe with a wildcard, and the dead life may have declared a topic unheard | As strict: each story is still spelt out whole |
| `a_cut_longer_than_the_window_…` (fake clock and real), `a_long_cut_under_load_…`, `data_that_ends_a_…` (two), `discovery_does_not_fade_…`, `what_a_dropped_topic_was_owed_is_named_…`, `a_publisher_whose_clock_stood_still_…`; `a_snapshot_that_leaves_the_window_half_fetched_…` | An open notice comes before the same messages and exact notices. The last counts that one notice, and no message lost | The silence outlasts the window, and cannot be told from a crash | As strict: the same messages and ranges |
| `a_gap_is_named_though_…` (two), `a_gap_in_a_stream_older_…`, `a_gap_is_named_in_time_though_…`, `messages_…_though_their_publisher_died_…` (two), `traffic_withheld_from_a_desk_…` | The story ends with the open notices | They demanded that a dead publisher's tail go unnamed | Stricter |
| `a_slow_application_is_told_behind_…`, `behind_overtakes_a_burst_…`, `a_cut_is_told_within_the_limit_…`, `a_topic_is_as_stale_as_…`, `deafness_is_told_…` | The desk subscribes to `a`, not to `>`. Faults, times and expectations are the same | With a wildcard, `Behind` of `>` is now due too. `unknown_topics_are_behind_within_the_limit_…` holds that to the same limit | As strict for the named topic |
| `a_desk_that_hears_no_publisher_…`, `a_topic_that_is_dropped_while_behind_…`, `a_topic_declared_during_a_cut_is_never_called_current_…` | They expect `Behind` of `>`, and a lag for the unknown topic | The unheard publisher could have declared a topic that is wanted | As strict |
| `a_recording_of_an_unknown_epoch_neither_…` | It runs with a key, as before, and with none, where it expects the notice for `>` | With no key a life that never answers is named. Nothing is begun or ended | As strict with a key. Without one a recording can now cause a false loss notice, which it could not |
| The checker's rule on open notices | One may come while the publisher lives, after a window of impairment. It settles nothing if the life outlasts that: every message is still owed | The bus now gives it. `an_open_notice_after_a_window_unheard_…` shows both edges | Every message is still owed. But it **was not as strict** about false notices: impairment includes recovery and slow applications, so a cut of 4 s excused one. Mended in a later row |
| The audit's judge, and `tampered.rs` | The same, and `Back` withdraws it. A notice for `>`, or of a life that missed its turn, needs no `NewEpoch`. The notice for `>` is true after a crash if more was asked for than the known names, and a wildcard must now get it. Three tamperings subscribe by name, so that it is still false | The bus now gives these. The honest record gains the notice | The open notice needs a whole window of trouble, and settles nothing. Looser than it need be, since any trouble counts, even a slow application |
| `storms` (`Bus::close` in `lineside-state/tests/scenes`) | A life counts as open until the moment that it calls `close`, and not only until it last ran | In seed 10976 a paused publisher woke and closed in one millisecond. It had those keys at that moment, and the desk said so, but the model dated them to before the pause. The limit of 277 ms, and that nothing counts after a close, are unchanged | Sound: the limit is the same, and the keys were true then |
| `outside/`: `screen-stale` | A screen need not be `Synced` at a look that begins after its publisher has ended | It was excused only from one look later, which a close that took 500 ms to tell had hidden | Sound. It covers any fault of a publisher that has begun by that look, not only an end |
| `outside/`: `end-untold`, `current-untold` of `>`, and `selftest-ends` | For a desk that was paused when its publisher died, the window counts from the end of the pause. The selftest runs for 2 s more | The new rule was wrong: such a desk hears the last heartbeats only then. The selftest ended before the rule could apply | Sound for a pause, and no weaker than the first judge, which had neither rule. But it also waits for the end of a `nomc`, `tunnel` or `slow`, so both rules are off at a desk that never has multicast |
| `chaos.rs` | A dead life must be whole or have an open notice, announced or not, and `>` must end current | Stricter: `Silent` used to be enough | Stricter |
| The audit's `ExactNotice` | It knows `Overtaken`, which must lie behind what the stream has told, and on a stream of one topic begin and end with messages that were never told | The cause is new | As strict on a stream of one topic. On one of several, such a notice may span numbers that were delivered, which no other notice may |
| `tells_what_the_model_tells_and_asks_for_what_it_lacks` | When the hold is dropped, the model keeps every piece of a next message that is begun, not only its first run | Those pieces are no longer in the hold. It still demands exactly the same holes of the stream as of the model | As strict: the holes must still be equal |
| The literal bytes of Hello and Status in `wire.rs` | One more byte each | The new flag `hears_lanes` | Since undone: the flag took a spare bit, and the bytes are as they were |
| The literal bytes of SizeProbe in `wire.rs`, `fields.rs` and `dissector.rs` | One more byte | The new flag `has_evidence` | As strict: the bytes are still compared whole, with the flag set |
| Every simulated run with a fault that lasts to the end | It goes on for up to a second after the feeds stop, while such a desk is still owed something | It used to stop as soon as the other desks had everything, and counted a packet that was 0.1 s old and being repaired as lost. `desks_behind_a_nearly_full_link_get_over_a_stall` failed on that. What is really lost still counts | Right about what was on its way, but a backlog that grew while the feeds ran can now be paid in that second. The stall's test therefore also demands that its desks are current before the feeds stop. Other tests with such a fault forgive that much more |
| `a_desk_whose_clock_stood_still_misses_nothing_of_a_publisher_that_began_meanwhile` | It is no longer expected to fail | The bug is mended where an older publisher is heard. The scene and the assertion are the same, and what is left has an expected failure of its own | Yes. The scene and the assertion only moved into two functions |
| The expected failures in `draws.rs` that try many draws | They try up to 1,800 draws and not 200, and so does that of seed 9800710 | Whether one draw fails changes with any change of timing. They stop at the first that does | Stricter: the same demand of more draws. Seed 9800710 itself is no longer tried, but its workload fails in 5 other draws of 120 |
| The first drafts of the tests of a changed address, of a batch left early, of `pub` with every send refused, and of a dead thread | The desk must get its messages and a repair, where a notice would do. The publisher must refuse, and then recover with no loss. `pub` must give 1 and say why. A panic is no longer a refusal | The bus now does more than the drafts asked | Stricter, or the same for the batch. Each still has 15 s |
| FORMAT.md's impairment by `forget` and `drops`; the swarm's `may_lose`; `NOT PROVEN` | Both faults count as one second where copies fit and all have met. `Behind` of `>` is no false alarm while they last. A run that owes nothing is not proven, which the swarm accepts as before | Stricter. Such a desk is rightly told `Behind` of `>`, and was excused as impaired | Yes. Each span of impairment is the same or shorter, the new excuse for `>` lies within the old one, and the swarm accepts only the empty runs that it passed before |
| `with_sources_named_the_switch_sends_a_desk_nothing_from_any_other_host` | The intruder's own `sources` list it. The desk's do not, as before | A publisher that its own list leaves out is now refused | Yes. The desk's settings and every assertion are the same |
| `the_block_time_falls_again_though_one_desk_is_still_strained` | The block time must be exactly the longest, and fall within 3 s again, not 4 | Stricter: as it was at first | Yes. Both bounds are tighter |
| The random model's judge, as it was taken into the project | It allows a message between two subscriptions that were joined, a `Loss` with no `NewEpoch`, `PublisherGone` of a lingering life that has been replaced, and the notice for `>` as cover for topics of which nothing was told | The first was only a note before. The bus now gives the others | **Was not as strict.** `Expired` could come with no `NewEpoch`, and an announced life could be called gone. Worse, an open notice went on excusing its stream after `Back`, so nothing was owed after a long cut. The next row mends all three |
| The random model's judge, again | `Back` withdraws open notices. Only a life that was never announced, or has had `Closed`, may be called gone while it is well. A rewind is owed what a lingering life holds | Stricter | Yes. Each rule demands as much or more, but for what the next row allows |
| `harness/story.rs`, the model's judge and `outside/`: `epoch` | A notice may follow `Closed`, or the replacement of a life that lingers, if a rewind was asked for after the close | It names what was passed over in silence. No message may follow, and in `outside/` it accounts for nothing that was owed | Looser by just what the promise now allows: only notices, and only after such a rewind. `churn-faults` passes with it. In `outside/` the notice is allowed and not demanded, its range is not held to the rewind's reach, and no selftest covers it |
| The checker's rule on open notices, again | It needs a window of faults that could hide the publisher, each with 2 s to end | Stricter. `an_open_notice_needs_a_fault_that_could_hide_the_publisher` fails under the rule before | Yes. The old condition stands, and one is added to it |
| `outside/`: `epoch`, `gap`, `end-untold` and `current-untold`, again | Only a cut or a pause counts as unheard. What an epoch skips as it resumes is a `gap`. A lack of multicast, a tunnel or lost heartbeats put off no end | Stricter: they were wider than they need be | Yes. Each excuse is a subset of the one before, and `selftest-ends` catches the skip as a `gap`. A cut may be one-way. A slow desk or a narrow port still puts off an end |
| `a_desk_behind_a_tunnel_that_meets_a_busy_publisher_late_soon_stops_losing` | It is no longer expected to fail | The bug is mended | Yes. Only the mark went: the seed and the assertion are the same |
| `desks_that_start_beside_a_tunnel_…` | Before its draws, it demands a freeze of at most 50 ms, and is expected to fail there | Only one draw in some hundreds loses, so finding one is slow and rests on luck. The old demand still follows | Stricter once it passes, since the old draws follow unchanged. Until then they are not reached, so the test shows the freeze and no longer the loss |
| `a_desk_that_cannot_find_it_is_behind_until_nobody_names_it` | `Current` is due 10.2 s after the crash, and not 15.2 s | The alarm now ends after a window | Stricter: the same signs are due sooner. Neither version shows that the alarm lasts that long |
| The tests of a crowd with full holds, of a lossy path that becomes longer, and of `merging` | They accept the verdict `LATE` | They were written when a freeze was a pass, and demand what they did then: that nothing is lost, or of the longer path's first workload, no freeze of a second | As strict. Compared with the first drafts, the workloads, seeds and limits are the same, and a pass or `LATE` implies what was then a pass. All three also pass without the extra second that a lasting fault is now given |
| `fits_after_a_long_pause_do_not_overflow_a_link` | It is no longer expected to fail | Its case is mended. Nothing else changed | Yes. Only the mark went: the workload, seeds and assertions are the same. It also holds in 18 fresh draws |
| `a_slow_application_that_is_quick_over_a_notice_still_gets_one_message_at_a_time` | Its application takes 40 ms for each message. It took 10 ms for each, and 40 ms at least | It took as long over four messages as over one, which is [a frame](bugs/one-message-for-each-frame.md), and to give such a one a single message was the bug. The assertion is unchanged | Sound: the old application could not be told from one that draws frames. Batches at 6 and 20 ms a message are held by a unit test, which allows two messages |
| `one_host_that_poses_as_many_desks_does_not_decide_the_block_time_of_all` | The forty posers are on a host of their own, and it is no longer expected to fail | The harness had put them at the honest desk's address. That is one host most of whose desks are strained, which must lengthen blocks. The reports and the assertion are the same, and it fails on the old code | Sound. The old scene had one host, so there was no other to harm. The reports and the assertion are the same |
| `a_desk_with_peers_and_the_wrong_key_or_none_is_told_so_too`, `a_site_that_points_its_own_name_at_this_host_…` | Each has one more case | Each was a bug | Stricter: the old cases are all there |
| `so_does_one_beside_a_paused_subscriber_under_igmp_v2` | It is replaced by `one_beside_a_paused_subscriber_under_igmp_v2_hears_heartbeats_on_the_standby_group`, and by tests on the fake clock | It demanded a report of the control group, which no process without privileges can cause under IGMPv2, and it had fixed waits. The new ones demand what that report was for: nothing lost, no grey screen, and new publishers met | Sound: under IGMPv2 only a host's first member is reported. The real test shows only the join, and delivery is shown on the fake clock. What is left has an expected failure |
| `the_spare_group_is_heard_while_the_kernel_holds_up_the_way_back` | It uses the standby group, and is named for that | The spare group is gone | As strict: the same stall, and the same demand of a datagram |
| The lab's `forgotten`, `switch-restart`, `sparse-*` and `ssm-*` | The window is 10 s and not 30, and the routed cases publish 2,000 messages a second and not 400 | They are as the control centre asked, and as they were first written | Stricter. `light-beside` is a new case, and replaces none |
| The audit: closes | Feeds linger by default, and a successor starts 500 ms after the call, as before. Desks stay 10 s longer. A close must last until the last message has left the window, and at most 500 ms more. `Closed` is due 1 s after a desk has had all. A lingering life is no twin, has no live keys and may not be called gone | The old rules assumed a linger of 500 ms. They allowed the same 500 ms over it. No load, fault, time or seed changed | As strict: 500 ms over the linger, as before, and four new demands. Each has a tampering |
| The audit: `Unmixed` | Three things are no breach: an earlier life's `NewEpoch` after a mere notice for `>` of a later one that never answered; a living publisher's messages between its open notice and `Back`, which then owes everything again; and a dropped topic's open notice after the notice for `>` | Each failed a run. None mixes epochs, and the documents allow the first two. `Back` is still due within a second | The first two are sound: no message is mixed in, and all is owed again. The third **was too wide:** any `unsubscribe` excused every stream. Now only one that matches the stream's topics does |
| The audit: its excuses, and the case `long` | See [the reviews](audit-reviews.md#the-judges-excuses) | Stricter | Stricter: each rule fires wherever it did, and each has a tampering |
| The checker: `a_new_subscription_may_miss_only_its_first_quarter_second`, `a_tunnel_excuses_only_…`, `a_lack_of_multicast_excuses_only_its_beginning_if_desks_and_publishers_have_met` | The first is now `a_new_subscription_is_owed_everything_after_its_call`. In the others every loss now fails the run, so they ask whether it was a healthy pair's | Stricter | Stricter: every run that failed still fails |
| Every simulated run with a fault that lasts to the end | `owed_lost` again counts a backlog that is paid after the feeds stop. Only what was under 250 ms old then is forgiven | It undoes the extra second above, but for what was really on its way | Yes. Only at desks whose fault never ends, which are those that had the extra second |
| `busy_desks_get_over_a_short_pause` | Its assertions are in another order | Its backlog now also counts in `owed_lost`, and it should fail for its stated reason | **Was not as strict:** the expected failure came first, so a real loss no longer showed. It now first demands that there is no notice. Nor does the old demand hold: 25,774 messages are still owed a second after the feeds stop, which [is that bug](bugs/busy-desks-catch-up-slowly.md) |
| The swarm; `the_seeds_that_the_journal_lists_lose_nothing` | No second run with a larger hold, and no needless loss. Seed 7413319221367 passed only by that second run. It is now `distant_desks_that_can_hold_four_round_trips_lose_nothing`, which is that run, and an expected failure | Stricter | Stricter. The old run is kept with its hold, and the first is in view as an expected failure |
| `a_publisher_that_nobody_hears_or_lists_…`, `a_publisher_that_is_shut_out_beside_another_on_its_host_is_not_missed_without_a_word`, `a_dead_host_that_two_paused_publishers_name_in_turn_greys_no_screen`, `a_desk_on_copies_finds_a_successor_on_another_host` | They are no longer expected to fail. The first two also demand every message | The bugs are mended | Stricter: the scenes are the same |
| `a_few_heartbeats_that_name_a_bystander_…` | The forged heartbeats name the bystander as a life too | A host's name alone now draws no knock, and the test demands at least one. Its limit is the same | As strict: the same limit, on a forgery that draws more |
| `wire.rs`, and the parser's corpus | Version 5, and a heartbeat's two new fields | The wire changed | As strict: the bytes are still compared whole |
| `a_publisher_whose_clock_stood_still_leaves_no_silent_gap_if_it_closes_before_answering_again`, `a_desk_whose_clock_stood_still_misses_nothing_if_no_older_publisher_is_left_to_show_it`, `what_was_skipped_of_a_publisher_that_closed_before_an_older_one_showed_the_freeze_is_named`, `lives_keep_their_turns_as_a_cut_ends_at_a_desk_that_knew_no_publisher`, `a_desk_that_polls_once_a_second_has_a_dead_publishers_notice_within_two_windows` | They are no longer expected to fail | The bugs are mended. Nothing else changed | Yes. Only the marks went |
| `what_was_skipped_before_an_older_publisher_showed_the_freeze_is_named` | The older publisher is also cut off for 300 ms before the freeze | In the old scene nothing is skipped now: all three messages are delivered. The expectation is the same | The new scene is sound, but **nothing held the old one** to its three messages. `a_desk_whose_clock_stood_still_misses_nothing_if_an_older_publisher_shows_the_freeze_late` now does |
| The lab's `pim-down` | A `Behind` of `>` that begins at the far desk while PIM is down is no false alarm, and it must end within 2 s of the mend | The checker is not told of that fault. A desk without multicast is owed that alarm, and the checker allows it for a fault that it knows of | Sound: only that desk, that alarm and that time. The alarm must now come, and end |
| `outside/`: `end-untold`, `named-only`, `life-untold`, `life-unseen`, and a notice after `Closed` | Only a pause puts off an end, and no longer a slow desk or port. `named-only` fails without `STRICT`, and its loss is judged too. A closed life that could be reached must be announced. Only a life that *crashes* within a cut is a limit. A notice after `Closed` must lie within the rewind's reach | Stricter: each was an excuse that the first judge did not have, and that no promise gives | Stricter: each excuse is a subset of the one before |
| `the_bus_crosses_a_router_only_with_a_ttl_above_one_…` | The unrouted publisher is killed before the routed one starts. Before that the desk must turn deaf with no packet received | It demanded that a desk miss a publisher that is shut out beside another on its host, which was a bug: the desk now finds it by unicast. That a `ttl` of 1 does not cross is now shown directly | As strict: no packet at all is more than no message |
| The audit: `Unmixed`, `BehindTold`, `DeafTrue` | A life that has never answered may get the notice for `>` each time that it falls silent. One that has had its open notices is taken for dead when a twin is announced. The tapped desk may report another key in a scene that replaces the key | Each failed a run. Both notices were true; such a life already counted as dead if the twin came first; and that desk is played packets under the retired key, now that it outlasts the feeds | `BehindTold` is sound: the desk has open notices, and `Back` owes all again. The others **were too wide:** the notice for `>` could come any number of times, and another key at any time. Now the life must have fallen silent again, and the key must have been retired |
| `wire.rs`, the fuzzer's layouts, and fetches that tests write by hand | A fetch has two more flags, a replay an allowance, and a heartbeat `is_strained` for `is_urgent` | The wire changed | As strict: the bytes are still compared whole |
| `publishers_that_restart_together_do_not_swamp_their_desks`, `waking_delays_a_lone_message_at_both_ends_…` | Each is split. Its limit of 10 ms stays, in a test that is expected to fail. The rest allows 250 ms and no loss, and the first also no missed packet | A new load now begins on long blocks, without which desks on narrow ports froze for over 250 ms. That outranks a limit of 10 ms | **Not as strict,** and the old limit was right. It stays in view as two expected failures, as a cost of the fix. Swamping and waking for each packet still fail what is left |
| `it_takes_two_desks_to_raise_the_block_time` | It first waits for block time to be at its shortest, and checks that it is | Its own load is new, and so raised the block time with no vote. The assertion is the same | As strict: the same votes and assertion, from the same block time |
| `a_run_stops_at_a_limit_and_fails_without_blaming_the_bus` | Its limit is 50,000 packets, not 150,000 | The run now has too few packets to reach the old one. It tests the simulator's stopping, and asserts the same | As strict: it must still stop, at the limit that it names |
| `a_new_load_on_narrow_ports_freezes_nobody`, `so_it_does_in_an_unlucky_draw` | They are no longer expected to fail | Their bugs are mended. Nothing else changed | Yes. Only the marks went |
| `it_reads_the_shadows_and_the_holes_of_a_fetch` | Its literal fetch has two more flags | The wire changed. It asserts the same | As strict |
| In `bystanders.rs`: `a_loss_notice_is_on_time_…`, `desks_in_a_crash_loop_…`, `desks_that_are_cut_off_in_turn_…`, `a_rack_with_little_room_and_a_short_queue_…`. Also `some_thirty_desks_…`, `a_tunnel_that_also_loses_…`, `a_crowd_on_a_link_with_no_room_for_two_feeds_does_not_stay_frozen_after_a_short_cut`, `desks_with_small_holds_and_few_shadows_…`, `nor_does_it_when_its_copies_…`, `a_switch_that_forgets_the_control_group_is_reminded_before_a_sparse_feed_is_called_silent`, `a_desk_whose_multicast_fails_between_two_lives_finds_the_successor`, `a_copy_is_refused_though_…`, `a_replay_onto_a_bus_does_not_show_changes_that_were_stale_as_live`, `test_so_is_one_that_has_just_unsubscribed` | They are no longer expected to fail. Two gained cases or assertions | Their bugs are mended | Yes. No scene, seed or limit changed |
| `crowds_that_fetch_different_snapshots_…`, `a_heartbeat_of_many_pages_…`, `stale_does_not_overtake_…`; the scenarios' network | The first two share their scenes with new tests, and the third counts a batch where it asked its length. The network can have IGMPv2 and a router | | As strict. Both are off in every older scene |
| The lab's desk; its routers | A subscription counts from the end of the call, and not its start. Routers that hang as they boot are booted once more | Everything after the call is now owed | Stricter, unless the call takes over 250 ms. The second boot comes before there is any bus, and is printed |
| `outside/`: the fault `fits`, `nomc` in a hopeless scene, and the size of a record | The first two excuse as lost heartbeats and a narrow port do | New scenes | As strict: no older scene has either |
| The checker: what follows an early open notice; `an_open_notice_after_a_window_…`, `an_open_notice_needs_a_fault_…` | It is `Resumed` if it goes on in order, and no longer `Order`. Either fails the run | Real disorder could not be told from it | As strict: every message and notice that was refused still is, under a name that fails the run |
| The checker: a fault at the end of a run, an application that is slow for good, and faults on a cramped path | The first excuses only what was not yet due. The second excuses silence only while it has work. Faults count together only if one begins before the others are got over | Stricter. Each has a test in `scoring.rs` | Stricter: each excuse is a subset of the old one, and no deadline is later |
| The checker: a link that is narrow for good | It puts off a message or notice only by its queue, and not for ever | Stricter | Stricter: it only sets a deadline where there was none |
| The audit: `Unmixed` and `DeafTrue`, again; `busy_desks_get_over_a_short_pause` | Narrowed as their verdicts above say | Stricter | Stricter: each only adds a condition |
| The random model's judge: `no Behind` | The open notice for `>` covers a topic though an earlier notice for its stream spanned some of its messages, if another topic of that stream had been subscribed to | In seed 9401762 the desk never had that topic's name. The notice was for its sibling's sake, and told nothing of it. A topic that was delivered, or named for its own sake, is judged as before | Looser by little: only where the open notice for `>` stands and nothing of the topic was delivered. It does not ask whether the desk had the topic's name |
| The random model's judge: `lost with time to fetch it` | It only counts a `PublisherGone` for a life that was never announced, if that was cut off or mute from its very birth until after the desk had announced its successor | Seeds 9421197 and 9432448. [No bus could deliver those messages](bugs/a-life-that-is-mute-until-its-successor.md), and the rule `epochs mixed` forbids it. They must still be named | Sound: to deliver them would mix epochs. They must be named, and an expected failure keeps the loss in view |
| `a_desk_that_hears_another_host_finds_a_successor_on_a_host_whose_multicast_fails` | The two lives no longer hear the other host either | Stricter: the successor could greet that host, which then named it. It now fails if a closed life draws no knocks | Stricter: more is lost, and the same is demanded |
| `an_application_that_was_slow_for_a_while_…`, `a_stream_that_is_dropped_many_times_…` | They are no longer expected to fail | Their bugs are mended. Nothing else changed | Yes. Only the marks went |
| The random model's judge: `false Overtaken` | No message in its range may have been told, on any stream. Only the two ends were checked, and not on streams of several topics | Stricter | Stricter |
| `a_rack_that_its_switch_forgets_is_always_current_again_…` | It is no longer expected to fail | It passes. Nothing else changed | Yes. Only the mark went |
| `an_unprivileged_user_is_told_how_to_get_a_larger_buffer` | Its `sub` must give 1, not 0 | It hears no publisher, and to give 0 then was [a bug](bugs/sub-stops-without-a-first-message.md). It asserts the same advice | As strict: the exit code is still exact |
| `chaos` and `storms` in `lineside-state` | After their last assertion, each world goes on: every publisher completes and closes, and each watch must be left with its last keys | Nothing judged what a closed life leaves. All before that is as it was | Stricter: lines were only added |
| `outside/probe`: `python-state-loses-nothing` | An interrupt of the watcher's poll no longer skips the screen's turn. Its failures say more | Once the watcher had everything, each of its waits was interrupted, so the screen was not asked for 34 s, though its last changes were waiting. Signals, limits and assertions are the same | Sound: the screen's turn was never the test, and both are still interrupted. The same maps and numbers are demanded |
| `a_publisher_that_takes_four_seconds_to_answer_costs_a_new_desk_no_messages` | It is no longer expected to fail | Its bug is mended. Nothing else changed | Yes. Only the mark went |
| `a_deep_queue_and_small_holds_never_cost_…`, `a_rack_that_its_switch_forgets_…`, `crowds_that_fetch_different_snapshots_…` | They are no longer expected to fail. The first, and all that use `try_draws`, run the same draws side by side | Their bugs are mended, so every draw now runs | Yes. The same draws, and any failure still fails it |
| `desks_that_start_later_do_not_keep_the_first_from_a_snapshot_that_they_share` | It is no longer expected to fail, and its scene is a function that another test shares | It is mended. Its scene, seed and limit are the same | Yes. The scene and the limit are the same |
| The random model's judge: `lost with time to fetch it` | A life all of whose heartbeats are lost from its birth also counts as mute, except at a desk with `peers` | Seeds 14004329 and 16003806. No other desk can learn its address, so each has the same datagrams as in a cut | Sound: without a heartbeat or `peers` no desk can know of it. Its messages must still be named |
| The random model's judge: open notices | A message from a life that is still `Silent` withdraws its notice for `>`, and no longer those of its streams too | Seed 16003610. The promise is that they stand until `Back`, which withdraws them as before | Looser only while the life is `Silent`, when the promise lets those notices stand. The audit withdraws them sooner |
| `data_and_resend`, `fetch_and_its_answers`, `a_block_is_cut_evenly_…` | The literal bytes of a record's first number, and seven records of 200 bytes fit a packet where six did | The record's header changed. The draft's tests now also check each topic and number | As strict: the bytes are still compared whole |
| `a_kernel_fits_fewer_packets_in_a_socket` | Its window is 1.9 s, and was 2 | It tests the simulator's sockets with a packet for each message. A small new load now begins on fuller packets, unless the window is under 2 s. Its assertions are as they were | Sound: it tests the simulator and not the bus, and has the small packets that it had |
| `many_desks_that_want_thin_streams_keep_up_…` | Before it was first committed, the publisher's link was made wide in both directions, and not only inwards | It had to send 4.8 Mbit/s of messages over 1.2, which no bus could. It is still expected to fail | No earlier form was committed, so none could be compared |
| `no_value_in_any_field_panics_or_spins` | It takes apart a record that follows its topic's last, too | The record's header changed | As strict: no field or value was dropped |
| `a_desk_that_polls_once_a_second_catches_up` | Its check on loss is split off, with more draws, and passes. It is still expected to fail, now for its lag | The loss is mended. No limit changed | Stricter: the old draw is among the new, and the limit on lag stays |
| The audit: `Unmixed`, for twins | A living twin whose conflict has been told may go on from its open notice before `Back`, as any other publisher may | It failed `medley`, where an exact notice came 2 ms before `Back`. All is then owed again, and `Back` is still due within a second | **Looser, and the old rule was wrong:** promise 5 lets a twin resume, and nothing promises `Back` first. It needs a true `NameConflict` and a living twin. What follows a successor or a close still fails, as do disorder and a late `Back` |
| `a_small_topic_is_not_written_seldom_…`, now `a_large_topic_is_written_at_once_…` | Three snapshots of the large topic come first | It tests both | Stricter: the small topic has the same limit, with less room |
| `rare_reviews_reach_the_first_ports_…`, `rare_reviews_reach_every_port_of_many_hosts_if_all_knocks_leave` | The first now demands every port in nine polls, where it asked for six ports. The expected failure demands them in eight, not nine | Nine are now met. Both are stricter | Stricter: the old demand of the expected failure is now in the test that passes, and eight polls are fewer than nine |
| `nor_do_they_keep_a_watch_that_expects_nobody_from_being_fresh` | Its desk has a key, as the file always said. It is still expected to fail. A new test demands that such a watch is complete all the while | With no key the recording now leaves the watch incomplete, so the test passed for a wrong reason | As strict under a key: the same assertion fails. With no key a recording now undoes such a watch for good, which `docs/security.md` says |
| The checker's and the audit's rule that `Behind` and `Current` alternate | A topic that was dropped while behind may have one `Current` when it is wanted again | [Without it a screen stays grey](bugs/grey-after-a-change-of-subscription.md). The old rule took a drop to end the warning, which no document said | Right, and looser only by that one `Current`: the topic must be held, and its last word must have been `Behind`. **Neither judge demands it,** nor that it waits for `behind_after`, so both still pass a screen that stays grey |
| `the_smallest_hold_freezes_no_screen_with_large_messages_and_a_short_window` | Up to 400 draws, where it had the first 40. It is still expected to fail | After a change to the lease those 40 passed by luck, and 5 of 300 still freeze | Stricter: the first 40 draws are among the 400, with the same limit and the same stated failure |
| The audit: `ExactNotice`, for `>` under a key | A living publisher that was never announced may get it under a key too, but only if it was itself cut off, mute or stopped for 800 ms of the last 1.8 s and 200 ms of the last second, and another publisher could have heard it before | It failed `slow` and `medley`. Promise 2 gives that notice "with or without a key". The desk's own trouble, loss and a slow port are still no cause, and all is owed again at `NewEpoch`. `under_a_key_a_living_publisher_…` has 15 records that must fail. On real processes, a bus that gave the notice for any life that had yet to answer broke the rule 15 times in `slow` with a key | Looser, and the old rule was wrong: promise 2 had that sentence before. The notice settles no message. It does not ask whether the desk could hear the witness |
| `a_desk_whose_mtu_is_below_the_base_says_so` | It looks for `has_tiny_mtu`, not `has_small_mtu`, and is no longer expected to fail | The other flag would have packets split in vain. It also demands that none is, and that the report lasts until the path is mended | Stricter: the same scene and time. The old test named a flag where it meant any report, and `doctor_on_another_host_names_a_desk_that_only_short_packets_reach` shows that `doctor` reads this one |
| `forty_busy_publishers_lose_nothing_with_a_window_shorter_than_their_turns_to_start`, `forty_busy_publishers_that_start_together_do_not_swamp_the_rendezvous_point` | Unchanged, but the first is no longer expected to fail. Each has a new twin with longer messages | Their feeds now begin with one lane, so only the twins take turns. The twin of the first is expected to fail | As strict: sizes, rates, window and limits are the same. The twins keep the turns under test, and the one that fails is in the README |
| `lineside-fuzz --test fields` | Its table has `state_topics`, in a heartbeat's last end and in Ends | It could not take those packets apart without | As strict, judged anew: with either old layout it fails, and it catches a bus that panics on a large `state_topics`, in a heartbeat and in Ends |
| `wire.rs`: heartbeats, reports and one bad hello | Each has one more byte | `is_merged` and `width` are new fields | As strict: the bytes are still compared whole, and the bad hello is refused for the same reason |
| `a_desk_that_polls_once_a_second_catches_up` | Still expected to fail, over seeds 10 to 39 where it had seed 10 alone, and by a lag or a loss | Seed 10 came to pass by luck: 9 draws of 30 fail, before and after. No limit or timing changed | It demands more: seed 10 is among the draws. **Its mark is looser,** since either of two faults satisfies it. The README names both, and `…_loses_nothing` still refuses a loss in four draws |
| The harness of `lineside-proto/tests/scenarios` | It gains `sleep_when_empty`, which only `sleepers.rs` uses | No driver there polled until a batch was empty | As strict: with no `sleep`, every path is as it was |
| `lineside-fuzz --test fields`, again | Its table has `is_merged` and `width` | It failed without them, and passes with no other change | As strict: one number for `is_merged`, and one for `width` in each packet that has a report |
| In the simulator: `several_desks_that_lose_multicast_…`, `sick_desks_elsewhere_…_on_narrow_ports`, `a_short_backlog_does_not_expire_…`, `strain_does_not_flood_the_slow_ports_of_desks_that_want_half_of_the_bus`, `many_desks_that_want_thin_streams_…` | They are no longer expected to fail | Their bugs are mended. Nothing else changed | Yes, and not by luck: on d7e313e each scene kept its promises and lost nothing that its test forbids in ten fresh draws, seeds 501 to 510 |
| `desks_with_the_smallest_hold_lose_nothing_in_any_draw_of_shared_loss_by_chance`, `desks_catch_up_in_time_…`, `a_watch_waits_for_a_publisher_that_began_and_left_during_a_cut`, `a_watcher_that_is_slow_over_notices_…`, `one_that_takes_a_batch_a_second_…` | They are no longer expected to fail | Their bugs are mended, or what is left has an expected failure of its own | Yes. Only the marks went. `desks_catch_up_in_time_in_every_draw_once_an_uplink_is_wide_again` keeps the second's other draws in view |
| `a_watch_waits_for_a_publisher_that_crashed_without_ever_answering` | It is no longer expected to fail, and its scene takes the bus as an argument | It is mended with no key. `and_for_such_a_one_under_a_key` is the same scene with one, and is expected to fail | Yes. The scene and the assertion are the same |
| The checker: a notice for `>` whose publisher is an address | It is taken for the life with that epoch, where it named no publisher | [A life whose witnesses have gone](bugs/the-last-witness-dies.md) has no known name | Looser by that form alone: the life must have existed, and have ended or been hidden. It does not ask that the witnesses have gone |
| `a_snapshot_that_is_older_than_the_window_…` | Just after it was written, it came to count lost messages and not notices, and multicast comes back after 1 s of its 4 | A desk that hears no heartbeat for a window rightly has an open notice, and with no `peers` cannot find a publisher without multicast | Sound: its first form demanded what is not promised. With the fix taken out it still fails, with 38 lost in the first draw |
| The harness of `lineside-state/tests/scenes`; `assert_replay_ends_live` | The first gains `frame_us` and `reads_ahead`. The second looks twice, half a second apart | New scenes need the first. A doubt takes a moment to show | As strict: both settings are off in every older scene. The second is stricter |
| The judge of `FalseAlarm` (`judge/freshness.rs`, `unwitnessed`) | `Behind` of `>` has one more cause: a life died that the desk never met, and so did a life that could have told of it, and no publisher that the desk hears well outlived it. The cause lasts until the notice for that life, which must come within a window (2 s at least) and half a second, unless the run ends first | Such a life may as well be alive and hidden: the desk gets the same datagrams. It had to be behind, and the judge missed that no notice followed | Looser, and the old rule was wrong. Its first form also excused a desk that had a living witness, which was put right. It excuses only `Behind` of `>`, and only if the notice follows |
| `rare_reviews_reach_every_port_of_many_hosts_if_all_knocks_leave` | It demands every port in two polls, not eight, and no longer drops knocks beyond 256. A new test on real sockets with a stock buffer demands that all 1,137 leave | Its model of the driver is no longer true | Sound as a pair: alone it no longer tests the buffer. With the driver's fix taken out, the test on real sockets fails, with 804 knocks refused |
| `whatever_is_owed_is_delivered_or_named_in_good_time` | In worlds with an even seed, desks are told how long each datagram has waited | The library's driver tells them, and no world had that. The judge is unchanged | The judge is as strict, and nothing is hidden: all of `chaos.rs` also passes with no world told. **Seven pinned seeds are even, and so changed.** They were not shown to fail still without their fixes |
| `a_site_behind_a_short_queue_gets_over_a_cut_of_its_publishers` | Up to 40 draws, where it had the first 4. It is still expected to fail | Two draws in three now pass, so those 4 could by luck | Stricter: the first 4 draws are among the 40, with the same stated failure |
| The literal bytes of SizeProbe, again | One more byte | The new flag `is_queued` | As strict: the bytes are still compared whole, and the dissector and the test of hostile fields have the flag |
| Every scene of `outside/` | The bridge's querier is turned on after its interval is set. No rule, limit, load or seed changes | Set in one command, it could flood every group for 10 s, and not snoop as its README says: 6 of 6 bare bridges did at 2 s, and now none of 6. Links are sized within those 10 s | Sound: the network is now the one that its README states, and no rule or limit changed. Desks get less that they did not join, and links may be sized narrower, so runs before and after do not compare |
| `a_desk_that_polls_twice_a_second_keeps_up_with_quick_restarts_of_3000_messages_each`, `lingering_lives_are_all_followed_as_multicast_fails`, `lingering_lives_are_all_followed_as_multicast_fails_for_a_desk_that_polls_twice_a_second`, `desks_catch_up_in_time_in_every_draw_once_an_uplink_is_wide_again`, `fragments_for_desks_with_a_small_mtu_do_not_overfill_a_link_with_little_room` | They are no longer expected to fail. The last one's scene takes a seed | Their bugs are mended, or what is left has an expected failure of its own | Yes. No scene or limit changed, and the seed is 1, which was the default. `nor_does_their_search_in_any_draw` keeps the last one's other draws in view |
| Literal packets in `wire.rs`, and the corpus of the parser | Their version is 6 | The wire changed | As strict: only that byte changed |
| The rule `order` of `outside/` | A stream's open notice may be repeated, with the same number, once after each new subscription to its topic. `selftest` spoils a record in four more ways: a repeat with no new subscription, with one to another topic, with another number, and twice | [A new subscription is owed its own notice](bugs/taken-up-again-with-no-notice.md), and `first-notices` failed 4 times of 4 by that alone | **Not as strict,** though the old rule was wrong. It also passed a repeat after a subscription that only overlapped, against P18: see the next row. It does not demand the second notice, which only that bug's two tests do |
| The rule `order` of `outside/`, again | The repeat is allowed only if the topic was not held when the new subscription began. `selftest` spoils a record with an overlapping one too | The row above. A real record of `first-notices` still passes | Stricter, by reading: it only adds a condition to an excuse |
| The literal bytes of Heartbeat, the fuzzer's layout of it, and the forged sighting in `forged_sources.rs` | A sighting and a last end may carry a name and a count of topics | [The wire changed](bugs/the-last-witness-dies.md) | As strict: the bytes are still compared whole, with both new parts present, and the forged sighting and its limit are the same |
| `a_watch_waits_for_a_life_whose_witness_has_gone` | No longer expected to fail. It also checks whom the watch waits for, that a restart or `forget` ends that, and that a life with no state undoes nothing | [Mended](bugs/the-last-witness-dies.md) | Stricter: its first case is the old scene with the old assertions |
| The simulator's desk | It reads between batches while `must_read_on`, as the library now does. `busy_desks_get_over_a_short_pause` and `a_publisher_that_runs_in_fits_does_not_swamp_busy_desks` are no longer expected to fail, and are otherwise unchanged | [The mend](bugs/busy-desks-catch-up-slowly.md) is partly in the driver | As strict: no limit or scene changed, and the library reads on by the same test, though at most once a millisecond. On real processes `busy-all-pause` had failed, and then passed |
| `the_few_first_lanes_of_a_crowd_do_not_overfill_the_port_of_a_desk_that_wants_little`, and `forty_start_with` | The first is no longer expected to fail. The second keeps a router that the caller has set | [Mended](bugs/few-first-lanes-overfill-slow-ports.md), and a new test needs slower routers | As strict: only the mark went, and no older caller sets a router |
| The checker's notices for `>` | One whose `publisher` is its own epoch, in 16 hex digits, counts as nameless, like one that has an address. It is held to the same rules | [promises.md](../docs/promises.md#2-no-silent-gap) allows it, and the checker called it news of a publisher that does not exist (seeds 73000000003566 and 73000000010023) | Looser by that form alone, which promises.md allowed only with the change that brought it. The digits must be the notice's own epoch, and the life must have existed |
| `epochs_that_are_over_cost_a_desk_little_time` | Both times are the quickest in three copies of the same scene, and not in one. The limit is the same | It failed once on busy cores, with a ratio of 15.6 where 3 to 5 is usual. Its twelve reviews take a few milliseconds in all, so one disturbance spoils them all: the time with no dead epochs was also seen to grow ninefold | As strict: the scene and the limit are the same, and both sides get the same three tries. A cost that is really there is in every copy |
| The helper `state` in the tests of `survey/desk.rs` | It tells `Desk::of` that every publisher is busy | That function now asks, and passes over a desk's guesses at its loss by itself | As strict: the older cases and their answers are the same. No case there has a publisher that is not busy |
| `and_if_they_say_more_than_it_can_hold` | Its 8,000 messages a life are now the passing test `a_desk_that_polls_twice_a_second_keeps_up_with_lives_too_large_for_a_first_lease`, with a limit on delay added. It has 30,000, and is still expected to fail | [8,000 is mended](bugs/two-polls-for-each-closed-life.md), and never filled the hold | Stricter: the old scene must now pass, with the same seeds and story, and a limit on delay |
| `a_watch_waits_for_a_life_whose_witness_counted_its_end_and_crashed_before_it_was_asked` | A third case, in which the witness restarts. The watch may at no moment be complete and fresh | [An attack](bugs/fresh-just-after-a-cut.md) | Stricter: both old cases are there, for the same 8 s and with the same assertions |
| `nor_do_those_of_a_dead_publisher_whose_name_is_never_taken` | No longer expected to fail | [Mended](bugs/dead-epochs-cost-time.md) | As strict: only the mark went |
| `nothing_savable_is_lost_after_a_long_pause_…`, `a_publisher_that_runs_in_fits_costs_desks_on_a_lossy_link_no_message` | No longer expected to fail, and otherwise unchanged | [Mended](bugs/a-backlog-expires-unsent.md) | As strict: only the marks went |
| `desks_that_could_never_catch_up_…`, `no_others_do`, and the checker's test of skips | The first is expected to fail, on one draw. The others are gone, and the rule `EarlyNotice` is as it was | [The skip was undone](bugs/a-hopeless-backlog-is-never-given-up.md) | Right: the checker is as it was before the skip. The rule that allowed skips had been judged weaker, since it passed a bus that always skipped and lost up to four times as much |
| The checker's rule that nothing savable is lost | A publisher's crash excuses what that life published until it really died, and not only until its time in the plan | [A real kill comes later](bugs/a-late-kill-passes-for-a-needless-loss.md) | Right, and as strict in the simulator. In real runs it newly excuses only what the killed life sent after its time in the plan, and nothing of the next. That end is taken from the desks' messages and notices, so a notice that ran past the death, but not into the next life, would now pass this rule |
| `nor_is_its_debt_reckoned_at_every_step` | No longer expected to fail | [Mended](bugs/dead-epochs-cost-time.md) | As strict: only the mark went, and it passes. But the probe `dead-epochs` still fails, so the bug is not mended, and only that probe shows it |
| `desks_that_live_on_their_leases_lose_nothing_though_they_keep_waiting_for_a_core` | No longer expected to fail, and otherwise unchanged | [Mended](bugs/fetching-desks-starve-on-busy-cores.md) | As strict: only the mark went |
| `distant_desks_with_the_smallest_hold_lose_nothing`, `the_lease_of_a_new_desk_without_multicast_grows_in_time_while_the_delay_changes`, `a_path_that_grows_longer_twice_is_no_queue_in_any_draw` | No longer expected to fail, and otherwise unchanged | Mended: [the first](bugs/a-hold-under-a-round-trip.md), and [the others](bugs/a-lease-climbs-too-slowly-for-a-short-window.md) | As strict: only the marks went |
| `a_short_backlog_does_not_expire_behind_a_hopeless_one_on_a_link_with_little_room` | No longer expected to fail. Its workload is the same, in a function that two new tests share | [Mended](bugs/a-backlog-waits-for-a-hopeless-one.md) | As strict: the cuts still begin at 2 and 10.5 s and end at 13, and both assertions stay |
| `a_lease_leaves_its_allowance_in_time_…` | Still expected to fail. It looks through 4,000 draws, where it looked through 400, and stops at the first failure | [Only one in 400 fails now](bugs/a-lease-climbs-too-slowly-for-a-short-window.md) | Right: the first 400 seeds are the same, so it asks more of the bus. It now shows only that the bug remains, and would not notice it growing common again |
| `a_site_behind_a_short_queue_often_gets_over_…` | It demands 11 draws of 16, where it demanded 6 | [More are spared](bugs/a-site-lags-after-its-publishers-are-cut-off.md) | Stricter: the same seeds and the same judge |
| `routed_publishers_that_start_together_cost_…`, `lossy_desks_before_a_link_with_very_little_room_cost_those_behind_it_nothing`, `so_do_twice_as_many` | No longer expected to fail. The last one's workload moved to a constant, unchanged | Mended: [first lanes](bugs/few-first-lanes-overfill-slow-ports.md), [lossy desks](bugs/lossy-desks-fill-anothers-link.md), [thin streams](bugs/thin-streams-overflow-half-full-ports.md) | As strict: the workloads and assertions are the same |
| `forty_start_with`, in `routed.rs` | It first checks that no desk lost a message, and then all that it did before | In `forty_publishers_too_busy_for_one_lane_lose_nothing_as_they_start_with_a_short_window`, which is expected to fail, the first stream that it looked at was now late and not lost | Stricter: it only adds an assertion. That says "Expired" only if a desk counted a loss, so lateness alone cannot pass for the expected failure |
| `test_a_publisher_that_is_opened_in_a_worker_is_closed_at_its_exit`, and `api.c` | A third case, which imports the library late. Two more calls that must be refused | [The late import](bugs/a-terminated-worker-closes-nothing.md), [and bad patterns](bugs/look-ups-accept-bad-patterns.md) | Stricter. The two old cases do what they did, and no assertion changed. With the old `_exit.py` only the new case fails, and with the old library `api.c` fails at its first new call. Both pass now |
| `a_closed_life_that_is_heard_and_answers_nothing_…`, `a_deaf_life_keeps_its_turn_if_its_successor_answers_nothing_either` | The first now allows 5 s and not 2, and a limit of under a second is a new expected failure. The second is renamed, and its cuts last up to 8 s and not 4 | [Giving up within 2 s lost savable messages](bugs/a-deaf-life-holds-up-its-successor.md), which a new test shows | **Looser, both.** The first allows 5 s for 2, so no passing test holds the old limit. The reason is sound, since no bus can both go on within 2 s and save what answers after 3, and the expected failure and the README keep the delay in view. The second also steps by 330 ms and not 130, so it tries 10 cuts under 4 s where it tried 24. It passes with 130 up to 8 s, and should have that again. Neither gives the two lives different windows, where the change lost messages The step of 130 ms has been put back |
| `two_publishers_of_a_topic_have_their_own_keys_…` | While the two differ it wants a value that is not live, where it wanted `danger`, live | The name's place in the alphabet had decided | Right. It takes either value, since both snapshots come together. `a_newcomer_that_disagrees_…` pins which is shown otherwise |
| `chaos`, `storms` and `endings` in `scenes`; `diary::check_lookups` | A watch that names publishers must lack the others' streams. Liveness is judged by key | Such a watch takes nothing from others, and a disputed key is not live | As strict, with the same seeds. Stricter in that no two live entries may differ. A stream whose keys are all disputed is judged only under a complete and fresh watch, and then none of it is called live |
| `a_topic_that_is_taken_up_again_while_it_is_owed_something_…`; the model's judge; `outside/`'s `limit:joined` | The time between two subscriptions must not be delivered | The test asserted the bug | Stricter. On real processes, 80 desks subscribed, dropped and rewound at random through cuts and pauses, and none had a message unasked, out of order, both named and delivered, or owed and untold |
| The checker's `SilentGap` in a renewed holding | A hole that begins before the renewal and holds nothing owed is no breach | That is the time between | **Was looser than it need be:** a publisher's fault at the drop excused any earlier gap, however old. It now excuses only what was scheduled since 250 ms before that fault. Still looser than before in one way: a hole within the last 250 ms of the earlier subscription passes, and that is not owed |
| `a_rewind_past_twenty_thousand_skips_…`, its sibling, and `harness/story.rs` | A notice with a topic is written down as the messages that it names, and notices are counted by the counter | Notices can name a topic | Stricter: all 20,000 are compared |
| `answered_though_outrun` and the other tests of `lineside-seal`; `nor_any_shorter` and its sibling in `sys/batch.rs`; `nor_does_it_get_more_when_the_window_is_full` | A desk's opener comes from its sealer. One wait is 50 ms and not 0. Expected failures pass | Mended | As strict: the same requests, and the first is now judged too. The wait was truly 50 ms |
| `nor_does_a_desk_wait_for_snapshots_…`, `nor_if_it_also_has_the_plain_topic_…`, `test_such_a_thread_can_wait_…` | Renamed, and no longer expected to fail | Mended | As strict: their bodies are unchanged |
| The expected failures of eight limits: [a replaced epoch](bugs/taken-for-dead-and-lives-on.md), [a mute one](bugs/a-life-that-is-mute-until-its-successor.md), [the budget](bugs/one-host-can-outvote-the-desks.md), [a frozen desk](bugs/frozen-machine-joins-late.md), [recorded heartbeats](bugs/a-recording-greys-a-screen.md), [a full table](bugs/a-full-table-lets-copies-through.md), [an outrun desk](bugs/copies-cut-off-a-desk-with-peers.md), [a terminated worker](bugs/a-terminated-worker-closes-nothing.md) | Each is replaced by a test of the most that is possible | They asked for the impossible | Seven are sound, and the budget's test was tightened. **The worker's is a choice, and not impossible.** Each file has its verdict |
| `pub_does_not_end_well_if_its_link_was_too_narrow` | Replaced by `pub_ends_well_only_once_every_message_has_left_a_very_narrow_link` and `pub_loses_nothing_of_a_file_on_its_own_narrow_link` | `pub` now sends everything, and rightly gives 0 | As strict: it counts the bytes that left, with eight windows' worth to send. Neither had an outage, where [the fault remains](bugs/pub-ends-well-on-a-narrow-link.md) |
| `a_dropped_topic_is_owed_what_a_paused_publisher_had_yet_to_send` | It wants every message, where it wanted a notice at the end | Nothing expires unsent | Stricter |
| `busy_publishers_that_start_together_behind_very_slow_routers_lose_nothing` | It is expected to fail with another message | Its messages are late, and no longer lost | Sound: the body is the same, and it still fails |
| `nor_does_a_pause_of_a_whole_window`, `nor_do_fits_for_most_of_a_window_behind_a_short_queue`, `nor_with_a_round_trip_that_is_longer_than_a_poll_may_wait`, `one_that_is_slow_over_notices_and_draws_long_frames_settles_too` | Renamed, and no longer expected to fail | Mended | As strict: their bodies are the same |
| `an_application_that_dawdles_…` | `Behind` must come before the next message, not the next batch | Freshness is judged at each event | Stricter |
| `a_batch_ends_when_the_application_turns_slow_…`, `a_binding_does_not_end_the_batch_…`, and the tests of `portion.rs` and `leisure.rs` | Replaced by `behind_is_put_into_a_batch_…` and `one_poll_gives_all_that_waits_…` | Batch sizes are no longer guessed | As strict for a program that iterates, and for one that draws frames |
| `a_slow_application_that_is_quick_over_a_notice_still_gets_one_message_at_a_time`, `nor_are_a_few_slow_messages` | Replaced by `an_application_that_takes_one_event_at_a_time_…` | The same | **Not as strict.** They protected a slow program that takes whole batches, as C's array and Python's list are. The new one asks for one event. That program [now misses `Behind`](bugs/slow-messages-pass-for-frames.md), and `a_slow_application_that_takes_batches_whole_…` is expected to fail |
| `a_poll_of_theirs_returns_by_its_timeout`, `a_poll_waits_only_so_long_…`, `pauses_that_are_no_habit_make_no_poll_wait` | The first two are renamed and allow no wait. The third is gone | No poll waits for repairs | The limits are as strict, but **the two can hardly fail:** the harness itself decides when a poll ends, and asks the library nothing. What holds the library to its timeout is `poll-late` in `outside/` |
| `a_publisher_is_called_silent_only_once_its_last_packets_have_been_read`; the scenarios' harness, and those of `scenes` and the simulator | That test's desk is starved, where it was slow. Other slow desks now read on | So does the library's thread | As strict: `starve` is the old behaviour. Other tests with a slow desk no longer overflow its socket, as no real one does. The simulator's hold is 128 MiB, and the library's default is now 2 GiB |
| `stale_does_not_overtake_the_removal_…` | Its set-up leaves a poll unread, where it wanted that to be empty | The thread has read the removal by then | As strict, by reading: the verdict is the same |
| `follow_quick_restarts` and its tests | The desk is an application that is away, where it was a stopped process. The old form is kept up to 8,000 messages | That is what the tests' names say | **Not quite as strict.** A stopped process's limit of 5 s at 8,000 passed before, and is now an expected failure, which is listed. Its case at 30,000 has no test |
| The tests of lag in C, Python and Java | Each leaves a message unread during its sleep | A quiet topic now stays current while the application sleeps | As strict: the assertions are the same. The tester wrote C's, after the other two |
| `a_life_that_crashes_within_a_cut_is_named`, `nor_for_a_second` | Replaced by tests of `Blackout`, and of `Behind` and then the whole successor | [Each asked for the impossible](unseen-lives.md) | Both arguments hold, and each limit is stated once in docs/promises.md |
| `nor_does_one_that_takes_six` | Replaced by a test that only the first 2 to 3 s expire | The same | **Not impossible** ([why](bugs/a-slow-publisher-is-never-followed.md)). It is back as an expected failure, beside the new test |
| Seven expected failures of presence, such as `a_life_that_crashes_within_a_pause_is_named_under_a_key`; `a_desk_that_found_only_a_later_peer_chooses_again`; `nor_is_one_where_that_keeps_happening` | No longer expected to fail, and most are renamed | They pass | As strict: no body changed. The one on a later peer looks only at a field, but `the_first_peer_overrules_a_later_one_…` tests the behaviour |
| `so_is_one_that_has_long_been_alone` | It passes, in the harness's mode that sends beacons | [The beacon](beacon.md) | The assertion is the same. It holds only on the publisher's own network, and for a desk with no `sources`, as docs/promises.md says |
| `but_a_feed_that_died_in_hearing_…`, `so_it_has_if_a_publisher_beyond_the_cut_…`, `a_life_that_is_heard_and_dies_before_it_answers_…` | They now want a notice that they forbade | Promise 2 comes before a false alarm | **Looser on false alarms,** on purpose, and stricter on silence. Each still counts its notices exactly, and the first also shows that they end with a successor |
| `a_recording_of_an_unknown_epoch_…`, `under_a_key_no_publisher_vouches_for_a_recording`, `a_recording_means_nothing_…`; `outside/`'s `recording-believed` | The first two wait 62 s. The others allow one notice for `>` | A young recording looks like a life that has just crashed | **Looser.** The notice has its own test. The wait also [hid a fault](bugs/a-recorded-close-ends-a-silent-publisher.md), which now has one. The first test waits with no key too, where no date is read |
| The audit's judge of the notice for `>`, and `under_a_key_a_living_publisher_that_never_answered_…` | A keyed bus is judged as an open one, and the notice may come again after any new subscription | The same two changes | **Looser,** as the promises now are. It allows more than one repeat only if each follows a subscription, but does not ask whether that could match. Its rules for `Blackout` have no tampered record to show that they can fail |
| `what_a_later_desk_was_told_of_ends_…`; `recordings.rs` in `scenes`; the lists of passing events | An earlier end, dated publishers, and `Blackout` among the events | Set-up | As strict. No assertion changed |
| `but_not_if_it_has_heard_the_bus_…` | Now `a_desk_stays_if_it_has_heard_the_bus_or_its_own_network_is_only_away` | It read fields that are gone | As strict for a desk that has heard another host. One that has heard only its own no longer stays, which is meant |
| `nothing_on_the_wire_is_readable`, `tshark_reads_a_lossy_bus_as_the_library_does` | They take the beacon's exact label off first. The second also wants a beacon in the capture | [The label](bugs/beacons-join-two-buses.md) | As strict. Only those five bytes are excused, the rest must still be sealed or parse, and the limit on length counts them. They show only a group's address |
| The checker's `past_breaks` | For `Stale`, an awaited message between two subscriptions gives way to the first after the renewal | That message is owed to neither | **Looser, and rightly.** It skips only from `MARGIN` before the drop, where the audit's debt also ends, to the renewal. It does not apply to a message that came, or to keyed state. Its test has a case that must fail on each side |
| The checker's `check_break` | A publisher's fault at a drop excuses only what was scheduled since `MARGIN` before that fault | It excused any earlier gap | Stricter: the old condition and one more. Its test has both edges |
| The audit's cause for a notice for `>` | The time before a desk began is no cause | The desk must have heard the epoch | Stricter. The time after the desk's last record is no cause either, and the rest is the same |
| The checker's honest watcher, in `promises/state.rs` | Both desks are told of a `Blackout` of 1 s | Their only publisher is down for that second, so one is owed | As strict: it is set-up, and the notice is true. No assertion changed |
| `refusing_repairs_on_a_strained_bus_does_not_freeze_distant_desks_on_a_lossy_network`, `so_it_does_with_the_smallest_hold` | They try draws 1 to 8 and 1 to 8,000, and are still expected to fail | Their single draws came to pass by luck | Stricter as demands: the same assertions, of ranges that hold the old draws. As guards they are a little weaker, since each stops at its first failure and may never reach the old draw. The second's expected message also matches a draw that breaks a promise and loses nothing, as it did before |
| C's `ages_and_lags_grow_between_polls` | A message waits unread during the sleep, and the last loop calls `lineside_next` | A quiet topic now stays current while the application sleeps | Every `CHECK` is the same. The old scene demanded `Behind` of a topic that lacked nothing. That is a change of behaviour: the test as released fails with this library |
| `routed_publishers_that_start_together_cost_a_slow_port_nothing` | It is expected to fail. Draws 2 to 12 are also a test of their own, which passes | [Its first draw turned red](bugs/slow-ports-prolong-a-routed-start.md) | Workload, seeds and assertions are the same. In one run of that draw no message was lost and the checker's promises were kept: it is a delay of 3.7 s. But **the mark is not earned.** A test that passed may be marked only if nothing short of a special rule would mend it. No mend was tried, and the bug's file names a principle that might |
| `a_desk_without_multicast_is_told_of_a_publisher_in_another_format`; the row for format 6 that nobody hears | The test passes, with one more assertion. What is left has no test | Finding such a publisher was said to need code for format 6 alone | The test is stricter. What is left is **a choice, and not impossible** ([why](bugs/peers-miss-another-format.md)) |

## A second reading of the testers' own mends

By reading only, at af216db2.

| Mend | Verdict |
|---|---|
| `max_rate` for first sendings | No fault found. Parity and repairs on the lanes are not charged, but wait behind its gate, for one packet's time at most. The narrow link needs room for them above the setting |
| `wait_out_blink` | It ends within a window, and `try_publish` does not wait for it. But it sleeps holding the link's lock, so `flush` and `socket_counters` wait with it. Listed |
| The shared quarter of memory | A share that shrinks frees nothing. So subscribers that open one after another, each once the last is full, hold 1 + 1/2 + 1/3 + … quarters: 0.61 of the limit for six. Its test opens all six first. Listed |
| Beacon labels | No fault found. No other datagram begins with `B`, sealed or not |
| `foreigner` | No fault found. A desk does not pass it on, nor a publisher one that it has only heard of, so it cannot outlive its cause |
| `Outbox::withdraw` | No fault found. Every stored number is renumbered, order is kept, and a stop that is passed makes freshness be judged anew |
| `Stream::drop_history` | No fault found. What it drops above `owed_from` is covered by the notice |
| `has_dropped_after` | No fault found. A topic's changes have a stream of their own, and the next review ends the step, so no state stays stale for it |
| The arbiter | No fault found in the change. It compares values, so a feed that is two changes behind another, on a key that has gone back to its old value, is taken for the first to move. Its older value is then given, as disputed. That was so before |
| Python's interrupted poll | No fault found. The batch is kept for 10 ms, only within the new `limit`, and `unwatch` still takes it back |

## Under valgrind

The forked child in `api.c` now ends by `exec`. Valgrind called the memory of its parent's threads a leak, which no child can free. `--exit-on-first-error` makes any other error in the child fail the test all the same.
Only its author has checked this.

## The new recovery

Read as far as 2cad3cff, by someone who wrote none of it.

| Test | What changed | Checked |
|---|---|---|
| Eleven expected failures, and several passing tests | Unmarked or renamed. `routed_publishers_…_in_most_draws` is gone | As strict: the bodies are the same, and draws 2 to 12 lie within 1 to 12. `desks_behind_a_small_mtu_…_in_any_draw` passes because its tunnel now drops nothing, as does every tunnel of 1,280 or more in the simulator, the lab and the audit |
| Six tests of tunnels in `unicast.rs` | Replaced by `the_smallest_tunnel_…` and `tunnels.rs` | Stricter at the default size. At 1,472 they are as strict in loss, and in the second of delay. They no longer want a lag under 100 ms, a `Unicast` notice, or an end to fetching, as the changelog says. **The small `unicast_budget` had been dropped without cause.** Restored, and it passes |
| `a_tunnel_whose_delay_swings_…` | Expected to fail at 1,472 | **A regression,** and a listed one. The mark is allowed, since that size is no longer the default |
| `a_full_queue_is_not_taken_…`, `heavy_loss_is_not_taken_…`, `one_desk_behind_a_tunnel_that_reorders_…` | Gone | Sound: they asserted only that no packet was split |
| `a_desk_whose_mtu_is_below_the_base_says_so`, `a_desk_whose_probes_go_unanswered_…`, half of `a_path_with_a_small_mtu` | Gone | **Not as strict.** They tested what an operator is told. A desk now forgets a small MTU once the message has expired, and reports one falsely if only its fetches are dropped |
| The lab's `tunnel`, the alert `DeskBehindSmallMtu`, sizes in the command's tests and `sockets.rs` | No warning is wanted of a tunnel that costs nothing | As strict, with `a_tunnel_too_narrow_for_a_raised_max_datagram_…` |
| The model's fault "small MTU" | It drops over 1,252 bytes, not 1,250 | Sound: the promise is an MTU of 1,280, and its worlds still send 1,472 |
| `a_flushed_burst_takes_its_parity_…`, `differing_losses_in_one_block_…` | Gone with blocks | Sound. Nothing now shows that one symbol is enough for thirty different losses |
| `what_parity_…_recovers_…`, `an_age_is_right_…`, `the_report_is_the_same_whether_…`, `a_kernel_fits_fewer_packets_…` | A queue or more load, so that parity or an overflow still occurs | As strict. The first two keep their old worlds too |
| The tests of block time | They are of the price | **The price had 4 s to fall, where blocks had 3.** Restored, and it passes. The test of posers would have passed if both runs were cheapest, and now wants neither |
| `one_desk_does_not_decide_the_backoff_…`, `a_small_hole_does_not_wait_…`, `a_repeated_fetch_…` | New fields, and an echo 1 ms later | As strict |
| `messages_that_wait_behind_a_large_one_…` | It reads `records_unheld`, not `fell_behind` | As strict: that counts the drops themselves |
| `a_full_window_refuses_…` | It waits up to 100 ms for the pacer | As strict: a window begins at first sending |
| `forged_memory.rs` | It sets a hold of 128 MiB | As strict: it had that before. The default hold is not tried |
| Unit tests of `holdoff`, `members`, `protection`, `votes`, `lease`, and the cutting of blocks | Gone with their code | Sound. `price`, `crowd` and `controller` test what took their places |
| Eight unit tests of `sweep`, `draft`, `merge` and `mapping` | **Deleted, though their code remains** | Restored, on the new interfaces. The first of `sweep` now uses small debts. `lanes_part_for_a_desk_…` needed rates, and lost its middle step: lanes now part for a content desk too, if it is unsure of its width |
| `topics_that_are_quiet_cost_a_desk_no_time`, `a_long_dead_publishers_streams_are_not_reviewed` | Expected failures that now count only streams that are awake | **Weaker.** Neither would see a new pass over all streams, such as `members::survey` makes. The second's cost is still a known issue, with no test |
| `a_heartbeat_of_many_pages_…`, the ring's size, wire bytes, the dissector, the fuzzer | They follow the format | As strict |
| The audit's counters that must move | No parity, split packets or `fell_behind` | **Weaker:** a real audit need no longer decode parity |
| `a_desk_that_polls_five_times_a_second_catches_up` | Expected to fail, unchanged | **A regression.** It is the price of shorter datagrams, and is not shown to be impossible. That desk's process keeps stopping, so the mark is allowed |
| `a_site_behind_a_short_queue_often_…`, `desks_with_small_holds_and_few_shadows_…` | Expected to fail, unchanged | **Regressions.** The marks are allowed for as long as their twins with the default window and hold pass |
| `the_smallest_hold_loses_no_large_message` | Expected to fail, unchanged | **A regression,** allowed by its twin with the default hold. The expected message also matches a draw that breaks a promise |
| `a_desk_that_starts_behind_deep_queues_…` | A new test, at first expected to fail | A silent gap, [since mended](bugs/a-start-behind-deep-queues-skips-a-number.md). It passes with its body unchanged |
| `the_smallest_hold_freezes_no_screen_with_large_messages_and_a_short_window` | Its expected failure may now include a loss | **Weaker:** it was a freeze with no loss |
| `heavy_loss_everywhere_is_mended_within_a_short_window` | Expected to fail, unchanged | **A regression. Its twin is not scaled:** the loss lasts 0.4 of a window there, and 2.1 windows here. Scaled in full, to 21.4 s of loss, it loses nothing (one seed), so the mark is allowed |

### Long lists of streams

Only a few tests had over 256 streams. So all scenarios and scenes were run once with every publisher made to act so: digests after each beat, and a list only on request or every 16 s.
No gap was skipped, and no stream rested with work to do. That and reading found five faults, each now mended, with a test that failed before:

- A digest told of a message while heartbeats were missing, and the silence then expired it, after 1.4 s.
- After a long cut, a rewind took a digest's message to be as old as the stream's last page. A short silence then expired it.
- A hole that a page listed before any digest had no date. A desk that could not ask had its notice only at the next page.
- A desk whose clock had stood still for 5 s fetched a message of that age before its next hello, and gave it an age of 0.
- The standby group had no digests. A desk that its switch forgot stayed behind on most of 5,000 topics, and never found its lanes silent.

That run exaggerates. These failures in it are open:

- Forty routed publishers that start together fall far behind. They do so with 300 idle streams each too, on the old recovery as on the new.
- With no heartbeats, one notice was later than `no_lingering_life_is_lost_on_a_lossy_path_at_any_rate_of_polls_with_or_without_peers` allows.
- A crowd's catch-up cost 17% more than one copy, where 10% is allowed, and shared snapshots were slower. The crowd's test passes with 5,000 true streams.
- `a_count_never_falls_…` fell in one draw. Extra packets change its dice, so that is probably the [known fault](shared-topics.md). It did not fall in 660 further draws with short lists.

## From d969fafc to c4a039dc

By reading, by someone who wrote none of them.

| Test or argument | Verdict |
|---|---|
| `a_slow_application_that_takes_batches_whole_…`, `pub_that_begins_in_an_outage_…` | As strict. Only the mark and a comment changed. The first one's mend [put screens behind](bugs/slow-messages-pass-for-frames.md), which no test showed. One does now |
| `wire.rs` | As strict. Every byte is still compared, the new fields with values that are not zero. Only a knock may have version 6. The bad text is refused for the same reason |
| `forged_memory.rs`, `forged_tables.rs` | As strict. The forger gives its true uptime and no bound on topics, so neither new field spares the victim anything. Limits are the same |
| `a_loss_notice_is_on_time_though_heartbeats_take_over_a_second` | The sums hold: the judge's deadline is 3 s, and so is the earliest repair. But the judge accepts a notice from 2 s, so the test can be met, at the cost of repairs that promise 3 offers. It is a trade, and the test stays |
| `a_loss_notice_is_on_time_on_an_overfull_port_after_a_publishers_pause_and_fits` | Not shown. The judge does count from the schedule, and promise 3 from first sending, so a wait of 0.23 s in the publisher would excuse that notice. But no first sending was recorded, and two seeds of eight were looked at. The test stays |

## The new recovery, read again

From f6e956b to 2c0b4703, by someone who wrote none of it. The verdicts above stand, with these added.

| Test or judge | Verdict |
|---|---|
| `a_desk_whose_mtu_is_below_the_base_says_so`, `a_desk_whose_probes_go_unanswered_…` | Tests of behaviour, so they could not go. Restored in `tunnels.rs`, without the count of probes. Both failed until a desk tested its suspicion with size probes, and now pass unchanged. The first one's first half is also a test of its own |
| `the_smallest_hold_loses_no_large_message`, `the_smallest_hold_freezes_no_screen_with_large_messages_and_a_short_window` | Their marks would have hidden a broken promise. `the_smallest_hold_breaks_no_promise_…` now would not |
| `one_desks_tunnel_loses_nothing_…` | Its lag of under 100 ms was tried on its successor, which has 155 ms with a `max_datagram` of 1,472. Not restored, since at the default that tunnel drops nothing |
| The twins of `a_site_behind_a_short_queue_often_…` and `desks_with_small_holds_…` | Each is cut short. Run for longer, with the cut's start scaled too, neither loses anything (one seed each), so the marks are allowed. The second is 3.9 s late after its allowance |
| The three tests of five NAKs for a shared loss | Expected failures, unchanged. A trade, and no loss. Their passing twin allows 13, which is more than the 10 that `outside/` does |
| The checker's rules for `max_age` and refused publishers | As strict for every workload that has neither, and no desk that conflates (see the next section): a skip without a `max_age` is a breach |
| The lab judges a real run by when link faults were really lifted | Sound: the fault did last that long. A fault that begins late still excuses from its planned start, as before |
| `…_dawdles_…`, `a_publisher_refuses_messages_for_as_long_as_…`, `a_members_death_is_no_loss_…` | By their author's account only the set-up waits longer. The second was read, and is as strict |
| `two_lans.rs` passes over a `Loss` of another epoch | As strict for the publisher under test. Its cause is a guess, and a false notice of an unknown epoch would now go unseen there |
| The scenarios' story, the scenes' diary and members' world, `blackouts.rs` | As strict or stricter |

## From 69f8782e to 9ff07f55

What the sections above leave out. By reading, by someone who wrote none of it. Nothing was built or run. [The audit's move](one-outside-judge.md#checked-by-someone-else) has its own list.

| Test or judge | Verdict |
|---|---|
| The checker passes over a `TooOld` notice of a state topic at a desk that conflates | **Weaker, and wider than it need be.** Such a desk is owed no change by itself, but the bus gives up a backlog only when it is stale, and `takes_a_snapshot_instead` asks for no fault and no age. A healthy screen that kept giving up young changes would lose nothing and be late with nothing, so long as it was synced again within a window and a second. The notice also escapes the judge's `WrongRange` and `Late`. It should still go through `check_notice`, with `behind_after` for its `max_age`. This touches four `found` workloads and the swarm's desks that conflate. **Not mended** |
| `FalseAlarm` accepts a message that took 250 ms as a cause, on any path | The old rule was wrong: that message makes `Behind` true, whatever the path is allowed. Nothing changes on a quick path, where 50 ms was cause enough already. Wider than it need be, in that the message also excuses `Silent`, and alarms of other publishers, as it always did on a quick path. No test of the checker pins the new edge |
| `an_age_is_right_…` | As strict. The four worlds, the 2 s pause and every limit stand, and all are checked again after a pause of 4 s. Behind the queue the fetch is demanded only after that one. By its author's account a pause of 6 s breaks the 5 ms limit through the allowance for drift, which the old test never asked about |
| The stream's model test | **Weaker.** Half of its 4,000 cases now defer delivery, so the old check has half as many. 8,000 would restore it. Those that defer never drop the hold, so the model says nothing of the two together |
| `a_short_outage_fails_a_close_if_…` | **Weaker.** It used to work out the verdict from traffic, and is now handed it. What raises the signal (`take_missed_request`, `has_open_requests`) has no test on the fake clock, only those of `pub` on real processes |
| The tests of `stride.rs` | They go with the mechanism. A slow program's bound is sixteen times tighter, and a screen's first burst takes five frames, not four. A program with no frames that turns evenly slow has lost its test |
| `two_lans.rs` keeps every publisher on one CPU | No assertion changed. The load is milder, since chance reordering is gone |
| `state.rs` waits for a `Synced` that names its publisher; `standby.rs` publishes 6,000; `burst_in_one_list` compares numbers | Stricter |
| `…_dawdles_…`, `with_a_backlog`, `a_members_death_is_no_loss_…` | Now read. As strict: only the set-up waits |
| `wire.rs`, `forged_*.rs`, the field fuzzer and the dissector, for retirement | As strict. The fuzzer keeps its old seeds and steps, beside a new run |
| The harnesses' `TooOld`, `Refused` and `RefusedFrom`, a node's host, `has_backlog` | As strict for older tests, which use none of them |

The stream's model demanded that a stream whose delivery is put off has no hole, which is false if a later message is missing. It now demands that such a hole is a true one, and runs 8,000 cases again.

## From 9ff07f55 to 6b633558

By reading, by someone who wrote none of it. Every line that a test lost in these commits was read. The rest are new names.

| Test | Verdict |
|---|---|
| The stream's model, while a delivery is put off | **The old assertion was wrong, and the new one is as strict where that was right.** With nothing missing it still demands no hole. A true hole need not show until the wait ends, and then every hole is compared. It has 4,000 cases of each kind again |
| `alive` in the members' tests, in Rust, C, Python and Java | As strict. Each gains only the sign of life that the documents now ask for. What they had relied on was the bug, and `a_member_that_starts_alone_with_a_backlog_is_not_live_until_it_says_so` demands its opposite |
| `a_keyed_feed_on_two_lans_loses_a_lan_and_each_member_in_turn_but_no_number` | The same: a restarted member gets an empty line before `spare_back` is awaited. It does not check that none came sooner, and never did |
| `epochs_that_are_over_cost_a_desk_little_time` steps by 100 ms, not 25 | As strict. It takes the least of twelve steps, so one step with no review made it measure nothing. The ratio of 10 and the 880 lives stand. It now looks 1.2 s on, not 0.3, which is still well inside the window. Nothing asserts that a review took place, so a longer rest would blind it again |
| The mark on `sixty_desks_behind_a_lossy_link_…` | 4539d09d removed it and 8e49b942 put it back. Mark, seed and body are now f6e956b's, so it is no weaker than released. It still stands for a loss at healthy desks |

## From 6b633558 to f6306afb

By someone who wrote none of it. Later commits were not read.

| Test | Verdict |
|---|---|
| Six tests of members that used a retired name again, in `retiring/members.rs` and `scenes/retiring.rs` | **Weaker, since the behaviour was withdrawn.** A member now refuses the name, and a new test shows that. But one that starts afresh cannot know it, and the case with no wait was dropped. **Put back, with new members 100 ms after the retirement, it fails:** numbers 1 and 2 get neither a message nor a notice. They are probably taken for late copies, since the test's payloads are the same. The guide forbids such reuse |
| `wide_desks_are_soon_current_after_a_pause_though_two_others_are_narrow` | Its assertions pass unchanged as `nobody_freezes_once_a_backlog_has_had_its_time_…`. The old name is a new expected failure, with a limit of 100 ms. The world no longer names its seed |
| `retiring/worlds.rs` takes events by a loan | The same seeds and judge, on the path that the library uses. Taking them directly is no longer tried in random worlds |
| The two tests of a small MTU in `tunnels.rs` | As strict. Only their marks went |
| Two tests of floods in `path/width.rs` | They go with their mechanism |
| `wire.rs`, `imports.rs`, `rights.rs`, `shared_topics.rs`, and the unit tests that left `subscriber/mod.rs` | Names, paths and places changed |
| `make test` runs the simulator beside the rest | The same tests |
| `workloads/half-the-machines-fail.toml` | Its crash takes 9 desks where it took 90, and its pause 108 where it took 90. Runs before and after cannot be compared |

## From 10218a1d, read a second time

By reading, by someone who wrote none of it. It agrees with the section above, and adds these. The outside judge's stricter rules were read only in part.

| Test | Verdict |
|---|---|
| `record_an_incident` strips `sum` | As strict. It fails if a line has none, and compares every other field |
| `wide_desks_…` no longer names its seed | The same world: the default is 1, as was the seed named |
| The checker's rules for a map's skips | Stricter. Such notices went unjudged, and must now be due, in range and on time |
| The simulator's desk uses `Event::overtakes` | The same list, with `OtherFormat` added |
| The two tests of floods in `path/width.rs` | Their code was already unreachable. But f6e956b used it to notice a shaper, and the test of that behaviour is an expected failure |
| `order`: a lingering epoch may resume | Sound. The promises allow it after a window of silence, and the rule demands ten seconds of eleven |
| `named-only` needs a close in the desk's lifetime | Sound. To a desk that died first, that publisher had not closed |
| `selftest-state` spoils a later change | As strict: the same 300 ms must fire the same rule, which never applied to a map's first half second |
| `copies-keep-to-the-budget` demands one copy | Sound, if a copy costs the 0.56 MB a second that was reported. With one place it says less about who keeps theirs |
| [The argument about C's array](what-a-desk-cannot-know.md#the-arguments) | It holds for a call that fills an array once. That is a limit of the call and not of a desk, as `lineside_next` shows, so it is a known issue |

# Are the changed tests of the clients and networks as strict as before?

Someone who wrote none of these commits read every existing test that they changed or deleted: 200a4470, e4c41a78, f020b3c4, 1d4371ef, e9ca9aac, a792def7, 9e94bfd2, ddd0a101, 8b06dbfa, 86f6f4f7 and b0f64f19.
The verdicts come from the differences. The tests were not run against broken code.

None was loosened to hide a failure that comes and goes. But four changes ask less than before, since the product now promises less. Users should be told of the first three.

## Less strict

| Commit | Test | Verdict |
|---|---|---|
| 1d4371ef | `first_header.c`, deleted | The test was right: old C programs were promised to run on newer libraries. Its check of the seven kinds conflicts with telling every program `Behind`. But the exported `lineside_poll` has gone too, which that did not need, and a program built with no `LINESIDE_ALL_EVENTS` now gets kinds that it never expected. The commit adds no test of an old program |
| 1d4371ef | `an_application_that_takes_one_whole_batch_a_frame_soon_gets_a_burst_within_two_frames`, and the seven tests of `stride.rs` | They wanted many young messages in one array, which cannot have `Behind` put in. The two new tests are stricter about `Behind`, and set no bound on delay. A C screen that polls once a frame was current, and on a busy feed is now 250 ms late |
| 9e94bfd2 | `a_recording_of_an_unknown_epoch_neither_begins_it_nor_ends_the_living_one`, `under_a_key_no_publisher_vouches_for_a_recording` | They forbade a notice for an old recording under a key, and now want exactly one. The old demand was wrong, since it also forbade the notice for a real publisher with a slow clock. Both still compare the whole story. Anyone with an old recording can now cause a false loss notice |
| b0f64f19 | `replay_refuses_a_recording_that_has_been_edited_and_names_the_line`, deleted | The test was right, and went with the checksums, which no release had. An edited recording again plays with no warning |

## As strict, or stricter

| Commit | Test | Verdict |
|---|---|---|
| 86f6f4f7 | The stream's property test, and the fixed seed | The assertions and the number of cases are the same. The bug was mended in the code, and its input is now a test. One run is as strict, but repeated runs no longer try new cases: only `make properties` does |
| 1d4371ef | `an_application_can_give_back_the_whole_of_a_batch_that_has_grown_old` | Its call has gone. The new test checks all 200 messages and `Behind`, where it checked one number |
| 1d4371ef | Three helpers of `test_freshness.py` | No assertion changed. `turn_slow` dawdles in more cases |
| 1d4371ef | `test_a_worker_that_its_pool_terminates_is_reported_as_a_crash` | It demanded the bug. Its assertions are kept for SIGKILL, and a new test wants a close after SIGTERM |
| 1d4371ef | The desk in `outside/client.c` that polls seldom | It sleeps after an empty poll, and no longer after one that had only notices. That follows the new header, and the checker is unchanged |
| b0f64f19 | `ctrl_c_closes_the_stream_and_is_no_loss` | It wanted 0 from a `pub` that had dropped half a line, which was wrong. It wants exactly 1 |
| b0f64f19 | `record_an_incident`, `a_recording_begun_in_mid_shift_gives_the_whole_state_at_any_moment` | Only their handling of checksums has gone |
| 200a4470 | `a_destination_that_is_refused_for_good_holds_up_the_sender_once` | The assertions are the same. The test now passes the patience in, so it no longer checks which one is chosen |
| 9e94bfd2, 8b06dbfa | `assert_recorded_close_leaves_a_silent_publisher_behind`, and the state scenes' `Bus` | Each has a new parameter, and earlier callers get what they had |

The other commits only added tests, or changed imports and compiler flags.

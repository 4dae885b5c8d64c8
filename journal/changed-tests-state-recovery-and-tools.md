# Changed tests of state, recovery and the tools

Someone who wrote none of these commits read each change that they made to an existing test. The verdicts come from the diffs and the code, and the tests were not run again for them.

2aab8023, 4b7d5f04 and e8dac95f only add tests and imports. 14e5cad6 also makes some functions of `shared_topics.rs` public.

| Commit | Test | Change | Verdict |
|---|---|---|---|
| 51932892 | `snapshot_request_and_offer` | An offer has its topic. | As strict. It still compares every byte. |
| 51932892 | `a_late_offer_of_an_earlier_snapshot_…` | The late offer is given `topic: 0`. | As strict. The first topic of snapshots is number 0, so the offer still reaches the check that is tested. |
| 3777532b | `heartbeat` | The date of birth is a duration. | As strict. The expected bytes are the same. |
| 14e5cad6 | `a_late_offer_of_an_earlier_snapshot_…` | It expects 601 more messages of snapshots. | As strict. The count is still exact, and 601 is what halving at 32 KiB leaves of its 2,000 deletes. |
| d47d53b6 | `wide_desks_are_soon_current_after_a_pause_…` | It is no longer an expected failure. | Stricter. Its workload and limit are the same. |
| c35d10ae | `desks_on_an_idle_path_with_jitter_…` | The same. | Stricter, for the same reason. |
| 557b57c2 | `a_desk_without_multicast_on_a_path_that_jitters_always_…` | The same. | Stricter, for the same reason. |
| b0f64f19 | `ctrl_c_closes_the_stream_and_is_no_loss` | `pub` must give 1, and not 0. | The old one was wrong, since `pub` had taken half a line and not sent it. The desk must still get `closed` and give 0, and a new test wants 0 after whole lines. |
| b0f64f19 | `replay_refuses_a_recording_that_has_been_edited_…` | Deleted. | It went with the checksums, which no release had. Nothing as strict replaces it, so a changed value in a recording plays unnoticed, as in 6b633558. |
| b0f64f19 | `record_an_incident`, `a_recording_begun_in_mid_shift_…` | They no longer take the checksums out. | As strict about all that is still written. |

# `record`, `pub` and `put` drop what they have in hand, and give 0

Status: fixed

Two outside tests of the operator's tools found these, on real processes. The tests are in `crates/lineside-cli`, and each failed on the command as it was before.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A recording of a feed with members kept 2,241 of 3,000 changes | A member's changes were taken for copies and never written, even those that the watcher did not give | They are written under the feed's name. A change is known by its number and content, and written as often as any one publisher sent it | `each_change_of_a_feed_that_the_watcher_does_not_give_is_written_once` |
| `--max-size 1MB` gave 57 MB | The cap was looked at between batches, and a state is one batch | It is looked at for each line. A state that is cut off ends the file as `behind` | `record_keeps_to_its_cap_…` |
| `record` aborted under a memory limit after its disk stalled | A whole batch was turned into JSON before any was written | Each line is written as it is made | The same, which needs that |
| After SIGTERM, 204 of 1,100 lines of a pipe came from `pub` and its successor | Up to 64 KiB that had been read were thrown away | All that was read is sent. With `--rate` it reads only a tenth of a second ahead, so Ctrl-C brings no flood | `pub_sends_every_line_that_it_has_taken_…` |
| The successor of `put --follow` put a key that nobody wrote | Half a line was read and thrown away, and the successor took the other half for a line | It looks into a pipe with `tee(2)`, and takes only whole lines | `put_and_pub_leave_half_a_line_in_their_pipe_…` |
| A member with `--rate` was current with 3 s of input unsent | It said `alive` while it waited for its rate | Not while it holds a line | `a_member_whose_rate_holds_its_input_back_is_not_current` |

**A wrong start.** The recorder first kept ranges of the numbers that the watcher had given. Those drop changes when a feed, or a reused name, begins again at 1, and were never freed.

**Cost.** The recorder hashes each change twice, and keeps up to 800,000 counts, or about 18 MB. A member that is further behind than that has its changes written again, which the format allows.

**A bug in the fix.** At first `pub --rate 10` read a byte at a time, so twenty lines of 500 kB took 12 s and not 2. An outside test found that. Reads now double within a line (`a_long_line_takes_few_reads_…`).

**Half a fix.** At first a signal made it read on to the line's end, and fail if that had not come in 200 ms. But a source that writes in blocks is nearly always paused in mid-line,
and a killed process reads no further, so the successor still put the wrong key. Waiting for longer would only race with the successor. Looking costs one more copy of the input, and four calls for each read.

**A bug in that too.** It waited for the rest of a line with an edge-triggered `epoll`. A writer that blocks wakes readers only if the pipe was empty, so `cat file | pub` slept for 0.2 s at a time.
An outside test found that (`a_wait_for_the_rest_of_a_line_ends_…`). It looks again on a timer, which can delay a line that came in two parts by 2 ms.

**Still true.** That first cure is all there is for a socket, and for a line that does not fit the pipe or the reader's buffer of 64 KiB.

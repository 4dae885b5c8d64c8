# A publisher that pauses before its first answer causes a loss notice

Status: fixed. The wait of 2 s has since [become a window](../overdue-notices.md).

**How it showed.** On a busy machine, a test that allows no `Loss` got the open notice for `>`, and then every message.

**Cause.** An epoch that had not answered was given up after 400 ms of silence, where one that has answered gets a window.

**Fix.** It gets 2 s, unless its heartbeats went on for 400 ms with no answer, it has closed or had its notice, a successor has answered, its date shows a recording, or the table of epochs is half full.

**Cost.** If it has really crashed, or is forged, `>` is `Behind` until 2 s after its last heartbeat, where that was 0.4 s.

**Tried.** A whole window. One heartbeat then greys every screen for 10 s, and four tests failed that want the notice sooner. So a longer pause still causes the notice, as does one of a second or so if another publisher sees it.

At first it was waited for beside a successor too. The swarm's seed 1218, a crash loop, then had a false alarm.

**Test.** `a_publisher_that_pauses_before_its_first_answer_causes_behind_and_no_loss_notice`.

**Checked by someone else,** by reading only. No fault was found.

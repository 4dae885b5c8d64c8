# A replayed close makes a topic current, and a slow clock hides a crash

Status: partly fixed

**Found by** an outside test of networks and keys.

**How they showed.** With no key, the recorded close of an earlier life was played to a desk whose publisher was cut off, and its topic became `Current`.
Under a key, a publisher whose clock was two minutes slow crashed while a desk was paused, and the desk gave no notice (real, 3 runs of 3 each).

**Cause.** A life that never answered may be a recording. The desk guessed, and each guess could err on the unsafe side. With no key there was no date, so every close counted. Under a key, an old date cancelled the notice.

**Fix.** Such a life always gets its notice, once. Its date only decides whether a watch waits for its name.
It replaces an elder only if both are of one host and their dates put it later. So heartbeats are dated with no key too: one a second, and all after a close.

**Options tried.** Letting no unanswered life replace another needs no date. It failed `a_successor_that_comes_and_goes_within_a_pause_ends_the_wait_for_a_dead_publisher`: a screen stayed grey after a clean close.
Dropping dates altogether would let anyone who has a recording, but no key, stop every `get`. Trusting a date only when hellos went unanswered would still lose a slow publisher behind a one-way firewall in silence.

**Tests.** `with_no_key_a_recording_of_a_close_does_not_replace_a_silent_publisher` and `under_a_key_a_lone_publisher_with_a_slow_clock_that_crashes_before_it_answers_is_named`.
Two tests forbade a notice for a recording over a minute old. A deaf publisher whose clock is that slow sends the same bytes at the same times, so they forbade its notice too. They now want exactly one.

**Cost.** An old recording brings one false notice for `>`, as a young one does. One heartbeat a second is about 6 bytes longer. An unanswered successor on another host leaves a crashed publisher's topics behind.
A replayed close still passes if the host's clock was set back between the two lives, or both began within a second of the silence.

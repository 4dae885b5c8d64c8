# With a key, a recording greyed every screen for a window after it had stopped

Status: fixed

**How it showed.** On real processes (`recording`), a dead publisher's packets were played for 3 s. Nine of twelve healthy desks were still told `Behind` of `>` 6 s after that.
The mend for [publishers that are shut out](publisher-shut-out.md) had brought this.

**Cause.** A publisher cannot tell a recorded heartbeat from a live one, and names its host. Desks took that for a publisher that they could not hear, and went on doubting for a window.

**Fix.** Unless that life has answered the publisher that names it, the alarm ends once a round of names has passed without it: half a second, and 100 ms for each publisher.

**Test.** `under_a_key_a_recorded_host_that_publishers_name_greys_a_screen_only_while_it_is_played`.

**Attacked by someone else:** the recording at three speeds, with one publisher and five, and a live publisher that one desk cannot hear for 15 s. The first alarm ended, and the second never lapsed.

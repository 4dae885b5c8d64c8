# `replay --onto` plays a change from after `--until`

Status: fixed

**Found by:** the random histories (seed 30541).

**How it showed.** A desk had a value as live for an instant, which the recorder had not had by then.

**Cause.** A change that is recorded after the picture that includes it is played before that picture, and was so even if its own line came after `--until`.

**Fix.** Such a change is left out. The picture has its outcome.

**Test.** `a_change_that_was_recorded_after_the_end_of_a_replay_is_not_played`.

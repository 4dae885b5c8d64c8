# `replay --onto` left out some open notices

Status: fixed

**Found by:** the random histories of [restaging](../restaging.md), and reading.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The recorder gave a publisher up and heard it again. Desks on the replayed bus got no notice | Every open notice was left to a crash, and this life had none | Unless the life has ended by then, each plain stream loses one message | `desks_get_the_open_notice_of_a_publisher_that_was_given_up_and_came_back` |
| A loss for `>` came only on `replay.notice` | No publisher has that stream | Unless a crash brings it, a stand-in puts every known plain topic, and one for each recorded pattern, in the stream `replay.unnamed`, loses a message of it, and closes | `desks_get_a_notice_for_the_unnamed_topics_of_a_life_that_the_recorder_missed` |
| With `--until`, a living publisher closed and its keys were deleted (seed 20361) | It had retired its only topic while out of date, which looks like a successor's work. The true successor, within a second, was taken for that one | The guess is dropped once the life is in step again | `a_life_that_retires_its_only_topic_after_a_loss_is_not_replaced_before_its_successor_begins` |
| With `--from` or `--onto`, a pipe "was not written by `record`" | They read the file more than once | The error says so | `replay_says_that_from_and_onto_cannot_read_a_pipe` |

Each test failed without its fix.

**Wrong guess:** that a loss for `>` is rare. Every crash has one, so the first fix told desks twice (`a_crash_brings_its_own_notice_for_unnamed_topics_and_no_second_one`).

**Options rejected.** To have every recorded publisher lose a message for `>`: desks would blame sound ones. To copy a pipe into a temporary file: a recording may be 10 GiB.

**Cost.** One short-lived publisher for each moment with such a loss for `>`. Both notices name one message, where the recorder's had no end. A desk that wants none of those topics gets none for `>`.

**Not changed: a crash where the recorder saw none** (seeds 5073 and 5365). In the first, as in 20339, only the recorder's watcher met the life, and its lines do not say whether that closed or crashed.
In the second, the watcher was paused, and the closed life's last changes come after `--until`. To play a close would tell desks that they have everything, which is unknown in one case and false in the other.

# A topic that was retired while refused stays behind for good

Status: fixed

**Found by:** an outside test of the core (`outside/finds/core/a-refused-topic-stays-behind-after-its-retired`)

**How it showed.** `publishers_file` refused a topic, its publisher retired it, and the list let it in again. The desk was told `Retired`, but never `Current`.

**Cause.** Three rules ended a refused topic's warning: for a living topic, for a forgotten one, and for one of a replaced epoch. None covered one that was retired and not yet forgotten.

**Fix.** One rule replaces the last two: a new list ends the warning of every name that it lets that epoch publish.

**Cost.** None.

**Test.** `a_topic_that_was_retired_while_refused_is_not_behind_after_its_retirement_is_told`.

# `sub`, `record`, `replay` and `watch` give 0 after a life in another wire format

Status: fixed

**Found by:** an outside test of the operator's tools, on real processes.

**How it showed.** A feed was put back to 6b633558 for one life. New commands got 200 messages of 300, printed `OtherFormat`, and gave 0.

**Cause.** They counted only `Loss`, each in its own way. Such a life keeps `>` behind, but only until it has been unheard for a window.

**Fix.** `Recorded::is_loss` decides for the first three, and counts `OtherFormat`. `watch` counts `Unreadable`, unless it expects only other publishers.

**Test.** `a_life_in_another_format_counts_as_a_loss_though_it_is_long_over`.

**Cost.** The topics of such a publisher cannot be read, so the code is 3 even if it had none that matched.

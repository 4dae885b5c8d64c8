# Dead lives kept topics out of `ls` and `top`, which did not say so

Status: fixed

**How it showed.** On the fake clock, after two lives of a publisher with 65,400 topics, no other publisher's topics were listed for a minute. Nothing said that the list was a part.

**Cause.** The cap on an observer's topics counted those of the dead, which are never shown.

**Fix.** When there is no room, silent publishers give up theirs. While there is still none, `top` and `doctor` warn, and `ls` fails after printing what it has.

**Test.** `dead_publishers_give_up_their_room_at_an_observer_and_it_says_when_there_is_none`, in `forged_tables.rs`.

# A catalog that named one topic of state twice panicked every watcher

Status: fixed

**How it showed.** A made-up publisher gave two topics one name. Once the stream was removed, by a twin or by `unwatch`, one more change
panicked every watcher whose pattern matched: "invalid key". It takes a bus with no key, or a holder of the key.

**Cause.** `Table::connect` gave the stream a second source and kept the first in its index. `disconnect` removed only the second.

**Fix.** A stream has one source, and a second is refused.

**Test.** `forged_names::two_topics_of_one_name_do_not_panic_a_watcher`, in `lineside-state`.

**Attacked by someone else:** In 200 random scenes the second name came late or first, with changes to both, twins, `unwatch` and either pace. Nothing panicked.

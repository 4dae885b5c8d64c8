# A dead publisher's last messages are never named, unless it is restarted

Status: fixed

**How it showed.** A publisher was killed, or closed during a desk's cut, and nothing took its name. The desk said `Silent`, and never gave a loss notice: 8,682 messages in one run of real processes.

**Cause.** The open notice came only when an epoch ended, and only a successor or a close could end one.

**Fix.** After a window of silence nothing that came before can be repaired, so each wanted stream gets its open notice then, once. The epoch does not end: it stays `Silent`, its topics stay `Behind`, and if it comes `Back` its streams go on. A subscription that is made during the silence gets its notice when it is a window old.

**Test.** `a_dead_publishers_tail_is_named_after_a_window_and_once_and_its_topics_stay_behind`, `each_long_silence_has_its_open_notices` and `a_subscription_made_in_a_silence_gets_its_open_notice_a_window_later`, in `scenarios/epochs.rs`.

**Cost.** A desk cannot tell its own cut from a crash. So a cut of more than a window now brings open notices before the exact ones, and a watcher is `OutOfDate` and fetches its snapshots again.

**Attacked by someone else:** The random model had taken an open notice for the end of all that was owed. It was made to owe everything again after `Back`, and 4,800 fresh worlds showed no fault in what then follows.

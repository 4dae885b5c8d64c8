# A slow screen drew an old topic as live, and was told of a silence that had ended

Status: fixed

**Found by:** the scene `dealt-old-screens` of `outside/`, in two runs of two.

**How it showed.** An application that took 16 events at a time drew a topic that was 364 ms old, with no `Behind` (`behind-untold`).
Three that were seconds late were told `Silent` over 3 s after the publisher had come back, and `Back` a millisecond later (`silent-false`).

**Causes.** Notices overtake messages, but among themselves they kept their order. So `Current` for other topics filled the poll, and the `Behind` came with the next.
A `Silent` that is still unread is withdrawn when the silence ends, but that was not tried again if it was on loan, as a slow application's whole queue nearly always is.

**Fix.** A `Behind` goes ahead of any other kind of notice that waits, unless that is of its own topic. A `Silent` and its `Back` are both withdrawn when the loan ends with the first unread.

**Tests.** `a_warning_goes_ahead_of_the_good_news_that_waits` and `a_silence_that_ends_while_its_notice_is_lent_and_unread_is_not_told`. Both failed without the fix.

**Cost.** None that can be measured. `Behind` may come before a `Deaf` or `Hearing` that was found earlier.

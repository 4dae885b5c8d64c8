# `replay` gives 0 for a rewind that `record` called short

Status: fixed

**Found by:** an outside test of the fixes to archives.

**How it showed.** `record --rewind` over the only publisher's crash gave 3. Its replay gave 0, and lacked a message.

**Cause.** The recorder said so only by `cut_off` in its last line, which the judge ignores in a recording with notes.

**Fix.** The recorder writes a doubt about its first millisecond, since rewound messages are timed as they arrive. It does so after a second, or when it stops.

**Test.** `a_short_rewind_is_a_doubt_about_the_very_start_alone`.

**Cost.** If an older publisher first answers after that second, the doubt stays though `record` may give 0.

# A desk that starts just after a crash is behind for a window

Status: fixed

**Found by:** an attack on [publishers that vouch for each other](heard-and-never-admitted.md), on the fake clock.

**How it showed.** A desk started 100 ms after a publisher had crashed. It was `Behind` on `>` for 10 s, though it lacked nothing.

**Cause.** Another publisher still named the dead one, so the desk looked for it. But it asked only for the ends since its subscription, and so never read that one.

**Fix.** A Recall reaches 2 s further back than both the subscriptions and the meeting of the witness. Whether a life is owed a notice is judged as before.

**Test.** `a_desk_that_starts_just_after_a_crash_is_not_kept_behind_by_the_dead`.

**Cost.** An answer may list a few more lives.

**Attacked by someone else:** real processes under a key. A desk that started 100 ms after a crash was `Behind` of `>` for 0.9 s. It held.

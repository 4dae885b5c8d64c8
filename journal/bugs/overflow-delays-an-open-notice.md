# A desk whose socket always overflows is told very late that a publisher has died

Status: fixed

**How it showed.** A desk polled each 1.1 s beside a feed of 5,000 packets a second, and another publisher crashed. `Silent` and the open notices came after 35 s, though the window is 10 s. With a poll each 400 ms they came after 13 s (fake clock). The desk was told `Behind` of `>`.

**Cause.** A stretch in which the socket overflowed [counts for little](overflow-taken-for-silence.md), and the open notice does not come before `Silent`.

**Fix.** The answer to a hello comes just after the socket was emptied, so an overflow does not hide it. A publisher that has been unheard for a window, and has left nine hellos unanswered, is silent.

**Test.** `a_desk_that_polls_once_a_second_has_a_dead_publishers_notice_within_two_windows`, in `scenarios/silence.rs`.

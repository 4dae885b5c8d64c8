# A desk whose own socket overflows calls a healthy publisher silent

Status: fixed

**How it showed.** An application that worked for 200 to 260 ms between polls was told `Unicast`, `Multicast`, `Silent` and `Back` over and over.

**Cause.** A busy feed filled the socket, which then dropped heartbeats, and each break counted as 200 ms of listening.

**Fix.** The driver says how many datagrams overflowed. Such a stretch counts only for the share that was read, and a quarter of that, so a publisher that has died is still found out.

**Test.** `a_desk_whose_own_socket_overflows_between_polls_calls_nobody_silent`, in `scenarios/silence.rs`.

**Cost.** A desk that overflows all the time takes longer to say `Silent`. It is `Behind` meanwhile.

**Attacked by someone else:** breaks of 120 to 1,100 ms raised no false `Silent`. But the cost is greater than stated: [the open notice is late too](overflow-delays-an-open-notice.md).

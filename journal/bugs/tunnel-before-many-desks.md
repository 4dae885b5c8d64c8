# Desks behind a tunnel lose messages while they wait for answers to their probes

Status: fixed

**How it showed.** A lone desk behind a tunnel took over 1.6 s to find it, and with a window of 2 s lost messages. None of a hundred desks behind one had found it after a second (both on the fake clock).

**Cause.** A tunnel's losses make desks strained, and a publisher whose desks are strained answered only 20 size probes a second in all, to spare full links. Each unanswered probe then called for more.

**Fix.** The limit holds only for first guesses. A probe says whether a short filler has already come alone. And for 2 s after any desk has found a small MTU, all are answered.

**Test.** `a_tunnel_before_a_hundred_desks_is_soon_found_by_all`, in `scenarios/unicast.rs`.

**Cost.** SizeProbe has one more flag.

**Attacked by someone else:** 18 draws with 30 or 100 desks behind an MTU of 1,280 or 1,400, and two publishers, lost nothing with a window of 2 s (simulated). The time to find the MTU was not measured.

# A witness that was cut off hides a crash

Status: fixed, unless the dead publisher's host never answers and it has no successor

**Found by:** an outside test of the core, on real processes.

**How it showed.** A witness was cut off from a publisher for 5 s, in which that sent 40 messages and crashed. A rewind over them got no message and no notice.

**Cause.** A witness dates an end by when it last heard the epoch. That is only a lower bound, and desks take it for an upper one.

**Fix.** A crash at the start of the silence and one at any later time give the witness the same datagrams, so it needs other evidence. It checks the silent publisher's port from a socket that takes ICMP errors.
If the first check is refused, the old date stands. Otherwise the first refusal, or a successor's birth, gives a later date, and the end is told again with that. The wire is unchanged, so desks of 51845137 gain too.

| Option | Why not |
|---|---|
| Count every unconfirmed end as open for a window | A partition of over a window still hides the crash, and a host that drops ICMP gives false notices at every crash |
| Count it as open for good | A host that is switched off for good would give every later subscription a notice |
| Take ICMP errors on the publisher's own socket | A pending error fails the next send, which may be a repair for a healthy desk |
| A TCP connection, which no rate limit delays | It shows that the host is there, and not that the process has gone |

**Test.** `crash_dates.rs` on the fake clock, and `a_crash_during_a_partition_is_a_loss_for_a_desk_that_began_on_the_other_side` on real sockets. The large simulator has no ICMP, and makes no checks.

**Cost.** Nothing on a calm bus. Each witness sends a silent publisher four more datagrams a second at first, and one in 30 s after four minutes.
A host that reboots looks like a partition, so desks that began while it was down get a notice for `>`. So can a desk that begins within seconds of a crash, if Linux's limit of one ICMP error a second for each host delays the refusal.

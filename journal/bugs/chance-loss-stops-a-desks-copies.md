# A desk without multicast that lost packets by chance fell behind for good

Status: fixed

**Found by:** the scene `cuts-on-copies` of `outside/`, in four runs of four.

**How it showed.** A desk with `peers`, on an idle network that lost a tenth of its packets, fell behind from its start. In one run it still took only 0.7 of the feed after its cuts had ended, and lost 3,425 messages.

**Cause.** Until a desk has learnt its usual loss, it cuts its speed and calls its fetches congested. For that a publisher stops its copies, so the desk got the whole feed by fetching, in a sixth as many packets.
Loss is put down to chance once it persists after three quick cuts. With so few packets each cut took 0.4 s to prove, in which time the speed had grown back. It swung between 0.5 and 1, and nothing was ever learnt.

**Fix.** A desk without multicast does not call its fetches congested for light loss with no waiting. It cuts its speed and keeps its copies, as a desk with multicast keeps its lanes. A queue or heavy loss still stops them.

**Options.** On the fake clock, of 48 new desks at 1,000 messages a second and 10% loss, so many were over 250 ms late:

| | After 1.5 s | 3 s | 7.5 s | At 14% loss, after 7.5 s |
|---|---|---|---|---|
| Before | 36 | 23 | 16 | 24 |
| No growth of speed while the loss goes on | 36 | 22 | 0 | 20 |
| Copies go on (chosen) | 0 | 0 | 0 | 0 |
| Both | 0 | 0 | 0 | 1 |

A first test, which copied the scene's cuts, passed without any fix. With the fix the real scene passed two runs of three. The third lost nothing, but had a message 421 ms late and a `Back` that came a second late.

**Test.** `new_desks_without_multicast_that_lose_a_tenth_of_their_packets_by_chance_keep_up`, which is the table's world at 3 s.

**Cost.** Copies that overfill a policer by less than 12% are not stopped.

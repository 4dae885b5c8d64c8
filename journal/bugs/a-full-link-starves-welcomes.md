# Publishers that share a very slow link never welcome a desk

Status: fixed

**Found by** the first runs on a real `fq_codel`: Debian's Linux 6.1 in QEMU with no acceleration, on overloaded cores. Each run floods a veth, shaped by `tbf`, with 15 s of data for one desk.

**How it showed.** Four publishers on 1 Mbit/s delivered about a third of their messages. The desk was deaf for 12 s, and the host had sent it no unicast at all.

**Cause.** On a full link, replies had one turn for every few packets of data, which came to about eight a second. A publisher's hellos to the others went first and took them all. Since no welcome left, those hellos never stopped.

**Fix.** While the link is full, up to 400 bytes of replies follow each heartbeat.

| Queue, Mbit/s, publishers | Delivered at first | With heartbeats that list only what was sent, and turns for catch-up | With this fix too |
|---|---|---|---|
| `fq_codel`, 1, 4 | 37%, 28% | 36%, 37% | All, twice |
| `fq_codel`, 3, 2 | 97% | | All |
| `fq_codel`, 3, 4 | 93% | All | All |
| `fq_codel`, 10, 1 | 99.7% | | All |
| `fq_codel`, 10, 4 | 98%, 97% | All | All, twice |
| `cake`, 3, 4 | | | All |

Each figure is one run. With this fix and without the turns for catch-up, five runs of six still lost 1 to 23%. Every run that lost messages failed a close.
With the changes of the third column, seeds 301 to 350 of `outside/own_links.py` all passed, and so did seed 12 in 3 runs of 3 on a build that also had the rest that is described below.

**Wrong guess.** CoDel drops from a flow that it never finds empty, so a rest between flights was built. It left the loss at 63%, and was taken out. The drops came afterwards, from the desk's late fetches.

**Test.** `a_publisher_whose_link_is_full_still_answers_a_new_desk`.

**Cost.** About 25 kB a second of a full link at most, while desks keep asking.

**Left.** In the last column's runs the desk was told `Silent` 1 to 6 times. Four publishers were later run on idle cores, once at each speed. At 3 Mbit/s there was none.
At 1 Mbit/s there were seven, though a capture showed no gap of over 340 ms between heartbeats. One packet there takes longer than CoDel's target, and the queue dropped a sixth of all packets.
So the likely cause is that the answers to fetches were dropped for half a second, for which `Silent` is promised. Every message arrived.

# Hostile networks

What is and is not defended is in [docs/security.md](../docs/security.md). This is how it came to be so, and what was measured.
All figures are from one 32-core virtual machine.

## Where the key goes

The key is an envelope around whole datagrams, outside the protocol. The other place was inside it, encrypting payloads and
authenticating headers. That would save a few bytes, but every kind of packet would need its own care, and junk would reach
the parser. Outside, a resend or a parity packet is simply another datagram, and cannot reuse a nonce.

Nanoseconds to open one datagram, copy included (idle machine, best of 15):

| Cipher | 64 bytes | 750 | 1,440 |
|---|---|---|---|
| **AES-256-GCM, aws-lc-rs** | 81 | 177 | 217 |
| AES-128-GCM, aws-lc-rs | 76 | 165 | 197 |
| AES-256-GCM, ring | 87 | 190 | 250 |
| AES-256-GCM-SIV, aws-lc-rs | 166 | 356 | 454 |
| ChaCha20-Poly1305, aws-lc-rs | 218 | 654 | 920 |

GCM-SIV would survive a snapshot of a running machine by itself, but doubles the cost at each of a thousand desks. GCM with 48
fresh random bits in each nonce costs a system call at the one sender instead. The whole envelope (`seal-cost`, 1,432 bytes, idle)
took 556 ns to seal, 262 to open, and 829 to refuse the costliest junk.

One replay window for each sender would not do: a desk hears a sparse part of a publisher's packets, and one busy group would
push a quiet one's out of the window. So each group counts for itself. The sender's address is in its key, because otherwise a host
with no key could relay a handshake and make itself the address that a desk sends its NAKs to.

**Cost at a full desk** (kernel multicast, 423,000 messages and 83,000 packets a second, 1% loss):
`lineside-lab run workloads/one-full-desk.toml`, with and without `LINESIDE_KEY_FILE`, alternately. The target is 0.1 core.

| | The desk's cores, without a key | With one | Medians differ by |
|---|---|---|---|
| ef4e5f4, load average 64 to 91 | 0.284, 0.277, 0.276, 0.250, 0.273 | 0.296, 0.463, 0.300, 0.272, 0.323 | 0.024 |
| 49fc443, six cores of a shared machine | 0.251, 0.252, 0.256 | 0.311, 0.304, 0.287 | **0.052** |

In the run at 0.463 the desk fell 1.4 s behind and was catching up.
Six tries with all of `peak.toml` (cut to 8 s, four desks) said nothing about the key, since that machine could not carry it: five lost messages, with
notices, two of them without a key. One, with a key, **failed** with 70 late notices, while a desk was waiting for a CPU 69% of the time.

## What reading the protocol as an attacker found

| Attack | Before | Now |
|---|---|---|
| Withhold traffic from a desk, and play it back after the publisher has gone | Delivered as live, with `Back` and `Closed`. The envelope passes it, as the desk never had it | After 2 s of silence, only fresh proof is believed |
| Hellos with a bystander's address | One welcome each: 10,000 in half a second | At most 120 in that test |
| Hellos, lookups or locates without end | Nothing limited one address's share of the answers, or of the work | 5% of the publisher's time for an address |
| NAKs without end | Each moved everyone's backoff, so one desk decided it | One vote in as many milliseconds as there are other desks |
| NAKs that claim a round trip of zero | One desk could spend the whole multicast repair budget | A budget for each desk, and its lone repairs go to it alone |
| A fetch at one packet a second | Kept its place for 18 hours, and 1,024 of them shut everyone out | A fetch is paced to end within a second |
| Play old data to a new desk, and keep from it the answer that says where it starts | Delivered as live, a minute old, once the publisher died | Only what a fresh heartbeat shows to be new is delivered (15c3630) |

The first and the last need no key and break a promise. We had assumed that the handshake settled replay, but it proves only that
the *epoch* is alive, and only at the *first* contact. Both were found by reading; no fuzzer or audit had seen either.

## Floods on real sockets

`cargo bench -p lineside --bench siege -- 7`: a key, 100,000 messages a second, three honest desks with 1% loss, and 100,000 junk
datagrams or NAKs a second. The target for a keyed desk's NAKs is a p99.9 within 1.25 times. Each figure is the worst desk's p99.9 in
ms, as the median of a run's seven rounds (11 in the second, 5 in the last three). **No round left a message undelivered.**

| Commit, machine | No attack | NAKs | Ratio | Junk |
|---|---|---|---|---|
| 91ba4f3, load average 70, raised priority | 4.3 | 5.8 | 1.34 | 5.4 |
| 15c3630, six cores of a shared machine | 1.95 | 1.13 | 0.58 | 2.96 |
| 0494e38, the same, with a fuzzer on one; three runs | 1.26, 2.32, 3.55 | 1.89, 1.36, 3.80 | 1.50, 0.59, 1.07 | 2.52, 2.91, 2.72 |
| 49fc443, no fuzzer, raised priority; three runs | 2.06, 3.82, 1.69 | 1.63, 1.84, 1.70 | **0.79, 0.48, 1.01** | 2.42, 2.63, 2.37 |
| The same runs, by each round's median quarter second | 1.50, 1.60, 1.62 | 1.49, 1.49, 1.50 | **0.99, 0.93, 0.93** | 2.07, 2.41, 2.08 |
| 17bc7d5, eight cores, raised priority; three runs | 1.24, 1.04, 1.14 | 1.48, 1.24, 1.22 | **1.19, 1.18, 1.07** | 1.35, 1.49, 1.65 |
| The same runs, by each round's median quarter second | 1.09, 0.91, 1.06 | 1.14, 1.02, 0.94 | **1.04, 1.12, 0.88** | 1.24, 1.39, 1.27 |

A flood does not make a bus twice as fast. A round's p99.9 is 300 messages, so one stall of 3 ms anywhere decides it, and rounds with no attack
ranged from 0.9 to 20 ms. Under NAKs single rounds reached 17, 20, 45 and 69 ms, which we cannot explain. So the
bench now also shows each round's median quarter second, which is far steadier. By either measure the target is met at 17bc7d5, the
quietest of these runs. The mad desk gets under 4,000 repairs a second.

At 49fc443 these four desks got parity, and hardly needed NAKs of their own. In the other runs they did.

At ordinary priority on the overloaded machine it was far worse. p99.9 was 15 to 690 ms with no attack, and under either flood
desks fell up to 2.9 s behind in four rounds of seven. A flood does cost CPU, and hurts when there is none to spare.

## Fuzzing

Random bytes never pass the handshake, so the inputs are scripts that lose, replay and edit what real state machines say.

At 15796b4, two processes for each target, starting from all that earlier runs had found:

| Target | CPU minutes | Inputs | Failures |
|---|---|---|---|
| Parser | 62 | 981 million | 0 |
| Envelope | 62 | 20.8 million | 0 |
| Decoder | 62 | 1.2 million | 0 |
| Publisher | 62 | 1.2 million | 0 |
| Subscriber | 62 | 1.3 million | 0 |

The last three then ran for 3 minutes more at 17bc7d5. Each target had had over an hour on earlier commits too. One of those runs
reported a timeout, because we had stopped the process for five minutes; its input takes 1 ms. At 300 inputs a second, the last
three are far from exhausted.

On wire format 5, at 346ff44, the six targets ran for 22 minutes in all, at the lowest priority on busy cores, and found nothing. That was only 6.1 million inputs for the parser, 240,000 for the envelope,
and from 3,600 to 17,000 for each of the others. At a20744f the publisher, the subscriber and the watcher had 6.7 minutes of a processor between them, for 35,000 inputs more, and found nothing.

A fuzzer that finds nothing may be blind, so seven bugs were planted: two in the decoder, two missing bounds checks, two underflows, and
the replay check removed. The fuzzers' own inputs caught all seven. The shrunken corpus of that moment caught five, missing both bounds checks.
With only two desks the publisher seldom sends parity and never shares a catch-up, which is why the scripts have a chorus of sixteen more.
